//! The threads that compute. There is one for each slot, and it lives as long as the worker.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reweave_operators::STACK_BYTES;
use tokio::sync::oneshot;

use crate::priority_semaphore::{Permit, PrioritySemaphore};

/// Most aborted work stops well within this time, and moving the tasks that wait for its slot would only delay them.
const TIME_TO_STOP: Duration = Duration::from_millis(250);

type Work = Box<dyn FnOnce() + Send>;

pub struct Slots {
    semaphore: PrioritySemaphore,
    /// Two attempts that each had some of the slots that they need would wait for each other.
    gathering: tokio::sync::Mutex<()>,
    threads: mpsc::Sender<Work>,
    /// The permits of work that nobody waits for any more, and since when.
    abandoned: Mutex<Vec<(Weak<[Permit]>, Instant)>>,
}

/// Notes work as abandoned if its caller stops waiting while it still has its slots.
struct Caller<'a> {
    slots: &'a Slots,
    permits: Weak<[Permit]>,
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        let mut abandoned = self.slots.abandoned.lock();
        abandoned.push((self.permits.clone(), Instant::now()));
        abandoned.retain(|(permits, _)| permits.strong_count() > 0);
    }
}

impl Slots {
    pub fn start(count: u32) -> io::Result<Self> {
        let (threads, queue) = mpsc::channel::<Work>();
        let queue = Arc::new(Mutex::new(queue));
        for number in 0..count {
            let queue = queue.clone();
            std::thread::Builder::new().name(format!("slot-{number}")).stack_size(STACK_BYTES).spawn(move || {
                for work in std::iter::from_fn(|| queue.lock().recv().ok()) {
                    // The panic has been printed, and the caller learns of it by getting no result.
                    let _ = std::panic::catch_unwind(AssertUnwindSafe(work));
                }
            })?;
        }
        let semaphore = PrioritySemaphore::new(count as usize);
        Ok(Self { semaphore, gathering: Default::default(), threads, abandoned: Mutex::default() })
    }

    /// How many slots are taken by work that was aborted and has not stopped.
    pub fn abandoned(&self) -> u32 {
        let abandoned = self.abandoned.lock();
        let overdue = abandoned.iter().filter(|(_, since)| since.elapsed() > TIME_TO_STOP);
        overdue.filter_map(|(permits, _)| permits.upgrade()).map(|permits| permits.len() as u32).sum()
    }

    /// Waits for `count` slots, for one attempt that needs the memory of them all. The lowest rank gets the next. They
    /// stay taken until `work` returns, even if the caller stops waiting. `None` means that it panicked.
    pub async fn run<T: Send + 'static>(
        &self,
        rank: u64,
        count: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let alone = if count > 1 { Some(self.gathering.lock().await) } else { None };
        let mut permits = Vec::new();
        for _ in 0..count {
            permits.push(self.semaphore.acquire(rank).await);
        }
        drop(alone);
        let permits: Arc<[Permit]> = permits.into();
        let _caller = Caller { slots: self, permits: Arc::downgrade(&permits) };
        let (sender, result) = oneshot::channel();
        let work = move || {
            let _permits = permits;
            let _ = sender.send(work());
        };
        self.threads.send(Box::new(work)).ok()?;
        result.await.ok()
    }
}
