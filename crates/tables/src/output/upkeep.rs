//! What a VACUUM deletes, and what a RESTORE brings back.
//!
//! Invariant: a VACUUM deletes only a data file that was written before its time, that no version since then has, and that no live
//! job has written or will read. The folder is listed first, then the jobs and the notices, and the log is read last. So a job
//! that commits meanwhile is seen in one or the other.

use std::collections::{BTreeMap, HashSet};

use chrono::{TimeDelta, Utc};
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::ObjectMeta;
use percent_encoding::percent_decode_str;
use reweave_delta::commit::{Restoration, notices, store_time_ms};
use reweave_storage::{Access, Stores};

use super::cleanup::{delete, escape, job_of, name_in};
use super::condition::Condition;
use super::{Destination, Work, header};
use crate::delta::{LOG_FOLDER, Log, Version};
use crate::{Error, Result, pin};

const RETENTION: &str = "delta.deletedFileRetentionDuration";
const USUAL_RETENTION: TimeDelta = TimeDelta::days(7);

/// The files that jobs are using. They are known by their names alone, so a namesake in another folder is spared too.
#[derive(Default)]
pub struct FilesInUse {
    names: HashSet<String>,
    job_tags: HashSet<String>,
}

impl FilesInUse {
    pub fn add_input(&mut self, uri: &str) {
        self.names.extend([name_in(uri), name_in(&percent_decode_str(uri).decode_utf8_lossy())]);
    }

    pub fn add_output(&mut self, job_tag: &str) {
        self.job_tags.insert(escape(job_tag));
    }

    fn has(&self, path: &str) -> bool {
        self.names.contains(&name_in(path)) || job_of(path).is_some_and(|job| self.job_tags.contains(job))
    }
}

impl Destination {
    async fn newest(&self, stores: &Stores) -> Result<(Log, Version)> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        match log.load(None).await? {
            Some(newest) if Some(newest.snapshot.metadata().id()) == self.table_id.as_deref() => Ok((log, newest)),
            _ => Err(Error::about(&self.location, "the table has been deleted or replaced")),
        }
    }

    pub async fn plan_vacuum(&self, retention: Option<TimeDelta>, is_forced: bool, stores: &Stores) -> Result<Work> {
        let (log, newest) = self.newest(stores).await?;
        let own = retention_of(&log, &newest)?;
        let retention = retention.unwrap_or(own);
        if retention < own && !is_forced {
            return Err(Error::Script(format!(
                "the table keeps removed files for {} hours. To keep less, end the VACUUM with FORCE, once you are sure that no \
                 other cluster or program is writing the table or reading an older version",
                own.num_minutes() as f64 / 60.0
            )));
        }
        // Files have the store's time, which is the safer one if it is behind.
        let now = store_time_ms(&log).await?.min(Utc::now().timestamp_millis());
        Ok(Work::Vacuum { before_ms: now.saturating_sub(retention.num_milliseconds()) })
    }

    pub fn gives_notice(&self) -> bool {
        matches!(self.work(), Some(Work::Vacuum { .. } | Work::Restore(_)))
    }

    /// Writes the [notice](notices) of a VACUUM or a RESTORE.
    pub async fn give_notice(&self, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores);
        match self.work() {
            Some(&Work::Vacuum { before_ms }) => notices::give_for_vacuum(&log.await?, before_ms).await,
            Some(Work::Restore(restoration)) => restoration.give_notice(&log.await?).await,
            _ => Ok(()),
        }
    }

    /// This is for a run that has its verdict.
    pub async fn withdraw_notice(&self, stores: &Stores) {
        if let Some(restoration) = self.restoration()
            && let Ok(log) = Log::open(&self.location, Access::Write, stores).await
        {
            restoration.withdraw_notice(&log).await
        }
    }

    /// Does nothing unless the statement is a VACUUM. It may be repeated at any time.
    pub async fn vacuum(&self, in_use: impl Future<Output = Result<FilesInUse>>, stores: &Stores) -> Result<()> {
        let Some(&Work::Vacuum { before_ms }) = self.work() else { return Ok(()) };
        let (log, table) = self.newest(stores).await?;
        let expired_ms = before_ms.saturating_sub(retention_of(&log, &table)?.max(USUAL_RETENTION).num_milliseconds());
        drop((log, table));
        let log = Log::open(&self.location, Access::Write, stores).await?;
        let files = log.store.list(Some(&log.root)).try_collect().await.map_err(|error| log.explain(error))?;
        let mut files = own_data_files(&log, files);
        let mut in_use = in_use.await?;
        notices::files_being_restored(&log, expired_ms).await?.iter().for_each(|path| in_use.add_input(path));
        let (log, newest) = self.newest(stores).await?;
        log.paths_in_use_since(&newest, before_ms).await?.iter().for_each(|path| in_use.add_input(path));
        files.retain(|file| file.last_modified.timestamp_millis() <= before_ms && !in_use.has(file.location.as_ref()));
        delete(&log, files).await
    }

    /// `option` and `value` are those of a declared table that would read the wanted version.
    pub async fn plan_restore(&mut self, option: &str, value: &str, is_forced: bool, stores: &Stores) -> Result<Work> {
        let (log, newest) = self.newest(stores).await?;
        let wanted = pin::chosen_version(&log, &newest, &BTreeMap::from([(option.into(), value.into())])).await?;
        let wanted = log.load(wanted).await?.ok_or_else(|| Error::about(&self.location, "the table is gone"))?;
        if let Some(feature) = header::unsupported_feature(&wanted.header, self.options.mode) {
            return Err(Error::about(
                &self.location,
                format!("that version uses {feature}, so Reweave cannot restore it"),
            ));
        }
        self.read_partitions = vec![Condition::of_filters(&[], |_| false)];
        let retention = (!is_forced).then(|| retention_of(&log, &newest)).transpose()?;
        Ok(Work::Restore(Restoration::new(&log, &newest, &wanted, retention).await?.into()))
    }
}

fn retention_of(log: &Log, table: &Version) -> Result<TimeDelta> {
    let own = table.snapshot.table_properties().deleted_file_retention_duration;
    match (own.and_then(|own| TimeDelta::from_std(own).ok()), table.header.property(RETENTION)) {
        (None, Some(text)) => Err(Error::about(&log.location, format!("its {RETENTION}, {text}, is no duration"))),
        (own, _) => Ok(own.unwrap_or(USUAL_RETENTION)),
    }
}

/// Parquet files, and our drafts of them. What lies in a hidden folder, or in another table within this one, is left out.
fn own_data_files(log: &Log, mut files: Vec<ObjectMeta>) -> Vec<ObjectMeta> {
    let relative =
        |file: &ObjectMeta| format!("/{}", file.location.as_ref()[log.root.as_ref().len()..].trim_start_matches('/'));
    let tables =
        files.iter().filter_map(|file| Some(format!("{}/", relative(file).split_once(&format!("/{LOG_FOLDER}/"))?.0)));
    let inner = tables.filter(|folder| folder != "/").unique().collect_vec();
    let is_hidden = |name: &str| name.starts_with(['_', '.']) && !name.contains('=');
    files.retain(|file| {
        let path = relative(file);
        let (folder, name) = path.rsplit_once('/').expect("it starts with one");
        (name.ends_with(".parquet") && !is_hidden(name) || job_of(name).is_some())
            && !folder.split('/').any(is_hidden)
            && !inner.iter().any(|table| path.starts_with(table))
    });
    files
}
