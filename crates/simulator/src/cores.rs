//! Cores differ in speed, and a worker's transfers take time from its tasks.

use std::ops::Range;

use reweave_scheduler::*;

use crate::machines::Attempt;
use crate::oracle::SLACK_MS;
use crate::world::{Alarm, World};

impl World<'_> {
    /// How long this worker's core takes for what a standard core does in this time.
    pub fn on_core(&self, id: WorkerId, ms: Millis) -> Millis {
        // Steps of the golden ratio spread any number of workers evenly over the range.
        let place = u64::from(id) * 618 % 1_000;
        let [slower, faster] = [0, 1].map(|next| self.setup.speed_percent[place as usize / 100 + next]);
        ms * 100 / (slower + (faster - slower) * (place % 100) / 100)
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
        let on_median_core_ms = self.setup.work(attempt_id.task).compute_ms * 100 / self.setup.speed_percent[5];
        if due - started_at > 3 * on_median_core_ms
            && due - started_at + SLACK_MS >= self.setup.config.speculation_floor_ms
        {
            self.oracle.excuse_slow_attempt(attempt_id);
        }
    }
}

/// When work that would end at `due` does end, if a transfer takes this percentage of the core while it lasts.
fn delayed(due: Millis, transfer: &Range<Millis>, percent: u64) -> Millis {
    let if_it_ends_first = due.saturating_sub(transfer.start) * percent / (100 - percent);
    let if_the_transfer_does = (transfer.end.saturating_sub(transfer.start) * percent + 50) / 100;
    due + if_it_ends_first.min(if_the_transfer_does)
}
