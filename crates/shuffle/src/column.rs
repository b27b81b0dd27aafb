//! One column of a block. Every Arrow type is stored as integers or as strings.
//!
//! A column is a list of flags for its valid rows, then the valid values alone. What lies under a NULL is never
//! written, since it is arbitrary and would spoil the digest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BinaryArray, Decimal128Array, make_array};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalUnit};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use arrow::util::bit_iterator::BitSliceIterator;

use crate::Corrupt;
use crate::integers::{Cursor, pack, put};

/// Below this, LZ4 finds too little to pay for its set-up.
const WORTH_COMPRESSING: usize = 256;
/// LZ4 cannot expand by more, so a larger claim is corruption and must not be allocated.
const MOST_EXPANSION: usize = 256;

/// The type that a column is cast to for storage. `None` is for types that go as Arrow's row encoding.
fn stored_type(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    match data_type {
        Boolean | Null => Some(Int8),
        Utf8 | Utf8View | LargeUtf8 => Some(Utf8),
        Binary | BinaryView | LargeBinary => Some(Binary),
        Dictionary(_, values) => stored_type(values),
        Decimal256(..) | Interval(IntervalUnit::DayTime | IntervalUnit::MonthDayNano) => None,
        _ => data_type.is_primitive().then(|| data_type.clone()),
    }
}

/// A guess at the bytes that one value takes in memory.
pub fn typical_width(data_type: &DataType) -> u64 {
    stored_type(data_type).and_then(|stored| stored.primitive_width()).unwrap_or(24) as u64
}

pub enum Values {
    Int8(ScalarBuffer<i8>),
    Int16(ScalarBuffer<i16>),
    Int32(ScalarBuffer<i32>),
    Int64(ScalarBuffer<i64>),
    Int128(ScalarBuffer<i128>),
    Strings(BinaryArray),
}

/// An Arrow array, seen as it is stored.
pub struct Column {
    pub values: Values,
    pub nulls: Option<NullBuffer>,
    is_timestamp: bool,
}

impl Column {
    pub fn new(array: &ArrayRef) -> Result<Self, ArrowError> {
        let stored: ArrayRef = match stored_type(array.data_type()) {
            Some(DataType::Utf8) => cast(&cast(array, &DataType::Utf8)?, &DataType::Binary)?,
            Some(stored) => cast(array, &stored)?,
            None => {
                let rows = row_converter(array.data_type())?.convert_columns(std::slice::from_ref(array))?;
                Arc::new(rows.try_into_binary()?)
            }
        };
        fn reinterpret<T: ArrowNativeType>(data: ArrayData) -> ScalarBuffer<T> {
            ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
        }
        let values = match stored.data_type().primitive_width() {
            Some(1) => Values::Int8(reinterpret(stored.to_data())),
            Some(2) => Values::Int16(reinterpret(stored.to_data())),
            Some(4) => Values::Int32(reinterpret(stored.to_data())),
            Some(8) => Values::Int64(reinterpret(stored.to_data())),
            Some(_) => Values::Int128(reinterpret(stored.to_data())),
            None => Values::Strings(stored.as_binary().clone()),
        };
        let nulls = stored.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Ok(Self { values, nulls, is_timestamp: matches!(stored.data_type(), DataType::Timestamp(..)) })
    }

