//! Takes one job from its script to the history.
//!
//! Each step asks for a decision and waits until the ledger shows it. A successor's driver takes the same
//! steps, and finds the early ones done: it even runs the planner again, whose stages answer from the log.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use bytes::Bytes;
use reweave_operators::Sink;
use reweave_planner::{CostModel, Finished, Runner, Settings, Stage};
use reweave_protocol::api::{Problem, ProblemKind, Submission};
use reweave_scheduler::JobId;
use reweave_sql::Prepared;

use crate::active::Active;
use crate::ledger::{self, Job, wait_for};
use crate::planning::{apart, failed, fingerprint, prepare};
use crate::record::{Outcome, PlannedStage, Record, Script};
use crate::state::LastStage;
use crate::{commit, recovery, time_left};

/// How long a job that needs a waiter goes on without one.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone)]
struct Driver {
    active: Arc<Active>,
    id: JobId,
    job: Job,
}

/// A resumed job has no submission, since its script is in the ledger.
pub fn spawn(active: &Arc<Active>, id: JobId, job: Job, submission: Option<Submission>) {
    let driver = Driver { active: active.clone(), id, job };
    active.spawn(active.process.drivers.track_future(async move {
        let run = async {
            let outcome = driver.run(submission).await;
            driver.active.decide(|state| state.end(id, outcome));
            std::future::pending().await
        };
        // The scheduler or a user may end the job first.
        tokio::select! {
            biased;
            () = wait_for(&driver.job, |story| story.status.state.has_ended().then_some(())) => {}
            () = run => {}
            () = driver.cancel_if_abandoned() => {}
            () = time_left::keep_estimating(&driver.active, id, &driver.job) => {}
        }
        driver.retire().await;
    }));
}

impl Driver {
    async fn run(&self, submission: Option<Submission>) -> Outcome {
        if submission.is_none()
            && let Some(outcome) = recovery::settle(&self.active, self.id, &self.job).await
        {
            return outcome;
        }
        let driver = self.clone();
        let script = match &submission {
            Some(submission) => fingerprint((&submission.script, &submission.parameters)),
            None => fingerprint(self.id),
        };
        let computing = apart(script, async move || {
            let prepared = match submission {
                Some(submission) => driver.enqueue(submission).await?,
                None => ledger::prepared(&driver.job).map_err(failed)?.expect("a successor keeps only prepared jobs"),
            };
            driver.job.send_modify(|story| story.status.notices.extend(prepared.notices()));
            let settings = wait_for(&driver.job, |story| story.settings.clone()).await;
            driver.compute(&prepared, &settings).await.map_err(failed)?;
            Ok((prepared.destination().cloned(), settings.job_tag))
        });
        match computing.await {
            Ok((Some(destination), tag)) => commit::commit(&self.active, self.id, &self.job, &destination, &tag).await,
            Ok((None, _)) => Outcome::Succeeded(None),
            Err(Problem { kind, message: error }) => {
                Outcome::Failed { error, bad_script: kind == ProblemKind::BadRequest }
            }
        }
    }

    /// Never returns.
    async fn cancel_if_abandoned(&self) {
        let Some(waiters) = self.job.borrow().waiters.clone() else { return std::future::pending().await };
        waiters.none_for(ABANDONED_AFTER).await;
        let by = "the coordinator, since no client is waiting for it".into();
        self.active.decide(|state| state.end(self.id, Outcome::Cancelled { by }));
        std::future::pending().await
    }

    async fn enqueue(&self, submission: Submission) -> Result<Prepared, Problem> {
        let process = &self.active.process;
        let (catalog, fault) = process.catalog.current().await;
        self.job.send_modify(|story| story.status.notices.extend(fault));
        let (options, prepared) = prepare(&submission, &catalog, &process.stores).await?;
        let encoded = serde_json::to_vec(&prepared).map_err(failed)?.into();
        let script = Arc::new(Script { text: prepared.text().to_owned(), options, prepared: encoded });
        self.active.decide(|state| state.enqueue(self.id, script));
        Ok(prepared)
    }

    async fn compute(&self, prepared: &Prepared, settings: &Settings) -> Result<()> {
        while self.job.borrow().computed.is_none() {
            let replans = self.job.borrow().replans;
            let runner = StageRunner { driver: self.clone(), replans };
            let planning = async {
                reweave_planner::drive(prepared, settings, &runner).await?;
                std::future::pending::<Result<()>>().await
            };
            // A new plan finds the stages that did not use the voided rows in the log, as a successor's does.
            tokio::select! {
                biased;
                () = wait_for(&self.job, |story| (story.computed.is_some() || story.replans > replans).then_some(())) => {}
                failed = planning => failed?,
            }
        }
        Ok(())
    }

    /// Until this is done the job stays in the log, so that a successor would do it instead.
    async fn retire(&self) {
        let status = self.job.borrow().status.clone();
        tracing::info!(job = status.id, user = status.user, error = status.error, "job {}", status.state.name());
        // It is not known which of a damaged job's files were committed. The others expire after a later job.
        if !self.job.borrow().is_damaged {
            commit::tidy(&self.active, &self.job).await;
        }
        let complain = |error| tracing::warn!(job = status.id, "cannot archive the job: {error:#}");
        commit::insist(|| self.active.history.add(self.id, &self.job), complain).await;
        self.active.decide(|state| state.record(Record::Archived(self.id)));
    }
}

/// Runs the stages of one plan of a job.
struct StageRunner {
    driver: Driver,
    replans: u32,
}

#[async_trait]
impl Runner for StageRunner {
    async fn run(&self, stage: Stage) -> Arc<Finished> {
        let Driver { active, id: job, job: story } = &self.driver;
        let (fingerprint, result) = (stage.fingerprint(), result_of(&stage));
        let id = active.decide(|state| state.known_stage(*job, fingerprint)).or_else(|| {
            let planned = PlannedStage::new(fingerprint, stage);
            active.decide(|state| state.add_stage(*job, planned))
        });
        // Without an id the job has ended, and this future is about to be dropped.
        let finished = || wait_for(story, |story| story.stages.get(id? as usize)?.finished.clone());
        if let Some((stage, (schema, needs_commit))) = id.zip(result) {
            let options = wait_for(story, |story| Some(story.settings.as_ref()?.options.clone())).await;
            if options.skip_malformed {
                // The last stage may read files too, so the share of bad lines is known only when it has finished.
                finished().await;
                let verdict = story.borrow().skipped_lines.check(options.max_malformed());
                if let Err(error) = verdict {
                    active.decide(|state| state.end(*job, Outcome::failure(error)));
                }
            }
            active.decide(|state| state.expect_result(*job, self.replans, LastStage { stage, schema, needs_commit }));
        }
        finished().await
    }

    fn announce(&self, costs: &CostModel) {
        ledger::quietly(&self.driver.job, |story| story.costs = Some(Arc::new(costs.clone())));
    }
}

/// If the stage is a job's last: the schema of its rows, and whether they go to a table.
fn result_of(stage: &Stage) -> Option<(Bytes, bool)> {
    let (schema, is_table) = match &stage.plan.branches.first()?.sink {
        Sink::Rows { schema, .. } => (schema, false),
        Sink::Table { schema, .. } => (schema, true),
        _ => return None,
    };
    let stream = StreamWriter::try_new(Vec::new(), schema).and_then(StreamWriter::into_inner);
    Some((stream.expect("any schema can be written to memory").into(), is_table))
}
