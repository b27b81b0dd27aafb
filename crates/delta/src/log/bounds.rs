//! Rewrites a file of a log without the *bounds* of some data files, which are their least and greatest values.
//!
//! The result is padded to the size of the original, since a reader may have listed the one and then open the other. Each function
//! returns nothing if there is no such bound.

use std::collections::HashSet;

use bytes::Bytes;
use parquet::basic::{Compression, Type};
use parquet::column::reader::get_typed_column_reader;
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::{self as types, ByteArrayType, DataType};
use parquet::errors::Result as ParquetResult;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::file::writer::{SerializedColumnWriter, SerializedFileWriter};
use parquet::schema::types::ColumnDescriptor;
use serde_json::{Value, json};

use super::ROWS_AT_ONCE;
use crate::{Error, Result};

const BOUNDS: [&str; 2] = ["minValues", "maxValues"];

pub(super) fn json_without(file: Bytes, erased: &HashSet<String>) -> Result<Option<Vec<u8>>> {
    let mut new = file.to_vec();
    for line in new.split_mut(|byte| *byte == b'\n') {
        let Ok(Value::Object(mut action)) = serde_json::from_slice(line) else { continue };
        // A version's checksum may list all files.
        let entries = action.iter_mut().flat_map(|(kind, value)| match (kind.as_str(), value) {
            ("allFiles", Value::Array(entries)) => entries.as_mut_slice(),
            ("add" | "remove", entry) => std::slice::from_mut(entry),
            _ => &mut [],
        });
        let mut has_changed = false;
        for entry in entries.filter(|entry| entry["path"].as_str().is_some_and(|path| erased.contains(path))) {
            let Some(text) = entry["stats"].as_str().filter(|text| BOUNDS.iter().any(|it| text.contains(it))) else {
                continue;
            };
            let rows = text.parse::<Value>().ok().and_then(|statistics| statistics["numRecords"].as_u64());
            entry["stats"] = rows.map(|rows| json!({"numRecords": rows}).to_string()).into();
            has_changed = true;
        }
        if has_changed {
            let text = Value::Object(action).to_string();
            let longer = || Error::Data("an action would grow".into());
            let (start, rest) = line.split_at_mut_checked(text.len()).ok_or_else(longer)?;
            start.copy_from_slice(text.as_bytes());
            rest.fill(b' ');
        }
    }
    if new == file {
        return Ok(None);
    }
    super::seal::erase_hash(&mut new);
    Ok(Some(new))
}

/// It goes column by column and not through Arrow, which would not give another program's schema back as it was.
pub(super) fn parquet_without(file: Bytes, erased: &HashSet<String>) -> Result<Option<Vec<u8>>> {
    let new = rewrite_parquet(&file, erased).map_err(|error| Error::Data(error.to_string()))?;
    Ok(new.map(|new| super::seal::padded_checkpoint(new, file.len())))
}

fn rewrite_parquet(file: &Bytes, erased: &HashSet<String>) -> ParquetResult<Option<Vec<u8>>> {
    let reader = SerializedFileReader::new(file.clone())?;
    let footer = reader.metadata().file_metadata();
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(Default::default()))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_key_value_metadata(footer.key_value_metadata().cloned());
    let (schema, mut has_changed) = (footer.schema_descr().root_schema_ptr(), false);
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, properties.build().into())?;
    for number in 0..reader.num_row_groups() {
        let (old, mut new) = (reader.get_row_group(number)?, writer.next_row_group()?);
        let rows = rows_naming(&*old, erased)?;
        for (column, chunk) in old.metadata().columns().iter().enumerate() {
            if rows.is_empty() || !holds_bounds(chunk.column_descr()) {
                let (bytes_written, rows_written) = (chunk.compressed_size() as u64, old.metadata().num_rows() as u64);
                let (metadata, (bloom_filter, column_index, offset_index)) = (chunk.clone(), Default::default());
                let as_it_is = ColumnCloseResult {
                    bytes_written,
                    rows_written,
                    metadata,
                    bloom_filter,
                    column_index,
                    offset_index,
                };
                new.append_column(file, as_it_is)?;
                continue;
            }
            let copy = match chunk.column_type() {
                Type::BOOLEAN => copy_without::<types::BoolType>,
                Type::INT32 => copy_without::<types::Int32Type>,
                Type::INT64 => copy_without::<types::Int64Type>,
                Type::INT96 => copy_without::<types::Int96Type>,
                Type::FLOAT => copy_without::<types::FloatType>,
                Type::DOUBLE => copy_without::<types::DoubleType>,
                Type::BYTE_ARRAY => copy_without::<ByteArrayType>,
                Type::FIXED_LEN_BYTE_ARRAY => copy_without::<types::FixedLenByteArrayType>,
            };
            let mut to = new.next_column()?.expect("it has the same columns");
            has_changed |= copy(&*old, column, &rows, &mut to)?;
            to.close()?;
        }
        new.close()?;
    }
    has_changed.then(|| writer.into_inner()).transpose()
}

