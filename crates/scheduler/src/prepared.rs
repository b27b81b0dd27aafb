//! Does the part of adding a stage that needs only its shape.
//!
//! That is most of the work for a stage of 100,000 tasks. It takes no scheduler, so no other decision has to wait for it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::graph::Stage;
use crate::need;
use crate::vocabulary::{StageId, StageShape};

/// A stage that is ready to be added to a job.
pub struct PreparedShape {
    pub(crate) stage: Box<Stage>,
    /// In the order of their stages.
    pub(crate) reads: Vec<Read>,
}

/// A range of producers, and how often the stage's tasks read just that range.
pub(crate) struct Read {
    pub stage: StageId,
    pub producers: Range<u32>,
    pub readers: usize,
}

pub(crate) fn reads_of(shape: &StageShape) -> Vec<Read> {
    let inputs = shape.tasks.iter().flat_map(|task| &task.dependencies);
    let mut ranges: Vec<_> = inputs.map(|it| (it.stage, it.producers.start, it.producers.end)).collect();
    ranges.sort_unstable();
    let read = |equal: &[(StageId, u32, u32)]| {
        let (stage, start, end) = equal[0];
        Read { stage, producers: start..end, readers: equal.len() }
    };
    ranges.chunk_by(|a, b| a == b).map(read).collect()
}

impl From<Arc<StageShape>> for PreparedShape {
    fn from(shape: Arc<StageShape>) -> Self {
        let reads = reads_of(&shape);
        let mut stage = Box::new(Stage::new(shape, &reads));
        need::prepare_new_stage(&mut stage);
        Self { stage, reads }
    }
}

impl fmt::Debug for PreparedShape {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.stage.shape.fmt(out)
    }
}
