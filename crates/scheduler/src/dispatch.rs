//! Matches queued tasks with room on workers.
//!
//! The least loaded worker gets the most urgent task of the job whose turn it is by the `shares`.
//!
//! Queueing ahead has two costs, each with a remedy. A task may sit behind a long one while another worker idles, so an
//! idle worker takes it over if it would finish it sooner. And a worker that always has its next task never has a free
//! slot for a newcomer, so there is an `express` lane.
//!
//! Invariant: an event costs in proportion to what it changed. One that changes no fact, queue or offer, such as a heartbeat,
//! searches nothing. A home is looked at when it or its first task has changed, and a search for a worker to relieve takes a
//! `round`. Whatever only the passing of time makes worthwhile is found at the next tick.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::api::Record;
use crate::estimates::{compute_ms, fetch_and_compute_ms, time_to_free_slot_ms, time_to_lone_input_ms};
use crate::express::Lane;
use crate::offers::{Offer, Offers, Turn};
use crate::preemption::Preemption;
use crate::queue::{QueuedTask, Urgency};
use crate::round::{HANDFUL, Round};
use crate::shares::Shares;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Worker;
use crate::{attempts, bundles, disks, homes, ledger, line, need, retries};

/// After this many launches, a step fills only the slots that have no attempt at all. The next step that changes
/// anything goes on, as the start of a task or a tick does.
const LAUNCHES_PER_STEP: u64 = 1_250;

#[derive(Default)]
pub(crate) struct Dispatcher {
    offers: Offers,
    lane: Lane,
    pub shares: Shares,
    preemption: Preemption,
    /// For each job, the homes that have room and have not been found unable to use it. Some may be out of date.
    hungry_homes: BTreeMap<JobId, BTreeSet<Turn>>,
    /// The searches for a home to steal from, for a waiting task to take back, and for a worker to take a rerun.
    steals: Round,
    take_backs: Round,
    reruns: Round,
    /// The number of the last launch with which this step may queue a task ahead.
    last_free_launch: u64,
    /// Whether this step is a tick. Only then do tasks that no room suits stand aside, since there may be hundreds.
    is_tick: bool,
    stood_aside: Vec<TaskId>,
}

impl Dispatcher {
    pub fn handle_job_submitted(&mut self, state: &State, job: JobId) {
        self.shares.handle_job_submitted(state, job);
        self.lane.recount(state);
    }

    pub fn handle_tick(&mut self, state: &mut State) {
        self.refresh(state);
        self.shares.handle_tick(state);
        self.lane.handle_tick(state);
        self.review_lines(state);
        self.preemption.handle_tick(state, &self.offers, &mut self.lane, &mut self.shares);
        [&self.steals, &self.take_backs, &self.reruns].into_iter().for_each(|round| round.handle_tick(state));
        self.hungry_homes.clear();
        self.is_tick = true;
        state.jobs.values_mut().for_each(|job| job.queue.mark_all_homes());
        state.is_dispatch_due = true;
    }

    pub fn review_lines(&self, state: &mut State) {
        line::review(state, &self.lane);
    }

    /// Launches what can be launched. Small jobs take any free slot before they queue in the lane.
    pub fn dispatch(&mut self, state: &mut State) {
        self.refresh(state);
        state.is_dispatch_due |= !state.commands.is_empty();
        self.last_free_launch = state.launches + LAUNCHES_PER_STEP;
        while state.is_dispatch_due {
            self.fill_offers(state);
            state.stale_tasks.extend(self.stood_aside.drain(..));
            need::review_stale_tasks(state);
            state.is_dispatch_due = state.launches < self.last_free_launch && self.advance_lane(state);
        }
        self.is_tick = false;
        // The homes that this step has passed over get their turns in the next.
        if state.launches >= self.last_free_launch {
            state.jobs.values_mut().for_each(|job| job.queue.mark_all_homes());
        }
    }

