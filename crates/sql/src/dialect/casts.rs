//! Casts, written or implied, that give what DuckDB's and PostgreSQL's give. Arrow's cut off a fraction where those
//! round, and spell times in another way. Each such cast stays, and is handed a value that it gets right.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator, TryCast, lit};
use reweave_functions::intervals::AS_INTERVAL;
use reweave_functions::numbers::{DECIMAL_AS_DOUBLE, NEAREST_WHOLE};
use reweave_functions::texts::{LIST_AS_TEXT, TIME_AS_TEXT, WITH_SECONDS, WITHOUT_FRACTION};

use super::typing::{is_date, may_have_hours};
use crate::plans::compared_parts;

pub fn prepare_values(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let converts_decimals = DECIMAL_AS_DOUBLE.is_called_by(part);
    match part {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) => {
            **expr = prepared(std::mem::take(expr), field.data_type(), schema)?
        }
        Expr::ScalarFunction(call) if call.name() == "date_part" => {
            if let [_, value] = &mut call.args[..]
                && matches!(value.get_type(schema)?, DataType::Duration(_))
            {
                *value = AS_INTERVAL.call([std::mem::take(value)]);
            }
        }
        // Now that types are known, it is clear where this does nothing.
        Expr::ScalarFunction(call) if converts_decimals && !call.args[0].get_type(schema)?.is_decimal() => {
            *part = call.args.remove(0)
        }
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right }) => {
            refuse_lost_hours(left, right, schema)?;
            refuse_lost_hours(right, left, schema)?;
        }
        Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => in_microseconds(compared_parts(part), schema),
        _ => {}
    }
    Ok(())
}

fn prepared(value: Expr, to: &DataType, schema: &DFSchema) -> Result<Expr> {
    let value = match value {
        // 1.005 rounds as it is written, not as the double just below it.
        Expr::Literal(ScalarValue::Float64(Some(float)), _) if to.is_integer() || to.is_decimal() => {
            lit(float.to_string())
        }
        other => other,
    };
    let from = value.get_type(schema)?;
    Ok(match (&from, to) {
        (DataType::Decimal128(_, 1..), _) if to.is_integer() => NEAREST_WHOLE.call([value]),
        _ if from.is_floating() && to.is_integer() => NEAREST_WHOLE.call([value]),
        _ if from.is_string() && to.is_integer() => WITHOUT_FRACTION.call([value]),
        (_, DataType::Timestamp(..) | DataType::Date32) if from.is_string() => WITH_SECONDS.call([value]),
        (DataType::Timestamp(..) | DataType::Time64(_), _) if to.is_string() => TIME_AS_TEXT.call([value]),
        _ if from.is_list() && to.is_string() => LIST_AS_TEXT.call([value]),
        (DataType::Duration(_), DataType::Interval(_)) => AS_INTERVAL.call([value]),
        _ => value,
    })
}

/// DataFusion compares a timestamp with a date or with text in nanoseconds, which fails for '9999-12-31'.
fn in_microseconds(operands: Vec<&mut Expr>, schema: &DFSchema) {
    let in_nanoseconds =
        |value: &Expr| matches!(value.get_type(schema), Ok(DataType::Timestamp(TimeUnit::Nanosecond, _)));
    let is_widened =
        |value: &Expr| matches!(value, Expr::Cast(cast) if in_nanoseconds(value) && !in_nanoseconds(&cast.expr));
    let are_all_widened = operands.iter().all(|operand| is_widened(operand));
    for operand in operands.into_iter().filter(|_| are_all_widened) {
        if let Expr::Cast(Cast { field, .. }) = operand
            && let DataType::Timestamp(_, zone) = field.data_type().clone()
        {
            Arc::make_mut(field).set_data_type(DataType::Timestamp(TimeUnit::Microsecond, zone));
        }
    }
}

/// A date to which hours are added has been cast to a timestamp by now, unless its type was not yet known when the sum
/// was planned.
fn refuse_lost_hours(date: &Expr, span: &Expr, schema: &DFSchema) -> Result<()> {
    // A number of days has been cast to an interval.
    let is_days = matches!(span, Expr::Cast(_));
    if !is_days
        && date.get_type(schema).is_ok_and(|it| is_date(&it))
        && span.get_type(schema).is_ok_and(|it| may_have_hours(span, &it))
    {
        return plan_err!(
            "{} is a date, and would lose the hours added to it; cast it to TIMESTAMP",
            date.human_display()
        );
    }
    Ok(())
}
