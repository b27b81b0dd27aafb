//! Lets one job at a time replay a heavy log, in a process that replays the logs of many jobs.
//!
//! One replay is bounded, but many side by side would add up. Light ones never wait.
//!
//! The library reads on a thread of its own. One that waited there would keep that thread, its memory and its place in the
//! queue, even after its job had given it up. So a reading that proves heavy is broken off, waits, and begins again.
//!
//! A turn lasts only as long as a sound store would need, so that a table whose store is slow or hangs does not keep all others
//! waiting. A replay that has lost its turn keeps what it has read, but must ask again before it reads more.
//!
//! Only one job of each table stands in the queue for its first turn, so that many jobs of one table do not hold up another's.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use url::Url;

use super::Log;
use crate::{Error, Result};

/// A replay is heavy once it has counted this much, which is some ten thousand files.
const LIGHT_BYTES: u64 = 16 << 20;
/// A file that is heavy to decode counts as this much.
pub(super) const HEAVY_DECODING_BYTES: u64 = 128 << 20;
const SHORTEST_TURN: Duration = Duration::from_secs(20);
/// A turn is a second longer for each so much that its replay has counted.
const BYTES_PER_SECOND: u64 = 4 << 20;
const LONGEST_TURN: Duration = Duration::from_secs(300);

/// Whose turn it is or last was, and since when.
static TURN: std::sync::Mutex<Option<(Weak<Replay>, Instant)>> = std::sync::Mutex::new(None);
static QUEUE: Mutex<()> = Mutex::const_new(());
static QUEUES_OF_TABLES: std::sync::Mutex<BTreeMap<Url, Arc<Mutex<()>>>> = std::sync::Mutex::new(BTreeMap::new());

/// Shared by all that one job has read of a log. If it has the turn, that ends when the last of those is dropped.
#[derive(Debug, Default)]
pub struct Replay {
    bytes: AtomicU64,
    has_had_turn: AtomicBool,
    /// A replay reads several files at once, and must stand in the queue only once, or it would wait behind itself.
    asking: Mutex<()>,
}

impl Log {
    /// Runs `read`, and runs it again in the job's turn if it proves heavy. Every reading of a guarded log must pass here.
    pub(super) async fn in_turn<F: Future>(&self, read: impl Fn() -> F) -> F::Output {
        if let Some(replay) = self.replay.as_ref().filter(|it| !it.has_had_turn.load(Relaxed)) {
            // The library passes over some errors, so an answer does not show that it has read all that it wanted.
            let outcome = read().await;
            if replay.bytes.load(Relaxed) <= LIGHT_BYTES {
                return outcome;
            }
            drop(outcome);
            replay.take_turn(queue_of(&self.location)).await;
        }
        read().await
    }
}

impl Replay {
    /// Counts memory that is about to be taken. Returns whether it had to get its turn back for that.
    pub(super) async fn add(self: &Arc<Self>, bytes: u64) -> Result<bool> {
        if self.bytes.fetch_add(bytes, Relaxed) + bytes <= LIGHT_BYTES || self.has_turn() {
            return Ok(false);
        }
        if !self.has_had_turn.load(Relaxed) {
            return Err(Error::Transient("its log is too heavy to be read out of turn".into()));
        }
        self.take_turn(Arc::default()).await;
        Ok(true)
    }

    fn has_turn(self: &Arc<Self>) -> bool {
        holder().is_some_and(|(holder, _)| Arc::ptr_eq(&holder, self))
    }

    fn turn_length(&self) -> Duration {
        LONGEST_TURN.min(SHORTEST_TURN + Duration::from_secs(self.bytes.load(Relaxed) / BYTES_PER_SECOND))
    }

    async fn take_turn(self: &Arc<Self>, queue_of_table: Arc<Mutex<()>>) {
        let _asking = self.asking.lock().await;
        if self.has_turn() {
            return;
        }
        let _first_of_table = queue_of_table.lock().await;
        let _first = QUEUE.lock().await;
        while holder().is_some_and(|(holder, since)| since.elapsed() < holder.turn_length()) {
            sleep(Duration::from_millis(20)).await;
        }
        self.has_had_turn.store(true, Relaxed);
        *TURN.lock().expect("nobody panics with this lock") = Some((Arc::downgrade(self), Instant::now()));
    }
}

fn queue_of(table: &Url) -> Arc<Mutex<()>> {
    let mut queues = QUEUES_OF_TABLES.lock().expect("nobody panics with this lock");
    queues.retain(|_, queue| Arc::strong_count(queue) > 1);
    queues.entry(table.clone()).or_default().clone()
}

fn holder() -> Option<(Arc<Replay>, Instant)> {
    let (holder, since) = TURN.lock().expect("nobody panics with this lock").clone()?;
    Some((holder.upgrade()?, since))
}

#[tokio::test(start_paused = true)]
async fn a_heavy_replay_waits_for_another_but_not_for_ever() {
    let open = || Log {
        location: "memory:///".parse().unwrap(),
        store: Arc::new(object_store::memory::InMemory::new()),
        root: Default::default(),
        replay: Some(Arc::default()),
    };
    let read = async |log: &Log, bytes| log.in_turn(|| log.replay.as_ref().unwrap().add(bytes)).await.unwrap();
    let ([first, second, third, light], began) = ([(); 4].map(|()| open()), Instant::now());
    read(&first, LIGHT_BYTES + 1).await;
    assert!(!read(&first, 1).await && !read(&light, LIGHT_BYTES).await);
    drop(first);
    read(&second, 2 << 30).await;
    assert_eq!(began.elapsed(), Duration::ZERO);
    // The library's thread is not made to wait.
    assert!(light.replay.as_ref().unwrap().add(1).await.is_err());
    read(&third, LIGHT_BYTES + 1).await;
    assert!(began.elapsed() >= LONGEST_TURN);

    // One that has lost its turn grows no more until it has another, and one that has read little soon makes way.
    let began = Instant::now();
    assert_eq!(tokio::join!(read(&second, 1), read(&second, 1)), (true, true));
    assert!((SHORTEST_TURN..2 * SHORTEST_TURN).contains(&began.elapsed()));

    // A checkpoint that is searched without the library is read in turn too.
    let (log, part) = (open(), object_store::path::Path::from("checkpoint.json"));
    let file = "{}".to_owned() + &" ".repeat(LIGHT_BYTES as usize);
    object_store::ObjectStoreExt::put(&log.store, &part, file.into()).await.unwrap();
    assert!(!log.has_transaction_in(&[part], "job").await.unwrap());
}
