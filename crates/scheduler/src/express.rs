//! Keeps small jobs quick beside large ones.
//!
//! While jobs share the cluster, one worker in eight is an *express lane*. No large job queues ahead there, so a slot
//! is soon free. Small jobs go first, whatever the priorities, and queue behind each other: their tasks take hardly
//! longer than an order does to pass the job log, so a slot given them one task at a time would mostly idle.
//!
//! The lane takes no more than an eighth from an urgent job. A cluster of fewer than eight workers still has a lane of
//! one, but its slots go by the shares.

use std::collections::BTreeSet;

use crate::graph::Ticket;
use crate::*;

const LANE_ONE_IN: usize = 8;
/// How many small tasks a slot in the lane is given at once.
const LANE_DEPTH: u32 = 4;
/// Queries come in bursts, so the lane stays open for this long after the last.
const LINGER_MS: Millis = 10_000;
/// A job keeps its place in line until it has computed this much. Otherwise a query would queue anew for each stage.
const SMALL_JOB_MS: Millis = 1_000;
/// A task that has computed for this long may go on for any time, so nothing in the lane waits behind it.
const BRIEF_MS: Millis = 250;
/// How long a slot is kept for a small job while its next stage is planned.
const RESERVATION_MS: Millis = 100;
/// No slot is kept once small jobs hold more than one in this many.
const ABUNDANT_ONE_IN: usize = 12;

#[derive(Default)]
pub(crate) struct Lane {
    pub workers: BTreeSet<WorkerId>,
    overrules_shares: bool,
    open_until: Millis,
    /// The slots of all the workers in rotation, at the last survey.
    cluster_slots: usize,
    /// The small job for which a free slot is kept, and until when.
    pub reserved: Option<(JobId, Millis)>,
}

/// Where in the lane a small task may go.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Room {
    FreeSlots,
    /// Also behind other small tasks.
    Queues,
}

impl Scheduler {
    /// Whether small jobs go first on this worker, whatever the shares.
    pub(crate) fn is_in_lane(&self, worker: WorkerId) -> bool {
        self.lane.overrules_shares && self.lane.workers.contains(&worker)
    }

    pub(crate) fn is_small(&self, job: JobId) -> bool {
        self.jobs[&job].compute_ms <= SMALL_JOB_MS && self.jobs[&job].queue.len() <= self.lane.cluster_slots
    }

    /// Whether it is a small job on a shared cluster.
    pub(crate) fn is_query(&self, job: JobId) -> bool {
        self.now < self.lane.open_until && self.is_small(job)
    }

    /// Counts the slots and lays out the lane.
    pub(crate) fn survey(&mut self) {
        let was_open = self.now < self.lane.open_until;
        if self.jobs.len() > 1 {
            self.lane.open_until = self.now + LINGER_MS;
        }
        let rotation: Vec<WorkerId> = self.rotation().collect();
        self.lane.cluster_slots = rotation.iter().map(|worker| self.workers[worker].slots as usize).sum();
        let (is_open, eighth) = (self.now < self.lane.open_until, rotation.len() / LANE_ONE_IN);
        self.lane.overrules_shares = is_open && eighth > 0;
        let width = if is_open { eighth.max(1) } else { 0 };
        let lane = rotation.into_iter().step_by(LANE_ONE_IN).take(width).collect();
        self.stale_workers.extend(&self.lane.workers ^ &lane);
        for &worker in &lane {
            if self.market.crowded.contains(&worker) && (!was_open || self.is_held_up(worker)) {
                self.withdraw_unstarted(worker);
            }
        }
        self.lane.workers = lane;
    }

    fn is_held_up(&self, worker: WorkerId) -> bool {
        let worker = &self.workers[&worker];
        worker.computing() >= worker.slots && self.now >= worker.last_start + BRIEF_MS
    }

    pub(crate) fn fill_lane(&mut self, room: Room) {
        self.settle();
        while self.lane.overrules_shares
            && let Some((ticket, worker)) = self.next_in_lane(room)
        {
            self.launch(ticket, worker);
            self.settle();
        }
    }

    /// Reruns must mind where they go, so only first attempts come here.
    fn next_in_lane(&self, room: Room) -> Option<(Ticket, WorkerId)> {
        let is_plain = |task: TaskId| self.is_small(task.job) && !self.is_suspect(task);
        let is_first = |task: TaskId| self.task(task).runs == 0 && self.task(task).runners.is_empty();
        let ticket =
            self.next_ticket(|it| is_plain(it.task) && is_first(it.task) && self.blocker(it.task).is_none())?;
        let may_queue = |id: WorkerId| {
            let Some(worker) = self.workers.get(&id).filter(|worker| worker.is_in_rotation()) else { return false };
            let is_brief = || !self.is_held_up(id) && worker.attempts.keys().all(|&task| is_plain(task));
            worker.load() < LANE_DEPTH * worker.slots && is_brief()
        };
        let has_room = |&id: &WorkerId| self.market.offers.has(id) || (room == Room::Queues && may_queue(id));
        Some((ticket, self.lane.workers.iter().copied().filter(has_room).min_by_key(|id| self.workers[id].load())?))
    }

    /// Called when a stage has finished. Long tasks would take the slot in the moment before the next is planned.
    pub(crate) fn reserve_slot(&mut self, job: JobId) {
        if self.is_query(job) {
            self.lane.reserved = Some((job, self.now + RESERVATION_MS));
        }
    }

    pub(crate) fn is_reserved(&self) -> bool {
        self.lane.reserved.is_some_and(|(job, until)| self.now < until && self.jobs.contains_key(&job))
    }

    /// Not when small jobs abound, since one of their own slots is then soon free. And a crowd always has a
    /// reservation, so keeping to it would give every free slot to the crowd, whatever the shares.
    pub(crate) fn keeps_a_slot_from(&self, job: JobId) -> bool {
        let small = self.jobs.iter().filter(|(id, _)| self.is_small(**id)).map(|(_, job)| job.active as usize);
        self.is_reserved() && !self.is_small(job) && small.sum::<usize>() <= self.lane.cluster_slots / ABUNDANT_ONE_IN
    }
}
