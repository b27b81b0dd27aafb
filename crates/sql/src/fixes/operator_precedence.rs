//! DataFusion's parser reads `a IS DISTINCT FROM b AND c` as `a IS DISTINCT FROM (b AND c)`. It also binds `||` as
//! tightly as `*`, and `^` more loosely than `+`.
//!
//! Brackets that the author wrote are nodes of the tree. So a bare operator under one that binds tighter can only be
//! such a mistake, and is rotated upwards until it is in its place.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator};

use crate::dialect::division::Rule;
use crate::syntax::take;

/// Corrects the top operator of `expr`. Its operands must have been corrected already.
pub fn correct(expr: &mut Expr) {
    match expr {
        Expr::BinaryOp { left, op, right } if tightness(op).is_some() => {
            *expr = join(take(left), op.clone(), take(right))
        }
        _ => rotate(expr),
    }
}

/// As in PostgreSQL and DuckDB, for the operators that compute a value.
fn tightness(operator: &BinaryOperator) -> Option<u8> {
    use BinaryOperator::*;
    match operator {
        StringConcat | BitwiseAnd | BitwiseOr | PGBitwiseShiftLeft | PGBitwiseShiftRight => Some(0),
        Plus | Minus => Some(1),
        Multiply | Divide | DuckIntegerDivide | Modulo => Some(2),
        Custom(_) if Rule::of_operator(operator).is_some() => Some(2),
        BitwiseXor => Some(3),
        _ => None,
    }
}

/// The loosest operator becomes the root, and of several the last.
fn join(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    let of_root = |operand: &Expr| if let Expr::BinaryOp { op, .. } = operand { tightness(op) } else { None };
    let [before, own, after] = [of_root(&left), tightness(&op), of_root(&right)].map(|it| it.unwrap_or(u8::MAX));
    let binary = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    match (left, right) {
        (left, Expr::BinaryOp { left: middle, op: root, right }) if after <= own.min(before) => {
            binary(join(left, op, *middle), root, *right)
        }
        (Expr::BinaryOp { left, op: root, right: middle }, right) if before < own => {
            binary(*left, root, join(*middle, op, right))
        }
        (left, right) => binary(left, op, right),
    }
}

/// Turns `tight (x loose y)` into `(tight x) loose y`.
fn rotate(tight: &mut Expr) {
    use BinaryOperator::{And, Or};
    let (operand, looser) = match tight {
        Expr::IsDistinctFrom(_, operand)
        | Expr::IsNotDistinctFrom(_, operand)
        | Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => (operand, &[And, Or][..]),
        Expr::BinaryOp { op: And, right: operand, .. } => (operand, &[Or][..]),
        _ => return,
    };
    match take(operand) {
        Expr::BinaryOp { left, op, right } if looser.contains(&op) => {
            *operand = left;
            rotate(tight);
            *tight = Expr::BinaryOp { left: Box::new(take(tight)), op, right };
        }
        other => **operand = other,
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT true IS DISTINCT FROM false AND false", "true", "false");
    crate::tests::assert_fixed("SELECT '1' || 2 * 3", "error: Utf8 * Int64", "16");
}
