//! Questions to a table that may take longer than a client waits for one answer. Each goes on between the client's requests.

use std::collections::HashMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use reweave_protocol::api::{Problem, ProblemKind};
use reweave_tables::Verdict;
use tokio::time::{Instant, timeout};

use crate::submission::failed;

/// An answer that came between two requests is kept for the second, but not until it may be stale.
const ANSWER_LASTS: Duration = Duration::from_secs(5);
/// A lookup that hangs must not keep one of its user's planner processes for ever.
const LONGEST_LOOKUP: Duration = Duration::from_secs(300);

/// A job's id and fingerprint, and the submission's nonce. A lookup that another client began may be older than a commit that
/// this one knows of.
type Key = (String, i64, u64);
/// A table, and what it has on record of a job.
type Answer = Result<Option<(String, Verdict)>, Problem>;
type Lookup = Shared<BoxFuture<'static, (Answer, Instant)>>;

#[derive(Default)]
pub struct Lookups(Mutex<HashMap<Key, Lookup>>);

impl Lookups {
    /// Runs `look`, unless an earlier one with this key has an answer to come, or one that nobody has had.
    pub async fn share(&self, key: Key, look: impl Future<Output = Answer> + Send + 'static) -> Answer {
        let lookup = {
            let mut lookups = self.0.lock();
            lookups.retain(|_, it| it.clone().now_or_never().is_none_or(|(_, at)| at.elapsed() < ANSWER_LASTS));
            let start = || {
                let running = tokio::spawn(async {
                    let gave_up = |_| Err(Problem::new(ProblemKind::Unavailable, "it does not answer"));
                    (timeout(LONGEST_LOOKUP, look).await.unwrap_or_else(gave_up), Instant::now())
                });
                running.map(|ended| ended.unwrap_or_else(|error| (Err(failed(error)), Instant::now()))).boxed().shared()
            };
            lookups.entry(key.clone()).or_insert_with(start).clone()
        };
        let (answer, _) = lookup.await;
        self.0.lock().remove(&key);
        answer
    }
}
