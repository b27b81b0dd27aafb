//! Consecutive rows of one column, as an entry holds them.
//!
//! Numbers are stored as their excess over the least, in the fewest whole bytes that the greatest needs. That is about as
//! small as Parquet, and a vector loop widens it. A dictionary stays encoded. Texts are not compressed.
//!
//! Invariant: the arrays that come out are those that went in, [`settled`], down to the bytes under their NULLs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, BooleanArray, BooleanBufferBuilder, DictionaryArray, Int32Array,
    StringArray, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, DataType, Int32Type};
use arrow::error::ArrowError;

/// Calls a function that is generic over a [`Number`], with the one that has this many bytes.
macro_rules! by_width {
    ($width:expr, $function:ident($($argument:expr),*)) => {
        match $width {
            Some(1) => $function::<i8>($($argument),*),
            Some(2) => $function::<i16>($($argument),*),
            Some(8) => $function::<i64>($($argument),*),
            Some(16) => $function::<i128>($($argument),*),
            // A dictionary's keys too.
            _ => $function::<i32>($($argument),*),
        }
    };
}

pub struct Segment {
    rows: usize,
    /// A bit for each row that is not NULL. It is empty if none is.
    valid: Buffer,
    /// The values, a dictionary's keys, or the offsets of texts.
    numbers: Numbers,
    /// The texts, or the bits of booleans.
    bytes: Buffer,
    dictionary: Option<ArrayRef>,
}

struct Numbers {
    least: i128,
    width: usize,
    excesses: Buffer,
}

/// Some rows of a segment.
type Part<'a> = (&'a Segment, Range<usize>);

impl Segment {
    pub fn takes(data_type: &DataType) -> bool {
        match data_type {
            DataType::Boolean | DataType::Utf8 | DataType::Binary | DataType::Decimal128(..) => true,
            DataType::Dictionary(keys, values) => **keys == DataType::Int32 && **values == DataType::Utf8,
            other => other.primitive_width().is_some_and(|width| width <= 8),
        }
    }

    /// Packs arrays of one type that it [takes](Self::takes). Returns `None` if there are none, if their dictionaries differ,
    /// or if they have 2 GiB of text.
    pub fn pack(arrays: &[ArrayRef]) -> Option<Vec<u8>> {
        let (first, mut out) = (arrays.first()?, Vec::new());
        let (mut valid, mut bits) = (BooleanBufferBuilder::new(0), BooleanBufferBuilder::new(0));
        if arrays.iter().any(|array| array.null_count() > 0) {
            arrays.iter().for_each(|array| match array.nulls() {
                Some(nulls) => valid.append_buffer(nulls.inner()),
                None => valid.append_n(array.len(), true),
            });
        }
        put_word(arrays.iter().map(|array| array.len()).sum(), &mut out);
        put_section(&[valid.as_slice()], &mut out);
        let data = Vec::from_iter(arrays.iter().map(|array| array.to_data()));
        match first.data_type() {
            DataType::Boolean => {
                arrays.iter().for_each(|array| bits.append_buffer(array.as_boolean().values()));
                put_numbers::<i32>(&[], &mut out);
                put_section(&[bits.as_slice()], &mut out);
            }
            DataType::Utf8 | DataType::Binary => {
                let (mut offsets, mut texts) = (vec![0_i32], Vec::new());
                for data in &data {
                    let (own, before) = (&data.buffer::<i32>(0)[..=data.len()], offsets[offsets.len() - 1]);
                    before.checked_add(own[data.len()] - own[0])?;
                    offsets.extend(own[1..].iter().map(|end| end - own[0] + before));
                    texts.push(&data.buffers()[1][own[0] as usize..own[data.len()] as usize]);
                }
                put_numbers::<i32>(&[Int32Array::from(offsets).into_data()], &mut out);
                put_section(&texts, &mut out);
            }
            other => {
                by_width!(other.primitive_width(), put_numbers(&data, &mut out));
                put_section(&[], &mut out);
            }
        }
        if let Some(dictionary) = first.as_any_dictionary_opt() {
            let values = &data[0].child_data()[0];
            data.iter()
                .all(|other| other.child_data()[0].ptr_eq(values) || other.child_data()[0] == *values)
                .then_some(())?;
            out.extend(Self::pack(std::slice::from_ref(dictionary.values()))?);
        }
        Some(out)
    }

    /// The bytes must be what [`Self::pack`] made of arrays of this type.
    pub fn parse(bytes: Vec<u8>, data_type: &DataType) -> Option<Segment> {
        Self::take(&mut Buffer::from_vec(bytes), data_type)
    }

    fn take(rest: &mut Buffer, data_type: &DataType) -> Option<Segment> {
        let (rows, valid) = (take_word(rest)?, take_section(rest)?);
        let least = i128::from_le_bytes(*take_section(rest)?.first_chunk()?);
        let numbers = Numbers { least, width: take_word(rest)?, excesses: take_section(rest)? };
        let (bytes, mut dictionary) = (take_section(rest)?, None);
        if let DataType::Dictionary(_, data_type) = data_type {
            let values = Self::take(rest, data_type)?;
            dictionary = Some(Self::array(&[(&values, 0..values.rows)], data_type).ok()?);
        }
        Some(Segment { rows, valid, numbers, bytes, dictionary })
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        self.bytes.capacity() + self.dictionary.as_ref().map_or(0, |values| values.get_buffer_memory_size())
    }

