//! How a worker divides its `--memory`. No limit here depends on the size of the cluster.
//!
//! ```text
//! | operators: a half | the program | staged input | indexes of outputs | chunks in flight, the allocator's slack |
//! ```

use anyhow::ensure;
use bytesize::{ByteSize, MIB};
use reweave_protocol::fetch::CHUNK_BYTES;

use crate::machine;

/// The memory that is set aside for code, stacks, and the buffers of storage clients.
const PROGRAM_BYTES: u64 = 160 * MIB;
/// The part of that which is pages of the program's file, and so in no process's private memory.
const CODE_BYTES: u64 = 64 * MIB;
/// Small tasks may need this much on a worker that is too small to keep to its limit.
const MIN_CEILING_BYTES: u64 = 160 * MIB;
/// What one task can fill while the thread that watches memory waits for a core.
const UNWATCHED_BYTES: u64 = 24 * MIB;
const MIN_SLOT_BYTES: u64 = 32 * MIB;
const USUAL_SLOT_BYTES: u64 = 256 * MIB;
/// The file descriptors that are set aside for busy connections. It is more than all the limits on those together.
const RESERVED_DESCRIPTORS: usize = 680;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    pub slots: u32,
    /// What the operators of one task may use.
    pub slot_memory: u64,
    /// Up to this size, a slot's process may keep freed memory.
    pub usual_task_bytes: u64,
    /// The most private memory that all the processes may have together. It leaves room for them to grow between two
    /// checks.
    pub ceiling_bytes: u64,
    /// How much input a slot's process gets for each request. Each request wakes four threads, so small ones are costly.
    pub input_chunk_bytes: usize,
    /// How much fetched input all attempts together may keep in memory. The rest goes to disk.
    pub staging_bytes: usize,
    /// How much of that all prefetches together may take.
    pub prefetch_bytes: usize,
    /// What one prefetch gathers in memory before it spills.
    pub spill_bytes: usize,
    /// How much of the staging memory an attempt takes, if it is free, to download its files ahead of reading them.
    pub ahead_bytes: u32,
    /// What the indexes of outputs may take in memory. The rest are read again for each request.
    pub index_bytes: usize,
    /// How many fetches are in flight at once. Each holds a chunk.
    pub fetches: usize,
    /// How many requests are answered at once. Each holds a chunk.
    pub answers: usize,
    /// How many idle connections to peers it keeps. With more peers than this, most fetches must connect first.
    pub pooled: usize,
    /// How many idle connections peers may keep to it. Their pools do not spread quite evenly.
    pub idle: usize,
    /// How many outputs keep their file open between reads. The others open it each time.
    pub open_outputs: usize,
}

impl Budget {
    pub fn new(memory: ByteSize, slots: Option<u32>) -> anyhow::Result<Self> {
        let half = memory.as_u64() / 2;
        let slots = slots.unwrap_or((half / USUAL_SLOT_BYTES).clamp(1, machine::cores()) as u32);
        let slot_memory = half / u64::from(slots);
        ensure!(
            slot_memory >= MIN_SLOT_BYTES,
            "--memory {memory} is too little for {}: each needs {}. Write the size with a unit, such as 4GiB",
            reweave_protocol::api::plural(slots.into(), "slot"),
            ByteSize(2 * MIN_SLOT_BYTES)
        );
        let chunks = (half / 16) as usize / CHUNK_BYTES;
        let staging_bytes = half.saturating_sub(PROGRAM_BYTES) / 2;
        // SAFETY: it only reads a setting.
        let descriptors = usize::try_from(unsafe { libc::sysconf(libc::_SC_OPEN_MAX) }).unwrap_or(0);
        let pooled = ((half / (2 * MIB)) as usize).min(descriptors / 8).clamp(128, 1024);
        let idle = pooled * 3 / 2;
        // A lone task is stopped by its own allocator. Only the watcher sees what several have together.
        let unwatched_bytes = (u64::from(slots - 1) * UNWATCHED_BYTES).min(half / 4);
        Ok(Self {
            slots,
            slot_memory,
            usual_task_bytes: ((half / 8 * 7).saturating_sub(CODE_BYTES / 2) / u64::from(slots)).max(16 * MIB),
            ceiling_bytes: (half / 8 * 15).saturating_sub(CODE_BYTES + unwatched_bytes).max(MIN_CEILING_BYTES),
            input_chunk_bytes: (slot_memory / 64).min(2 * MIB) as usize,
            staging_bytes: staging_bytes as usize,
            prefetch_bytes: staging_bytes as usize / 2,
            spill_bytes: staging_bytes as usize / 8,
            // A slot has one task that computes and one that waits. Together those take at most half of its staging
            // memory.
            ahead_bytes: (staging_bytes / 4 / u64::from(slots)).clamp(8 * MIB, 128 * MIB) as u32,
            index_bytes: (half / 16) as usize,
            fetches: chunks.clamp(16, 64),
            answers: chunks.clamp(16, 128),
            pooled,
            idle,
            open_outputs: descriptors.saturating_sub(RESERVED_DESCRIPTORS + pooled + idle).min(4096),
        })
    }
}
