//! The fastest way through JSON lines that share a [`Shape`]: take many lines, and read one field of all of them at a time.
//!
//! Within a line, each value must be measured before the next can be found, and each has another type. Across lines
//! the same work is repeated, and none of it waits for the rest, so the loop is short and the processor overlaps its turns.
//!
//! A field is first tried against a [`Pattern`], and measured only in the lines that do not match.
//!
//! Only the usual spellings are read here. Any other line is marked as a misfit, and left to the caller.

use std::hint::select_unpredictable;
use std::ops::Range;

use memchr::memchr;

use super::column::{Column, Kind, in_unit};
use super::pattern::{PATTERN_BYTES, Pattern};
use super::quick::{self, Window};
use super::shape::{Shape, Step, Then};

/// A set of these lines is one word.
const LINES: usize = u64::BITS as usize;
/// Patterns are learned only this often, which bounds what is wasted on fields that have no usual width.
const GROUPS_PER_LESSON: u64 = 16;

/// Some neighbouring lines, and the values of those that fit.
pub(super) struct LineGroup {
    pub count: usize,
    /// Where each line starts, and the last ends.
    pub starts: [usize; LINES + 1],
    /// A bit for each line.
    pub misfits: u64,
    /// How far each line has been read.
    cursors: [u32; LINES],
    groups_read: u64,
    /// By column, and last those of unknown keys.
    values: Vec<Values>,
}

#[derive(Clone)]
struct Values {
    /// As in [`Column::words`], except that a string is its offset in the text, above its length.
    words: [i64; LINES],
    nulls: u64,
}

impl Default for LineGroup {
    fn default() -> Self {
        Self { count: 0, starts: [0; _], misfits: 0, cursors: [0; _], groups_read: 0, values: Vec::new() }
    }
}

impl LineGroup {
    /// Reads the first lines of `text`, and leaves the columns as they are.
    pub fn read(&mut self, shape: &mut Shape, text: &[u8], columns: &[Column]) {
        self.find_lines(text, shape.shortest_line);
        self.misfits = 0;
        self.values.resize(columns.len() + 1, Values { words: [0; _], nulls: 0 });
        shape.missing.iter().for_each(|&column| self.values[column].nulls = u64::MAX);
        for (step, pattern) in shape.steps.iter().zip(&mut shape.patterns) {
            self.read_field(text, step, pattern, columns);
        }
        self.groups_read += 1;
        for line in 0..self.count {
            self.misfits |= u64::from(self.cursors[line] as usize != self.starts[line + 1]) << line;
        }
    }

    /// Takes one step in every line, and learns another pattern if few lines matched this one.
    fn read_field(&mut self, text: &[u8], step: &Step, pattern: &mut Option<Pattern>, columns: &[Column]) {
        let (index, column) = match step.then {
            Then::Column(index) => (index, Some(&columns[index])),
            _ => (columns.len(), None),
        };
        let starts = self.cursors;
        let matched = pattern.map_or(0, |pattern| self.match_pattern(text, step.length(), &pattern, index));
        if let Some((pattern, column)) = pattern.zip(column)
            && matches!(column.kind, Kind::Integer { .. })
            && column.is_wanted
        {
            self.convert_integers(text, step.length(), &starts, &pattern, index);
        }
        let lines = u64::MAX.unbounded_shr((LINES - self.count) as u32) & !matched & !self.misfits;
        let is_nullable = column.is_none_or(|column| column.field.is_nullable());
        self.read_values(Field { text, step, lines, index, is_nullable }, column);

        let examples = lines & !self.misfits & !self.values[index].nulls;
        let has_patterns = column.map_or(step.then == Then::Unknown, |column| match column.kind {
            Kind::Integer { .. } | Kind::Text => true,
            kind => kind == Kind::Float && !column.is_wanted,
        });
        if examples.count_ones() > matched.count_ones() {
            *pattern = None;
        }
        if has_patterns && pattern.is_none() && examples != 0 && self.groups_read.is_multiple_of(GROUPS_PER_LESSON) {
            let line = examples.trailing_zeros() as usize;
            let value_bytes = (self.cursors[line] - starts[line]) as usize - step.length();
            *pattern = Pattern::of(&text[starts[line] as usize..], step.length(), value_bytes)
                .filter(|pattern| column.is_none_or(|column| is_always_in_range(pattern, column.kind)));
        }
    }

    /// A line that is shorter than `least_bytes` is taken together with the next, and the two are a misfit.
    fn find_lines(&mut self, text: &[u8], least_bytes: usize) {
        let (mut count, mut start) = (0, 0);
        while count < LINES
            && let Some(more) = text.get(start + least_bytes - 1..).and_then(|rest| memchr(b'\n', rest))
        {
            self.cursors[count] = start as u32;
            (count, start) = (count + 1, start + least_bytes + more);
            self.starts[count] = start;
        }
        self.count = count;
    }