    /// Makes one array of these rows of segments of one column chunk. It shares nothing with them but their dictionary.
    pub fn array(parts: &[Part], data_type: &DataType) -> Result<ArrayRef, ArrowError> {
        let count = parts.iter().map(|(_, rows)| rows.len()).sum();
        let nulls = parts.iter().any(|(segment, _)| !segment.valid.is_empty());
        let nulls = nulls.then(|| NullBuffer::new(bits(parts, count, |it| &it.valid))).filter(|it| it.null_count() > 0);
        if let Some(values) = &parts[0].0.dictionary {
            return dictionary(widened::<i32>(parts, count, nulls.as_ref()), nulls, values);
        }
        Ok(match data_type {
            DataType::Boolean => settled(Arc::new(BooleanArray::new(bits(parts, count, |it| &it.bytes), nulls)))?,
            DataType::Utf8 | DataType::Binary => {
                let (mut offsets, mut texts) = (Vec::<i32>::with_capacity(count + 1), Vec::new());
                for (Segment { numbers, bytes, .. }, rows) in parts {
                    offsets.pop();
                    let first = offsets.len();
                    numbers.widen(rows.start..rows.end + 1, &mut offsets);
                    let (start, end, before) = (offsets[first], offsets[first + rows.len()], texts.len() as i32);
                    offsets[first..].iter_mut().for_each(|offset| *offset += before - start);
                    texts.extend_from_slice(&bytes[start as usize..end as usize]);
                }
                let (offsets, texts) = (OffsetBuffer::new(offsets.into()), Buffer::from_vec(texts));
                match data_type {
                    DataType::Utf8 => Arc::new(StringArray::try_new(offsets, texts, nulls)?),
                    _ => Arc::new(BinaryArray::try_new(offsets, texts, nulls)?),
                }
            }
            other => {
                let values = by_width!(other.primitive_width(), widened(parts, count, nulls.as_ref()));
                make_array(ArrayData::builder(other.clone()).len(count).nulls(nulls).add_buffer(values).build()?)
            }
        })
    }
}

/// The array with zeros under its NULLs, if a segment takes its type. Parquet's reader leaves there whatever its buffer
/// held, which depends on where the batch began.
pub fn settled(array: ArrayRef) -> Result<ArrayRef, ArrowError> {
    fn zeroed<T: Number>(values: Buffer, offset: usize, nulls: &NullBuffer) -> Buffer {
        let owned = if offset == 0 { values.into() } else { ScalarBuffer::new(values, offset, nulls.len()) };
        with_zeros(Vec::<T>::from(owned), Some(nulls))
    }
    let data_type = array.data_type().clone();
    let is_text = matches!(data_type, DataType::Utf8 | DataType::Binary);
    let Some(nulls) = array.nulls().filter(|_| Segment::takes(&data_type) && !is_text).cloned() else {
        return Ok(array);
    };
    if let Some(booleans) = array.as_boolean_opt() {
        return Ok(Arc::new(BooleanArray::new(booleans.values() & nulls.inner(), Some(nulls))));
    }
    let data = array.to_data();
    let (buffer, offset) = (data.buffers()[0].clone(), data.offset());
    let texts = array.as_any_dictionary_opt().map(|it| it.values().clone());
    // The values are changed in place, unless somebody else has them.
    drop((array, data));
    let values = by_width!(data_type.primitive_width(), zeroed(buffer, offset, &nulls));
    match texts {
        Some(texts) => dictionary(values, Some(nulls), &texts),
        None => {
            ArrayData::builder(data_type).len(nulls.len()).nulls(Some(nulls)).add_buffer(values).build().map(make_array)
        }
    }
}

fn dictionary(keys: Buffer, nulls: Option<NullBuffer>, values: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    let (keys, count) = (Int32Array::try_new(keys.into(), nulls)?, i32::try_from(values.len()).unwrap_or(i32::MAX));
    // Arrow's own check takes longer than widening the keys does.
    Ok(Arc::new(match keys.values().iter().fold(true, |all, key| all & (0..count).contains(key)) {
        // SAFETY: every key is the index of a value.
        true => unsafe { DictionaryArray::<Int32Type>::new_unchecked(keys, values.clone()) },
        false => DictionaryArray::try_new(keys, values.clone())?,
    }))
}

/// An empty buffer stands for bits that are all set.
fn bits(parts: &[Part], count: usize, buffer: impl Fn(&Segment) -> &Buffer) -> BooleanBuffer {
    let mut all = BooleanBufferBuilder::new(count);
    for (segment, rows) in parts {
        match buffer(segment).as_slice() {
            [] => all.append_n(rows.len(), true),
            bytes => all.append_packed_range(rows.clone(), bytes),
        }
    }
    all.finish()
}

