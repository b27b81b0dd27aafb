//! Dates and timestamps as DuckDB and PostgreSQL have them. The session's time zone is always UTC.

use std::sync::Arc;

use chrono::{DateTime, Datelike, NaiveDateTime, Offset, TimeDelta, TimeZone};
use chrono_tz::TZ_VARIANTS;
use datafusion::arrow::array::temporal_conversions::{MICROSECONDS_IN_DAY, as_datetime};
use datafusion::arrow::array::timezone::Tz;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, TimestampMicrosecondArray};
use datafusion::arrow::compute::{max, min};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use datafusion::common::{Result, exec_datafusion_err, exec_err, plan_err};
use itertools::izip;

use crate::casts::prepare;
use crate::simple::{Body::Arrays, Naming, Simple, as_first, cast};

pub(crate) const ALL: [Simple; 7] =
    [IN_CALENDAR, CHECKED_FORMAT, NANOSECONDS, DATE_OR_TIME, EPOCH_MS, DATE_DIFF, TIMEZONE];

/// SQL's TIMESTAMP. DataFusion's counts nanoseconds, and so ends in 2262, but files are fond of the year 9999.
pub const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);
pub const UTC: &str = "UTC";
/// The start of 2100 in seconds, where the tables of summer time end.
pub const END_OF_RULES: i64 = 4_102_444_800;
const MILLISECONDS: DataType = DataType::Timestamp(TimeUnit::Millisecond, None);

pub(crate) fn is_time(given: &DataType) -> bool {
    matches!(given, DataType::Timestamp(..) | DataType::Date32 | DataType::Date64 | DataType::Null)
}

/// The nanoseconds in one unit of a timestamp or a time of day.
pub(crate) fn tick_of(time: &DataType) -> i128 {
    match time {
        DataType::Timestamp(TimeUnit::Second, _) => 1_000_000_000,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) | DataType::Time64(TimeUnit::Microsecond) => 1_000,
        _ => 1,
    }
}

/// A timestamp as nanoseconds since 1970. No type of timestamp holds both those and the year 9999.
pub const NANOSECONDS: Simple = Simple {
    name: "as_nanoseconds",
    naming: Naming::Argument,
    result: |_| Some(DataType::Decimal128(38, 0)),
    body: Arrays(|values, result| {
        let (ticks, tick) = (cast(&values[0], &DataType::Int64)?, tick_of(values[0].data_type()));
        let counts = ticks.as_primitive::<Int64Type>().unary::<_, Decimal128Type>(|ticks| i128::from(ticks) * tick);
        Ok(Arc::new(counts.with_data_type(result.clone())))
    }),
};

/// Returns a timestamp or a list of them, unless one is so far off that its year and its other parts would be NULL, or that
/// Arrow would give it the wrong offset.
pub const IN_CALENDAR: Simple = Simple {
    name: "in_calendar",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| {
        let times = values[0].as_list_opt::<i32>().map_or(&values[0], |lists| lists.values());
        let (ticks, second) = (cast(times, &DataType::Int64)?, (1_000_000_000 / tick_of(times.data_type())) as i64);
        let ticks = ticks.as_primitive::<Int64Type>();
        let mut ends = [min(ticks), max(ticks)].into_iter().flatten().map(|ticks| ticks / second);
        if let Some(seconds) = ends.find(|&seconds| DateTime::from_timestamp(seconds, 0).is_none()) {
            return exec_err!("a timestamp of {seconds} seconds is out of range; is the unit right?");
        }
        if let DataType::Timestamp(_, Some(name)) = times.data_type()
            && &**name != UTC
        {
            let zone: Tz = name.parse()?;
            let offset = |time: NaiveDateTime| zone.offset_from_utc_datetime(&time).fix();
            let late = ticks.iter().flatten().filter(|ticks| ticks / second >= END_OF_RULES);
            let mut late = late.filter_map(|ticks| Some(DateTime::from_timestamp(ticks / second, 0)?.naive_utc()));
            if late.any(|time| offset(time) != offset(within_rules(time))) {
                return exec_err!(
                    "the summer time of {name} is known only before 2100; write to_timestamp(seconds) AT TIME ZONE '{name}'"
                );
            }
        }
        Ok(values[0].clone())
    }),
};

