//! Writes a task's output, and takes its census.
//!
//! Exact sizes would cost the coordinator maps x buckets. A sample costs it a fixed amount for each task that it
//! goes on to plan, and says more: which keys, which producers, and where in the order the bytes are.

use std::collections::BTreeMap;
use std::io::Write;

use arrow::array::{Array, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use serde::{Deserialize, Serialize};

use crate::column::{Column, Scratch, Values, typical_width};
use crate::output::{Index, Run};
use crate::routing::mix;
use crate::{Point, Routing, block};

const MAX_BLOCK_BYTES: u64 = 1 << 20;
/// Encoded blocks go to the file while they are still in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;
const NAMED_KEYS: usize = 4;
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
pub struct Census {
    pub rows: u64,
    /// In memory, once decoded.
    pub bytes: u64,
    pub samples: Vec<Sample>,
    /// The commonest keys among the samples, by hash, for messages.
    pub key_names: Vec<(u32, String)>,
}

pub struct Writer<'a, W> {
    file: W,
    routing: &'a Routing,
    run_bytes: u64,
    /// The stride of the sample, and how many bytes are left before the next one.
    sample_bytes: u64,
    until_sample: u64,
    first_row: u64,
    buffered: Vec<RecordBatch>,
    buffered_bytes: u64,
    written: u64,
    index: Index,
    census: Census,
    sampled_keys: Vec<RecordBatch>,
}

impl<'a, W: Write> Writer<'a, W> {
    /// Buffers `run_bytes` at a time, and samples one row every `sample_bytes`. Each task has its own `seed`.
    pub fn new(file: W, routing: &'a Routing, run_bytes: u64, sample_bytes: u64, seed: u64) -> Self {
        let sample_bytes = sample_bytes.max(1);
        Self {
            file,
            routing,
            run_bytes,
            sample_bytes,
            until_sample: mix(seed) % sample_bytes,
            first_row: mix(!seed),
            buffered: Vec::new(),
            buffered_bytes: 0,
            written: 0,
            index: Index::default(),
            census: Census::default(),
            sampled_keys: Vec::new(),
        }
    }

    pub fn write(&mut self, batch: RecordBatch) -> Result<(), ArrowError> {
        // Routing takes some memory for each row, even for a row with no columns.
        self.buffered_bytes += batch.num_rows() as u64 * 8;
        for column in batch.columns() {
            self.buffered_bytes += column.to_data().get_slice_memory_size()? as u64;
        }
        self.buffered.push(batch);
        if self.buffered_bytes >= self.run_bytes { self.write_run() } else { Ok(()) }
    }

    /// Returns the census, the digest and the size of the file.
    pub fn finish(mut self) -> Result<(Census, u64, u64), ArrowError> {
        self.write_run()?;
        self.name_keys()?;
        let (digest, index_bytes) = self.index.append_to(&mut self.file)?;
        Ok((self.census, digest, self.written + index_bytes))
    }

    fn write_run(&mut self) -> Result<(), ArrowError> {
        let Some(first) = self.buffered.first() else { return Ok(()) };
        let batch = concat_batches(&first.schema(), &self.buffered)?;
        self.buffered.clear();
        self.buffered_bytes = 0;

        let buckets = self.routing.route(&batch, self.first_row.wrapping_add(self.census.rows))?;
        let (rows, ends) = group_by_bucket(&buckets, self.routing.buckets());
        let columns = batch.columns().iter().map(Column::new).collect::<Result<Vec<_>, _>>()?;
        let widths = RowWidths::new(&batch, &columns);

        let mut run = Run { start: self.written, ..Run::default() };
        let (mut encoded, mut scratch, mut sampled) = (Vec::new(), Scratch::default(), Vec::new());
        let mut start = 0;
        for (bucket, &end) in ends.iter().enumerate() {
            let mut rest = &rows[std::mem::replace(&mut start, end as usize)..end as usize];
            if rest.is_empty() {
                continue;
            }
            while !rest.is_empty() {
                let count = self.measure_block(rest, &widths, &mut sampled);
                let hash = block::encode(&columns, &rest[..count], &mut scratch, &mut encoded);
                self.index.blocks_hash = mix(self.index.blocks_hash ^ hash);
                rest = &rest[count..];
                if encoded.len() >= WRITE_BYTES {
                    self.append(&mut encoded)?;
                }
            }
            let end = u32::try_from(self.written + encoded.len() as u64 - run.start);
            run.ends.push(end.map_err(|_| ArrowError::MemoryError("a batch of rows is over 4 GiB".into()))?);
            run.buckets.push(bucket as u16);
        }
        self.append(&mut encoded)?;
        self.index.runs.push(run);
        self.census.rows += batch.num_rows() as u64;

        let picked = take_rows(&batch, sampled.iter().map(|&(row, _)| row).collect())?;
        for ((row, bytes), point) in sampled.into_iter().zip(self.routing.points(&picked)?) {
            let (bucket, bytes) = (buckets[row as usize], bytes as f32);
            self.census.samples.push(Sample { bucket, point, bytes, rows: bytes / widths.of(row) as f32 });
        }
        self.sampled_keys.push(picked.project(&self.routing.keys)?);
        Ok(())
    }

