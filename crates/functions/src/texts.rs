//! Casts to and from text, where Arrow's write or accept other spellings than DuckDB's and PostgreSQL's.

use std::borrow::Cow;
use std::sync::{Arc, LazyLock};

use chrono::{FixedOffset, NaiveDate, NaiveDateTime};
use datafusion::arrow::array::{ArrayRef, AsArray, StringArray};
use datafusion::arrow::compute::kernels::cast_utils::Parser;
use datafusion::arrow::compute::kernels::length::length;
use datafusion::arrow::datatypes::{DataType, Date32Type};
use datafusion::arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::Result;
use itertools::Itertools;
use regex::{Captures, Regex};

use crate::simple::{Body::Arrays, Naming, Simple, cast};
use crate::times::{instant_of, zone_named};

pub(crate) const ALL: [Simple; 13] = [
    WITHOUT_SEPARATORS,
    AS_TO_CHAR_READS,
    WITHOUT_EXPONENT,
    TIME_AS_TEXT,
    LIST_AS_TEXT,
    WITH_SECONDS,
    WITHOUT_FRACTION,
    WRITTEN_DAY,
    TIME_OF_DAY,
    WITH_UNITS,
    PLAIN_CAPITAL_I,
    WITHOUT_EXTENSIONS,
    LENGTH_OF_BYTES,
];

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

/// Writes a timestamp in full, since Arrow does not read `2027-01-04 9:30`, `2027/1/4`, or a time with spaces around it.
pub const WITH_SECONDS: Simple = respelling("with_seconds", |values, _| respell(&values[0], with_seconds));

pub fn with_seconds(text: &str) -> Cow<'_, str> {
    with_offset(without_hour_24(in_full(text)))
}

