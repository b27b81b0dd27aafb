//! Columns whose values are in folder names, as Hive writes them: `day=2027-01-04/hub=7/part-0.parquet`.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, NullArray, RecordBatch, StringArray, UInt32Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{cast_with_options, take};
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, Schema};
use arrow::error::ArrowError;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::is_volatile;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use crate::types::strictly;
use crate::{File, Layout, decimals};

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');
/// File systems allow a name 255 bytes, and buckets a whole key 1,024. Readers of a Delta table take values from its log, so
/// a folder's column and its value may each be cut.
const LONGEST_HALF_NAME: usize = 120;
const LONGEST_NAME: usize = 255;
const LONGEST_FOLDERS: usize = 640;

/// The column and value that a folder's name gives, if any. Where the escapes make no UTF-8, as in `10%de`, the text is
/// taken as it stands, so that different folders keep different values.
pub(crate) fn from_folder(name: &str) -> Option<(String, Option<String>)> {
    let (column, value) = name.split_once('=').filter(|(column, _)| !column.is_empty())?;
    let decode = |text: &str| percent_decode_str(text).decode_utf8().unwrap_or(text.into()).into_owned();
    Some((decode(column), (value != NULL).then(|| decode(value))))
}

/// The folders of one partition, each with its slash.
pub(crate) fn to_folders(columns: &[String], values: &[Option<String>]) -> String {
    let cut_to = |longest| -> String {
        let values = values.iter().map(|value| encode(value.as_deref().unwrap_or(NULL), longest));
        columns.iter().zip(values).map(|(column, value)| format!("{}={value}/", encode(column, longest))).collect()
    };
    let whole = cut_to(LONGEST_HALF_NAME);
    if whole.len() <= LONGEST_FOLDERS { whole } else { cut_to(LONGEST_FOLDERS / 2 / columns.len()) }
}

/// The same for an export, whose folders alone keep the values. So nothing is cut.
pub(crate) fn to_exact_folders(columns: &[String], values: &[Option<String>]) -> String {
    let encode = |text| utf8_percent_encode(text, ESCAPED);
    let values = values.iter().map(|value| encode(value.as_deref().unwrap_or(NULL)));
    columns.iter().zip(values).map(|(column, value)| format!("{}={value}/", encode(column))).collect()
}

/// Refuses values that no folder can keep, or that readers would take for NULL.
pub(crate) fn check_exact_folders(columns: &[String], values: &[Option<String>]) -> Result<(), String> {
    let folders = to_exact_folders(columns, values);
    for ((column, value), name) in columns.iter().zip(values).zip(folders.split('/')) {
        if let Some(text) =
            value.as_ref().filter(|it| ["", "NULL", NULL].iter().any(|null| it.eq_ignore_ascii_case(null)))
        {
            return Err(format!(
                "the partition column {column} holds '{text}', which readers take for NULL: use nullif({column}, '{text}')"
            ));
        } else if name.len() > LONGEST_NAME {
            return Err(format!("the partition column {column} holds a value too long to name a folder"));
        }
    }
    match folders.len() > LONGEST_FOLDERS {
        true => Err("the partition columns hold values that together are too long to name folders".into()),
        false => Ok(()),
    }
}

/// Whether [`to_folders`] may have given a folder of this column this name, in any case.
pub(crate) fn is_folder_of(column: &str, name: &str) -> bool {
    let column = encode(column, LONGEST_HALF_NAME).to_lowercase();
    name.split_once('=').is_some_and(|(start, _)| !start.is_empty() && column.starts_with(&start.to_lowercase()))
}

/// It keeps at least one character, which may take twelve bytes.
fn encode(text: &str, longest: usize) -> String {
    let characters = text.split_inclusive(|_| true).map(|one| utf8_percent_encode(one, ESCAPED).to_string());
    characters
        .fold(String::new(), |name, next| if name.len() > longest.saturating_sub(12) { name } else { name + &next })
}

/// Whether a folder's value is NULL in any column but one of text. DuckDB has written the word for a NULL.
pub(crate) fn is_null_unless_text(value: &str) -> bool {
    matches!(value, "" | "NULL" | "null")
}

