//! Values that [`quick`] does not take, but that are common enough to spare the full parser: strings with escapes, and whatever an
//! unknown key has, however nested.
//!
//! As there, `None` means only that it is not sure. It leaves exponents, surrogates, tabs and deep nesting to the full parser.

use super::quick;

const MAX_DEPTH: usize = 8;

/// The length of any value.
#[inline(never)]
pub(super) fn length(text: &[u8]) -> Option<usize> {
    Some(text.len() - after_value(text, MAX_DEPTH)?.len())
}

/// The length of a string, with its quotes. `put` gets its contents part by part, even if there is no result.
#[inline(always)]
pub(super) fn string(text: &[u8], mut put: impl FnMut(&[u8])) -> Option<usize> {
    let mut rest = text.strip_prefix(b"\"")?;
    loop {
        put(rest.split_off(..quick::plain_bytes(rest)?)?);
        let letter = match rest.split_off(..2)? {
            [b'"', _] => return Some(text.len() - rest.len() - 1),
            [b'\\', b'u'] => {
                let digit = |code: u32, &digit: &u8| Some(code << 4 | char::from(digit).to_digit(16)?);
                char::from_u32(rest.split_off(..4)?.iter().try_fold(0, digit)?)?
            }
            &[b'\\', same @ (b'"' | b'\\' | b'/')] => same.into(),
            [b'\\', b'n'] => '\n',
            [b'\\', b'r'] => '\r',
            [b'\\', b't'] => '\t',
            _ => return None,
        };
        put(letter.encode_utf8(&mut [0; 4]).as_bytes());
    }
}

#[inline(always)]
fn after_value(text: &[u8], depth: usize) -> Option<&[u8]> {
    match text.first()? {
        b'"' => after_string(text),
        b'{' => after_items::<b'}'>(&text[1..], depth.checked_sub(1)?),
        b'[' => after_items::<b']'>(&text[1..], depth.checked_sub(1)?),
        b't' => text.strip_prefix(b"true"),
        b'f' => text.strip_prefix(b"false"),
        b'n' => text.strip_prefix(b"null"),
        _ => text.get(quick::number_length(text.first_chunk()?)?..),
    }
}

/// `text` follows an opening brace or bracket.
fn after_items<const END: u8>(text: &[u8], depth: usize) -> Option<&[u8]> {
    let mut rest = after_spaces(text);
    if *rest.first()? == END {
        return Some(&rest[1..]);
    }
    loop {
        if END == b'}' {
            rest = after_spaces(after_spaces(after_string(rest)?).strip_prefix(b":")?);
        }
        match after_spaces(after_value(rest, depth)?).split_first()? {
            (b',', more) => rest = after_spaces(more),
            (&last, more) => return (last == END).then_some(more),
        }
    }
}

#[inline(always)]
fn after_string(text: &[u8]) -> Option<&[u8]> {
    text.get(string(text, |_| {})?..)
}

#[inline(always)]
fn after_spaces(mut text: &[u8]) -> &[u8] {
    while let [b' ', rest @ ..] = text {
        text = rest;
    }
    text
}
