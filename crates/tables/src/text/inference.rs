//! Learns from the starts of a few text files: the columns, unless they are declared, and how large the data is.
//!
//! What does not fit the type that was guessed is a malformed line when it is read. It is not cut to fit.

use arrow::datatypes::{DataType, Field};
use futures::future::join_all;
use memchr::memchr_iter;
use reweave_storage::{Stores, show_location};

use super::column::Column;
use super::csv::{Csv, has_trailing_delimiters};
use super::inferred_type::InferredType;
use super::lines::{Lines, compression_if_empty, expected_compression};
use super::{Record, Rows, TextOptions, guess};
use crate::fetch::Source;
use crate::sample::{Inferred, sample, too_many_columns};
use crate::text_options::Compression;
use crate::types::bytes_of;
use crate::{Error, File, FilePart, Format, Result};

/// How many files are sampled, and how much of each.
const FOR_SCHEMA: (usize, usize) = (16, 1 << 20);
const FOR_SIZES: (usize, usize) = (4, 64 << 10);
/// Files are sampled side by side, except those with a line longer than this. They take turns, until the sample is full.
const LONG_LINE_BYTES: u64 = 2 << 20;
const FULL_SAMPLE_BYTES: usize = 32 << 20;
/// A decompressor reads a block ahead of what it has written, so its ratio is true only after several.
const TEXT_BYTES_FOR_EXPANSION: u64 = 1 << 20;
const USUAL_EXPANSION: f64 = 5.0;

/// The start of a file.
struct Head {
    text: Vec<u8>,
    is_whole: bool,
    is_cut_short: bool,
    /// If it is compressed: how many stored bytes were read, and how many bytes of text they gave.
    expansion: Option<(u64, u64)>,
    is_compressed_without_hint: bool,
}

/// It ends early, with `is_cut_short`, rather than read more than `longest` bytes past the last whole line.
async fn head(file: &File, bytes: usize, longest: u64, option: Option<Compression>, stores: &Stores) -> Result<Head> {
    let mut lines = Lines::new(Source::open(file, stores)?, &FilePart::whole(file), option);
    let (mut text, mut is_whole) = (Vec::new(), false);
    while !is_whole && text.len() < bytes && lines.text_bytes_made() - text.len() as u64 <= longest {
        let block = lines.next().await?;
        let length = block.text.len();
        text.extend_from_slice(block.text);
        is_whole = block.is_last;
        lines.consume(length);
    }
    let is_compressed = lines.compression != Compression::Plain;
    let mut is_done = is_whole || !is_compressed;
    while !is_done && lines.text_bytes_made() < TEXT_BYTES_FOR_EXPANSION {
        let block = lines.next().await?;
        is_done = block.is_last;
        let length = block.text.len();
        lines.consume(length);
    }
    Ok(Head {
        is_cut_short: !is_whole && text.len() < bytes,
        text,
        is_whole,
        expansion: is_compressed.then(|| (lines.stored_bytes_read, lines.text_bytes_made())),
        is_compressed_without_hint: is_compressed && !looks_compressed(file, option),
    })
}

fn looks_compressed(file: &File, option: Option<Compression>) -> bool {
    expected_compression(file, option).is_some_and(|compression| compression != Compression::Plain)
}

/// A zstd file without bytes may be a failed download, but some encoders write just that for no rows. So it fails only a
/// table that has nothing else, and is pointed out otherwise.
fn check_empty_zstd(files: &[File], option: Option<Compression>) -> Result<Option<String>> {
    let mut empty = files.iter().filter(|file| compression_if_empty(file, option) == Some(Compression::Zstd));
    let Some(first) = empty.next() else { return Ok(None) };
    if files.iter().all(|file| file.size == 0) {
        return Err(Error::about(&first.url, "the file is truncated: it has no bytes"));
    }
    let (count, first) = (1 + empty.count(), show_location(&first.url));
    Ok(Some(format!("zstd files without bytes give no rows, but may be truncated: {count} here, such as {first}")))
}

