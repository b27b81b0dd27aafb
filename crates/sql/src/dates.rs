//! A date plus an interval is a date in DataFusion, which drops the hours. If the interval is written with any, the
//! date becomes a timestamp first.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator;

#[derive(Debug)]
pub struct KeepHours;

impl ExprPlanner for KeepHours {
    fn plan_binary_op(&self, mut sum: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let other = match sum.op {
            BinaryOperator::Plus | BinaryOperator::Minus if has_hours(&sum.right) => &mut sum.left,
            BinaryOperator::Plus if has_hours(&sum.left) => &mut sum.right,
            _ => return Ok(PlannerResult::Original(sum)),
        };
        if matches!(other.get_type(schema), Ok(DataType::Date32 | DataType::Date64)) {
            *other = cast(std::mem::take(other), DataType::Timestamp(TimeUnit::Nanosecond, None));
        }
        Ok(PlannerResult::Original(sum))
    }
}

fn has_hours(value: &Expr) -> bool {
    matches!(value, Expr::Literal(ScalarValue::IntervalMonthDayNano(Some(interval)), _) if interval.nanoseconds != 0)
}
