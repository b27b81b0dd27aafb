//! A semaphore that admits the lowest rank first, so that work which blocks a job overtakes work that does not.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Clone)]
pub struct PrioritySemaphore(Arc<Mutex<Queue>>);

struct Queue {
    free: usize,
    arrivals: u64,
    /// The waiters, in the order of their rank and then of their arrival.
    waiting: BTreeMap<(u64, u64), oneshot::Sender<Permit>>,
}

/// When a permit is dropped, it passes to the first waiter.
pub struct Permit(Option<PrioritySemaphore>);

impl PrioritySemaphore {
    pub fn new(permits: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue { free: permits, arrivals: 0, waiting: BTreeMap::new() })))
    }

    /// Waits for a permit. It is safe to cancel.
    pub async fn acquire(&self, rank: u64) -> Permit {
        let (sender, permit) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            if queue.free > 0 {
                queue.free -= 1;
                return Permit(Some(self.clone()));
            }
            queue.arrivals += 1;
            let place = (rank, queue.arrivals);
            queue.waiting.insert(place, sender);
        }
        permit.await.expect("a waiter leaves the queue only with a permit")
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let Some(semaphore) = self.0.take() else { return };
        loop {
            let mut queue = semaphore.0.lock();
            let Some((_, waiter)) = queue.waiting.pop_first() else {
                queue.free += 1;
                return;
            };
            drop(queue);
            match waiter.send(Permit(Some(semaphore.clone()))) {
                Ok(()) => return,
                // That waiter has given up. The permit is emptied, or dropping it would recurse once for each such
                // waiter.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}
