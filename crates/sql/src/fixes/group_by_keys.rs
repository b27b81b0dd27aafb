//! DataFusion misreads three kinds of key. GROUP BY ALL takes constants too, so that a total has no row for no input. A
//! number in ROLLUP is taken for a constant, and not for a position in the SELECT list. And `GROUP BY (a, b)` is one
//! struct.
//!
//! Each is written out as a plain list of keys.

use std::collections::HashSet;
use std::sync::LazyLock;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Select, SelectItem, Value};

use crate::syntax::{Names, column_name, each_expression, each_own_expression, name_of_call, normalized, number};

pub fn spell_out(select: &mut Select) {
    match &mut select.group_by {
        GroupByExpr::All(_) => {
            if let Some(positions) = positions_of_keys(&mut select.projection) {
                select.group_by = GroupByExpr::Expressions(positions, Vec::new());
            }
        }
        GroupByExpr::Expressions(keys, _) => {
            let unpacked = std::mem::take(keys).into_iter().flat_map(|key| match key {
                Expr::Tuple(keys) if !keys.is_empty() => keys,
                key => vec![key],
            });
            *keys = unpacked.collect();
        }
    }
}

/// In a grouping set DataFusion takes a number for a constant, and not for the position of an item.
pub fn name_positions(select: &mut Select, inputs: &Names) -> Result<()> {
    let GroupByExpr::Expressions(keys, _) = &mut select.group_by else { return Ok(()) };
    for key in keys {
        let (Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets)) = key else { continue };
        for key in sets.iter_mut().flatten() {
            if let Expr::Value(value) = key
                && let Value::Number(position, _) = &value.value
            {
                let Some(name) = name_at(position, &select.projection, inputs) else {
                    return plan_err!("item {position} is in a grouping set, so give it a name that no column has");
                };
                *key = name;
            }
        }
    }
    Ok(())
}

fn name_at(position: &str, items: &[SelectItem], inputs: &Names) -> Option<Expr> {
    let items = items.get(..position.parse().ok()?)?;
    let has_star = items.iter().any(|item| matches!(item, SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..)));
    match items.last().filter(|_| !has_star)? {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if column_name(expr).is_some() => {
            Some(expr.clone())
        }
        SelectItem::ExprWithAlias { alias, .. } if !inputs.contains_key(&normalized(alias)) => {
            Some(Expr::Identifier(alias.clone()))
        }
        _ => None,
    }
}

/// Gives `None` where DataFusion's own choice will do: beside `*`, and without an aggregate.
fn positions_of_keys(items: &mut [SelectItem]) -> Option<Vec<Expr>> {
    static AGGREGATES: LazyLock<HashSet<String>> =
        LazyLock::new(|| reweave_functions::session_state().aggregate_functions().keys().cloned().collect());
    let (mut positions, mut has_aggregate) = (Vec::new(), false);
    for (item, position) in items.iter_mut().zip(1..) {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { return None };
        let (mut aggregates, mut varies) = (false, false);
        each_own_expression(expr, |part| {
            aggregates |=
                matches!(part, Expr::Function(call) if call.over.is_none() && AGGREGATES.contains(&name_of_call(call)))
        });
        each_expression(expr, |part| varies |= column_name(part).is_some());
        has_aggregate |= aggregates;
        positions.extend((varies && !aggregates).then(|| number(position)));
    }
    has_aggregate.then_some(positions)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT 'all', count(*) FROM t WHERE x > 9 GROUP BY ALL", "", "all 0");
    crate::tests::assert_fixed(
        "SELECT k, count(*) FROM u WHERE k = 1 GROUP BY ROLLUP (1)",
        "error: GROUP BY",
        "1 2; NULL 2",
    );
    crate::tests::assert_fixed(
        "SELECT k, y FROM u WHERE k = 1 GROUP BY (k, y)",
        "error: must be in GROUP BY",
        "1 1; 1 3",
    );
}
