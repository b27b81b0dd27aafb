//! Tells when the link between two zones is at fault, and which side should make way.
//!
//! Judged one by one, the workers of both sides would be blamed in turn, and neither side would be left whole to finish
//! the job. So the waits across such a link are held against no worker. They add up for the link, and `stragglers` then
//! treats one zone as it would one sick worker.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::account::FADING_ONE_IN;
use crate::estimates::{redo_all_ms, wall_ms};
use crate::health::QUIET_MS;
use crate::speed::Rates;
use crate::state::State;
use crate::vocabulary::*;
use crate::waits::Wait;
use crate::worker::{Reachability, Worker};

#[derive(Default)]
pub(crate) struct Zones {
    /// For how long readers have waited for links between zones, less the progress that they made meanwhile.
    pub awaited_ms: Millis,
    /// The readers that have waited in that time, and the links that they waited for. Of three zones, only two may still
    /// be reading by the time of the verdict, and one bad link does not tell which of its ends is cut off.
    witnesses: BTreeSet<WorkerId>,
    links: BTreeSet<[String; 2]>,
    /// Until when a link explains the waits across it, since not all of them show at every moment.
    at_fault_until: Millis,
}

/// The zone that should make way.
pub(crate) struct Side {
    pub workers: Vec<WorkerId>,
    pub is_cut: bool,
}

fn zone(state: &State, id: WorkerId) -> &str {
    &state.workers[&id].zone
}

fn slots<'a>(workers: impl Iterator<Item = (WorkerId, &'a Worker)>) -> u64 {
    workers.map(|(_, worker)| u64::from(worker.slots.count)).sum()
}

fn members<'a>(state: &'a State, zone: &str) -> impl Iterator<Item = (WorkerId, &'a Worker)> {
    state.schedulable_workers().filter(move |(_, worker)| worker.zone == zone)
}

impl Zones {
    /// Takes out the waits that a link explains. Returns a side if jobs would now get on better without it.
    pub fn check(&mut self, state: &State, waits: &mut Vec<Wait>, peers: Rates, elapsed_ms: Millis) -> Option<Side> {
        let crosses = |wait: &Wait| zone(state, wait.reader) != zone(state, wait.source);
        let crossing: Vec<Wait> = waits.iter().copied().filter(crosses).collect();
        let lag = |wait: &Wait| match wait.is_cut {
            true => 1.0,
            false => peers.transfer_lag(&state.workers[&wait.reader].vitals.heartbeat),
        };
        let lag = crossing.iter().map(lag).sum::<f64>() / crossing.len().max(1) as f64;
        let is_cut = crossing.iter().filter(|wait| wait.is_cut).count() * 2 > crossing.len();
        let (links, readers) = bad_links(state, &crossing);
        self.links.extend(links.iter().map(|ends| ends.map(String::from)));
        let mut side = self.lesser_side(state, &links, is_cut).filter(|_| is_cut || (lag > 0.0 && readers.len() > 1));
        if side.is_some() {
            self.awaited_ms += if is_cut { elapsed_ms } else { (elapsed_ms as f64 * lag).ceil() as Millis };
            self.witnesses.extend(readers);
            // A lone reader may be cut off by itself, so it makes way first.
            match self.witnesses.len() {
                1 => side = None,
                _ => self.at_fault_until = state.now + QUIET_MS,
            }
        }
        if state.now < self.at_fault_until {
            waits.retain(|wait| !crosses(wait) || state.workers[&wait.source].stall_ms(state.now) > 0);
        } else {
            self.awaited_ms = self.awaited_ms.saturating_sub(elapsed_ms / FADING_ONE_IN);
            self.witnesses.retain(|_| self.awaited_ms > 0);
            self.links.retain(|_| self.awaited_ms > 0);
        }
        side
    }

    /// The zone with the most bad links, or else the smaller, or else the one whose outputs are sooner redone, if the other zones
    /// alone would have more slots at work.
    fn lesser_side(&self, state: &State, links: &BTreeSet<[&str; 2]>, is_cut: bool) -> Option<Side> {
        let lesser = links.iter().flatten().copied().max_by_key(|zone| {
            let ids: Vec<WorkerId> = members(state, zone).map(|(id, _)| id).collect();
            let redo_ms = wall_ms(&redo_all_ms(state, &ids), state.schedulable_slots());
            (
                self.links.iter().flatten().filter(|end| end == zone).count(),
                Reverse((slots(members(state, zone)), redo_ms)),
            )
        })?;
        let other_slots = slots(state.schedulable_workers().filter(|(_, it)| it.zone != lesser && !state.hangs(it)));
        // A cut holds up a job for ever, even while other jobs keep the slots busy.
        let busy_slots = if is_cut { 0 } else { state.workers.values().map(|it| u64::from(it.busy_slots())).sum() };
        let workers =
            state.workers_where(|it| it.zone == lesser && it.liveness.reachability != Reachability::Unreachable);
        (other_slots > busy_slots).then_some(Side { workers, is_cut })
    }
}

/// The pairs of zones in which most workers of one are overdue for readers in the other that wait for nobody nearer, and
/// those readers. A few sick workers do not look like that, and nor does a network that is slow everywhere.
fn bad_links<'a>(state: &'a State, crossing: &[Wait]) -> (BTreeSet<[&'a str; 2]>, BTreeSet<WorkerId>) {
    let mut overdue = BTreeMap::<[&str; 2], (BTreeSet<WorkerId>, BTreeSet<WorkerId>)>::new();
    let is_well = |id: &WorkerId| state.workers.get(id).is_some_and(|it| it.is_schedulable() && !state.hangs(it));
    for reader in crossing.iter().map(|wait| wait.reader).collect::<BTreeSet<_>>() {
        let sources = || state.workers[&reader].vitals.heartbeat.overdue_sources.iter().copied().filter(is_well);
        if sources().all(|source| zone(state, source) != zone(state, reader)) {
            for source in sources() {
                let (readers, sources) = overdue.entry([zone(state, reader), zone(state, source)]).or_default();
                readers.insert(reader);
                sources.insert(source);
            }
        }
    }
    overdue.retain(|[_, far], (_, sources)| sources.len() * 2 > members(state, far).count());
    let links = overdue.keys().map(|&[near, far]| [near.min(far), near.max(far)]).collect();
    (links, overdue.into_values().flat_map(|(readers, _)| readers).collect())
}
