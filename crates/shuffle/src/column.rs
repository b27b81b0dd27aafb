//! One column of a block. Every Arrow type is stored as integers or as strings.
//!
//! A column says where its stretches of valid rows are, and then has the valid values alone. What lies under a NULL is
//! never written, since it is arbitrary and would spoil the digest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BooleanBufferBuilder, Decimal128Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalUnit};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};
use arrow::util::bit_iterator::BitSliceIterator;

use crate::integers::{Cursor, pack, put};
use crate::scales::Scaling;
use crate::{Corrupt, strings};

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
    scaling: Option<Scaling>,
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
        Ok(Self { values, nulls, scaling: Scaling::of(stored.data_type()) })
    }

    /// Appends the given rows to a block.
    pub fn encode(&self, rows: Range<usize>, scratch: &mut Scratch, out: &mut Vec<u8>) {
        let Scratch { integers, stretches, for_strings } = scratch;
        stretches.clear();
        match &self.nulls {
            None => stretches.push(rows.clone()),
            Some(nulls) => {
                let valid = BitSliceIterator::new(nulls.validity(), nulls.offset() + rows.start, rows.len());
                stretches.extend(valid.map(|(start, end)| rows.start + start..rows.start + end));
            }
        }
        // The lengths of the stretches, NULL and valid in turn. Rows that are all valid need none.
        integers.clear();
        if stretches.first() != Some(&rows) {
            let mut end = rows.start;
            for valid in stretches.iter() {
                integers.extend([valid.start - std::mem::replace(&mut end, valid.end), valid.len()].map(|n| n as i64));
            }
            integers.push((rows.end - end) as i64);
        }
        put(out, integers.len());
        if !integers.is_empty() {
            pack(out, integers);
        }

        match &self.values {
            Values::Int8(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int16(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int32(values) => pack(out, widen(integers, stretches, values, i64::from)),
            Values::Int64(values) => match (self.scaling, &stretches[..]) {
                (None, [valid]) => pack(out, &values[valid.clone()]),
                (scaling, _) => {
                    let values = widen(integers, stretches, values, i64::from);
                    scaling.inspect(|scaling| out.push(scaling.shrink(values)));
                    pack(out, values);
                }
            },
            Values::Int128(values) => {
                // The low half is signed, so that the high half is zero for small values of either sign.
                pack(out, widen(integers, stretches, values, |value| value as i64));
                let high = |value: i128| (value.wrapping_sub(i128::from(value as i64)) >> 64) as i64;
                pack(out, widen(integers, stretches, values, high));
            }
            Values::Strings(values) => {
                let mut valid = Vec::with_capacity(rows.len());
                stretches.iter().for_each(|rows| valid.extend(rows.clone().map(|row| values.value(row))));
                strings::encode(&valid, for_strings, out);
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
    for_strings: strings::Scratch,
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
    /// The stretches of NULLs among those rows, in order.
    gaps: Vec<Range<usize>>,
    /// For the valid rows: their values, low halves or lengths.
    integers: Vec<i64>,
    high_halves: Vec<i64>,
    text: Vec<u8>,
    for_strings: strings::Scratch,
}

impl ColumnDecoder {
    pub fn new(data_type: &DataType, wanted: bool) -> Self {
        Self {
            data_type: data_type.clone(),
            stored: stored_type(data_type).unwrap_or(DataType::Binary),
            wanted,
            rows: 0,
            gaps: Vec::new(),
            integers: Vec::new(),
            high_halves: Vec::new(),
            text: Vec::new(),
            for_strings: strings::Scratch::default(),
        }
    }

    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }

    pub fn decode(&mut self, rows: usize, block: &mut Cursor) -> Result<(), Corrupt> {
        let wanted = self.wanted;
        let count = self.decode_gaps(rows, block)?;
        if let DataType::Utf8 | DataType::Binary = self.stored {
            let out = wanted.then_some((&mut self.integers, &mut self.text));
            return strings::decode(count, block, &mut self.for_strings, out);
        }
        let (start, scaling) = (self.integers.len(), Scaling::of(&self.stored));
        let scale = if scaling.is_some() { block.take()? } else { 0 };
        block.unpack(count, wanted.then_some(&mut self.integers))?;
        if let DataType::Decimal128(..) = self.stored {
            block.unpack(count, wanted.then_some(&mut self.high_halves))?;
        }
        scaling.map_or(Ok(()), |scaling| scaling.restore(scale, &mut self.integers[start..]))
    }

    /// Notes where the block's NULLs are, and returns how many of its rows are valid.
    fn decode_gaps(&mut self, rows: usize, block: &mut Cursor) -> Result<usize, Corrupt> {
        let (stretches, start) = (block.take::<usize>()?, self.integers.len());
        if stretches > rows + 2 {
            return Err(Corrupt);
        }
        if stretches > 0 {
            block.unpack(stretches, Some(&mut self.integers))?;
        }
        let (mut passed, mut valid) = (0, rows);
        for (index, length) in self.integers.drain(start..).enumerate() {
            let length = usize::try_from(length).ok().filter(|length| passed + length <= rows).ok_or(Corrupt)?;
            if index % 2 == 0 && length > 0 {
                self.gaps.extend(self.wanted.then_some(self.rows + passed..self.rows + passed + length));
                valid -= length;
            }
            passed += length;
        }
        self.rows += if self.wanted { rows } else { 0 };
        Ok(valid)
    }

    /// Returns the rows decoded since the last call.
    pub fn finish(&mut self) -> Result<ArrayRef, ArrowError> {
        let rows = std::mem::take(&mut self.rows);
        let nulls = (!self.gaps.is_empty()).then(|| {
            let mut valid = BooleanBufferBuilder::new(rows);
            valid.append_n(rows, true);
            self.gaps.iter().cloned().flatten().for_each(|row| valid.set_bit(row, false));
            NullBuffer::new(valid.finish())
        });
        leave_gaps(&mut self.integers, &self.gaps, rows);
        if let DataType::Decimal128(..) = self.stored {
            leave_gaps(&mut self.high_halves, &self.gaps, rows);
        }
        self.gaps.clear();

        let integers = self.integers.drain(..);
        let fixed = |values: Buffer| {
            let data = ArrayData::builder(self.stored.clone()).len(rows).add_buffer(values).nulls(nulls.clone());
            data.build().map(make_array)
        };
        let stored = match self.stored.primitive_width() {
            Some(1) => fixed(Buffer::from_vec(integers.map(|value| value as i8).collect()))?,
            Some(2) => fixed(Buffer::from_vec(integers.map(|value| value as i16).collect()))?,
            Some(4) => fixed(Buffer::from_vec(integers.map(|value| value as i32).collect()))?,
            Some(8) => fixed(Buffer::from_vec(integers.as_slice().to_vec()))?,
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

/// Moves the values of the valid rows to those rows' places, with zeros between.
fn leave_gaps(values: &mut Vec<i64>, gaps: &[Range<usize>], rows: usize) {
    let (mut unmoved, mut end) = (values.len(), rows);
    values.resize(rows, 0);
    for gap in gaps.iter().rev() {
        let after = end - gap.end;
        values.copy_within(unmoved - after..unmoved, gap.end);
        values[gap.clone()].fill(0);
        (unmoved, end) = (unmoved - after, gap.start);
    }
    assert_eq!(unmoved, end, "each row is a value or in a gap");
}

/// A NULL of such a type is stored in a byte but decoded to its whole width, so a block's size tells nothing.
pub fn has_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => has_fixed_size(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_fixed_size(field.data_type())),
        other => matches!(other, DataType::FixedSizeList(..) | DataType::FixedSizeBinary(_)),
    }
}
