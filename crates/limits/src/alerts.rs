//! The metrics of deadlines, and the calls of `--notify`.
//!
//! Each alert is a file in `--state`, so that it outlasts both its coordinator and its job, and no job waits for the listener. The
//! file is emptied once the listener has taken it. Its name comes from the run and the event, so a successor that adds
//! the same alert again finds it there.
//!
//! Invariant: an alert is sent again only if no coordinator has recorded that the listener took it.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload};
use parking_lot::Mutex;
use reweave_protocol::api::{JobStatus, unix_ms};
use reweave_storage::{delete_if_present, describe};
use tokio::sync::Notify;
use tokio::time::timeout;
use twox_hash::XxHash3_128;
use url::Url;

use crate::Warning;

pub const ALERTS_FOLDER: &str = "deadline-alerts";
/// Only files with this ending are ours.
const ENDING: &str = ".reweave-alert";
/// In the order in which one job may have them.
const EVENTS: [&str; 3] = ["deadline_at_risk", "deadline_missed", "job_failed"];
const CALL_TIME: Duration = Duration::from_secs(10);
const CALLS_AT_ONCE: usize = 8;
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// A file is deleted at this age, whether or not it was sent.
const KEPT_MS: u64 = 7 * 24 * 3_600_000;

/// Reads `--notify`. The URL may hold a secret, so no message of ours quotes it.
pub fn parse_listener(text: &str) -> Result<Url> {
    let url = Url::parse(text).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| anyhow::anyhow!("--notify must be an http:// or https:// URL"))
}

pub struct Alerts {
    listener: Option<Url>,
    store: Arc<dyn ObjectStore>,
    folder: Path,
    added: Notify,
    /// How often this process has seen each of the [`EVENTS`].
    counts: Mutex<[u64; 3]>,
    unsent: Mutex<usize>,
    /// The files that the listener has taken, and that could not be emptied yet.
    taken: Mutex<HashSet<Path>>,
}

/// An index into [`EVENTS`]. Without a warning it is the job's failure.
fn event_of(warning: Option<&Warning>) -> usize {
    match warning {
        Some(Warning::AtRisk { .. }) => 0,
        Some(Warning::Missed) => 1,
        None => 2,
    }
}

impl Alerts {
    pub fn new(listener: Option<Url>, store: Arc<dyn ObjectStore>, state: &Path) -> Self {
        let (folder, (added, counts, unsent, taken)) = (state.clone().join(ALERTS_FOLDER), Default::default());
        Self { listener, store, folder, added, counts, unsent, taken }
    }

    /// Counts a warning, or without one a failure.
    pub fn count(&self, warning: Option<&Warning>) {
        self.counts.lock()[event_of(warning)] += 1;
    }

