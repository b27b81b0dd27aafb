//! JSON lines and CSV: bytes become [`lines`], and a parser turns each record into a row of [`column`]s.
//!
//! A record is taken whole or not at all. A malformed one is skipped and counted, or ends the read with its file
//! and line number.

mod array;
mod column;
mod columnwise;
mod csv;
mod decompress;
mod failed_downloads;
mod guess;
mod inference;
mod inferred_type;
mod json;
mod line_end;
mod lines;
mod pattern;
mod points;
mod quick;
mod sampled_texts;
mod shape;
mod skip;
mod spelling;
mod value;
mod vectors;

use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::kernels::zip::zip;
use arrow::datatypes::{DataType, Field};
use arrow::error::ArrowError;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use itertools::Itertools;
use memchr::{memchr, memchr_iter};
use reweave_storage::{Stores, show_location};

pub(crate) use failed_downloads::{Names, REMEDY, Sign, failed_download};
pub(crate) use inference::infer;
pub(crate) use inferred_type::InferredType;
pub(crate) use sampled_texts::SampledTexts;
pub(crate) use spelling::Spelling;
#[cfg(test)]
pub(crate) use vectors::ARE_VECTORS_OFF;

use crate::fetch::{ReadAhead, Source};
use crate::scan::{BATCH_BYTES, BATCH_ROWS, Decoded, Sections};
use crate::skipped::{MAX_EXAMPLES, Piece, SkippedLines};
use crate::text_options::TextOptions;
use crate::{Error, File, FilePart, Format, Layout, Result, Scan, partitions};
use column::Column;
use csv::{Csv, CsvLayout};
use lines::{LONGEST_RECORD_BYTES, Lines};

const NOT_UTF8: &str = "not valid UTF-8 (`iconv -f latin1`, or `-f utf16`, converts a file)";
const NO_BYTES: &str = "the file is truncated: it has no bytes. If it is meant to have no rows, compress an empty file";
/// A short line can stand for a null in each of thousands of columns, so a batch also ends at about this many values.
const BATCH_VALUES: usize = 1 << 20;

/// What a parser found at the start of some text, and how many bytes it takes up.
enum Record {
    Row(usize),
    /// This many, in this many bytes.
    Rows(usize, usize),
    /// A header, a comment or a blank line.
    Ignored(usize),
    Malformed(usize, String),
    /// This is never skipped: a bad header, which would spoil every row after it, or a good line that the table cannot hold.
    Fatal(String),
    /// A quoted value goes on in the next block.
    Incomplete,
}

enum Syntax {
    Json(json::Json),
    Csv(Box<Csv>),
}

struct Rows {
    syntax: Syntax,
    columns: Vec<Column>,
    count: usize,
    skip_malformed: bool,
    skipped: u64,
    /// For the first few skipped records: where in the latest text each starts, and what is wrong with it.
    examples: Vec<(usize, String)>,
    /// Parsing stopped before the end of the text, because the batch has values enough.
    is_full: bool,
    is_file_start: bool,
}

impl Rows {
    /// Without a `csv_layout`, the text is JSON.
    fn new(
        csv_layout: Option<CsvLayout>,
        options: &TextOptions,
        mut columns: Vec<Column>,
        is_file_start: bool,
        skip_malformed: bool,
    ) -> Rows {
        for column in columns.iter_mut().filter(|column| csv_layout.is_some() && column.is_inferred) {
            column.is_guessed_zoneless = matches!(column.field.data_type(), DataType::Timestamp(_, None));
        }
        if let Some(spelling) = &options.spelling {
            columns.iter_mut().for_each(|column| column.read_as(spelling));
        }
        let syntax = match csv_layout {
            Some(layout) => Syntax::Csv(Box::new(Csv::new(options, layout))),
            None => Syntax::Json(json::Json::default()),
        };
        Rows {
            syntax,
            columns,
            count: 0,
            skip_malformed,
            skipped: 0,
            examples: Vec::new(),
            is_full: false,
            is_file_start,
        }
    }

