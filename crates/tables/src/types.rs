//! The types that tables have, and the casts that bring a file's columns to them. A cast never makes up a value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use arrow::compute::CastOptions;
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use datafusion::common::nested_struct::cast_column;
use datafusion::error::Result;
use datafusion::logical_expr::binary::type_union_resolution;

/// Fails where Arrow would otherwise put a null.
pub(crate) fn strictly() -> CastOptions<'static> {
    CastOptions { safe: false, ..CastOptions::default() }
}

/// One type for each kind of value: no views, dictionaries or large offsets, and no metadata.
pub(crate) fn plain(data_type: &DataType) -> DataType {
    use DataType::*;
    let child = |field: &FieldRef| Arc::new(Field::new(field.name(), plain(field.data_type()), true));
    match data_type {
        Utf8View | LargeUtf8 => Utf8,
        BinaryView | LargeBinary => Binary,
        Dictionary(_, values) => plain(values),
        RunEndEncoded(_, values) => plain(values.data_type()),
        Decimal32(precision, scale) | Decimal64(precision, scale) => Decimal128(*precision, *scale),
        List(item) | LargeList(item) | ListView(item) | LargeListView(item) | FixedSizeList(item, _) => {
            DataType::new_list(plain(item.data_type()), true)
        }
        Struct(fields) => Struct(fields.iter().map(child).collect()),
        Map(entries, _) => match entries.data_type() {
            Struct(pair) => map_of(plain(pair[0].data_type()), plain(pair[1].data_type())),
            _ => data_type.clone(),
        },
        _ => data_type.clone(),
    }
}

pub(crate) fn map_of(key: DataType, value: DataType) -> DataType {
    let pair = vec![Field::new("key", key, false), Field::new("value", value, true)];
    DataType::Map(Arc::new(Field::new_struct("entries", pair, false)), false)
}

/// Adds another file's columns to `fields`, and widens those that both have.
pub(crate) fn merge(fields: &mut Vec<Field>, more: &Fields) -> Result<(), String> {
    for field in more {
        let (name, new) = (field.name(), plain(field.data_type()));
        match fields.iter_mut().find(|known| known.name() == name) {
            None => fields.push(Field::new(name, new, true)),
            Some(known) => {
                let conflict = || format!("column {name} is {new} here, but {} in other files", known.data_type());
                known.set_data_type(widen(known.data_type(), &new).ok_or_else(conflict)?);
            }
        }
    }
    Ok(())
}

fn widen(old: &DataType, new: &DataType) -> Option<DataType> {
    use DataType::*;
    match (old, new) {
        _ if old == new => Some(old.clone()),
        (Null, other) | (other, Null) => Some(other.clone()),
        (List(old), List(new)) => Some(DataType::new_list(widen(old.data_type(), new.data_type())?, true)),
        (Struct(old), Struct(new)) => {
            let mut fields = old.iter().map(|field| (**field).clone()).collect();
            merge(&mut fields, new).ok().map(|()| Struct(fields.into()))
        }
        // Text and numbers have a common type in a SQL union, but in files they are a mistake.
        _ => type_union_resolution(&[old.clone(), new.clone()]).filter(|_| old.is_string() == new.is_string()),
    }
}

/// Casts a file's column to the table's type, matching the fields of structs by name.
pub(crate) fn adapt(column: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let from = column.data_type();
    if from == to {
        return Ok(column.clone());
    }
    let adapted = cast_column(column, to, &strictly())?;
    let may_drop_fractions = to.is_integer() && from.is_numeric() && !from.is_integer();
    if may_drop_fractions && &cast_column(&adapted, from, &strictly())? != column {
        return datafusion::common::exec_err!("its {from} values are not whole numbers, but the table has {to}");
    }
    Ok(adapted)
}

/// The bytes of just these rows, even if they are a slice of larger buffers.
pub(crate) fn bytes_of(column: &dyn Array) -> usize {
    column.to_data().get_slice_memory_size().unwrap_or_else(|_| column.get_array_memory_size())
}
