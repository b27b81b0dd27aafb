//! Jobs as the simulator sees them: the shapes that the scheduler gets, and what each task really costs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::*;

use crate::{Fault, Setup};

/// The nightly job's rows are this many times as large in memory as in a shuffle.
pub(crate) const PACKING: u64 = 3;

#[derive(Clone)]
pub struct Job {
    pub user: String,
    pub priority: i32,
    /// Whether it commits to a table.
    pub writes: bool,
    pub submit_at: Millis,
    /// It also waits until this job has committed, as a client's next query does.
    pub follows: Option<JobId>,
    /// The scheduler is told of unpacked input, which is this many times the bytes that are fetched and staged.
    pub packing: u64,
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
    /// Each worker is up to this much faster or slower at it than at other stages.
    pub spread_percent: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Work {
    pub compute_ms: Millis,
    /// How much longer it takes when all the first workers compute, since they share a store or a machine.
    pub contention_ms: Millis,
    pub output_bytes: u64,
    pub flaw: Option<Flaw>,
    pub reading: Option<crate::caches::Reading>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Flaw {
    DoesNotRepeat,
    KillsItsWorker,
    BadQuery,
}

impl Job {
    pub fn new(stages: Vec<Stage>) -> Self {
        Job { user: "nightly".into(), priority: 0, writes: false, submit_at: 0, follows: None, packing: 1, stages }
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
        Stage { shape, work, output_bytes, awaits, planning_ms: 2, spread_percent: 0 }
    }

    /// Changes all its tasks in proportion, so that together they take this long and write this much.
    pub(crate) fn scale_to(&mut self, compute_ms: Millis, output_bytes: u64) {
        let sum = |part: fn(&Work) -> u64| self.work.iter().map(part).sum::<u64>();
        let (all_ms, all_bytes) = (sum(|work| work.compute_ms), sum(|work| work.output_bytes));
        self.output_bytes = output_bytes;
        for work in &mut self.work {
            work.compute_ms = work.compute_ms * compute_ms / all_ms;
            work.output_bytes = (work.output_bytes as f64 * output_bytes as f64 / all_bytes as f64) as u64;
        }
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

    pub(crate) fn packed_bytes(&self, task: TaskId) -> u64 {
        self.shape(task).input_bytes / self.jobs[task.job as usize].packing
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

fn cost(tasks: u32, cpu_ns: f64, input_bytes: f64, output_bytes: f64, inputs: &'static [StageId]) -> Cost {
    Cost { tasks: tasks.max(1), cpu_ns, input_bytes, output_bytes, inputs }
}

/// The ranges from which a task's size, and then its time for that size, are drawn. Both are factors on the mean.
struct Spread {
    size: Range<f64>,
    time: Range<f64>,
}

const SCANS: StageId = 0;
const SAMPLE: StageId = 2;
pub const JOIN: StageId = 3;
const SUMMARIES: StageId = 4;
const CONDENSED: StageId = 5;
pub const WINDOW: StageId = 6;
/// How many neighbouring summaries are condensed into one.
const SUMMARIES_PER_GROUP: u32 = 64;
/// What one count of a bucket's rows takes on a disk, and to add it.
const TALLY_BYTES: u64 = 8;
const TALLY_NS: u64 = 30;
/// One scan in this many has the hot parcel.
const HOT_ONE_IN: u32 = 50;

/// The nightly job, with `maps` tasks that parse scans, and `pieces` tasks after each large shuffle.
///
/// The join's tasks leave counts in one more bucket. Some tasks add those up, and one gives each piece its summaries. The
/// costs of that are from `journal/counting-while-shuffling.md`.
pub fn nightly(scans: u64, maps: u32, pieces: u32) -> Job {
    let mut job = nightly_with_a_pass(scans, maps, pieces);
    let (adders, tallied) = (pieces.div_ceil(SUMMARIES_PER_GROUP), u64::from(4 * pieces).min(1 << 15));
    let adding = |stage, producers: Range<u32>, bucket: u32, each: u64| {
        let tallies = producers.len() as u64 * each;
        let dependencies = vec![Dependency { stage, producers, buckets: bucket..bucket + 1 }];
        let (compute_ms, output_bytes) = (1 + tallies * TALLY_NS / 1_000_000, u64::from(pieces) * TALLY_BYTES);
        let shape = TaskShape { dependencies, input_bytes: tallies * TALLY_BYTES * PACKING };
        (shape, Work { compute_ms, output_bytes, ..Work::default() })
    };
    let group = |index: u32| index * SUMMARIES_PER_GROUP..pieces.min((index + 1) * SUMMARIES_PER_GROUP);
    let mut sums = Stage::new(false, (0..adders).map(|index| adding(JOIN, group(index), 4 * pieces, tallied)));
    sums.shape_mut().is_preliminary = true;
    // At the real size a round of a dozen tasks comes between these two.
    let mut last = Stage::new(false, [adding(SUMMARIES, 0..adders, 0, pieces.into())].into_iter());
    last.shape_mut().buckets = 2 * pieces;
    job.stages.splice(SUMMARIES as usize..=CONDENSED as usize, [sums, last]);
    for (task, piece) in job.stages[CONDENSED as usize + 1].shape_mut().tasks.iter_mut().zip(0..) {
        task.dependencies.truncate(1);
        task.dependencies.push(Dependency { stage: CONDENSED, producers: 0..1, buckets: 2 * piece..2 * piece + 2 });
    }
    job
}

/// The same job if its window needed more than counts, so that a stage reads every piece to summarize it.
///
/// The stages and their costs are from the events of real runs on a cluster: see `journal/simulator.md`.
pub fn nightly_with_a_pass(scans: u64, maps: u32, pieces: u32) -> Job {
    let samples = pieces.div_ceil(13).min(128);
    // A task of the sample reads one bucket, which is a quarter of what others read.
    let sampled = f64::from(samples) / f64::from(pieces) / 4.0;
    let groups = pieces.div_ceil(SUMMARIES_PER_GROUP);
    let plan = [
        cost(maps, 460.0, 178.0, 11.7, &[]),  // 0: download and parse the scans
        cost(maps / 12, 1.0, 0.5, 0.11, &[]), // 1: read the parcels
        cost(samples, 80.0 * sampled, 32.0 * sampled, 0.0, &[0, 1]), // 2: sample the join
        cost(pieces, 125.0, 32.0, 10.3, &[0, 1]), // 3: join
        cost(pieces, 19.0, 32.0, 0.00002, &[3]), // 4: summarize the pieces of hot hubs
        cost(groups, 0.01, 0.00001, 0.000001, &[4]), // 5: condense the summaries
        cost(pieces, 107.0, 32.0, 0.75, &[3, 4, 5]), // 6: rank, and group in part
        cost((pieces / 12).max(pieces.min(2_400) / 3), 8.0, 3.5, 0.09, &[6]), // 7: merge the groups
        cost(pieces.min(2_400) / 4, 0.25, 0.36, 0.001, &[7]), // 8: merge them again
        cost(pieces.min(64) / 32, 0.002, 0.002, 0.0, &[8]), // 9: write the report
    ];
    let buckets_of = |stage: StageId| if matches!(stage, SUMMARIES | CONDENSED) { 1 } else { 4 * pieces };
    let input = |reader: StageId, index: u32, stage: StageId| {
        let (tasks, producers) = (plan[reader as usize].tasks, plan[stage as usize].tasks);
        let slices = if reader == JOIN { tasks / HOT_ONE_IN } else { 0 };
        let part = |all: u32, index: u32, parts: u32| {
            let bound = |index: u32| (u64::from(all) * u64::from(index) / u64::from(parts)) as u32;
            bound(index)..bound(index + 1)
        };
        let group = if reader == CONDENSED { index } else { index * groups / tasks };
        let buckets = part(buckets_of(stage) - slices.min(1), index, tasks - slices);
        let (producers, buckets) = match (stage, index.checked_sub(tasks - slices)) {
            (SUMMARIES | CONDENSED, _) => (part(producers, group, groups), 0..1),
            // The hot parcel has the last bucket, which is read in slices.
            (SCANS, Some(slice)) => (part(producers, slice, slices), 4 * pieces - 1..4 * pieces),
            (_, Some(_)) => (0..producers, 4 * pieces - 1..4 * pieces),
            _ if reader == SAMPLE => (0..producers, buckets.start..buckets.start + 1),
            _ => (0..producers, buckets),
        };
        Dependency { stage, producers, buckets }
    };
    let mut job = draw_job(scans, &plan, Spread { size: 0.75..1.25, time: 0.8..1.2 }, buckets_of, input);
    // Planning takes longer the more tasks the job has.
    job.stages.iter_mut().for_each(|stage| stage.planning_ms += Millis::from(pieces) / 100);
    Job { packing: PACKING, ..job }
}

/// The nightly job at the costs of an older engine, for the tests whose fault times and limits were chosen to suit them.
///
/// These costs must never change. [`nightly`] follows the engine, so a fault at a fixed time could come to miss it.
pub fn fixed_nightly(scans: u64, maps: u32, pieces: u32) -> Job {
    let samples = pieces.div_ceil(8).min(64);
    let sampled = f64::from(samples) / f64::from(pieces) / 4.0;
    let plan = [
        cost(maps, 570.0, 200.0, 9.0, &[]),                          // 0: parse the scans
        cost(pieces / 6, 1.6, 0.3, 0.1, &[]),                        // 1: read the parcels
        cost(samples, 140.0 * sampled, 9.1 * sampled, 0.0, &[0, 1]), // 2: sample the join
        cost(pieces, 223.0, 9.1, 10.1, &[0, 1]),                     // 3: join
        cost(pieces / 2, 74.0, 5.5, 0.0001, &[3]),                   // 4: summarize the pieces of hot hubs
        cost(pieces, 343.0, 10.1, 0.66, &[3, 4]),                    // 5: rank, and group in part
        cost(pieces, 20.0, 0.66, 0.47, &[5]),                        // 6: merge the groups
        cost(pieces / 2, 3.5, 0.47, 0.02, &[6]),                     // 7: merge them again
        cost(pieces / 32, 0.5, 0.02, 0.0, &[7]),                     // 8: write the report
    ];
    let tasks_of = |stage: StageId| plan[stage as usize].tasks;
    let buckets_of = |stage: StageId| if stage == SUMMARIES { 1 } else { 4 * pieces };
    let input = |reader: StageId, index: u32, stage: StageId| {
        let [first, end] = [index, index + 1].map(|index| buckets_of(stage) * index / tasks_of(reader));
        let buckets = if stage == SUMMARIES || reader == SAMPLE { first..first + 1 } else { first..end };
        Dependency { stage, producers: 0..tasks_of(stage), buckets }
    };
    draw_job(scans, &plan, Spread { size: 0.7..1.3, time: 0.85..1.15 }, buckets_of, input)
}

/// `input` says what a task, given by its stage and its index, reads of another stage.
fn draw_job(
    scans: u64,
    plan: &[Cost],
    spread: Spread,
    buckets_of: impl Fn(StageId) -> u32,
    input: impl Fn(StageId, u32, StageId) -> Dependency,
) -> Job {
    let mut random = StdRng::seed_from_u64(0);
    let stages = (0..).zip(plan).map(|(id, cost)| {
        let task = |index: u32| {
            let scans = scans as f64 / f64::from(cost.tasks) * random.random_range(spread.size.clone());
            let dependencies = cost.inputs.iter().map(|&stage| input(id, index, stage)).collect();
            let shape = TaskShape { dependencies, input_bytes: (scans * cost.input_bytes) as u64 };
            // Size explains a task's time only in part.
            let compute_ms = (scans * cost.cpu_ns / 1e6 * random.random_range(spread.time.clone())) as Millis;
            (shape, Work { compute_ms, output_bytes: (scans * cost.output_bytes) as u64, ..Work::default() })
        };
        let mut stage = Stage::new(cost.output_bytes == 0.0, (0..cost.tasks).map(task));
        let shape = stage.shape_mut();
        shape.buckets = if shape.durable { 0 } else { buckets_of(id) };
        shape.is_preliminary = id == SAMPLE || id == SUMMARIES;
        stage
    });
    let mut job = Job::new(stages.collect());
    // The join is cut by what its sample shows.
    job.stages[JOIN as usize].awaits.insert(SAMPLE);
    job
}

/// The one-core machines of `journal/long-wide-and-deep.md`.
///
/// A byte costs a standard core 8 ns and a request 0.4 ms, both ends together. The speeds are those of a run on 150
/// machines, whose hypervisor took 15% of each core. A cluster of 30 was half as fast again.
pub fn cluster(workers: u32, job: Job) -> Setup {
    Setup {
        bytes_per_ms: 90_000,
        request_us: 550,
        transfer_cpu_percent: 72,
        speed_percent: vec![37, 42, 45, 48, 50, 51, 54, 57, 60, 67, 137],
        ..Setup::calm(workers, vec![job])
    }
}

/// 40 TB on 600 workers, with the job log in an object store. The planner gives it about 36,000 scan tasks.
pub fn real_size(maps: u32) -> Setup {
    Setup { log_ms: 30, ..cluster(600, nightly(200_000_000_000, maps, 32_000)) }
}

/// 20 TB on 300 workers.
pub fn half() -> Setup {
    Setup { log_ms: 30, ..cluster(300, nightly(100_000_000_000, 18_000, 16_000)) }
}

/// 3.2 TB on 150 workers.
pub fn long() -> Setup {
    cluster(150, nightly(16_000_000_000, 3_000, 2_400))
}

/// 300 GB on 600 workers.
pub fn wide() -> Setup {
    cluster(600, nightly(1_500_000_000, 2_400, 1_200))
}

/// 20 GB on 16 processes of one machine.
pub fn local() -> Setup {
    Setup { bytes_per_ms: 1_000_000, ..Setup::calm(16, vec![nightly(100_000_000, 89, 66)]) }
}
