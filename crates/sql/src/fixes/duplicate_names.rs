//! DataFusion finds columns by their names, and leaves casts and brackets out of names. So it refuses `SELECT k, k` and
//! `GROUP BY day::date, day::time`, and sorts by `v::TEXT` where ORDER BY says `v`.
//!
//! The columns of a SELECT that would clash are given different names.

use std::collections::{HashMap, HashSet};

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Ident, OrderBy, Select, SelectItem, WindowType};

use super::order_by_names;
use crate::syntax::{each_expression, fill, has_subquery, number, take};

pub fn tell_apart(select: &mut Select, order: &mut Option<OrderBy>) {
    spell_out_keys(select, order);
    alias_items(select, order);
}

fn is_column(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// Whether ORDER BY has a part that DataFusion would mistake for this item, as `v` for `v::TEXT`.
fn is_mistaken(item: &Expr, order: &mut Option<OrderBy>) -> bool {
    let unqualified_name = |expr: &Expr| {
        let mut expr = expr.clone();
        each_expression(&mut expr, |part| {
            if let Expr::CompoundIdentifier(names) = part {
                *part = Expr::Identifier(names.remove(names.len() - 1));
            }
        });
        name_of(&expr)
    };
    let mut found = false;
    if order.is_some() && name_of(item) != item.to_string().to_lowercase() {
        let name = unqualified_name(item);
        each_expression(order, |part| found = found || unqualified_name(part) == name);
    }
    found
}

/// Roughly the name that DataFusion would give to the expression's column.
fn name_of(expr: &Expr) -> String {
    let mut bare = expr.clone();
    each_expression(&mut bare, |part| match part {
        Expr::Cast { expr: inner, .. } | Expr::Nested(inner) => *part = take(inner),
        Expr::TypedString(typed) => *part = Expr::Value(typed.value.clone()),
        _ => {}
    });
    bare.to_string().to_lowercase()
}

fn alias_items(select: &mut Select, order: &mut Option<OrderBy>) {
    let is_alone = select.projection.len() == 1 && order.is_none();
    let has_star =
        select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(all) if all.to_string().is_empty()));
    let mut items: Vec<_> = select.projection.iter_mut().zip(1..).collect();
    // A column keeps its name, and a cast of it gives way.
    items.sort_by_key(|(item, _)| !matches!(item, SelectItem::UnnamedExpr(expr) if is_column(expr)));
    let mut uses = HashMap::new();
    for (item, position) in items {
        let SelectItem::UnnamedExpr(expr) = item else { continue };
        if let Expr::CompoundIdentifier(parts) = expr {
            uses.entry(parts[parts.len() - 1].to_string().to_lowercase()).or_insert(0);
        }
        // DataFusion names a subquery for its column, or only for its kind.
        if !is_alone && has_subquery(expr) {
            let number = uses.entry("a subquery".into()).and_modify(|uses| *uses += 1).or_insert(1);
            *item = SelectItem::ExprWithAlias { expr: take(expr), alias: Ident::new(format!("subquery_{number}")) };
            continue;
        }
        let name = name_of(expr);
        let is_in_star = has_star && (is_column(expr) || matches!(expr, Expr::Cast { expr, .. } if is_column(expr)));
        let is_taken = is_in_star || is_mistaken(expr, order);
        let earlier = uses.entry(name).and_modify(|uses| *uses += 1).or_insert(usize::from(is_taken));
        if *earlier > 0 {
            let alias = match expr {
                Expr::Identifier(column) => Ident { value: format!("{}_{earlier}", column.value), ..column.clone() },
                _ => Ident::with_quote('"', format!("{expr}_{earlier}")),
            };
            *item = SelectItem::ExprWithAlias { expr: take(expr), alias };
        } else if !is_column(expr) && order_by_names::keys(order).iter().any(|key| key.expr == number(position)) {
            // After a GROUP BY, DataFusion finds an item by its position only if it has an alias.
            *item = SelectItem::ExprWithAlias { alias: Ident::with_quote('"', expr.to_string()), expr: take(expr) };
        }
    }
}

/// The keys of groups and windows cannot have aliases, so those that clash are named in full, wherever they recur.
fn spell_out_keys(select: &mut Select, order: &mut Option<OrderBy>) {
    let mut by_name: HashMap<String, HashSet<Expr>> = HashMap::new();
    for key in group_keys(select).into_iter().chain(window_keys(select)) {
        by_name.entry(name_of(&key)).or_default().insert(key);
    }
    let mut clashing: HashSet<Expr> = by_name.into_values().filter(|keys| keys.len() > 1).flatten().collect();
    clashing.retain(|key| matches!(key, Expr::Cast { .. } | Expr::BinaryOp { .. }));
    if clashing.is_empty() {
        return;
    }
    let spell_out = |part: &mut Expr| {
        if clashing.contains(part) {
            *part = fill("spelled_out($1)", [&mut *part]);
        }
    };
    each_expression(&mut select.projection, spell_out);
    each_expression(&mut select.group_by, spell_out);
    each_expression(&mut select.having, spell_out);
    each_expression(&mut select.qualify, spell_out);
    each_expression(order, spell_out);
}

fn group_keys(select: &Select) -> Vec<Expr> {
    let items = select.projection.iter().enumerate().filter_map(|(index, item)| match item {
        SelectItem::UnnamedExpr(expr) => Some((expr, index + 1, None)),
        SelectItem::ExprWithAlias { expr, alias } => Some((expr, index + 1, Some(alias))),
        _ => None,
    });
    let GroupByExpr::Expressions(keys, _) = &select.group_by else {
        return items.map(|(expr, ..)| expr.clone()).collect();
    };
    let written: HashSet<String> = keys.iter().map(ToString::to_string).collect();
    let meant = items.filter(|(_, position, alias)| {
        written.contains(&position.to_string()) || alias.is_some_and(|alias| written.contains(&alias.to_string()))
    });
    meant.map(|(expr, ..)| expr).chain(keys).cloned().collect()
}

fn window_keys(select: &mut Select) -> Vec<Expr> {
    let mut keys = Vec::new();
    each_expression(&mut select.projection, |part| {
        if let Expr::Function(call) = part
            && let Some(WindowType::WindowSpec(window)) = &call.over
        {
            keys.extend(window.partition_by.iter().chain(window.order_by.iter().map(|order| &order.expr)).cloned());
        }
    });
    keys
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT k, k FROM u WHERE y = 3", "error: unique expression names", "1 1");
    crate::tests::assert_fixed(
        "SELECT sum(x * 2)::TEXT FROM t WHERE k > 0 GROUP BY k ORDER BY sum(x * 2)",
        "12; 14; 6",
        "6; 12; 14",
    );
}
