//! Where a task goes after a setback, and when the fault must be its own.
//!
//! A broken worker is the idlest, so by load alone it would get every retry. So a task that has failed or was held up
//! goes to a worker that has not had it, and its failures count against its job only once several workers agree. A
//! process that is restarted under its old name is the same worker here. One without a `--name` or a fixed port comes
//! back under a new one, so a worker that has joined since the last death under a task is doubted too.

use std::collections::{BTreeMap, BTreeSet};

use crate::attempts::WITNESSES;
use crate::fallback;
use crate::graph::MOST_SHRINKS;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Worker};

/// After a task has failed on this many workers, it goes to one that is known to work. The idle ones may all share a
/// fault. It must also fail on as many of those that work, before the others' failures count.
pub(crate) const FAILED_ON_MANY: usize = 4;
/// A worker that is left may hang on the task, or never get to it, so none is waited for once the task has failed this
/// often where it had failed before. If that worker is only busy, the waits for it have by then added up to an hour.
const MOST_REPEATS: usize = 15;
/// For as long as this many holdups take, a task that has enough witnesses still goes to idle workers that have had no
/// task of its stage. To ask hundreds without a limit would keep a job that must fail for hours, if its attempts are slow.
const HOLDUPS_OF_SEARCH: u64 = 4;

/// Remembers that the attempt came to nothing on its worker, although it did not fail.
pub(crate) fn note_holdup(state: &mut State, attempt: Attempt) {
    let now = state.now;
    let failures = &mut state.task_mut(attempt.id.task).failures;
    failures.held_up_on.push(attempt.worker);
    failures.last_setback = now;
    fallback::note_setback(state, attempt.id.task, attempt.worker);
}

/// Whether every worker that takes work has already had the task in vain, so that moving it again is no cure.
pub(crate) fn has_been_everywhere(state: &State, task: TaskId) -> bool {
    let failures = &state.task(task).failures;
    let tried = distinct(state, failures.failed_on.iter().chain(&failures.held_up_on));
    state.schedulable_workers().all(|(id, _)| tried.contains(&state.first_id(id)))
}

/// Returns the test of whether the task may go to a worker now. It may be put to hundreds, so they are compared only once.
pub(crate) fn suits(state: &State, task: TaskId) -> impl Fn(WorkerId) -> bool {
    let failures = &state.task(task).failures;
    let least_memory = least_memory(state, task);
    let tried = failures.failed_on.iter().chain(&failures.held_up_on);
    let mut tries = BTreeMap::<WorkerId, usize>::new();
    tried.for_each(|&id| *tries.entry(state.first_id(id)).or_default() += 1);
    // A further attempt that hangs as well would double the wait.
    let hangs = state.has_waiting_attempt(task);
    let doubts = move |id: WorkerId| {
        let worker = &state.workers[&id];
        let others = [
            hangs && (state.has_hung_lately(worker) || worker.attempts.values().any(|it| state.waits_for_store(it))),
            worker.joined_since(failures.last_death),
            worker.joined_since(failures.first_death),
            tries.len() >= FAILED_ON_MANY && !is_promising(state, task, id),
            tries.len() >= FAILED_ON_MANY && !worker.last_attempt_succeeded,
        ];
        (tries.get(&state.first_id(id)).copied().unwrap_or(0), others)
    };
    // The better workers may be busy for hours, so the wait for them has a limit, which grows with each setback.
    let setbacks = (failures.failed_on.len() + failures.held_up_on.len()).min(WITNESSES) as u64;
    let waited_ms = state.now - failures.last_setback;
    // The wait does not grow for a worker that hangs, since that is not about to have a free slot.
    let is_worth_a_wait = |(_, other): &(WorkerId, &Worker)| {
        let has_its_share = state.task(task).is_hedged && other.attempts.get(&task).is_some_and(Attempt::has_started);
        !has_its_share
            && other.memory >= least_memory
            && (waited_ms < state.config.holdup_ms() || !state.has_hung_attempt(other))
    };
    let fewest_doubts = match (hangs && setbacks == 0) || waited_ms < state.config.holdup_ms().saturating_mul(setbacks)
    {
        true => state.schedulable_workers().filter(is_worth_a_wait).map(|(id, _)| doubts(id)).min(),
        false => None,
    };
    move |worker| {
        let is_among_the_best = || fewest_doubts.is_none_or(|fewest| doubts(worker) <= fewest);
        state.workers[&worker].memory >= least_memory
            && !state.task(task).attempt_workers.contains(&worker)
            && fallback::allows(state, task, worker).unwrap_or_else(is_among_the_best)
    }
}

