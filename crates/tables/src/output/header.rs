//! What a write does to a table's protocol and metadata, and the tables that it must leave alone.
//!
//! Invariant: an existing table keeps its columns, types, partitioning, comments and protocol, unless `merge_schema`
//! or `overwrite_schema` says otherwise. The same function decides this before the job runs and again at its commit.

use std::collections::{BTreeMap, HashMap};

use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use deltalake_core::kernel::StructType;
use deltalake_core::kernel::engine::arrow_conversion::{TryIntoArrow, TryIntoKernel};
use itertools::Itertools;
use reweave_functions::lookalikes::{Lookalike, stored};
use serde_json::{Value, json};

use super::options::{Mode, WriteOptions};
use super::schema::{check_partitioning, contains, for_delta, is_same_kind, nearest};
use crate::delta::{Header, Protocol, WITHOUT_ZONE};
use crate::types::{find, is_same_name, plain};

/// Keys in a column's metadata that ask something of every writer, and the features that they belong to.
const COLUMN_FEATURES: [(&str, &str); 3] = [
    ("delta.generationExpression", "generated columns"),
    ("delta.identity.start", "identity columns"),
    ("delta.invariants", "column invariants"),
];
/// The key in a column's metadata under which Spark notes its type, if that has a CHAR(n) or a VARCHAR(n) in it.
pub(super) const DECLARED_TYPE: &str = "__CHAR_VARCHAR_TYPE_STRING";
/// The note under this name, which no column can have, lists the columns that the table had and the query lacked.
const ABSENT_NOTE: &str = "";
const REDEFINE: &str = "to redefine the table, overwrite all of it with OPTIONS ('overwrite_schema' 'true')";

/// The header that the table has once these rows are written to it, or why they cannot be.
pub(super) fn after_write(
    table: Option<&Header>,
    rows: &Schema,
    partition_by: &[String],
    options: &WriteOptions,
) -> Result<Header, String> {
    let header = match table.filter(|_| !options.overwrite_schema) {
        Some(table) => extended_for(table, rows, partition_by, options.merge_schema)?,
        None => {
            let (schema, partition_by) = for_delta(rows, partition_by)?;
            let mut header = table.cloned().unwrap_or_else(of_new_table);
            header.metadata["partitionColumns"] = json!(partition_by);
            set_columns(&mut header, Vec::new(), &schema, rows)?;
            header
        }
    };
    match unsupported_feature(&header, options.mode) {
        Some(feature) => Err(format!("this Delta table uses {feature}, so Reweave cannot write it in this way")),
        None if table.is_some_and(|it| it.protocol == header.protocol && it.metadata == header.metadata) => Ok(header),
        None => header.check_readable().map(|()| header),
    }
}

/// Without column mapping Spark takes none of these characters in a name. Other programs do, so such a column is not refused.
pub(super) fn notice_of_names(table: Option<&Header>, columns: &Schema) -> Option<String> {
    fn is_odd(field: &FieldRef) -> bool {
        field.name().contains([' ', ',', ';', '{', '}', '(', ')', '=', '\n', '\t'])
    }
    let has_odd_field = |it: &DataType| matches!(it, DataType::Struct(fields) if fields.iter().any(is_odd));
    let known = table.and_then(|table| schema(table).ok()).unwrap_or_else(Schema::empty);
    let new = columns.fields().iter().filter(|field| find(known.fields(), field.name()).is_none());
    let odd = new.filter(|field| is_odd(field) || contains(field.data_type(), has_odd_field));
    let names = odd.map(|field| format!("{:?}", field.name())).take(5).join(", ");
    let rule = "Spark cannot alter a table that has a space or any of ,;{}()= in the name of a column or field";
    (!names.is_empty()).then(|| format!("{rule}, as in {names}: rename it with AS"))
}

fn of_new_table() -> Header {
    let protocol =
        Protocol { min_reader_version: 1, min_writer_version: 2, reader_features: None, writer_features: None };
    let metadata = json!({
        "id": uuid::Uuid::new_v4().to_string(),
        "format": {"provider": "parquet", "options": {}},
        "configuration": {},
        "createdTime": chrono::Utc::now().timestamp_millis(),
    });
    Header { protocol, metadata }
}

