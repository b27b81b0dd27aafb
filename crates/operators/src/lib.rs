//! What a task computes.
