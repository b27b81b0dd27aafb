//! The formats in which rows are printed. What is printed reads back as the same value.

use std::io::Write;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::util::pretty::pretty_format_batches_with_options;
use reweave_tables::printing::{
    AS_TEXT, check_can_be_written, check_zones, json_lines, plain_csv_header, plain_csv_lines,
};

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

/// A batch on its way to the [`Printer`].
pub enum Rendered {
    Text(Vec<u8>),
    Batch(RecordBatch),
}

impl Format {
    /// Does all that needs no other batch, so that many threads can share the work.
    pub fn render(self, batch: RecordBatch) -> Result<Rendered> {
        Ok(match self {
            Self::Csv => Rendered::Text(plain_csv_lines(&batch)?),
            Self::Json => Rendered::Text(json_lines(&batch)?),
            Self::Table | Self::Arrow => check_zones(&batch).map(|()| Rendered::Batch(batch))?,
        })
    }
}

pub enum Printer {
    Table { waiting: Vec<RecordBatch>, rows: usize },
    Text,
}

impl Printer {
    pub fn new(format: Format, schema: SchemaRef) -> Result<Self> {
        Ok(match format {
            // An empty batch brings out the header, even if no rows follow.
            Format::Table => Self::Table { waiting: vec![RecordBatch::new_empty(schema)], rows: 0 },
            Format::Csv => {
                std::io::stdout().write_all(&plain_csv_header(&schema))?;
                Self::Text
            }
            Format::Json => Self::Text,
            Format::Arrow => unreachable!("its parts are passed on without being decoded"),
        })
    }

    pub fn print(&mut self, rendered: Rendered) -> Result<()> {
        match (self, rendered) {
            (_, Rendered::Text(lines)) => std::io::stdout().write_all(&lines)?,
            (Self::Table { waiting, rows }, Rendered::Batch(batch)) => {
                if *rows >= ROWS_PER_TABLE {
                    print_table(&std::mem::take(waiting))?;
                    *rows = 0;
                }
                *rows += batch.num_rows();
                waiting.push(batch);
            }
            (Self::Text, Rendered::Batch(_)) => unreachable!("its formats render text"),
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        match self {
            Self::Table { waiting, .. } => print_table(&waiting)?,
            Self::Text => {}
        }
        Ok(())
    }
}

fn print_table(batches: &[RecordBatch]) -> Result<()> {
    // Arrow's table would panic at such a value.
    batches.iter().flat_map(RecordBatch::columns).try_for_each(|column| check_can_be_written(column))?;
    let table = pretty_format_batches_with_options(batches, &AS_TEXT)?;
    Ok(writeln!(std::io::stdout(), "{table}")?)
}
