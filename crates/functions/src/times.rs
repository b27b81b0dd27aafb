//! Dates and timestamps as DuckDB and PostgreSQL have them. The session's time zone is always UTC.

use std::sync::Arc;

use chrono::{DateTime, Datelike, NaiveDateTime, Offset, TimeDelta, TimeZone};
use chrono_tz::TZ_VARIANTS;
use datafusion::arrow::array::temporal_conversions::as_datetime;
use datafusion::arrow::array::timezone::Tz;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array, TimestampMicrosecondArray};
use datafusion::arrow::compute::kernels::numeric::{div, sub};
use datafusion::arrow::compute::{max, min};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, TimeUnit, TimestampMicrosecondType};
use datafusion::common::{Result, exec_datafusion_err, exec_err, plan_err};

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
        let periods = |times| by_row::<Int64Array>(&values[0], times, periods_until);
        let difference = sub(&periods(&values[2])?, &periods(&values[1])?)?;
        // Weeks begin on different days in different countries. So, as in DuckDB, they count whole spans of 7 days.
        let parts = cast(&values[0], &DataType::Utf8)?;
        let is_week = |part: Option<&str>| {
            part.is_some_and(|part| part.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("week")))
        };
        let lengths: Int64Array =
            parts.as_string::<i32>().iter().map(|part| if is_week(part) { 7 } else { 1 }).collect();
        Ok(div(&difference, &lengths)?)
    }),
};

fn periods_until(part: &str, time: NaiveDateTime) -> Result<i64> {
    let months = i64::from(time.year()) * 12 + i64::from(time.month0());
    let microseconds = time.and_utc().timestamp_micros();
    Ok(match part.to_ascii_lowercase().trim_end_matches('s') {
        "year" => months.div_euclid(12),
        "quarter" => months.div_euclid(3),
        "month" => months,
        "day" | "week" => microseconds.div_euclid(86_400_000_000),
        "hour" => microseconds.div_euclid(3_600_000_000),
        "minute" => microseconds.div_euclid(60_000_000),
        "second" => microseconds.div_euclid(1_000_000),
        "millisecond" => microseconds.div_euclid(1_000),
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
        let shifted: TimestampMicrosecondArray = by_row(&values[0], &values[1], |zone, time| {
            let zone = zone_named(zone)?;
            let shifted = match *result == TIMESTAMP {
                true => time + zone.offset_from_utc_datetime(&within_rules(time)).fix(),
                false => instant_of(time, zone),
            };
            Ok(shifted.and_utc().timestamp_micros())
        })?;
        Ok(Arc::new(shifted.with_data_type(result.clone())))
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

fn by_row<A: FromIterator<Option<i64>>>(
    texts: &ArrayRef,
    times: &ArrayRef,
    compute: impl Fn(&str, NaiveDateTime) -> Result<i64>,
) -> Result<A> {
    let (texts, times) = (cast(texts, &DataType::Utf8)?, cast(&prepare(times, &TIMESTAMP)?, &TIMESTAMP)?);
    let one = |(text, microseconds)| {
        let time = as_datetime::<TimestampMicrosecondType>(microseconds);
        compute(text, time.ok_or_else(|| exec_datafusion_err!("a timestamp is out of range"))?)
    };
    let rows = texts.as_string::<i32>().iter().zip(times.as_primitive::<TimestampMicrosecondType>());
    rows.map(|(text, time)| text.zip(time).map(one).transpose()).collect()
}
