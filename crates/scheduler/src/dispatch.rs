//! Matches queued tasks with room on workers.
//!
//! A worker has room for its slots, and for as many tasks again, which fetch while the others compute. The least
//! loaded worker gets the most urgent task of the job that is furthest below its share.
//!
//! Queueing ahead has two costs, each with a remedy. A task may sit behind a long one while another worker idles, so
//! an idle worker takes it over. And a worker that always has its next task never has a free slot for a newcomer, so
//! while jobs share the cluster a part of it is an *express lane*, where no large job queues ahead.
//!
//! Half of that lane is a *counter*, where small jobs go first whatever the priorities, and queue behind each other.
//! Their tasks take hardly longer than an order does to pass the job log, so a slot given them one task at a time would
//! mostly idle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::graph::{Job, Ticket, Urgency};
use crate::*;

/// The `level` of a worker that has a task for each slot.
const FULL: u32 = 1 << 10;
/// One worker in this many is in the express lane.
const EXPRESS_ONE_IN: usize = 4;
/// Queries come in bursts, so the lane stays open for this long after the last.
const EXPRESS_LINGER_MS: Millis = 10_000;
/// A job keeps its place in line until it has computed this much. Otherwise a query would queue anew for each stage.
const SMALL_JOB_MS: Millis = 1_000;
/// How long a slot is kept for a small job while its next stage is planned.
const RESERVATION_MS: Millis = 100;
/// No slot is kept once small jobs hold more than one in this many.
const ABUNDANT_ONE_IN: usize = 12;
/// How many small tasks a slot at the counter is given at once.
const COUNTER_DEPTH: u32 = 4;
/// A task that has computed for this long may go on for any time, so nothing at the counter waits behind it.
const BRIEF_MS: Millis = 250;
/// After this many deaths a task gets no new company, so that an innocent one does not share the blame.
const SUSPECT_DEATHS: u32 = 2;

