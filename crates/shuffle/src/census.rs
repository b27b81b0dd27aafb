//! Counts the rows of each bucket that are alike in some columns, as a run is written.
//!
//! By then a bucket's rows lie side by side in the cache, and a bucket that holds a part of one key has nothing else. So one look
//! at each lane nearly always shows that one row can stand for them all. As the rows came, each would miss the cache.
//!
//! Invariant: each row of a counted bucket is in the weight of one row that is alike. Rows that are alike may still be apart.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Field as ArrowField, Schema};
use arrow::error::ArrowError;

use crate::column::{self, ColumnDecoder, Scratch};
use crate::integers::Cursor;
use crate::lanes::{Field, Lane, Layout, Rows};
use crate::stored::stored_type;
use crate::{block, with_widest_vectors};

/// A row is compared with so many of those that were last chosen.
const RECENT_ROWS: usize = 4;

/// What tells rows apart.
pub struct Census {
    /// The columns whose values do in every bucket, and those of which it matters only whether they are NULL.
    pub keys: Vec<usize>,
    pub nullable: Vec<usize>,
    /// The columns whose values do in the buckets that are counted [`Detail::ByOrder`].
    pub order: Vec<usize>,
    pub buckets: Vec<Detail>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Detail {
    Ignored,
    ByKey,
    ByOrder,
}

/// Rows that each stand for `weights` rows of their bucket. The columns that the census does not name are of the type NULL.
pub struct Counted {
    pub rows: RecordBatch,
    pub buckets: Vec<u32>,
    pub weights: Vec<u32>,
}

pub(crate) struct Counter {
    census: Census,
    /// The rows that have been chosen and not yet made a batch.
    lanes: Vec<Lane>,
    buckets: Vec<u32>,
    weights: Vec<u32>,
    pub counted: Vec<Counted>,
}

impl Counter {
    pub fn new(census: Census) -> Self {
        Self { census, lanes: Vec::new(), buckets: Vec::new(), weights: Vec::new(), counted: Vec::new() }
    }

    /// The rows must be no more than a block's.
    pub fn count(&mut self, bucket: u16, rows: &Rows) -> Result<(), ArrowError> {
        let Census { keys, nullable, order, buckets } = &self.census;
        let order = match buckets[usize::from(bucket)] {
            Detail::Ignored => return Ok(()),
            Detail::ByKey => &[][..],
            Detail::ByOrder => order,
        };
        // In Arrow's row encoding, which lists and the like are stored in, a NULL has no flag and is one more value.
        let nullable = nullable.iter().map(|&at| (at, stored_type(rows.layout.schema.field(at).data_type()).is_none()));
        let columns = keys.iter().chain(order).map(|&at| (at, true)).chain(nullable);
        let fields = columns.map(|(at, by_value)| (&rows.layout.fields[at], by_value));
        let varying: Vec<_> = fields.filter(|&(field, by_value)| !is_constant(rows, field, by_value)).collect();

        let mut chosen = vec![(0, if varying.is_empty() { rows.count() as u32 } else { 1 })];
        for row in chosen[0].1 as usize..rows.count() {
            let is_alike = |other: usize| {
                varying.iter().all(|&(field, by_value)| match [row, other].map(|row| rows.is_null(field, row)) {
                    [false, false] => !by_value || rows.have_equal_values(field, [row, other]),
                    [first, second] => first == second,
                })
            };
            match chosen.iter_mut().rev().take(RECENT_ROWS).find(|(other, _)| is_alike(*other)) {
                Some((_, weight)) => *weight += 1,
                None => chosen.push((row, 1)),
            }
        }
        if self.weights.len() + chosen.len() > block::most_rows(rows.lanes.len()) {
            self.flush(rows.layout)?;
        }
        self.lanes.resize_with(rows.lanes.len(), Lane::new);
        for (at, lane) in self.lanes.iter_mut().enumerate() {
            lane.extend(chosen.iter().map(|&(row, _)| rows.lane(at)[row]));
        }
        self.buckets.extend(chosen.iter().map(|_| u32::from(bucket)));
        self.weights.extend(chosen.iter().map(|&(_, weight)| weight));
        Ok(())
    }

    /// Makes a batch of the chosen rows. It must be called before their run's long strings are dropped.
    pub fn flush(&mut self, layout: &Layout) -> Result<(), ArrowError> {
        if self.weights.is_empty() {
            return Ok(());
        }
        let (Census { keys, nullable, order, .. }, count) = (&self.census, self.weights.len());
        let (rows, mut scratch) = (Rows { layout, lanes: &self.lanes, range: 0..count }, Scratch::default());
        rows.find_nulls(&mut scratch.with_nulls);
        let column = |(at, field): (usize, &Field)| {
            if ![keys, nullable, order].iter().any(|named| named.contains(&at)) {
                return Ok(Arc::new(NullArray::new(count)) as ArrayRef);
            }
            let (mut encoded, mut decoder) =
                (Vec::new(), ColumnDecoder::new(layout.schema.field(at).data_type(), true));
            column::encode(field, &rows, &mut scratch, &mut encoded);
            decoder.decode(count, &mut Cursor(&encoded))?;
            decoder.finish()
        };
        let columns = layout.fields.iter().enumerate().map(column).collect::<Result<Vec<_>, _>>()?;
        let fields = Vec::from_iter(columns.iter().map(|it| ArrowField::new("", it.data_type().clone(), true)));
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        self.counted.push(Counted {
            rows: RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options)?,
            buckets: std::mem::take(&mut self.buckets),
            weights: std::mem::take(&mut self.weights),
        });
        self.lanes.clear();
        Ok(())
    }
}

/// Whether it is plain that the field tells none of the rows apart.
fn is_constant(rows: &Rows, field: &Field, by_value: bool) -> bool {
    let agree = |lane: usize, bits: i64| {
        let values = rows.lane(lane);
        with_widest_vectors(
            #[inline(always)]
            || values.iter().fold(0, |changed, value| changed | (value ^ values[0])) & bits == 0,
        )
    };
    field.null_flag.is_none_or(|(lane, bit)| agree(lane, bit))
        && (!by_value || rows.is_null(field, 0) || field.lanes().all(|lane| agree(lane, -1)))
}
