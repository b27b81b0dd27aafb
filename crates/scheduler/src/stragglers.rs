//! Finds the workers that hold the others up, and goes round them.
//!
//! There is one rule. Each worker is charged with the *delay* that it causes: the time for which work waits on it, less
//! the progress that it makes in that time, measured against its peers'. The charge is the same whether the work waits
//! for the worker to fetch, to serve, to compute or to answer at all.
//!
//! - After a few seconds of delay the worker is *excluded*. It gets no new work, its queued attempts move, and those
//!   that it computes too slowly get speculative attempts. Nothing that it has finished is redone.
//! - Once the further delay exceeds the time that redoing its outputs would take, it is *bypassed*: they count as
//!   unreachable. Waiting that long costs at most twice the better choice, however the worker would have gone on.
//!
//! The waits for several sick workers must not add up. So a cut's time runs for both its ends, and all disks are checked as soon
//! as anybody is in trouble.
//!
//! A worker that makes no progress at all may be stalled, and about to go on at full speed. So a stall is charged only
//! for its first moments, until it and the worker's other recent stalls outlast `Config::stall_ms`. Nobody is called
//! slow while most workers are behind, and nobody's silence counts while all are silent.
//!
//! An excluded worker is *readmitted* after a while, on probation: until it has done some work, little delay excludes
//! it again. Each offence doubles the exclusion. Offences fade, and so does delay. The last worker is never excluded.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::{Evidence, Record};
use crate::config::HEARTBEAT_MS;
use crate::health::{Health, QUIET_MS};
use crate::speed::Rates;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Exclusion, Reachability, Worker};
use crate::{attempts, estimates, fallback, holdups, ledger, retries};

/// How often the workers are compared.
const CHECK_MS: Millis = 200;
/// How often all disks are checked while any worker is in trouble.
const DISK_CHECK_MS: Millis = 5_000;
/// A worker is behind when its peers make this many times its progress, and an attempt is slow when it takes this many
/// times what its input size leads one to expect.
pub(crate) const SLOW_FACTOR: u64 = 3;
/// The delay at which a worker is excluded.
const PATIENCE_MS: Millis = 4_000;
const PATIENCE_ON_PROBATION_MS: Millis = 500;
/// For how long a stall is charged. One stall excludes nobody, but a worker that keeps stalling is limping.
const CHARGED_STALL_MS: Millis = 2_000;
/// Cuts get no extra time while one worker in this many is excluded.
const EXCLUDED_ONE_IN: usize = 3;
/// Delay fades by a millisecond in this many.
const FADING_ONE_IN: Millis = 10;
/// Orders are late for most workers when all are short of CPU, so then only a millisecond in this many is charged.
const COMMON_DEAFNESS_ONE_IN: Millis = 4;
/// The workers are short of CPU when the usual one has less than one part in this many of a core.
const STARVED_ONE_IN: f64 = 10.0;
/// This is more than delay fades by, so that a worker which never gets on is excluded in the end.
const SLOWEST_PACE: f64 = 0.25;
/// For how long a wait is remembered, to tell which end of a later one is at fault.
const MEMORY_MS: Millis = 30_000;
/// When no more workers than this are in use, it matters which of them hang. One counts as hanging for this long after it did.
const FEW_WORKERS: usize = 4;
const UNFIT_MS: Millis = 10_000;
const FIRST_EXCLUSION_MS: Millis = 30_000;
const PROBATION_MS: Millis = 10_000;
const MOST_OFFENCES: u32 = 5;
/// An offence is forgotten after this long without an exclusion.
const OFFENCE_MS: Millis = 300_000;

#[derive(Default)]
pub(crate) struct Stragglers {
    /// A worker's history outlives its loss while it has offences, since it may connect again.
    histories: BTreeMap<WorkerId, History>,
    /// Each (reader, source) whose fetches have failed since the source last answered that reader.
    cuts: BTreeSet<(WorkerId, WorkerId)>,
    /// The median of the workers' rates, at the last check.
    peers: Rates,
    /// The [`cut_lag`], at the last check.
    cut_lag: f64,
    last_check: Millis,
    next_disk_check: Millis,
    /// When most workers were last behind at once, and when all were last quiet or heard no orders.
    last_common_trouble: Option<Millis>,
    last_common_silence: Option<Millis>,
}

/// How one worker has done lately.
#[derive(Default)]
struct History {
    heartbeat: Heartbeat,
    /// Since when every heartbeat has told of a stall. A pause or a new connection does not end that stall.
    stalled_since: Option<Millis>,
    /// How long its current stall has held up work, and how long its earlier ones did. Short stalls are left out, since
    /// they are charged as delay.
    this_stall_ms: Millis,
    earlier_stalls_ms: Millis,
    /// Whether work waited for it at the last check.
    is_holding_up: bool,
    /// Until when it is expected to hang on its next attempt, as it did on its last.
    unfit_until: Millis,
    /// When it last found a source that it cannot reach.
    last_cut: Millis,
    /// The peers that it has waited for or has kept waiting, and when that last was.
    troubled_peers: BTreeMap<WorkerId, Millis>,
    delay_ms: Millis,
    /// The delay from cuts at either end of which it has been, whichever end was blamed.
    cut_delay_ms: Millis,
    /// While it is excluded: why, and until when.
    exclusion: Option<(Symptom, Millis)>,
    offences: u32,
    /// Whether a cut was among those offences.
    was_cut_off: bool,
    /// How much more it must compute, since it was readmitted, to be trusted like the others.
    probation_ms: Millis,
    /// When it was last excluded, or last had an offence forgotten.
    clean_since: Millis,
}

