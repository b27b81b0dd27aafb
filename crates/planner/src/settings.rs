//! What a job may be told, and the sizes that follow from it.

use bytesize::ByteSize;
use reweave_shuffle::MAX_BUCKETS;
use serde::{Deserialize, Serialize};

const KIB: u64 = 1 << 10;
const MIB: u64 = 1 << 20;

/// Below this, starting a task costs more than spreading the work saves.
const LEAST_TASK_BYTES: u64 = 4 * MIB;
/// A task asks every worker for its share, so on a large cluster it must get at least this from each.
const LEAST_BYTES_PER_SOURCE: u64 = 48 * KIB;
/// Small tasks stay in the processor's caches, lose little to a fault, and keep other users waiting least.
const USUAL_TASK_BYTES: u64 = 16 * MIB;
/// But what one task hands to another shrinks with the square of their number, so tasks grow to keep it at this.
const SHARE_BYTES: u64 = 128 * KIB;
/// Writing, finding and reading a share costs about as much as moving this many bytes once more.
const TINY_SHARE_BYTES: u64 = 2 * KIB;
/// Fewer shares than this cost less than a stage does, however small they are.
const MANY_SHARES: u64 = 100_000;
const MOST_SCAN_TASK_BYTES: u64 = 1024 * MIB;
const MOST_FLUSH_BYTES: u64 = 64 * MIB;
/// Enough for the last round of a stage to be a small part of it.
const TASKS_PER_SLOT: u64 = 4;
/// A scan passes on a part of what it reads, so it reads this much more.
const SCAN_BYTES_PER_TASK_BYTE: u64 = 8;
/// What a task that writes a table should hold of rows, and what is so little that it is worth a stage to gather more.
const FILE_BYTES: u64 = 64 * MIB;
const SMALL_FILE_BYTES: u64 = 8 * MIB;
/// Sampling errs twice, in the cuts and in the sizes. Even so, hardly one bucket in a million is this many standard
/// deviations of one of those errors too large.
const CHANCE_DEVIATIONS: u64 = 8;
/// Reports are logged, and the coordinator holds them until the job ends.
const INLINE_RESULT_BYTES: u64 = 8 * MIB;
const INLINE_PART_BYTES: u64 = 64 * KIB;
const BROADCAST_LIMIT: u64 = 32 * MIB;

/// Buckets are finer than tasks, so that a wrong estimate is mended by merging more or fewer of them.
pub(crate) const BUCKETS_PER_TASK: u64 = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Options {
    pub broadcast_limit: Option<u64>,
    pub task_bytes: Option<u64>,
    pub partitions: Option<u32>,
    pub skip_malformed: bool,
    pub max_malformed: Option<f64>,
    pub max_recursion: Option<u32>,
}

impl Options {
    /// The share of a table's lines that may be skipped.
    pub fn max_malformed(&self) -> f64 {
        self.max_malformed.unwrap_or(0.01)
    }

    /// The most rounds of a recursive query. One that has no end would otherwise run for ever.
    pub fn max_recursion(&self) -> u32 {
        self.max_recursion.unwrap_or(4_000)
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<(), String> {
        let expected = |what: &str| format!("option {name} must be {what}, not '{value}'");
        let size = || value.parse::<ByteSize>().map(|size| size.0).map_err(|_| expected("a size, such as 64MiB"));
        match (name, value) {
            ("broadcast_limit", _) => self.broadcast_limit = Some(size()?),
            ("task_bytes", _) => self.task_bytes = Some(size()?.max(1)),
            ("partitions", _) => {
                let count = value.parse().ok().filter(|count| (1..=MAX_BUCKETS / 2).contains(count));
                self.partitions = Some(count.ok_or_else(|| expected(&format!("from 1 to {}", MAX_BUCKETS / 2)))?);
            }
            ("max_recursion", _) => {
                self.max_recursion = Some(value.parse().map_err(|_| expected("a number of rounds"))?)
            }
            ("on_malformed", "error" | "skip") => self.skip_malformed = value == "skip",
            ("on_malformed", _) => return Err(expected("'error' or 'skip'")),
            ("max_malformed", _) => {
                let share = value.parse().ok().filter(|share| (0.0..=1.0).contains(share));
                self.max_malformed = Some(share.ok_or_else(|| expected("a share of the lines, from 0 to 1"))?);
            }
            _ => {
                let known =
                    "broadcast_limit, task_bytes, partitions, on_malformed, max_malformed, max_recursion and priority";
                return Err(format!("there is no option '{name}'; the options are {known}"));
            }
        }
        Ok(())
    }
}

/// Fixed when the job starts, and logged, so that a successor plans the same stages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settings {
    pub options: Options,
    pub slots: u32,
    /// What at least two thirds of the slots have.
    pub slot_memory: u64,
    /// Unique to the job, and safe in file names.
    pub job_tag: String,
    pub seed: u64,
}

