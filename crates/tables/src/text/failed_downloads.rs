//! Tells whether a file shows any of its table's columns. A failed download leaves no text, or a server's message.

use arrow::datatypes::Field;
use jiter::{Jiter, JiterError};
use reweave_storage::Stores;

use super::csv::{CsvLayout, length_of_start};
use super::lines::{Lines, compression_if_empty};
use crate::fetch::Source;
use crate::text_options::Compression;
use crate::types::letters;
use crate::{File, FilePart, Format, Layout, Result};

/// What a file shows. Names are as [`letters`] gives them.
pub(crate) enum Sign {
    /// It has a row with one of the columns. In CSV, these names are above that.
    Rows(Vec<String>),
    /// It has no such row, and these names.
    Names(Vec<String>),
    Blank {
        is_compressed: bool,
    },
}

/// Reads the file as far as its first row with one of the columns.
pub(crate) async fn failed_download(file: &File, layout: &Layout, stores: &Stores) -> Result<Sign> {
    let options = &layout.options;
    if file.size == 0 {
        let compression = compression_if_empty(file, options.compression);
        return Ok(Sign::Blank { is_compressed: compression.is_some_and(|it| it != Compression::Plain) });
    }
    let mut lines = Lines::new(Source::open(file, stores)?, &FilePart::whole(file), options.compression);
    let start = lines.read_until(|text| length_of_start(text, options).is_some()).await?;
    if start.is_last && start.text.trim_ascii().is_empty() {
        return Ok(Sign::Blank { is_compressed: lines.compression != Compression::Plain });
    }
    if layout.format == Format::Csv {
        let fields: Vec<Field> = layout.stored_columns().map(|at| layout.schema.field(at).clone()).collect();
        // A faulty start fails the task that reads it, with a better message.
        let Ok(csv) = CsvLayout::decide(start.text, start.line_end, options, &fields) else {
            return Ok(Sign::Rows(Vec::new()));
        };
        let (top, rows) = start.text.split_at(csv.rows_start);
        let skipped = String::from_utf8_lossy(if options.has_header == Some(false) { top } else { b"" });
        let names = csv.header.iter().map(String::as_str).chain(skipped.split(['\n', csv.delimiter.into()]));
        let names = names.map(letters).filter(|name| !name.is_empty()).collect();
        let is_row = |line: &[u8]| !line.trim_ascii().is_empty() && line.first() != options.comment.as_ref();
        let has_rows = !start.is_last || rows.split(|&byte| byte == b'\n').any(is_row);
        return Ok(if has_rows { Sign::Rows(names) } else { Sign::Names(names) });
    }
    let columns: Vec<_> = layout.schema.fields().iter().map(|field| letters(field.name())).collect();
    let mut block = start;
    while !block.text.split(|&byte| byte == b'\n').any(|line| has_key(line, &columns).unwrap_or(false)) {
        if block.is_last {
            return Ok(Sign::Names(Vec::new()));
        }
        let length = block.text.len();
        lines.consume(length);
        block = lines.next().await?;
    }
    Ok(Sign::Rows(Vec::new()))
}

fn has_key(line: &[u8], among: &[String]) -> Result<bool, JiterError> {
    let mut parser = Jiter::new(line).with_allow_inf_nan();
    let mut key = parser.next_object()?.map(letters);
    while key.as_ref().is_some_and(|key| !among.contains(key)) {
        parser.next_skip()?;
        key = parser.next_key()?.map(letters);
    }
    Ok(key.is_some())
}
