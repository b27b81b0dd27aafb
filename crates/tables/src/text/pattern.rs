//! A guess that a field is spelt as it was in an earlier line, with only its digits or letters changed.
//!
//! Ids, codes and coordinates mostly keep their width. For those, a few vector instructions check the key and the value
//! together, and nothing has to be measured.
//!
//! Neighbouring fields whose patterns seldom fail make a *chain*, which is checked in one go. Only the lines that fail it are
//! tried field by field.

use wide::u8x16;

use super::columnwise::{LINES, members};
use super::vectors;

const VECTOR_BYTES: usize = 16;
const MAX_VECTORS: usize = 8;
const MAX_BYTES: usize = MAX_VECTORS * VECTOR_BYTES;
/// A line that fails a chain is checked twice, so a chain ends before its fields fail in more of a group's lines than this.
const MAX_CHAIN_MISSES: u32 = LINES as u32 / 4;

/// What is expected of one step of a shape.
#[derive(Clone, Default)]
pub(super) struct Expected {
    pub pattern: Option<Pattern>,
    /// How many lines of the latest group fitted the step, but not its pattern.
    pub misses: u32,
    /// Vectors could read few of its values, so they are not tried until patterns are next learned.
    pub defies_vectors: bool,
    /// The chain that starts here, and the number of its steps.
    pub chain: Option<(Box<Ranges>, usize)>,
}

#[derive(Clone)]
pub(super) struct Pattern {
    pub ranges: Box<Ranges>,
    pub value_bytes: usize,
    pub is_negative: bool,
    /// How many digits follow a point in the value.
    pub places: usize,
}

/// For each byte, the range that it must be in.
#[derive(Clone)]
pub(super) struct Ranges {
    least: [u8; MAX_BYTES],
    span: [u8; MAX_BYTES],
    length: usize,
}

impl Pattern {
    /// `text` starts with a key and its value, which is empty, or valid and without an exponent. One that is nested or has escapes gets no pattern.
    /// Whatever matches is a valid value of the same kind and length. If it `is_time`, only the digits of a string may change.
    pub fn of(text: &[u8], key_bytes: usize, value_bytes: usize, is_time: bool) -> Option<Pattern> {
        // The byte after a value is included, or a longer number would match.
        let end = key_bytes + value_bytes;
        let text = text.get(..end + usize::from(value_bytes > 0)).filter(|text| text.len() <= MAX_BYTES)?;
        let value = &text[key_bytes..end];
        if matches!(value, [b'{' | b'[', ..]) || value.contains(&b'\\') {
            return None;
        }
        let (is_negative, is_string) =
            (text[key_bytes..].starts_with(b"-"), text[key_bytes..].starts_with(b"\"") && !is_time);
        let first_digit = key_bytes + usize::from(is_negative);
        let after_point = text[key_bytes..].iter().skip_while(|&&byte| byte != b'.').skip(1);
        let places = after_point.take_while(|byte| byte.is_ascii_digit()).count();
        let mut ranges = Ranges::new(text.len());
        for (at, &byte) in text.iter().enumerate() {
            let (least, most) = match byte {
                _ if at < key_bytes || at == end => (byte, byte),
                // These two ranges leave out the quote and the backslash.
                b'#'..=b'[' if is_string => (b'#', b'['),
                b']'..=b'~' if is_string => (b']', b'~'),
                b'1'..=b'9' if at == first_digit && text[at + 1].is_ascii_digit() => (b'1', b'9'),
                b'0'..=b'9' => (b'0', b'9'),
                _ => (byte, byte),
            };
            (ranges.least[at], ranges.span[at]) = (least, most - least);
        }
        Some(Pattern { ranges, value_bytes, is_negative, places })
    }
}

/// Makes the chains anew. That must be done once a pattern has been dropped, before the next group is read.
pub(super) fn link(mut steps: &mut [Expected]) {
    steps.iter_mut().for_each(|step| step.chain = None);
    while !steps.is_empty() {
        let (mut chain, mut count, mut misses, mut at) = (None, 0, 0, 0);
        while let Some(Expected { pattern: Some(Pattern { ranges, value_bytes, .. }), misses: more, .. }) =
            steps.get(count)
            && misses + more <= MAX_CHAIN_MISSES
            && at + ranges.length <= MAX_BYTES
        {
            let (chain, end) = (chain.get_or_insert_with(|| Ranges::new(0)), at + ranges.length);
            // The byte after a value must be the next key's first. It may not be in a line that later turned out a misfit.
            if at < chain.length && chain.least[at] != ranges.least[0] {
                break;
            }
            chain.least[at..end].copy_from_slice(&ranges.least[..ranges.length]);
            chain.span[at..end].copy_from_slice(&ranges.span[..ranges.length]);
            (chain.length, count, misses, at) = (end, count + 1, misses + more, end - usize::from(*value_bytes > 0));
        }
        steps[0].chain = chain.filter(|_| count > 1).map(|chain| (chain, count));
        steps = &mut steps[count.max(1)..];
    }
}

impl Ranges {
    fn new(length: usize) -> Box<Ranges> {
        Box::new(Ranges { least: [0; _], span: [u8::MAX; _], length })
    }

    /// Those of `lines` whose text matches at their entries in `starts`.
    #[inline]
    pub fn matching(&self, text: &[u8], starts: &[u32; LINES], lines: u64) -> u64 {
        if vectors::are_worth_it(lines)
            && let Some(all) = vectors::matching(text, starts, &self.least, &self.span, self.length)
        {
            return lines & all;
        }
        match self.length.div_ceil(VECTOR_BYTES) {
            _ if lines == 0 => 0,
            1 => self.matching_in::<1>(text, starts, lines),
            2 => self.matching_in::<2>(text, starts, lines),
            3 => self.matching_in::<3>(text, starts, lines),
            4 => self.matching_in::<4>(text, starts, lines),
            5 | 6 => self.matching_in::<6>(text, starts, lines),
            _ => self.matching_in::<MAX_VECTORS>(text, starts, lines),
        }
    }

    #[inline(never)]
    fn matching_in<const VECTORS: usize>(&self, text: &[u8], starts: &[u32; LINES], lines: u64) -> u64 {
        // A loop over all the lines takes fewer steps for each.
        if lines.count_ones() as usize > LINES * 3 / 4 {
            let push = |all: u64, &start: &u32| all * 2 + u64::from(self.matches::<VECTORS>(text, start as usize));
            return lines & starts.iter().rev().fold(0, push);
        }
        members(lines)
            .fold(0, |all, line| all | u64::from(self.matches::<VECTORS>(text, starts[line] as usize)) << line)
    }

    #[inline(always)]
    fn matches<const VECTORS: usize>(&self, text: &[u8], at: usize) -> bool {
        let Some(text) = text.get(at..at + VECTORS * VECTOR_BYTES) else { return false };
        let mut excess = u8x16::ZERO;
        for part in 0..VECTORS {
            let vector = |bytes: &[u8]| u8x16::new(bytes.as_chunks().0[part]);
            excess |= (vector(text) - vector(&self.least)).saturating_sub(vector(&self.span));
        }
        excess == u8x16::ZERO
    }
}
