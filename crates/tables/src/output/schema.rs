//! Delta has fewer types than Arrow. Each column is written as the nearest one, or refused before the job runs.
//!
//! Timestamps keep microseconds, and stay without a zone if they had none. Unsigned integers widen; a 64-bit one
//! cannot, and fails the job if it passes 2^63.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use deltalake_core::kernel::StructType;
use deltalake_core::kernel::engine::arrow_conversion::TryIntoKernel;

use crate::types::{map_of, plain};

/// The schema to write, and the partition columns as it spells them.
pub(super) fn for_delta(schema: &Schema, partition_by: &[String]) -> Result<(SchemaRef, Vec<String>), String> {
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
    let schema = Arc::new(Schema::new(fields));
    to_json(&schema)?;
    Ok((schema, partition_columns))
}

fn nearest(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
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
        List(item) => List(Arc::new(Field::new("element", nearest(item.data_type())?, true))),
        Struct(fields) if !fields.is_empty() => {
            let child = |field: &Arc<Field>| Some(Field::new(field.name(), nearest(field.data_type())?, true));
            Struct(fields.iter().map(child).collect::<Option<_>>()?)
        }
        Map(entries, _) => {
            let Struct(pair) = entries.data_type() else { return None };
            map_of(nearest(pair[0].data_type())?, nearest(pair[1].data_type())?)
        }
        _ => return None,
    })
}

/// The schema as the log holds it.
pub(super) fn to_json(schema: &Schema) -> Result<String, String> {
    let schema: StructType =
        schema.try_into_kernel().map_err(|error| format!("a Delta table cannot hold this: {error}"))?;
    serde_json::to_string(&schema).map_err(|error| error.to_string())
}

pub(super) fn has_timestamps_without_zone(data_type: &DataType) -> bool {
    match data_type {
        DataType::Timestamp(_, zone) => zone.is_none(),
        DataType::List(child) | DataType::Map(child, _) => has_timestamps_without_zone(child.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_timestamps_without_zone(field.data_type())),
        _ => false,
    }
}
