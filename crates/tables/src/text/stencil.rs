//! A guess that a JSON line is spelt as an earlier one was, with only its digits and letters changed.
//!
//! Ids, codes, times and coordinates have few widths, so the lines of one [`Shape`] often come in few ways. Each way is a
//! *stencil*: a range for every byte of the line, and the place of every value. A line's length and some of its commas
//! say which stencil to try. If it matches, the whole line is valid, and nothing in it has to be measured.
//!
//! A stencil never finds fault with a line. Where few lines match, as with free text, none is tried for a while.

use arrow::datatypes::TimeUnit;
use bytemuck::cast;
use wide::{i16x8, u8x16};

use super::column::{Column, Kind, in_unit};
use super::columnwise::{LINES, Values, members, span};
use super::quick::{self, Dates};
use super::shape::{Shape, Then};

/// A stencil's number is a byte, and zero stands for none.
const NUMBERS: usize = 256;
const SLOTS: usize = 4096;
const LONGEST_LINE_BYTES: usize = 4096;
const NEW_STENCILS_IN_A_GROUP: usize = 4;
/// These two bound what is wasted on lines that come in too many ways.
const GROUPS_IN_A_TRIAL: u32 = 16;
const GROUPS_IN_A_PAUSE: u32 = 2048;

#[derive(Default)]
pub(super) struct Stencils {
    known: Option<Box<Known>>,
    groups_to_pause: u32,
}

pub(super) struct Known {
    stencils: Vec<Stencil>,
    /// The number of the stencil for each hash of a line.
    slots: [u8; SLOTS],
    hashed_bytes: usize,
    /// For each column that needs more than a match, its index and where its values are.
    columns: Vec<(usize, Places)>,
    /// The stencil that each line of the group matched.
    numbers: [u8; LINES],
    dates: Dates,
    groups: u32,
    /// The lines of this trial that matched, less those that had to be measured.
    credit: i64,
}

#[derive(Default)]
struct Stencil {
    /// For each 32 bytes, the least that each may be, and by how much it may be more.
    ranges: Vec<[[u8x16; 2]; 2]>,
    length: usize,
    null_columns: Vec<usize>,
}

struct Places {
    by_stencil: Box<[Place; NUMBERS]>,
    /// The most [`Place::digits`] that are in use.
    parts: usize,
    /// Whether some integers are negative, or have so many digits that they may not fit the column.
    needs_care: bool,
}

#[derive(Clone, Copy, Default)]
struct Place {
    start: u32,
    /// The bytes inside a string, or the digits after a point.
    length: u32,
    /// Those of a number, the last first. A float has its fraction, and then its whole part.
    digits: [Digits; 3],
    sign: i64,
}

/// Up to eight digits.
#[derive(Clone, Copy, Default)]
struct Digits {
    start: u32,
    /// The power of two that shifts all later bytes out of a word.
    shift: u64,
}

impl Stencils {
    /// Those to try on the next group, whose lines have at least so many bytes.
    pub fn for_group(&mut self, least_bytes: usize) -> Option<Box<Known>> {
        self.groups_to_pause = self.groups_to_pause.saturating_sub(1);
        let is_due = self.groups_to_pause == 0 && least_bytes <= LONGEST_LINE_BYTES;
        self.known.take().or_else(|| is_due.then(|| Known::new(least_bytes)))
    }

    /// Takes them back, unless they serve too few lines. If they once served more, others are learned at once.
    pub fn review(&mut self, mut known: Box<Known>, matched: u64, measured: u64) {
        known.credit += i64::from(matched.count_ones()) - i64::from(measured.count_ones());
        known.groups = known.groups.wrapping_add(1);
        if !known.groups.is_multiple_of(GROUPS_IN_A_TRIAL) || std::mem::take(&mut known.credit) > 0 {
            self.known = Some(known);
        } else if known.groups == GROUPS_IN_A_TRIAL {
            self.groups_to_pause = GROUPS_IN_A_PAUSE;
        }
    }
}

impl Known {
    fn new(least_bytes: usize) -> Box<Known> {
        Box::new(Known {
            stencils: vec![Stencil::default()],
            slots: [0; _],
            hashed_bytes: (least_bytes + 32) / 64 * 64,
            columns: Vec::new(),
            numbers: [0; _],
            dates: Dates::default(),
            groups: 0,
            credit: 0,
        })
    }

