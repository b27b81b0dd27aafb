//! Does the part of adding a stage that needs only its shape.
//!
//! That is most of the work for a stage of 100,000 tasks. It takes no scheduler, so no other decision has to wait for it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::graph::Stage;
use crate::need;
use crate::readings::FileSpan;
use crate::vocabulary::{StageId, StageShape};

/// A stage that is ready to be added to a job.
pub struct PreparedShape {
    pub(crate) stage: Box<Stage>,
    pub(crate) reads: Reads,
    /// Its tasks, in the order of the queue.
    pub(crate) order: Vec<u32>,
    pub(crate) spans: Vec<Vec<FileSpan>>,
}

/// What a stage's tasks read between them. Each list is in the order of the stages, and names a range once.
pub(crate) struct Reads {
    pub producers: Vec<Read>,
    pub buckets: Vec<(StageId, Range<u32>)>,
}

/// A range of producers, and how often the stage's tasks read just that range.
pub(crate) struct Read {
    pub stage: StageId,
    pub producers: Range<u32>,
    pub readers: usize,
}

pub(crate) fn reads_of(shape: &StageShape) -> Reads {
    let inputs = || shape.tasks.iter().flat_map(|task| &task.dependencies);
    let mut buckets: Vec<_> = inputs().map(|it| (it.stage, it.buckets.clone())).collect();
    buckets.sort_unstable_by_key(|(stage, buckets)| (*stage, buckets.start, buckets.end));
    buckets.dedup();
    let mut ranges: Vec<_> = inputs().map(|it| (it.stage, it.producers.start, it.producers.end)).collect();
    ranges.sort_unstable();
    let read = |equal: &[(StageId, u32, u32)]| {
        let (stage, start, end) = equal[0];
        Read { stage, producers: start..end, readers: equal.len() }
    };
    Reads { producers: ranges.chunk_by(|a, b| a == b).map(read).collect(), buckets }
}

impl From<Arc<StageShape>> for PreparedShape {
    fn from(shape: Arc<StageShape>) -> Self {
        let reads = reads_of(&shape);
        let mut stage = Box::new(Stage::new(shape, &reads));
        need::prepare_new_stage(&mut stage);
        let mut order: Vec<u32> = (0..stage.must_run).collect();
        order.sort_by_key(|&index| stage.seats[index as usize].smallness);
        Self { stage, reads, order, spans: Vec::new() }
    }
}

impl PreparedShape {
    /// Says which parts of files each task reads, if workers can cache those.
    pub fn reading(self, spans: Vec<Vec<FileSpan>>) -> Self {
        Self { spans, ..self }
    }
}

impl fmt::Debug for PreparedShape {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.stage.shape.fmt(out)
    }
}
