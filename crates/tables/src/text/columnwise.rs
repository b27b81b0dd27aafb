//! The fastest way through JSON lines that share a [`Shape`]: take many lines, and read one field of all of them at a time.
//!
//! Within a line, each value must be measured before the next can be found, and each has another type. Across lines
//! the same work is repeated, and none of it waits for the rest, so the loop is short and the processor overlaps its turns.
//!
//! Each line is first tried against a [stencil](super::stencil), and only those that do not match are measured.
//!
//! Only the usual spellings are read here. Any other line is marked as a misfit, and left to the caller.

use std::ops::Range;

use super::column::{Column, Kind, in_unit};
use super::quick::{self, Dates, Window};
use super::shape::{Shape, Step, Then};

/// A group has this many lines, so that a set of them fits in one word.
pub(super) const LINES: usize = u64::BITS as usize;
const NEAREST_CACHE_BYTES: usize = 32 << 10;

/// Some neighbouring lines, and the values of those that fit.
pub(super) struct LineGroup {
    pub count: usize,
    /// Where each line starts, and the last ends.
    pub starts: [usize; LINES + 1],
    /// It has a bit set for each line that does not fit the shape.
    pub misfits: u64,
    /// How far each line has been read.
    cursors: [u32; LINES],
    dates: Dates,
    /// The values of each column, followed by those of unknown keys.
    values: Vec<Values>,
}

#[derive(Clone)]
pub(super) struct Values {
    /// As in [`Column::words`], except that a string is its offset in the text, above its length.
    pub words: [i64; LINES],
    pub nulls: u64,
}

impl Default for LineGroup {
    fn default() -> Self {
        Self { count: 0, starts: [0; _], misfits: 0, cursors: [0; _], dates: Dates::default(), values: Vec::new() }
    }
}

impl LineGroup {
    /// Reads the first lines of `text`, and leaves the columns as they are.
    pub fn read(&mut self, shape: &mut Shape, text: &[u8], columns: &[Column]) {
        self.misfits = 0;
        self.values.resize(columns.len() + 1, Values { words: [0; _], nulls: 0 });
        self.values.iter_mut().for_each(|values| values.nulls = 0);
        shape.missing.iter().for_each(|&column| self.values[column].nulls = u64::MAX);
        let Some(mut stencils) = shape.stencils.for_group(shape.shortest_line) else {
            self.find_lines(text, shape.shortest_line, |_, _, _, _| {});
            self.measure(shape, text, 0, columns);
            return;
        };
        self.find_lines(
            text,
            shape.shortest_line,
            #[inline(always)]
            |line, text, length, values| stencils.try_line(line, text, length, values),
        );
        let matched = stencils.convert(text, &self.cursors[..self.count], columns, &mut self.values);
        let measured = self.measure(shape, text, matched, columns);
        stencils.learn(shape, text, &self.starts, measured, columns);
        shape.stencils.review(stencils, matched, measured);
    }

    /// Reads all but the `matched` lines, and returns those of them that fit.
    fn measure(&mut self, shape: &Shape, text: &[u8], matched: u64, columns: &[Column]) -> u64 {
        let mut lines = u64::MAX.unbounded_shr((LINES - self.count) as u32) & !matched;
        for step in &shape.steps {
            if lines == 0 {
                break;
            }
            let (index, column) = match step.then {
                Then::Column(index) => (index, Some(&columns[index])),
                _ => (columns.len(), None),
            };
            let is_nullable = column.is_none_or(|column| column.field.is_nullable());
            self.read_values(Field { text, step, lines, index, is_nullable }, column);
            lines &= !self.misfits;
        }
        for line in members(lines) {
            self.misfits |= u64::from(self.cursors[line] as usize != self.starts[line + 1]) << line;
        }
        lines & !self.misfits
    }

