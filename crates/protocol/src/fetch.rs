//! The conversation between a worker that reads shuffle data and one that holds it.
