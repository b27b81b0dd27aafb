//! In ORDER BY, a name on its own means the output's column first, and a name inside an expression the input's.
//! DataFusion takes the output's in both cases, and cannot sort by a column beside an alias of the same name.
//!
//! Where that could matter, the keys are computed in the SELECT list, which sees only the input, and a SELECT around it
//! hides them:
//!
//! ```text
//! SELECT -v AS v FROM t ORDER BY v % 3
//! = SELECT * EXCLUDE (key) FROM (SELECT -v AS v, v % 3 AS key FROM t) ORDER BY key
//! ```
//!
//! The keys of DISTINCT ON are read in the same way, and written out in terms of the input.

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, GroupByExpr, Ident, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
};
use itertools::Itertools;

use super::group_by_keys::is_aggregate;
use crate::desugar::Level;
use crate::syntax::{
    Naming, Output, ambiguous, bare_name, column_name, each_own_expression, fill, has_part, has_subquery, identifier,
    is_by_name, is_call_of, normalized, number, parser, position, query_of, take, text_of, unbracketed, with_subquery,
};

pub fn keys(order: &mut Option<OrderBy>) -> &mut [OrderByExpr] {
    match order {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
        _ => &mut [],
    }
}

/// DataFusion would look up each column of a `*` again, by its name in lower case. An `unnest` may be several columns,
/// and is left for it to refuse.
pub fn spell_out_all(order: &mut Option<OrderBy>, outputs: &[Output]) {
    if let Some(OrderBy { kind, .. }) = order
        && let OrderByKind::All(options) = *kind
        && !outputs.iter().any(|output| output.naming == Naming::Text && is_call_of(&output.value, &["unnest"]))
    {
        let key = |position| OrderByExpr { expr: number(position), options, with_fill: None };
        *kind = OrderByKind::Expressions((1..=outputs.len()).map(key).collect());
    }
}

/// The output that a key means by its position or by its name. A position loses its brackets.
pub fn output_named<'a>(key: &mut Expr, inputs: &Level, outputs: &'a [Output]) -> Result<Option<&'a Output>> {
    if let Some(position) = position(key) {
        *key = number(position);
        return match outputs.get(position.wrapping_sub(1)) {
            None if outputs.iter().all(|it| it.item.is_some() && !is_call_of(&it.value, &["unnest"])) => {
                plan_err!("there is no item {position} in the SELECT list")
            }
            found => Ok(found),
        };
    }
    let Expr::Identifier(written) = unbracketed(key) else { return Ok(None) };
    // The `Total` of `AS "Total" ... ORDER BY Total` is that alias, as in DuckDB, although it has no quotes.
    let has_alias = |name: &String| outputs.iter().any(|it| it.naming == Naming::Alias && it.name == *name);
    let name = Some(&written.value).filter(|name| has_alias(name)).map_or_else(|| normalized(written), String::clone);
    // As in DuckDB, an alias comes before a column of its name.
    let has_lost = |output: &Output| output.lost_alias.as_ref() == Some(&name);
    let is_hidden = |output: &Output| output.naming == Naming::Column && outputs.iter().any(has_lost);
    let named =
        outputs.iter().filter(|it| has_lost(it) || it.name == name && it.naming != Naming::Text && !is_hidden(it));
    let named = named.filter(|output| !(output.is_field && inputs.inputs.contains_key(&name)));
    // Between two selected columns the input decides, in which a USING join has given the name one meaning.
    let is_namesake =
        |it: &&Output| it.lost_name.as_ref() == Some(&name) || it.naming == Naming::Column && it.name == name;
    if matches!(inputs.inputs.get(&name), Some(Some(_)))
        && !has_alias(&name)
        && !outputs.iter().any(has_lost)
        && !outputs.iter().filter(is_namesake).map(|output| &output.value).all_equal()
    {
        return Ok(None);
    }
    named.unique_by(|output| &output.value).at_most_one().or_else(|_| ambiguous(&name))
}

/// The `unnest` of a struct is several columns, which DataFusion counts as one. It refuses that inside a call, so an
/// `unnest` before one of the `positions` is put there. One that is a group's key must stay as it is, and is of a list.
pub fn keep_positions(positions: impl Iterator<Item = usize>, select: &mut Select, outputs: &[Output]) {
    if !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
        return;
    }
    let last = positions.max().unwrap_or(1);
    for output in outputs.iter().take(last.saturating_sub(1)).filter(|it| is_call_of(&it.value, &["unnest"])) {
        if let Some(item) = output.item.map(|index| &mut select.projection[index])
            && let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
        {
            let expr = fill("spelled_out($1)", [expr]);
            *item = SelectItem::ExprWithAlias { expr, alias: identifier(&output.name) };
        }
    }
}

/// Makes `key` something that DataFusion can take only for `output`.
pub fn refer_to(output: &Output, key: &mut Expr, items: &mut [SelectItem]) {
    // After a GROUP BY, DataFusion finds a computed item only if it has an alias.
    if let Some(item) = output.item.map(|index| &mut items[index])
        && let (Naming::Text, SelectItem::UnnamedExpr(expr)) = (output.naming, &mut *item)
    {
        *item = SelectItem::ExprWithAlias { expr: take(expr), alias: identifier(&output.name) };
    }
    if position(key).is_none() {
        let is_column = output.naming == Naming::Column;
        *key = if is_column { output.value.clone() } else { Expr::Identifier(identifier(&output.name)) };
    }
}

/// The output's value. A number has brackets, so that DataFusion does not take it for a position.
pub fn as_value(output: &Output) -> Expr {
    Expr::Nested(output.value.clone().into())
}

