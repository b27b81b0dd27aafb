//! Copies and moves outputs, and deletes those that are not wanted.
//!
//! Recovery is by lineage, so nothing depends on a copy arriving. An output counts on a worker only while its digest is
//! the task's current one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeBounds;

use crate::api::Record;
use crate::checkpoints::Worthy;
use crate::config::{Copies, REQUEST_BYTES};
use crate::estimates::{TRANSFER_BYTES_PER_MS, redo_output_ms};
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Drain, Reachability, Worker};
use crate::{checkpoints, disks, ledger, need, overflow};

/// Few outputs are ever lost, so a copy must be this many times cheaper than a rerun.
const COPY_ADVANTAGE: u64 = 20;
/// A rerun shorter than this is nothing beside the time it takes to notice the loss.
const TRIVIAL_REDO_MS: Millis = 250;
/// Selective copies may add one byte in this many to a job's shuffles.
const COPY_BUDGET_ONE_IN: u64 = 10;
/// A worker is sent no further copy while this much is on its way there, so that its link is not flooded, and the copies
/// that are ordered first arrive first.
const RECEIVER_WINDOW_BYTES: u64 = 4 << 20;
/// A smaller copy counts as this much.
const LEAST_COPY_BYTES: u64 = RECEIVER_WINDOW_BYTES / 16;
/// Of a large stage, only the outputs up to this size are copied for their own sake.
const SMALL_OUTPUT_BYTES: u64 = 4 << 20;
/// The planner gives a small stage about four tasks for each slot, and splits some of those.
const FEW_OUTPUTS_PER_WORKER: usize = 8;
const MAX_FAILED_COPIES: u32 = 3;

#[derive(Default)]
pub(crate) struct Copier {
    /// The copies that have been ordered and have not ended.
    transfers: BTreeMap<TaskId, Transfer>,
    /// How many of those each worker sends, and how many bytes each receives.
    sending: BTreeMap<WorkerId, u64>,
    receiving: BTreeMap<WorkerId, u64>,
    /// The connected workers whose window has room, so that a busy cluster is not searched in vain for each output.
    receivers: BTreeSet<WorkerId>,
    /// The workers take turns to receive copies.
    last_receiver: WorkerId,
    /// The outputs that do not count, and could not be deleted yet.
    strays: BTreeSet<(WorkerId, TaskId)>,
    /// How much of its budget each job has spent. A successor begins the budget anew.
    copied_bytes: BTreeMap<JobId, u64>,
}

#[derive(Clone, Copy)]
struct Transfer {
    from: WorkerId,
    to: WorkerId,
    bytes: u64,
    /// Whether the sender's copy goes once this one has arrived.
    is_move: bool,
}

impl Copier {
    /// Copies the new output if that is worth its cost.
    pub fn handle_task_finished(&mut self, state: &mut State, holder: WorkerId, task: TaskId, product: Product) {
        let total_bytes = self.copied_bytes.get(&task.job).unwrap_or(&0) + product.bytes;
        let fits = |budgets: u64| total_bytes * COPY_BUDGET_ONE_IN <= budgets * state.jobs[&task.job].shuffle_bytes;
        let is_worthwhile = match state.config.copies {
            Copies::None => false,
            // A short job may end before the next tick.
            Copies::All if state.config.has_overflow && !state.stage(task).shape.durable => {
                overflow::save(state, task, holder);
                false
            }
            Copies::All => true,
            // Larger stages may have spent the whole budget.
            Copies::Selective if spares_a_wait(state, task) => fits(2),
            // The room is of more use to the lineage.
            Copies::Selective if disks::excess_bytes(&state.workers[&holder]) > 0 => false,
            // Its input is kept, or redone, for a later stage in any case. So only its own short work is at stake.
            Copies::Selective if state.stage(task).shape.is_preliminary => false,
            // A loss redoes all of a worker's outputs side by side, so to have copied the slowest few spares no wait.
            Copies::Selective if is_too_large_to_copy(state, task) => false,
            Copies::Selective => {
                let least_redo_ms = TRIVIAL_REDO_MS.max(COPY_ADVANTAGE * product.bytes / TRANSFER_BYTES_PER_MS);
                redo_output_ms(state, task) >= least_redo_ms && fits(1)
            }
        };
        let is_safe = state.stage(task).shape.durable || overflow::is_saved_or_will_be(state, task);
        if is_worthwhile && !is_safe && self.copy(state, task, holder) {
            self.copied_bytes.insert(task.job, total_bytes);
        }
    }

    /// The digest is `None` if the copy failed. If this completes a move, it returns the worker that the output has left.
    pub fn handle_copy_ended(
        &mut self,
        state: &mut State,
        worker: WorkerId,
        task: TaskId,
        digest: Option<Digest>,
    ) -> Option<WorkerId> {
        let Some(&Transfer { from, is_move, .. }) = self.transfers.get(&task).filter(|it| it.to == worker) else {
            self.discard(state, worker, task);
            return None;
        };
        self.forget_transfers(task..=task, |_, _| true);
        if !digest.is_some_and(|digest| add_holder_if_current(state, worker, task, digest)) {
            state.task_mut(task).failures.failed_copies += 1;
            self.discard(state, worker, task);
            return None;
        }
        let emptied = (is_move && state.is_connected(from)).then_some(from)?;
        evict_copy(state, task, emptied);
        Some(emptied)
    }

