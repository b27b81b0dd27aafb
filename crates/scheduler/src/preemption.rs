//! Stops tasks for a job that is kept waiting.
//!
//! The `shares` only say who gets the next free slot, and tasks that run for hours free none. So each tick also divides the
//! slots themselves, by the same weights, among the jobs that want them. A job *lacks* slots while it has fewer than its
//! share, rounded up, and less urgent jobs have more than theirs, or while it has none at all. When that has lasted a moment, each job
//! in its way that has had a task running all that time *yields* to it, for the rest of its life. A job that yields loses
//! its youngest attempts beyond its share whenever the other lacks slots, and all such jobs are *curbed* to their shares.
//!
//! A job that may turn out to be a runaway too gets its first tasks only as a *trial*, of which there are few at a time.
//!
//! Invariant: no job loses an attempt to a less urgent one, or falls below its own share, rounded down, unless a slot is idle, or
//! one attempt takes several slots.
//!
//! Left out: jobs of one priority stop tasks only for their first slot, since their tasks are worth the same.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BTreeSet};

use crate::config::TICK_MS;
use crate::estimates::compute_ms;
use crate::express::Lane;
use crate::graph::Job;
use crate::offers::Offers;
use crate::queue::QueuedTask;
use crate::shares::{self, PRIORITY_WEIGHT, Shares};
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Attempt;
use crate::{attempts, crowding, disks, retries};

/// How long a job waits before any task is stopped for it, and for how long its share is kept between two stages.
const PATIENCE_MS: Millis = 1_000;
/// Once this many jobs have left one without a running task, its oldest is spared. Otherwise it might never end.
const MOST_SETBACKS: usize = 3;
/// Once stops have been in vain this often, the others pause until the job has the freed slots. That costs them a tick each time.
const ROUNDS_BEFORE_INSISTING: u32 = 2;
/// Equals cannot both have their shares if one task takes several slots. So they take turns, and each turn that a job uses up doubles
/// its next from this. Otherwise it might never end.
const TURN_MS: Millis = 10_000;
/// An urgent job puts up with full disks on one slot in this many.
const FULL_ONE_IN: u64 = 10;
/// Jobs that may be runaways get one slot in this many beside an urgent one, and go first among those for this long.
const TRIALS_ONE_IN: u64 = PRIORITY_WEIGHT as u64 + 1;
const NEW_MS: Millis = 5_000;

#[derive(Default)]
pub(crate) struct Preemption {
    standings: BTreeMap<JobId, Standing>,
    last_tick: Millis,
}

#[derive(Default)]
struct Standing {
    /// How many slots it wanted lately, and when.
    wanted: (usize, Millis),
    /// The time in which it has lacked slots, less that in which it has not. The same for room on the disks.
    lacking_ms: Millis,
    crowded_ms: Millis,
    /// How far it had got when tasks were last stopped for it, how often since then that has brought it no further, and
    /// when it may be done again. Whatever keeps it from using the slots, others thus get ever longer to finish.
    progress: (Millis, usize),
    rounds_in_vain: u32,
    next_round: Millis,
    yields_to: BTreeSet<JobId>,
    /// Once a less urgent task was stopped for it: the slot time of those that began in its life, less their due since.
    wasted_ms: Option<Millis>,
    age_ms: Millis,
    /// The most urgent of the jobs that have left it without a running task, from the least, with their priorities.
    setbacks: BTreeSet<(i32, JobId)>,
    used_turns: u32,
}

impl Standing {
    fn turn_ms(&self) -> Millis {
        TURN_MS << self.used_turns.min(20)
    }

    fn count_round(&mut self, now: Millis, progress: (Millis, usize)) {
        self.rounds_in_vain = if progress > self.progress { 0 } else { self.rounds_in_vain + 1 };
        self.progress = self.progress.max(progress);
        self.next_round = now + (TICK_MS << self.rounds_in_vain.min(32));
    }
}

