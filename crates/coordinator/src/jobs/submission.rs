//! Reads the parts of a submission that need no SQL.

use reweave_planner::Settings;
use reweave_protocol::api::{Problem, ProblemKind, Submission};

/// What `explain` assumes while there are no workers to ask.
const USUAL_SLOT_MEMORY: u64 = 2 << 30;

/// Tells whether a job id is used again for the same work. It is stored, so it must not change between versions.
pub fn script_hash(submission: &Submission) -> String {
    let mut text = serde_json::json!([submission.script, submission.parameters]).to_string();
    if !submission.frames.is_empty() {
        text += &serde_json::json!(submission.frames).to_string();
    }
    format!("{:032x}", twox_hash::XxHash3_128::oneshot(text.as_bytes()))
}

pub fn failed(error: impl std::fmt::Display) -> Problem {
    Problem::new(ProblemKind::Failed, format!("{error:#}"))
}

/// A submission's priority, and the options that are the planner's.
pub fn read_options(submission: &Submission) -> Result<(i32, reweave_planner::Options), Problem> {
    let (mut priority, mut options) = (0, reweave_planner::Options::default());
    for (name, value) in &submission.options {
        let outcome = match name.as_str() {
            "priority" => value.parse().map(|it| priority = it).map_err(|_| "priority must be a whole number".into()),
            _ => options.set(name, value),
        };
        outcome.map_err(|error: String| Problem::new(ProblemKind::BadRequest, error))?;
    }
    Ok((priority, options))
}

pub fn settings(options: reweave_planner::Options, slots: u32, slot_memory: Option<u64>) -> Settings {
    let (slots, slot_memory) = (slots.max(1), slot_memory.unwrap_or(USUAL_SLOT_MEMORY));
    Settings { options, slots, slot_memory, job_tag: format!("{:016x}", rand::random::<u64>()), seed: rand::random() }
}
