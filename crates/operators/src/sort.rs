//! A stable sort on packed keys.
//!
//! Each column becomes a *digit*: integers in the same order, as narrow as the column's range allows. Digits are
//! packed into one machine word with the row's position below them, and the words are sorted. Keys too wide for one
//! word take several passes, least significant first.

use std::iter;
use std::ops::{BitOr, Range, Shl};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, RecordBatch, Scalar, UInt32Array, UInt64Array,
};
use arrow::compute::kernels::cmp;
use arrow::compute::{SortOptions, cast, filter_record_batch, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, SchemaRef, UInt64Type};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use itertools::Itertools;
use reweave_shuffle::{SortKey, encode_order};

use crate::batches::{BATCH_ROWS, Batches, bytes_of};
use crate::expression::schema_of;
use crate::memory::{Memory, collect};
use crate::selection::Selection;

/// The counts for this many bits fit the processor's nearest cache.
const RADIX_BITS: u32 = 11;
const RADIX: usize = 1 << RADIX_BITS;
const WORTH_RADIX_SORT: usize = 512;
/// This many words, and room for as many again, fit the next cache.
const CACHED_WORDS: usize = 1 << 16;
/// Memory can be written to in about this many places at once, as a power of two.
const DIVIDING_BITS: u32 = 7;
/// Two words and two positions. Each key adds a digit.
pub(crate) const WORKING_BYTES_PER_ROW: usize = 26;

/// The first `fetch` rows.
pub(crate) fn sort(
    input: impl Iterator<Item = Result<RecordBatch>>,
    schema: &SchemaRef,
    keys: &[SortKey],
    fetch: usize,
    output: &Selection,
    memory: Memory,
) -> Result<RecordBatch> {
    let rows = collect(input, schema, memory, "the input of a sort")?;
    let columns: Vec<_> = keys.iter().map(|key| (rows.column(key.column).clone(), key.options())).collect();
    let mut order = sorted_order(&columns, rows.num_rows())?.rows;
    order.truncate(fetch);
    let order = UInt32Array::from(order);
    output.build(order.len(), |index| Ok(take(rows.column(index), &order, None)?))
}

