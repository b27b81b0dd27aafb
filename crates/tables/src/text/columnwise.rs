//! The fastest way through JSON lines that share a [`Shape`]: take many lines, and read one field of all of them at a time.
//!
//! Within a line, each value must be measured before the next can be found, and each has another type. Across lines
//! the same work is repeated, and none of it waits for the rest, so the loop is short and the processor overlaps its turns.
//!
//! A field is first tried against a [`Pattern`], and measured only in the lines that do not match.
//!
//! Where the processor has them, wide [`vectors`] take the place of the hottest loops.
//!
//! Only the usual spellings are read here. Any other line is marked as a misfit, and left to the caller.

use std::hint::cold_path;
use std::ops::Range;

use arrow::datatypes::TimeUnit;

use super::column::{Column, Kind, SpanRoom, in_unit};
use super::pattern::{Expected, Pattern, link};
use super::quick::{self, Dates, Window};
use super::shape::{Shape, Step, Then};
use super::skip;
use super::vectors::{self, Cursors, Words};

/// A group has this many lines, so that a set of them fits in one word.
pub(super) const LINES: usize = u64::BITS as usize;
const NEAREST_CACHE_BYTES: usize = 32 << 10;
/// Patterns are learned only this often, which bounds what is wasted on fields that have no usual width.
const GROUPS_BETWEEN_NEW_PATTERNS: u64 = 16;

/// Some neighbouring lines, and the values of those that fit.
pub(super) struct LineGroup {
    pub count: usize,
    /// Where each line starts, and the last ends.
    pub starts: [u32; LINES + 1],
    /// It has a bit set for each line that does not fit the shape.
    pub misfits: u64,
    /// How far each line has been read.
    cursors: [u32; LINES],
    groups_read: u64,
    dates: Dates,
    room: SpanRoom,
    /// The values of each column, followed by those of unknown keys.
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
        Self {
            count: 0,
            starts: [0; _],
            misfits: 0,
            cursors: [0; _],
            groups_read: 0,
            dates: Dates::default(),
            room: [0; _],
            values: Vec::new(),
        }
    }
}

impl LineGroup {
    /// Reads the first lines of `text` that end within `most_bytes`, and leaves the columns as they are.
    pub fn read(&mut self, shape: &mut Shape, text: &[u8], most_bytes: usize, columns: &[Column]) {
        self.find_lines(&text[..text.len().min(most_bytes)], shape.shortest_line);
        vectors::with_best_instructions(
            #[inline(always)]
            || self.read_fields(shape, text, columns),
        );
    }

    #[inline(always)]
    fn read_fields(&mut self, shape: &mut Shape, text: &[u8], columns: &[Column]) {
        self.misfits = 0;
        self.values.resize(columns.len() + 1, Values { words: [0; _], nulls: 0 });
        shape.missing.iter().for_each(|&column| self.values[column].nulls = u64::MAX);
        let all = u64::MAX.unbounded_shr((LINES - self.count) as u32);
        let (mut chained, mut chain_end) = (0, 0);
        // New patterns are linked after they have been tried on one group.
        let mut needs_links = self.groups_read % GROUPS_BETWEEN_NEW_PATTERNS == 1;
        for (at, (step, expected)) in shape.steps.iter().zip(&mut shape.expected).enumerate() {
            if let Some((chain, steps)) = &expected.chain {
                (chained, chain_end) = (chain.matching(text, &self.cursors, all & !self.misfits), at + steps);
            } else if at == chain_end {
                chained = 0;
            }
            needs_links |= self.read_field(text, step, expected, all & !self.misfits, chained, columns);
        }
        if needs_links {
            link(&mut shape.expected);
        }
        self.groups_read += 1;
        let ends = || self.cursors.iter().zip(&self.starts[1..=self.count]).map(|(&cursor, &end)| cursor ^ end);
        if ends().fold(0, |all, gap| all | gap) != 0 {
            self.misfits |= ends().rev().fold(0, |all, gap| all * 2 + u64::from(gap != 0));
        }
    }

