//! Matches queued tasks with room on workers.
//!
//! A worker has room for its slots, and for as many tasks again, which fetch while the others compute. The least
//! loaded worker gets the most urgent task of the job that is furthest below its share.
//!
//! Queueing ahead has two costs, each with a remedy. A task may sit behind a long one while another worker idles, so
//! an idle worker takes it over. And a worker that always has its next task never has a free slot for a newcomer, so
//! there is an `express` lane.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::express::LANE_DEPTH;
use crate::graph::{Ticket, Urgency};
use crate::need::BLOCKED_PER_SLOT;
use crate::*;

/// The `level` of a worker that has a task for each slot.
const FULL: u32 = 1 << 10;
/// After this many deaths a task gets no new company, so that an innocent one does not share the blame.
const SUSPECT_DEATHS: u32 = 2;

#[derive(Default)]
pub(crate) struct Market {
    offers: BTreeSet<Offer>,
    crowded: BTreeSet<Crowded>,
}

/// Room on a worker. Equally loaded workers take turns, so that a retry lands somewhere else.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    level: u32,
    last_launch: u64,
    worker: WorkerId,
}

/// A worker whose slots are all taken while more tasks wait. The latest start means the longest wait.
pub(crate) type Crowded = (Reverse<Millis>, WorkerId);

impl Scheduler {
    pub(crate) fn dispatch(&mut self) {
        self.fill_lane(1);
        self.fill_offers();
        self.fill_lane(LANE_DEPTH);
    }

    fn fill_offers(&mut self) {
        let mut passed_over = Vec::new();
        loop {
            self.settle();
            let Some(best) = self.market.offers.first() else { return };
            let slot_is_free = best.level < FULL;
            let fits = |it: Ticket| !passed_over.contains(&it.task.job) && (slot_is_free || self.may_queue_ahead(it));
            let Some(ticket) = self.next_ticket(fits) else {
                if !(slot_is_free && !self.is_reserved() && self.take_back_a_waiting_task()) {
                    return;
                }
                passed_over.clear();
                continue;
            };
            // A task whose input is being redone fetches the rest meanwhile, before more of it can be lost.
            let may_wait_on = |worker: &WorkerId| {
                let worker = &self.workers[worker];
                let has_room = (worker.attempts.len() as u32) < BLOCKED_PER_SLOT * worker.slots;
                has_room && !self.is_suspect(ticket.task)
            };
            let blocker = self.jobs[&ticket.task.job].blocker(ticket.task);
            match (self.place(ticket).filter(|worker| blocker.is_none() || may_wait_on(worker)), blocker) {
                (Some(worker), _) => self.launch(ticket, worker),
                (None, Some(blocker)) => self.wait_for(ticket.task, blocker),
                (None, None) => passed_over.push(ticket.task.job),
            }
        }
    }

    /// On a shared cluster, a small job does better to wait for whichever slot is free first. A large one must not,
    /// even with little left: its rivals queue ahead, so only the express lane ever has a free slot.
    fn may_queue_ahead(&self, ticket: Ticket) -> bool {
        let is_query = self.is_query(ticket.task.job);
        // An idle worker would take back a task that it is too small for, again and again.
        let is_choosy = self.is_suspect(ticket.task) || self.task(ticket.task).setbacks.needed_memory > 0;
        ticket.urgency != Urgency::Spare && !is_choosy && !is_query
    }

    fn place(&self, ticket: Ticket) -> Option<WorkerId> {
        let limit = if self.may_queue_ahead(ticket) { u32::MAX } else { FULL };
        let clashes = |other: &AttemptId| other.task == ticket.task;
        let must_leave_one = self.keeps_a_slot_from(ticket.task.job);
        let kept = self.market.offers.first().filter(|offer| must_leave_one && offer.level < FULL);
        let offers = self.market.offers.iter().take_while(|offer| offer.level < limit).filter(|it| Some(*it) != kept);
        let least_memory = self.least_memory(ticket.task);
        offers.map(|offer| offer.worker).find(|id| {
            let worker = &self.workers[id];
            worker.memory >= least_memory && !worker.attempts.iter().any(clashes)
        })
    }

    /// A task that outgrew a worker goes to one that has what it asked for, or else to the largest.
    fn least_memory(&self, task: TaskId) -> u64 {
        match self.task(task).setbacks.needed_memory {
            0 => 0,
            needed => self.rotation().map(|worker| self.workers[&worker].memory).max().unwrap_or(0).min(needed),
        }
    }

    pub(crate) fn is_suspect(&self, task: TaskId) -> bool {
        self.task(task).setbacks.deaths >= SUSPECT_DEATHS
    }

    pub(crate) fn launch(&mut self, Ticket { urgency, task, .. }: Ticket, worker: WorkerId) {
        self.launches += 1;
        self.lane.reserved.take_if(|(job, _)| *job == task.job);
        if !self.is_small(task.job) {
            self.job_mut(task.job).turn = self.launches;
        }
        self.worker_mut(worker).last_launch = self.launches;
        let attempt = AttemptId { task, number: self.task(task).launches + 1 };
        self.record(Record::TaskLaunched { attempt, worker });
        self.subscribe(worker, task);
        let rank = u64::from(urgency != Urgency::Blocking) << 63 | self.launches;
        self.order(worker, Order::Launch { attempt, rank, memory: self.task(task).setbacks.needed_memory });
    }

    /// A task that moves must fetch anew, which with hundreds of sources can take longer than the wait that it spares.
    fn take_back_a_waiting_task(&mut self) -> bool {
        let worth_moving = |&(Reverse(last_start), worker): &Crowded| {
            let attempt = self.next_to_start(worker)?.id;
            let pace = &self.stage(attempt.task).pace;
            (pace.mean_ms().max(self.now - last_start) * pace.fetches >= pace.fetch_ms).then_some(attempt)
        };
        self.market.crowded.iter().find_map(worth_moving).map(|attempt| self.withdraw(attempt)).is_some()
    }

    pub(crate) fn update_offer(&mut self, id: WorkerId) {
        self.retract_offer(id);
        if !self.workers.get(&id).is_some_and(|worker| worker.is_in_rotation()) {
            return;
        }
        let has_suspect = self.attempts_on(id).any(|attempt| self.is_suspect(attempt.id.task) && !attempt.blocked);
        let worker = self.workers.get_mut(&id).expect("the worker is known");
        let level = worker.load * FULL / worker.slots;
        if !has_suspect && level < if self.lane.workers.contains(&id) { FULL } else { 2 * FULL } {
            worker.offer = Some(Offer { level, last_launch: worker.last_launch, worker: id });
        }
        if worker.computing >= worker.slots && worker.load > worker.computing {
            worker.crowded = Some((Reverse(worker.last_start), id));
        }
        self.market.offers.extend(worker.offer);
        self.market.crowded.extend(worker.crowded);
    }

    pub(crate) fn retract_offer(&mut self, id: WorkerId) {
        let Some(worker) = self.workers.get_mut(&id) else { return };
        if let Some(offer) = worker.offer.take() {
            self.market.offers.remove(&offer);
        }
        if let Some(crowded) = worker.crowded.take() {
            self.market.crowded.remove(&crowded);
        }
    }
}