/// Drops rows that cannot be among the first `fetch`, as far as memory allows. Equal rows keep their order.
pub(crate) fn candidates(
    input: Batches,
    schema: &SchemaRef,
    keys: &[SortKey],
    fetch: usize,
    memory: Memory,
) -> Batches {
    let (mut input, all, keys) = (input.fuse(), Selection::all(schema.clone()), keys.to_vec());
    // The first key of the last row that is wanted among those seen so far.
    let mut bound: Option<ArrayRef> = None;
    let mut next = move || {
        let (mut held, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while let Some(mut batch) = input.next().transpose()? {
            if let Some(bound) = &bound {
                batch = without_rows_after(bound, keys[0], &batch)?;
            }
            if batch.num_rows() == 0 {
                continue;
            }
            (rows, bytes) = (rows + batch.num_rows(), bytes + bytes_of(&batch));
            held.push(batch);
            let has_room = memory.can_hold(2 * bytes + rows * WORKING_BYTES_PER_ROW)?;
            // Prune whenever the rows held are mostly ones that cannot be wanted.
            if rows / 2 >= fetch && (rows >= BATCH_ROWS || !has_room) && memory.can_hold(bytes)? {
                let first = sort(held.into_iter().map(Ok), &all.schema, &keys, fetch, &all, memory)?;
                bound =
                    keys.first().zip(fetch.checked_sub(1)).map(|(key, last)| first.column(key.column).slice(last, 1));
                bound.take_if(|bound| bound.data_type().is_nested() || bound.logical_null_count() > 0);
                (rows, bytes, held) = (fetch, bytes_of(&first), vec![first]);
            } else if !has_room {
                break;
            }
        }
        Ok((!held.is_empty()).then_some(held))
    };
    Box::new(std::iter::from_fn(move || next().transpose()).flatten_ok())
}

/// Arrow compares floats in the same total order as the sort does.
fn without_rows_after(bound: &ArrayRef, key: SortKey, batch: &RecordBatch) -> Result<RecordBatch> {
    let compare = if key.descending { cmp::gt_eq } else { cmp::lt_eq };
    let (is_in_time, nulls) = compare(batch.column(key.column), &Scalar::new(bound))?.into_parts();
    let is_kept = match nulls {
        None => is_in_time,
        Some(valid) if key.nulls_first => &is_in_time | &!valid.inner(),
        Some(valid) => &is_in_time & valid.inner(),
    };
    Ok(filter_record_batch(batch, &BooleanArray::new(is_kept, None))?)
}

/// Rows in sorted order. Equal rows keep their order.
pub(crate) struct Order {
    /// Where each row was before.
    pub rows: Vec<u32>,
    /// How many leading columns each row shares with the one before it.
    pub shared_columns: Vec<u16>,
}

pub(crate) fn sorted_order(columns: &[(ArrayRef, SortOptions)], rows: usize) -> Result<Order> {
    let mut order = Order { rows: (0..rows as u32).collect(), shared_columns: vec![columns.len() as u16; rows] };
    if rows < 2 {
        return Ok(order);
    }
    let position_bits = bits_for(rows as u64 - 1);
    let mut passes = vec![Vec::<Digit>::new()];
    let bits_in = |pass: &[Digit]| position_bits + pass.iter().map(|digit| digit.bits).sum::<u32>();
    for (column, (array, options)) in columns.iter().enumerate().rev() {
        let digit = Digit { column: column as u16, ..Digit::new(array, *options)? };
        match passes.last_mut() {
            _ if digit.bits == 0 => {}
            Some(pass) if bits_in(pass) + digit.bits <= u128::BITS => pass.push(digit),
            _ => passes.push(vec![digit]),
        }
    }
    for (number, pass) in passes.iter().filter(|pass| !pass.is_empty()).enumerate() {
        match bits_in(pass) {
            ..=u64::BITS => sort_by::<u64>(pass, position_bits, number == 0, &mut order),
            _ => sort_by::<u128>(pass, position_bits, number == 0, &mut order),
        }
    }
    // The last pass told rows apart by its own columns alone.
    for digit in passes.iter().rev().skip(1).flatten() {
        for (pair, shared) in order.rows.windows(2).zip(&mut order.shared_columns[1..]) {
            if *shared > digit.column && digit.values[pair[0] as usize] != digit.values[pair[1] as usize] {
                *shared = digit.column;
            }
        }
    }
    for shared in &mut order.shared_columns {
        *shared = (*shared).min(columns.len() as u16);
    }
    Ok(order)
}

/// For each row, whether it is among the first peers of all, and whether among the last. This needs no sort.
pub(crate) fn extremes(columns: &[(ArrayRef, SortOptions)], rows: usize) -> Result<[Vec<bool>; 2]> {
    let [mut first, mut last] = [vec![true; rows], vec![true; rows]];
    for (array, options) in columns {
        let values = Digit::new(array, *options)?.values;
        let least =
            values.iter().zip(&first).fold(u64::MAX, |least, (&x, &is)| least.min(if is { x } else { u64::MAX }));
        let most = values.iter().zip(&last).fold(0, |most, (&x, &is)| most.max(if is { x } else { 0 }));
        first.iter_mut().zip(&values).for_each(|(is, &value)| *is &= value == least);
        last.iter_mut().zip(&values).for_each(|(is, &value)| *is &= value == most);
    }
    Ok([first, last])
}

fn bits_for(largest: u64) -> u32 {
    u64::BITS - largest.leading_zeros()
}

/// One pass. `digits` has the least significant first.
fn sort_by<Word>(digits: &[Digit], position_bits: u32, is_first: bool, order: &mut Order)
where
    Word: Copy + Ord + From<u64> + Into<u128> + Shl<u32, Output = Word> + BitOr<Output = Word>,
{
    let (mut words, mut shift) = (Vec::<Word>::new(), position_bits);
    // By the number of bits up to the highest one in which two words differ.
    let mut column_of_difference = [u16::MAX; u128::BITS as usize + 1];
    for digit in digits {
        let shifted = order.rows.iter().map(|&row| Word::from(digit.values[row as usize]) << shift);
        match words.is_empty() {
            true => words.extend(shifted.enumerate().map(|(position, bits)| bits | Word::from(position as u64))),
            false => words.iter_mut().zip(shifted).for_each(|(word, bits)| *word = *word | bits),
        }
        column_of_difference[shift as usize + 1..].fill(digit.column);
        shift += digit.bits;
    }
    if words.len() >= WORTH_RADIX_SORT && shift <= u64::BITS {
        let mut spare = vec![Word::from(0); words.len()];
        radix_sort(&mut words, &mut spare, position_bits..shift, false);
    } else {
        words.sort_unstable();
    }
    for (pair, shared) in words.windows(2).zip(&mut order.shared_columns[1..]) {
        *shared = column_of_difference[(u128::BITS - (pair[0].into() ^ pair[1].into()).leading_zeros()) as usize];
    }
    let position = |word: &Word| (*word).into() as usize & ((1 << position_bits) - 1);
    match is_first {
        true => order.rows.iter_mut().zip(&words).for_each(|(row, word)| *row = position(word) as u32),
        false => order.rows = words.iter().map(|word| order.rows[position(word)]).collect(),
    }
}

/// A stable sort by some of the low 64 bits, which leaves the result in `spare` if `into_spare`.
///
/// Words that do not fit the cache are first divided by their highest bits. Then each part is sorted least significant
/// bits first.
fn radix_sort<'a, Word>(mut words: &'a mut [Word], mut spare: &'a mut [Word], bits: Range<u32>, mut into_spare: bool)
where
    Word: Copy + Ord + Into<u128>,
{
    if words.len() > CACHED_WORDS && bits.len() as u32 > RADIX_BITS {
        let rest = bits.start..bits.end - DIVIDING_BITS;
        let ends = counting_sort(words, spare, rest.end..bits.end);
        for (start, &end) in iter::once(0).chain(ends).zip(&ends[..1 << DIVIDING_BITS]) {
            let part = start as usize..end as usize;
            radix_sort(&mut spare[part.clone()], &mut words[part], rest.clone(), !into_spare);
        }
        return;
    }
    if words.len() < WORTH_RADIX_SORT {
        words.sort_unstable();
    } else {
        let width = (bits.len() as u32).div_ceil((bits.len() as u32).div_ceil(RADIX_BITS));
        for shift in bits.clone().step_by(width as usize) {
            counting_sort(words, spare, shift..bits.end.min(shift + width));
            (words, spare, into_spare) = (spare, words, !into_spare);
        }
    }
    if into_spare {
        spare.copy_from_slice(words);
    }
}

/// Sorts by at most `RADIX_BITS` bits, and returns where the words with each value of them end.
fn counting_sort<Word: Copy + Into<u128>>(words: &[Word], sorted: &mut [Word], bits: Range<u32>) -> [u32; RADIX] {
    // The second mask changes nothing, but spares a check of the bounds.
    let slot = |word: Word| (word.into() as u64 >> bits.start) as usize & ((1 << bits.len()) - 1) & (RADIX - 1);
    let mut next = [0u32; RADIX];
    words.iter().for_each(|&word| next[slot(word)] += 1);
    next[..1 << bits.len()].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for &word in words {
        let place = &mut next[slot(word)];
        sorted[*place as usize] = word;
        *place += 1;
    }
    next
}

struct Digit {
    column: u16,
    /// It is empty if all rows are equal.
    values: Vec<u64>,
    bits: u32,
}

impl Digit {
    fn new(array: &ArrayRef, options: SortOptions) -> Result<Self> {
        use DataType::*;
        let signed = |value: i64| (value as u64) ^ 1 << 63;
        let digit = match array.data_type() {
            Boolean | Int8 | Int16 | Int32 | UInt8 | UInt16 | Date32 | Time32(_) => {
                Self::of::<Int32Type>(&cast(array, &Int32)?, options, |value| signed(value.into()))
            }
            Int64 | UInt32 | Date64 | Time64(_) | Timestamp(..) | Duration(_) => {
                Self::of::<Int64Type>(&cast(array, &Int64)?, options, signed)
            }
            Float64 => Self::of::<Float64Type>(array, options, |value| {
                // The IEEE total order, which is also that of Arrow's row encoding and so of the cuts.
                let bits = value.to_bits();
                if value.is_sign_negative() { !bits } else { bits | 1 << 63 }
            }),
            Decimal128(..)
                if array.as_primitive::<Decimal128Type>().iter().flatten().all(|x| i64::try_from(x).is_ok()) =>
            {
                Self::of::<Decimal128Type>(array, options, |value| signed(value as i64))
            }
            _ => None,
        };
        if let Some(digit) = digit {
            return Ok(digit);
        }
        let ranks: ArrayRef = Arc::new(UInt64Array::new(dense_ranks(array)?.into(), array.logical_nulls()));
        Ok(Self::of::<UInt64Type>(&ranks, options, |rank| rank).expect("there are fewer ranks than 2^64"))
    }

    /// `ordinal` must keep the order of the values. Fails if they span all 64 bits, which leaves no number for NULL.
    fn of<T: ArrowPrimitiveType>(
        array: &ArrayRef,
        options: SortOptions,
        ordinal: impl Fn(T::Native) -> u64,
    ) -> Option<Self> {
        let array = array.as_primitive::<T>();
        let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
        let widen = |range: (u64, u64), values: &[T::Native]| {
            values.iter().map(|&value| ordinal(value)).fold(range, |(min, max), value| (min.min(value), max.max(value)))
        };
        // What lies under a NULL must not widen the range.
        let (min, max) = match nulls {
            None => widen((u64::MAX, 0), array.values()),
            Some(nulls) => nulls
                .valid_slices()
                .fold((u64::MAX, 0), |range, (start, end)| widen(range, &array.values()[start..end])),
        };
        let largest = if min > max { 0 } else { (max - min).checked_add(nulls.is_some().into())? };
        if largest == 0 {
            return Some(Self { column: 0, values: Vec::new(), bits: 0 });
        }
        // Inverting the bits of an ordinal reverses the order. It wraps only for what lies under a NULL.
        let (inversion, least) = if options.descending { (u64::MAX, !max) } else { (0, min) };
        let base = least.wrapping_sub((nulls.is_some() && options.nulls_first).into());
        let mut values: Vec<u64> =
            array.values().iter().map(|&value| (ordinal(value) ^ inversion).wrapping_sub(base)).collect();
        if let Some(nulls) = nulls {
            let null = if options.nulls_first { 0 } else { largest };
            (!nulls.inner()).set_indices().for_each(|row| values[row] = null);
        }
        Some(Self { column: 0, values, bits: bits_for(largest) })
    }
}

/// For any type: sorts the distinct values once, and gives each row its value's place among them.
fn dense_ranks(array: &ArrayRef) -> Result<Vec<u64>> {
    let mut distinct = new_group_values(schema_of([array.data_type()]), &GroupOrdering::None)?;
    let (mut ranks, mut groups) = (Vec::with_capacity(array.len()), Vec::new());
    for start in (0..array.len()).step_by(BATCH_ROWS) {
        distinct.intern(&[array.slice(start, BATCH_ROWS.min(array.len() - start))], &mut groups)?;
        ranks.extend(groups.iter().map(|&group| group as u64));
    }
    let distinct = distinct.emit(datafusion::logical_expr::EmitTo::All)?;
    let rows = encode_order([(&distinct[0], SortOptions::default())])?;
    let mut sorted: Vec<_> = rows.iter().zip(0usize..).collect();
    sorted.sort_unstable();
    let mut rank_of_group = vec![0; sorted.len()];
    sorted.iter().zip(0..).for_each(|(&(_, group), rank)| rank_of_group[group] = rank);
    ranks.iter_mut().for_each(|rank| *rank = rank_of_group[*rank as usize]);
    Ok(ranks)
}