impl Settings {
    /// The most that an operator can hold, beside its working space.
    pub(crate) fn most_held_bytes(&self) -> u64 {
        self.slot_memory / 3
    }

    /// The most that a task is planned to read. It leaves room for uneven buckets and for errors of sampling.
    pub(crate) fn most_task_bytes(&self) -> u64 {
        self.slot_memory / 8
    }

    /// The settings by which to divide rows of this width for an operator that needs `working` bytes more for each.
    pub(crate) fn for_rows(&self, width: u64, working: u64) -> Self {
        // A piece may be half as large again as `most_task_bytes`, and working space counts half against what is held.
        let rows = self.most_held_bytes() * 2 / 3 / (width + working / 2);
        Self { slot_memory: self.slot_memory.min(rows * width * 8), ..self.clone() }
    }

    /// The settings by which to divide `total` bytes of rows among the tasks that write them to a table.
    pub(crate) fn for_files(&self, total: u64) -> Self {
        let task_bytes = self.options.task_bytes.or((self.task_bytes(total) < FILE_BYTES).then_some(FILE_BYTES));
        Self { options: Options { task_bytes, ..self.options.clone() }, ..self.clone() }
    }

    /// Small tasks that the user has asked for are left as they are.
    pub(crate) fn makes_small_files(&self, total: u64, tasks: u64) -> bool {
        let is_forced = self.options.task_bytes.is_some() || self.options.partitions.is_some();
        !is_forced && tasks > 1 && total < FILE_BYTES.max(tasks * SMALL_FILE_BYTES)
    }

    /// What each task should read of `total` shuffled bytes.
    pub(crate) fn task_bytes(&self, total: u64) -> u64 {
        let least = LEAST_TASK_BYTES.max(LEAST_BYTES_PER_SOURCE * u64::from(self.slots));
        let chosen = || self.even_share(total, good_task_bytes(total)).max(least);
        self.options.task_bytes.unwrap_or_else(chosen).min(self.most_task_bytes()).max(1)
    }

    /// How large a task may be before dividing it is worth the trouble: `percent` of the usual size. But a stage that
    /// is larger than the `task_bytes` option is always divided.
    pub(crate) fn tolerated_bytes(&self, total: u64, percent: u64) -> u64 {
        let target = self.task_bytes(total);
        let tolerated = target * percent / 100;
        if self.options.task_bytes.is_some() && total <= tolerated { target } else { tolerated }
    }

    /// The size up to which a bucket of an even shuffle may seem large by chance, as far as a task can hold that. It
    /// matters only for a huge shuffle, whose tasks have one bucket each, and few samples.
    pub(crate) fn chance_bytes(&self, total: u64) -> u64 {
        let usual = self.task_bytes(total).max(total / u64::from(MAX_BUCKETS));
        let chance = usual + CHANCE_DEVIATIONS * usual.saturating_mul(self.sample_bytes(total)).isqrt();
        if total > chance { chance.min(self.most_held_bytes()) } else { 0 }
    }

    /// Sampling is a stage for certain. A recut is one only if there is skew, and of a few rows it costs no more.
    pub(crate) fn is_worth_sampling(&self, total: u64) -> bool {
        total > self.options.task_bytes.unwrap_or(USUAL_TASK_BYTES).min(self.most_task_bytes())
    }

