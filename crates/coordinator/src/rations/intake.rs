//! Bounds the bodies of requests, and the rows and events of answers, that the coordinator holds at once.
//! Each is bounded alone, but a crowd would add up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use reweave_protocol::api::{Problem, ProblemKind};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// How much of queries' rows may be on their way to `--state`. It is also the size of the largest part.
const ROWS_BYTES: usize = 256 << 20;
/// A worker gives up a try after a minute, so most of that must be left when its turn comes.
const ROWS_WAIT: Duration = Duration::from_secs(15);
/// A worker that has frozen in the middle of a part must not keep its turn.
const ROWS_SILENCE: Duration = Duration::from_secs(5);
/// How much one user may have sent in requests that are not yet answered, as when they wait for a planner process.
const USER_BYTES: usize = 64 << 20;
/// How much of queries' rows may wait for one user to read them. A client asks for four parts at a time.
const UNREAD_BYTES: usize = 4 * ROWS_BYTES;
/// How much of jobs' events may wait for one user to read them.
const EVENTS_BYTES: usize = 64 << 20;

pub struct Intake {
    rows: Arc<Semaphore>,
    users: Mutex<HashMap<String, Arc<Semaphore>>>,
    readers: Mutex<HashMap<String, Arc<Semaphore>>>,
    event_readers: Mutex<HashMap<String, Arc<Semaphore>>>,
}

/// Room in memory, which is given back when this is dropped.
pub type Held = Arc<Mutex<Option<OwnedSemaphorePermit>>>;

impl Intake {
    pub fn new() -> Self {
        Self {
            rows: Arc::new(Semaphore::new(ROWS_BYTES)),
            users: Mutex::default(),
            readers: Mutex::default(),
            event_readers: Mutex::default(),
        }
    }

    /// The budget for the rows that are on their way to this user.
    pub fn unread_rows(&self, user: &str) -> Arc<Semaphore> {
        self.readers.lock().entry(user.to_owned()).or_insert_with(|| Arc::new(Semaphore::new(UNREAD_BYTES))).clone()
    }

    /// Room for events that are on their way to this user. Those that are larger than the whole budget take all of it.
    pub fn hold_events(&self, user: &str, bytes: usize) -> Result<OwnedSemaphorePermit, Problem> {
        let new_budget = || Arc::new(Semaphore::new(EVENTS_BYTES));
        let budget = self.event_readers.lock().entry(user.to_owned()).or_insert_with(new_budget).clone();
        let reason = "too many events are on their way to you: read or close your other downloads";
        let room = budget.try_acquire_many_owned(bytes.min(EVENTS_BYTES) as u32);
        room.map_err(|_| Problem::new(ProblemKind::Unavailable, reason))
    }

    /// Reads a part of a query's rows once there is room. Every slot of the cluster may be sending one, and together they
    /// are faster than `--state`.
    pub async fn read_rows(&self, body: Body) -> Result<(Bytes, OwnedSemaphorePermit), Problem> {
        let size = body.size_hint().exact().filter(|&size| size <= ROWS_BYTES as u64);
        let size = size.ok_or_else(|| Problem::new(ProblemKind::BadRequest, "the rows are too large"))?;
        let again = || Problem::new(ProblemKind::Unavailable, "send the rows again");
        let room = timeout(ROWS_WAIT, self.rows.clone().acquire_many_owned(size as u32)).await;
        let room = room.map_err(|_| again())?.expect("the semaphore is never closed");
        let (mut chunks, mut rows) = (body.into_data_stream(), Vec::with_capacity(size as usize));
        while let Some(chunk) = timeout(ROWS_SILENCE, chunks.next()).await.map_err(|_| again())? {
            rows.extend_from_slice(&chunk.map_err(|_| again())?);
        }
        Ok((rows.into(), room))
    }

    /// A body that fails once the user's unanswered requests are too large together. Keep the second value until the
    /// request is answered.
    pub fn count(&self, user: &str, body: Body) -> (Body, Held) {
        let new_budget = || Arc::new(Semaphore::new(USER_BYTES));
        let (budget, held) =
            (self.users.lock().entry(user.to_owned()).or_insert_with(new_budget).clone(), Held::default());
        let counted = held.clone();
        let count = move |chunk: Result<Bytes, axum::Error>| {
            let chunk = chunk?;
            let too_many = |_| axum::Error::new("too many of your requests are waiting: try again later");
            let more = budget.clone().try_acquire_many_owned(chunk.len() as u32).map_err(too_many)?;
            match &mut *counted.lock() {
                Some(held) => held.merge(more),
                none => *none = Some(more),
            }
            Ok::<_, axum::Error>(chunk)
        };
        (Body::from_stream(body.into_data_stream().map(count)), held)
    }
}
