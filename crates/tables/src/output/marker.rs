//! The marker: an empty, hidden file in the table's folder, which is there for as long as its job may commit.
//!
//! The table's log knows only of commits, and a job log can come back older than a cancel. So a coordinator makes the
//! marker before it logs the job's script, and removes it before anybody hears of the job's end. No try is made without it.
//!
//! Before its first try a coordinator writes a second file, the *try marker*, and then looks for the marker. One that wants
//! the job to fail removes the marker, and then looks for the try marker. At least one of them sees what the other did. So
//! a job that no try was begun for is aborted without a commit, and leaves nothing behind.
//!
//! A store that applies a failed write late can bring a removed marker back. So once its try marker is there, a coordinator also
//! confirms that it has not been replaced. Any successor then comes later, and sees the try marker.
//!
//! A job that makes a table first puts a *log marker* in the log's folder, and then looks for tables above and below. Any file in a
//! log's folder counts as a table there. So of two jobs that would make nested tables, at least one sees the other.
//!
//! The marker also decides between confirming a commit and [undoing](super::undo) it, and so each commit names its job's.

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, is_transient};

use super::Destination;
use super::commit::head;
use crate::delta::{LOG_FOLDER, Log};
use crate::{Error, Result};

const PREFIX: &str = ".reweave-";

/// A folder's inode, and its time of birth if that is kept. The inode alone proves nothing, since two volumes often give the
/// same one to their roots, or to their first folders.
pub(super) type FolderId = (u64, Option<Duration>);

pub(super) struct Marker<'a> {
    log: &'a Log,
    path: Path,
    try_path: Path,
    broken_path: Path,
    log_marker_path: Path,
}

impl Destination {
    /// Gives the job a marker, which [`Destination::put_marker`] must then make. A job whose coordinator keeps no state, and
    /// has only workers on its own machine, needs none until it commits.
    pub fn require_marker(&mut self) {
        self.marker = Some(new_name());
    }

    pub(super) fn marker<'a>(&self, log: &'a Log) -> Option<Marker<'a>> {
        Marker::named(log, self.marker.as_deref()?)
    }

    /// Returns the destination that the job is to keep, which knows the marker's folder.
    pub async fn put_marker(&self, stores: &Stores) -> Result<Destination> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(marker) = self.marker(&log) else { return Ok(self.clone()) };
        marker.put().await?;
        Ok(Destination { folder_id: identify_folder(&log).await, ..self.clone() })
    }

    /// Whether a new table's folder is the one that its marker was made in, or holds a table by now.
    pub(super) async fn has_own_folder(&self, log: &Log) -> bool {
        let Some(folder) = log.folder() else { return true };
        self.is_marked_folder(log).await || tokio::fs::metadata(folder.join(LOG_FOLDER)).await.is_ok()
    }

    /// Whether the table's folder is proved to be the one that the marker was made in.
    async fn is_marked_folder(&self, log: &Log) -> bool {
        matches!(self.folder_id, Some((_, Some(born))) if !born.is_zero())
            && identify_folder(log).await == self.folder_id
    }

    /// Call it once the job has ended.
    pub async fn remove_markers(&self, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(marker) = self.marker(&log) else { return Ok(()) };
        marker.remove().await?;
        delete(&log, &marker.try_path).await.map_err(|error| log.explain(error))?;
        if self.had_table() { Ok(()) } else { marker.remove_log_marker().await }
    }

    /// Removes the marker unless a try has begun. Returns whether it was there, and no try is under way or will be begun.
    pub async fn bar_tries(&self, stores: &Stores) -> Result<bool> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(marker) = self.marker(&log) else { return Ok(true) };
        Ok(marker.find().await?.is_some() && marker.bar_tries().await?)
    }

    /// An error counts as no.
    pub async fn has_marker(&self, stores: &Stores) -> bool {
        let Ok(log) = Log::open(&self.location, Access::Write, stores).await else { return false };
        let Some(marker) = self.marker(&log) else { return false };
        matches!(marker.find().await, Ok(Some(_)))
    }

    /// Whether the marker is gone for certain. Under an absent mount it only seems to be, and a folder without a table may be
    /// the bare mount point. So that counts only if it is the marker's folder, or if the job `was_there` itself.
    pub async fn is_barred(&self, was_there: bool, stores: &Stores) -> Result<bool> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(marker) = self.marker(&log) else { return Ok(true) };
        let was_there = was_there || self.is_marked_folder(&log).await;
        let needs_table = self.table_id.is_some() || !was_there;
        let sign = log.folder().map(|table| if needs_table { table.join(LOG_FOLDER) } else { table });
        let is_mounted = stores.runtime().spawn_blocking(move || sign.is_none_or(|sign| sign.is_dir()));
        Ok(is_mounted.await.unwrap_or(false) && marker.find().await?.is_none())
    }

    /// Whether the job has got further than a job log without its intent shows: it has begun to commit, or has ended. Nobody
    /// can tell while the table is missing, since under an absent mount the marker is missing too.
    pub async fn has_moved_on(&self, stores: &Stores) -> Result<Option<bool>> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(marker) = self.marker(&log) else { return Ok(Some(false)) };
        if marker.find().await?.is_some() {
            return marker.is_tried().await.map(Some);
        }
        let is_there =
            if self.table_id.is_some() { log.load(None).await?.is_some() } else { self.has_own_folder(&log).await };
        Ok(is_there.then_some(true))
    }

    /// Without the mount, a worker would write its files to a folder of its own, and report success.
    pub async fn check_mount(&self, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let Some(table) = log.folder() else { return Ok(()) };
        let sign = if self.table_id.is_some() { Some(LOG_FOLDER) } else { self.marker.as_deref() };
        let Some(sign) = sign.map(|name| table.join(name)) else { return Ok(()) };
        if stores.runtime().spawn_blocking(move || sign.exists()).await.unwrap_or(false) {
            return Ok(());
        }
        Err(Error::inaccessible(
            &self.location,
            "the table is not there; it was deleted, or this worker lacks its mount",
        ))
    }
}