#[derive(Default)]
pub(crate) struct Curb {
    /// For each priority, the jobs that must leave room for another just now, and how many attempts they may have together.
    allowances: BTreeMap<i32, (Vec<JobId>, f64)>,
    /// The same for the jobs that have yet to show whether their tasks end, beside a more urgent one that has met a runaway.
    trials: (Vec<JobId>, f64),
    /// Those of them that wait for now.
    deferred: Vec<JobId>,
    /// The jobs that launch nothing until the next tick, so that the slots which this one has freed go to whom they were freed for.
    pub paused: Vec<JobId>,
}

impl Curb {
    /// The jobs that may launch nothing for now.
    pub fn held_back(&self, state: &State) -> Vec<JobId> {
        let attempts = |job: &JobId| state.jobs.get(job).map_or(0, |job| job.active_attempts);
        // Shares that add up to a whole number may fall just short of it.
        let is_full =
            |(jobs, most): &&(Vec<JobId>, f64)| jobs.iter().map(attempts).sum::<u32>() >= (most + 1e-6) as u32;
        let curbed = self.allowances.values().chain([&self.trials]).filter(is_full).flat_map(|(jobs, _)| jobs);
        let held = state.jobs.iter().filter(|(_, job)| job.is_held()).map(|(id, _)| id);
        curbed.chain(&self.deferred).chain(&self.paused).chain(held).copied().collect()
    }
}

/// What a job has and wants, at one tick. Only the workers that may be given work count, but for the last two fields.
#[derive(Default)]
struct Part {
    /// The attempts that have a slot, or for which one is idle, and those that are queued ahead.
    holders: Vec<Attempt>,
    ahead: Vec<Attempt>,
    /// How many slots the holders take, and how many the job could use.
    held: usize,
    wanted: usize,
    share: f64,
    attempts_elsewhere: u32,
    /// Whether it computes on any sound worker, or only has to fetch its input for that.
    has_a_slot: bool,
}

impl Part {
    fn is_over(&self) -> bool {
        self.held as f64 > self.share
    }
}

type Parts = BTreeMap<JobId, Part>;

impl Preemption {
    pub fn handle_tick(&mut self, state: &mut State, offers: &Offers, lane: &mut Lane, shares: &mut Shares) {
        let elapsed_ms = state.now - std::mem::replace(&mut self.last_tick, state.now);
        self.standings.retain(|job, _| state.jobs.contains_key(job));
        let due_ms = || elapsed_ms * state.schedulable_slots() / TRIALS_ONE_IN;
        for &job in state.jobs.keys() {
            let standing = self.standings.entry(job).or_default();
            standing.yields_to.retain(|other| state.jobs.contains_key(other));
            standing.age_ms += elapsed_ms;
            standing.wasted_ms = standing.wasted_ms.map(|ms| ms.saturating_sub(due_ms()));
        }
        if state.jobs.len() < 2 {
            return state.curb = Curb::default();
        }
        let (mut parts, idle_slots) = self.divide(state, offers);
        let mut jobs: Vec<JobId> = state.jobs.keys().copied().collect();
        jobs.sort_by_key(|job| Reverse(state.jobs[job].priority));
        let mut served = None;
        for &job in &jobs {
            // One job at a time, or they would take each other's slots.
            let may_stop = served.is_none();
            for attempt in self.choose_victims(state, &mut parts, (idle_slots, may_stop), lane, job, elapsed_ms) {
                shares.handle_attempt_finished(state, attempt.worker, attempt.id, attempt.running_ms(state.now));
                if state.jobs[&attempt.id.task.job].priority < state.jobs[&job].priority {
                    let (running_ms, standing) = (attempt.running_ms(state.now), self.standing(job));
                    let wasted_ms = if running_ms < standing.age_ms { running_ms.min(2 * PATIENCE_MS) } else { 0 };
                    *standing.wasted_ms.get_or_insert(0) += wasted_ms;
                }
                // What is queued ahead there would take the slot back.
                let insists = self.standings[&job].rounds_in_vain >= ROUNDS_BEFORE_INSISTING;
                let goes = |other| {
                    let order = state.jobs[&other].priority.cmp(&state.jobs[&job].priority);
                    let is_alike = other == attempt.id.task.job || order.is_lt();
                    (is_alike && self.standings[&other].yields_to.contains(&job))
                        || (insists && other != job && order.is_le())
                };
                let mut stopped = state.attempts_on(attempt.worker);
                stopped.retain(|it| it.id != attempt.id && !it.has_started() && goes(it.id.task.job));
                stopped.into_iter().chain([attempt]).for_each(|it| attempts::preempt(state, it, job));
                if insists {
                    hand_over(state, lane, attempt.worker, job, &mut parts.entry(job).or_default().ahead);
                    served = Some(job);
                }
            }
            for other in self.claim_disks(state, job, elapsed_ms) {
                parts.insert(other, Part::default());
                self.standing(other).yields_to.insert(job);
            }
        }
        state.curb = self.curb(state, &parts, lane);
        if let Some(served) = served {
            jobs.retain(|&job| job != served && state.jobs[&job].priority <= state.jobs[&served].priority);
            state.curb.paused = jobs;
        }
    }

