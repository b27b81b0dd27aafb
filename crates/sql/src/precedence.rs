//! Mends the parser's reading of `a IS DISTINCT FROM b AND c`, which is `a IS DISTINCT FROM (b AND c)`.
//!
//! Brackets that the author wrote are nodes of the tree. So a bare AND or OR under an operator that binds tighter can
//! only be this mistake, and is rotated upwards until it is in its place.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, UnaryOperator, Value, VisitMut, visit_expressions_mut};

pub fn mend(statement: &mut impl VisitMut) {
    let _ = visit_expressions_mut(statement, |expr| {
        rotate(expr);
        ControlFlow::<()>::Continue(())
    });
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

fn take(expr: &mut Expr) -> Expr {
    std::mem::replace(expr, Expr::value(Value::Null))
}