/// Returns its argument, unless that is no format for `to_char`.
pub const CHECKED_FORMAT: Simple = Simple {
    name: "checked_format",
    naming: Naming::Argument,
    result: as_first,
    body: Arrays(|values, _| {
        cast(&values[0], &DataType::Utf8)?.as_string::<i32>().iter().flatten().try_for_each(check_format)?;
        Ok(values[0].clone())
    }),
};

/// Fails if the format has no field, and is not one of DataFusion's two words for formatting a duration.
pub fn check_format(format: &str) -> Result<()> {
    if format.contains('%') || ["pretty", "ISO8601"].contains(&format) {
        return Ok(());
    }
    plan_err!("the format '{format}' has no %; write it as for strftime, such as '%Y-%m-%d %H:%M:%S'")
}

/// The first argument of `date_add`, which must not be a number. Text is read as a date, to which days are added.
pub const DATE_OR_TIME: Simple = Simple {
    name: "date_or_time",
    naming: Naming::Argument,
    result: |arguments| match arguments {
        [text] if text.is_string() => Some(DataType::Date32),
        [time] => is_time(time).then(|| time.clone()),
        _ => None,
    },
    body: Arrays(|values, result| cast(&prepare(&values[0], result)?, result)),
};

/// A timestamp or date as milliseconds since 1970, or such a count as a timestamp.
const EPOCH_MS: Simple = Simple {
    name: "epoch_ms",
    naming: Naming::Call,
    result: |arguments| match arguments {
        [integer] if integer.is_integer() => Some(MILLISECONDS),
        [time] => is_time(time).then_some(DataType::Int64),
        _ => None,
    },
    body: Arrays(|values, result| {
        let ticks = || Result::<_>::Ok(cast(&values[0], &DataType::Int64)?.as_primitive::<Int64Type>().clone());
        match values[0].data_type() {
            DataType::Timestamp(TimeUnit::Microsecond, _) => {
                Ok(Arc::new(ticks()?.unary::<_, Int64Type>(|ticks| ticks / 1_000)))
            }
            DataType::Timestamp(TimeUnit::Nanosecond, _) => {
                Ok(Arc::new(ticks()?.unary::<_, Int64Type>(|ticks| ticks / 1_000_000)))
            }
            _ => cast(&cast(&values[0], &MILLISECONDS)?, result),
        }
    }),
};

/// `date_diff(part, from, to)`: how many boundaries of such periods lie between.
const DATE_DIFF: Simple = Simple {
    name: "date_diff",
    naming: Naming::Call,
    result: |arguments| {
        let [part, times @ ..] = arguments else { return None };
        let are_times = times.len() == 2 && times.iter().all(|time| is_time(time) || time.is_string());
        (part.is_string() && are_times).then_some(DataType::Int64)
    },
    body: Arrays(|values, _| {
        let (parts, mut unit_of) = (cast(&values[0], &DataType::Utf8)?, remembering(unit_named));
        let (from, to) = (microseconds(&values[1])?, microseconds(&values[2])?);
        let months = |time| clock(time).map(|it| i64::from(it.year()) * 12 + i64::from(it.month0()));
        let differences = izip!(parts.as_string::<i32>(), &from, &to).map(|row| {
            let (Some(part), Some(from), Some(to)) = row else { return Ok(None) };
            Ok(Some(match unit_of(part)? {
                Unit::Months(length) => months(to)?.div_euclid(length) - months(from)?.div_euclid(length),
                Unit::Microseconds(length) => to.div_euclid(length) - from.div_euclid(length),
                Unit::Week => (to.div_euclid(MICROSECONDS_IN_DAY) - from.div_euclid(MICROSECONDS_IN_DAY)) / 7,
            }))
        });
        Ok(Arc::new(differences.collect::<Result<Int64Array>>()?))
    }),
};

#[derive(Clone, Copy)]
enum Unit {
    Months(i64),
    Microseconds(i64),
    /// Weeks begin on different days in different countries. So, as in DuckDB, they count whole spans of 7 days.
    Week,
}

