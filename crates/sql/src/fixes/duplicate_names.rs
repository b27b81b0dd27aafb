//! DataFusion finds columns by their names, and leaves casts, brackets and subqueries out of names. So it refuses
//! `SELECT k, k` and `GROUP BY day::date, day::time`, sorts by `v::TEXT` where ORDER BY says `v`, and gives two calls of
//! `unnest` the same values. In a later branch of a UNION, it names items after those of the first branch.
//!
//! Items are given aliases that differ. What cannot have an alias is wrapped in a function that is named for it in
//! full. Both need a SELECT whose names have been bound, so that one column is always written in one way.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr as Value, lit};
use datafusion::sql::sqlparser::ast::{
    Distinct, Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, OrderBy, Select, SelectItem, WindowType,
};

use super::using_joins::Sides;
use super::{constant_keys, group_by_keys, order_by_names};
use crate::desugar::Level;
use crate::dialect::{constants_in_syntax, division};
use crate::own_names::MARK;
use crate::syntax::{
    Naming, Output, bare_name, column_name, each_own_expression, fill, has_part, has_subquery, identifier, is_call_of,
    normalized, plain_arguments, position, take, unbracketed,
};

pub const UNNEST: &[&str] = &["unnest", "unnest_outer"];

/// The part that a SELECT plays in a UNION, an INTERSECT or an EXCEPT.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Branch {
    Alone,
    /// The result's columns are named after its own.
    Naming,
    Later,
}

/// An item of a SELECT list, with its names bound.
pub struct Item {
    pub syntax: SelectItem,
    /// How it was written, if it has no alias.
    pub text: String,
    /// The last part of its name, if it was written as a name and has no alias.
    pub column: Option<String>,
    /// Whether it reads the SELECT's own input.
    pub varies: bool,
}

/// Writes out each `*` that shows a namesake of an earlier item, since no column of a `*` can be given another name.
pub fn write_out_later_stars(items: Vec<Item>, sides: &Sides, branch: Branch) -> Vec<Item> {
    let (mut written, mut earlier) = (Vec::new(), Vec::<(String, Expr, bool)>::new());
    let mut in_stars = HashSet::new();
    for item in items {
        let shown = sides.outputs(&item.syntax, None);
        let gives_way = |output: &Output| {
            let may_repeat = output.naming == Naming::Column && branch == Branch::Alone && !sides.shares(&output.name);
            let mut namesakes = earlier.iter().filter(|(name, ..)| *name == output.name);
            namesakes.any(|(_, value, is_own)| *value == output.value || !(may_repeat && *is_own))
                || in_stars.contains(&(output.name.clone(), output.value.clone()))
        };
        match &item.syntax {
            SelectItem::UnnamedExpr(expr) => {
                let value = unbracketed(expr);
                earlier.extend(item.column.clone().map(|name| (name, value.clone(), sides.has_column(value))));
            }
            SelectItem::ExprWithAlias { .. } => {
                earlier.extend(shown.into_iter().map(|it| (it.name, it.value, it.naming == Naming::Column)))
            }
            _ if !shown.iter().any(gives_way) => in_stars.extend(shown.into_iter().map(|it| (it.name, it.value))),
            _ => {
                written.extend(shown.into_iter().map(|Output { name, value, .. }| Item {
                    syntax: SelectItem::UnnamedExpr(value),
                    text: name.clone(),
                    column: Some(name),
                    varies: true,
                }));
                continue;
            }
        }
        written.push(item);
    }
    written
}

