//! Lets `DISTINCT` calls share their values, since each different one costs a copy of every row.
//!
//! `count(DISTINCT CASE WHEN paid THEN buyer END)` takes the values of `buyer`, with a filter. And `count(DISTINCT n)` can
//! as well count the wider numbers that `sum(DISTINCT n)` adds up.

use datafusion::common::DFSchema;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Case, Expr, ExprSchemable};
use itertools::Itertools;
use reweave_sql::may_fail;

/// Whether it is a `DISTINCT` call for which a row with a NULL is as good as none.
pub fn skips_nulls(call: &AggregateFunction) -> bool {
    let is_plain = call.params.distinct && call.params.args.len() == 1 && call.params.order_by.is_empty();
    is_plain && is_total(call.func.name())
}

/// Whether the function skips NULLs, and has a state of about the size of one value.
pub fn is_total(function: &str) -> bool {
    matches!(function, "count" | "sum" | "avg" | "min" | "max")
}

pub fn share(calls: &mut [AggregateFunction], schema: &DFSchema) {
    let mut calls = calls.iter_mut().filter(|call| skips_nulls(call)).collect_vec();
    let values = calls.iter().map(|call| chosen(call).map_or(&call.params.args[0], |it| it.1).clone()).collect_vec();
    for call in &mut calls {
        if let Some((test, value)) = chosen(call)
            && values.iter().filter(|other| *other == value).count() > 1
        {
            (call.params.filter, call.params.args) = (Some(test.clone().is_true().into()), vec![value.clone()]);
        }
    }
    for call in calls.into_iter().filter(|call| call.func.name() == "count") {
        let value = &call.params.args[0];
        let is_wider = |other: &&Expr| match other {
            Expr::Cast(cast) if *cast.expr == *value && !value.is_volatile() && !may_fail(other, schema) => {
                let to = cast.field.data_type();
                value.get_type(schema).is_ok_and(|it| it.is_integer()) && (to.is_integer() || to.is_decimal())
            }
            _ => false,
        };
        if let Some(wider) = values.iter().find(is_wider) {
            call.params.args = vec![wider.clone()];
        }
    }
}

/// The test and the column, if the call's value is `CASE WHEN test THEN column END`.
fn chosen(call: &AggregateFunction) -> Option<(&Expr, &Expr)> {
    let Expr::Case(Case { expr: None, when_then_expr, else_expr }) = &call.params.args[0] else { return None };
    let [(test, value)] = &when_then_expr[..] else { return None };
    let is_else_null = else_expr.as_ref().is_none_or(|it| it.as_literal().is_some_and(|it| it.is_null()));
    (is_else_null && value.try_as_col().is_some() && call.params.filter.is_none()).then_some((test, value))
}