    /// Moves past the field in the lines that match, takes their values for strings, and returns which they are.
    #[inline(never)]
    fn match_pattern(&mut self, text: &[u8], key_bytes: usize, pattern: &Pattern, index: usize) -> u64 {
        let (mut matched, length) = (0, (key_bytes + pattern.value_bytes) as u32);
        let first_span = span(key_bytes, pattern.value_bytes.saturating_sub(2));
        for (cursor, word) in self.cursors[..self.count].iter_mut().zip(&mut self.values[index].words).rev() {
            let ahead = text.get(*cursor as usize..*cursor as usize + PATTERN_BYTES).and_then(<[u8]>::first_chunk);
            let is_match = ahead.is_some_and(|ahead| pattern.matches(ahead));
            *word = first_span + (i64::from(*cursor) << 32);
            *cursor += select_unpredictable(is_match, length, 0);
            matched = matched * 2 + u64::from(is_match);
        }
        matched
    }

    /// Lines that did not match get a meaningless word, which is replaced when they are read.
    #[inline(never)]
    fn convert_integers(&mut self, text: &[u8], key_bytes: usize, starts: &[u32], pattern: &Pattern, index: usize) {
        let sign = usize::from(pattern.is_negative);
        let (skip, count) = (key_bytes + sign, pattern.value_bytes - sign);
        for (&start, word) in starts[..self.count].iter().zip(&mut self.values[index].words) {
            let digits = text.get(start as usize + skip..start as usize + skip + 16).and_then(<[u8]>::first_chunk);
            let size = digits.map_or(0, |digits| quick::known_digits(digits, count)) as i64;
            *word = if pattern.is_negative { -size } else { size };
        }
    }

    /// Each arm compiles to a loop of its own.
    fn read_values(&mut self, field: Field, column: Option<&Column>) {
        let text = field.text;
        let Some(column) = column else {
            return match field.step.then {
                Then::Nothing => self.read_each(field, |_, _| Some((0, 0))),
                _ => self.read_each(field, |window, at| Some((0, quick::length(window, &text[at..])?))),
            };
        };
        match column.kind {
            Kind::Integer { least, most } => self.read_each(field, |window, _| {
                quick::integer(window).filter(|(value, _)| (least..=most).contains(value))
            }),
            Kind::Float => self.read_each(field, |window, _| {
                quick::float(window, column.is_wanted).map(|(value, length)| (value.to_bits() as i64, length))
            }),
            Kind::Timestamp { unit, is_utc } => self.read_each(field, |window, _| {
                let (seconds, nanoseconds, length) = quick::timestamp(window, is_utc)?;
                Some((in_unit(seconds, nanoseconds, unit)?, length))
            }),
            Kind::Boolean => self.read_each(field, |window, _| quick::boolean(window)),
            Kind::Text => self.read_each(field, |_, at| {
                quick::string(&text[at..]).map(|inside| (span(at, inside.len()), inside.len() + 2))
            }),
            _ => self.read_each(field, |_, _| None),
        }
    }

    /// `read` gets a value's first bytes and its offset, and gives its word and its length.
    #[inline(never)]
    fn read_each(&mut self, field: Field, read: impl Fn(&Window, usize) -> Option<(i64, usize)>) {
        let Field { text, step, mut lines, index, is_nullable } = field;
        let values = &mut self.values[index];
        values.nulls = 0;
        while lines != 0 {
            let line = lines.trailing_zeros() as usize;
            lines &= lines - 1;
            let window = step.window_after(text, self.cursors[line] as usize);
            let length;
            let at = self.cursors[line] as usize + step.length();
            (values.words[line], length) = window.and_then(|window| read(window, at)).unwrap_or_else(|| {
                let is_null = is_nullable && window.is_some_and(|window| window.starts_with(b"null"));
                *if is_null { &mut values.nulls } else { &mut self.misfits } |= 1 << line;
                (0, "null".len())
            });
            self.cursors[line] = (at + length) as u32;
        }
    }

    /// Adds lines that fit to the wanted columns.
    pub fn append(&self, lines: Range<usize>, text: &[u8], columns: &mut [Column]) {
        for (column, values) in columns.iter_mut().zip(&self.values).filter(|(column, _)| column.is_wanted) {
            let mut line = lines.start;
            while line < lines.end {
                let end = lines.end.min(line + (values.nulls >> line).trailing_zeros() as usize);
                match column.kind {
                    Kind::Text => values.words[line..end]
                        .iter()
                        .for_each(|&span| column.push_prefix(&text[(span >> 32) as usize..], span as u32 as usize)),
                    _ => column.words.extend_from_slice(&values.words[line..end]),
                }
                if end < lines.end {
                    column.push_null();
                }
                line = end + 1;
            }
        }
    }
}

/// One step of a shape, to be taken in some lines of a group.
struct Field<'a> {
    text: &'a [u8],
    step: &'a Step,
    lines: u64,
    /// Into [`LineGroup::values`].
    index: usize,
    is_nullable: bool,
}

/// The word for a string whose opening quote is at this offset.
fn span(quote: usize, length: usize) -> i64 {
    ((quote + 1) << 32 | length) as i64
}

/// Whether no integer that matches needs to be compared with its column's limits.
fn is_always_in_range(pattern: &Pattern, kind: Kind) -> bool {
    let Kind::Integer { least, most } = kind else { return true };
    let digits = pattern.value_bytes - usize::from(pattern.is_negative);
    digits <= 16 && 10_i64.pow(digits as u32) <= if pattern.is_negative { -(least + 1) } else { most }
}
