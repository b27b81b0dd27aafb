//! What a task asks of a table, and what a format's reader gives back.

use std::sync::Arc;

use arrow::array::ArrayRef;
use datafusion::physical_expr::PhysicalExpr;
use futures::stream::BoxStream;

use crate::{Layout, Result};

pub(crate) const BATCH_ROWS: usize = 8192;
/// Wide rows make shorter batches.
pub(crate) const BATCH_BYTES: usize = 8 << 20;

#[derive(Clone, Debug)]
pub struct Scan {
    pub layout: Layout,
    /// Indexes into the layout's schema, in the order wanted. With none, batches have only a number of rows.
    pub projection: Vec<usize>,
    /// Over the layout's schema. It only prunes: rows that fail it may still come.
    pub predicate: Option<Arc<dyn PhysicalExpr>>,
    pub skip_malformed: bool,
    /// What the task was planned to have, which is what the batches may depend on.
    pub planned_memory: usize,
    /// What it has. With little, the stream may block, so it must not be polled on the thread that runs the stores.
    pub memory: usize,
    /// How much may be downloaded ahead of the reader, besides. It never changes the batches.
    pub ahead_bytes: u32,
}

/// Some rows of a file.
pub(crate) struct Decoded {
    pub rows: usize,
    /// By index into the layout's schema. Those that are projected and stored are present.
    pub columns: Vec<Option<ArrayRef>>,
}

pub(crate) type DecodedStream = BoxStream<'static, Result<Decoded>>;
/// A part's rows, a stretch at a time. Pulling on this is what requests their bytes, so it runs ahead of the reader.
pub(crate) type Portions = BoxStream<'static, Result<DecodedStream>>;
