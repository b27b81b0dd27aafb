//! JSON lines: one object a line, its fields in any order.
//!
//! The [full parser](super::value) defines what a line means. Most lines never reach it, because they fit a [`Shape`].

use jiter::JiterError;
use memchr::memchr;

use super::column::{Column, MOST_VALUES};
use super::shape::Shape;
use super::value::{Gap, Problem, read_line};
use super::{Record, take_back};

/// These two bound what a file whose lines have no common shape pays for the search.
const MOST_SHAPES: usize = 4;
const MISFITS_PER_LESSON: u64 = 64;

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
            Err(Problem::TooLarge) => Record::Fatal(format!("its lists hold more than {MOST_VALUES} values")),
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
