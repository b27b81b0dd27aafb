//! Skips the files of a Delta table whose statistics in the log show that no row can satisfy a query's filters.
//!
//! Writers cut timestamps to milliseconds and texts to a prefix, so upper bounds are raised before they are used. Those of
//! floats may leave out NaN, and those of decimals may have passed through a float, so they are not used at all.

use std::collections::{HashMap, HashSet};
use std::io::Cursor;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, StringArray};
use arrow::datatypes::{DataType, Field, Schema, TimestampMicrosecondType};
use arrow::json::ReaderBuilder;
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_expr::PhysicalExprRef;
use itertools::Itertools;
use reweave_storage::Stores;

use crate::types::has_infinite_time;
use crate::{Result, Table, columnar, partitions};

/// Spark cuts texts to this many characters, and `deltalake` to twice as many bytes.
const CUT_TEXT_BYTES: usize = 32;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FileStatistics {
    /// By the name of a column, the field that stands for it in the statistics.
    pub columns: HashMap<String, Field>,
    /// For each file, its `stats` as JSON.
    pub files: Vec<Option<String>>,
}

impl Table {
    /// This Delta table with only the files that may have rows for some scan, and with sizes from a sample of those. Each
    /// scan has a predicate over `schema`, or none.
    pub async fn narrow(&self, scans: &[Option<PhysicalExprRef>], stores: &Stores) -> Result<Table> {
        let mut is_needed = vec![false; self.files.len()];
        for predicate in scans {
            let by_partition = predicate.as_ref().and_then(|it| partitions::may_match(self, it));
            let by_statistics = predicate.as_ref().and_then(|it| columnar::prune(it, &self.schema, &self.statistics));
            for (index, is_needed) in is_needed.iter_mut().enumerate() {
                *is_needed |= [&by_partition, &by_statistics].into_iter().flatten().all(|verdicts| verdicts[index]);
            }
        }
        let needed = self.files.iter().zip(is_needed).filter(|(_, is_needed)| *is_needed);
        let mut files = needed.map(|(file, _)| file.clone()).collect_vec();
        let stored = self.layout.stored_columns().map(|column| self.schema.field(column).clone()).collect();
        let survey = columnar::survey(stored, self.layout.column_mapping.as_ref(), &mut files, stores).await?;
        Ok(Table {
            schema: self.schema.clone(),
            layout: self.layout.clone(),
            skipped_files: self.files.len() - files.len(),
            files,
            column_shares: survey.shares_of(self.schema.fields().iter().map(AsRef::as_ref)),
            grain: survey.grain,
            delta_version: self.delta_version.clone(),
            statistics: FileStatistics::default(),
            notices: Vec::new(),
        })
    }
}

impl FileStatistics {
    /// One field of every file's statistics, unless some file's cannot be parsed.
    fn parse(&self, field: Field) -> Option<ArrayRef> {
        let lines = self.files.iter().map(|text| text.as_deref().unwrap_or("{}")).join("\n");
        let reader = ReaderBuilder::new(Arc::new(Schema::new(vec![field]))).with_batch_size(self.files.len() + 1);
        let batch = reader.build(Cursor::new(lines)).ok()?.next()?.ok()?;
        (batch.num_rows() == self.files.len()).then(|| batch.column(0).clone())
    }

    fn parse_within(&self, group: &str, field: Field) -> Option<ArrayRef> {
        Some(self.parse(Field::new_struct(group, vec![field], true))?.as_struct().column(0).clone())
    }

    fn bounds(&self, group: &str, column: &Column) -> Option<ArrayRef> {
        use DataType::*;
        let is_exact = |it: &DataType| it.is_integer() || matches!(it, Utf8 | Date32 | Timestamp(..));
        let field = self.columns.get(&column.name).filter(|field| is_exact(field.data_type()))?;
        self.parse_within(group, field.clone()).filter(|bounds| !has_infinite_time(bounds))
    }
}

impl PruningStatistics for FileStatistics {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.bounds("minValues", column)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        let bounds = self.bounds("maxValues", column)?;
        // Older versions of Spark end a cut text with U+FFFD, which is less than an emoji that it may stand for.
        let raised = |text: &str| match text.len() >= CUT_TEXT_BYTES {
            true => format!("{}{}", text.trim_end_matches(char::REPLACEMENT_CHARACTER), char::MAX),
            false => text.to_owned(),
        };
        Some(match bounds.data_type() {
            DataType::Utf8 => {
                Arc::new(StringArray::from_iter(bounds.as_string::<i32>().iter().map(|it| it.map(raised))))
            }
            DataType::Timestamp(..) => {
                let times = bounds.as_primitive_opt::<TimestampMicrosecondType>()?;
                let raised = times.unary::<_, TimestampMicrosecondType>(|time| time.saturating_add(999));
                Arc::new(raised.with_data_type(bounds.data_type().clone()))
            }
            _ => bounds,
        })
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        let field = self.columns.get(&column.name).filter(|field| !field.data_type().is_nested())?;
        self.parse_within("nullCount", Field::new(field.name(), DataType::UInt64, true))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        self.parse(Field::new("numRecords", DataType::UInt64, true))
    }

    fn num_containers(&self) -> usize {
        self.files.len()
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
