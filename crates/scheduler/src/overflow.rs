//! Saves outputs to the store that `--overflow` names, where they outlive every worker.
//!
//! The store is one more holder, and readers turn to it when no worker that stays has the output. `checkpoints`, `disks` and
//! `drains` say what is worth saving, and each does without the store when this refuses.
//!
//! Invariant: no job depends on the store unless its disks are too small. A save under way spares the copy to a peer only
//! while saves end in time, and a worker whose save has failed is not asked for a while. A saved output that cannot be read is a lost
//! one, and after a few such losses it is no longer saved.

use std::collections::BTreeMap;

use crate::api::Record;
use crate::estimates::redo_output_ms;
use crate::graph::Stage;
use crate::ledger;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Reachability;

/// How many saves a worker is given at once. More would only keep later and dearer ones waiting.
const SAVES_AT_ONCE: usize = 16;
/// A save is overdue once it has taken this much longer than making the output again would.
const SLACK_MS: Millis = 3_000;
/// Saves under way are counted on for this long after one has ended in time.
const TRUST_MS: Millis = 30_000;
/// The pause after a failed save doubles with each further one, up to the longest.
const FIRST_PAUSE_MS: Millis = 1_000;
const MOST_DOUBLINGS: u32 = 6;
const MOST_LOST_SAVES: u8 = 3;
/// Once is no reason to doubt the store, since the worker may have been at fault.
const HOLDUPS_BEFORE_REDOING: usize = 2;

/// One worker's dealings with the store. A successor begins them anew.
#[derive(Default)]
pub(crate) struct Saves {
    /// Those that have been ordered and have not ended, and when each is due.
    pub under_way: BTreeMap<TaskId, Millis>,
    failures: u32,
    paused_until: Millis,
}

impl Saves {
    /// Whether some are under way, and the last did not fail.
    pub fn are_making_room(&self) -> bool {
        !self.under_way.is_empty() && self.failures == 0
    }

    /// Its other saves are not waited for either.
    fn fail(&mut self, now: Millis) {
        let paused_until = now + (FIRST_PAUSE_MS << self.failures.min(MOST_DOUBLINGS));
        *self = Saves { failures: self.failures + 1, paused_until, ..Saves::default() };
    }
}

/// A save that is long overdue counts as failed.
pub(crate) fn handle_heartbeat(state: &mut State, id: WorkerId) {
    let now = state.now;
    if state.workers[&id].saves.under_way.values().any(|due| now >= due + state.config.holdup_ms()) {
        state.worker_mut(id).saves.fail(now);
    }
}

/// Whether the output may be left to the store, now or when its holder has time.
pub(crate) fn may_save(state: &State, task: TaskId, holder: WorkerId) -> bool {
    state.config.has_overflow
        && state.now >= state.workers[&holder].saves.paused_until
        && state.task(task).lost_saves < MOST_LOST_SAVES
}

/// Whether a disk may wait for the output to be saved. After a failure it does not, until a save has succeeded again.
pub(crate) fn is_worth_waiting_for(state: &State, task: TaskId, holder: WorkerId) -> bool {
    may_save(state, task, holder) && state.workers[&holder].saves.failures == 0
}

pub(crate) fn is_saved_or_will_be(state: &State, task: TaskId) -> bool {
    let saves_it = |&id: &WorkerId| {
        state.workers[&id].saves.under_way.get(&task).is_some_and(|&due| state.now < due)
            && state.reachability(id) == Reachability::Reachable
    };
    state.task(task).is_saved
        || (state.now < state.store_trusted_until && state.task(task).holders.iter().any(saves_it))
}

/// Returns whether the output is saved, or on its way, however slowly.
pub(crate) fn save(state: &mut State, task: TaskId, holder: WorkerId) -> bool {
    if is_saved_or_will_be(state, task) || state.workers[&holder].saves.under_way.contains_key(&task) {
        return true;
    }
    let has_time = state.is_connected(holder) && state.workers[&holder].saves.under_way.len() < SAVES_AT_ONCE;
    let begins = has_time && may_save(state, task, holder);
    if begins {
        let due = state.now + SLACK_MS + redo_output_ms(state, task);
        state.worker_mut(holder).saves.under_way.insert(task, due);
        state.order(holder, Order::Save(task));
    }
    begins
}

/// Saves as many of the stage's outputs as their holders have time for.
pub(crate) fn save_stage(state: &mut State, job: JobId, stage: StageId) {
    let Stage { unsaved, locations, .. } = &state.jobs[&job].stages[stage as usize];
    let outputs: Vec<_> = unsaved.iter().filter_map(|&index| Some((index, locations.get(index)?))).collect();
    for (index, holder) in outputs {
        if state.workers[&holder].saves.under_way.len() < SAVES_AT_ONCE {
            save(state, TaskId { job, stage, index }, holder);
        }
    }
}

/// The digest is `None` if the save failed. A file's name has its digest, so even a late success is true.
pub(crate) fn handle_save_ended(state: &mut State, id: WorkerId, task: TaskId, digest: Option<Digest>) {
    let (now, worker) = (state.now, state.worker_mut(id));
    let due = worker.saves.under_way.remove(&task);
    let was_wanted = due.is_some() && worker.outputs.contains(&task);
    if digest.is_some() {
        if due.is_some() {
            worker.saves.failures = 0;
        }
        // A disk that is being emptied does not stay full.
        worker.disk_full_since = worker.disk_full_since.map(|_| now);
        if due.is_some_and(|due| now < due) {
            state.store_trusted_until = now + TRUST_MS;
        }
    } else if was_wanted {
        worker.saves.fail(now);
    }
    let unsaved = state.find_task(task).filter(|task| !task.is_saved).and_then(|task| task.product);
    if let Some(product) = unsaved.filter(|product| Some(product.digest) == digest) {
        ledger::record(state, Record::OutputSaved { task, bytes: product.bytes });
    }
}

/// No longer counts on the saved output, if there is one. Its file stays until the job ends.
pub(crate) fn give_up(state: &mut State, task: TaskId) {
    if state.find_task(task).is_some_and(|task| task.is_saved) {
        ledger::record(state, Record::SavedOutputLost { task });
    }
}

/// A store may be too slow to be of use and yet never fail. So a task that keeps waiting for it has that input redone.
pub(crate) fn handle_holdup_before_start(state: &mut State, reader: TaskId) {
    if !state.config.has_overflow || state.task(reader).failures.held_up_on.len() < HOLDUPS_BEFORE_REDOING {
        return;
    }
    for Dependency { stage, producers, .. } in state.shape(reader).dependencies.clone() {
        for input in producers.map(|index| TaskId { stage, index, ..reader }) {
            if state.stage(input).locations.get(input.index).is_none() {
                give_up(state, input);
            }
        }
    }
}
