//! What a worker's attempts take of its memory, and of its disk for the input that does not fit there.
//!
//! The real worker never refuses an attempt, so both bounds rest on the scheduler: memory on how many attempts it
//! piles on one worker, and the disk on that alone. `journal/simulator.md` has the measurements.

use std::collections::BTreeMap;

use reweave_scheduler::{TaskId, WorkerId};

use crate::world::World;

/// The program, a scan, and what the allocator keeps.
const BASE_BYTES: u64 = 590 << 20;
/// What operators take for each packed byte that their task reads.
const OPERATOR_BYTES: u64 = 7;
/// An attempt's note of each shuffle block that it has fetched, and an entry in a table of locations.
const SHARE_BYTES: u64 = 56;
const LOCATION_BYTES: u64 = 16;
/// How many tasks of one stage may have input staged on a worker, for each slot: the scheduler lets three wait for a
/// lost output, beside two that have all they need.
const STAGED_PER_SLOT: u32 = 5;

impl World<'_> {
    /// Called whenever the worker has done anything.
    pub fn check_memory(&mut self, id: WorkerId) {
        let (setup, worker) = (self.setup, &self.workers[id as usize]);
        let tables = worker.tables.keys().map(|&(job, stage)| setup.stage(TaskId { job, stage, index: 0 }));
        let mut bytes = BASE_BYTES + tables.map(|stage| stage.work.len() as u64 * LOCATION_BYTES).sum::<u64>();
        let (mut staged_bytes, mut staged_tasks) = (0, BTreeMap::<_, u32>::new());
        for (task, attempt) in worker.attempts.iter().map(|(id, attempt)| (id.task, attempt)) {
            let shape = setup.shape(task);
            if !shape.dependencies.is_empty() {
                bytes += shape.dependencies.iter().map(|input| input.producers.len() as u64 * SHARE_BYTES).sum::<u64>();
                bytes += attempt.started_at.map_or(0, |_| setup.packed_bytes(task) * OPERATOR_BYTES);
                staged_bytes += setup.packed_bytes(task);
                *staged_tasks.entry((task.job, task.stage)).or_default() += 1;
            }
        }
        // As in the worker's `budget.rs`, a quarter at most is for staged input.
        bytes += staged_bytes.min(setup.memory_bytes / 4);

        self.outcome.peak_memory_bytes = self.outcome.peak_memory_bytes.max(bytes);
        self.oracle.require(bytes <= setup.memory_bytes, "memory: a worker took more than it has", (id, bytes));
        let is_bounded = staged_tasks.values().all(|&tasks| tasks <= STAGED_PER_SLOT * setup.slots);
        self.oracle.require(is_bounded, "memory: staged input piles up", (id, staged_tasks));
    }
}
