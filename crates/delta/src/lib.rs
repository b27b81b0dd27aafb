//! The [`log`] of a Delta table, and the [`commit`] of a job to it. This crate touches no row.

pub mod column_mapping;
pub mod commit;
mod error;
pub mod log;
pub mod publication;

pub use error::{Code, Error, Result, is_inaccessible, is_transient};
pub use log::{Decoding, guard_logs, try_decoding};