/// How a worker holds up work.
#[derive(Clone, Copy, PartialEq)]
enum Symptom {
    /// It has work, and says nothing.
    Quiet,
    /// It has said nothing, or a slot or its disk has made no progress, for longer in all than a stall may last.
    Stuck,
    /// Readers with an idle slot wait for it. A cut means that their fetches fail, and are not just slow.
    Serving { is_cut: bool },
    /// It has an idle slot, and waits for this source, which serves others well.
    Fetching { is_cut: bool, source: WorkerId },
    /// Its slots get little of their cores, or its attempts are overtaken.
    Computing,
    /// It talks, but what the coordinator sends does not reach it.
    OrdersDelayed,
}

impl Symptom {
    fn is_cut(self) -> bool {
        matches!(self, Symptom::Serving { is_cut: true } | Symptom::Fetching { is_cut: true, .. })
    }

    fn evidence(self) -> Evidence {
        match self {
            Symptom::Stuck => Evidence::Stuck,
            _ if self.is_cut() => Evidence::Partitioned,
            _ => Evidence::Slow,
        }
    }
}

/// The part of the time that is lost at this rate: 1 with no progress, and below 0 while it catches up.
fn lag(rate: f64, peers_rate: f64) -> f64 {
    if rate == 0.0 { 1.0 } else { 1.0 - rate * SLOW_FACTOR as f64 / peers_rate }
}

/// Cuts often heal, and a reader learns of that only at its next retry, so they get twice as long. That ends when many workers
/// are excluded, since jobs have then already waited for those.
fn cut_lag(state: &State) -> f64 {
    let excluded = state.workers.values().filter(|worker| worker.exclusion.is_some()).count();
    if excluded * EXCLUDED_ONE_IN < state.workers.len() { 0.5 } else { 1.0 }
}

fn is_quiet(state: &State, id: WorkerId) -> bool {
    state.quiet_ms(id) > HEARTBEAT_MS
}

/// After an absence, fetches that are backing off need time to find out that it is over.
fn is_steady(state: &State, id: WorkerId) -> bool {
    state.now >= state.workers[&id].liveness.steady_since + QUIET_MS
}

fn is_in_use(state: &State, id: WorkerId) -> bool {
    state.workers.contains_key(&id) && state.reachability(id) != Reachability::Unreachable
}

/// Whether no other worker can be given work.
fn is_last(state: &State, id: WorkerId) -> bool {
    state.schedulable_workers().all(|(other, _)| other == id)
}

/// Asks for a speculative attempt to race this one, if it has started.
fn speculate(state: &mut State, attempt: Attempt) {
    if attempt.has_started() {
        state.attempt_mut(attempt.worker, attempt.id.task).is_slow = true;
        state.stale_tasks.insert(attempt.id.task);
    }
}

impl History {
    /// Trouble with only one peer may as well be that peer's fault.
    fn has_trouble_with_several(&self) -> bool {
        self.troubled_peers.len() > 1
    }

    fn hears_no_orders(&self) -> bool {
        self.heartbeat.silence_ms > HEARTBEAT_MS * 3 / 2
    }

    fn is_on_probation(&self) -> bool {
        self.offences > 0 && self.probation_ms > 0
    }

    fn symptom(&self) -> Option<Symptom> {
        self.exclusion.map(|(symptom, _)| symptom)
    }

    fn end_exclusion(&mut self) {
        if self.exclusion.take().is_some() {
            (self.delay_ms, self.probation_ms) = (0, PROBATION_MS);
        }
    }
}

/// The evidence that comes in as it happens.
impl Stragglers {
    fn history_mut(&mut self, id: WorkerId) -> &mut History {
        self.histories.entry(id).or_default()
    }

    pub fn handle_heartbeat(&mut self, state: &mut State, health: &Health, id: WorkerId, heartbeat: Heartbeat) {
        for &source in heartbeat.overdue_sources.iter().filter(|&&source| source != id) {
            self.history_mut(id).troubled_peers.insert(source, state.now);
            self.history_mut(source).troubled_peers.insert(id, state.now);
        }
        state.worker_mut(id).speed.handle_heartbeat(&heartbeat);
        let history = self.history_mut(id);
        history.probation_ms = history.probation_ms.saturating_sub(heartbeat.cpu_ms);
        // After a pause of its whole process, a worker tells of a long stall that is already over.
        let began = state.now.saturating_sub(heartbeat.stalled_ms.min(HEARTBEAT_MS));
        history.stalled_since = history.stalled_since.or(Some(began)).filter(|_| heartbeat.stalled_ms > 0);
        history.heartbeat = heartbeat;
        self.look_for_slow_attempts(state, health, id);
    }