    /// Also returns how many slots have no attempt.
    fn divide(&mut self, state: &State, offers: &Offers) -> (Parts, usize) {
        let (mut parts, mut idle_slots): (Parts, _) = (state.jobs.keys().map(|&it| (it, Part::default())).collect(), 0);
        for worker in state.workers.values() {
            let started = worker.attempts.values().filter(|it| it.has_started());
            // One that takes several slots keeps those that come free, until it has them all.
            let mut next: Vec<_> = worker.attempts.values().filter(|it| !it.has_started() && !it.is_blocked).collect();
            next.sort_by_key(|it| Reverse(worker.slots_for(it.memory)));
            let (is_schedulable, mut place) = (worker.is_schedulable(), 0);
            for &attempt in started.chain(next) {
                let (part, slots) = (parts.entry(attempt.id.task.job).or_default(), worker.slots_for(attempt.memory));
                match is_schedulable {
                    true if place < worker.slots.count => {
                        part.holders.push(attempt);
                        part.held += slots as usize;
                    }
                    true => part.ahead.push(attempt),
                    false => part.attempts_elsewhere += 1,
                }
                part.wanted += if is_schedulable { slots as usize } else { 0 };
                place += slots;
                part.has_a_slot |= (attempt.has_started() || worker.has_idle_slot()) && worker.evidence().is_none();
            }
            idle_slots += if is_schedulable { worker.slots.count.saturating_sub(worker.load()) as usize } else { 0 };
        }
        let (held_back, mut lately) = (state.curb.held_back(state), BTreeMap::new());
        for (&id, part) in &mut parts {
            // After a loss, the reruns that can start may be behind one that cannot, and only a free slot brings them out.
            let can_start =
                |it: QueuedTask| state.jobs[&id].active_attempts == 0 || state.missing_input(it.task).is_none();
            // A job that may take a free slot and leaves it has tasks that wait for something else.
            let job @ Job { queue, .. } = &state.jobs[&id];
            let stands_back =
                job.is_held() || state.curb.deferred.contains(&id) || job.behind.is_some_and(|it| it.is_waiting);
            let is_waiting = !stands_back
                && queue.first().is_some_and(can_start)
                && (offers.idle_workers == 0 || held_back.contains(&id));
            part.wanted += if is_waiting { queue.len() } else { 0 };
            let remembered = &mut self.standing(id).wanted;
            if part.wanted >= remembered.0 || state.now >= remembered.1 + PATIENCE_MS {
                *remembered = (part.wanted, state.now);
            }
            lately.insert(id, remembered.0);
        }
        shares::divide(state, &lately).into_iter().for_each(|(job, share)| parts.entry(job).or_default().share = share);
        (parts, idle_slots)
    }

