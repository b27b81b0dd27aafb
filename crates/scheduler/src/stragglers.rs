//! Finds the workers that hold the others up, and goes round them.
//!
//! There is one rule. Each worker is charged with the *delay* that it causes: the time for which work waits on it, less
//! the progress that it makes in that time, measured against its peers'. The charge is the same whether the work waits
//! for the worker to fetch, to serve, to compute or to answer at all.
//!
//! - After a few seconds of delay the worker is *excluded*. It gets no new work, its queued attempts move, and those
//!   that it computes too slowly get speculative attempts. Nothing that it has finished is redone.
//! - Once the further delay exceeds the time that redoing its outputs would take, they count as out of reach. Waiting
//!   that long costs at most twice the better choice, however the worker would have gone on.
//!
//! A worker that makes no progress at all may be stalled, and about to go on at full speed. So a stall is charged only
//! for its first moments, until it outlasts [`Config::stall_ms`]. Nobody is charged while most workers are behind.
//!
//! An excluded worker is *readmitted* after a while, on probation: until it has done some work, little delay excludes
//! it again. Each offence doubles the exclusion. Offences fade, and so does delay. The last worker is never excluded.

use std::collections::{BTreeMap, BTreeSet};

use crate::health::{QUIET_MS, Reach};
use crate::*;

/// How often the workers are compared.
const CHECK_MS: Millis = 200;
/// A worker is behind when its peers make this many times its progress.
const SLOW_FACTOR: f64 = 3.0;
/// The delay at which a worker is excluded.
const PATIENCE_MS: Millis = 4_000;
const PATIENCE_ON_PROBATION_MS: Millis = 500;
/// For how long a stall is charged. One stall excludes nobody, but a worker that keeps stalling is limping.
const CHARGED_STALL_MS: Millis = 2_000;
/// Delay fades by a millisecond in this many.
const FADING_ONE_IN: Millis = 10;
/// For how long a wait is remembered, to tell which end of a later one is at fault.
const MEMORY_MS: Millis = 30_000;
const FIRST_EXCLUSION_MS: Millis = 30_000;
const PROBATION_MS: Millis = 10_000;
const MOST_OFFENCES: u32 = 5;
/// An offence is forgotten after this long without an exclusion.
const OFFENCE_MS: Millis = 300_000;

#[derive(Default)]
pub(crate) struct Stragglers {
    /// A worker's standing outlives its loss while it has offences, since it may connect again.
    standings: BTreeMap<WorkerId, Standing>,
    /// Each (reader, source) whose fetches have failed since the source last answered that reader.
    cuts: BTreeSet<(WorkerId, WorkerId)>,
    /// The median of the workers' rates, at the last check.
    peers: Rates,
    last_check: Millis,
    /// When most workers were last behind at once.
    last_common_trouble: Option<Millis>,
}

#[derive(Default)]
struct Standing {
    heartbeat: Heartbeat,
    /// What it has shown that it can do.
    rates: Rates,
    /// The peers that it has waited for or has kept waiting, and when that last was.
    troubled_peers: BTreeMap<WorkerId, Millis>,
    delay_ms: Millis,
    offences: u32,
    /// How much more it must compute, since it was readmitted, to be trusted like the others.
    probation_ms: Millis,
    /// When it was last excluded, or last had an offence forgotten.
    clean_since: Millis,
}

#[derive(Clone, Copy)]
struct Rates {
    transfer_bytes_per_ms: f64,
    /// The share of a core that a slot gets while it has work, or 0 until that has been measured.
    cpu_share: f64,
}

/// A worker that has had little to move has shown nothing, so it is taken to have a modest link.
impl Default for Rates {
    fn default() -> Self {
        Rates { transfer_bytes_per_ms: 10_000.0, cpu_share: 0.0 }
    }
}

pub(crate) struct Exclusion {
    until: Millis,
    symptom: Symptom,
    /// The evidence, in words for users.
    pub detail: String,
    /// Whether its outputs and its running attempts count as out of reach.
    pub is_bypassed: bool,
}

