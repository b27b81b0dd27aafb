//! A guess that a field is spelt as it was in an earlier line, with only its digits or letters changed.
//!
//! Ids, codes and coordinates mostly keep their width. For those, a few vector instructions check the key and the value
//! together, and nothing has to be measured.

use wide::u8x16;

pub(super) const VECTOR_BYTES: usize = 16;
const PATTERN_BYTES: usize = 3 * VECTOR_BYTES;

/// For each byte, the range that it must be in.
#[derive(Clone, Copy)]
pub(super) struct Pattern {
    least: [u8; PATTERN_BYTES],
    span: [u8; PATTERN_BYTES],
    pub value_bytes: usize,
    pub is_negative: bool,
    /// How many digits follow a point in the value.
    pub places: usize,
}

impl Pattern {
    /// `text` starts with a key and its value, which is a number without an exponent or a string without escapes. Whatever
    /// matches is a valid value of the same kind and length. If it `is_time`, only the digits of a string may change.
    pub fn of(text: &[u8], key_bytes: usize, value_bytes: usize, is_time: bool) -> Option<Pattern> {
        // The byte after the value is included, or a longer number would match.
        let text =
            text.get(..=key_bytes + value_bytes).filter(|text| text.len() <= PATTERN_BYTES && text.is_ascii())?;
        let (is_negative, is_string) = (text[key_bytes] == b'-', text[key_bytes] == b'"' && !is_time);
        let first_digit = key_bytes + usize::from(is_negative);
        let after_point = text[key_bytes..].iter().skip_while(|&&byte| byte != b'.').skip(1);
        let places = after_point.take_while(|byte| byte.is_ascii_digit()).count();
        let mut pattern = Pattern { least: [0; _], span: [u8::MAX; _], value_bytes, is_negative, places };
        for (at, &byte) in text.iter().enumerate() {
            let (least, most) = match byte {
                _ if at < key_bytes || at == text.len() - 1 => (byte, byte),
                // These two ranges leave out the quote and the backslash.
                b'#'..=b'[' if is_string => (b'#', b'['),
                b']'..=b'~' if is_string => (b']', b'~'),
                b'1'..=b'9' if at == first_digit && text[at + 1].is_ascii_digit() => (b'1', b'9'),
                b'0'..=b'9' => (b'0', b'9'),
                _ => (byte, byte),
            };
            (pattern.least[at], pattern.span[at]) = (least, most - least);
        }
        Some(pattern)
    }

    /// The pattern must end within so many vectors.
    #[inline(always)]
    pub fn matches<const VECTORS: usize>(&self, text: &[u8; PATTERN_BYTES]) -> bool {
        let excess = |part: usize| {
            let [text, least, span] =
                [text, &self.least, &self.span].map(|bytes| u8x16::new(bytes.as_chunks().0[part]));
            (text - least).saturating_sub(span)
        };
        (0..VECTORS).fold(u8x16::ZERO, |all, part| all | excess(part)) == u8x16::ZERO
    }
}