    /// The attempts that must stop for this job. They are taken out of their parts.
    fn choose_victims(
        &mut self,
        state: &State,
        parts: &mut Parts,
        (idle_slots, may_stop): (usize, bool),
        lane: &Lane,
        job: JobId,
        elapsed_ms: Millis,
    ) -> Vec<Attempt> {
        let Part { wanted, share, has_a_slot, .. } = parts[&job];
        // Slots that are idle while it stands still are of no use to it. They may be on the workers that its task has failed on.
        let shuns_idle_slots = idle_slots > 0 && parts[&job].holders.is_empty() && !parts[&job].ahead.is_empty();
        let priority = state.jobs[&job].priority;
        let gathering = gathering(state, &parts[&job]);
        let mut held = match gathering.map(|it| &state.workers[&it.worker]) {
            Some(worker) => worker.slots.count.saturating_sub(worker.busy_slots()) as usize,
            None => parts[&job].held + if shuns_idle_slots { 0 } else { idle_slots },
        };
        let is_due_one = !has_a_slot && (share >= 1.0 || lane.is_small(state, job));
        let may_take = |parts: &Parts, held: usize, other: JobId| {
            let order = state.jobs[&other].priority.cmp(&priority);
            if let Some(own) = gathering {
                let is_there = parts[&other].holders.iter().any(|it| it.worker == own.worker);
                let gives_way = order.is_lt() || (order.is_eq() && other != job && is_due_one);
                return is_there && gives_way && held < slots_of(state, &own);
            }
            let due = match order {
                Ordering::Less if shuns_idle_slots => return held == 0 && !parts[&other].holders.is_empty(),
                Ordering::Less => (share.ceil() as usize).max(is_due_one.into()),
                Ordering::Equal if other != job && !shuns_idle_slots => is_due_one.into(),
                _ => 0,
            };
            held < due.min(wanted) && parts[&other].is_over()
        };
        let in_the_way: Vec<JobId> = parts.keys().copied().filter(|&other| may_take(parts, held, other)).collect();
        let lacking_ms = &mut self.standing(job).lacking_ms;
        if in_the_way.is_empty() {
            *lacking_ms = lacking_ms.saturating_sub(elapsed_ms);
            return Vec::new();
        }
        *lacking_ms = (*lacking_ms + elapsed_ms).min(PATIENCE_MS);
        let has_waited = *lacking_ms == PATIENCE_MS;
        if !may_stop || state.now < self.standing(job).next_round {
            return Vec::new();
        }

        let mut candidates = Vec::<Attempt>::new();
        for other in in_the_way {
            // An attempt that only waits may have a sick worker, which would do no better for an equal. To stop it would hide that.
            let is_equal = state.jobs[&other].priority == priority;
            let is_gathering = |it: &Attempt| !it.has_started() && slots_of(state, it) > 1;
            let turn_ms = self.standings[&other].turn_ms();
            let has_its_turn = |it: &Attempt| {
                let takes_turns = gathering.is_some() || (slots_of(state, it) > 1 && !lane.is_small(state, job));
                takes_turns && it.running_ms(state.now) < turn_ms
            };
            let counts = |it: &&Attempt| match it.has_started() {
                true => !(is_equal && (state.workers[&it.worker].vitals.is_idle(it) || has_its_turn(it))),
                false => !is_equal && is_gathering(it),
            };
            let (holders, yields_to) =
                (parts[&other].holders.iter().filter(counts), &mut self.standing(other).yields_to);
            if has_waited && holders.clone().any(|it| it.running_ms(state.now) > PATIENCE_MS || is_gathering(it)) {
                yields_to.insert(job);
            }
            candidates.extend(holders.filter(|_| yields_to.contains(&job)));
        }
        let spared = self.spared(state, parts, job);
        let next = state.jobs[&job].queue.first().map(|it| it.task).or(parts[&job].ahead.first().map(|it| it.id.task));
        let suits = next.map(|task| retries::suits(state, task));
        let waits_on: BTreeSet<WorkerId> = parts[&job].ahead.iter().map(|it| it.worker).collect();
        let is_of_use = |worker| match gathering {
            Some(own) => worker == own.worker,
            None => waits_on.contains(&worker) || suits.as_ref().is_some_and(|suits| suits(worker)),
        };
        candidates.retain(|it| !spared.contains(&it.id) && is_of_use(it.worker));
        // An attempt whose input has since been lost would have that redone too.
        candidates.sort_by_cached_key(|it| (state.missing_input(it.id.task).is_some(), it.running_ms(state.now)));
        candidates.retain(|&attempt| {
            let other = attempt.id.task.job;
            if !may_take(parts, held, other) {
                return false;
            }
            let Part { holders, held: others_held, .. } = parts.entry(other).or_default();
            holders.retain(|it| it.id != attempt.id);
            *others_held -= slots_of(state, &attempt);
            held += if attempt.has_started() { slots_of(state, &attempt) } else { usize::from(gathering.is_none()) };
            let stops = !is_nearly_done(state, attempt);
            if stops && (gathering.is_some() || slots_of(state, &attempt) > 1) {
                let standing = self.standing(other);
                standing.used_turns += u32::from(attempt.running_ms(state.now) >= standing.turn_ms());
            }
            if stops && attempt.has_started() && !holders.iter().any(Attempt::has_started) {
                let setbacks = &mut self.standing(other).setbacks;
                setbacks.insert((priority, job));
                if setbacks.len() > MOST_SETBACKS {
                    setbacks.pop_first();
                }
            }
            stops
        });
        if !candidates.is_empty() {
            let computing = parts[&job].holders.iter().filter(|it| it.has_started()).count();
            self.standing(job).count_round(state.now, (state.jobs[&job].compute_ms, computing));
        }
        candidates
    }