    /// Leaves all launches to the next step, even if that is only a heartbeat's.
    pub fn put_off(&mut self, state: &mut State) {
        self.refresh(state);
        state.is_dispatch_due = true;
    }

    /// Brings the queues and the offers up to date with the facts.
    fn refresh(&mut self, state: &mut State) {
        need::review_stale_tasks(state);
        while let Some(worker) = state.stale_workers.pop_first() {
            // A reserved slot makes no offer, but it too may have come free.
            if self.offers.update(state, &self.lane, worker) || self.lane.has(worker) {
                state.is_dispatch_due = true;
                if self.offers.of(worker).is_some_and(|offer| offer.is_free_slot()) {
                    homes::recall(state, worker);
                }
                state.jobs.values_mut().for_each(|job| job.queue.mark_home(worker));
            }
        }
    }

    /// Launches a task in the lane, or reserves or releases a slot. Returns whether it did any of those.
    fn advance_lane(&mut self, state: &mut State) -> bool {
        // A small job keeps its turn between two stages, when it has nothing queued.
        let is_small = |job: JobId| self.lane.is_small(state, job);
        let held_back = state.curb.held_back(state);
        let contenders = state
            .jobs
            .iter()
            .filter(|(id, job)| (job.queue.first().is_some() && !held_back.contains(id)) || is_small(**id));
        let is_their_turn =
            contenders.map(|(&id, _)| id).min_by(|&a, &b| self.shares.compare(state, a, b)).is_none_or(is_small);
        if !is_their_turn && self.lane.yield_a_slot(state) {
            return true;
        }
        let Some(next) = self.lane.next_task(state) else { return false };
        let Some((worker, is_guaranteed)) = self.lane.place(state, is_their_turn) else { return self.lane.grow(state) };
        self.lane.renew(state, worker);
        let attempt = self.launch_outside_shares(state, next, worker);
        if !is_guaranteed {
            self.shares.handle_launch(state, worker, attempt);
        }
        true
    }

    fn fill_offers(&mut self, state: &mut State) {
        // The jobs that have no use for the room that there is.
        let mut passed_over = Vec::new();
        loop {
            self.refresh(state);
            let is_due = |offer: &&Offer| state.launches < self.last_free_launch || offer.is_unclaimed();
            let Some(slot_is_free) = self.offers.all.first().filter(is_due).map(Offer::is_free_slot) else { return };
            let fits = |it: QueuedTask| {
                !passed_over.contains(&it.task.job) && (slot_is_free || self.may_queue_ahead(state, it))
            };
            let preferred = self.shares.next_task(state, |it| fits(it) && !self.lane.gives_way(state, it.task));
            match preferred.or_else(|| self.shares.next_task(state, fits)) {
                Some(next) if !self.serve(state, next) => passed_over.push(next.task.job),
                Some(_) => {}
                None if slot_is_free && self.take_back_a_waiting_task(state) => passed_over.clear(),
                None => return,
            }
        }
    }

    /// Launches a task of the job whose queue `head` heads, or sets one aside until its input can be read. Returns
    /// false if the job has no use for the room that there is.
    fn serve(&mut self, state: &mut State, head: QueuedTask) -> bool {
        let mut next = head;
        if matches!(head.urgency, Urgency::BlockingAtHome(_) | Urgency::Ordinary) {
            if let Some((next, home)) = self.next_at_home(state, head) {
                homes::fetch_next_wave(state, next.task.job, home);
                self.launch(state, next, home);
                return true;
            }
            let Some(homeless) = self.next_without_home(state, head) else {
                // A thief may have become the home of what it stole.
                return !state.jobs[&head.task.job].queue.changed_homes.is_empty();
            };
            next = homeless;
        }
        if disks::awaits_its_turn(state, next.task) {
            state.set_queued(next.task, None);
            return true;
        }
        if !self.lane.is_small(state, next.task.job) && bundles::share_out(state, &self.offers, next) {
            return true;
        }
        let missing_input = state.missing_input(next.task);
        match (self.place(state, next, missing_input.is_some()), missing_input) {
            (Some(worker), _) => {
                if !self.lane.is_small(state, next.task.job) {
                    bundles::assign_bundle(state, &self.offers, next.task, worker);
                }
                self.launch(state, next, worker);
            }
            // It does not wait as one of a group, so it must make way for the tasks behind it.
            (None, Some(input)) => need::wait_for(state, next.task, input),
            (None, None) if self.is_tick && self.should_stand_aside(state, next) => {
                state.set_queued(next.task, None);
                self.stood_aside.push(next.task);
            }
            (None, None) => return false,
        }
        true
    }

