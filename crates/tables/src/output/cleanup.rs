//! Deletes the files of a job's attempts that did not count. Older versions' files, and other jobs', are left to a VACUUM.
//!
//! Invariant: a file is deleted only by the job that wrote it, once that job's outcome is certain. Its name proves whose it
//! is, since no two runs have the same tag. That a listing or a log lacks a file proves nothing, and never condemns one.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::ObjectMeta;
use reweave_storage::{Access, DATA_DRAFT_PREFIX, Stores, url_of};

use super::{Destination, WrittenFile};
use crate::delta::{LOG_FOLDER, Log};
use crate::{Result, partitions};

impl Destination {
    /// Deletes the files that the job wrote, apart from those that it `committed`. Returns how many.
    pub async fn clean_up(&self, job_tag: &str, committed: &[WrittenFile], stores: &Stores) -> Result<usize> {
        let (log, job) = (Log::open(&self.location, Access::Write, stores).await?, escape(job_tag));
        if self.export().is_some() {
            return super::export::delete_drafts(&log, job_tag).await;
        }
        let committed: HashSet<String> = committed.iter().map(|file| name_in(&file.path)).collect();
        let is_spare = |path: &str| job_of(path) == Some(&job) && !committed.contains(&name_in(path));
        let files = log.store.list(Some(&log.root)).try_filter(|file| {
            std::future::ready(is_spare(file.location.as_ref()) && self.is_where_jobs_write(&log, file))
        });
        let files: Vec<ObjectMeta> = files.try_collect().await.map_err(|error| log.explain(error))?;
        if files.is_empty() {
            return Ok(0);
        }
        // If the table holds one of them, then the caller is wrong about what the job committed.
        if let Some(newest) = log.load(None).await?
            && log.files(&newest).await?.iter().any(|file| is_spare(&file.path))
        {
            return Ok(0);
        }
        let count = files.len();
        delete(&log, files).await.map(|()| count)
    }

    /// Deletes the half-written commits that killed coordinators left beside the log, which a VACUUM would never look at.
    pub async fn sweep_log(&self, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        Ok(stores.sweep(&url_of(&log.location, &log.root.join(LOG_FOLDER)), Access::Write).await?)
    }

    /// A file in any other folder is somebody's copy.
    fn is_where_jobs_write(&self, log: &Log, file: &ObjectMeta) -> bool {
        let names = file.location.prefix_match(&log.root).into_iter().flatten().collect_vec();
        names.len() == self.partition_by.len() + 1
            && self
                .partition_by
                .iter()
                .zip(&names)
                .all(|(column, name)| partitions::is_folder_of(column, name.as_ref()))
    }
}

pub(super) async fn delete(log: &Log, files: Vec<ObjectMeta>) -> Result<()> {
    let mut deletions = log.store.delete_stream(stream::iter(files).map(|file| Ok(file.location)).boxed());
    while let Some(deletion) = deletions.next().await {
        match deletion {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
            Err(error) => return Err(log.explain(error)),
        }
    }
    Ok(())
}

/// Files are told apart by their names alone, and in any case, since links and mounts can spell a path in many ways.
pub(super) fn name_in(path: &str) -> String {
    path.rsplit('/').next().unwrap_or_default().to_lowercase()
}

pub(super) fn file_name(job_tag: &str, attempt_tag: &str, number: usize) -> String {
    format!("reweave.{}.{}.{number}.parquet", escape(job_tag), escape(attempt_tag))
}

/// The escaped tag of the job that wrote a file, or the temporary file of an unfinished write.
pub(super) fn job_of(path: &str) -> Option<&str> {
    let name = path.rsplit('/').next()?.trim_start_matches(DATA_DRAFT_PREFIX).trim_start_matches('.');
    let (job, rest) = name.strip_prefix("reweave.")?.split_once('.')?;
    (rest.ends_with(".parquet") || rest.contains(".parquet.") && rest.ends_with(".tmp")).then_some(job)
}

/// A tag without dots, so that no job's files can be taken for another's.
pub(super) fn escape(tag: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    tag.bytes().map(|byte| if plain(byte) { char::from(byte).to_string() } else { format!("_{byte:02x}") }).collect()
}