/// Gives an alias to each item whose name would be wrong or taken, and returns the SELECT's columns. As in DuckDB, the
/// first of two namesakes keeps the name, by which an outer query then finds it. Unless this `is_result`, an expression
/// is named by its text, since DataFusion's name for it is not known here.
pub fn name_items(items: &mut [Item], sides: &Sides, branch: Branch, is_sorted: bool, is_result: bool) -> Vec<Output> {
    let fixed = items.iter().zip(0..).flat_map(|(item, index)| sides.outputs(&item.syntax, Some(index)));
    let fixed = fixed.collect::<Vec<_>>();
    let mut taken: HashSet<String> = fixed.iter().map(|output| output.name.clone()).collect();
    taken.extend(items.iter().filter_map(|item| item.column.clone()));
    let mut numbered = |stem: &str| {
        let mut names = (1..).map(|number| format!("{stem}_{number}"));
        names.find(|name| !sides.shows(name) && taken.insert(name.clone())).expect("one is free")
    };
    // A column keeps its name, and a cast of it gives way.
    let columns = items.iter().filter_map(|item| match &item.syntax {
        SelectItem::UnnamedExpr(expr) if item.column.is_some() => Some(expr),
        _ => None,
    });
    let in_stars = fixed.iter().filter(|output| output.naming == Naming::Column).map(|output| &output.value);
    let mut computed: HashSet<String> = columns.chain(in_stars).map(name_of).collect();
    let mut seen: HashMap<String, Vec<Output>> = HashMap::new();
    for output in fixed.into_iter().filter(|output| output.item.is_none()) {
        seen.entry(output.name.clone()).or_default().push(output);
    }

    let (is_alone, mut outputs) = (items.len() == 1 && !is_sorted && branch != Branch::Later, Vec::<Output>::new());
    for (index, item) in items.iter_mut().enumerate() {
        let (expr, alias) = match &mut item.syntax {
            SelectItem::UnnamedExpr(expr) => (expr, None),
            SelectItem::ExprWithAlias { expr, alias } => (expr, Some(normalized(alias))),
            star => {
                outputs.extend(sides.outputs(star, Some(index)));
                continue;
            }
        };
        let value = unbracketed(expr).clone();
        let (name, naming) = match alias.clone().or(item.column.clone()) {
            Some(name) => {
                // DataFusion has other names for a field, an outer column and the key of a FULL JOIN. It drops an alias
                // that only repeats a column's name.
                let is_own = sides.has_column(&value) && column_name(&value).as_ref() == Some(&name);
                let may_repeat = is_own && branch == Branch::Alone && !sides.shares(&name);
                let clashes = |other: &Output| !may_repeat || other.naming == Naming::Alias || other.value == value;
                match seen.get(&name).is_some_and(|others| others.iter().any(clashes)) {
                    true => (numbered(&name), Naming::Alias),
                    false => (name, if is_own { Naming::Column } else { Naming::Alias }),
                }
            }
            // DataFusion names a subquery for its column, or only for its kind.
            None if is_result && !is_alone && has_subquery(expr) => (numbered("subquery"), Naming::Alias),
            None if is_result && !computed.insert(name_of(expr)) => (numbered(&item.text), Naming::Alias),
            None if !is_result => match item.text.to_lowercase() {
                name if seen.contains_key(&name) => (numbered(&name), Naming::Alias),
                name => (name, Naming::Alias),
            },
            None => (item.text.clone(), if branch == Branch::Later { Naming::Alias } else { Naming::Text }),
        };
        if naming == Naming::Alias && alias.as_ref() != Some(&name) {
            item.syntax = SelectItem::ExprWithAlias { expr: take(expr), alias: identifier(&name) };
        }
        let is_field = item.column.is_some() && matches!(value, Expr::CompoundFieldAccess { .. });
        let lost_alias = alias.filter(|alias| *alias != name);
        let lost_name = item.column.clone().filter(|column| *column != name);
        let output = Output { name, value, naming, item: Some(index), is_field, lost_alias, lost_name };
        seen.entry(output.name.clone()).or_default().push(output.clone());
        outputs.push(output);
    }
    outputs
}

/// Expressions that DataFusion gives one name have one name here too.
fn name_of(expr: &Expr) -> String {
    let mut bare = expr.clone();
    each_own_expression(&mut bare, |part| match part {
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {
            *part = Expr::Identifier("subquery".into())
        }
        Expr::Nested(inner) => *part = take(inner),
        _ => {
            constants_in_syntax::as_named(part);
            strip_cast(part)
        }
    });
    division::as_written(&bare).to_lowercase()
}

fn strip_cast(part: &mut Expr) {
    let is_wrapped = is_call_of(part, &["spelled_out", constant_keys::WRAPPER]);
    match part {
        Expr::Cast { expr: inner, .. } => *part = take(inner),
        Expr::TypedString(typed) => *part = Expr::Value(typed.value.clone()),
        Expr::Function(call) if is_wrapped => {
            if let Some(inner) = plain_arguments(&mut call.args).into_iter().next().map(take) {
                *part = inner;
            }
        }
        _ => {}
    }
}

/// A number for what even a name in full leaves out: the brackets, and the text of the subqueries.
fn shape_of(expr: &Expr) -> u64 {
    let (mut bracketed, mut subqueries) = (expr.clone(), Vec::new());
    each_own_expression(&mut bracketed, |part| match part {
        Expr::Nested(inner) => *part = take(inner),
        Expr::Cast { .. } | Expr::TypedString(_) | Expr::Value(_) => strip_cast(part),
        _ if is_call_of(part, &["spelled_out"]) => {
            if !constant_keys::marks_twin(part) {
                strip_cast(part)
            }
        }
        _ => {
            if matches!(part, Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. }) {
                subqueries.push(part.to_string());
            }
            *part = Expr::Nested(take(part).into());
        }
    });
    BuildHasherDefault::<DefaultHasher>::new()
        .hash_one((bracketed.to_string().replace(MARK, "").to_lowercase(), subqueries))
}

