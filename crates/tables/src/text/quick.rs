//! The usual spellings of JSON values, read many bytes at a time.
//!
//! Each function takes the text that starts with a value, and returns the value and its length. `None` means only
//! that it is not sure: the spelling is rare or wrong, or the text ends too soon for a whole word to be loaded.

use memchr::memchr;
use wide::{CmpEq, CmpGt, CmpLt, i8x16};

/// Room for any number or timestamp that is read here, so that one bounds check serves a whole value.
pub(super) type Window = [u8; 40];

const ONES: u64 = u64::from_ne_bytes([1; 8]);
const HIGH_BITS: u64 = ONES * 0x80;
const POWERS_OF_TEN: [u64; 17] = {
    let (mut powers, mut exponent) = ([1; 17], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

#[inline(always)]
fn word_at(text: &[u8], at: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*text.get(at..)?.first_chunk()?))
}

/// The high bit of the first byte that is over 9, and perhaps of later ones.
#[inline(always)]
fn over_nine(bytes: u64) -> u64 {
    (bytes.wrapping_add(ONES * (0x80 - 10)) | bytes) & HIGH_BITS
}

/// The number that the leading digits of a word spell, and how many they are.
#[inline(always)]
fn leading_digits(word: u64) -> (u64, usize) {
    let digits = word ^ (ONES * b'0' as u64);
    let count = over_nine(digits).trailing_zeros() as usize / 8;
    (first_digits(digits, count), count)
}