    /// Returns how many bytes were whole records, or where a malformed one starts and what is wrong with it.
    fn parse(&mut self, text: &[u8], is_last: bool) -> Result<usize, (usize, String)> {
        if !text.is_empty() && std::mem::take(&mut self.is_file_start) && matches!(self.syntax, Syntax::Json(_)) {
            check_json_start(text).map_err(|problem| (0, problem.to_owned()))?;
        }
        // No line is shorter than a byte, so between two counts the values grow by a batch's worth at most.
        let step = BATCH_VALUES / self.columns.iter().map(|column| column.width).sum::<usize>().max(1);
        let (mut at, mut next_count) = (0, 0);
        self.is_full = false;
        while at < text.len() {
            if at >= next_count {
                self.is_full = self.columns.iter().map(Column::values).sum::<usize>() > BATCH_VALUES;
                if self.is_full {
                    break;
                }
                next_count = at + step;
            }
            let record = match &mut self.syntax {
                Syntax::Json(json) => json.parse(&text[at..], next_count - at, &mut self.columns, self.count),
                Syntax::Csv(csv) => csv.parse(&text[at..], is_last, &mut self.columns),
            };
            match record {
                Record::Row(length) => (at, self.count) = (at + length, self.count + 1),
                Record::Rows(rows, length) => (at, self.count) = (at + length, self.count + rows),
                Record::Ignored(length) => at += length,
                Record::Malformed(length, problem) if self.skip_malformed => {
                    if self.skipped < MAX_EXAMPLES as u64 {
                        self.examples.push((at, problem));
                    }
                    take_back(&mut self.columns, self.count);
                    // Every line counts, since a stray quote makes one record of any number of good lines.
                    self.skipped += memchr_iter(b'\n', &text[at..at + length]).count() as u64;
                    at += length;
                }
                Record::Malformed(_, problem) => {
                    let remedy = "declare columns that fit it, or give --option on_malformed=skip";
                    return Err((at, format!("{problem}\nMend the line, {remedy}.")));
                }
                Record::Fatal(problem) => return Err((at, problem)),
                Record::Incomplete => break,
            }
        }
        take_back(&mut self.columns, self.count);
        Ok(at)
    }

    /// The wanted columns.
    fn finish(&mut self) -> Result<Vec<Option<ArrayRef>>, ArrowError> {
        self.count = 0;
        self.columns.iter_mut().map(|column| column.is_wanted.then(|| column.finish()).transpose()).collect()
    }
}

/// Refuses UTF-16, whose lines may be valid UTF-8 with a NUL beside each letter.
fn check_encoding(start: &[u8]) -> Result<(), &'static str> {
    match start {
        [1..=255, 0, 1..=255, 0, ..] | [0, 1..=255, 0, 1..=255, ..] | [0xfe..=0xff, 0xfe..=0xff, ..] => Err(NOT_UTF8),
        _ => Ok(()),
    }
}

/// Refuses a file whose lines are not its records. Some of them could pass for rows, so it cannot be skipped line by line.
fn check_json_start(text: &[u8]) -> Result<(), &'static str> {
    check_encoding(text)?;
    let (line, rest) = text.split_at(memchr(b'\n', text).expect("a block is whole lines") + 1);
    match (line.trim_ascii_end(), rest) {
        (b"[", [_, ..]) | ([b'[', b'{', ..] | [b'[', .., b'}', b']'], []) => {
            Err("the file starts as one JSON array, but that is not valid JSON, or its first item is no object")
        }
        (b"{", [b' ' | b'\t' | b'"', ..]) => {
            Err("not valid JSON lines, since an object spans several: `jq -c .` puts each on one")
        }
        _ => Ok(()),
    }
}

/// Leaves `rows` values in the wanted columns, and none in the others.
fn take_back(columns: &mut [Column], rows: usize) {
    for column in columns {
        column.truncate(if column.is_wanted { rows } else { 0 });
    }
}

struct Reader {
    file: Arc<File>,
    lines: Lines,
    /// A second reader of the piece, which is made once a batch ends while a quote is open.
    scout: Option<Lines>,
    part: FilePart,
    rows: Rows,
    /// For each column of the table, its place among the stored ones.
    places: Vec<Option<usize>>,
    piece: Piece,
    layout: Layout,
    good_lines: u64,
    /// The number of the line that the next block starts with, while examples of skipped lines are wanted. Only a piece
    /// that starts its file can know it.
    line_number: Option<usize>,
    skipped: Arc<Mutex<SkippedLines>>,
    /// Where the rows begin in the file's text.
    rows_start: u64,
    /// Whether `lines` holds a block that is not yet parsed to its end.
    has_block: bool,
    is_done: bool,
}

