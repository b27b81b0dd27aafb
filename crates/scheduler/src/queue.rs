//! The tasks of one job that should be launched, in the order in which they should be.
//!
//! After a shuffle nearly every task reads every producer, so one missing output holds up all of them. They stay queued
//! meanwhile, and wait as a [`Group`]: one look tells that none of them can run, and none is touched when the output is back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::prepared::Read;
use crate::vocabulary::*;

/// An input is wide if one task in this many of a stage reads it.
const WIDE_ONE_IN: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueuedTask {
    pub urgency: Urgency,
    /// The leading zeros of its input's size. Large tasks start first, but only by powers of two, so that tasks of like
    /// size start in order and read neighbouring parts of their producers' files. `disks` and `bundles` may add to it.
    pub smallness: u32,
    pub task: TaskId,
}

impl QueuedTask {
    fn least(urgency: Urgency) -> Self {
        Self { urgency, smallness: 0, task: TaskId { job: 0, stage: 0, index: 0 } }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// It is a rerun that readers are waiting for.
    Blocking,
    /// The same, in this stage, and it has a home. Earlier stages go first there, since later ones may read them.
    BlockingAtHome(StageId),
    Ordinary,
    /// A sick or silent worker may yet supply its output, so it goes after all else that the job must run.
    Replacement,
    /// An attempt at it is only slow, so it gets only a slot that the job has no other use for.
    Backup,
}

impl Urgency {
    pub fn is_blocking(self) -> bool {
        self < Urgency::Ordinary
    }

    /// Whether nothing else will supply its output. Only such a task is in a [`Group`].
    pub fn is_sole(self) -> bool {
        self <= Urgency::Ordinary
    }
}

/// First runs and reruns that wait for the same thing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Group {
    /// They are for any worker, and of their stage's [`WideInputs`] they read those whose bits are set.
    Homeless { stage: StageId, inputs: u64 },
    /// They are kept for this worker.
    Home(WorkerId),
}

/// The ranges of producers that many of a stage's tasks read.
pub(crate) struct WideInputs(Vec<(StageId, Range<u32>)>);

impl WideInputs {
    pub fn among(reads: &[Read], tasks: usize) -> Self {
        let wide = reads.iter().filter(|read| read.readers > 1 && read.readers * WIDE_ONE_IN >= tasks);
        Self(wide.map(|read| (read.stage, read.producers.clone())).take(u64::BITS as usize).collect())
    }

    /// The bits of those that the task reads.
    pub fn read_by(&self, task: &TaskShape) -> u64 {
        let position =
            |input: &Dependency| self.0.iter().position(|it| (it.0, &it.1) == (input.stage, &input.producers));
        task.dependencies.iter().filter_map(position).fold(0, |bits, position| bits | 1 << position)
    }

    pub fn select(&self, bits: u64) -> impl Iterator<Item = &(StageId, Range<u32>)> {
        self.0.iter().enumerate().filter(move |(position, _)| bits >> position & 1 == 1).map(|(_, input)| input)
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    all: BTreeSet<QueuedTask>,
    /// The tasks that are in a group, again. No group is empty.
    groups: BTreeMap<Group, BTreeSet<QueuedTask>>,
    /// The homes that have new room or a new first task since `dispatch` last looked.
    pub changed_homes: BTreeSet<WorkerId>,
}

/// It costs in proportion to the smaller set.
pub(crate) fn merge<T: Ord>(all: &mut BTreeSet<T>, mut more: BTreeSet<T>) {
    if all.len() < more.len() {
        std::mem::swap(all, &mut more);
    }
    all.extend(more);
}

impl Queue {
    pub fn insert(&mut self, entry: QueuedTask, group: Group) {
        assert!(self.all.insert(entry), "a task is queued only once");
        if entry.urgency.is_sole() {
            self.groups.entry(group).or_default().insert(entry);
            self.note_if_first(entry, group);
        }
    }

    /// Like [`Self::insert`] for each of these tasks of ordinary urgency, but builds the sets without searching them.
    /// It is quickest if they come in order.
    pub fn insert_all(&mut self, entries: impl Iterator<Item = (QueuedTask, Group)> + Clone) {
        merge(&mut self.all, entries.clone().map(|(entry, _)| entry).collect());
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        entries.for_each(|(entry, group)| groups.entry(group).or_default().push(entry));
        for (group, tasks) in groups {
            let tasks = BTreeSet::from_iter(tasks);
            let first = *tasks.first().expect("no group is empty");
            merge(self.groups.entry(group).or_default(), tasks);
            self.note_if_first(first, group);
        }
    }

    pub fn remove(&mut self, entry: QueuedTask, group: Group) {
        assert!(self.all.remove(&entry), "a task that is marked as queued is in the queue");
        self.note_if_first(entry, group);
        if self.groups.get_mut(&group).is_some_and(|tasks| tasks.remove(&entry) && tasks.is_empty()) {
            self.groups.remove(&group);
        }
    }

    fn note_if_first(&mut self, entry: QueuedTask, group: Group) {
        if let Group::Home(home) = group
            && self.group(group).first() == Some(&entry)
        {
            self.changed_homes.insert(home);
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn first(&self) -> Option<QueuedTask> {
        self.all.first().copied()
    }

    pub fn first_backup(&self) -> Option<QueuedTask> {
        self.all.range(QueuedTask::least(Urgency::Replacement)..).next().copied()
    }

    pub fn group(&self, group: Group) -> &BTreeSet<QueuedTask> {
        self.groups.get(&group).unwrap_or(const { &BTreeSet::new() })
    }

    pub fn homeless(&self) -> impl Iterator<Item = &BTreeSet<QueuedTask>> {
        self.groups.range(..Group::Home(0)).map(|(_, tasks)| tasks)
    }

    /// The group's tasks that are as urgent as its first, and how many those are.
    pub fn front(&self, group: Group) -> (impl DoubleEndedIterator<Item = TaskId>, usize) {
        let tasks = self.group(group);
        let (front, len) = match tasks.first().zip(tasks.last()) {
            Some((first, last)) if first.urgency != last.urgency => {
                let end = tasks.iter().find(|it| it.urgency != first.urgency).expect("the last is one");
                (tasks.range(..end), tasks.range(..end).count())
            }
            _ => (tasks.range(..), tasks.len()),
        };
        (front.map(|entry| entry.task), len)
    }

    /// The group's first task that is no rerun.
    pub fn first_ordinary(&self, group: Group) -> Option<QueuedTask> {
        self.group(group).range(QueuedTask::least(Urgency::Ordinary)..).next().copied()
    }

    pub fn count_homes(&self) -> usize {
        self.groups.len() - self.homeless().count()
    }

    /// The workers for which tasks are kept, from this id on.
    pub fn homes_from(&self, first: WorkerId) -> impl Iterator<Item = WorkerId> {
        let home = |(&group, _)| if let Group::Home(home) = group { Some(home) } else { None };
        self.groups.range(Group::Home(first)..).filter_map(home)
    }

    /// Has `dispatch` look at the worker again, if it is a home.
    pub fn mark_home(&mut self, worker: WorkerId) {
        self.changed_homes.extend(self.groups.contains_key(&Group::Home(worker)).then_some(worker));
    }

    pub fn mark_all_homes(&mut self) {
        self.changed_homes = self.homes_from(0).collect();
    }
}