/// How a worker holds up work.
#[derive(Clone, Copy, PartialEq)]
enum Symptom {
    /// It has work, and says nothing.
    Quiet,
    /// It has said nothing, or a slot or its disk has made no progress, for longer than a stall may last.
    Stuck,
    /// Readers with an idle slot wait for it. A cut means that their fetches fail, and are not just slow.
    Serving { is_cut: bool },
    /// It has an idle slot, and waits for this source, which others get on with.
    Fetching { is_cut: bool, source: WorkerId },
    /// Its slots get little of their cores, or its attempts are overtaken.
    Computing,
    /// It talks, but what the coordinator sends does not reach it.
    Deaf,
}

impl Symptom {
    fn is_cut(self) -> bool {
        matches!(self, Symptom::Serving { is_cut: true } | Symptom::Fetching { is_cut: true, .. })
    }
}

impl Exclusion {
    pub fn evidence(&self) -> Evidence {
        match self.symptom {
            Symptom::Stuck => Evidence::Stuck,
            symptom if symptom.is_cut() => Evidence::Partitioned,
            _ => Evidence::Slow,
        }
    }
}

impl Rates {
    fn of(heartbeat: &Heartbeat) -> Self {
        Rates {
            transfer_bytes_per_ms: heartbeat.transferred_bytes as f64 / heartbeat.elapsed_ms.max(1) as f64,
            cpu_share: heartbeat.cpu_ms as f64 / heartbeat.computing_ms.max(1) as f64,
        }
    }
}

/// The part of the time that is lost at this rate: 1 with no progress, and below 0 while it catches up.
fn lag(rate: f64, peers_rate: f64) -> f64 {
    if rate == 0.0 { 1.0 } else { 1.0 - rate * SLOW_FACTOR / peers_rate }
}

/// Of those that have been measured. Of two, it is the better.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.filter(|&value| value > 0.0).collect();
    let middle = values.len() / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(middle, f64::total_cmp).1 }
}

impl Standing {
    /// Trouble with one peer may as well be that peer's fault.
    fn has_trouble_with_several(&self) -> bool {
        self.troubled_peers.len() > 1
    }

    /// Called while transfers wait for this worker, so that what it moves is all that it can.
    fn learn_limit(&mut self) {
        if self.has_trouble_with_several() {
            let rate = &mut self.rates.transfer_bytes_per_ms;
            *rate = rate.midpoint(Rates::of(&self.heartbeat).transfer_bytes_per_ms);
        }
    }
}

impl Stragglers {
    fn standing_mut(&mut self, id: WorkerId) -> &mut Standing {
        self.standings.entry(id).or_default()
    }

    pub fn handle_heartbeat(&mut self, now: Millis, id: WorkerId, heartbeat: Heartbeat) {
        for &source in heartbeat.overdue_sources.iter().filter(|&&source| source != id) {
            self.standing_mut(id).troubled_peers.insert(source, now);
            self.standing_mut(source).troubled_peers.insert(id, now);
        }
        let (standing, latest) = (self.standing_mut(id), Rates::of(&heartbeat));
        // Unless somebody waits for it, what it moved says only what it can do at the least.
        let rates = &mut standing.rates;
        rates.transfer_bytes_per_ms = rates.transfer_bytes_per_ms.max(latest.transfer_bytes_per_ms);
        if heartbeat.computing_ms * 10 > heartbeat.elapsed_ms {
            rates.cpu_share = latest.cpu_share;
        }
        standing.probation_ms = standing.probation_ms.saturating_sub(heartbeat.cpu_ms);
        standing.heartbeat = heartbeat;
    }

    /// Forgets what the worker said on its last connection, and will say again if it still holds.
    pub fn forget_reports(&mut self, id: WorkerId) {
        self.cuts.retain(|&(reader, _)| reader != id);
        self.standing_mut(id).heartbeat = Heartbeat::default();
    }

    /// Called when an exclusion ends, also if that is because the worker is lost.
    pub fn begin_probation(&mut self, id: WorkerId) {
        let standing = self.standing_mut(id);
        (standing.delay_ms, standing.probation_ms) = (0, PROBATION_MS);
    }