    /// What each task should read of `total` bytes of files. A scan holds nothing, so memory is no limit. Tasks
    /// that share a `grain` of a file may each have to decode all of it, so only a large one is divided.
    pub(crate) fn scan_task_bytes(&self, total: u64, grain: u64) -> u64 {
        let most = good_task_bytes(total / SCAN_BYTES_PER_TASK_BYTE) * SCAN_BYTES_PER_TASK_BYTE;
        let most = most.min(MOST_SCAN_TASK_BYTES);
        self.options
            .task_bytes
            .unwrap_or_else(|| self.even_share(total, most).max(LEAST_TASK_BYTES).max(grain.min(most / 2)))
    }

    /// Divides `total` into whole rounds of tasks, none above `most`.
    fn even_share(&self, total: u64, most: u64) -> u64 {
        let slots = u64::from(self.slots.max(1));
        total.div_ceil(slots * total.div_ceil(slots * most).max(TASKS_PER_SLOT))
    }

    /// The `partitions` option, if it applies to a shuffle of `bytes` in a job that has moved `peak` at once, and
    /// asks for more tasks than there would be anyway.
    pub(crate) fn forced_buckets(&self, bytes: u64, peak: u64) -> Option<u32> {
        let is_more = |count: &u32| u64::from(*count) > bytes / self.task_bytes(bytes);
        self.options.partitions.filter(|count| bytes >= MIB && bytes >= peak / 4 && is_more(count))
    }

    /// How many buckets to write for such a shuffle.
    pub(crate) fn buckets(&self, bytes: u64, peak: u64) -> u32 {
        let wanted = bytes.saturating_mul(BUCKETS_PER_TASK).div_ceil(self.task_bytes(bytes));
        // More buckets make smaller blocks, so past half of the limit they are added only to give each task one.
        let wanted = wanted.min(u64::from(MAX_BUCKETS / 2)).max(wanted / BUCKETS_PER_TASK);
        self.forced_buckets(bytes, peak).unwrap_or(wanted.clamp(1, MAX_BUCKETS.into()) as u32)
    }

    /// Whether a shuffle's cost would be in its number of shares, and not in its bytes.
    /// A writer that fills its buffer several times leaves each reader a share each time.
    pub(crate) fn shares_are_tiny(&self, bytes: u64, writers: u64, readers: u32) -> bool {
        let writers = writers.max(bytes / self.run_bytes(readers));
        let shares = writers.saturating_mul(readers.into());
        let in_two_hops = (writers + 2 * u64::from(readers)) * u64::from(readers.isqrt());
        shares >= MANY_SHARES.max(2 * in_two_hops) && bytes / shares < TINY_SHARE_BYTES
    }

    /// The bytes between two samples: 256 samples a task size it within 6%. A huge shuffle makes do with fewer.
    pub(crate) fn sample_bytes(&self, total: u64) -> u64 {
        let task = self.task_bytes(total);
        (total / 1_000_000).clamp(task / 256, task / 32).max(1)
    }

    /// The same for a sampling stage. All workers wait while its samples are logged and sorted, and buckets are merged
    /// by their real sizes afterwards, so a large shuffle makes do with 64 for each task.
    pub(crate) fn sample_bytes_for_cuts(&self, total: u64) -> u64 {
        (total / 100_000).min(self.task_bytes(total) / 64).max(self.sample_bytes(total))
    }

    /// How much a writer buffers: little enough to stay in the processor's cache, unless that makes blocks tiny.
    pub(crate) fn run_bytes(&self, buckets: u32) -> u64 {
        (u64::from(buckets) * 32 * KIB).max(8 * MIB).min(self.slot_memory / 16).min(512 * MIB)
    }

    pub(crate) fn flush_bytes(&self) -> u64 {
        (self.slot_memory / 16).min(MOST_FLUSH_BYTES)
    }

    pub(crate) fn broadcast_limit(&self) -> u64 {
        self.options.broadcast_limit.unwrap_or(BROADCAST_LIMIT).min(self.most_task_bytes())
    }
}

/// How much of a query's result each of its last tasks may put in its report.
pub(crate) fn inline_bytes(tasks: u64) -> u64 {
    (INLINE_RESULT_BYTES / tasks).min(INLINE_PART_BYTES)
}

fn good_task_bytes(total: u64) -> u64 {
    (total.isqrt() * SHARE_BYTES.isqrt()).max(USUAL_TASK_BYTES)
}
