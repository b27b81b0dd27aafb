//! Cuts CSV text into records and fields, as RFC 4180 has it.
//!
//! Unless `newlines_in_values` is set, a record is a line, so a quote that is not closed spoils that line alone
//! and a file reads the same however it is split. But if a later line may close that quote, the lines between may be no
//! records at all, and the file is refused.

use std::ops::Range;

use memchr::{memchr, memchr_iter, memchr2};

use crate::sample::MAX_COLUMNS;
use crate::text::line_end::LineEnd;
use crate::text::lines::BYTE_ORDER_MARK;
use crate::text::{NOT_UTF8, Record, TextOptions};

/// Two open quotes that are further apart than this are two cut lines, and not one value that ends badly.
const LONGEST_LIKELY_VALUE_BYTES: usize = 1 << 20;

/// The fields of the latest record.
pub(in crate::text) struct Fields {
    delimiter: u8,
    quote: u8,
    escape: u8,
    comment: Option<u8>,
    newlines_in_values: bool,
    forbids_newlines: bool,
    /// Whether a space after a delimiter belongs to it.
    pub is_spaced: bool,
    /// Whether a line left a quote open, and no quote has come since.
    pub has_open_quote: bool,
    /// How many bytes have come since that line.
    pub bytes_in_quote: usize,
    /// Without their quotes, and each with a delimiter after it.
    unquoted: Vec<u8>,
    /// Where each is in `unquoted`, and whether it had quotes.
    fields: Vec<(Range<usize>, bool)>,
}

impl Fields {
    pub fn new(options: &TextOptions, delimiter: u8) -> Fields {
        Fields {
            delimiter,
            quote: options.quote,
            escape: options.escape.unwrap_or(options.quote),
            comment: options.comment,
            newlines_in_values: options.newlines_in_values,
            forbids_newlines: options.forbids_newlines,
            is_spaced: false,
            has_open_quote: false,
            bytes_in_quote: 0,
            unquoted: Vec::new(),
            fields: Vec::new(),
        }
    }

    pub fn count(&self) -> usize {
        self.fields.len()
    }

    /// The length of all the fields together.
    pub fn bytes(&self) -> usize {
        self.unquoted.len() - self.fields.len()
    }

    pub fn first(&self) -> &[u8] {
        &self.unquoted[self.fields[0].0.clone()]
    }

    /// Whether some field is the name of its own column. Its first byte, in either case, nearly always says no.
    #[inline]
    pub fn has_one_of(&self, names: &[String]) -> bool {
        let is_name = |(range, _): &(Range<usize>, bool), name: &String| {
            self.unquoted[range.clone()].trim_ascii().eq_ignore_ascii_case(name.as_bytes()) && !name.is_empty()
        };
        let may_begin = |byte: u8, name: &String| {
            name.as_bytes().first().is_some_and(|it| (it ^ byte) & !0x20 == 0) || byte == b' '
        };
        self.fields
            .iter()
            .zip(names)
            .any(|(field, name)| may_begin(self.unquoted[field.0.start], name) && is_name(field, name))
    }

    /// Each field of a well-formed record, and whether it had quotes.
    pub fn texts(&self) -> impl Iterator<Item = (&str, bool)> {
        let text = std::str::from_utf8(&self.unquoted).expect("it is a valid record with ASCII taken out");
        self.fields.iter().map(move |(range, is_quoted)| (&text[range.clone()], *is_quoted))
    }

    /// Gives the values the line ends that their file has. Returns false if one is outside quotes, where it may end a row.
    pub fn restore_line_ends(&mut self, line_end: LineEnd) -> bool {
        line_end.exchange(&mut self.unquoted);
        line_end == LineEnd::Feed || self.texts().all(|(text, is_quoted)| is_quoted || !text.contains('\n'))
    }

    /// Whether the latest record, which is well formed, has the line end that its file does not use outside quotes.
    pub fn has_other_line_end(&self) -> bool {
        may_be_several_lines(&self.unquoted[..self.unquoted.len() - 1])
            && self.texts().any(|(text, is_quoted)| !is_quoted && text.contains('\r'))
    }

    pub fn is_blank(&self) -> bool {
        matches!(self.fields[..], [(_, false)]) && self.first().trim_ascii().is_empty()
    }

    /// Whether there are this many fields, and then a delimiter.
    pub fn has_extra_delimiter(&self, width: usize) -> bool {
        matches!(&self.fields[..], [first @ .., (last, false)] if first.len() == width && last.is_empty())
    }

    /// Goes on to the next record from `at` that is not blank. Returns where it is, and its fault if it has one.
    pub fn next_record(
        &mut self,
        text: &[u8],
        at: &mut usize,
        is_last: bool,
    ) -> Option<(Range<usize>, Option<String>)> {
        while *at < text.len() {
            let (length, fault) = match self.split(&text[*at..], is_last) {
                Record::Row(length) if !self.is_blank() => (length, None),
                Record::Malformed(length, problem) => (length, Some(problem)),
                Record::Row(length) | Record::Ignored(length) => {
                    *at += length;
                    continue;
                }
                _ => break,
            };
            *at += length;
            return Some((*at - length..*at, fault));
        }
        None
    }

