//! CSV, as RFC 4180 has it, with fields matched to columns by position. An empty field is null; `""` is empty text.
//!
//! Unless `newlines_in_values` is set, a record is a line, so a quote that is not closed spoils that line alone
//! and a file reads the same however it is split. But if a later line closes that quote, the lines between are no records
//! at all, and the file is refused.

use std::ops::Range;

use itertools::Itertools;
use memchr::{memchr, memchr_iter, memchr2, memrchr};
use regex::Regex;

use super::column::{Column, Kind};
use super::{Record, TextOptions};
use crate::sample::MAX_COLUMNS;

pub(super) const SPANS_LINES: &str = "a quoted value spans lines: set 'format.newlines_in_values' 'true'";
pub(super) const ONLY_CARRIAGE_RETURNS: &str = "its lines end in a carriage return alone; convert them to line feeds";
/// How many rows at the start of a file show whether its lines end in a delimiter.
const ROWS_FOR_LINE_ENDS: usize = 100;

pub(super) struct Csv {
    options: TextOptions,
    null: Option<Regex>,
    pub awaits_header: bool,
    /// Whether a line left a quote open, and no quote has come since.
    pub has_open_quote: bool,
    /// The position of the field that this quote began.
    open_field: usize,
    /// Whether the file's lines end in a delimiter. Finding out takes another read, so it waits until a line does.
    pub has_trailing_delimiters: Option<bool>,
    /// With `truncated_rows`, the number of fields in each row of the batch.
    pub widths: Vec<usize>,
    /// The fields of the latest record, without their quotes, end to end.
    unquoted: Vec<u8>,
    fields: Vec<(Range<usize>, bool)>,
}

impl Csv {
    pub fn new(options: &TextOptions, awaits_header: bool) -> Csv {
        let null = options.null_regex.as_ref().and_then(|pattern| Regex::new(pattern).ok());
        Csv {
            options: options.clone(),
            null,
            awaits_header,
            has_open_quote: false,
            open_field: 0,
            has_trailing_delimiters: None,
            widths: Vec::new(),
            unquoted: Vec::new(),
            fields: Vec::new(),
        }
    }

    pub fn parse(&mut self, text: &[u8], is_last: bool, columns: &mut [Column]) -> Record {
        if self.has_open_quote && self.closes_quote(&text[..=memchr(b'\n', text).expect("a block is whole lines")]) {
            return Record::Fatal(SPANS_LINES.into());
        }
        let length = match self.split(text, is_last) {
            Record::Row(length) => length,
            Record::Malformed(_, problem) if self.awaits_header => return Record::Fatal(problem),
            other => return other,
        };
        if self.is_blank() && (self.awaits_header || columns.len() > 1) {
            return Record::Ignored(length);
        }
        if std::mem::take(&mut self.awaits_header) {
            // The whole file would pass for its header.
            if self.texts().zip(&self.fields).any(|(name, (_, is_quoted))| !is_quoted && name.contains('\r')) {
                return Record::Fatal(ONLY_CARRIAGE_RETURNS.into());
            }
            let checked = self.check_is_header(columns).and_then(|()| self.check_header(columns));
            return checked.map_or_else(Record::Fatal, |()| Record::Ignored(length));
        }
        if self.has_trailing_delimiters.is_none()
            && (self.has_extra_delimiter(columns.len()) || self.may_lack_field(columns.len()))
        {
            return Record::NeedsFileStart;
        }
        match self.push(columns) {
            Ok(()) => {
                self.widths.extend(self.options.truncated_rows.then_some(self.fields.len()));
                Record::Row(length)
            }
            Err(problem) => Record::Malformed(length, problem),
        }
    }

