//! One term of office: from a claim on the job log until the log is lost.
//!
//! The event loop that writes the log is also the only way out for decisions. While a batch is being written the next
//! one gathers, so a busy coordinator writes large batches and an idle one writes at once. Records that nobody waits
//! for linger a moment, since a write of their own would hold up the next one that matters.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use reweave_protocol::api::unix_ms;
use reweave_scheduler::{TICK_MS, WorkerId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::history::History;
use crate::ledger::{Ledger, Story};
use crate::log::{LEASE_INTERVAL, Log, StoredBatch, TAKEOVER_AFTER};
use crate::options::CommitStep;
use crate::process::Process;
use crate::record::{self, Outcome, Record};
use crate::snapshot::Snapshot;
use crate::state::{CoordinatorState, Outbox};
use crate::{probe, recovery};

const LINGER: Duration = Duration::from_millis(20);

/// Whoever needs both locks takes that of the state first.
pub struct Active {
    pub process: Arc<Process>,
    state: Mutex<CoordinatorState>,
    pub ledger: Mutex<Ledger>,
    pub history: History,
    /// Cancelled when the term ends, which stops every task that belongs to it.
    pub over: CancellationToken,
    has_mail: Notify,
    is_awaited: Notify,
    last_write: Mutex<Instant>,
}

impl Active {
    /// Replays the log, and takes up its workers. Nothing leaves until [`Active::write_log`] runs.
    pub async fn resume(process: Arc<Process>, log: &mut Log) -> Result<Arc<Active>> {
        let (term, batches) = (log.term(), all_batches(&process, log));
        let restoring = tokio::spawn(async move {
            let history = History::open(process.state.clone(), process.rows.clone());
            let (history, (mut ledger, decisions)) = tokio::try_join!(history, recovery::replay(batches))?;
            // The record that such a job was archived may be among those that are lost.
            let is_archived = |story: &Story| story.is_damaged && history.has(&story.status.id);
            ledger.jobs.retain(|_, job| !is_archived(&job.borrow()));
            let state = tokio::task::block_in_place(|| recovery::restore_state(&process, term, &ledger, &decisions));
            let (state, ledger, over) = (Mutex::new(state), Mutex::new(ledger), process.stopped.child_token());
            let (has_mail, is_awaited, last_write) = (Notify::new(), Notify::new(), Mutex::new(Instant::now()));
            anyhow::Ok(Arc::new(Active { process, state, ledger, history, over, has_mail, is_awaited, last_write }))
        });
        let mut restoring = AbortOnDropHandle::new(restoring);
        // A long replay must not look like a death to the other standbys.
        let active = loop {
            match timeout(LEASE_INTERVAL, &mut restoring).await {
                Ok(active) => break active??,
                Err(_) => log.append(Bytes::new(), Some(0)).await?,
            };
        };

        let jobs = active.ledger.lock().jobs.len();
        if jobs > 0 {
            active.decide(|state| state.record(Record::Resumed));
        }
        tracing::info!(epoch = term.epoch, jobs, "active");
        for (worker, _) in active.decide(|state| state.workers()) {
            active.probe(worker);
        }
        active.spawn(active.clone().tick());
        active.spawn(active.clone().expire_history());
        Ok(active)
    }

    /// Runs until the log is lost.
    pub async fn write_log(&self, log: &mut Log) -> Result<std::convert::Infallible> {
        let mut compaction = Compaction::default();
        loop {
            let lease_due = *self.last_write.lock() + LEASE_INTERVAL;
            if timeout_at(lease_due, self.has_mail.notified()).await.is_ok() {
                let _ = timeout(LINGER, self.is_awaited.notified()).await;
            }
            let Outbox { records, messages, .. } = {
                let mut state = self.state.lock();
                if let Some(panic) = state.broken {
                    self.process.panics.lock().push((Instant::now(), panic));
                    return Err(panic.into());
                }
                std::mem::take(&mut state.outbox)
            };
            if !records.is_empty() || Instant::now() >= lease_due {
                compaction.adopt_finished(self, log);
                let (began, batch) = (Instant::now(), record::encode(&records)?);
                let (bytes, oldest_needed) = (batch.len(), self.ledger.lock().oldest_needed_slot());
                let slot = log.append(batch, oldest_needed).await?;
                self.process.counters.lock().count(&records, bytes, began.elapsed());
                *self.last_write.lock() = Instant::now();

                let mut ledger = self.ledger.lock();
                for (time_ms, record) in records {
                    if matches!(record, Record::Ended(_, Outcome::Succeeded(Some(_)))) {
                        self.process.options.crash_if_at(CommitStep::AfterLog);
                    }
                    ledger.apply(slot, time_ms, record)?;
                }
                compaction.begin_if_due(self, log, &ledger);
            }
            for (connection, message) in messages {
                let _ = connection.send(message);
            }
        }
    }

    /// Whether no standby can have run out of patience. Safety never rests on this. It only keeps a coordinator that
    /// was paused, or has lost its storage, from holding on to clients and workers until its next write fails.
    pub fn has_lease(&self) -> bool {
        !self.over.is_cancelled() && self.last_write.lock().elapsed() < TAKEOVER_AFTER
    }

    /// The only way to the coordinator's state.
    pub fn decide<T>(&self, decide: impl FnOnce(&mut CoordinatorState) -> T) -> T {
        let mut state = self.state.lock();
        let decided = decide(&mut state);
        if !state.outbox.records.is_empty() || !state.outbox.messages.is_empty() || state.broken.is_some() {
            self.has_mail.notify_one();
        }
        if state.outbox.is_awaited {
            self.is_awaited.notify_one();
        }
        decided
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.over.clone().run_until_cancelled_owned(task));
    }

    /// Probes the worker's host until the worker is lost, unless that is being done.
    pub fn probe(self: &Arc<Self>, worker: WorkerId) {
        let Some((address, stop)) = self.decide(|state| state.start_probe(worker)) else { return };
        let active = self.clone();
        self.spawn(async move {
            let report =
                |finding| active.decide(|state| (!stop.is_cancelled()).then(|| state.handle_probe(worker, finding)));
            stop.run_until_cancelled(probe::watch(&address, |finding| _ = report(finding))).await;
        });
    }

    async fn tick(self: Arc<Self>) {
        loop {
            sleep(Duration::from_millis(TICK_MS)).await;
            self.decide(CoordinatorState::tick);
        }
    }

    async fn expire_history(self: Arc<Self>) {
        let retention = self.process.options.retention;
        loop {
            sleep((retention / 4).clamp(Duration::from_millis(250), Duration::from_secs(600))).await;
            let live: Vec<_> = self.ledger.lock().jobs.keys().copied().collect();
            let cutoff_ms = unix_ms().saturating_sub(retention.as_millis() as u64);
            if let Err(error) = self.history.expire(cutoff_ms, &live).await {
                tracing::warn!("cannot expire old jobs: {error:#}");
            }
            let _ = self.process.stores.sweep(&self.process.location, reweave_storage::Access::Internal).await;
        }
    }
}

