//! `FROM t, unnest(t.list)`, and other lateral subqueries that read no table, as steps applied to the rows of `t`.
//!
//! Such a subquery starts from one empty row. Here it starts from the left side instead, whose columns are carried
//! through each step under names of their own. That needs no join, and so no shuffle.

use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::OptimizerConfig;

use super::decorrelate::replace_outer;
use super::lateral;
use crate::plans::{columns_of, fresh_column, project_as};

pub fn apply_to_rows(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Join(join) = &node else { return Ok(Transformed::no(node)) };
    if join.join_type != JoinType::Inner || !join.on.is_empty() || lateral(&join.right).is_none() {
        return Ok(Transformed::no(node));
    }
    let carried = join.left.schema().fields().iter().map(|_| fresh_column("left", config));
    let Some(rows) = applied(&join.right, &join.left, &carried.collect::<Vec<_>>())? else {
        return Ok(Transformed::no(node));
    };
    let joined = project_as(rows.clone(), columns_of(rows.schema()).collect(), &join.schema)?;
    match join.filter.clone() {
        Some(condition) => joined.map_data(|rows| LogicalPlanBuilder::new(rows).filter(condition)?.build()),
        None => Ok(joined),
    }
}

/// The carried columns, and then those of `step`.
fn applied(step: &LogicalPlan, left: &LogicalPlan, carried: &[Column]) -> Result<Option<LogicalPlanBuilder>> {
    // A subquery of the step would no longer find the left side's columns, once they have other names.
    if step.apply_subqueries(|_| Ok(TreeNodeRecursion::Stop))? == TreeNodeRecursion::Stop {
        return Ok(None);
    }
    let input = match (step, &step.inputs()[..]) {
        (LogicalPlan::EmptyRelation(start), _) if start.produce_one_row => {
            let columns = columns_of(left.schema()).zip(carried).map(|(old, new)| old.alias(&new.name));
            return LogicalPlanBuilder::new(left.clone()).project(columns).map(Some);
        }
        (LogicalPlan::Subquery(subquery), _) => return applied(&subquery.subquery, left, carried),
        (_, &[input]) => input,
        _ => return Ok(None),
    };
    let Some(rows) = applied(input, left, carried)? else { return Ok(None) };
    let project = |rows: LogicalPlanBuilder, values: Vec<Expr>| {
        let named = values.into_iter().zip(step.schema().columns()).map(|(value, column)| {
            Ok(replace_outer(value.unalias(), &left.schema().columns(), carried)?
                .alias_qualified(column.relation, column.name))
        });
        let carried = carried.iter().map(|new| Ok(Expr::Column(new.clone())));
        rows.project(carried.chain(named).collect::<Result<Vec<_>>>()?)
    };
    Ok(Some(match step {
        LogicalPlan::Projection(projection) => project(rows, projection.expr.clone())?,
        LogicalPlan::SubqueryAlias(_) => project(rows, columns_of(input.schema()).collect())?,
        LogicalPlan::Filter(filter) => {
            rows.filter(replace_outer(filter.predicate.clone(), &left.schema().columns(), carried)?)?
        }
        LogicalPlan::Unnest(unnest) => {
            rows.unnest_columns_with_options(unnest.exec_columns.clone(), unnest.options.clone())?
        }
        _ => return Ok(None),
    }))
}
