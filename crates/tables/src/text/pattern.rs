//! A guess that a field is spelt as it was in an earlier line, with only its digits or letters changed.
//!
//! Ids, codes and coordinates mostly keep their width. For those, a few vector instructions check the key and the value
//! together, and nothing has to be measured.

use wide::u8x16;

pub(super) const PATTERN_BYTES: usize = 48;

/// For each byte, the range that it must be in.
#[derive(Clone, Copy)]
pub(super) struct Pattern {
    least: [u8; PATTERN_BYTES],
    span: [u8; PATTERN_BYTES],
    pub value_bytes: usize,
    pub is_negative: bool,
}

impl Pattern {
    /// `text` starts with a key and its value, which is a number without an exponent or a string without escapes. Whatever
    /// matches is a valid value of the same kind and length.
    pub fn of(text: &[u8], key_bytes: usize, value_bytes: usize) -> Option<Pattern> {
        // The byte after the value is included, or a longer number would match.
        let text =
            text.get(..=key_bytes + value_bytes).filter(|text| text.len() <= PATTERN_BYTES && text.is_ascii())?;
        let (is_negative, is_string) = (text[key_bytes] == b'-', text[key_bytes] == b'"');
        let first_digit = key_bytes + usize::from(is_negative);
        let mut pattern = Pattern { least: [0; _], span: [u8::MAX; _], value_bytes, is_negative };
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

    #[inline(always)]
    pub fn matches(&self, text: &[u8; PATTERN_BYTES]) -> bool {
        let excess = |part: usize| {
            let [text, least, span] =
                [text, &self.least, &self.span].map(|bytes| u8x16::new(bytes.as_chunks().0[part]));
            (text - least).saturating_sub(span)
        };
        excess(0) | excess(1) | excess(2) == u8x16::ZERO
    }
}
