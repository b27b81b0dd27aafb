//! Every test goes through the crate's public interface, on files in a folder of its own.

mod ahead;
mod cached;
mod columnar;
mod json_fuzz;
mod output;
mod s3;
mod text;

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::error::DataFusionError;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::memory::MemoryStream;
use futures::TryStreamExt;
use reweave_storage::{StorageOptions, Stores};
use tempfile::TempDir;

use crate::*;

struct Place {
    folder: TempDir,
    stores: Arc<Stores>,
}

/// How to read a table. By default: every column, in one task, stopping at a malformed line.
#[derive(Clone, Default)]
pub(crate) struct How {
    task_bytes: Option<u64>,
    memory: Option<usize>,
    ahead_bytes: Option<u32>,
    /// Whether it is the attempt after an overrun.
    has_shrunk: bool,
    projection: Option<Vec<usize>>,
    predicate: Option<Arc<dyn PhysicalExpr>>,
    skip_malformed: bool,
}

impl How {
    pub fn scan_of(&self, table: &Table) -> Scan {
        Scan {
            layout: table.layout.clone(),
            projection: self.projection.clone().unwrap_or_else(|| (0..table.schema.fields().len()).collect()),
            predicate: self.predicate.clone(),
            skip_malformed: self.skip_malformed,
            planned_memory: self.memory.unwrap_or(usize::MAX),
            memory: self.memory.unwrap_or(usize::MAX),
            batch_rows: if self.has_shrunk { 32 } else { 8192 },
            expects_huge_pages: self.has_shrunk,
            ahead_bytes: self.ahead_bytes.unwrap_or(8 << 20),
            keeps_encodings: false,
            cache: None,
        }
    }
}

impl Place {
    fn new() -> Place {
        Place { folder: TempDir::new().unwrap(), stores: Stores::new(&StorageOptions::default()).unwrap() }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn put(&self, name: &str, bytes: impl AsRef<[u8]>) {
        std::fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        std::fs::write(self.path(name), bytes).unwrap();
    }

    /// With no `columns`, they are inferred.
    fn define(&self, format: Format, location: &str, columns: &str) -> Definition {
        Definition {
            locations: vec![reweave_storage::absolute_location(location, self.folder.path())],
            format,
            schema: (!columns.is_empty()).then(|| schema(columns)),
            partition_columns: Vec::new(),
            options: Default::default(),
        }
    }

    /// The table as a worker or a successor gets it: over the wire.
    async fn pin(&self, definition: &Definition) -> Result<Table> {
        let table = Table::pin(definition, &self.stores).await?;
        Ok(postcard::from_bytes(&postcard::to_stdvec(&table).unwrap()).unwrap())
    }

    async fn table(&self, format: Format, location: &str, columns: &str) -> Table {
        self.pin(&self.define(format, location, columns)).await.unwrap()
    }

    /// The batches of all tasks, and how many lines they skipped.
    async fn scan(&self, table: &Table, how: How) -> Result<(Vec<RecordBatch>, u64), DataFusionError> {
        let files = table.files_matching(how.predicate.as_ref());
        let scan = how.scan_of(table);
        let (mut batches, skipped) = (Vec::new(), Arc::<Mutex<_>>::default());
        for parts in table.divide(&files, how.task_bytes.unwrap_or(u64::MAX / 2)) {
            batches
                .extend(read(scan.clone(), parts, self.stores.clone(), skipped.clone()).try_collect::<Vec<_>>().await?);
        }
        Ok((batches, crate::SkippedLines::default().merge(&skipped.lock().unwrap())))
    }

    async fn rows(&self, table: &Table, how: How) -> Vec<String> {
        show(&self.scan(table, how).await.unwrap().0)
    }

    async fn failure(&self, table: &Table, how: How) -> String {
        let error = self.scan(table, how).await.expect_err("the read should fail");
        assert!(!is_transient(&error), "{error}");
        error.to_string()
    }

    async fn write(&self, to: &Destination, job: &str, attempt: &str, batches: &[RecordBatch]) -> Vec<WrittenFile> {
        let rows = MemoryStream::try_new(batches.to_vec(), batches[0].schema(), None).unwrap();
        write(to, job, attempt, Box::pin(rows), &self.stores, 1 << 20).await.unwrap()
    }
}

fn in_tasks_of(task_bytes: u64) -> How {
    How { task_bytes: Some(task_bytes), ..How::default() }
}

fn skipping() -> How {
    How { skip_malformed: true, ..How::default() }
}

/// From `"id Int64; name Utf8"`.
fn schema(columns: &str) -> SchemaRef {
    let columns = columns.split(';').map(|column| column.trim().split_once(' ').unwrap());
    Arc::new(Schema::new(
        columns.map(|(name, data_type)| Field::new(name, data_type.parse().unwrap(), true)).collect::<Vec<_>>(),
    ))
}

fn describe(table: &Table) -> String {
    let columns = table.schema.fields().iter().map(|field| format!("{} {}", field.name(), field.data_type()));
    columns.collect::<Vec<_>>().join("; ")
}

fn batch(columns: &str, json: &str) -> RecordBatch {
    let reader = arrow::json::ReaderBuilder::new(schema(columns)).with_batch_size(1 << 16);
    reader.build(json.as_bytes()).unwrap().next().unwrap().unwrap()
}

fn numbers(range: std::ops::Range<i64>) -> RecordBatch {
    batch("n Int64", &range.map(|n| format!("{{\"n\":{n}}}\n")).collect::<String>())
}

/// Each row as `1|NULL|text`.
fn show(batches: &[RecordBatch]) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let mut rows = Vec::new();
    for batch in batches {
        let columns: Vec<_> =
            batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect();
        let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join("|");
        rows.extend((0..batch.num_rows()).map(row));
    }
    rows
}

fn condition(table: &Table, sql: &str) -> How {
    let context = datafusion::prelude::SessionContext::new();
    let schema = table.schema.clone().try_into().unwrap();
    let predicate = context.create_physical_expr(context.parse_sql_expr(sql, &schema).unwrap(), &schema).unwrap();
    How { predicate: Some(predicate), ..How::default() }
}

#[track_caller]
fn assert_has(text: impl ToString, part: &str) {
    assert!(text.to_string().contains(part), "{:?} lacks {part:?}", text.to_string());
}

#[tokio::test]
async fn a_table_that_is_pinned_again_has_the_columns_that_its_files_have_now() {
    let place = Place::new();
    let columns = async || {
        let table = place.table(Format::Csv, "t/", "").await;
        (table.schema.fields().iter().map(|field| field.name().clone()).collect::<Vec<_>>(), table.files.len())
    };
    place.put("t/a.csv", "x\n1\n");
    assert_eq!(columns().await, (vec!["x".to_owned()], 1));
    place.put("other.csv", "y\n1\n");
    std::fs::rename(place.path("other.csv"), place.path("t/a.csv")).unwrap();
    assert_eq!(columns().await, (vec!["y".to_owned()], 1));
    place.put("t/b.csv", "y\n2\n");
    assert_eq!(columns().await, (vec!["y".to_owned()], 2));
}
