//! How a worker divides its `--memory`. No limit here depends on the size of the cluster.
//!
//! ```text
//! | operators: a half | the program | staged input | indexes of outputs | chunks in flight, the allocator's slack |
//! ```

use anyhow::ensure;
use bytesize::{ByteSize, MIB};

use crate::descriptor_limit;

/// What one answer to a fetch carries at most, unless a single block is larger.
pub const CHUNK_BYTES: usize = 512 << 10;

/// Code, stacks, and the buffers of storage clients.
const PROGRAM_BYTES: u64 = 160 * MIB;
const LEAST_SLOT_BYTES: u64 = 32 * MIB;
const USUAL_SLOT_BYTES: u64 = 256 * MIB;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub slots: u32,
    /// What the operators of one task may use.
    pub slot_memory: u64,
    /// What all attempts together may stage in memory. The rest goes to disk.
    pub staging_bytes: usize,
    /// How much of that an attempt takes, if it is free, to download its files ahead of reading them.
    pub ahead_bytes: u32,
    /// What the indexes of outputs may take in memory. The rest are read again for each request.
    pub index_bytes: usize,
    /// How many fetches are in flight at once. Each holds a chunk.
    pub fetches: usize,
    /// How many requests are answered at once. Each holds a chunk.
    pub answers: usize,
    /// How many idle connections to peers it keeps. With more peers than this, most fetches must connect first.
    pub pooled: usize,
}

impl Budget {
    /// How many idle connections peers may keep to it. Their pools do not spread quite evenly.
    pub fn idle(&self) -> usize {
        self.pooled * 3 / 2
    }

    pub fn new(memory: ByteSize, slots: Option<u32>) -> anyhow::Result<Self> {
        let half = memory.as_u64() / 2;
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
        let slots = slots.unwrap_or((half / USUAL_SLOT_BYTES).clamp(1, cores) as u32);
        let slot_memory = half / u64::from(slots);
        ensure!(
            slot_memory >= LEAST_SLOT_BYTES,
            "--memory {memory} is too little for {}: each needs {}. Write the size with a unit, such as 4GiB",
            reweave_protocol::api::plural(slots.into(), "slot"),
            ByteSize(2 * LEAST_SLOT_BYTES)
        );
        let chunks = (half / 16) as usize / CHUNK_BYTES;
        let staging_bytes = half.saturating_sub(PROGRAM_BYTES) / 2;
        Ok(Self {
            slots,
            slot_memory,
            staging_bytes: staging_bytes as usize,
            // A slot has a task that computes and one that waits, and together they leave half.
            ahead_bytes: (staging_bytes / 4 / u64::from(slots)).clamp(8 * MIB, 32 * MIB) as u32,
            index_bytes: (half / 16) as usize,
            fetches: chunks.clamp(16, 64),
            answers: chunks.clamp(16, 128),
            pooled: ((half / (2 * MIB)) as usize).min(descriptor_limit() / 8).clamp(128, 1024),
        })
    }
}
