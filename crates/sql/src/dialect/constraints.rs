//! Has a CHECK constraint compute the same parts as Spark does, and in the same types, so that it overflows for the same rows.
//!
//! Spark does not simplify a constraint. It goes from left to right, and skips an operand once the result is settled.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::Operator::{And, IsDistinctFrom, IsNotDistinctFrom, Modulo, Or};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, cast, lit, when};
use itertools::Itertools;
use reweave_functions::Marker;

use crate::plans::{compared_parts, size_of};
use crate::rules::failures::may_fail_for_a_row;

/// A larger operand is not written twice, or nested ones would double with each level.
const MAX_COPIED: usize = 64;

/// Spark makes doubles of a BIGINT that it compares with a float, and of a FLOAT in arithmetic with a decimal.
pub fn widen_to_doubles(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    let widen = |values: Vec<&mut Expr>, narrow: DataType, beside: fn(&DataType) -> bool| {
        if values.iter().any(|it| it.get_type(schema).is_ok_and(|it| beside(&it))) {
            let widened = values.into_iter().filter(|it| it.get_type(schema).is_ok_and(|it| it == narrow));
            widened.for_each(|value| *value = cast(std::mem::take(value), DataType::Float64));
        }
    };
    match part {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.is_numerical_operators() => {
            widen(vec![left, right], DataType::Float32, DataType::is_decimal)
        }
        _ => widen(compared_parts(part), DataType::Int64, DataType::is_floating),
    }
    Ok(())
}

pub fn in_sparks_order(part: Expr, schema: &DFSchema) -> Result<Expr> {
    let first = match &part {
        Expr::BinaryExpr(BinaryExpr { op: And | Or | IsDistinctFrom | IsNotDistinctFrom, .. }) => None,
        Expr::BinaryExpr(BinaryExpr { op: Modulo, right: first, .. } | BinaryExpr { left: first, .. }) => Some(first),
        Expr::InList(test) => Some(&test.expr),
        _ => None,
    };
    let first_is_known = first.map(|it| is_known(it, schema)).transpose()?.flatten();
    let has_no_remainder = divides_float_by_zero(&part, schema)?;
    let (may_fail, result) = (may_fail_for_a_row(&part, schema), part.get_type(schema));
    let mut part = part.map_children(|it| in_sparks_order(it, schema).map(Transformed::yes)).data()?;
    let later: Vec<&mut Expr> = match &mut part {
        // Our simplifier would drop the overflow in `a + 1 > 0 OR true`.
        Expr::BinaryExpr(BinaryExpr { left, op: op @ (And | Or), right }) if may_fail => {
            // It folds even a sealed constant, so one is made to depend on a column.
            if let Some(column) = left.column_refs().into_iter().min().filter(|_| !right.any_column_refs()) {
                **right = when(Expr::Column(column.clone()).is_null(), *right.clone()).otherwise(*right.clone())?;
            }
            let operands =
                [left, right].into_iter().filter(|it| !matches!(&***it, Expr::BinaryExpr(it) if it.op == *op));
            operands.for_each(|it| **it = Marker::Sealed.around(std::mem::take(it)));
            Vec::new()
        }
        Expr::BinaryExpr(BinaryExpr { op: Modulo, left: later, .. } | BinaryExpr { right: later, .. }) => vec![later],
        Expr::InList(test) => test.list.iter_mut().collect(),
        _ => Vec::new(),
    };
    if let Some(guard) = first_is_known {
        for operand in later.into_iter().filter(|it| may_fail_for_a_row(it, schema)) {
            *operand = when(guard.clone(), std::mem::take(operand)).end()?;
        }
    }
    match has_no_remainder {
        Some(test) => when(test, cast(lit(1_i64) % lit(0_i64), result?)).otherwise(part),
        None => Ok(part),
    }
}

/// The test for where Spark fails a remainder that is NaN here.
fn divides_float_by_zero(part: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Modulo, right }) = part else { return Ok(None) };
    if !part.get_type(schema).is_ok_and(|it| it.is_floating()) || size_of(right) > MAX_COPIED {
        return Ok(None);
    }
    let is_zero = in_sparks_order((**right).clone(), schema)?.eq(lit(0_i64));
    Ok(conjunction(is_known(left, schema)?.into_iter().chain([is_zero])))
}

/// A test that fails only where the value is NULL. It repeats none of its arithmetic.
fn is_known(value: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let (mut open, mut tests) = (vec![value], Vec::new());
    while let Some(part) = open.pop() {
        match part {
            Expr::BinaryExpr(it) if it.op.is_numerical_operators() => open.extend([&*it.right, &it.left]),
            Expr::Negative(operand) => open.push(operand),
            Expr::Cast(it) => open.push(&it.expr),
            Expr::Literal(constant, _) if !constant.is_null() => {}
            _ if size_of(part) > MAX_COPIED => {}
            _ => tests.push(in_sparks_order(part.clone(), schema)?.is_not_null()),
        }
    }
    Ok(conjunction(tests.into_iter().unique()))
}
