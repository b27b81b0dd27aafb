//! A stable sort on packed keys.
//!
//! Each column becomes a *digit*: integers in the same order, as narrow as the column's range allows. Digits are
//! packed into one machine word with the row's position below them, and the words are sorted. Keys too wide for one
//! word take several passes, least significant first.

use std::iter;
use std::ops::{BitXorAssign, Range, RangeInclusive, Shl};
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, Int64Array, PrimitiveArray, RecordBatch, Scalar,
    UInt32Array,
};
use arrow::compute::kernels::cmp;
use arrow::compute::{SortOptions, cast, filter_record_batch, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use itertools::Itertools;
use reweave_shuffle::{SortKey, encode_order, prefetch, with_widest_vectors};

use crate::batches::{BATCH_ROWS, Batches, bytes_of};
use crate::expression::schema_of;
use crate::memory::{Memory, collect};
use crate::selection::Selection;

/// The counts for this many bits fit the processor's nearest cache.
const RADIX_BITS: u32 = 11;
const RADIX: usize = 1 << RADIX_BITS;
const WORTH_RADIX_SORT: usize = 512;
/// This many words, and room for as many again, fit the next cache.
const CACHED_WORDS: usize = 1 << 15;
/// Words that do not fit the cache are divided by this many bits at a time. With more, they would be written to too many
/// places at once.
const DIVIDING_BITS: RangeInclusive<u32> = 7..=9;
/// Two cache lines.
const WORDS_AHEAD: usize = 16;
/// Words are built this many at a time, so that they stay in the cache while each digit is added.
const TILE_ROWS: usize = 2048;
/// The sort's working memory for each row: two words and two positions. Each key column adds a digit.
pub(crate) const WORKING_BYTES_PER_ROW: usize = 26;

/// Sorts the input, and returns its first `fetch` rows.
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
    let position_bits = bits_for(rows.saturating_sub(1) as u64);
    let mut passes = vec![Vec::<Digit>::new()];
    let bits_in = |pass: &[Digit]| position_bits + pass.iter().map(Digit::bits).sum::<u32>();
    for digit in Digit::of_each(columns)?.into_iter().rev() {
        match passes.last_mut() {
            Some(pass) if bits_in(pass) + digit.bits() <= u128::BITS => pass.push(digit),
            _ => passes.push(vec![digit]),
        }
    }
    let sort = |pass: &[Digit]| match bits_in(pass) {
        ..=u64::BITS => sort_by::<u64>(pass, rows, position_bits, columns.len() as u16),
        _ => sort_by::<u128>(pass, rows, position_bits, columns.len() as u16),
    };
    let mut order = sort(&passes[0]);
    for pass in &passes[1..] {
        let earlier = UInt32Array::from(order.rows);
        order = sort(&pass.iter().map(|digit| digit.of_rows(&earlier)).collect::<Result<Vec<_>>>()?);
        order.rows.iter_mut().for_each(|row| *row = earlier.value(*row as usize));
    }
    // The last pass told rows apart by its own columns alone.
    for digit in passes.iter().rev().skip(1).flatten() {
        for (pair, shared) in order.rows.windows(2).zip(&mut order.shared_columns[1..]) {
            if *shared > digit.column && digit.value(pair[0]) != digit.value(pair[1]) {
                *shared = digit.column;
            }
        }
    }
    Ok(order)
}

/// The rows that are the first peers of all, and those that are the last. This needs no sort.
pub(crate) fn extremes(columns: &[(ArrayRef, SortOptions)], rows: usize) -> Result<[Vec<u32>; 2]> {
    let digits = Digit::of_each(columns)?;
    let Some((leading, others)) = digits.split_first() else { return Ok([(); 2].map(|()| (0..rows as u32).collect())) };
    let [mut first, mut last] = [Vec::new(), Vec::new()];
    for start in (0..rows).step_by(TILE_ROWS) {
        let mut values = [0u64; TILE_ROWS];
        let values = &mut values[..TILE_ROWS.min(rows - start)];
        leading.add_to(values, start, 0);
        for (&value, row) in values.iter().zip(start as u32..) {
            if value == 0 {
                first.push(row);
            } else if value == leading.largest {
                last.push(row);
            }
        }
    }
    for digit in others {
        first = first.into_iter().min_set_by_key(|&row| digit.value(row));
        last = last.into_iter().max_set_by_key(|&row| digit.value(row));
    }
    Ok([first, last])
}

