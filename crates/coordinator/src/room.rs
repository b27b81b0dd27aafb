//! Rations the disk of `--state` among queries' rows, so that they never take the room that the job log needs.
//!
//! A query may take no more than it leaves, apart from the log's reserve. So one that is too large fails by itself, and
//! one that succeeds leaves room for those after it.

use std::collections::HashMap;
use std::path::PathBuf;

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
}

impl Room {
    pub fn new(folder: Option<PathBuf>, is_throwaway: bool) -> Self {
        Self { folder, is_throwaway, taken: Mutex::default() }
    }

    /// Counts rows that are about to be written, or says why the job must fail.
    pub async fn take(&self, job: JobId, bytes: u64) -> Result<(), String> {
        let Some(folder) = self.folder.clone() else { return Ok(()) };
        let Ok(Ok(disk)) = tokio::task::spawn_blocking(move || rustix::fs::statvfs(&folder)).await else {
            return Ok(());
        };
        let (size, free) = (disk.f_blocks.saturating_mul(disk.f_frsize), disk.f_bavail.saturating_mul(disk.f_frsize));
        let left = free.saturating_sub((size / 8).min(MAX_RESERVE_BYTES) + bytes);
        let taken = *self.taken.lock().entry(job).and_modify(|taken| *taken += bytes).or_insert(bytes);
        // A file system that only pretends to be a disk may give no size.
        if size == 0 || taken <= left || self.is_throwaway && bytes < free {
            return Ok(());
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
