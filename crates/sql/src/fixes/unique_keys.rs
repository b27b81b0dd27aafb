//! DataFusion notes that the keys of a GROUP BY are unique, and goes on believing so after they are unnested or cast.
//! It then drops a DISTINCT, adds or drops keys of a later GROUP BY or ORDER BY, and gives a window no peers.
//!
//! The belief is part of a plan's schema, and comes back whenever that is computed again. So it is removed from each
//! table that a SELECT reads, and again before each rule of the optimizer that would use it.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning};
use datafusion::logical_expr::{Distinct, LogicalPlan};
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::{Expr, TableFactor, TableWithJoins, Value};
use itertools::Itertools;

use super::null_first_branches;

/// This never reports a change, since the optimizer would then work out the schemas above it again.
fn forget(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let schema = match &mut node {
        other if other.schema().functional_dependencies().is_empty() => return Ok(Transformed::no(node)),
        LogicalPlan::Aggregate(step) => &mut step.schema,
        LogicalPlan::Distinct(Distinct::On(step)) => &mut step.schema,
        LogicalPlan::Join(step) => &mut step.schema,
        LogicalPlan::Projection(step) => &mut step.schema,
        LogicalPlan::SubqueryAlias(step) => &mut step.schema,
        LogicalPlan::Union(step) => &mut step.schema,
        LogicalPlan::Unnest(step) => &mut step.schema,
        LogicalPlan::Window(step) => &mut step.schema,
        // The others have their input's schema.
        _ => return node.map_children(forget),
    };
    *schema = Arc::new((**schema).clone().with_functional_dependencies(FunctionalDependencies::empty())?);
    Ok(Transformed::no(node))
}

pub fn forget_in_rule(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    forget(node)
}

/// This rule of DataFusion's makes new unique keys as it goes, so they are forgotten at each operator.
pub fn replace_distinct(mut node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    // The rule miscounts its columns if a key is repeated.
    if let LogicalPlan::Distinct(Distinct::On(select)) = &mut node {
        select.on_expr = select.on_expr.drain(..).unique().collect();
        select.sort_expr.iter_mut().for_each(|keys| *keys = keys.drain(..).unique_by(|key| key.expr.clone()).collect());
    }
    ReplaceDistinctWithAggregate::new().rewrite(node.map_children(forget)?.data, config)
}

/// Puts each table in brackets, by which [`ForgetInBrackets`] knows that it has yet to see it.
pub fn bracket(tables: &mut TableWithJoins) {
    for table in tables.joins.iter_mut().map(|join| &mut join.relation).chain([&mut tables.relation]) {
        match table {
            TableFactor::NestedJoin { table_with_joins, .. } => bracket(table_with_joins),
            TableFactor::Table { args: None, .. } | TableFactor::Derived { lateral: false, .. } => {
                let nothing = TableFactor::TableFunction { expr: Expr::value(Value::Null), alias: None };
                let alone = TableWithJoins { relation: std::mem::replace(table, nothing), joins: Vec::new() };
                *table = TableFactor::NestedJoin { table_with_joins: alone.into(), alias: None };
            }
            _ => {}
        }
    }
}

#[derive(Debug)]
pub struct ForgetInBrackets;

impl RelationPlanner for ForgetInBrackets {
    fn plan_relation(&self, table: TableFactor, context: &mut dyn RelationPlannerContext) -> Result<RelationPlanning> {
        Ok(match table {
            TableFactor::NestedJoin { table_with_joins: alone, alias } if alone.joins.is_empty() => {
                let plan = forget(null_first_branches::type_columns(context.plan(alone.relation)?)?.data)?.data;
                RelationPlanning::Planned(PlannedRelation::new(plan, alias).into())
            }
            other => RelationPlanning::Original(other.into()),
        })
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT count(*) OVER (ORDER BY k) FROM (SELECT k, unnest([1, 2]) FROM (SELECT k FROM u WHERE k = 1 GROUP
         BY k) g) v",
        "1; 2",
        "2; 2",
    );
}
