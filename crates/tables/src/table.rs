//! A pinned table: its columns and files, estimates of their sizes, and their division into tasks.
//!
//! The estimates affect only the balance of tasks, never an answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::physical_expr::PhysicalExpr;
use itertools::Itertools;
use reweave_functions::lookalikes::Lookalike;
use serde::{Deserialize, Serialize};

use crate::delta::{FileStatistics, PinnedVersion};
use crate::listing::Beside;
use crate::pruning::{ColumnStatistics, Pruner};
use crate::sample::{Inferred, ValueRange};
use crate::text_options::TextOptions;
use crate::{File, FilePart, Format, Layout, partitions};

pub const FILE_NAME: &str = "__ǂfile_name";
/// A task's files are limited, because opening one costs a round trip however small it is.
const MAX_FILES_IN_A_TASK: usize = 256;

/// What `CREATE EXTERNAL TABLE` says.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Files or folders, with braces not yet expanded. See [`reweave_storage::absolute_location`].
    pub locations: Vec<String>,
    pub format: Format,
    /// The declared columns. Without them, they are inferred. They may or may not include the partition columns.
    pub schema: Option<SchemaRef>,
    /// Columns whose values are in folder names, as in `day=2027-01-04/`.
    pub partition_columns: Vec<String>,
    /// They have DataFusion's names, with or without `format.` before them.
    pub options: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub schema: SchemaRef,
    pub layout: Layout,
    pub files: Vec<File>,
    /// Estimated Arrow bytes of each column, for each byte scanned.
    pub(crate) column_weights: Vec<f64>,
    /// The scanned bytes of the largest row group that was sampled. Text has none.
    pub row_group_bytes: u64,
    /// By name, for the columns of which the sampled row groups have statistics of integers.
    #[serde(default)]
    pub value_ranges: BTreeMap<String, ValueRange>,
    pub(crate) delta_version: Option<PinnedVersion>,
    /// The statistics in a Delta table's log. They are dropped once [`Table::narrow`] has used them, so that the job log need not hold them.
    #[serde(skip)]
    pub(crate) statistics: FileStatistics,
    /// What [`Table::narrow`] kept of the statistics: by the name of a column, each file's least and greatest value as
    /// text. They skip files by conditions that are known only once the job runs, such as a join's keys.
    pub(crate) bounds: BTreeMap<String, [Vec<Option<String>>; 2]>,
    /// How many files [`Table::narrow`] left out.
    pub skipped_files: usize,
    /// Notes for the user, which say how the files were taken. What would give a wrong answer is an error instead.
    pub notices: Vec<String>,
    #[serde(default)]
    pub lookalikes: Vec<Lookalike>,
    /// The columns that a Delta log calls NOT NULL. They are only shown so, and no reader checks them.
    #[serde(skip)]
    pub(crate) required: Vec<String>,
    /// The columns of a Delta table whose types would be read as others, each with what it has.
    #[serde(skip)]
    pub(crate) unreadable: Vec<(String, &'static str)>,
    /// It counts only while a job is prepared.
    #[serde(skip)]
    pub(crate) beside: Beside,
}

impl Table {
    pub(crate) fn new(layout: Layout, files: Vec<File>, inferred: &Inferred) -> Table {
        Table {
            schema: layout.schema.clone(),
            column_weights: inferred.weights_of(&layout.schema),
            layout,
            files,
            row_group_bytes: inferred.row_group_bytes,
            value_ranges: inferred.value_ranges.clone(),
            delta_version: None,
            statistics: FileStatistics::default(),
            bounds: BTreeMap::new(),
            skipped_files: 0,
            notices: Vec::new(),
            lookalikes: inferred.lookalikes.clone(),
            required: Vec::new(),
            unreadable: Vec::new(),
            beside: Beside::default(),
        }
    }

