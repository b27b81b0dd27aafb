//! The stages that a job would have if its data were even and as large as estimated. The real planner makes them,
//! from a runner that runs nothing.

use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use itertools::Itertools;
use reweave_operators::{Report, Sink};
use reweave_shuffle::{OutputStatistics, Point, Sample};
use reweave_sql::{Prepared, predicate_of, scanned_table};
use serde::{Deserialize, Serialize};

use crate::fragment::Fragment;
use crate::{Error, Finished, Planner, Runner, Settings, Stage, drive};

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

impl Planner<'_> {
    /// Adds a line about the top operator of `plan`, which gave these rows.
    pub(crate) fn describe(&self, plan: &LogicalPlan, mut rows: Fragment) -> Result<Fragment> {
        if !self.runner.wants_details() {
            return Ok(rows);
        }
        rows.details.push(match plan {
            LogicalPlan::TableScan(scan) => self.describe_scan(scan)?,
            LogicalPlan::Filter(filter) => format!("filter {}", filter.predicate),
            LogicalPlan::Join(join) => {
                let keys = join.on.iter().map(|(left, right)| format!("{left} = {right}"));
                let conditions = keys.chain(join.filter.iter().map(Expr::to_string)).pad_using(1, |_| "true".into());
                format!("{} join on {}", join.join_type.to_string().to_lowercase(), { conditions }.join(" AND "))
            }
            LogicalPlan::Aggregate(it) => {
                format!("aggregate [{}] by [{}]", it.aggr_expr.iter().format(", "), it.group_expr.iter().format(", "))
            }
            LogicalPlan::Sort(sort) => format!("sort by {}", sort.expr.iter().format(", ")),
            _ => return Ok(rows),
        });
        Ok(rows)
    }

    fn describe_scan(&self, scan: &TableScan) -> Result<String> {
        let columns = scan.projected_schema.fields().iter().map(|field| field.name()).join(", ");
        let line = format!("scan {} [{columns}]", scan.table_name);
        let Some(table) = scanned_table(scan) else { return Ok(line) };
        let files = table.files_matching(predicate_of(table, &scan.filters, self.state)?.as_ref());
        let (read, all) = (files.len(), table.files.len() + table.skipped_files);
        let size = bytesize::ByteSize(files.iter().map(|file| file.size).sum());
        Ok(format!("{line}: reads {read} of {all} files ({size}), skips {}", all - read))
    }
}

#[derive(Default)]
struct Imagined(Mutex<Vec<(u128, ExplainedStage)>>);

#[async_trait]
impl Runner for Imagined {
    fn wants_details(&self) -> bool {
        true
    }

    fn gives_values(&self) -> bool {
        false
    }

    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let mut stages = self.0.lock().expect("no one panicked");
        let fingerprint = stage.fingerprint();
        let id = stages.iter().position(|(known, _)| *known == fingerprint).unwrap_or(stages.len());
        if id == stages.len() {
            let reads = stage.tasks.iter().flat_map(|task| &task.reads);
            let operators = stage.plan.branches.iter().map(|branch| branch.node.to_string()).unique().join(" | ");
            let explained = ExplainedStage {
                stage: id as u32,
                title: stage.title.clone(),
                tasks: stage.tasks.len() as u32,
                inputs: reads.map(|read| read.stage).unique().sorted().collect(),
                operators: [&operators].into_iter().chain(&stage.details).join("\n  "),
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