/// The signed integer whose bits stand for any value of its width.
trait Number: ArrowNativeType + Ord + Into<i128> {
    /// Keeps the low bits.
    fn cut(wide: i128) -> Self;
}

macro_rules! numbers {
    ($($name:ty),*) => {$(
        impl Number for $name {
            fn cut(wide: i128) -> Self {
                wide as $name
            }
        }
    )*};
}
numbers!(i8, i16, i32, i64, i128);

fn widened<T: Number>(parts: &[Part], count: usize, nulls: Option<&NullBuffer>) -> Buffer {
    let mut values = Vec::<T>::with_capacity(count);
    parts.iter().for_each(|(segment, rows)| segment.numbers.widen(rows.clone(), &mut values));
    with_zeros(values, nulls)
}

fn with_zeros<T: Number>(mut values: Vec<T>, nulls: Option<&NullBuffer>) -> Buffer {
    if let Some(nulls) = nulls {
        (!nulls.inner()).set_indices().for_each(|row| values[row] = T::default());
    }
    Buffer::from_vec(values)
}

impl Numbers {
    fn widen<T: Number>(&self, rows: Range<usize>, values: &mut Vec<T>) {
        let (bytes, least) = (&self.excesses[rows.start * self.width..rows.end * self.width], self.least);
        let value = move |excess: i128| T::cut(least.wrapping_add(excess));
        match self.width {
            1 => values.extend(bytes.iter().map(|&it| value(it.into()))),
            2 => values.extend(bytes.as_chunks().0.iter().map(|&it| value(u16::from_le_bytes(it).into()))),
            4 => values.extend(bytes.as_chunks().0.iter().map(|&it| value(u32::from_le_bytes(it).into()))),
            8 => values.extend(bytes.as_chunks().0.iter().map(|&it| value(u64::from_le_bytes(it).into()))),
            _ => values.extend(bytes.as_chunks().0.iter().map(|&it| value(i128::from_le_bytes(it)))),
        }
    }
}

fn put_numbers<T: Number>(arrays: &[ArrayData], out: &mut Vec<u8>) {
    fn values<T: Number>(array: &ArrayData) -> &[T] {
        &array.buffer(0)[..array.len()]
    }
    fn put<T: Number, const WIDTH: usize>(values: &[T], least: i128, out: &mut Vec<u8>) {
        let start = out.len();
        out.resize(start + values.len() * WIDTH, 0);
        for (bytes, &value) in out[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values) {
            bytes.copy_from_slice(&value.into().wrapping_sub(least).to_le_bytes()[..WIDTH]);
        }
    }
    let range_of = |values: &[T]| {
        values.iter().fold((values[0], values[0]), |(least, most), &value| (least.min(value), most.max(value)))
    };
    let mut range = None;
    for array in arrays.iter().filter(|array| !array.is_empty()) {
        let mut include = |rows: Range<usize>| {
            let (least, most) = range_of(&values(array)[rows]);
            range = Some(range.map_or((least, most), |(low, high): (T, T)| (low.min(least), high.max(most))));
        };
        // What lies under a NULL must not widen the range. It is cut to the width like the rest, and is never read.
        match array.nulls() {
            Some(nulls) => nulls.valid_slices().for_each(|(start, end)| include(start..end)),
            None => include(0..array.len()),
        }
    }
    let (least, most): (i128, i128) = range.map_or((0, 0), |(least, most)| (least.into(), most.into()));
    let width = [1, 2, 4, 8].into_iter().find(|width| most.abs_diff(least) >> (8 * width) == 0).unwrap_or(16);
    let length = arrays.iter().map(ArrayData::len).sum::<usize>() * width;
    put_section(&[&least.to_le_bytes()], out);
    put_word(width, out);
    put_word(length, out);
    out.reserve(length + size_of::<u64>());
    arrays.iter().map(values::<T>).for_each(|values| match width {
        1 => put::<T, 1>(values, least, out),
        2 => put::<T, 2>(values, least, out),
        4 => put::<T, 4>(values, least, out),
        8 => put::<T, 8>(values, least, out),
        _ => put::<T, 16>(values, least, out),
    });
}

fn put_word(word: usize, out: &mut Vec<u8>) {
    out.extend((word as u64).to_le_bytes());
}

fn put_section(pieces: &[&[u8]], out: &mut Vec<u8>) {
    let length = pieces.iter().map(|piece| piece.len()).sum();
    put_word(length, out);
    out.reserve(length);
    pieces.iter().for_each(|piece| out.extend_from_slice(piece));
}

fn take_word(rest: &mut Buffer) -> Option<usize> {
    let word = u64::from_le_bytes(*rest.first_chunk()?);
    rest.advance(size_of::<u64>());
    Some(word as usize)
}

fn take_section(rest: &mut Buffer) -> Option<Buffer> {
    let length = take_word(rest).filter(|&length| length <= rest.len())?;
    let bytes = rest.slice_with_length(0, length);
    rest.advance(length);
    Some(bytes)
}
