//! Limits the planner processes that prepare, explain, describe or list, so that a burst of requests does not start hundreds.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const TURNS: usize = 64;
const PREVIEWS_PER_QUEUE: usize = 8;

/// Each user has one queue for EXPLAINs, and one for what drivers ask before each query. Where all share one name, slow
/// EXPLAINs thus still hold up no driver.
///
/// A turn may last for hours, as when a mount hangs. So each queue has one of its own, besides those that all share.
pub struct Turns {
    shared: Arc<Semaphore>,
    per_queue: usize,
    queues: Mutex<HashMap<(String, bool), Queue>>,
}

#[derive(Clone)]
struct Queue {
    places: Arc<Semaphore>,
    own_turn: Arc<Semaphore>,
}

impl Turns {
    pub fn for_previews() -> Self {
        Self { per_queue: PREVIEWS_PER_QUEUE, ..Self::for_jobs() }
    }

    pub fn for_jobs() -> Self {
        Self { shared: Arc::new(Semaphore::new(TURNS)), per_queue: TURNS, queues: Mutex::default() }
    }

    /// The turn lasts until the result is dropped.
    pub async fn take(&self, user: &str, is_explain: bool) -> impl Send + use<> {
        let new_queue = || Queue { places: Semaphore::new(self.per_queue).into(), own_turn: Semaphore::new(1).into() };
        let queue = self.queues.lock().entry((user.to_owned(), is_explain)).or_insert_with(new_queue).clone();
        let place = queue.places.acquire_owned().await;
        tokio::select! {
            biased;
            turn = queue.own_turn.acquire_owned() => (place, turn),
            turn = self.shared.clone().acquire_owned() => (place, turn),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn users_who_hold_every_shared_turn_keep_no_other_user_waiting() {
    let (turns, mut held) = (Turns::for_previews(), Vec::new());
    let take = async |user: &str| tokio::time::timeout(std::time::Duration::from_secs(1), turns.take(user, true)).await;
    for user in 0..20 {
        let before = held.len();
        while let Ok(turn) = take(&user.to_string()).await {
            held.push(turn);
        }
        assert!((1..=PREVIEWS_PER_QUEUE).contains(&(held.len() - before)));
    }
    assert_eq!(held.len(), TURNS + 20);
}