    /// A line that is shorter than `least_bytes` is taken together with the next, and the two are a misfit.
    /// `found` gets each line's number, the text from its start, and its length.
    #[inline(never)]
    fn find_lines(
        &mut self,
        text: &[u8],
        least_bytes: usize,
        mut found: impl FnMut(usize, &[u8], usize, &mut [Values]),
    ) {
        // Each line's end leads to the next, so their cache misses would come one after another. Here they overlap.
        let likely = &text[..text.len().min(LINES * least_bytes).min(NEAREST_CACHE_BYTES)];
        std::hint::black_box(likely.as_chunks::<64>().0.iter().fold(0, |all, cache_line| all ^ cache_line[0]));
        let (mut count, mut start) = (0, 0);
        while count < LINES
            && let Some(more) = text.get(start + least_bytes - 1..).and_then(quick::line_end)
        {
            self.cursors[count] = start as u32;
            found(count, &text[start..], least_bytes + more, &mut self.values);
            (count, start) = (count + 1, start + least_bytes + more);
            self.starts[count] = start;
        }
        self.count = count;
    }

    /// Each arm compiles to a loop of its own.
    fn read_values(&mut self, field: Field, column: Option<&Column>) {
        let text = field.text;
        let Some(column) = column else {
            return match field.step.then {
                Then::Nothing => self.read_each(field, |_, _, _| Some((0, 0))),
                _ => self.read_each(field, |window, at, _| Some((0, quick::length(window, &text[at..])?))),
            };
        };
        match column.kind {
            Kind::Integer { least, most } => self.read_each(field, |window, _, _| {
                quick::integer(window).filter(|(value, _)| (least..=most).contains(value))
            }),
            Kind::Float if column.is_wanted => self.read_each(field, |window, _, _| {
                quick::float(window, true).map(|(value, length)| (value.to_bits() as i64, length))
            }),
            Kind::Float => self.read_each(field, |window, _, _| Some((0, quick::float(window, false)?.1))),
            Kind::Timestamp { unit, is_utc } => self.read_each(field, |window, _, dates| {
                let (seconds, nanoseconds, length) = quick::timestamp(window, is_utc, Some(dates))?;
                Some((in_unit(seconds, nanoseconds, unit)?, length))
            }),
            Kind::Boolean => self.read_each(field, |window, _, _| quick::boolean(window)),
            Kind::Text => self.read_each(field, |_, at, _| {
                quick::string(&text[at..]).map(|inside| (span(at, inside.len()), inside.len() + 2))
            }),
            _ => self.read_each(field, |_, _, _| None),
        }
    }

    /// `read` gets a value's first bytes and its offset, and gives its word and its length.
    #[inline(never)]
    fn read_each(&mut self, field: Field, read: impl Fn(&Window, usize, &mut Dates) -> Option<(i64, usize)>) {
        let Field { text, step, lines, index, is_nullable } = field;
        let (step, values) = (*step, &mut self.values[index]);
        for line in members(lines) {
            let window = step.window_after(text, self.cursors[line] as usize);
            let at = self.cursors[line] as usize + step.length();
            if let Some(window) = window
                && let Some((word, length)) = read(window, at, &mut self.dates)
            {
                (values.words[line], self.cursors[line]) = (word, (at + length) as u32);
            } else {
                let is_null = is_nullable && window.is_some_and(|window| window.starts_with(b"null"));
                *if is_null { &mut values.nulls } else { &mut self.misfits } |= 1 << line;
                self.cursors[line] = (at + "null".len()) as u32;
            }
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
    /// An index into [`LineGroup::values`].
    index: usize,
    is_nullable: bool,
}

/// The numbers of the lines in a set.
#[inline(always)]
pub(super) fn members(mut lines: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let line = std::num::NonZero::new(lines)?.trailing_zeros();
        lines &= lines - 1;
        Some(line as usize)
    })
}

/// The word for a string whose opening quote is at this offset.
#[inline(always)]
pub(super) fn span(quote: usize, length: usize) -> i64 {
    ((quote + 1) << 32 | length) as i64
}