/// Parses values from folders' names.
pub(crate) fn parse<'a>(
    values: impl IntoIterator<Item = &'a Option<String>>,
    data_type: &DataType,
) -> Result<ArrayRef, ArrowError> {
    let texts = values
        .into_iter()
        .map(|value| value.as_deref().filter(|text| !is_null_unless_text(text) || data_type.is_string()));
    // Spark writes a small decimal with an exponent, such as `0E-18`, which Arrow's cast does not take.
    let without_exponent = |text: &'a str| match data_type {
        &DataType::Decimal128(_, scale) if text.contains(['e', 'E']) => decimals::parse_exactly(text, scale)
            .map_or(Cow::from(text), |digits| Decimal128Type::format_decimal(digits, u8::MAX, scale).into()),
        _ => text.into(),
    };
    let texts: ArrayRef = Arc::new(texts.map(|text| text.map(without_exponent)).collect::<StringArray>());
    let texts = if data_type.is_temporal() { reweave_functions::casts::prepare(&texts, data_type)? } else { texts };
    cast_with_options(&texts, data_type, &strictly())
}

/// What stands for a stored column in rows that lack it: their folder's value if that repeats the column, and else NULL.
pub(crate) fn stand_in(layout: &Layout, file: &File, column: usize, rows: usize) -> Result<ArrayRef, ArrowError> {
    let data_type = layout.schema.field(column).data_type();
    let Some(at) = layout.repeated_columns.iter().position(|&repeated| repeated == column) else {
        return Ok(new_null_array(data_type, rows));
    };
    let value = parse([&file.partition_values[layout.partition_columns.len() + at]], data_type)?;
    take(&value, &UInt32Array::from_value(0, rows), None)
}

/// For each file, whether its partition values may satisfy the predicate, in which floats of partition columns must be compared
/// as SQL does. A condition that fails to evaluate rules nothing out: the query will meet that error itself, or have a guard against it.
pub(crate) fn may_match(layout: &Layout, files: &[File], predicate: &Arc<dyn PhysicalExpr>) -> Option<Vec<bool>> {
    let values: Vec<_> = files.iter().map(|file| &file.partition_values).collect();
    may_match_values(&layout.schema, &layout.partition_columns, &values, predicate)
}

/// The same for partitions, each of which has the values of these columns.
pub(crate) fn may_match_values(
    schema: &Schema,
    partition_columns: &[usize],
    partitions: &[impl AsRef<[Option<String>]>],
    predicate: &Arc<dyn PhysicalExpr>,
) -> Option<Vec<bool>> {
    Some(may_hold(predicate, &as_rows(schema, partition_columns, partitions)?, partition_columns).iter().collect())
}

/// A row for each partition, of which only these columns may be read.
pub(crate) fn as_rows(
    schema: &Schema,
    partition_columns: &[usize],
    partitions: &[impl AsRef<[Option<String>]>],
) -> Option<RecordBatch> {
    partition_columns.first()?;
    let unknown: ArrayRef = Arc::new(NullArray::new(partitions.len()));
    let mut columns = vec![unknown; schema.fields().len()];
    for (position, &column) in partition_columns.iter().enumerate() {
        let values = partitions.iter().map(|values| &values.as_ref()[position]);
        columns[column] = parse(values, schema.field(column).data_type()).ok()?;
    }
    RecordBatch::try_from_iter(schema.fields().iter().map(|field| field.name()).zip(columns)).ok()
}

pub(crate) fn may_hold(condition: &Arc<dyn PhysicalExpr>, files: &RecordBatch, known: &[usize]) -> BooleanBuffer {
    evaluate(condition, files, known).unwrap_or_else(|| match condition.downcast_ref::<BinaryExpr>() {
        Some(both) if matches!(both.op(), Operator::And | Operator::Or) => {
            let [left, right] = [both.left(), both.right()].map(|side| may_hold(side, files, known));
            if *both.op() == Operator::And { &left & &right } else { &left | &right }
        }
        _ => BooleanBuffer::new_set(files.num_rows()),
    })
}

fn evaluate(condition: &Arc<dyn PhysicalExpr>, files: &RecordBatch, known: &[usize]) -> Option<BooleanBuffer> {
    if is_volatile(condition) || !collect_columns(condition).iter().all(|column| known.contains(&column.index())) {
        return None;
    }
    let passed = condition.evaluate(files).ok()?.into_array(files.num_rows()).ok()?;
    Some(passed.as_boolean_opt()?.iter().map(|it| it == Some(true)).collect())
}
