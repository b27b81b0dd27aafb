//! When a deadline is at risk, or missed.
//!
//! It is at risk once the job's estimate passes it. A job that uses no CPU has no estimate worth going by, whatever holds it up. So
//! it is also at risk once the job has stood still for as long as it has left, or for [`LONGEST_STANDSTILL_MS`].
//!
//! Invariant: each warning is given once, and a miss comes after a risk.

use reweave_protocol::api::duration;
use reweave_protocol::parse_span_ms;
use serde::{Deserialize, Serialize};

/// This leaves a fleet time to grow from nothing.
const LONGEST_STANDSTILL_MS: u64 = 15 * 60_000;
/// An estimate must stay beyond the deadline for one part in this many of the time left. A moment's stall is then no alarm.
const CONFIRMATION_ONE_IN: u64 = 100;

/// The Unix time that the option means, for a job that was submitted then.
pub fn parse_deadline(value: &str, submitted_ms: u64) -> Result<u64, String> {
    let time = chrono::DateTime::parse_from_rfc3339(value).ok().and_then(|it| it.timestamp_millis().try_into().ok());
    time.or_else(|| submitted_ms.checked_add(parse_span_ms(value)?)).ok_or_else(|| {
        let expected = "a time with its zone, such as 2027-01-05T06:00:00Z, or a span, such as 45m";
        format!("option deadline must be {expected}, not '{value}'")
    })
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Warning {
    AtRisk { remaining_ms: Option<u64>, reason: String },
    Missed,
}

/// How a live job stands.
#[derive(Clone, Copy)]
pub struct Progress {
    pub now_ms: u64,
    pub cpu_ms: u64,
    pub remaining_ms: Option<u64>,
}

pub struct DeadlineWatch {
    deadline_ms: u64,
    /// How many of the two warnings have been given.
    given: usize,
    /// The CPU that the job has used, and since when that has been so.
    last_progress: (u64, u64),
    late_since_ms: Option<u64>,
}

impl DeadlineWatch {
    /// For a job that has had so many warnings from earlier coordinators. If it shows no CPU, it has stood still `since_ms`.
    pub fn new(deadline_ms: u64, since_ms: u64, given: usize) -> Self {
        Self { deadline_ms, given, last_progress: (0, since_ms), late_since_ms: None }
    }

    /// The next warning, if it is due.
    pub fn step(&mut self, progress: Progress) -> Option<Warning> {
        let warning = match self.given {
            0 => Warning::AtRisk { reason: self.risk(progress)?, remaining_ms: progress.remaining_ms },
            1 if progress.now_ms > self.deadline_ms => Warning::Missed,
            _ => return None,
        };
        self.given += 1;
        Some(warning)
    }

    fn risk(&mut self, Progress { now_ms, cpu_ms, remaining_ms }: Progress) -> Option<String> {
        let Some(left_ms) = self.deadline_ms.checked_sub(now_ms) else { return Some("it has no time left".into()) };
        if cpu_ms != self.last_progress.0 {
            self.last_progress = (cpu_ms, now_ms);
        }
        let still_ms = now_ms.saturating_sub(self.last_progress.1);
        if still_ms >= left_ms.min(LONGEST_STANDSTILL_MS) {
            return Some(format!("it has stood still for {}, and has {} left", duration(still_ms), duration(left_ms)));
        }
        let needed_ms = remaining_ms.filter(|&needed_ms| needed_ms > left_ms);
        self.late_since_ms = needed_ms.map(|_| self.late_since_ms.unwrap_or(now_ms));
        let is_confirmed = now_ms.saturating_sub(self.late_since_ms?) >= left_ms / CONFIRMATION_ONE_IN;
        let reason = format!("it needs about {} more, and has {} left", duration(needed_ms?), duration(left_ms));
        is_confirmed.then_some(reason)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minutes at which a job that has 200 is warned. `at` gives its CPU so far and its estimate, in minutes.
    fn warnings(given: usize, at: impl Fn(u64) -> (u64, Option<u64>)) -> Vec<u64> {
        let mut watch = DeadlineWatch::new(200 * 60_000, 0, given);
        let progress = |minute| {
            let (cpu_ms, remaining) = at(minute);
            Progress { now_ms: minute * 60_000, cpu_ms, remaining_ms: remaining.map(|it| it * 60_000) }
        };
        (1..300).filter(|&minute| watch.step(progress(minute)).is_some()).collect()
    }

    #[test]
    fn an_estimate_must_stay_late_for_a_moment() {
        assert_eq!(warnings(0, |now| (now, Some(if now < 30 { 100 } else { 900 }))), [32, 201]);
        assert_eq!(warnings(0, |now| (now, Some(if now % 7 == 0 && now < 90 { 900 } else { 0 }))), [200, 201]);
    }

    #[test]
    fn a_job_that_stands_still_is_at_risk_whatever_its_estimate() {
        assert_eq!(warnings(0, |_| (0, None)), [15, 201]);
        assert_eq!(warnings(0, |now| (now.min(50), Some(1))), [65, 201]);
        assert_eq!(warnings(0, |now| (now.min(190), None)), [195, 201]);
    }

    #[test]
    fn a_successor_repeats_no_warning() {
        assert_eq!(warnings(1, |_| (0, None)), [201]);
        assert_eq!(warnings(2, |_| (0, None)), [0; 0]);
    }

    #[test]
    fn a_deadline_is_a_span_or_a_time_with_its_zone() {
        assert_eq!(parse_deadline("45m", 5), Ok(2_700_005));
        assert_eq!(parse_deadline("1970-01-01T06:00:00+05:00", 5), Ok(3_600_000));
        for value in ["2027-01-05T06:00:00", "06:00", "45", "0s", "-1m", "1969-01-01T00:00:00Z", "999999999999y", ""] {
            assert!(parse_deadline(value, 5).is_err(), "{value}");
        }
    }
}
