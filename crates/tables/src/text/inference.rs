//! Learns from the starts of a few text files: the columns, unless they are declared, and how large the data is.
//!
//! What does not fit the type that was guessed is a malformed line when it is read. It is not cut to fit.

use std::collections::BTreeMap;

use arrow::datatypes::{DataType, Field};
use futures::future::join_all;
use jiter::{Jiter, Peek};
use memchr::memchr_iter;
use reweave_storage::{Stores, show_location};

use super::column::Column;
use super::csv::{Csv, has_trailing_delimiters};
use super::inferred_type::{InferredType, notices_of_times};
use super::lines::{Lines, compression_if_empty, expected_compression};
use super::{Record, Rows, TextOptions};
use crate::fetch::Source;
use crate::sample::{Inferred, MAX_COLUMNS, sample, too_many_columns};
use crate::text_options::Compression;
use crate::types::{bytes_of, is_same_name};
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
/// How other programs write a missing value. Each may also be meant as text, so we only point it out.
const NULL_WORDS: [&str; 7] = ["NA", "N/A", "NULL", "null", "None", r"\N", "-"];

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
        let guesses = match format {
            Format::Csv => Some(infer_csv(&heads, options, &mut notices)),
            _ => infer_json(&heads, options),
        };
        let guesses = guesses.ok_or_else(|| Error::about(&files[0].url, too_many_columns()))?;
        fields = InferredType::fields(&guesses);
        notices.extend(notices_of_times(&guesses));

        let is_all_seen =
            |head: &Head| head.is_whole && memchr_iter(b'\n', &head.text).count() <= options.inference_records;
        let is_partial =
            heads.len() < files.iter().filter(|file| file.size > 0).count() || !heads.iter().all(is_all_seen);
        let unseen = guesses.iter().filter(|(_, guess)| guess.contains(&InferredType::Unknown));
        let unseen = unseen
            .map(
                |(name, guess)| {
                    if *guess == InferredType::Unknown { name.clone() } else { format!("a part of {name}") }
                },
            )
            .join(", ");
        if is_partial && !unseen.is_empty() {
            notices.push(format!(
                "the sample has no value of {unseen}; any is read as text, unless the columns are declared"
            ));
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

fn infer_csv(heads: &[Head], options: &TextOptions, notices: &mut Vec<String>) -> Vec<(String, InferredType)> {
    let mut columns: Vec<(String, InferredType)> = Vec::new();
    let mut null_words = BTreeMap::new();
    for head in heads {
        let (mut records, mut is_trailing) = (0, None);
        each_csv_record(head, options, |csv, record| {
            let Some(width) = record.map(|_| csv.values().count()) else { return };
            if columns.is_empty() {
                let numbered = || (1..=width).map(|number| format!("column_{number}")).collect();
                let names = if options.has_header { csv.column_names() } else { numbered() };
                columns = names.into_iter().map(|name| (name, InferredType::Unknown)).collect();
            }
            records += 1;
            let is_trailing =
                *is_trailing.get_or_insert_with(|| has_trailing_delimiters(&head.text, options, columns.len()));
            let is_whole = csv.has_width(columns.len(), is_trailing) || options.truncated_rows;
            if is_whole && (1..=options.inference_records).contains(&(records - usize::from(options.has_header))) {
                for (index, ((_, guess), value)) in columns.iter_mut().zip(csv.values()).enumerate() {
                    let Some(value) = value.filter(|value| !value.is_empty()) else { continue };
                    match NULL_WORDS.into_iter().find(|&word| word == value) {
                        Some(word) => _ = null_words.insert(index, word),
                        None => *guess = std::mem::take(guess).or(InferredType::of_text(value)),
                    }
                }
            }
        });
    }
    let mut spoiled = BTreeMap::<&str, Vec<String>>::new();
    for (index, word) in null_words {
        let (name, guess) = &mut columns[index];
        if guess.data_type() != DataType::Utf8 {
            spoiled.entry(word).or_default().push(name.clone());
        }
        if *guess != InferredType::TimeAsText {
            *guess = InferredType::Text;
        }
    }
    let remedy = |option, value| format!("use CREATE EXTERNAL TABLE with OPTIONS ('{option}' '{value}')");
    for (word, names) in spoiled {
        let (names, remedy) = (names.join(", "), remedy("null_value", word));
        notices.push(format!("{word} makes text of {names}; if it means a missing value, {remedy}"));
    }
    let is_typed = |guess: &InferredType| guess.data_type() != DataType::Utf8;
    let mut typed = columns.iter().filter(|(_, guess)| is_typed(guess)).peekable();
    if options.has_header && typed.peek().is_some() && typed.all(|(name, _)| is_typed(&InferredType::of_text(name))) {
        notices.push(format!("its header looks like a row; if it is one, {}", remedy("has_header", "false")));
    }
    if let [(name, _)] = &columns[..]
        && let Some((_, delimiter)) = [(';', ";"), ('\t', r"\t"), ('|', "|")].iter().find(|it| name.contains(it.0))
    {
        notices.push(format!("it is read as one column; if it has more, {}", remedy("delimiter", delimiter)));
    }
    columns
}

/// Returns the columns, or `None` if there are too many.
fn infer_json(heads: &[Head], options: &TextOptions) -> Option<Vec<(String, InferredType)>> {
    let lines = heads.iter().flat_map(|head| head.text.split(|&byte| byte == b'\n').take(options.inference_records));
    let objects = lines.filter_map(|line| {
        let mut parser = Jiter::new(line);
        (parser.peek().ok()? == Peek::Object).then_some(())?;
        InferredType::of_json(&mut parser, 0).ok().filter(|_| parser.finish().is_ok())
    });
    match objects.fold(InferredType::Unknown, InferredType::or) {
        InferredType::Unknown => Some(Vec::new()),
        InferredType::Object(fields) if fields.iter().map(|(_, guess)| guess.width()).sum::<usize>() <= MAX_COLUMNS => {
            Some(fields)
        }
        _ => None,
    }
}
