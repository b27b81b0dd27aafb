//! Java has no unsigned integers, and the JDBC driver gives their bits as signed ones: 200 becomes -56. So a client in Java
//! is sent the next wider signed type. It is also sent instants in UTC, since the driver shifts those of any other zone.
//! Other clients get the types that the query has.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;

use crate::query::Call;
use crate::replies::{Result, internal};

impl Call {
    /// The columns as this client is sent them.
    pub fn sent_schema(&self, schema: SchemaRef) -> SchemaRef {
        if self.is_from_java { signed_schema(&schema) } else { schema }
    }
}

pub fn signed_batch(batch: RecordBatch) -> Result<RecordBatch> {
    let schema = signed_schema(batch.schema_ref());
    if schema == batch.schema() {
        return Ok(batch);
    }
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| cast(column, field.data_type()));
    let columns: std::result::Result<_, ArrowError> = columns.collect();
    columns.and_then(|columns| RecordBatch::try_new(schema, columns)).map_err(internal)
}

fn signed_schema(schema: &Schema) -> SchemaRef {
    Arc::new(Schema::new_with_metadata(
        schema.fields().iter().map(signed).collect::<Fields>(),
        schema.metadata().clone(),
    ))
}

fn signed(field: &FieldRef) -> FieldRef {
    use DataType::*;
    let data_type = match reweave_sql::unshared(field.data_type()) {
        UInt8 => Int16,
        UInt16 => Int32,
        UInt32 => Int64,
        UInt64 => Decimal128(20, 0),
        Timestamp(unit, Some(_)) => Timestamp(unit, Some("UTC".into())),
        List(item) => List(signed(&item)),
        LargeList(item) => LargeList(signed(&item)),
        FixedSizeList(item, length) => FixedSizeList(signed(&item), length),
        Map(entries, is_sorted) => Map(signed(&entries), is_sorted),
        Struct(fields) => Struct(fields.iter().map(signed).collect()),
        other => other,
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}
