//! Finds the workers that *limp*: they are heard only in spells, and their transfers stay overdue even then.
//!
//! On a bad link heartbeats and orders queue behind the data. That looks like one pause after another, each of which would
//! be excused. But a pause explains overdue fetches only if they get on once it is over.

use std::collections::BTreeMap;

use crate::config::MOST_OVERDUE_SOURCES;
use crate::health::QUIET_MS;
use crate::speed::Rates;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::Worker;

/// Each worker at which fetches are overdue, with what has been seen since none last was.
#[derive(Default)]
pub(crate) struct Limps(BTreeMap<WorkerId, Limp>);

#[derive(Default)]
struct Limp {
    peers: Peers,
    /// How often its messages or its orders have been held up, and whether they are now.
    spells: usize,
    is_faltering: bool,
    /// The time that the fetches have lost, and the part of it in which the worker was heard again after a spell.
    lost_ms: Millis,
    heard_ms: Millis,
}

/// The other ends of a worker's overdue fetches.
#[derive(Default)]
struct Peers {
    count: usize,
    /// Whether one of them reads from it, and has nothing else to do.
    has_idle_reader: bool,
}

impl Limps {
    pub fn handle_check(&mut self, state: &State, usual: Rates, elapsed_ms: f64) {
        let mut before = std::mem::take(&mut self.0);
        for (id, peers) in overdue_ends(state) {
            let Some(worker) = state.workers.get(&id) else { continue };
            let old = before.remove(&id).unwrap_or_default();
            let is_heard = worker.stall_ms(state.now) == 0;
            let is_faltering = worker.is_quiet(state.now) || worker.vitals.hears_no_orders();
            let lag = if is_heard { usual.transfer_lag(&worker.vitals.heartbeat) } else { 1.0 };
            let lost_ms = (elapsed_ms * lag) as i64;
            // One pause beside one slow reader may be chance.
            let is_telling = old.spells > 0 && old.spells + peers.count > 2;
            let limp = Limp {
                peers,
                spells: old.spells + usize::from(is_faltering && !old.is_faltering),
                is_faltering,
                lost_ms: old.lost_ms.saturating_add_signed(lost_ms),
                heard_ms: old.heard_ms.saturating_add_signed(if is_heard && is_telling { lost_ms } else { 0 }),
            };
            self.0.insert(id, limp);
        }
    }

    pub fn has(&self, id: WorkerId) -> bool {
        self.0.get(&id).is_some_and(|it| it.heard_ms >= QUIET_MS)
    }

    pub fn all(&self) -> Vec<WorkerId> {
        self.0.keys().copied().filter(|&id| self.has(id)).collect()
    }

    /// For how long its readers have waited, once one of them has nothing else to do.
    pub fn awaited_ms(&self, id: WorkerId) -> Millis {
        self.0.get(&id).filter(|it| it.peers.has_idle_reader).map_or(0, |it| it.lost_ms)
    }
}

fn overdue_ends(state: &State) -> BTreeMap<WorkerId, Peers> {
    let mut ends = BTreeMap::<WorkerId, Peers>::new();
    for (&id, reader) in &state.workers {
        let sources = &reader.vitals.heartbeat.overdue_sources;
        let is_credible = reader.exclusion.is_none() && !reader.is_quiet(state.now);
        for &source in sources.iter().filter(|&&source| is_credible && source != id) {
            let peers = ends.entry(source).or_default();
            peers.count += 1;
            // A blocked attempt counts, since each spell of the source's silence blocks its readers.
            peers.has_idle_reader |= reader.has_idle_slot() && reader.attempts.values().any(|it| !it.has_started());
        }
    }
    // A reader is such an end too, if it waits for many sources that serve all others.
    let own_waits = |(&id, reader): (&WorkerId, &Worker)| {
        let sources = reader.vitals.heartbeat.overdue_sources.iter();
        let count = sources.filter(|source| ends.get(source).is_none_or(|peers| peers.count == 1)).count();
        (count >= MOST_OVERDUE_SOURCES / 2).then_some((id, count))
    };
    for (id, count) in state.workers.iter().filter_map(own_waits).collect::<Vec<_>>() {
        ends.entry(id).or_default().count += count;
    }
    ends
}
