//! Chooses the stages of which every output is worth a second copy.
//!
//! A loss is mended by a chain of reruns, a few in each stage, back to the job's input. A *checkpoint* is a stage that is
//! small beside all that it stems from. Once it has been copied, the chain ends there.
//!
//! A short chain costs less than the copies would. So checkpoints are copied only while losses are frequent, or when the
//! disks cannot keep what lies behind them.
//!
//! A task needs all its producers at once. So when losses come about as fast as they are mended, some output is always
//! missing, and no job ends. Then every stage that is in use is copied, and copied again after each loss.
//! But such copies are lost as fast as they are made, so if there is a store, they go there.

use crate::config::Copies;
use crate::disks;
use crate::graph::{Job, Stage};
use crate::state::State;
use crate::vocabulary::*;

/// A checkpoint has at most one byte for this many that lie between it and the checkpoints before it.
const CHECKPOINT_ONE_IN: u64 = 4;
/// A stage is copied once the time between losses is less than this many times what the repair of one would take.
const REPAIRS_FOR_CHECKPOINTS: u64 = 5;
const REPAIRS_FOR_EVERYTHING: u64 = 1;
/// A second loss may take a checkpoint's other copy before it is replaced. So amid losses, this many are kept whole.
const KEPT_CHECKPOINTS: usize = 3;
/// The part of a repair that passes before the first rerun.
const NOTICING_MS: Millis = 2_000;
/// Where workers last no longer than this, any one output is likely to be lost.
const SHORT_LIFE_MS: Millis = 120_000;

/// For each stage, whether it is a checkpoint.
fn checkpoints(job: &Job) -> Vec<bool> {
    let (mut bytes_behind, mut checkpoints) = (vec![0u64; job.stages.len()], Vec::new());
    for (id, stage) in job.stages.iter().enumerate() {
        let is_small = stage.is_finished() && stage.bytes() <= bytes_behind[id] / CHECKPOINT_ONE_IN;
        // The input of a preliminary stage is read again, so no chain ends there.
        checkpoints.push(stage.shape.durable || (is_small && !stage.shape.is_preliminary));
        for &reader in stage.readers.iter().filter(|_| !checkpoints[id]) {
            let behind = bytes_behind[id].saturating_add(stage.bytes());
            bytes_behind[reader as usize] = bytes_behind[reader as usize].saturating_add(behind);
        }
    }
    checkpoints
}

/// For each stage, whether it will be read, or one loss could have it read again even with all checkpoints copied.
pub(crate) fn exposed(job: &Job) -> Vec<bool> {
    let checkpoints = checkpoints(job);
    exposed_behind(job, |id| checkpoints[id] && !job.stages[id].is_evicted)
}

/// The same, as things are now.
pub(crate) fn exposed_now(job: &Job) -> Vec<bool> {
    exposed_behind(job, |_| false)
}

/// Whether the job's checkpoints are copied for lack of room.
pub(crate) fn are_needed_for_room(state: &State, job: &Job) -> bool {
    state.config.copies != Copies::None && (state.outlook.is_short || job.stages.iter().any(|stage| stage.is_evicted))
}

fn exposed_behind(job: &Job, is_safe: impl Fn(usize) -> bool) -> Vec<bool> {
    let mut exposed = vec![false; job.stages.len()];
    let outlasts_a_loss = |it: &Stage| it.shape.durable || (it.lone.is_empty() && it.missing.is_empty());
    for (id, stage) in job.stages.iter().enumerate().rev() {
        let may_rerun = |reader: usize| exposed[reader] && !is_safe(reader) && !outlasts_a_loss(&job.stages[reader]);
        exposed[id] = job.is_in_use(stage) || stage.readers.iter().any(|&reader| may_rerun(reader as usize));
    }
    exposed
}

/// What the job's largest task adds to a repair, which waits for the slowest of its reruns while further losses come. On a
/// large fleet few losses reach that task, so it counts for less the longer a worker lives.
fn skew_ms(state: &State, job: &Job, exposed: &[bool], loss_interval_ms: Millis) -> Millis {
    let excess_ms = |it: &Stage| it.totals.ms_for(it.largest_input_bytes).saturating_sub(it.totals.mean_ms());
    let most_ms =
        job.stages.iter().zip(exposed).filter(|(_, is_exposed)| **is_exposed).map(|(it, _)| excess_ms(it)).max();
    let life_ms = loss_interval_ms * state.schedulable_workers().count() as u64;
    most_ms.unwrap_or(0).saturating_mul(SHORT_LIFE_MS) / life_ms.max(SHORT_LIFE_MS)
}

/// A stage of which every output should be in a second place. The store comes first, if both will do.
pub(crate) struct Worthy {
    pub job: JobId,
    pub stage: StageId,
    pub to_store: bool,
    pub to_peer: bool,
}

/// The stages to copy now, in order: each job's checkpoints come first.
pub(crate) fn worth_copying(state: &State, loss_interval_ms: Option<Millis>) -> Vec<Worthy> {
    let mut stages = Vec::new();
    for (&id, job) in state.jobs.iter().filter(|_| state.config.copies != Copies::None) {
        let lacks_room = are_needed_for_room(state, job);
        let copies_all = state.config.copies == Copies::All;
        if !lacks_room && !copies_all && loss_interval_ms.is_none() {
            continue;
        }
        let (checkpoints, exposed) = (checkpoints(job), exposed(job));
        let skew_ms = loss_interval_ms.map_or(0, |ms| skew_ms(state, job, &exposed, ms));
        let losses_come_within = |repairs: u64, stage: &Stage| {
            let repair_ms = NOTICING_MS + stage.lineage_ms + stage.totals.mean_ms() + skew_ms;
            loss_interval_ms.is_some_and(|ms| ms < repair_ms.saturating_mul(repairs))
        };
        let latest_first = || job.stages.iter().enumerate().rev().filter(|(_, it)| !it.shape.durable);
        let is_urgent = |stage: &Stage| copies_all || losses_come_within(REPAIRS_FOR_EVERYTHING, stage);
        let mut add = |number: usize, to_peer: bool| {
            let to_store = state.config.has_overflow && is_urgent(&job.stages[number]);
            stages.push(Worthy { job: id, stage: number as StageId, to_store, to_peer });
        };
        for (age, (number, stage)) in latest_first().filter(|(at, it)| checkpoints[*at] && !it.is_evicted).enumerate() {
            let amid_losses = losses_come_within(REPAIRS_FOR_CHECKPOINTS, stage);
            let is_worthy =
                if exposed[number] { lacks_room || amid_losses } else { amid_losses && age < KEPT_CHECKPOINTS };
            if is_worthy {
                add(number, true);
            }
        }
        for (number, stage) in
            latest_first().filter(|(_, it)| it.lone.len() + it.unsaved.len() > 0 && job.is_in_use(it))
        {
            if is_urgent(stage) {
                add(number, !stage.is_evicted && disks::have_room_for(state, 2 * stage.bytes()));
            }
        }
    }
    stages
}
