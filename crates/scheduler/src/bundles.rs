//! Gives homes to the tasks that have none when their turn comes, so that neighbours share their requests.
//!
//! A worker takes a few first runs at a time, as a *bundle*. But after a wave of losses there are thousands of reruns, and of
//! readers whose homes are gone. Those are *shared out* among all workers at once, as a new stage's tasks are. Each worker then asks
//! each source once, and fetches what is left of the input while the rest is redone. See journal/redoing-a-wide-stage.md.

use crate::estimates::{expected_ms, overhead_ms, transfer_ms};
use crate::homes::{
    LAUNCHED_AT_A_HOME, LEAST_PAIR_BYTES, LEAST_WORKERS, are_unknown, assign_tasks, bundle_size, divide,
};
use crate::offers::Offers;
use crate::queue::QueuedTask;
use crate::state::State;
use crate::vocabulary::*;
use crate::{fallback, need, waves};

/// Tasks are shared out only if finding each one's input would add a part in this many to its time.
const OVERHEAD_ONE_IN: u64 = 10;

/// A home takes its tasks unasked, so they must be such that any worker suits them.
fn may_get_a_home(state: &State, id: TaskId) -> bool {
    let (task, stage) = (state.task(id), state.stage(id));
    task.is_unmarked()
        && !task.was_taken_back
        && !fallback::applies_to(state, id)
        && stage.own_inputs(id.index).next().is_some()
}

/// Called when it is a homeless task's turn. Shares out its group if that is several rounds of reruns or of wide tasks, or has it
/// wait for that. Returns whether it did either. On disks that are short, each rerun goes by itself to where it fits.
pub(crate) fn share_out(state: &mut State, offers: &Offers, QueuedTask { urgency, task, .. }: QueuedTask) -> bool {
    let are_many = |tasks: usize| tasks as f64 > LAUNCHED_AT_A_HOME as f64 * offers.capacity();
    let (must_run, workers) = (state.stage(task).must_run, state.workers.len());
    let is_worthwhile = (urgency.is_blocking() || (urgency.is_sole() && state.shape(task).is_wide()))
        && workers >= LEAST_WORKERS
        && are_many(must_run as usize)
        && overhead_ms(state, task) * OVERHEAD_ONE_IN >= expected_ms(state, task)
        && may_get_a_home(state, task)
        && !state.outlook.is_short
        && !are_unknown(state);
    if !is_worthwhile {
        return false;
    }
    // As for first runs, to fetch a small input early would only divide each request into several.
    let is_small = waves::input_bytes(state, task) * u64::from(must_run) < LEAST_PAIR_BYTES * (workers as u64).pow(2);
    if let Some(input) = state.missing_input(task).filter(|_| is_small && urgency.is_blocking()) {
        need::wait_for(state, task, input);
        return true;
    }
    let group = state.jobs[&task.job].queue.group(state.group(task));
    if !are_many(group.len()) {
        return false;
    }
    let mut tasks: Vec<TaskId> = group.iter().map(|it| it.task).filter(|&it| may_get_a_home(state, it)).collect();
    tasks.sort_unstable();
    let parts = divide(state, tasks.len() as u32, |id| !state.is_late(id));
    if !parts.is_empty() && !urgency.is_blocking() {
        // A home has the input of its own tasks at hand, and can run those while the input of these is redone.
        tasks.iter().for_each(|&task| state.queue_later(task));
    }
    for (part, home) in &parts {
        assign_tasks(state, *home, &tasks[part.start as usize..part.end as usize]);
    }
    !parts.is_empty()
}

/// Called before a task that has no home is launched. Its worker becomes the home of the next few tasks as well.
pub(crate) fn assign_bundle(state: &mut State, offers: &Offers, first: TaskId, worker: WorkerId) {
    let stage = state.stage(first);
    // Readers wait for the last rerun, so those that are too few to be shared out go one to a worker.
    let may_join = |task: &TaskId| state.task(*task).launches == 0 && may_get_a_home(state, *task);
    if state.workers.len() < LEAST_WORKERS || !may_join(&first) {
        return;
    }
    // The tasks are spread over the workers that will soon want some, so that a lost home's few tasks do not all queue
    // on one link. If nobody is idle, that is everybody.
    let queue = &state.jobs[&first.job].queue;
    let takers = if offers.idle_workers > 0 { offers.idle_workers } else { state.workers.len() };
    let each = queue.homeless().map(|group| group.len()).sum::<usize>().div_ceil(takers);
    let by_speed = (each as f64 * state.workers[&worker].speed.factor()).ceil() as usize;
    let size = bundle_size(state, offers, first, worker).min(by_speed.max(least_bundle(state, first)));
    let neighbours = queue.group(state.group(first));
    let bundle: Vec<TaskId> = neighbours.iter().map(|entry| entry.task).take(size).filter(may_join).collect();
    if bundle.first() == Some(&first) && (bundle.len() > 1 || stage.shape.is_preliminary) {
        assign_tasks(state, worker, &bundle);
    }
}

/// So many wide tasks take as long to fetch and compute as it takes to find their input.
fn least_bundle(state: &State, task: TaskId) -> usize {
    let is_wide = state.shape(task).is_wide();
    let each_ms = || (transfer_ms(state, task) + expected_ms(state, task)).max(1);
    if is_wide { overhead_ms(state, task).div_ceil(each_ms()) as usize } else { 1 }
}
