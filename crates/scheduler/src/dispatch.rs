//! Matches queued tasks with room on workers.
//!
//! A worker has room for its slots, and for as many tasks again, which fetch while the others compute. The least
//! loaded worker gets the most urgent task of the job that is furthest below its share.
//!
//! Queueing ahead has two costs, each with a remedy. A task may sit behind a long one while another worker idles, so
//! an idle worker takes it over if it would finish it sooner. And a worker that always has its next task never has a free slot for a newcomer, so
//! there is an `express` lane.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::express::Room;
use crate::graph::{Attempt, Ticket, Urgency};
use crate::*;

/// The `level` of a worker that has a task for each slot.
const FULL: u32 = 1 << 10;
/// After this many deaths a task gets no new company, so that an innocent one does not share the blame.
const SUSPECT_DEATHS: u32 = 2;

#[derive(Default)]
pub(crate) struct Market {
    pub offers: Ranking<Offer>,
    /// The workers whose slots are all taken while more tasks wait.
    pub crowded: BTreeSet<WorkerId>,
}

impl Market {
    pub fn workers_with_a_free_slot(&self) -> usize {
        self.offers.order.iter().take_while(|(offer, _)| offer.level < FULL).count()
    }
}

/// Room on a worker. Equally loaded workers take turns, so that a retry lands somewhere else.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    level: u32,
    last_launch: u64,
}

/// Some of the workers, in the order of a key.
#[derive(Default)]
pub(crate) struct Ranking<Key> {
    keys: BTreeMap<WorkerId, Key>,
    order: BTreeSet<(Key, WorkerId)>,
}

impl<Key: Copy + Ord> Ranking<Key> {
    pub fn has(&self, worker: WorkerId) -> bool {
        self.keys.contains_key(&worker)
    }

    fn set(&mut self, worker: WorkerId, key: Option<Key>) {
        if let Some(old) = self.keys.remove(&worker) {
            self.order.remove(&(old, worker));
        }
        self.keys.extend(key.map(|key| (worker, key)));
        self.order.extend(key.map(|key| (key, worker)));
    }
}

impl Scheduler {
    /// Small jobs have the first call on the lane's free slots. They queue there only if no other slot is to be had.
    pub(crate) fn dispatch(&mut self) {
        self.fill_lane(Room::FreeSlots);
        self.fill_offers();
        self.fill_lane(Room::Queues);
    }

    fn fill_offers(&mut self) {
        let mut passed_over = Vec::new();
        loop {
            self.settle();
            let Some((best, _)) = self.market.offers.order.first() else { return };
            let slot_is_free = best.level < FULL;
            let fits = |it: Ticket| !passed_over.contains(&it.task.job) && (slot_is_free || self.may_queue_ahead(it));
            let Some(ticket) = self.next_ticket(fits) else {
                if !(slot_is_free && !self.is_reserved() && self.take_back_a_waiting_task()) {
                    return;
                }
                passed_over.clear();
                continue;
            };
            if !self.serve(ticket) {
                passed_over.push(ticket.task.job);
            }
        }
    }

    /// Launches a task of the job whose queue `head` heads, or sets one aside until its input can be read. Returns
    /// false if the job has no use for the room that there is.
    fn serve(&mut self, head: Ticket) -> bool {
        let (job, mut ticket) = (head.task.job, head);
        if head.urgency == Urgency::Ordinary && self.jobs[&job].by_home.keys().any(Option::is_some) {
            if let Some((ticket, home)) = self.next_at_home(head) {
                self.launch(ticket, home);
                return true;
            }
            let homeless = |this: &Self| this.jobs[&job].by_home.get(&None).and_then(BTreeSet::first).copied();
            let thief = self.fastest(self.candidates(head));
            let stolen = |this: &mut Self| thief.is_some_and(|thief| this.steal(job, thief)).then(|| homeless(this))?;
            let Some(next) = homeless(self).or_else(|| stolen(self)) else { return false };
            ticket = next;
        }
        let blocker = self.blocker(ticket.task);
        match (self.place(ticket, blocker.is_some()), blocker) {
            (Some(worker), _) => {
                self.claim_bundle(ticket.task, worker);
                self.launch(ticket, worker);
            }
            (None, Some(blocker)) => self.wait_for(ticket.task, blocker),
            (None, None) => return false,
        }
        true
    }

