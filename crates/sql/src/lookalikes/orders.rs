//! Checks what orders rows by a lookalike.
//!
//! The alphabet gives the order of the values exactly if each text's value is greater than that of the text before it.
//! So a window below the operator shows each row its neighbour, among the rows that earlier keys do not tell apart.
//! `min` and `max` need no sort: they are computed for each reading too.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_aggregate::count::count as count_of;
use datafusion::functions_window::lead_lag::lag_udwf;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    Aggregate, Distinct, Expr, ExprFunctionExt, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Projection, Sort,
    SortExpr, Window, lit, scalar_subquery, when,
};
use itertools::Itertools;
use reweave_functions::lookalikes::checks::{Key, Question, Use, agreed};
use reweave_functions::lookalikes::{Constant, Lookalike, Reading};

use super::calls::across_rows;
use super::comparisons::Checker;
use crate::plans::{columns_of, find_node, may_vary, named_as};

/// A check of more first rows than this would gain little over one of all.
const MAX_FIRST_ROWS: usize = 10_000;

/// Of a sort, only the first rows are `wanted`, if a LIMIT says so.
pub fn check(mut node: LogicalPlan, wanted: Option<usize>, checker: &Checker) -> Result<LogicalPlan> {
    if let (LogicalPlan::Sort(sort), Some(count @ ..MAX_FIRST_ROWS)) = (&mut node, wanted)
        && let Some(holds) = first_rows_agree(sort, count, checker)?
    {
        sort.input = LogicalPlanBuilder::from(sort.input.clone()).filter(holds)?.build()?.into();
        return Ok(node);
    }
    // Each order, with the keys whose rows it orders apart.
    let mut orders: Vec<(Vec<Expr>, Vec<SortExpr>)> = Vec::new();
    match &mut node {
        LogicalPlan::Sort(sort) => orders.push((Vec::new(), by_plain_values(&mut sort.expr, checker))),
        LogicalPlan::Distinct(Distinct::On(step)) => orders.extend(step.sort_expr.clone().map(|it| (Vec::new(), it))),
        LogicalPlan::Window(step) => {
            for column in &mut step.window_expr {
                if let Expr::WindowFunction(mut call) = column.clone().unalias_nested().data {
                    orders
                        .push((call.params.partition_by.clone(), by_plain_values(&mut call.params.order_by, checker)));
                    *column = NamePreserver::new_for_projection().save(column).restore(Expr::WindowFunction(call));
                }
            }
        }
        LogicalPlan::Aggregate(step) => {
            let groups = step.group_expr.iter().filter(|key| !matches!(key, Expr::GroupingSet(_)));
            let groups = groups.map(|key| key.clone().unalias()).collect_vec();
            for column in &step.aggr_expr {
                let Expr::AggregateFunction(call) = column.clone().unalias_nested().data else { continue };
                let mut keys = call.params.order_by;
                for (key, filter) in keys.iter_mut().zip(call.params.filter.iter().cycle()) {
                    key.expr = when((**filter).clone(), key.expr.clone()).end()?;
                }
                orders.push((groups.clone(), keys));
            }
        }
        _ => {}
    }
    for asked in across_rows(&node, checker)?.into_iter().filter(|it| it.question == Question::Order) {
        orders.extend(asked.values.into_iter().map(|it| (asked.groups.clone(), vec![it.sort(true, true)])));
    }
    for (mut groups, keys) in orders.into_iter().unique() {
        for key in keys {
            for leaf in checker.lineage.leaves(&key.expr) {
                if groups.contains(&key.expr) || groups.contains(&leaf) {
                    continue;
                }
                if let Some(lookalike) = checker.lineage.lookalike(&leaf).or_else(|| checker.lineage.hidden(&leaf)) {
                    let checked = |rows| check_neighbours(rows, &groups, &key.with_expr(leaf.clone()), &lookalike);
                    node = node.map_children(|rows| checked(rows).map(Transformed::yes)).data()?;
                }
                groups.push(leaf);
            }
        }
    }
    check_totals(node, checker)
}