    /// The columns as users are shown them. In `schema`, which queries are planned with, all may be NULL.
    pub fn declared_schema(&self) -> SchemaRef {
        let fields = self.schema.fields().iter().enumerate();
        let fields = fields.map(|(at, field)| {
            (**field)
                .clone()
                .with_nullable(!self.layout.not_null.contains(&at) && !self.required.contains(field.name()))
        });
        Arc::new(Schema::new(fields.collect::<Vec<_>>()))
    }

    /// Puts all that [`Table::declared_schema`] shows where the job log keeps it. Readers would check that, so it is for a table that has none.
    pub fn keep_declared_schema(&mut self) {
        let columns = self.declared_schema();
        self.layout.not_null = (0..columns.fields().len()).filter(|&at| !columns.field(at).is_nullable()).collect();
    }

    /// The table with one more partition column, which has the location of each file.
    pub fn with_file_names(&self) -> Table {
        let (mut table, column) =
            (self.clone(), Arc::new(Field::new(FILE_NAME, arrow::datatypes::DataType::Utf8, true)));
        table.layout.partition_columns.push(self.schema.fields().len());
        table.schema = Arc::new(Schema::new([&self.schema.fields()[..], &[column]].concat()));
        table.layout.schema = table.schema.clone();
        table.column_weights.push(self.column_weights.iter().sum());
        table.files.iter_mut().for_each(|file| {
            file.partition_values
                .insert(self.layout.partition_columns.len(), Some(reweave_storage::show_location(&file.url)))
        });
        table
    }

    /// A table to plan an expression against.
    pub fn without_rows(fields: Vec<Field>) -> Table {
        let inferred = Inferred { weights: vec![1.0; fields.len()], fields: fields.clone(), ..Inferred::default() };
        let layout = Layout {
            repeated_columns: Vec::new(),
            location: String::new(),
            format: Format::Delta,
            schema: Arc::new(Schema::new(fields)),
            not_null: Default::default(),
            partition_columns: Vec::new(),
            options: TextOptions::parse(Format::Delta, &BTreeMap::new()).expect("the defaults are valid"),
            column_mapping: None,
        };
        Table::new(layout, Vec::new(), &inferred)
    }

    /// The files whose partition values and bounds may satisfy `predicate`, which is over `schema`.
    pub fn files_matching(&self, predicate: Option<&Arc<dyn PhysicalExpr>>) -> Vec<&File> {
        let verdicts =
            predicate.map(|it| [partitions::may_match(&self.layout, &self.files, it), self.may_match_by_bounds(it)]);
        let may_match = |index: usize| verdicts.iter().flatten().flatten().all(|verdicts| verdicts[index]);
        self.files.iter().enumerate().filter(|(index, _)| may_match(*index)).map(|(_, file)| file).collect()
    }

    fn may_match_by_bounds(&self, predicate: &Arc<dyn PhysicalExpr>) -> Option<Vec<bool>> {
        let pruner = (!self.bounds.is_empty()).then(|| Pruner::new(predicate, &self.schema))??;
        Some(pruner.may_match(self.files.len(), None, |name| {
            let data_type = self.schema.field_with_name(name).ok()?.data_type();
            let [min, max] = self.bounds.get(name)?.each_ref().map(|texts| partitions::parse(texts, data_type).ok());
            Some(ColumnStatistics { min, max, null_counts: None })
        }))
    }

    /// The estimated size of these files once decompressed, which is taken for the cost of reading them.
    pub fn scan_bytes(&self, files: &[&File]) -> u64 {
        files.iter().map(|file| file.scan_bytes).sum()
    }

    /// Estimated Arrow bytes of those columns.
    pub fn decoded_bytes(&self, files: &[&File], projection: &[usize]) -> u64 {
        let weight: f64 = projection.iter().map(|&column| self.column_weights[column]).sum();
        (self.scan_bytes(files) as f64 * weight).ceil() as u64
    }

    /// Estimates the number of rows, from the first column whose values all have one size.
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
                    Some(task) if filled <= task_bytes && task.len() < MAX_FILES_IN_A_TASK => task.push(part),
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
