//! Tells readers where outputs are.
//!
//! A worker gets a stage's whole table before its first reader of that stage, and after that only changes. Changes
//! gather until the next tick, unless they are what readers wait for. Each list is built once and shared.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::*;

type Entry = (u32, Option<WorkerId>);

/// A whole table is sent with corrections, until they reach one entry in this many.
const ENTRIES_PER_CORRECTION: usize = 32;
/// While only prefetches follow a table, its changes gather until there is one for this many subscribers. Otherwise
/// the messages would be tasks times workers.
const SUBSCRIBERS_PER_CHANGE: usize = 4;

#[derive(Default)]
pub(crate) struct Table {
    pub subscribers: BTreeSet<WorkerId>,
    changed: BTreeSet<u32>,
    whole: Option<Arc<[Entry]>>,
    /// Where `whole` is out of date. After a takeover each returning worker changes the table and then needs it, so
    /// building it anew for each would cost tasks x workers.
    outdated: BTreeSet<u32>,
}

impl Scheduler {
    pub(crate) fn set_location(&mut self, id: TaskId, location: Option<WorkerId>) {
        if std::mem::replace(&mut self.task_mut(id).location, location) != location {
            let table = &mut self.stage_mut(id).table;
            if let Some(whole) = &table.whole {
                table.outdated.insert(id.index);
                if table.outdated.len() * ENTRIES_PER_CORRECTION > whole.len() {
                    (table.whole, table.outdated) = (None, BTreeSet::new());
                }
            }
            if !table.subscribers.is_empty() {
                table.changed.insert(id.index);
            }
        }
    }

    /// Brings the worker's tables up to date for every stage that `reader` reads.
    pub(crate) fn subscribe(&mut self, worker: WorkerId, reader: TaskId) {
        let shape = self.stage(reader).shape.clone();
        for input in &shape.tasks[reader.index as usize].dependencies {
            self.subscribe_to_stage(worker, reader.job, input.stage);
        }
    }

    pub(crate) fn subscribe_to_stage(&mut self, worker: WorkerId, job: JobId, stage: StageId) {
        self.publish(job, stage);
        let input = &mut self.job_mut(job).stages[stage as usize];
        if input.table.subscribers.insert(worker) {
            let list = || (0..).zip(input.tasks.iter().map(|task| task.location)).collect();
            let whole = input.table.whole.get_or_insert_with(list).clone();
            let current = |&index: &u32| (index, input.tasks[index as usize].location);
            let corrections: Arc<[Entry]> = input.table.outdated.iter().map(current).collect();
            self.order(worker, Order::Locations { job, stage, changes: whole });
            if !corrections.is_empty() {
                self.order(worker, Order::Locations { job, stage, changes: corrections });
            }
        }
    }

    pub(crate) fn unsubscribe(&mut self, worker: WorkerId) {
        for stage in self.jobs.values_mut().flat_map(|job| &mut job.stages) {
            stage.table.subscribers.remove(&worker);
        }
    }

    pub(crate) fn publish(&mut self, job: JobId, stage: StageId) {
        let source = &mut self.job_mut(job).stages[stage as usize];
        if source.table.changed.is_empty() {
            return;
        }
        let changed = std::mem::take(&mut source.table.changed);
        let changes: Arc<[_]> =
            changed.into_iter().map(|index| (index, source.tasks[index as usize].location)).collect();
        for worker in source.table.subscribers.clone() {
            self.order(worker, Order::Locations { job, stage, changes: changes.clone() });
        }
    }

    pub(crate) fn publish_all(&mut self) {
        let is_due = |stage: &graph::Stage| {
            stage.has_readers || stage.table.changed.len() * SUBSCRIBERS_PER_CHANGE >= stage.table.subscribers.len()
        };
        let mut due = Vec::new();
        for (&id, job) in &self.jobs {
            due.extend((0..).zip(&job.stages).filter(|(_, stage)| is_due(stage)).map(|(stage, _)| (id, stage)));
        }
        due.into_iter().for_each(|(job, stage)| self.publish(job, stage));
    }
}
