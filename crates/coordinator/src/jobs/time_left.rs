//! Estimates when a running job will end: the CPU time that it still needs, over the rate at which it has been getting
//! it.
//!
//! A stage with finished tasks is extrapolated from them, and the planner's cost model stands in for all the rest. The
//! rate is measured, so it takes in the size of the cluster, other jobs, losses, and waits for storage and the network.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use reweave_protocol::api::JobState;
use reweave_scheduler::JobId;
use tokio::time::{Instant, sleep};

use crate::active::Active;
use crate::jobs::ledger::{Job, JobProgress, update_without_waking};
use crate::log::record::Record;

const INTERVAL: Duration = Duration::from_millis(250);
/// The rate is measured over this part of the job's time so far.
const WINDOW_FRACTION: f64 = 1.0 / 3.0;
/// A scan may wait for slow storage, which says nothing of later stages. Those are taken to use this much of a slot.
const MIN_SLOT_USE: f64 = 0.4;
/// The logged estimates are at least a second apart, and at least this part of the job's time so far.
const LOG_FRACTION: f64 = 0.05;

/// The CPU time that a job has used and still needs, in milliseconds.
#[derive(Clone, Copy, Default)]
struct Work {
    done: f64,
    left_in_scans: f64,
    left_elsewhere: f64,
}

/// Keeps the job's time left up to date, and logs it now and then. It never returns.
pub async fn keep_estimating(active: &Active, id: JobId, job: &Job) {
    // What a predecessor did is no part of the rate.
    let inherited: f64 = job.borrow().stages.iter().map(|stage| stage.status.cpu_ms as f64).sum();
    let mut history = History::from([(Duration::ZERO, Work { left_in_scans: 1.0, ..Work::default() })]);
    let (mut began, mut logged) = (Instant::now(), (Duration::ZERO, 0.0));
    loop {
        sleep(INTERVAL).await;
        let Some(work) = work_of(&job.borrow()).map(|work| Work { done: work.done - inherited, ..work }) else {
            began = Instant::now();
            continue;
        };
        let (slots, elapsed) = (active.decide(|state| state.slots_per_job()), began.elapsed());
        let remaining_ms = estimate(&mut history, elapsed, work, slots).filter(|_| has_a_rate(&job.borrow(), slots));
        update_without_waking(job, |progress| {
            progress.status.remaining_ms = remaining_ms.filter(|_| !progress.status.state.has_ended())
        });

        let is_due = elapsed - logged.0 >= elapsed.mul_f64(LOG_FRACTION).max(Duration::from_secs(1));
        if let Some(remaining_ms) = remaining_ms.filter(|_| is_due && work.done > logged.1) {
            logged = (elapsed, work.done);
            active.decide(|state| state.record(Record::TimeLeft(id, remaining_ms)));
        }
    }
}

/// Only finished tasks count, so the rate seems far too low until each slot has finished a few.
fn has_a_rate(progress: &JobProgress, slots: f64) -> bool {
    let (finished, planned) =
        progress.stages.iter().fold((0, 0), |(a, b), it| (a + it.status.finished, b + it.status.tasks));
    f64::from(finished) >= (2.0 * slots).min(f64::from(planned) / 2.0)
}

/// The job's work at recent times.
type History = VecDeque<(Duration, Work)>;

/// Gives `None` until a task has finished. While the job stands still, the estimate grows.
fn estimate(history: &mut History, now: Duration, work: Work, slots: f64) -> Option<u64> {
    if history.back().is_none_or(|(_, last)| last.done != work.done) {
        history.push_back((now, work));
    }
    // One change from before the window is kept, so that tasks which are longer than the window have a rate too.
    while history.get(1).is_some_and(|(time, _)| *time < now.mul_f64(1.0 - WINDOW_FRACTION)) && history.len() > 2 {
        history.pop_front();
    }
    let &(since, then) = history.front().filter(|(_, then)| work.done > then.done)?;
    let recent_rate = (work.done - then.done) / (now - since).as_millis() as f64;
    // A stall is more likely to pass than to last.
    let rate = recent_rate.max(work.done / now.as_millis() as f64 / 2.0);
    let later_rate = if then.left_in_scans > 0.0 { rate.max(slots * MIN_SLOT_USE) } else { rate };
    Some((work.left_in_scans / rate + work.left_elsewhere / later_rate) as u64)
}

fn work_of(progress: &JobProgress) -> Option<Work> {
    let costs = progress
        .costs
        .as_ref()
        .filter(|_| matches!(progress.status.state, JobState::Running | JobState::Committing))?;
    let (mut work, mut measured) = (Work::default(), HashMap::new());
    for stage in progress.stages.iter().filter(|stage| stage.status.finished_fraction() > 0.0) {
        let (fraction, cpu_ms) = (stage.status.finished_fraction(), stage.status.cpu_ms as f64);
        work.done += cpu_ms;
        let left = if stage.status.inputs.is_empty() { &mut work.left_in_scans } else { &mut work.left_elsewhere };
        *left += cpu_ms * (1.0 - fraction) / fraction;
        measured.extend(stage.planned.last_operator.map(|it| (it, stage.decoded_bytes_out as f64 / fraction)));
    }
    // If the stages so far cost more than the model says, the cause may be slow machines, which later stages will
    // fraction, or their own data, which they will not. The square root is halfway between the two.
    let model = costs.estimate(&measured);
    let excess = (work.done + work.left_in_scans + work.left_elsewhere + 1.0) / (model.measured_ms + 1.0);
    work.left_elsewhere += model.later_ms * excess.sqrt().clamp(0.5, 3.0);
    Some(work)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last estimate in seconds, for a job on 10 slots that got these amounts of CPU in each second.
    fn after(rates: impl IntoIterator<Item = f64>, left_in_scans: f64, left_elsewhere: f64) -> Option<u64> {
        let (mut history, mut work) = (History::new(), Work { done: 0.0, left_in_scans, left_elsewhere });
        let estimates = rates.into_iter().zip(1..).map(|(rate, second)| {
            work.done += rate * 1e3;
            estimate(&mut history, Duration::from_secs(second), work, 10.0)
        });
        estimates.last()?.map(|ms| ms / 1000)
    }

    #[test]
    fn the_estimate_follows_the_recent_rate() {
        assert_eq!(after([0.0; 9], 0.0, 80e3), None);
        assert_eq!(after([8.0; 9], 0.0, 80e3), Some(10));
        assert_eq!(after([[8.0; 30], [4.0; 30]].concat(), 0.0, 80e3), Some(20));
        assert_eq!(after([[8.0; 30], [0.0; 30]].concat(), 0.0, 80e3), Some(40));
    }

    #[test]
    fn slow_storage_is_not_held_against_later_stages() {
        assert_eq!(after([1.0; 9], 20e3, 80e3), Some(20 + 20));
    }
}
