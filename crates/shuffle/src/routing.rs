//! Which bucket a row belongs in.
//!
//! Every row has a [`Point`]: the hash of its key, then its order columns. A bucket is a range of points. That one
//! idea covers hash shuffles (no order), global sorts (no key), and windows, where a [`Cut`] can fall inside a key.
//! A third coordinate, drawn from the row's position, lets a cut fall even among equal points.
//!
//! The hash is our own and must never change within a version: see the golden test.

use std::iter;
use std::ops::Range;

use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, cast, filter_record_batch};
use arrow::datatypes::{DataType, Float64Type};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::column::{Column, Values};

/// A bucket's number must fit 16 bits.
pub const MAX_BUCKETS: u32 = 1 << 16;
const NULL_HASH: u64 = 0x6E75_6C6C_6E75_6C6C;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

impl SortKey {
    pub fn ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: true }
    }

    pub fn options(&self) -> SortOptions {
        SortOptions { descending: self.descending, nulls_first: self.nulls_first }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub hash: u32,
    /// In Arrow's row encoding, which compares as bytes.
    pub order: Box<[u8]>,
}

impl Point {
    /// The hash and then the start of the order. Points whose prefixes differ compare as those do.
    pub fn prefix(&self) -> u128 {
        prefix(self.hash, &self.order)
    }
}

/// The start of a bucket.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cut {
    pub point: Point,
    /// The share of the rows at exactly this point that go before the cut, out of 2^32.
    pub tie: u32,
}

impl Cut {
    pub fn before_key(hash: u32) -> Self {
        Self { point: Point { hash, order: Box::default() }, tie: 0 }
    }

    pub fn is_inside_key(&self) -> bool {
        !self.point.order.is_empty() || self.tie > 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spread {
    /// This many equal ranges of hashes.
    Even(u32),
    /// One more bucket than cuts, which are in order.
    Cuts(Vec<Cut>),
}

/// What becomes of a row that has a NULL in its key. In most joins such a row matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NullKeys {
    /// NULL is a value like any other.
    Hashed,
    /// The row's hash is inverted, which keeps it away from the equal keys of a side that is `Hashed`.
    Inverted,
    Dropped,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Routing {
    pub keys: Vec<usize>,
    pub order: Vec<SortKey>,
    pub spread: Spread,
    pub null_keys: NullKeys,
}

impl Routing {
    pub fn new(keys: Vec<usize>, order: Vec<SortKey>, spread: Spread) -> Self {
        Self { keys, order, spread, null_keys: NullKeys::Hashed }
    }

    pub fn buckets(&self) -> u32 {
        match &self.spread {
            Spread::Even(buckets) => *buckets,
            Spread::Cuts(cuts) => cuts.len() as u32 + 1,
        }
    }

    /// Joins about every `count` buckets into one. Also returns, for each of our buckets, which of those may hold
    /// its rows. A tie stays whole, since a row's place in it is drawn anew each time that the row is routed.
    pub fn coarser(&self, count: u32) -> (Self, Vec<Range<u32>>) {
        let even = |bucket| Cut::before_key((u64::from(bucket) << 32).div_ceil(self.buckets().into()) as u32);
        let fine = match &self.spread {
            Spread::Even(buckets) => (1..*buckets).map(even).collect(),
            Spread::Cuts(cuts) => cuts.clone(),
        };
        let kept = fine.iter().skip(count as usize - 1).step_by(count as usize);
        let mut coarse: Vec<Cut> = kept.map(|cut| Cut { tie: 0, ..cut.clone() }).collect();
        coarse.dedup();

        let firsts = fine.iter().map(|start| coarse.partition_point(|cut| cut <= start));
        let lasts = fine.iter().map(|end| coarse.partition_point(|cut| cut < end));
        let overlaps = iter::once(0).chain(firsts).zip(lasts.chain([coarse.len()]));
        let overlaps = overlaps.map(|(first, last)| first as u32..first.max(last) as u32 + 1).collect();
        (Self { spread: Spread::Cuts(coarse), ..self.clone() }, overlaps)
    }

    pub(crate) fn points(&self, batch: &RecordBatch) -> Result<Vec<Point>, ArrowError> {
        let orders = self.orders(batch)?;
        let order = |row| orders.as_ref().map(|orders| orders.row(row).data().into()).unwrap_or_default();
        Ok(self.hashes(batch)?.enumerate().map(|(row, hash)| Point { hash, order: order(row) }).collect())
    }

    pub fn hashes(&self, batch: &RecordBatch) -> Result<impl Iterator<Item = u32> + use<>, ArrowError> {
        let mut hashes = vec![0; batch.num_rows()];
        for &key in &self.keys {
            let column = Column::new(&canonical(batch.column(key))?)?;
            match &column.values {
                Values::Int8(values) => absorb(&mut hashes, &column, |row| values[row] as u64),
                Values::Int16(values) => absorb(&mut hashes, &column, |row| values[row] as u64),
                Values::Int32(values) => absorb(&mut hashes, &column, |row| values[row] as u64),
                Values::Int64(values) => absorb(&mut hashes, &column, |row| values[row] as u64),
                Values::Int128(values) => {
                    absorb(&mut hashes, &column, |row| values[row] as u64 ^ mix((values[row] >> 64) as u64))
                }
                Values::Strings(values) => absorb(&mut hashes, &column, |row| XxHash3_64::oneshot(values.value(row))),
            }
        }
        if let Some(nulls) = self.key_nulls(batch, NullKeys::Inverted) {
            (!nulls.inner()).set_indices().for_each(|row| hashes[row] = !hashes[row]);
        }
        Ok(hashes.into_iter().map(|hash| (hash >> 32) as u32))
    }

    /// The batch without the rows that go to no bucket.
    pub(crate) fn kept_rows(&self, batch: RecordBatch) -> Result<RecordBatch, ArrowError> {
        match self.key_nulls(&batch, NullKeys::Dropped) {
            Some(nulls) => filter_record_batch(&batch, &BooleanArray::new(nulls.into_inner(), None)),
            None => Ok(batch),
        }
    }

    /// Which rows have a NULL in their key, if some do and they are to get this `treatment`.
    fn key_nulls(&self, batch: &RecordBatch, treatment: NullKeys) -> Option<NullBuffer> {
        let keys = self.keys.iter().filter(|_| self.null_keys == treatment);
        let nulls = keys.filter_map(|&key| batch.column(key).logical_nulls()).filter(|nulls| nulls.null_count() > 0);
        nulls.reduce(|all, next| NullBuffer::new(all.inner() & next.inner()))
    }

    fn orders(&self, batch: &RecordBatch) -> Result<Option<Rows>, ArrowError> {
        if self.order.is_empty() {
            return Ok(None);
        }
        encode_order(self.order.iter().map(|key| (batch.column(key.column), key.options()))).map(Some)
    }
}

/// Encodes rows so that they compare as bytes. This defines the order for both the routing and the sort.
///
/// `nulls_first` places only a column's own NULLs. One inside a struct or a list is larger than any value, as in
/// PostgreSQL and DuckDB. Arrow has a single option for both, so a nested column follows one that says if it is NULL.
pub fn encode_order<'a>(columns: impl IntoIterator<Item = (&'a ArrayRef, SortOptions)>) -> Result<Rows, ArrowError> {
    let (mut arrays, mut fields) = (Vec::<ArrayRef>::new(), Vec::new());
    for (array, mut options) in columns {
        if array.data_type().is_nested() {
            arrays.push(std::sync::Arc::new(arrow::compute::is_null(array)?));
            let nulls_in_place = SortOptions { descending: options.nulls_first, ..options };
            fields.push(SortField::new_with_options(DataType::Boolean, nulls_in_place));
            options.nulls_first = options.descending;
        }
        arrays.push(array.clone());
        fields.push(SortField::new_with_options(array.data_type().clone(), options));
    }
    RowConverter::new(fields)?.convert_columns(&arrays)
}

