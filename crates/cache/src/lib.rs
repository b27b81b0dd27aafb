//! Keeps decoded columns and footers on a worker's disk, so that files which are asked about again are neither fetched
//! nor decoded again.
//!
//! | Module | Its job |
//! |---|---|
//! | `folder` | Entries with checksums, in a folder that several processes share without a lock |
//! | `janitor` | Deletes the entries that are old or in the way |
//! | `segment` | What an entry of a column holds: some rows, each value in the fewest whole bytes |
//!
//! The scheduler's `readings` says which tasks use the cache, and where they should run. The `cached` module of the
//! Parquet reader names the entries, and has the store confirm each file.
//!
//! Invariant: any entry may vanish or be damaged at any time. That costs time, and changes no batch.

mod folder;
mod janitor;
mod segment;

pub use folder::{Cache, Key, with_room};
pub use janitor::Janitor;
pub use segment::{Segment, settled};