    /// Takes one step in `lines`, of which the `chained` are known to match its pattern. Returns whether that was dropped,
    /// because few lines matched it. Another may have been learned.
    #[inline(always)]
    fn read_field(
        &mut self,
        text: &[u8],
        step: &Step,
        expected: &mut Expected,
        lines: u64,
        chained: u64,
        columns: &[Column],
    ) -> bool {
        let (index, column) = match step.then {
            Then::Column(index) => (index, Some(&columns[index])),
            _ => (columns.len(), None),
        };
        let (starts, mut matched) = (self.cursors, chained);
        let learns = self.groups_read.is_multiple_of(GROUPS_BETWEEN_NEW_PATTERNS);
        let suits_vectors = vectors::are_worth_it(lines);
        if let Some(pattern) = &expected.pattern {
            matched |= pattern.ranges.matching(text, &starts, lines & !chained);
            let length = (step.length() + pattern.value_bytes) as u32;
            self.cursors.iter_mut().for_each(|cursor| *cursor = cursor.wrapping_add(length));
            if let Some(column) = column {
                let (words, dates) = (&mut self.values[index].words, &mut self.dates);
                let by_vectors = || convert_by_vectors(text, &starts, step.length(), pattern, column, words);
                match suits_vectors.then(by_vectors).flatten() {
                    Some(unsure) => matched &= !unsure,
                    None => {
                        let words = &mut words[..self.count];
                        self.misfits |= matched & convert(text, &starts, step.length(), pattern, column, dates, words);
                    }
                }
            }
        } else if let Some(column) = column.filter(|_| suits_vectors && (learns || !expected.defies_vectors))
            && let words = &mut self.values[index].words
            && let Some(read) = match column.kind {
                Kind::Integer { most, .. } => vectors::integers(text, &mut self.cursors, step.bytes(), most, words),
                Kind::Text => vectors::strings(text, &mut self.cursors, step.bytes(), words),
                _ => None,
            }
        {
            matched = lines & read;
            expected.defies_vectors = matched.count_ones() < lines.count_ones() / 2;
        }
        let by_vectors = if expected.pattern.is_some() { 0 } else { matched };
        let lines = lines & !matched;
        (self.values[index].nulls, expected.misses) = (0, 0);
        if lines == 0 && !learns {
            return false;
        }
        let is_nullable = column.is_none_or(|column| column.field.is_nullable());
        self.read_values(Field { text, step, starts: &starts, lines, index, is_nullable }, column);
        expected.misses = (lines & !self.misfits).count_ones();

        let examples = (lines | by_vectors) & !self.misfits & !self.values[index].nulls;
        // Vectors read a value of any width for what a few misses of a pattern cost.
        let has_rival = column.is_some_and(|column| matches!(column.kind, Kind::Integer { .. } | Kind::Text))
            && !expected.defies_vectors
            && suits_vectors;
        let tolerated = matched.count_ones() / if has_rival { 6 } else { 1 };
        let is_dropped = expected.pattern.take_if(|_| examples.count_ones() > tolerated).is_some();
        let has_patterns = |column: &Column| match column.kind {
            Kind::Integer { .. } | Kind::Text | Kind::Timestamp { .. } => true,
            kind => kind == Kind::Float && !column.is_wanted && !column.is_inferred,
        };
        if learns
            && expected.pattern.is_none()
            && column.is_none_or(has_patterns)
            && let Some(line) = members(examples).next()
        {
            let value_bytes = (self.cursors[line] - starts[line]) as usize - step.length();
            let is_time = column.is_some_and(|column| matches!(column.kind, Kind::Timestamp { .. }));
            expected.pattern = Pattern::of(&text[starts[line] as usize..], step.length(), value_bytes, is_time)
                .filter(|pattern| column.is_none_or(|column| is_always_in_range(pattern, column.kind)));
        }
        is_dropped
    }