    /// Whether it has lately spent nearly all its time waiting, for a core, a disk or a store.
    pub fn mostly_waits(&self, id: WorkerId) -> bool {
        self.standings.get(&id).is_some_and(|it| it.heartbeat.cpu_ms * 10 < it.heartbeat.elapsed_ms)
    }
}

/// Evidence that comes as it happens.
impl Scheduler {
    pub(crate) fn handle_cut(&mut self, reader: WorkerId, source: WorkerId, retries: u32) {
        // A source that is lost may come back, and the reader will not report it again.
        if self.stragglers.cuts.insert((reader, source)) && self.workers.contains_key(&source) {
            self.record(Record::SourceReported { worker: reader, source, retries });
        }
    }

    pub(crate) fn handle_healed_cut(&mut self, reader: WorkerId, source: WorkerId) {
        let cuts = &mut self.stragglers.cuts;
        if !cuts.remove(&(reader, source)) {
            return;
        }
        for end in [reader, source] {
            let is_cut =
                self.workers.get(&end).and_then(|it| it.exclusion.as_ref()).is_some_and(|it| it.symptom.is_cut());
            if is_cut && self.stragglers.standing_mut(end).offences == 1 {
                self.readmit(end);
            }
        }
    }

    /// For an attempt that was far too slow, where the worker's counts need not show why: its cores may be slow, or its
    /// way to a store. It takes two to exclude a worker, since a store may be slow for one request.
    pub(crate) fn handle_slow_attempt(&mut self, id: WorkerId) {
        if !self.is_quiet(id) {
            self.stragglers.standing_mut(id).delay_ms += PATIENCE_MS * 3 / 4;
            self.apply_verdict(id, Symptom::Computing);
        }
    }
}

/// The comparison of all workers.
impl Scheduler {
    pub(crate) fn check_progress(&mut self) {
        let (now, elapsed_ms) = (self.now, self.now - self.stragglers.last_check);
        if elapsed_ms < CHECK_MS {
            return;
        }
        self.stragglers.last_check = now;
        self.update_standings(elapsed_ms);
        self.check_exclusions();

        let waits = self.attribute_waits();
        let a_slot_is_idle = self.workers.values().any(|it| it.is_in_rotation() && it.computing() < it.slots);
        let diagnose = |&id: &WorkerId| Some((id, self.diagnose(id, waits.get(&id).copied(), a_slot_is_idle)?));
        let findings: BTreeMap<WorkerId, (Symptom, f64)> = self.workers.keys().filter_map(diagnose).collect();
        let is_behind = |id: &&WorkerId| self.is_quiet(**id) || findings.get(id).is_some_and(|&(_, lag)| lag > 0.0);
        if self.workers.keys().filter(is_behind).count() * 2 > self.workers.len() {
            self.stragglers.last_common_trouble = Some(now);
        }
        // Workers do not all recover from a common trouble at the same moment.
        let is_common = self.stragglers.last_common_trouble.is_some_and(|last| now < last + QUIET_MS);
        waits.into_keys().for_each(|id| self.stragglers.standing_mut(id).learn_limit());
        // A cut must be gone round however many others there are, or the job would never end.
        for (id, (symptom, lag)) in findings.into_iter().filter(|(_, (symptom, _))| !is_common || symptom.is_cut()) {
            let charge_ms = match self.stall_ms(id) {
                ..=CHARGED_STALL_MS => elapsed_ms as f64 * lag,
                stall_ms if stall_ms < self.config.stall_ms() => 0.0,
                stall_ms => stall_ms.saturating_sub(self.stragglers.standings[&id].delay_ms).max(1) as f64,
            };
            let standing = self.stragglers.standing_mut(id);
            standing.delay_ms = standing.delay_ms.saturating_add_signed(charge_ms as i64);
            if charge_ms > 0.0 {
                self.apply_verdict(id, symptom);
            }
        }
    }

