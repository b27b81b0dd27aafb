//! One term as the active coordinator, which lasts from a claim on the job log until the log is lost.
//!
//! The event loop that writes the log is also the only way out for decisions. While a batch is being written the next
//! one gathers, so a busy coordinator writes large batches and an idle one writes at once. It never waits for a
//! decision: see [`Desk`].

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use reweave_protocol::api::unix_ms;
use reweave_scheduler::{JobId, TICK_MS, WorkerId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::jobs::history::History;
use crate::jobs::ledger::Ledger;
use crate::jobs::overflow;
use crate::jobs::uploads::{self, Uploads};
use crate::jobs::waits::RecentRivals;
use crate::log::compaction::Compaction;
use crate::log::record::{self, Outcome, Record, StoredBatch};
use crate::log::replay;
use crate::log::{LEASE_INTERVAL, Log, TAKEOVER_AFTER};
use crate::options::CommitStep;
use crate::process::{Process, STATE_FOLDERS};
use crate::state::desk::Desk;
use crate::state::{CoordinatorState, Outbox, Peers, first_job_of};
use crate::workers::locations::Locations;
use crate::workers::probe;

/// A scheduler that takes this long to get to a tick is stuck rather than slow, so its term ends.
const LONGEST_LAG: Duration = Duration::from_secs(60);
/// Records that nobody waits for gather for this long. A large cluster always has some, and would keep its store writing.
const LINGER_PER_WORKER: Duration = Duration::from_millis(1);
const SHORTEST_LINGER: Duration = Duration::from_millis(20);
const LONGEST_LINGER: Duration = Duration::from_millis(250);

/// The coordinator while it is the active one. The ledger may be locked within a decision, but not around one.
pub struct Active {
    pub process: Arc<Process>,
    pub desk: Arc<Desk>,
    pub peers: Peers,
    pub locations: Locations,
    pub ledger: Mutex<Ledger>,
    pub history: History,
    pub uploads: Uploads,
    pub rivals: RecentRivals,
    /// Cancelled when the term ends, which stops every task that belongs to it.
    pub term_ended: CancellationToken,
    /// Notified when the log has it that a job computes no more.
    pub job_ended: Notify,
    /// [`CoordinatorState::is_alone`], at the last tick.
    is_alone: AtomicBool,
    is_stuck: AtomicBool,
    last_write: Mutex<Instant>,
    /// The newest entry that this term has made durable.
    pub newest_entry: AtomicU64,
}

impl Active {
    /// Replays the log, and starts to probe the workers that it names. No worker is welcomed until [`Active::write_log`]
    /// runs.
    pub async fn resume(process: Arc<Process>, log: &mut Log) -> Result<Arc<Active>> {
        let (term, batches) = (log.term(), all_batches(&process, log));
        let restoring = tokio::spawn(async move {
            let history = History::open(process.state.clone(), process.rows.clone());
            let (history, (mut ledger, inherited)) = tokio::try_join!(history, replay::replay(batches))?;
            ledger.forget_unprepared();
            replay::forget_archived(&mut ledger, &history).await;
            let state = tokio::task::block_in_place(|| replay::restore_state(&process, term, &ledger, &inherited));
            let term_ended = process.stopped.child_token();
            let active = Active {
                uploads: Uploads::new(&process, term.log),
                process,
                peers: state.peers.clone(),
                locations: Locations::default(),
                desk: Desk::open(state, term_ended.clone())?,
                ledger: Mutex::new(ledger),
                history,
                rivals: RecentRivals::default(),
                term_ended,
                job_ended: Notify::new(),
                is_alone: false.into(),
                is_stuck: false.into(),
                last_write: Mutex::new(Instant::now()),
                newest_entry: term.epoch.into(),
            };
            anyhow::Ok(Arc::new(active))
        });
        let mut restoring = AbortOnDropHandle::new(restoring);
        // A long replay must not look like a death to the other standbys.
        let active = loop {
            match timeout(LEASE_INTERVAL, &mut restoring).await {
                Ok(active) => break active??,
                Err(_) => log.append(Bytes::new(), Some(0)).await?,
            };
        };

        overflow::mark(&active.process, term).await;
        let jobs = active.ledger.lock().jobs.len();
        if jobs > 0 {
            active.decide(|state| state.record(Record::ResumedIn(term.epoch)));
        }
        tracing::info!(epoch = term.epoch, jobs, "active");
        for (worker, _) in active.decide(|state| state.workers()) {
            active.probe(worker);
        }
        active.spawn(active.clone().tick());
        active.spawn(active.clone().expire_history());
        active.spawn(active.clone().count_free());
        active.spawn(active.clone().send_alerts());
        active.spawn(overflow::keep_sweeping(active.clone(), term));
        active.spawn(uploads::keep_sweeping(active.clone()));
        Ok(active)
    }

    /// Appends each batch of records to the log, and then sends what waited for it. It returns only when the log is lost.
    pub async fn write_log(&self, log: &mut Log) -> Result<std::convert::Infallible> {
        let mut compaction = Compaction::new(&self.ledger.lock());
        loop {
            let lease_due = *self.last_write.lock() + LEASE_INTERVAL;
            let linger = (LINGER_PER_WORKER * self.peers.read().len() as u32).clamp(SHORTEST_LINGER, LONGEST_LINGER);
            let outbox = self.desk.take_outbox(lease_due, linger).await;
            let Outbox { records, messages, is_outdated, .. } =
                outbox.inspect_err(|&panic| self.process.panics.lock().push((Instant::now(), panic)))?;
            anyhow::ensure!(
                !self.is_stuck.load(Ordering::Relaxed),
                "the scheduler has not answered for {LONGEST_LAG:?}"
            );
            log.set_alone(self.is_alone.load(Ordering::Relaxed));
            if is_outdated {
                self.set_inherited_jobs_aside(log).await?;
                anyhow::bail!("--state is older than it has been, so the jobs that it held are set aside");
            }
            if !records.is_empty() || Instant::now() >= lease_due {
                compaction.adopt_finished(log, lease_due).await;
                let (began, batch) = (Instant::now(), record::encode(&records)?);
                let (bytes, oldest_needed) = (batch.len(), self.ledger.lock().oldest_needed_entry());
                let renew_lease = || *self.last_write.lock() = Instant::now();
                let entry = log.append_with_progress(batch, oldest_needed, renew_lease).await?;
                self.process.counters.lock().count(&records, bytes, began.elapsed());
                self.newest_entry.store(entry, Ordering::Relaxed);

                let mut ledger = self.ledger.lock();
                for (time_ms, record) in records {
                    if matches!(record, Record::Ended(_, Outcome::Succeeded(Some(_)))) {
                        self.process.options.crash_if_at(CommitStep::AfterLog);
                    }
                    if matches!(record, Record::Computed(..) | Record::Stopping(..) | Record::Ended(..)) {
                        self.job_ended.notify_one();
                    }
                    ledger.apply(entry, time_ms, record)?;
                }
                compaction.begin_if_due(&self.process, log, &ledger, bytes as u64);
            }
            for (connection, message) in messages {
                let _ = connection.send(message);
            }
        }
    }

    /// A log that has lost its end may show jobs as live that have long been committed or cancelled. So they run no
    /// more, and their tables settle them. The log becomes another, in which the workers start afresh.
    ///
    /// A coordinator that has merely been replaced gets here too, and is fenced by the write.
    async fn set_inherited_jobs_aside(&self, log: &mut Log) -> Result<()> {
        let (records, oldest_needed) = {
            let ledger = self.ledger.lock();
            let records = ledger.jobs.range(..first_job_of(log.term())).filter_map(|(&id, job)| {
                let progress = job.borrow();
                let record = Record::SetAside(id, progress.request(), progress.target());
                (!progress.status.state.has_ended()).then(|| (unix_ms(), record))
            });
            (records.collect(), ledger.oldest_needed_entry())
        };
        log.change_identity();
        log.append(record::encode(&records)?, oldest_needed).await.map(drop)
    }

    /// Whether the last write is so recent that no standby can have taken over for lack of one. Safety never rests on
    /// this. It only keeps a coordinator that was paused, or has lost its storage, from holding on to clients and
    /// workers until its next write fails.
    pub fn has_lease(&self) -> bool {
        !self.term_ended.is_cancelled() && self.last_write.lock().elapsed() < TAKEOVER_AFTER
    }

    /// Lets `decide` use the coordinator's state, and wakes the event loop if it left anything to log or send.
    pub fn decide<T>(&self, decide: impl FnOnce(&mut CoordinatorState) -> T) -> T {
        self.decide_about(None, decide)
    }

    /// The same as [`Active::decide`], for a decision that names the job to blame if it breaks an invariant.
    pub fn decide_about<T>(&self, job: Option<JobId>, decide: impl FnOnce(&mut CoordinatorState) -> T) -> T {
        self.desk.decide(job, decide)
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.term_ended.clone().run_until_cancelled_owned(task));
    }

    /// Probes the worker's host until the worker is lost, unless that is being done.
    pub fn probe(&self, worker: WorkerId) {
        let desk = self.desk.clone();
        self.spawn(async move {
            let Some((address, stop)) = desk.ask(move |state| state.start_probe(worker)).await else { return };
            let report = |finding| {
                let stop = stop.clone();
                desk.post(move |state| _ = (!stop.is_cancelled()).then(|| state.handle_probe(worker, finding)));
            };
            stop.run_until_cancelled(probe::watch(&address, report)).await;
        });
    }

    /// Only one tick is in the inbox at a time, so they do not pile up before a scheduler that is behind.
    async fn tick(self: Arc<Self>) {
        let (earlier_terms, interval) =
            (self.process.terms.fetch_add(1, Ordering::Relaxed), Duration::from_millis(TICK_MS));
        loop {
            sleep(interval).await;
            let mut tick = std::pin::pin!(self.desk.ask(move |state| {
                state.tick();
                state.is_alone(earlier_terms)
            }));
            // The lag is counted in steps, so that a pause of the whole process is only one.
            let mut lag = Duration::ZERO;
            loop {
                match timeout(interval, &mut tick).await {
                    Ok(is_alone) => break self.is_alone.store(is_alone, Ordering::Relaxed),
                    Err(_) if lag >= LONGEST_LAG => return self.is_stuck.store(true, Ordering::Relaxed),
                    Err(_) => lag += interval,
                }
            }
        }
    }

    async fn send_alerts(self: Arc<Self>) {
        self.process.alerts.keep_sending(|| self.has_lease()).await
    }

    async fn count_free(self: Arc<Self>) {
        loop {
            self.process.room.count_free().await;
            if self.process.options.overflows_beside_log {
                let free_bytes = self.process.room.spare_bytes().await;
                self.desk.ask(move |state| state.note_store_space(free_bytes)).await;
            }
            sleep(LEASE_INTERVAL).await;
        }
    }

    async fn expire_history(self: Arc<Self>) {
        let retention = self.process.options.retention;
        loop {
            sleep(self.process.expiry_interval()).await;
            let live: Vec<_> = self.ledger.lock().jobs.keys().copied().collect();
            let expire = async {
                // Time has passed only if the store's clock agrees, since either clock may be ahead.
                let newest = self.process.log.written_ms(self.newest_entry.load(Ordering::Relaxed)).await?;
                self.history
                    .expire(unix_ms().min(newest).saturating_sub(retention.as_millis() as u64), Some(&live))
                    .await
            };
            if let Err(error) = expire.await {
                tracing::warn!("cannot expire old jobs: {error:#}");
            }
            for kind in STATE_FOLDERS {
                let folder =
                    reweave_storage::url_of(&self.process.location, &self.process.rows.root.clone().join(kind));
                let _ = self.process.stores.sweep(&folder, reweave_storage::Access::Internal).await;
            }
        }
    }
}

/// What a successor replays: the snapshot, and then the log.
pub fn all_batches(process: &Process, log: &Log) -> impl Stream<Item = Result<StoredBatch>> + use<> {
    let snapshot = log.snapshot().map(|snapshot| snapshot.read(process.snapshots.clone()));
    stream::iter(snapshot).flatten().chain(log.history())
}
