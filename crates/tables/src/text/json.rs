//! JSON lines: one object a line, its fields in any order.
//!
//! The [full parser](super::value) defines what a line means. Most lines never reach it, because they fit a [`Shape`].

use jiter::JiterError;
use memchr::memchr;

use super::column::{Column, MOST_VALUES};
use super::columnwise::LineGroup;
use super::shape::Shape;
use super::value::{Gap, Problem, read_line};
use super::{Record, take_back};

/// These two bound what a file whose lines have no common shape pays for the search.
const MOST_SHAPES: usize = 4;
const MISFITS_PER_LESSON: u64 = 64;
/// After a group of lines that was not worth reading together, this many are parsed singly.
const LINES_AFTER_POOR_GROUP: usize = 2048;

#[derive(Default)]
pub(super) struct Json {
    /// With the number of lines that each has fitted, the most successful first.
    shapes: Vec<(Shape, u64)>,
    misfits: u64,
    gaps: Vec<Gap>,
    group: Box<LineGroup>,
    /// How many lines to parse singly before a group is tried again.
    single_lines: usize,
}

impl Json {
    /// Parses one or more lines from the start of `text`, as the rows from number `row` on.
    #[inline]
    pub fn parse(&mut self, text: &[u8], columns: &mut [Column], row: usize) -> Record {
        self.single_lines = self.single_lines.saturating_sub(1);
        if self.single_lines == 0 && !self.shapes.is_empty() {
            let (rows, length) = self.parse_group(text, columns, row);
            if rows > 0 {
                return Record::Rows(rows, length);
            }
        }
        self.parse_line(text, columns, row)
    }

    /// Returns the rows and the bytes. It stops before a line that is not a row.
    #[inline(never)]
    fn parse_group(&mut self, text: &[u8], columns: &mut [Column], row: usize) -> (usize, usize) {
        self.group.read(&self.shapes[0].0, text, columns);
        let (count, misfits) = (self.group.count, self.group.misfits);
        let fitting = count - misfits.count_ones() as usize;
        self.shapes[0].1 += fitting as u64;
        let (mut line, mut rows, mut at) = (0, 0, 0);
        'lines: while line < count {
            let misfit = count.min(line + (misfits >> line).trailing_zeros() as usize);
            self.group.append(line..misfit, text, columns);
            (rows, at) = (rows + misfit - line, self.group.starts[misfit]);
            line = count.min(misfit + 1);
            while at < self.group.starts[line] {
                let Record::Row(length) = self.parse_line(&text[at..], columns, row + rows) else {
                    take_back(columns, row + rows);
                    break 'lines;
                };
                (rows, at) = (rows + 1, at + length);
            }
        }
        if rows.min(fitting) * 2 + 4 < count {
            self.single_lines = LINES_AFTER_POOR_GROUP;
        }
        (rows, at)
    }

    #[inline]
    fn parse_line(&mut self, text: &[u8], columns: &mut [Column], row: usize) -> Record {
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
