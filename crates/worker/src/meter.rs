//! Measures how the worker's fetches and its disk are getting on, for its heartbeats.
//!
//! The worker draws no conclusions. Whether a wait is long or a rate is low depends on how its peers are doing, which
//! only the scheduler knows.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::event::Incarnation;

/// A call that has been under way for this long is overdue. It is the time between two heartbeats.
const OVERDUE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Meter {
    /// The shuffle bytes that were received or served since the last heartbeat.
    transferred_bytes: AtomicU64,
    /// The requests for segments that are under way, with their sources.
    pub fetches: Calls<Incarnation>,
    pub disk: Calls<()>,
}

impl Meter {
    pub fn count_transfer(&self, bytes: usize) {
        self.transferred_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
    }

    pub fn take_transferred_bytes(&self) -> u64 {
        self.transferred_bytes.swap(0, Ordering::Relaxed)
    }

    /// The sources that have an overdue request, from the one that has been waited for longest.
    pub fn overdue_sources(&self) -> Vec<Incarnation> {
        let (fetches, mut seen) = (self.fetches.0.lock(), HashSet::new());
        let overdue = fetches.under_way.values().take_while(|(began, _)| began.elapsed() >= OVERDUE);
        overdue.map(|&(_, source)| source).filter(|&source| seen.insert(source)).collect()
    }

    /// For how long a call to the disk has been waiting, without any slow call having ended. Quick calls prove nothing,
    /// since the page cache answers them even while the disk hangs.
    pub fn disk_stall(&self) -> Duration {
        let disk = self.disk.0.lock();
        let Some(&(oldest, ())) = disk.under_way.values().next() else { return Duration::ZERO };
        disk.last_overdue_end.map_or(oldest, |end| end.max(oldest)).elapsed()
    }
}

/// The calls of one kind that are under way.
#[derive(Clone, Default)]
pub struct Calls<Callee>(Arc<Mutex<CallTable<Callee>>>);

#[derive(Default)]
struct CallTable<Callee> {
    /// By serial number, and so the oldest first.
    under_way: BTreeMap<u64, (Instant, Callee)>,
    begun: u64,
    last_overdue_end: Option<Instant>,
}

/// The call counts as under way until this is dropped.
pub struct Call<Callee> {
    table: Arc<Mutex<CallTable<Callee>>>,
    number: u64,
}

impl<Callee> Calls<Callee> {
    pub fn begin(&self, callee: Callee) -> Call<Callee> {
        let mut table = self.0.lock();
        table.begun += 1;
        let number = table.begun;
        table.under_way.insert(number, (Instant::now(), callee));
        Call { table: self.0.clone(), number }
    }
}

impl<Callee> Drop for Call<Callee> {
    fn drop(&mut self) {
        let mut table = self.table.lock();
        let (began, _) = table.under_way.remove(&self.number).expect("only its own drop removes a call");
        if began.elapsed() >= OVERDUE {
            table.last_overdue_end = Some(Instant::now());
        }
    }
}
