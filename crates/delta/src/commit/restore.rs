//! RESTORE: a new version with the files and the metadata of an older one. No data file is written.
//!
//! Invariant: it is committed only if no row has changed since it was worked out, and the files that it brings back are there.
//! Nor may a VACUUM have resolved to delete them. Any program's spares what was removed within the table's retention. Ours may be
//! forced to take more, and so first announce their time, in the name of an empty file.

use std::collections::HashSet;

use chrono::{TimeDelta, Utc};
use futures::TryStreamExt;
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::site::{discard, store_time_ms};
use super::witness::look_for;
use super::{Change, SITE_FOLDER, WrittenFile};
use crate::log::{Header, LiveFile, Log, PinnedVersion, Version};
use crate::{Error, Result};

const ANNOUNCEMENT: &str = "vacuum-";
pub(super) const EXPIRED: &str = "its files are near the end of their retention, or past it, so a VACUUM may be deleting \
    them; end the RESTORE with FORCE, once you are sure that none is running";

/// Tells later RESTOREs that files which were removed by this time may be deleted at any moment.
pub async fn announce_vacuum(log: &Log, before_ms: i64) -> Result<()> {
    let path = log.root.clone().join(SITE_FOLDER).join(format!("{ANNOUNCEMENT}{before_ms}"));
    log.store.put(&path, "".into()).await.map_err(|error| log.explain(error))?;
    // The last but one stays too, or a listing that is under way might see neither.
    for (_, superseded) in announcements(log).await?.into_iter().rev().skip(2) {
        discard(log, Some(superseded)).await;
    }
    Ok(())
}

/// In the order of their times.
async fn announcements(log: &Log) -> Result<Vec<(i64, Path)>> {
    let listing = log.store.list(Some(&log.root.clone().join(SITE_FOLDER)));
    let files: Vec<ObjectMeta> = listing.try_collect().await.map_err(|error| log.explain(error))?;
    let time = |file: &Path| file.filename()?.strip_prefix(ANNOUNCEMENT)?.parse().ok();
    Ok(files.into_iter().filter_map(|file| Some((time(&file.location)?, file.location))).sorted().collect())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    version: u64,
    read: PinnedVersion,
    /// That of the version that was read, and that of the one to restore.
    metadata: [Value; 2],
    removed: Vec<LiveFile>,
    /// Each comes with its statistics.
    restored: Vec<(LiveFile, Option<String>)>,
    deadline_ms: Option<i64>,
}

impl Restoration {
    /// `retention` is the table's, unless the user vouches that no VACUUM is running.
    pub async fn new(log: &Log, newest: &Version, wanted: &Version, retention: Option<TimeDelta>) -> Result<Self> {
        let (mut removed, mut restored) = (log.files(newest).await?, log.replay_files(wanted, true).await?);
        let key = |file: &LiveFile| json!([file.path, file.deletion_vector]).to_string();
        let [now, then] = [&removed, &restored].map(|files| files.iter().map(key).collect::<HashSet<_>>());
        removed.retain(|file| !then.contains(&key(file)));
        restored.retain(|file| !now.contains(&key(file)));

        let version = wanted.snapshot.version();
        let refuse =
            |why: String| Err(Error::about(&log.location, format!("version {version} cannot be restored: {why}")));
        let is_elsewhere = |path: &str| path.starts_with('/') || path.contains(":/");
        if let Some(file) = restored.iter().find(|file| file.deletion_vector.is_some() || is_elsewhere(&file.path)) {
            return refuse(format!("its file {} has a deletion vector, or is outside the table's folder", file.path));
        }
        let needed: Vec<_> = restored.iter().map(WrittenFile::of).collect();
        if let Some(lost) = look_for(log, &needed).await?.0.first() {
            return refuse(format!("its file {} is gone, as after a VACUUM", lost.path));
        }
        let mut deadline_ms = None;
        if let Some(retention) = retention
            && let Some(removed_ms) = first_removal(log, newest, &restored).await?
        {
            // The last seventh, which is usually a day, allows for wrong clocks and for a commit that is slow to land.
            let deadline = removed_ms.saturating_add(retention.num_milliseconds() / 7 * 6);
            let now = store_time_ms(log).await?.max(Utc::now().timestamp_millis());
            if now > deadline || announcements(log).await?.iter().any(|(before_ms, _)| removed_ms <= *before_ms) {
                return refuse(EXPIRED.into());
            }
            deadline_ms = Some(deadline);
        }
        let (table_id, number) = (newest.snapshot.metadata().id().to_owned(), newest.snapshot.version());
        Ok(Restoration {
            version,
            read: PinnedVersion { location: log.location.clone(), table_id, number },
            metadata: [newest, wanted].map(|it| it.header.metadata.clone()),
            removed,
            restored: restored.into_iter().map(|file| (file.clone(), file.statistics)).collect(),
            deadline_ms,
        })
    }

    /// The files that it brings back, as the log spells them.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.restored.iter().map(|(file, _)| file.path.as_str())
    }

    pub fn as_change<'a>(&'a self, empty: Change<'a>) -> Change<'a> {
        let (parameters, read_version) = (json!({"version": self.version.to_string()}), Some(&self.read));
        Change {
            parameters,
            read_version,
            rewritten: &self.removed,
            restored: &self.restored,
            deadline_ms: self.deadline_ms,
            ..empty
        }
    }

    /// The protocol stays, since it never goes back.
    pub fn header_after(&self, mut header: Header) -> Result<Header, String> {
        let [read, wanted] = &self.metadata;
        for part in ["schemaString", "partitionColumns", "configuration"] {
            if std::mem::replace(&mut header.metadata[part], wanted[part].clone()) != read[part] {
                return Err("its columns or properties are not as they were".into());
            }
        }
        Ok(header)
    }
}

/// Since when one of these files has been out of the table. A removal whose time the log lacks counts as long ago.
async fn first_removal(log: &Log, newest: &Version, files: &[LiveFile]) -> Result<Option<i64>> {
    let times = log.removals(newest).await?.into_iter().into_grouping_map().max();
    Ok(files.iter().map(|file| times.get(&file.path).copied().flatten().unwrap_or(0)).min())
}
