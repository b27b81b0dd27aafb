//! The format of the data that passes between stages.
//!
//! A task's output is one file. The [`Writer`] buffers rows, [routes](Routing) each to a bucket, and appends the full
//! buffer as a *run*: small checksummed *blocks*, in the order of their buckets. An index at the end says where each
//! bucket is in each run. Runs are never merged.
//!
//! ```text
//! | run 0: bucket 0 | bucket 1 | bucket 3 | run 1: bucket 0 | bucket 2 | ... | index |
//! ```
//!
//! A block has no schema, and its overhead is a few bytes for each column. So a row costs about the same however many
//! producers and readers there are, even when each block has only a few dozen rows. A bucket's rows keep their order, unless
//! [`Routing::may_reorder`] is set.
//!
//! Invariant: the same batches give the same bytes. So two outputs can be compared by a hash, their *digest*, and a
//! row's position in a [`Read`] identifies that row even after a rerun.
//!
//! Moving the bytes is the worker's business. It needs only [`Output`], [`Span`], [`verify`], [`split_by_bucket`] and
//! [`whole_blocks`].

mod bits;
mod block;
mod buffer;
mod census;
mod chunk;
mod column;
mod cut_index;
mod integers;
mod lanes;
mod output;
mod places;
mod processor;
mod reader;
mod reordering;
mod routing;
mod scales;
mod stored;
mod strings;
#[cfg(test)]
mod tests;
mod writer;

use std::ops::Range;

pub use block::{Chain, Corrupt, extend_chain, split_by_bucket, verify, whole_blocks};
pub use census::{Census, Counted, Detail};
pub use integers::least_and_most;
pub use output::{Output, Span};
pub use processor::{prefetch, with_wide_vectors, with_widest_vectors};
pub use reader::{Reader, Staged};
pub use routing::{Cut, MAX_BUCKETS, NullKeys, Point, Routing, SortKey, Spread, encode_order};
use serde::{Deserialize, Serialize};
pub use stored::typical_width;
pub use writer::{MAX_SAMPLED_ORDER_BYTES, OutputStatistics, Sample, Writer};

/// What the rows of a block may take in memory, unless it has only one.
const MAX_BLOCK_BYTES: usize = 1 << 20;

/// Some of the rows that a stage wrote: these buckets of these producers, by bucket and then by producer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub stage: u32,
    pub producers: Range<u32>,
    pub buckets: Range<u32>,
    /// Which of those rows, by position. It is all of them, unless one producer alone wrote too much to a bucket for
    /// one task.
    pub rows: Range<u64>,
}

impl Read {
    pub fn new(stage: u32, producers: Range<u32>, buckets: Range<u32>) -> Self {
        Self { stage, producers, buckets, rows: 0..u64::MAX }
    }
}
