//! In ORDER BY, a name on its own means the output's column first, and a name inside an expression the input's.
//! DataFusion takes the output's in both cases.
//!
//! Where that could matter, the keys are computed in the SELECT list, which sees only the input, and a SELECT around it
//! hides them:
//!
//! ```text
//! SELECT -v AS v FROM t ORDER BY v % 3
//! = SELECT * EXCLUDE (key) FROM (SELECT -v AS v, v % 3 AS key FROM t) ORDER BY key
//! ```

use std::ops::ControlFlow;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, OrderBy, OrderByExpr, OrderByKind, Select, SelectItem, SetExpr, TableFactor, VisitMut, VisitorMut,
};

use crate::syntax::{Names, column_name, each_own_expression, has_subquery, identifier, normalized, number, parser};

pub fn keys(order: &mut Option<OrderBy>) -> &mut [OrderByExpr] {
    match order {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
        _ => &mut [],
    }
}

/// Returns the names of the items that it adds, which are for [`hide`].
pub fn move_keys(select: &mut Select, order: &mut Option<OrderBy>, inputs: &Names, outputs: &[String]) -> Vec<String> {
    // DataFusion reads these keys rightly, and compares them with those of ORDER BY as they are written.
    if matches!(select.distinct, Some(Distinct::On(_))) {
        return Vec::new();
    }
    let aliases = aliases(select);
    let mut open = Vec::new();
    for OrderByExpr { expr: key, .. } in keys(order) {
        let is_among = |names: &[String]| bare_name(key).is_some_and(|name| names.contains(&name));
        if matches!(key, Expr::Value(_)) || is_among(&aliases) {
            continue;
        }
        match position_of(key, select) {
            Some(position) => *key = number(position),
            None if is_among(outputs) => {}
            None => open.push(key),
        }
    }
    let has_two_meanings = |part: &Expr| {
        let meanings = column_name(part).and_then(|name| Some((inputs.get(&name)?.is_some(), aliases.contains(&name))));
        meanings.is_some_and(|(is_shared, is_alias)| is_alias || is_shared)
    };
    if !open.iter_mut().any(|key| has_part(key, has_two_meanings) || has_subquery(key)) {
        return Vec::new();
    }
    let is_output = |part: &Expr| bare_name(part).is_some_and(|it| outputs.contains(&it) && !inputs.contains_key(&it));
    let mut mover = Mover { items: &mut select.projection, is_output, moved: Vec::new() };
    for key in open {
        let _ = key.visit(&mut mover);
    }
    mover.moved
}

/// Puts a SELECT around `select` that leaves out the `moved` keys.
pub fn hide(select: &mut Select, moved: Vec<String>) -> Result<()> {
    if moved.is_empty() {
        return Ok(());
    }
    if select.distinct == Some(Distinct::Distinct) {
        return plan_err!("after SELECT DISTINCT, ORDER BY can use only what is selected; sort in an outer query");
    }
    let around = format!("SELECT * EXCLUDE ({}) FROM (SELECT 1)", moved.join(", "));
    let inner = std::mem::replace(select, parser(&around).parse_select().expect("a template is SQL"));
    if let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation {
        *subquery.body = SetExpr::Select(inner.into());
    }
    Ok(())
}

/// Moves the largest parts that use no column of the output.
struct Mover<'a, F> {
    items: &'a mut Vec<SelectItem>,
    is_output: F,
    moved: Vec<String>,
}

impl<F: Fn(&Expr) -> bool> VisitorMut for Mover<'_, F> {
    type Break = ();

    fn pre_visit_expr(&mut self, part: &mut Expr) -> ControlFlow<()> {
        if !matches!(part, Expr::Value(_)) && !has_part(part, &self.is_output) {
            let name = format!("__key_{}", self.moved.len());
            let expr = std::mem::replace(part, Expr::Identifier(identifier(&name)));
            self.items.push(SelectItem::ExprWithAlias { expr, alias: identifier(&name) });
            self.moved.push(name);
        }
        ControlFlow::Continue(())
    }
}

/// The names that the output gives to something other than the input's column of that name.
fn aliases(select: &Select) -> Vec<String> {
    let named = select.projection.iter().flat_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => vec![(expr, alias)],
        SelectItem::Wildcard(star) | SelectItem::QualifiedWildcard(_, star) => {
            star.opt_replace.iter().flat_map(|all| &all.items).map(|item| (&item.expr, &item.column_name)).collect()
        }
        _ => Vec::new(),
    });
    let named = named.map(|(expr, alias)| (column_name(expr), normalized(alias)));
    named.filter(|(own, alias)| own.as_ref() != Some(alias)).map(|(_, alias)| alias).collect()
}

/// In `SELECT sum(v) AS v ... ORDER BY sum(v)`, DataFusion would sum the output's column again.
fn position_of(key: &Expr, select: &Select) -> Option<usize> {
    let mut items = select.projection.iter().map_while(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    });
    items.position(|item| item == key).map(|index| index + 1)
}

fn bare_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => bare_name(inner),
        Expr::Identifier(name) => Some(normalized(name)),
        _ => None,
    }
}

fn has_part(expr: &mut Expr, is_wanted: impl Fn(&Expr) -> bool) -> bool {
    let mut found = false;
    each_own_expression(expr, |part| found |= is_wanted(part));
    found
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT -y AS y FROM u WHERE k = 1 ORDER BY y + 0", "-3; -1", "-1; -3");
}
