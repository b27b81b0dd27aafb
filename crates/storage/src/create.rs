//! Create-if-absent, the one atomic step that folders and S3 share. The job log and the Delta commit rest on it.
//!
//! A write that failed may still have happened, and a retry then collides with itself. So a taken name is
//! read back, and is ours if it holds our bytes. Writers that must be told apart must write different bytes.

use std::sync::Arc;
use std::time::Duration;

use backon::{ExponentialBuilder, Retryable};
use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::select_ok;
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode};

use crate::kinds::Answer;
use crate::{Result, is_transient};

const TRIES: usize = 6;
/// A write that has no answer after this long is hedged: it is sent again while the first request goes on. Every job
/// waits for the write in progress, so an answer that is lost must not cost a whole request timeout.
const HEDGE_AFTER: Duration = Duration::from_secs(2);
/// Requests that began during an outage back off, in TCP too, and can outlast it by seconds. So hedges keep coming,
/// for as long as a coordinator waits for its log.
const MAX_HEDGES: u32 = 5;
/// A larger write is hedged only once. It may just be slow, and more copies of it would make it slower.
const MAX_HEDGED_BYTES: usize = 1 << 20;

/// Whether `path` now holds `bytes`. After an error the outcome is unknown, and the same call may be repeated.
pub async fn create_if_absent(store: &dyn ObjectStore, path: &Path, bytes: Bytes) -> Result<bool> {
    let hedge = async |turn| {
        tokio::time::sleep(HEDGE_AFTER * turn).await;
        create_with_retries(store, path, &bytes).await
    };
    let turns = 1..=if bytes.len() <= MAX_HEDGED_BYTES { MAX_HEDGES } else { 1 };
    tokio::select! {
        outcome = create_with_retries(store, path, &bytes) => outcome,
        Ok((is_ours, _)) = select_ok(turns.map(|turn| Box::pin(hedge(turn)))) => Ok(is_ours),
    }
}

/// Fails as [`crate::Error::Invalid`] if the store would let a file be created twice, as some S3 servers do.
pub async fn probe_create_if_absent(store: &dyn ObjectStore, folder: &Path) -> Result<()> {
    let probe = folder.clone().join(format!(".probe-{:032x}", rand::random::<u128>()));
    store.put(&probe, "".into()).await?;
    let second = store.put_opts(&probe, "".into(), PutMode::Create.into()).await;
    // A policy may allow writing but not deleting, and a commit needs no more than that.
    let _ = store.delete(&probe).await;
    let flaw = match second {
        Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => return Ok(()),
        Ok(_) => "ignores",
        Err(Error::NotImplemented { .. }) => "does not implement",
        Err(error) if Answer::behind(&error).is_some_and(|it| it.status == Some(501)) => "does not implement",
        Err(error) => return Err(error.into()),
    };
    Err(crate::Error::Invalid(format!(
        "the store {flaw} `If-None-Match: *`, so it cannot create a file only if absent"
    )))
}

async fn create_with_retries(store: &dyn ObjectStore, path: &Path, bytes: &Bytes) -> Result<bool> {
    let create = async || match store.put_opts(path, bytes.clone().into(), PutMode::Create.into()).await {
        Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => match get_if_present(store, path).await? {
            Some(held) => Ok(held == *bytes),
            // S3 also reports a conflict while another write is under way, and that one may yet fail.
            None => Err(Error::Generic { store: "S3", source: format!("{path} is still being written").into() }),
        },
        created => created.map(|_| true),
    };
    let pauses = ExponentialBuilder::new().with_min_delay(Duration::from_millis(20)).with_jitter();
    Ok(create.retry(pauses.with_max_times(TRIES - 1)).when(is_transient).await?)
}

pub async fn get_if_present(store: &dyn ObjectStore, path: &Path) -> object_store::Result<Option<Bytes>> {
    match store.get(path).await {
        Ok(found) => Ok(Some(found.bytes().await?)),
        Err(Error::NotFound { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

pub async fn delete_if_present(store: &dyn ObjectStore, path: &Path) -> object_store::Result<()> {
    match store.delete(path).await {
        Err(Error::NotFound { .. }) => Ok(()),
        deleted => deleted,
    }
}

/// A numbered sequence of objects, each written once, by whoever comes first.
#[derive(Clone, Debug)]
pub struct NumberedFiles {
    store: Arc<dyn ObjectStore>,
    folder: Path,
}

impl NumberedFiles {
    pub fn new(store: Arc<dyn ObjectStore>, folder: Path) -> NumberedFiles {
        NumberedFiles { store, folder }
    }

    /// Whether the file is ours. See [`create_if_absent`].
    pub async fn create(&self, number: u64, bytes: Bytes) -> Result<bool> {
        create_if_absent(&self.store, &self.path(number), bytes).await
    }

    /// What the file holds, if it exists.
    pub async fn get(&self, number: u64) -> Result<Option<Bytes>> {
        Ok(get_if_present(&self.store, &self.path(number)).await?)
    }

    /// The store's own Unix time for when the file was written.
    pub async fn written_ms(&self, number: u64) -> Result<u64> {
        Ok(self.store.head(&self.path(number)).await?.last_modified.timestamp_millis() as u64)
    }

    /// The numbers of the files that exist, ascending.
    pub async fn list(&self) -> Result<Vec<u64>> {
        self.list_from(0).await
    }

    /// The same from `first` on. The store then need not pass the earlier files, nor its markers of deleted ones.
    pub async fn list_from(&self, first: u64) -> Result<Vec<u64>> {
        let files = match first.checked_sub(1) {
            Some(before) => self.store.list_with_offset(Some(&self.folder), &self.path(before)),
            None => self.store.list(Some(&self.folder)),
        };
        let files: Vec<_> = files.try_collect().await?;
        let number_of = |path: &Path| path.filename()?.parse().ok().filter(|&number| self.path(number) == *path);
        let mut numbers: Vec<u64> = files.iter().filter_map(|file| number_of(&file.location)).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Deletes the file, if it exists.
    pub async fn delete(&self, number: u64) -> Result<()> {
        Ok(delete_if_present(&self.store, &self.path(number)).await?)
    }

    fn path(&self, number: u64) -> Path {
        self.folder.clone().join(format!("{number:020}"))
    }
}
