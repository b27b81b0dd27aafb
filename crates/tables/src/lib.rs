//! Tables in durable storage: JSON lines, CSV, Parquet and Delta in, Delta out.
//!
//! ```text
//! coordinator   Definition --pin--> Table --divide--> FileParts         Destination --commit--> a version
//!                                                         |                              ^
//! worker                                                read --> rows ... rows --> write: WrittenFiles
//! ```
//!
//! A table is pinned once, so reading the same parts gives the same batches on any worker at any time, or fails.

mod columnar;
mod delta;
mod error;
mod fetch;
mod found;
mod listing;
mod output;
mod partitions;
mod pin;
mod read;
mod recent;
mod scan;
mod skipped;
mod table;
#[cfg(test)]
mod tests;
mod text;
mod types;

pub use error::{Error, Result, is_inaccessible, is_transient};
pub use output::{Commit, Destination, Draft, FoundCommit, WriteOptions, WrittenFile, find_commit, write};
pub use read::{Reading, read};
pub use scan::Scan;
pub use skipped::SkippedLines;
pub use table::{Definition, File, FilePart, Format, Layout, Table, spread_over_stores};
