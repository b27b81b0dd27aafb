//! Rations the disk of `--state` among queries' rows, so that they never take the room that the job log needs.
//!
//! A query may take no more than it leaves, apart from the log's reserve. So one that is too large fails by itself, and
//! one that succeeds leaves room for those after it.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytesize::ByteSize;
use parking_lot::Mutex;
use reweave_scheduler::JobId;

/// The log's reserve is an eighth of the disk, up to this.
const MAX_RESERVE_BYTES: u64 = 1 << 30;

pub struct Room {
    /// A bucket has no folder, and no end to its room.
    folder: Option<PathBuf>,
    /// The cluster serves one client and keeps its log in memory, so nothing need be left.
    is_throwaway: bool,
    /// What each live job has stored through this process.
    taken: Mutex<HashMap<JobId, u64>>,
    /// What all jobs have been allowed and not yet written, which the disk does not show.
    promised: Arc<AtomicU64>,
}

/// Room that is kept for some rows until this is dropped.
pub struct Promise(Arc<AtomicU64>, u64);

impl Drop for Promise {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Room {
    pub fn new(folder: Option<PathBuf>, is_throwaway: bool) -> Self {
        Self { folder, is_throwaway, taken: Mutex::default(), promised: Arc::default() }
    }

    /// Counts rows that are about to be written, or says why the job must fail.
    pub async fn take(&self, job: JobId, bytes: u64) -> Result<Promise, String> {
        let (others, promise) = (self.promised.fetch_add(bytes, Relaxed), Promise(self.promised.clone(), bytes));
        let Some(folder) = self.folder.clone() else { return Ok(promise) };
        let Ok(Ok(disk)) = tokio::task::spawn_blocking(move || rustix::fs::statvfs(&folder)).await else {
            return Ok(promise);
        };
        let (size, free) = (disk.f_blocks.saturating_mul(disk.f_frsize), disk.f_bavail.saturating_mul(disk.f_frsize));
        let left = free.saturating_sub((size / 8).min(MAX_RESERVE_BYTES) + bytes);
        let taken = *self.taken.lock().entry(job).and_modify(|taken| *taken += bytes).or_insert(bytes);
        // A file system that only pretends to be a disk may give no size.
        if size == 0 || taken.max(others) <= left || self.is_throwaway && bytes < free {
            return Ok(promise);
        }
        let (taken, free) = (ByteSize(taken), ByteSize(free));
        let place = if self.is_throwaway { "--dir" } else { "the coordinator's --state, which others need too" };
        Err(format!(
            "the query's rows do not fit in {place}: they have reached {taken}, and {free} is left. Add a LIMIT, or \
             COPY the rows to a table"
        ))
    }

    pub fn forget(&self, job: JobId) {
        self.taken.lock().remove(&job);
    }
}

#[tokio::test]
async fn queries_that_write_at_once_are_not_all_given_the_same_room() {
    let room = Room::new(Some(std::env::temp_dir()), false);
    let disk = rustix::fs::statvfs(std::env::temp_dir()).unwrap();
    let mut answers = Vec::new();
    for job in 0..100 {
        answers.push(room.take(job, disk.f_bavail * disk.f_frsize / 10).await.ok());
    }
    assert!(answers[0].is_some() && answers[99].is_none());
    drop(answers);
    assert!(room.take(100, 1).await.is_ok());
}