/// The columns with their types and NOT NULL, and without their comments. A nested one keeps its [`DECLARED_TYPE`].
pub(super) fn schema(table: &Header) -> Result<Schema, String> {
    let schema: StructType = serde_json::from_str(table.schema_text()).map_err(|error| error.to_string())?;
    let schema: Schema = (&schema).try_into_arrow().map_err(|error| error.to_string())?;
    let fields = schema.fields().iter().map(|field| match nearest(field.data_type()) {
        _ if field.data_type().is_null() => Ok(Field::new(field.name(), DataType::Null, true)),
        Some(data_type) if !contains(field.data_type(), DataType::is_null) => {
            let declared = field.metadata().get(DECLARED_TYPE).filter(|_| data_type.is_nested());
            let metadata =
                declared.map(|it| (DECLARED_TYPE.to_owned(), it.clone())).into_iter().collect::<HashMap<_, _>>();
            Ok(Field::new(field.name(), data_type, field.is_nullable()).with_metadata(metadata))
        }
        _ => Err(format!("Reweave cannot write the column {}, which is {}", field.name(), field.data_type())),
    });
    Ok(Schema::new(fields.collect::<Result<Vec<_>, _>>()?))
}

/// The table's [`schema`], with the [`stored`] note of each column that has one.
pub(super) fn as_noted(schema: &Schema, table: &Header) -> Schema {
    let columns: Value = serde_json::from_str(table.schema_text()).unwrap_or_default();
    let fields = schema.fields().iter().enumerate().map(|(at, field)| {
        let note = columns["fields"][at]["metadata"][stored::KEY].as_str();
        (**field).clone().with_metadata(HashMap::from_iter(note.map(|it| (stored::KEY.to_owned(), it.to_owned()))))
    });
    Schema::new(fields.collect_vec())
}

/// The name and the condition of each CHECK constraint, and of those that Spark's CHAR(n) and VARCHAR(n) stand for.
pub(super) fn constraints(table: &Header) -> impl Iterator<Item = (String, String)> {
    let properties = table.metadata["configuration"].as_object().into_iter().flatten();
    let checks = properties.filter_map(|(key, value)| {
        Some((key.to_lowercase().strip_prefix("delta.constraints.")?.to_owned(), value.as_str()?.to_owned()))
    });
    let limit_of = |column: &Value| {
        let declared = column["metadata"][DECLARED_TYPE].as_str()?;
        let length = declared.trim_start_matches("var").strip_prefix("char(")?.strip_suffix(')')?;
        let name = column["name"].as_str()?.replace('`', "``");
        Some((declared.to_owned(), format!("`{name}` IS NULL OR length(`{name}`) <= {length}")))
    };
    let schema: Value = serde_json::from_str(table.schema_text()).unwrap_or_default();
    checks.chain(schema["fields"].as_array().into_iter().flatten().filter_map(limit_of).collect_vec())
}

fn extended_for(table: &Header, rows: &Schema, partition_by: &[String], may_add: bool) -> Result<Header, String> {
    let [kept, given] = [&table.partition_columns(), partition_by].map(|names| names.join(", "));
    if !given.is_empty() && !is_same_name(&given, &kept) {
        let kept = if kept.is_empty() { "not partitioned".into() } else { format!("partitioned by ({kept})") };
        return Err(format!("the table is {kept}, but the COPY says PARTITIONED BY ({given}); {REDEFINE}"));
    }
    let (schema, mut added) = (schema(table)?, Vec::new());
    for field in rows.fields() {
        let (name, from) = (field.name(), plain(field.data_type()));
        match find(schema.fields(), name).map(|at| schema.field(at).data_type()) {
            Some(to) if is_same_kind(&from, to) => {}
            Some(to) => {
                let remedy = "cast it, or declare the columns of the input";
                return Err(format!("{name} is {to} in the table, but {from} in the query: {remedy}; {REDEFINE}"));
            }
            None if notes_of(rows).get(ABSENT_NOTE).is_some_and(|it| it.split('\0').contains(name.as_str())) => {
                return Err(format!("it no longer has the column {name}"));
            }
            None => added.push(field.clone()),
        }
    }
    check_partitioning(&schema, &table.partition_columns())?;
    let mut header = table.clone();
    if !added.is_empty() {
        if !may_add {
            let names = added.iter().map(|field| field.name()).join(", ");
            return Err(format!(
                "the table has no column {names}; to add columns, give OPTIONS ('merge_schema' 'true'); {REDEFINE}"
            ));
        }
        let kept = serde_json::from_str::<Value>(header.schema_text()).map_err(|error| error.to_string())?;
        let kept = kept["fields"].as_array().cloned().unwrap_or_default();
        set_columns(&mut header, kept, &for_delta(&Schema::new(added), &[])?.0, rows)?;
    }
    Ok(header)
}