/// A number for each row, which compares as the row does.
pub(crate) struct Cells {
    pub of_row: Vec<u32>,
    pub count: usize,
    /// The rows that are equal in the first `keys` columns have a range of so many cells, a power of two, to themselves.
    pub per_key: usize,
}

/// Returns `None` unless arithmetic can give the cells, and their `count` and `per_key` are few enough.
pub(crate) fn cells_of(
    columns: &[(ArrayRef, SortOptions)],
    keys: usize,
    rows: usize,
    are_few: impl Fn(usize, usize) -> bool,
) -> Result<Option<Cells>> {
    let is_number = |(column, _): &(ArrayRef, SortOptions)| match column.data_type() {
        DataType::UInt64 | DataType::Interval(_) => false,
        other => {
            other.is_integer() || other.is_temporal() || matches!(other, DataType::Boolean | DataType::Decimal128(..))
        }
    };
    let digits_of = |rows: usize| -> Result<Option<(Vec<Digit>, usize, usize)>> {
        let columns = columns.iter().map(|(column, options)| (column.slice(0, rows), *options)).collect_vec();
        let digits = Digit::of_each(&columns)?;
        let with = |last: usize, digit: &Digit| {
            last.checked_mul(1usize.checked_shl(digit.bits())?)?.checked_add(digit.largest as usize)
        };
        let last = digits.iter().try_fold(0, with).filter(|&last| last < u32::MAX as usize);
        let order_bits: u32 = digits.iter().filter(|digit| usize::from(digit.column) >= keys).map(Digit::bits).sum();
        Ok(last.map(|last| (digits, last + 1, 1 << order_bits)).filter(|it| are_few(it.1, it.2)))
    };
    // The first rows nearly always show it if the range is too wide.
    if !columns.iter().all(is_number) || rows > TILE_ROWS && digits_of(TILE_ROWS)?.is_none() {
        return Ok(None);
    }
    let Some((digits, count, per_key)) = digits_of(rows)? else { return Ok(None) };
    let mut cells = Vec::with_capacity(rows);
    for start in (0..rows).step_by(TILE_ROWS) {
        let (mut words, mut shift) = ([0u64; TILE_ROWS], 0);
        let words = &mut words[..TILE_ROWS.min(rows - start)];
        for digit in digits.iter().rev() {
            digit.add_to(words, start, shift);
            shift += digit.bits();
        }
        cells.extend(words.iter().map(|&word| word as u32));
    }
    Ok(Some(Cells { of_row: cells, count, per_key }))
}

fn bits_for(largest: u64) -> u32 {
    u64::BITS - largest.leading_zeros()
}

/// An integer that holds a row's digits and its position.
trait Word: Copy + Ord + From<u64> + Into<u128> + Shl<u32, Output = Self> + BitXorAssign {}

impl Word for u64 {}
impl Word for u128 {}

