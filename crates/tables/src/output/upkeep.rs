//! Prepares a VACUUM or a RESTORE.

use std::collections::BTreeMap;

use chrono::TimeDelta;
use reweave_delta::commit::{Restoration, notices};
use reweave_storage::{Access, Stores};

use super::condition::Condition;
use super::{Destination, Work, header};
use crate::delta::{Log, Vacuum, Version};
use crate::{Error, Result, pin};

impl Destination {
    async fn newest(&self, stores: &Stores) -> Result<(Log, Version)> {
        let log = Log::open(&self.location, Access::Write, stores).await?;
        match log.load(None).await? {
            Some(newest) if Some(newest.snapshot.metadata().id()) == self.table_id.as_deref() => Ok((log, newest)),
            _ => Err(Error::about(&self.location, "the table has been deleted or replaced")),
        }
    }

    pub async fn plan_vacuum(
        &mut self,
        retention: Option<TimeDelta>,
        is_forced: bool,
        stores: &Stores,
    ) -> Result<Work> {
        let (log, newest) = self.newest(stores).await?;
        let retention = match (retention, retention_of(&log, &newest)) {
            (None, own) => own?,
            (Some(given), _) if is_forced => given,
            (Some(given), Ok(own)) if given < own => {
                return Err(Error::Script(format!(
                    "the table keeps removed files for {} hours. To keep less, end the VACUUM with FORCE, once you are sure \
                     that no other program is writing the table, and that nobody elsewhere is reading an older version",
                    own.num_minutes() as f64 / 60.0
                )));
            }
            (Some(given), own) => own.map(|_| given)?,
        };
        if is_forced && let Some(notice) = log.notice_of_clones(stores).await? {
            self.notice = Some(notice);
        }
        Ok(Work::Vacuum(Vacuum::plan(&log, retention, is_forced).await?))
    }

    /// Whether this is a VACUUM on a full disk, which can write nothing until it has deleted something.
    pub async fn must_make_room(&self, stores: &Stores) -> bool {
        if self.vacuum().is_none() {
            return false;
        }
        let Ok(log) = Log::open(&self.location, Access::Write, stores).await else { return false };
        log.is_full().await
    }

    /// The version of the table that the job has read, whose later commits a VACUUM must leave in the log.
    pub fn read_version(&self) -> Option<u64> {
        self.read_version.as_ref().map(|it| it.number)
    }

    pub fn gives_notice(&self) -> bool {
        matches!(self.work(), Some(Work::Vacuum(_) | Work::Restore(_)))
    }

    /// Writes the [notice](notices) of a VACUUM or a RESTORE.
    pub async fn give_notice(&self, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores);
        match self.work() {
            Some(Work::Vacuum(vacuum)) => notices::give_for_vacuum(&log.await?, vacuum.before_ms).await,
            Some(Work::Restore(restoration)) => restoration.give_notice(&log.await?).await,
            _ => Ok(()),
        }
    }

    /// This is for a run that can commit no more. A VACUUM that `has_committed` leaves its notice.
    pub async fn withdraw_notice(&self, has_committed: bool, stores: &Stores) -> Result<()> {
        let log = Log::open(&self.location, Access::Write, stores);
        match self.work() {
            Some(Work::Vacuum(vacuum)) if !has_committed => {
                notices::withdraw_for_vacuum(&log.await?, vacuum.before_ms).await
            }
            Some(Work::Restore(restoration)) => restoration.withdraw_notice(&log.await?, has_committed).await,
            _ => Ok(()),
        }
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
    table.header.file_retention().map_err(|problem| Error::about(&log.location, problem))
}
