//! IN and EXISTS as ordinary semi, anti and mark joins.
//!
//! `x IN (subquery)` is TRUE, FALSE or NULL. DataFusion's mark join knows only the first two, and its null-aware anti
//! join needs all rows in one process. So each IN is first split into two questions that have plain answers:
//!
//! ```text
//! x IN (subquery)  =  matched OR (unknown AND NULL)
//! matched: some row equals x
//! unknown: some row is NULL, or x is NULL and there is a row
//! ```
//!
//! From then on an IN in the plan means only `matched`.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::nullif;
use datafusion::functions_aggregate::expr_fn::{bool_or, count};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprSchemable, Filter, Join, JoinType, LogicalPlan, LogicalPlanBuilder, Operator, Subquery,
    binary_expr, lit,
};
use datafusion::optimizer::decorrelate_predicate_subquery::DecorrelatePredicateSubquery;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

use super::unsound_joins::refuse;
use super::{columns_of, laterals, project_as, rewrite_expressions};

/// DataFusion forgets that a subquery without rows is NULL, but knows that NULLIF can be. This must come before
/// coercion, which tells the steps above.
pub fn may_be_null(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, schema| match &part {
        Expr::ScalarSubquery(value) if !part.nullable(schema)? && !has_one_row(&value.subquery) => {
            Ok(Transformed::yes(nullif(part, lit(ScalarValue::Null))))
        }
        _ => Ok(Transformed::no(part)),
    })
}

pub fn account_for_nulls(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if let LogicalPlan::Filter(Filter { predicate, input, .. }) = node {
        let predicate = rewrite_condition(predicate, input.schema())?;
        return predicate.map_data(|predicate| Filter::try_new(predicate, input).map(LogicalPlan::Filter));
    }
    rewrite_expressions(node, |expr, schema| rewrite_test(expr, schema, Null::Matters))
}

/// Whether NULL must be told from FALSE.
#[derive(Clone, Copy, PartialEq)]
enum Null {
    Matters,
    IsAsGoodAsFalse,
}

/// A filter drops a row for NULL as for FALSE, and AND and OR keep that so.
fn rewrite_condition(condition: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) = condition {
        return condition.map_children(|part| rewrite_condition(part, schema));
    }
    condition
        .map_children(|part| part.transform_up(|part| rewrite_test(part, schema, Null::Matters)))?
        .transform_data(|condition| rewrite_test(condition, schema, Null::IsAsGoodAsFalse))
}