/// Makes one pass of the sort. `digits` has the least significant first, and rows that agree in all of them are equal
/// in all `columns`.
fn sort_by<W: Word>(digits: &[Digit], rows: usize, position_bits: u32, columns: u16) -> Order {
    let ends = digits.iter().scan(position_bits, |end, digit| Some(*end + digit.bits()).inspect(|next| *end = *next));
    let shifts = iter::once(position_bits).chain(ends).collect_vec();
    let mut words = Vec::<W>::with_capacity(rows);
    for start in (0..rows).step_by(TILE_ROWS) {
        words.extend((start..rows.min(start + TILE_ROWS)).map(|position| W::from(position as u64)));
        digits.iter().zip(&shifts).for_each(|(digit, &shift)| digit.add_to(&mut words[start..], start, shift));
    }
    let bits = position_bits..shifts[digits.len()];
    if rows >= WORTH_RADIX_SORT && !bits.is_empty() && bits.end <= u64::BITS {
        radix_sort(&mut words, &mut vec![W::from(0); rows], bits, false);
    } else {
        words.sort_unstable();
    }

    // This table gives the first column in which two words differ, from the position of their highest differing bit.
    let mut column_of_difference = [columns; u128::BITS as usize + 1];
    digits.iter().zip(shifts).for_each(|(digit, shift)| column_of_difference[shift as usize + 1..].fill(digit.column));
    let shared = |pair: &[W]| {
        // The lowest bit is a position's. With it set, the count needs no branch for zero.
        column_of_difference[(u128::BITS - (pair[0].into() ^ pair[1].into() | 1).leading_zeros()) as usize]
    };
    let position = |&word: &W| (word.into() as u64 & ((1 << position_bits) - 1)) as u32;
    let mut order = Order { rows: Vec::with_capacity(rows), shared_columns: Vec::with_capacity(rows) };
    order.shared_columns.extend((rows > 0).then_some(columns));
    for start in (0..rows).step_by(TILE_ROWS) {
        order.rows.extend(words[start..rows.min(start + TILE_ROWS)].iter().map(position));
        order.shared_columns.extend(words[start..rows.min(start + TILE_ROWS + 1)].windows(2).map(shared));
    }
    order
}

/// A stable sort by some of the low 64 bits, which leaves the result in `spare` if `into_spare`.
///
/// Words that do not fit the cache are first divided by their highest bits. Then each part is sorted least significant
/// bits first.
fn radix_sort<'a, W: Word>(mut words: &'a mut [W], mut spare: &'a mut [W], bits: Range<u32>, mut into_spare: bool) {
    if words.len() > CACHED_WORDS && bits.len() as u32 > RADIX_BITS {
        let width = (words.len() / (2 * WORTH_RADIX_SORT)).ilog2().clamp(*DIVIDING_BITS.start(), *DIVIDING_BITS.end());
        let rest = bits.start..bits.end - width;
        let ends = counting_sort::<W, true>(words, spare, rest.end..bits.end);
        for (start, &end) in iter::once(0).chain(ends).zip(&ends[..1 << width]) {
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
            counting_sort::<W, false>(words, spare, shift..bits.end.min(shift + width));
            (words, spare, into_spare) = (spare, words, !into_spare);
        }
    }
    if into_spare {
        spare.copy_from_slice(words);
    }
}

/// Sorts by at most `RADIX_BITS` bits, and returns where the words with each value of them end.
fn counting_sort<W: Word, const PREFETCHES: bool>(words: &[W], sorted: &mut [W], bits: Range<u32>) -> [u32; RADIX] {
    // The second mask changes nothing, but spares a check of the bounds.
    let slot = |word: W| (word.into() as u64 >> bits.start) as usize & ((1 << bits.len()) - 1) & (RADIX - 1);
    let mut next = [0u32; RADIX];
    words.iter().for_each(|&word| next[slot(word)] += 1);
    next[..1 << bits.len()].iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for &word in words {
        let place = &mut next[slot(word)];
        sorted[*place as usize] = word;
        if PREFETCHES && let Some(later) = sorted.get(*place as usize + WORDS_AHEAD) {
            prefetch(later);
        }
        *place += 1;
    }
    next
}

/// One column's values as integers from zero up, in the order of the sort. They are computed as they are needed.
#[derive(Clone)]
struct Digit {
    column: u16,
    /// Integers in the ascending order of the column's values.
    ordinals: Int64Array,
    /// An ordinal's bits are flipped by this, to reverse the order, and then `base` is taken away.
    inversion: u64,
    base: u64,
    null: u64,
    largest: u64,
}