    /// Whether the open quote may end a value in these lines. Its own line was cut only if the next quote begins a value
    /// that ends well on its line, or that is cut in the same column.
    pub fn closes_quote(&mut self, lines: &[u8]) -> bool {
        self.unquoted.clear();
        let Some(length) = self.unquote(lines) else { return false };
        self.has_open_quote = false;
        let delimiter = self.options.delimiter;
        let is_edge = |byte: &u8| [b'\n', delimiter].contains(byte);
        let is_blank = |byte: &u8| b" \t\r".contains(byte) && !is_edge(byte);
        let before = lines[..length].iter().rfind(|&byte| *byte != self.options.quote && !is_blank(byte));
        let ends_field = |at: usize| lines[at..].iter().find(|byte| !is_blank(byte)).is_some_and(is_edge);
        if ends_field(length) || !before.is_none_or(is_edge) {
            return true;
        }
        let start = memrchr(b'\n', &lines[..length]).map_or(0, |newline| newline + 1);
        let end = length + memchr(b'\n', &lines[length..]).expect("a block is whole lines");
        !self.options.forbids_newlines
            && match self.unquote(&lines[length..=end]) {
                Some(more) => !ends_field(length + more),
                None => memchr_iter(delimiter, &lines[start..length]).count() != self.open_field,
            }
    }

    pub fn has_bare_carriage_return(&self, line: &[u8]) -> bool {
        let mut outside_quotes = line.split(|&byte| byte == self.options.quote).step_by(2);
        outside_quotes.any(|text| text.contains(&b'\r'))
    }

