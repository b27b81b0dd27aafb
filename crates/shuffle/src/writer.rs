//! Writes a task's output, and gathers its statistics.
//!
//! The statistics are exact totals, and one sampled row for every so many bytes. They do not have the size of each
//! bucket, as Spark's do, because the coordinator would then hold producers times buckets numbers. A sample costs it a
//! fixed amount for each task that it goes on to plan, and says more: which keys are large, and where in their order
//! the bytes are.
//!
//! Invariant: the file and the statistics depend only on the batches, the routing and the seed.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use serde::{Deserialize, Serialize};

use crate::buffer::RunBuffer;
use crate::census::Counter;
use crate::column::Scratch;
use crate::lanes::{RowSizes, Rows};
use crate::output::{Index, Run};
use crate::reordering::Reordering;
use crate::routing::{Router, mix};
use crate::{Census, Counted, Point, Reader, Routing, block};

/// Encoded blocks go to the file while they are still in the processor's cache.
const WRITE_BYTES: usize = 256 << 10;
/// A sample keeps at most this much of its order, or it could be as large as its row. So rows that agree in this many
/// bytes are never cut apart.
pub const MAX_SAMPLED_ORDER_BYTES: usize = 16 << 10;
/// The most bytes of order that a task's samples may have on average, since the coordinator holds up to two million
/// samples of one shuffle.
const MEAN_ORDER_BYTES: usize = 256;
/// A task reports the value of one key for every so many samples. That is little, and yet each of the fifty largest
/// keys is likely to be named by some producer.
const SAMPLES_PER_NAME: usize = 8;
const MAX_NAME_CHARS: usize = 60;

