//! What the durable records add up to.
//!
//! Records are applied only once they are in the log, by the same code on a first run and on a replay. Clients, drivers
//! and workers are told only what is here, so nobody hears anything that a successor could take back.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use reweave_operators::{Report, Rows};
use reweave_planner::{CostModel, Finished, Settings, Split};
use reweave_protocol::api::{JobState, JobStatus, StageStatus};
use reweave_scheduler::{self as scheduler, Ending, Evidence, Failure, JobId, StageId, WorkerId};
use reweave_sql::Prepared;
use tokio::sync::watch;

use crate::event::{Event, EventKind};
use crate::record::{Identity, Outcome, PlannedStage, Record, Script, Target, Ticket, workers_in};

pub const DAMAGED: &str = "some of its records in the job log were damaged or missing; run it again with a new id";

/// An outage of storage fails tasks on every worker, so only the first few are named.
const MOST_TROUBLED_WORKERS: usize = 5;

#[derive(Default)]
pub struct Ledger {
    pub workers: HashMap<WorkerId, Arc<Identity>>,
    /// The jobs that are not yet archived.
    pub jobs: BTreeMap<JobId, Job>,
}

/// Those who wait on a job are woken by every record but the scheduler's decisions, which are many.
///
/// Never borrow it twice in one statement: a writer that comes in between would deadlock with the second borrow.
pub type Job = watch::Sender<Story>;

pub async fn wait_for<T>(job: &Job, mut find: impl FnMut(&Story) -> Option<T>) -> T {
    let mut found = None;
    let is_found = |story: &Story| {
        found = find(story);
        found.is_some()
    };
    drop(job.subscribe().wait_for(is_found).await);
    found.expect("the story stays open while it is borrowed")
}

/// The job's script with its inputs pinned, if it got that far.
pub fn prepared(job: &Job) -> Result<Option<Prepared>> {
    let script = job.borrow().script.clone();
    script.map(|script| serde_json::from_slice(&script.prepared).context("a damaged script")).transpose()
}

/// One job so far.
#[derive(Default)]
pub struct Story {
    /// Without its stages.
    pub status: JobStatus,
    /// The slot that its records start in, once they are durable.
    pub first_slot: Option<u64>,
    /// If the job needs a waiter.
    pub waiters: Option<Waiters>,
    pub script: Option<Arc<Script>>,
    pub settings: Option<Settings>,
    pub stages: Vec<StageStory>,
    /// From the planner. It is not logged, since a successor's planner gives it again.
    pub costs: Option<Arc<CostModel>>,
    /// The stage that holds the result, and the result's schema.
    pub computed: Option<(StageId, Bytes)>,
    pub intent: Option<u64>,
    /// How many [`Record::Replan`]s it has had.
    pub replans: u32,
    /// Set if some of its records are lost. Its stages and files are then unknown, and only its end still applies.
    pub is_damaged: bool,
    /// The copy that came with an intent.
    target: Option<Target>,
    /// A finished query's rows.
    pub rows: Vec<Rows>,
    pub events: Vec<Event>,
    /// Whether an attempt ended without a result or was cut short by the job's end. It may still be writing.
    pub has_strays: bool,
    pub skipped_lines: reweave_tables::SkippedLines,
    /// The workers whose errors of storage or disk are among `status.notices`.
    troubled: BTreeSet<WorkerId>,
    /// The workers behind `status.lost_workers`.
    lost: BTreeMap<WorkerId, Arc<str>>,
}

/// The requests that wait for a job. Each holds a receiver, and the value counts those that have ever come.
#[derive(Clone, Default)]
pub struct Waiters(watch::Sender<u64>);

impl Waiters {
    pub fn join(&self) -> watch::Receiver<u64> {
        self.0.send_modify(|arrivals| *arrivals += 1);
        self.0.subscribe()
    }

    /// Returns once nobody has waited for this long on end. A client that polls is away for a moment now and then.
    pub async fn none_for(&self, time: Duration) {
        loop {
            self.0.closed().await;
            let arrivals = *self.0.borrow();
            tokio::time::sleep(time).await;
            if self.0.is_closed() && *self.0.borrow() == arrivals {
                return;
            }
        }
    }
}

pub struct StageStory {
    pub planned: Arc<PlannedStage>,
    pub status: StageStatus,
    /// What its finished tasks wrote to the shuffle, as it would be in memory.
    pub decoded_bytes_out: u64,
    tasks: Vec<TaskStory>,
    /// Each task's first report, so that the planner plans the same again after a takeover. But rows that it copies
    /// into later stages must be the latest.
    pub finished: Option<Arc<Finished>>,
}

#[derive(Clone, Default)]
struct TaskStory {
    first: Option<Arc<Report>>,
    latest: Option<Arc<Report>>,
}