    /// Whether the open quote may end a value in these lines. Its own line was cut only if the next quote begins a value
    /// that ends well on its line.
    pub fn closes_quote(&mut self, lines: &[u8]) -> bool {
        self.unquoted.clear();
        let length = self.unquote(lines);
        self.bytes_in_quote += length.unwrap_or(lines.len());
        let Some(length) = length else { return false };
        self.has_open_quote = false;
        let delimiter = self.delimiter;
        let is_edge = |byte: &u8| [b'\n', delimiter].contains(byte);
        let is_blank = |byte: &u8| b" \t\r".contains(byte) && !is_edge(byte);
        let before = lines[..length].iter().rfind(|&byte| *byte != self.quote && !is_blank(byte));
        let ends_field = |at: usize| lines[at..].iter().find(|byte| !is_blank(byte)).is_some_and(is_edge);
        if ends_field(length) || !before.is_none_or(is_edge) {
            return true;
        }
        let end = length + memchr(b'\n', &lines[length..]).expect("a block is whole lines");
        let is_near = self.bytes_in_quote <= LONGEST_LIKELY_VALUE_BYTES;
        !self.forbids_newlines && self.unquote(&lines[length..=end]).map_or(is_near, |more| !ends_field(length + more))
    }

    /// Finds the fields of the first record of `text`.
    pub fn split(&mut self, text: &[u8], is_last: bool) -> Record {
        let Fields { delimiter, quote, comment, newlines_in_values, .. } = *self;
        let line_length = memchr(b'\n', text).expect("a block is whole lines") + 1;
        if Some(text[0]) == comment {
            return Record::Ignored(line_length);
        }
        let text = if newlines_in_values { text } else { &text[..line_length] };
        self.unquoted.clear();
        self.fields.clear();
        // Files that were joined bring their marks along.
        let mut at = if text.starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 };
        if !self.is_spaced && self.split_plain(&text[at..line_length - 1]) {
            return Record::Row(line_length);
        }
        // A faulty record is followed to its end too, since a later value of it may open a quote.
        let mut fault = None;
        loop {
            let (start, is_quoted) = (self.unquoted.len(), text[at] == quote);
            if is_quoted {
                match self.unquote(&text[at + 1..]) {
                    Some(length) => at += 1 + length,
                    None if !newlines_in_values => {
                        (self.has_open_quote, self.bytes_in_quote) = (true, 0);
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
            let rest = if text[end] == b'\n' { without_returns(rest) } else { rest };
            if is_quoted && !rest.is_empty() {
                let remedy = if text[at - 2] == b'\\' { r": set 'escape' '\' if that escapes it" } else { "" };
                fault.get_or_insert_with(|| format!("there is text after a closing quote{remedy}"));
            }
            self.unquoted.extend_from_slice(rest);
            if self.fields.len() < MAX_COLUMNS {
                self.fields.push((start..self.unquoted.len(), is_quoted));
            } else {
                fault.get_or_insert_with(|| format!("there are more than {MAX_COLUMNS} fields"));
            }
            self.unquoted.push(delimiter);
            at = end + 1;
            if text[end] == b'\n' {
                let fault = fault.or_else(|| std::str::from_utf8(&text[..at]).err().map(|_| NOT_UTF8.into()));
                return fault.map_or(Record::Row(at), |problem| Record::Malformed(at, problem));
            }
            at += usize::from(self.is_spaced && text[at] == b' ');
        }
    }

    /// Splits a line of ASCII without quotes, as most are. It is copied once, and not field by field.
    fn split_plain(&mut self, line: &[u8]) -> bool {
        if line.len() >= MAX_COLUMNS || !line.is_ascii() || memchr(self.quote, line).is_some() {
            return false;
        }
        self.unquoted.extend_from_slice(without_returns(line));
        self.unquoted.push(self.delimiter);
        let mut start = 0;
        for end in memchr_iter(self.delimiter, &line[..self.unquoted.len() - 1]) {
            self.fields.push((start..end, false));
            start = end + 1;
        }
        self.fields.push((start..self.unquoted.len() - 1, false));
        true
    }

    /// Takes a value up to its closing quote, and returns how many bytes that was.
    fn unquote(&mut self, text: &[u8]) -> Option<usize> {
        let quote = self.quote;
        let mut at = 0;
        loop {
            let special = at + memchr2(quote, self.escape, &text[at..])?;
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

/// Python on Windows ends a line with two, unless its file was opened with `newline=''`.
pub(super) fn without_returns(mut line: &[u8]) -> &[u8] {
    while let [rest @ .., b'\r'] = line {
        line = rest;
    }
    line
}

/// Whether it has the line end that its file does not use, with text on both sides.
pub(super) fn may_be_several_lines(line: &[u8]) -> bool {
    memchr(b'\r', line.trim_ascii()).is_some()
}
