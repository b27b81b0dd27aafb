//! A file's statistics for the log, by which readers skip it. They come from the Parquet footer, except for floats.
//!
//! A bound that some reader might misread is left out, which can cost that reader time but no rows.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, RecordBatch, StructArray, UInt64Array};
use arrow::compute::{SortOptions, cast, max, min, sort_limit};
use arrow::datatypes::{DataType, Float64Type, Int64Type, SchemaRef, TimestampMicrosecondType};
use arrow::error::ArrowError;
use arrow::json::writer::{LineDelimited, WriterBuilder};
use datafusion::error::Result;
use itertools::izip;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::ParquetMetaData;

/// Delta's default for `delta.dataSkippingNumIndexedCols`.
const INDEXED_COLUMNS: usize = 32;
/// From the year 1 to the year 9999, which every reader can parse.
const PLAIN_DAYS: std::ops::Range<i64> = -719_162..2_932_896;
const MICROSECONDS_IN_A_DAY: i64 = 86_400_000_000;

pub(super) struct Statistics {
    schema: SchemaRef,
    /// For each indexed column, its NULLs so far.
    nulls: Vec<u64>,
    /// For each that holds floats, the least and the greatest value of every batch. A NaN is among them if there is one.
    float_bounds: Vec<Vec<f64>>,
}

impl Statistics {
    pub fn new(schema: &SchemaRef) -> Self {
        let indexed = schema.fields().len().min(INDEXED_COLUMNS);
        Statistics { schema: schema.clone(), nulls: vec![0; indexed], float_bounds: vec![Vec::new(); indexed] }
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<()> {
        for (column, nulls, bounds) in izip!(batch.columns(), &mut self.nulls, &mut self.float_bounds) {
            *nulls += column.null_count() as u64;
            if column.data_type().is_floating() {
                let values = cast(column, &DataType::Float64)?;
                let values = values.as_primitive::<Float64Type>();
                bounds.extend(min(values).into_iter().chain(max(values)));
            }
        }
        Ok(())
    }

    pub fn to_json(&self, footer: &ParquetMetaData) -> Result<String> {
        let count = |count: u64| Arc::new(UInt64Array::from(vec![count])) as ArrayRef;
        let (groups, rows) = (footer.row_groups(), footer.file_metadata().num_rows() as u64);
        let (mut least, mut greatest, mut nulls) = (Vec::new(), Vec::new(), Vec::new());
        let indexed = izip!(self.schema.fields(), &self.nulls, &self.float_bounds);
        for (field, &null_count, floats) in indexed.filter(|(field, ..)| !field.data_type().is_nested()) {
            let name = field.name().as_str();
            nulls.push((name, count(null_count)));
            let converter = StatisticsConverter::try_new(name, &self.schema, footer.file_metadata().schema_descr())
                .map_err(ArrowError::from)?;
            let (mins, maxes) = match field.data_type().is_floating() {
                false => (
                    converter.row_group_mins(groups).map_err(ArrowError::from)?,
                    converter.row_group_maxes(groups).map_err(ArrowError::from)?,
                ),
                // JSON has no NaN and no infinity.
                true if floats.is_empty() || floats.iter().any(|bound| !bound.is_finite()) => continue,
                true => [(); 2].map(|()| Arc::new(Float64Array::from(floats.clone())) as ArrayRef).into(),
            };
            if let Some((min, max)) = outermost(&mins, false).zip(outermost(&maxes, true)) {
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