impl Ledger {
    /// Makes a job known, unless it is. This alone may come before its record, so that its client can wait on it.
    pub fn open(&mut self, id: JobId, ticket: &Ticket) -> &Job {
        self.jobs.entry(id).or_insert_with(|| {
            let Ticket { name, user, script_hash, priority, submitted_ms, needs_waiter } = ticket.clone();
            watch::Sender::new(Story {
                status: JobStatus { id: name, user, script_hash, priority, submitted_ms, ..Default::default() },
                waiters: needs_waiter.then(Waiters::default),
                ..Default::default()
            })
        })
    }

    /// Their scripts were never logged, so only their clients can bring them back.
    pub fn forget_unprepared(&mut self) {
        let is_unprepared = |story: &Story| story.status.state == JobState::Preparing && story.target.is_none();
        self.jobs.retain(|_, job| !is_unprepared(&job.borrow()));
    }

    pub fn oldest_needed_slot(&self) -> Option<u64> {
        self.jobs.values().filter_map(|job| job.borrow().first_slot).min()
    }

    /// Whether the decision is about a job and workers that are known. A replay starts in the middle of some stories.
    pub fn can_follow(&self, decision: &scheduler::Record) -> bool {
        decision.job().is_none_or(|job| self.jobs.contains_key(&job))
            && workers_in(decision).all(|worker| self.workers.contains_key(&worker))
    }

    /// Records may be missing here. Any job that has not ended may have had some.
    pub fn note_gap(&mut self) {
        self.jobs.values().for_each(|job| job.send_modify(|story| story.is_damaged |= !story.status.state.has_ended()));
    }

    /// A record that makes no sense damages its own job, and no other.
    pub fn apply(&mut self, slot: u64, time_ms: u64, record: Record) -> Result<()> {
        let job = record.job();
        let applied = catch_unwind(AssertUnwindSafe(|| self.try_apply(slot, time_ms, record)));
        let applied = applied.unwrap_or_else(|_| Err(anyhow!("a record does not fit its job")));
        applied.inspect_err(|_| job.into_iter().for_each(|job| self.change(job, |story| story.is_damaged = true)))
    }

    fn try_apply(&mut self, slot: u64, time_ms: u64, record: Record) -> Result<()> {
        let is_damaged = record.job().and_then(|job| self.jobs.get(&job)).is_some_and(|job| job.borrow().is_damaged);
        match record {
            Record::Target(job, ticket, target) => self.open(job, &ticket).send_modify(|story| {
                story.is_damaged |= story.first_slot.is_none() || story.settings.is_none();
                story.first_slot.get_or_insert(slot);
                story.target = Some(target);
            }),
            Record::SetAside(job, ticket, target) => self.open(job, &ticket).send_modify(|story| {
                (story.is_damaged, story.first_slot, story.target) = (true, Some(slot), target);
            }),
            Record::Ended(job, Outcome::Succeeded(None)) if is_damaged => {
                self.change(job, |story| story.end(time_ms, Outcome::failure(DAMAGED)))
            }
            Record::Ended(job, outcome) => self.change(job, |story| story.end(time_ms, outcome)),
            Record::Archived(job) => drop(self.jobs.remove(&job)),
            _ if is_damaged => {}
            Record::Replan(job, stage) => self.change(job, |story| {
                (story.replans, story.has_strays) = (story.replans + 1, true);
                story.stages[stage as usize].finished = None;
            }),
            Record::Submitted(job, ticket) => self.open(job, &ticket).send_modify(|it| it.first_slot = Some(slot)),
            Record::Prepared(job, script) => self.change(job, |story| {
                story.status.state = JobState::Queued;
                story.announce();
                story.status.script = script.text.clone();
                story.script = Some(script);
            }),
            Record::Started(job, settings) => self.change(job, |story| {
                story.status.state = JobState::Running;
                story.status.started_ms = Some(time_ms);
                story.settings = Some(settings);
            }),
            Record::Stage(job, stage, planned) => self.change(job, |story| story.add_stage(time_ms, stage, planned)),
            Record::Decision(decision, report) if self.can_follow(&decision) => {
                let report = report.map(|bytes| Report::decode(&bytes)).transpose().context("a damaged report")?;
                self.follow(time_ms, &decision, report.map(Arc::new))
            }
            Record::Decision(..) => {}
            Record::StageFinished(job, stage) => self.change(job, |story| story.stages[stage as usize].finish(time_ms)),
            Record::Computed(job, stage, schema) => self.change(job, |story| story.computed = Some((stage, schema))),
            Record::Intent(job, version) => self.change(job, |story| {
                story.status.state = JobState::Committing;
                story.intent = Some(version);
            }),
            Record::TimeLeft(job, remaining_ms) => {
                self.change(job, |story| story.tell(time_ms, EventKind::TimeEstimated { remaining_ms }))
            }
            Record::Priority(job, priority) => self.change(job, |story| story.status.priority = priority),
            Record::Worker(worker, identity) => drop(self.workers.insert(worker, identity)),
            Record::Resumed => self.for_live_jobs(|story| {
                story.status.resumed += 1;
                story.has_strays = true;
                story.tell(time_ms, EventKind::JobResumed { job: story.status.id.clone() });
            }),
        }
        Ok(())
    }

