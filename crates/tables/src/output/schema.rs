//! Delta has fewer types than Arrow. Each column is written as the nearest one, or refused before the job runs.
//!
//! Timestamps are in microseconds, and stay without a zone if they had none. Unsigned integers widen, but a 64-bit one
//! cannot. A table that exists keeps its own types, to which a column of the same kind is cast.
//!
//! Invariant: a value is stored exactly, or it fails the job. Beside a decimal, a float stands for its shortest digits. The one
//! exception is a decimal with a fraction, which becomes the nearest double, as it does wherever it meets one.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, ListArray, MapArray, StringArray, StructArray, UInt64Array,
    new_null_array,
};
use arrow::compute::{cast_with_options, is_null, nullif, take};
use arrow::datatypes::{DataType, Decimal128Type, Field, FieldRef, Float64Type, Schema, TimeUnit};
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use itertools::Itertools;
use reweave_functions::casts::prepare;

use crate::decimals::parse_exactly;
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
        let has_twins = |it: &DataType| matches!(it, DataType::Struct(fields) if !fields.iter().map(|it| it.name().to_lowercase()).all_unique());
        if contains(&plain(data_type), has_twins) {
            return Err(format!("{name} has two fields whose names Delta cannot tell apart, since it ignores case"));
        }
        let refusal = || format!("a Delta table cannot hold {name}, which is {data_type}: cast it to another type");
        fields.push(Field::new(name, nearest(&plain(data_type)).ok_or_else(refusal)?, true));
    }

    let mut partition_columns = Vec::new();
    for name in partition_by {
        match find(&fields, name).map(|at| &fields[at]) {
            None => return Err(format!("the output has no column {name} to be partitioned by")),
            Some(field) if partition_columns.contains(field.name()) => return Err(format!("{name} is listed twice")),
            Some(field) => partition_columns.push(field.name().clone()),
        }
    }
    let schema = Schema::new(fields);
    check_partitioning(&schema, &partition_columns)?;
    Ok((schema, partition_columns))
}

