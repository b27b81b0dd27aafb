//! Reads input tables and writes Delta tables.
