//! The keys of RANGE frames.
//!
//! DataFusion rounds the offsets of a RANGE frame to the type of its key: hours beside a date, a fraction beside a
//! decimal or an integer. So the key is made as fine as the offsets. This must come before coercion, while they are
//! text.

use datafusion::arrow::compute::kernels::cast_utils::parse_interval_month_day_nano;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, WindowFrame, WindowFrameBound, WindowFrameUnits, cast,
};
use datafusion::optimizer::OptimizerConfig;
use reweave_functions::intervals::INTERVAL_LENGTH;
use reweave_functions::times::TIMESTAMP;

use super::rewrite_expressions;

pub fn mend_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if !matches!(node, LogicalPlan::Window(_)) {
        return Ok(Transformed::no(node));
    }
    rewrite_expressions(node, |mut part, schema| {
        if let Expr::WindowFunction(call) = &mut part
            && call.params.window_frame.units == WindowFrameUnits::Range
            && let Some(key) = call.params.order_by.first_mut().map(|order| &mut order.expr)
            && let Ok(given) = key.get_type(schema)
            && let Some(mended) = mended(key, &given, &offsets(&call.params.window_frame))
        {
            *key = mended;
            return Ok(Transformed::yes(part));
        }
        Ok(Transformed::no(part))
    })
}

fn mended(key: &Expr, given: &DataType, offsets: &[&str]) -> Option<Expr> {
    let has_hours = |offset: &&str| {
        offset.parse::<f64>().is_err() && parse_interval_month_day_nano(offset).is_ok_and(|span| span.nanoseconds != 0)
    };
    let digits = offsets.iter().filter_map(|offset| i8::try_from(offset.split_once('.')?.1.len()).ok()).max();
    let to = match (given, digits) {
        // DataFusion refuses these keys, since it cannot add an offset to one. Without offsets, a number will do.
        (DataType::Interval(_) | DataType::Duration(_), _) if offsets.is_empty() => {
            return Some(INTERVAL_LENGTH.call([key.clone()]));
        }
        (DataType::Time64(_), _) if offsets.is_empty() => DataType::Int64,
        (DataType::Time32(_), _) if offsets.is_empty() => DataType::Int32,
        // DataFusion would not read a bare number as days.
        (DataType::Date32, _) if !offsets.is_empty() && offsets.iter().all(|days| days.parse::<u32>().is_ok()) => {
            DataType::Int64
        }
        (DataType::Date32, _) if offsets.iter().any(has_hours) => TIMESTAMP,
        (&DataType::Decimal128(_, scale), Some(digits)) if digits > scale => DataType::Decimal128(38, digits),
        (_, Some(digits)) if given.is_integer() => DataType::Decimal128(38, digits),
        _ => return None,
    };
    Some(cast(key.clone(), to))
}

fn offsets(frame: &WindowFrame) -> Vec<&str> {
    let offsets = [&frame.start_bound, &frame.end_bound].into_iter().filter_map(|bound| match bound {
        WindowFrameBound::Preceding(offset) | WindowFrameBound::Following(offset) => offset.try_as_str()?,
        WindowFrameBound::CurrentRow => None,
    });
    offsets.collect()
}
