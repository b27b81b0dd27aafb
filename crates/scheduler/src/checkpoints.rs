//! Chooses the stages of which every output is worth a second copy.
//!
//! A loss is mended by a chain of reruns, a few in each stage, back to the job's input. A *checkpoint* is a stage that is
//! small beside all that it stems from. Once it has been copied, the chain ends there.
//!
//! A short chain costs less than the copies would. So checkpoints are copied only in a job that has had outputs evicted,
//! where the chain would come to stages that must be redone in full.

use crate::graph::Job;
use crate::state::State;
use crate::vocabulary::*;

/// A checkpoint has at most one byte for this many that lie between it and the checkpoints before it.
const CHECKPOINT_ONE_IN: u64 = 4;

/// For each stage, whether it is a checkpoint.
fn checkpoints(job: &Job) -> Vec<bool> {
    let (mut bytes_behind, mut checkpoints) = (vec![0u64; job.stages.len()], Vec::new());
    for (id, stage) in job.stages.iter().enumerate() {
        let is_small = stage.is_finished() && stage.bytes() <= bytes_behind[id] / CHECKPOINT_ONE_IN;
        checkpoints.push(stage.shape.durable || is_small);
        for &reader in stage.readers.iter().filter(|_| !checkpoints[id]) {
            let behind = bytes_behind[id].saturating_add(stage.bytes());
            bytes_behind[reader as usize] = bytes_behind[reader as usize].saturating_add(behind);
        }
    }
    checkpoints
}

/// For each stage, whether it will be read, or one loss could have it read again.
pub(crate) fn exposed(job: &Job) -> Vec<bool> {
    let (checkpoints, mut exposed) = (checkpoints(job), vec![false; job.stages.len()]);
    for (id, stage) in job.stages.iter().enumerate().rev() {
        let may_rerun = |reader: usize| exposed[reader] && (!checkpoints[reader] || job.stages[reader].is_evicted);
        exposed[id] = job.is_in_use(stage) || stage.readers.iter().any(|&reader| may_rerun(reader as usize));
    }
    exposed
}

/// The stages to copy now, the latest of each job first.
pub(crate) fn worth_copying(state: &State) -> Vec<(JobId, StageId)> {
    let mut stages = Vec::new();
    for (&id, job) in state.jobs.iter().filter(|(_, job)| job.stages.iter().any(|stage| stage.is_evicted)) {
        let (checkpoints, exposed) = (checkpoints(job), exposed(job));
        let is_worthy = |&stage: &usize| checkpoints[stage] && exposed[stage] && !job.stages[stage].is_evicted;
        stages.extend((0..job.stages.len()).rev().filter(is_worthy).map(|stage| (id, stage as StageId)));
    }
    stages
}