#[derive(Default)]
pub(crate) struct Market {
    offers: BTreeSet<Offer>,
    crowded: BTreeSet<Crowded>,
    /// The slots of the workers in rotation, at the last survey.
    slots: usize,
    shared_until: Millis,
    counter: Vec<WorkerId>,
    /// The small job for which a free slot is kept, and until when.
    reserved: Option<(JobId, Millis)>,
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
        self.fill_counter(1);
        self.fill_offers();
        self.fill_counter(COUNTER_DEPTH);
    }

    fn fill_counter(&mut self, depth: u32) {
        self.settle();
        while let Some((ticket, worker)) = self.next_at_counter(depth) {
            self.launch(ticket, worker);
            self.settle();
        }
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
                let has_room = self.workers[worker].attempts.len() < 3 * self.workers[worker].slots as usize;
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

    /// Reruns and twins must mind where they go, so only first attempts come here.
    fn next_at_counter(&self, depth: u32) -> Option<(Ticket, WorkerId)> {
        let is_plain = |task: TaskId| self.is_small(task.job) && !self.is_suspect(task);
        let is_ready = |task: TaskId| {
            self.task(task).runs == 0
                && self.task(task).attempts.is_empty()
                && self.jobs[&task.job].blocker(task).is_none()
        };
        self.market.counter.first()?;
        let ticket = self.next_ticket(|it| is_plain(it.task) && is_ready(it.task))?;
        let has_room = |id: &WorkerId| {
            let Some(worker) = self.workers.get(id).filter(|worker| worker.is_in_rotation()) else { return false };
            let is_brief = || !self.is_held_up(*id) && worker.attempts.iter().all(|it| is_plain(it.task));
            worker.offer.is_some() || (worker.load < depth * worker.slots && is_brief())
        };
        Some((ticket, self.market.counter.iter().copied().filter(has_room).min_by_key(|id| self.workers[id].load)?))
    }

    fn is_held_up(&self, worker: WorkerId) -> bool {
        let worker = &self.workers[&worker];
        worker.computing >= worker.slots && self.now >= worker.last_start + BRIEF_MS
    }

    fn next_ticket(&self, fits: impl Fn(Ticket) -> bool) -> Option<Ticket> {
        let candidates: Vec<(&Job, Ticket)> = (self.jobs.values())
            .filter_map(|job| Some((job, *job.queue.first()?)))
            .filter(|&(_, ticket)| fits(ticket))
            .collect();
        if candidates.len() <= 1 {
            return candidates.first().map(|&(_, ticket)| ticket);
        }
        let mut by_priority = BTreeMap::<i32, f64>::new();
        let mut by_user = BTreeMap::<(i32, &str), f64>::new();
        for job in self.jobs.values() {
            *by_priority.entry(job.priority).or_default() += job.share();
            *by_user.entry((job.priority, &job.user)).or_default() += job.share();
        }
        let share = |job: &Job| {
            let of_priority = by_priority[&job.priority] / self.weight(job.priority);
            // Floats that are not negative sort as their bits do.
            ([of_priority, by_user[&(job.priority, job.user.as_str())], job.share()].map(f64::to_bits), job.turn)
        };
        candidates.into_iter().min_by_key(|(job, _)| share(job)).map(|(_, ticket)| ticket)
    }

    /// On a shared cluster, a small job does better to wait for whichever slot is free first. A large one must not,
    /// even with little left: its rivals queue ahead, so only the express lane ever has a free slot.
    fn may_queue_ahead(&self, ticket: Ticket) -> bool {
        let is_query = self.is_shared() && self.is_small(ticket.task.job);
        // An idle worker would take back a task that it is too small for, again and again.
        let is_choosy = self.is_suspect(ticket.task) || self.task(ticket.task).setbacks.needed_memory > 0;
        ticket.urgency != Urgency::Spare && !is_choosy && !is_query
    }

    fn place(&self, ticket: Ticket) -> Option<WorkerId> {
        let limit = if self.may_queue_ahead(ticket) { u32::MAX } else { FULL };
        let clashes = |other: &AttemptId| other.task == ticket.task;
        let must_leave_one = self.is_reserved() && !self.is_small(ticket.task.job) && !self.small_jobs_abound();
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

    pub(crate) fn is_small(&self, job: JobId) -> bool {
        self.jobs[&job].compute_ms <= SMALL_JOB_MS && self.jobs[&job].queue.len() <= self.market.slots
    }

    /// Then one of their own slots is soon free. And a crowd always has a reservation, so keeping to it would give
    /// every free slot to the crowd, whatever the shares.
    fn small_jobs_abound(&self) -> bool {
        self.small_attempts() > self.market.slots / ABUNDANT_ONE_IN
    }

    fn small_attempts(&self) -> usize {
        self.jobs.iter().filter(|(id, _)| self.is_small(**id)).map(|(_, job)| job.active as usize).sum()
    }

    /// Called when a stage has finished. Long tasks would take the slot in the moment before the next is planned.
    pub(crate) fn reserve_slot(&mut self, job: JobId) {
        if self.is_shared() && self.is_small(job) {
            self.market.reserved = Some((job, self.now + RESERVATION_MS));
        }
    }

    fn is_reserved(&self) -> bool {
        self.market.reserved.is_some_and(|(job, until)| self.now < until && self.jobs.contains_key(&job))
    }

    fn is_suspect(&self, task: TaskId) -> bool {
        self.task(task).setbacks.deaths >= SUSPECT_DEATHS
    }

    fn launch(&mut self, Ticket { urgency, task, .. }: Ticket, worker: WorkerId) {
        self.launches += 1;
        self.market.reserved.take_if(|(job, _)| *job == task.job);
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
            let (attempt, _) = self.unstarted(worker).find(|(_, attempt)| !attempt.blocked)?;
            let pace = &self.stage(attempt.task).pace;
            (pace.mean_ms().max(self.now - last_start) * pace.fetches >= pace.fetch_ms).then_some(attempt)
        };
        self.market.crowded.iter().find_map(worth_moving).map(|attempt| self.withdraw(attempt)).is_some()
    }

    fn is_shared(&self) -> bool {
        self.now < self.market.shared_until
    }

    /// Counts the slots and lays out the express lane.
    pub(crate) fn survey(&mut self) {
        let was_shared = self.is_shared();
        if self.jobs.len() > 1 {
            self.market.shared_until = self.now + EXPRESS_LINGER_MS;
        }
        let rotation: Vec<WorkerId> = self.rotation().collect();
        self.market.slots = rotation.iter().map(|worker| self.workers[worker].slots as usize).sum();
        let eighths = rotation.chunks_exact(2 * EXPRESS_ONE_IN).filter(|_| self.is_shared());
        self.market.counter = eighths.map(|workers| workers[0]).collect();
        for (position, worker) in rotation.into_iter().enumerate() {
            let express = self.is_shared() && position % EXPRESS_ONE_IN == 0;
            if self.workers[&worker].express != express {
                self.worker_mut(worker).express = express;
            }
            if express && self.workers[&worker].crowded.is_some() && (!was_shared || self.is_held_up(worker)) {
                self.withdraw_unstarted(worker);
            }
        }
    }

    pub(crate) fn update_offer(&mut self, id: WorkerId) {
        self.retract_offer(id);
        let Some(worker) = self.workers.get(&id).filter(|worker| worker.is_in_rotation()) else { return };
        let is_on_trial =
            |id: &AttemptId| self.is_suspect(id.task) && self.find_attempt(*id).is_some_and(|it| !it.blocked);
        let has_suspect = worker.attempts.iter().any(is_on_trial);
        let worker = self.workers.get_mut(&id).expect("the worker is known");
        let level = worker.load * FULL / worker.slots;
        if !has_suspect && level < if worker.express { FULL } else { 2 * FULL } {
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
