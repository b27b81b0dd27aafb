//! Jobs, stages and tasks.
//!
//! Each has *facts*, which only `ledger` changes and a successor therefore learns from the job log, and *conclusions*,
//! which are drawn anew from the facts and from the workers' health. In each struct the facts come first.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::api::Reason;
use crate::home_map::{CommonInputs, HomeMap, ReadersByBucket};
use crate::line::Behind;
use crate::locations::LocationTable;
use crate::prepared::{Read, Reads};
use crate::queue::{Group, Queue, Urgency, WideInputs};
use crate::sums::{Demand, Sums};
use crate::vocabulary::*;

/// After this many workers have died under it, a task is suspected of killing them.
const SUSPECT_DEATHS: u32 = 2;
/// See [`TaskShape::is_wide`].
const WIDE_OUTPUTS: usize = 4_096;

#[derive(Default)]
pub(crate) struct Job {
    pub user: String,
    pub priority: i32,
    pub stages: Vec<Stage>,
    pub compute_ms: Millis,
    pub shuffle_bytes: u64,
    /// What it has put in the store, where it stays until the job ends.
    pub saved_bytes: u64,
    /// The workers that may hold anything of this job, and so must be told when it ends.
    pub workers: BTreeSet<WorkerId>,
    /// Whether a running attempt was stopped for another job, so that it has computed for longer than `compute_ms` says.
    pub was_preempted: bool,
    /// The job for which `crowding` has set it aside.
    pub makes_room_for: Option<JobId>,

    pub queue: Queue,
    /// The tasks that were taken from each home, which still has their input.
    pub stolen: BTreeMap<WorkerId, Vec<TaskId>>,
    /// The homes that lack room for all the input of their tasks.
    pub homes_in_waves: BTreeSet<WorkerId>,
    /// How many of its attempts are not blocked.
    pub active_attempts: u32,
    /// The most [`Task::launches_in_vain`] of any of its tasks.
    pub most_launches_in_vain: u32,
    /// When it last turned out to have waited in vain, for a mount that hangs or for a worker that is stuck.
    pub last_hang: Option<Millis>,
    /// How many of its stages had finished when `overflow` last kept full disks from failing it.
    pub outgrew_disks_at: Option<usize>,
    /// Whether it commits to a table, and where it then stands in its user's `line`.
    pub writes: bool,
    pub behind: Option<Behind>,
    pub last_launch: Millis,
    /// Since when `forecasts` has found that the disks cannot hold it.
    pub too_large_since: Option<Millis>,
    /// For `crowding`: the last tick at which it had a task to run, and whether jobs as urgent have given way to one of its tasks.
    pub last_had_work: Millis,
    pub has_displaced_equals: bool,
}

pub(crate) struct Stage {
    pub shape: Arc<StageShape>,
    pub tasks: Vec<Task>,
    /// How many tasks have a result, whether or not their output still exists.
    finished: usize,
    /// Whether a stage that reads this one has been planned, and which those are.
    pub has_readers: bool,
    pub readers: Vec<StageId>,
    /// For each bucket, whether a stage that is not preliminary reads it, and for how many that holds.
    pub is_read: Vec<bool>,
    pub read_buckets: usize,
    /// The [`input_term`] of each finished task.
    pub terms: Sums,
    pub totals: Totals,
    pub input_bytes: u64,
    pub largest_input_bytes: u64,
    /// How long a chain of reruns, one in each earlier stage, takes to restore this stage's input.
    pub lineage_ms: Millis,
    /// For each worker on which one of its attempts has succeeded or failed, whether the last of those succeeded.
    pub last_succeeded: BTreeMap<WorkerId, bool>,