fn holds_bounds(column: &ColumnDescriptor) -> bool {
    let is_named_so = match column.path().parts() {
        [_, field] => field == "stats",
        [_, field, part, ..] => field == "stats_parsed" && BOUNDS.contains(&part.as_str()),
        _ => false,
    };
    is_named_so && column.self_type().is_optional() && column.max_rep_level() == 0
}

fn rows_naming(group: &dyn RowGroupReader, erased: &HashSet<String>) -> ParquetResult<HashSet<usize>> {
    let mut rows = HashSet::new();
    for (column, chunk) in group.metadata().columns().iter().enumerate() {
        if matches!(chunk.column_path().string().as_str(), "add.path" | "remove.path") {
            read_cells::<ByteArrayType>(group, column, |cells| {
                let is_erased = |path: &types::ByteArray| path.as_utf8().is_ok_and(|path| erased.contains(path));
                rows.extend(cells.iter().filter(|it| it.value.as_ref().is_some_and(is_erased)).map(|it| it.row));
                Ok(())
            })?;
        }
    }
    Ok(rows)
}

/// Copies a column with NULLs in these rows. Returns whether any of them had a value.
fn copy_without<T: DataType>(
    group: &dyn RowGroupReader,
    column: usize,
    rows: &HashSet<usize>,
    to: &mut SerializedColumnWriter,
) -> ParquetResult<bool> {
    let mut has_changed = false;
    read_cells::<T>(group, column, |mut cells| {
        for cell in cells.iter_mut().filter(|cell| cell.value.is_some() && rows.contains(&cell.row)) {
            (cell.value, cell.level, has_changed) = (None, cell.level - 1, true);
        }
        let levels = Vec::from_iter(cells.iter().map(|cell| cell.level));
        let values = Vec::from_iter(cells.into_iter().filter_map(|cell| cell.value));
        to.typed::<T>().write_batch(&values, Some(&levels), None).map(drop)
    })?;
    Ok(has_changed)
}

struct Cell<T> {
    row: usize,
    /// Parquet's definition level: how many of the column and the structs round it are not NULL.
    level: i16,
    value: Option<T>,
}

/// Reads a column that lies in no list, some rows at a time.
fn read_cells<T: DataType>(
    group: &dyn RowGroupReader,
    column: usize,
    mut take: impl FnMut(Vec<Cell<T::T>>) -> ParquetResult<()>,
) -> ParquetResult<()> {
    let mut reader = get_typed_column_reader::<T>(group.get_column_reader(column)?);
    let (full_level, mut rows) = (group.metadata().column(column).column_descr().max_def_level(), 0..);
    loop {
        let (mut levels, mut values) = (Vec::new(), Vec::new());
        if reader.read_records(ROWS_AT_ONCE, Some(&mut levels), None, &mut values)?.0 == 0 {
            return Ok(());
        }
        let mut values = values.into_iter();
        let cell = |(level, row)| Cell { row, level, value: if level == full_level { values.next() } else { None } };
        take(levels.into_iter().zip(&mut rows).map(cell).collect())?;
    }
}