/// Replaces the aliases in a key that has been bound, where no other name is bare.
pub fn write_out_aliases(key: &mut Expr, outputs: &[Output]) -> Result<()> {
    let mut outcome = Ok(());
    each_own_expression(key, |part| {
        if let Expr::Identifier(name) = part
            && let Some(output) = outputs.iter().find(|it| it.naming == Naming::Alias && it.name == normalized(name))
        {
            let mut value = as_value(output);
            if has_part(&mut value, |part| is_call_of(part, &["random", "uuid", "unnest"])) {
                outcome = plan_err!("{name} would be computed again for this key; use it in an outer query");
            }
            *part = value;
        }
    });
    outcome
}

/// Takes the bound keys that are not outputs. Returns the names of the items that it adds, which are for [`hide`].
pub fn move_keys(mut keys: Vec<&mut Expr>, items: &mut Vec<SelectItem>, outputs: &[Output]) -> Result<Vec<String>> {
    let has_two_meanings = |part: &Expr| {
        let name = column_name(part).filter(|_| matches!(part, Expr::CompoundIdentifier(_)));
        outputs.iter().any(|output| output.naming == Naming::Alias && Some(&output.name) == name.as_ref())
    };
    if !keys.iter_mut().any(|key| has_part(key, has_two_meanings) || has_subquery(key)) {
        return Ok(Vec::new());
    }
    let mut moved = Vec::new();
    for key in keys {
        write_out_aliases(key, outputs)?;
        let alias = Ident::new(format!("__key_{}", moved.len()));
        moved.push(alias.value.clone());
        let expr = std::mem::replace(key, Expr::Identifier(alias.clone()));
        items.push(SelectItem::ExprWithAlias { expr, alias });
    }
    Ok(moved)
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
    let around = parser(&around).parse_select().expect("a template is SQL");
    let inner = std::mem::replace(select, around.clone());
    *select = with_subquery(around, query_of(SetExpr::Select(inner.into())));
    Ok(())
}

/// Takes needless brackets off a query, so that its ORDER BY sees the SELECT inside. Where the brackets must stay,
/// DataFusion would put the outer order in the place of that of a DISTINCT ON, so that becomes a subquery.
pub fn open_brackets(query: &mut Query) {
    let has_clauses =
        |it: &Query| it.with.is_some() || it.order_by.is_some() || it.limit_clause.is_some() || it.fetch.is_some();
    loop {
        let has_own_clauses = has_clauses(query);
        let SetExpr::Query(inner) = &mut *query.body else { return };
        if !has_clauses(inner) {
            query.body = inner.body.clone();
        } else if !has_own_clauses {
            *query = (**inner).clone();
        } else {
            if query.order_by.is_some() && is_distinct_on(&inner.body) {
                let around = parser("SELECT * FROM (SELECT 1)").parse_select().expect("a template is SQL");
                *query.body = SetExpr::Select(with_subquery(around, (**inner).clone()).into());
            }
            return;
        }
    }
}

fn is_distinct_on(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => matches!(select.distinct, Some(Distinct::On(_))),
        SetExpr::Query(query) => is_distinct_on(&query.body),
        _ => false,
    }
}

/// The position at which the branches of a UNION select `key`, if they agree on one. Nothing must be bound yet.
pub fn position_in_branch(key: &Expr, body: &SetExpr) -> Option<usize> {
    let (mut open, mut positions) = (vec![body], Vec::new());
    while let Some(body) = open.pop() {
        match body {
            SetExpr::Query(query) => open.push(&query.body),
            SetExpr::SetOperation { left, right, set_quantifier, .. } => {
                open.push(left);
                open.extend((!is_by_name(set_quantifier)).then_some(&**right));
            }
            SetExpr::Select(select) => {
                let items = select.projection.iter().map_while(|item| match item {
                    SelectItem::UnnamedExpr(expr) => Some((expr, column_name(expr))),
                    SelectItem::ExprWithAlias { expr, alias } => Some((expr, Some(normalized(alias)))),
                    _ => None,
                });
                positions
                    .extend(items.positions(|(expr, name)| expr == key || name.is_some() && name == bare_name(key)));
            }
            _ => {}
        }
    }
    positions.into_iter().all_equal_value().ok().map(|index| index + 1)
}

/// It is meant for a name, and other engines refuse it too.
pub fn refuse_text<T>(key: &Expr) -> Result<T> {
    plan_err!("ORDER BY {key} would sort by constant text; a name takes double quotes")
}

/// After a UNION there are only the result's columns. DataFusion would add any other to some of the branches.
pub fn keep_to_result(keys: &mut [OrderByExpr], positions: Vec<Option<usize>>, columns: &[String]) -> Result<()> {
    for (OrderByExpr { expr: key, .. }, in_branch) in keys.iter_mut().zip(positions) {
        let is_unknown = |part: &Expr| match part {
            Expr::Identifier(name) => !columns.contains(&normalized(name)),
            Expr::CompoundIdentifier(names) => !columns.contains(&normalized(&names[0])),
            _ => false,
        };
        let has_unknown = has_part(key, is_unknown);
        let has_no_name = !has_part(key, |part| column_name(part).is_some());
        let has_aggregate = has_part(key, is_aggregate);
        match position(key).or(in_branch.filter(|_| has_unknown || has_no_name || has_aggregate)) {
            Some(position) => *key = number(position),
            None if text_of(key).is_some() => return refuse_text(key),
            None if has_unknown => {
                return plan_err!(
                    "{key} is not in the result, so it cannot be sorted by here; use {}",
                    columns.join(", ")
                );
            }
            None => {}
        }
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT -y AS y FROM u WHERE k = 1 ORDER BY y + 0", "-3; -1", "-1; -3");
}