    pub seats: Vec<Seat>,
    pub demand: Demand,
    /// Like `demand`, but with the readers that are computing too.
    pub unfinished_readers: Demand,
    /// How many of its tasks must run.
    pub must_run: u32,
    /// Whether it belongs only to a plan that has been given up.
    pub is_void: bool,
    /// The part of the query whose rows it has, if the query has that part again, and this is its latest stage.
    pub repeated_part: Option<usize>,
    /// Whether `disks` has deleted any of its outputs.
    pub is_evicted: bool,
    /// The outputs that can be read, but from only one worker, and not from the store.
    pub lone: BTreeSet<u32>,
    /// If there is a store: the outputs that can be read, and are not in it.
    pub unsaved: BTreeSet<u32>,
    /// The outputs that cannot be read now.
    pub missing: BTreeSet<u32>,
    /// For some of the missing outputs, the readers to review when the output can be read again.
    pub waiters: BTreeMap<u32, BTreeSet<TaskId>>,
    pub locations: LocationTable,
    pub homes: HomeMap,
    pub common_inputs: CommonInputs,
    pub wide_inputs: WideInputs,
    /// It is built when a worker first connects with some of this stage's input.
    pub tasks_by_bucket: OnceCell<ReadersByBucket>,
}

/// Totals over a stage's finished attempts, from which the time of its other tasks is estimated.
#[derive(Default)]
pub(crate) struct Totals {
    pub attempts: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub compute_ms: Millis,
    /// How many attempts had a free slot while they fetched, and how long those took to fetch.
    pub fetches: u64,
    pub fetch_ms: Millis,
}

#[derive(Default)]
pub(crate) struct Task {
    /// The current version of its result. It outlives the output's copies, so that a rerun can be compared with it.
    pub product: Option<Product>,
    /// The workers that have a copy of its output.
    pub holders: Vec<WorkerId>,
    /// Whether the store has its output, and how often that has proved to be of no use.
    pub is_saved: bool,
    pub lost_saves: u8,
    /// The workers that have an attempt at it. The attempts themselves are kept with those workers.
    pub attempt_workers: Vec<WorkerId>,
    /// How many of its attempts were launched, and how many of them started.
    pub launches: u32,
    pub runs: u32,
    /// How many of its attempts came to nothing, though no worker died.
    pub launches_in_vain: u32,
    /// The reason that will be given if it starts again.
    pub rerun_reason: Option<Reason>,
    pub failures: Failures,

    pub must_run: bool,
    /// Whether it must run and has not started computing, so that it counts in its producers' `demand`.
    pub needs_input: bool,
    /// Whether `backoff` keeps it out of the queue for now.
    pub is_backing_off: bool,
    /// Whether `churn` has found that it outlasts most workers.
    pub is_hedged: bool,
    /// Whether it is queued for the sake of an idle worker. If it went to a busy one, it would be taken back for ever.
    pub was_taken_back: bool,
    /// The holder of each copy of its output that proved bad. Unlike its failures, these outlast a rerun's success.
    pub bad_copies: Vec<WorkerId>,
    /// The holder of each copy that was deleted, bad or not.
    pub former_holders: Vec<WorkerId>,
    /// The readers that are known to have given up the last of those copies, so that they can only mean a newer one.
    pub past_the_last_copy: Vec<WorkerId>,
}

/// Where a task waits. It is kept apart from the far larger [`Task`], so that queueing a whole stage touches little memory.
#[derive(Clone, Copy)]
pub(crate) struct Seat {
    pub queued: Option<Urgency>,
    /// The worker that it is kept for until its next launch, because that worker is prefetching its input.
    pub home: Option<WorkerId>,
    /// Whether that worker has yet to be told to.
    pub awaits_a_wave: bool,
    /// If it uses the cache, the worker whose cache should have its files.
    pub keeper: Option<WorkerId>,
    /// What its place in the queue and its homeless group take from its shape.
    pub smallness: u32,
    pub wide_inputs: u64,
}

/// What has gone wrong with a task since it last finished.
#[derive(Default, PartialEq)]
pub(crate) struct Failures {
    /// How many of its attempts met an error of storage or disk, and when the first of those did.
    pub errors: u32,
    pub first_error: Option<Millis>,
    /// How many workers died while it ran, and how many of those were running another task too.
    pub deaths: u32,
    pub shared_deaths: u32,
    /// When the first of those deaths was, and the latest.
    pub first_death: Option<Millis>,
    pub last_death: Option<Millis>,
    /// The workers that died under it, and may only have been restarts of the one that had died before.
    pub likely_restarts: Vec<WorkerId>,
    /// How many attempts met a full disk or an outdated input. That is not the task's fault, but must have a limit.
    pub excused: u32,
    pub failed_copies: u32,
    /// The memory that it asked for when it outgrew a worker.
    pub needed_memory: u64,
    /// How many of its attempts ended with [`Failure::Overrun`].
    pub overruns: u8,
    /// The workers on which it met [`Failure::Access`].
    pub denied_on: Vec<WorkerId>,
    /// The worker of each attempt that failed or died, and of each that was held up, and when the last of those was.
    pub failed_on: Vec<WorkerId>,
    pub held_up_on: Vec<WorkerId>,
    pub last_setback: Millis,
    /// When it had failed as often as there must be witnesses.
    pub failed_on_many_at: Option<Millis>,
    /// How many of its failures were on a worker whose attempt before, in the same stage, had succeeded.
    pub failed_where_others_succeed: usize,
}