fn unit_named(part: &str) -> Result<Unit> {
    Ok(match part.to_ascii_lowercase().trim_end_matches('s') {
        "year" => Unit::Months(12),
        "quarter" => Unit::Months(3),
        "month" => Unit::Months(1),
        "week" => Unit::Week,
        "day" => Unit::Microseconds(MICROSECONDS_IN_DAY),
        "hour" => Unit::Microseconds(3_600_000_000),
        "minute" => Unit::Microseconds(60_000_000),
        "second" => Unit::Microseconds(1_000_000),
        "millisecond" => Unit::Microseconds(1_000),
        _ => {
            return exec_err!(
                "date_diff counts in year, quarter, month, week, day, hour, minute, second or millisecond, not {part}"
            );
        }
    })
}

/// `time AT TIME ZONE zone`: what the clocks there show at an instant, or the instant at which they show a time.
const TIMEZONE: Simple = Simple {
    name: "timezone",
    naming: Naming::Call,
    result: |arguments| match arguments {
        [zone, DataType::Timestamp(_, Some(_))] if zone.is_string() => Some(TIMESTAMP),
        [zone, time] if zone.is_string() && is_time(time) => {
            Some(DataType::Timestamp(TimeUnit::Microsecond, Some(UTC.into())))
        }
        _ => None,
    },
    body: Arrays(|values, result| {
        let (zones, times) = (cast(&values[0], &DataType::Utf8)?, microseconds(&values[1])?);
        let mut zone_of = remembering(zone_named);
        let shifted = izip!(zones.as_string::<i32>(), &times).map(|row| {
            let (Some(zone), Some(time)) = row else { return Ok(None) };
            let (time, zone) = (clock(time)?, zone_of(zone)?);
            let shifted = match *result == TIMESTAMP {
                true => time + zone.offset_from_utc_datetime(&within_rules(time)).fix(),
                false => instant_of(time, zone),
            };
            Ok(Some(shifted.and_utc().timestamp_micros()))
        });
        Ok(Arc::new(shifted.collect::<Result<TimestampMicrosecondArray>>()?.with_data_type(result.clone())))
    }),
};

/// A time that the clocks show twice is the later instant. One that they skip is read as if they had not.
pub(crate) fn instant_of(shown: NaiveDateTime, zone: Tz) -> NaiveDateTime {
    let alike = within_rules(shown);
    let the_day_before = || zone.offset_from_utc_datetime(&(alike - TimeDelta::days(1)));
    shown - zone.offset_from_local_datetime(&alike).latest().unwrap_or_else(the_day_before).fix()
}

/// A time beyond the tables of summer time goes by an earlier year that has the same calendar.
fn within_rules(time: NaiveDateTime) -> NaiveDateTime {
    if time.and_utc().timestamp() < END_OF_RULES {
        return time;
    }
    let is_alike =
        |it: &NaiveDateTime| it.weekday() == time.weekday() && it.date().leap_year() == time.date().leap_year();
    (2070..2100).rev().filter_map(|year| time.with_year(year)).find(is_alike).unwrap_or(time)
}

/// As in PostgreSQL and DuckDB, the name may be in any case.
pub(crate) fn zone_named(name: &str) -> Result<Tz> {
    let in_other_case = || TZ_VARIANTS.iter().find(|zone| zone.name().eq_ignore_ascii_case(name));
    Ok(name.parse().or_else(|error| in_other_case().map_or(Err(error), |zone| zone.name().parse()))?)
}

fn microseconds(times: &ArrayRef) -> Result<TimestampMicrosecondArray> {
    Ok(cast(&prepare(times, &TIMESTAMP)?, &TIMESTAMP)?.as_primitive().clone())
}

fn clock(microseconds: i64) -> Result<NaiveDateTime> {
    as_datetime::<TimestampMicrosecondType>(microseconds)
        .ok_or_else(|| exec_datafusion_err!("a timestamp is out of range"))
}

/// Parses a text only if it differs from the last one, since a unit or a zone is nearly always a constant.
pub(crate) fn remembering<'a, T: Copy>(parse: fn(&str) -> Result<T>) -> impl FnMut(&'a str) -> Result<T> {
    let mut last = None;
    move |text| match last {
        Some((known, parsed)) if known == text => Ok(parsed),
        _ => Ok(last.insert((text, parse(text)?)).1),
    }
}