    pub fn handle_task_finished(&mut self, state: &mut State, health: &Health, id: WorkerId, task: TaskId, ms: Millis) {
        let usual_ms = estimates::usual_ms(state, task);
        state.worker_mut(id).speed.handle_task_finished(usual_ms, ms);
        // The same task ran much faster here, so a slow attempt at it was its worker's fault and not its data's.
        for other in state.attempts_of(task) {
            if other.is_slow && state.now - other.started_at > ms * SLOW_FACTOR {
                self.charge_for_slow_attempt(state, health, other.worker);
            }
        }
    }

    pub fn handle_cut(&mut self, state: &mut State, reader: WorkerId, source: WorkerId, retries: u32) {
        self.history_mut(reader).last_cut = state.now;
        // The cut is kept even if the source is lost, since that may come back, and the reader will not say it again.
        if self.cuts.insert((reader, source)) && state.workers.contains_key(&source) {
            ledger::record(state, Record::SourceReported { worker: reader, source, retries });
        }
    }

    pub fn handle_healed_cut(&mut self, state: &mut State, health: &Health, reader: WorkerId, source: WorkerId) {
        if self.cuts.remove(&(reader, source)) {
            for end in [reader, source] {
                let history = self.history_mut(end);
                history.cut_delay_ms = 0;
                if history.symptom().is_some_and(Symptom::is_cut) && history.offences == 1 {
                    self.readmit(state, health, end);
                }
            }
        }
    }

    /// A worker that was excluded when it was lost is on probation if it connects again.
    pub fn handle_loss(&mut self, id: WorkerId) {
        let history = self.history_mut(id);
        history.end_exclusion();
        (history.stalled_since, history.this_stall_ms, history.earlier_stalls_ms) = (None, 0, 0);
    }

    /// Forgets what the worker said on its last connection, and will say again if it still holds. A stall lasts until
    /// the worker says that it is over.
    pub fn forget_reports(&mut self, id: WorkerId) {
        self.cuts.retain(|&(reader, _)| reader != id);
        let heartbeat = &mut self.history_mut(id).heartbeat;
        *heartbeat = Heartbeat { stalled_ms: heartbeat.stalled_ms, ..Heartbeat::default() };
    }

    /// Called on a heartbeat and not on a tick, so that time which a worker spends stalled is never held against it.
    fn look_for_slow_attempts(&mut self, state: &mut State, health: &Health, id: WorkerId) {
        let (steady_since, stall_ms) = (state.workers[&id].liveness.steady_since, self.stall_ms(state, id));
        let history = &self.histories[&id];
        for attempt in state.attempts_on(id).into_iter().filter(|attempt| attempt.has_started() && !attempt.is_slow) {
            let (task, stage) = (attempt.id.task, state.stage(attempt.id.task));
            let limit_ms = if stage.totals.attempts * 4 >= stage.tasks.len() as u64 {
                stage.totals.expected_ms(state.shape(task).input_bytes).saturating_mul(SLOW_FACTOR)
            } else if history.heartbeat.cpu_ms * 10 < history.heartbeat.elapsed_ms {
                // Too few tasks have finished to compare it with, but its worker is hardly using its cores.
                state.config.stall_ms()
            } else {
                Millis::MAX
            };
            let elapsed_ms = (state.now - attempt.started_at.max(steady_since)).saturating_sub(attempt.stalled_ms);
            if stall_ms > 0 {
                // The stall may go on until just before the next heartbeat.
                state.attempt_mut(id, task).stalled_ms = attempt.stalled_ms.max(stall_ms + HEARTBEAT_MS);
            } else if elapsed_ms > limit_ms.max(state.config.speculation_floor_ms) {
                speculate(state, attempt);
            } else if elapsed_ms > limit_ms.max(HEARTBEAT_MS) && history.is_on_probation() {
                return self.charge_for_slow_attempt(state, health, id);
            }
        }
    }

    /// The worker's counters need not show why an attempt was far too slow: its cores may be slow, or its way to a
    /// store. It takes two such attempts to exclude a worker, since a store may be slow for one request.
    fn charge_for_slow_attempt(&mut self, state: &mut State, health: &Health, id: WorkerId) {
        if !is_quiet(state, id) {
            self.history_mut(id).delay_ms += PATIENCE_MS * 3 / 4;
            self.apply_verdict(state, health, id, Symptom::Computing);
        }
    }
}

