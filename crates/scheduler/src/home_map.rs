//! What `homes` remembers of each stage: who prefetches its output, and which of its inputs can have a home at all.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::graph::Stage;
use crate::vocabulary::{Dependency, StageId, StageShape, WorkerId};

/// Where a stage's output is being prefetched.
#[derive(Default)]
pub(crate) struct HomeMap {
    /// It is empty until some bucket has a home.
    by_bucket: Vec<Option<WorkerId>>,
    /// Every worker that was told to prefetch some of it, even if others have since taken its buckets over.
    workers: BTreeSet<WorkerId>,
}

impl HomeMap {
    pub fn workers(&self) -> &BTreeSet<WorkerId> {
        &self.workers
    }

    pub fn insert(&mut self, buckets: &Range<u32>, home: WorkerId) {
        self.workers.insert(home);
        self.fill(buckets, home);
    }

    /// Gives more buckets to a worker that is a home already.
    pub fn fill(&mut self, buckets: &Range<u32>, home: WorkerId) {
        self.by_bucket.resize(self.by_bucket.len().max(buckets.end as usize), None);
        self.by_bucket[buckets.start as usize..buckets.end as usize].fill(Some(home));
    }

    /// Makes the worker the home of nothing. Returns whether it had been told to prefetch anything.
    pub fn remove(&mut self, worker: WorkerId) -> bool {
        let was_home = self.workers.remove(&worker);
        if was_home {
            self.by_bucket.iter_mut().for_each(|home| _ = home.take_if(|home| *home == worker));
        }
        was_home
    }

    /// The worker that is the home of at least half of these buckets.
    pub fn home_of(&self, buckets: &Range<u32>) -> Option<WorkerId> {
        let homes = self.by_bucket.get(buckets.start as usize..buckets.end as usize)?;
        let middle = *homes.get(homes.len() / 2)?;
        middle.filter(|_| homes.iter().filter(|&&home| home == middle).count() * 2 >= homes.len())
    }

    /// Each run of neighbouring buckets that have the same home.
    pub fn ranges(&self) -> Vec<(Range<u32>, WorkerId)> {
        let (mut ranges, mut end) = (Vec::new(), 0);
        for run in self.by_bucket.chunk_by(|a, b| a == b) {
            let start = end;
            end += run.len() as u32;
            ranges.extend(run[0].map(|home| (start..end, home)));
        }
        ranges
    }
}

/// A stage's tasks, by the stage and the middle bucket of each of their own inputs. Only the home of that bucket can be theirs.
pub(crate) struct ReadersByBucket(BTreeSet<(StageId, u32, u32)>);

impl ReadersByBucket {
    pub fn of(stage: &Stage) -> Self {
        let keys =
            |index| stage.own_inputs(index).map(move |it| (it.stage, it.buckets.start.midpoint(it.buckets.end), index));
        Self((0..stage.tasks.len() as u32).flat_map(keys).collect())
    }

    pub fn readers(&self, Dependency { stage, buckets, .. }: &Dependency) -> impl Iterator<Item = u32> {
        self.0.range((*stage, buckets.start, 0)..(*stage, buckets.end, 0)).map(|&(.., index)| index)
    }
}

/// The inputs that several of a stage's tasks read, such as a broadcast table or a hot bucket that is read in slices.
/// They get no home, since all those tasks would then go to one worker.
pub(crate) struct CommonInputs {
    /// For each input of each task, in order, and where each task's begin.
    is_common: Vec<bool>,
    starts: Vec<usize>,
}

impl CommonInputs {
    pub fn of(shape: &StageShape) -> Self {
        let (mut reads, mut starts) = (Vec::new(), Vec::new());
        for task in &shape.tasks {
            starts.push(reads.len());
            let keys = task.dependencies.iter().map(|it| (it.stage, it.buckets.start, it.buckets.end));
            reads.extend(keys.zip(reads.len()..).map(|(key, position)| (key, position, starts.len())));
        }
        reads.sort_unstable();
        let mut is_common = vec![false; reads.len()];
        for readers in reads.chunk_by(|a, b| a.0 == b.0).filter(|it| it[0].2 != it[it.len() - 1].2) {
            readers.iter().for_each(|&(_, position, _)| is_common[position] = true);
        }
        Self { is_common, starts }
    }

    /// Whether each of the task's inputs is common. Those of the later tasks follow.
    pub fn starting_at(&self, task: u32) -> &[bool] {
        &self.is_common[self.starts[task as usize]..]
    }
}
