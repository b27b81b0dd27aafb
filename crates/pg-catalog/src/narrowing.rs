//! Finds whose columns a query asks for. To list a table's columns opens it, and tools ask for one table after another.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, JoinConstraint, JoinOperator, Query, Select, Visit, Visitor, visit_relations,
};
use reweave_sql::Wanted;

use crate::respell::{plain, text_of};

/// It is narrowed only if a SELECT joins the one `pg_attribute` to a `pg_class` whose name it confines.
pub fn wanted_columns(query: &Query) -> Wanted {
    let mut uses = 0;
    let _ = visit_relations(query, |name| {
        uses += usize::from(crate::table_named(name).is_some_and(|it| it == "pg_attribute"));
        ControlFlow::<()>::Continue(())
    });
    let table = query.visit(&mut FindPattern).break_value().filter(|_| uses == 1);
    Wanted { schema: None, table, with_columns: true }
}

struct FindPattern;

impl Visitor for FindPattern {
    type Break = String;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<String> {
        let of_joins = select.from.iter().flat_map(|it| &it.joins).filter_map(|join| match &join.join_operator {
            JoinOperator::Join(JoinConstraint::On(it)) | JoinOperator::Inner(JoinConstraint::On(it)) => Some(it),
            _ => None,
        });
        let conditions: Vec<_> = of_joins.chain(&select.selection).flat_map(conjuncts).collect();
        let class = conditions.iter().find_map(|it| match it {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => [(left, right), (right, left)]
                .into_iter()
                .find_map(|(one, other)| table_of(one, "attrelid").and(table_of(other, "oid"))),
            _ => None,
        });
        let pattern = conditions.iter().find_map(|it| match it {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                if class.is_some() && table_of(left, "relname") == class =>
            {
                text_of(right).map(|name| name.replace('\\', "_"))
            }
            Expr::Like { negated: false, any: false, expr, pattern, escape_char: None } => {
                text_of(pattern).filter(|_| class.is_some() && table_of(expr, "relname") == class)
            }
            _ => None,
        });
        pattern.map_or(ControlFlow::Continue(()), ControlFlow::Break)
    }
}

fn conjuncts(condition: &Expr) -> Vec<&Expr> {
    match condition {
        Expr::Nested(inner) => conjuncts(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => [conjuncts(left), conjuncts(right)].concat(),
        other => vec![other],
    }
}

/// The `t` of `t.column`.
fn table_of(expr: &Expr, column: &str) -> Option<String> {
    match expr {
        Expr::CompoundIdentifier(parts) if parts.len() == 2 && plain(&parts[1]) == column => Some(plain(&parts[0])),
        _ => None,
    }
}
