//! Copies outputs, and deletes them.
//!
//! Lineage is the recovery, so nothing depends on a copy arriving. An output counts on a worker only while its digest
//! is the task's current one.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::health::Reach;
use crate::*;

/// What a copy moves for a millisecond of CPU, both ends together.
pub(crate) const COPY_BYTES_PER_MS: u64 = 100_000;
/// Few outputs are ever lost, so a copy must be this many times cheaper than a rerun.
const COPY_ADVANTAGE: u64 = 20;
/// A rerun shorter than this is nothing beside the time it takes to notice the loss.
const TRIVIAL_REDO_MS: Millis = 250;
/// Selective copies may add one byte in this many.
const COPY_BUDGET_ONE_IN: u64 = 10;
/// How many outputs leave a draining worker at once. More would only make the dearest arrive later.
const DRAIN_WINDOW: usize = 16;
const MAX_FAILED_COPIES: u32 = 3;

#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub from: WorkerId,
    pub to: WorkerId,
}

impl Scheduler {
    pub(crate) fn consider_copy(&mut self, id: TaskId, holder: WorkerId, product: Product) {
        let (job, redo_ms) = (&self.jobs[&id.job], self.redo_ms(id));
        let is_worthwhile = match self.config.copies {
            Copies::None => false,
            Copies::All => true,
            Copies::Selective => {
                redo_ms >= TRIVIAL_REDO_MS.max(COPY_ADVANTAGE * product.bytes / COPY_BYTES_PER_MS)
                    && (job.copied_bytes + product.bytes) * COPY_BUDGET_ONE_IN <= job.shuffle_bytes
            }
        };
        if is_worthwhile && !self.stage(id).shape.durable && self.copy(id, holder) {
            self.job_mut(id.job).copied_bytes += product.bytes;
        }
    }

    /// An estimate: by the time that an output is lost, some of its many inputs usually are too.
    pub(crate) fn redo_ms(&self, id: TaskId) -> Millis {
        self.stage(id).lineage_ms + self.task(id).product.map_or(0, |product| product.compute_ms)
    }

    /// Workers take turns to receive. Says whether there was one to take it.
    fn copy(&mut self, task: TaskId, from: WorkerId) -> bool {
        let in_turn = self.workers.range(self.last_receiver..).skip(1).chain(&self.workers);
        let mut receivers = in_turn.filter(|(_, worker)| worker.is_in_rotation() && !worker.outputs.contains(&task));
        let Some((&to, _)) = receivers.next() else { return false };
        self.last_receiver = to;
        self.copies.insert(task, Transfer { from, to });
        self.job_mut(task.job).workers.insert(to);
        self.order(to, Order::Copy { task, from });
        true
    }

    /// The digest is `None` if the copy failed.
    pub(crate) fn copy_ended(&mut self, worker: WorkerId, task: TaskId, digest: Option<Digest>) {
        let Some(&Transfer { from, .. }) = self.copies.get(&task).filter(|copy| copy.to == worker) else {
            return self.discard(worker, task);
        };
        self.copies.remove(&task);
        if digest.is_some_and(|digest| self.adopt(worker, task, digest)) {
            self.drain(from);
        } else {
            self.task_mut(task).setbacks.failed_copies += 1;
            self.discard(worker, task);
        }
    }

    /// Counts the worker as a holder, if what it has is the current version.
    fn adopt(&mut self, worker: WorkerId, task: TaskId, digest: Digest) -> bool {
        let current = self.find_task(task).and_then(|task| task.product).filter(|product| product.digest == digest);
        let Some(product) = current.filter(|_| !self.stage(task).shape.durable) else { return false };
        if !self.workers[&worker].outputs.contains(&task) {
            self.record(Record::OutputCopied { task, worker, bytes: product.bytes });
        }
        true
    }

    pub(crate) fn reconcile_outputs(&mut self, worker: WorkerId, outputs: &[(TaskId, Digest)]) {
        let mut confirmed = BTreeSet::new();
        for &(task, digest) in outputs {
            if self.adopt(worker, task, digest) {
                confirmed.insert(task);
            } else {
                self.discard(worker, task);
            }
        }
        for task in &self.workers[&worker].outputs - &confirmed {
            self.drop_copy(task, worker);
        }
    }

