//! The stages that a job would have if its data were even and as large as estimated. The real planner makes them,
//! from a runner that runs nothing.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use itertools::Itertools;
use reweave_operators::{Report, Sink};
use reweave_shuffle::{OutputStatistics, Point, Sample};
use reweave_sql::Prepared;
use serde::{Deserialize, Serialize};

use crate::{Error, Finished, Runner, Settings, Stage, drive};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExplainedStage {
    pub stage: u32,
    pub title: String,
    pub tasks: u32,
    pub inputs: Vec<u32>,
    pub operators: String,
}

pub async fn explain(prepared: &Prepared, settings: &Settings) -> Result<Vec<ExplainedStage>, Error> {
    let runner = Imagined::default();
    drive(prepared, settings, &runner).await?;
    Ok(runner.0.into_inner().expect("no one panicked").into_iter().map(|(_, stage)| stage).collect())
}

#[derive(Default)]
struct Imagined(Mutex<Vec<(u128, ExplainedStage)>>);

#[async_trait]
impl Runner for Imagined {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let mut stages = self.0.lock().expect("no one panicked");
        let fingerprint = stage.fingerprint();
        let id = stages.iter().position(|(known, _)| *known == fingerprint).unwrap_or(stages.len());
        if id == stages.len() {
            let reads = stage.tasks.iter().flat_map(|task| &task.reads);
            let explained = ExplainedStage {
                stage: id as u32,
                title: stage.title.clone(),
                tasks: stage.tasks.len() as u32,
                inputs: reads.map(|read| read.stage).unique().sorted().collect(),
                operators: stage.plan.branches.iter().map(|branch| branch.node.to_string()).unique().join(" | "),
            };
            stages.push((fingerprint, explained));
        }

        let bytes = stage.expected_bytes / stage.tasks.len() as u64;
        let mut hash = 0u32;
        let reports = stage.tasks.iter().map(|task| {
            let samples = match &stage.plan.branches[task.branch as usize].sink {
                Sink::Shuffle { routing, sample_bytes, .. } | Sink::Sample { routing, sample_bytes } => {
                    let count = bytes.div_ceil((*sample_bytes).max(1)).min(4 * u64::from(routing.buckets()).max(64));
                    let sample = |_| {
                        // Steps of the golden ratio fill the range evenly.
                        hash = hash.wrapping_add(0x9E37_79B9);
                        let bucket = ((u64::from(hash) * u64::from(routing.buckets())) >> 32) as u16;
                        let point = match routing.keys.is_empty() {
                            true => Point { hash: 0, order: hash.to_be_bytes().into() },
                            false => Point { hash, order: Box::default() },
                        };
                        Sample { bucket, point, bytes: (bytes / count) as f32, rows: (bytes / count / 32) as f32 }
                    };
                    (0..count).map(sample).collect()
                }
                _ => Vec::new(),
            };
            Arc::new(Report {
                statistics: OutputStatistics { bytes, rows: bytes / 32, samples, ..OutputStatistics::default() },
                ..Report::default()
            })
        });
        Arc::new(Finished { stage: id as u32, reports: reports.collect() })
    }
}
