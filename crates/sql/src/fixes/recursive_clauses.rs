//! After WITH RECURSIVE, DataFusion takes the two branches of every UNION in the list and drops the rest of its query:
//! ORDER BY, LIMIT, its own WITH, and BY NAME. It also overlooks a recursion inside a subquery.
//!
//! A query that does not recur is put in brackets, where it is planned as usual. In one that does, these are refused.

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{Cte, Expr, Query, SetExpr, SetOperator, Visit, visit_relations};

use crate::syntax::{each_expression, is_by_name, last_name, normalized, query_of};

pub fn keep(query: &mut Query) -> Result<()> {
    query.with.iter_mut().filter(|with| with.recursive).flat_map(|with| &mut with.cte_tables).try_for_each(keep_in)
}

fn keep_in(Cte { alias, query, .. }: &mut Cte) -> Result<()> {
    let name = normalized(&alias.name);
    let has_clauses = query.with.is_some() || query.order_by.is_some() || query.limit_clause.is_some();
    let with_recurs = reads(&query.with, &name);
    let SetExpr::SetOperation { op: SetOperator::Union, right, set_quantifier, .. } = &mut *query.body else {
        return Ok(());
    };
    if !reads(right, &name) && !with_recurs {
        let whole = (**query).clone();
        **query = query_of(SetExpr::Query(whole.into()));
        return Ok(());
    }
    if has_clauses || is_by_name(set_quantifier) {
        return plan_err!(
            "{name} is recursive, so it takes no ORDER BY, LIMIT, BY NAME or WITH; write them outside it"
        );
    }
    // A WITH of the repeated branch may give the recursion further names.
    let mut names = vec![name.clone()];
    if let SetExpr::Query(branch) = &**right {
        for named in branch.with.iter().flat_map(|with| &with.cte_tables) {
            let recurs = names.iter().any(|name| reads(&named.query, name));
            names.extend(recurs.then(|| normalized(&named.alias.name)));
        }
    }
    let mut is_in_subquery = false;
    each_expression(right, |part| {
        if let Expr::Subquery(subquery) | Expr::Exists { subquery, .. } | Expr::InSubquery { subquery, .. } = part {
            is_in_subquery |= names.iter().any(|name| reads(subquery, name));
        }
    });
    if is_in_subquery { plan_err!("{name} cannot read itself inside a subquery; join it in FROM") } else { Ok(()) }
}

fn reads(tree: &impl Visit, name: &str) -> bool {
    let found = visit_relations(tree, |table| match table.0.len() == 1 && last_name(table) == name {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    });
    found.is_break()
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION ALL SELECT 2 ORDER BY n LIMIT 1) SELECT count(*) FROM r",
        "2",
        "1",
    );
}
