//! The threads that compute. There is one for each slot, and it lives as long as the worker.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use reweave_operators::STACK_BYTES;
use tokio::sync::oneshot;

use crate::priority_semaphore::PrioritySemaphore;

type Work = Box<dyn FnOnce() + Send>;

pub struct Slots {
    semaphore: PrioritySemaphore,
    /// Two attempts that each had some of the slots that they need would wait for each other.
    gathering: tokio::sync::Mutex<()>,
    threads: mpsc::Sender<Work>,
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
        Ok(Self { semaphore: PrioritySemaphore::new(count as usize), gathering: Default::default(), threads })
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
        let (sender, result) = oneshot::channel();
        let work = move || {
            let _permits = permits;
            let _ = sender.send(work());
        };
        self.threads.send(Box::new(work)).ok()?;
        result.await.ok()
    }
}