    fn change(&self, job: JobId, change: impl FnOnce(&mut Story)) {
        if let Some(job) = self.jobs.get(&job) {
            job.send_modify(change);
        }
    }

    fn for_live_jobs(&self, mut change: impl FnMut(&mut Story)) {
        let is_live = |story: &Story| !story.events.is_empty() && !story.status.state.has_ended();
        let live = self.jobs.values().filter(|job| is_live(&job.borrow()));
        live.for_each(|job| quietly(job, &mut change));
    }

    fn follow(&self, time_ms: u64, decision: &scheduler::Record, report: Option<Arc<Report>>) {
        let name = |worker: WorkerId| self.workers[&worker].name.clone();
        let event = EventKind::of(decision, report.as_deref(), name);
        let change = |story: &mut Story| {
            story.count(decision, &report, name);
            story.events.extend(event.clone().map(|kind| Event { time_ms, kind }));
        };
        match decision.job() {
            Some(job) => quietly(&self.jobs[&job], change),
            None => self.for_live_jobs(change),
        }
    }
}

pub fn quietly(job: &Job, change: impl FnOnce(&mut Story)) {
    job.send_if_modified(|story| {
        change(story);
        false
    });
}

impl Story {
    pub fn full_status(&self) -> JobStatus {
        JobStatus { stages: self.stages.iter().map(|stage| stage.status.clone()).collect(), ..self.status.clone() }
    }

    /// How many slots it could keep busy now. One that is between stages, or has yet to start, wants one.
    pub fn slots_wanted(&self) -> u32 {
        let unfinished = self.stages.iter().map(|stage| stage.status.tasks - stage.status.finished).sum::<u32>();
        let needs_workers = matches!(self.status.state, JobState::Preparing | JobState::Queued | JobState::Running);
        if needs_workers { unfinished.max(1) } else { 0 }
    }

    pub fn ticket(&self) -> Ticket {
        let JobStatus { id: name, user, script_hash, priority, submitted_ms, .. } = self.status.clone();
        Ticket { name, user, script_hash, priority, submitted_ms, needs_waiter: false }
    }

    /// Where its commit would be, if it writes a table and has started.
    pub fn target(&self) -> Option<Target> {
        self.target.clone().or_else(|| {
            let prepared: Prepared = serde_json::from_slice(&self.script.as_ref()?.prepared).ok()?;
            let table = prepared.destination()?.location.to_string();
            Some(Target { table, job_tag: self.settings.as_ref()?.job_tag.clone() })
        })
    }

    /// The reports that hold the job's files or rows, in task order.
    pub fn results(&self) -> impl Iterator<Item = &Arc<Report>> {
        let tasks = self.computed.iter().flat_map(|(stage, _)| &self.stages[*stage as usize].tasks);
        tasks.map(|task| task.latest.as_ref().expect("every task of a finished stage has a report"))
    }

    fn tell(&mut self, time_ms: u64, kind: EventKind) {
        self.events.push(Event { time_ms, kind });
    }

    fn add_stage(&mut self, time_ms: u64, stage: StageId, planned: Arc<PlannedStage>) {
        let inputs: BTreeSet<u32> = planned.outline.iter().flat_map(|task| &task.reads).map(|it| it.stage).collect();
        let status = StageStatus {
            stage,
            title: planned.title.clone(),
            inputs: inputs.into_iter().collect(),
            tasks: planned.tasks.len() as u32,
            input_bytes: planned.outline.iter().map(|task| task.input_bytes).sum(),
            planned_ms: time_ms,
            splits: planned.splits.iter().map(ToString::to_string).collect(),
            largest_split_rows: planned.splits.first().map_or(0, |split| split.rows),
            ..Default::default()
        };
        let (title, tasks) = (planned.title.as_str().into(), planned.outline.clone());
        let (durable, partition_bytes) = (planned.durable, planned.bucket_bytes.as_slice().into());
        self.tell(time_ms, EventKind::StagePlanned { stage, title, durable, tasks, partition_bytes });
        for split in &planned.splits {
            let Split { source, pieces, rows, share, key, .. } = split.clone();
            self.tell(time_ms, EventKind::PartitionSplit { stage, source, pieces, rows, share, key });
        }
        let tasks = vec![TaskStory::default(); planned.tasks.len()];
        self.stages.push(StageStory { planned, status, decoded_bytes_out: 0, tasks, finished: None });
    }