    /// Makes the books agree with the outputs that a worker which has just connected says that it has.
    pub fn handle_inventory(&mut self, state: &mut State, worker: WorkerId, outputs: &[(TaskId, Digest)]) {
        self.receivers.insert(worker);
        let mut confirmed = BTreeSet::new();
        for &(task, digest) in outputs {
            if add_holder_if_current(state, worker, task, digest) {
                confirmed.insert(task);
            } else {
                self.discard(state, worker, task);
            }
        }
        for task in &state.workers[&worker].outputs - &confirmed {
            drop_copy(state, task, worker);
        }
    }

    pub fn handle_job_ended(&mut self, job: JobId) {
        self.forget_transfers(.., |task, _| task.job == job);
        self.copied_bytes.remove(&job);
    }

    pub fn handle_tick(&mut self, state: &mut State) {
        self.forget_transfers(.., |_, &mut Transfer { from, to, .. }| {
            state.reachability(to) != Reachability::Reachable
                || (state.workers.get(&from)).is_none_or(|it| it.liveness.fell_silent)
        });
        for (id, task) in std::mem::take(&mut self.strays) {
            if state.is_connected(id) {
                self.discard(state, id, task);
            }
        }
    }

    /// Orders as many copies and saves as the workers will take.
    pub fn copy_checkpoints(&mut self, state: &mut State, loss_interval_ms: Option<Millis>) {
        need::review_stale_tasks(state);
        let mut has_receiver = true;
        for Worthy { job, stage, to_store, to_peer } in checkpoints::worth_copying(state, loss_interval_ms) {
            if to_store {
                overflow::save_stage(state, job, stage);
            }
            let mut task = TaskId { job, stage, index: 0 };
            while to_peer
                && has_receiver
                && let Some(&index) = state.stage(task).lone.range(task.index..).next()
            {
                task.index = index;
                let holder = state.stage(task).locations.get(index).expect("it can be read");
                has_receiver = !self.may_copy(state, task) || self.copy(state, task, holder);
                task.index += 1;
            }
        }
    }

    pub fn may_copy(&self, state: &State, task: TaskId) -> bool {
        !self.transfers.contains_key(&task)
            && state.task(task).failures.failed_copies < MAX_FAILED_COPIES
            && !overflow::is_saved_or_will_be(state, task)
    }

    pub fn cancel_copies_to(&mut self, worker: WorkerId) {
        self.forget_transfers(.., |_, transfer| transfer.to == worker);
        self.receivers.remove(&worker);
    }

    fn forget_transfers(
        &mut self,
        among: impl RangeBounds<TaskId>,
        has_ended: impl Fn(&TaskId, &mut Transfer) -> bool,
    ) {
        for (_, Transfer { from, to, bytes, .. }) in self.transfers.extract_if(among, has_ended) {
            for (totals, worker, amount) in [(&mut self.sending, from, 1), (&mut self.receiving, to, bytes)] {
                let left = totals.remove(&worker).expect("the transfer was counted") - amount;
                totals.extend((left > 0).then_some((worker, left)));
            }
            self.receivers.extend(self.receiving.get(&to).is_none_or(|&it| it < RECEIVER_WINDOW_BYTES).then_some(to));
        }
    }

    pub fn copies_from(&self, worker: WorkerId) -> u64 {
        self.sending.get(&worker).copied().unwrap_or(0)
    }

    /// Returns whether there was a worker to receive the copy now.
    pub fn copy(&mut self, state: &mut State, task: TaskId, from: WorkerId) -> bool {
        let bytes = state.task(task).output_bytes().max(LEAST_COPY_BYTES);
        let can_wait = matches!(state.workers[&from].drain, Some(Drain::Working { .. }));
        let takes_it = |(id, worker): &(&WorkerId, &Worker)| {
            state.count_look();
            let coming = self.receiving.get(id).copied().unwrap_or(0);
            // Its own tasks need room too.
            let has_room = worker.disk.is_none_or(|disk| 2 * (coming + bytes) <= disk.free_bytes);
            let is_ready = takes_copies(worker) && !state.is_late(**id);
            let fetches = |it: Attempt| !state.shape(it.id.task).dependencies.is_empty();
            let needs_its_link = can_wait && worker.has_idle_slot() && worker.next_to_start().is_some_and(fetches);
            is_ready && has_room && !needs_its_link && !worker.outputs.contains(&task)
        };
        let next = state.workers.range(self.last_receiver..).nth(1).map_or(0, |(&id, _)| id);
        let receivers = || self.receivers.range(next..).chain(self.receivers.range(..next));
        let in_turn = || receivers().map(|id| (id, &state.workers[id])).filter(takes_it);
        // The workers of one zone may vanish together.
        let is_far = |(_, worker): &(_, &Worker)| worker.zone != state.workers[&from].zone;
        let far = if state.has_had_several_zones { in_turn().find(is_far) } else { None };
        let Some((&to, _)) = far.or_else(|| in_turn().next()) else { return false };
        self.last_receiver = to;
        self.begin(state, task, Transfer { from, to, bytes, is_move: false });
        true
    }

