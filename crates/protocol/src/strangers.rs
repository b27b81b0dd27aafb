//! The connections to a port that have not yet shown a token. They are bounded in number and in time.
//!
//! When they are too many, the oldest is closed and not the newest, so that a crowd cannot keep the door shut. A whole
//! cluster that connects at once is a crowd too, and a slow one on busy machines. So nobody is hurried until many
//! connections have *loitered*: they have taken up a place, and left without showing a token.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// Even in a crowd, each connection has this long to show its token.
const STAY_IN_A_CROWD: Duration = Duration::from_secs(5);
/// It has only this long once there have been [`LOITERERS`] within [`LOITERER_MEMORY`].
const SHORTEST_STAY: Duration = Duration::from_millis(250);
const LONGEST_STAY: Duration = Duration::from_secs(30);
const LOITERERS: usize = 32;
const LOITERER_MEMORY: Duration = Duration::from_secs(60);

/// When a connection came, and a number that tells it from others of that instant.
type Arrival = (Instant, u64);

#[derive(Clone, Default)]
pub struct Strangers(watch::Sender<Crowd>);

#[derive(Default)]
struct Crowd {
    present: BTreeMap<Arrival, CancellationToken>,
    /// When the latest loiterers left, newest first.
    loiterers: VecDeque<Instant>,
}

impl Crowd {
    fn stay(&self) -> Duration {
        let is_hostile = self.loiterers.get(LOITERERS - 1).is_some_and(|left| left.elapsed() < LOITERER_MEMORY);
        if is_hostile { SHORTEST_STAY } else { STAY_IN_A_CROWD }
    }

    /// Closes a connection, unless it has been recognized. Returns whether it did.
    fn send_away(&mut self, arrival: Arrival) -> bool {
        let Some(pushed_out) = self.present.remove(&arrival) else { return false };
        pushed_out.cancel();
        if arrival.0.elapsed() >= SHORTEST_STAY {
            self.loiterers.push_front(Instant::now());
            self.loiterers.truncate(LOITERERS);
        }
        true
    }
}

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
            let crowd = self.0.borrow();
            crowd.present.keys().next().filter(|_| crowd.present.len() >= limit).map(|&it| (it, crowd.stay()))
        };
        while let Some((oldest, stay)) = oldest_if_full() {
            let mut crowd = self.0.subscribe();
            if timeout_at(oldest.0 + stay, crowd.wait_for(|crowd| crowd.present.len() < limit)).await.is_err() {
                self.0.send_if_modified(|crowd| crowd.send_away(oldest));
            }
        }
        let (arrival, pushed_out) = ((Instant::now(), rand::random()), CancellationToken::new());
        self.0.send_modify(|crowd| drop(crowd.present.insert(arrival, pushed_out.clone())));
        Stranger { all: self.clone(), arrival, pushed_out }
    }
}

impl Stranger {
    /// The connection has shown a token, so it may stay.
    pub fn recognize(&self) {
        self.all.0.send_if_modified(|crowd| crowd.present.remove(&self.arrival).is_some());
    }

    /// Returns when the connection must be closed, which is never once it has been recognized.
    pub async fn must_leave(&self) {
        let is_overdue = timeout_at(self.arrival.0 + LONGEST_STAY, self.pushed_out.cancelled()).await.is_err();
        if is_overdue && !self.all.0.borrow().present.contains_key(&self.arrival) {
            self.pushed_out.cancelled().await
        }
    }
}

impl Drop for Stranger {
    fn drop(&mut self) {
        self.all.0.send_if_modified(|crowd| crowd.send_away(self.arrival));
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;
    use tokio::time::sleep;

    use super::*;

    /// Lets in so many connections, each of which shows a token or leaves after `delay`. Returns how many were closed.
    async fn serve(strangers: &Strangers, count: usize, delay: Duration, has_token: bool) -> usize {
        let mut connections = JoinSet::new();
        for _ in 0..count {
            let stranger = strangers.enter(192).await;
            connections.spawn(async move {
                let is_closed = tokio::time::timeout(delay, stranger.must_leave()).await.is_ok();
                if has_token && !is_closed {
                    stranger.recognize();
                }
                usize::from(is_closed)
            });
        }
        connections.join_all().await.into_iter().sum()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_cluster_is_let_in_whole_unless_others_have_just_loitered() {
        let (strangers, slow) = (Strangers::default(), Duration::from_secs(2));
        assert_eq!(serve(&strangers, 2000, slow, true).await, 0);
        serve(&strangers, 2000, slow, false).await;
        assert!(serve(&strangers, 2000, slow, true).await > 0);
        sleep(LOITERER_MEMORY).await;
        assert_eq!(serve(&strangers, 2000, slow, true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_backlog_of_loiterers_is_soon_gone_whether_or_not_they_leave_by_themselves() {
        for delay in [STAY_IN_A_CROWD.mul_f64(0.9), STAY_IN_A_CROWD.mul_f64(1.1)] {
            let began = Instant::now();
            serve(&Strangers::default(), 4096, delay, false).await;
            // The first and the last of them are not hurried.
            assert!(began.elapsed() < 2 * delay + SHORTEST_STAY * 4096 / 192, "{:?}", began.elapsed());
        }
    }
}
