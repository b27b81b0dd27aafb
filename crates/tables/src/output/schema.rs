//! Delta has fewer types than Arrow. Each column is written as the nearest one, or refused before the job runs.
//!
//! Timestamps keep microseconds, and stay without a zone if they had none. Unsigned integers widen; a 64-bit one
//! cannot, and fails the job if it passes 2^63. A table that exists keeps its own types: a column of the same kind is
//! cast to them, and a value that the cast would change fails the job.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, make_array, new_null_array};
use arrow::compute::cast_with_options;
use arrow::datatypes::{DataType, Decimal128Type, Field, Schema, TimeUnit};
use arrow::error::ArrowError;
use datafusion::common::{Result, exec_err};

use crate::types::{adapt, find, plain, strictly};

/// The columns of a new table for these rows, and the partition columns as it spells them.
pub(super) fn for_delta(schema: &Schema, partition_by: &[String]) -> Result<(Schema, Vec<String>), String> {
    let mut names = HashSet::new();
    let mut fields = Vec::new();
    for field in schema.fields() {
        let (name, data_type) = (field.name(), field.data_type());
        if !names.insert(name.to_lowercase()) {
            return Err(format!("the output has two columns named {name}: rename one with AS"));
        }
        let refusal = || format!("a Delta table cannot hold {name}, which is {data_type}: cast it to another type");
        fields.push(Field::new(name, nearest(&plain(data_type)).ok_or_else(refusal)?, true));
    }

    let mut partition_columns = Vec::new();
    for name in partition_by {
        match fields.iter().find(|field| field.name().eq_ignore_ascii_case(name)) {
            None => return Err(format!("the output has no column {name} to be partitioned by")),
            Some(field) if field.data_type().is_nested() || *field.data_type() == DataType::Binary => {
                return Err(format!("the output cannot be partitioned by {name}, which is {}", field.data_type()));
            }
            Some(field) if partition_columns.contains(field.name()) => return Err(format!("{name} is listed twice")),
            Some(field) => partition_columns.push(field.name().clone()),
        }
    }
    if partition_columns.len() == fields.len() {
        return Err("the output needs a column that it is not partitioned by".into());
    }
    Ok((Schema::new(fields), partition_columns))
}

pub(super) fn nearest(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    let child = |name: &str, field: &Field| Some(Field::new(name, nearest(field.data_type())?, field.is_nullable()));
    Some(match data_type {
        Boolean | Int8 | Int16 | Int32 | Int64 | Float32 | Float64 | Utf8 | Binary | Date32 => data_type.clone(),
        Null => Utf8,
        UInt8 => Int16,
        UInt16 => Int32,
        UInt32 | UInt64 => Int64,
        Float16 => Float32,
        FixedSizeBinary(_) => Binary,
        Date64 => Date32,
        Timestamp(_, zone) => Timestamp(TimeUnit::Microsecond, zone.as_ref().map(|_| "UTC".into())),
        &Decimal128(_, scale) | &Decimal256(_, scale) if scale < 0 => Decimal128(38, 0),
        &Decimal128(precision, scale) | &Decimal256(precision, scale) if scale <= 38 => {
            Decimal128(precision.min(38), scale)
        }
        // Parquet's name for the items, which is what readers expect.
        List(item) => List(Arc::new(child("element", item)?)),
        Struct(fields) if !fields.is_empty() => {
            Struct(fields.iter().map(|field| child(field.name(), field)).collect::<Option<_>>()?)
        }
        Map(entries, _) => Map(Arc::new(child("entries", entries)?), false),
        _ => return None,
    })
}

/// Whether a column may be cast to a table's type. Its values are checked by [`cast_exactly`].
pub(super) fn is_same_kind(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match (from, to) {
        (Null, _) => true,
        (List(from), List(to)) | (Map(from, _), Map(to, _)) => is_same_kind(from.data_type(), to.data_type()),
        (Struct(from), Struct(to)) => {
            let fits = |field: &Field, at: usize| is_same_kind(field.data_type(), to[at].data_type());
            from.len() == to.len() && from.iter().all(|field| find(to, field.name()).is_some_and(|at| fits(field, at)))
        }
        // A day is commonly given as text, as in `'${day}' AS day`.
        (Utf8, Date32) | (Date32 | Date64 | Timestamp(..), Date32 | Timestamp(..)) => true,
        _ => from.is_numeric() && to.is_numeric() || nearest(from).as_ref() == Some(to),
    }
}

pub(super) fn cast_exactly(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    if column.logical_null_count() == column.len() {
        return Ok(new_null_array(to, column.len()));
    }
    let from = nearest(&plain(column.data_type())).expect("the column was accepted before the job ran");
    let column = cast_with_options(column, &from, &strictly())?;
    let cast = adapt(&column, to, false)?;
    if from != *to && *adapt(&cast, &from, false)? != *column {
        return exec_err!("a value would change if it were cast from {from} to {to}; cast it in the query");
    }
    check_precision(&cast)?;
    Ok(cast)
}

/// A cast to the same type looks at no value, and Parquet would cut a decimal that is longer than its type.
fn check_precision(column: &dyn Array) -> Result<(), ArrowError> {
    match column.data_type() {
        DataType::Decimal128(digits, _) => column.as_primitive::<Decimal128Type>().validate_decimal_precision(*digits),
        nested if nested.is_nested() => {
            column.to_data().child_data().iter().try_for_each(|child| check_precision(&make_array(child.clone())))
        }
        _ => Ok(()),
    }
}

pub(super) fn has_timestamps_without_zone(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(_, zone) => zone.is_none(),
        DataType::List(child) | DataType::Map(child, _) => has_timestamps_without_zone(child.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_timestamps_without_zone(field.data_type())),
        _ => false,
    }
}
