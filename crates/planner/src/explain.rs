//! `EXPLAIN` and `EXPLAIN ANALYZE`. Both are jobs whose last stage returns the description, so every client has them.
//!
//! `EXPLAIN` gives the stages that a job would have if its data were even and as large as estimated. The real planner
//! makes them, from a runner that runs nothing. `EXPLAIN ANALYZE` runs the stages, and discards the query's rows.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use reweave_operators::{Report, Sink};
use reweave_protocol::api::{OperatorStatus, StageOutline};
use reweave_protocol::outline;
use reweave_shuffle::{OutputStatistics, Point, Sample};
use reweave_sql::{Explain, Prepared};

use crate::fragment::Fragment;
use crate::lower::single_task;
use crate::{Error, Finished, Planner, Runner, Settings, Stage, drive_as};

pub async fn explain(prepared: &Prepared, settings: &Settings) -> Result<Vec<StageOutline>, Error> {
    let runner = DryRun::default();
    drive_as(None, prepared, settings, &runner).await?;
    Ok(runner.0.into_inner().expect("no one panicked").into_iter().map(|(_, stage)| stage).collect())
}

impl Planner<'_> {
    /// The rows that describe `plan`.
    pub(crate) async fn explain(
        &self,
        how: Explain,
        plan: &LogicalPlan,
        prepared: &Prepared,
    ) -> Result<Fragment, Error> {
        let columns = match how {
            Explain::Plan => {
                let lines = outline::draw(&Box::pin(explain(prepared, self.settings)).await?);
                vec![Arc::new(StringArray::from(lines)) as ArrayRef]
            }
            Explain::Analyze => self.analyze(plan).await?,
        };
        let rows = RecordBatch::try_new(how.schema(), columns).expect("the columns are those of the schema");
        Ok(single_task(MemorySourceConfig::try_new_exec(&[vec![rows]], how.schema(), None)?)?)
    }

    /// Runs `plan`, and gives a row for each operator of each stage.
    async fn analyze(&self, plan: &LogicalPlan) -> Result<Vec<ArrayRef>, Error> {
        let recorder = Recorder { runner: self.runner, stages: Mutex::default() };
        let planner = Planner { runner: &recorder, ..self.clone() };
        let rows = Fragment { last_operator: Some(self.costs.result()), ..planner.lower_query(plan).await? };
        planner.run(rows, "return", |_| Sink::Discard).await?;

        let stages = recorder.stages.into_inner().expect("no one panicked");
        let rows = stages.values().flat_map(|(stage, sums)| sums.iter().map(move |it| (stage, it))).collect_vec();
        let numbers = |number: fn(&Finished, &OperatorStatus) -> u64| {
            Arc::new(Int64Array::from_iter_values(rows.iter().map(|(stage, it)| number(stage, it) as i64))) as ArrayRef
        };
        Ok(vec![
            numbers(|stage, _| stage.stage.into()),
            numbers(|stage, _| stage.reports.len() as u64),
            Arc::new(StringArray::from_iter_values(rows.iter().map(|(_, it)| &it.label))),
            numbers(|_, it| it.rows),
            Arc::new(Float64Array::from_iter_values(rows.iter().map(|(_, it)| (it.time_us / 100) as f64 / 10.0))),
            numbers(|_, it| it.spilled_bytes),
        ])
    }
}

/// Remembers the stages that another runner has run. One that is asked for twice counts once.
struct Recorder<'a> {
    runner: &'a dyn Runner,
    stages: Mutex<BTreeMap<u32, Profiled>>,
}

type Profiled = (Arc<Finished>, Vec<OperatorStatus>);

#[async_trait]
impl Runner for Recorder<'_> {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let (trees, mut sums) = (stage.operators.clone(), stage.operators.empty_sums());
        let finished = self.runner.run(stage).await;
        finished.reports.iter().for_each(|report| trees.add_profile(&mut sums, &report.profile));
        self.stages.lock().expect("no one panicked").insert(finished.stage, (finished.clone(), sums));
        finished
    }
}

/// Runs nothing, and makes up the statistics of even data. It keeps each stage's fingerprint and outline.
#[derive(Default)]
struct DryRun(Mutex<Vec<(u128, StageOutline)>>);

#[async_trait]
impl Runner for DryRun {
    fn gives_values(&self) -> bool {
        false
    }

    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let mut stages = self.0.lock().expect("no one panicked");
        let fingerprint = stage.fingerprint();
        let id = stages.iter().position(|(known, _)| *known == fingerprint).unwrap_or(stages.len());
        if id == stages.len() {
            let reads = stage.tasks.iter().flat_map(|task| &task.reads);
            let outline = StageOutline {
                stage: id as u32,
                title: stage.title.clone(),
                tasks: stage.tasks.len() as u64,
                inputs: reads.map(|read| read.stage).unique().sorted().collect(),
                operators: stage.operators.labels.join("\n"),
            };
            stages.push((fingerprint, outline));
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
        Arc::new(Finished { stage: id as u32, reports: reports.collect(), slots: 0 })
    }
}
