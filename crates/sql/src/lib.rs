//! Turns a script into an optimized logical plan over pinned tables.
