//! What coordinators, workers and clients say to each other.

pub mod control;