pub(crate) struct Router<'a> {
    pub routing: &'a Routing,
    /// Of the cuts.
    prefixes: Vec<u128>,
    /// The same as a full binary tree, with the children of node `n` at `2n` and `2n + 1`.
    tree: Vec<u128>,
}

impl<'a> Router<'a> {
    pub fn new(routing: &'a Routing) -> Self {
        let prefixes: Vec<u128> = match &routing.spread {
            Spread::Even(_) => Vec::new(),
            Spread::Cuts(cuts) => cuts.iter().map(|cut| prefix(cut.point.hash, &cut.point.order)).collect(),
        };
        let size = (prefixes.len() + 1).next_power_of_two();
        let mut tree = vec![u128::MAX; size];
        for (&prefix, place) in prefixes.iter().zip(size + 1..) {
            tree[place >> (place.trailing_zeros() + 1)] = prefix;
        }
        Self { routing, prefixes, tree }
    }

    /// Appends each row's bucket. `first_row` is a number for the first row that no other row of the stage has.
    pub fn route(&self, batch: &RecordBatch, first_row: u64, buckets: &mut Vec<u16>) -> Result<(), ArrowError> {
        match (&self.routing.spread, self.routing.buckets()) {
            (_, 1) => buckets.resize(buckets.len() + batch.num_rows(), 0),
            (Spread::Even(_), count) => buckets
                .extend(self.routing.hashes(batch)?.map(|hash| ((u64::from(hash) * u64::from(count)) >> 32) as u16)),
            (Spread::Cuts(cuts), _) => {
                let (hashes, orders) = (self.routing.hashes(batch)?, self.routing.orders(batch)?);
                let own: Vec<u128> = match &orders {
                    Some(orders) => hashes.zip(orders).map(|(hash, order)| prefix(hash, order.data())).collect(),
                    None => hashes.map(|hash| prefix(hash, &[])).collect(),
                };
                let before = self.cuts_before(&own);
                buckets.extend(own.iter().zip(before).enumerate().map(|(row, (own, before))| {
                    if self.prefixes.get(usize::from(before)) != Some(own) {
                        return before;
                    }
                    let order = orders.as_ref().map_or(&[][..], |orders| orders.row(row).data());
                    let (hash, tie) = ((own >> 96) as u32, (mix(first_row.wrapping_add(row as u64)) >> 32) as u32);
                    let is_passed = |cut: &Cut| {
                        // Not as slices: `memcmp` of empty ones, at no real address, takes some processors 100 ns.
                        let by_order = || cut.point.order.iter().cmp(order);
                        cut.point.hash.cmp(&hash).then_with(by_order).then(cut.tie.cmp(&tie)).is_le()
                    };
                    before + gallop(&cuts[usize::from(before)..], is_passed) as u16
                }));
            }
        }
        Ok(())
    }

