//! RESTORE: a new version with the files and the metadata of an older one. No data file is written.
//!
//! Invariant: it is committed only if no row has changed since it was worked out, and the files that it brings back are there.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::witness::look_for;
use super::{Change, WrittenFile};
use crate::log::{Header, LiveFile, Log, PinnedVersion, Version};
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    version: u64,
    read: PinnedVersion,
    /// That of the version that was read, and that of the one to restore.
    metadata: [Value; 2],
    removed: Vec<LiveFile>,
    /// Each comes with its statistics.
    restored: Vec<(LiveFile, Option<String>)>,
}

impl Restoration {
    pub async fn new(log: &Log, newest: &Version, wanted: &Version) -> Result<Self> {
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
        let (table_id, number) = (newest.snapshot.metadata().id().to_owned(), newest.snapshot.version());
        Ok(Restoration {
            version,
            read: PinnedVersion { location: log.location.clone(), table_id, number },
            metadata: [newest, wanted].map(|it| it.header.metadata.clone()),
            removed,
            restored: restored.into_iter().map(|file| (file.clone(), file.statistics)).collect(),
        })
    }

    /// The files that it brings back, as the log spells them.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.restored.iter().map(|(file, _)| file.path.as_str())
    }

    pub fn as_change<'a>(&'a self, empty: Change<'a>) -> Change<'a> {
        let (parameters, read_version) = (json!({"version": self.version.to_string()}), Some(&self.read));
        Change { parameters, read_version, rewritten: &self.removed, restored: &self.restored, ..empty }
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
