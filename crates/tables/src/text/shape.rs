//! The fast way through a JSON line: expect it to look like an earlier one.
//!
//! A program writes the same keys in the same order with the same spacing, line after line. A shape is a line that
//! the full parser accepted, with its values cut out. Another line that has the same bytes between valid values is
//! valid too, so its keys need no parsing or looking up, only comparing, 16 bytes at a time.
//!
//! A shape never finds fault with a line. It fits, or the line goes to the full parser.

use jiter::Jiter;
use memchr::memchr;
use wide::u8x16;

use super::column::{Column, Kind, in_unit};
use super::pattern::Expected;
use super::quick::{self, Window};
use super::skip;
use super::value::{Gap, read_value};

const LITERAL_BYTES: usize = size_of::<u8x16>();

pub(super) struct Shape {
    pub steps: Vec<Step>,
    /// The columns that it has no key for.
    pub missing: Vec<usize>,
    /// The length of the shortest line that is known to fit.
    pub shortest_line: usize,
    /// For each step, how its value was lately spelt.
    pub expected: Vec<Expected>,
}

/// Some bytes that must be there, and what follows them.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Step {
    literal: u8x16,
    mask: u8x16,
    length: u8,
    pub then: Then,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Then {
    Nothing,
    Unknown,
    Column(usize),
}

impl Shape {
    /// Makes the shape of `line`, which includes its newline.
    pub fn of(line: &[u8], gaps: &[Gap], columns: usize) -> Shape {
        let (mut steps, mut at) = (Vec::new(), 0);
        let values = gaps.iter().map(|(range, column)| (range.clone(), column.map_or(Then::Unknown, Then::Column)));
        for (value, then) in values.chain([(line.len()..line.len(), Then::Nothing)]) {
            steps.extend(line[at..value.start].chunks(LITERAL_BYTES).map(Step::expecting));
            steps.last_mut().expect("a line starts with a brace").then = then;
            at = value.end;
        }
        let mut is_present = vec![false; columns];
        gaps.iter().filter_map(|(_, column)| *column).for_each(|column| is_present[column] = true);
        let missing = (0..columns).filter(|&column| !is_present[column]).collect();
        Shape { expected: vec![Expected::default(); steps.len()], steps, missing, shortest_line: line.len() }
    }

    /// The length of the first line of `text`, if it fits. If not, some columns may have got a value from it.
    #[inline]
    pub fn read(&mut self, text: &[u8], columns: &mut [Column]) -> Option<usize> {
        let mut rest = text;
        for step in &self.steps {
            let (window, value) = (step.window_after(rest, 0)?, &rest[step.length()..]);
            let length = match step.then {
                Then::Nothing => 0,
                Then::Unknown => {
                    quick::length(window, value).or_else(|| skip::length(value)).or_else(|| read_slowly(value, None))?
                }
                Then::Column(column) => {
                    let column = &mut columns[column];
                    read_quickly(window, value, column).or_else(|| read_slowly(value, Some(column)))?
                }
            };
            rest = value.get(length..)?;
        }
        for &column in &self.missing {
            columns[column].push_null();
        }
        self.shortest_line = self.shortest_line.min(text.len() - rest.len());
        Some(text.len() - rest.len())
    }
}

impl Step {
    #[inline(always)]
    pub fn length(&self) -> usize {
        usize::from(self.length).min(LITERAL_BYTES)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.literal.as_array_ref()[..self.length()]
    }

    /// What follows the step's bytes, if they are there at `at`.
    #[inline(always)]
    pub fn window_after<'a>(&self, text: &'a [u8], at: usize) -> Option<&'a Window> {
        let ahead = text.get(at..at + LITERAL_BYTES + size_of::<Window>())?;
        let is_there = u8x16::new(*ahead.first_chunk()?) & self.mask == self.literal;
        ahead[self.length()..].first_chunk().filter(|_| is_there)
    }

    fn expecting(bytes: &[u8]) -> Step {
        let mut literal = [0; LITERAL_BYTES];
        literal[..bytes.len()].copy_from_slice(bytes);
        let mask = u8x16::new((u128::MAX >> (8 * (LITERAL_BYTES - bytes.len()))).to_le_bytes());
        Step { literal: u8x16::new(literal), mask, length: bytes.len() as u8, then: Then::Nothing }
    }
}

#[inline(always)]
fn read_quickly(window: &Window, text: &[u8], column: &mut Column) -> Option<usize> {
    let (word, length) = match column.kind {
        Kind::Integer { least, most } => quick::integer(window).filter(|(value, _)| (least..=most).contains(value))?,
        Kind::Float if !column.is_wanted => (0, quick::number_length(window)?),
        Kind::Float => quick::float(window).map(|(value, length)| (value.to_bits() as i64, length))?,
        Kind::Timestamp { unit, is_utc } => {
            let (seconds, nanoseconds, length) =
                quick::timestamp(window, is_utc, column.is_guessed_local, quick::days_of_timestamp)?;
            (in_unit(seconds, nanoseconds, unit)?, length)
        }
        Kind::Boolean => quick::boolean(window)?,
        Kind::Text => {
            let Some(inside) = quick::string(window, text) else { return read_escaped(text, column) };
            if column.is_wanted {
                column.push_prefix(&text[1..], inside);
            }
            return Some(inside + 2);
        }
        _ => return None,
    };
    if column.is_wanted {
        column.words.push(word);
    }
    Some(length)
}

#[inline(never)]
fn read_escaped(text: &[u8], column: &mut Column) -> Option<usize> {
    if !column.is_wanted {
        return skip::string(text, |_| {});
    }
    let before = column.bytes.len();
    let length = skip::string(text, |part| column.bytes.extend_from_slice(part));
    match length {
        Some(_) => column.words.push(column.bytes.len() as i64),
        None => column.bytes.truncate(before),
    }
    length
}

/// Gives one value to the full parser: a null, a list or a rare spelling need not cost the whole line its shape.
#[inline(never)]
fn read_slowly(text: &[u8], column: Option<&mut Column>) -> Option<usize> {
    let mut parser = Jiter::new(text).with_allow_inf_nan();
    match column {
        Some(column) => read_value(&mut parser, column).ok()?,
        None => parser.next_skip().ok()?,
    }
    // The parser takes a newline for a space, and does not look at the encoding of what it skips.
    let value = &text[..parser.current_index()];
    (memchr(b'\n', value).is_none() && std::str::from_utf8(value).is_ok()).then_some(value.len())
}
