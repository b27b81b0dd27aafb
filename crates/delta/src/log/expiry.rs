//! Cleans a log of its expired versions, whose statistics still show the values of rows that have since been deleted.
//!
//! Invariant: a version goes only once a later one has been read back from its own checkpoint, which carries on every id's
//! verdict. Versions go in order, the oldest first, as the commit's anchor expects of all who clean a log. A late writer may
//! take a name that has been freed, but that confirms nothing: a job's verdict is read from the newest version.

use itertools::Itertools;
use object_store::ObjectMeta;

use super::{LOG_FOLDER, Log};
use crate::{Error, Result};

impl Log {
    /// Deletes the versions that had been followed by another at that time. `files` are the table's [own](Log::own_files).
    pub(super) async fn expire_versions(&self, files: &[ObjectMeta], time_ms: i64) -> Result<()> {
        let Some(first_kept) = self.last_version_before(time_ms).await? else { return Ok(()) };
        let folder = Some(self.root.clone().join(LOG_FOLDER));
        // Commits, checkpoints, checksums and compacted commits all begin with their first version.
        let numbered = files.iter().filter(|file| file.location.parent() == folder).filter_map(|file| {
            let (number, _) = file.location.filename()?.split_once('.').filter(|(number, _)| number.len() == 20)?;
            Some((number.parse::<u64>().ok()?, file.location.clone()))
        });
        let expired = numbered.filter(|(version, _)| *version < first_kept).into_group_map();
        if expired.is_empty() {
            return Ok(());
        }
        match self.make_self_contained(first_kept).await {
            Err(Error::Data(problem)) => {
                tracing::warn!("a log keeps its expired versions until a later one has a checkpoint: {problem}");
                return Ok(());
            }
            made => made?,
        }
        for (_, files) in expired.into_iter().sorted() {
            self.delete_all(files).await?;
        }
        Ok(())
    }

    /// It must be old by its file's time and by its writer's, since either may be wrong.
    async fn last_version_before(&self, time_ms: i64) -> Result<Option<u64>> {
        let commits = self.commits().await?;
        let old = commits.iter().take_while(|(_, file)| file.last_modified.timestamp_millis() <= time_ms).count();
        for commit in commits[..old].iter().rev() {
            if let Some((version, _, info)) = self.own_entry(commit).await?
                && info["timestamp"].as_i64().is_none_or(|written| written <= time_ms)
            {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    async fn make_self_contained(&self, version: u64) -> Result<()> {
        self.in_turn(|| self.try_checkpoint(Some(version))).await?;
        let unread = || Error::about(&self.location, format!("the checkpoint of version {version} is not read"));
        let loaded = self.load(Some(version)).await?.ok_or_else(unread)?;
        self.replay_files(&loaded, false).await?;
        let scan = loaded.snapshot.scan_builder().build().map_err(|error| self.explain(error))?;
        (scan.snapshot().log_segment().checkpoint_version == Some(version)).then_some(()).ok_or_else(unread)
    }
}