/// Where different parts of a SELECT would share a name, wraps every expression that has that name. Equal expressions
/// are therefore still equal, however they were written, and still match their GROUP BY.
pub fn tell_apart(select: &mut Select, order: &mut Option<OrderBy>, inputs: &Level) {
    let mut by_name: HashMap<String, HashSet<Expr>> = HashMap::new();
    for part in named_parts(select, order) {
        by_name.entry(name_of(&part)).or_default().insert(unbracketed(&part).clone());
    }
    let with_subqueries = keys_with_subqueries(select).iter().map(name_of).collect::<HashSet<_>>();
    by_name.retain(|name, parts| parts.len() > 1 || with_subqueries.contains(name));
    let mut spell_out = |part: &mut Expr| match part {
        // DataFusion must see the subquery of ANY and ALL directly.
        Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } if is_call_of(right, &["spelled_out"]) => {
            strip_cast(right);
            wrap_if_in(part, &by_name)
        }
        _ => wrap_if_in(part, &by_name),
    };
    if !by_name.is_empty() {
        each_own_expression(&mut select.distinct, &mut spell_out);
        each_own_expression(&mut select.projection, &mut spell_out);
        each_own_expression(&mut select.group_by, &mut spell_out);
        each_own_expression(&mut select.having, &mut spell_out);
        each_own_expression(&mut select.qualify, &mut spell_out);
        each_own_expression(order, spell_out);
    }
    compute_after_unnest(select, inputs);
}

/// DataFusion names a subquery for its column, which may be what anything else here is called, such as `count(*)`.
fn keys_with_subqueries(select: &mut Select) -> Vec<Expr> {
    let (mut keys, mut unnested) = (group_keys(select), Vec::new());
    each_own_expression(&mut select.projection, |part| {
        let is_unnest = is_call_of(part, UNNEST);
        let Expr::Function(call) = part else { return };
        if let Some(WindowType::WindowSpec(window)) = &call.over {
            keys.extend(window.partition_by.iter().cloned());
        } else if is_unnest {
            unnested.extend(plain_arguments(&mut call.args).into_iter().map(|it| it.clone()));
        }
    });
    if unnested.len() > 1 {
        keys.append(&mut unnested);
    }
    keys.retain_mut(|key| has_part(key, |part| matches!(part, Expr::Subquery(_))));
    keys
}

fn wrap_if_in(part: &mut Expr, clashing: &HashMap<String, HashSet<Expr>>) {
    let is_exact = matches!(part, Expr::Value(_) | Expr::Nested(_)) || column_name(part).is_some();
    if !is_exact
        && !is_call_of(part, UNNEST)
        && !is_call_of(part, &[constant_keys::WRAPPER])
        && clashing.contains_key(&name_of(part))
    {
        *part = fill(&format!("spelled_out($1, '{}')", shape_of(part)), [&mut *part]);
    }
}

/// A name in full would change with each cast that coercion adds, which a key of a grouping set does not survive.
pub fn settle_name(part: &mut Value, _: &DFSchema) -> Result<()> {
    if matches!(part, Value::ScalarFunction(call) if call.name() == "spelled_out" && call.args.len() == 2) {
        let name = part.schema_name().to_string();
        if let Value::ScalarFunction(call) = part {
            call.args.push(lit(name));
        }
    }
    Ok(())
}

