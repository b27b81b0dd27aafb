//! Jobs as the simulator sees them: the shapes that the scheduler gets, and what each task really costs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::*;

use crate::{Fault, Setup};

/// Sizes here are of packed bytes, as they are fetched and staged. Unpacked, the nightly job's are three times as large.
pub(crate) const PACKING: u64 = 3;

#[derive(Clone)]
pub struct Job {
    pub user: String,
    pub priority: i32,
    pub submit_at: Millis,
    /// It also waits until this job has committed, as a client's next query does.
    pub follows: Option<JobId>,
    /// The last is the result.
    pub stages: Vec<Stage>,
}

#[derive(Clone)]
pub struct Stage {
    pub shape: Arc<StageShape>,
    pub work: Vec<Work>,
    /// Of all its tasks.
    pub output_bytes: u64,
    /// The stages that the planner waits for before it adds this one: its inputs, and any sample of them.
    pub awaits: BTreeSet<StageId>,
    pub planning_ms: Millis,
}

#[derive(Clone, Copy, Default)]
pub struct Work {
    pub compute_ms: Millis,
    /// How much longer it takes when all the first workers compute, since they share a store or a machine.
    pub contention_ms: Millis,
    pub output_bytes: u64,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    DoesNotRepeat,
    KillsItsWorker,
    BadQuery,
}

impl Job {
    pub fn new(stages: Vec<Stage>) -> Self {
        Job { user: "nightly".into(), priority: 0, submit_at: 0, follows: None, stages }
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.stages.iter().flat_map(|stage| &stage.work).any(|work| work.flaw == Some(flaw))
    }
}

impl Stage {
    pub fn new(durable: bool, tasks: impl Iterator<Item = (TaskShape, Work)>) -> Self {
        let (tasks, work): (Vec<TaskShape>, Vec<Work>) = tasks.unzip();
        let awaits = tasks.iter().flat_map(|task| &task.dependencies).map(|input| input.stage).collect();
        let output_bytes = work.iter().map(|work| work.output_bytes).sum();
        let shape = Arc::new(StageShape { tasks, durable, buckets: 1, is_preliminary: false });
        Stage { shape, work, output_bytes, awaits, planning_ms: 2 }
    }

    pub fn shape_mut(&mut self) -> &mut StageShape {
        Arc::make_mut(&mut self.shape)
    }
}

impl Setup {
    pub(crate) fn stage(&self, task: TaskId) -> &Stage {
        &self.jobs[task.job as usize].stages[task.stage as usize]
    }

    pub(crate) fn shape(&self, task: TaskId) -> &TaskShape {
        &self.stage(task).shape.tasks[task.index as usize]
    }

    pub(crate) fn work(&self, task: TaskId) -> Work {
        self.stage(task).work[task.index as usize]
    }

    /// About how large an input is, if its producers wrote evenly.
    pub(crate) fn bytes_read(&self, job: JobId, input: &Dependency) -> u64 {
        let stage = self.stage(TaskId { job, stage: input.stage, index: 0 });
        let segments = stage.work.len() as f64 * f64::from(stage.shape.buckets.max(1));
        (stage.output_bytes as f64 * input.producers.len() as f64 * input.buckets.len() as f64 / segments) as u64
    }

    /// Adds losses at times drawn evenly from `during`.
    pub fn with_losses(self, seed: u64, count: usize, during: Range<Millis>, loss: Fault) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Setup { seed, ..self }.with_losses_at((0..count).map(|_| random.random_range(during.clone())), loss)
    }

    /// Each victim is replaced 10 s later.
    pub fn with_losses_at(mut self, times: impl Iterator<Item = Millis>, loss: Fault) -> Self {
        self.faults.extend(times.flat_map(|time| [(time, loss.clone()), (time + 10_000, Fault::Join)]));
        self
    }
}

/// One stage of the nightly job. The costs are for each scan of the whole input.
struct Cost {
    tasks: u32,
    cpu_ns: f64,
    input_bytes: f64,
    /// Zero for a durable stage.
    output_bytes: f64,
    inputs: &'static [StageId],
}