    /// The oldest attempts of the jobs that others as urgent as this one have set back too often. They take no more than
    /// the share of a lower priority, or one slot. One that takes several is spared only for its turn.
    fn spared(&self, state: &State, parts: &Parts, job: JobId) -> Vec<AttemptId> {
        let is_as_urgent = |&&(priority, by): &&(i32, JobId)| by != job && priority >= state.jobs[&job].priority;
        let set_back =
            self.standings.iter().filter(|(_, it)| it.setbacks.iter().filter(is_as_urgent).count() == MOST_SETBACKS);
        let age = |it: &&Attempt| Reverse(it.running_ms(state.now));
        let mut oldest: Vec<&Attempt> =
            set_back.filter_map(|(id, _)| parts[id].holders.iter().min_by_key(age)).collect();
        oldest.retain(|it| {
            slots_of(state, it) == 1 || it.running_ms(state.now) < self.standings[&it.id.task.job].turn_ms()
        });
        oldest.sort_by_key(age);
        let most = (state.schedulable_slots() as f64 / (PRIORITY_WEIGHT + 1.0)).max(1.0);
        oldest.into_iter().take(most as usize).map(|it| it.id).collect()
    }

    /// Sets aside the less urgent jobs that keep disks full while this one has tasks to run, and returns them.
    fn claim_disks(&mut self, state: &mut State, job: JobId, elapsed_ms: Millis) -> Vec<JobId> {
        let own = &state.jobs[&job];
        if own.queue.first().is_none() || state.jobs.values().all(|other| other.priority >= own.priority) {
            return Vec::new();
        }
        let full = state.workers_where(|it| disks::is_out_of_room(state, it));
        let full_slots: u64 = full.iter().map(|id| u64::from(state.workers[id].slots.count)).sum();
        // Disks fill and empty by turns, so no time is forgiven.
        let crowded_ms = &mut self.standing(job).crowded_ms;
        *crowded_ms += if full_slots * FULL_ONE_IN > full_slots + state.schedulable_slots() { elapsed_ms } else { 0 };
        if *crowded_ms < PATIENCE_MS {
            return Vec::new();
        }
        *crowded_ms = 0;
        crowding::clear_for(state, job, &full)
    }

    /// Holds the jobs that yield to their shares, while a job that they yield to may want the rest.
    fn curb(&self, state: &State, parts: &Parts, lane: &Lane) -> Curb {
        let needs_room = |job: JobId, other: JobId| {
            let ([own, others], part) = ([job, other].map(|it| state.jobs[&it].priority), &parts[&job]);
            let lacks_its_first = part.holders.is_empty() && part.share >= 1.0;
            part.share > 0.0 && (own > others || own == others && (lacks_its_first || lane.is_small(state, job)))
        };
        let is_curbed = |(other, it): &(&JobId, &Standing)| {
            parts[*other].share < it.wanted.0 as f64 && it.yields_to.iter().any(|&job| needs_room(job, **other))
        };
        let mut curb = Curb::default();
        for (&job, _) in self.standings.iter().filter(is_curbed) {
            let (jobs, most) = curb.allowances.entry(state.jobs[&job].priority).or_default();
            jobs.push(job);
            *most += parts[&job].share + f64::from(parts[&job].attempts_elsewhere);
        }
        self.ration_trials(state, parts, &mut curb);
        curb
    }

