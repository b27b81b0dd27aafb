//! JSON lines: one object a line, its fields in any order.
//!
//! Whether a line is malformed does not depend on the query: the whole line must be valid JSON, and every column of
//! the table must have a value of its type, once. A missing field is null and an unknown one is ignored. As in
//! DuckDB, a number may be in quotes, and a text column takes any value, as it is written.
//!
//! The full parser here defines all that. Most lines never reach it, because they fit a [`Shape`].

use jiter::{Jiter, JiterError, Peek};
use memchr::memchr;

use super::column::{Column, Kind};
use super::shape::{Gap, Shape};
use super::{Record, take_back};

/// These two bound what a file whose lines have no common shape pays for the search.
const MOST_SHAPES: usize = 4;
const MISFITS_PER_LESSON: u64 = 64;

pub(super) enum Problem {
    Syntax(JiterError),
    Other(String),
}

impl From<JiterError> for Problem {
    fn from(error: JiterError) -> Problem {
        Problem::Syntax(error)
    }
}

#[derive(Default)]
pub(super) struct Json {
    /// With the number of lines that each has fitted, the most successful first.
    shapes: Vec<(Shape, u64)>,
    misfits: u64,
    gaps: Vec<Gap>,
}

impl Json {
    /// Parses the first line of `text` as row number `row` of the columns.
    #[inline]
    pub fn parse(&mut self, text: &[u8], columns: &mut [Column], row: usize) -> Record {
        for at in 0..self.shapes.len() {
            let Some(length) = self.shapes[at].0.read(text, columns) else {
                take_back(columns, row);
                continue;
            };
            self.shapes[at].1 += 1;
            if at > 0 && self.shapes[at].1 > self.shapes[at - 1].1 {
                self.shapes.swap(at, at - 1);
            }
            return Record::Row(length);
        }
        self.parse_in_full(text, columns)
    }

    #[inline(never)]
    fn parse_in_full(&mut self, text: &[u8], columns: &mut [Column]) -> Record {
        let length = memchr(b'\n', text).expect("a block is whole lines") + 1;
        let line = &text[..length - 1];
        if line.iter().all(|byte| b" \t\r".contains(byte)) {
            return Record::Ignored(length);
        }
        self.gaps.clear();
        match read_line(line, columns, &mut self.gaps) {
            Ok(()) => {
                self.learn(&text[..length], columns.len());
                Record::Row(length)
            }
            Err(Problem::Other(problem)) => Record::Malformed(length, problem),
            Err(Problem::Syntax(JiterError { error_type, index })) => {
                Record::Malformed(length, format!("not valid JSON: {error_type} at character {}", index + 1))
            }
        }
    }

    fn learn(&mut self, line: &[u8], columns: usize) {
        self.misfits += 1;
        if self.shapes.len() < MOST_SHAPES || self.misfits.is_multiple_of(MISFITS_PER_LESSON) {
            let shape = Shape::of(line, &self.gaps, columns);
            if self.shapes.iter().all(|(known, _)| *known != shape) {
                self.shapes.truncate(MOST_SHAPES - 1);
                self.shapes.push((shape, 0));
            }
        }
    }
}

fn read_line(line: &[u8], columns: &mut [Column], gaps: &mut Vec<Gap>) -> Result<(), Problem> {
    // The parser does not look at the encoding of what it skips.
    std::str::from_utf8(line).map_err(|_| Problem::Other(super::NOT_UTF8.into()))?;
    let mut parser = Jiter::new(line);
    if parser.peek()? != Peek::Object {
        return Err(Problem::Other(
            "not a JSON object (if the file is one array, `jq -c '.[]'` makes lines of it)".into(),
        ));
    }
    read_object(&mut parser, columns, Some(gaps))?;
    Ok(parser.finish()?)
}

fn read_object(parser: &mut Jiter, columns: &mut [Column], mut gaps: Option<&mut Vec<Gap>>) -> Result<(), Problem> {
    let mut seen = Seen::default();
    let (mut key, mut likely) = (parser.known_object()?, 0);
    while let Some(name) = key {
        // Fields tend to come in the order of the columns.
        let found = (likely..columns.len()).chain(0..likely).find(|&at| columns[at].field.name() == name);
        if found.is_some_and(|at| !seen.insert(at)) {
            return Err(Problem::Other(format!("{name} is there twice")));
        }
        parser.peek()?;
        let start = parser.current_index();
        match found {
            Some(at) => {
                read_value(parser, &mut columns[at])?;
                likely = at + 1;
            }
            None => parser.next_skip()?,
        }
        if let Some(gaps) = &mut gaps {
            gaps.push((start..parser.current_index(), found));
        }
        key = parser.next_key()?;
    }
    columns.iter_mut().enumerate().filter(|(at, _)| seen.insert(*at)).try_for_each(|(_, column)| read_null(column))
}

fn read_null(column: &mut Column) -> Result<(), Problem> {
    column.push_null();
    if column.field.is_nullable() { Ok(()) } else { Err(Problem::Other(column.complain("null"))) }
}

pub(super) fn read_value(parser: &mut Jiter, column: &mut Column) -> Result<(), Problem> {
    let peek = parser.peek()?;
    let start = parser.current_index();
    let pushed = match (peek, column.kind) {
        (Peek::Null, _) => {
            parser.known_null()?;
            return read_null(column);
        }
        (Peek::String, _) => column.push_text(parser.known_str()?),
        (Peek::Object, Kind::Struct) => {
            read_object(parser, &mut column.children, None)?;
            column.push_nested();
            Some(())
        }
        (Peek::Array, Kind::List) => {
            let mut item = parser.known_array()?;
            while item.is_some() {
                read_value(parser, &mut column.children[0])?;
                item = parser.array_step()?;
            }
            column.push_nested();
            Some(())
        }
        (Peek::Object, Kind::Map) => {
            let mut key = parser.known_object()?;
            while let Some(name) = key {
                column.children[0].push_text(name).ok_or_else(|| Problem::Other(column.children[0].complain(name)))?;
                read_value(parser, &mut column.children[1])?;
                key = parser.next_key()?;
            }
            column.push_nested();
            Some(())
        }
        (_, kind) => {
            parser.known_skip(peek)?;
            // A number is no date or time: nothing says what it counts.
            let is_temporal = matches!(kind, Kind::Date | Kind::Time(_) | Kind::Timestamp { .. });
            let written = std::str::from_utf8(parser.slice_to_current(start)).ok().filter(|_| !is_temporal);
            written.and_then(|written| column.push_text(written))
        }
    };
    pushed.ok_or_else(|| Problem::Other(column.complain(&String::from_utf8_lossy(parser.slice_to_current(start)))))
}

/// A set of column numbers, which allocates only for very wide objects.
#[derive(Default)]
struct Seen {
    first: u128,
    rest: Vec<bool>,
}

impl Seen {
    /// Whether it is new.
    fn insert(&mut self, column: usize) -> bool {
        let Some(beyond) = column.checked_sub(128) else {
            let before = self.first;
            self.first |= 1 << column;
            return self.first != before;
        };
        self.rest.resize(self.rest.len().max(beyond + 1), false);
        !std::mem::replace(&mut self.rest[beyond], true)
    }
}
