//! Says which readers are kept waiting by which sources, and which end of each such wait is at fault.
//!
//! Both ends of a bad link tell the same story. So the blame goes to the one that has lately had trouble with more of
//! its peers. One reader's word is not enough against a source, so then it is the reader, whose tasks can move without
//! anything being redone. If the next reader waits too, the source has had trouble with two.

use std::collections::{BTreeMap, BTreeSet};

use crate::account::Symptom;
use crate::api::Record;
use crate::config::MOST_OVERDUE_SOURCES;
use crate::health::QUIET_MS;
use crate::speed::Rates;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Reachability, Worker};
use crate::{estimates, fallback, ledger, retries};

/// For how long trouble with a peer is remembered.
const MEMORY_MS: Millis = 30_000;
/// A link that keeps failing and healing is shown to users only this often.
const REPORT_EVERY_MS: Millis = 600_000;
/// Nor are they shown a source that answers a retry within this time, since that was only busy.
const RETRY_MS: Millis = 250;

#[derive(Default)]
pub(crate) struct Waits {
    /// For each (reader, source) whose fetches have failed since the source last answered that reader: since when.
    cuts: BTreeMap<(WorkerId, WorkerId), Millis>,
    /// The cuts that are too young to be recorded, with their readers' retries.
    young: BTreeMap<(WorkerId, WorkerId), u32>,
    /// When a cut was last recorded for each (reader, source).
    reported: BTreeMap<(WorkerId, WorkerId), Millis>,
    /// For each worker, the peers that it has waited for or has kept waiting, and when that last was.
    troubles: BTreeMap<WorkerId, BTreeMap<WorkerId, Millis>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub reader: WorkerId,
    pub source: WorkerId,
    pub is_cut: bool,
}

/// What speaks against one end of a wait, from the weightiest reason.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Blame {
    /// A stall explains any wait, and so does a link on which even its orders are held up.
    is_stalled: bool,
    /// The last worker that gets on cannot make way, and the fallback worker need not.
    can_make_way: bool,
    /// A slow link shows with few peers while its worker has little to move.
    has_proved_slow: bool,
    /// One counts as none, since trouble with one peer may as well be that peer's fault.
    troubled_peers: usize,
}

/// After an absence, fetches that are backing off need time to find out that it is over.
fn is_steady(state: &State, id: WorkerId) -> bool {
    state.now >= state.workers[&id].liveness.steady_since + QUIET_MS
}

fn is_in_use(state: &State, id: WorkerId) -> bool {
    state.workers.get(&id).is_some_and(|it| it.liveness.reachability != Reachability::Unreachable)
}

/// The excluded workers that are overdue for an idle reader, in a job of which no other worker computes anything.
pub(crate) fn excluded_sources_of_standstills(state: &State) -> BTreeSet<WorkerId> {
    let symptom =
        |(&id, it): (&WorkerId, &Worker)| Some((id, it.exclusion.as_ref().filter(|it| !it.is_bypassed)?.symptom));
    let excluded: BTreeMap<WorkerId, Symptom> = state.workers.iter().filter_map(symptom).collect();
    if excluded.is_empty() {
        return BTreeSet::new();
    }
    let others = || state.workers.iter().filter(|(_, it)| it.exclusion.is_none() && !it.is_quiet(state.now));
    let attempts = others().flat_map(|(_, it)| it.attempts.values());
    let moving: BTreeSet<JobId> = attempts.filter(|it| state.gets_on(it)).map(|it| it.id.task.job).collect();
    let stands_still = |it: &Attempt| !(it.has_started() || it.is_ready || moving.contains(&it.id.task.job));
    let readers = others().filter(|(_, it)| it.has_idle_slot() && it.attempts.values().any(stands_still));
    let waits =
        readers.flat_map(|(&id, it)| it.vitals.heartbeat.overdue_sources.iter().map(move |&source| (id, source)));
    // A worker that was only asked to make way for this very reader may well be the sound end of their link.
    let counts = |&(reader, source): &(WorkerId, WorkerId)| {
        excluded.get(&source).is_some_and(|&it| !matches!(it, Symptom::Fetching { source, .. } if source == reader))
    };
    waits.filter(counts).map(|(_, source)| source).collect()
}

