//! Keeps the workers that have room for another attempt in order of their load.
//!
//! A worker has room for its slots, and for as many attempts again, which are *queued ahead*: they fetch their input
//! while the others compute.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::express::Lane;
use crate::state::State;
use crate::vocabulary::WorkerId;

/// The `level` of a worker that has an attempt for each slot.
const FULL: u32 = 1 << 10;

/// Room on a worker. Equally loaded workers take turns, so that a retry lands somewhere else.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    /// Its load for each slot, in parts of [`FULL`].
    level: u32,
    last_launch: u64,
    pub worker: WorkerId,
}

impl Offer {
    pub fn is_free_slot(&self) -> bool {
        self.level < FULL
    }
}

#[derive(Default)]
pub(crate) struct Offers {
    in_order: BTreeSet<Offer>,
    by_worker: BTreeMap<WorkerId, Offer>,
    /// For each worker, the number of the launch that last went to it.
    last_launches: BTreeMap<WorkerId, u64>,
    /// The workers whose slots are all busy while further attempts wait there.
    backlogged: BTreeSet<WorkerId>,
}

impl Offers {
    /// From the least loaded worker.
    pub fn iter(&self) -> impl Iterator<Item = Offer> {
        self.in_order.iter().copied()
    }

    pub fn backlogged(&self) -> &BTreeSet<WorkerId> {
        &self.backlogged
    }

    pub fn last_launch(&self, worker: WorkerId) -> u64 {
        self.last_launches.get(&worker).copied().unwrap_or(0)
    }

    pub fn handle_launch(&mut self, worker: WorkerId, launch: u64) {
        self.last_launches.insert(worker, launch);
    }

    /// Looks again at each worker that has changed.
    pub fn update(&mut self, state: &mut State, lane: &Lane) {
        while let Some(id) = state.stale_workers.pop_first() {
            if let Some(old) = self.by_worker.remove(&id) {
                self.in_order.remove(&old);
            }
            self.backlogged.remove(&id);
            if !state.workers.contains_key(&id) {
                self.last_launches.remove(&id);
            }
            let Some(worker) = state.workers.get(&id).filter(|worker| worker.is_schedulable()) else { continue };
            let has_suspect = worker.attempts.values().any(|it| !it.is_blocked && state.task(it.id.task).is_suspect());
            let level = worker.load() * FULL / worker.slots.count;
            // A very slow worker would begin a queued task when the others are about to finish, and hold them all up.
            let limit = if worker.speed.is_very_slow() { FULL } else { 2 * FULL };
            if !has_suspect && level < limit && lane.leaves_room_on(state, id) {
                let offer = Offer { level, last_launch: self.last_launch(id), worker: id };
                self.in_order.insert(offer);
                self.by_worker.insert(id, offer);
            }
            if !worker.has_idle_slot() && worker.next_to_start().is_some() {
                self.backlogged.insert(id);
            }
        }
    }
}

/// The fastest of the workers that are as little loaded as the first. The last tasks of a stage, and the reruns after a
/// loss, are placed while many workers are idle, and everything waits for them.
pub(crate) fn fastest(state: &State, offers: impl Iterator<Item = Offer>) -> Option<WorkerId> {
    let mut offers = offers.peekable();
    let least = offers.peek()?.level;
    offers.take_while(|offer| offer.level == least).map(|offer| offer.worker).min_by_key(|id| {
        // Blocked attempts are no load yet, but they will all want the slot at the same moment.
        let worker = &state.workers[id];
        (worker.attempts.len() as u32 / worker.slots.count, Reverse(worker.speed.class()))
    })
}
