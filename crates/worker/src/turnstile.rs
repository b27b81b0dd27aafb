//! A semaphore that admits the lowest rank first, so that work which blocks a job overtakes work that does not.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

#[derive(Clone)]
pub struct Turnstile(Arc<Mutex<Queue>>);

struct Queue {
    free: usize,
    arrivals: u64,
    /// By rank, then by arrival.
    waiting: BTreeMap<(u64, u64), oneshot::Sender<Turn>>,
}

/// Passes to the next in line when dropped.
pub struct Turn(Option<Turnstile>);

impl Turnstile {
    pub fn new(turns: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue { free: turns, arrivals: 0, waiting: BTreeMap::new() })))
    }

    /// Safe to cancel.
    pub async fn enter(&self, rank: u64) -> Turn {
        let (sender, turn) = oneshot::channel();
        {
            let mut queue = self.0.lock();
            if queue.free > 0 {
                queue.free -= 1;
                return Turn(Some(self.clone()));
            }
            queue.arrivals += 1;
            let place = (rank, queue.arrivals);
            queue.waiting.insert(place, sender);
        }
        turn.await.expect("a waiter leaves the queue only with a turn")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let Some(turnstile) = self.0.take() else { return };
        loop {
            let mut queue = turnstile.0.lock();
            let Some((_, waiter)) = queue.waiting.pop_first() else {
                queue.free += 1;
                return;
            };
            drop(queue);
            match waiter.send(Turn(Some(turnstile.clone()))) {
                Ok(()) => return,
                // That waiter has given up. Emptying the turn keeps a long line of them from recursing.
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }
}
