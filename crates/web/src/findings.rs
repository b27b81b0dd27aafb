//! Where a job's time went, in a few sentences. Each states only what was measured, and only if it mattered.

use reweave_protocol::api::{JobStatus, StageStatus, duration};

use crate::trace::{Attempt, Trace};

/// A delay is worth a sentence once it is one part in this many of the job's time.
const NOTABLE_ONE_IN: u64 = 10;
/// A task straggles when it takes this many times as long as its stage's median.
const STRAGGLER_FACTOR: u64 = 4;
const NAMED_WORKERS: usize = 3;

struct Job<'a> {
    status: &'a JobStatus,
    trace: &'a Trace,
    now_ms: u64,
    elapsed_ms: u64,
}

pub fn findings(status: &JobStatus, trace: &Trace, now_ms: u64) -> Vec<String> {
    let job = Job { status, trace, now_ms, elapsed_ms: now_ms.saturating_sub(status.submitted_ms) };
    let sentences = [
        job.wait(),
        job.longest_stage(),
        job.straggler(),
        job.skew(),
        job.rework(),
        job.takeovers(),
        job.parallelism(),
    ];
    sentences.into_iter().flatten().collect()
}

impl Job<'_> {
    fn is_notable(&self, ms: u64) -> bool {
        ms > 0 && ms * NOTABLE_ONE_IN >= self.elapsed_ms
    }

    fn length_ms(&self, attempt: &Attempt) -> u64 {
        attempt.until_ms(self.now_ms) - attempt.start_ms
    }

    fn task_time_ms(&self) -> u64 {
        self.trace.attempts.iter().map(|attempt| self.length_ms(attempt)).sum()
    }

    fn wait(&self) -> Option<String> {
        let ms = self.trace.attempts.first()?.start_ms.saturating_sub(self.status.submitted_ms);
        let sentence = format!("Listing files, planning and waiting for a slot took {}.", duration(ms));
        self.is_notable(ms).then_some(sentence)
    }

    fn longest_stage(&self) -> Option<String> {
        let length_ms = |stage: &StageStatus| stage.finished_ms.unwrap_or(self.now_ms).saturating_sub(stage.planned_ms);
        // A small stage may be open for long, only because it queues behind a large one.
        let stage = self.status.stages.iter().max_by_key(|stage| stage.cpu_ms).filter(|stage| stage.cpu_ms > 0)?;
        let (number, title, ms) = (stage.stage, &stage.title, length_ms(stage));
        let of_cpu = percent(stage.cpu_ms, self.status.stages.iter().map(|stage| stage.cpu_ms).sum());
        let (length, of_time) = (duration(ms), percent(ms, self.elapsed_ms));
        Some(format!(
            "Stage {number} ({title}) did the most work: {of_cpu} of the CPU, in {length} or {of_time} of the time."
        ))
    }

    fn straggler(&self) -> Option<String> {
        let slowest = self.trace.attempts.iter().max_by_key(|attempt| self.length_ms(attempt))?;
        let peers = self.trace.attempts.iter().filter(|attempt| attempt.stage == slowest.stage);
        let mut lengths: Vec<u64> = peers.map(|attempt| self.length_ms(attempt)).collect();
        let middle = (lengths.len() - 1) / 2;
        let (ms, median_ms) = (self.length_ms(slowest), *lengths.select_nth_unstable(middle).1);
        let (Attempt { stage, task, .. }, worker) = (slowest, &self.trace.workers[slowest.worker].name);
        (self.is_notable(ms) && ms >= STRAGGLER_FACTOR * median_ms).then(|| {
            let (length, median) = (duration(ms), duration(median_ms));
            format!("Task {task} of stage {stage} took {length} on {worker}, where the stage's median was {median}.")
        })
    }

    fn skew(&self) -> Option<String> {
        let first = self.status.skew().into_iter().next()?;
        Some(match self.status.split_count() - 1 {
            0 => format!("The data was skewed: {first}."),
            others => {
                format!("The data was skewed: {first}. {} too large for one task.", were(others, "other partition"))
            }
        })
    }

    fn rework(&self) -> Option<String> {
        let lost = match self.status.lost_workers.as_slice() {
            [] => String::new(),
            few if few.len() <= NAMED_WORKERS => format!("Lost {}. ", few.join(", ")),
            many => format!("Lost {} workers. ", many.len()),
        };
        let total = |count: fn(&StageStatus) -> u32| self.status.stages.iter().map(count).sum::<u32>();
        let (rerun, tasks) = (total(|stage| stage.rerun), total(|stage| stage.tasks));
        if rerun == 0 {
            return (!lost.is_empty()).then(|| format!("{lost}No task had to run again."));
        }
        let reruns = self.trace.attempts.iter().filter(|attempt| attempt.why.is_some());
        let share = percent(reruns.map(|attempt| self.length_ms(attempt)).sum(), self.task_time_ms());
        Some(format!("{lost}{rerun} of {tasks} tasks ran again, which was {share} of all task time."))
    }

    fn takeovers(&self) -> Option<String> {
        match self.status.resumed {
            0 => None,
            1 => Some("A new coordinator took the job over.".into()),
            times => Some(format!("A new coordinator took the job over {times} times.")),
        }
    }

    fn parallelism(&self) -> Option<String> {
        let (mean, workers) = (self.task_time_ms() as f64 / self.elapsed_ms.max(1) as f64, self.trace.workers.len());
        (workers > 1).then(|| format!("On average {mean:.1} tasks ran at once, over {workers} workers."))
    }
}

fn were(count: usize, noun: &str) -> String {
    if count == 1 { format!("1 {noun} was") } else { format!("{count} {noun}s were") }
}

fn percent(part: u64, whole: u64) -> String {
    match 100.0 * part as f64 / whole.max(1) as f64 {
        ..1.0 => "under 1%".into(),
        share => format!("{share:.0}%"),
    }
}
