//! The last resort of a task that keeps moving and never ends: one worker does it all.
//!
//! When many workers are broken, the diagnoses can go round in a circle. A sound reader makes way for a source that
//! nobody reaches, whose output is redone on another such source, and so on for ever. But one sound worker can finish
//! any task by itself. So such a task, and the reruns that it waits for, go to the *fallback worker* alone. That worker
//! is readmitted if it was excluded, and its word counts against any source. It keeps the part until it lets one of
//! those tasks down, and then the next worker has it. A sound one never does, so the turns end there.

use std::collections::BTreeSet;

use crate::api::Evidence;
use crate::attempts::MAX_ERRORS;
use crate::retries;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Worker;

/// A task falls back once it has been launched in vain this many times more than there are workers. In a large cluster that
/// takes hours, which is as it should be: one worker would be slow to do the work of hundreds.
const SPARE_LAUNCHES: usize = 8;
/// The job's other tasks then need only this many. Their attempts elsewhere get the fallback worker blamed as a source, so
/// all its work would be undone for as long as each of them took to fall back by itself.
const LATER_LAUNCHES: u32 = 3;
/// A busy fallback worker is waited for as long as this many holdups take, since its task may last for hours.
const HOLDUPS_OF_PATIENCE: u64 = 8;
/// One turn in this many may go to a worker that has failed the task. Otherwise a job that must fail would not, while
/// one worker only ever holds its task up.
const TURNS_PER_REPEAT: u64 = 4;

#[derive(Default)]
pub(crate) struct Fallback {
    /// The tasks that have fallen back, and must run and have not started.
    waiting: BTreeSet<TaskId>,
    /// Whose turn it is or last was.
    worker: Option<WorkerId>,
    awaits_readmission: bool,
    turns: u64,
    /// The task that this worker has let down, so that its turn is over.
    let_down: Option<TaskId>,
}

/// Whether the worker could be the fallback worker. Only a stall rules out one that is excluded.
pub(crate) fn is_eligible(state: &State, worker: &Worker) -> bool {
    worker.liveness.suspicion.is_none()
        && worker.evidence() != Some(Evidence::Stuck)
        && worker.drain.is_none()
        && worker.disk_full_since.is_none()
        && !worker.is_resting
        && !state.has_hung_attempt(worker)
}

/// A task that keeps failing falls back sooner, since it must reach every worker before its failures end its job.
fn has_fallen_back(state: &State, id: TaskId) -> bool {
    let (task, workers) = (state.task(id), state.workers.len());
    let failed_on = &task.failures.failed_on;
    let has_failed_twice_on_one = || retries::distinct(state, failed_on).len() < failed_on.len();
    let goes_in_circles = state.jobs[&id.job].most_launches_in_vain as usize >= workers + SPARE_LAUNCHES;
    (goes_in_circles && task.launches_in_vain >= LATER_LAUNCHES)
        || (failed_on.len() >= (MAX_ERRORS as usize).max(workers / 2) && has_failed_twice_on_one())
}

/// Called whenever the task is reviewed.
pub(crate) fn review(state: &mut State, id: TaskId) {
    if state.task(id).needs_input && has_fallen_back(state, id) {
        state.fallback.waiting.insert(id);
    } else {
        state.fallback.waiting.remove(&id);
    }
}

pub(crate) fn handle_job_ended(state: &mut State, job: JobId) {
    state.fallback.waiting.retain(|task| task.job != job);
    state.fallback.let_down.take_if(|task| task.job == job);
}

/// Called when an attempt has failed or was held up on the worker, or an output has proved bad there.
pub(crate) fn note_setback(state: &mut State, task: TaskId, worker: WorkerId) {
    let has_a_part = || has_fallen_back(state, task) || applies_to(state, task);
    if state.fallback.worker == Some(worker) && has_a_part() {
        state.fallback.let_down = Some(task);
    }
}

/// Passes the turn on if it is over.
pub(crate) fn take_turns(state: &mut State) {
    let Fallback { ref waiting, worker: last, let_down, turns, .. } = state.fallback;
    let Some(&first) = waiting.first().filter(|_| worker(state).is_none()) else { return };
    // The workers that have failed the task come last, so that all others have had it before its job fails.
    let failed_on = &state.task(let_down.unwrap_or(first)).failures.failed_on;
    let failures = |id: WorkerId| failed_on.iter().filter(|&&it| state.first_id(it) == state.first_id(id)).count();
    let eligible = state.workers.iter().filter(|(_, worker)| is_eligible(state, worker)).map(|(&id, _)| id);
    let is_for_all = turns % TURNS_PER_REPEAT == TURNS_PER_REPEAT - 1;
    let rank = |&id: &WorkerId| (if is_for_all { 0 } else { failures(id) }, Some(id) <= last);
    let Some(next) = eligible.min_by_key(rank) else { return };
    let fallback = &mut state.fallback;
    (fallback.worker, fallback.let_down, fallback.turns) = (Some(next), None, turns + 1);
    fallback.awaits_readmission = state.workers[&next].exclusion.is_some();
}

/// Returns the fallback worker if it was excluded when its turn began, and has yet to be readmitted.
pub(crate) fn take_excluded(state: &mut State) -> Option<WorkerId> {
    let excluded = worker(state).filter(|id| state.workers[id].exclusion.is_some());
    state.fallback.awaits_readmission = false;
    excluded
}

/// The fallback worker, while one is needed and it is fit for that.
pub(crate) fn worker(state: &State) -> Option<WorkerId> {
    let Fallback { waiting, worker, let_down, awaits_readmission, .. } = &state.fallback;
    let is_fit = |it: &Worker| is_eligible(state, it) && (it.exclusion.is_none() || *awaits_readmission);
    worker.filter(|id| !waiting.is_empty() && let_down.is_none() && state.workers.get(id).is_some_and(is_fit))
}

/// Whether the task may go to this worker, or `None` if the usual rules decide that.
pub(crate) fn allows(state: &State, task: TaskId, id: WorkerId) -> Option<bool> {
    let chosen = worker(state).filter(|_| applies_to(state, task))?;
    let fallback = &state.workers[&chosen];
    let is_too_busy = !fallback.has_idle_slot()
        && state.now >= fallback.slots.last_start + state.config.holdup_ms() * HOLDUPS_OF_PATIENCE;
    (!is_too_busy && fallback.memory >= retries::least_memory(state, task)).then_some(id == chosen)
}

/// Whether the task has fallen back and waits, or is a rerun in the job of such a task.
pub(crate) fn applies_to(state: &State, id: TaskId) -> bool {
    let (task, first) = (state.task(id), TaskId { job: id.job, stage: 0, index: 0 });
    let waits = |it: &TaskId| state.fallback.waiting.contains(it) && has_fallen_back(state, *it);
    let next_waiting = state.fallback.waiting.range(first..).next().filter(|it| it.job == id.job);
    waits(&id) || (task.product.is_some() && next_waiting.is_some_and(waits))
}
