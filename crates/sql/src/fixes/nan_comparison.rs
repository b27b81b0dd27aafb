//! DataFusion compares, sorts and hashes floats by their bits. So NaNs differ by their sign, the negative one is less
//! than every number, and in places -0.0 is not 0.0.
//!
//! Each float is made canonical wherever it is compared, sorted or hashed. As in PostgreSQL, NaN is then greater than
//! all numbers. Scans keep their filters as written, for pruning.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, GroupingSet, LogicalPlan, Projection};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::casts::has_part;
use reweave_functions::numbers::{CANONICAL_FLOAT, canonical};

use crate::plans::{columns_of, compared_parts, edit_expressions, fresh_column, named_as, project_as};

/// The simplifier calls this for each part, since it compares constants itself and hands them to scans.
pub fn make_constants_canonical(expr: &mut Expr) {
    compared_arguments(expr).iter_mut().for_each(make_literal_canonical);
    compared_parts(expr).into_iter().for_each(make_literal_canonical);
}

fn make_literal_canonical(value: &mut Expr) {
    if let Expr::Literal(constant, _) = value
        && has_floats(&constant.data_type())
        && let Ok(same) = constant.to_array().and_then(|it| ScalarValue::try_from_array(&canonical(&it)?, 0))
    {
        *constant = same;
    }
}

pub fn make_canonical(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if node.inputs().is_empty() {
        return Ok(Transformed::no(node));
    }
    let schema = merge_schema(&node.inputs());
    let mut node = edit_expressions(node, in_comparison)?.data;
    match &mut node {
        LogicalPlan::Join(join) => {
            for key in join.on.iter_mut().flat_map(|(left, right)| [left, right]) {
                if has_floats(&key.get_type(&schema)?) {
                    // The key is computed beside the column that it comes from, so it needs a name of its own.
                    *key = CANONICAL_FLOAT.call([std::mem::take(key)]).alias(fresh_column("key", config).name);
                }
            }
        }
        LogicalPlan::Sort(sort) => sort.expr.iter_mut().try_for_each(|order| wrap(&mut order.expr, &schema))?,
        LogicalPlan::Aggregate(aggregate) => wrap_groups(aggregate, &schema, config)?,
        LogicalPlan::RecursiveQuery(query) if query.is_distinct => {
            for term in [&mut query.static_term, &mut query.recursive_term] {
                let mut columns: Vec<_> = columns_of(term.schema()).collect();
                columns.iter_mut().try_for_each(|column| wrap(column, term.schema()))?;
                *term = Arc::new(project_as(term.clone().into(), columns, term.schema())?.data);
            }
        }
        _ => {}
    }
    Ok(Transformed::yes(node))
}

pub fn in_comparison(expr: &mut Expr, schema: &DFSchema) -> Result<()> {
    compared_arguments(expr).iter_mut().try_for_each(|part| wrap(part, schema))?;
    compared_parts(expr).into_iter().try_for_each(|part| wrap(part, schema))
}

/// The arguments of `expr`, if it is a function that compares them and may return one.
fn compared_arguments(expr: &mut Expr) -> &mut [Expr] {
    match expr {
        Expr::ScalarFunction(call) if compares_arguments(call.func.name()) => &mut call.args,
        Expr::AggregateFunction(call) if call.params.distinct || compares_arguments(call.func.name()) => {
            &mut call.params.args
        }
        Expr::WindowFunction(call) if call.params.distinct || compares_arguments(call.fun.name()) => {
            &mut call.params.args
        }
        _ => &mut [],
    }
}

pub fn compares_arguments(function: &str) -> bool {
    let of_lists =
        ["has", "position", "remove", "replace", "distinct", "union", "intersect", "except", "sort", "min", "max"];
    matches!(
        function,
        "greatest"
            | "least"
            | "nullif"
            | "map_extract"
            | "min"
            | "max"
            | "median"
            | "percentile_cont"
            | "percentile_disc"
    ) || function.strip_prefix("array_").is_some_and(|rest| of_lists.iter().any(|verb| rest.starts_with(verb)))
}

fn has_floats(data_type: &DataType) -> bool {
    has_part(data_type, data_type, |part, _| part.is_floating())
}

fn wrap(value: &mut Expr, schema: &DFSchema) -> Result<()> {
    if !has_floats(&value.get_type(schema)?) {
        return Ok(());
    }
    match value {
        Expr::Alias(alias) => wrap(&mut alias.expr, schema)?,
        // Functions look for constants among their arguments, so one stays a constant.
        Expr::Literal(..) => make_literal_canonical(value),
        _ => *value = CANONICAL_FLOAT.call([std::mem::take(value)]),
    }
    Ok(())
}

/// A key in a grouping set cannot have an alias, so keys that are columns are replaced below the aggregate.
fn wrap_groups(aggregate: &mut Aggregate, schema: &DFSchema, config: &dyn OptimizerConfig) -> Result<()> {
    let mut columns: Vec<_> = columns_of(schema).collect();
    for key in group_keys(aggregate) {
        match key {
            Expr::Column(_) => {
                columns.iter_mut().filter(|column| *column == key).try_for_each(|column| wrap(column, schema))?
            }
            _ => wrap(key, schema)?,
        }
    }
    if columns.iter().all(|column| matches!(column, Expr::Column(_))) {
        return Ok(());
    }
    // The calls must still see such a column as it was.
    let (mut columns, mut originals) = (named_as(columns, schema), Vec::<(Expr, Column)>::new());
    for call in &mut aggregate.aggr_expr {
        let to_original = |part: Expr| {
            if part.try_as_col().is_none() || columns.contains(&part) {
                return Ok(Transformed::no(part));
            }
            let known = originals.iter().find(|(known, _)| *known == part).map(|(_, original)| original.clone());
            let original = known.unwrap_or_else(|| fresh_column("original", config));
            originals.push((part, original.clone()));
            Ok(Transformed::yes(Expr::Column(original)))
        };
        let name = NamePreserver::new_for_projection().save(call);
        *call = name.restore(std::mem::take(call).transform_up(to_original)?.data);
    }
    columns.extend(originals.into_iter().unique().map(|(column, original)| column.alias(original.name)));
    aggregate.input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, aggregate.input.clone())?));
    Ok(())
}

fn group_keys(aggregate: &mut Aggregate) -> impl Iterator<Item = &mut Expr> {
    aggregate.group_expr.iter_mut().flat_map(|group| match group {
        Expr::GroupingSet(GroupingSet::Rollup(keys) | GroupingSet::Cube(keys)) => keys.iter_mut().collect(),
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => sets.iter_mut().flatten().collect(),
        key => vec![key],
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM f WHERE v > 1", "1", "2");
}
