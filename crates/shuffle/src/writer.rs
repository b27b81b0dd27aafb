//! Writes a task's output, and gathers its statistics.
//!
//! Exact sizes would cost the coordinator maps x buckets. A sample costs it a fixed amount for each task that it
//! goes on to plan, and says more: which keys, which producers, and where in the order the bytes are.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use arrow::array::{Array, RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use serde::{Deserialize, Serialize};

use crate::column::{Column, Scratch, Values, has_fixed_size, typical_width};
use crate::grouping::{Group, RunBuffer};
use crate::output::{Index, Run};
use crate::routing::{Router, mix};
use crate::{Point, Routing, block};

/// Encoded blocks go to the file while they are still in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;
/// Or the samples of wide rows would be as large as they are. Rows that agree in this much are never cut apart.
pub const MAX_SAMPLED_ORDER_BYTES: usize = 16 << 10;
/// The coordinator holds and logs up to two million samples of one shuffle.
const MEAN_ORDER_BYTES: usize = 256;
/// Few names beside the samples, yet enough for each of fifty warm keys to be named by some producer.
const SAMPLES_PER_NAME: usize = 8;
const MAX_NAME_CHARS: usize = 60;

/// One row, standing for `bytes` and `rows` of those around it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub bucket: u16,
    pub point: Point,
    pub bytes: f32,
    pub rows: f32,
}

/// What is in an output.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OutputStatistics {
    pub rows: u64,
    /// In memory, once decoded.
    pub bytes: u64,
    pub samples: Vec<Sample>,
    /// The commonest keys among the samples, by hash, for messages.
    pub key_names: Vec<(u32, String)>,
}

impl OutputStatistics {
    /// Keeps the samples' order keys to [`MEAN_ORDER_BYTES`] for each `stride` of the rows, however long the keys are.
    pub fn shrink_samples(&mut self, stride: u64) {
        let order_bytes = |samples: &[Sample]| samples.iter().map(|it| it.point.order.len() as u64).sum::<u64>();
        let budget = (self.bytes.div_ceil(stride.max(1)) + 1) * MEAN_ORDER_BYTES as u64;
        if order_bytes(&self.samples) <= budget {
            return;
        }
        // A cut needs only enough of a key to tell it from its neighbours. One that repeats stays whole, so that a cut
        // can fall among its rows.
        self.samples.sort_by(|a, b| (a.bucket, &a.point).cmp(&(b.bucket, &b.point)));
        let shared = |pair: &[Sample]| {
            let (a, b) = (&pair[0].point, &pair[1].point);
            a.order.iter().zip(&b.order).take_while(|(x, y)| a.hash == b.hash && x == y).count()
        };
        let shared: Vec<usize> = [0].into_iter().chain(self.samples.windows(2).map(shared)).chain([0]).collect();
        for (sample, shared) in self.samples.iter_mut().zip(shared.windows(2)) {
            let kept = shared[0].max(shared[1]) + MEAN_ORDER_BYTES / 2;
            sample.point.order = sample.point.order.iter().copied().take(kept).collect();
        }
        // If the keys have long beginnings in common, fewer samples must each stand for more rows.
        let step = order_bytes(&self.samples).div_ceil(budget) as usize;
        let first = self.samples[0].point.order.iter().fold(self.bytes, |seed, &byte| mix(seed ^ u64::from(byte)));
        let offset = first as usize % step;
        let weighted = |it: Sample| Sample { bytes: it.bytes * step as f32, rows: it.rows * step as f32, ..it };
        self.samples = std::mem::take(&mut self.samples).into_iter().skip(offset).step_by(step).map(weighted).collect();
    }
}

pub struct Writer<'a, W> {
    file: W,
    router: Router<'a>,
    run_bytes: u64,
    /// The stride of the sample, and how many bytes are left before the next one.
    sample_bytes: u64,
    until_sample: u64,
    first_row: u64,
    buffer: RunBuffer,
    buffered_bytes: u64,
    written: u64,
    index: Index,
    statistics: OutputStatistics,
    /// By hash: how often each was sampled, and its name.
    sampled_keys: BTreeMap<u32, (u32, String)>,
}