pub(crate) async fn infer(
    format: Format,
    options: &mut TextOptions,
    mut fields: Vec<Field>,
    files: &mut [File],
    stores: &Stores,
) -> Result<Inferred> {
    let (count, bytes) = if fields.is_empty() { FOR_SCHEMA } else { FOR_SIZES };
    let sampled = sample(files, count);
    let heads: Vec<_> =
        sampled.iter().map(|file| head(file, bytes, LONG_LINE_BYTES, options.compression, stores)).collect();
    let mut heads = join_all(heads).await;
    for (at, file) in sampled.into_iter().enumerate() {
        let held: usize = heads.iter().flatten().map(|head| head.text.len()).sum();
        let has_failed = heads.iter().any(Result::is_err);
        if heads[at].as_ref().is_ok_and(|head| head.is_cut_short) && held < FULL_SAMPLE_BYTES && !has_failed {
            heads[at] = head(file, bytes, u64::MAX, options.compression, stores).await;
        }
    }
    // A bad file is the business of the queries that read it, unless the columns depend on it.
    let matters = |head: &Result<Head>| fields.is_empty() || !matches!(head, Err(Error::Data(_) | Error::Access(_)));
    let heads: Vec<Head> = heads.into_iter().filter(matters).collect::<Result<_>>()?;

    if format == Format::Csv && !options.forbids_newlines {
        options.newlines_in_values |= heads.iter().any(|head| has_values_that_span_lines(head, options));
    }
    if format == Format::Csv && options.has_header && !fields.is_empty() {
        options.header = heads.iter().find_map(|head| header_of(head, options)).unwrap_or_default();
    }
    let mut notices = Vec::from_iter(check_empty_zstd(files, options.compression)?);
    if fields.is_empty() {
        let is_all_seen =
            |head: &Head| head.is_whole && memchr_iter(b'\n', &head.text).count() <= options.inference_records;
        let is_partial =
            heads.len() < files.iter().filter(|file| file.size > 0).count() || !heads.iter().all(is_all_seen);
        fields = guess::columns(format, &Sample { heads: &heads, is_partial }, options, &mut notices)
            .ok_or_else(|| Error::about(&files[0].url, too_many_columns()))?;
        if format == Format::Csv {
            note_layout(&fields, options, &mut notices);
        }
    }

    let (stored, text) = heads.iter().filter_map(|head| head.expansion).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    let expansion = if text == 0 { USUAL_EXPANSION } else { text as f64 / stored as f64 };
    let distrusts_names = heads.iter().any(|head| head.is_compressed_without_hint);
    for file in files {
        let is_compressed = distrusts_names || looks_compressed(file, options.compression);
        file.is_splittable = !is_compressed && options.has_independent_lines();
        file.scan_bytes = (file.size as f64 * if is_compressed { expansion } else { 1.0 }).ceil() as u64;
    }
    Ok(Inferred {
        weights: weights(format, options, &fields, &heads)?,
        fields,
        row_group_bytes: 0,
        value_ranges: Default::default(),
        duration_units: Default::default(),
        notices,
    })
}

fn weights(format: Format, options: &TextOptions, fields: &[Field], heads: &[Head]) -> Result<Vec<f64>> {
    let new_columns = || fields.iter().map(|field| Column::new(field, true, false)).collect::<Result<Vec<_>>>();
    let (mut arrow_bytes, mut text_bytes) = (vec![0; new_columns()?.len()], 0);
    for head in heads {
        let mut rows = Rows::new(format, options, new_columns()?, true, true);
        rows.learn_from_start(&head.text, options);
        if let (Ok(parsed), true, Ok(columns)) = (rows.parse(&head.text, head.is_whole), rows.count > 0, rows.finish())
        {
            text_bytes += parsed;
            arrow_bytes.iter_mut().zip(columns.iter().flatten()).for_each(|(sum, column)| *sum += bytes_of(column));
        }
    }
    let weight = |bytes| if text_bytes == 0 { 1.0 / fields.len() as f64 } else { bytes as f64 / text_bytes as f64 };
    Ok(arrow_bytes.into_iter().map(weight).collect())
}

