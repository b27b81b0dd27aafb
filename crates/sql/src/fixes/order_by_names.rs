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
    Distinct, Expr, Ident, OrderBy, OrderByExpr, OrderByKind, Query, Select, SelectItem, SetExpr,
};
use itertools::Itertools;

use super::duplicate_names::UNNEST;
use super::group_by_keys::is_aggregate;
use crate::desugar::Level;
use crate::syntax::{
    Naming, Output, ambiguous, bare_name, column_name, differ_only_in_case, each_own_expression, has_part,
    has_subquery, identifier, is_by_name, is_call_of, is_draw, name_among, normalized, number, parser, position,
    query_of, take, text_of, unbracketed, with_subquery,
};

pub fn keys(order: &mut Option<OrderBy>) -> &mut [OrderByExpr] {
    match order {
        Some(OrderBy { kind: OrderByKind::Expressions(keys), .. }) => keys,
        _ => &mut [],
    }
}

/// DataFusion would look up each column of a `*` again, by its name in lower case.
pub fn spell_out_all(order: &mut Option<OrderBy>, columns: usize) {
    if let Some(OrderBy { kind, .. }) = order
        && let OrderByKind::All(options) = *kind
    {
        let key = |position| OrderByExpr { expr: number(position), options, with_fill: None };
        *kind = OrderByKind::Expressions((1..=columns).map(key).collect());
    }
}

/// The output that a key means by its position or by its name. A position loses its brackets.
pub fn output_named<'a>(key: &mut Expr, inputs: &Level, outputs: &'a [Output]) -> Result<Option<&'a Output>> {
    if let Some(position) = position(key) {
        *key = number(position);
        return match outputs.get(position.wrapping_sub(1)) {
            None if outputs.iter().all(|it| it.item.is_some()) => {
                plan_err!("there is no item {position} in the SELECT list")
            }
            found => Ok(found),
        };
    }
    let Expr::Identifier(written) = unbracketed(key) else { return Ok(None) };
    let has_alias = |name: &String| outputs.iter().any(|it| it.naming == Naming::Alias && it.name == *name);
    let is_input = inputs.inputs.contains_key(&normalized(written));
    let aliases = outputs.iter().filter(|it| it.naming == Naming::Alias && !(it.is_field && is_input));
    let mut name = in_any_case(written, &aliases.map(|it| &it.name).collect_vec())?;
    // A selected column keeps its table's spelling. The key means it, unless that table has the very name too.
    if written.quote_style.is_none()
        && !has_alias(&name)
        && outputs.iter().all(|it| it.lost_alias.as_ref() != Some(&name))
    {
        let has_twin = |own: &String| {
            *own != name && inputs.tables.iter().any(|it| it.columns.contains(own) && it.columns.contains(&name))
        };
        let columns = outputs.iter().filter(|it| it.naming == Naming::Column).map(|it| &it.name);
        match columns.filter(|it| differ_only_in_case(it, &name) && !has_twin(it)).unique().collect_vec()[..] {
            [] => {}
            [own] => name = own.clone(),
            _ => return Ok(None),
        }
    }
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

/// As in DuckDB, the key of `AS "Total" ... ORDER BY total` is that alias. A key in quotes minds its case.
fn in_any_case(written: &Ident, aliases: &[&String]) -> Result<String> {
    if aliases.contains(&&written.value) {
        Ok(written.value.clone())
    } else {
        name_among(written, aliases.iter().copied())
    }
}