impl<'a, W: Write> Writer<'a, W> {
    /// Buffers `run_bytes` at a time, and samples one row every `sample_bytes`. Each task has its own `seed`.
    pub fn new(file: W, routing: &'a Routing, run_bytes: u64, sample_bytes: u64, seed: u64) -> Self {
        let sample_bytes = sample_bytes.max(1);
        Self {
            file,
            router: Router::new(routing),
            run_bytes,
            sample_bytes,
            until_sample: mix(seed) % sample_bytes,
            first_row: mix(!seed),
            buffer: RunBuffer::new(routing.buckets(), run_bytes),
            buffered_bytes: 0,
            written: 0,
            index: Index::default(),
            statistics: OutputStatistics::default(),
            sampled_keys: BTreeMap::new(),
        }
    }

    pub fn write(&mut self, batch: RecordBatch) -> Result<(), ArrowError> {
        let batch = self.router.routing.kept_rows(batch)?;
        let first_row = self.first_row.wrapping_add(self.statistics.rows);
        self.router.route(&batch, first_row, &mut self.buffer.buckets)?;
        self.statistics.rows += batch.num_rows() as u64;
        // Grouping takes some memory for each row, even for a row with no columns.
        let mut bytes = batch.num_rows() as u64 * 8;
        for column in batch.columns() {
            bytes += column.to_data().get_slice_memory_size()? as u64;
        }
        self.buffer.push(batch, bytes)?;
        self.buffered_bytes += bytes;
        if self.buffered_bytes >= self.run_bytes { self.write_run() } else { Ok(()) }
    }

    /// Returns the statistics, the digest and the size of the file.
    pub fn finish(mut self) -> Result<(OutputStatistics, u64, u64), ArrowError> {
        self.write_run()?;
        let mut commonest: Vec<_> = self.sampled_keys.into_iter().collect();
        commonest.sort_by_key(|&(_, (count, _))| std::cmp::Reverse(count));
        let named = (self.statistics.samples.len() / SAMPLES_PER_NAME).clamp(4, 64);
        self.statistics.key_names = commonest.into_iter().take(named).map(|(hash, (_, name))| (hash, name)).collect();
        let (digest, index_bytes) = self.index.append_to(&mut self.file)?;
        Ok((self.statistics, digest, self.written + index_bytes))
    }

    fn write_run(&mut self) -> Result<(), ArrowError> {
        self.buffered_bytes = 0;
        let (run_start, mut bucket_ends) = (self.written, Vec::new());
        let (mut encoded, mut scratch) = (Vec::new(), Scratch::default());
        for group in self.buffer.drain()? {
            let group = group?;
            let columns = group.rows.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>()?;
            let (sizes, mut start) = (RowSizes::new(&group.rows, &columns), 0);
            for (end, bucket) in group.ends.iter().map(|&end| end as usize).zip(group.first_bucket..) {
                if start == end {
                    continue;
                }
                while start < end {
                    let block_end = sizes.block_end(start..end.min(start + block::MAX_ROWS));
                    let hash = block::encode(bucket as u32, &columns, start..block_end, &mut scratch, &mut encoded);
                    self.index.blocks_hash = mix(self.index.blocks_hash ^ hash);
                    start = block_end;
                    if encoded.len() >= WRITE_BYTES {
                        self.append(&mut encoded)?;
                    }
                }
                let end = u32::try_from(self.written + encoded.len() as u64 - run_start);
                let end = end.map_err(|_| ArrowError::MemoryError("a batch of rows is over 4 GiB".into()))?;
                bucket_ends.push((bucket, end));
            }
            self.sample(&group, &sizes)?;
        }
        self.append(&mut encoded)?;
        self.index.runs.extend((!bucket_ends.is_empty()).then(|| Run::new(run_start, &bucket_ends)));
        Ok(())
    }

