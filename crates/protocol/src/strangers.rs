//! The connections to a port that have not yet shown a token. They are bounded in number and in time.
//!
//! When they are too many, the oldest is closed and not the newest, so that a crowd cannot keep the door shut.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// A whole cluster may connect at once, so even in a crowd each connection has this long to show its token.
const SHORTEST_STAY: Duration = Duration::from_millis(250);
const LONGEST_STAY: Duration = Duration::from_secs(30);

/// When a connection came, and a number that tells it from others of that instant.
type Arrival = (Instant, u64);

#[derive(Clone, Default)]
pub struct Strangers(watch::Sender<BTreeMap<Arrival, CancellationToken>>);

/// One connection's place among the [`Strangers`], which it leaves when this is dropped.
pub struct Stranger {
    all: Strangers,
    arrival: Arrival,
    pushed_out: CancellationToken,
}

impl Strangers {
    /// Adds a connection, once there are fewer than `limit` others.
    pub async fn enter(&self, limit: usize) -> Stranger {
        let oldest_if_full = || {
            let all = self.0.borrow();
            all.keys().next().copied().filter(|_| all.len() >= limit)
        };
        while let Some(oldest) = oldest_if_full() {
            let mut all = self.0.subscribe();
            if timeout_at(oldest.0 + SHORTEST_STAY, all.wait_for(|all| all.len() < limit)).await.is_err() {
                self.0.send_modify(|all| all.remove(&oldest).into_iter().for_each(|oldest| oldest.cancel()));
            }
        }
        let (arrival, pushed_out) = ((Instant::now(), rand::random()), CancellationToken::new());
        self.0.send_modify(|all| drop(all.insert(arrival, pushed_out.clone())));
        Stranger { all: self.clone(), arrival, pushed_out }
    }
}

impl Stranger {
    /// The connection has shown a token, so it may stay.
    pub fn recognize(&self) {
        self.all.0.send_if_modified(|all| all.remove(&self.arrival).is_some());
    }

    /// Returns when the connection must be closed, which is never once it has been recognized.
    pub async fn must_leave(&self) {
        let is_overdue = timeout_at(self.arrival.0 + LONGEST_STAY, self.pushed_out.cancelled()).await.is_err();
        if is_overdue && !self.all.0.borrow().contains_key(&self.arrival) {
            self.pushed_out.cancelled().await
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.recognize();
    }
}