/// The nightly job, with `maps` tasks that parse scans, and `pieces` tasks after each large shuffle.
///
/// The stages and their costs are from the events of a real run on 100 million scans: see `journal/simulator.md`.
pub fn nightly(scans: u64, maps: u32, pieces: u32) -> Job {
    let pilots = pieces.div_ceil(8).min(64);
    // A pilot is a quarter of a task.
    let sampled = f64::from(pilots) / f64::from(pieces) / 4.0;
    let cost = |tasks: u32, cpu_ns, input_bytes, output_bytes, inputs| Cost {
        tasks: tasks.max(1),
        cpu_ns,
        input_bytes,
        output_bytes,
        inputs,
    };
    let plan = [
        cost(maps, 570.0, 200.0, 9.0, &[]),                         // 0: parse the scans
        cost(pieces / 6, 1.6, 0.3, 0.1, &[]),                       // 1: read the parcels
        cost(pilots, 140.0 * sampled, 9.1 * sampled, 0.0, &[0, 1]), // 2: sample the join
        cost(pieces, 223.0, 9.1, 10.1, &[0, 1]),                    // 3: join
        cost(pieces / 2, 74.0, 5.5, 0.0001, &[3]),                  // 4: summarize the pieces of hot hubs
        cost(pieces, 343.0, 10.1, 0.66, &[3, 4]),                   // 5: rank, and group in part
        cost(pieces, 20.0, 0.66, 0.47, &[5]),                       // 6: merge the groups
        cost(pieces / 2, 3.5, 0.47, 0.02, &[6]),                    // 7: merge them again
        cost(pieces / 32, 0.5, 0.02, 0.0, &[7]),                    // 8: write the report
    ];
    const SAMPLE: StageId = 2;
    const SUMMARIES: StageId = 4;
    let buckets_of = |stage: StageId| if stage == SUMMARIES { 1 } else { 4 * pieces };
    let mut random = StdRng::seed_from_u64(0);
    let stages = (0..).zip(&plan).map(|(id, cost)| {
        let task = |index: u32| {
            let part = |&stage: &StageId| {
                // The summaries are of the first half of the pieces, and the sample is of one bucket in each place.
                let parts = if id == SUMMARIES { pieces } else { cost.tasks };
                let bound = |index: u32| (u64::from(buckets_of(stage)) * u64::from(index) / u64::from(parts)) as u32;
                let end = if id == SAMPLE { 0 } else { bound(index + 1) };
                let buckets = bound(index)..end.max(bound(index) + 1);
                Dependency { stage, producers: 0..plan[stage as usize].tasks, buckets }
            };
            let scans = scans as f64 / f64::from(cost.tasks) * random.random_range(0.7..1.3);
            let dependencies = cost.inputs.iter().map(part).collect();
            let shape = TaskShape { dependencies, input_bytes: (scans * cost.input_bytes) as u64 };
            // Size explains a task's time only in part.
            let compute_ms = (scans * cost.cpu_ns / 1e6 * random.random_range(0.85..1.15)) as Millis;
            (shape, Work { compute_ms, output_bytes: (scans * cost.output_bytes) as u64, ..Work::default() })
        };
        let mut stage = Stage::new(cost.output_bytes == 0.0, (0..cost.tasks).map(task));
        (stage.shape_mut().buckets, stage.shape_mut().is_preliminary) =
            (buckets_of(id), id == SAMPLE || id == SUMMARIES);
        stage
    });
    let mut job = Job::new(stages.collect());
    // The join is cut by what its sample shows.
    job.stages[3].awaits.insert(SAMPLE);
    job
}

/// 40 TB on 600 one-core workers, with the job log in an object store.
pub fn real_size(maps: u32) -> Setup {
    Setup { log_ms: 30, ..Setup::calm(600, vec![nightly(200_000_000_000, maps, 10_000)]) }
}

/// 20 GB on 16 processes of one machine.
pub fn local() -> Setup {
    Setup { bytes_per_ms: 1_000_000, ..Setup::calm(16, vec![nightly(100_000_000, 89, 66)]) }
}
