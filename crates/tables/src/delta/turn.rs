//! Lets one job at a time replay a heavy log, in a process that replays the logs of many jobs.
//!
//! One replay is bounded, but many side by side would add up. Light ones never wait.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::{Mutex, OnceCell};
use tokio::time::{Instant, sleep};

/// A replay is heavy once it has counted this much, which is some ten thousand files.
const LIGHT_BYTES: u64 = 16 << 20;
/// A turn ends after this time, so that a table whose mount hangs does not keep all others waiting.
const LONGEST_TURN: Duration = Duration::from_secs(300);

/// Whose turn it is or last was, and since when. The lock is the queue of those who wait.
static TURN: Mutex<Option<(Weak<Replay>, Instant)>> = Mutex::const_new(None);

/// Shared by all that one job has read of a log. If it has the turn, that ends when the last of those is dropped.
#[derive(Debug, Default)]
pub(crate) struct Replay {
    bytes: AtomicU64,
    has_turn: OnceCell<()>,
}

impl Replay {
    /// Counts memory that is about to be taken. Returns whether it had to get the turn for that.
    pub async fn add(self: &Arc<Self>, bytes: u64) -> bool {
        let must_ask = self.bytes.fetch_add(bytes, Relaxed) + bytes > LIGHT_BYTES && !self.has_turn.initialized();
        if must_ask {
            self.take_turn().await;
        }
        must_ask
    }

    pub async fn take_turn(self: &Arc<Self>) {
        let take = async {
            let mut turn = TURN.lock().await;
            while turn
                .as_ref()
                .is_some_and(|(holder, since)| holder.strong_count() > 0 && since.elapsed() < LONGEST_TURN)
            {
                sleep(Duration::from_millis(20)).await;
            }
            *turn = Some((Arc::downgrade(self), Instant::now()));
        };
        self.has_turn.get_or_init(|| take).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_heavy_replay_waits_for_another_but_not_for_ever() {
    let ([first, second, third, light], began) = (<[Arc<Replay>; 4]>::default(), Instant::now());
    assert!(first.add(LIGHT_BYTES + 1).await && !first.add(1).await && !light.add(LIGHT_BYTES).await);
    drop(first);
    second.take_turn().await;
    assert_eq!(began.elapsed(), Duration::ZERO);
    third.take_turn().await;
    assert!(began.elapsed() >= LONGEST_TURN);
}