/// DataFusion refuses a DISTINCT ON whose keys do not lead the ORDER BY. As in DuckDB, it keeps the first row of each
/// key in that order. So its keys are put first, and the written order is left to the SELECT that [`hide`] adds.
pub fn lead_with_distinct_keys(select: &mut Select, order: &mut Option<OrderBy>) -> Moved {
    let (Some(Distinct::On(distinct)), Some(OrderBy { kind: OrderByKind::Expressions(keys), .. })) =
        (&select.distinct, &mut *order)
    else {
        return Moved::default();
    };
    let are_leading = keys.len() >= distinct.len()
        && distinct.iter().zip(&*keys).all(|(own, key)| unbracketed(own) == unbracketed(&key.expr));
    // A copy of a key would draw again.
    if are_leading || keys.iter_mut().any(|key| has_part(&mut key.expr, is_draw)) {
        return Moved::default();
    }
    let mut outer = keys.clone();
    let leading =
        distinct.iter().map(|own| OrderByExpr { expr: own.clone(), options: Default::default(), with_fill: None });
    keys.splice(..0, leading);
    let names = select_keys(outer.iter_mut().map(|key| &mut key.expr), &mut select.projection);
    Moved { names, outer_order: Some(OrderBy { kind: OrderByKind::Expressions(outer), interpolate: None }) }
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

/// The sort keys that have been added to the SELECT list, for [`hide`].
#[derive(Default)]
pub struct Moved {
    names: Vec<String>,
    /// The order of the result, if the SELECT inside needs an ORDER BY of its own.
    outer_order: Option<OrderBy>,
}

/// Takes the bound keys that are not outputs.
pub fn move_keys(mut keys: Vec<&mut Expr>, items: &mut Vec<SelectItem>, outputs: &[Output]) -> Result<Moved> {
    let has_two_meanings = |part: &Expr| {
        let name = column_name(part).filter(|_| matches!(part, Expr::CompoundIdentifier(_)));
        outputs.iter().any(|output| output.naming == Naming::Alias && Some(&output.name) == name.as_ref())
    };
    // DataFusion cannot carry a column that is not selected through an `unnest`.
    let has_unnest = outputs.iter().any(|it| has_part(&mut it.value.clone(), |part| is_call_of(part, UNNEST)));
    let is_lost = |part: &Expr| {
        let is_selected = || outputs.iter().any(|it| it.value == *part);
        has_unnest && matches!(part, Expr::CompoundIdentifier(_)) && !is_selected()
    };
    if !keys.iter_mut().any(|key| has_part(key, |part| has_two_meanings(part) || is_lost(part)) || has_subquery(key)) {
        return Ok(Moved::default());
    }
    keys.iter_mut().try_for_each(|key| write_out_aliases(key, outputs))?;
    Ok(Moved { names: select_keys(keys.into_iter(), items), outer_order: None })
}

/// Makes an item of each key, and leaves its name in its place. Returns those names.
fn select_keys<'a>(keys: impl Iterator<Item = &'a mut Expr>, items: &mut Vec<SelectItem>) -> Vec<String> {
    let select = |(number, key): (usize, &mut Expr)| {
        let alias = Ident::new(format!("__ǂkey_{number}"));
        let expr = std::mem::replace(key, Expr::Identifier(alias.clone()));
        items.push(SelectItem::ExprWithAlias { expr, alias: alias.clone() });
        alias.value
    };
    keys.enumerate().map(select).collect()
}

/// Puts a SELECT around `select` that leaves out the `moved` keys.
pub fn hide(select: &mut Select, order: &mut Option<OrderBy>, moved: Moved) -> Result<()> {
    if moved.names.is_empty() {
        return Ok(());
    }
    if select.distinct == Some(Distinct::Distinct) {
        return plan_err!("after SELECT DISTINCT, ORDER BY can use only what is selected; sort in an outer query");
    }
    let around = format!("SELECT * EXCLUDE ({}) FROM (SELECT 1)", moved.names.join(", "));
    let around = parser(&around).parse_select().expect("a template is SQL");
    let inner = std::mem::replace(select, around.clone());
    let order_by = moved.outer_order.and_then(|outer| order.replace(outer));
    *select = with_subquery(around, Query { order_by, ..query_of(SetExpr::Select(inner.into())) });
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
        let mut respelled = Ok(());
        each_own_expression(key, |part| {
            if let (Expr::Identifier(written), Ok(())) = (part, &respelled) {
                let name = in_any_case(written, &columns.iter().collect_vec());
                respelled = name.map(|name| *written = Ident { span: written.span, ..identifier(&name) });
            }
        });
        respelled?;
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