    /// Half of the commas are enough, since a wider value moves all that follow it.
    #[inline(always)]
    fn slot(&self, text: &[u8], length: usize) -> usize {
        let mix = |hash: u64, bits: u32| (hash.rotate_left(32) ^ u64::from(bits)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let chunks = text.get(..self.hashed_bytes).unwrap_or_default().as_chunks::<64>().0;
        let hash = chunks.iter().fold(0, |hash, chunk| mix(hash, quick::early_positions(chunk, b',')));
        (mix(hash, length as u32) >> (u64::BITS - SLOTS.ilog2())) as usize
    }

    /// Tries a line of the group, which is the first `length` bytes of `text`.
    #[inline(always)]
    pub fn try_line(&mut self, line: usize, text: &[u8], length: usize, values: &mut [Values]) {
        let number = self.slots[self.slot(text, length)];
        let (stencil, chunks) = (&self.stencils[usize::from(number)], text.as_chunks::<32>().0);
        self.numbers[line] = 0;
        let Some(chunks) = chunks.get(..stencil.ranges.len()).filter(|_| stencil.length == length) else { return };
        let excess = chunks.iter().zip(&stencil.ranges).fold(u8x16::ZERO, |all, (&chunk, [least, more])| {
            let bytes: [u8x16; 2] = cast(chunk);
            all | (bytes[0] - least[0]).saturating_sub(more[0]) | (bytes[1] - least[1]).saturating_sub(more[1])
        });
        if excess == u8x16::ZERO {
            self.numbers[line] = number;
            stencil.null_columns.iter().for_each(|&column| values[column].nulls |= 1 << line);
        }
    }

    /// Gives words to the lines that start at `starts`. Returns those that matched, and whose digits all make values.
    #[inline(never)]
    pub fn convert(&mut self, text: &[u8], starts: &[u32], columns: &[Column], values: &mut [Values]) -> u64 {
        let unmatched = |numbers: u8x16| u64::from(numbers.cmp_eq(u8x16::ZERO).move_mask() as u16);
        let numbers: [u8x16; 4] = cast(self.numbers);
        let mut failed = numbers.into_iter().rev().fold(0, |all, numbers| all << 16 | unmatched(numbers));
        for (index, places) in &self.columns {
            let (lines, Values { words, nulls }) =
                (Lines { text, starts, numbers: &self.numbers, places }, &mut values[*index]);
            let invalid = match columns[*index].kind {
                Kind::Integer { least, most } => lines.integers(least, most, words),
                Kind::Float => lines.floats(words),
                // With a constant, the loop for the usual unit is shorter.
                Kind::Timestamp { unit: TimeUnit::Microsecond, .. } => {
                    lines.times(|| TimeUnit::Microsecond, &mut self.dates, words)
                }
                Kind::Timestamp { unit, .. } => lines.times(|| unit, &mut self.dates, words),
                Kind::Boolean => lines.fill(words, |_, _, place| Some(place.sign)),
                _ => lines.fill(words, |_, at, place| Some(span(at + place.start as usize, place.length as usize))),
            };
            failed |= invalid & !*nulls;
        }
        u64::MAX.unbounded_shr((LINES - starts.len()) as u32) & !failed
    }

    /// Adds stencils for a few `lines`, which have been measured and fit the shape.
    pub fn learn(&mut self, shape: &Shape, text: &[u8], starts: &[usize], lines: u64, columns: &[Column]) {
        for line in members(lines).take(NEW_STENCILS_IN_A_GROUP) {
            let (text, length) = (&text[starts[line]..], starts[line + 1] - starts[line]);
            let slot = self.slot(text, length);
            if self.slots[slot] == 0
                && self.stencils.len() < NUMBERS
                && length <= LONGEST_LINE_BYTES
                && let Some(stencil) = self.cut(shape, text, length, columns)
            {
                self.slots[slot] = self.stencils.len() as u8;
                self.stencils.push(stencil);
            }
        }
    }

    /// Makes the next stencil, and notes its places.
    fn cut(&mut self, shape: &Shape, text: &[u8], length: usize, columns: &[Column]) -> Option<Stencil> {
        let least = &mut text.get(..length.next_multiple_of(32))?.to_vec();
        let (mut more, mut null_columns, mut at) = (vec![0; least.len()], Vec::new(), 0);
        more[length..].fill(u8::MAX);
        for step in &shape.steps {
            let window = step.window_after(text, at)?;
            at += step.length();
            let column = match step.then {
                Then::Nothing => continue,
                Then::Unknown => None,
                Then::Column(index) => Some(index),
            };
            if window.starts_with(b"null") {
                null_columns.extend(column);
                at += "null".len();
                continue;
            }
            let bytes = quick::length(window, &text[at..]).or_else(|| Some(quick::boolean(window)?.1))?;
            let value = &text[at..at + bytes];
            let is_time = column.is_some_and(|index| matches!(columns[index].kind, Kind::Timestamp { .. }));
            for (at, (first, last)) in (at..).zip(ranges(value, is_time)) {
                (least[at], more[at]) = (first, last - first);
            }
            if let Some(index) = column {
                self.note_place(index, &columns[index], at as u32, value)?;
            }
            at += bytes;
        }
        let ranges = least.as_chunks::<32>().0.iter().zip(more.as_chunks::<32>().0);
        Some(Stencil { ranges: ranges.map(|(&least, &more)| cast([least, more])).collect(), length, null_columns })
    }

    /// Returns `None` if the value cannot be converted here.
    fn note_place(&mut self, index: usize, column: &Column, start: u32, value: &[u8]) -> Option<()> {
        let (minus, bytes) = (u32::from(value[0] == b'-'), value.len() as u32);
        let point = value.iter().position(|&byte| byte == b'.').unwrap_or(value.len());
        let fraction = value.iter().skip(point + 1).take_while(|byte| byte.is_ascii_digit()).count() as u32;
        let digits =
            |from: u32, to: u32| Digits { start: start + from, shift: 1_u64.unbounded_shl(64 - 8 * (to - from)) };
        let mut place = Place { start, length: fraction, sign: 1 - 2 * i64::from(minus), ..Place::default() };
        let (whole, mut parts, mut needs_care) = (point as u32 - minus, 0, false);
        match column.kind {
            Kind::Integer { least, most } => {
                let limit = if minus == 1 { least } else { most };
                let may_not_fit = 10_u64.pow(whole) - 1 > limit.unsigned_abs();
                if !column.is_wanted && !may_not_fit {
                    return Some(());
                }
                let before = |count: u32| minus + whole.saturating_sub(count);
                place.digits = [0, 8, 16].map(|later| digits(before(later + 8), before(later)));
                (parts, needs_care) = (whole.div_ceil(8) as usize, may_not_fit || minus == 1);
            }
            Kind::Timestamp { .. } => {}
            _ if !column.is_wanted => return Some(()),
            Kind::Text => place.length = bytes - 2,
            Kind::Boolean => place.sign = i64::from(value == b"true"),
            Kind::Float if whole <= 8 && fraction <= 8 && whole + fraction <= 15 => {
                place.digits = [digits(bytes - fraction, bytes), digits(minus, minus + whole), Digits::default()];
            }
            _ => return None,
        }
        let at = self.columns.binary_search_by_key(&index, |(index, _)| *index).unwrap_or_else(|at| {
            let places = Places { by_stencil: Box::new([Place::default(); _]), parts, needs_care };
            self.columns.insert(at, (index, places));
            at
        });
        let places = &mut self.columns[at].1;
        places.by_stencil[self.stencils.len()] = place;
        (places.parts, places.needs_care) = (places.parts.max(parts), places.needs_care || needs_care);
        Some(())
    }
}

/// The range of each byte of a value that has no exponent and no escape. Whatever is within them is a valid value of the same
/// kind and length. If it `is_time`, only the digits of a string may change.
fn ranges(value: &[u8], is_time: bool) -> impl Iterator<Item = (u8, u8)> {
    let (first_digit, is_string) = (usize::from(value[0] == b'-'), value[0] == b'"' && !is_time);
    value.iter().enumerate().map(move |(at, &byte)| match byte {
        // These two ranges leave out the quote and the backslash.
        b'#'..=b'[' if is_string => (b'#', b'['),
        b']'..=b'~' if is_string => (b']', b'~'),
        b'1'..=b'9' if at == first_digit && value.get(at + 1).is_some_and(u8::is_ascii_digit) => (b'1', b'9'),
        b'0'..=b'9' => (b'0', b'9'),
        _ => (byte, byte),
    })
}

/// One column of a group. Each conversion returns the lines whose digits make no value. Those that matched no stencil, or
/// have a null, get words that mean nothing.
#[derive(Clone, Copy)]
struct Lines<'a> {
    text: &'a [u8],
    starts: &'a [u32],
    numbers: &'a [u8; LINES],
    places: &'a Places,
}