impl Digit {
    /// The digit of each column, except those in which all rows are equal.
    fn of_each(columns: &[(ArrayRef, SortOptions)]) -> Result<Vec<Self>> {
        let digits = columns.iter().zip(0..).map(|((array, options), column)| Self::new(column, array, *options));
        digits.flatten_ok().collect()
    }

    fn new(column: u16, array: &ArrayRef, options: SortOptions) -> Result<Option<Self>> {
        use DataType::*;
        // DataFusion's table of distinct values panics if it is left empty.
        if array.is_empty() {
            return Ok(None);
        }
        let has_nulls = array.logical_null_count() > 0;
        let mut ordinals = match array.data_type() {
            Boolean | Int8 | Int16 | Int32 | UInt8 | UInt16 | Date32 | Time32(_) => Some(cast(array, &Int32)?),
            Int64 | UInt32 | Date64 | Time64(_) | Timestamp(..) | Duration(_) => Some(cast(array, &Int64)?),
            // The IEEE total order, which is also that of Arrow's row encoding and so of the cuts.
            Float64 => Some(Arc::new(array.as_primitive::<Float64Type>().unary::<_, Int64Type>(|value| {
                value.to_bits() as i64 ^ if value.is_sign_negative() { i64::MAX } else { 0 }
            })) as _),
            Decimal128(..) => {
                let narrowed = array.as_primitive::<Decimal128Type>().try_unary::<_, Int64Type, _>(i64::try_from);
                narrowed.ok().map(|ordinals| Arc::new(ordinals) as _)
            }
            _ => None,
        };
        let (ordinals, min, max, largest) = loop {
            let ranks =
                || Result::<ArrayRef>::Ok(Arc::new(Int64Array::new(dense_ranks(array)?.into(), array.logical_nulls())));
            let ordinals = ordinals.take().map_or_else(ranks, Ok)?;
            let range = ordinals.as_primitive_opt::<Int32Type>().map(range_of);
            let Some((min, max)) = range.unwrap_or_else(|| range_of(ordinals.as_primitive::<Int64Type>())) else {
                return Ok(None);
            };
            // Values that span all 64 bits leave no number for NULL, but their ranks do.
            if let Some(largest) = max.abs_diff(min).checked_add(has_nulls.into()) {
                break (ordinals, min, max, largest);
            }
        };
        if largest == 0 {
            return Ok(None);
        }
        let (inversion, least) = if options.descending { (u64::MAX, !max) } else { (0, min) };
        let base = (least as u64).wrapping_sub((has_nulls && options.nulls_first).into());
        let (ordinals, null) =
            (cast(&ordinals, &Int64)?.as_primitive().clone(), if options.nulls_first { 0 } else { largest });
        Ok(Some(Self { column, ordinals, inversion, base, null, largest }))
    }

    fn bits(&self) -> u32 {
        bits_for(self.largest)
    }

    fn of_rows(&self, rows: &UInt32Array) -> Result<Self> {
        Ok(Self { ordinals: take(&self.ordinals, rows, None)?.as_primitive().clone(), ..self.clone() })
    }

    fn of_ordinal(&self, ordinal: i64) -> u64 {
        (ordinal as u64 ^ self.inversion).wrapping_sub(self.base)
    }

    fn value(&self, row: u32) -> u64 {
        if self.ordinals.is_valid(row as usize) {
            self.of_ordinal(self.ordinals.value(row as usize))
        } else {
            self.null
        }
    }

    /// Puts the values of the rows from `start` on into their words, whose bits at `shift` are still zero.
    fn add_to<W: Word>(&self, words: &mut [W], start: usize, shift: u32) {
        let ordinals = &self.ordinals.values()[start..];
        let (pairs, inversion, base) = (words.iter_mut().zip(ordinals), self.inversion, self.base);
        with_widest_vectors(
            #[inline(always)]
            move || pairs.for_each(|(word, &it)| *word ^= W::from((it as u64 ^ inversion).wrapping_sub(base)) << shift),
        );
        if let Some(nulls) = self.ordinals.nulls() {
            // What lay under a NULL may have spoiled any bit. Adding it again takes it away.
            for row in (!&nulls.inner().slice(start, words.len())).set_indices() {
                words[row] ^= W::from(self.of_ordinal(ordinals[row]) ^ self.null) << shift;
            }
        }
    }
}