pub(crate) fn read(
    scan: &Scan,
    source: Source,
    part: &FilePart,
    skipped: Arc<Mutex<SkippedLines>>,
    read_ahead: ReadAhead,
    stores: Arc<Stores>,
) -> Result<Sections> {
    let layout = &scan.layout;
    if part.file.is_truncated {
        return Err(Error::about(&part.file.url, NO_BYTES));
    }
    let (mut columns, mut places) = (Vec::new(), vec![None; layout.schema.fields().len()]);
    let untyped = layout.options.untyped.iter().map(|part| part.name().as_str()).collect();
    for column in layout.stored_columns() {
        places[column] = Some(columns.len());
        let has_stand_in = layout.repeated_columns.contains(&column)
            && !partitions::stand_in(layout, &part.file, column, 1).is_ok_and(|it| it.logical_null_count() > 0);
        // In JSON the folder's value stands in for a null too.
        let is_nullable = !layout.not_null.contains(&column) || has_stand_in && layout.format == Format::Json;
        let field = layout.schema.field(column).clone().with_nullable(is_nullable);
        let mut column = Column::new(&field, scan.projection.contains(&column), layout.options.is_inferred)?;
        column.has_stand_in = has_stand_in;
        column.hold_to_sample(field.name(), &untyped);
        columns.push(column);
    }
    if layout.format == Format::Json && layout.options.is_inferred {
        // A key that repeats a partition column is not unknown.
        for &column in &layout.partition_columns {
            columns.push(Column::new(
                &Field::new(layout.schema.field(column).name(), DataType::Utf8, true),
                false,
                true,
            )?);
        }
    }
    let mut lines = Lines::new(source.clone(), part, layout.format, layout.options.compression);
    let requests = lines.request_ahead(read_ahead).map(|()| stream::empty()).flatten_stream();
    let (layout, part, skip_malformed) = (layout.clone(), part.clone(), scan.skip_malformed);
    let batches = async move {
        let is_file_start = part.range_of(part.file.size).start == 0;
        if is_file_start && layout.options.judged_from_bytes.is_some_and(|least| part.file.size >= least) {
            failed_downloads::judge(&mut lines, &part.file, &layout, &stores).await?;
        }
        let (csv_layout, rows_start) = match layout.format {
            Format::Csv => {
                let fields = columns.iter().map(|column| column.field.clone()).collect_vec();
                Some(read_csv_layout(&mut lines, &part, &layout.options, &fields).await?).unzip()
            }
            _ => (None, None),
        };
        let reader = Reader {
            file: source.file.clone(),
            lines,
            scout: None,
            rows_start: rows_start.unwrap_or(0),
            has_block: csv_layout.is_some() && part.pieces == 1,
            rows: Rows::new(csv_layout, &layout.options, columns, is_file_start, skip_malformed),
            places,
            piece: Piece::of(&part),
            part,
            layout,
            good_lines: 0,
            line_number: (skip_malformed && is_file_start).then_some(1),
            skipped,
            is_done: false,
        };
        let step = |mut reader: Reader| async move { Ok(reader.next_batch().await?.map(|batch| (batch, reader))) };
        Ok(stream::try_unfold(reader, step))
    };
    Ok(stream::iter([Ok(batches.try_flatten_stream().boxed())]).chain(requests).boxed())
}

/// Returns the layout, and where the rows begin. Only a piece of a file needs another request for the file's start.
async fn read_csv_layout(
    lines: &mut Lines,
    part: &FilePart,
    options: &TextOptions,
    fields: &[Field],
) -> Result<(CsvLayout, u64)> {
    let whole = if part.pieces == 1 { lines } else { &mut lines.again(&FilePart::whole(&part.file)) };
    let start = whole.read_until(|text| csv::length_of_start(text, options).is_some()).await?;
    let offset = start.offset;
    match CsvLayout::decide(start.text, start.line_end, options, fields) {
        Ok(layout @ CsvLayout { rows_start, .. }) => Ok((layout, offset + rows_start as u64)),
        Err((at, problem)) => {
            Err(error_in_line(&part.file, whole.number_of_line_at(offset + at as u64).await?, &problem))
        }
    }
}

fn error_in_line(file: &File, line: usize, problem: &str) -> Error {
    Error::Data(format!("{}, line {line}: {problem}", show_location(&file.url)))
}