impl TaskShape {
    pub(crate) fn outputs_read(&self) -> usize {
        self.dependencies.iter().map(|input| input.producers.len()).sum()
    }

    /// Whether it reads so many outputs that finding its part of each costs more than moving the bytes.
    pub(crate) fn is_wide(&self) -> bool {
        self.outputs_read() >= WIDE_OUTPUTS
    }
}

impl Seat {
    pub fn group(&self, stage: StageId) -> Group {
        self.home.map_or(Group::Homeless { stage, inputs: self.wide_inputs }, Group::Home)
    }
}

impl Job {
    /// All its tasks with their ids, stage by stage.
    pub fn tasks(&self, job: JobId) -> impl Iterator<Item = (TaskId, &Task)> {
        (0..).zip(&self.stages).flat_map(move |(stage, Stage { tasks, .. })| {
            (0..).zip(tasks).map(move |(index, task)| (TaskId { job, stage, index }, task))
        })
    }

    /// Whether it launches nothing, because the disks have no room for more of it, or for the sake of its `line`.
    pub fn is_held(&self) -> bool {
        self.too_large_since.is_some() || self.behind.is_some_and(|it| it.is_held)
    }

    pub fn mean_task_ms(&self) -> Millis {
        self.compute_ms / self.stages.iter().map(|stage| stage.totals.attempts).sum::<u64>().max(1)
    }

    /// Whether the stage's output is being read, or has yet to be.
    pub fn is_in_use(&self, stage: &Stage) -> bool {
        stage.awaits_a_reader() || stage.readers.iter().any(|&reader| self.stages[reader as usize].must_run > 0)
    }

    /// Whether these are only outputs that the job has.
    pub fn has_inputs_of(&self, reads: &Reads) -> bool {
        let exists = |Read { stage, producers, .. }: &Read| {
            self.stages.get(*stage as usize).is_some_and(|stage| {
                !stage.shape.durable && producers.start <= producers.end && producers.end as usize <= stage.tasks.len()
            })
        };
        reads.producers.iter().all(exists) && reads.buckets.iter().all(|(_, buckets)| buckets.start <= buckets.end)
    }
}