    fn update_standings(&mut self, elapsed_ms: Millis) {
        let Stragglers { standings, peers, .. } = &mut self.stragglers;
        for &id in self.workers.keys() {
            standings.entry(id).or_default();
        }
        standings.retain(|id, standing| {
            let worker = self.workers.get(id);
            // Trouble with a peer that is absent says nothing about this worker.
            let is_present = |peer: &WorkerId| self.workers.get(peer).is_some_and(|it| it.liveness.suspicion.is_none());
            standing.troubled_peers.retain(|peer, last| self.now < *last + MEMORY_MS && is_present(peer));
            standing.delay_ms = standing.delay_ms.saturating_sub(elapsed_ms / FADING_ONE_IN);
            if worker.is_some_and(|worker| worker.exclusion.is_some()) {
                standing.clean_since = self.now;
            } else if self.now >= standing.clean_since + OFFENCE_MS {
                (standing.offences, standing.clean_since) = (standing.offences.saturating_sub(1), self.now);
            }
            worker.is_some() || standing.offences > 0
        });
        peers.transfer_bytes_per_ms = median(standings.values().map(|it| it.rates.transfer_bytes_per_ms));
        peers.cpu_share = median(standings.values().map(|it| it.rates.cpu_share));
    }

    /// For how long the worker has said nothing, or else has said that it makes no progress.
    pub(crate) fn stall_ms(&self, id: WorkerId) -> Millis {
        let worker = &self.workers[&id];
        let reported_ms = self.stragglers.standings.get(&id).map_or(0, |it| it.heartbeat.stalled_ms);
        if self.is_quiet(id) {
            self.now - worker.liveness.last_heard
        } else {
            reported_ms.min(self.now - worker.liveness.steady_since)
        }
    }

    fn is_quiet(&self, id: WorkerId) -> bool {
        self.now - self.workers[&id].liveness.last_heard > HEARTBEAT_MS
    }

    /// Blames one end of each wait that keeps a slot idle: the end that has lately had trouble with more of its peers.
    /// One reader's word is not enough against a source, so then it is the reader, whose tasks can move without
    /// anything being redone. If the next reader waits too, the source has had trouble with two.
    fn attribute_waits(&self) -> BTreeMap<WorkerId, Symptom> {
        let standings = &self.stragglers.standings;
        let weight = |id: WorkerId| {
            let is_stalled = self.is_quiet(id) || self.stall_ms(id) > CHARGED_STALL_MS;
            let standing @ Standing { troubled_peers, offences, delay_ms, .. } = &standings[&id];
            let history = standing.has_trouble_with_several().then_some((troubled_peers.len(), offences, delay_ms));
            (is_stalled, !self.is_last(id), history)
        };
        // After an absence, fetches that are backing off need time to find out that it is over.
        let is_steady = |id: WorkerId| self.now >= self.workers[&id].liveness.steady_since + QUIET_MS;
        let is_in_use = |id: &WorkerId| self.workers.get(id).is_some_and(|it| it.reach != Reach::Doubtful);
        let mut waits = BTreeMap::new();
        for (&reader, worker) in &self.workers {
            let Some(source) = standings[&reader].heartbeat.overdue_sources.iter().copied().find(is_in_use) else {
                continue;
            };
            let is_starved = worker.computing() < worker.slots && worker.next_to_start().is_some();
            if !(is_starved && is_steady(reader) && is_steady(source)) {
                continue;
            }
            let is_cut = self.stragglers.cuts.contains(&(reader, source));
            let (end, symptom) = match source == reader || weight(source) > weight(reader) {
                true => (source, Symptom::Serving { is_cut }),
                false => (reader, Symptom::Fetching { is_cut, source }),
            };
            let gravity = |symptom: &Symptom| (symptom.is_cut(), matches!(symptom, Symptom::Serving { .. }));
            let gravest = waits.entry(end).or_insert(symptom);
            *gravest = std::cmp::max_by_key(*gravest, symptom, gravity);
        }
        waits
    }