/// One sampled row, which stands for `bytes` and `rows` of those around it.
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
    /// The size of the rows in memory, once they are decoded.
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
    /// The buffer is made when the first batch comes, since it needs the columns' types.
    buffer: Option<RunBuffer>,
    counter: Option<Counter>,
    written: u64,
    index: Index,
    statistics: OutputStatistics,
    /// For the hash of each sampled key, how often it was sampled, and its value as text.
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
            buffer: None,
            counter: None,
            written: 0,
            index: Index::default(),
            statistics: OutputStatistics::default(),
            sampled_keys: BTreeMap::new(),
        }
    }

    /// The rows are counted as each run is written.
    pub fn with_census(self, census: Census) -> Self {
        Self { counter: Some(Counter::new(census)), ..self }
    }

    /// What the census has found in the runs that were written since the last call.
    pub fn take_counted(&mut self) -> Vec<Counted> {
        self.counter.as_mut().map_or(Vec::new(), |counter| std::mem::take(&mut counter.counted))
    }

    pub fn write(&mut self, batch: RecordBatch) -> Result<(), ArrowError> {
        let batch = self.router.routing.kept_rows(batch)?;
        let first_row = self.first_row.wrapping_add(self.statistics.rows);
        let buckets = self.router.route(&batch, first_row)?;
        self.statistics.rows += batch.num_rows() as u64;
        let new_buffer = || RunBuffer::new(batch.schema(), self.router.routing.buckets(), self.run_bytes);
        let buffer = self.buffer.get_or_insert_with(new_buffer);
        buffer.push(&batch, &buckets)?;
        if buffer.is_full() {
            self.write_run()?;
        }
        Ok(())
    }

    /// Writes rows of any types to the bucket after the routing's last, as a run of their own. The statistics leave them out.
    pub fn write_beside(&mut self, batch: &RecordBatch) -> Result<(), ArrowError> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let bucket = u16::try_from(self.router.routing.buckets()).expect("the planner leaves a bucket free");
        let mut buffer = RunBuffer::new(batch.schema(), 1, crate::MAX_BLOCK_BYTES as u64);
        buffer.push(batch, &vec![0; batch.num_rows()])?;
        let (start, mut encoded, mut scratch, mut chain) = (self.written, Vec::new(), Scratch::default(), 0);
        buffer.drain(|_, rows| {
            for part in blocks_of(&rows, &rows.decoded_sizes()) {
                let hash = block::encode(bucket, &rows.part(part), &mut scratch, &mut encoded);
                self.index.blocks_hash = mix(self.index.blocks_hash ^ hash);
                chain = block::link(chain, hash as u32);
            }
            self.append(&mut encoded)
        })?;
        self.index.runs.push(Run::new(start, &[(bucket.into(), (self.written - start) as u32, chain)]));
        Ok(())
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

    /// Writes the rows that are buffered.
    pub fn write_run(&mut self) -> Result<(), ArrowError> {
        let Some(mut buffer) = self.buffer.take() else { return Ok(()) };
        let (run_start, mut bucket_ends, mut chain) = (self.written, Vec::new(), 0);
        let (mut encoded, mut scratch) = (Vec::new(), Scratch::default());
        let (first_sample, mut sampled_blocks) = (self.statistics.samples.len(), Vec::new());
        let mut reordering = self.router.routing.may_reorder.then(Reordering::default);
        buffer.drain(|bucket, rows| {
            let sizes = rows.decoded_sizes();
            for part in blocks_of(&rows, &sizes) {
                let own = rows.part(part.clone());
                let reordered;
                (reordered, scratch.rising) = reordering.as_mut().and_then(|it| it.of(&own)).unzip();
                let hash = block::encode(bucket, reordered.as_ref().unwrap_or(&own), &mut scratch, &mut encoded);
                self.index.blocks_hash = mix(self.index.blocks_hash ^ hash);
                chain = block::link(chain, hash as u32);
                if let Some(counter) = &mut self.counter {
                    counter.count(bucket, &own)?;
                }
                let sampled = self.sample(bucket, &sizes, part);
                if !sampled.is_empty() {
                    let picked = Rows { lanes: &rows.picked(&sampled), range: 0..sampled.len(), ..rows };
                    block::encode(bucket, &picked, &mut scratch, &mut sampled_blocks);
                }
                if encoded.len() >= WRITE_BYTES {
                    self.append(&mut encoded)?;
                }
            }
            let end = u32::try_from(self.written + encoded.len() as u64 - run_start);
            let end = end.map_err(|_| ArrowError::MemoryError("a batch of rows is over 4 GiB".into()))?;
            bucket_ends.pop_if(|(last, _, _)| *last == usize::from(bucket));
            bucket_ends.push((usize::from(bucket), end, chain));
            Ok::<_, ArrowError>(())
        })?;
        if let Some(counter) = &mut self.counter {
            counter.flush(&buffer.layout)?;
        }
        buffer.clear();
        self.append(&mut encoded)?;
        self.index.runs.extend((!bucket_ends.is_empty()).then(|| Run::new(run_start, &bucket_ends)));
        let schema = self.buffer.insert(buffer).layout.schema.clone();
        self.locate_samples(first_sample, sampled_blocks, schema)
    }

    /// Samples one row every `sample_bytes`. The rows come in the order of their buckets, so each bucket is sampled in
    /// proportion to its size.
    fn sample(&mut self, bucket: u16, sizes: &RowSizes, rows: Range<usize>) -> Vec<usize> {
        let (start, end) = (sizes.before(rows.start), sizes.before(rows.end));
        let (mut next, mut sampled) = (start + self.until_sample, Vec::new());
        while next < end {
            let row = sizes.row_at(next);
            let weight = (sizes.before(row + 1) - next).next_multiple_of(self.sample_bytes);
            let (bytes, row_bytes) = (weight as f32, (sizes.before(row + 1) - sizes.before(row)) as f32);
            self.statistics.samples.push(Sample { bucket, point: Point::default(), bytes, rows: bytes / row_bytes });
            sampled.push(row);
            next += weight;
        }
        self.until_sample = next - end;
        self.statistics.bytes += end - start;
        sampled
    }

    /// Gives the samples from `first` on their points, and counts their keys. `blocks` holds their rows.
    fn locate_samples(&mut self, first: usize, blocks: Vec<u8>, schema: SchemaRef) -> Result<(), ArrowError> {
        let (routing, mut samples) = (self.router.routing, self.statistics.samples[first..].iter_mut());
        let types: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
        let (staged, columns) = (Box::new(std::iter::once(Ok(blocks.into()))), Vec::from_iter(0..types.len()));
        let options = FormatOptions::new().with_null("NULL");
        for batch in Reader::new(staged, &types, &columns, schema, 0..u64::MAX) {
            let batch = batch?;
            let keys = routing.keys.iter().map(|&key| ArrayFormatter::try_new(batch.column(key), &options));
            let keys = keys.collect::<Result<Vec<_>, _>>()?;
            for (row, (mut point, sample)) in routing.points(&batch)?.into_iter().zip(&mut samples).enumerate() {
                if point.order.len() > MAX_SAMPLED_ORDER_BYTES {
                    point.order = point.order[..MAX_SAMPLED_ORDER_BYTES].into();
                }
                if !keys.is_empty() {
                    let values = || keys.iter().map(|key| key.value(row).to_string()).collect::<Vec<_>>().join(", ");
                    let name = || (0, values().chars().take(MAX_NAME_CHARS).collect());
                    self.sampled_keys.entry(point.hash).or_insert_with(name).0 += 1;
                }
                sample.point = point;
            }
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

/// Divides some rows of one bucket into blocks.
fn blocks_of<'a>(rows: &Rows, sizes: &'a RowSizes) -> impl Iterator<Item = Range<usize>> + use<'a> {
    let (count, mut start) = (rows.count(), 0);
    let limit = block::most_rows(rows.lanes.len());
    let most = if count <= limit { count } else { count.div_ceil(count.div_ceil(limit)) };
    std::iter::from_fn(move || {
        let end = (start < count).then(|| sizes.row_at(sizes.before(start) + crate::MAX_BLOCK_BYTES as u64))?;
        let end = end.clamp(start + 1, count.min(start + most));
        Some(std::mem::replace(&mut start, end)..end)
    })
}
