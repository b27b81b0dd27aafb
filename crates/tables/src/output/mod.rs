//! The output of a job: a Delta table whose contents one commit replaces.
//!
//! Workers [`write`] files whose names say which job and attempt made them. No reader sees a file until a commit
//! lists it, so an attempt may die or be repeated freely, and what it leaves can be found by name and deleted.

mod commit;
mod schema;
mod write;

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use arrow::datatypes::{Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_storage::{Access, Stores, url_of};
use serde::{Deserialize, Serialize};
use url::Url;

pub use commit::Commit;
pub use write::write;

use crate::delta::{LOG_FOLDER, Log};
use crate::listing::{is_hidden, objects_at};
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Destination {
    pub location: Url,
    /// The query's columns, in the types that Delta has.
    pub schema: SchemaRef,
    pub partition_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenFile {
    /// Relative to the table.
    pub path: String,
    pub bytes: u64,
    pub rows: u64,
    pub partition_values: Vec<Option<String>>,
}

impl Destination {
    /// Checks, before any work is done, that a commit could succeed. It leaves nothing behind.
    pub async fn prepare(location: &Url, schema: &Schema, partition_by: &[String], stores: &Stores) -> Result<Self> {
        let (schema, partition_by) = schema::for_delta(schema, partition_by).map_err(Error::Script)?;
        let log = Log::open(location, Access::Write, stores)?;
        check_writable(&log).await?;
        match log.newest().await? {
            Some(version) => commit::check_replaceable(&log, &log.load(version).await?)?,
            None => {
                let files = objects_at(&*log.store, location, &log.root).await?.unwrap_or_default();
                let is_foreign = |file: &&ObjectMeta| {
                    let name = file.location.filename().unwrap_or_default();
                    // A first job that runs beside this one may have committed since the log was listed.
                    let is_commit = file.location.prefix_matches(&log.root.clone().join(LOG_FOLDER));
                    let is_marker = file.size == 0 && file.location == log.root && location.has_host();
                    job_of(file).is_none() && !is_hidden(name) && !is_commit && !is_marker
                };
                if let Some(file) = files.iter().find(is_foreign) {
                    let problem = format!(
                        "it is not a Delta table, and not empty: it holds /{}; write to a new folder",
                        file.location
                    );
                    return Err(Error::about(location, problem));
                }
            }
        }
        Ok(Destination { location: location.clone(), schema, partition_by })
    }

    /// Deletes the files that the job wrote, apart from `keep` and any that the table holds. Returns how many.
    pub async fn clean_up(&self, job_tag: &str, keep: &[WrittenFile], stores: &Stores) -> Result<usize> {
        let log = Log::open(&self.location, Access::Write, stores)?;
        let keep: HashSet<&str> = keep.iter().filter_map(|file| file.path.rsplit('/').next()).collect();
        let job = escape(job_tag);
        let is_spare = |file: &ObjectMeta| {
            job_of(file) == Some(&job) && !keep.contains(file.location.filename().unwrap_or_default())
        };
        delete_unreferenced(&log, is_spare, SystemTime::now()).await
    }

    /// Deletes the files of ours that no version has held for `older_than`, apart from those of live jobs. Until
    /// then a reader of an old version can finish. Returns how many.
    pub async fn expire(&self, older_than: Duration, live_job_tags: &[String], stores: &Stores) -> Result<usize> {
        let log = Log::open(&self.location, Access::Write, stores)?;
        stores.sweep(&url_of(&log.location, &log.root.clone().join(LOG_FOLDER)), Access::Write).await?;
        let cutoff = SystemTime::now().checked_sub(older_than).unwrap_or(SystemTime::UNIX_EPOCH);
        let live: HashSet<String> = live_job_tags.iter().map(|tag| escape(tag)).collect();
        let is_spare = |file: &ObjectMeta| {
            job_of(file).is_some_and(|job| !live.contains(job)) && SystemTime::from(file.last_modified) <= cutoff
        };
        delete_unreferenced(&log, is_spare, cutoff).await
    }
}

async fn check_writable(log: &Log) -> Result<()> {
    let Some(folder) = log.folder() else {
        let probe = log.root.clone().join(format!(".probe-{}", uuid::Uuid::new_v4()));
        log.store.put(&probe, "".into()).await.map_err(|error| log.explain(error))?;
        // A policy may allow writing but not deleting, and a commit needs no more than that.
        let _ = log.store.delete(&probe).await;
        return Ok(());
    };
    let existing = folder.ancestors().find(|ancestor| ancestor.exists()).unwrap_or(&folder);
    let unwritable =
        |error: std::io::Error| Error::about(&log.location, format!("it is not writable: {}", error.kind()));
    tempfile::tempfile_in(existing).map(drop).map_err(unwritable)
}

/// Deletes the files that `is_spare`, unless a version that was current at or after `since` holds them.
async fn delete_unreferenced(log: &Log, is_spare: impl Fn(&ObjectMeta) -> bool, since: SystemTime) -> Result<usize> {
    let mut files: Vec<ObjectMeta> =
        log.store.list(Some(&log.root)).try_collect().await.map_err(|error| log.explain(error))?;
    // A folder below may be another table, whose log is not this one.
    let is_direct = |file: &ObjectMeta| {
        let below = file.location.as_ref().split('/').skip(log.root.parts().count());
        below.filter(|name| !name.contains('=')).count() == 1
    };
    files.retain(|file| is_spare(file) && is_direct(file));
    if files.is_empty() {
        return Ok(0);
    }
    let held = commit::files_held_since(log, since).await?;
    files.retain(|file| !held.contains(&url_of(&log.location, &file.location)));
    let count = files.len();
    let mut deletions = log.store.delete_stream(stream::iter(files).map(|file| Ok(file.location)).boxed());
    while let Some(deletion) = deletions.next().await {
        match deletion {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(log.explain(error)),
        }
    }
    Ok(count)
}

fn file_name(job_tag: &str, attempt_tag: &str, number: usize) -> String {
    format!("reweave.{}.{}.{number}.parquet", escape(job_tag), escape(attempt_tag))
}

/// The escaped tag of the job that wrote a file, or the draft of one.
fn job_of(file: &ObjectMeta) -> Option<&str> {
    let (job, rest) = file.location.filename()?.trim_start_matches('.').strip_prefix("reweave.")?.split_once('.')?;
    rest.contains(".parquet").then_some(job)
}

/// A tag without dots, so that no job's files can be taken for another's.
fn escape(tag: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    tag.bytes().map(|byte| if plain(byte) { char::from(byte).to_string() } else { format!("_{byte:02x}") }).collect()
}
