//! Limits the planner processes that explain, describe or list, since the queue of jobs does not count those.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const TURNS: usize = 64;
const TURNS_PER_QUEUE: usize = 8;

/// Each user has one queue for EXPLAINs, and one for what drivers ask before each query. Where all share one name, slow
/// EXPLAINs thus still hold up no driver.
pub struct Turns {
    all: Semaphore,
    queues: Mutex<HashMap<(String, bool), Arc<Semaphore>>>,
}

impl Turns {
    pub fn new() -> Self {
        Self { all: Semaphore::new(TURNS), queues: Mutex::default() }
    }

    /// The turn lasts until the result is dropped.
    pub async fn take(&self, user: &str, is_explain: bool) -> impl Send {
        let new_queue = || Arc::new(Semaphore::new(TURNS_PER_QUEUE));
        let queue = self.queues.lock().entry((user.to_owned(), is_explain)).or_insert_with(new_queue).clone();
        (queue.acquire_owned().await, self.all.acquire().await)
    }
}