fn rewrite_test(test: Expr, schema: &DFSchema, null: Null) -> Result<Transformed<Expr>> {
    let (value, subquery, negated) = match test {
        Expr::Exists(Exists { subquery, negated }) => {
            let exists = exists(&subquery, Arc::clone(&subquery.subquery).into())?;
            return Ok(Transformed::yes(if negated { !exists } else { exists }));
        }
        Expr::InSubquery(InSubquery { expr, subquery, negated }) => (expr, subquery, negated),
        Expr::SetComparison(SetComparison { expr, subquery, op, .. }) if has_one_row(&subquery.subquery) => {
            return Ok(Transformed::yes(binary_expr(*expr, op, Expr::ScalarSubquery(subquery))));
        }
        Expr::SetComparison(SetComparison { expr, subquery, op: Operator::Eq, quantifier: SetQuantifier::Any }) => {
            (expr, subquery, false)
        }
        Expr::SetComparison(SetComparison { expr, subquery, op: Operator::NotEq, quantifier: SetQuantifier::All }) => {
            (expr, subquery, true)
        }
        // DataFusion compares the two inside the subquery, where it would take the outer `t.x` for the inner one.
        Expr::SetComparison(mut test) => {
            let rows = LogicalPlanBuilder::from(test.subquery.subquery.clone());
            let value = Expr::Column(rows.schema().columns().remove(0)).alias("__value");
            test.subquery = like(&test.subquery, rows.project([value])?)?;
            return Ok(Transformed::yes(Expr::SetComparison(test)));
        }
        other => return Ok(Transformed::no(other)),
    };
    if has_one_row(&subquery.subquery) {
        let only = Expr::ScalarSubquery(subquery);
        return Ok(Transformed::yes(if negated { value.not_eq(only) } else { (*value).eq(only) }));
    }
    // DataFusion trips over a column that is named for an expression which an earlier step has computed.
    let subquery = match subquery.subquery.schema().columns().remove(0) {
        column if column.relation.is_none() && !is_correlated(&subquery) => like(
            &subquery,
            LogicalPlanBuilder::from(subquery.subquery.clone()).project([Expr::Column(column).alias("__value")])?,
        )?,
        // A cast or an alias may also have the name of a column that a condition on the outer row needs.
        _ if let LogicalPlan::Projection(values) = &*subquery.subquery
            && let [value @ (Expr::Cast(_) | Expr::Alias(_))] = &values.expr[..] =>
        {
            let value = value.clone().unalias().alias("__value");
            like(&subquery, LogicalPlanBuilder::from(values.input.clone()).project([value])?)?
        }
        _ => subquery,
    };
    let mut result = Expr::InSubquery(InSubquery::new(value.clone(), subquery.clone(), false));
    let meets_null = value.nullable(schema)? || subquery.subquery.schema().field(0).is_nullable();
    if meets_null && (negated || null == Null::Matters) {
        result = result.or(unknown(*value, &subquery)?.and(lit(ScalarValue::Boolean(None))));
    }
    Ok(Transformed::yes(if negated { !result } else { result }))
}

fn unknown(value: Expr, subquery: &Subquery) -> Result<Expr> {
    let rows = LogicalPlanBuilder::from(Arc::clone(&subquery.subquery));
    let is_null = Expr::Column(rows.schema().qualified_field(0).into()).is_null();
    if is_correlated(subquery) {
        return Ok(exists(subquery, rows.clone().filter(is_null)?)?.or(value.is_null().and(exists(subquery, rows)?)));
    }
    // NULL if there are no rows.
    let has_null = Expr::ScalarSubquery(like(subquery, rows.aggregate(Vec::<Expr>::new(), [bool_or(is_null)])?)?);
    Ok(has_null.clone().is_true().or(value.is_null().and(has_null.is_not_null())))
}

/// Whether there are any `rows`, which are some of the subquery's.
fn exists(subquery: &Subquery, rows: LogicalPlanBuilder) -> Result<Expr> {
    Ok(if has_one_row(rows.plan()) {
        lit(true)
    } else if let Some(having) = having_of_one_row(rows.plan()) {
        let passes =
            LogicalPlanBuilder::from(having.input.clone()).project([having.predicate.clone().alias("passes")])?;
        Expr::ScalarSubquery(like(subquery, passes)?).is_true()
    } else if is_correlated(subquery) {
        Expr::Exists(Exists::new(like(subquery, rows)?, false))
    } else {
        // As a join, this would pair every row with every row.
        let counted = rows.limit(0, Some(1))?.aggregate(Vec::<Expr>::new(), [count(lit(1))])?;
        Expr::ScalarSubquery(like(subquery, counted)?).gt(lit(0i64))
    })
}

fn like(subquery: &Subquery, rows: LogicalPlanBuilder) -> Result<Subquery> {
    Ok(subquery.with_plan(Arc::new(rows.build()?)))
}

fn is_correlated(subquery: &Subquery) -> bool {
    !subquery.outer_ref_columns.is_empty()
}

/// An aggregate without GROUP BY has a row even for no input, which a semi join on its correlation would miss.
fn has_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => has_one_row(&projection.input),
        LogicalPlan::Aggregate(aggregate) => aggregate.group_expr.is_empty(),
        _ => false,
    }
}

fn having_of_one_row(plan: &LogicalPlan) -> Option<&Filter> {
    match plan {
        LogicalPlan::Projection(projection) => having_of_one_row(&projection.input),
        LogicalPlan::Filter(having) => has_one_row(&having.input).then_some(having),
        _ => None,
    }
}