/// The comparison of all workers.
impl Stragglers {
    pub fn handle_tick(&mut self, state: &mut State, health: &Health) {
        let (now, elapsed_ms) = (state.now, state.now - self.last_check);
        if elapsed_ms < CHECK_MS {
            return;
        }
        self.last_check = now;
        self.age_histories(state, elapsed_ms);
        self.readmit_those_due(state, health);

        // Workers do not all recover from a common trouble at the same moment.
        let is_recent = |last: Option<Millis>| last.is_some_and(|last| now < last + QUIET_MS);
        let is_out_of_touch = |id: &WorkerId| is_quiet(state, *id) || self.histories[id].hears_no_orders();
        if !state.workers.is_empty() && state.workers.keys().all(is_out_of_touch) {
            self.last_common_silence = Some(now);
        }
        let silence_counts = !is_recent(self.last_common_silence) && !state.config.wait_out_silence;
        self.cut_lag = cut_lag(state);
        self.add_up_cuts(state, elapsed_ms);
        self.check_disks(state);
        let waits = self.attribute_waits(state);
        for id in state.workers_where(|_| true) {
            let is_silent = silence_counts && is_quiet(state, id);
            let is_awaited = matches!(waits.get(&id), Some(Symptom::Serving { .. })) && !is_quiet(state, id);
            self.add_up_stalls(state, id, is_awaited || (is_silent && state.workers[&id].has_work()));
            self.charge_attempts(state, id, is_silent, elapsed_ms);
            if self.has_idle_attempt(state, id) {
                self.history_mut(id).unfit_until = now + UNFIT_MS;
            }
        }
        let a_slot_is_idle = state.schedulable_workers().any(|(_, worker)| worker.has_idle_slot());
        let diagnose = |&id: &WorkerId| Some((id, self.diagnose(state, id, waits.get(&id).copied(), a_slot_is_idle)?));
        let findings: BTreeMap<WorkerId, (Symptom, f64)> = state.workers.keys().filter_map(diagnose).collect();
        let is_behind = |id: &&WorkerId| is_quiet(state, **id) || findings.get(id).is_some_and(|&(_, lag)| lag > 0.0);
        if state.workers.keys().filter(is_behind).count() * 2 > state.workers.len() {
            self.last_common_trouble = Some(now);
        }
        let is_common = is_recent(self.last_common_trouble);
        for id in waits.into_keys().filter(|id| self.histories[id].has_trouble_with_several()) {
            state.worker_mut(id).speed.handle_saturation(&self.histories[&id].heartbeat);
        }
        let pace = self.pace();
        for (id, (symptom, lag)) in findings {
            // A worker that makes no progress must be gone round however many others do, or the job would never end.
            let is_deaf = symptom == Symptom::OrdersDelayed && !is_recent(self.last_common_silence);
            let is_in_the_way = matches!(symptom, Symptom::Serving { .. }) && fallback::worker(state).is_some();
            if is_common && !(symptom.is_cut() || symptom == Symptom::Stuck || is_deaf || is_in_the_way) {
                continue;
            }
            let charge_ms = match self.stall_ms(state, id) {
                _ if symptom == Symptom::Stuck => {
                    PATIENCE_MS.saturating_sub(self.histories[&id].delay_ms).max(1) as f64
                }
                ..=CHARGED_STALL_MS if is_common && is_deaf => (elapsed_ms / COMMON_DEAFNESS_ONE_IN) as f64,
                ..=CHARGED_STALL_MS => elapsed_ms as f64 * lag * if lag > 0.0 { pace } else { 1.0 },
                _ => 0.0,
            };
            let history = self.history_mut(id);
            history.delay_ms = history.delay_ms.saturating_add_signed(charge_ms as i64);
            if symptom.is_cut() {
                // A worker is excluded before it is bypassed.
                let most_ms = if history.exclusion.is_some() { Millis::MAX } else { PATIENCE_MS };
                history.delay_ms = history.delay_ms.max(history.cut_delay_ms.min(most_ms));
            }
            if charge_ms > 0.0 {
                self.apply_verdict(state, health, id, symptom);
            }
        }
    }

    /// The part of a delay that is charged. When the usual worker is short of CPU, everything takes longer, and it is
    /// chance who is kept waiting.
    fn pace(&self) -> f64 {
        match self.peers.cpu_fraction {
            0.0 => 1.0,
            fraction => (fraction * STARVED_ONE_IN).clamp(SLOWEST_PACE, 1.0),
        }
    }

    /// A disk shows that it hangs only when it is used. If that were left until work moves to it from a sick worker, the job
    /// would wait out one stall after another.
    fn check_disks(&mut self, state: &mut State) {
        let is_in_trouble = |(id, _): (WorkerId, &Worker)| {
            self.stall_ms(state, id) > HEARTBEAT_MS
                || self.awaited_cuts(state, id).next().is_some()
                || self.has_idle_attempt(state, id)
        };
        if state.now >= self.next_disk_check && state.schedulable_workers().any(is_in_trouble) {
            self.next_disk_check = state.now + DISK_CHECK_MS;
            state.workers_where(|_| true).into_iter().for_each(|id| state.order(id, Order::CheckDisk));
        }
    }

    /// Only one end of one cut is blamed at a time. If each then began with no delay, the waits for several would add up.
    fn add_up_cuts(&mut self, state: &State, elapsed_ms: Millis) {
        let mut ends = BTreeSet::new();
        for &reader in state.workers.keys() {
            ends.extend(self.awaited_cuts(state, reader).flat_map(|source| [reader, source]));
        }
        let charge_ms = (elapsed_ms as f64 * self.cut_lag * self.pace()) as Millis;
        for id in ends {
            let history = self.history_mut(id);
            history.cut_delay_ms = (2 * PATIENCE_MS).min(history.cut_delay_ms + charge_ms);
        }
    }

    /// The sources that the reader cannot reach although both are there, if one of its attempts lacks input.
    fn awaited_cuts(&self, state: &State, reader: WorkerId) -> impl Iterator<Item = WorkerId> {
        let is_there = |id: WorkerId| is_in_use(state, id) && is_steady(state, id) && self.stall_ms(state, id) == 0;
        let is_fetching = |it: &Attempt| {
            !(it.has_started() || it.is_blocked || it.is_ready || state.shape(it.id.task).dependencies.is_empty())
        };
        self.histories[&reader].heartbeat.overdue_sources.iter().copied().filter(move |&source| {
            self.cuts.contains(&(reader, source))
                && is_there(source)
                && is_there(reader)
                && state.workers[&reader].attempts.values().any(is_fetching)
        })
    }

