//! Makes a setup from the events of a real job that met no fault.
//!
//! Stages, reads, sizes and each task's time are taken as they were. So a prediction does not age when the engine gets
//! faster, and what it is judged on is the one thing that the simulator adds: the cost of losses.

use std::collections::{BTreeMap, BTreeSet};

use reweave_scheduler::*;
use serde::Deserialize;

use crate::workload::{PACKING, Stage, Work};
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

/// Workers of one slot that talk over loopback, with the job log in a folder.
pub fn on_one_machine(events: &str) -> Setup {
    Setup { bytes_per_ms: 1_000_000, request_us: 100, ..setup(events) }
}

/// The machines of `docs/benchmarks-at-scale.md`, with the job log in an object store.
pub fn on_many_machines(events: &str) -> Setup {
    Setup { request_us: 1_000, log_ms: 30, ..setup(events) }
}

fn setup(events: &str) -> Setup {
    let (mut stages, mut workers) = (Vec::<Stage>::new(), BTreeSet::new());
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
                starts.insert((stage, task, worker.clone()), time_ms);
                workers.insert(worker);
            }
            Happening::TaskFinished { stage, task, worker, bytes_out, cpu_ms } if unfinished.remove(&(stage, task)) => {
                let contention_ms = (time_ms - starts[&(stage, task, worker)]).saturating_sub(cpu_ms);
                stages[stage as usize].work[task as usize] =
                    Work { compute_ms: cpu_ms, contention_ms, output_bytes: bytes_out, flaw: None };
                last_finish_ms = Some(time_ms);
            }
            _ => {}
        }
    }
    (0..stages.len()).for_each(|id| infer_buckets(&mut stages, id));
    Setup::calm(workers.len() as u32, vec![Job { packing: PACKING, ..Job::new(stages) }])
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
