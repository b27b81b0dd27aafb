//! Takes one job from its script to the history.
//!
//! Each step asks the desk for something and waits until the ledger shows it. A successor's driver takes the same
//! steps, and finds the early ones done: it even runs the planner again, whose stages answer from the log.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use bytes::Bytes;
use reweave_planner::{Finished, Runner, Settings, Stage};
use reweave_protocol::api::{Problem, ProblemKind, StageOutline, Submission};
use reweave_scheduler::JobId;
use reweave_sql::{Catalog, Prepared};
use reweave_storage::Stores;
use tokio::sync::oneshot;

use crate::active::Active;
use crate::commit;
use crate::ledger::{Job, Story};
use crate::record::{Outcome, PlannedStage, Record, Script};

/// Planning recurses as deeply as the query nests. Only the pages that it touches cost memory.
const PLANNING_STACK: usize = 256 << 20;
/// What `explain` assumes while there are no workers to ask.
const USUAL_SLOT_MEMORY: u64 = 2 << 30;

#[derive(Clone)]
pub struct Driver {
    pub active: Arc<Active>,
    pub id: JobId,
    pub job: Job,
}

/// A resumed job has no submission, since its script is in the ledger.
pub fn spawn(active: &Arc<Active>, id: JobId, job: Job, submission: Option<Submission>) {
    let driver = Driver { active: active.clone(), id, job };
    active.spawn(active.process.drivers.track_future(async move {
        let run = async {
            let outcome = driver.run(submission).await;
            driver.active.decide(|desk| desk.end(id, outcome));
            std::future::pending().await
        };
        // The scheduler or a user may end the job first.
        tokio::select! {
            biased;
            () = driver.wait_for(|story| story.status.state.has_ended().then_some(())) => {}
            () = run => {}
        }
        driver.retire().await;
    }));
}

impl Driver {
    pub async fn wait_for<T>(&self, mut find: impl FnMut(&Story) -> Option<T>) -> T {
        let mut changes = self.job.subscribe();
        loop {
            if let Some(found) = find(&changes.borrow_and_update()) {
                return found;
            }
            changes.changed().await.expect("the driver holds a sender");
        }
    }

    async fn run(&self, submission: Option<Submission>) -> Outcome {
        let driver = self.clone();
        let computing = apart(async move || {
            let prepared = match submission {
                Some(submission) => driver.enqueue(submission).await?,
                None => driver.prepared().map_err(failed)?.expect("a successor keeps only prepared jobs"),
            };
            let settings = driver.wait_for(|story| story.settings.clone()).await;
            driver.compute(&prepared, &settings).await.map_err(failed)?;
            Ok((prepared.destination().cloned(), settings.job_tag))
        });
        match computing.await {
            Ok((Some(destination), tag)) => commit::commit(self, &destination, &tag).await,
            Ok((None, _)) => Outcome::Succeeded(None),
            Err(Problem { kind, message: error }) => {
                Outcome::Failed { error, bad_script: kind == ProblemKind::BadRequest }
            }
        }
    }

    async fn enqueue(&self, submission: Submission) -> Result<Prepared, Problem> {
        let process = &self.active.process;
        let (options, prepared) = prepare(&submission, &process.catalog, &process.stores).await?;
        let encoded = serde_json::to_vec(&prepared).map_err(failed)?.into();
        let script = Arc::new(Script { text: prepared.text().to_owned(), options, prepared: encoded });
        self.active.decide(|desk| desk.enqueue(self.id, script));
        Ok(prepared)
    }

    pub fn prepared(&self) -> Result<Option<Prepared>> {
        let script = self.job.borrow().script.clone();
        script.map(|script| serde_json::from_slice(&script.prepared).context("a damaged script")).transpose()
    }

    async fn compute(&self, prepared: &Prepared, settings: &Settings) -> Result<()> {
        if self.job.borrow().computed.is_some() {
            return Ok(());
        }
        let last = reweave_planner::drive(prepared, settings, self).await?;
        let schema = Bytes::from(StreamWriter::try_new(Vec::new(), &last.schema)?.into_inner()?);
        let times_finished = |story: &Story| story.stages[last.stage as usize].times_finished;
        loop {
            let seen = times_finished(&self.job.borrow());
            if self.active.decide(|desk| desk.take_result(self.id, last.stage, schema.clone())) {
                break;
            }
            self.wait_for(|story| (times_finished(story) > seen).then_some(())).await;
        }
        self.wait_for(|story| story.computed.is_some().then_some(())).await;
        Ok(())
    }