    /// A worker may progress a little between its stalls, so they are added up.
    fn add_up_stalls(&mut self, state: &State, id: WorkerId, holds_up_work: bool) {
        let stall_ms = self.stall_ms(state, id);
        let history = self.history_mut(id);
        if stall_ms <= CHARGED_STALL_MS {
            history.earlier_stalls_ms = state.config.stall_ms().min(history.earlier_stalls_ms + history.this_stall_ms);
        }
        history.this_stall_ms = match stall_ms {
            ..=CHARGED_STALL_MS => 0,
            _ if holds_up_work => stall_ms,
            _ => history.this_stall_ms,
        };
        history.is_holding_up = holds_up_work;
    }

    /// Tells `holdups` of the worker's attempts that are making no progress.
    fn charge_attempts(&self, state: &mut State, id: WorkerId, is_silent: bool, elapsed_ms: Millis) {
        let (worker, heartbeat) = (&state.workers[&id], &self.histories[&id].heartbeat);
        let is_cut = heartbeat.overdue_sources.iter().any(|&source| self.cuts.contains(&(id, source)));
        let is_inert = heartbeat.elapsed_ms > 0
            && heartbeat.transferred_bytes == 0
            && heartbeat.computing_ms == 0
            && worker.busy_slots() == 0;
        // The fallback worker's sources make way, so its attempts need not.
        let is_excused = fallback::worker(state) == Some(id) && !heartbeat.overdue_sources.is_empty();
        let cannot_fetch =
            (((is_cut || is_inert) && !is_excused) || heartbeat.stalled_ms > 0) && worker.has_idle_slot();
        let hangs = |attempt: &Attempt| attempt.is_held_up && heartbeat.idle_attempts.contains(&attempt.id);
        let is_jammed = !worker.has_idle_slot() && worker.attempts.values().filter(|it| it.has_started()).all(hangs);
        let is_held_up = |attempt: &&Attempt| match attempt.has_started() {
            _ if is_quiet(state, id) => is_silent && !attempt.is_blocked,
            true => heartbeat.idle_attempts.contains(&attempt.id),
            false => (cannot_fetch || is_jammed) && !attempt.is_blocked,
        };
        for attempt in worker.attempts.values().filter(is_held_up).copied().collect::<Vec<_>>() {
            holdups::charge(state, attempt, elapsed_ms);
        }
        if !is_quiet(state, id) {
            let attempts = state.workers.get_mut(&id).expect("the worker is known").attempts.values_mut();
            let computing = attempts.filter(|it| it.has_started() && !heartbeat.idle_attempts.contains(&it.id));
            computing.for_each(|attempt| attempt.last_progress = state.now);
        }
        let is_stalled = self.stall_ms(state, id) > 0;
        for attempt in state.workers.get_mut(&id).expect("the worker is known").attempts.values_mut() {
            let waits = !is_stalled && heartbeat.idle_attempts.contains(&attempt.id);
            attempt.store_wait_ms = if waits { attempt.store_wait_ms + elapsed_ms } else { 0 };
        }
    }

    /// Lets delay, trouble and offences fade, and works out the peers' rates anew.
    fn age_histories(&mut self, state: &State, elapsed_ms: Millis) {
        state.workers.keys().for_each(|&id| _ = self.history_mut(id));
        self.histories.retain(|id, history| {
            // Trouble with a peer that is absent says nothing about this worker.
            let is_present = |id: &WorkerId| state.workers.get(id).is_some_and(|it| it.liveness.suspicion.is_none());
            history.troubled_peers.retain(|peer, last| state.now < *last + MEMORY_MS && is_present(peer));
            // A worker that rests has no chance to show that it does better.
            if !state.workers.get(id).is_some_and(|it| it.is_resting) {
                history.delay_ms = history.delay_ms.saturating_sub(elapsed_ms / FADING_ONE_IN);
            }
            history.cut_delay_ms = history.cut_delay_ms.saturating_sub(elapsed_ms / FADING_ONE_IN);
            history.earlier_stalls_ms = history.earlier_stalls_ms.saturating_sub(elapsed_ms / FADING_ONE_IN);
            if history.exclusion.is_some() {
                history.clean_since = state.now;
            } else if state.now >= history.clean_since + OFFENCE_MS {
                (history.offences, history.clean_since) = (history.offences.saturating_sub(1), state.now);
            }
            state.workers.contains_key(id) || history.offences > 0
        });
        self.peers = Rates::median(&state.workers.values().map(|it| it.speed.rates()).collect::<Vec<_>>());
    }

    /// Whether the worker computes or moves anything, by its last heartbeat.
    pub fn is_working(&self, state: &State, id: WorkerId) -> bool {
        self.histories.get(&id).is_some_and(|History { heartbeat, .. }| {
            let computes = |it: &Attempt| it.has_started() && !heartbeat.idle_attempts.contains(&it.id);
            let is_busy = heartbeat.transferred_bytes > 0 || state.workers[&id].attempts.values().any(computes);
            is_busy && !is_quiet(state, id)
        })
    }

