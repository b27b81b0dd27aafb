//! Subqueries that use the outer row, in forms that DataFusion refuses or turns into a wrong join.
//!
//! DataFusion lifts `u.k = t.k` out of an aggregate by grouping on `u.k`, which is right only for equality with a plain
//! column. So an expression there is made a column first. For any other condition, the aggregate is worked out once for
//! each distinct value of the outer columns:
//!
//! ```text
//! (SELECT max(v) FROM u WHERE u.at < t.at)
//! = t JOIN (SELECT d.at, max(v) FROM (SELECT DISTINCT at FROM t) d LEFT JOIN u ON u.at < d.at GROUP BY d.at)
//! ```

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{
    BinaryExpr, Expr, Filter, Join, JoinConstraint, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Subquery, lit,
};
use datafusion::optimizer::OptimizerConfig;

use super::single_results::may_vary;
use super::{columns_of, fresh_column, project_as, rewrite_expressions};

/// The inner side of a condition such as `lower(u.name) = t.name`.
pub fn inner_key(condition: &mut Expr) -> Option<&mut Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    let (inner, outer) = if left.contains_outer() { (right, left) } else { (left, right) };
    let is_key =
        inner.any_column_refs() && !inner.contains_outer() && outer.contains_outer() && !outer.any_column_refs();
    is_key.then_some(inner)
}

pub fn keys_as_columns(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    match node {
        LogicalPlan::Aggregate(_) if !node.all_out_ref_exprs().is_empty() => {
            node.transform_up(|step| project_keys(step, true, config))
        }
        _ => project_keys(node, false, config),
    }
}

/// DataFusion finds the columns of a lifted condition by their bare names, and so takes `a.k` for `b.k`.
pub fn has_namesake(column: &Column, schema: &DFSchema) -> bool {
    schema.fields_with_unqualified_name(&column.name).len() > 1
}

fn project_keys(node: LogicalPlan, is_grouped: bool, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
    let (mut correlated, own) = split(filter, Expr::contains_outer);
    let mut keys = Vec::new();
    let mut as_column = |value: Expr| {
        let column = fresh_column("key", config);
        keys.push(value.alias(&column.name));
        Expr::Column(column)
    };
    for condition in &mut correlated {
        if let Some(key) = inner_key(condition).filter(|key| is_grouped && !matches!(key, Expr::Column(_))) {
            *key = as_column(std::mem::take(key));
        }
        let rename = |part: Expr| match &part {
            Expr::Column(column) if has_namesake(column, node.schema()) => Ok(Transformed::yes(as_column(part))),
            _ => Ok(Transformed::no(part)),
        };
        *condition = std::mem::take(condition).transform_up(rename)?.data;
    }
    if keys.is_empty() {
        return Ok(Transformed::no(node));
    }
    let keyed = filtered(&filter.input, own)?.project(columns_of(node.schema()).chain(keys))?.build()?;
    project_as(filtered(&keyed.into(), correlated)?, columns_of(node.schema()).collect(), node.schema())
}

/// Takes the scalar subqueries that DataFusion has left.
pub fn aggregate_for_each_value(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let is_left = |expr: &Expr| expr.exists(|part| Ok(correlated(part).is_some())).unwrap_or(false);
    let schema = node.schema().clone();
    let (user, mut rows) = match &node {
        // Its other conditions may be all that keeps the input from being a cross join.
        LogicalPlan::Filter(filter) if is_left(&filter.predicate) => {
            let (waiting, others) = split(filter, is_left);
            (filtered(&filter.input, waiting)?.build()?, filtered(&filter.input, others)?.build()?)
        }
        LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) if node.expressions().iter().any(is_left) => {
            (node.clone(), node.inputs()[0].clone())
        }
        _ => return Ok(Transformed::no(node)),
    };
    let outer = rows.clone();
    let user = rewrite_expressions(user, |part, _| {
        let Some(lookup) = correlated(&part).map(|subquery| Lookup::of(subquery, &outer)).transpose()?.flatten() else {
            return Ok(Transformed::no(part));
        };
        lookup.join_to(&mut rows, &outer, config).map(Transformed::yes)
    })?;
    if !user.transformed {
        return Ok(Transformed::no(node));
    }
    let joined = user.data.with_new_exprs(user.data.expressions(), vec![rows])?;
    let kept = columns_of(joined.schema()).take(schema.fields().len()).collect();
    project_as(joined.into(), kept, &schema)
}

fn correlated(part: &Expr) -> Option<&Subquery> {
    match part {
        Expr::ScalarSubquery(subquery) if !subquery.outer_ref_columns.is_empty() => Some(subquery),
        _ => None,
    }
}

/// `SELECT value FROM (SELECT calls FROM rows WHERE conditions)`, where only the rows do not depend on the outer row.
struct Lookup {
    value: Expr,
    calls: Vec<(Column, Expr)>,
    rows: LogicalPlan,
    conditions: Vec<Expr>,
    outer_columns: Vec<Column>,
}

