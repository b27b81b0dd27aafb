//! What can be asked of a coordinator. The JSON routes are one user of this, and other protocols may be added beside
//! them.

use std::collections::BTreeMap;
use std::collections::HashSet;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures::FutureExt;
use reweave_delta::commit::unqualified_id;
use reweave_protocol::User;
use reweave_protocol::api::{
    self, JobState, JobStatus, LISTED_JOBS, Problem, ProblemKind, StageOutline, Submission, WorkerStatus,
};
use reweave_scheduler::JobId;
use reweave_sql::{Description, Listing, Wanted};
use reweave_storage::{Stores, probe_create_if_absent};
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::drain::Drain;
use super::ids::{TABLE_PATIENCE, other_work};
use super::names::resolve;
use crate::active::Active;
use crate::jobs::event::Event;
use crate::jobs::history::{DamagedRows, Forgotten, History, key_of, unpacked};
use crate::jobs::ledger::{Job, Waiters, wait_for};
use crate::jobs::submission::{dialect_of, limits_of, read_options, script_hash};
use crate::jobs::{driver, waits};
use crate::log::holder::Holder;
use crate::log::record::JobRequest;
use crate::log::{Fenced, Log, TAKEOVER_AFTER, Unreadable};
use crate::planning::{Asker, Awaited, Output, Question};
use crate::process::Process;

/// How long a request for events waits for those that are on their way into the log.
const EVENTS_PATIENCE: Duration = Duration::from_secs(1);
/// How long a submission waits for the job that has its id to read its table again, or to leave for the history.
const REPEAT_WAITS_FOR_DRIVER: Duration = Duration::from_millis(500);

/// A handle to a coordinator, which is cheap to clone. While the coordinator is a standby, every request fails as
/// [`ProblemKind::Unavailable`].
#[derive(Clone)]
pub struct Coordinator {
    pub(crate) process: Arc<Process>,
    role: watch::Sender<Role>,
    /// Whether its clients are sent away as soon as the lease lapses, so that they try the standbys.
    minds_lease: bool,
}

#[derive(Clone)]
enum Role {
    Standby,
    Active(Arc<Active>),
    /// `--state` was unusable from the start, in a way that waiting would not mend.
    Failed(String),
}

pub(super) enum Found {
    Live(JobId, Job),
    Past,
}

impl Coordinator {
    pub(crate) fn stand_by(process: Process) -> Self {
        let coordinator =
            Self { process: Arc::new(process), role: watch::Sender::new(Role::Standby), minds_lease: true };
        coordinator.spawn(coordinator.clone().run_terms());
        let process = coordinator.process.clone();
        coordinator.spawn(async move {
            let planners = &process.planners;
            _ = tokio::join!(process.catalog.watch(planners), planners.maintain(), planners.watch_memory())
        });
        coordinator
    }

    /// A handle for clients that know no other address. It serves until the term ends, since a lapsed lease may only be late.
    pub fn for_drivers(&self) -> Self {
        Self { minds_lease: false, ..self.clone() }
    }

