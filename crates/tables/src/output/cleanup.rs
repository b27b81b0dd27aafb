//! Deletes the files that no version of a table needs.
//!
//! Invariant: a file is deleted only if its name says that it was written for the table at this very location, no other
//! table's log lies between the two, and this table's log does not hold it. All other files are left to a VACUUM.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use reweave_storage::{Access, Stores, url_of};
use url::Url;

use super::{Destination, WrittenFile};
use crate::Result;
use crate::delta::{LOG_FOLDER, Log};

/// Up to this version every commit looks for expired files. Later, about this many in all the table's versions do.
const YOUNG_VERSIONS: u64 = 32;
const RETENTION: &str = "delta.deletedFileRetentionDuration";

impl Destination {
    /// Deletes the files that the job wrote, apart from `keep` and any that the table holds. Returns how many.
    pub async fn clean_up(&self, job_tag: &str, keep: &[WrittenFile], stores: &Stores) -> Result<usize> {
        let log = Log::open(&self.location, Access::Write, stores)?;
        let keep: HashSet<&str> = keep.iter().filter_map(|file| file.path.rsplit('/').next()).collect();
        let job = escape(job_tag);
        let is_garbage = |file: &ObjectMeta| {
            job_of(file) == Some(&job) && !keep.contains(file.location.filename().unwrap_or_default())
        };
        delete_unreferenced(&log, is_garbage, SystemTime::now()).await
    }

    /// Whether to look for expired files after this commit. The search grows with the table, and what a write of some
    /// partitions leaves behind does not, so such writes search less often as the table ages. Chance decides, since
    /// other writers may take any regular choice of versions.
    pub fn is_worth_expiring_at(&self, version: u64) -> bool {
        self.options.replaces_all() || rand::random_range(0..=version) < YOUNG_VERSIONS
    }

    /// Deletes the files of ours that no version has held for `retention`, or for the table's own retention time if that
    /// is longer. Until then a reader of an old version can finish. Live jobs' files are spared. Returns how many.
    pub async fn expire(&self, retention: Duration, live_job_tags: &[String], stores: &Stores) -> Result<usize> {
        let (log, now) = (Log::open(&self.location, Access::Write, stores)?, SystemTime::now());
        stores.sweep(&url_of(&log.location, &log.root.clone().join(LOG_FOLDER)), Access::Write).await?;
        let Some(table) = log.load(None).await? else { return Ok(0) };
        // A retention time that cannot be parsed is taken to be endless.
        let parsed = table.snapshot.table_properties().deleted_file_retention_duration.unwrap_or(Duration::MAX);
        let retention = table.header.property(RETENTION).map_or(retention, |_| retention.max(parsed));
        let cutoff = now.checked_sub(retention).unwrap_or(SystemTime::UNIX_EPOCH);
        let live: HashSet<String> = live_job_tags.iter().map(|tag| escape(tag)).collect();
        let is_garbage = |file: &ObjectMeta| {
            job_of(file).is_some_and(|job| !live.contains(job)) && SystemTime::from(file.last_modified) <= cutoff
        };
        delete_unreferenced(&log, is_garbage, cutoff).await
    }
}

/// Deletes the files that `is_garbage`, unless a version that was current at or after `since` holds them.
async fn delete_unreferenced(log: &Log, is_garbage: impl Fn(&ObjectMeta) -> bool, since: SystemTime) -> Result<usize> {
    let mut files: Vec<ObjectMeta> =
        log.store.list(Some(&log.root)).try_collect().await.map_err(|error| log.explain(error))?;
    let log_folder = format!("/{LOG_FOLDER}/");
    let tables = files.iter().filter_map(|file| Some(file.location.as_ref().rsplit_once(&log_folder)?.0));
    let inner_tables: HashSet<String> =
        tables.filter(|table| *table != log.root.as_ref()).map(|table| format!("{table}/")).collect();
    let ending = ending(&log.location);
    files.retain(|file| {
        let path = file.location.as_ref();
        is_garbage(file) && path.contains(&ending) && !inner_tables.iter().any(|table| path.starts_with(table))
    });
    if files.is_empty() {
        return Ok(0);
    }
    let held = files_held_since(log, since).await?;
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

/// The files of the newest version, and those that were removed after `since`.
async fn files_held_since(log: &Log, since: SystemTime) -> Result<HashSet<Url>> {
    let Some(newest) = log.load(None).await? else { return Ok(HashSet::new()) };
    let mut paths: Vec<String> = log.files(&newest).await?.into_iter().map(|file| file.path).collect();
    for (version, commit) in log.commits().await? {
        if SystemTime::from(commit.last_modified) > since {
            let actions = log.actions_at(version).await?.unwrap_or_default();
            paths.extend(actions.iter().filter_map(|action| action["remove"]["path"].as_str()).map(str::to_owned));
        }
    }
    paths.iter().map(|path| log.resolve(path)).collect()
}

pub(super) fn file_name(table: &Url, job_tag: &str, attempt_tag: &str, number: usize) -> String {
    format!("reweave.{}.{}.{number}{}", escape(job_tag), escape(attempt_tag), ending(table))
}

/// How the names of a table's files end. The hash tells them from those of any table that is linked or moved into it.
fn ending(table: &Url) -> String {
    format!(".{:08x}.parquet", twox_hash::XxHash32::oneshot(0, table.as_str().as_bytes()))
}

/// The escaped tag of the job that wrote a file, or the temporary file of an unfinished write.
pub(super) fn job_of(file: &ObjectMeta) -> Option<&str> {
    let (job, rest) = file.location.filename()?.trim_start_matches('.').strip_prefix("reweave.")?.split_once('.')?;
    rest.contains(".parquet").then_some(job)
}

/// A tag without dots, so that no job's files can be taken for another's.
fn escape(tag: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    tag.bytes().map(|byte| if plain(byte) { char::from(byte).to_string() } else { format!("_{byte:02x}") }).collect()
}