/// A condition that is true, or fails. If only the first key is a lookalike, the first rows are right if the neighbours agree
/// among them and the first rows of each reading. So all the others need no sort, but the input is read again.
fn first_rows_agree(sort: &Sort, count: usize, checker: &Checker) -> Result<Option<Expr>> {
    let Some((key, others)) = sort.expr.split_first() else { return Ok(None) };
    let is_text = key.expr.get_type(&checker.lineage.schema)?.is_string() && key.expr.try_as_col().is_some();
    let lookalike = checker.lineage.lookalike(&key.expr).filter(|it| is_text && it.sorting_readings().is_none());
    let is_costly = |step: &LogicalPlan| {
        Ok(!matches!(
            step,
            LogicalPlan::TableScan(_)
                | LogicalPlan::Filter(_)
                | LogicalPlan::Projection(_)
                | LogicalPlan::SubqueryAlias(_)
        ))
    };
    let Some(lookalike) = lookalike else { return Ok(None) };
    if others.iter().any(|it| !checker.lineage.marks(&it.expr).is_empty())
        || find_node(&sort.input, is_costly)?.is_some()
        || may_vary(&sort.input)?
    {
        return Ok(None);
    }
    let texts = LogicalPlanBuilder::from(sort.input.clone()).project([key.expr.clone()])?;
    let first_by = |value: Expr| texts.clone().sort([key.with_expr(value)])?.limit(0, Some(count));
    let mut first = first_by(key.expr.clone())?;
    for &reading in &lookalike.readings {
        first = first.union(first_by(form_for(key).of(key.expr.clone(), reading, &lookalike))?.build()?)?;
    }
    let text = key.with_expr(columns_of(first.schema()).next().expect("it has one column"));
    let checked = LogicalPlanBuilder::new(check_neighbours(first.build()?, &[], &text, &lookalike)?);
    Ok(Some(
        scalar_subquery(checked.aggregate(Vec::<Expr>::new(), [count_of(text.expr)])?.build()?.into())
            .gt_eq(lit(0_i64)),
    ))
}

/// A word stands for NULL, and is in order if the alphabet puts it where that would be.
fn form_for(key: &SortExpr) -> Key {
    if key.asc == key.nulls_first { Key::WordsFirst } else { Key::WordsLast }
}

/// Times that can mean nothing else are sorted by their values, which spares the window. Returns the new keys.
fn by_plain_values(keys: &mut [SortExpr], checker: &Checker) -> Vec<SortExpr> {
    for SortExpr { expr: text, .. } in keys.iter_mut() {
        if let Some(lookalike) = checker.lineage.lookalike(text)
            && let Some(readings) = lookalike.sorting_readings()
        {
            // These two differ for a text after the sample that has no reading, or two.
            let [one, other] = readings.map(|it| Key::Bare.of(text.clone(), it, &lookalike));
            *text = agreed(vec![one, coalesce(vec![other, text.clone()])], vec![text.clone()], &lookalike, Use::Proof);
        }
    }
    keys.to_vec()
}

/// The same rows, unless two neighbours in the alphabet are out of order as values.
fn check_neighbours(rows: LogicalPlan, groups: &[Expr], key: &SortExpr, lookalike: &Lookalike) -> Result<LogicalPlan> {
    const BEFORE: &str = "__ǂtext_before";
    let (text, before, schema) = (&key.expr, Expr::Column(Column::from_name(BEFORE)), rows.schema().clone());
    let groups = groups.iter().filter(|key| key.any_column_refs()).unique().cloned().collect_vec();
    let neighbour =
        lag_udwf().call(vec![text.clone()]).partition_by(groups).order_by(vec![text.clone().sort(true, false)]);
    let rises = |&reading: &Reading| {
        // A hidden lookalike has no keys, so it must not decide any order.
        if !lookalike.path.is_empty() {
            return lit(false);
        }
        let [less, more] = [&before, text].map(|it| form_for(key).of(it.clone(), reading, lookalike));
        less.lt(more)
    };
    let answers =
        [before.clone().not_eq(text.clone())].into_iter().chain(lookalike.readings.iter().map(rises)).collect();
    let proof = agreed(answers, vec![before.clone(), text.clone()], lookalike, Use::Proof);
    let keeps_all = when(before.not_eq(text.clone()), proof).end()?.is_not_false();
    let checked = LogicalPlanBuilder::new(rows).window([neighbour.build()?.alias(BEFORE)])?.filter(keeps_all)?;
    Projection::try_new(columns_of(&schema).collect(), checked.build()?.into()).map(LogicalPlan::Projection)
}

