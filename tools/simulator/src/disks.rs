//! How much of a modelled worker's disk is taken, where `Setup::disk_bytes` sets a limit.

use reweave_scheduler::*;

use crate::world::World;

/// As in the real worker, a disk counts as full for this long after a write has found no room.
const FULL_AT_LEAST_MS: Millis = 2_000;

impl World<'_> {
    pub fn disk_space(&self, id: WorkerId) -> Option<DiskSpace> {
        let (size, worker) = (self.setup.disk_bytes?, &self.workers[id as usize]);
        let output_bytes = worker.disk.values().map(|output| output.product.bytes).sum();
        // A prefetch counts in full from its start, but for what fits in memory.
        let prefetched = worker.prefetches.iter().flat_map(|prefetch| prefetch.borrow().inventory());
        let prefetched_bytes: u64 = prefetched.map(|(job, input)| self.setup.bytes_read(job, &input)).sum();
        let spilled_bytes = prefetched_bytes.saturating_sub(self.setup.memory_bytes / 8);
        Some(DiskSpace { free_bytes: size.saturating_sub(output_bytes + spilled_bytes), output_bytes })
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