/// Writers do not agree on how to spell bytes as a partition value, and a file needs a column to hold its rows.
pub(super) fn check_partitioning(schema: &Schema, partition_columns: &[String]) -> Result<(), String> {
    let (keys, stored): (Vec<_>, Vec<_>) = schema.fields().iter().partition(|it| partition_columns.contains(it.name()));
    let has_no_text = |it: &DataType| it.is_nested() || matches!(it, DataType::Binary | DataType::Null);
    match keys.iter().find(|key| has_no_text(key.data_type())) {
        Some(key) => Err(format!("the output cannot be partitioned by {}, which is {}", key.name(), key.data_type())),
        None if stored.iter().all(|field| field.data_type().is_null()) => {
            Err("the output needs a column that it is not partitioned by, and that has a type".into())
        }
        None => Ok(()),
    }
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

/// As [`is_same_kind`], but it does not look inside lists and structs.
fn is_same_shape(from: &DataType, to: &DataType) -> bool {
    is_same_kind(from, to) || from.is_nested() && std::mem::discriminant(from) == std::mem::discriminant(to)
}

pub fn cast_exactly(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    use DataType::*;
    if column.logical_null_count() == column.len() {
        return Ok(new_null_array(to, column.len()));
    }
    let mut column = adapt(column, &plain(column.data_type()), false)?;
    // Such a column was taken to have no values.
    match column.data_type() {
        Utf8 if to.is_nested() => return exec_err!("it has text, which is no {to}: cast it"),
        from if !from.is_string() && !is_same_shape(from, to) => {
            return exec_err!("it has {from}, which is no {to}: cast it");
        }
        _ => {}
    }
    if matches!(to, List(_) | Map(..)) {
        // This drops the items that no row has, such as those beyond a slice, which must not fail the job.
        column = take(&column, &UInt64Array::from_iter_values(0..column.len() as u64), None)?;
    }
    let nulls = column.nulls().cloned();
    Ok(match to {
        Struct(fields) => {
            let (stored, is_hidden) = (column.as_struct(), is_null(&column)?);
            let child = |field: &FieldRef| match find(stored.fields(), field.name()).map(|at| stored.column(at)) {
                Some(child) if child.data_type().is_null() => cast_exactly(child, field.data_type()),
                // What lies under a NULL must not fail the job.
                Some(child) => cast_exactly(&nullif(child, &is_hidden)?, field.data_type()),
                None => exec_err!("it has no field {}", field.name()),
            };
            Arc::new(StructArray::try_new(fields.clone(), fields.iter().map(child).try_collect()?, nulls)?)
        }
        List(item) => {
            let list = column.as_list::<i32>();
            let items = cast_exactly(list.values(), item.data_type())?;
            Arc::new(ListArray::try_new(item.clone(), list.offsets().clone(), items, nulls)?)
        }
        Map(entries, _) if let Struct(pair) = entries.data_type() => {
            let map = column.as_map();
            let children = [map.keys(), map.values()].into_iter().zip(pair);
            let children = children.map(|(child, field)| cast_exactly(child, field.data_type())).try_collect()?;
            let pairs = StructArray::try_new(pair.clone(), children, None)?;
            Arc::new(MapArray::try_new(entries.clone(), map.offsets().clone(), pairs, nulls, false)?)
        }
        _ => {
            let cast = cast_values(column, to)?;
            // A cast to the same type looks at no value, and Parquet would cut a decimal that is longer than its type.
            if let &Decimal128(precision, _) = to {
                cast.as_primitive::<Decimal128Type>().validate_decimal_precision(precision)?;
            }
            cast
        }
    })
}

/// Casts a column that is not nested, and checks each value by casting it back.
fn cast_values(column: ArrayRef, to: &DataType) -> Result<ArrayRef> {
    use DataType::*;
    let cast = |column: &ArrayRef, to: &DataType| cast_with_options(column, to, &strictly());
    let column = match column.data_type() {
        from if from == to => return Ok(column),
        Timestamp(unit, Some(_)) => cast(&column, &Timestamp(*unit, Some("UTC".into())))?,
        from @ (Float16 | Decimal256(..) | Decimal128(_, ..0)) => cast(&column, &nearest(from).unwrap_or(Null))?,
        _ => column,
    };
    let from = column.data_type();
    let remedy = match to {
        Timestamp(_, None) => "cast it to TIMESTAMP",
        Timestamp(..) => "cast it to TIMESTAMPTZ",
        _ => "cast it",
    };
    let changed =
        || exec_datafusion_err!("a value would change if it were cast from {from} to {to}; {remedy} in the query");
    // Arrow converts between floats and decimals in floating point, which makes 1.100000000000000128 of 1.1.
    let as_decimals = |floats: &ArrayRef, decimal: &DataType, scale: i8| -> Result<ArrayRef> {
        let texts = cast(floats, &Utf8)?;
        let digits = |text: Option<&str>| text.map(|it| parse_exactly(it, scale).ok_or_else(changed)).transpose();
        let digits: Decimal128Array = texts.as_string::<i32>().iter().map(digits).try_collect()?;
        Ok(Arc::new(digits.with_data_type(decimal.clone())))
    };
    let (result, back) = match (from, to) {
        (Float32 | Float64, &Decimal128(_, scale)) => return as_decimals(&column, to, scale),
        (Decimal128(_, 1..), Float64) => return Ok(cast(&prepare(&column, to)?, to)?),
        (&Decimal128(_, scale), Float32 | Float64) => {
            let floats = cast(&cast(&column, &Utf8)?, to)?;
            (floats.clone(), as_decimals(&floats, from, scale)?)
        }
        _ => {
            let result = cast(&column, to)?;
            (result.clone(), cast(&result, from)?)
        }
    };
    let is_same = match from.is_floating() {
        // Arrow compares floats by their bits, by which -0.0 is not 0.
        true => {
            let (before, after) = (cast(&column, &Float64)?, cast(&back, &Float64)?);
            let mut pairs = before.as_primitive::<Float64Type>().iter().zip(after.as_primitive::<Float64Type>());
            pairs.all(|(before, after)| before == after || [before, after].iter().all(|it| it.is_some_and(f64::is_nan)))
        }
        false => *back == *column,
    };
    if is_same { Ok(result) } else { Err(changed()) }
}

/// Arrow lets a NULL struct hide a field that is NOT NULL. Spark does not, unless the struct is in a list or a map, and could no
/// longer rewrite a file with such a row.
pub(super) fn check_required_fields(column: &ArrayRef) -> Result<()> {
    let Some(structs) = column.as_struct_opt() else { return Ok(()) };
    structs.fields().iter().zip(structs.columns()).try_for_each(|(field, values)| {
        if !field.is_nullable() && values.null_count() > 0 {
            return exec_err!("its field {} is NOT NULL, so the struct must not be NULL either", field.name());
        }
        check_required_fields(values)
    })
}

/// Checks the texts within a column that [`cast_exactly`] gave against its type as Spark spells it, such as
/// `struct<id:int,codes:array<varchar(3)>>`.
pub(super) fn check_lengths(column: &ArrayRef, declared: &str) -> Result<()> {
    let limit_of = |part: &str| match part.rsplit(':').next()?.trim() {
        name if name.split(' ').next() == Some("string") => Some(usize::MAX),
        name => name.trim_start_matches("var").strip_prefix("char(")?.split_once(')')?.0.parse().ok(),
    };
    let (limits, texts) = (declared.split(['<', ',', '>']).filter_map(limit_of).collect_vec(), texts_in(column));
    if limits.len() != texts.len() {
        return exec_err!("Reweave cannot enforce its type {declared}");
    }
    for (texts, limit) in texts.into_iter().zip(limits) {
        if texts.iter().flatten().any(|text| text.len() > limit && text.chars().count() > limit) {
            return exec_err!("a text is longer than {limit} characters, which its type {declared} forbids");
        }
    }
    Ok(())
}

/// The arrays of text within a column, in the order in which its type lists them.
fn texts_in(column: &ArrayRef) -> Vec<&StringArray> {
    match column.data_type() {
        DataType::Utf8 => vec![column.as_string()],
        DataType::List(_) => texts_in(column.as_list::<i32>().values()),
        DataType::Map(..) => column.as_map().entries().columns().iter().flat_map(texts_in).collect(),
        DataType::Struct(_) => column.as_struct().columns().iter().flat_map(texts_in).collect(),
        _ => Vec::new(),
    }
}

/// Whether this type, or any within it, is one that `is_wanted`.
pub(super) fn contains(data_type: &DataType, is_wanted: fn(&DataType) -> bool) -> bool {
    is_wanted(data_type)
        || match data_type {
            DataType::List(child) | DataType::Map(child, _) => contains(child.data_type(), is_wanted),
            DataType::Struct(fields) => fields.iter().any(|field| contains(field.data_type(), is_wanted)),
            _ => false,
        }
}
