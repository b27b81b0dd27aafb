//! In a FROM, `range` and `generate_series` take only literals: BIGINTs, dates, or timestamps in nanoseconds, and both
//! bounds of one type.
//!
//! Each argument is computed as a SELECT would compute it, with our casts and checks, and is then given such a type.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use itertools::Itertools;
use reweave_functions::intervals::AS_INTERVAL;
use reweave_functions::times::{END_OF_RULES, UTC};

use crate::dialect::typing::has_own_zone;
use crate::optimizer::optimize;
use crate::rules::simplify::Simplifier;

pub fn evaluate(arguments: Vec<Expr>, state: &SessionState) -> Result<Vec<Expr>> {
    let values: Vec<_> = arguments.into_iter().map(|argument| value_of(argument, state)).try_collect()?;
    let timestamp = values.iter().find_map(|value| match value.data_type() {
        DataType::Timestamp(_, zone) => Some(DataType::Timestamp(TimeUnit::Nanosecond, zone)),
        _ => None,
    });
    let typed = |value: ScalarValue| match (value.data_type(), &timestamp) {
        (DataType::Timestamp(unit, None), Some(timestamp)) => {
            value.cast_to(&DataType::Timestamp(unit, Some(UTC.into())))?.cast_to(timestamp)
        }
        (DataType::Timestamp(..) | DataType::Date32, Some(timestamp)) => value.cast_to(timestamp),
        (DataType::Duration(_), _) => value_of(AS_INTERVAL.call([lit(value)]), state),
        (given, _) if given.is_integer() && value.is_null() => Ok(ScalarValue::Null),
        (given, _) if given.is_integer() => value.cast_to(&DataType::Int64),
        _ => Ok(value),
    };
    let values: Vec<_> = values.into_iter().map(typed).try_collect()?;
    let is_late = |it: &_| matches!(it, ScalarValue::TimestampNanosecond(Some(ticks), _) if ticks / 1_000_000_000 >= END_OF_RULES);
    if timestamp.as_ref().is_some_and(has_own_zone) && values.iter().any(is_late) {
        return plan_err!("summer time is known only before 2100; cast the bounds of this series to TIMESTAMP");
    }
    Ok(values.into_iter().map(lit).collect())
}

fn value_of(argument: Expr, state: &SessionState) -> Result<ScalarValue> {
    let is_constant = !argument.is_volatile() && !argument.contains_scalar_subquery() && !argument.contains_outer();
    if is_constant
        && let select = LogicalPlanBuilder::empty(true).project([argument.alias("argument")])?.build()?
        && let LogicalPlan::Projection(mut select) = optimize(select, state)?
    {
        return Simplifier::new(DFSchema::empty().into(), state).evaluate(&select.expr.remove(0));
    }
    plan_err!("a series in FROM takes only constants; for other bounds, write SELECT unnest(generate_series(...))")
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM range(3::INT)", "error: must be an INTEGER", "3");
}
