//! Fetches input, runs tasks and serves their output.