impl Lines<'_> {
    /// `word` gets a line's word so far, its start and its place.
    #[inline(always)]
    fn fill(self, words: &mut [i64; LINES], mut word: impl FnMut(i64, usize, &Place) -> Option<i64>) -> u64 {
        let (places, mut invalid) = (&*self.places.by_stencil, 0);
        for line in 0..self.starts.len().min(LINES) {
            match word(words[line], self.starts[line] as usize, &places[usize::from(self.numbers[line])]) {
                Some(word) => words[line] = word,
                None => {
                    std::hint::cold_path();
                    invalid |= 1 << line;
                }
            }
        }
        invalid
    }

    /// The numbers that one part of each line's digits spell.
    #[inline(never)]
    fn digits<const PART: usize>(self, words: &mut [i64; LINES]) -> u64 {
        let invalid = self.fill(words, |_, at, place| {
            let Digits { start, shift } = place.digits[PART];
            Some(u64::from_le_bytes(*bytes_at(self.text, at + start as usize)?).wrapping_mul(shift) as i64)
        });
        // Neighbours merge into numbers of two, four and eight digits.
        for words in words.as_chunks_mut::<4>().0 {
            let fours = |ones: i16x8| {
                let twos: i16x8 = ((ones & i16x8::splat(0x0f0f)) * i16x8::splat(10 << 8 | 1)) >> 8;
                twos.dot(cast([[100_i16, 1]; 4]))
            };
            let [first, second]: [i16x8; 2] = cast(*words);
            let eights = i16x8::from_i32x8_saturate(cast([fours(first), fours(second)]));
            *words = eights.dot(cast([[10_000_i16, 1]; 4])).to_array().map(|number| i64::from(number as u32));
        }
        invalid
    }

    #[inline(never)]
    fn integers(self, least: i64, most: i64, words: &mut [i64; LINES]) -> u64 {
        let mut invalid = self.digits::<0>(words);
        let mut add = |part: fn(Self, &mut [i64; LINES]) -> u64, weight: i64| {
            let mut numbers = [0; LINES];
            invalid |= part(self, &mut numbers);
            for (word, number) in words.iter_mut().zip(&numbers) {
                *word = word.wrapping_add(i64::from(*number as u32).wrapping_mul(weight));
            }
        };
        if self.places.parts > 1 {
            add(Self::digits::<1>, 10_i64.pow(8));
        }
        if self.places.parts > 2 {
            add(Self::digits::<2>, 10_i64.pow(16));
        }
        if self.places.needs_care {
            invalid |= self.fill(words, |size, _, place| {
                Some(size.wrapping_mul(place.sign)).filter(|value| size >= 0 && (least..=most).contains(value))
            });
        }
        invalid
    }

    #[inline(never)]
    fn floats(self, words: &mut [i64; LINES]) -> u64 {
        let mut wholes = [0; LINES];
        let invalid = self.digits::<0>(words) | self.digits::<1>(&mut wholes);
        for ((word, whole), &number) in words.iter_mut().zip(&wholes).zip(self.numbers) {
            let place = &self.places.by_stencil[usize::from(number)];
            let scale = quick::POWERS_OF_TEN[place.length as usize % 16] as i64;
            // Both numbers are exact as floats, so their quotient is rounded once, and correctly.
            *word = ((whole * scale + *word) as f64 / (scale * place.sign) as f64).to_bits() as i64;
        }
        invalid
    }

    #[inline(never)]
    fn times(self, unit: impl Fn() -> TimeUnit, dates: &mut Dates, words: &mut [i64; LINES]) -> u64 {
        self.fill(
            words,
            #[inline(always)]
            |_, at, place| {
                let text = bytes_at(self.text, at + place.start as usize)?;
                let (seconds, nanoseconds) = quick::known_timestamp(text, dates.days(text)?, place.length as usize)?;
                in_unit(seconds, nanoseconds, unit())
            },
        )
    }
}

#[inline(always)]
fn bytes_at<const BYTES: usize>(text: &[u8], at: usize) -> Option<&[u8; BYTES]> {
    text.get(at..at + BYTES)?.first_chunk()
}