    /// Runs a task until the coordinator is stopped.
    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.process.stopped.clone().run_until_cancelled_owned(task));
    }

    /// Stands by, serves until the log is lost, and stands by again.
    async fn run_terms(self) {
        let Process { state, log: entries, address, .. } = &*self.process;
        let me = Holder::here(*address);
        let (mut has_served, mut was_fenced, started) = (false, false, Instant::now());
        let mut last_expiry: Option<Instant> = None;
        loop {
            let term = async {
                if !has_served {
                    probe_create_if_absent(&*state.store, &state.root.clone().join("log")).await?;
                }
                let (is_wanted, end_drain) =
                    (|| self.process.is_wanted(), || *self.process.drain.lock() = Drain::NotAskedFor);
                let mut log = Log::acquire(entries.clone(), me.clone(), was_fenced, is_wanted, end_drain).await?;
                let active = Active::resume(self.process.clone(), &mut log).await?;
                let _end_of_term = active.term_ended.clone().drop_guard();
                let jobs = active.ledger.lock().jobs.clone();
                jobs.into_iter().for_each(|(id, job)| driver::spawn(&active, id, job, None));
                has_served = true;
                self.role.send_replace(Role::Active(active.clone()));
                active.write_log(&mut log).await
            };
            // Tokio panics if it cannot start a thread. That must end one term, and not leave a standby that never takes over.
            let Err(error) = AssertUnwindSafe(term)
                .catch_unwind()
                .await
                .unwrap_or_else(|_| Err(anyhow::anyhow!("the term panicked")));
            let is_denied = error.downcast_ref().is_some_and(|error: &reweave_storage::Error| !error.is_transient());
            // Once the log has a holder the flags were right, and a store that is full, say, may be mended.
            let is_new = async || !entries.list().await.is_ok_and(|stored| !stored.is_empty());
            let is_misconfigured = is_denied && started.elapsed() < TAKEOVER_AFTER && is_new().await;
            let is_unfit = matches!(error.downcast_ref(), Some(reweave_storage::Error::Invalid(_)));
            if !has_served && (is_misconfigured || is_unfit || error.is::<Unreadable>()) {
                let reason = format!("cannot use --state: {}", reweave_storage::describe(&*error));
                self.role.send_replace(Role::Failed(reason));
                return;
            }
            was_fenced = error.is::<Fenced>();
            self.role.send_replace(Role::Standby);
            tracing::warn!("standing by: {error:#}");
            if is_for_lack_of_room(&error)
                && last_expiry.is_none_or(|at| at.elapsed() >= self.process.expiry_interval())
            {
                last_expiry = Some(Instant::now());
                if let Err(error) = self.expire_without_log().await {
                    tracing::warn!("cannot expire old jobs: {error:#}");
                }
            }
            sleep(Duration::from_millis(500)).await;
        }
    }

    /// While `--state` is full nobody can be active, and only old jobs' expiry may make room for a claim.
    async fn expire_without_log(&self) -> anyhow::Result<()> {
        let Process { state, rows, room, options, .. } = &*self.process;
        let now_ms = room.clock_ms().await.context("the folder's clock cannot be read")?.min(api::unix_ms());
        let history = History::open(state.clone(), rows.clone()).await?;
        history.expire(now_ms.saturating_sub(options.retention.as_millis() as u64), None).await
    }

    /// Returns once this coordinator is the active one, or fails if it never can be.
    pub async fn become_active(&self) -> anyhow::Result<()> {
        match self.role.subscribe().wait_for(|role| !matches!(role, Role::Standby)).await?.clone() {
            Role::Failed(error) => Err(anyhow::Error::msg(error)),
            _ => Ok(()),
        }
    }

    /// Gives ended jobs up to `limit` to be cleaned up and archived. Call it once the workers are gone.
    pub async fn finish(&self, limit: Duration) {
        self.process.closing.cancel();
        self.process.drivers.close();
        let _ = timeout(limit, self.process.drivers.wait()).await;
    }

    /// Ends the idle planner processes, and waits until they are gone.
    pub async fn close_planners(&self) {
        self.process.planners.close().await;
    }

    /// Deletes all that its jobs have in `--overflow`, for which no successor will come.
    pub async fn discard_overflow(&self) {
        crate::jobs::overflow::discard_all(&self.process).await;
    }

    /// Stops as a crash would: a successor carries on from the log.
    pub fn stop(&self) {
        self.process.stopped.cancel();
        self.role.send_replace(Role::Standby);
    }

    /// Where a process on this machine reaches it.
    pub fn local_address(&self) -> String {
        let mut address = self.process.address;
        if address.ip().is_unspecified() {
            address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
        }
        address.to_string()
    }

    pub fn warehouse(&self) -> Option<String> {
        self.process.options.warehouse.clone()
    }

    pub fn stores(&self) -> &Arc<Stores> {
        &self.process.stores
    }

    pub(crate) fn active(&self) -> Result<Arc<Active>, Problem> {
        match &*self.role.borrow() {
            Role::Active(active) if active.has_lease() || !self.minds_lease => Ok(active.clone()),
            _ => Err(standby()),
        }
    }
}

impl Coordinator {
    /// Starts a job, or attaches to the one with this id. It returns at once, with the job still preparing.
    pub async fn submit(&self, submission: Submission, user: &User) -> Result<JobStatus, Problem> {
        if submission.frames.is_empty() {
            return self.start_or_attach(submission, user).await;
        }
        self.upload(&submission.id, submission.nonce, user)?.serve(self.start_or_attach(submission, user), false).await
    }

