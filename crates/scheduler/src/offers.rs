//! Keeps the workers that have room for another attempt in order, from the best.
//!
//! A worker has room for its slots, and for as many attempts again, which are *queued ahead*: they fetch their input
//! while the others compute. Every figure here follows the workers that change, so none takes a pass over all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::express::Lane;
use crate::need::BLOCKED_PER_SLOT;
use crate::state::State;
use crate::vocabulary::WorkerId;

/// The `level` of a worker that has an attempt for each slot, and the capacity of one usual slot.
const FULL: u32 = 1 << 10;

/// Room on a worker. The least is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Offer {
    /// Its load for each slot, in parts of [`FULL`]. A late worker has the highest that leaves room.
    level: u32,
    /// Blocked attempts are no load yet, but they will all want the slot at the same moment.
    attempts_per_slot: u32,
    /// The last tasks of a stage, and the reruns after a loss, are placed while many workers are idle, and everything
    /// waits for them.
    speed: Reverse<u32>,
    last_launch: u64,
    pub worker: WorkerId,
}

/// An order of offers in which equally loaded workers take turns, however fast they are.
pub(crate) type Turn = (u32, u64, WorkerId);

impl Offer {
    pub fn is_free_slot(&self) -> bool {
        self.level < FULL
    }

    /// Whether one of its slots has not even a blocked attempt.
    pub fn is_unclaimed(&self) -> bool {
        self.attempts_per_slot == 0
    }

    pub fn turn(&self) -> Turn {
        (self.level, self.last_launch, self.worker)
    }
}

#[derive(Default)]
pub(crate) struct Offers {
    pub all: BTreeSet<Offer>,
    /// The offers of the workers that would also take an attempt which lacks an input.
    pub for_blocked: BTreeSet<Offer>,
    /// The workers at which an attempt waits to start.
    pub backlogged: BTreeSet<WorkerId>,
    /// How many of the offers are of a free slot.
    pub idle_workers: usize,
    capacity: u64,
    standings: BTreeMap<WorkerId, Standing>,
    /// For each worker, the number of the launch that last went to it.
    last_launches: BTreeMap<WorkerId, u64>,
}

/// What one schedulable or late worker adds to the figures above.
#[derive(Clone, Copy, Default, PartialEq)]
struct Standing {
    offer: Option<Offer>,
    is_backlogged: bool,
    capacity: u64,
}

impl Offers {
    pub fn of(&self, worker: WorkerId) -> Option<Offer> {
        self.standings.get(&worker)?.offer
    }

    /// How many slots of the usual speed the schedulable workers are worth.
    pub fn capacity(&self) -> f64 {
        self.capacity as f64 / f64::from(FULL)
    }

    pub fn last_launch(&self, worker: WorkerId) -> u64 {
        self.last_launches.get(&worker).copied().unwrap_or(0)
    }

    pub fn handle_launch(&mut self, worker: WorkerId, launch: u64) {
        self.last_launches.insert(worker, launch);
    }

    /// Looks at the worker again, and returns whether that has changed anything here.
    pub fn update(&mut self, state: &State, lane: &Lane, id: WorkerId) -> bool {
        if !state.workers.contains_key(&id) {
            self.last_launches.remove(&id);
        }
        let new = self.standing(state, lane, id);
        let old = match new {
            Some(new) => self.standings.insert(id, new),
            None => self.standings.remove(&id),
        };
        if old == new {
            return false;
        }
        let (old, new) = (old.unwrap_or_default(), new.unwrap_or_default());
        if let Some(offer) = old.offer {
            self.all.remove(&offer);
            self.for_blocked.remove(&offer);
            self.idle_workers -= usize::from(offer.is_free_slot());
        }
        if let Some(offer) = new.offer {
            self.all.insert(offer);
            self.for_blocked.extend((offer.attempts_per_slot < BLOCKED_PER_SLOT).then_some(offer));
            self.idle_workers += usize::from(offer.is_free_slot());
        }
        self.backlogged.remove(&id);
        self.backlogged.extend(new.is_backlogged.then_some(id));
        self.capacity = self.capacity - old.capacity + new.capacity;
        true
    }

    fn standing(&self, state: &State, lane: &Lane, id: WorkerId) -> Option<Standing> {
        let (worker, is_late) = (state.workers.get(&id)?, state.is_late(id));
        let is_backlogged = worker.next_to_start().is_some();
        if !worker.is_schedulable() {
            return is_late.then_some(Standing { is_backlogged, ..Standing::default() });
        }
        let level = worker.load() * FULL / worker.slots.count;
        let offer = Offer {
            level: if is_late { level.max(2 * FULL - 1) } else { level },
            attempts_per_slot: worker.attempts.len() as u32 / worker.slots.count,
            speed: Reverse(worker.speed.class()),
            last_launch: self.last_launch(id),
            worker: id,
        };
        let has_suspect = || worker.attempts.values().any(|it| !it.is_blocked && state.task(it.id.task).is_suspect());
        // A very slow worker would begin a queued task when the others are about to finish, and hold them all up.
        let limit = if worker.speed.is_very_slow() { FULL } else { 2 * FULL };
        Some(Standing {
            offer: (level < limit && !has_suspect() && lane.leaves_room_on(state, id)).then_some(offer),
            is_backlogged,
            capacity: (worker.capacity() * f64::from(FULL)).round() as u64,
        })
    }
}