    /// Deletes a stray output, unless the order might hit one that is wanted there.
    pub(crate) fn discard(&mut self, id: WorkerId, task: TaskId) {
        let worker = &self.workers[&id];
        let is_wanted = worker.outputs.contains(&task)
            || worker.attempts.contains_key(&task)
            || self.copies.get(&task).is_some_and(|copy| copy.to == id);
        if !is_wanted {
            self.order(id, Order::Drop(task));
        }
    }

    pub(crate) fn drop_copy(&mut self, task: TaskId, worker: WorkerId) {
        if self.workers.get(&worker).is_some_and(|holder| holder.outputs.contains(&task)) {
            let bytes = self.task(task).product.map_or(0, |product| product.bytes);
            self.record(Record::OutputDropped { task, worker, bytes });
            self.order(worker, Order::Drop(task));
        }
    }

    pub(crate) fn drop_all_copies(&mut self, task: TaskId) {
        self.copies.remove(&task);
        for holder in self.task(task).holders.clone() {
            self.drop_copy(task, holder);
        }
    }

    pub(crate) fn begin_drain(&mut self, worker: WorkerId) {
        self.worker_mut(worker).draining = true;
        self.copies.retain(|_, copy| copy.to != worker);
        self.withdraw_unstarted(worker);
        self.review_all_on(worker);
        self.drain(worker);
    }

    /// Hands over the outputs that only a draining worker has: the needed ones first, and the dearest of those. The
    /// others follow if there is time, since a later stage or a later loss may make them needed.
    pub(crate) fn drain(&mut self, id: WorkerId) {
        let is_draining =
            |worker: &&health::Worker| worker.draining && worker.liveness.suspicion.is_none() && !worker.told_to_leave;
        if self.workers.get(&id).filter(is_draining).is_none() {
            return;
        }
        let mut in_flight = self.copies.values().filter(|copy| copy.from == id).count();
        if in_flight > DRAIN_WINDOW / 2 {
            return;
        }
        self.settle();
        let is_safe = |&holder: &WorkerId| self.reach(holder) == Reach::Readable && !self.workers[&holder].draining;
        let mut stranded: Vec<TaskId> = (self.workers[&id].outputs.iter().copied())
            .filter(|&task| !self.task(task).holders.iter().any(is_safe))
            .collect();
        let is_needed = |task: TaskId| self.stage(task).needs(task.index);
        let holds_needed = stranded.iter().any(|&task| is_needed(task));
        stranded.retain(|task| {
            !self.copies.contains_key(task) && self.task(*task).setbacks.failed_copies < MAX_FAILED_COPIES
        });
        stranded.sort_by_cached_key(|&task| Reverse((is_needed(task), self.redo_ms(task))));
        for task in stranded.into_iter().take(DRAIN_WINDOW - in_flight) {
            in_flight += usize::from(self.copy(task, id));
        }
        if in_flight == 0 && !holds_needed && self.workers[&id].attempts.is_empty() {
            self.publish_all();
            self.worker_mut(id).told_to_leave = true;
            self.order(id, Order::Leave);
        }
    }

    /// Outputs that nobody needs are kept to shorten reruns, but not at the price of a worker.
    pub(crate) fn note_disk(&mut self, id: WorkerId, is_full: bool) {
        let now = self.now;
        if self.workers[&id].full_since.is_some() != is_full {
            self.worker_mut(id).full_since = is_full.then_some(now);
        }
        if is_full {
            self.withdraw_unstarted(id);
            self.release_home(id);
            self.settle();
            let outputs = self.workers[&id].outputs.iter().copied();
            for task in outputs.filter(|&task| !self.stage(task).needs(task.index)).collect::<Vec<_>>() {
                self.drop_copy(task, id);
            }
        }
    }

    /// When every disk stays full, only ending a job can make room. It is the one that has written the most.
    pub(crate) fn check_disks(&mut self) {
        // What a worker said before an absence may no longer hold.
        let is_stuck = |worker: &health::Worker| {
            let since = worker.full_since.map(|since| since.max(worker.liveness.steady_since));
            since.is_some_and(|since| worker.liveness.last_heard >= since + self.config.grace_ms)
        };
        if self.workers.is_empty() || !self.workers.values().all(is_stuck) {
            return;
        }
        if let Some((&job, _)) = self.jobs.iter().max_by_key(|(_, job)| job.shuffle_bytes) {
            self.doom(job, "every worker's disk is full".into());
            self.workers.values_mut().for_each(|worker| worker.full_since = Some(self.now));
        }
    }
}
