//! Formats each day once, where the format shows nothing finer, and likewise each hour or minute.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{AsArray, TimestampMicrosecondArray, UInt32Array};
use datafusion::arrow::datatypes::TimestampMicrosecondType;
use datafusion::logical_expr::ColumnarValue;

const MINUTE_US: i64 = 60_000_000;

/// Leaves one time of each period among the arguments of `to_char`. Returns their number, and each row's place among them.
pub(crate) fn keep_one_of_each_period(arguments: &mut [ColumnarValue]) -> Option<(usize, UInt32Array)> {
    let [ColumnarValue::Array(column), ColumnarValue::Scalar(format)] = arguments else { return None };
    let times = column.as_primitive_opt::<TimestampMicrosecondType>().filter(|times| times.timezone().is_none())?;
    let period_us = finest_period_us(format.try_as_str()??)?;
    let (mut kept, mut known) = (Vec::new(), HashMap::new());
    let mut place_of = |time: i64| {
        *known.entry(time.div_euclid(period_us)).or_insert_with(|| {
            kept.push(time);
            kept.len() as u32 - 1
        })
    };
    let places = times.iter().map(|time| time.map(&mut place_of)).collect();
    *column = Arc::new(TimestampMicrosecondArray::from(kept));
    Some((column.len(), places))
}

fn finest_period_us(format: &str) -> Option<i64> {
    let period = |field: &str| match field.trim_start_matches('-').chars().next()? {
        letter if "YymbBdeFjaAuwUWVG".contains(letter) => Some(24 * 60 * MINUTE_US),
        'H' => Some(60 * MINUTE_US),
        'M' => Some(MINUTE_US),
        _ => None,
    };
    // `None` is the least.
    format.split('%').skip(1).map(period).min()?
}
