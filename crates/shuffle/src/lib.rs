//! The format of the data that passes between stages.
//!
//! A task's output is one file. The [`Writer`] buffers rows, [routes](Routing) each to a bucket, and appends the
//! buffer as a *run*: small checksummed *blocks*, in bucket order. An index at the end says where each bucket is.
//!
//! ```text
//! | run 0: bucket 0 | bucket 1 | bucket 3 | run 1: bucket 0 | bucket 2 | ... | index |
//! ```
//!
//! A block carries no schema and costs a few bytes a column, so cost per row hardly depends on maps x reducers.
//!
//! Invariant: the same batches give the same bytes. So an output's digest is a hash of its blocks, and a row's
//! position in a [`Read`] names that row for good.
//!
//! Moving the bytes is the worker's business. It needs only [`Output`], [`verify`], [`split_by_bucket`] and
//! [`whole_blocks`].

mod block;
mod column;
mod grouping;
mod integers;
mod output;
mod reader;
mod routing;
mod scales;
mod strings;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;

pub use block::{Corrupt, split_by_bucket, verify, whole_blocks};
pub use column::typical_width;
pub use output::Output;
pub use reader::{Reader, Staged};
pub use routing::{Cut, MAX_BUCKETS, NullKeys, Point, Routing, SortKey, Spread, encode_order};
use serde::{Deserialize, Serialize};
pub use writer::{MAX_SAMPLED_ORDER_BYTES, OutputStatistics, Sample, Writer};

/// Some of the rows that a stage wrote: these buckets of these producers, by bucket and then by producer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub stage: u32,
    pub producers: Range<u32>,
    pub buckets: Range<u32>,
    /// Which of those rows, by position. It divides a bucket that a single producer filled.
    pub rows: Range<u64>,
}

impl Read {
    pub fn new(stage: u32, producers: Range<u32>, buckets: Range<u32>) -> Self {
        Self { stage, producers, buckets, rows: 0..u64::MAX }
    }
}
