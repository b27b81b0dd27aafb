//! Puts buffered rows in bucket order, by a counting sort.
//!
//! Numbers are scattered and not gathered: that reads each batch once from end to end, and writes to only as many
//! cache lines at a time as there are buckets.

use std::cell::LazyCell;

use arrow::array::{
    Array, ArrayData, ArrayRef, BooleanBufferBuilder, RecordBatch, RecordBatchOptions, UInt32Array, make_array,
};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::{concat, take};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::error::ArrowError;

/// Returns the rows, and where each bucket ends among them. There must be at least one batch.
pub fn group_by_bucket(
    batches: Vec<RecordBatch>,
    buckets: &[u16],
    count: u32,
) -> Result<(RecordBatch, Vec<u32>), ArrowError> {
    let mut next = vec![0u32; count as usize];
    buckets.iter().for_each(|&bucket| next[bucket as usize] += 1);
    next.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
    let take_place = |&bucket: &u16| {
        next[bucket as usize] += 1;
        next[bucket as usize] - 1
    };
    let places: Vec<u32> = buckets.iter().map(take_place).collect();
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
        DataType::Decimal128(..) => scatter::<i128>(&parts, &places),
        other if other.primitive_width() == Some(4) => scatter::<i32>(&parts, &places),
        other if other.primitive_width() == Some(8) && !matches!(other, DataType::Interval(_)) => {
            scatter::<i64>(&parts, &places)
        }
        _ => take(&concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<_>>())?, &*sources, None),
    };
    let columns = columns.into_iter().map(grouped).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(places.len()));
    Ok((RecordBatch::try_new_with_options(schema, columns, &options)?, next))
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