    fn count(
        &mut self,
        decision: &scheduler::Record,
        report: &Option<Arc<Report>>,
        name: impl Fn(WorkerId) -> Arc<str>,
    ) {
        use scheduler::Record::*;
        match (decision, report) {
            (TaskStarted { attempt, run: 2, .. }, _) => self.stages[attempt.task.stage as usize].status.rerun += 1,
            (TaskFinished { attempt, .. }, Some(report)) => {
                self.stages[attempt.task.stage as usize].accept(attempt.task.index as usize, report);
                self.status.skipped_lines += self.skipped_lines.merge(&report.skipped_lines);
                self.status.skipped_examples = self.skipped_lines.examples().cloned().collect();
            }
            (AttemptEnded { worker, ending, .. }, _) => {
                self.has_strays = true;
                if let Ending::Failed(Failure::Transient(error) | Failure::Access(error)) = ending
                    && self.troubled.len() < MOST_TROUBLED_WORKERS
                    && self.troubled.insert(*worker)
                {
                    self.status.notices.push(format!("a task failed on {error}"));
                }
            }
            (WorkerLost { worker, .. } | WorkerSuspected { worker, evidence: Evidence::Silent, .. }, _) => {
                self.lost.insert(*worker, name(*worker));
                self.status.lost_workers = self.lost.values().map(ToString::to_string).collect();
            }
            (WorkerReturned { worker }, _) if self.lost.remove(worker).is_some() => {
                self.status.lost_workers = self.lost.values().map(ToString::to_string).collect();
            }
            _ => {}
        }
    }

    /// The first event. It waits until the job is logged and its files are pinned, so that it can be counted on.
    fn announce(&mut self) {
        if self.events.is_empty() {
            let submitted = EventKind::JobSubmitted { job: self.status.id.clone(), user: self.status.user.clone() };
            self.tell(self.status.submitted_ms, submitted);
        }
    }

    fn end(&mut self, time_ms: u64, outcome: Outcome) {
        self.announce();
        let job = self.status.id.clone();
        let (state, error) = match outcome {
            Outcome::Succeeded(commit) => {
                if let (None, Some((_, schema))) = (&commit, &self.computed) {
                    let parts = self.results().flat_map(|report| report.rows.iter().cloned());
                    self.rows = std::iter::once(Rows::Inline(schema.clone())).chain(parts).collect();
                    self.status.row_parts = self.rows.len() as u32;
                }
                self.status.commit = commit;
                (JobState::Succeeded, None)
            }
            Outcome::Failed { error, bad_script } => {
                self.status.bad_script = bad_script;
                (JobState::Failed, Some(error))
            }
            Outcome::Cancelled { by } => (JobState::Cancelled, Some(format!("cancelled by {by}"))),
        };
        self.has_strays |= error.is_some();
        let event = match error.clone() {
            None => EventKind::JobCommitted { job, version: self.status.commit.as_ref().map(|commit| commit.version) },
            Some(error) => EventKind::JobFailed { job, error },
        };
        self.tell(time_ms, event);
        self.status = JobStatus {
            state,
            error,
            ended_ms: Some(time_ms),
            waiting_for: None,
            remaining_ms: None,
            ..self.status.clone()
        };
    }
}

impl StageStory {
    fn accept(&mut self, index: usize, report: &Arc<Report>) {
        let (task, status) = (&mut self.tasks[index], &mut self.status);
        status.cpu_ms += report.cpu_ms;
        if self.planned.durable {
            task.latest = Some(report.clone());
        }
        if task.first.is_none() {
            task.first = Some(report.clone());
            status.finished += 1;
            status.finished_input_bytes += self.planned.outline[index].input_bytes;
            status.rows_in += report.rows_in;
            status.rows_out += report.rows_out;
            status.bytes_out += report.bytes_out;
            self.decoded_bytes_out += report.statistics.bytes;
        }
    }

    fn finish(&mut self, time_ms: u64) {
        self.status.finished_ms.get_or_insert(time_ms);
        self.finished.get_or_insert_with(|| {
            let report = |task: &TaskStory| if self.planned.feeds_planner { &task.latest } else { &task.first }.clone();
            let reports = self.tasks.iter().map(report).collect::<Option<_>>();
            let reports = reports.expect("every task of a finished stage has a report");
            Arc::new(Finished { stage: self.status.stage, reports })
        });
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_client_between_two_polls_has_not_abandoned_its_job() {
        let (waiters, began, second) = (Waiters::default(), Instant::now(), Duration::from_secs(1));
        let polls = async {
            for _ in 0..10 {
                sleep(second * 2).await;
                let _waiter = waiters.join();
                sleep(second).await;
            }
        };
        let abandoned = async {
            waiters.none_for(second * 10).await;
            began.elapsed()
        };
        assert!(tokio::join!(abandoned, polls).0 >= second * 39);
    }
}