    /// Whether a task that no room suits keeps the tasks behind it from an idle worker that is only too new or too small for it.
    fn should_stand_aside(&self, state: &State, next: QueuedTask) -> bool {
        let mut idle = self.offers.all.iter().take_while(|offer| offer.is_free_slot()).map(|offer| offer.worker);
        next.urgency.is_sole() && idle.any(retries::is_too_new_or_small(state, next.task))
    }

    /// The least loaded worker with room that is the home of one of the job's tasks, and the first of those tasks.
    fn next_at_home(&mut self, state: &mut State, head: QueuedTask) -> Option<(QueuedTask, WorkerId)> {
        let (job, may_queue_ahead) = (head.task.job, self.may_queue_ahead(state, head));
        let hungry = self.hungry_homes.entry(job).or_default();
        let changed = std::mem::take(&mut state.job_mut(job).queue.changed_homes);
        hungry.extend(changed.into_iter().filter_map(|home| Some(self.offers.of(home)?.turn())));
        while let Some(&turn @ (.., home)) = hungry.first() {
            let offer = self.offers.of(home).filter(|offer| offer.turn() == turn);
            if offer.is_some_and(|offer| !may_queue_ahead && !offer.is_free_slot()) {
                break;
            }
            hungry.pop_first();
            let offer = offer.filter(|offer| state.launches < self.last_free_launch || offer.is_unclaimed());
            if let Some(next) = offer.and_then(|_| homes::next_task(state, job, home))
                && (need::may_launch_blocked(state, next.task, home) || state.missing_input(next.task).is_none())
            {
                return Some((next, home));
            }
        }
        None
    }

    /// The job's first homeless task whose group need not wait. If there is none, the best worker tries to steal some.
    fn next_without_home(&self, state: &mut State, head: QueuedTask) -> Option<QueuedTask> {
        let (job, taker) = (head.task.job, self.candidates(state, &self.offers.all, head).next()?.worker);
        let may_block =
            |state: &State, task| !homes::are_unknown(state) && need::may_launch_blocked(state, task, taker);
        let first_homeless = |state: &State| {
            let firsts = state.jobs[&job].queue.homeless().filter_map(|group| group.first().copied());
            firsts.filter(|first| may_block(state, first.task) || !state.lacks_wide_input(first.task)).min()
        };
        if let Some(next) = first_homeless(state) {
            return Some(next);
        }
        // Small jobs may keep the express lane full for ever.
        let is_open = |home| !self.lane.has(home);
        if let Some(laggard) = homes::find_laggard(state, &self.steals, job, taker, is_open, |it| may_block(state, it))
        {
            homes::steal(state, &self.offers, taker, laggard);
        }
        // Tasks that lack an input stay queued, and may be waiting for the very backup behind them.
        let backup = || state.jobs[&job].queue.first_backup().filter(|_| state.missing_input(head.task).is_some());
        first_homeless(state).or_else(backup)
    }