impl Reader {
    async fn next_batch(&mut self) -> Result<Option<Decoded>> {
        let (mut bytes, mut examples) = (0, Vec::new());
        while !self.is_done && (self.rows.count == 0 || self.rows.count < BATCH_ROWS && bytes < BATCH_BYTES) {
            let block = if self.has_block { self.lines.rest() } else { self.lines.next().await? };
            let above_rows = self.rows_start.saturating_sub(block.offset).min(block.text.len() as u64) as usize;
            let consumed = match self.rows.parse(&block.text[above_rows..], block.is_last) {
                Ok(consumed) => above_rows + consumed,
                Err((at, problem)) => {
                    let offset = block.offset + (above_rows + at) as u64;
                    return Err(error_in_line(&self.file, self.lines.number_of_line_at(offset).await?, &problem));
                }
            };
            let number_at =
                |at: usize| self.line_number.map(|first| first + memchr_iter(b'\n', &block.text[..at]).count());
            for (at, problem) in self.rows.examples.drain(..) {
                let at = above_rows + at;
                let by_offset = || format!("byte {}", block.offset + at as u64);
                let place = number_at(at).map_or_else(by_offset, |number| format!("line {number}"));
                examples.push(format!("{}, {place}: {problem}", show_location(&self.file.url)));
            }
            self.line_number = number_at(consumed).filter(|_| self.rows.skipped < MAX_EXAMPLES as u64);
            (self.is_done, self.has_block) = (block.is_last && !self.rows.is_full, self.rows.is_full);
            self.lines.consume(consumed);
            bytes += consumed;
            if self.rows.is_full && self.rows.count > 0 {
                break;
            }
        }
        self.check_open_quote().await?;
        let rows = self.rows.count;
        if self.rows.skip_malformed {
            self.good_lines += rows as u64;
            let mut skipped = self.skipped.lock().expect("counting does not panic");
            let tally = skipped.of_table(&self.layout.location);
            tally.good.note(self.piece, self.good_lines);
            tally.skipped.note(self.piece, self.rows.skipped);
            tally.add_examples(examples);
        }
        let stored = self.finish().map_err(|error| Error::about(&self.file.url, error))?;
        let columns = self.places.iter().map(|place| stored[(*place)?].clone()).collect();
        Ok((rows > 0).then_some(Decoded::new(rows, columns)))
    }

    /// The wanted columns. A CSV row that ends before a column takes its folder's value, but an empty field stays NULL.
    fn finish(&mut self) -> Result<Vec<Option<ArrayRef>>, ArrowError> {
        let mut stored = self.rows.finish()?;
        let Syntax::Csv(csv) = &mut self.rows.syntax else { return Ok(stored) };
        let widths = std::mem::take(&mut csv.widths);
        for &column in &self.layout.repeated_columns {
            if let Some(place) = self.places[column]
                && let Some(values) = &mut stored[place]
                && widths.iter().any(|&width| width <= place)
            {
                let is_short: BooleanArray = widths.iter().map(|&width| Some(width <= place)).collect();
                *values =
                    zip(&is_short, &partitions::stand_in(&self.layout, &self.file, column, widths.len())?, values)?;
            }
        }
        Ok(stored)
    }

    /// A later piece cannot know that it starts inside a quoted value, so the piece that has the quote follows it to its end.
    /// It does so before it gives the rows that follow the quote, since a LIMIT may ask for no more.
    async fn check_open_quote(&mut self) -> Result<()> {
        let Syntax::Csv(csv) = &mut self.rows.syntax else { return Ok(()) };
        if !csv.fields.has_open_quote {
            return Ok(());
        }
        let offset = self.lines.offset;
        let lines = match self.is_done {
            true => &mut self.lines,
            false => self.scout.get_or_insert_with(|| self.lines.again(&self.part)),
        };
        lines.extend_to_end_of_file();
        lines.skip_to(offset).await?;
        while csv.fields.has_open_quote {
            let block = lines.next().await?;
            if csv.fields.closes_quote(block.text) {
                return Err(Error::about(&self.file.url, csv::SPANS_LINES));
            }
            let length = block.text.len();
            csv.fields.has_open_quote &= !block.is_last && csv.fields.bytes_in_quote < LONGEST_RECORD_BYTES;
            lines.consume(length);
        }
        Ok(())
    }
}
