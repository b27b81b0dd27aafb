//! The fast way through a JSON line: expect it to look like an earlier one.
//!
//! A program writes the same keys in the same order with the same spacing, line after line. A shape is a line that
//! the full parser accepted, with its values cut out. Another line that has the same bytes between valid values is
//! valid too, so its keys need no parsing or looking up, only comparing, 16 bytes at a time.
//!
//! A shape never finds fault with a line. It fits, or the line goes to the full parser.

use jiter::Jiter;
use memchr::memchr;

use super::column::{Column, Kind, in_unit};
use super::quick::{self, Window};
use super::value::{Gap, read_value};

const LITERAL_BYTES: usize = size_of::<u128>();

#[derive(PartialEq)]
pub(super) struct Shape {
    steps: Vec<Step>,
    /// The columns that it has no key for.
    missing: Vec<usize>,
}

/// Some bytes that must be there, and what follows them.
#[derive(PartialEq)]
struct Step {
    literal: u128,
    mask: u128,
    length: u8,
    then: Then,
}

#[derive(Clone, Copy, PartialEq)]
enum Then {
    Nothing,
    Unknown,
    Column(usize),
}

impl Shape {
    /// The line includes its newline.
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
        Shape { steps, missing: (0..columns).filter(|&column| !is_present[column]).collect() }
    }

    /// The length of the first line of `text`, if it fits. If not, some columns may have got a value from it.
    #[inline]
    pub fn read(&self, text: &[u8], columns: &mut [Column]) -> Option<usize> {
        let mut rest = text;
        for step in &self.steps {
            let ahead: &[u8; LITERAL_BYTES + size_of::<Window>()] = rest.first_chunk()?;
            if u128::from_le_bytes(*ahead.first_chunk()?) & step.mask != step.literal {
                return None;
            }
            let literal = usize::from(step.length).min(LITERAL_BYTES);
            let (window, value) = (ahead[literal..].first_chunk()?, &rest[literal..]);
            let length = match step.then {
                Then::Nothing => 0,
                Then::Unknown => skip_quickly(window, value).or_else(|| read_slowly(value, None))?,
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
        Some(text.len() - rest.len())
    }
}

impl Step {
    fn expecting(bytes: &[u8]) -> Step {
        let mut literal = [0; LITERAL_BYTES];
        literal[..bytes.len()].copy_from_slice(bytes);
        let mask = u128::MAX >> (8 * (LITERAL_BYTES - bytes.len()));
        Step { literal: u128::from_le_bytes(literal), mask, length: bytes.len() as u8, then: Then::Nothing }
    }
}

#[inline(always)]
fn read_quickly(window: &Window, text: &[u8], column: &mut Column) -> Option<usize> {
    let (word, length) = match column.kind {
        Kind::Integer { least, most } => quick::integer(window).filter(|(value, _)| (least..=most).contains(value))?,
        Kind::Float => {
            quick::float(window, column.is_wanted).map(|(value, length)| (value.to_bits() as i64, length))?
        }
        Kind::Timestamp { unit, is_utc } => {
            let (seconds, nanoseconds, length) = quick::timestamp(window, is_utc)?;
            (in_unit(seconds, nanoseconds, unit)?, length)
        }
        Kind::Boolean if window.starts_with(b"true") => (1, 4),
        Kind::Boolean if window.starts_with(b"false") => (0, 5),
        Kind::Text => {
            let inside = quick::string(text)?;
            if column.is_wanted {
                column.push_bytes(inside);
            }
            return Some(inside.len() + 2);
        }
        _ => return None,
    };
    if column.is_wanted {
        column.words.push(word);
    }
    Some(length)
}

#[inline(always)]
fn skip_quickly(window: &Window, text: &[u8]) -> Option<usize> {
    quick::string(text).map(|inside| inside.len() + 2).or_else(|| Some(quick::float(window, false)?.1))
}

/// Gives one value to the full parser: a null, an escape or a nested value need not cost the whole line its shape.
#[inline(never)]
fn read_slowly(text: &[u8], column: Option<&mut Column>) -> Option<usize> {
    let mut parser = Jiter::new(text);
    match column {
        Some(column) => read_value(&mut parser, column).ok()?,
        None => parser.next_skip().ok()?,
    }
    // The parser takes a newline for a space, and does not look at the encoding of what it skips.
    let value = &text[..parser.current_index()];
    (memchr(b'\n', value).is_none() && std::str::from_utf8(value).is_ok()).then_some(value.len())
}