    /// Walks down the tree for several rows at once, so that none waits for its last comparison. It may give a few
    /// results too many.
    fn cuts_before(&self, own: &[u128]) -> Vec<u16> {
        const LANES: usize = 4;
        let (levels, last) = (self.tree.len().ilog2(), self.tree.len() - 1);
        let search = |rows: &[u128; LANES]| {
            let mut nodes = [1; LANES];
            for _ in 0..levels {
                // The mask changes nothing, but spares a check of the bounds.
                nodes = std::array::from_fn(|lane| {
                    2 * nodes[lane] + usize::from(self.tree[nodes[lane] & last] < rows[lane])
                });
            }
            nodes.map(|leaf| (leaf & last) as u16)
        };
        let (groups, rest) = own.as_chunks();
        let padded = std::array::from_fn(|lane| rest.get(lane).copied().unwrap_or(0));
        groups.iter().chain([&padded]).map(search).collect::<Vec<_>>().into_flattened()
    }
}

/// `partition_point`, for a point that is likely to be near the start.
fn gallop<T>(items: &[T], is_passed: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while items.get(end - 1).is_some_and(&is_passed) {
        end *= 2;
    }
    end / 2 + items[end / 2..(end - 1).min(items.len())].partition_point(is_passed)
}

/// Gives floats that SQL holds equal the same bits: one zero, and one NaN.
fn canonical(array: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    use arrow::array::AsArray;
    if !array.data_type().is_floating() {
        return Ok(array.clone());
    }
    let floats = cast(array, &DataType::Float64)?;
    let floats = floats.as_primitive::<Float64Type>();
    Ok(std::sync::Arc::new(floats.unary::<_, Float64Type>(|x| if x.is_nan() { f64::NAN } else { x + 0.0 })))
}

fn absorb(hashes: &mut [u64], column: &Column, value: impl Fn(usize) -> u64) {
    let rows = hashes.iter_mut().enumerate();
    match &column.nulls {
        None => rows.for_each(|(row, hash)| *hash = mix(*hash ^ value(row))),
        Some(nulls) => {
            rows.for_each(|(row, hash)| *hash = mix(*hash ^ if nulls.is_valid(row) { value(row) } else { NULL_HASH }))
        }
    }
}

/// SplitMix64's step.
pub(crate) fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let value = (value ^ value >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ value >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ value >> 31
}

/// The first 16 bytes of a point, which settle nearly every comparison.
#[inline]
fn prefix(hash: u32, order: &[u8]) -> u128 {
    let big_endian = |bytes: &[u8], width: usize| {
        let bytes = &bytes[..bytes.len().min(width)];
        let value = bytes.iter().fold(0u64, |value, &byte| value << 8 | u64::from(byte));
        value.unbounded_shl(8 * (width - bytes.len()) as u32)
    };
    let (head, tail) = match order.split_first_chunk() {
        Some((head, tail)) => (u64::from_be_bytes(*head), big_endian(tail, 4)),
        None => (big_endian(order, 8), 0),
    };
    u128::from(hash) << 96 | u128::from(head) << 32 | u128::from(tail)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_searches_agree_with_counting() {
        for count in (0..70).chain([MAX_BUCKETS - 1]) {
            let cuts = (0..count).map(|cut| Cut::before_key(cut / 2 * 2 + 1)).collect();
            let routing = Routing::new(Vec::new(), Vec::new(), Spread::Cuts(cuts));
            let router = Router::new(&routing);
            let own: Vec<u128> = (0..count + 3).map(|hash| prefix(hash, &[])).chain([u128::MAX]).collect();
            for (own, found) in own.iter().zip(router.cuts_before(&own)) {
                assert_eq!(usize::from(found), router.prefixes.partition_point(|cut| cut < own));
                assert_eq!(usize::from(found), gallop(&router.prefixes, |cut| cut < own));
            }
        }
    }
}