    /// The least loaded worker with room that is the home of one of the job's tasks, and the first of those.
    fn next_at_home(&self, head: Ticket) -> Option<(Ticket, WorkerId)> {
        self.candidates(head).find_map(|home| {
            let ticket = *self.jobs[&head.task.job].by_home.get(&Some(home))?.first()?;
            (self.may_launch_blocked(ticket.task, home) || self.blocker(ticket.task).is_none())
                .then_some((ticket, home))
        })
    }

    /// On a shared cluster, a small job does better to wait for whichever slot is free first. A large one must not,
    /// even with little left: its rivals queue ahead, so only the express lane ever has a free slot.
    fn may_queue_ahead(&self, ticket: Ticket) -> bool {
        let is_query = self.is_query(ticket.task.job);
        // An idle worker would take back a task that it is too small for, again and again.
        let is_choosy = self.is_suspect(ticket.task) || self.task(ticket.task).setbacks.needed_memory > 0;
        ticket.urgency != Urgency::Spare && !is_choosy && !is_query
    }

    /// The workers that have room for a task like this one, from the least loaded.
    fn candidates(&self, ticket: Ticket) -> impl Iterator<Item = WorkerId> {
        let limit = if self.may_queue_ahead(ticket) { u32::MAX } else { FULL };
        let offers = &self.market.offers.order;
        let slot_is_free = offers.first().is_some_and(|(best, _)| best.level < FULL);
        let kept = usize::from(slot_is_free && self.keeps_a_slot_from(ticket.task.job));
        offers.iter().skip(kept).take_while(move |(offer, _)| offer.level < limit).map(|&(_, id)| id)
    }

    fn place(&self, ticket: Ticket, is_blocked: bool) -> Option<WorkerId> {
        let least_memory = self.least_memory(ticket.task);
        let has_room = |id: &WorkerId| !is_blocked || self.may_launch_blocked(ticket.task, *id);
        // Only a rerun that readers wait for is worth a search for room. Any other blocked task waits in the queue.
        let candidates = self.candidates(ticket).filter(|id| ticket.urgency != Urgency::Blocking || has_room(id));
        let task = self.task(ticket.task);
        let avoids = |id: &WorkerId| task.setbacks.denied_on.contains(id) && !self.is_denied_everywhere(ticket.task);
        let suits =
            |id: &WorkerId| self.workers[id].memory >= least_memory && !task.runners.contains(id) && !avoids(id);
        let mut candidates = candidates.filter(suits);
        // A retry must not go back to the same worker, however fast that is.
        if task.setbacks.failures > 0 {
            return candidates.next().filter(has_room);
        }
        self.place_rerun(ticket, suits).or_else(|| self.fastest(candidates).filter(has_room))
    }

    /// Readers wait for the last of a lost worker's outputs. So each goes where it will finish first, which may be
    /// ahead of the queue on a fast worker that has no room, rather than on a slow one that is idle.
    fn place_rerun(&self, ticket: Ticket, suits: impl Fn(&WorkerId) -> bool) -> Option<WorkerId> {
        if ticket.urgency != Urgency::Blocking || !self.may_queue_ahead(ticket) || self.task(ticket.task).was_taken_back
        {
            return None;
        }
        let has_room = |&id: &WorkerId| {
            let tasks = || self.workers[&id].attempts.keys().copied();
            (tasks().filter(|&task| self.stage(task).has_readers).count() as u32) < self.workers[&id].slots
                && !tasks().any(|task| self.is_suspect(task))
                && !self.lane.workers.contains(&id)
                && self.may_launch_blocked(ticket.task, id)
        };
        self.rotation().filter(suits).filter(has_room).min_by_key(|id| {
            let worker = &self.workers[id];
            let finish_ms = self.time_to_free_slot_ms(worker) + self.time_if_moved_ms(worker, ticket.task);
            (finish_ms, worker.attempts.len(), worker.last_launch)
        })
    }