/// The sources that keep several readers waiting although they move bytes at the usual rate. Neither end of such a wait is sick.
fn busy_sources(state: &State, waits: &[Wait], peers: Rates) -> BTreeSet<WorkerId> {
    let talks = |it: &&Worker| !waits.is_empty() && it.exclusion.is_none() && !it.is_quiet(state.now);
    let named = state.workers.values().filter(talks).flat_map(|it| &it.vitals.heartbeat.overdue_sources);
    let is_busy =
        |id: &WorkerId| state.workers.get(id).is_some_and(|it| peers.transfer_lag(&it.vitals.heartbeat) <= 0.0);
    let mut seen = BTreeSet::new();
    named.copied().filter(|&source| !seen.insert(source)).filter(is_busy).collect()
}

impl Waits {
    pub fn handle_heartbeat(&mut self, state: &mut State, reader: WorkerId, heartbeat: &Heartbeat) {
        self.record_lasting_cuts(state, reader);
        // An excluded worker goes on prefetching, and would make all its sources look troubled.
        let is_credible = state.workers[&reader].exclusion.is_none();
        let is_peer = |source: &&WorkerId| is_credible && **source != reader && state.workers.contains_key(source);
        for &source in heartbeat.overdue_sources.iter().filter(is_peer) {
            self.troubles.entry(reader).or_default().insert(source, state.now);
            self.troubles.entry(source).or_default().insert(reader, state.now);
        }
    }

    pub fn handle_cut(&mut self, state: &State, reader: WorkerId, source: WorkerId, retries: u32) {
        // The cut is kept even if the source is lost, since that may come back, and the reader will not say it again.
        self.cuts.insert((reader, source), state.now);
        self.young.insert((reader, source), retries);
    }

    fn record_lasting_cuts(&mut self, state: &mut State, worker: WorkerId) {
        let (cuts, now) = (&self.cuts, state.now);
        let is_settled = |pair: &_, _: &mut u32| cuts.get(pair).is_none_or(|since| now >= since + RETRY_MS);
        for (pair @ (_, source), retries) in self.young.extract_if((worker, 0)..=(worker, WorkerId::MAX), is_settled) {
            let is_news = self.reported.get(&pair).is_none_or(|last| now >= last + REPORT_EVERY_MS);
            if is_news && cuts.contains_key(&pair) && state.workers.contains_key(&source) {
                self.reported.insert(pair, now);
                ledger::record(state, Record::SourceReported { worker, source, retries });
            }
        }
    }

    pub fn is_cut(&self, reader: WorkerId, source: WorkerId) -> bool {
        self.cuts.contains_key(&(reader, source))
    }

    /// Returns whether there was such a cut.
    pub fn heal(&mut self, reader: WorkerId, source: WorkerId) -> bool {
        self.cuts.remove(&(reader, source)).is_some()
    }

    /// The reader will report again the cuts that still hold.
    pub fn forget_connection(&mut self, reader: WorkerId) {
        self.young.retain(|&(other, _), _| other != reader);
        for pairs in [&mut self.cuts, &mut self.reported] {
            pairs.extract_if((reader, 0)..=(reader, WorkerId::MAX), |_, _| true).for_each(drop);
        }
    }

    /// Trouble with a worker that is absent, stalled or hears no orders says nothing about its peers.
    pub fn forget_trouble_with(&mut self, id: WorkerId) {
        for peer in self.troubles.remove(&id).unwrap_or_default().into_keys() {
            self.troubles.entry(peer).and_modify(|peers| _ = peers.remove(&id));
        }
    }

    pub fn has_trouble_with_several(&self, id: WorkerId) -> bool {
        self.troubles.get(&id).is_some_and(|peers| peers.len() > 1)
    }

    /// The waits that hold up a job. A prefetch that is behind while its worker computes is none.
    pub fn current(&self, state: &State) -> Vec<Wait> {
        let is_there = |id: WorkerId| is_steady(state, id) && state.workers[&id].stall_ms(state.now) == 0;
        let is_fetching = |it: &Attempt| {
            !(it.has_started() || it.is_blocked || it.is_ready || state.shape(it.id.task).dependencies.is_empty())
        };
        let (mut waits, fallback) = (Vec::new(), fallback::worker(state));
        // What a quiet worker last said may be long out of date.
        let complains = |it: &Worker| !it.vitals.heartbeat.overdue_sources.is_empty() && !it.is_quiet(state.now);
        for (&reader, worker) in state.workers.iter().filter(|(_, it)| complains(it)) {
            let sources = self.awaited_sources(state, reader);
            let all = sources.iter().map(|&source| Wait { reader, source, is_cut: self.is_cut(reader, source) });
            // A cut holds up a job even while other jobs keep the slots busy, and may hide behind a source that stalls.
            let lacks_input = is_in_use(state, reader) && is_there(reader) && worker.attempts.values().any(is_fetching);
            let cuts: Vec<Wait> = all.clone().filter(|it| it.is_cut && lacks_input && is_there(it.source)).collect();
            if cuts.is_empty() && worker.has_idle_slot() && worker.next_to_start().is_some() && is_steady(state, reader)
            {
                waits.extend(all.take(1).filter(|it| is_steady(state, it.source) || fallback == Some(reader)));
            }
            waits.extend(cuts);
        }
        waits
    }

