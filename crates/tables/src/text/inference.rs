//! Learns from the starts of a few text files: the columns, unless they are declared, and how large the data is.
//!
//! What does not fit the type that was guessed is a malformed line when it is read. It is not cut to fit.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use arrow::datatypes::{DataType, Field, TimeUnit};
use futures::future::join_all;
use itertools::Itertools;
use jiter::{Jiter, JiterResult, Peek};
use memchr::memchr_iter;
use regex::Regex;
use reweave_functions::times::UTC;
use reweave_storage::{Stores, show_location};

use super::column::{Column, clock_and_zone, timestamp};
use super::csv::{Csv, has_trailing_delimiters};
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
/// An object with more keys than this is data in its keys, and stays text.
const MAX_NESTED_FIELDS: usize = 256;
/// Anything nested deeper stays text.
const DEEPEST_FIELD: usize = 64;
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

/// Points out the columns whose times do not behave as they look.
pub(crate) fn notices_of_times(guesses: &[(String, InferredType)]) -> impl Iterator<Item = String> {
    let as_text = "are read as text, and so compared by the alphabet; convert them with their format, as in \
        to_date(x, '%d/%m/%Y') or to_timestamp(x, '%m/%d/%Y %H:%M'), or cast a time of day to TIME";
    let in_utc = "are read in UTC, without a zone; cast them to TIMESTAMPTZ before AT TIME ZONE";
    [(InferredType::TimeAsText, "dates or times", as_text), (InferredType::TimestampInUtc, "times", in_utc)]
        .into_iter()
        .filter_map(|(kind, values, advice)| {
            let names = guesses.iter().filter(|(_, guess)| guess.contains(&kind)).map(|(name, _)| name).join(", ");
            (!names.is_empty()).then(|| format!("the {values} in {names} {advice}"))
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

/// The narrowest type that holds the values seen so far.
#[derive(Debug, Default, PartialEq)]
pub(crate) enum InferredType {
    #[default]
    Unknown,
    Boolean,
    Integer,
    HugeInteger,
    Float,
    Date,
    Timestamp,
    /// Times that are written with a zone, which the type drops, as DuckDB's does for the same text.
    TimestampInUtc,
    TimestampWithZone,
    /// Dates or times that only the user can read. Nothing says whether `03/02/2027` is in March or in February.
    TimeAsText,
    /// Text such as `09:30`, which the alphabet puts in the right order. No time of day is inferred as `TIME`, since a
    /// Delta table cannot hold one, and a later row may be a duration such as `25:10`.
    PaddedTime,
    Text,
    List(Box<InferredType>),
    Object(Vec<(String, InferredType)>),
}

impl InferredType {
    pub fn of_text(text: &str) -> InferredType {
        let text = text.trim_ascii();
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        match unsigned.as_bytes() {
            // A leading zero makes a code, such as a postcode, that would not survive being a number.
            [b'0', b'0'..=b'9', ..] => InferredType::of_string(text),
            _ if !text.starts_with('+') && text.parse::<i64>().is_ok() => InferredType::Integer,
            digits if !digits.is_empty() && digits.iter().all(u8::is_ascii_digit) => {
                if digits.len() <= 38 {
                    InferredType::HugeInteger
                } else {
                    InferredType::Text
                }
            }
            [b'0'..=b'9' | b'.', ..] if text.parse().is_ok_and(f64::is_finite) => InferredType::Float,
            b"NaN" | b"nan" | b"inf" | b"Inf" | b"Infinity" => InferredType::Float,
            _ if matches!(text, "true" | "True" | "TRUE" | "false" | "False" | "FALSE") => InferredType::Boolean,
            _ => InferredType::of_string(text),
        }
    }

    fn of_string(text: &str) -> InferredType {
        static LIKE_A_TIME: LazyLock<Regex> = LazyLock::new(|| {
            let month = "(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";
            let days = [
                r"\d{4}[-/.]\d\d?[-/.]\d\d?",
                r"\d\d?[-/]\d\d?[-/](\d\d|\d{4})",
                r"\d\d?\. ?\d\d?\. ?\d{4}|\d\d\.\d\d\.\d\d",
                &format!(r"\d\d?[-/ ]?{month}[-/ ]?(\d\d|\d{{4}})|{month} \d\d?,? \d{{4}}"),
            ];
            let (day, clock) = (days.join("|"), r"\d\d?:\d\d?(:\d\d?([.,]\d+)?)?");
            let pattern = format!(r"(?i-u)^(({day})([t,: ]+{clock}[ -~]*)?|{clock}( ?[ap]m|z|\+[\d:]+)?)$");
            Regex::new(&pattern).expect("a valid pattern")
        });
        static PADDED_TIME: LazyLock<Regex> =
            LazyLock::new(|| Regex::new(r"(?-u)^\d\d:\d\d(:\d\d([.,]\d+)?)?$").expect("a valid pattern"));
        if text.trim() == text && timestamp(&chrono::Utc, text).is_some() {
            return match clock_and_zone(text) {
                ("", _) => InferredType::Date,
                (_, "") => InferredType::Timestamp,
                (_, "UTC") => InferredType::TimestampInUtc,
                _ => InferredType::TimestampWithZone,
            };
        }
        match text {
            _ if PADDED_TIME.is_match(text) => InferredType::PaddedTime,
            // These are rather scores or ratios.
            _ if matches!(text.as_bytes(), [_, b':', _] | [_, _, b':', _]) => InferredType::Text,
            _ if LIKE_A_TIME.is_match(text) => InferredType::TimeAsText,
            _ => InferredType::Text,
        }
    }

    /// What this guess for `text` becomes in JSON or in a folder's name. There DuckDB infers no zone and no date with slashes.
    /// A query that is written for its types would silently get other times from `AT TIME ZONE` if ours differed.
    pub fn outside_csv(self, text: &str) -> InferredType {
        match self {
            _ if self.has_date() && text.bytes().take(8).any(|byte| byte == b'/') => InferredType::TimeAsText,
            InferredType::TimestampWithZone => InferredType::TimestampInUtc,
            other => other,
        }
    }

    pub fn has_date(&self) -> bool {
        use InferredType::*;
        matches!(self, Date | Timestamp | TimestampInUtc | TimestampWithZone)
    }

    fn looks_like_time(&self) -> bool {
        self.has_date() || matches!(self, InferredType::PaddedTime | InferredType::TimeAsText)
    }

    fn contains(&self, kind: &InferredType) -> bool {
        match self {
            InferredType::List(item) => item.contains(kind),
            InferredType::Object(fields) => {
                fields.len() <= MAX_NESTED_FIELDS && fields.iter().any(|(_, guess)| guess.contains(kind))
            }
            _ => self == kind,
        }
    }

    fn of_json(parser: &mut Jiter, depth: usize) -> JiterResult<InferredType> {
        Ok(match parser.peek()? {
            Peek::Null => parser.known_null().map(|()| InferredType::Unknown)?,
            Peek::True | Peek::False => parser.next_bool().map(|_| InferredType::Boolean)?,
            Peek::String => parser.known_str().map(|text| InferredType::of_string(text).outside_csv(text))?,
            Peek::Array | Peek::Object if depth > DEEPEST_FIELD => parser.next_skip().map(|()| InferredType::Text)?,
            Peek::Array => {
                let (mut items, mut item) = (InferredType::Unknown, parser.known_array()?);
                while item.is_some() {
                    items = items.or(InferredType::of_json(parser, depth + 1)?);
                    item = parser.array_step()?;
                }
                InferredType::List(Box::new(items))
            }
            Peek::Object => {
                let (mut fields, mut key) = (Vec::new(), parser.known_object()?.map(str::to_owned));
                while let Some(name) = key {
                    let guess = InferredType::of_json(parser, depth + 1)?;
                    if fields.len() <= MAX_COLUMNS {
                        fields.push((name, guess));
                    }
                    key = parser.next_key()?.map(str::to_owned);
                }
                // This joins a key that is there twice.
                InferredType::Object(Vec::new()).or(InferredType::Object(fields))
            }
            _ => match std::str::from_utf8(parser.next_number_bytes()?).unwrap_or_default() {
                digits if digits.parse::<i64>().is_ok() => InferredType::Integer,
                digits if digits.parse::<i128>().is_ok_and(|number| number.unsigned_abs() < 10_u128.pow(38)) => {
                    InferredType::HugeInteger
                }
                _ => InferredType::Float,
            },
        })
    }

    /// How many columns its type is made of.
    fn width(&self) -> usize {
        1 + match self {
            InferredType::List(item) => item.width(),
            InferredType::Object(fields) if fields.len() <= MAX_NESTED_FIELDS => {
                fields.iter().map(|(_, guess)| guess.width()).sum()
            }
            _ => 0,
        }
    }

    pub fn or(self, other: InferredType) -> InferredType {
        use InferredType::*;
        match (self, other) {
            (Unknown, guess) | (guess, Unknown) => guess,
            (List(a), List(b)) => List(Box::new(a.or(*b))),
            (Object(mut fields), Object(mut more)) => {
                for at in 0..more.len() {
                    let (guess, name) = (std::mem::take(&mut more[at].1), &more[at].0);
                    // Keys that differ only in case are one column, unless an object has both.
                    let is_variant = |known: &String| is_same_name(known, name) && more.iter().all(|it| it.0 != *known);
                    let exact = fields.iter().position(|(known, _)| known == name);
                    match exact.or_else(|| fields.iter().position(|(known, _)| is_variant(known))) {
                        Some(known) => fields[known].1 = std::mem::take(&mut fields[known].1).or(guess),
                        None => fields.push((name.clone(), guess)),
                    }
                }
                if fields.len() > MAX_COLUMNS { Text } else { Object(fields) }
            }
            (a, b) if a == b => a,
            (Integer | HugeInteger, Integer | HugeInteger) => HugeInteger,
            (Integer | HugeInteger | Float, Integer | HugeInteger | Float) => Float,
            (Date | Timestamp, Date | Timestamp) => Timestamp,
            (Date | Timestamp | TimestampInUtc, Date | Timestamp | TimestampInUtc) => TimestampInUtc,
            (a, b) if a.has_date() && b.has_date() => TimestampWithZone,
            (a, b) if a.looks_like_time() && b.looks_like_time() => TimeAsText,
            _ => Text,
        }
    }

    pub fn data_type(&self) -> DataType {
        match self {
            InferredType::Boolean => DataType::Boolean,
            InferredType::Integer => DataType::Int64,
            InferredType::HugeInteger => DataType::Decimal128(38, 0),
            InferredType::Float => DataType::Float64,
            InferredType::Date => DataType::Date32,
            // Nanoseconds end in 2262, and files are fond of the year 9999.
            InferredType::Timestamp | InferredType::TimestampInUtc => DataType::Timestamp(TimeUnit::Microsecond, None),
            InferredType::TimestampWithZone => DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())),
            InferredType::List(item) => DataType::new_list(item.data_type(), true),
            InferredType::Object(fields) if (1..=MAX_NESTED_FIELDS).contains(&fields.len()) => {
                DataType::Struct(InferredType::fields(fields).into())
            }
            InferredType::Unknown
            | InferredType::TimeAsText
            | InferredType::PaddedTime
            | InferredType::Text
            | InferredType::Object(_) => DataType::Utf8,
        }
    }

    fn fields(guesses: &[(String, InferredType)]) -> Vec<Field> {
        guesses.iter().map(|(name, guess)| Field::new(name, guess.data_type(), true)).collect()
    }
}
