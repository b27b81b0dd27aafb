//! This worker's copy of the table that says which worker holds each output. All its readers share it.
//!
//! Every change takes a new version number. A reader remembers the version at which it looked. So it can tell that an
//! output has moved since, and that a complaint about the old holder would be out of date.
//!
//! The table names sources and not the coordinator's worker ids, so it stays usable while there is no coordinator.

use std::collections::BTreeMap;
use std::sync::Arc;

use reweave_scheduler::{JobId, Saved, StageId, TaskId};

use crate::overflow::SavedOutput;
use crate::source::Source;

#[derive(Default)]
pub struct Locations {
    pub version: u64,
    tables: BTreeMap<(JobId, StageId), Vec<Entry>>,
}

#[derive(Clone, Default)]
struct Entry {
    holder: Option<Arc<Source>>,
    /// If the holder is the store.
    saved: Option<Arc<SavedOutput>>,
    version: u64,
}

impl Locations {
    pub fn holder(&self, task: TaskId) -> Option<&Arc<Source>> {
        self.entry(task)?.holder.as_ref()
    }

    pub fn saved(&self, task: TaskId) -> Option<Arc<SavedOutput>> {
        self.entry(task)?.saved.clone()
    }

    pub fn has_moved_since(&self, task: TaskId, version: u64) -> bool {
        self.entry(task).is_none_or(|entry| entry.version > version)
    }

    /// Records where an output is. With no holder, its readers wait until it has been recomputed.
    pub fn set(&mut self, task: TaskId, holder: Option<Arc<Source>>) {
        self.set_with(task, holder, None);
    }

    pub fn set_with(&mut self, task: TaskId, holder: Option<Arc<Source>>, saved: Option<Saved>) {
        let table = self.tables.entry((task.job, task.stage)).or_default();
        let index = task.index as usize;
        if table.len() <= index {
            table.resize(index + 1, Entry::default());
        }
        let incarnation = |holder: &Option<Arc<Source>>| holder.as_ref().map(|source| source.incarnation);
        let old = &table[index];
        if incarnation(&old.holder) != incarnation(&holder) || old.saved.as_ref().map(|it| it.saved) != saved {
            self.version += 1;
            table[index] = Entry { holder, saved: saved.map(SavedOutput::new), version: self.version };
        }
    }

    pub fn retain_stages(&mut self, is_live: impl Fn(JobId, StageId) -> bool) {
        self.tables.retain(|&(job, stage), _| is_live(job, stage));
    }

    fn entry(&self, task: TaskId) -> Option<&Entry> {
        self.tables.get(&(task.job, task.stage))?.get(task.index as usize)
    }
}