/// Calls `visit` for each record that is not blank, with its text if it is well formed.
fn each_csv_record(head: &Head, options: &TextOptions, mut visit: impl FnMut(&Csv, Option<&[u8]>)) {
    let (mut csv, mut text) = (Csv::new(options, false), &head.text[..]);
    while !text.is_empty() {
        let length = match csv.split(text, head.is_whole) {
            Record::Row(length) if !csv.is_blank() => {
                visit(&csv, Some(&text[..length]));
                length
            }
            Record::Malformed(length, _) => {
                visit(&csv, None);
                length
            }
            Record::Row(length) | Record::Rows(_, length) | Record::Ignored(length) => length,
            Record::Incomplete | Record::NeedsFileStart | Record::Fatal(_) => return,
        };
        text = &text[length..];
    }
}

fn header_of(head: &Head, options: &TextOptions) -> Option<Vec<String>> {
    let mut header = None;
    each_csv_record(head, options, |csv, record| _ = header.get_or_insert_with(|| record.map(|_| csv.column_names())));
    header?
}

/// Whether some value spans lines, and the text is flawless if that is allowed.
fn has_values_that_span_lines(head: &Head, options: &TextOptions) -> bool {
    let (mut width, mut is_flawless, mut spans_lines) = (None, true, false);
    each_csv_record(head, &TextOptions { newlines_in_values: true, ..options.clone() }, |csv, record| match record {
        Some(record) => {
            let fields = csv.values().count();
            is_flawless &= *width.get_or_insert(fields) == fields;
            spans_lines |= record[..record.len() - 1].contains(&b'\n');
        }
        None => is_flawless = false,
    });
    is_flawless && spans_lines
}

/// The records that types are inferred from.
pub(super) struct Sample<'a> {
    heads: &'a [Head],
    /// Whether the table has records that are not in it.
    pub is_partial: bool,
}

impl Sample<'_> {
    pub fn json_lines(&self, options: &TextOptions) -> impl Iterator<Item = &[u8]> {
        self.heads.iter().flat_map(|head| head.text.split(|&byte| byte == b'\n').take(options.inference_records))
    }

    pub fn csv_names(&self, options: &TextOptions) -> Vec<String> {
        let first = self.heads.iter().find_map(|head| {
            let mut names = None;
            each_csv_record(head, options, |csv, record| {
                names = names.take().or_else(|| record.map(|_| csv.column_names()))
            });
            names
        });
        let names = first.unwrap_or_default();
        if options.has_header { names } else { (1..=names.len()).map(|number| format!("column_{number}")).collect() }
    }

    /// Gives `visit` each value that is neither empty nor null, with its column's index and its file's delimiter.
    pub fn each_csv_value(&self, options: &TextOptions, mut visit: impl FnMut(usize, &str, u8)) {
        let width = self.csv_names(options).len();
        for head in self.heads {
            let (mut records, is_trailing) = (0, has_trailing_delimiters(&head.text, options, width));
            each_csv_record(head, options, |csv, record| {
                records += usize::from(record.is_some());
                let is_whole = record.is_some() && (csv.has_width(width, is_trailing) || options.truncated_rows);
                if is_whole && (1..=options.inference_records).contains(&(records - usize::from(options.has_header))) {
                    for (index, value) in csv.values().take(width).enumerate() {
                        if let Some(value) = value.filter(|value| !value.is_empty()) {
                            visit(index, value, options.delimiter);
                        }
                    }
                }
            });
        }
    }
}

fn note_layout(fields: &[Field], options: &TextOptions, notices: &mut Vec<String>) {
    let remedy = |option, value| format!("use CREATE EXTERNAL TABLE with OPTIONS ('{option}' '{value}')");
    let mut typed = fields.iter().filter(|field| *field.data_type() != DataType::Utf8).peekable();
    let is_value = |field: &Field| InferredType::of_text(field.name()).data_type() != DataType::Utf8;
    if options.has_header && typed.peek().is_some() && typed.all(is_value) {
        notices.push(format!("its header looks like a row; if it is one, {}", remedy("has_header", "false")));
    }
    if let [field] = fields
        && let Some((_, delimiter)) =
            [(';', ";"), ('\t', r"\t"), ('|', "|")].iter().find(|it| field.name().contains(it.0))
    {
        notices.push(format!("it is read as one column; if it has more, {}", remedy("delimiter", delimiter)));
    }
}
