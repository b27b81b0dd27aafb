//! Makes a setup from the events of a real job that met no fault.
//!
//! Stages, reads, sizes and each task's CPU are taken as they were, so a prediction does not age when the engine gets
//! faster. The simulator adds only what the scheduler has a part in: where and when each task runs, which bytes move,
//! how long slots wait, and what a loss costs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use reweave_scheduler::*;
use serde::Deserialize;

use crate::workload::{PACKING, Stage, Work, cluster};
use crate::{Job, Setup};

#[derive(Deserialize)]
struct Line {
    time_ms: Millis,
    #[serde(flatten)]
    event: Happening,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Happening {
    StagePlanned {
        durable: bool,
        tasks: Vec<Planned>,
    },
    TaskStarted {
        stage: StageId,
        task: u32,
        worker: String,
    },
    TaskFinished {
        stage: StageId,
        task: u32,
        worker: String,
        bytes_out: u64,
        cpu_ms: Millis,
    },
    #[serde(other)]
    Other,
}

#[derive(Deserialize)]
struct Planned {
    reads: Vec<Read>,
    input_bytes: u64,
}

#[derive(Deserialize)]
struct Read {
    stage: StageId,
    producers: (u32, u32),
    partitions: (u32, u32),
}

/// What a calm run on one-core machines cost beside its tasks' own CPU. `benchmarks/cluster/predict.py` writes it.
#[derive(Deserialize)]
pub struct Calibration {
    /// The file of the run's events.
    events: PathBuf,
    /// The time for which a machine was not idle, over the time for which the hypervisor let it run.
    steal_factor: f64,
    /// The machines' CPU for each byte that one worker sent to another, both ends together.
    shuffle_ns_per_byte: f64,
    /// The machines' CPU for a task that reads a table, over that task's own. The difference is mostly its download.
    scan_factor: f64,
}

/// How one task went in the real run.
struct Run {
    stage: usize,
    task: usize,
    worker: String,
}

/// Workers of one slot that talk over loopback, with the job log in a folder.
pub fn on_one_machine(events: &str) -> Setup {
    let (job, runs) = read_job(events);
    let workers = runs.iter().map(|run| &run.worker).collect::<BTreeSet<_>>().len();
    Setup { bytes_per_ms: 1_000_000, request_us: 100, ..Setup::calm(workers as u32, vec![job]) }
}

/// Machines of one core, as fast as those of the real run, with the job log in an object store.
pub fn on_many_machines(calibration: &Calibration) -> Setup {
    let (mut job, runs) = read_job(&std::fs::read_to_string(&calibration.events).expect("the events can be read"));
    let speeds = worker_speeds(&job, &runs);
    for run in &runs {
        let stage = &mut job.stages[run.stage];
        let overhead = if stage.shape.tasks[run.task].dependencies.is_empty() { calibration.scan_factor } else { 1.0 };
        // The rest of its time in the slot went to transfers, which the simulator makes for itself.
        let work = &mut stage.work[run.task];
        work.compute_ms = (work.compute_ms as f64 * speeds[run.worker.as_str()] * overhead) as Millis;
        work.contention_ms = 0;
    }
    let percent = |speed: f64| (100.0 * speed / calibration.steal_factor).round() as u64;
    let mut speed_percent: Vec<u64> = speeds.into_values().map(percent).collect();
    speed_percent.sort_unstable();
    let setup = cluster(speed_percent.len() as u32, job);
    let bytes_per_ms = (setup.transfer_cpu_percent as f64 * 1e4 / calibration.shuffle_ns_per_byte) as u64;
    Setup { bytes_per_ms, speed_percent, log_ms: 30, ..setup }
}

/// For each worker, the CPU that its tasks would have taken at their stages' mean rate, over the CPU that they took.
fn worker_speeds<'a>(job: &Job, runs: &'a [Run]) -> BTreeMap<&'a str, f64> {
    let ms_per_byte = |stage: &Stage| {
        let bytes: u64 = stage.shape.tasks.iter().map(|task| task.input_bytes).sum();
        stage.work.iter().map(|work| work.compute_ms).sum::<Millis>() as f64 / bytes.max(1) as f64
    };
    let rates: Vec<f64> = job.stages.iter().map(ms_per_byte).collect();
    let mut totals = BTreeMap::<&str, (f64, f64)>::new();
    for run in runs {
        let (stage, (usual_ms, own_ms)) = (&job.stages[run.stage], totals.entry(&run.worker).or_insert((1.0, 1.0)));
        *usual_ms += rates[run.stage] * stage.shape.tasks[run.task].input_bytes as f64;
        *own_ms += stage.work[run.task].compute_ms as f64;
    }
    totals.into_iter().map(|(worker, (usual_ms, own_ms))| (worker, usual_ms / own_ms)).collect()
}

