//! Encodes and decodes one column of a block.
//!
//! A column says where its ranges of valid rows are, and then has the valid values alone. What lies under a NULL is
//! never written, since it is arbitrary and would spoil the digest.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, BinaryArray, BooleanBufferBuilder, Decimal128Array, make_array};
use arrow::buffer::{Buffer, NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::error::ArrowError;

use crate::integers::{Cursor, Packer, Rising, put};
use crate::lanes::{Field, Form, Rows};
use crate::scales::Scaling;
use crate::stored::{row_converter, stored_type};
use crate::strings::Text;
use crate::{Corrupt, strings};

/// Buffers that are reused from block to block.
#[derive(Default)]
pub struct Scratch {
    /// The block's rows that have a NULL in some column.
    pub with_nulls: Vec<usize>,
    /// The lane by which the block's rows have been [reordered](crate::reordering), until it is encoded.
    pub rising: Option<(usize, Rising)>,
    integers: Vec<i64>,
    texts: Vec<Text>,
    /// The ranges of rows that are not NULL.
    ranges: Vec<Range<usize>>,
    packer: Packer,
    for_strings: strings::Scratch,
}

/// Appends one field of some rows to a block.
pub fn encode(field: &Field, rows: &Rows, scratch: &mut Scratch, out: &mut Vec<u8>) {
    let Scratch { with_nulls, rising, integers, texts, ranges, packer, for_strings } = scratch;
    let (count, mut start) = (rows.count(), 0);
    ranges.clear();
    if let Some((lane, bit)) = field.null_flag {
        let flags = rows.lane(lane);
        for &row in with_nulls.iter().filter(|&&row| flags[row] & bit != 0) {
            ranges.extend((start < row).then_some(start..row));
            start = row + 1;
        }
    }
    ranges.extend((start < count).then_some(start..count));
    // NULLs are stored as the lengths of alternating ranges of NULL and valid rows. If all rows are valid, the list is
    // empty.
    integers.clear();
    if start > 0 {
        let mut end = 0;
        for valid in ranges.iter() {
            integers.extend([valid.start - std::mem::replace(&mut end, valid.end), valid.len()].map(|n| n as i64));
        }
        integers.push((count - end) as i64);
    }
    put(out, integers.len());
    if !integers.is_empty() {
        packer.pack(out, integers);
    }

    if field.form == Form::Text {
        texts.clear();
        ranges.iter().for_each(|range| texts.extend(rows.part(range.clone()).texts(field)));
        return strings::encode(texts, &rows.layout.long_strings, for_strings, out);
    }
    for lane in field.lanes() {
        let mut values = rows.lane(lane);
        if start > 0 || field.scaling.is_some() {
            integers.clear();
            ranges.iter().for_each(|range| integers.extend_from_slice(&values[range.clone()]));
            field.scaling.inspect(|scaling| out.push(scaling.shrink(integers)));
            values = integers;
        }
        match rising.take_if(|(sorted, _)| *sorted == lane) {
            Some((_, rising)) => packer.pack_rising(out, values, rising),
            None => packer.pack(out, values),
        }
    }
}

/// Gathers one column from many blocks into one array.
pub struct ColumnDecoder {
    data_type: DataType,
    stored: DataType,
    /// Whether the column is decoded. If not, its bytes are skipped.
    wanted: bool,
    rows: usize,
    /// The ranges of those rows that are NULL, in order.
    gaps: Vec<Range<usize>>,
    /// One number for each valid row: its value, the low half of a 128-bit value, or the length of a string.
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
        let (ranges, start) = (block.take::<usize>()?, self.integers.len());
        if ranges > rows + 2 {
            return Err(Corrupt);
        }
        if ranges > 0 {
            block.unpack(ranges, Some(&mut self.integers))?;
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
            self.gaps.iter().for_each(|gap| clear_bits(&mut valid, gap.clone()));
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

fn clear_bits(bits: &mut BooleanBufferBuilder, mut rows: Range<usize>) {
    if rows.len() >= 16 {
        let bytes = rows.start.div_ceil(8)..rows.end / 8;
        (rows.start..8 * bytes.start).for_each(|row| bits.set_bit(row, false));
        rows.start = 8 * bytes.end;
        bits.as_slice_mut()[bytes].fill(0);
    }
    rows.for_each(|row| bits.set_bit(row, false));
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