    /// A small job does better to wait for a slot in the lane. One that is behind another would be in the way of its next stage.
    fn may_queue_ahead(&self, state: &State, QueuedTask { urgency, task, .. }: QueuedTask) -> bool {
        // Other jobs may never leave a slot free, and a task that is getting nowhere must not wait for that.
        let can_wait = match urgency {
            Urgency::Replacement => state.jobs.len() == 1 && !state.attempts_of(task).iter().any(|it| it.is_held_up),
            Urgency::Backup => !state.has_waiting_attempt(task),
            _ => false,
        };
        !can_wait && !self.lane.admits(state, task) && state.jobs[&task.job].behind.is_none()
    }

    /// Those of the offers that a task like this one may take, from the best.
    fn candidates(&self, state: &State, offers: &BTreeSet<Offer>, next: QueuedTask) -> impl Iterator<Item = Offer> {
        let may_queue_ahead = self.may_queue_ahead(state, next);
        let offers = offers.iter().copied().inspect(|_| state.count_look());
        offers.take_while(move |offer| may_queue_ahead || offer.is_free_slot())
    }

    /// Chooses a worker for a task that has no home.
    fn place(&self, state: &State, next: QueuedTask, is_blocked: bool) -> Option<WorkerId> {
        let has_room = |id: &WorkerId| !is_blocked || need::may_launch_blocked(state, next.task, *id);
        let suits = retries::suits(state, next.task);
        // Only a rerun that readers wait for is worth a search for room. Any other blocked task waits in the queue.
        let seeks_room = is_blocked && next.urgency.is_blocking();
        let offers = if seeks_room { &self.offers.for_blocked } else { &self.offers.all };
        let mut candidates = self.candidates(state, offers, next).filter(|it| suits(it.worker));
        // Workers that joined together have their turns together, and may share a fault. So a task that keeps failing,
        // and will not get to try them all, takes them in an order of its own.
        let keeps_failing = state.task(next.task).failures.failed_on.len() >= retries::FAILED_ON_MANY;
        let memory = state.task(next.task).failures.needed_memory;
        let best = if memory > 0 {
            // It may take several slots, and the least loaded worker need not have so many free.
            candidates.min_by_key(|it| !state.workers[&it.worker].has_room_for(memory))
        } else if keeps_failing && state.workers.len() > attempts::WITNESSES {
            candidates.min_by_key(|it| (!it.is_free_slot(), input_term(next.task.index, it.worker, next.task.job)))
        } else if state.task(next.task).failures.errors > 0 {
            // Retries take turns among the workers, so that each lands somewhere else.
            candidates.min_by_key(Offer::turn)
        } else if state.has_waiting_attempt(next.task) {
            // The worker that finished a task last is the least likely to hang on this one too.
            candidates.min_by_key(|it| (!it.is_free_slot(), Reverse(state.workers[&it.worker].last_success), it.turn()))
        } else if let Some(worker) = self.place_rerun(state, offers, next, &suits) {
            return Some(worker);
        } else {
            candidates.next()
        };
        best.map(|offer| offer.worker).filter(has_room)
    }

    /// Readers wait for the last of a lost worker's outputs. So each goes where it fits and will finish first, which may be
    /// ahead of the queue on a fast worker that is busy, rather than on a slow one that is idle.
    fn place_rerun(
        &self,
        state: &State,
        offers: &BTreeSet<Offer>,
        next: QueuedTask,
        suits: impl Fn(WorkerId) -> bool,
    ) -> Option<WorkerId> {
        let task = next.task;
        if !next.urgency.is_blocking() || !self.may_queue_ahead(state, next) || state.task(task).was_taken_back {
            return None;
        }
        let has_room = |&(id, worker): &(WorkerId, &Worker)| {
            let tasks = || worker.attempts.keys().copied();
            (tasks().filter(|&other| state.stage(other).has_readers).count() as u32) < worker.slots.count
                && !tasks().any(|other| state.task(other).is_suspect())
                && !self.lane.has(id)
                && need::may_launch_blocked(state, task, id)
        };
        let finishes_first = |handful: &[WorkerId]| {
            let least_loaded = offers.iter().take(HANDFUL).map(|offer| offer.worker);
            let workers = handful.iter().copied().chain(least_loaded).map(|id| (id, &state.workers[&id]));
            let best = workers.filter(has_room).filter(|&(id, _)| suits(id)).min_by_key(|&(id, worker)| {
                let start_ms = state.late_ms(id) + time_to_free_slot_ms(state, worker);
                let finish_ms = start_ms + fetch_and_compute_ms(state, worker, task);
                (
                    disks::lack_for_rerun(state, worker, task),
                    finish_ms,
                    worker.attempts.len(),
                    self.offers.last_launch(id),
                )
            });
            best.map(|(id, _)| id)
        };
        let schedulable = |first| state.workers.range(first..).filter(|(_, it)| it.is_schedulable()).map(|(&id, _)| id);
        self.reruns.search(schedulable, finishes_first)
    }

