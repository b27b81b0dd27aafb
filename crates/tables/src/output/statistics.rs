//! A file's statistics for the log, by which readers skip it. They are taken from the Parquet footer.
//!
//! A bound that some reader might misread is left out, which can cost that reader time but no rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StructArray, UInt64Array};
use arrow::compute::{SortOptions, cast, sort_limit};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int64Type, SchemaRef, TimestampMicrosecondType};
use arrow::json::writer::{LineDelimited, WriterBuilder};
use datafusion::error::Result;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::ParquetMetaData;

/// Delta's default for `delta.dataSkippingNumIndexedCols`.
const INDEXED_COLUMNS: usize = 32;
/// From the year 1 to the year 9999, which every reader can parse.
const PLAIN_DAYS: std::ops::Range<i64> = -719_162..2_932_896;
const MICROSECONDS_IN_A_DAY: i64 = 86_400_000_000;

pub(super) struct Statistics {
    schema: SchemaRef,
    /// For each indexed column, whether it holds a NaN, which Parquet's bounds leave out, or an infinity, which JSON lacks.
    is_unbounded: Vec<bool>,
}

impl Statistics {
    pub fn new(schema: &SchemaRef) -> Self {
        Statistics { schema: schema.clone(), is_unbounded: vec![false; schema.fields().len().min(INDEXED_COLUMNS)] }
    }

    pub fn add(&mut self, batch: &RecordBatch) {
        for (is_unbounded, column) in self.is_unbounded.iter_mut().zip(batch.columns()) {
            *is_unbounded |= match column.data_type() {
                DataType::Float32 => column.as_primitive::<Float32Type>().iter().flatten().any(|it| !it.is_finite()),
                DataType::Float64 => column.as_primitive::<Float64Type>().iter().flatten().any(|it| !it.is_finite()),
                _ => false,
            };
        }
    }

    pub fn to_json(&self, footer: &ParquetMetaData) -> Result<String> {
        let count = |count: u64| Arc::new(UInt64Array::from(vec![count])) as ArrayRef;
        let (groups, rows) = (footer.row_groups(), footer.file_metadata().num_rows() as u64);
        let (mut least, mut greatest, mut nulls) = (Vec::new(), Vec::new(), Vec::new());
        let indexed = self.schema.fields().iter().zip(&self.is_unbounded);
        for (field, &is_unbounded) in indexed.filter(|(field, _)| !field.data_type().is_nested()) {
            let name = field.name().as_str();
            let converter = StatisticsConverter::try_new(name, &self.schema, footer.file_metadata().schema_descr())?;
            nulls.push((name, count(converter.row_group_null_counts(groups)?.values().iter().sum())));
            let bounds = [(converter.row_group_mins(groups)?, false), (converter.row_group_maxes(groups)?, true)];
            if let [Some(min), Some(max)] = bounds.map(|(bounds, is_max)| outermost(&bounds, is_max))
                && !is_unbounded
            {
                least.push((name, min));
                greatest.push((name, max));
            }
        }

        let mut columns = vec![("numRecords", count(rows))];
        for (name, values) in [("minValues", least), ("maxValues", greatest), ("nullCount", nulls)] {
            if !values.is_empty() {
                columns.push((name, Arc::new(StructArray::try_from(values)?)));
            }
        }
        let mut writer = WriterBuilder::new()
            .with_timestamp_format("%Y-%m-%dT%H:%M:%S%.3f".into())
            .with_timestamp_tz_format("%Y-%m-%dT%H:%M:%S%.3fZ".into())
            .build::<_, LineDelimited>(Vec::new());
        writer.write(&RecordBatch::try_from_iter(columns)?)?;
        Ok(String::from_utf8_lossy(writer.into_inner().trim_ascii_end()).into_owned())
    }
}

/// The least or the greatest of the row groups' bounds, as an array of one. A row group of only NULLs has none.
fn outermost(bounds: &ArrayRef, is_max: bool) -> Option<ArrayRef> {
    let bound = sort_limit(bounds, Some(SortOptions { descending: is_max, nulls_first: false }), Some(1)).ok()?;
    let as_number = || Some(cast(&bound, &DataType::Int64).ok()?.as_primitive::<Int64Type>().value(0));
    match bound.data_type() {
        _ if bound.is_null(0) => None,
        DataType::Boolean | DataType::Binary => None,
        DataType::Date32 => PLAIN_DAYS.contains(&as_number()?).then_some(bound),
        DataType::Timestamp(..) if !PLAIN_DAYS.contains(&as_number()?.div_euclid(MICROSECONDS_IN_A_DAY)) => None,
        // The text is cut to milliseconds, and not every reader makes up for that.
        DataType::Timestamp(..) if is_max => {
            let times = bound.as_primitive::<TimestampMicrosecondType>();
            Some(Arc::new(
                times.unary::<_, TimestampMicrosecondType>(|it| it + 999).with_data_type(times.data_type().clone()),
            ))
        }
        _ => Some(bound),
    }
}