    /// Whether one of the worker's attempts has a slot, and has for some seconds done nothing with it.
    fn has_idle_attempt(&self, state: &State, id: WorkerId) -> bool {
        let idle_attempts = &self.histories[&id].heartbeat.idle_attempts;
        state.workers[&id].attempts.values().any(|it| it.held_up_ms >= PATIENCE_MS && idle_attempts.contains(&it.id))
    }

    /// If only a few workers may be given work, those of them that would get on with it. One that hangs may do so for good, so a
    /// cut must not leave only such workers. When many hang, the fault is likelier the store's, and their outputs are worth keeping.
    fn last_fit_workers(&self, state: &State) -> Option<Vec<WorkerId>> {
        let is_fit = |&id: &WorkerId| {
            self.stall_ms(state, id) <= CHARGED_STALL_MS && state.now >= self.histories[&id].unfit_until
        };
        let left: Vec<WorkerId> = state.schedulable_workers().map(|(id, _)| id).take(FEW_WORKERS + 1).collect();
        (left.len() <= FEW_WORKERS).then(|| left.into_iter().filter(is_fit).collect())
    }

    /// Whether the worker has been stalled for the whole grace.
    pub fn hangs(&self, state: &State, id: WorkerId) -> bool {
        self.histories.contains_key(&id) && self.reported_stall_ms(state, id) >= state.config.grace_ms
    }

    /// For how long the worker has said that it makes no progress, and then has said nothing.
    fn stall_ms(&self, state: &State, id: WorkerId) -> Millis {
        let quiet_ms = if is_quiet(state, id) { state.quiet_ms(id) } else { 0 };
        self.reported_stall_ms(state, id) + quiet_ms
    }

    fn reported_stall_ms(&self, state: &State, id: WorkerId) -> Millis {
        let History { stalled_since, heartbeat, .. } = &self.histories[&id];
        let last_heard = state.workers[&id].liveness.last_heard;
        stalled_since.map_or(0, |since| heartbeat.stalled_ms.min(last_heard - since))
    }

    /// Whether the worker is in a stall, and has used up the time for which stalls are waited out.
    fn is_stuck(&self, state: &State, id: WorkerId) -> bool {
        let History { this_stall_ms, earlier_stalls_ms, is_holding_up, .. } = self.histories[&id];
        let in_all_ms = if is_holding_up && this_stall_ms > 0 { earlier_stalls_ms + this_stall_ms } else { 0 };
        self.reported_stall_ms(state, id).max(in_all_ms) >= state.config.stall_ms()
    }

    /// Blames one end of each wait that keeps a slot idle: the end that has lately had trouble with more of its peers.
    /// One reader's word is not enough against a source, so then it is the reader, whose tasks can move without
    /// anything being redone. If the next reader waits too, the source has had trouble with two. If no reader is left to
    /// try, it is the source's turn. But an end that has proved slow before is blamed first, whichever it is. And a cut is
    /// blamed on an end that was cut off before and has just been readmitted, since the other has been doing the work.
    fn attribute_waits(&self, state: &State) -> BTreeMap<WorkerId, Symptom> {
        let fallback = fallback::worker(state);
        let fit = self.last_fit_workers(state).unwrap_or_default();
        let is_spared = |id: WorkerId| is_last(state, id) || fit == [id] || fallback == Some(id);
        let blame = |id: WorkerId, is_cut: bool| {
            let is_stalled = is_quiet(state, id) || self.stall_ms(state, id) > CHARGED_STALL_MS;
            let history @ History { troubled_peers, offences, delay_ms, .. } = &self.histories[&id];
            let trouble = history.has_trouble_with_several().then_some((troubled_peers.len(), offences, delay_ms));
            let probation_ms =
                if is_cut && history.was_cut_off && history.is_on_probation() { history.probation_ms } else { 0 };
            (is_stalled, !is_spared(id), probation_ms, trouble, state.workers[&id].speed.has_proved_slow_to_transfer())
        };
        let (is_steady, is_in_use) = (|id| is_steady(state, id), |id: &WorkerId| is_in_use(state, *id));
        let mut waits = BTreeMap::new();
        for (&reader, worker) in &state.workers {
            // A cut holds up a job even while other jobs keep the slots busy, and may hide behind a source that stalls.
            let cut = self.awaited_cuts(state, reader).next();
            let first = || self.histories[&reader].heartbeat.overdue_sources.iter().copied().find(is_in_use);
            let Some(source) = cut.or_else(first) else { continue };
            let is_starved = cut.is_some() || (worker.has_idle_slot() && worker.next_to_start().is_some());
            if !(is_starved && is_steady(reader) && (is_steady(source) || fallback == Some(reader))) {
                continue;
            }
            let unreachable = self.unreachable_sources(state, reader).filter(|&it| is_in_use(&it) && is_steady(it));
            let unreachable: Vec<WorkerId> = unreachable.filter(|&source| !is_spared(source)).collect();
            if !unreachable.is_empty() {
                waits.extend(unreachable.into_iter().map(|source| (source, Symptom::Serving { is_cut: true })));
                continue;
            }
            let is_cut = self.cuts.contains(&(reader, source));
            let has_moved_in_vain = |attempt: Attempt| retries::has_been_everywhere(state, attempt.id.task);
            let is_sources_turn = !is_spared(source) && worker.next_to_start().is_some_and(has_moved_in_vain);
            let (end, symptom) =
                match source == reader || is_sources_turn || blame(source, is_cut) > blame(reader, is_cut) {
                    true => (source, Symptom::Serving { is_cut }),
                    false => (reader, Symptom::Fetching { is_cut, source }),
                };
            let gravity = |symptom: &Symptom| (symptom.is_cut(), matches!(symptom, Symptom::Serving { .. }));
            let gravest = waits.entry(end).or_insert(symptom);
            *gravest = std::cmp::max_by_key(*gravest, symptom, gravity);
        }
        waits
    }