/// Returns the test of whether a worker may fail to suit the task through no fault of its own.
pub(crate) fn is_too_new_or_small(state: &State, task: TaskId) -> impl Fn(WorkerId) -> bool {
    let (first_death, least_memory) = (state.task(task).failures.first_death, least_memory(state, task));
    move |id| state.workers[&id].joined_since(first_death) || state.workers[&id].memory < least_memory
}

/// Whether the worker's last attempt in the task's stage succeeded, or its first is getting on.
fn is_promising(state: &State, task: TaskId, id: WorkerId) -> bool {
    let is_sibling = |other: TaskId| (other.job, other.stage) == (task.job, task.stage);
    let gets_on = |it: &Attempt| state.gets_on(it) && is_sibling(it.id.task);
    let last = state.stage(task).last_succeeded.get(&id).copied();
    last.unwrap_or_else(|| state.workers[&id].attempts.values().any(gets_on))
}

/// Whether the task has failed on `enough` different workers, or on all that could take it.
pub(crate) fn has_failed_widely(state: &State, task: TaskId, enough: usize) -> bool {
    waits_for_nobody(state, task, enough) || !is_any_left(state, task, &state.task(task).failures.failed_on)
}

/// The same for refusals, of which one on each worker is enough. So a worker's other failures must not pass for one.
pub(crate) fn was_refused_widely(state: &State, task: TaskId) -> bool {
    waits_for_nobody(state, task, WITNESSES) || !is_any_left(state, task, &state.task(task).failures.denied_on)
}

/// Whether any worker but these could take the task. One that has been out of use for the grace is not waited for,
/// unless `fallback` can give it the task.
fn is_any_left(state: &State, task: TaskId, failed: &[WorkerId]) -> bool {
    let (failed, least_memory) = (distinct(state, failed), least_memory(state, task));
    state.workers.iter().any(|(&id, worker)| {
        (is_in_use(state, worker) || fallback::is_eligible(state, worker))
            && worker.memory >= least_memory
            && !failed.contains(&state.first_id(id))
    })
}

fn is_in_use(state: &State, worker: &Worker) -> bool {
    worker.is_schedulable() || state.now < worker.last_schedulable + state.config.grace_ms
}

/// The workers that take work, or may soon do so again.
fn staying_workers(state: &State) -> impl Iterator<Item = &Worker> {
    state.workers.values().filter(|worker| is_in_use(state, worker) && !worker.is_leaving())
}

/// Whether the task has failed on `enough` different workers, or so often on fewer that no other is waited for.
pub(crate) fn waits_for_nobody(state: &State, task: TaskId, enough: usize) -> bool {
    let failures = &state.task(task).failures;
    let witnesses = distinct(state, failures.failed_on.iter().filter(|id| !failures.likely_restarts.contains(id)));
    // Any number of workers may share a fault, such as a whole group that was started without a mount.
    let is_searching =
        failures.failed_on_many_at.is_some_and(|time| state.now < time + state.config.holdup_ms() * HOLDUPS_OF_SEARCH);
    let might_succeed = |(id, worker): (WorkerId, &Worker)| {
        let is_untested = || worker.load() < worker.slots.count && !state.stage(task).last_succeeded.contains_key(&id);
        !witnesses.contains(&state.first_id(id)) && (is_promising(state, task, id) || (is_searching && is_untested()))
    };
    let may_all_be_broken = || {
        enough == WITNESSES
            && failures.failed_where_others_succeed < FAILED_ON_MANY
            && state.schedulable_workers().any(might_succeed)
    };
    (witnesses.len() >= enough && !may_all_be_broken()) || failures.failed_on.len() >= witnesses.len() + MOST_REPEATS
}

pub(crate) fn distinct<'a>(state: &State, workers: impl IntoIterator<Item = &'a WorkerId>) -> BTreeSet<WorkerId> {
    workers.into_iter().map(|&id| state.first_id(id)).collect()
}

/// A task that outgrew a worker goes to one that has what it asked for, or else to the largest.
pub(crate) fn least_memory(state: &State, task: TaskId) -> u64 {
    match state.task(task).failures.needed_memory {
        0 => 0,
        needed => staying_workers(state).map(|worker| worker.memory).max().unwrap_or(0).min(needed),
    }
}

/// The memory of the largest slots, if that is clearly more than the task has had on this worker. Smaller batches
/// are tried first, since the large workers may be busy or broken.
pub(crate) fn larger_slot(state: &State, task: TaskId, id: WorkerId) -> Option<u64> {
    if state.task(task).allowance().shrinks < MOST_SHRINKS {
        return None;
    }
    let of_slot = |worker: &Worker| worker.memory / u64::from(worker.slots.count.max(1));
    let had = of_slot(&state.workers[&id]).max(state.task(task).failures.needed_memory);
    staying_workers(state).map(of_slot).max().filter(|&largest| largest > had.saturating_add(had / 4))
}
