//! Delta's column mapping: a table's files know each column, and each field of a struct, by a physical name or by a number, so
//! that it can be renamed or dropped without rewriting them.
//!
//! We give a file's fields their logical names as soon as its footer is read. All that follows matches by name as usual.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, make_array};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use datafusion::error::Result;
use itertools::Itertools;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnMapping {
    pub is_by_id: bool,
    /// The table's schema, as its log holds it.
    pub schema: String,
}

impl ColumnMapping {
    pub fn logical_fields(&self, stored: &Fields) -> Result<Fields, String> {
        if self.is_by_id && !stored.iter().any(|field| field.metadata().contains_key(PARQUET_FIELD_ID_META_KEY)) {
            return Err("its table maps columns by id, but it has no field ids".into());
        }
        Ok(self.rename(stored, &serde_json::from_str(&self.schema).map_err(|error| error.to_string())?))
    }

    /// By its logical name, the name that each column has in partition values and statistics.
    pub fn physical_names(&self) -> HashMap<String, String> {
        let schema: Value = serde_json::from_str(&self.schema).unwrap_or_default();
        let columns = schema["fields"].as_array().into_iter().flatten();
        columns.filter_map(|it| Some((it["name"].as_str()?.to_owned(), physical_name(it).to_owned()))).collect()
    }

    fn rename(&self, stored: &Fields, logical: &Value) -> Fields {
        let renamed = |field: &FieldRef| {
            let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY).and_then(|id| id.parse::<i64>().ok());
            let is_field = |column: &&Value| match self.is_by_id {
                true => id.is_some_and(|id| column["metadata"]["delta.columnMapping.id"] == id),
                false => physical_name(column) == field.name(),
            };
            // A table that was converted from Parquet keeps files that spell a name in another case.
            let is_in_other_case = |column: &&Value| {
                let name = physical_name(column);
                !self.is_by_id && name.eq_ignore_ascii_case(field.name()) && stored.find(name).is_none()
            };
            let columns = || logical["fields"].as_array().into_iter().flatten();
            match columns().find(is_field).or_else(|| columns().find(is_in_other_case)) {
                Some(column) => {
                    self.retype(field, &column["type"]).with_name(column["name"].as_str().unwrap_or_default())
                }
                // It was dropped, and must not be taken for a later column that has its name.
                None => field.as_ref().clone().with_name(format!("\0{}", field.name())),
            }
        };
        stored.iter().map(renamed).collect()
    }

    fn retype(&self, stored: &Field, logical: &Value) -> Field {
        stored.clone().with_data_type(match stored.data_type() {
            // A variant is stored as a struct, but its fields are not mapped.
            DataType::Struct(fields) if logical.is_object() => DataType::Struct(self.rename(fields, logical)),
            DataType::List(item) => DataType::List(Arc::new(self.retype(item, &logical["elementType"]))),
            DataType::Map(entries, is_sorted) if let DataType::Struct(pair) = entries.data_type() => {
                let pair = pair.iter().zip(["keyType", "valueType"]).map(|(it, key)| self.retype(it, &logical[key]));
                DataType::Map(
                    Arc::new(entries.as_ref().clone().with_data_type(DataType::Struct(pair.collect()))),
                    *is_sorted,
                )
            }
            other => other.clone(),
        })
    }
}

fn physical_name(column: &Value) -> &str {
    column["metadata"]["delta.columnMapping.physicalName"].as_str().or(column["name"].as_str()).unwrap_or_default()
}

/// The same values with the names of a mapped field's own fields, if there is one. The types differ in nothing else.
pub fn with_names_of(column: &ArrayRef, mapped: Option<&Field>) -> Result<ArrayRef> {
    let to = mapped.map_or(column.data_type(), Field::data_type);
    let fields = match to {
        DataType::Struct(fields) if to != column.data_type() => &fields[..],
        DataType::List(child) | DataType::Map(child, _) if to != column.data_type() => std::slice::from_ref(child),
        _ => return Ok(column.clone()),
    };
    let data = column.to_data();
    let rename = |(child, field): (&ArrayData, &FieldRef)| with_names_of(&make_array(child.clone()), Some(field));
    let children: Vec<_> = data.child_data().iter().zip(fields).map(rename).map_ok(|it| it.to_data()).try_collect()?;
    Ok(make_array(data.into_builder().data_type(to.clone()).child_data(children).build()?))
}