    /// Says how many of `rows` go in the next block, and notes those that fall on the sample's stride.
    fn measure_block(&mut self, rows: &[u32], widths: &RowWidths, sampled: &mut Vec<(u32, u64)>) -> usize {
        let (mut count, mut bytes, mut next_sample) = (0, 0, self.until_sample);
        for &row in rows.iter().take(block::MAX_ROWS) {
            count += 1;
            bytes += widths.of(row);
            if bytes > next_sample {
                let weight = (bytes - next_sample).next_multiple_of(self.sample_bytes);
                sampled.push((row, weight));
                next_sample += weight;
            }
            if bytes >= MAX_BLOCK_BYTES {
                break;
            }
        }
        self.until_sample = next_sample - bytes;
        self.census.bytes += bytes;
        count
    }

    fn append(&mut self, encoded: &mut Vec<u8>) -> std::io::Result<()> {
        self.file.write_all(encoded)?;
        self.written += encoded.len() as u64;
        encoded.clear();
        Ok(())
    }

    fn name_keys(&mut self) -> Result<(), ArrowError> {
        let Some(first) = self.sampled_keys.first().filter(|keys| keys.num_columns() > 0) else { return Ok(()) };
        let keys = concat_batches(&first.schema(), &self.sampled_keys)?;
        let mut counts = BTreeMap::new();
        for (row, sample) in self.census.samples.iter().enumerate() {
            counts.entry(sample.point.hash).or_insert((0u32, row)).0 += 1;
        }
        let mut commonest: Vec<_> = counts.into_iter().collect();
        commonest.sort_by_key(|&(_, (count, _))| std::cmp::Reverse(count));

        let options = FormatOptions::new().with_null("NULL");
        let formatters = keys.columns().iter().map(|column| ArrayFormatter::try_new(column, &options));
        let formatters = formatters.collect::<Result<Vec<_>, _>>()?;
        for &(hash, (_, row)) in commonest.iter().take(NAMED_KEYS) {
            let values: Vec<String> = formatters.iter().map(|column| column.value(row).to_string()).collect();
            self.census.key_names.push((hash, values.join(", ").chars().take(MAX_NAME_CHARS).collect()));
        }
        Ok(())
    }
}

fn take_rows(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch, ArrowError> {
    match batch.num_columns() {
        0 => Ok(batch.slice(0, rows.len())),
        _ => take_record_batch(batch, &UInt32Array::from(rows)),
    }
}

/// A counting sort: the rows in bucket order, and where each bucket ends among them.
fn group_by_bucket(buckets: &[u16], count: u32) -> (Vec<u32>, Vec<u32>) {
    let mut next = vec![0u32; count as usize];
    buckets.iter().for_each(|&bucket| next[bucket as usize] += 1);
    next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    let mut rows = vec![0; buckets.len()];
    for (row, &bucket) in buckets.iter().enumerate() {
        let place = &mut next[bucket as usize];
        rows[*place as usize] = row as u32;
        *place += 1;
    }
    (rows, next)
}

/// The bytes that each row takes in memory.
struct RowWidths {
    fixed: u64,
    /// Empty if no column is of strings.
    text: Vec<u32>,
}

impl RowWidths {
    fn new(batch: &RecordBatch, columns: &[Column]) -> Self {
        let (mut fixed, mut text) = (0, Vec::new());
        for (array, column) in batch.columns().iter().zip(columns) {
            let Values::Strings(strings) = &column.values else {
                fixed += typical_width(array.data_type());
                continue;
            };
            fixed += size_of::<i32>() as u64;
            text.resize(batch.num_rows(), 0u32);
            for (bytes, length) in text.iter_mut().zip(strings.offsets().lengths()) {
                *bytes = bytes.saturating_add(length as u32);
            }
        }
        Self { fixed: fixed.max(1), text }
    }

    fn of(&self, row: u32) -> u64 {
        self.fixed + self.text.get(row as usize).map_or(0, |&bytes| u64::from(bytes))
    }
}
