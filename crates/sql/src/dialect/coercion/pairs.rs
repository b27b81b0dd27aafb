//! `BETWEEN`, `IN` and `CASE x WHEN` give all their values one type. For an exact number among floats and other numbers
//! no such type agrees with each of the comparisons, so those are written out.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Between, Case, Expr, ExprSchemable, not};
use itertools::Itertools;

use crate::dialect::constants;
use crate::dialect::typing::digits_of;
use crate::plans::compared_parts;

/// Returns whether the test has been replaced. Each of its comparisons is handed to `coerce`.
pub fn write_out(test: &mut Expr, schema: &DFSchema, coerce: impl Fn(Expr) -> Result<Expr>) -> Result<bool> {
    if !matches!(test, Expr::Between(_) | Expr::InList(_) | Expr::Case(_)) || !is_mixed(&compared_parts(test), schema)?
    {
        return Ok(false);
    }
    let negated_if = |is_negated, test| if is_negated { not(test) } else { test };
    *test = match std::mem::take(test) {
        Expr::Between(Between { expr, negated, low, high }) => {
            negated_if(negated, coerce((*expr).clone().gt_eq(*low))?.and(coerce(expr.lt_eq(*high))?))
        }
        Expr::InList(test) => {
            let kinds: Vec<_> = test.list.iter().map(|item| kind_of(item, schema)).try_collect()?;
            let list_of =
                |kind| test.list.iter().zip(&kinds).filter(|it| it.1 == kind).map(|it| it.0.clone()).collect();
            let tests = kinds.iter().unique().map(|kind| coerce((*test.expr).clone().in_list(list_of(kind), false)));
            negated_if(test.negated, tests.process_results(|it| it.reduce(Expr::or))?.expect("a list has an item"))
        }
        Expr::Case(Case { expr: Some(value), when_then_expr, else_expr }) => {
            let arms =
                when_then_expr.into_iter().map(|(it, result)| Ok((coerce((*value).clone().eq(*it))?.into(), result)));
            Expr::Case(Case { expr: None, when_then_expr: arms.collect::<Result<_>>()?, else_expr })
        }
        other => other,
    };
    Ok(true)
}

fn is_mixed(values: &[&mut Expr], schema: &DFSchema) -> Result<bool> {
    let [value, others @ ..] = values else { return Ok(false) };
    let (given, is_constant) = kind_of(value, schema)?;
    if !is_constant && !given.is_decimal() || value.is_volatile() || value.contains_scalar_subquery() {
        return Ok(false);
    }
    let kinds: Vec<_> = others.iter().map(|it| kind_of(it, schema)).try_collect()?;
    let kinds = kinds.iter().filter(|(given, _)| !given.is_null());
    Ok(kinds.clone().any(|(given, is_constant)| given.is_floating() && !is_constant) && !kinds.clone().all_equal())
}

/// Its type, and whether it is a number that is made of constants. Those are all of one kind.
fn kind_of(value: &Expr, schema: &DFSchema) -> Result<(DataType, bool)> {
    let is_constant = digits_of(value).is_some() || constants::parts_of(value).is_some();
    Ok(if is_constant { (DataType::Float64, true) } else { (value.get_type(schema)?, false) })
}
