//! The limits of a job. Its options and its user's line in the users file spell them alike.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Limits {
    /// It counts from the submission.
    pub timeout_ms: Option<u64>,
    pub max_cpu_ms: Option<u64>,
}

impl Limits {
    pub const NAMES: [&str; 2] = ["timeout", "max_cpu"];

    /// `name` is one of [`Self::NAMES`].
    pub fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let refusal = || format!("option {name} must be a span above zero, such as 10m, not '{value}'");
        let limit = if name == "timeout" { &mut self.timeout_ms } else { &mut self.max_cpu_ms };
        *limit = Some(parse_span_ms(value).ok_or_else(refusal)?);
        Ok(())
    }

    /// The lower of each.
    pub fn within(self, other: Self) -> Self {
        let lower = |a: Option<u64>, b: Option<u64>| a.into_iter().chain(b).min();
        Self {
            timeout_ms: lower(self.timeout_ms, other.timeout_ms),
            max_cpu_ms: lower(self.max_cpu_ms, other.max_cpu_ms),
        }
    }
}

/// Zero is refused, since some would mean no limit by it. So is `10M`, which would be months, and what is over a century.
pub fn parse_span_ms(text: &str) -> Option<u64> {
    let span = humantime::parse_duration(text).ok().filter(|_| !text.contains('M'))?;
    u64::try_from(span.as_millis()).ok().filter(|ms| (1..100 * 366 * 24 * 3_600_000).contains(ms))
}
