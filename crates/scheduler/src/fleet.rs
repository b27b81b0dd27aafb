//! What whoever scales the fleet needs to know of it.

use crate::vocabulary::*;
use crate::{Scheduler, estimates};

impl Scheduler {
    /// Each worker that has had no notice, with its slots and the work that it alone holds. This looks at every output.
    pub fn removal_costs(&self) -> impl Iterator<Item = (WorkerId, u32, Millis)> {
        let state = &self.state;
        state.workers.iter().filter(|(_, worker)| worker.drain.is_none()).map(move |(&id, worker)| {
            let running_ms = worker.attempts.values().map(|attempt| 1 + attempt.running_ms(state.now));
            (id, worker.slots.count, running_ms.chain(estimates::redo_all_ms(state, &[id])).sum())
        })
    }

    /// How many tasks of each of the job's stages must run, for the first time or again.
    pub fn tasks_to_run(&self, job: JobId) -> Vec<u32> {
        self.state.jobs.get(&job).iter().flat_map(|job| &job.stages).map(|stage| stage.must_run).collect()
    }

    /// The mean room for outputs that a slot has on its worker's disk, if any worker has said.
    pub fn room_per_slot(&self) -> Option<u64> {
        let disks = self.state.workers.values().filter_map(|worker| Some((worker.disk?, worker.slots.count)));
        let (bytes, slots) = disks.fold((0, 0), |(bytes, slots), (disk, count)| {
            (disk.free_bytes.saturating_add(disk.output_bytes).saturating_add(bytes), slots + u64::from(count))
        });
        bytes.checked_div(slots)
    }
}
