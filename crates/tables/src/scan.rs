//! Reads the parts of one task.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::PhysicalExpr;
use reweave_storage::Stores;

use crate::{FilePart, Layout};

#[derive(Clone, Debug)]
pub struct Scan {
    pub layout: Layout,
    /// Indexes into the layout's schema, in the order wanted. With none, batches have only a number of rows.
    pub projection: Vec<usize>,
    /// Over the layout's schema. It only prunes: rows that fail it may still come.
    pub predicate: Option<Arc<dyn PhysicalExpr>>,
    pub skip_malformed: bool,
}

pub fn read(
    scan: Scan,
    parts: Vec<FilePart>,
    stores: Arc<Stores>,
    skipped: Arc<AtomicU64>,
) -> SendableRecordBatchStream {
    let _ = (scan, parts, stores, skipped);
    unimplemented!("tables cannot be read yet")
}
