//! Casts to and from text, where Arrow's write or accept other spellings than DuckDB's and PostgreSQL's.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;

use crate::simple::{Body::Arrays, Naming, Simple, cast};

pub(crate) const ALL: [Simple; 4] = [TIME_AS_TEXT, LIST_AS_TEXT, WITH_SECONDS, WITHOUT_FRACTION];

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
/// it.
pub const WITH_SECONDS: Simple = respelling("with_seconds", |values, _| {
    respell(&values[0], |text| match text.trim() {
        text if matches!(text.as_bytes().get(10..), Some([b' ' | b'T', _, _, b':', _, _])) => {
            format!("{text}:00").into()
        }
        text => text.into(),
    })
});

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

const fn respelling(name: &'static str, body: fn(&[ArrayRef], &DataType) -> Result<ArrayRef>) -> Simple {
    Simple { name, naming: Naming::Argument, result: |_| Some(DataType::Utf8), body: Arrays(body) }
}

fn respell(values: &ArrayRef, change: impl Fn(&str) -> Cow<str>) -> Result<ArrayRef> {
    let texts = cast(values, &DataType::Utf8)?;
    Ok(Arc::new(texts.as_string::<i32>().iter().map(|text| text.map(&change)).collect::<StringArray>()))
}