impl Lookup {
    fn of(subquery: &Subquery, outer: &LogicalPlan) -> Result<Option<Lookup>> {
        let mut value = Expr::Column(subquery.subquery.schema().columns().remove(0));
        let LogicalPlan::Aggregate(total) = below_projections(&subquery.subquery, [&mut value])? else {
            return Ok(None);
        };
        let mut calls = total.aggr_expr.clone();
        let (mut rows, mut conditions) = (&*total.input, Vec::new());
        loop {
            rows = below_projections(rows, calls.iter_mut().chain(&mut conditions))?;
            match rows {
                LogicalPlan::Filter(filter) if !rows.all_out_ref_exprs().is_empty() => {
                    conditions.extend(split_conjunction_owned(filter.predicate.clone()));
                    rows = &filter.input;
                }
                _ => break,
            }
        }
        let outer_columns: Vec<_> = subquery.outer_ref_columns.iter().filter_map(outer_column).cloned().collect();
        // The outer rows are read twice, and must be the same both times.
        let is_possible = total.group_expr.is_empty()
            && rows.all_out_ref_exprs().is_empty()
            && outer_columns.iter().all(|column| outer.schema().has_column(column))
            && !may_vary(outer)?;
        let calls = total.schema.columns().into_iter().zip(calls).collect();
        Ok(is_possible.then(|| Lookup { value, calls, rows: rows.clone(), conditions, outer_columns }))
    }

    /// Joins the results to `rows`, which are the `outer` rows with more columns, and returns the subquery's value.
    fn join_to(self, rows: &mut LogicalPlan, outer: &LogicalPlan, config: &dyn OptimizerConfig) -> Result<Expr> {
        let fresh = |column: &Column| (column.clone(), fresh_column("outer", config));
        let keys: Vec<_> = self.outer_columns.iter().map(fresh).collect();
        let groups = keys.iter().map(|(column, key)| Expr::Column(column.clone()).alias(&key.name));
        let values = LogicalPlanBuilder::from(outer.clone()).aggregate(groups, Vec::<Expr>::new())?;

        let matched = fresh_column("matched", config);
        let (on, own): (Vec<_>, Vec<_>) = self.conditions.into_iter().partition(Expr::contains_outer);
        let marked = columns_of(self.rows.schema()).chain([lit(true).alias(&matched.name)]);
        let inner = filtered(&self.rows.into(), own)?.project(marked)?.build()?;
        let on = renamed(conjunction(on).unwrap_or(lit(true)), outer_column, &keys)?;

        let (mut calls, mut results) = (Vec::new(), Vec::new());
        for (name, call) in self.calls {
            let mut call = renamed(call.unalias_nested().data, outer_column, &keys)?;
            // An outer value without a match has a row all the same, which must not count.
            if let Expr::AggregateFunction(call) = &mut call {
                let tests = call.params.filter.take().map(|test| *test).into_iter();
                call.params.filter = conjunction(tests.chain([matched.clone().into()])).map(Box::new);
            }
            let result = fresh_column("result", config);
            calls.push(call.alias(&result.name));
            results.push((name, result));
        }
        let groups = keys.iter().map(|(_, key)| Expr::Column(key.clone()));
        let totals = values.join_on(inner, JoinType::Left, [on])?.aggregate(groups, calls)?.build()?;

        let on = keys.iter().map(|(column, key)| (column.clone().into(), key.clone().into())).collect();
        let (left, null_safe) = (std::mem::take(rows).into(), NullEquality::NullEqualsNull);
        let join = Join::try_new(left, totals.into(), on, None, JoinType::Left, JoinConstraint::On, null_safe, false)?;
        *rows = LogicalPlan::Join(join);
        renamed(renamed(self.value, Expr::try_as_col, &results)?, outer_column, &keys)
    }
}

/// Skips the projections at the top of `plan`, and writes their expressions into the `users` of their columns.
pub fn below_projections<'a, 'b>(
    mut plan: &'a LogicalPlan,
    users: impl IntoIterator<Item = &'b mut Expr>,
) -> Result<&'a LogicalPlan> {
    let mut users: Vec<_> = users.into_iter().collect();
    while let LogicalPlan::Projection(projection) = plan
        && !plan.all_out_ref_exprs().is_empty()
        && !projection.expr.iter().any(Expr::is_volatile)
    {
        let write = |part: Expr| match &part {
            Expr::Column(column) => {
                Ok(Transformed::yes(projection.expr[projection.schema.index_of_column(column)?].clone().unalias()))
            }
            _ => Ok(Transformed::no(part)),
        };
        for user in &mut users {
            **user = std::mem::take(*user).transform_up(write)?.data;
        }
        plan = &projection.input;
    }
    Ok(plan)
}

pub fn outer_column(part: &Expr) -> Option<&Column> {
    if let Expr::OuterReferenceColumn(_, column) = part { Some(column) } else { None }
}

/// Replaces each part in which `column_in` finds the first of a pair of `names` by the second.
pub fn renamed(expr: Expr, column_in: fn(&Expr) -> Option<&Column>, names: &[(Column, Column)]) -> Result<Expr> {
    let rename = |part: Expr| match names.iter().find(|(old, _)| column_in(&part) == Some(old)) {
        Some((_, new)) => Ok(Transformed::yes(Expr::Column(new.clone()))),
        None => Ok(Transformed::no(part)),
    };
    expr.transform_up(rename).data()
}

/// The conditions that pass the test, and the others.
pub fn split(filter: &Filter, test: impl Fn(&Expr) -> bool) -> (Vec<Expr>, Vec<Expr>) {
    split_conjunction_owned(filter.predicate.clone()).into_iter().partition(test)
}

pub fn filtered(rows: &Arc<LogicalPlan>, conditions: Vec<Expr>) -> Result<LogicalPlanBuilder> {
    let rows = LogicalPlanBuilder::from(rows.clone());
    match conjunction(conditions) {
        Some(condition) => rows.filter(condition),
        None => Ok(rows),
    }
}
