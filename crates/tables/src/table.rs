//! A pinned table, and its division into tasks.
//!
//! Dividing needs no I/O: a part is "piece 3 of 8" of a file, and its reader works out which rows that means.
//! The pieces of a file hold each of its rows exactly once. Sizes are estimates, which affect only balance.

use std::collections::BTreeMap;
use std::str::FromStr;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use reweave_storage::Stores;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::delta::{ColumnMapping, DeletionVector, FileStatistics, PinnedVersion};
use crate::text::TextOptions;
use crate::{Error, Result, partitions, pin};

/// Opening a file costs a round trip however small it is.
const MOST_FILES_IN_A_TASK: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Format {
    Json,
    Csv,
    Parquet,
    Delta,
}

impl FromStr for Format {
    type Err = Error;

    fn from_str(name: &str) -> Result<Format> {
        match name.to_ascii_uppercase().as_str() {
            "JSON" | "NDJSON" | "JSONL" => Ok(Format::Json),
            "CSV" => Ok(Format::Csv),
            "PARQUET" => Ok(Format::Parquet),
            "DELTA" | "DELTATABLE" => Ok(Format::Delta),
            _ => Err(Error::Script(format!("a table is stored as JSON, CSV, PARQUET or DELTA, not as {name}"))),
        }
    }
}

/// What `CREATE EXTERNAL TABLE` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Files or folders, with braces not yet expanded. See [`reweave_storage::absolute_location`].
    pub locations: Vec<String>,
    pub format: Format,
    /// Inferred from the files if absent. It may or may not hold the partition columns.
    pub schema: Option<SchemaRef>,
    /// Columns whose values are in folder names, as in `day=2027-01-04/`.
    pub partition_columns: Vec<String>,
    /// DataFusion's, with or without the `format.` before their names.
    pub options: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub schema: SchemaRef,
    pub layout: Layout,
    pub files: Vec<File>,
    /// Estimated Arrow bytes of each column, for each byte scanned.
    pub(crate) column_shares: Vec<f64>,
    /// The scanned bytes of the largest row group that was sampled. Text has none.
    pub grain: u64,
    pub(crate) delta_version: Option<PinnedVersion>,
    /// They are dropped once [`Table::narrow`] has used them, so that the job log need not hold them.
    #[serde(skip)]
    pub(crate) statistics: FileStatistics,
    /// How many files [`Table::narrow`] left out. Only EXPLAIN needs it, so the job log does not hold it.
    #[serde(skip)]
    pub skipped_files: usize,
    /// Where the inferred columns are probably not what the user expects.
    pub notices: Vec<String>,
}

/// All that a reader must know of a table, apart from its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// As the script gives it, for messages about the whole table.
    pub(crate) location: String,
    pub format: Format,
    pub schema: SchemaRef,
    /// Indexes into `schema` of the columns that are not in the files.
    pub partition_columns: Vec<usize>,
    pub(crate) options: TextOptions,
    pub(crate) column_mapping: Option<ColumnMapping>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct File {
    pub url: Url,
    pub size: u64,
    /// The ETag when the table was pinned. A Delta log gives none, but its files never change.
    pub(crate) version: Option<String>,
    /// As text, one for each partition column.
    pub(crate) partition_values: Vec<Option<String>>,
    pub(crate) scan_bytes: u64,
    pub(crate) is_splittable: bool,
    pub(crate) deletion_vector: Option<Box<DeletionVector>>,
}

/// One of the equal pieces of a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FilePart {
    pub file: File,
    pub piece: u64,
    pub pieces: u64,
}

impl Layout {
    /// The indexes of the columns that are in the files.
    pub(crate) fn stored_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.schema.fields().len()).filter(|column| !self.partition_columns.contains(column))
    }
}

impl File {
    pub(crate) fn new(url: Url, size: u64, version: Option<String>) -> File {
        File {
            url,
            size,
            version,
            partition_values: Vec::new(),
            scan_bytes: size,
            is_splittable: true,
            deletion_vector: None,
        }
    }
}

impl FilePart {
    pub(crate) fn whole(file: &File) -> FilePart {
        FilePart { file: file.clone(), piece: 0, pieces: 1 }
    }

    /// Estimated uncompressed bytes.
    pub fn bytes(&self) -> u64 {
        self.file.scan_bytes.div_ceil(self.pieces)
    }

