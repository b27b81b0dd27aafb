//! SQL functions that are exact and repeatable.
