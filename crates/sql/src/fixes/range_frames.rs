//! DataFusion rounds the offsets of a RANGE frame to the type of its key, so that 12 hours over dates are no days. It
//! takes an offset that does not fit that type for UNBOUNDED, and a bare number over timestamps for months. It also
//! takes negative offsets, and refuses to order a window by any type that it cannot add an offset to.
//!
//! Offsets that are negative or would be changed are refused, unless a wider key holds them. This must come before
//! coercion, while the offsets are still text.

use datafusion::arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::arrow::datatypes::{DataType, IntervalMonthDayNano, TimeUnit};
use datafusion::arrow::temporal_conversions::NANOSECONDS_IN_DAY;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable, WindowFrame, WindowFrameBound, WindowFrameUnits, cast};
use reweave_functions::intervals::length;

pub fn check_keys(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let Expr::WindowFunction(call) = part else { return Ok(()) };
    let (frame, order) = (&mut call.params.window_frame, call.params.order_by.first_mut());
    let Some(key) = order.map(|order| &mut order.expr).filter(|_| frame.units == WindowFrameUnits::Range) else {
        return Ok(());
    };
    let (Ok(given), offsets) = (key.get_type(schema), offsets(frame)) else { return Ok(()) };
    if offsets.iter().any(|offset| is_negative_or_endless(offset)) {
        return plan_err!("the offset of a RANGE must be finite and not negative; swap PRECEDING and FOLLOWING");
    }
    if offsets.is_empty() && !takes_offsets(&given) {
        // Without offsets, both kinds of frame end at the current row's peers.
        frame.units = WindowFrameUnits::Groups;
    } else if let Some(replacement) = checked_key(key, &given, &offsets)? {
        *key = replacement;
    }
    Ok(())
}

/// Such a frame reaches the other way than its words say, so the summaries of a split key would lack its rows.
fn is_negative_or_endless(offset: &str) -> bool {
    match offset.trim().parse::<f64>() {
        Ok(number) => number < 0.0 || !number.is_finite(),
        Err(_) => parse_interval_month_day_nano(offset).is_ok_and(|span| length(span) < 0),
    }
}

/// Whether DataFusion accepts a RANGE over this type.
fn takes_offsets(key: &DataType) -> bool {
    use DataType::{Boolean, Date32, Date64, Null, Timestamp};
    key.is_numeric() || key.is_string() || matches!(key, Boolean | Date32 | Date64 | Null | Timestamp(..))
}

fn checked_key(key: &Expr, given: &DataType, offsets: &[&str]) -> Result<Option<Expr>> {
    let is_number = |offset: &&str| offset.trim().parse::<f64>().is_ok();
    let are_multiples_of = |nanoseconds: i64| {
        let is_multiple = |span: IntervalMonthDayNano| span.nanoseconds % nanoseconds == 0;
        offsets.iter().all(|offset| !is_number(offset) && parse_interval_month_day_nano(offset).is_ok_and(is_multiple))
    };
    let fit = |kind: &DataType| offsets.iter().all(|&offset| ScalarValue::try_from_string(offset.into(), kind).is_ok());
    let digits = offsets.iter().filter_map(|offset| Some(offset.split_once('.')?.1.len())).max().unwrap_or(0);
    Ok(match given {
        DataType::Date32 | DataType::Date64 if !are_multiples_of(NANOSECONDS_IN_DAY) => {
            return plan_err!(
                "a RANGE over dates takes whole days, as in INTERVAL '7 days'; for hours, cast to TIMESTAMP"
            );
        }
        &DataType::Decimal128(_, scale) if digits > scale.max(0) as usize => {
            return plan_err!("a RANGE has more digits after the point than its key; cast the key to DOUBLE");
        }
        DataType::Decimal128(..) if offsets.iter().any(|offset| offset.contains(['e', 'E'])) => {
            return plan_err!("a RANGE over decimals takes a number without an exponent");
        }
        DataType::Timestamp(..) if offsets.iter().any(is_number) => {
            return plan_err!("a RANGE over timestamps takes an interval, as in INTERVAL '7 days'");
        }
        DataType::Time32(_) | DataType::Time64(_) if offsets.iter().any(is_number) => {
            return plan_err!("a RANGE over times takes an interval, as in INTERVAL '1 hour'");
        }
        // As times of one day. So, as in PostgreSQL, a frame does not reach round midnight.
        DataType::Time32(_) | DataType::Time64(_) => {
            let steps = [
                DataType::Time64(TimeUnit::Nanosecond),
                DataType::Int64,
                DataType::Timestamp(TimeUnit::Nanosecond, None),
            ];
            Some(steps.into_iter().fold(key.clone(), cast))
        }
        DataType::Timestamp(unit, _) if !are_multiples_of(nanoseconds_in(*unit)) && are_multiples_of(1) => {
            return plan_err!("a RANGE is finer than its timestamps; cast them to TIMESTAMP(9)");
        }
        number if number.is_numeric() && offsets.iter().all(is_number) && !fit(number) => {
            let wide = match *number {
                DataType::Decimal128(_, scale) => DataType::Decimal128(38, scale),
                _ => DataType::Int64,
            };
            if !fit(&wide) {
                return plan_err!("a RANGE does not fit the type of its key; cast the key to DOUBLE");
            }
            Some(cast(key.clone(), wide))
        }
        _ => None,
    })
}

fn nanoseconds_in(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1_000_000_000,
        TimeUnit::Millisecond => 1_000_000,
        TimeUnit::Microsecond => 1_000,
        TimeUnit::Nanosecond => 1,
    }
}

fn offsets(frame: &WindowFrame) -> Vec<&str> {
    let offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => offset.try_as_str()?,
        WindowFrameBound::CurrentRow => None,
    });
    offsets.collect()
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) OVER (ORDER BY DATE '2027-01-01' + y::INT RANGE BETWEEN INTERVAL '1 day' PRECEDING AND
         INTERVAL '1 hour' PRECEDING) FROM u WHERE k = 1",
        "1; 1",
        "error: whole days",
    );
    crate::tests::assert_fixed("SELECT rank() OVER (ORDER BY TIME '10:00:00')", "error: Cannot run range", "1");
}