    /// Where this piece starts and ends, if the whole is `length` long.
    pub(crate) fn share_of(&self, length: u64) -> std::ops::Range<u64> {
        let at = |piece: u64| (u128::from(length) * u128::from(piece) / u128::from(self.pieces)) as u64;
        at(self.piece)..at(self.piece + 1)
    }
}

impl Table {
    /// Lists the files and notes their versions, and samples a few for the schema and for sizes.
    pub async fn pin(definition: &Definition, stores: &Stores) -> Result<Table> {
        pin::pin(definition, stores).await
    }

    /// The files whose partition values may satisfy `predicate`, which is over `schema`.
    pub fn files_matching(&self, predicate: Option<&Arc<dyn PhysicalExpr>>) -> Vec<&File> {
        let verdicts = predicate.and_then(|predicate| partitions::may_match(self, predicate));
        let may_match = |index: usize| verdicts.as_ref().is_none_or(|verdicts| verdicts[index]);
        self.files.iter().enumerate().filter(|(index, _)| may_match(*index)).map(|(_, file)| file).collect()
    }

    /// Estimated uncompressed bytes: the cost of reading.
    pub fn scan_bytes(&self, files: &[&File]) -> u64 {
        files.iter().map(|file| file.scan_bytes).sum()
    }

    /// Estimated Arrow bytes of those columns.
    pub fn decoded_bytes(&self, files: &[&File], projection: &[usize]) -> u64 {
        let share: f64 = projection.iter().map(|&column| self.column_shares[column]).sum();
        (self.scan_bytes(files) as f64 * share).ceil() as u64
    }

    /// An estimate, from the first column whose values all have one size.
    pub fn rows(&self, files: &[&File]) -> f64 {
        let widths = self.schema.fields().iter().map(|field| field.data_type().primitive_width());
        let (column, width) = widths.enumerate().find_map(|(column, width)| Some((column, width?))).unwrap_or((0, 16));
        self.decoded_bytes(files, &[column]) as f64 / width as f64
    }

    /// Tasks of at most `task_bytes`, in the order of the files. Only a file that cannot be split makes a larger
    /// one. No files make no tasks.
    pub fn divide(&self, files: &[&File], task_bytes: u64) -> Vec<Vec<FilePart>> {
        let mut tasks: Vec<Vec<FilePart>> = Vec::new();
        let mut filled = 0;
        for &file in files {
            let pieces = if file.is_splittable { file.scan_bytes.div_ceil(task_bytes.max(1)).max(1) } else { 1 };
            for part in (0..pieces).map(|piece| FilePart { file: file.clone(), piece, pieces }) {
                filled += part.bytes();
                match tasks.last_mut() {
                    Some(task) if filled <= task_bytes && task.len() < MOST_FILES_IN_A_TASK => task.push(part),
                    _ => {
                        filled = part.bytes();
                        tasks.push(vec![part]);
                    }
                }
            }
        }
        tasks
    }
}

/// Reorders tasks that read from object stores, so that every stretch of the result draws on each bucket and each prefix in
/// proportion. In the files' order, all running tasks would read from one store, or one of S3's limited prefixes.
///
/// A task's own files stay neighbours, since their values are then alike, and its output packs better.
pub fn spread_over_stores(tasks: Vec<Vec<FilePart>>) -> Vec<Vec<FilePart>> {
    // The fractions of the multiples of the golden ratio leave the most even gaps, at every scale.
    const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;
    (0_u64..).zip(tasks).sorted_by_key(|(index, _)| index.wrapping_mul(GOLDEN_RATIO)).map(|(_, task)| task).collect()
}

#[test]
fn any_stretch_of_spread_tasks_draws_evenly_on_the_buckets() {
    for (buckets, tasks_each) in [(16, 33), (40, 90), (320, 110)] {
        let url = |number: usize| format!("s3://in{}/{number}", number / tasks_each).parse().unwrap();
        let task = |number| vec![FilePart::whole(&File::new(url(number), 1, None))];
        let spread = spread_over_stores((0..buckets * tasks_each).map(task).collect());
        assert_eq!(spread.iter().unique().count(), buckets * tasks_each);
        for stretch in spread.chunks_exact(8 * buckets) {
            let counts = stretch.iter().counts_by(|task| task[0].file.url.host_str());
            assert!(counts.len() == buckets && counts.values().all(|&count| count <= 11), "{counts:?}");
        }
    }
}