    /// Since declared columns may rename the header's, a first row or a server's error message could pass for one.
    fn check_is_header(&self, columns: &mut [Column]) -> Result<(), String> {
        // For a frame without columns, pandas writes one empty name.
        if self.options.is_inferred || self.texts().eq([""]) {
            return Ok(());
        }
        let letters = |name: &str| name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "");
        let has_known_name = self
            .texts()
            .any(|text| !text.is_empty() && columns.iter().any(|column| letters(column.field.name()) == letters(text)));
        let (found, wanted) = (self.fields.len(), columns.len());
        let may_be_short = self.options.truncated_rows && has_known_name;
        if !(found == wanted || self.has_extra_delimiter(wanted) || found < wanted && may_be_short) {
            return Err(format!("in the header {}", wrong_width(found, wanted)));
        }
        if has_known_name {
            return Ok(());
        }
        let line = self.unquoted.trim_ascii().to_ascii_lowercase();
        let is_document = ["{\"", "<html", "<!doctype", "<?xml"].iter().any(|start| line.starts_with(start.as_bytes()));
        if is_document || line.contains(&0) {
            return Err("this is not a CSV header, but JSON, a web page or binary data".into());
        }
        if self.options.is_header_certain {
            return Ok(());
        }
        let typed = columns.iter_mut().zip(self.values()).filter(|(column, _)| column.kind != Kind::Text);
        let fits = typed.filter_map(|(column, value)| Some(column.push_text(value?).is_some())).collect_vec();
        super::take_back(columns, 0);
        if !fits.is_empty() && !fits.contains(&false) {
            let remedy = "set 'has_header' 'false', or 'true' if it is the header";
            return Err(format!("this looks like a row, not a header: {remedy}"));
        }
        Ok(())
    }

    /// Declared columns may rename the header's. But nothing in it may suggest that its columns are in another order.
    fn check_header(&self, columns: &[Column]) -> Result<(), String> {
        let header = self.column_names();
        let declared: Vec<String> = columns.iter().map(|column| column.field.name().clone()).collect();
        let differs = |usual: &[String]| {
            let remedy = "leave this file out, or give it a table of its own";
            Err(format!("the header differs from the table's, which is {}; {remedy}", usual.join(", ")))
        };
        if self.options.is_inferred {
            return if header == declared { Ok(()) } else { differs(&declared) };
        }
        let simplified = |names: &[String]| -> Vec<String> {
            let names = names.iter().take(columns.len()).map(|name| name.to_lowercase());
            let letters = |name: &String| name.replace(|it: char| !it.is_alphanumeric(), "");
            // Only their signs tell `change ($)` from `change (%)`.
            let uses = names.clone().counts_by(|name| letters(&name));
            names.map(|name| Some(letters(&name)).filter(|letters| uses[letters] == 1).unwrap_or(name)).collect()
        };
        let [found, declared, usual] = [&header, &declared, &self.options.header].map(|names| simplified(names));
        let renamed = || found.iter().enumerate().filter(|&(at, name)| declared[at] != *name);
        if renamed().any(|(_, name)| declared.contains(name)) {
            let header = header.join(", ");
            return Err(format!("columns are matched by position, so declare them in the header's order: {header}"));
        }
        let has_moved = found.iter().enumerate().any(|(at, name)| usual.get(at) != Some(name) && usual.contains(name));
        // One new name among known ones has only one place to be in.
        match renamed().filter(|&(at, name)| !usual.is_empty() && usual.get(at) != Some(name)).collect::<Vec<_>>()[..] {
            [] if !has_moved => Ok(()),
            [_] if !has_moved && found.len() > 1 => Ok(()),
            _ => differs(&self.options.header),
        }
    }

    /// Whether the latest record has this many fields, in a file whose lines do or do not end in a delimiter.
    pub fn has_width(&self, width: usize, has_trailing_delimiters: bool) -> bool {
        match has_trailing_delimiters {
            true => self.has_extra_delimiter(width) || self.fields.len() == width && !self.may_lack_field(width),
            false => self.fields.len() == width,
        }
    }

    /// Whether the latest record has this many fields, and then a delimiter.
    fn has_extra_delimiter(&self, width: usize) -> bool {
        matches!(&self.fields[..], [first @ .., (last, false)] if first.len() == width && last.is_empty())
    }

    /// Whether the latest record has this many fields only if its last delimiter begins one, and does not end the line.
    fn may_lack_field(&self, width: usize) -> bool {
        width > 1 && !self.options.truncated_rows && self.has_extra_delimiter(width - 1)
    }

    fn push(&self, columns: &mut [Column]) -> Result<(), String> {
        let (found, wanted) = (self.fields.len(), columns.len());
        if self.has_trailing_delimiters == Some(true) && self.may_lack_field(wanted) {
            return Err("a field is missing, since the lines of this file end in a delimiter".into());
        }
        let is_whole = self.has_width(wanted, self.has_trailing_delimiters == Some(true));
        if !(is_whole || found < wanted && self.options.truncated_rows) {
            return Err(wrong_width(found, wanted));
        }
        for (at, (column, value)) in columns.iter_mut().zip(self.values().chain(std::iter::repeat(None))).enumerate() {
            match value.filter(|value| !value.is_empty() || column.kind == Kind::Text) {
                Some(value) => column.push_text(value).ok_or_else(|| column.complain(&format!("\"{value}\"")))?,
                None if column.field.is_nullable() || at >= found && column.has_stand_in => column.push_null(),
                None => return Err(column.complain("null")),
            }
        }
        Ok(())
    }

    pub fn is_blank(&self) -> bool {
        self.fields == [(0..0, false)]
    }

    /// The fields of the latest record.
    pub fn values(&self) -> impl Iterator<Item = Option<&str>> {
        self.texts().zip(&self.fields).map(|(text, (_, is_quoted))| {
            let is_null = text.is_empty() && !is_quoted || self.null.as_ref().is_some_and(|null| null.is_match(text));
            (!is_null).then_some(text)
        })
    }

    /// The latest record as a header: every column gets a name of its own.
    pub fn column_names(&self) -> Vec<String> {
        let mut names: Vec<String> = Vec::new();
        for (index, text) in self.texts().map(str::trim).enumerate() {
            let mut name = if text.is_empty() { format!("column_{}", index + 1) } else { text.to_owned() };
            while names.contains(&name) {
                name = format!("{name}_{}", index + 1);
            }
            names.push(name);
        }
        names
    }

    fn texts(&self) -> impl Iterator<Item = &str> {
        let text = std::str::from_utf8(&self.unquoted).expect("it is a valid record with ASCII taken out");
        self.fields.iter().map(move |(range, _)| &text[range.clone()])
    }

    /// Finds the fields of the first record of `text`.
    pub fn split(&mut self, text: &[u8], is_last: bool) -> Record {
        let TextOptions { delimiter, quote, comment, newlines_in_values, .. } = self.options;
        let line_length = memchr(b'\n', text).expect("a block is whole lines") + 1;
        if Some(text[0]) == comment {
            return Record::Ignored(line_length);
        }
        let text = if newlines_in_values { text } else { &text[..line_length] };
        self.unquoted.clear();
        self.fields.clear();
        // A faulty record is followed to its end too, since a later value of it may open a quote.
        let (mut at, mut fault) = (0, None);
        loop {
            let (start, is_quoted) = (self.unquoted.len(), text[at] == quote);
            if is_quoted {
                match self.unquote(&text[at + 1..]) {
                    Some(length) => at += 1 + length,
                    None if !newlines_in_values => {
                        (self.has_open_quote, self.open_field) = (true, self.fields.len());
                        let remedy = "if a value may span lines, set 'format.newlines_in_values' 'true'";
                        let problem = fault.unwrap_or_else(|| format!("a quote is not closed; {remedy}"));
                        return Record::Malformed(text.len(), problem);
                    }
                    // The file may have been cut inside the value, whose lines are then no rows.
                    None if is_last => return Record::Malformed(text.len(), "a quote is not closed".into()),
                    None => return Record::Incomplete,
                }
            }
            let end = at + memchr2(delimiter, b'\n', &text[at..]).expect("a block is whole lines");
            let rest = &text[at..end];
            let rest = if text[end] == b'\n' { rest.strip_suffix(b"\r").unwrap_or(rest) } else { rest };
            if is_quoted && !rest.is_empty() {
                fault.get_or_insert_with(|| "there is text after a closing quote".into());
            }
            self.unquoted.extend_from_slice(rest);
            if self.fields.len() < MAX_COLUMNS {
                self.fields.push((start..self.unquoted.len(), is_quoted));
            } else {
                fault.get_or_insert_with(|| format!("there are more than {MAX_COLUMNS} fields"));
            }
            at = end + 1;
            if text[end] == b'\n' {
                let fault = fault.or_else(|| std::str::from_utf8(&text[..at]).err().map(|_| super::NOT_UTF8.into()));
                return fault.map_or(Record::Row(at), |problem| Record::Malformed(at, problem));
            }
        }
    }

    /// Takes a value up to its closing quote, and returns how many bytes that was.
    fn unquote(&mut self, text: &[u8]) -> Option<usize> {
        let quote = self.options.quote;
        let mut at = 0;
        loop {
            let special = at + memchr2(quote, self.options.escape.unwrap_or(quote), &text[at..])?;
            self.unquoted.extend_from_slice(&text[at..special]);
            let next = *text.get(special + 1)?;
            if text[special] == quote && next != quote {
                return Some(special + 1);
            }
            // As in PostgreSQL and Spark, `C:\data` keeps its backslash.
            if next != quote && next != text[special] {
                self.unquoted.push(text[special]);
            }
            self.unquoted.push(next);
            at = special + 2;
        }
    }
}

