//! Keeps track of where a stage's outputs are, and of what each reading worker has been told about that.
//!
//! A worker gets the whole table before its first reader of that stage, and after that only changes. Changes gather
//! until the next tick, unless they are what readers wait for. Each list is built once and shared by all its messages.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::vocabulary::{Place, STORE, WorkerId};

/// Each entry is a producer and the place from which to fetch its output.
type Entries = Arc<[(u32, Option<Place>)]>;

/// A snapshot is sent along with corrections, until they reach one entry in this many. Then it is built anew.
const ENTRIES_PER_CORRECTION: usize = 32;
/// While only prefetches follow a table, its changes gather until there is one for this many subscribers. Otherwise
/// the number of messages would be tasks times workers.
const SUBSCRIBERS_PER_CHANGE: usize = 4;

#[derive(Default)]
pub(crate) struct LocationTable {
    locations: Vec<Option<Place>>,
    subscribers: BTreeSet<WorkerId>,
    /// The producers whose location has changed since the subscribers were last told.
    unpublished: BTreeSet<u32>,
    /// The whole table as it was when some worker subscribed.
    snapshot: Option<Entries>,
    /// The producers for which the snapshot is out of date. After a takeover each returning worker changes the table
    /// and then needs it, so a new snapshot for each would cost tasks times workers.
    corrections: BTreeSet<u32>,
}

impl LocationTable {
    pub fn new(producers: usize) -> Self {
        LocationTable { locations: vec![None; producers], ..Self::default() }
    }

    /// The worker that readers are sent to, if it is one.
    pub fn get(&self, producer: u32) -> Option<WorkerId> {
        self.locations[producer as usize].map(Place::holder).filter(|&holder| holder != STORE)
    }

    pub fn set(&mut self, producer: u32, location: Option<Place>) {
        if std::mem::replace(&mut self.locations[producer as usize], location) == location {
            return;
        }
        if self.snapshot.is_some() {
            self.corrections.insert(producer);
            if self.corrections.len() * ENTRIES_PER_CORRECTION > self.locations.len() {
                (self.snapshot, self.corrections) = (None, BTreeSet::new());
            }
        }
        if !self.subscribers.is_empty() {
            self.unpublished.insert(producer);
        }
    }

    /// Has the subscribers told of the producer's location again, although it has not changed.
    pub fn repeat(&mut self, producer: u32) {
        self.unpublished.insert(producer);
    }

    /// Returns the lists that the worker must be sent, which are none if it has subscribed before.
    pub fn subscribe(&mut self, worker: WorkerId) -> Vec<Entries> {
        if !self.subscribers.insert(worker) {
            return Vec::new();
        }
        let snapshot = self.snapshot.get_or_insert_with(|| (0..).zip(self.locations.iter().copied()).collect()).clone();
        [Some(snapshot), self.entries(&self.corrections)].into_iter().flatten().collect()
    }

    pub fn unsubscribe(&mut self, worker: WorkerId) {
        self.subscribers.remove(&worker);
    }

    pub fn has_full_batch(&self) -> bool {
        self.unpublished.len() * SUBSCRIBERS_PER_CHANGE >= self.subscribers.len()
    }

    /// Returns each subscriber with the changes that it has not yet been sent.
    pub fn poll_changes(&mut self) -> Vec<(WorkerId, Entries)> {
        let Some(changes) = self.entries(&self.unpublished) else { return Vec::new() };
        self.unpublished.clear();
        self.subscribers.iter().map(|&worker| (worker, changes.clone())).collect()
    }

    fn entries(&self, producers: &BTreeSet<u32>) -> Option<Entries> {
        (!producers.is_empty())
            .then(|| producers.iter().map(|&producer| (producer, self.locations[producer as usize])).collect())
    }
}
