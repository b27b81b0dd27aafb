//! Puts buffered rows in bucket order, by a counting sort.
//!
//! Numbers are scattered and not gathered: that reads each batch once from end to end, and writes to only as many
//! cache lines at a time as there are buckets. When that is too many for the cache, rows are sorted twice: each chunk
//! by *group* of neighbouring buckets as it arrives, and each group by bucket when it is written. Both fit the cache.
//!
//! Invariant: the rows of a bucket stay in the order in which they came.

use std::cell::LazyCell;
use std::mem::take as take_out;

use arrow::array::{
    Array, ArrayData, ArrayRef, BooleanBufferBuilder, RecordBatch, RecordBatchOptions, UInt32Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;

/// The bytes of a chunk, and of a group if buckets are even. It is one column of these that must fit the cache.
const CHUNK_BYTES: u64 = 2 << 20;
/// Up to this many buckets, one sort is faster than two.
const FEW_BUCKETS: u32 = 1024;

/// The rows of one run.
pub struct RunBuffer {
    /// A group has this many buckets, which is a power of two.
    group_buckets: u32,
    groups: u32,
    chunks: Vec<Chunk>,
    /// The rows that are in no chunk yet, the bucket of each, and their size.
    latest: Vec<RecordBatch>,
    pub buckets: Vec<u16>,
    latest_bytes: u64,
}

/// Rows in order of their group, the bucket of each, and where each group ends.
struct Chunk {
    rows: RecordBatch,
    buckets: Vec<u16>,
    ends: Vec<u32>,
}

/// Rows in order of their bucket, and where each bucket ends, from `first_bucket` on.
pub struct Group {
    pub rows: RecordBatch,
    pub first_bucket: usize,
    pub ends: Vec<u32>,
}

impl RunBuffer {
    pub fn new(buckets: u32, run_bytes: u64) -> Self {
        let groups = if buckets <= FEW_BUCKETS { 1 } else { (run_bytes / CHUNK_BYTES).clamp(1, FEW_BUCKETS.into()) };
        let group_buckets = buckets.div_ceil(groups as u32).next_power_of_two();
        let groups = buckets.div_ceil(group_buckets);
        Self { group_buckets, groups, chunks: Vec::new(), latest: Vec::new(), buckets: Vec::new(), latest_bytes: 0 }
    }

    /// The bucket of each row must have been added to `buckets`.
    pub fn push(&mut self, rows: RecordBatch, bytes: u64) -> Result<(), ArrowError> {
        self.latest.push(rows);
        self.latest_bytes += bytes;
        if self.groups > 1 && self.latest_bytes >= CHUNK_BYTES { self.close_chunk() } else { Ok(()) }
    }

    fn close_chunk(&mut self) -> Result<(), ArrowError> {
        let shift = self.group_buckets.ilog2();
        let (places, ends) = counting_sort(&self.buckets, self.groups, |bucket| bucket >> shift);
        let mut buckets = vec![0; places.len()];
        self.buckets.drain(..).zip(&places).for_each(|(bucket, &place)| buckets[place as usize] = bucket);
        self.chunks.push(Chunk { rows: rearranged(take_out(&mut self.latest), &places)?, buckets, ends });
        self.latest_bytes = 0;
        Ok(())
    }

    /// Empties the buffer. Gives the groups that have rows, in order.
    pub fn drain(&mut self) -> Result<impl Iterator<Item = Result<Group, ArrowError>> + use<>, ArrowError> {
        if self.groups > 1 && !self.buckets.is_empty() {
            self.close_chunk()?;
        }
        let (chunks, group_buckets) = (take_out(&mut self.chunks), self.group_buckets);
        let mut latest = (take_out(&mut self.latest), take_out(&mut self.buckets));
        Ok((0..self.groups as usize).filter_map(move |group| {
            let (mut parts, mut buckets) = take_out(&mut latest);
            for chunk in &chunks {
                let start = group.checked_sub(1).map_or(0, |previous| chunk.ends[previous] as usize);
                let own = &chunk.buckets[start..chunk.ends[group] as usize];
                parts.extend((!own.is_empty()).then(|| chunk.rows.slice(start, own.len())));
                buckets.extend_from_slice(own);
            }
            let (places, ends) = counting_sort(&buckets, group_buckets, |bucket| bucket & (group_buckets as usize - 1));
            let first_bucket = group * group_buckets as usize;
            (!places.is_empty()).then(|| Ok(Group { rows: rearranged(parts, &places)?, first_bucket, ends }))
        }))
    }
}

/// Returns each row's place, and where each of the `count` values of `key` ends.
fn counting_sort(buckets: &[u16], count: u32, key: impl Fn(usize) -> usize) -> (Vec<u32>, Vec<u32>) {
    let mut next = vec![0u32; count as usize];
    buckets.iter().for_each(|&bucket| next[key(bucket.into())] += 1);
    next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    let take_place = |&bucket: &u16| {
        let place = &mut next[key(bucket.into())];
        std::mem::replace(place, *place + 1)
    };
    (buckets.iter().map(take_place).collect(), next)
}

/// Moves each row to its place. There must be at least one batch.
fn rearranged(batches: Vec<RecordBatch>, places: &[u32]) -> Result<RecordBatch, ArrowError> {
    let sources = LazyCell::new(|| {
        let mut sources = vec![0; places.len()];
        places.iter().zip(0..).for_each(|(&place, row)| sources[place as usize] = row);
        UInt32Array::from(sources)
    });

    let schema = batches[0].schema();
    let mut columns = vec![Vec::new(); schema.fields().len()];
    for batch in batches {
        columns.iter_mut().zip(batch.columns()).for_each(|(parts, part)| parts.push(part.clone()));
    }
    // Each column's parts are freed as soon as it is done.
    let grouped = |parts: Vec<ArrayRef>| match parts[0].data_type() {
        DataType::Decimal128(..) => scatter::<i128>(&parts, places),
        other if other.primitive_width() == Some(4) => scatter::<i32>(&parts, places),
        other if other.primitive_width() == Some(8) && !matches!(other, DataType::Interval(_)) => {
            scatter::<i64>(&parts, places)
        }
        _ => take(&concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?, &*sources, None),
    };
    let columns = columns.into_iter().map(grouped).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
    RecordBatch::try_new_with_options(schema, columns, &options)
}

fn scatter<T: ArrowNativeType>(parts: &[ArrayRef], places: &[u32]) -> Result<ArrayRef, ArrowError> {
    let mut values = vec![T::default(); places.len()];
    let mut valid = BooleanBufferBuilder::new(places.len());
    valid.append_n(places.len(), true);
    let mut rest = places;
    for part in parts {
        let (data, places) = (part.to_data(), rest.split_off(..part.len()).expect("each row has a place"));
        data.buffer::<T>(0).iter().zip(places).for_each(|(&value, &place)| values[place as usize] = value);
        if let Some(nulls) = data.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| valid.set_bit(places[row] as usize, false));
        }
    }
    let data = ArrayData::builder(parts[0].data_type().clone()).len(places.len()).add_buffer(Buffer::from_vec(values));
    data.nulls(Some(NullBuffer::new(valid.finish()))).build().map(make_array)
}
