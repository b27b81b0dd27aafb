//! DataFusion rounds the offsets of a RANGE frame to the type of its key, so that 12 hours over dates are no days. It
//! also refuses to order a window by a time of day or by a duration.
//!
//! Offsets that would be rounded are refused, and those keys become numbers. This must come before coercion, while the
//! offsets are still text.

use datafusion::arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Expr, ExprSchemable, WindowFrame, WindowFrameBound, WindowFrameUnits, cast};
use reweave_functions::intervals::INTERVAL_LENGTH;

pub fn check_keys(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::WindowFunction(call) = part
        && call.params.window_frame.units == WindowFrameUnits::Range
        && let Some(key) = call.params.order_by.first_mut().map(|order| &mut order.expr)
        && let Ok(given) = key.get_type(schema)
        && let Some(replacement) = checked_key(key, &given, &offsets(&call.params.window_frame))?
    {
        *key = replacement;
    }
    Ok(())
}

fn checked_key(key: &Expr, given: &DataType, offsets: &[&str]) -> Result<Option<Expr>> {
    let is_whole_days = |offset: &&str| {
        offset.parse::<f64>().is_err() && parse_interval_month_day_nano(offset).is_ok_and(|span| span.nanoseconds == 0)
    };
    let digits = offsets.iter().filter_map(|offset| Some(offset.split_once('.')?.1.len())).max().unwrap_or(0);
    Ok(match given {
        // DataFusion refuses these keys, since it cannot add an offset to one. Without offsets, a number will do.
        DataType::Interval(_) | DataType::Duration(_) if offsets.is_empty() => {
            Some(INTERVAL_LENGTH.call([key.clone()]))
        }
        DataType::Time64(_) if offsets.is_empty() => Some(cast(key.clone(), DataType::Int64)),
        DataType::Time32(_) if offsets.is_empty() => Some(cast(key.clone(), DataType::Int32)),
        DataType::Date32 if !offsets.iter().all(is_whole_days) => {
            return plan_err!(
                "a RANGE over dates takes whole days, as in INTERVAL '7 days'; for hours, cast to TIMESTAMP"
            );
        }
        &DataType::Decimal128(_, scale) if digits > scale.max(0) as usize => {
            return plan_err!("a RANGE has more digits after the point than its key; cast the key to DOUBLE");
        }
        _ => None,
    })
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
