//! Tells a clause that could link a subquery to its outer query, as `orders.id = id` could, from one that only reads the
//! subquery's own table, as `max(orders.id)` does.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::BinaryOperator::{And, Multiply, Or};
use datafusion::sql::sqlparser::ast::{Expr, VisitMut, VisitorMut};

/// Whether two columns meet in it, other than as factors or in separate conditions, or any is not written as `table.column`.
pub fn may_link_rows(clause: &mut impl VisitMut) -> bool {
    clause.visit(&mut Operands(Vec::new())).is_break()
}

/// For each expression that is being visited, how many of its operands have columns.
struct Operands(Vec<usize>);

impl VisitorMut for Operands {
    type Break = ();

    fn pre_visit_expr(&mut self, part: &mut Expr) -> ControlFlow<()> {
        self.0.push(match part {
            Expr::CompoundIdentifier(names) if names.len() == 2 => 1,
            Expr::CompoundIdentifier(_) | Expr::Identifier(_) => return ControlFlow::Break(()),
            _ => 0,
        });
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, part: &mut Expr) -> ControlFlow<()> {
        let with_columns = self.0.pop().unwrap_or(0);
        if with_columns > 1 && !matches!(part, Expr::BinaryOp { op: And | Or | Multiply, .. }) {
            return ControlFlow::Break(());
        }
        self.0.last_mut().into_iter().for_each(|outer| *outer += with_columns.min(1));
        ControlFlow::Continue(())
    }
}
