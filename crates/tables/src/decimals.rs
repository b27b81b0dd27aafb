//! Reads a number's text as a decimal, without the rounding or the floating point of Arrow's casts.

/// The digits that a decimal of this scale has for the number, unless it has more places or over 38 digits.
pub(crate) fn parse_exactly(text: &str, scale: i8) -> Option<i128> {
    let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let fraction = fraction.trim_end_matches('0');
    let digits: i128 = format!("{whole}{fraction}").parse().ok()?;
    let zeros = i64::from(exponent.parse::<i32>().ok()?) + i64::from(scale) - fraction.len() as i64;
    if digits == 0 {
        return Some(0);
    }
    let factor = 10_i128.checked_pow(zeros.unsigned_abs().try_into().ok()?)?;
    if zeros >= 0 { digits.checked_mul(factor) } else { (digits % factor == 0).then_some(digits / factor) }
}
