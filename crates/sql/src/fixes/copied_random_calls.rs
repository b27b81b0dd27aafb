//! DataFusion's optimizer copies expressions, as when BETWEEN becomes two comparisons, and moves a condition that names
//! no column below joins and groups. A `random()` or `uuid()` in it is then called too often, or too seldom.
//!
//! Before the optimizer runs, each such call becomes a column of a projection under its operator.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, plan_err};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{Distinct, Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Union, Window, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

use crate::file_names;
use crate::plans::{
    columns_of, compared_parts, edit_expressions, filtered, find_node, fresh_column, project_as, rewrite_expressions,
};

/// DataFusion writes an alias out wherever HAVING, QUALIFY or DISTINCT ON uses it, and each copy would draw for itself.
pub fn refuse_copied_aliases(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let (items, users) = match &node {
        LogicalPlan::Projection(select) if let LogicalPlan::Filter(filter) = &*select.input => {
            let is_where = !matches!(*filter.input, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
            (&select.expr, if is_where { Vec::new() } else { vec![&filter.predicate] })
        }
        LogicalPlan::Distinct(Distinct::On(select)) => {
            let order = select.sort_expr.iter().flatten().map(|key| &key.expr);
            (&select.select_expr, select.on_expr.iter().chain(order).collect())
        }
        _ => return Ok(Transformed::no(node)),
    };
    for item in items {
        let Expr::Alias(alias) = item else { continue };
        let is_copied = |user: &&Expr| user.exists(|part| Ok(*part == *alias.expr)).unwrap_or(true);
        // The copies of a subquery may have labels of their own, and then cannot be recognized.
        if item.is_volatile() && users.iter().any(is_copied)
            || draws_in_subquery(item) && users.iter().copied().any(draws_in_subquery)
        {
            return plan_err!("{} would be drawn again where it is used; select it in a subquery first", alias.name);
        }
    }
    Ok(Transformed::no(node))
}

fn draws_in_subquery(expr: &Expr) -> bool {
    let found = expr.exists(|part| match part {
        Expr::ScalarSubquery(subquery)
        | Expr::Exists(Exists { subquery, .. })
        | Expr::InSubquery(InSubquery { subquery, .. })
        | Expr::SetComparison(SetComparison { subquery, .. }) => {
            let step_draws = |step: &LogicalPlan| Ok(step.expressions().iter().any(Expr::is_volatile));
            Ok(find_node(&subquery.subquery, step_draws)?.is_some())
        }
        _ => Ok(false),
    });
    found.expect("the test cannot fail")
}

/// DataFusion computes the items beside an `unnest` before it, so that all rows from one list would get one `uuid()`.
pub fn draw_after_unnest(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Unnest(unnest) = &node else { return Ok(Transformed::no(node)) };
    let LogicalPlan::Projection(items) = &*unnest.input else { return Ok(Transformed::no(node)) };
    let (mut before, mut after) = (Vec::new(), columns_of(&unnest.schema).collect::<Vec<_>>());
    for (item, column) in items.expr.iter().zip(items.schema.columns()) {
        let place = unnest.schema.maybe_index_of_column(&column).filter(|_| !unnest.exec_columns.contains(&column));
        let Some(place) = place.filter(|_| item.is_volatile()) else {
            before.push(item.clone());
            continue;
        };
        let carry = |part: Expr| {
            let Expr::Column(_) = part else { return Ok(Transformed::no(part)) };
            let carried = fresh_column("carried", config);
            before.push(part.alias(&carried.name));
            Ok(Transformed::yes(Expr::Column(carried)))
        };
        after[place] = item.clone().transform_up(carry)?.data;
    }
    if !after.iter().any(Expr::is_volatile) {
        return Ok(Transformed::no(node));
    }
    let rows = LogicalPlanBuilder::from(items.input.clone()).project(before)?;
    project_as(
        rows.unnest_columns_with_options(unnest.exec_columns.clone(), unnest.options.clone())?,
        after,
        &unnest.schema,
    )
}

pub fn compute_once(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let schema = node.schema().clone();
    let input = match (&node, &node.inputs()[..]) {
        (LogicalPlan::Join(join), _) if join.filter.as_ref().is_some_and(Expr::is_volatile) => {
            let mut join = join.clone();
            let Some(condition) = join.filter.take().filter(|_| join.join_type == JoinType::Inner) else {
                return plan_err!("only an inner join may have random() in its condition; draw it in a subquery");
            };
            return compute_once(LogicalPlanBuilder::new(LogicalPlan::Join(join)).filter(condition)?.build()?, config);
        }
        // The other conditions may be what joins the tables, or what looks up the outer row.
        (LogicalPlan::Filter(filter), &[input])
            if let (drawn, others) = split_conjunction_owned(filter.predicate.clone())
                .into_iter()
                .partition::<Vec<_>, _>(Expr::is_volatile)
                && !drawn.is_empty()
                && !others.is_empty() =>
        {
            return compute_once(filtered(filtered(input.clone(), others)?, drawn)?, config);
        }
        // The keys of a grouping set are found by name, and LIMIT's numbers cannot be columns.
        (LogicalPlan::Aggregate(total), _)
            if matches!(total.group_expr[..], [Expr::GroupingSet(_)]) && total.group_expr[0].is_volatile() =>
        {
            None
        }
        (LogicalPlan::Limit(_), _) => None,
        (LogicalPlan::Window(window), _) if let Some(shared) = with_shared_keys(window, config)? => {
            let shared = compute_once(shared, config)?.data;
            return project_as(shared.into(), columns_of(&schema).collect(), &schema);
        }
        // DataFusion computes VALUES while it plans, where nothing is seeded.
        (LogicalPlan::Values(rows), _) if rows.values.iter().flatten().any(Expr::is_volatile) => {
            let select = |row: &Vec<Expr>| {
                let row = project_as(LogicalPlanBuilder::empty(true), row.clone(), &schema)?.data;
                Ok(Arc::new(compute_once(row, config)?.data))
            };
            let inputs = rows.values.iter().map(select).collect::<Result<Vec<_>>>()?;
            return Ok(Transformed::yes(match &inputs[..] {
                [only] => (**only).clone(),
                _ => LogicalPlan::Union(Union { inputs, schema }),
            }));
        }
        (_, &[input]) if node.expressions().iter().any(Expr::is_volatile) => Some(input.clone()),
        _ => None,
    };
    let Some(input) = input else { return Ok(Transformed::no(node)) };
    let mut columns: Vec<_> = columns_of(input.schema()).collect();
    let node = rewrite_expressions(node, |part, _| {
        let call = match part {
            // A plan that is only described still has that call.
            Expr::ScalarFunction(call) if part.is_volatile_node() && call.name() != file_names::FUNCTION => call,
            other => return Ok(Transformed::no(other)),
        };
        let drawn = fresh_column("draw", config);
        // Equal stages run once, so the label must now tell even the rows of one VALUES apart.
        columns.push(call.func.call(vec![lit(drawn.name.as_bytes())]).alias(&drawn.name));
        Ok(Transformed::yes(Expr::Column(drawn)))
    })?;
    let mut with_draws = Some(LogicalPlanBuilder::new(input).project(columns)?.build()?);
    let node = node
        .data
        .map_children(|old| Ok(Transformed::yes(with_draws.take().unwrap_or(old))))?
        .data
        .recompute_schema()?;
    if node.schema().fields().len() == schema.fields().len() {
        return Ok(Transformed::yes(node));
    }
    project_as(LogicalPlanBuilder::from(Arc::new(node)), columns_of(&schema).collect(), &schema)
}

/// The calls over one named window each have a copy of its keys. Those that draw become columns, which the calls share.
fn with_shared_keys(window: &Window, config: &dyn OptimizerConfig) -> Result<Option<LogicalPlan>> {
    let mut keys: Vec<(Expr, Column)> = Vec::new();
    let calls = edit_expressions(LogicalPlan::Window(window.clone()), |part, _| {
        let Expr::WindowFunction(_) = part else { return Ok(()) };
        for key in compared_parts(part).into_iter().filter(|key| key.is_volatile()) {
            let known = keys.iter().find(|(known, _)| known == key).map(|(_, column)| column.clone());
            let column = known.unwrap_or_else(|| fresh_column("key", config));
            keys.push((std::mem::replace(key, column.clone().into()), column));
        }
        Ok(())
    })?;
    if keys.is_empty() {
        return Ok(None);
    }
    let keys = keys.into_iter().unique().map(|(key, column)| key.alias(column.name));
    let rows = LogicalPlanBuilder::from(window.input.clone()).project(columns_of(window.input.schema()).chain(keys))?;
    let rows = compute_once(rows.build()?, config)?.data;
    Ok(Some(LogicalPlan::Window(Window::try_new(calls.data.expressions(), rows.into())?)))
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) > 0 FROM range(500) WHERE random() BETWEEN 0.6 AND 0.4",
        "true",
        "false",
    );
}
