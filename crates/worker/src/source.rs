//! A *source* is another worker from which this one fetches. This module decides when to ask it again after a failure.
//!
//! While a source answers, any number of readers fetch from it. Once a fetch has failed, its readers form a line, and
//! only the first tries again, after a random pause.
//!
//! Invariant: a lost host gets one retry loop from this worker, and the coordinator gets one report, however many
//! attempts wait for it. Readers never give up by themselves. They wait until the source answers, or the coordinator
//! names another holder.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use reweave_protocol::control::Incarnation;
use tokio::sync::MutexGuard;
use tokio::time::Instant;

use crate::event::{Event, Events, Finding};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A source that no attempt waits for may only be busy, and is reported once it has failed for this long.
const UNHURRIED_GRACE: Duration = Duration::from_secs(8);

pub struct Source {
    pub incarnation: Incarnation,
    pub address: String,
    pub is_in_another_zone: AtomicBool,
    health: Mutex<Health>,
    line: tokio::sync::Mutex<()>,
    events: Events,
}

#[derive(Default)]
struct Health {
    /// How many fetches have failed since it last answered, or since the last reader left.
    failures: u32,
    /// When the first of them did.
    failing_since: Option<Instant>,
    /// Whether it has been reported as unreachable, and has not answered since.
    is_reported: bool,
    /// How many readers want something from it.
    readers: usize,
}

impl Source {
    pub fn new(incarnation: Incarnation, address: String, events: Events) -> Arc<Self> {
        Arc::new(Self {
            incarnation,
            address,
            is_in_another_zone: false.into(),
            health: Mutex::default(),
            line: Default::default(),
            events,
        })
    }

    pub fn is_failing(&self) -> bool {
        self.health.lock().failures > 0
    }

    /// Waits until the caller may send a request. If the source is failing, this returns the head of the line, which
    /// the caller must keep until it knows the outcome.
    pub async fn wait_in_line(&self) -> Option<MutexGuard<'_, ()>> {
        if !self.is_failing() {
            return None;
        }
        let head = self.line.lock().await;
        let retries = self.health.lock().failures.checked_sub(1)?;
        tokio::time::sleep(backoff(retries)).await;
        Some(head)
    }

    /// Counts a failed fetch. `is_retry` says that the caller had the head of the line. The other fetches that were
    /// under way at the first failure are not counted again.
    pub fn failed(&self, is_retry: bool, is_awaited: bool, error: &std::io::Error) {
        let mut health = self.health.lock();
        if health.failures == 0 {
            tracing::info!("cannot fetch from {}: {error}", self.address);
            health.failing_since = Some(Instant::now());
        } else if !is_retry {
            return;
        }
        if is_awaited || health.failing_since.is_some_and(|since| since.elapsed() >= UNHURRIED_GRACE) {
            // The session sends only the first of these reports to each coordinator.
            self.report(Finding::Unreachable { retries: health.failures });
            health.is_reported = true;
        }
        health.failures += 1;
    }

    pub fn answered(&self) {
        let mut health = self.health.lock();
        health.failures = 0;
        if std::mem::take(&mut health.is_reported) {
            self.report(Finding::Reachable);
        }
    }

    pub fn report(&self, finding: Finding) {
        self.events.send(Event::Source(self.incarnation, finding));
    }
}

/// Registers a reader with a source. When the last reader leaves, the failures are forgotten, so that the next may try
/// at once. The report stands until the source answers, or else each later reader would report a dead source again.
pub struct SourceUse(pub Arc<Source>);

impl SourceUse {
    pub fn new(source: Arc<Source>) -> Self {
        source.health.lock().readers += 1;
        Self(source)
    }
}

impl Drop for SourceUse {
    fn drop(&mut self) {
        let mut health = self.0.health.lock();
        health.readers -= 1;
        if health.readers == 0 {
            health.failures = 0;
        }
    }
}

/// The pause before a retry. It doubles up to a limit, and is partly random, so that many workers do not retry
/// together.
pub fn backoff(retries: u32) -> Duration {
    LONGEST_PAUSE.min(FIRST_PAUSE * (1 << retries.min(16))).mul_f64(rand::random_range(0.5..1.0))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// When one worker tries again, in the ten seconds after its 20 readers all failed to reach a source.
    async fn retries_ms() -> Vec<u128> {
        let (source, began) = (Source::new(0, "dark".into(), Events::channel().0), Instant::now());
        let (refusal, times) = (std::io::ErrorKind::ConnectionRefused.into(), Mutex::new(Vec::new()));
        let reader = |_| async {
            source.failed(false, true, &refusal);
            while let Some(_head) = source.wait_in_line().await {
                times.lock().push(began.elapsed().as_millis());
                source.failed(true, true, &refusal);
            }
        };
        let _ = tokio::time::timeout(Duration::from_secs(10), futures::future::join_all((0..20).map(reader))).await;
        times.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_prefetch_reports_only_a_source_that_keeps_failing() {
        let (events, reports) = Events::channel();
        let (source, hang) = (Source::new(0, "busy".into(), events), std::io::ErrorKind::TimedOut.into());
        for (silence, expected) in [(UNHURRIED_GRACE / 2, 0), (UNHURRIED_GRACE / 2, 0), (UNHURRIED_GRACE, 1)] {
            source.answered();
            source.failed(false, false, &hang);
            tokio::time::sleep(silence).await;
            source.failed(true, false, &hang);
            assert_eq!(reports.len(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn workers_that_lose_a_source_together_retry_seldom_and_not_together() {
        let workers = futures::future::join_all((0..1_000).map(|_| retries_ms())).await;
        assert!(workers.iter().all(|retries| (10..30).contains(&retries.len())));

        let mut per_hundredth = BTreeMap::<u128, u32>::new();
        for time_ms in workers.iter().flatten().filter(|&&time_ms| time_ms > 500) {
            *per_hundredth.entry(time_ms / 10).or_default() += 1;
        }
        // In step, they would all come at once.
        assert!(per_hundredth.values().all(|&retries| retries < 150), "{per_hundredth:?}");
    }
}
