//! Cores differ in speed, and a worker's transfers take time from its tasks.

use std::ops::Range;

use reweave_scheduler::*;

use crate::machines::Attempt;
use crate::oracle::SLACK_MS;
use crate::world::{Alarm, World};

/// The reads that miss the page cache. They fall evenly on all sources, so this stands for each of those.
#[derive(Default)]
pub struct Serving {
    asked_us: u64,
    busy_until_us: u64,
}

impl World<'_> {
    /// Returns when the sources will have read a part of this many outputs.
    pub fn serve(&mut self, reads: u64) -> Millis {
        self.outcome.parts_read += reads;
        let (us, serving) = (reads * self.setup.read_us / u64::from(self.setup.workers.max(1)), &mut self.serving);
        serving.asked_us += us;
        serving.busy_until_us = serving.busy_until_us.max(self.now * 1_000) + us;
        serving.busy_until_us / 1_000
    }

    pub fn served_ms(&self) -> Millis {
        (self.serving.asked_us - self.serving.busy_until_us.saturating_sub(self.now * 1_000)) / 1_000
    }

    /// How long this worker's core takes for what a standard core does in this time.
    pub fn on_core(&self, id: WorkerId, ms: Millis) -> Millis {
        // Steps of the golden ratio spread any number of workers evenly over the range.
        let speeds = &self.setup.speed_percent;
        let place = u64::from(id) * 618 % 1_000 * (speeds.len() as u64 - 1);
        let [slower, faster] = [0, 1].map(|next| speeds[place as usize / 1_000 + next]);
        ms * 100 / (slower + (faster - slower) * (place % 1_000) / 1_000)
    }

    /// Makes the attempts that are computing share their core with a transfer.
    pub fn share_core(&mut self, id: WorkerId, transfer: Range<Millis>) {
        let mut attempts = std::mem::take(&mut self.worker(id).attempts);
        for (&attempt_id, attempt) in &mut attempts {
            self.delay(id, attempt_id, attempt, &transfer);
        }
        self.worker(id).attempts = attempts;
    }

    pub fn delay(&mut self, id: WorkerId, attempt_id: AttemptId, attempt: &mut Attempt, transfer: &Range<Millis>) {
        let due = delayed(attempt.due, transfer, self.setup.transfer_cpu_percent);
        let Some(started_at) = attempt.started_at.filter(|_| due > attempt.due) else { return };
        attempt.due = due;
        self.at(due, Alarm::Wake(id));
        // The scheduler cannot tell this from any other slowness, and may rightly speculate.
        self.excuse_if_slow(attempt_id, due - started_at);
    }

    /// Allows a speculative attempt if this one takes three times what its size predicts on the median core.
    pub fn excuse_if_slow(&mut self, id: AttemptId, takes_ms: Millis) {
        let setup = self.setup;
        if takes_ms + SLACK_MS < setup.config.speculation_floor_ms {
            return;
        }
        let predicted_ms = if setup.size_predicts_time {
            setup.work(id.task).compute_ms
        } else {
            let stage = setup.stage(id.task);
            let (all_ms, all_bytes) = *self.stage_totals.entry((id.task.job, id.task.stage)).or_insert_with(|| {
                let all_ms = stage.work.iter().map(|work| work.compute_ms).sum();
                (all_ms, stage.shape.tasks.iter().map(|task| task.input_bytes).sum())
            });
            (all_ms as f64 * setup.shape(id.task).input_bytes as f64 / all_bytes.max(1) as f64) as Millis
        };
        if takes_ms > 3 * (predicted_ms * 100 / setup.speed_percent[setup.speed_percent.len() / 2]) {
            self.oracle.excuse_slow_attempt(id);
        }
    }
}

/// When work that would end at `due` does end, if a transfer takes this percentage of the core while it lasts.
fn delayed(due: Millis, transfer: &Range<Millis>, percent: u64) -> Millis {
    let if_it_ends_first = due.saturating_sub(transfer.start) * percent / (100 - percent);
    let if_the_transfer_does = (transfer.end.saturating_sub(transfer.start) * percent + 50) / 100;
    due + if_it_ends_first.min(if_the_transfer_does)
}