/// Gives the rows' schema a [`stored`] note for some of its columns, which the table's columns keep. They are
/// one entry, since a stage must be encoded in the same way each time.
pub fn with_notes(rows: Schema, notes: &BTreeMap<String, String>) -> Schema {
    rows.with_metadata(
        (!notes.is_empty()).then(|| (stored::KEY.into(), json!(notes).to_string())).into_iter().collect(),
    )
}

pub(super) fn notes_of(rows: &Schema) -> BTreeMap<String, String> {
    rows.metadata().get(stored::KEY).and_then(|it| serde_json::from_str(it).ok()).unwrap_or_default()
}

pub(super) fn noted_in_rows(rows: &Schema) -> Vec<Lookalike> {
    rows.metadata().get(stored::KEY).map(|it| stored::noted_in_file(it)).unwrap_or_default()
}

/// The header once each column's note also speaks for the `rows` that were written to it.
pub(super) fn with_added_notes(mut table: Header, rows: &Schema, is_whole: bool) -> Header {
    let (notes, before) = (notes_of(rows), table.schema_text().parse::<Value>().unwrap_or_default());
    let mut schema = before.clone();
    for column in schema.get_mut("fields").and_then(Value::as_array_mut).into_iter().flatten() {
        let Some(before) = column["metadata"][stored::KEY].as_str() else { continue };
        let name = column["name"].as_str().unwrap_or_default();
        let note = notes.iter().find(|(other, _)| is_same_name(name, other)).map(|(_, note)| note.as_str());
        match stored::note_after(before, note, is_whole) {
            Some(note) => column["metadata"][stored::KEY] = note.into(),
            None => drop(column.get_mut("metadata").and_then(|it| it.as_object_mut()?.remove(stored::KEY))),
        }
    }
    if schema != before {
        table.metadata["schemaString"] = schema.to_string().into();
    }
    table
}

/// The table's `columns` with the notes of the `rows`. Those that are only filled with NULL are noted, so that the commit never adds one.
pub(super) fn as_written(columns: Schema, rows: &Schema) -> Schema {
    let (mut metadata, mut notes) = (rows.metadata().clone(), notes_of(rows));
    let names = columns.fields().iter().map(|field| field.name());
    let absent = names.filter(|name| find(rows.fields(), name).is_none()).join("\0");
    if !absent.is_empty() {
        notes.insert(ABSENT_NOTE.into(), absent);
        metadata.insert(stored::KEY.into(), json!(notes).to_string());
    }
    columns.with_metadata(metadata)
}

/// The `kept` columns stay JSON, so that they lose nothing of what other programs have noted in them.
fn set_columns(table: &mut Header, mut kept: Vec<Value>, added: &Schema, rows: &Schema) -> Result<(), String> {
    let columns: StructType =
        added.try_into_kernel().map_err(|error| format!("a Delta table cannot hold this: {error}"))?;
    let notes = notes_of(rows);
    kept.extend(columns.fields().map(|column| json!(column)).update(|column| {
        if let Some(note) = column["name"].as_str().and_then(|name| notes.get(name)) {
            column["metadata"][stored::KEY] = json!(note);
        }
    }));
    table.metadata["schemaString"] = json!({"type": "struct", "fields": kept}).to_string().into();
    if added.fields().iter().any(|field| contains(field.data_type(), |it| matches!(it, DataType::Timestamp(_, None)))) {
        table.protocol.require(WITHOUT_ZONE);
    }
    Ok(())
}

/// Names a rule of the table that our commit would break.
pub(super) fn unsupported_feature(table: &Header, mode: Mode) -> Option<&str> {
    let is_append_only = table.property("delta.appendOnly").is_some_and(|it| it.eq_ignore_ascii_case("true"));
    let of_a_column = COLUMN_FEATURES.iter().find(|(key, _)| table.schema_text().contains(&format!("\"{key}\"")));
    table
        .unknown_feature()
        .or(table.column_mapping().map(|_| "column mapping"))
        .or(match mode {
            Mode::Statement(verb) => verb.obstacle_in(table),
            _ => (is_append_only && mode != Mode::Append).then_some("delta.appendOnly"),
        })
        .or(of_a_column.map(|(_, feature)| *feature))
}