/// The least and the greatest value, unless all are NULL.
pub(crate) fn range_of<T: ArrowPrimitiveType<Native: Ord + Into<i64>>>(
    array: &PrimitiveArray<T>,
) -> Option<(i64, i64)> {
    let of_stretch = |(start, end): (usize, usize)| {
        let values = &array.values()[start..end];
        let first = *values.first()?;
        let (min, max) = with_widest_vectors(
            #[inline(always)]
            || values.iter().fold((first, first), |(min, max), &value| (min.min(value), max.max(value))),
        );
        Some((min.into(), max.into()))
    };
    match array.nulls() {
        None => of_stretch((0, array.len())),
        Some(nulls) => nulls.valid_slices().filter_map(of_stretch).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1))),
    }
}

/// Makes integers of a column of any type. It sorts the distinct values once, and gives each row the rank of its value.
fn dense_ranks(array: &ArrayRef) -> Result<Vec<i64>> {
    let mut distinct = new_group_values(schema_of([array.data_type()]), &GroupOrdering::None)?;
    let (mut ranks, mut groups) = (Vec::with_capacity(array.len()), Vec::new());
    for start in (0..array.len()).step_by(BATCH_ROWS) {
        distinct.intern(&[array.slice(start, BATCH_ROWS.min(array.len() - start))], &mut groups)?;
        ranks.extend(groups.iter().map(|&group| group as i64));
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

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_64;

    use super::*;

    /// Integers of this many bits, most of them far smaller. One in nine is NULL, with an extreme value under it.
    fn column(rows: usize, bits: u32) -> ArrayRef {
        let random = |row: usize| XxHash3_64::oneshot_with_seed(bits.into(), &row.to_le_bytes()) as i64;
        let value = |row| if row % 9 == 4 { i64::MIN } else { random(row) >> (64 - bits) >> (row % 4 * 7) };
        Arc::new(Int64Array::new((0..rows).map(value).collect(), Some((0..rows).map(|row| row % 9 != 4).collect())))
    }

    #[test]
    fn the_order_is_that_of_the_row_encoding() {
        // The widths take no pass, one of 64 bits, one of 128, and several.
        let widths = [&[][..], &[3], &[4, 30], &[63, 20], &[2, 64, 64, 5, 60]];
        for (rows, widths) in [0, 1, 700, 150_000].into_iter().cartesian_product(widths) {
            let options = |index: usize| SortOptions {
                descending: index % 2 == 1,
                nulls_first: (index + rows).is_multiple_of(3),
            };
            let columns = Vec::from_iter(widths.iter().zip(0..).map(|(&bits, at)| (column(rows, bits), options(at))));
            let encoded =
                columns.iter().map(|(array, options)| encode_order([(array, *options)]).unwrap()).collect_vec();
            let keys = (0..rows).map(|row| encoded.iter().map(|column| column.row(row)).collect_vec()).collect_vec();
            let key = |row: &u32| &keys[*row as usize];

            let (order, expected) =
                (sorted_order(&columns, rows).unwrap(), (0..rows as u32).sorted_by_key(key).collect_vec());
            assert!(order.rows == expected, "{rows} rows of {widths:?} bits");
            let shared =
                |pair: &[u32]| key(&pair[0]).iter().zip(key(&pair[1])).take_while(|(a, b)| a == b).count() as u16;
            assert!(expected.windows(2).map(shared).eq(order.shared_columns.into_iter().skip(1)));
            let ends = [(0..rows as u32).min_set_by_key(key), (0..rows as u32).max_set_by_key(key)];
            assert!(extremes(&columns, rows).unwrap() == ends);
        }
    }
}