    async fn start_or_attach(&self, mut submission: Submission, user: &User) -> Result<JobStatus, Problem> {
        if submission.id.is_empty() {
            (submission.id, submission.has_new_id) = (api::new_job_id(), true);
        }
        api::check_job_id(&submission.id)?;
        submission.options = self.process.options.with_defaults(submission.options);
        let (priority, _) = read_options(&submission)?;
        let (active, name) = (self.active()?, submission.id.clone());
        let (submitted_ms, needs_waiter) = (api::unix_ms(), submission.needs_waiter);
        let script_hash = script_hash(&submission);
        let (limits, deadline_ms) = limits_of(&submission, submitted_ms);
        let mut request = JobRequest {
            name: name.clone(),
            user: user.name.clone(),
            script_hash,
            priority,
            submitted_ms,
            needs_waiter,
            limits: limits.within(user.limits),
            deadline_ms,
        };
        let key = resolve(&active, &api::own_job(&name), user).await?;
        look_again_if_unknown(&active, &key).await;
        // A job that its table has refused for using another's id must not keep that id from its owner.
        let is_impostor = |known: &JobStatus| {
            known.id_was_taken && (&known.user, &known.script_hash) != (&request.user, &request.script_hash)
        };
        let is_retried = |known: &JobStatus| {
            known.state.is_failed_or_cancelled()
                && known.user == request.user
                && submission.retry == Some(known.submitted_ms)
        };
        let replaced_ms = match self.status_at(&key).await {
            Ok(known) => {
                self.check_repeat(&known, &submission, &request, user).await?;
                (is_impostor(&known)
                    || self.has_committed_despite(&known, &submission, &request, user).await?
                    || is_retried(&known))
                .then_some(known.submitted_ms)
            }
            Err(Problem { kind: ProblemKind::NotFound, .. }) => None,
            Err(problem) => return Err(problem),
        };
        // Another request may have replaced the same job first, and this one then attaches to the new run.
        let is_replaced = |job: &Job| Some(job.borrow().status.submitted_ms) == replaced_ms;
        let freeing = async {
            while let Ok(Found::Live(_, job)) = find(&active, &key)
                && is_replaced(&job)
            {
                job.borrow().nudge.notify_waiters();
                sleep(Duration::from_millis(10)).await;
            }
        };
        let still_held = |_| Problem::new(ProblemKind::Unavailable, "the id is being freed");
        timeout(REPEAT_WAITS_FOR_DRIVER, freeing).await.map_err(still_held)?;
        let room = self.check_room(&submission, user).await;
        if let Some(replaced_ms) = replaced_ms
            && status_in(&active, &key).await.is_ok_and(|it| it.submitted_ms == replaced_ms)
        {
            // A request that is refused leaves the record as it is.
            room.clone().and(self.check_takes_jobs()).and(active.decide(|state| state.check_queue(&request, user)))?;
            active.history.retire(&key, replaced_ms).await.map_err(unavailable)?;
        }
        request.submitted_ms = submitted_ms.max(active.history.next_run_ms(&key));
        let opened = active.decide(|state| match find(&active, &key) {
            Ok(_) => Ok(None),
            Err(_) => room
                .and_then(|()| self.check_takes_jobs())
                .and_then(|()| state.submit(&request, user))
                .map(|id| Some((id, active.ledger.lock().accept(id, &request, &submission)))),
        })?;
        self.process.retries.has_come(&submission, &user.name);
        let repeated = match opened {
            Some((id, job)) => {
                tracing::info!(job = name, user = user.name, "job submitted");
                driver::spawn(&active, id, job, Some((submission, user)));
                None
            }
            None => Some(submission),
        };
        let is_repeat = repeated.is_some();
        // The id may be another job's, and the client must not take that job's success for its own.
        // If its record has expired just now, the client must ask again, and not take that for a failure.
        let status = status_in(&active, &key).await.map_err(|it| Problem::new(ProblemKind::Unavailable, it))?;
        let conflict = if status.user != request.user {
            format!("job {name} belongs to {}", status.user)
        } else if status.script_hash != request.script_hash {
            let rows = if repeated.is_some_and(|it| !it.frames.is_empty()) { ", or other data frames" } else { "" };
            format!("job {name} was already submitted with another script or other --set values{rows}")
        } else {
            return Ok(JobStatus { is_repeat, ..status });
        };
        let advice = match status.state {
            JobState::Failed if status.could_not_ask_table() => {
                "Its table could not be asked whether that id has committed, so a job under another id may be a second one"
            }
            JobState::Failed | JobState::Cancelled if status.user != request.user => {
                "Its last run here made no commit: use a new --job-id"
            }
            JobState::Failed | JobState::Cancelled => {
                "Its last run here made no commit: add --retry, or use a new --job-id for other work"
            }
            _ => return Err(other_work(&status, conflict)),
        };
        Err(Problem::new(ProblemKind::BadRequest, format!("{conflict}, so nothing new was run. {advice}")))
    }

