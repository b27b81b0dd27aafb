//! Reads the parts of one task, in order. A format's reader gives the stored columns, and this adds the rest.

use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::error::DataFusionError;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use reweave_storage::Stores;

use crate::fetch::Source;
use crate::{Error, File, FilePart, Format, Layout, Result, SkippedLines, columnar, partitions, text};

pub(crate) const BATCH_ROWS: usize = 8192;
/// Wide rows make shorter batches.
pub(crate) const BATCH_BYTES: usize = 8 << 20;
/// Opening a part requests its first bytes, so that small files do not each cost a wait.
const PARTS_OPEN: usize = 8;

#[derive(Clone, Debug)]
pub struct Scan {
    pub layout: Layout,
    /// Indexes into the layout's schema, in the order wanted. With none, batches have only a number of rows.
    pub projection: Vec<usize>,
    /// Over the layout's schema. It only prunes: rows that fail it may still come.
    pub predicate: Option<Arc<dyn PhysicalExpr>>,
    pub skip_malformed: bool,
    /// What reading may hold. It changes how a file is fetched, but not the batches. With little, the stream may
    /// block, so it must not be polled on the thread that runs the stores.
    pub memory: usize,
}

/// Some rows of a file.
pub(crate) struct Decoded {
    pub rows: usize,
    /// By index into the layout's schema. Those that are projected and stored are present.
    pub columns: Vec<Option<ArrayRef>>,
}

pub(crate) type DecodedStream = BoxStream<'static, Result<Decoded>>;

/// The same parts give the same batches every time. Lines skipped as malformed are added to `skipped`.
pub fn read(
    scan: Scan,
    parts: Vec<FilePart>,
    stores: Arc<Stores>,
    skipped: Arc<Mutex<SkippedLines>>,
) -> SendableRecordBatchStream {
    let fields: Vec<_> = scan.projection.iter().map(|&column| scan.layout.schema.fields()[column].clone()).collect();
    let schema = Arc::new(Schema::new(fields));
    let (scan, batch_schema) = (Arc::new(scan), schema.clone());
    let open = move |part: FilePart| -> Result<_> {
        let source = Source::open(&part.file, &stores)?;
        let (file, scan, schema) = (source.file.clone(), scan.clone(), batch_schema.clone());
        let decoded = match scan.layout.format {
            Format::Json | Format::Csv => text::read(&scan, source, &part, skipped.clone())?,
            Format::Parquet | Format::Delta => columnar::read(scan.clone(), source, part),
        };
        Ok(decoded.map(move |decoded| {
            assemble(&scan, &schema, &file, decoded?).map_err(|error| Error::about(&file.url, error))
        }))
    };
    let batches = stream::iter(parts).map(move |part| std::future::ready(open(part))).buffered(PARTS_OPEN);
    Box::pin(RecordBatchStreamAdapter::new(schema, batches.try_flatten().map_err(DataFusionError::from)))
}

fn assemble(scan: &Scan, schema: &SchemaRef, file: &File, decoded: Decoded) -> Result<RecordBatch, DataFusionError> {
    let Decoded { rows, mut columns } = decoded;
    for (&column, value) in scan.layout.partition_columns.iter().zip(&file.partition_values) {
        if scan.projection.contains(&column) {
            let value = partitions::parse([value], scan.layout.schema.field(column).data_type())?;
            columns[column] = Some(datafusion::scalar::ScalarValue::try_from_array(&value, 0)?.to_array_of_size(rows)?);
        }
    }
    let projected = scan.projection.iter().filter_map(|&column| columns[column].clone()).collect();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), projected, &options)?)
}