    /// A line that is shorter than `least_bytes` is taken together with the next, and the two are a misfit.
    #[inline(never)]
    fn find_lines(&mut self, text: &[u8], least_bytes: usize) {
        if least_bytes >= vectors::STRIDE
            && let Some(count) = vectors::find_lines(text, &mut self.starts)
        {
            self.cursors.copy_from_slice(&self.starts[..LINES]);
            self.count = count;
            return;
        }
        // Each line's end leads to the next, so their cache misses would come one after another. Here they overlap.
        let likely = &text[..text.len().min(LINES * least_bytes).min(NEAREST_CACHE_BYTES)];
        std::hint::black_box(likely.as_chunks::<64>().0.iter().fold(0, |all, cache_line| all ^ cache_line[0]));
        let (mut count, mut start) = (0, 0);
        while count < LINES
            && let Some(more) = text.get(start + least_bytes - 1..).and_then(quick::line_end)
        {
            self.cursors[count] = start as u32;
            (count, start) = (count + 1, start + least_bytes + more);
            self.starts[count] = start as u32;
        }
        self.count = count;
    }

    /// Each arm compiles to a loop of its own.
    #[inline(never)]
    fn read_values(&mut self, field: Field, column: Option<&Column>) {
        let text = field.text;
        let Some(column) = column else {
            return match field.step.then {
                Then::Nothing => self.read_each(field, |_, _, _| Some((0, 0))),
                _ => self.read_each(field, |window, at, _| {
                    Some((0, quick::length(window, &text[at..]).or_else(|| skip::length(&text[at..]))?))
                }),
            };
        };
        match column.kind {
            Kind::Integer { least, most } => self.read_each(field, |window, _, _| {
                quick::integer(window).filter(|(value, _)| (least..=most).contains(value))
            }),
            Kind::Float if column.is_wanted => self.read_each(field, |window, _, _| {
                quick::float(window).map(|(value, length)| (value.to_bits() as i64, length))
            }),
            Kind::Float => self.read_each(field, |window, _, _| Some((0, quick::number_length(window)?))),
            Kind::Timestamp { unit, is_utc } => self.read_each(field, |window, _, dates| {
                let (seconds, nanoseconds, length) =
                    quick::timestamp(window, is_utc, column.is_guessed_local, |text| dates.days(text))?;
                Some((in_unit(seconds, nanoseconds, unit)?, length))
            }),
            Kind::Boolean => self.read_each(field, |window, _, _| quick::boolean(window)),
            Kind::Text if !column.is_wanted => self.read_each(field, |window, at, _| {
                let plain = quick::string(window, &text[at..]).map(|inside| inside + 2);
                Some((0, plain.or_else(|| skip::string(&text[at..], |_| {}))?))
            }),
            Kind::Text => self.read_each(field, |window, at, _| {
                quick::string(window, &text[at..]).map(|inside| (span(at, inside), inside + 2))
            }),
            _ => self.read_each(field, |_, _, _| None),
        }
    }