    /// Refuses a job for which `--state` lacks room. A refusal leaves no record, so it must not pass for the id's outcome.
    async fn check_room(&self, submission: &Submission, user: &User) -> Result<(), Problem> {
        let Err(reason) = self.process.room.admit(false).await else { return Ok(()) };
        // The client of a `COPY` keeps trying, as it does while the log cannot be written, since a disk may be full for
        // only a moment.
        let for_now = |reason| Problem::new(ProblemKind::Unavailable, reason);
        match timeout(TABLE_PATIENCE, self.preview::<Output>(Question::Output(submission.clone()), user)).await {
            Ok(Ok(Output { table: Some(_), .. })) => self.process.room.admit(true).await.map_err(for_now),
            Err(_) | Ok(Err(Problem { kind: ProblemKind::Unavailable, .. })) => Err(for_now(reason)),
            Ok(_) => Err(Problem::new(ProblemKind::Busy, reason)),
        }
    }

    /// The status with what only this user may be told. Every status that goes to a user should pass here.
    pub fn shown_to(&self, user: &User, status: JobStatus) -> JobStatus {
        self.process.refusals.show(user, status)
    }

    /// Fails unless the user owns the job, or is an admin.
    pub async fn own_status(&self, name: &str, user: &User) -> Result<JobStatus, Problem> {
        owned_by(user, self.status(name, user).await?)
    }

    /// Here and below, a job's `name` is its id, or [says whose it is](api::own_job).
    pub async fn status(&self, name: &str, user: &User) -> Result<JobStatus, Problem> {
        self.status_at(&resolve(&*self.active()?, name, user).await?).await
    }

    pub(super) async fn status_at(&self, key: &str) -> Result<JobStatus, Problem> {
        status_in(&*self.active()?, key).await
    }

    /// The status, once the job has ended, its outcome is unknown, or `limit` has passed.
    pub async fn wait(&self, name: &str, limit: Duration, user: &User) -> Result<JobStatus, Problem> {
        let active = self.active()?;
        let key = resolve(&active, name, user).await?;
        if let Found::Live(_, job) = find(&active, &key)? {
            let _waiter = job.borrow().waiters.as_ref().filter(|_| !limit.is_zero()).map(Waiters::join);
            let is_over = |state: JobState| state.has_ended() || state == JobState::Unknown;
            let ended = wait_for(&job, |it| is_over(it.status.state).then_some(()));
            let _ = active.term_ended.run_until_cancelled(timeout(limit, ended)).await.ok_or_else(standby)?;
        }
        self.status_at(&key).await
    }

    /// Returns once the new priority is in the log, or the job has ended.
    pub async fn set_priority(&self, name: &str, priority: i32, user: &User) -> Result<JobStatus, Problem> {
        let active = self.active()?;
        let key = resolve(&active, name, user).await?;
        let state = owned_by(user, self.status_at(&key).await?)?.state;
        user.check_priority(priority)?;
        // A successor would forget such a job, and its client would submit it again with its first priority.
        if state == JobState::Preparing {
            return Err(Problem::new(ProblemKind::Busy, format!("job {name} is still preparing: try again shortly")));
        }
        if let Found::Live(id, job) = find(&active, &key)? {
            active.decide(|state| state.set_priority(id, priority));
            tracing::info!(job = name, user = user.name, priority, "priority set");
            let logged =
                wait_for(&job, |it| (it.status.priority == priority || it.status.state.has_ended()).then_some(()));
            // Another change may overtake this one unseen. The client then asks again.
            timeout(TAKEOVER_AFTER, logged).await.map_err(|error| unavailable(error.into()))?;
        }
        self.status_at(&key).await
    }

