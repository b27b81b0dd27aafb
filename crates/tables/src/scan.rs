//! What a task asks of a table, and what a format's reader gives back.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::physical_expr::PhysicalExpr;
use futures::stream::BoxStream;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::column_mapping::ColumnMapping;
use crate::text_options::TextOptions;
use crate::{Format, Result};

pub(crate) const BATCH_ROWS: usize = 8192;
/// A batch of wide rows ends at this size, and so has fewer rows.
pub(crate) const BATCH_BYTES: usize = 8 << 20;

/// All that a reader must know of a table, apart from its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// The location as the script gives it, for messages about the whole table.
    pub(crate) location: String,
    pub format: Format,
    pub schema: SchemaRef,
    /// Indexes into `schema` of the columns that are declared NOT NULL.
    #[serde(default)]
    pub(crate) not_null: Vec<usize>,
    /// Indexes into `schema` of the columns that are not in the files.
    pub partition_columns: Vec<usize>,
    /// Indexes into `schema` of the stored columns that folders name too. The folder stands in where a file lacks one.
    #[serde(default)]
    pub(crate) repeated_columns: Vec<usize>,
    pub(crate) options: TextOptions,
    pub(crate) column_mapping: Option<ColumnMapping>,
}

impl Layout {
    /// A schema in which every column may be NULL, and the columns that are declared otherwise. The readers check those.
    /// The optimizer is not told of them, since it would answer `IS NULL` without reading the files.
    pub(crate) fn schema_of(fields: Vec<Field>) -> (SchemaRef, Vec<usize>) {
        let not_null = fields.iter().positions(|field| !field.is_nullable()).collect();
        let fields = fields.into_iter().map(|field| field.with_nullable(true)).collect_vec();
        (Arc::new(Schema::new(fields)), not_null)
    }

    /// The indexes of the columns that are in the files.
    pub(crate) fn stored_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.schema.fields().len()).filter(|column| !self.partition_columns.contains(column))
    }
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub layout: Layout,
    /// Indexes into the layout's schema, in the order wanted. With none, batches have only a number of rows.
    pub projection: Vec<usize>,
    /// A condition over the layout's schema. It is only used to skip data, so rows that fail it may still come.
    pub predicate: Option<Arc<dyn PhysicalExpr>>,
    pub skip_malformed: bool,
    /// The memory that the task was planned to have. The batches may depend on this, and not on `memory`.
    pub planned_memory: usize,
    /// The memory that the task has. With little, the stream may block, so it must not be polled on the thread that runs the stores.
    pub memory: usize,
    /// The most rows in a batch of a Parquet file.
    pub batch_rows: usize,
    /// Whether to allow for pages that are as large as their whole column chunks.
    pub expects_huge_pages: bool,
    /// How much may be downloaded ahead of the reader, besides. It never changes the batches.
    pub ahead_bytes: u32,
    /// Whether columns may come [encoded](crate::encoded).
    pub keeps_encodings: bool,
}

/// Some rows of a file.
pub(crate) struct Decoded {
    pub rows: usize,
    /// There is an entry for each column of the layout. Those that are projected and stored are present.
    pub columns: Vec<Option<ArrayRef>>,
}

pub(crate) type DecodedStream = BoxStream<'static, Result<Decoded>>;
/// A part's rows, a section at a time. Pulling on this is what requests their bytes, so it runs ahead of the reader.
pub(crate) type Sections = BoxStream<'static, Result<DecodedStream>>;
