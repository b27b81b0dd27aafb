//! DataFusion reads an integer beside a date as days since 1970, so that `day >= 20270105` is always false.
//!
//! Coercion shows each such place as a cast, which is refused. PostgreSQL, DuckDB and Spark have no such cast either.
//! Between a number and any other time, a cast counts in the unit of the time's type, which a script does not see.
//! Spark counts seconds. Those casts are refused too.

use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};
use reweave_functions::casts::has_part;

use crate::dialect::typing::is_date;

pub fn refuse(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = part
        && (is_date(field.data_type()) || field.data_type().is_nested())
        && has_part(&expr.get_type(schema)?, field.data_type(), |from, to| from.is_integer() && is_date(to))
    {
        let number = expr.human_display();
        return plan_err!(
            "{number} is a number, where a date is needed. Write DATE '2027-01-04', or DATE '1970-01-01' + days"
        );
    }
    Ok(())
}

/// This must come before coercion, which adds days to a date by such a cast.
pub fn refuse_counts_of_time(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let (Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })) = part else { return Ok(()) };
    let (Ok(from), value) = (expr.get_type(schema), expr.human_display()) else { return Ok(()) };
    if has_part(&from, field.data_type(), |from, to| from.is_numeric() && to.is_temporal() && !is_date(to)) {
        return plan_err!(
            "{value} is a number, where a time is needed. Write to_timestamp(seconds), epoch_ms(milliseconds), or \
             n * INTERVAL '1 hour'"
        );
    }
    if has_part(&from, field.data_type(), |from, to| from.is_temporal() && to.is_numeric()) {
        return plan_err!("{value} is a time, and cannot be cast to a number. Write epoch(time) for seconds");
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT DATE '2027-01-06' >= 20270105", "false", "error: a date is needed");
}