/// DataFusion makes no joins of the subqueries in a join's condition. That of an inner join can as well be a filter.
pub fn out_of_inner_joins(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let needs_join = |part: &Expr| is_test(part) || matches!(part, Expr::ScalarSubquery(value) if is_correlated(value));
    match node {
        LogicalPlan::Join(ref join @ Join { join_type: JoinType::Inner, filter: Some(ref condition), .. })
            if condition.exists(|part| Ok(needs_join(part)))? && laterals::lateral(&join.right).is_none() =>
        {
            let pairs = LogicalPlan::Join(Join { filter: None, ..join.clone() });
            Ok(Transformed::yes(LogicalPlan::Filter(Filter::try_new(condition.clone(), pairs.into())?)))
        }
        other => Ok(Transformed::no(other)),
    }
}

pub fn forget_null_awareness(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    Ok(match node {
        LogicalPlan::Join(join) if join.null_aware => {
            Transformed::yes(LogicalPlan::Join(Join { null_aware: false, ..join }))
        }
        other => Transformed::no(other),
    })
}

/// DataFusion makes joins only of the subqueries in a filter. This puts those of other nodes through one.
pub fn join_outside_filters(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let is_candidate = matches!(node, LogicalPlan::Projection(_) | LogicalPlan::Aggregate(_) | LogicalPlan::Window(_));
    if !is_candidate || !has_part(&node, is_test)? {
        return Ok(Transformed::no(node));
    }
    let mut input = node.inputs()[0].clone();
    let names = NamePreserver::new(&node);
    let mut expressions = Vec::new();
    for expr in node.expressions() {
        let name = names.save(&expr);
        let marked = expr.transform_up(|part| match is_test(&part) {
            true => join_for_mark(&mut input, part, config).map(Transformed::yes),
            false => Ok(Transformed::no(part)),
        })?;
        expressions.push(name.restore(marked.data));
    }
    let marks = node.inputs()[0].schema().fields().len()..input.schema().fields().len();
    let marked = node.with_new_exprs(expressions, vec![input])?;
    let mut values: Vec<_> = columns_of(marked.schema()).collect();
    if matches!(node, LogicalPlan::Window(_)) {
        values.drain(marks);
    }
    project_as(marked.into(), values, node.schema())
}

/// Joins `input` with the test's subquery, and returns the column that answers the test.
fn join_for_mark(input: &mut LogicalPlan, test: Expr, config: &dyn OptimizerConfig) -> Result<Expr> {
    let filter = LogicalPlan::Filter(Filter::try_new(test.is_true(), Arc::new(input.clone()))?);
    if let LogicalPlan::Projection(without_mark) = DecorrelatePredicateSubquery::new().rewrite(filter, config)?.data
        && let LogicalPlan::Filter(Filter { predicate: Expr::IsTrue(mark), input: join, .. }) = &*without_mark.input
    {
        *input = (**join).clone();
        return Ok((**mark).clone());
    }
    refuse()
}

/// Nothing can run a subquery once for each row.
pub fn refuse_leftovers(plan: &LogicalPlan) -> Result<()> {
    let runs_for_each_row = |part: &Expr| is_test(part) || matches!(part, Expr::OuterReferenceColumn(..));
    plan.apply_with_subqueries(|node| {
        if has_part(node, runs_for_each_row)? { refuse() } else { Ok(TreeNodeRecursion::Continue) }
    })
    .map(drop)
}

fn is_test(expr: &Expr) -> bool {
    matches!(expr, Expr::Exists(_) | Expr::InSubquery(_))
}

fn has_part(node: &LogicalPlan, is_wanted: impl Fn(&Expr) -> bool) -> Result<bool> {
    let search = node.apply_expressions(|expr| {
        Ok(if expr.exists(|part| Ok(is_wanted(part)))? { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    })?;
    Ok(search == TreeNodeRecursion::Stop)
}