/// Puts a zone's offset in place of its name. Arrow cannot read a time that the clocks there skip or show twice.
fn with_offset(full: Cow<'_, str>) -> Cow<'_, str> {
    let respelled = || {
        let (time, name) = full.rsplit_once(' ').filter(|(_, name)| name.starts_with(char::is_alphabetic))?;
        let shown: NaiveDateTime = time.replacen(' ', "T", 1).parse().ok()?;
        let seconds = (shown - instant_of(shown, zone_named(name).ok()?)).num_seconds();
        Some(format!("{time}{}", FixedOffset::east_opt(seconds as i32).filter(|_| seconds % 60 == 0)?))
    };
    respelled().map_or(full, Cow::Owned)
}

/// `24:00:00` is the end of a day, which Arrow reads only as the start of the next.
fn without_hour_24(full: Cow<'_, str>) -> Cow<'_, str> {
    let next_day = || {
        let rest = full.get(11..)?.strip_prefix("24:00:00")?;
        let zone = rest.strip_prefix('.').map_or(rest, |fraction| fraction.trim_start_matches('0'));
        let day = full.get(..10)?.parse::<NaiveDate>().ok()?.succ_opt()?;
        let is_midnight = !zone.starts_with(|it: char| it.is_ascii_digit());
        is_midnight.then(|| format!("{day}{}00:00:00{rest}", &full[10..11]))
    };
    next_day().map_or(full, Cow::Owned)
}

/// Writes `2027/1/4 9:30` as `2027-01-04 09:30:00`.
pub fn in_full(text: &str) -> Cow<'_, str> {
    static TIME: LazyLock<Regex> = LazyLock::new(|| {
        let day = "([0-9]{4})[-/]([0-9]{1,2})[-/]([0-9]{1,2})";
        let clock = "([0-9]{1,2}):([0-9]{1,2})(?::([0-9]{1,2})(\\.[0-9]+)?)?";
        Regex::new(&format!("^{day}(?:(?:T| +){clock}([-+ Z].*)?)?$")).expect("a valid pattern")
    });
    let text = text.trim();
    let is_full = match text.as_bytes() {
        [_, _, _, _, b'-', _, _, b'-', _, b'0'..=b'9', rest @ ..] => {
            matches!(rest, [] | [b' ' | b'T', b'0'..=b'9', _, b':', _, _, b':', _, b'0'..=b'9', ..])
        }
        _ => false,
    };
    let Some(parts) = (!is_full).then(|| TIME.captures(text)).flatten() else { return text.into() };
    let [year, month, day, hour, minute, second, fraction, zone] =
        std::array::from_fn(|at| parts.get(at + 1).map_or("", |part| part.as_str()));
    format!("{year}-{month:0>2}-{day:0>2} {hour:0>2}:{minute:0>2}:{second:0>2}{fraction}{zone}").into()
}

/// Drops the offset or the zone of a timestamp that is to become a date. Arrow would give the day in UTC, and not the one
/// that is written.
pub const WRITTEN_DAY: Simple = respelling("written_day", |values, _| {
    respell(&values[0], |text| {
        let full = in_full(text);
        if let Cow::Owned(_) = without_hour_24(Cow::Borrowed(&full)) {
            return full[..10].to_owned().into();
        }
        match full.get(19..).map(|rest| rest.trim_start_matches(|it: char| it == '.' || it.is_ascii_digit())) {
            Some(zone) if zone.starts_with(['-', '+', ' ']) => full[..full.len() - zone.len()].to_owned().into(),
            _ => full,
        }
    })
});

/// Drops the day and the offset of a timestamp that is to become a time of day. A bare number such as 1030 gets a space,
/// which makes it unreadable, since Arrow would count nanoseconds. So does a leap second, which lies beyond the day.
pub const TIME_OF_DAY: Simple = respelling("time_of_day", |values, _| {
    respell(&values[0], |text| match in_full(text) {
        bad if bad.parse::<i64>().is_ok() || bad.contains("23:59:60") => format!("{text} ").into(),
        full if matches!(full.as_bytes().get(10), Some(b' ' | b'T'))
            && text.contains(':')
            && Date32Type::parse(&full[..10]).is_some() =>
        {
            full[11..].split(['+', '-', 'Z']).next().unwrap_or_default().to_owned().into()
        }
        other => plain_clock(&other).map_or(other, Cow::Owned),
    })
});

/// Writes `9:5` and `09:05:00+02` as `09:05:00`.
pub fn plain_clock(text: &str) -> Option<String> {
    static CLOCK: LazyLock<Regex> = LazyLock::new(|| {
        let zone = "Z|[-+][0-9]{2}(?::?[0-9]{2})?";
        Regex::new(&format!("^([0-9]{{1,2}}):([0-9]{{1,2}})(?::([0-9]{{1,2}})(\\.[0-9]+)?)?(?:{zone})?$"))
            .expect("a valid pattern")
    });
    let parts =
        (!matches!(text.as_bytes(), [_, _, b':', _, _, b':', _, b'0'..=b'9'])).then(|| CLOCK.captures(text))??;
    let [hour, minute, second, fraction] = std::array::from_fn(|at| parts.get(at + 1).map_or("", |it| it.as_str()));
    Some(format!("{hour:0>2}:{minute:0>2}:{second:0>2}{fraction}"))
}

/// Gives units to the end of an interval. Arrow does not read `1:30:00`, and takes a bare number for months, where
/// PostgreSQL, DuckDB and our own literals count seconds. Nor does it know quarters.
pub const WITH_UNITS: Simple = respelling("with_units", |values, _| respell(&values[0], with_units));

pub fn with_units(interval: &str) -> Cow<'_, str> {
    static CLOCK: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(^| )(-?)([0-9]+):([0-5][0-9])(?::([0-5][0-9](?:\.[0-9]+)?))?$").expect("a valid pattern")
    });
    let spelled = CLOCK.replace(interval.trim(), |parts: &Captures| {
        let (sign, seconds) = (&parts[2], parts.get(5).map_or("0", |it| it.as_str()));
        format!(" {sign}{} hours {sign}{} minutes {sign}{seconds}", &parts[3], &parts[4])
    });
    static QUARTERS: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r"(?i)(^| )(-?[0-9]{1,9}) *quarters?\b").expect("a valid pattern"));
    let in_months =
        |parts: &Captures| format!("{}{} months", &parts[1], 3 * parts[2].parse::<i64>().expect("nine digits fit"));
    let spelled =
        if QUARTERS.is_match(&spelled) { QUARTERS.replace(&spelled, in_months).into_owned().into() } else { spelled };
    if spelled.ends_with(|last: char| last.is_ascii_digit()) {
        format!("{} seconds", spelled.trim()).into()
    } else {
        spelled
    }
}