    /// Live jobs and the latest ended ones, newest first, without their stages.
    pub async fn jobs(&self) -> Result<Vec<JobStatus>, Problem> {
        let active = self.active()?;
        let mut jobs = waits::live_jobs(&active);
        // The two kinds are counted apart, or a few minutes of queries would push last night's job off the list.
        jobs.extend(active.history.newest(LISTED_JOBS, api::is_generated_id).await.map_err(unavailable)?);
        jobs.extend(active.history.newest(LISTED_JOBS, |id| !api::is_generated_id(id)).await.map_err(unavailable)?);
        // A live job comes first, and hides an earlier run of its id.
        let mut ids = HashSet::new();
        jobs.retain(|job| ids.insert(job.full_name()));
        jobs.sort_by(|a, b| (b.submitted_ms, &b.id).cmp(&(a.submitted_ms, &a.id)));
        Ok(jobs)
    }

    pub fn workers(&self) -> Result<Vec<WorkerStatus>, Problem> {
        Ok(self.active()?.decide(|state| state.workers()).into_iter().map(|(_, worker)| worker).collect())
    }

    /// The job's events, without the first `skip`. Unless the log is held up, none is missing from before the call.
    pub async fn events(&self, name: &str, skip: usize, user: &User) -> Result<Vec<Event>, Problem> {
        let active = self.active()?;
        let _ = timeout(EVENTS_PATIENCE, active.desk.catch_up()).await;
        let key = resolve(&active, name, user).await?;
        match find(&active, &key)? {
            Found::Live(_, job) => Ok(job.borrow().events.get(skip..).unwrap_or_default().to_vec()),
            Found::Past => Ok(active.history.events(&key).await.map_err(unavailable)?.into_iter().skip(skip).collect()),
        }
    }

    /// One of a finished query's [`JobStatus::row_parts`], as an Arrow IPC stream. Part 0 has only the schema.
    ///
    /// `ended_ms` names the run that the caller waited for. The id may have run again since, on an older state or once it
    /// had expired, and that run has other rows or cuts them otherwise.
    pub async fn rows_part(&self, name: &str, ended_ms: Option<u64>, part: u32, user: &User) -> Result<Bytes, Problem> {
        let stored = self.stored_part(name, ended_ms, part, user).await?;
        unpacked(stored, self.process.intake.unread_rows(&user.name)).await.map_err(unavailable)
    }

    /// The same part, which may be [packed](reweave_operators::packed_rows).
    pub(crate) async fn stored_part(
        &self,
        name: &str,
        ended_ms: Option<u64>,
        part: u32,
        user: &User,
    ) -> Result<Bytes, Problem> {
        let active = self.active()?;
        let key = resolve(&active, name, user).await?;
        let (found, name) = (find(&active, &key)?, unqualified_id(&key));
        let status = match &found {
            Found::Live(_, job) => job.borrow().status.clone(),
            Found::Past => active.history.summary(&key).await.map_err(unavailable)?,
        };
        if ended_ms.is_some() && status.ended_ms != ended_ms {
            return Err(Problem::new(ProblemKind::NotFound, format!("job {name} has been run again")));
        }
        let count = owned_by(user, status)?.row_parts;
        if part >= count {
            return Err(Problem::new(ProblemKind::NotFound, format!("job {name} has no part {part} of rows")));
        }
        let (id, rows) = match found {
            Found::Live(id, job) => (id, job.borrow().rows[part as usize].clone()),
            Found::Past => {
                let past = active.history.parts(&key).await.map_err(unavailable)?;
                if past.parts.len() != count as usize {
                    return Err(unavailable(DamagedRows.into()));
                }
                (past.job, past.parts[part as usize].clone())
            }
        };
        active.history.rows(id, &rows, self.process.intake.unread_rows(&user.name)).await.map_err(unavailable)
    }

    pub async fn explain(&self, mut submission: Submission, user: &User) -> Result<Vec<StageOutline>, Problem> {
        submission.options = self.process.options.with_defaults(submission.options);
        let cluster = self.active()?.decide(|state| state.settings(Default::default()));
        self.preview(Question::Explain(submission, cluster), user).await
    }