    /// Each new runaway holds a slot for a second before it yields, and dozens of them would take most of a small cluster.
    /// So once a job has met one, the less urgent jobs that have yet to finish a task share a thirteenth of the slots, or one.
    /// Those that have waited long go last, and only once the time lost to earlier ones is within that part too.
    fn ration_trials(&self, state: &State, parts: &Parts, curb: &mut Curb) {
        let wary = self.standings.iter().filter_map(|(job, it)| Some((state.jobs[job].priority, it.wasted_ms?, *job)));
        let Some((priority, wasted_ms, urgent)) = wary.max() else { return };
        let is_untried = |id: &JobId| {
            state.jobs[id].priority < priority
                && state.jobs[id].stages.iter().all(|stage| stage.totals.attempts == 0)
                && !self.standings[id].yields_to.contains(&urgent)
                && parts[id].holders.iter().all(|it| it.running_ms(state.now) <= 2 * PATIENCE_MS)
        };
        let untried: Vec<JobId> = state.jobs.keys().copied().filter(is_untried).collect();
        let (new, old): (Vec<JobId>, _) = untried.iter().partition(|&id| self.standings[id].age_ms < NEW_MS);
        if wasted_ms > 0 || new.iter().any(|id| state.jobs[id].queue.first().is_some()) {
            curb.deferred = old;
        }
        curb.trials = (untried, (state.schedulable_slots() / TRIALS_ONE_IN).max(1) as f64);
    }

    fn standing(&mut self, job: JobId) -> &mut Standing {
        self.standings.get_mut(&job).expect("each job has one")
    }
}

fn slots_of(state: &State, attempt: &Attempt) -> usize {
    state.workers[&attempt.worker].slots_for(attempt.memory) as usize
}

/// An attempt that waits for several slots of its worker, if its job computes nothing meanwhile. Only that worker's are of use then.
fn gathering(state: &State, part: &Part) -> Option<Attempt> {
    let lacks_slots = |it: &&Attempt| slots_of(state, it) > 1 && !state.workers[&it.worker].has_idle_slot();
    let stands_still = !part.holders.iter().any(Attempt::has_started);
    part.holders.iter().chain(&part.ahead).find(lacks_slots).filter(|_| stands_still).copied()
}

/// Sees to it that the job is next in a slot that was freed on the worker. `ahead` is what the job has queued behind others.
fn hand_over(state: &mut State, lane: &mut Lane, worker: WorkerId, job: JobId, ahead: &mut Vec<Attempt>) {
    if !state.jobs[&job].queue.first().is_some_and(|next| lane.admits(state, next.task)) {
        lane.release(state, worker);
    }
    if let Some(at) = ahead.iter().position(|it| it.worker == worker) {
        ahead.swap_remove(at);
    } else if state.jobs[&job].queue.first().is_none()
        && let Some(last) = ahead.pop()
        && let Some(waiting) = state.find_attempt(last.worker, last.id)
        && retries::suits(state, waiting.id.task)(worker)
    {
        attempts::withdraw(state, waiting);
        state.keep_for(waiting.id.task, worker);
    }
}

/// Whether its stage's other tasks say that it will free its slot in a moment, and has more behind it than before it.
fn is_nearly_done(state: &State, attempt: Attempt) -> bool {
    let (running_ms, worker) = (attempt.running_ms(state.now), &state.workers[&attempt.worker]);
    let left_ms = compute_ms(state, worker, attempt.id.task).checked_sub(running_ms);
    left_ms.is_some_and(|left_ms| left_ms < running_ms.min(PATIENCE_MS))
}