fn wrong_width(found: usize, wanted: usize) -> String {
    match found {
        1 => format!("there is 1 field, but the table has {wanted} columns (is the option 'delimiter' right?)"),
        _ => format!("there are {found} fields, but the table has {wanted} columns"),
    }
}

/// Whether the file that starts with `text` ends its lines in a delimiter, as TPC's generators do. In any other file, such
/// a line has a delimiter inside a value, and an empty last column.
pub(super) fn has_trailing_delimiters(mut text: &[u8], options: &TextOptions, width: usize) -> bool {
    let mut csv = Csv::new(options, options.has_header);
    let (mut is_in_header, mut with, mut without) = (false, 0, 0);
    while !text.is_empty() && with + without < ROWS_FOR_LINE_ENDS {
        let length = match csv.split(text, false) {
            Record::Row(length) if !csv.is_blank() => {
                let found = csv.fields.len();
                if std::mem::take(&mut csv.awaits_header) {
                    is_in_header = csv.has_extra_delimiter(width);
                } else {
                    with += usize::from(csv.has_extra_delimiter(width));
                    without += usize::from(found == width || found < width && options.truncated_rows);
                }
                length
            }
            Record::Row(length) | Record::Ignored(length) | Record::Malformed(length, _) => length,
            _ => break,
        };
        text = &text[length..];
    }
    // A header without such a delimiter speaks against it, so that takes a clear majority, and more than one row.
    if options.has_header && !is_in_header { with > 1 && with > 4 * without } else { with > without }
}