/// Writes `1_000.5` as `1000.5`.
pub const WITHOUT_SEPARATORS: Simple = respelling("without_separators", |values, _| {
    if values[0].as_string_opt::<i32>().is_some_and(|texts| !texts.values().contains(&b'_')) {
        return Ok(values[0].clone());
    }
    respell(&values[0], without_separators)
});

/// Each `_` must stand between two digits, or else the text is left as it is.
fn without_separators(text: &str) -> Cow<'_, str> {
    let is_digit = |letter: char| letter.is_ascii_digit();
    let is_between = |(at, _): (usize, _)| text[..at].ends_with(is_digit) && text[at + 1..].starts_with(is_digit);
    if text.contains('_') && text.match_indices('_').all(is_between) {
        text.replace('_', "").into()
    } else {
        text.into()
    }
}

/// Writes `1.5e3` as `1500`, since Arrow does not read an exponent in a decimal.
pub const WITHOUT_EXPONENT: Simple = respelling("without_exponent", |values, _| respell(&values[0], without_exponent));

/// Any other text is left as it is, and so is an exponent beyond those of doubles.
pub fn without_exponent(text: &str) -> Cow<'_, str> {
    let text = without_separators(text);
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
    plain().map_or(text, Cow::Owned)
}

/// Rounds a number that is written as text, since Arrow does not read `12.0`, `.5`, `1e3` or `0x1F` as an integer.
pub const WITHOUT_FRACTION: Simple = respelling("without_fraction", |values, _| {
    if values[0]
        .as_string_opt::<i32>()
        .is_some_and(|texts| texts.values().iter().fold(true, |all, &byte| all & (byte != b'.') & (byte <= b'9')))
    {
        return Ok(values[0].clone());
    }
    respell(&values[0], |text| {
        let plain = without_exponent(text.trim());
        rounded(&plain).or_else(|| in_other_base(text.trim())).map_or(plain, |whole| whole.to_string().into())
    })
});

fn in_other_base(text: &str) -> Option<i128> {
    let (base, digits) = match text.split_at_checked(2)? {
        ("0x" | "0X", digits) => (16, digits),
        ("0b" | "0B", digits) => (2, digits),
        _ => return None,
    };
    i128::from_str_radix(digits, base).ok().filter(|_| !digits.starts_with(['+', '-']))
}

/// Rounds the text of a number that has a point. A half is rounded away from zero.
fn rounded(text: &str) -> Option<i128> {
    let (whole, fraction) = text.split_once('.').filter(|(_, last)| last.bytes().all(|byte| byte.is_ascii_digit()))?;
    let carry = i128::from(fraction >= "5");
    let is_bare = matches!(whole, "" | "+" | "-") && !fraction.is_empty();
    (if is_bare { 0 } else { whole.parse::<i128>().ok()? }).checked_add(if whole.starts_with('-') {
        -carry
    } else {
        carry
    })
}

/// `İ` as `I`. Unicode folds it to two letters, so that to Arrow's ILIKE it would be no case of `i`.
pub const PLAIN_CAPITAL_I: Simple = respelling("plain_capital_i", |values, _| {
    if values[0].as_string_opt::<i32>().is_some_and(|texts| texts.values().is_ascii()) {
        return Ok(values[0].clone());
    }
    respell(&values[0], |text| if text.contains('İ') { text.replace('İ', "I").into() } else { text.into() })
});

/// To the `regex` crate alone, `\<` and `\>` are the edges of a word, and `--` and `~~` combine classes of letters.
pub const WITHOUT_EXTENSIONS: Simple =
    respelling("without_extensions", |values, _| respell(&values[0], without_extensions));

pub fn without_extensions(pattern: &str) -> Cow<'_, str> {
    static SIGNS: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\\.|--|~~").expect("a valid pattern"));
    SIGNS.replace_all(pattern, |found: &Captures| {
        match &found[0] {
            r"\<" => r"\x3C",
            r"\>" => r"\x3E",
            "--" => r"-\-",
            "~~" => r"\~\~",
            other => other,
        }
        .to_owned()
    })
}

/// `length` of bytes, which DataFusion would read as text.
pub const LENGTH_OF_BYTES: Simple = Simple {
    name: "length_of_bytes",
    naming: Naming::CallOf("character_length"),
    result: |_| Some(DataType::Int32),
    body: Arrays(|values, result| cast(&length(&values[0])?, result)),
};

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