    /// Says how the worker holds up work, if it does, and its [`lag`].
    fn diagnose(&self, id: WorkerId, wait: Option<Symptom>, a_slot_is_idle: bool) -> Option<(Symptom, f64)> {
        let (worker, standing, peers) = (&self.workers[&id], &self.stragglers.standings[&id], self.stragglers.peers);
        let is_stuck = self.stall_ms(id) >= self.config.stall_ms();
        if self.is_quiet(id) {
            let symptom = if is_stuck { Symptom::Stuck } else { Symptom::Quiet };
            let has_work = !(worker.attempts.is_empty() && worker.outputs.is_empty());
            return (has_work && !self.config.wait_out_silence).then_some((symptom, 1.0));
        }
        if standing.heartbeat.silence_ms > HEARTBEAT_MS * 3 / 2 {
            return Some((Symptom::Deaf, 1.0));
        }
        if is_stuck && (wait.is_some() || worker.computing() > 0) {
            return Some((Symptom::Stuck, 1.0));
        }
        let (heartbeat, latest) = (&standing.heartbeat, Rates::of(&standing.heartbeat));
        let transfer = wait.map(|symptom| match symptom.is_cut() {
            // Cuts often heal, and a reader learns of that only at its next retry, so they get twice as long.
            true => (symptom, 0.5),
            false => (symptom, lag(latest.transfer_bytes_per_ms, peers.transfer_bytes_per_ms)),
        });
        let was_computing = worker.computing() > 0 && heartbeat.computing_ms * 2 > heartbeat.elapsed_ms;
        let compute = Some((Symptom::Computing, lag(latest.cpu_share, peers.cpu_share)))
            .filter(|&(_, lag)| lag > 0.0 && was_computing && (a_slot_is_idle || self.is_on_probation(id)));
        transfer.filter(|&(_, lag)| lag > 0.0).or(compute).or(transfer)
    }
}

/// Verdicts.
impl Scheduler {
    pub(crate) fn is_on_probation(&self, id: WorkerId) -> bool {
        self.stragglers.standings.get(&id).is_some_and(|it| it.offences > 0 && it.probation_ms > 0)
    }

    fn is_last(&self, id: WorkerId) -> bool {
        self.rotation().all(|worker| worker == id)
    }

    fn apply_verdict(&mut self, id: WorkerId, symptom: Symptom) {
        let &mut Standing { delay_ms, offences, .. } = self.stragglers.standing_mut(id);
        let exclusion = self.workers[&id].exclusion.as_ref();
        let is_on_probation = self.is_on_probation(id);
        let patience_ms = if is_on_probation { PATIENCE_ON_PROBATION_MS } else { PATIENCE_MS };
        if delay_ms < patience_ms || exclusion.is_some_and(|it| it.is_bypassed) || self.is_last(id) {
            return;
        }
        let is_bypassed = match symptom {
            Symptom::Stuck => true,
            Symptom::Quiet | Symptom::Serving { .. } if is_on_probation => true,
            // A link that holds up orders also holds up heartbeats, so this is no mere stall.
            Symptom::Quiet => exclusion.is_some_and(|it| it.symptom == Symptom::Deaf),
            Symptom::Serving { .. } => delay_ms >= self.config.stall_ms().min(patience_ms + self.time_to_redo_ms(id)),
            _ => false,
        };
        if exclusion.is_none() {
            self.stragglers.standing_mut(id).offences = MOST_OFFENCES.min(offences + 1);
        } else if !is_bypassed {
            return;
        }
        self.exclude(id, symptom, is_bypassed);
    }

