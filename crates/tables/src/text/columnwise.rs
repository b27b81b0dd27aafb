//! The fastest way through JSON lines that share a [`Shape`]: take many lines, and read one field of all of them at a time.
//!
//! Within a line, each value must be measured before the next can be found, and each has another type. Across lines
//! the same work is repeated, and none of it waits for the rest, so the loop is short and the processor overlaps its turns.
//!
//! Only the usual spellings are read here. Any other line is marked as a misfit, and left to the caller.

use std::ops::Range;

use memchr::memchr;

use super::column::{Column, Kind, in_unit};
use super::quick::{self, Window};
use super::shape::{Shape, Step, Then};

/// A set of these lines is one word.
const LINES: usize = u64::BITS as usize;

/// Some neighbouring lines, and the values of those that fit.
pub(super) struct LineGroup {
    pub count: usize,
    /// Where each line starts, and the last ends.
    pub starts: [usize; LINES + 1],
    /// A bit for each line.
    pub misfits: u64,
    /// How far each line has been read.
    cursors: [u32; LINES],
    /// By column.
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
        Self { count: 0, starts: [0; _], misfits: 0, cursors: [0; _], values: Vec::new() }
    }
}

impl LineGroup {
    /// Reads the first lines of `text`, and leaves the columns as they are.
    pub fn read(&mut self, shape: &Shape, text: &[u8], columns: &[Column]) {
        self.find_lines(text, shape.least_bytes);
        self.misfits = 0;
        self.values.resize(columns.len(), Values { words: [0; _], nulls: 0 });
        shape.missing.iter().for_each(|&column| self.values[column].nulls = u64::MAX);
        for step in &shape.steps {
            match step.then {
                Then::Nothing => self.read_field(text, step, None, |_, _| Some((0, 0))),
                Then::Unknown => self.read_field(text, step, None, |window, at| Some((0, quick::length(window, &text[at..])?))),
                Then::Column(index) => self.read_column(text, step, index, &columns[index]),
            }
        }
        for line in 0..self.count {
            self.misfits |= u64::from(self.cursors[line] as usize != self.starts[line + 1]) << line;
        }
    }

    /// A line that is too short for the shape is taken together with the next, and the two are a misfit.
    fn find_lines(&mut self, text: &[u8], least_bytes: usize) {
        self.count = 0;
        while self.count < LINES
            && let start = self.starts[self.count]
            && let Some(rest) = text.get(start + least_bytes - 1..)
            && let Some(more) = memchr(b'\n', rest)
        {
            self.cursors[self.count] = start as u32;
            self.count += 1;
            self.starts[self.count] = start + least_bytes + more;
        }
    }

    /// Each arm compiles to a loop of its own.
    fn read_column(&mut self, text: &[u8], step: &Step, index: usize, column: &Column) {
        let target = Some((index, column.field.is_nullable()));
        match column.kind {
            Kind::Integer { least, most } => self.read_field(text, step, target, |window, _| {
                quick::integer(window).filter(|(value, _)| (least..=most).contains(value))
            }),
            Kind::Float if column.is_wanted => self.read_field(text, step, target, |window, _| {
                quick::float(window, true).map(|(value, length)| (value.to_bits() as i64, length))
            }),
            Kind::Float => self.read_field(text, step, target, |window, _| Some((0, quick::float(window, false)?.1))),
            Kind::Timestamp { unit, is_utc } => self.read_field(text, step, target, |window, _| {
                let (seconds, nanoseconds, length) = quick::timestamp(window, is_utc)?;
                Some((in_unit(seconds, nanoseconds, unit)?, length))
            }),
            Kind::Boolean => self.read_field(text, step, target, |window, _| quick::boolean(window)),
            Kind::Text => self.read_field(text, step, target, |_, at| {
                let length = quick::string(&text[at..])?.len();
                Some((((at + 1) << 32 | length) as i64, length + 2))
            }),
            _ => self.read_field(text, step, target, |_, _| None),
        }
    }

    /// `target` is the column and whether it takes nulls. `read` gets a value's start, and gives its word and its length.
    #[inline(never)]
    fn read_field(
        &mut self,
        text: &[u8],
        step: &Step,
        target: Option<(usize, bool)>,
        read: impl Fn(&Window, usize) -> Option<(i64, usize)>,
    ) {
        let mut unused = Values { words: [0; _], nulls: 0 };
        let values = target.map_or(&mut unused, |(column, _)| &mut self.values[column]);
        values.nulls = 0;
        for (line, (cursor, word)) in self.cursors[..self.count].iter_mut().zip(&mut values.words).enumerate() {
            let at = *cursor as usize + step.length();
            let Some(window) = step.window_after(text, *cursor as usize) else {
                self.misfits |= 1 << line;
                continue;
            };
            let length;
            (*word, length) = read(window, at).unwrap_or_else(|| {
                let is_null = window.starts_with(b"null") && target.is_none_or(|(_, is_nullable)| is_nullable);
                *if is_null { &mut values.nulls } else { &mut self.misfits } |= 1 << line;
                (0, "null".len())
            });
            *cursor = (at + length) as u32;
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
