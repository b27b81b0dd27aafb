//! A stable sort on packed keys.
//!
//! Each column becomes a *digit*: integers in the same order, as narrow as the column's range allows. Digits are
//! packed into one machine word with the row's position below them, and the words are sorted. Keys too wide for one
//! word take several passes, least significant first.

use std::ops::{BitOr, Shl};

use arrow::array::{Array, ArrayRef, ArrowPrimitiveType, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, cast, take};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type, SchemaRef};
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use reweave_shuffle::SortKey;

use crate::expression::schema_of;
use crate::pipeline::{BATCH_ROWS, Batches, Memory, Selection, collect};

pub(crate) fn sort(
    input: Batches,
    schema: &SchemaRef,
    keys: &[SortKey],
    fetch: Option<u64>,
    output: Selection,
    memory: Memory,
) -> Result<RecordBatch> {
    let fetch = fetch.map_or(usize::MAX, |fetch| fetch as usize);
    let first_rows = |batches: &mut dyn Iterator<Item = Result<RecordBatch>>, output: &Selection| {
        let rows = collect(batches, schema, memory, "the input of a sort")?;
        let columns: Vec<_> = keys.iter().map(|key| (rows.column(key.column).clone(), key.options())).collect();
        let mut order = sorted_order(&columns, rows.num_rows())?;
        order.truncate(fetch);
        let order = UInt32Array::from(order);
        output.build(order.len(), |index| Ok(take(rows.column(index), &order, None)?))
    };

    // With a limit, prune whenever the rows held are mostly ones that cannot be wanted.
    let (mut held, mut held_rows) = (Vec::new(), 0);
    let mut input = input.fuse();
    while fetch < usize::MAX
        && let Some(batch) = input.next().transpose()?
    {
        held_rows += batch.num_rows();
        held.push(Ok(batch));
        if held_rows >= fetch.saturating_mul(2).max(BATCH_ROWS) {
            held = vec![Ok(first_rows(&mut held.into_iter(), &Selection::all(schema.clone()))?)];
            held_rows = fetch;
        }
    }
    first_rows(&mut held.into_iter().chain(input), &output)
}

/// The rows' positions in sorted order. Equal rows keep their order.
pub(crate) fn sorted_order(columns: &[(ArrayRef, SortOptions)], rows: usize) -> Result<Vec<u32>> {
    let mut order: Vec<u32> = (0..rows as u32).collect();
    if rows < 2 {
        return Ok(order);
    }
    let position_bits = bits_for(rows as u64 - 1);
    let (mut pass, mut pass_bits) = (Vec::new(), position_bits);
    for (array, options) in columns.iter().rev() {
        let digit = Digit::new(array, *options)?;
        if pass_bits + digit.bits > u128::BITS {
            sort_by::<u128>(std::mem::take(&mut pass), position_bits, &mut order);
            pass_bits = position_bits;
        }
        pass_bits += digit.bits;
        pass.extend(Some(digit).filter(|digit| digit.bits > 0));
    }
    match pass_bits {
        _ if pass.is_empty() => {}
        ..=u64::BITS => sort_by::<u64>(pass, position_bits, &mut order),
        _ => sort_by::<u128>(pass, position_bits, &mut order),
    }
    Ok(order)
}

fn bits_for(largest: u64) -> u32 {
    u64::BITS - largest.leading_zeros()
}

/// One pass. `digits` has the least significant first.
fn sort_by<Word>(digits: Vec<Digit>, position_bits: u32, order: &mut Vec<u32>)
where
    Word: Copy + Ord + From<u64> + Into<u128> + Shl<u32, Output = Word> + BitOr<Output = Word>,
{
    let mut words: Vec<Word> = (0..order.len() as u64).map(Word::from).collect();
    let mut shift = position_bits;
    for digit in digits {
        for (word, &row) in words.iter_mut().zip(order.iter()) {
            *word = *word | Word::from(digit.values[row as usize]) << shift;
        }
        shift += digit.bits;
    }
    words.sort_unstable();
    let position = |word: Word| word.into() as usize & ((1 << position_bits) - 1);
    *order = words.into_iter().map(|word| order[position(word)]).collect();
}

struct Digit {
    values: Vec<u64>,
    bits: u32,
}

impl Digit {
    fn new(array: &ArrayRef, options: SortOptions) -> Result<Self> {
        use DataType::*;
        let signed = |value: i64| (value as u64) ^ 1 << 63;
        let ascending = match array.data_type() {
            Boolean | Int8 | Int16 | Int32 | UInt8 | UInt16 | Date32 | Time32(_) => {
                map::<Int32Type>(&cast(array, &Int32)?, |value| signed(value.into()))
            }
            Int64 | UInt32 | Date64 | Time64(_) | Timestamp(..) | Duration(_) => {
                map::<Int64Type>(&cast(array, &Int64)?, signed)
            }
            Float64 => map::<Float64Type>(array, |value| {
                // The IEEE total order, which is also that of Arrow's row encoding and so of the cuts.
                let bits = value.to_bits();
                if value.is_sign_negative() { !bits } else { bits | 1 << 63 }
            }),
            Decimal128(..)
                if array.as_primitive::<Decimal128Type>().iter().flatten().all(|x| i64::try_from(x).is_ok()) =>
            {
                map::<Decimal128Type>(array, |value| signed(value as i64))
            }
            _ => dense_ranks(array)?,
        };
        match Self::narrowed(ascending, array, options) {
            Some(digit) => Ok(digit),
            None => Ok(Self::narrowed(dense_ranks(array)?, array, options).expect("there are fewer ranks than 2^64")),
        }
    }

    /// Fails if the values span all 64 bits, which leaves no number for NULL.
    fn narrowed(mut values: Vec<u64>, array: &ArrayRef, options: SortOptions) -> Option<Self> {
        let nulls = array.logical_nulls().filter(|nulls| nulls.null_count() > 0);
        let null_rows = nulls.as_ref().map(|nulls| !nulls.inner());
        if let (Some(nulls), Some(null_rows)) = (&nulls, &null_rows) {
            // What lies under a NULL must not widen the range.
            let valid = nulls.valid_indices().next().map_or(0, |row| values[row]);
            null_rows.set_indices().for_each(|row| values[row] = valid);
        }
        let (min, max) = values.iter().fold((u64::MAX, 0), |(min, max), &value| (min.min(value), max.max(value)));
        let largest = (max - min).checked_add(nulls.is_some().into())?;
        let first = u64::from(nulls.is_some() && options.nulls_first);
        for value in &mut values {
            *value = first + if options.descending { max - *value } else { *value - min };
        }
        let null = if options.nulls_first { 0 } else { largest };
        null_rows.iter().flat_map(|rows| rows.set_indices()).for_each(|row| values[row] = null);
        Some(Self { values, bits: bits_for(largest) })
    }
}

fn map<T: ArrowPrimitiveType>(array: &ArrayRef, ordinal: impl Fn(T::Native) -> u64) -> Vec<u64> {
    array.as_primitive::<T>().values().iter().map(|&value| ordinal(value)).collect()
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
    let rows = RowConverter::new(vec![SortField::new(distinct[0].data_type().clone())])?.convert_columns(&distinct)?;
    let mut sorted: Vec<_> = rows.iter().zip(0usize..).collect();
    sorted.sort_unstable();
    let mut rank_of_group = vec![0; sorted.len()];
    sorted.iter().zip(0..).for_each(|(&(_, group), rank)| rank_of_group[group] = rank);
    ranks.iter_mut().for_each(|rank| *rank = rank_of_group[*rank as usize]);
    Ok(ranks)
}
