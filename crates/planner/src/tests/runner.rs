//! A cluster of one thread.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::reader::StreamReader;
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use itertools::Itertools;
use reweave_operators::{Context, Limits, Report, Rows, StagePlan, Task};
use reweave_shuffle::{Output, Read, Staged};
use reweave_storage::Stores;

use crate::{Finished, Options, Runner, Settings, Stage, drive};

const MEMORY: u64 = 64 << 20;

pub fn settings(options: &str, slots: u32, slot_memory: u64) -> Settings {
    let mut settings = Settings { options: Options::default(), slots, slot_memory, job_tag: "test".into(), seed: 1 };
    for (name, value) in options.split_whitespace().filter_map(|option| option.split_once('=')) {
        settings.options.set(name, value).unwrap();
    }
    settings
}

pub async fn prepared(script: &str, stores: &Arc<Stores>) -> reweave_sql::Prepared {
    reweave_sql::prepare(script, &Default::default(), None, &Default::default(), stores).await.unwrap()
}

/// The rows as text, and the stages that made them.
pub async fn answer(script: &str, options: &str) -> Result<(Vec<String>, Vec<Stage>), String> {
    answer_within(MEMORY, script, options).await
}

pub async fn answer_within(memory: u64, script: &str, options: &str) -> Result<(Vec<String>, Vec<Stage>), String> {
    run(script, &settings(options, 4, memory), memory).await.map(|(rows, stages, _)| (rows, stages))
}

/// The rows from tasks that have this `memory` and were planned for more, and whether any of them spilled.
pub async fn answer_squeezed(memory: u64, script: &str) -> Result<(Vec<String>, bool), String> {
    run(script, &settings("", 4, MEMORY), memory).await.map(|(rows, _, spilled)| (rows, spilled))
}

async fn run(script: &str, settings: &Settings, memory: u64) -> Result<(Vec<String>, Vec<Stage>, bool), String> {
    let (folder, stores) = (tempfile::tempdir().unwrap(), Stores::new(&Default::default()).unwrap());
    let prepared = prepared(script, &stores).await;
    let runner = InProcess {
        folder: folder.path().to_owned(),
        stores,
        memory,
        stages: Mutex::default(),
        outputs: Mutex::default(),
    };
    let outcome = drive(&prepared, settings, &runner).await.map_err(|error| with_causes(&error))?;

    let stages = runner.stages.into_inner().unwrap();
    let parts =
        stages[outcome.stage as usize].1.reports.iter().flat_map(|report| &report.rows).map(|part| match part {
            Rows::Inline(bytes) => bytes.to_vec(),
            Rows::Stored(name) => std::fs::read(folder.path().join(name)).unwrap(),
        });
    let parts = parts.map(|part| reweave_operators::packed_rows::unpack(part.into()).unwrap());
    let batches = parts.flat_map(|part| StreamReader::try_new(std::io::Cursor::new(part), None).unwrap());
    let rows = lines(&batches.map(Result::unwrap).collect_vec());
    Ok((rows, stages.into_iter().map(|(stage, _)| stage).collect(), folder.path().join("scratch").exists()))
}

fn with_causes(error: &dyn std::error::Error) -> String {
    std::iter::successors(Some(error), |error| error.source()).join(": ")
}

pub fn lines(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let line = |batch: &RecordBatch, row| {
        batch
            .columns()
            .iter()
            .map(|column| ArrayFormatter::try_new(column, &options).unwrap().value(row).to_string())
            .join("|")
    };
    batches.iter().flat_map(|batch| (0..batch.num_rows()).map(move |row| line(batch, row))).collect()
}

struct InProcess {
    folder: PathBuf,
    stores: Arc<Stores>,
    memory: u64,
    stages: Mutex<Vec<(Stage, Arc<Finished>)>>,
    outputs: Mutex<HashMap<(u32, u32), (Output, Bytes)>>,
}

#[async_trait]
impl Runner for InProcess {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let (mut stages, fingerprint) = (self.stages.lock().unwrap(), stage.fingerprint());
        if let Some((_, finished)) = stages.iter().find(|(known, _)| known.fingerprint() == fingerprint) {
            return finished.clone();
        }
        let (id, plan) = (stages.len() as u32, StagePlan::decode(&stage.plan.encode()).unwrap());
        let run_all = || {
            let twice = |(task, index)| {
                let first = self.run_task(&plan, task, id, index);
                // Some file systems flush a file that is overwritten.
                let _ = std::fs::remove_file(self.folder.join(format!("{id}-{index}")));
                let second = self.run_task(&plan, task, id, index);
                assert_eq!(first.digest, second.digest, "{} does not repeat", stage.title);
                Arc::new(first)
            };
            stage.tasks.iter().zip(0..).map(twice).collect()
        };
        let reports = std::thread::scope(|threads| threads.spawn(run_all).join());
        let reports = reports.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        stages.push((stage, Arc::new(Finished { stage: id, reports, slots: 0 })));
        stages[id as usize].1.clone()
    }
}

impl InProcess {
    fn run_task(&self, plan: &StagePlan, task: &Task, stage: u32, index: u32) -> Report {
        let folder = self.folder.clone();
        let context = Context {
            staged: task.reads.iter().map(|read| self.staged(read)).collect(),
            head_start: None,
            index,
            attempt_tag: format!("rows-{stage}-{index}"),
            output: folder.join(format!("{stage}-{index}")),
            scratch: folder.join("scratch"),
            limits: Limits { memory: self.memory, may_spill_early: true, ..Limits::default() },
            stores: self.stores.clone(),
            store_rows: Box::new(move |name, rows| {
                Box::pin(std::future::ready(std::fs::write(folder.join(name), rows)))
            }),
        };
        reweave_operators::run(plan, task, context).unwrap()
    }

    fn staged(&self, read: &Read) -> Staged {
        let mut outputs = self.outputs.lock().unwrap();
        let mut chunks = Vec::new();
        for (bucket, producer) in read.buckets.clone().cartesian_product(read.producers.clone()) {
            let (output, file) = outputs.entry((read.stage, producer)).or_insert_with(|| {
                let path = self.folder.join(format!("{}-{producer}", read.stage));
                (Output::open(&path).unwrap(), std::fs::read(&path).unwrap().into())
            });
            chunks.extend(
                output
                    .spans(bucket..bucket + 1)
                    .map(|span| Ok(file.slice(span.bytes.start as usize..span.bytes.end as usize))),
            );
        }
        Box::new(chunks.into_iter())
    }
}
