//! How much of a modelled worker's disk is taken, where `Setup::disk_bytes` sets a limit.

use reweave_scheduler::*;

use crate::machines::Prefetch;
use crate::world::World;

/// As in the real worker, a disk counts as full for this long after a write has found no room.
const FULL_AT_LEAST_MS: Millis = 2_000;

impl World<'_> {
    pub fn disk_space(&self, id: WorkerId) -> Option<DiskSpace> {
        let (size, worker) = (self.setup.disk_bytes?, &self.workers[id as usize]);
        let version = (worker.disk.len(), worker.deletions);
        if worker.disk_total.get().0 != version {
            worker.disk_total.set((version, worker.disk.values().map(|output| output.product.bytes).sum()));
        }
        let output_bytes = worker.disk_total.get().1;
        // A prefetch counts in full as soon as it is made, but for what fits in memory.
        let kept_bytes = |it: &Prefetch| {
            let made = it.input.producers.len() - it.batches.as_ref().map_or(0, |batches| batches.unlocated);
            let input = Dependency { producers: 0..made as u32, ..it.input.clone() };
            self.setup.bytes_read(it.job, &input) * it.kept_buckets() / it.input.buckets.len().max(1) as u64
        };
        let prefetched_bytes: u64 = worker.prefetches.iter().map(|prefetch| kept_bytes(&prefetch.borrow())).sum();
        let spilled_bytes = prefetched_bytes.saturating_sub(self.setup.memory_bytes / 8);
        let prefetched_bytes = spilled_bytes.min(size.saturating_sub(output_bytes));
        Some(DiskSpace {
            free_bytes: size.saturating_sub(output_bytes + spilled_bytes),
            output_bytes,
            prefetched_bytes,
        })
    }

    /// Whether a write of this size succeeds.
    pub fn finds_room(&mut self, id: WorkerId, bytes: u64) -> bool {
        let now = self.now;
        if self.disk_space(id).is_some_and(|disk| disk.free_bytes < bytes) {
            self.worker(id).full_until = now + FULL_AT_LEAST_MS;
            self.oracle.disk_was_full = true;
        }
        now >= self.worker(id).full_until
    }
}
