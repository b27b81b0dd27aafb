//! The nightly job at costs that never change, for the tests whose fault times and limits were chosen to suit them.
//!
//! [`crate::workload::nightly`] follows the engine as it gets faster, so a fault at a fixed time could come to miss it.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::*;

use crate::workload::{Job, Stage, Work};

const SAMPLE: StageId = 2;
const JOIN: StageId = 3;
const SUMMARIES: StageId = 4;

/// It has `maps` tasks that parse scans, and `pieces` tasks after each large shuffle.
pub fn fixed_nightly(scans: u64, maps: u32, pieces: u32) -> Job {
    let samples = pieces.div_ceil(8).min(64);
    // A task of the sample reads a quarter of what others read.
    let sampled = f64::from(samples) / f64::from(pieces) / 4.0;
    // Each stage's tasks; its nanoseconds, input bytes and output bytes for each scan; and the stages that it reads.
    let plan: [(u32, f64, f64, f64, &[StageId]); 9] = [
        (maps, 570.0, 200.0, 9.0, &[]),                          // 0: parse the scans
        (pieces / 6, 1.6, 0.3, 0.1, &[]),                        // 1: read the parcels
        (samples, 140.0 * sampled, 9.1 * sampled, 0.0, &[0, 1]), // 2: sample the join
        (pieces, 223.0, 9.1, 10.1, &[0, 1]),                     // 3: join
        (pieces / 2, 74.0, 5.5, 0.0001, &[3]),                   // 4: summarize the pieces of hot hubs
        (pieces, 343.0, 10.1, 0.66, &[3, 4]),                    // 5: rank, and group in part
        (pieces, 20.0, 0.66, 0.47, &[5]),                        // 6: merge the groups
        (pieces / 2, 3.5, 0.47, 0.02, &[6]),                     // 7: merge them again
        (pieces / 32, 0.5, 0.02, 0.0, &[7]),                     // 8: write the report
    ];
    let tasks_of = |stage: StageId| plan[stage as usize].0.max(1);
    let buckets_of = |stage: StageId| if stage == SUMMARIES { 1 } else { 4 * pieces };
    let input = |reader: StageId, index: u32, stage: StageId| {
        let [first, end] = [index, index + 1].map(|index| buckets_of(stage) * index / tasks_of(reader));
        let buckets = if stage == SUMMARIES || reader == SAMPLE { first..first + 1 } else { first..end };
        Dependency { stage, producers: 0..tasks_of(stage), buckets }
    };
    let mut random = StdRng::seed_from_u64(0);
    let stages = (0..).zip(plan).map(|(id, (_, cpu_ns, input_bytes, output_bytes, inputs))| {
        let task = |index: u32| {
            let scans = scans as f64 / f64::from(tasks_of(id)) * random.random_range(0.7..1.3);
            let dependencies = inputs.iter().map(|&stage| input(id, index, stage)).collect();
            let shape = TaskShape { dependencies, input_bytes: (scans * input_bytes) as u64 };
            // Size explains a task's time only in part.
            let compute_ms = (scans * cpu_ns / 1e6 * random.random_range(0.85..1.15)) as Millis;
            (shape, Work { compute_ms, output_bytes: (scans * output_bytes) as u64, ..Work::default() })
        };
        let mut stage = Stage::new(output_bytes == 0.0, (0..tasks_of(id)).map(task));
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
