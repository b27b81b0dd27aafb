//! After `a FULL JOIN b USING (k)`, a bare `k` is whichever side has a value. DataFusion always takes the left side's,
//! which is NULL for the rows that only the right has, and its plan no longer shows whether `k` or `a.k` was written.
//! So a query that would see that column is refused.

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, plan_datafusion_err};
use datafusion::sql::sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, Query, Select, SelectItem, SetExpr, TableFactor, TableWithJoins, Visit,
    Visitor, visit_expressions,
};

pub fn refuse_merged_columns(statement: &impl Visit) -> Result<()> {
    statement.visit(&mut Check).break_value().map_or(Ok(()), Err)
}

struct Check;

impl Visitor for Check {
    type Break = DataFusionError;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<DataFusionError> {
        if !sees_merged_column(&query.body, query) {
            return ControlFlow::Continue(());
        }
        ControlFlow::Break(plan_datafusion_err!(
            "the shared column of a RIGHT or FULL join with USING or NATURAL cannot be used by its bare name or \
             through *; join with ON, and write coalesce(a.k, b.k)"
        ))
    }
}

fn sees_merged_column(body: &SetExpr, query: &Query) -> bool {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            sees_merged_column(left, query) || sees_merged_column(right, query)
        }
        SetExpr::Select(select) => select.from.iter().any(|tables| merges_for(tables, select, query)),
        _ => false,
    }
}

fn merges_for(tables: &TableWithJoins, select: &Select, query: &Query) -> bool {
    let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
    let merges = tables.joins.iter().any(|join| {
        let (JoinOperator::Right(constraint)
        | JoinOperator::RightOuter(constraint)
        | JoinOperator::FullOuter(constraint)) = &join.join_operator
        else {
            return false;
        };
        match constraint {
            JoinConstraint::Natural => true,
            // A later USING would look the column up by its bare name too.
            JoinConstraint::Using(_) if has_star || tables.joins.last() != Some(join) => true,
            JoinConstraint::Using(names) => names.iter().filter_map(|name| name.0.last()?.as_ident()).any(|name| {
                let is_bare_use = |expr: &Expr| match expr {
                    Expr::Identifier(used) if used.value.eq_ignore_ascii_case(&name.value) => ControlFlow::Break(()),
                    _ => ControlFlow::Continue(()),
                };
                // Inside FROM, the name belongs to a side.
                let outside = Select { from: Vec::new(), ..select.clone() };
                visit_expressions(&outside, is_bare_use).is_break()
                    || visit_expressions(&query.order_by, is_bare_use).is_break()
            }),
            _ => false,
        }
    });
    let mut factors = tables.joins.iter().map(|join| &join.relation).chain([&tables.relation]);
    merges
        || factors.any(|factor| match factor {
            TableFactor::NestedJoin { table_with_joins, .. } => merges_for(table_with_joins, select, query),
            _ => false,
        })
}
