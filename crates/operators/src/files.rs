//! Opens a task's files, and gives their download a head start while the task waits for a slot.
//!
//! Invariant: a head start changes when bytes arrive and nothing else. If it fails, the task opens its files itself.

use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use futures::StreamExt;
use itertools::Itertools;
use reweave_storage::Stores;
use reweave_tables::{FilePart, Reading, Scan, SkippedLines};
use tokio::runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio_util::task::AbortOnDropHandle;

use crate::memory::Memory;
use crate::{Node, Operator};

/// What a task without a head start downloads ahead, out of its own memory.
pub(crate) const LEAST_AHEAD_BYTES: u32 = 8 << 20;

pub(crate) struct Files {
    reading: Reading,
    pub skipped_lines: Arc<Mutex<SkippedLines>>,
    _room: Option<OwnedSemaphorePermit>,
}

impl Files {
    /// Opens the scan at or below `node`, if there is one. A task has no more than one.
    pub fn open(
        node: &Node,
        parts: &[FilePart],
        memory: Memory,
        ahead_bytes: u32,
        stores: &Arc<Stores>,
    ) -> Result<Option<Self>> {
        let Operator::Scan { layout, predicate, skip_malformed } = &node.operator else {
            let below = node.inputs.iter().map(|input| Self::open(input, parts, memory, ahead_bytes, stores));
            return below.flatten_ok().next().transpose();
        };
        let scan = Scan {
            layout: layout.clone(),
            projection: node.columns.iter().copied().sorted().dedup().collect(),
            predicate: predicate.as_ref().map(|predicate| predicate.decode(&layout.schema)).transpose()?,
            skip_malformed: *skip_malformed,
            planned_memory: memory.planned as usize,
            memory: memory.actual as usize,
            ahead_bytes,
        };
        let skipped_lines = Arc::<Mutex<_>>::default();
        let reading = reweave_tables::read(scan, parts.to_vec(), stores.clone(), skipped_lines.clone());
        Ok(Some(Self { reading, skipped_lines, _room: None }))
    }
}

/// Each batch has the node's columns once, in the table's order.
impl Iterator for Files {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        reweave_storage::wait_for(self.reading.next())
    }
}

/// Dropping it ends the download.
pub struct HeadStart {
    hand_over: oneshot::Sender<()>,
    files: AbortOnDropHandle<Option<Files>>,
}

impl HeadStart {
    /// `room` is what the download may take, which it gives back when the files are closed.
    pub(crate) fn new(
        runtime: &Runtime,
        room: OwnedSemaphorePermit,
        open: impl FnOnce(u32) -> Option<Files> + Send + 'static,
    ) -> Self {
        let (hand_over, wanted) = oneshot::channel();
        let files = runtime.spawn(async move {
            let mut files = open(room.num_permits() as u32)?;
            tokio::select! {
                _ = wanted => {}
                () = files.reading.get_ahead() => {}
            }
            Some(Files { _room: Some(room), ..files })
        });
        Self { hand_over, files: AbortOnDropHandle::new(files) }
    }

    pub(crate) fn finish(self) -> Option<Files> {
        drop(self.hand_over);
        reweave_storage::wait_for(self.files).ok().flatten()
    }
}