    /// The sources that the reader waits for and that others cannot reach either, if it reaches most of its sources.
    /// Counting peers would blame each reader in turn, when a whole rack is cut off and only one task reads from it.
    fn unreachable_sources(&self, state: &State, reader: WorkerId) -> impl Iterator<Item = WorkerId> {
        let History { heartbeat, last_cut, .. } = &self.histories[&reader];
        let is_present = |&&(_, source): &&(WorkerId, WorkerId)| state.workers.contains_key(&source);
        let cuts = self.cuts.range((reader, 0)..=(reader, WorkerId::MAX)).filter(is_present).count();
        let sources = state.workers[&reader].next_to_start().map_or(0, |it| estimates::sources(state, it.id.task));
        // A reader that reaches nobody takes some time to find that out.
        let reaches_most = cuts * 2 + 1 < sources && state.now >= last_cut + QUIET_MS;
        let is_cut_from_another =
            move |source| state.workers.keys().any(|&other| other != reader && self.cuts.contains(&(other, source)));
        let overdue = heartbeat.overdue_sources.iter().copied();
        overdue.filter(move |&it| reaches_most && self.cuts.contains(&(reader, it)) && is_cut_from_another(it))
    }

    /// Returns how the worker holds up work, if it does, and its [`lag`].
    fn diagnose(&self, state: &State, id: WorkerId, wait: Option<Symptom>, any_idle: bool) -> Option<(Symptom, f64)> {
        let (worker, history) = (&state.workers[&id], &self.histories[&id]);
        let (heartbeat, latest) = (&history.heartbeat, Rates::of(&history.heartbeat));
        if is_quiet(state, id) && state.config.wait_out_silence {
            return None;
        }
        if self.is_stuck(state, id) {
            return Some((Symptom::Stuck, 1.0));
        }
        if is_quiet(state, id) {
            return worker.has_work().then_some((Symptom::Quiet, 1.0));
        }
        if history.hears_no_orders() {
            return Some((Symptom::OrdersDelayed, 1.0));
        }
        let transfer = wait.map(|symptom| match symptom.is_cut() {
            true => (symptom, self.cut_lag),
            false => (symptom, lag(latest.transfer_bytes_per_ms, self.peers.transfer_bytes_per_ms)),
        });
        // While every slot is busy, a slow worker holds nobody up, and what it does is a gain.
        let was_computing = worker.busy_slots() > 0 && heartbeat.computing_ms * 2 > heartbeat.elapsed_ms;
        let compute = Some((Symptom::Computing, lag(latest.cpu_fraction, self.peers.cpu_fraction)))
            .filter(|&(_, lag)| lag > 0.0 && was_computing && (any_idle || history.is_on_probation()));
        transfer.filter(|&(_, lag)| lag > 0.0).or(compute).or(transfer)
    }
}

/// The verdicts.
impl Stragglers {
    /// Excludes or bypasses the worker, if it has caused enough delay for that.
    fn apply_verdict(&mut self, state: &mut State, health: &Health, id: WorkerId, symptom: Symptom) {
        let history = self.history_mut(id);
        let patience_ms = if history.is_on_probation() { PATIENCE_ON_PROBATION_MS } else { PATIENCE_MS };
        let was_bypassed = state.workers[&id].exclusion.as_ref().is_some_and(|it| it.is_bypassed);
        if history.delay_ms < patience_ms || was_bypassed || is_last(state, id) {
            return;
        }
        let is_bypassed = match symptom {
            Symptom::Stuck => true,
            // An excluded worker has used up its patience already, so one late heartbeat would be enough.
            Symptom::Quiet if history.is_on_probation() && history.exclusion.is_some() => {
                state.quiet_ms(id) >= HEARTBEAT_MS + PATIENCE_ON_PROBATION_MS
            }
            Symptom::Quiet | Symptom::Serving { .. } if history.is_on_probation() => true,
            // A link that holds up orders also holds up heartbeats, so this is no mere stall.
            Symptom::Quiet => history.symptom() == Some(Symptom::OrdersDelayed),
            Symptom::Serving { .. } => {
                history.delay_ms >= state.config.stall_ms().min(patience_ms + estimates::redo_worker_ms(state, id))
            }
            _ => false,
        };
        history.was_cut_off = symptom.is_cut() || (history.was_cut_off && history.offences > 0);
        if history.exclusion.is_none() {
            history.offences = MOST_OFFENCES.min(history.offences + 1);
        } else if !is_bypassed {
            return;
        }
        self.exclude(state, health, id, symptom, is_bypassed);
    }