    /// Until this is done the job stays in the log, so that a successor would do it instead.
    async fn retire(&self) {
        let status = self.job.borrow().status.clone();
        tracing::info!(job = status.id, user = status.user, error = status.error, "job {}", status.state.name());
        commit::tidy(self).await;
        let mut pauses = commit::pauses();
        while let Err(error) = self.active.history.add(self.id, &self.job).await {
            tracing::warn!(job = status.id, "cannot archive the job: {error:#}");
            pauses().await;
        }
        self.active.decide(|desk| desk.record(Record::Archived(self.id)));
    }
}

#[async_trait]
impl Runner for Driver {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let fingerprint = stage.fingerprint();
        let id = self.active.decide(|desk| desk.known_stage(self.id, fingerprint)).or_else(|| {
            let planned = PlannedStage::new(fingerprint, stage);
            self.active.decide(|desk| desk.add_stage(self.id, planned))
        });
        // Without an id the job has ended, and this future is about to be dropped.
        self.wait_for(|story| story.stages.get(id? as usize)?.finished.clone()).await
    }
}

/// Runs work on a thread of its own, so that it can hog a core or panic without harm to other jobs. Dropping the
/// future stops the work at its next `await`.
pub async fn apart<T: Send + 'static>(
    work: impl AsyncFnOnce() -> Result<T, Problem> + Send + 'static,
) -> Result<T, Problem> {
    let (mut sender, receiver) = oneshot::channel();
    let runtime = tokio::runtime::Handle::current();
    let thread = std::thread::Builder::new().name("planner".into()).stack_size(PLANNING_STACK).spawn(move || {
        let work = futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(async { work().await }));
        runtime.block_on(async {
            tokio::select! {
                outcome = work => drop(sender.send(outcome)),
                () = sender.closed() => {}
            }
        })
    });
    thread.map_err(failed)?;
    receiver.await.map_err(failed)?.unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(failed(format!("planning panicked: {}", message.unwrap_or("no message"))))
    })
}

fn failed(error: impl std::fmt::Display) -> Problem {
    Problem::new(ProblemKind::Failed, format!("{error:#}"))
}

/// A submission's priority, and the options that are the planner's.
pub fn read_options(submission: &Submission) -> Result<(i32, reweave_planner::Options), Problem> {
    let (mut priority, mut options) = (0, reweave_planner::Options::default());
    for (name, value) in &submission.options {
        let outcome = match name.as_str() {
            "priority" => value.parse().map(|it| priority = it).map_err(|_| "priority must be a whole number".into()),
            _ => options.set(name, value),
        };
        outcome.map_err(|error: String| Problem::new(ProblemKind::BadRequest, error))?;
    }
    Ok((priority, options))
}

async fn prepare(
    submission: &Submission,
    catalog: &Catalog,
    stores: &Arc<Stores>,
) -> Result<(reweave_planner::Options, Prepared), Problem> {
    let (_, options) = read_options(submission)?;
    let Submission { script, parameters, folder, .. } = submission;
    Ok((options, reweave_sql::prepare(script, parameters, folder.as_deref(), catalog, stores).await.map_err(rejected)?))
}

pub fn rejected(error: reweave_sql::Error) -> Problem {
    Problem::new(if error.is_bad_script() { ProblemKind::BadRequest } else { ProblemKind::Failed }, error)
}

pub fn settings(options: reweave_planner::Options, slots: u32, slot_memory: Option<u64>) -> Settings {
    let (slots, slot_memory) = (slots.max(1), slot_memory.unwrap_or(USUAL_SLOT_MEMORY));
    Settings { options, slots, slot_memory, job_tag: format!("{:016x}", rand::random::<u64>()), seed: rand::random() }
}

pub async fn explain(
    submission: Submission,
    catalog: Arc<Catalog>,
    stores: Arc<Stores>,
    cluster: Settings,
) -> Result<Vec<StageOutline>, Problem> {
    apart(async move || {
        let (options, prepared) = prepare(&submission, &catalog, &stores).await?;
        let stages = reweave_planner::explain(&prepared, &Settings { options, ..cluster }).await.map_err(failed)?;
        let outline = |it: reweave_planner::ExplainedStage| StageOutline {
            stage: it.stage,
            title: it.title,
            tasks: it.tasks as u64,
            inputs: it.inputs,
            operators: it.operators,
        };
        Ok(stages.into_iter().map(outline).collect())
    })
    .await
}

/// The stages that a script would run on this many slots, found without a coordinator.
pub async fn explain_alone(
    submission: Submission,
    stores: Arc<Stores>,
    slots: u32,
) -> Result<Vec<StageOutline>, Problem> {
    explain(submission, Arc::default(), stores, settings(Default::default(), slots, None)).await
}
