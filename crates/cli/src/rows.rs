//! Prints a query's rows as they arrive, in bounded memory.

use std::io::{BufWriter, Stdout, Write};
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{Array, ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use arrow::util::pretty::pretty_format_batches_with_options;
use arrow::{csv, ipc, json};

/// A table's columns are sized from its rows, so a long result is printed as several tables.
const ROWS_PER_TABLE: usize = 10_000;

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum Format {
    #[default]
    Table,
    Csv,
    /// One object a line
    Json,
    /// An Arrow IPC stream
    Arrow,
}

type Out = BufWriter<Stdout>;

pub enum Printer {
    Table { waiting: Vec<RecordBatch>, rows: usize },
    Csv,
    Json(json::LineDelimitedWriter<Out>),
    Arrow(ipc::writer::StreamWriter<Out>),
}

/// CSV has no lists or structs, so they become text.
fn flattened(batch: &RecordBatch) -> Result<RecordBatch> {
    let mut columns = Vec::new();
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let column: ArrayRef = if column.data_type().is_nested() {
            let shown = ArrayFormatter::try_new(column, &FormatOptions::new().with_null("NULL"))?;
            let texts = (0..column.len()).map(|row| column.is_valid(row).then(|| shown.value(row).to_string()));
            Arc::new(texts.collect::<StringArray>())
        } else {
            column.clone()
        };
        columns.push((field.name(), column));
    }
    Ok(if columns.is_empty() { batch.clone() } else { RecordBatch::try_from_iter(columns)? })
}

impl Printer {
    pub fn new(format: Format, schema: SchemaRef) -> Result<Self> {
        let out = BufWriter::with_capacity(1 << 16, std::io::stdout());
        // An empty batch brings out the header, even if no rows follow.
        let header = RecordBatch::new_empty(schema.clone());
        Ok(match format {
            Format::Table => Self::Table { waiting: vec![header], rows: 0 },
            Format::Csv => {
                print_csv(&header, true)?;
                Self::Csv
            }
            Format::Json => Self::Json(json::WriterBuilder::new().with_explicit_nulls(true).build(out)),
            Format::Arrow => Self::Arrow(ipc::writer::StreamWriter::try_new(out, &schema)?),
        })
    }

    pub fn print(&mut self, batch: RecordBatch) -> Result<()> {
        match self {
            Self::Table { waiting, rows } => {
                if *rows >= ROWS_PER_TABLE {
                    print_table(&std::mem::take(waiting))?;
                    *rows = 0;
                }
                *rows += batch.num_rows();
                waiting.push(batch);
            }
            Self::Csv => print_csv(&batch, false)?,
            Self::Json(writer) => writer.write(&batch)?,
            Self::Arrow(writer) => writer.write(&batch)?,
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::Table { waiting, .. } => print_table(&waiting)?,
            Self::Csv => {}
            Self::Json(writer) => writer.into_inner().flush()?,
            Self::Arrow(writer) => writer.into_inner()?.flush()?,
        }
        Ok(())
    }
}

/// The text goes through a buffer, because the CSV writer's error would hide that the pipe has closed.
fn print_csv(batch: &RecordBatch, with_header: bool) -> Result<()> {
    let mut text = Vec::new();
    csv::WriterBuilder::new().with_header(with_header).build(&mut text).write(&flattened(batch)?)?;
    Ok(std::io::stdout().write_all(&text)?)
}

fn print_table(batches: &[RecordBatch]) -> Result<()> {
    let table = pretty_format_batches_with_options(batches, &FormatOptions::default().with_null("NULL"))?;
    Ok(writeln!(std::io::stdout(), "{table}")?)
}
