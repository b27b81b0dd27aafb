//! Deletes the files of a job's attempts that did not count. Older versions' files, and other jobs', are left to a VACUUM.
//!
//! Invariant: a file is deleted only by the job that wrote it, once that job's outcome is certain. Its name proves whose it
//! is, since no two runs have the same tag. That a listing or a log lacks a file proves nothing, and never condemns one.

use std::collections::HashSet;

use itertools::Itertools;
use object_store::ObjectMeta;
use reweave_storage::{Access, Stores, url_of};

use super::{Destination, WrittenFile};
use crate::delta::{LOG_FOLDER, Log};
pub(super) use crate::delta::{job_of, name_in};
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
        let mut files = log.own_files(stores).await?;
        files.retain(|file| is_spare(file.location.as_ref()) && self.is_where_jobs_write(&log, file));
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

pub(super) fn file_name(job_tag: &str, attempt_tag: &str, number: usize) -> String {
    format!("reweave.{}.{}.{number}.parquet", escape(job_tag), escape(attempt_tag))
}

/// A tag without dots, so that no job's files can be taken for another's.
pub(super) fn escape(tag: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || byte == b'-';
    tag.bytes().map(|byte| if plain(byte) { char::from(byte).to_string() } else { format!("_{byte:02x}") }).collect()
}