    /// Appends the given rows to a block.
    pub fn encode(&self, rows: Range<usize>, scratch: &mut Scratch, out: &mut Vec<u8>) {
        let Scratch { integers, stretches, text } = scratch;
        stretches.clear();
        match &self.nulls {
            None => stretches.push(rows.clone()),
            Some(nulls) => {
                let valid = BitSliceIterator::new(nulls.validity(), nulls.offset() + rows.start, rows.len());
                stretches.extend(valid.map(|(start, end)| rows.start + start..rows.start + end));
            }
        }
        let null_count = rows.len() - stretches.iter().map(Range::len).sum::<usize>();
        put(out, null_count);
        if null_count > 0 {
            integers.clear();
            integers.resize(rows.len(), 0);
            stretches.iter().for_each(|valid| integers[valid.start - rows.start..valid.end - rows.start].fill(1));
            pack(out, integers);
        }

        match &self.values {
            Values::Int8(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int16(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int32(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int64(values) => {
                let values = widen(integers, stretches, values, i64::from);
                if self.is_timestamp {
                    put(out, drop_thousands(values));
                }
                pack(out, values);
            }
            Values::Int128(values) => {
                // The low half is signed, so that the high half is zero for small values of either sign.
                pack(out, widen(integers, stretches, values, |value| value as i64));
                let high = |value: i128| (value.wrapping_sub(i128::from(value as i64)) >> 64) as i64;
                pack(out, widen(integers, stretches, values, high));
            }
            Values::Strings(strings) => {
                let offsets = strings.value_offsets();
                integers.clear();
                text.clear();
                for valid in stretches {
                    integers.extend(valid.clone().map(|row| i64::from(offsets[row + 1] - offsets[row])));
                    text.extend_from_slice(
                        &strings.values()[offsets[valid.start] as usize..offsets[valid.end] as usize],
                    );
                }
                pack(out, integers);
                let compressed = (text.len() >= WORTH_COMPRESSING).then(|| lz4_flex::compress(text));
                // The reader knows the length of the text, so any other length means "compressed".
                let stored = compressed.as_ref().filter(|compressed| compressed.len() < text.len()).unwrap_or(text);
                put(out, stored.len());
                out.extend_from_slice(stored);
            }
        }
    }
}

/// Buffers that are reused from block to block.
#[derive(Default)]
pub struct Scratch {
    integers: Vec<i64>,
    /// Of valid rows.
    stretches: Vec<Range<usize>>,
    text: Vec<u8>,
}

fn widen<'a, T: Copy>(
    into: &'a mut Vec<i64>,
    rows: &[Range<usize>],
    values: &[T],
    wide: impl Fn(T) -> i64,
) -> &'a mut [i64] {
    into.clear();
    rows.iter().for_each(|rows| into.extend(values[rows.clone()].iter().map(|&value| wide(value))));
    into
}

/// Timestamps are counted in nanoseconds but seldom measured in them. Divides by 1000 to the returned power.
fn drop_thousands(values: &mut [i64]) -> u8 {
    fn divide<const BY: i64>(values: &mut [i64]) -> bool {
        let exact = values.iter().all(|value| value % BY == 0);
        if exact {
            values.iter_mut().for_each(|value| *value /= BY);
        }
        exact
    }
    let divisions =
        [(3, divide::<1_000_000_000> as fn(&mut [i64]) -> bool), (2, divide::<1_000_000>), (1, divide::<1000>)];
    divisions.iter().find(|(_, divide)| divide(values)).map_or(0, |(power, _)| *power)
}

fn row_converter(data_type: &DataType) -> Result<RowConverter, ArrowError> {
    RowConverter::new(vec![SortField::new(data_type.clone())])
}

/// Gathers one column from many blocks into one array.
pub struct ColumnDecoder {
    data_type: DataType,
    stored: DataType,
    /// An unwanted column is stepped over.
    wanted: bool,
    rows: usize,
    /// Empty until there is a NULL, and then filled only up to the last block that had one.
    valid: Vec<i64>,
    /// For the valid rows: their values, low halves or lengths.
    integers: Vec<i64>,
    high_halves: Vec<i64>,
    text: Vec<u8>,
}

impl ColumnDecoder {
    pub fn new(data_type: &DataType, wanted: bool) -> Self {
        Self {
            data_type: data_type.clone(),
            stored: stored_type(data_type).unwrap_or(DataType::Binary),
            wanted,
            rows: 0,
            valid: Vec::new(),
            integers: Vec::new(),
            high_halves: Vec::new(),
            text: Vec::new(),
        }
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn decode(&mut self, rows: usize, block: &mut Cursor) -> Result<(), Corrupt> {
        let wanted = self.wanted;
        let count = rows.checked_sub(block.take()?).ok_or(Corrupt)?;
        if count < rows {
            self.valid.resize(self.rows, 1);
            block.unpack(rows, wanted.then_some(&mut self.valid))?;
        }
        self.rows += if wanted { rows } else { 0 };

        let start = self.integers.len();
        let thousands = if matches!(self.stored, DataType::Timestamp(..)) { block.take::<u8>()? } else { 0 };
        block.unpack(count, wanted.then_some(&mut self.integers))?;
        let added = &mut self.integers[start..];
        match self.stored {
            DataType::Timestamp(..) if thousands > 0 => {
                let factor = 1000i64.wrapping_pow(thousands.into());
                added.iter_mut().for_each(|value| *value = value.wrapping_mul(factor));
            }
            DataType::Decimal128(..) => block.unpack(count, wanted.then_some(&mut self.high_halves))?,
            DataType::Utf8 | DataType::Binary => {
                let stored = block.take()?;
                let length = added.iter().fold(0usize, |sum, &length| sum.saturating_add(length as usize));
                if wanted {
                    append_text(&mut self.text, stored, length)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the rows decoded since the last call.
    pub fn finish(&mut self) -> Result<ArrayRef, ArrowError> {
        let rows = std::mem::take(&mut self.rows);
        let nulls = (!self.valid.is_empty()).then(|| {
            self.valid.resize(rows, 1);
            NullBuffer::new(arrow::buffer::BooleanBuffer::collect_bool(rows, |row| self.valid[row] != 0))
        });
        if let Some(nulls) = &nulls {
            leave_gaps(&mut self.integers, nulls)?;
            if matches!(self.stored, DataType::Decimal128(..)) {
                leave_gaps(&mut self.high_halves, nulls)?;
            }
        }
        self.valid.clear();

        let integers = self.integers.drain(..);
        let fixed = |values: Buffer| {
            let data = ArrayData::builder(self.stored.clone()).len(rows).add_buffer(values).nulls(nulls.clone());
            data.build().map(make_array)
        };
        let stored = match self.stored.primitive_width() {
            Some(1) => fixed(Buffer::from_vec(integers.map(|value| value as i8).collect()))?,
            Some(2) => fixed(Buffer::from_vec(integers.map(|value| value as i16).collect()))?,
            Some(4) => fixed(Buffer::from_vec(integers.map(|value| value as i32).collect()))?,
            Some(8) => fixed(Buffer::from_vec(integers.collect()))?,
            Some(_) => {
                let whole = |(low, high): (i64, i64)| (i128::from(high) << 64).wrapping_add(low.into());
                let values = integers.zip(self.high_halves.drain(..)).map(whole).collect();
                Arc::new(Decimal128Array::try_new(values, nulls)?.with_data_type(self.stored.clone()))
            }
            None => {
                let offsets = OffsetBuffer::from_lengths(integers.map(|length| length as usize));
                let text = Buffer::from_slice_ref(&self.text);
                self.text.clear();
                let strings = BinaryArray::try_new(offsets, text, nulls)?;
                if stored_type(&self.data_type).is_none() {
                    let converter = row_converter(&self.data_type)?;
                    let rows = converter.from_binary(strings);
                    converter.convert_rows(&rows)?.remove(0)
                } else {
                    cast(&strings, &self.stored)?
                }
            }
        };
        match self.data_type {
            DataType::Null => Ok(arrow::array::new_null_array(&DataType::Null, rows)),
            _ => cast(&stored, &self.data_type),
        }
    }
}

fn append_text(text: &mut Vec<u8>, stored: &[u8], length: usize) -> Result<(), Corrupt> {
    if stored.len() == length {
        text.extend_from_slice(stored);
        return Ok(());
    }
    if length > stored.len() * MOST_EXPANSION {
        return Err(Corrupt);
    }
    let start = text.len();
    text.resize(start + length, 0);
    match lz4_flex::decompress_into(stored, &mut text[start..]) {
        Ok(written) if written == length => Ok(()),
        _ => Err(Corrupt),
    }
}

/// Moves the values of the valid rows to those rows' places, with zeros between.
fn leave_gaps(values: &mut Vec<i64>, nulls: &NullBuffer) -> Result<(), Corrupt> {
    if values.len() != nulls.len() - nulls.null_count() {
        return Err(Corrupt);
    }
    let mut spread = vec![0; nulls.len()];
    let mut rest = values.as_slice();
    for (start, end) in nulls.valid_slices() {
        let (run, after) = rest.split_at(end - start);
        spread[start..end].copy_from_slice(run);
        rest = after;
    }
    *values = spread;
    Ok(())
}

/// A NULL of such a type is stored in a byte but decoded to its whole width, so a block's size tells nothing.
pub fn has_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => has_fixed_size(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_fixed_size(field.data_type())),
        other => matches!(other, DataType::FixedSizeList(..) | DataType::FixedSizeBinary(_)),
    }
}