    fn launch(&mut self, state: &mut State, next: QueuedTask, worker: WorkerId) {
        let attempt = self.launch_outside_shares(state, next, worker);
        self.shares.handle_launch(state, worker, attempt);
    }

    fn launch_outside_shares(&mut self, state: &mut State, next: QueuedTask, worker: WorkerId) -> AttemptId {
        let QueuedTask { urgency, task, .. } = next;
        state.launches += 1;
        state.job_mut(task.job).last_launch = state.now;
        self.offers.handle_launch(worker, state.launches);
        let attempt = AttemptId { task, number: state.task(task).launches + 1 };
        state.set_home(task, None);
        state.task_mut(task).was_taken_back = false;
        ledger::record(state, Record::TaskLaunched { attempt, worker });
        state.subscribe_to_inputs(worker, task);
        let rank = u64::from(!urgency.is_blocking()) << 63 | state.launches;
        state.order(worker, Order::Launch { attempt, rank, allowance: state.task(task).allowance() });
        attempt
    }

    /// Of the waiting tasks that an idle worker would finish sooner, takes back one that would finish late. A task
    /// that moves must fetch anew, which with hundreds of sources can take longer than the wait that it spares.
    fn take_back_a_waiting_task(&self, state: &mut State) -> bool {
        let worth_moving = |id: &WorkerId| {
            let attempt = state.workers[id].next_to_start()?;
            let (task, busy) = (attempt.id.task, &state.workers[id]);
            let start_ms = match busy.has_idle_slot() && !state.is_late(*id) {
                true => time_to_lone_input_ms(state, attempt)?,
                false => state.late_ms(*id) + time_to_free_slot_ms(state, busy),
            };
            // Unless an idle worker suits the task, it would come back here for ever.
            let suits = retries::suits(state, task);
            let mut idle = self.offers.all.iter().take_while(|offer| offer.is_free_slot()).map(|offer| offer.worker);
            let idle =
                &state.workers[&idle.find(|&it| suits(it) && state.workers[&it].has_room_for(attempt.memory))?];
            let left_ms = start_ms + compute_ms(state, busy, task);
            let gain_ms = left_ms.checked_sub(fetch_and_compute_ms(state, idle, task))?;
            let is_worthwhile = state.missing_input(task).is_none() && state.late_input_ms(task) <= gain_ms;
            is_worthwhile.then_some((Reverse(left_ms), attempt))
        };
        let latest = self.take_backs.search(
            |first| self.offers.backlogged.range(first..).copied(),
            |busy| busy.iter().filter_map(worth_moving).min_by_key(|(left_ms, _)| *left_ms),
        );
        let Some((_, attempt)) = latest else { return false };
        state.task_mut(attempt.id.task).was_taken_back = true;
        // Its worker may now be idle, but not for having caught up.
        state.job_mut(attempt.id.task.job).stolen.remove(&attempt.worker);
        attempts::withdraw(state, attempt);
        true
    }
}