impl Stage {
    pub fn new(shape: Arc<StageShape>, reads: &Reads) -> Self {
        let len = shape.tasks.len();
        let wide_inputs = WideInputs::among(&reads.producers, len);
        // Tasks of about the usual size start in order, if it matters that they fetch together with their neighbours.
        let mean = shape.tasks.iter().map(|task| task.input_bytes / len as u64).sum::<u64>();
        let is_usual = |task: &TaskShape| task.is_wide() && task.input_bytes / 2 <= mean;
        let seat = |task: &TaskShape| Seat {
            queued: None,
            home: None,
            awaits_a_wave: false,
            smallness: if is_usual(task) { mean } else { task.input_bytes }.leading_zeros(),
            keeper: None,
            wide_inputs: wide_inputs.read_by(task),
        };
        Stage {
            common_inputs: CommonInputs::of(&shape),
            is_read: vec![false; shape.buckets as usize],
            read_buckets: 0,
            seats: shape.tasks.iter().map(seat).collect(),
            wide_inputs,
            input_bytes: shape.tasks.iter().map(|task| task.input_bytes).fold(0, u64::saturating_add),
            largest_input_bytes: shape.tasks.iter().map(|task| task.input_bytes).max().unwrap_or(0),
            shape,
            tasks: (0..len).map(|_| Task::default()).collect(),
            finished: 0,
            has_readers: false,
            readers: Vec::new(),
            terms: Sums::new(len),
            totals: Totals::default(),
            lineage_ms: 0,
            last_succeeded: BTreeMap::new(),
            demand: Demand::new(len),
            unfinished_readers: Demand::new(len),
            must_run: 0,
            is_void: false,
            repeated_part: None,
            is_evicted: false,
            lone: BTreeSet::new(),
            unsaved: BTreeSet::new(),
            missing: BTreeSet::new(),
            waiters: BTreeMap::new(),
            locations: LocationTable::new(len),
            homes: HomeMap::default(),
            tasks_by_bucket: OnceCell::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.finished == self.tasks.len()
    }

    /// Whether some of its buckets are left for a stage that is not yet planned, or the planner may come back to it.
    pub fn awaits_a_reader(&self) -> bool {
        !self.has_readers || self.read_buckets < self.is_read.len() || self.repeated_part.is_some()
    }

    /// The size of its whole output, judged by the tasks that have finished.
    pub fn bytes(&self) -> u64 {
        self.totals.mean_output_bytes() * self.tasks.len() as u64
    }

    /// Whether a reader of this output has yet to start. Until a stage has readers, the planner may want any of it.
    pub fn needs(&self, index: u32) -> bool {
        !(self.has_readers || self.is_void) || self.demand.covers(index)
    }

    /// What a task reads that no other task of this stage does.
    pub fn own_inputs(&self, index: u32) -> impl Iterator<Item = &Dependency> {
        self.inputs(index, false)
    }

    /// Those of a task's inputs that are common, or those that are not.
    pub fn inputs(&self, index: u32, are_common: bool) -> impl Iterator<Item = &Dependency> {
        let inputs = self.shape.tasks[index as usize].dependencies.iter().zip(self.common_inputs.starting_at(index));
        inputs.filter_map(move |(input, &is_common)| (is_common == are_common).then_some(input))
    }

    /// What a task reads that others of this stage do too, from all of the producers. Most often it is a broadcast table.
    pub fn broadcasts<'a>(&'a self, index: u32, stages: &'a [Stage]) -> impl Iterator<Item = &'a Dependency> {
        let is_whole = |input: &&Dependency| input.producers.len() == stages[input.stage as usize].tasks.len();
        self.inputs(index, true).filter(is_whole)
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

/// After this many steps, a task's batches have one row.
pub(crate) const MOST_SHRINKS: u8 = 2;

impl Task {
    pub fn output_bytes(&self) -> u64 {
        self.product.map_or(0, |product| product.bytes)
    }

    /// Each overrun makes the next attempt's parts smaller. A rerun should give the same bytes as before, and may only
    /// have had greedier neighbours this time, so it gets a second try with the same parts.
    pub fn allowance(&self) -> Allowance {
        let Failures { overruns, needed_memory: memory, .. } = self.failures;
        let shrinks =
            self.product.map_or(overruns, |product| product.shrinks.saturating_add(overruns.saturating_sub(1)));
        Allowance { memory, shrinks: shrinks.min(MOST_SHRINKS) }
    }

    pub fn has_overrun_too_often(&self) -> bool {
        self.failures.overruns > MOST_SHRINKS + u8::from(self.product.is_some())
    }

    /// Whether any worker suits it, since nothing has gone wrong with it and none has an attempt at it.
    pub fn is_unmarked(&self) -> bool {
        self.attempt_workers.is_empty() && self.failures == Failures::default()
    }

    /// A suspect runs alone on its worker, so that no innocent task shares the blame for the next death.
    pub fn is_suspect(&self) -> bool {
        self.failures.deaths >= SUSPECT_DEATHS
    }
}

impl Totals {
    pub fn mean_ms(&self) -> Millis {
        self.compute_ms / self.attempts.max(1)
    }

    pub fn mean_output_bytes(&self) -> u64 {
        self.output_bytes / self.attempts.max(1)
    }

    /// How long a task of this size takes, if time is in proportion to size.
    pub fn ms_for(&self, input_bytes: u64) -> Millis {
        (self.compute_ms as f64 * input_bytes as f64 / self.input_bytes.max(1) as f64) as Millis
    }

    /// How long a task of this size may be expected to take. A small task has fixed costs too, so it gets the mean.
    pub fn expected_ms(&self, input_bytes: u64) -> Millis {
        self.mean_ms().max(self.ms_for(input_bytes))
    }
}