    /// Picks the rows that fall on the stride. They are in bucket order, so each bucket gets its due.
    fn sample(&mut self, group: &Group, sizes: &RowSizes) -> Result<(), ArrowError> {
        let batch = &group.rows;
        let (total, mut sampled) = (sizes.before(batch.num_rows()), Vec::new());
        while self.until_sample < total {
            let row = sizes.row_at(self.until_sample);
            let weight = (sizes.before(row + 1) - self.until_sample).next_multiple_of(self.sample_bytes);
            sampled.push((row, weight as f32));
            self.until_sample += weight;
        }
        self.until_sample -= total;
        self.statistics.bytes += total;

        let routing = self.router.routing;
        let picked = take_rows(batch, sampled.iter().map(|&(row, _)| row as u32).collect())?;
        let options = FormatOptions::new().with_null("NULL");
        let keys = routing.keys.iter().map(|&key| ArrayFormatter::try_new(picked.column(key), &options));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        for (index, ((row, bytes), mut point)) in sampled.into_iter().zip(routing.points(&picked)?).enumerate() {
            if point.order.len() > MAX_SAMPLED_ORDER_BYTES {
                point.order = point.order[..MAX_SAMPLED_ORDER_BYTES].into();
            }
            if !keys.is_empty() {
                let values = || keys.iter().map(|key| key.value(index).to_string()).collect::<Vec<_>>().join(", ");
                let name = || (0, values().chars().take(MAX_NAME_CHARS).collect());
                self.sampled_keys.entry(point.hash).or_insert_with(name).0 += 1;
            }
            let bucket = (group.first_bucket + group.ends.partition_point(|&end| end as usize <= row)) as u16;
            let rows = bytes / (sizes.before(row + 1) - sizes.before(row)) as f32;
            self.statistics.samples.push(Sample { bucket, point, bytes, rows });
        }
        Ok(())
    }

    fn append(&mut self, encoded: &mut Vec<u8>) -> std::io::Result<()> {
        self.file.write_all(encoded)?;
        self.written += encoded.len() as u64;
        encoded.clear();
        Ok(())
    }
}

fn take_rows(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch, ArrowError> {
    match batch.num_columns() {
        0 => Ok(batch.slice(0, rows.len())),
        _ => take_record_batch(batch, &UInt32Array::from(rows)),
    }
}

/// The bytes that rows take in memory.
struct RowSizes {
    fixed: u64,
    /// The bytes before each row, and then the total. Empty if no column is of strings.
    offsets: Vec<u64>,
}

impl RowSizes {
    fn new(batch: &RecordBatch, columns: &[Column]) -> Self {
        let (mut fixed, mut offsets) = (0, Vec::new());
        for (array, column) in batch.columns().iter().zip(columns) {
            let Values::Strings(strings) = &column.values else {
                fixed += typical_width(array.data_type());
                continue;
            };
            fixed += size_of::<i32>() as u64;
            if has_fixed_size(array.data_type()) {
                fixed += (array.to_data().get_slice_memory_size().unwrap_or(0) / array.len()) as u64;
            }
            offsets.resize(batch.num_rows() + 1, 0u64);
            let own = strings.offsets();
            offsets.iter_mut().zip(own.iter()).for_each(|(total, offset)| *total += (offset - own[0]) as u64);
        }
        offsets.iter_mut().zip(0..).for_each(|(total, row)| *total += row * fixed);
        Self { fixed: fixed.max(1), offsets }
    }

    fn before(&self, row: usize) -> u64 {
        self.offsets.get(row).copied().unwrap_or(row as u64 * self.fixed)
    }

    fn row_at(&self, byte: u64) -> usize {
        match self.offsets.is_empty() {
            true => (byte / self.fixed) as usize,
            false => self.offsets.partition_point(|&offset| offset <= byte) - 1,
        }
    }

    /// Where a block of some of `rows` must end to keep to its size. It has at least one.
    fn block_end(&self, rows: Range<usize>) -> usize {
        let limit = self.before(rows.start) + block::MAX_BYTES as u64;
        if self.before(rows.end) <= limit { rows.end } else { self.row_at(limit).max(rows.start + 1) }
    }
}