fn read_job(events: &str) -> (Job, Vec<Run>) {
    let (mut stages, mut runs) = (Vec::<Stage>::new(), Vec::new());
    let (mut starts, mut unfinished) = (BTreeMap::new(), BTreeSet::new());
    let mut last_finish_ms = None;
    for line in events.lines() {
        let Line { time_ms, event } = serde_json::from_str(line).expect("each line is an event");
        match event {
            Happening::StagePlanned { durable, tasks } => {
                let id = stages.len() as StageId;
                let mut stage = Stage::new(durable, tasks.iter().map(|task| (task.shape(), Work::default())));
                // The events do not say what the planner waited for, only what had finished by then.
                stage.awaits.extend((0..id).filter(|&earlier| unfinished.iter().all(|&(stage, _)| stage != earlier)));
                stage.planning_ms = last_finish_ms.map_or(0, |last| time_ms - last);
                unfinished.extend((0..tasks.len() as u32).map(|task| (id, task)));
                stages.push(stage);
            }
            Happening::TaskStarted { stage, task, worker } => {
                starts.insert((stage, task, worker), time_ms);
            }
            Happening::TaskFinished { stage, task, worker, bytes_out, cpu_ms } if unfinished.remove(&(stage, task)) => {
                runs.push(Run { stage: stage as usize, task: task as usize, worker: worker.clone() });
                let contention_ms = (time_ms - starts[&(stage, task, worker)]).saturating_sub(cpu_ms);
                stages[stage as usize].work[task as usize] =
                    Work { compute_ms: cpu_ms, contention_ms, output_bytes: bytes_out, ..Work::default() };
                stages[stage as usize].output_bytes += bytes_out;
                last_finish_ms = Some(time_ms);
            }
            _ => {}
        }
    }
    (0..stages.len()).for_each(|id| infer_buckets(&mut stages, id));
    (Job { packing: PACKING, ..Job::new(stages) }, runs)
}

/// The events show how a stage's output is divided, and whether its input is read again, only through later stages.
fn infer_buckets(stages: &mut [Stage], id: usize) {
    let inputs =
        |stage: &Stage| stage.shape.tasks.iter().flat_map(|task| task.dependencies.clone()).collect::<Vec<_>>();
    let later: Vec<Dependency> = stages[id + 1..].iter().flat_map(inputs).collect();
    let own: BTreeSet<StageId> = inputs(&stages[id]).iter().map(|input| input.stage).collect();
    let shape = stages[id].shape_mut();
    shape.buckets = later.iter().filter(|it| it.stage as usize == id).map(|it| it.buckets.end).max().unwrap_or(0);
    shape.is_preliminary = later.iter().any(|input| own.contains(&input.stage));
}

impl Planned {
    fn shape(&self) -> TaskShape {
        let dependency = |&Read { stage, producers, partitions }: &Read| Dependency {
            stage,
            producers: producers.0..producers.1,
            buckets: partitions.0..partitions.1,
        };
        TaskShape { dependencies: self.reads.iter().map(dependency).collect(), input_bytes: self.input_bytes }
    }
}