    fn exclude(&mut self, state: &mut State, health: &Health, id: WorkerId, symptom: Symptom, is_bypassed: bool) {
        let consequence = if is_bypassed { "what it holds is redone where needed" } else { "it gets no new work" };
        let detail = format!("{}, so {consequence}", self.describe(state, id, symptom));
        let history = self.history_mut(id);
        assert!(history.offences > 0 && !is_last(state, id), "an exclusion is for an offence, and leaves a worker");
        history.exclusion = Some((symptom, state.now + (FIRST_EXCLUSION_MS << (history.offences - 1))));
        if !is_bypassed {
            // Only what it is charged from now on is weighed against redoing its outputs.
            history.delay_ms = PATIENCE_MS;
        }
        let worker = state.worker_mut(id);
        worker.exclusion = Some(Exclusion { evidence: symptom.evidence(), detail, is_bypassed });
        // The verdict may have hardened on the same evidence, which must be logged too.
        worker.liveness.logged_evidence.take_if(|evidence| *evidence != Evidence::Silent);
        health.update(state, id);
        if matches!(symptom, Symptom::Fetching { .. } | Symptom::OrdersDelayed) {
            let waiting = state.attempts_on(id).into_iter().filter(|attempt| !attempt.has_started());
            waiting.for_each(|attempt| retries::note_holdup(state, attempt));
        }
        attempts::withdraw_unstarted(state, id);
        if symptom == Symptom::Computing {
            state.attempts_on(id).into_iter().for_each(|attempt| speculate(state, attempt));
        }
        if is_bypassed {
            // The readers that were excluded for waiting on this source were not at fault after all.
            let waited = |it: &History| matches!(it.symptom(), Some(Symptom::Fetching { source, .. }) if source == id);
            for reader in self.workers_where(waited) {
                self.history_mut(reader).offences -= 1;
                self.readmit(state, health, reader);
            }
        }
    }

    fn workers_where(&self, holds: impl Fn(&History) -> bool) -> Vec<WorkerId> {
        self.histories.iter().filter(|(_, history)| holds(history)).map(|(&id, _)| id).collect()
    }

    fn readmit_those_due(&mut self, state: &mut State, health: &Health) {
        if let Some(id) = fallback::take_excluded(state) {
            self.readmit(state, health, id);
        }
        let nobody_is_left = state.schedulable_workers().next().is_none();
        let nobody_is_fit = self.last_fit_workers(state).is_some_and(|fit| fit.is_empty());
        for id in self.workers_where(|history| history.exclusion.is_some()) {
            let History { exclusion, offences, .. } = self.histories[&id];
            // A first stall is forgiven as soon as it ends. A cut that drops packets may have passed for a slow link, so any wait for a
            // transfer is forgiven if nobody else gets on.
            let is_due = |(symptom, until): (Symptom, Millis)| {
                state.now >= until
                    || (symptom == Symptom::Stuck && offences == 1)
                    || (nobody_is_fit && matches!(symptom, Symptom::Serving { .. } | Symptom::Fetching { .. }))
            };
            if nobody_is_left || (exclusion.is_some_and(is_due) && self.stall_ms(state, id) == 0) {
                self.readmit(state, health, id);
            }
        }
    }

    fn readmit(&mut self, state: &mut State, health: &Health, id: WorkerId) {
        state.worker_mut(id).exclusion.take().expect("only an excluded worker is readmitted");
        self.history_mut(id).end_exclusion();
        health.update(state, id);
    }

    fn describe(&self, state: &State, id: WorkerId, symptom: Symptom) -> String {
        let (history, peers) = (&self.histories[&id], self.peers);
        let (latest, seconds) = (Rates::of(&history.heartbeat), |ms: Millis| format!("{:.1} s", ms as f64 / 1e3));
        let (delay, stall) = (seconds(history.delay_ms), seconds(self.stall_ms(state, id)));
        let [own, usual] = [latest, peers].map(|rates| rates.transfer_bytes_per_ms / 1e3);
        let moving = format!("moving {own:.1} MB/s where its peers move {usual:.1}");
        match symptom {
            Symptom::Quiet => format!("it has paused, after causing {delay} of delay"),
            Symptom::Stuck if self.stall_ms(state, id) < state.config.stall_ms() => {
                format!("it keeps stalling, for {} in all", seconds(history.earlier_stalls_ms + history.this_stall_ms))
            }
            Symptom::Stuck if self.histories[&id].stalled_since.is_none() => format!("it has said nothing for {stall}"),
            Symptom::Stuck => format!("its disk or one of its slots has made no progress for {stall}"),
            Symptom::Serving { is_cut: true } => "fetches from it keep failing".into(),
            Symptom::Fetching { is_cut: true, .. } => "its fetches keep failing".into(),
            Symptom::Serving { .. } => format!("it kept its readers waiting for {delay}, {moving}"),
            Symptom::Fetching { .. } => format!("it waited {delay} for its input, {moving}"),
            Symptom::Computing => {
                let [own, usual] = [state.workers[&id].speed.rates(), peers].map(|rates| rates.cpu_fraction * 100.0);
                format!("its tasks fell {delay} behind, with {own:.0}% of a core where its peers have {usual:.0}%")
            }
            Symptom::OrdersDelayed => format!("its orders were held up on their way for {delay}"),
        }
    }
}