/// The expressions that DataFusion makes columns of, or looks for among its columns.
fn named_parts(select: &mut Select, order: &mut Option<OrderBy>) -> Vec<Expr> {
    let mut parts = group_keys(select);
    let has_unnest = first_unnest(&mut select.projection).is_some();
    let mut in_call = |part: &mut Expr| {
        let (is_unnest, is_aggregate) = (is_call_of(part, UNNEST), group_by_keys::is_aggregate(part));
        match part {
            Expr::CompoundIdentifier(_) if has_unnest => parts.push(part.clone()),
            Expr::Function(call) => {
                let mut sorted = call.within_group.iter().collect::<Vec<_>>();
                if let Some(WindowType::WindowSpec(window)) = &call.over {
                    parts.extend(window.partition_by.iter().cloned());
                    sorted.extend(&window.order_by);
                }
                if let FunctionArguments::List(list) = &call.args
                    && let Some(keys) = list.clauses.iter().find_map(|clause| match clause {
                        FunctionArgumentClause::OrderBy(keys) => Some(keys),
                        _ => None,
                    })
                {
                    sorted.extend(keys);
                }
                parts.extend(sorted.into_iter().map(|key| key.expr.clone()).chain(call.filter.as_deref().cloned()));
                // The casts in an aggregate's argument are named already, but not all of its brackets.
                let is_computed_apart = is_aggregate || call.over.is_some();
                for argument in plain_arguments(&mut call.args) {
                    let is_named = is_unnest || is_computed_apart && has_part(argument, is_test);
                    parts.extend(is_named.then(|| argument.clone()));
                }
            }
            _ => {}
        }
    };
    each_own_expression(&mut select.projection, &mut in_call);
    each_own_expression(&mut select.having, &mut in_call);
    each_own_expression(&mut select.qualify, &mut in_call);
    each_own_expression(order, in_call);
    if let Some(Distinct::On(keys)) = &select.distinct {
        parts.extend(keys.iter().cloned());
    }
    for key in order_by_names::keys(order) {
        each_own_expression(&mut key.expr, |part| parts.push(part.clone()));
    }
    parts.extend(select.projection.iter().filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) => Some(expr.clone()),
        _ => None,
    }));
    parts
}

fn is_test(part: &Expr) -> bool {
    use Expr::*;
    matches!(part, IsNull(_) | IsNotNull(_) | IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_))
        || matches!(part, Between { .. } | InList { .. } | Like { .. } | ILike { .. } | UnaryOp { .. })
}

pub fn group_keys(select: &mut Select) -> Vec<Expr> {
    let mut keys = Vec::new();
    let _ = group_by_keys::each_key(&mut select.group_by, |key, _| {
        keys.push(key.clone());
        Ok(())
    });
    let (positions, names): (HashSet<_>, HashSet<_>) = keys.iter().map(|key| (position(key), bare_name(key))).unzip();
    let mut may_be_any = false;
    for (item, position) in select.projection.iter().zip(1..) {
        let (expr, is_named) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, false),
            SelectItem::ExprWithAlias { expr, alias } => (expr, names.contains(&Some(normalized(alias)))),
            _ => {
                may_be_any |= !keys.is_empty();
                continue;
            }
        };
        keys.extend((may_be_any || is_named || positions.contains(&Some(position))).then(|| expr.clone()));
    }
    keys
}

fn first_unnest(items: &mut Vec<SelectItem>) -> Option<Expr> {
    let mut found = None;
    each_own_expression(items, |part| {
        if found.is_none() && is_call_of(part, UNNEST) {
            found = Some(part.clone());
        }
    });
    found
}

/// DataFusion computes the items beside an `unnest` before it, in one list with the columns that they read, where an
/// alias cannot have a column's name. An item that seems to need the `unnest` is computed after it.
fn compute_after_unnest(select: &mut Select, inputs: &Level) {
    let is_grouped = !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    let Some(unnest) = first_unnest(&mut select.projection).filter(|_| !is_grouped) else { return };
    let delay = |expr: &mut Expr, name: String| {
        let is_itself = column_name(expr).as_ref() == Some(&name);
        if inputs.inputs.contains_key(&name) && !is_itself && !has_part(expr, |part| is_call_of(part, UNNEST)) {
            *expr = fill("CASE WHEN true OR $1 IS NULL THEN $2 END", [&mut unnest.clone(), expr]);
        }
    };
    for item in &mut select.projection {
        match item {
            SelectItem::ExprWithAlias { expr, alias } => delay(expr, normalized(alias)),
            SelectItem::Wildcard(star) | SelectItem::QualifiedWildcard(_, star) => {
                let replaced = star.opt_replace.iter_mut().flat_map(|all| &mut all.items);
                replaced.for_each(|item| delay(&mut item.expr, normalized(&item.column_name)))
            }
            _ => {}
        }
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT k, k FROM u WHERE y = 3", "error: unique expression names", "1 1");
    crate::tests::assert_fixed(
        "SELECT sum(x * 2)::TEXT FROM t WHERE k > 0 GROUP BY k ORDER BY sum(x * 2)",
        "12; 14; 6",
        "6; 12; 14",
    );
    crate::tests::assert_fixed(
        "SELECT unnest([(y + 1) * 2]) AS a, unnest([y + 1 * 2]) AS b FROM u WHERE y = 3",
        "8 8",
        "8 5",
    );
}
