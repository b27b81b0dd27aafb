//! Decides which task runs where, and what a loss must redo.

mod vocabulary;

pub use vocabulary::*;
