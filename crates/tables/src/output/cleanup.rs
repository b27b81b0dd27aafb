//! Deletes the files of a job's attempts that did not count. Older versions' files, and other jobs', are left to a VACUUM.
//!
//! Invariant: a file is deleted only by the job that wrote it, once that job's outcome is certain. Its name proves whose it
//! is, since no two runs have the same tag. That a listing or a log lacks a file proves nothing, and never condemns one.

use std::collections::HashSet;

use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use reweave_delta::commit::discard;
use reweave_storage::{Access, DATA_DRAFT_PREFIX, Stores, url_of};

use super::{Destination, WrittenFile};
use crate::delta::{LOG_FOLDER, Log};
pub(super) use crate::delta::{job_of, name_in};
use crate::{Result, partitions};

impl Destination {
    /// Call it before the job's first file is written. See [`marker_name`].
    pub(super) async fn put_marker(&self, job_tag: &str, stores: &Stores) -> Result<()> {
        if !self.needs_marker() {
            return Ok(());
        }
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let marker = marker_path(&log, job_tag);
        if log.head(&marker).await?.is_none() {
            log.store.put(&marker, "".into()).await.map_err(|error| log.explain(error))?;
        }
        Ok(())
    }

    /// A cluster's run has its stake instead, and nobody else ever makes a table in a folder that the warehouse has chosen.
    fn needs_marker(&self) -> bool {
        !self.had_table() && self.stake.is_none() && !self.edits_catalog() && self.export().is_none()
    }

    /// Call it once the job has committed, or its files have been deleted. A table that has been made needs no run's marker.
    pub async fn remove_markers(&self, job_tag: &str, has_committed: bool, stores: &Stores) -> Result<()> {
        if !self.needs_marker() {
            return Ok(());
        }
        let log = Log::open(&self.location, Access::Write, stores).await?;
        discard(&log, Some(marker_path(&log, job_tag))).await;
        if has_committed {
            let listed = log.store.list_with_delimiter(Some(&log.root)).await.map_err(|error| log.explain(error))?;
            let is_marker = |name: &str| job_of(name).is_some_and(|tag| name == marker_name(tag));
            for file in listed.objects {
                discard(&log, Some(file.location).filter(|it| it.filename().is_some_and(is_marker))).await;
            }
        }
        Ok(())
    }

    /// Deletes the files that the job wrote, apart from those that it `committed`. Returns how many.
    pub async fn clean_up(&self, job_tag: &str, committed: &[WrittenFile], stores: &Stores) -> Result<usize> {
        let (log, job) = (Log::open(&self.location, Access::Write, stores).await?, escape(job_tag));
        if self.export().is_some() {
            return super::export::delete_drafts(&log, job_tag).await;
        }
        let committed: HashSet<String> = committed.iter().map(|file| name_in(&file.path)).collect();
        let is_spare = |path: &str| job_of(path) == Some(&job) && !committed.contains(&name_in(path));
        let mut files = log.own_files(stores).await?;
        files.retain(|file| is_spare(file.location.as_ref()) && self.is_where_jobs_write(&log, file));
        files.retain(|file| file.location != marker_path(&log, job_tag));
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
        log.delete_all(files.into_iter().map(|file| file.location).collect()).await.map(|()| count)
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

/// An empty file, which tells that this tag's files are those of a run without a cluster that has not made its table yet. It is named
/// like a draft of that run's, so that a VACUUM takes it with the others if the run was killed.
pub(super) fn marker_name(escaped_tag: &str) -> String {
    format!("{DATA_DRAFT_PREFIX}reweave.{escaped_tag}.first.parquet.tmp")
}

fn marker_path(log: &Log, job_tag: &str) -> Path {
    log.root.clone().join(marker_name(&escape(job_tag)))
}

pub(super) fn file_name(job_tag: &str, attempt_tag: &str, number: usize) -> String {
    format!("reweave.{}.{}.{number}.parquet", escape(job_tag), escape(attempt_tag))
}

/// A tag without dots, so that no job's files can be taken for another's.
pub(super) fn escape(tag: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    tag.bytes().map(|byte| if plain(byte) { char::from(byte).to_string() } else { format!("_{byte:02x}") }).collect()
}