    /// A heartbeat names only the oldest few. If those have all been given up on, they must not hide the reader's other cuts.
    fn awaited_sources(&self, state: &State, reader: WorkerId) -> Vec<WorkerId> {
        let named = &state.workers[&reader].vitals.heartbeat.overdue_sources;
        let mut sources: Vec<WorkerId> = named.iter().copied().filter(|&it| is_in_use(state, it)).collect();
        if sources.is_empty() && named.len() == MOST_OVERDUE_SOURCES {
            let cuts = self.cuts.range((reader, 0)..=(reader, WorkerId::MAX));
            sources.extend(cuts.map(|(&(_, source), _)| source).filter(|&it| is_in_use(state, it)));
        }
        sources
    }

    /// Blames one end of each wait, and returns the gravest symptom of each worker that is blamed.
    pub fn attribute(&mut self, state: &State, waits: &[Wait], peers: Rates) -> BTreeMap<WorkerId, Symptom> {
        let busy = busy_sources(state, waits, peers);
        let ends: BTreeSet<WorkerId> = waits.iter().flat_map(|wait| [wait.reader, wait.source]).collect();
        let blame = |id: WorkerId| {
            let peers = self.troubles.entry(id).or_default();
            peers.retain(|_, last| state.now < *last + MEMORY_MS);
            let blame = Blame {
                is_stalled: state.workers[&id].stall_ms(state.now) > crate::HEARTBEAT_MS
                    || state.workers[&id].vitals.hears_no_orders(),
                can_make_way: !state.is_last(id) && fallback::worker(state) != Some(id),
                troubled_peers: peers.len().max(1),
                has_proved_slow: state.workers[&id].speed.has_proved_slow_to_transfer(),
            };
            (id, blame)
        };
        let blames: BTreeMap<WorkerId, Blame> = ends.into_iter().map(blame).collect();
        let mut symptoms = BTreeMap::new();
        for &wait @ Wait { reader, source, is_cut } in waits {
            let against_source = &blames[&source];
            // Not even the fallback worker's word counts against a source that is merely as slow as its own link.
            let is_own_link = !is_cut
                && blames[&reader].has_proved_slow
                && !(against_source.has_proved_slow || against_source.is_stalled)
                && fallback::worker(state) == Some(reader);
            let is_source = source == reader
                || (!is_cut && busy.contains(&source))
                || (*against_source > blames[&reader] && !is_own_link)
                || (against_source.can_make_way && self.clears_reader(state, wait, against_source));
            let (end, symptom) = match is_source {
                true => (source, Symptom::Serving { is_cut }),
                false => (reader, Symptom::Fetching { is_cut, source }),
            };
            let gravest = symptoms.entry(end).or_insert(symptom);
            *gravest =
                std::cmp::max_by_key(*gravest, symptom, |it| (it.is_cut(), matches!(it, Symptom::Serving { .. })));
        }
        symptoms
    }

    /// Whether it would be no cure to move the reader's task. Counting peers would blame each reader in turn, when a
    /// whole rack is cut off and only one task reads from it.
    fn clears_reader(&self, state: &State, Wait { reader, is_cut, .. }: Wait, source: &Blame) -> bool {
        let Some(task) = state.workers[&reader].next_to_start().map(|it| it.id.task) else { return false };
        let reaches_most = || {
            let cuts = self.cuts.range((reader, 0)..=(reader, WorkerId::MAX));
            let mut cuts = cuts.filter(|((_, source), _)| state.workers.contains_key(source));
            // A reader that reaches nobody takes some time to find that out.
            cuts.clone().count() * 2 + 1 < estimates::sources(state, task)
                && cuts.all(|(_, &since)| state.now >= since + QUIET_MS)
        };
        (is_cut && source.troubled_peers > 1 && reaches_most()) || retries::has_been_everywhere(state, task)
    }
}