/// Computes each `min`, `max` and `count` of a lookalike for its values too, and compares the results.
fn check_totals(node: LogicalPlan, checker: &Checker) -> Result<LogicalPlan> {
    let (LogicalPlan::Aggregate(Aggregate { aggr_expr: calls, .. })
    | LogicalPlan::Window(Window { window_expr: calls, .. })) = &node
    else {
        return Ok(node);
    };
    let (mut columns, mut all_calls) = (columns_of(node.schema()).collect_vec(), calls.clone());
    for (call, column) in calls.iter().rev().zip(columns.iter_mut().rev()) {
        let mut call = call.clone().unalias_nested().data;
        let Some((name, text)) = only_argument(&mut call).map(|(name, text)| (name, text.clone())) else { continue };
        let is_distinct = matches!(&call, Expr::AggregateFunction(it) if it.params.distinct)
            || matches!(&call, Expr::WindowFunction(it) if it.params.distinct);
        let mut ask_of = |argument: Expr| {
            let (mut call, alias) = (call.clone(), format!("__ǂof_values_{}", all_calls.len()));
            *only_argument(&mut call).expect("it is a copy").1 = argument;
            all_calls.push(call.alias(&alias));
            Expr::Column(Column::from_name(alias))
        };
        if name == "count"
            && is_distinct
            && let Some(lookalike) = checker.lineage.lookalike(&text).filter(|it| !it.has_ids)
        {
            let of_values =
                lookalike.readings.iter().map(|&it| ask_of(Key::WordsAsText.of(text.clone(), it, &lookalike)));
            *column =
                agreed([column.clone()].into_iter().chain(of_values).collect(), Vec::new(), &lookalike, Use::Result);
        }
        if name == "count"
            && let Some((lookalike, known)) = checker.without_missing_words(&text)
        {
            *column = agreed(vec![column.clone(), ask_of(known)], Vec::new(), &lookalike, Use::Result);
        } else if matches!(&*name, "min" | "max")
            && let Some(lookalike) = checker.lineage.lookalike(&text)
        {
            let of_values = lookalike.readings.iter().map(|&reading| {
                Key::BackToText.of(ask_of(Key::WithText.of(text.clone(), reading, &lookalike)), reading, &lookalike)
            });
            let answers = [column.clone()].into_iter().chain(of_values).collect_vec();
            let checked = agreed(answers.clone(), answers, &lookalike, Use::Result);
            // A query that names a word, as in `max(day) = 'unknown'`, expects it.
            let words = checker
                .mentioned
                .iter()
                .filter(|it| Constant::of(it) == Constant::Word)
                .sorted()
                .map(lit)
                .collect_vec();
            *column = match words.is_empty() || !text.get_type(&checker.lineage.schema)?.is_string() {
                true => checked,
                false => when(column.clone().in_list(words, false), column.clone()).otherwise(checked)?,
            };
        }
    }
    let wider = match &node {
        _ if all_calls.len() == calls.len() => return Ok(node),
        LogicalPlan::Aggregate(step) => {
            LogicalPlan::Aggregate(Aggregate::try_new(step.input.clone(), step.group_expr.clone(), all_calls)?)
        }
        window => LogicalPlan::Window(Window::try_new(all_calls, Arc::new(window.inputs()[0].clone()))?),
    };
    Projection::try_new(named_as(columns, node.schema()), wider.into()).map(LogicalPlan::Projection)
}

/// The name and the argument of an aggregate or a window function that has just one.
fn only_argument(call: &mut Expr) -> Option<(String, &mut Expr)> {
    let (name, arguments) = match call {
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return None,
    };
    Some((name.into(), arguments.iter_mut().exactly_one().ok()?))
}