    fn exclude(&mut self, id: WorkerId, symptom: Symptom, is_bypassed: bool) {
        let offences = self.stragglers.standings[&id].offences;
        assert!(offences > 0 && !self.is_last(id), "an exclusion is for an offence, and leaves a worker to go on");
        let consequence = if is_bypassed { "what it holds is redone where needed" } else { "it gets no new work" };
        let detail = format!("{}, so {consequence}", self.describe(id, symptom));
        if !is_bypassed {
            // Only what it is charged from now on is weighed against redoing its outputs.
            self.stragglers.standing_mut(id).delay_ms = PATIENCE_MS;
        }
        let until = self.now + (FIRST_EXCLUSION_MS << (offences - 1));
        self.worker_mut(id).exclusion = Some(Exclusion { until, symptom, detail, is_bypassed });
        // The verdict may have hardened on the same evidence, which is news too.
        self.worker_mut(id).announced.take_if(|evidence| *evidence != Evidence::Silent);
        self.update_health(id);
        self.release_home(id);
        self.withdraw_unstarted(id);
        if symptom == Symptom::Computing {
            self.attempts_on(id).into_iter().for_each(|attempt| self.speculate(attempt));
        }
        if is_bypassed {
            let blamed_for_it = |it: &Exclusion| matches!(it.symptom, Symptom::Fetching { source, .. } if source == id);
            for reader in self.workers_that(|it| it.exclusion.as_ref().is_some_and(blamed_for_it)) {
                self.stragglers.standing_mut(reader).offences -= 1;
                self.readmit(reader);
            }
        }
    }

    /// About how long the others would take to make the worker's needed outputs again.
    pub(crate) fn time_to_redo_ms(&self, id: WorkerId) -> Millis {
        let slots: u32 = self.rotation().map(|worker| self.workers[&worker].slots).sum();
        let needed = self.workers[&id].outputs.iter().filter(|&&task| self.stage(task).needs(task.index));
        let (longest, total) =
            needed.map(|&task| self.redo_ms(task)).fold((0, 0), |(max, sum), ms| (ms.max(max), sum + ms));
        longest.max(total / Millis::from(slots.max(1)))
    }

    fn check_exclusions(&mut self) {
        let nobody_is_left = self.is_waiting_for_workers();
        for id in self.workers_that(|worker| worker.exclusion.is_some()) {
            let Exclusion { until, symptom, .. } = *self.workers[&id].exclusion.as_ref().expect("it was chosen so");
            let was_one_stall = symptom == Symptom::Stuck && self.stragglers.standings[&id].offences == 1;
            if nobody_is_left || ((self.now >= until || was_one_stall) && self.stall_ms(id) == 0) {
                self.readmit(id);
            }
        }
    }

    fn readmit(&mut self, id: WorkerId) {
        self.worker_mut(id).exclusion.take().expect("only an excluded worker is readmitted");
        self.stragglers.begin_probation(id);
        self.update_health(id);
    }

    fn describe(&self, id: WorkerId, symptom: Symptom) -> String {
        let (standing, peers) = (&self.stragglers.standings[&id], self.stragglers.peers);
        let (latest, seconds) = (Rates::of(&standing.heartbeat), |ms: Millis| format!("{:.1} s", ms as f64 / 1e3));
        let (delay, stall) = (seconds(standing.delay_ms), seconds(self.stall_ms(id)));
        let [own, usual] = [latest, peers].map(|rates| rates.transfer_bytes_per_ms / 1e3);
        let pace = format!("moving {own:.1} MB/s where its peers move {usual:.1}");
        match symptom {
            Symptom::Quiet => format!("it has paused, after causing {delay} of delay"),
            Symptom::Stuck if self.is_quiet(id) => format!("it has said nothing for {stall}"),
            Symptom::Stuck => format!("its disk or one of its slots has made no progress for {stall}"),
            Symptom::Serving { is_cut: true } => "fetches from it keep failing".into(),
            Symptom::Fetching { is_cut: true, .. } => "its fetches keep failing".into(),
            Symptom::Serving { .. } => format!("it kept its readers waiting for {delay}, {pace}"),
            Symptom::Fetching { .. } => format!("it waited {delay} for its input, {pace}"),
            Symptom::Computing => {
                let [own, usual] = [standing.rates, peers].map(|rates| rates.cpu_share * 100.0);
                format!("its tasks fell {delay} behind, with {own:.0}% of a core where its peers have {usual:.0}%")
            }
            Symptom::Deaf => format!("its orders were held up on their way for {delay}"),
        }
    }
}