    pub fn is_moving(&self, task: TaskId, from: WorkerId) -> bool {
        self.transfers.get(&task).is_some_and(|transfer| transfer.is_move && transfer.from == from)
    }

    /// Moves the output to the first of these workers that can receive it now. Returns whether one could.
    pub fn move_to(&mut self, state: &mut State, task: TaskId, from: WorkerId, peers: &[WorkerId]) -> bool {
        let takes_it = |id: &&WorkerId| self.receivers.contains(id) && !state.workers[id].outputs.contains(&task);
        let Some(&to) = peers.iter().find(takes_it).filter(|_| self.may_copy(state, task)) else { return false };
        let bytes = state.task(task).output_bytes().max(LEAST_COPY_BYTES);
        self.begin(state, task, Transfer { from, to, bytes, is_move: true });
        true
    }

    fn begin(&mut self, state: &mut State, task: TaskId, transfer @ Transfer { from, to, bytes, .. }: Transfer) {
        self.transfers.insert(task, transfer);
        *self.sending.entry(from).or_default() += 1;
        *self.receiving.entry(to).or_default() += bytes;
        if self.receiving[&to] >= RECEIVER_WINDOW_BYTES {
            self.receivers.remove(&to);
        }
        state.job_mut(task.job).workers.insert(to);
        state.order(to, Order::Copy { task, from });
    }

    /// Deletes an output that does not count, as soon as the order can hit none that is wanted on that worker.
    pub fn discard(&mut self, state: &mut State, id: WorkerId, task: TaskId) {
        let worker = &state.workers[&id];
        if worker.attempts.contains_key(&task) || self.transfers.get(&task).is_some_and(|transfer| transfer.to == id) {
            self.strays.insert((id, task));
        } else if !worker.outputs.contains(&task) {
            state.order(id, Order::Drop(task));
        }
    }

    pub fn drop_all_copies(&mut self, state: &mut State, task: TaskId) {
        self.forget_transfers(task..=task, |_, _| true);
        overflow::give_up(state, task);
        for holder in state.task(task).holders.clone() {
            drop_copy(state, task, holder);
        }
    }
}

/// Whether the output is large, and one of so many that copies of a few would not do.
fn is_too_large_to_copy(state: &State, task: TaskId) -> bool {
    state.task(task).output_bytes() > SMALL_OUTPUT_BYTES
        && state.stage(task).tasks.len() > FEW_OUTPUTS_PER_WORKER * state.workers.len()
}

/// While workers keep being late, a stage that takes a moment would wait seconds for one of its sources. A copy spares that
/// only if all the stage's outputs have one in time, so they must be few and small, and are judged together.
fn spares_a_wait(state: &State, task: TaskId) -> bool {
    let (stage, workers) = (state.stage(task), state.workers.len());
    state.expects_lateness()
        && stage.tasks.len() <= FEW_OUTPUTS_PER_WORKER * workers
        && stage.bytes() <= REQUEST_BYTES * workers as u64
}

pub(crate) fn takes_copies(worker: &Worker) -> bool {
    worker.is_schedulable() && worker.drain.is_none()
}

/// Counts the worker as a holder if what it has is the current version, and returns whether it is.
fn add_holder_if_current(state: &mut State, worker: WorkerId, task: TaskId, digest: Digest) -> bool {
    let current = state.find_task(task).and_then(|task| task.product).filter(|product| product.digest == digest);
    let Some(product) = current.filter(|_| !state.stage(task).shape.durable) else { return false };
    if !state.workers[&worker].outputs.contains(&task) {
        ledger::record(state, Record::OutputCopied { task, worker, bytes: product.bytes });
    }
    true
}

pub(crate) fn drop_copy(state: &mut State, task: TaskId, worker: WorkerId) {
    delete(state, task, worker, &[Order::Drop]);
}

/// The file stays until the log has the reason why it may go.
pub(crate) fn evict_copy(state: &mut State, task: TaskId, worker: WorkerId) {
    delete(state, task, worker, &[Order::Condemn, Order::Evict]);
}

fn delete(state: &mut State, task: TaskId, worker: WorkerId, orders: &[fn(TaskId) -> Order]) {
    if state.workers.get(&worker).is_some_and(|holder| holder.outputs.contains(&task)) {
        let bytes = state.task(task).product.map_or(0, |product| product.bytes);
        ledger::record(state, Record::OutputDropped { task, worker, bytes });
        orders.iter().for_each(|order| state.order(worker, order(task)));
        let task = state.task_mut(task);
        task.former_holders.push(worker);
        task.past_the_last_copy.clear();
    }
}
