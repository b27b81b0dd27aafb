//! The days of the week count from 0 for Sunday, as in PostgreSQL and DuckDB. Spark's count from 1, so its weekend is
//! `dayofweek(day) IN (1, 7)`, which here would be Monday. No day is 7, so a query that looks for that one is refused.

use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Expr, lit};
use reweave_functions::Marker;

use crate::plans::compared_parts;

pub fn refuse_seventh(part: &mut Expr, _: &DFSchema) -> Result<()> {
    if matches!(part, Expr::AggregateFunction(_) | Expr::WindowFunction(_)) {
        return Ok(());
    }
    let is_equality =
        !matches!(part, Expr::Between(_)) && !matches!(part, Expr::BinaryExpr(it) if it.op.swap() != Some(it.op));
    let parts = compared_parts(part);
    let has = |number: i64| parts.iter().any(|it| **it == lit(number));
    let is_weekday = |value: &&mut Expr| match Marker::SpelledOut.remove((**value).clone().unalias()).data {
        Expr::ScalarFunction(call) if call.name() == "date_part" => {
            call.args[0].as_literal().is_some_and(|it| it.to_string().eq_ignore_ascii_case("dow"))
        }
        _ => false,
    };
    if is_equality && has(7) && !has(0) && parts.iter().any(is_weekday) {
        return plan_err!(
            "no day of the week is 7, since they count from 0 for Sunday; add 1 for Spark's numbers, or write isodow(day) for 1 on Monday"
        );
    }
    Ok(())
}
