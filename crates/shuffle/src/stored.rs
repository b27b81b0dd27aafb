//! How Arrow's types are stored. Every column becomes integers of some width, or strings.
//!
//! A type that is neither, such as a list or a struct, is stored as the strings of Arrow's row encoding.

use std::sync::Arc;

use arrow::array::{Array, ArrayData, ArrayRef, AsArray, BinaryArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{ArrowNativeType, DataType, IntervalUnit};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, SortField};

/// The type that a column is cast to for storage. `None` is for types that go as Arrow's row encoding.
pub fn stored_type(data_type: &DataType) -> Option<DataType> {
    use DataType::*;
    match data_type {
        Boolean | Null => Some(Int8),
        Utf8 | Utf8View | LargeUtf8 => Some(Utf8),
        Binary | BinaryView | LargeBinary => Some(Binary),
        Dictionary(_, values) => stored_type(values),
        Decimal256(..) | Interval(IntervalUnit::DayTime | IntervalUnit::MonthDayNano) => None,
        _ => data_type.is_primitive().then(|| data_type.clone()),
    }
}

/// An estimate of the bytes that one value takes in memory.
pub fn typical_width(data_type: &DataType) -> u64 {
    stored_type(data_type).and_then(|stored| stored.primitive_width()).unwrap_or(24) as u64
}

pub enum Values {
    Int8(ScalarBuffer<i8>),
    Int16(ScalarBuffer<i16>),
    Int32(ScalarBuffer<i32>),
    Int64(ScalarBuffer<i64>),
    Int128(ScalarBuffer<i128>),
    Strings(BinaryArray),
}

/// An Arrow array, seen as it is stored.
pub struct Column {
    pub values: Values,
    pub nulls: Option<NullBuffer>,
}

impl Column {
    pub fn new(array: &ArrayRef) -> Result<Self, ArrowError> {
        let stored: ArrayRef = match stored_type(array.data_type()) {
            Some(DataType::Utf8) => cast(&cast(array, &DataType::Utf8)?, &DataType::Binary)?,
            Some(stored) => cast(array, &stored)?,
            None => {
                let rows = row_converter(array.data_type())?.convert_columns(std::slice::from_ref(array))?;
                Arc::new(rows.try_into_binary()?)
            }
        };
        fn reinterpret<T: ArrowNativeType>(data: ArrayData) -> ScalarBuffer<T> {
            ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
        }
        let values = match stored.data_type().primitive_width() {
            Some(1) => Values::Int8(reinterpret(stored.to_data())),
            Some(2) => Values::Int16(reinterpret(stored.to_data())),
            Some(4) => Values::Int32(reinterpret(stored.to_data())),
            Some(8) => Values::Int64(reinterpret(stored.to_data())),
            Some(_) => Values::Int128(reinterpret(stored.to_data())),
            None => Values::Strings(stored.as_binary().clone()),
        };
        let nulls = stored.nulls().filter(|nulls| nulls.null_count() > 0).cloned();
        Ok(Self { values, nulls })
    }

    pub fn null_rows(&self) -> Vec<usize> {
        self.nulls.as_ref().map_or(Vec::new(), |nulls| (!nulls.inner()).set_indices().collect())
    }
}

/// Whether the type has a fixed-size list or binary in it. A NULL of such a type is stored in one byte but decoded to
/// its whole width, so a block's size says nothing of the memory that it will take.
pub fn has_fixed_size(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) | DataType::LargeList(item) | DataType::Map(item, _) => has_fixed_size(item.data_type()),
        DataType::Struct(fields) => fields.iter().any(|field| has_fixed_size(field.data_type())),
        other => matches!(other, DataType::FixedSizeList(..) | DataType::FixedSizeBinary(_)),
    }
}

pub fn row_converter(data_type: &DataType) -> Result<RowConverter, ArrowError> {
    RowConverter::new(vec![SortField::new(data_type.clone())])
}
