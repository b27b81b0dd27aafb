//! Jobs as the simulator sees them: the shapes that the scheduler gets, and what each task really costs.

use std::ops::Range;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::*;

use crate::{Fault, Setup};

#[derive(Clone)]
pub struct Job {
    pub user: String,
    pub priority: i32,
    pub submit_at: Millis,
    /// The last is the result.
    pub stages: Vec<Stage>,
}

#[derive(Clone)]
pub struct Stage {
    pub shape: Arc<StageShape>,
    pub work: Vec<Work>,
}

#[derive(Clone, Copy)]
pub struct Work {
    pub compute_ms: Millis,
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
        Job { user: "nightly".into(), priority: 0, submit_at: 0, stages }
    }

    pub(crate) fn has(&self, flaw: Flaw) -> bool {
        self.stages.iter().flat_map(|stage| &stage.work).any(|work| work.flaw == Some(flaw))
    }
}

impl Stage {
    pub fn new(durable: bool, tasks: impl Iterator<Item = (TaskShape, Work)>) -> Self {
        let (tasks, work) = tasks.unzip();
        Stage { shape: Arc::new(StageShape { tasks, durable }), work }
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

    /// Adds losses at times drawn evenly from `during`. Each victim is replaced 10 s later.
    pub fn with_losses(mut self, seed: u64, count: usize, during: Range<Millis>, loss: Fault) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        self.seed = seed;
        for _ in 0..count {
            let time = random.random_range(during.clone());
            self.faults.extend([(time, loss.clone()), (time + 10_000, Fault::Join)]);
        }
        self
    }
}

/// What one stage of the nightly job costs for each scan.
struct Cost {
    cpu_ns: f64,
    output_bytes: f64,
    inputs: &'static [StageId],
}

const PARCELS: Cost = Cost { cpu_ns: 2.0, output_bytes: 0.17, inputs: &[] };
const SCANS: Cost = Cost { cpu_ns: 450.0, output_bytes: 17.0, inputs: &[] };
const JOIN: Cost = Cost { cpu_ns: 250.0, output_bytes: 17.0, inputs: &[0, 1] };
const WINDOW: Cost = Cost { cpu_ns: 300.0, output_bytes: 0.05, inputs: &[2] };
const REPORT: Cost = Cost { cpu_ns: 1.0, output_bytes: 0.0, inputs: &[3] };

/// The nightly job, with `maps` tasks that parse scans, and `pieces` tasks after each large shuffle. Tasks differ by a
/// fifth either way.
pub fn nightly(scans: u64, maps: u32, pieces: u32) -> Job {
    let mut random = StdRng::seed_from_u64(0);
    let plan = [(PARCELS, maps / 100), (SCANS, maps), (JOIN, pieces), (WINDOW, pieces), (REPORT, pieces / 16)];
    let plan = plan.map(|(cost, tasks)| (cost, tasks.max(1)));
    let stages = plan.iter().map(|(cost, tasks)| {
        let inputs = cost.inputs.iter().map(|&stage| (stage, &plan[stage as usize]));
        let fetched: f64 = inputs.clone().map(|(_, (input, _))| input.output_bytes).sum();
        let dependencies: Vec<_> =
            inputs.map(|(stage, (_, tasks))| Dependency { stage, producers: 0..*tasks }).collect();
        let task = |_| {
            let rows = scans as f64 / f64::from(*tasks) * random.random_range(0.8..1.2);
            let input_bytes = (rows * if dependencies.is_empty() { 200.0 } else { fetched }) as u64;
            let (compute_ms, output_bytes) = ((rows * cost.cpu_ns / 1e6) as Millis, (rows * cost.output_bytes) as u64);
            (
                TaskShape { dependencies: dependencies.clone(), input_bytes },
                Work { compute_ms, output_bytes, flaw: None },
            )
        };
        Stage::new(cost.output_bytes == 0.0, (0..*tasks).map(task))
    });
    Job::new(stages.collect())
}

/// 40 TB on 600 one-core workers, with the job log in an object store.
pub fn real_size(maps: u32) -> Setup {
    Setup { log_ms: 30, ..Setup::calm(600, vec![nightly(200_000_000_000, maps, 10_000)]) }
}

/// 20 GB on 16 processes of one machine.
pub fn local() -> Setup {
    Setup { bytes_per_ms: 1_000_000, ..Setup::calm(16, vec![nightly(100_000_000, 96, 48)]) }
}