    /// `read` gets a value's first bytes and its offset, and gives its word and its length.
    #[inline(never)]
    fn read_each(&mut self, field: Field, read: impl Fn(&Window, usize, &mut Dates) -> Option<(i64, usize)>) {
        let Field { text, step, starts, lines, index, is_nullable } = field;
        let (step, values) = (*step, &mut self.values[index]);
        values.nulls = 0;
        vectors::with_best_instructions(
            #[inline(always)]
            || {
                for line in members(lines) {
                    let window = step.window_after(text, starts[line] as usize);
                    let at = starts[line] as usize + step.length();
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
            },
        );
    }

    /// Adds lines that fit to the wanted columns.
    #[inline(never)]
    pub fn append(&mut self, lines: Range<usize>, text: &[u8], columns: &mut [Column]) {
        for (column, values) in columns.iter_mut().zip(&self.values).filter(|(column, _)| column.is_wanted) {
            let mut line = lines.start;
            while line < lines.end {
                let end = lines.end.min(line + (values.nulls >> line).trailing_zeros() as usize);
                match column.kind {
                    Kind::Text => column.push_spans(text, &values.words[line..end], &mut self.room),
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
    starts: &'a [u32; LINES],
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

#[inline(always)]
fn bytes_at<const BYTES: usize>(text: &[u8], at: u32) -> Option<&[u8; BYTES]> {
    text.get(at as usize..at as usize + BYTES)?.first_chunk()
}

/// As [`convert`], for the values that vectors take. The lines that it returns may yet be valid.
fn convert_by_vectors(
    text: &[u8],
    starts: &Cursors,
    key_bytes: usize,
    pattern: &Pattern,
    column: &Column,
    words: &mut Words,
) -> Option<u64> {
    let sign = usize::from(pattern.is_negative);
    let values = text.get(key_bytes + sign..)?;
    match column.kind {
        Kind::Timestamp { unit, .. } => {
            let scale = in_unit(1, 0, unit)?.ilog10();
            vectors::known_times(values, starts, pattern.places, Some(scale).filter(|&scale| scale <= 6)?, words)
        }
        Kind::Integer { .. } if column.is_wanted => {
            let unsure = vectors::known_integers(values, starts, pattern.value_bytes - sign, words)?;
            words.iter_mut().filter(|_| pattern.is_negative).for_each(|word| *word = word.wrapping_neg());
            Some(unsure)
        }
        _ => None,
    }
}

/// Gives each line the word for its value, which starts `key_bytes` after the line's entry in `starts`, as if the line
/// matched the pattern. Returns the lines whose digits make no value, or are too near the text's end to be loaded. Words of
/// lines that did not match are replaced later.
#[inline(never)]
fn convert(
    text: &[u8],
    starts: &[u32],
    key_bytes: usize,
    pattern: &Pattern,
    column: &Column,
    dates: &mut Dates,
    words: &mut [i64],
) -> u64 {
    let sign = usize::from(pattern.is_negative);
    let (lines, values) = (words.iter_mut().zip(starts), text.get(key_bytes + sign..).unwrap_or_default());
    match column.kind {
        // With constants, the loops for the usual units and fractions are shorter.
        Kind::Timestamp { unit, .. } => {
            return match (pattern.places, unit) {
                (0, TimeUnit::Microsecond) => convert_times(lines, values, 0, TimeUnit::Microsecond, dates),
                (3, TimeUnit::Microsecond) => convert_times(lines, values, 3, TimeUnit::Microsecond, dates),
                (6, TimeUnit::Microsecond) => convert_times(lines, values, 6, TimeUnit::Microsecond, dates),
                (places, unit) => convert_times(lines, values, places, unit, dates),
            };
        }
        _ if !column.is_wanted => {}
        Kind::Text => {
            lines.for_each(|(word, &start)| *word = span(start as usize + key_bytes, pattern.value_bytes - 2))
        }
        _ => {
            macro_rules! for_count {
                ($($count:literal)*) => {
                    match pattern.value_bytes - sign {
                        $($count => convert_digits::<$count>(lines, values),)*
                        _ => unreachable!("no pattern of a longer integer is kept"),
                    }
                };
            }
            let invalid = for_count!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
            words.iter_mut().filter(|_| pattern.is_negative).for_each(|word| *word = word.wrapping_neg());
            return invalid;
        }
    }
    0
}

#[inline(always)]
fn convert_digits<'a, const COUNT: usize>(lines: impl Iterator<Item = (&'a mut i64, &'a u32)>, values: &[u8]) -> u64 {
    let mut invalid = 0;
    for (line, (word, &start)) in lines.enumerate() {
        if let Some(text) = bytes_at(values, start) {
            *word = quick::known_digits::<COUNT>(text) as i64;
        } else {
            cold_path();
            invalid |= 1 << line;
        }
    }
    invalid
}

#[inline(always)]
fn convert_times<'a>(
    lines: impl Iterator<Item = (&'a mut i64, &'a u32)>,
    values: &[u8],
    places: usize,
    unit: TimeUnit,
    dates: &mut Dates,
) -> u64 {
    let mut invalid = 0;
    for (line, (word, &start)) in lines.enumerate() {
        if let Some(text) = bytes_at(values, start)
            && let Some(days) = dates.days(text)
            && let Some((seconds, nanoseconds)) = quick::known_timestamp(text, days, places)
            && let Some(time) = in_unit(seconds, nanoseconds, unit)
        {
            *word = time;
        } else {
            cold_path();
            invalid |= 1 << line;
        }
    }
    invalid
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
