//! The format of the data that passes between stages.