    /// What a script would take and give under these options, without running it.
    pub async fn describe(
        &self,
        script: String,
        options: &BTreeMap<String, String>,
        user: &User,
    ) -> Result<Description, Problem> {
        let dialect = dialect_of(&self.process.options.with_defaults(options.clone()))?;
        self.preview(Question::Describe(script, dialect), user).await
    }

    /// The script with a literal in place of each placeholder. `values` is an Arrow IPC stream of one row, or empty.
    pub async fn bind(&self, script: String, values: Bytes, user: &User) -> Result<String, Problem> {
        self.preview(Question::Bind(script, values), user).await
    }

    /// The warehouse's schemas, and all tables and views in order of name.
    pub async fn tables(&self, wanted: Wanted, user: &User) -> Result<(Vec<String>, Vec<Listing>), Problem> {
        self.preview(Question::ListTables(wanted), user).await
    }

    pub(super) async fn preview<T: DeserializeOwned + Send>(
        &self,
        question: Question,
        user: &User,
    ) -> Result<T, Problem> {
        self.ask(question, user, drop).await
    }

    pub(super) async fn ask<T: DeserializeOwned + Send>(
        &self,
        question: Question,
        user: &User,
        waiting_for: impl Fn(Option<Awaited>) + Sync,
    ) -> Result<T, Problem> {
        let Process { previews, catalog, planners, .. } = &*self.process;
        let _turn = previews.take(&user.name, matches!(question, Question::Explain(..))).await;
        let asker = Asker { user: user.name.clone(), ..Asker::default() };
        Ok(planners.ask(question, catalog.current(planners).await.0, asker, waiting_for).await?.0)
    }
}

/// Whoever sends an id again may just have mended its table, and should not get the answer from before that.
async fn look_again_if_unknown(active: &Active, key: &str) {
    if let Ok(Found::Live(_, job)) = find(active, key)
        && job.borrow().status.state == JobState::Unknown
    {
        job.borrow().nudge.notify_waiters();
        let is_known = wait_for(&job, |it| (it.status.state != JobState::Unknown).then_some(()));
        let _ = timeout(REPEAT_WAITS_FOR_DRIVER, is_known).await;
    }
}

/// It does not ask for the lease. A job that was just accepted may go on after a lapse, so its client must not be told that
/// this is a standby, which would be leave to send it again under a new id.
pub(super) async fn status_in(active: &Active, key: &str) -> Result<JobStatus, Problem> {
    match find(active, key)? {
        Found::Past => active.history.status(key).await.map_err(unavailable),
        Found::Live(id, job) => {
            let status = job.borrow().full_status();
            Ok(waits::explain(active, id, status))
        }
    }
}

/// A job enters the history before it leaves the ledger, so looking in this order never misses one.
pub(super) fn find(active: &Active, key: &str) -> Result<Found, Problem> {
    let name = unqualified_id(key);
    let is_meant = |job: &JobStatus| job.id == name && key_of(name, &job.user) == key;
    if let Some((id, job)) = active.ledger.lock().jobs.iter().find(|(_, job)| is_meant(&job.borrow().status)) {
        return Ok(Found::Live(*id, job.clone()));
    }
    let unknown = || Problem::new(ProblemKind::NotFound, format!("there is no job {name}"));
    active.history.has(key).then_some(Found::Past).ok_or_else(unknown)
}

pub(super) fn owned_by(user: &User, status: JobStatus) -> Result<JobStatus, Problem> {
    if user.admin || status.user == user.name {
        return Ok(status);
    }
    Err(Problem::new(ProblemKind::Forbidden, format!("job {} belongs to {}", status.id, status.user)))
}

fn is_for_lack_of_room(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| matches!(cause.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn standby() -> Problem {
    Problem::new(ProblemKind::Unavailable, "it is a standby")
}

pub(crate) fn unavailable(error: anyhow::Error) -> Problem {
    if error.is::<DamagedRows>() {
        return Problem::new(ProblemKind::Failed, DamagedRows);
    }
    let is_missing =
        error.is::<Forgotten>() || matches!(error.downcast_ref(), Some(object_store::Error::NotFound { .. }));
    Problem::new(if is_missing { ProblemKind::NotFound } else { ProblemKind::Unavailable }, format!("{error:#}"))
}
