//! Jobs, stages, tasks and attempts. An attempt is kept with its worker, and its task knows which that is.
//!
//! Each has *facts*, which only `ledger` changes and a successor therefore shares, and *conclusions*, which `need`
//! draws from the facts and from the workers' health.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::homes::{Homes, SharedInputs};
use crate::locations::Table;
use crate::sums::{Demand, Sums};
use crate::*;

#[derive(Default)]
pub(crate) struct Job {
    pub user: String,
    pub priority: i32,
    pub stages: Vec<Stage>,
    pub compute_ms: Millis,
    pub shuffle_bytes: u64,
    /// Those that may hold anything of this job.
    pub workers: BTreeSet<WorkerId>,

    /// The tasks that should be launched, most urgent first.
    pub queue: BTreeSet<Ticket>,
    /// Those of them that are of ordinary urgency, by their home. No list is empty.
    pub by_home: BTreeMap<Option<WorkerId>, BTreeSet<Ticket>>,
    /// What this scheduler has ordered copied. A successor begins the budget anew.
    pub copied_bytes: u64,
    /// The attempts that are not blocked.
    pub active: u32,
    /// How far it is ahead of its due, in attempts: see `shares`.
    pub lead: f64,
    /// Of jobs with equal shares, the one with the lowest goes first.
    pub turn: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket {
    pub urgency: Urgency,
    /// Large tasks start first, but only by powers of two. Tasks of like size start in order, and so read
    /// neighbouring parts of their producers' files.
    pub size: Reverse<Option<u32>>,
    pub task: TaskId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Readers wait for it.
    Blocking,
    Ordinary,
    /// A slow or silent worker may yet supply it, so it gets only a slot that the job has no other use for.
    Spare,
}

pub(crate) struct Stage {
    pub shape: Arc<StageShape>,
    pub tasks: Vec<Task>,
    /// The tasks that have a result, whether or not their output still exists.
    finished: usize,
    pub has_readers: bool,
    /// Each finished task's [`input_term`].
    pub terms: Sums,
    pub pace: Pace,
    /// How long a chain of reruns, one in each earlier stage, takes to restore this stage's input.
    pub lineage_ms: Millis,

    pub demand: Demand,
    /// The outputs that cannot be read now.
    pub missing: BTreeSet<u32>,
    /// For some of those, the readers to look at again when it can.
    pub waiters: BTreeMap<u32, BTreeSet<TaskId>>,
    pub table: Table,
    pub homes: Homes,
    pub shared_inputs: SharedInputs,
}

/// Totals over a stage's attempts.
#[derive(Default)]
pub(crate) struct Pace {
    pub attempts: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub compute_ms: Millis,
    /// Over the attempts whose wait for their input is known.
    pub fetches: u64,
    pub fetch_ms: Millis,
}

#[derive(Default)]
pub(crate) struct Task {
    /// The current version. It outlives its copies, so that a rerun can be compared with it.
    pub product: Option<Product>,
    pub holders: Vec<WorkerId>,
    /// The workers that have an attempt at it.
    pub runners: Vec<WorkerId>,
    pub launches: u32,
    pub runs: u32,
    /// Why it would start again, once it has started.
    pub cause: Option<Reason>,
    pub setbacks: Setbacks,

    /// Whether it counts in the demand on its inputs.
    pub hungry: bool,
    pub queued: Option<Urgency>,
    /// The worker that it is kept for until its first launch, because that is prefetching its input.
    pub home: Option<WorkerId>,
    /// Whether it is queued for the sake of an idle worker. If it went to a busy one, it would be taken back for ever.
    pub was_taken_back: bool,
    /// The holder that readers are sent to.
    pub location: Option<WorkerId>,
}

/// What has gone wrong since a task last finished.
#[derive(Default)]
pub(crate) struct Setbacks {
    pub failures: u32,
    pub deaths: u32,
    /// Those of the deaths that another task may have caused.
    pub shared_deaths: u32,
    /// Full disks and stale inputs. They are not the task's fault, but must not go on for ever.
    pub excused: u32,
    pub failed_copies: u32,
    /// The memory that it asked for when it outgrew a worker.
    pub needed_memory: u64,
    /// The workers on which it met [`Failure::Access`].
    pub denied_on: Vec<WorkerId>,
}

#[derive(Clone, Copy)]
pub(crate) struct Attempt {
    pub id: AttemptId,
    pub worker: WorkerId,
    /// `None` while it fetches or waits for a slot.
    pub run: Option<u32>,