/// The number that the first `count` bytes of a word spell, which must be digits.
#[inline(always)]
fn first_digits(word: u64, count: usize) -> u64 {
    // With zeros shifted in before them, neighbours merge into numbers of two, four and eight digits.
    let ones = (word & (ONES * 0x0f)).unbounded_shl(64 - 8 * count as u32);
    let twos = (ones.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (twos.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    fours.wrapping_mul(10_000 << 32 | 1) >> 32
}

/// A run of 1 to 19 digits.
#[inline(always)]
fn digits(window: &Window, at: usize) -> Option<(u64, usize)> {
    let (first, count) = leading_digits(word_at(window, at)?);
    if count < 8 {
        return (count > 0).then_some((first, count));
    }
    let (second, count) = leading_digits(word_at(window, at + 8)?);
    let value = first * POWERS_OF_TEN[count] + second;
    if count < 8 {
        return Some((value, 8 + count));
    }
    let (third, count) = leading_digits(word_at(window, at + 16)?);
    (count <= 3).then(|| (value * POWERS_OF_TEN[count] + third, 16 + count))
}

/// Whether there is a minus, the digits after it, and where they end.
#[inline(always)]
fn whole_part(window: &Window) -> Option<(bool, u64, usize)> {
    let sign = usize::from(window[0] == b'-');
    let (value, count) = digits(window, sign)?;
    let has_leading_zero = (window[sign] == b'0') & (count > 1);
    (!has_leading_zero).then_some((sign == 1, value, sign + count))
}

#[inline(always)]
pub(super) fn integer(window: &Window) -> Option<(i64, usize)> {
    let (is_negative, value, length) = whole_part(window)?;
    let value = i64::try_from(value).ok().filter(|_| !matches!(window.get(length), Some(b'.' | b'e' | b'E')))?;
    Some((if is_negative { -value } else { value }, length))
}

/// The number that the first 1 to 16 bytes spell, if they are digits.
#[inline(always)]
pub(super) fn known_digits<const COUNT: usize>(text: &[u8; 16]) -> u64 {
    let number = |at: usize, count: usize| match count {
        0..=3 => text[at..at + count].iter().fold(0, |number, &digit| number * 10 + u64::from(digit & 0x0f)),
        _ => first_digits(word_at(text, at).unwrap_or(0), count),
    };
    match COUNT.checked_sub(8) {
        None => number(0, COUNT),
        Some(leading) => number(0, leading) * POWERS_OF_TEN[8] + number(leading, 8),
    }
}

/// The bytes of a vector at which `test` holds, as bits.
#[inline(always)]
fn positions(text: &[u8; 16], test: impl Fn(i8x16) -> i8x16) -> u32 {
    test(i8x16::new(text.map(u8::cast_signed))).move_mask() as u32
}

/// Where the first newline is. Its caller expects one soon, and a call to `memchr` takes longer than that to begin.
#[inline(always)]
pub(super) fn line_end(text: &[u8]) -> Option<usize> {
    let newlines = |half: &[u8; 16]| positions(half, |bytes| bytes.cmp_eq(i8x16::splat(b'\n' as i8)));
    let found = if let [first, second, ..] = text.as_chunks().0 { newlines(first) | newlines(second) << 16 } else { 0 };
    if found != 0 { Some(found.trailing_zeros() as usize) } else { memchr(b'\n', text) }
}

/// The length of a number without an exponent. As in [`float`], a long whole part is left to the full parser.
#[inline(always)]
pub(super) fn number_length(window: &Window) -> Option<usize> {
    let sign = usize::from(window[0] == b'-');
    let is_digit = |bytes: i8x16| bytes.cmp_gt(i8x16::splat(b'/' as i8)) & bytes.cmp_lt(i8x16::splat(b':' as i8));
    let [first, second, ..] = window[sign..].as_chunks().0 else { return None };
    let others = !u64::from(positions(first, is_digit) | positions(second, is_digit) << 16);
    let (whole, next) = (others.trailing_zeros() as usize, (others & (others - 1)).trailing_zeros() as usize);
    if whole == 0 || sign + whole > 15 || (window[sign] == b'0') & (whole > 1) {
        return None;
    }
    let end = if window[sign + whole] == b'.' { next } else { whole };
    (end != whole + 1 && end < 32 && window[sign + end] | 0x20 != b'e').then_some(sign + end)
}

#[inline(always)]
pub(super) fn float(window: &Window) -> Option<(f64, usize)> {
    let (is_negative, whole, point) = whole_part(window)?;
    let (fraction, places) = if *window.get(point)? == b'.' { digits(window, point + 1)? } else { (0, 0) };
    let length = point + usize::from(places > 0) + places;
    // The full parser judges whether a long integer may be rounded.
    if *window.get(length)? | 0x20 == b'e' || point > 15 {
        return None;
    }
    let value = if point + places <= 15 {
        // Both numbers are exact as floats, so their quotient is rounded once, and correctly.
        let size = (whole * POWERS_OF_TEN[places] + fraction) as i64 as f64 / POWERS_OF_TEN[places] as i64 as f64;
        f64::from_bits(size.to_bits() | u64::from(is_negative) << 63)
    } else {
        std::str::from_utf8(&window[..length]).ok()?.parse().ok()?
    };
    Some((value, length))
}

#[inline(always)]
pub(super) fn boolean(window: &Window) -> Option<(i64, usize)> {
    if window.starts_with(b"true") { Some((1, 4)) } else { window.starts_with(b"false").then_some((0, 5)) }
}

/// The length of a string or a number whose value is not wanted.
#[inline(always)]
pub(super) fn length(window: &Window, text: &[u8]) -> Option<usize> {
    if window[0] == b'"' { Some(string(window, text)? + 2) } else { number_length(window) }
}

/// The bytes inside a string without escapes. `window` is the start of `text`.
#[inline(always)]
pub(super) fn string(window: &Window, text: &[u8]) -> Option<usize> {
    let is = |bytes: i8x16, byte: u8| bytes.cmp_eq(i8x16::splat(byte as i8));
    // With a sign, what is not ASCII is less than a space too.
    let stops = |chunk| positions(chunk, |bytes| is(bytes, b'"') | is(bytes, b'\\') | bytes.cmp_lt(i8x16::splat(32)));
    let stop = (stops(window[1..].first_chunk()?) as u16).trailing_zeros() as usize;
    if window[0] == b'"' && window[1 + stop] == b'"' { Some(stop) } else { long_string(text) }
}

#[inline(always)]
fn long_string(text: &[u8]) -> Option<usize> {
    let text = text.strip_prefix(b"\"")?;
    plain_bytes(text).filter(|&inside| text[inside] == b'"')
}

/// How many bytes come before a quote, a backslash or a control character, if they are valid UTF-8.
#[inline(always)]
pub(super) fn plain_bytes(text: &[u8]) -> Option<usize> {
    let mut not_ascii = 0;
    for (chunk, at) in text.as_chunks().0.iter().zip((0..).step_by(16)) {
        let is = |bytes: i8x16, byte: u8| bytes.cmp_eq(i8x16::splat(byte as i8));
        // Only a control character has none of the highest three bits.
        let stops = positions(chunk, |bytes| is(bytes, b'"') | is(bytes, b'\\') | is(bytes & i8x16::splat(!0x1f), 0));
        not_ascii |= positions(chunk, |bytes| bytes);
        if stops != 0 {
            let plain = text.get(..at + stops.trailing_zeros() as usize)?;
            return (not_ascii == 0 || std::str::from_utf8(plain).is_ok()).then_some(plain.len());
        }
    }
    None
}

/// `"2027-01-04T11:06:50.335Z"`, with or without the fraction, as seconds and nanoseconds since 1970. It may have a
/// space for the `T`, and may lack the `Z` if the column `is_utc`. It must if that `is_local`.
#[inline(always)]
pub(super) fn timestamp(
    window: &Window,
    is_utc: bool,
    is_local: bool,
    days: impl FnOnce(&[u8; 30]) -> Option<i32>,
) -> Option<(i64, i64, usize)> {
    // Where the pattern has a zero the text must have a digit, and elsewhere the same byte.
    let matches = |at: usize, pattern: &[u8; 8]| {
        let punctuation = u64::from_le_bytes(pattern.map(|byte| if byte == b'0' { 0 } else { 0xff }));
        let digits = word_at(window, at).unwrap_or(0) ^ u64::from_le_bytes(*pattern);
        over_nine(digits) | digits & punctuation == 0
    };
    let has_date = matches(0, b"\"0000-00") && matches(3, b"00-00-00");
    if !(has_date && matches!(window[11], b'T' | b' ') && matches(12, b"00:00:00")) {
        return None;
    }
    let places = if window[20] == b'.' { Some(digits(window, 21)?.1).filter(|&places| places <= 9)? } else { 0 };
    let text = window.first_chunk()?;
    let (seconds, nanoseconds) = known_timestamp(text, days(text)?, places)?;
    let end = 20 + usize::from(places > 0) + places;
    match window.get(end..)? {
        [b'Z', b'"', ..] if !is_local => Some((seconds, nanoseconds, end + 2)),
        [b'"', ..] if is_utc => Some((seconds, nanoseconds, end + 1)),
        _ => None,
    }
}

/// The same for text that has digits where a timestamp does, `places` of them in its fraction. `days` are those of its date.
#[inline(always)]
pub(super) fn known_timestamp(text: &[u8; 30], days: i32, places: usize) -> Option<(i64, i64)> {
    // A byte gets its high bit if the hour is over 23, or the minute or the second over 59.
    const EXCESS: u64 = u64::from_le_bytes([128 - 24, 0, 0, 128 - 60, 0, 0, 128 - 60, 0]);
    let clock = pairs_of_digits(text, 12) & u64::from_le_bytes([0xff, 0, 0, 0xff, 0, 0, 0xff, 0]);
    if (clock + EXCESS) & HIGH_BITS != 0 {
        return None;
    }
    let seconds = (clock.wrapping_mul(60 << 24 | 1) >> 24 & 0xffff) * 60 + (clock >> 48);
    let digit = |at: usize| u64::from(text[at] & 0x0f);
    let fraction = match places {
        3 => (digit(21) * 100 + digit(22) * 10 + digit(23)) * POWERS_OF_TEN[6],
        9 => first_digits(word_at(text, 21)?, 8) * 10 + digit(29),
        _ => first_digits(word_at(text, 21)?, places) * POWERS_OF_TEN.get(9 - places)?,
    };
    Some((i64::from(days) * 86_400 + seconds as i64, fraction as i64))
}

/// Each byte of the result is the number that the digit there makes with the next.
#[inline(always)]
fn pairs_of_digits(text: &[u8; 30], at: usize) -> u64 {
    let digits = word_at(text, at).unwrap_or(0) & (ONES * 0x0f);
    digits.wrapping_mul(10) + (digits >> 8)
}

#[inline(always)]
pub(super) fn days_of_timestamp(text: &[u8; 30]) -> Option<i32> {
    let pairs = |at: usize| pairs_of_digits(text, at).to_le_bytes().map(u32::from);
    let ([century, _, year, _, _, month, ..], [day, ..]) = (pairs(1), pairs(9));
    days_since_1970(century * 100 + year, month, day)
}

/// The date that was last met for each day of the month, as it is written, and its days since 1970. Most files have few dates.
#[derive(Default)]
pub(super) struct Dates([([u8; 10], Option<i32>); 32]);

impl Dates {
    /// That of the timestamp that `text` starts with.
    #[inline(always)]
    pub fn days(&mut self, text: &[u8; 30]) -> Option<i32> {
        let date: [u8; 10] = *text[1..].first_chunk()?;
        let known = &mut self.0[(usize::from(date[8]) * 10 + usize::from(date[9])) % 32];
        if known.0 != date {
            std::hint::cold_path();
            *known = (date, days_of_timestamp(text));
        }
        known.1
    }
}

#[inline(always)]
fn days_since_1970(year: u32, month: u32, day: u32) -> Option<i32> {
    // Years are counted from March, so that a leap day is the last of its year.
    const DAYS_SINCE_MARCH: [u32; 12] = [306, 337, 0, 31, 61, 92, 122, 153, 184, 214, 245, 275];
    const DAYS_IN_MONTH: [u32; 12] = [31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
    const DAYS_BEFORE_1970: i32 = 719_468;
    let is_leap = || year.is_multiple_of(4) && (!year.is_multiple_of(100) || year.is_multiple_of(400));
    let (earlier_months, earlier_days) = (month.wrapping_sub(1) as usize, day.wrapping_sub(1));
    if year == 0 || earlier_days >= *DAYS_IN_MONTH.get(earlier_months)? && !(month == 2 && day == 29 && is_leap()) {
        return None;
    }
    let years = year - u32::from(month <= 2);
    let days = years * 365 + years / 4 - years / 100 + years / 400 + DAYS_SINCE_MARCH[earlier_months] + earlier_days;
    Some(days as i32 - DAYS_BEFORE_1970)
}

#[cfg(test)]
mod tests {
    use chrono::NaiveDate;
    use itertools::iproduct;

    #[test]
    fn dates_are_those_of_the_calendar() {
        for (year, month, day) in iproduct!((1..9999).step_by(33).chain([1900, 2000, 2024]), 0..14, 0..33) {
            let expected = NaiveDate::from_ymd_opt(year as i32, month, day).map(|date| date.to_epoch_days());
            assert_eq!(super::days_since_1970(year, month, day), expected);
        }
    }
}
