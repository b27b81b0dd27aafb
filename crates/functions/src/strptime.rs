//! `strptime(text, format)` and `try_strptime`, with DuckDB's letters. A text with an offset is moved to UTC.

use std::fmt::Write;
use std::sync::Arc;

use chrono::DateTime;
use chrono::format::{Parsed, StrftimeItems, parse_and_remainder};
use datafusion::arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, exec_err};
use itertools::izip;

use crate::parsing::{ShownAndUtc, by_format};
use crate::simple::{Body::Arrays, Naming, Simple, cast};
use crate::times::TIMESTAMP;

pub(crate) const ALL: [Simple; 2] =
    [STRPTIME, Simple { name: "try_strptime", body: Arrays(|values, _| read(values, true)), ..STRPTIME }];

const STRPTIME: Simple = Simple {
    name: "strptime",
    naming: Naming::Call,
    result: |arguments| {
        (arguments.len() == 2 && arguments.iter().all(|it| it.is_string() || it.is_null())).then_some(TIMESTAMP)
    },
    body: Arrays(|values, _| read(values, false)),
};

/// The letters that both know, and those that chrono spells in another way.
const SAME: &str = "aAbBdeFGHIjmMpSTuUVwWyYZf%";
const RESPELLED: [(char, &str); 6] =
    [('g', "%3f"), ('n', "%9f"), ('c', "%F %T"), ('x', "%F"), ('X', "%T"), ('z', "%#z")];

fn read(values: &[ArrayRef], is_lenient: bool) -> Result<ArrayRef> {
    let (texts, formats) = (cast(&values[0], &DataType::Utf8)?, cast(&values[1], &DataType::Utf8)?);
    let (mut last_format, mut ours) = (None, String::new());
    let times = izip!(texts.as_string::<i32>(), formats.as_string::<i32>()).map(|row| {
        let (Some(text), Some(format)) = row else { return Ok(None) };
        if last_format.replace(format) != Some(format) {
            ours = respell(format)?;
        }
        match by_any_form(text.trim(), &ours) {
            Err(_) if is_lenient => Ok(None),
            read => read.map(|(_, in_utc)| Some(in_utc.and_utc().timestamp_micros())),
        }
    });
    Ok(Arc::new(times.collect::<Result<TimestampMicrosecondArray>>()?))
}

/// DuckDB also reads `03:30 PM` by `%H`, and a fraction of any length, which the parser takes only after a point.
fn by_any_form(text: &str, format: &str) -> Result<ShownAndUtc> {
    let with_point = |format: &str| {
        let (before, after) = ["%f", "%3f", "%9f"].iter().find_map(|field| format.split_once(field))?;
        let rest = parse_and_remainder(&mut Parsed::new(), text, StrftimeItems::new(before)).ok()?;
        let start = text.strip_suffix(rest).filter(|_| rest.starts_with(|it: char| it.is_ascii_digit()))?;
        by_format(&format!("{start}.{rest}"), &format!("{before}.%f{after}")).ok()
    };
    by_format(text, format).or_else(|error| {
        let of_halves = format.contains("%p").then(|| format.replace("%T", "%H:%M:%S").replace("%H", "%I"));
        with_point(format)
            .or_else(|| of_halves.and_then(|it| by_format(text, &it).ok().or_else(|| with_point(&it))))
            .ok_or(error)
    })
}

/// A format that no text could fit is an error, or `try_strptime` would give nothing but NULLs.
fn respell(format: &str) -> Result<String> {
    let (mut ours, mut letters) = (String::new(), format.trim().chars().peekable());
    while let Some(letter) = letters.next() {
        if letter != '%' {
            ours.push(letter);
            continue;
        }
        letters.next_if_eq(&'-');
        let field = letters.next().unwrap_or(' ');
        match RESPELLED.iter().find(|(theirs, _)| *theirs == field) {
            // After a point, the digits may be any number.
            Some(('g' | 'n', _)) if ours.ends_with('.') => ours.push_str("%f"),
            Some((_, spelling)) => ours.push_str(spelling),
            None if SAME.contains(field) => ours.extend(['%', field]),
            None => return exec_err!("strptime has no field %{field}, as in '{format}'"),
        }
    }
    let (mut example, time) = (String::new(), DateTime::from_timestamp(1_799_039_167, 0).unwrap_or_default());
    let written = write!(example, "{}", time.format(&ours.replace("%#z", "%z").replace("%f", "%6f")));
    match written.is_ok() && by_format(&example, &ours).is_ok() {
        true => Ok(ours),
        false => {
            exec_err!("the format '{format}' lacks a year, or another part of a date; for a time of day, use to_time")
        }
    }
}