    /// When it was launched, if a slot was free for it, so that it has only its input to wait for.
    pub fetching_since: Option<Millis>,
    pub started_at: Millis,
    /// The longest stall of its worker's disk or slots while it has computed, which is not held against it.
    pub stalled_ms: Millis,
    /// It waits for an output that cannot be read now, so it does not count against its worker or its job.
    pub blocked: bool,
    /// Its worker has said that it has all its input, so it is not blocked whatever is lost.
    pub is_ready: bool,
    /// Whether its task deserves a speculative attempt.
    pub slow: bool,
}

impl Attempt {
    pub fn has_started(&self) -> bool {
        self.run.is_some()
    }
}

impl Job {
    /// Whether a stage of this shape reads only outputs that the job has.
    pub fn admits(&self, shape: &StageShape) -> bool {
        shape.tasks.iter().flat_map(|task| &task.dependencies).all(|Dependency { stage, producers, buckets }| {
            self.stages.get(*stage as usize).is_some_and(|stage| {
                !stage.shape.durable
                    && buckets.start <= buckets.end
                    && producers.start <= producers.end
                    && producers.end as usize <= stage.tasks.len()
            })
        })
    }
}

impl Stage {
    pub fn new(shape: Arc<StageShape>, lineage_ms: Millis) -> Self {
        let len = shape.tasks.len();
        Stage {
            homes: Homes::default(),
            shared_inputs: SharedInputs::of(&shape),
            shape,
            tasks: (0..len).map(|_| Task::default()).collect(),
            finished: 0,
            has_readers: false,
            terms: Sums::new(len),
            pace: Pace::default(),
            lineage_ms,
            demand: Demand::new(len),
            missing: BTreeSet::new(),
            waiters: BTreeMap::new(),
            table: Table::default(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.finished == self.tasks.len()
    }

    /// The one rule. Until a stage has readers, the planner may want any of it.
    pub fn needs(&self, index: u32) -> bool {
        !self.has_readers || self.demand.covers(index)
    }

    pub fn set_product(&mut self, id: TaskId, product: Option<Product>) {
        if let Some(old) = std::mem::replace(&mut self.tasks[id.index as usize].product, product) {
            self.terms.add(id.index, input_term(id.stage, id.index, old.digest).wrapping_neg());
            self.finished -= 1;
        }
        if let Some(new) = product {
            self.terms.add(id.index, input_term(id.stage, id.index, new.digest));
            self.finished += 1;
        }
    }
}

impl Pace {
    pub fn mean_ms(&self) -> Millis {
        self.compute_ms / self.attempts.max(1)
    }

    /// Never below the mean, since a small task has fixed costs too.
    pub fn expected_ms(&self, input_bytes: u64) -> Millis {
        self.mean_ms().max(self.ms_for(input_bytes))
    }

    pub fn ms_for(&self, input_bytes: u64) -> Millis {
        (self.compute_ms as f64 * input_bytes as f64 / self.input_bytes.max(1) as f64) as Millis
    }
}

/// Look-ups for ids that are known to be live. Those from outside go through [`Scheduler::find_task`] first.
impl Scheduler {
    pub(crate) fn find_task(&self, id: TaskId) -> Option<&Task> {
        self.jobs.get(&id.job)?.stages.get(id.stage as usize)?.tasks.get(id.index as usize)
    }

    pub(crate) fn job_mut(&mut self, id: JobId) -> &mut Job {
        self.jobs.get_mut(&id).expect("the job is live")
    }

    pub(crate) fn stage(&self, id: TaskId) -> &Stage {
        &self.jobs[&id.job].stages[id.stage as usize]
    }

    pub(crate) fn stage_mut(&mut self, id: TaskId) -> &mut Stage {
        &mut self.job_mut(id.job).stages[id.stage as usize]
    }

    pub(crate) fn shape(&self, id: TaskId) -> &TaskShape {
        &self.stage(id).shape.tasks[id.index as usize]
    }

    pub(crate) fn task(&self, id: TaskId) -> &Task {
        &self.stage(id).tasks[id.index as usize]
    }

    pub(crate) fn task_mut(&mut self, id: TaskId) -> &mut Task {
        &mut self.stage_mut(id).tasks[id.index as usize]
    }

    /// A missing output that the task reads. It takes the last, because reruns tend to finish in order.
    pub(crate) fn blocker(&self, id: TaskId) -> Option<TaskId> {
        self.shape(id).dependencies.iter().find_map(|&Dependency { stage, ref producers, .. }| {
            let missing = &self.stage(TaskId { stage, ..id }).missing;
            missing.range(producers.clone()).next_back().map(|&index| TaskId { stage, index, ..id })
        })
    }

    /// What [`Product::input_digest`] is for an attempt that read the current version of everything.
    pub(crate) fn input_digest(&self, id: TaskId) -> Digest {
        let sum = |input: &Dependency| self.stage(TaskId { stage: input.stage, ..id }).terms.over(&input.producers);
        self.shape(id).dependencies.iter().map(sum).fold(0, u64::wrapping_add)
    }
}