    /// The fastest of those that are as little loaded as the first. The last tasks of a stage, and the reruns after a
    /// loss, are placed while many workers are idle, and everything waits for them.
    fn fastest(&self, candidates: impl Iterator<Item = WorkerId>) -> Option<WorkerId> {
        let level = |id: &WorkerId| self.market.offers.keys[id].level;
        let mut candidates = candidates.peekable();
        let least = level(candidates.peek()?);
        candidates.take_while(|id| level(id) == least).min_by_key(|id| {
            // Blocked attempts are no load yet, but they will all want the slot at the same moment.
            let worker = &self.workers[id];
            (worker.attempts.len() as u32 / worker.slots, Reverse(worker.speed.class()))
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
        self.set_home(task, None);
        self.task_mut(task).was_taken_back = false;
        self.record(Record::TaskLaunched { attempt, worker });
        self.subscribe(worker, task);
        let rank = u64::from(urgency != Urgency::Blocking) << 63 | self.launches;
        self.order(worker, Order::Launch { attempt, rank, memory: self.task(task).setbacks.needed_memory });
    }

    /// Of the waiting tasks that an idle worker would finish sooner, takes back the one that would finish last. A task
    /// that moves must fetch anew, which with hundreds of sources can take longer than the wait that it spares.
    fn take_back_a_waiting_task(&mut self) -> bool {
        if self.market.crowded.is_empty() {
            return false;
        }
        let Some(idle) = self.fastest(self.market.offers.order.iter().map(|&(_, id)| id)) else { return false };
        let worth_moving = |worker: &WorkerId| {
            // The idle worker may be the one that was denied the task's files, and it would come back here for ever.
            let may_move = |attempt: &Attempt| self.task(attempt.id.task).setbacks.denied_on.is_empty();
            let attempt = self.workers[worker].next_to_start().filter(may_move)?;
            let (task, holder) = (attempt.id.task, &self.workers[worker]);
            let left_ms = self.time_to_free_slot_ms(holder) + self.compute_ms(holder, task);
            let is_worthwhile =
                self.time_if_moved_ms(&self.workers[&idle], task) <= left_ms && self.blocker(task).is_none();
            is_worthwhile.then_some((Reverse(left_ms), attempt))
        };
        let latest = self.market.crowded.iter().filter_map(worth_moving).min_by_key(|(left_ms, _)| *left_ms);
        let Some((_, attempt)) = latest else { return false };
        self.task_mut(attempt.id.task).was_taken_back = true;
        self.withdraw(attempt);
        true
    }

    pub(crate) fn update_offer(&mut self, id: WorkerId) {
        let worker = self.workers.get(&id).filter(|worker| worker.is_in_rotation());
        let offer = worker.and_then(|worker| {
            let has_suspect = worker.attempts.values().any(|it| !it.blocked && self.is_suspect(it.id.task));
            let level = worker.load() * FULL / worker.slots;
            // A very slow worker would begin a queued task when the others are about to finish, and hold them all up.
            let limit = if self.lane.workers.contains(&id) || worker.speed.is_very_slow() { FULL } else { 2 * FULL };
            (!has_suspect && level < limit).then_some(Offer { level, last_launch: worker.last_launch })
        });
        let crowded = worker.filter(|worker| worker.computing() >= worker.slots && worker.next_to_start().is_some());
        self.market.offers.set(id, offer);
        match crowded {
            Some(_) => self.market.crowded.insert(id),
            None => self.market.crowded.remove(&id),
        };
    }
}