impl<'a> Marker<'a> {
    /// The name may come from a table's log, and must not lead to any other file.
    pub fn named(log: &'a Log, name: &str) -> Option<Self> {
        let [path, try_path, broken_path] =
            ["", ".tried", ".broken"].map(|end| log.root.clone().join(format!("{name}{end}")));
        let log_marker_path = log.root.clone().join(LOG_FOLDER).join(name);
        name.starts_with(PREFIX).then_some(Marker { log, path, try_path, broken_path, log_marker_path })
    }

    pub async fn put(&self) -> Result<()> {
        self.log.store.put(&self.path, "".into()).await.map(drop).map_err(|error| self.log.explain(error))
    }

    pub async fn find(&self) -> Result<Option<ObjectMeta>> {
        Ok(head(self.log, &self.path).await?.filter(|found| found.size == 0))
    }

    async fn is_tried(&self) -> Result<bool> {
        Ok(head(self.log, &self.try_path).await?.is_some())
    }

    pub async fn put_log_marker(&self) -> Result<()> {
        self.log.store.put(&self.log_marker_path, "".into()).await.map(drop).map_err(|error| self.log.explain(error))
    }

    /// Call it only once the job's outcome is certain.
    pub async fn remove_log_marker(&self) -> Result<()> {
        delete(self.log, &self.log_marker_path).await.map_err(|error| self.log.explain(error))
    }

    /// Whether the job's commit may be tried.
    pub async fn begin_tries(&self, confirm_term: impl Future<Output = ()>) -> Result<bool> {
        self.log.store.put(&self.try_path, "".into()).await.map_err(|error| self.log.explain(error))?;
        confirm_term.await;
        Ok(self.find().await?.is_some())
    }

    /// Records that the job's commit lacks a file, unless it may have been confirmed. Returns whether it may be undone.
    pub async fn note_broken(&self) -> Result<bool> {
        if self.find().await?.is_none() {
            return Ok(false);
        }
        if !self.was_broken().await? {
            self.log.store.put(&self.broken_path, "".into()).await.map_err(|error| self.log.explain(error))?;
        }
        Ok(self.find().await?.is_some())
    }

    pub async fn was_broken(&self) -> Result<bool> {
        Ok(head(self.log, &self.broken_path).await?.is_some())
    }

    /// If this fails, the next run of the id only makes a needless empty commit.
    pub async fn note_mended(&self) {
        let _ = delete(self.log, &self.broken_path).await;
    }

    /// Whether it is now certain that no try is under way, and that none will be begun.
    pub async fn bar_tries(&self) -> Result<bool> {
        if self.is_tried().await? {
            return Ok(false);
        }
        self.remove().await?;
        Ok(!self.is_tried().await?)
    }

    /// It only looks if the marker is gone already, as it is for most runs that repeat an id, which may lack the right to write.
    pub async fn remove_if_there(&self) -> Result<()> {
        if self.find().await?.is_some() { self.remove().await } else { Ok(()) }
    }

    async fn remove(&self) -> Result<()> {
        let removed = match delete(self.log, &self.path).await {
            // A policy may allow writing but not deleting. A marker that is not empty counts as gone.
            Err(error) if !is_transient(&error) => self.log.store.put(&self.path, "ended".into()).await.map(drop),
            deleted => deleted,
        };
        removed.map_err(|error| self.log.explain(error))?;
        match self.log.folder() {
            Some(folder) if has_folder(self.log).await => super::commit::sync_folder(self.log, folder).await,
            _ => Ok(()),
        }
    }
}

/// Whether a file is the marker or the try marker of some job.
pub(super) fn is_live(file: &ObjectMeta) -> bool {
    file.size == 0
        && file.location.filename().is_some_and(|name| name.starts_with(PREFIX) && !name.ends_with(".broken"))
}

pub(super) fn new_name() -> String {
    format!("{PREFIX}{}", uuid::Uuid::new_v4().simple())
}

/// Whether the table's folder is there, as the marker left it. A bucket has no folders, and no mount to lack.
async fn has_folder(log: &Log) -> bool {
    let Some(folder) = log.folder() else { return true };
    tokio::fs::metadata(folder).await.is_ok_and(|found| found.is_dir())
}

async fn identify_folder(log: &Log) -> Option<FolderId> {
    let found = tokio::fs::metadata(log.folder()?).await.ok()?;
    Some((found.ino(), found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok())))
}

async fn delete(log: &Log, file: &Path) -> object_store::Result<()> {
    match log.store.delete(file).await {
        Err(object_store::Error::NotFound { .. }) => Ok(()),
        deleted => deleted,
    }
}
