//! The files under `--overflow`: `_reweave_overflow/LOG/JOB/NAME-PART`. Uploaded data frames are kept alike.
//!
//! An output is cut into parts that are objects of their own. So it is never in memory whole, and a writer that is killed
//! leaves no unfinished upload, which a listing would not show.
//!
//! Invariant: scripts reach nothing below a folder of that name, wherever it is. So a process need not know the location to
//! guard it, and the clusters that share a store guard each other's files too.

use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::location::{on_disk, resolve_links};
use crate::{Access, Error, Result, Stores, disk, parse_location};

pub(crate) const FOLDER: &str = "_reweave_overflow";
const MARK: &str = "mark";
pub const OVERFLOW_PART_BYTES: u64 = 4 << 20;

/// Some file systems ignore case.
pub(crate) fn is_in_overflow(path: &str) -> bool {
    path.split('/').any(|name| name.eq_ignore_ascii_case(FOLDER))
}

/// Refuses a folder that links lead there, which is otherwise found out only when a file in it is opened.
pub async fn refuse_link_into_overflow(folder: PathBuf) -> Result<()> {
    let check = move || match resolve_links(&folder) {
        Some(real) if is_in_overflow(&real.to_string_lossy()) => Err(refusal(&folder.to_string_lossy())),
        _ => Ok(()),
    };
    tokio::task::spawn_blocking(check).await.map_err(object_store::Error::from)?
}

pub(crate) fn refusal(location: &str) -> Error {
    Error::Invalid(format!(
        "{location} is among the files that a cluster keeps in its --overflow, which no script may use"
    ))
}

/// A folder in `--overflow`: that of all job logs, of one, or of one of its jobs.
#[derive(Clone)]
pub struct Overflow {
    store: Arc<dyn ObjectStore>,
    path: Path,
    is_on_disk: bool,
}

impl Overflow {
    /// It makes no request.
    pub fn open(stores: &Stores, location: &str) -> Result<Self> {
        let url = parse_location(location)?;
        let (store, path) = stores.open(&url, Access::Internal)?;
        Ok(Self { store, path: path.join(FOLDER), is_on_disk: !url.has_host() })
    }

    pub fn folder(&self, name: impl ToString) -> Self {
        Self { path: self.path.clone().join(name.to_string()), ..self.clone() }
    }

    /// The names of the folders in this one, as far as they are of this type.
    pub async fn folders<Name: std::str::FromStr>(&self) -> Result<Vec<Name>> {
        let found = self.store.list_with_delimiter(Some(&self.path)).await?.common_prefixes;
        Ok(found.iter().filter_map(|folder| folder.filename()?.parse().ok()).collect())
    }

    pub fn part(&self, name: &str, offset: u64) -> Path {
        self.path.clone().join(format!("{name}-{}", offset / OVERFLOW_PART_BYTES))
    }

    /// Stores the part of an output that begins at this offset.
    pub async fn put(&self, name: &str, offset: u64, bytes: Bytes) -> Result<()> {
        // They are everybody's rows, so the machine's other users are kept out.
        self.if_on_disk(|folder| std::fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)).await?;
        self.store.put(&self.part(name, offset), bytes.into()).await?;
        Ok(())
    }

    /// Leaves a file by which other machines can tell this folder from one of their own with the same path.
    pub async fn mark(&self) -> Result<()> {
        self.put(MARK, 0, Bytes::new()).await
    }

    /// Whether the mark is there and is this user's, so that whoever left it can delete what this process writes.
    pub async fn has_mark(&self) -> bool {
        let mark = on_disk(&self.part(MARK, 0));
        // SAFETY: the call takes no arguments, and cannot fail.
        let look = move || mark.metadata().is_ok_and(|it| it.uid() == unsafe { libc::geteuid() });
        tokio::task::spawn_blocking(look).await.unwrap_or(false)
    }

    /// Reads from the start of the range, to its end or to that of the part. Returns `None` if those bytes are not there.
    pub async fn get(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>> {
        let start = range.start % OVERFLOW_PART_BYTES;
        let end = OVERFLOW_PART_BYTES.min(start + (range.end - range.start));
        let part = self.part(name, range.start);
        match self.store.get_range(&part, start..end).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            // Each store has its own error for a range past the end.
            Err(_) if self.store.head(&part).await.is_ok_and(|file| file.size < end) => Ok(None),
            found => Ok(Some(found?).filter(|bytes| bytes.len() as u64 == end - start)),
        }
    }

    /// Whether the files below this folder are all older than this, by the store's clock as well as by this machine's.
    pub async fn is_older_than(&self, age: Duration) -> Result<bool> {
        let times = self.store.list(Some(&self.path)).map_ok(|file| Some(SystemTime::from(file.last_modified)));
        let written = times.try_fold(None, async |newest, time| Ok(newest.max(time))).await?;
        let is_old_at = |now: SystemTime| written.is_some_and(|it| now.duration_since(it).is_ok_and(|it| it > age));
        if !is_old_at(SystemTime::now()) {
            return Ok(false);
        }
        // Inside the folder, the probe would itself be a new file.
        let probe = self.path.parent().unwrap_or_default().join(format!(".probe-{:032x}", rand::random::<u128>()));
        self.store.put(&probe, "".into()).await?;
        let found = self.store.head(&probe).await;
        self.store.delete(&probe).await?;
        Ok(is_old_at(found?.last_modified.into()))
    }

    pub async fn delete(&self) -> Result<()> {
        if !self.is_on_disk {
            let files = self.store.list(Some(&self.path)).map_ok(|file| file.location);
            return Ok(self.store.delete_stream(files.boxed()).try_for_each(async |_| Ok(())).await?);
        }
        self.if_on_disk(|folder| {
            std::fs::remove_dir_all(&folder).or_else(|error| if folder.try_exists()? { Err(error) } else { Ok(()) })?;
            // Our folders above it go too, if that has emptied them.
            let mut above = folder.ancestors().skip(1).take(2).filter(|it| is_in_overflow(&it.to_string_lossy()));
            let _ = above.try_for_each(std::fs::remove_dir);
            Ok(())
        })
        .await
    }

    async fn if_on_disk(&self, call: fn(PathBuf) -> std::io::Result<()>) -> Result<()> {
        let folder = on_disk(&self.path);
        if self.is_on_disk {
            let call = move || call(folder.clone()).map_err(|error| disk::failure(folder, error));
            tokio::task::spawn_blocking(call).await.map_err(object_store::Error::from)??;
        }
        Ok(())
    }
}
