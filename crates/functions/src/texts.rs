//! Casts to and from text, where Arrow's write or accept other spellings than DuckDB's and PostgreSQL's.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::temporal_conversions::date32_to_datetime;
use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::compute::kernels::cast_utils::Parser;
use datafusion::arrow::datatypes::{DataType, Date32Type};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;
use itertools::Itertools;

use crate::simple::{Body::Arrays, Naming, Simple, cast};

pub(crate) const ALL: [Simple; 6] =
    [AS_TO_CHAR_READS, WITHOUT_EXPONENT, TIME_AS_TEXT, LIST_AS_TEXT, WITH_SECONDS, WITHOUT_FRACTION];

/// Writes a time as `2027-01-04 10:30:15.5`, where Arrow writes `2027-01-04T10:30:15.500`.
pub const TIME_AS_TEXT: Simple = respelling("time_as_text", |values, _| {
    respell(&values[0], |text| {
        let (time, zone) = text.strip_suffix('Z').map_or((text, ""), |time| (time, "+00"));
        let has_fraction =
            time.rsplit_once('.').is_some_and(|(_, last)| last.bytes().all(|byte| byte.is_ascii_digit()));
        let time = if has_fraction { time.trim_end_matches('0') } else { time };
        (time.replacen('T', " ", 1) + zone).into()
    })
});

/// Writes a list as `[1, NULL]`, where Arrow writes `[1, ]`.
pub const LIST_AS_TEXT: Simple = respelling("list_as_text", |values, _| {
    let lists = ArrayFormatter::try_new(&values[0], &FormatOptions::new().with_null("NULL"))?;
    let text = |row| values[0].is_valid(row).then(|| lists.value(row).try_to_string()).transpose();
    Ok(Arc::new((0..values[0].len()).map(text).collect::<Result<StringArray, _>>()?))
});

/// Trims a time and adds missing seconds, since Arrow does not read `2027-01-04 10:30`, or a time with spaces around
/// it. It reads `2027-1-4` as a date, but not as a timestamp.
pub const WITH_SECONDS: Simple = respelling("with_seconds", |values, _| {
    respell(&values[0], |text| match text.trim() {
        text if matches!(text.as_bytes().get(10..), Some([b' ' | b'T', _, _, b':', _, _])) => {
            format!("{text}:00").into()
        }
        text if text.len() < 10
            && let Some(day) = Date32Type::parse(text).and_then(date32_to_datetime) =>
        {
            day.date().to_string().into()
        }
        text => text.into(),
    })
});

/// Writes `1.5e3` as `1500`, since Arrow does not read an exponent in a decimal.
pub const WITHOUT_EXPONENT: Simple = respelling("without_exponent", |values, _| respell(&values[0], without_exponent));

/// Any other text is left as it is, and so is an exponent beyond those of doubles.
pub fn without_exponent(text: &str) -> Cow<'_, str> {
    let plain = || {
        let (number, exponent) = text.trim().split_once(['e', 'E'])?;
        let exponent = exponent.parse::<isize>().ok().filter(|exponent| exponent.unsigned_abs() < 400)?;
        let (sign, number) = number.split_at(usize::from(number.starts_with(['-', '+'])));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let (digits, zeros) = (format!("{whole}{fraction}"), "0".repeat(exponent.unsigned_abs()));
        (!digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some(())?;
        let padded = format!("{zeros}{digits}{zeros}");
        let (whole, fraction) = padded.split_at((zeros.len() + whole.len()).checked_add_signed(exponent)?);
        Some(format!("{sign}0{}.{}0", whole.trim_start_matches('0'), fraction.trim_end_matches('0')))
    };
    plain().map_or(text.into(), Cow::Owned)
}

/// Rounds a number that is written as text, since Arrow does not read `12.0` or `12.5` as an integer.
pub const WITHOUT_FRACTION: Simple = respelling("without_fraction", |values, _| {
    if values[0].as_string_opt::<i32>().is_some_and(|texts| !texts.values().contains(&b'.')) {
        return Ok(values[0].clone());
    }
    respell(&values[0], |text| rounded(text.trim()).map_or(text.into(), |whole| whole.to_string().into()))
});

/// Rounds the text of a number that has a point. A half is rounded away from zero.
fn rounded(text: &str) -> Option<i128> {
    let (whole, fraction) = text.split_once('.').filter(|(_, last)| last.bytes().all(|byte| byte.is_ascii_digit()))?;
    let carry = i128::from(fraction >= "5");
    whole.parse::<i128>().ok()?.checked_add(if whole.starts_with('-') { -carry } else { carry })
}

/// Some of DuckDB's letters mean something else to DataFusion.
pub fn as_to_char_reads(format: &str) -> String {
    let letters = [("%g", "%3f"), ("%f", "%6f"), ("%n", "%9f"), ("%c", "%F %T"), ("%x", "%F"), ("%z", "+00")];
    let respell = |part: &str| letters.iter().fold(part.to_owned(), |part, (theirs, ours)| part.replace(theirs, ours));
    format.split("%%").map(respell).join("%%")
}

/// The same, for a format of `strftime` that is not a literal.
const AS_TO_CHAR_READS: Simple =
    respelling("as_to_char_reads", |values, _| respell(&values[0], |format| as_to_char_reads(format).into()));

const fn respelling(name: &'static str, body: fn(&[ArrayRef], &DataType) -> Result<ArrayRef>) -> Simple {
    Simple { name, naming: Naming::Argument, result: |_| Some(DataType::Utf8), body: Arrays(body) }
}

fn respell(values: &ArrayRef, change: impl Fn(&str) -> Cow<str>) -> Result<ArrayRef> {
    let texts = cast(values, &DataType::Utf8)?;
    Ok(Arc::new(texts.as_string::<i32>().iter().map(|text| text.map(&change)).collect::<StringArray>()))
}