    /// Has the listener told of a warning, or without one of the job's failure, unless it has been.
    pub async fn add(&self, job: &JobStatus, warning: Option<&Warning>, time_ms: u64) -> object_store::Result<()> {
        if self.listener.is_none() {
            return Ok(());
        }
        let (event, run) = (event_of(warning), XxHash3_128::oneshot(job.full_name().as_bytes()));
        let id = format!("{}-{run:032x}-{event}", job.submitted_ms);
        let (news, remaining_ms) = match warning {
            Some(Warning::AtRisk { remaining_ms, reason }) => {
                (format!("may miss its deadline: {reason}"), *remaining_ms)
            }
            Some(Warning::Missed) => ("has missed its deadline".into(), job.remaining_ms),
            None => (format!("has failed: {}", job.error.as_deref().unwrap_or_default()), None),
        };
        let waits = job.waiting_for.as_ref().map(|what| format!(". It is waiting for {what}")).unwrap_or_default();
        let body = serde_json::json!({
            "event": EVENTS[event],
            "job": job.id,
            "user": job.user,
            "priority": job.priority,
            "time_ms": time_ms,
            "deadline_ms": job.deadline_ms,
            "remaining_ms": remaining_ms,
            "waiting_for": job.waiting_for,
            "error": job.error.as_ref().filter(|_| warning.is_none()),
            "text": format!("Job {} of {} {news}{waits}", job.id, job.user),
            "alert_id": id,
        });
        let file = self.folder.clone().join(id + ENDING);
        let created = self.store.put_opts(&file, body.to_string().into(), PutMode::Create.into()).await;
        self.added.notify_one();
        match created {
            Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Sends what has been added, by any coordinator, whenever this one `is_active`. It returns only if there is no listener.
    pub async fn keep_sending(&self, is_active: impl Fn() -> bool + Sync) {
        let Some(listener) = &self.listener else { return };
        let mut pause = SHORTEST_PAUSE;
        loop {
            let wait = match self.send_all(listener, &is_active).await {
                Ok(()) => {
                    pause = SHORTEST_PAUSE;
                    LONGEST_PAUSE
                }
                Err(error) => {
                    tracing::warn!("--notify has yet to get an alert, which will be sent again: {error:#}");
                    pause = (2 * pause).min(LONGEST_PAUSE);
                    pause
                }
            };
            let _ = timeout(wait, self.added.notified()).await;
        }
    }

    async fn send_all(&self, listener: &Url, is_active: &(impl Fn() -> bool + Sync)) -> Result<()> {
        let mut by_run = BTreeMap::<String, Vec<Path>>::new();
        let files: Vec<ObjectMeta> = self.store.list(Some(&self.folder)).try_collect().await.map_err(in_words)?;
        for ObjectMeta { location, last_modified, size, .. } in
            files.into_iter().sorted_by_key(|it| it.location.clone())
        {
            let name = location.filename().and_then(|name| name.strip_suffix(ENDING)?.rsplit_once('-'));
            match name {
                Some(_) if (last_modified.timestamp_millis() as u64).saturating_add(KEPT_MS) < unix_ms() => {
                    delete_if_present(&self.store, &location).await.map_err(in_words)?
                }
                Some((run, _)) if size > 0 => by_run.entry(run.into()).or_default().push(location.clone()),
                _ => {}
            }
        }
        *self.unsent.lock() = by_run.values().map(Vec::len).sum();
        if by_run.is_empty() {
            return Ok(());
        }
        // A redirect would turn the POST into a GET, whose success would mean nothing.
        let client =
            &reqwest::Client::builder().timeout(CALL_TIME).redirect(reqwest::redirect::Policy::none()).build()?;
        // One job's alerts stay in order, and one that the listener refuses holds up no other job's.
        let send_in_order = |files: Vec<Path>| async move {
            for file in files {
                ensure!(is_active(), "this coordinator has lost its lease");
                self.send(client, listener, &file).await?;
            }
            Ok(())
        };
        let runs: Vec<_> = by_run.into_values().rev().map(send_in_order).collect();
        stream::iter(runs).buffer_unordered(CALLS_AT_ONCE).collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn send(&self, client: &reqwest::Client, listener: &Url, file: &Path) -> Result<()> {
        let body = async { self.store.get(file).await?.bytes().await }.await.map_err(in_words)?;
        if !body.is_empty() && !self.taken.lock().contains(file) {
            let request = client.post(listener.clone()).header("content-type", "application/json").body(body);
            let status = request.send().await.map_err(reqwest::Error::without_url)?.status();
            ensure!(status.is_success(), "it answered {status}");
            self.taken.lock().insert(file.clone());
        }
        self.store.put(file, PutPayload::new()).await.map_err(in_words)?;
        self.taken.lock().remove(file);
        *self.unsent.lock() -= 1;
        Ok(())
    }

    /// In Prometheus's text format. So many live jobs have had a warning.
    pub fn metrics(&self, at_risk: usize, is_active: bool) -> String {
        let counts = EVENTS.iter().zip(*self.counts.lock());
        let counts =
            counts.map(|(event, count)| format!("reweave_deadline_events_total{{event=\"{event}\"}} {count}\n"));
        format!(
            "# HELP reweave_deadlines_at_risk Live jobs whose deadline has been found at risk, or missed.\n\
             # TYPE reweave_deadlines_at_risk gauge\n\
             reweave_deadlines_at_risk {at_risk}\n\
             # HELP reweave_alerts_unsent Alerts that --notify has yet to take.\n\
             # TYPE reweave_alerts_unsent gauge\n\
             reweave_alerts_unsent {}\n\
             # HELP reweave_deadline_events_total What has befallen the jobs that have a deadline.\n\
             # TYPE reweave_deadline_events_total counter\n{}",
            if is_active { *self.unsent.lock() } else { 0 },
            counts.collect::<String>()
        )
    }
}

fn in_words(error: object_store::Error) -> anyhow::Error {
    anyhow::anyhow!("--state: {}", describe(&error))
}