/// What a successor replays: the snapshot, and then the log.
fn all_batches(process: &Process, log: &Log) -> impl Stream<Item = Result<StoredBatch>> + use<> {
    let snapshot = log.snapshot().map(|snapshot| snapshot.read(process.snapshots.clone()));
    stream::iter(snapshot).flatten().chain(log.history())
}

/// Takes a snapshot whenever the log has grown long, and deletes those that the log no longer names.
#[derive(Default)]
struct Compaction {
    writing: Option<AbortOnDropHandle<Result<Snapshot>>>,
    /// The slot at which the last one began, whether it succeeded or not.
    began_at: u64,
    /// When snapshots were last deleted: the one that the log named, and whether its floor had passed all of them.
    swept_for: Option<(Option<Snapshot>, bool)>,
}

impl Compaction {
    /// Call it just after an append, so that the log's header is durable and the ledger is level with it.
    fn begin_if_due(&mut self, active: &Active, log: &Log, ledger: &Ledger) {
        let (process, span) = (&active.process, log.span());
        // One that was never named, ours or a predecessor's, can go only once the floor has passed it.
        let state = (log.snapshot(), span.start > self.began_at.max(log.term().epoch));
        if self.swept_for.replace(state) != Some(state) {
            tokio::spawn(Snapshot::delete_before(process.snapshots.clone(), span.start));
        }
        if self.writing.is_none() && span.end - span.start.max(self.began_at) >= process.options.snapshot_slots {
            let live = ledger.jobs.keys().copied().collect();
            let write = Snapshot::write(process.snapshots.clone(), span.end, all_batches(process, log), live);
            (self.writing, self.began_at) = (Some(AbortOnDropHandle::new(tokio::spawn(write))), span.end);
        }
    }

    fn adopt_finished(&mut self, active: &Active, log: &mut Log) {
        let Some(Ok(written)) = self.writing.take_if(|it| it.is_finished()).and_then(FutureExt::now_or_never) else {
            return;
        };
        match written {
            Ok(snapshot) => log.use_snapshot(snapshot),
            Err(error) => tracing::warn!("cannot take a snapshot of the job log: {error:#}"),
        }
        self.swept_for = None;
        // One part may now hold both a job's first records and its intent, so what would settle it is logged again.
        let jobs = active.ledger.lock().jobs.clone();
        for (id, job) in jobs {
            let story = job.borrow();
            let may_commit = !story.status.state.has_ended() && (story.intent.is_some() || story.is_damaged);
            let target = may_commit.then(|| story.target()).flatten().map(|it| (story.ticket(), it));
            drop(story);
            target.into_iter().for_each(|(ticket, it)| active.decide(|state| state.record_target(id, ticket, it)));
        }
    }
}
