//! DataFusion's optimizer, between rewrites of our own. They have two aims: to correct answers that DataFusion gets
//! wrong, and to leave only operators that can be split across machines.
//!
//! All of them run on coerced plans, and none changes the name or type of a column.

mod comparisons;
mod floats;
mod grand_totals;
mod guards;
mod in_lists;
mod lost_nulls;
mod multisets;
mod null_safe_joins;
mod percentiles;
mod subqueries;
#[cfg(test)]
mod tests;
mod whole_partitions;
mod window_arguments;

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

type Rewrite = fn(LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let everywhere =
        |plan: LogicalPlan, rewrite: Rewrite| plan.transform_up_with_subqueries(|node| rewrite(node, state)).data();
    let mut plan = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})?;
    // These must see the query as it was written.
    for rewrite in [
        multisets::count_copies,
        subqueries::account_for_nulls,
        guards::guard_arguments,
        lost_nulls::keep_nulls,
        comparisons::seal_lossy_casts,
        comparisons::measure_intervals,
    ] {
        plan = everywhere(plan, rewrite)?;
    }
    subqueries::refuse_unsound_joins(&plan)?;
    plan = optimizer().optimize(plan, state, |_, _| {})?;
    subqueries::refuse_leftovers(&plan)?;
    window_arguments::refuse_variables(&plan)?;
    // These want filters pushed down and constants folded.
    for rewrite in [whole_partitions::aggregate_and_join, percentiles::by_position, guards::guard_divisions] {
        plan = everywhere(plan, rewrite)?;
    }
    let tidy =
        Optimizer::with_rules(vec![Arc::new(ExtractEquijoinPredicate::new()), Arc::new(OptimizeProjections::new())]);
    everywhere(tidy.optimize(plan, state, |_, _| {})?, floats::make_canonical)
}

fn optimizer() -> Optimizer {
    let in_order =
        |order, name, rewrite| Arc::new(Rule { name, order, rewrite }) as Arc<dyn OptimizerRule + Send + Sync>;
    let ours = |name, rewrite| in_order(ApplyOrder::TopDown, name, rewrite);
    let rules = Optimizer::new().rules.into_iter().flat_map(|rule| match rule.name() {
        // The stage planner splits any number of DISTINCT aggregates by itself.
        "single_distinct_aggregation_to_group_by" => vec![],
        "decorrelate_predicate_subquery" => vec![
            ours("join_outside_filters", subqueries::join_outside_filters),
            rule,
            ours("forget_null_awareness", subqueries::forget_null_awareness),
        ],
        "simplify_expressions" => vec![in_order(ApplyOrder::BottomUp, "simplify_expressions", in_lists::simplify)],
        "push_down_filter" => vec![ours("push_down_filter", grand_totals::push_down_filter)],
        "eliminate_cross_join" => vec![ours("keys_into_condition", null_safe_joins::keys_into_condition), rule],
        _ => vec![rule],
    });
    Optimizer::with_rules(rules.collect())
}

#[derive(Debug)]
struct Rule {
    name: &'static str,
    order: ApplyOrder,
    rewrite: Rewrite,
}

impl OptimizerRule for Rule {
    fn name(&self) -> &str {
        self.name
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(self.order)
    }

    fn rewrite(&self, plan: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
        (self.rewrite)(plan, config)
    }
}

/// Rewrites every part of a node's expressions, leaves first, and keeps the names of its columns.
fn rewrite_expressions(
    node: LogicalPlan,
    mut rewrite: impl FnMut(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    let names = NamePreserver::new(&node);
    node.map_expressions(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(|part| rewrite(part, &schema))?.update_data(|expr| name.restore(expr)))
    })
}

/// A column for a rewrite's own use, whose name no other has.
fn fresh_column(purpose: &str, config: &dyn OptimizerConfig) -> Column {
    Column::from_name(config.alias_generator().next(&format!("__{purpose}")))
}

fn columns_of(schema: &DFSchema) -> impl Iterator<Item = Expr> + use<> {
    schema.columns().into_iter().map(Expr::Column)
}

/// Projects `values` under the names that `schema` has, so that the node above notices nothing.
fn project_as(plan: LogicalPlanBuilder, values: Vec<Expr>, schema: &DFSchema) -> Result<Transformed<LogicalPlan>> {
    let named = values.into_iter().zip(schema.columns()).map(|(value, column)| match value {
        Expr::Column(same) if same == column => Expr::Column(same),
        value => value.alias_qualified(column.relation, column.name),
    });
    plan.project(named)?.build().map(Transformed::yes)
}

/// A call of one of our ranking functions, yet to be given its window.
fn window_function(name: &str) -> Result<Expr> {
    Ok(reweave_functions::session_state().udwf(name)?.call(Vec::new()))
}
