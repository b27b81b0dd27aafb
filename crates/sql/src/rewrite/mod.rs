//! DataFusion's optimizer, between rewrites of our own. They have two aims: to correct answers that DataFusion gets
//! wrong, and to leave only operators that can be split across machines.
//!
//! Those in [`analyze`] come before types are coerced, and the rest after. None changes the name or type of a column.

mod averages;
mod blame;
mod casts;
mod comparisons;
mod draws;
mod empty_subqueries;
mod equal_projections;
mod floats;
mod frames;
mod grand_totals;
mod guards;
mod hidden_values;
mod in_lists;
mod inner_sorts;
mod intervals;
mod lists;
mod lost_nulls;
mod mixed_numbers;
mod multisets;
mod nested_order;
mod null_safe_joins;
mod numbers_as_dates;
mod percentiles;
mod rounding;
mod short_floats;
mod single_results;
#[cfg(test)]
mod tests;
mod whole_partitions;
mod window_arguments;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Case, Expr, GroupingSet, LogicalPlan, Operator};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::optimizer::{AnalyzerRule, ApplyOrder, Optimizer, OptimizerConfig, OptimizerRule};

use crate::plans::{columns_of, fresh_column, project_as, rewrite_expressions};
use crate::{subqueries, unique_keys};

type Rewrite = fn(LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

/// Coerces types, after which they are final.
pub fn analyze(mut plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    for rewrite in [
        inner_sorts::drop_unseen,
        subqueries::unnest::apply_to_rows,
        frames::mend_keys,
        mixed_numbers::decimals_as_doubles,
        empty_subqueries::may_be_null,
        lists::not_as_text,
        rounding::narrow_digits,
        short_floats::narrow_constants,
    ] {
        plan = everywhere(plan, rewrite, state)?;
    }
    let coercion: [&dyn AnalyzerRule; 2] = [&ResolveGroupingFunction::new(), &TypeCoercion::new()];
    plan = coercion.into_iter().try_fold(plan, |plan, rule| rule.analyze(plan, state.config_options()))?;
    for rewrite in [draws::draw_once, multisets::count_copies, subqueries::to_joins] {
        plan = everywhere(plan, rewrite, state)?;
    }
    state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})
}

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    // Copies of a named query must be equal.
    let plan = everywhere(plan, forget_unique_keys, state)?;
    if let Some(part) = single_results::named_twice(&plan)? {
        return single_results::apart(&part, plan, state, optimize);
    }
    let mut plan = analyze(plan, state)?;
    // These must see the query as it was written.
    for rewrite in [
        numbers_as_dates::refuse,
        hidden_values::clear_in_arguments,
        averages::add_whole_numbers,
        casts::mend,
        nested_order::split_keys,
        rounding::keep_type,
        guards::guard_arguments,
        lost_nulls::keep_nulls,
        comparisons::seal_lossy_casts,
        comparisons::seal_coarse_timestamps,
        intervals::in_expressions,
        floats::make_constants_canonical,
    ] {
        plan = everywhere(plan, rewrite, state)?;
    }
    plan = optimizer(Optimizer::new().rules).optimize(plan, state, |_, _| {})?;
    window_arguments::refuse_variables(&plan)?;
    finish(plan, state)
}

/// The rewrites that want filters pushed down and constants folded.
fn finish(mut plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if let Some(part) = whole_partitions::varying_input(&plan)? {
        return single_results::apart(&part, plan, state, finish);
    }
    for rewrite in [
        whole_partitions::aggregate_and_join,
        percentiles::by_position,
        guards::guard_conditions,
        in_lists::seal_varying_items,
    ] {
        plan = everywhere(plan, rewrite, state)?;
    }
    let tidy = optimizer(vec![Arc::new(ExtractEquijoinPredicate::new()), Arc::new(OptimizeProjections::new())]);
    plan = everywhere(tidy.optimize(plan, state, |_, _| {})?, intervals::in_keys, state)?;
    everywhere(everywhere(plan, floats::make_canonical, state)?, blame::name_columns, state)
}

fn everywhere(plan: LogicalPlan, rewrite: Rewrite, state: &SessionState) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| rewrite(node, state)).data()
}

fn forget_unique_keys(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    unique_keys::forget(node)
}

/// DataFusion's `rules`, with ours around or in place of them.
fn optimizer(rules: Vec<Arc<dyn OptimizerRule + Send + Sync>>) -> Optimizer {
    let in_order =
        |order, name, rewrite| Arc::new(Rule { name, order, rewrite }) as Arc<dyn OptimizerRule + Send + Sync>;
    let ours = |name, rewrite| in_order(ApplyOrder::TopDown, name, rewrite);
    let rules = rules.into_iter().flat_map(|rule| match rule.name() {
        // The stage planner splits any number of DISTINCT aggregates by itself.
        "single_distinct_aggregation_to_group_by" => vec![],
        "rewrite_set_comparison"
        | "decorrelate_predicate_subquery"
        | "scalar_subquery_to_join"
        | "decorrelate_lateral_join" => vec![],
        // It makes new unique keys as it goes.
        "replace_distinct_aggregate" => {
            vec![in_order(ApplyOrder::BottomUp, "replace_distinct_aggregate", |node, config| {
                ReplaceDistinctWithAggregate::new().rewrite(node.map_children(unique_keys::forget)?.data, config)
            })]
        }
        "eliminate_join" | "eliminate_duplicated_expr" => vec![ours("forget_unique_keys", forget_unique_keys), rule],
        "optimize_projections" => vec![
            in_order(ApplyOrder::BottomUp, "tell_projections_apart", equal_projections::tell_apart),
            ours("forget_unique_keys", forget_unique_keys),
            rule,
        ],
        "simplify_expressions" => vec![in_order(ApplyOrder::BottomUp, "simplify_expressions", in_lists::simplify)],
        "push_down_filter" => vec![ours("push_down_filter", grand_totals::push_down_filter)],
        "eliminate_cross_join" => vec![ours("before_reordering", null_safe_joins::before_reordering), rule],
        "extract_equijoin_predicate" => vec![ours("before_adding_keys", null_safe_joins::before_adding_keys), rule],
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

fn compares(operator: Operator) -> bool {
    use Operator::*;
    matches!(operator, Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom)
}

/// The values that `expr` only compares, sorts or hashes.
fn compared_parts(expr: &mut Expr) -> Vec<&mut Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if compares(*op) => vec![left, right],
        Expr::Between(test) => vec![&mut test.expr, &mut test.low, &mut test.high],
        Expr::InList(test) => std::iter::once(&mut *test.expr).chain(&mut test.list).collect(),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => std::iter::once(&mut **value)
            .chain(when_then_expr.iter_mut().map(|(candidate, _)| &mut **candidate))
            .collect(),
        Expr::AggregateFunction(call) => call.params.order_by.iter_mut().map(|order| &mut order.expr).collect(),
        Expr::WindowFunction(call) => {
            let order = call.params.order_by.iter_mut().map(|order| &mut order.expr);
            call.params.partition_by.iter_mut().chain(order).collect()
        }
        _ => Vec::new(),
    }
}

fn group_keys(aggregate: &mut Aggregate) -> impl Iterator<Item = &mut Expr> {
    aggregate.group_expr.iter_mut().flat_map(|group| match group {
        Expr::GroupingSet(GroupingSet::Rollup(keys) | GroupingSet::Cube(keys)) => keys.iter_mut().collect(),
        Expr::GroupingSet(GroupingSet::GroupingSets(sets)) => sets.iter_mut().flatten().collect(),
        key => vec![key],
    })
}
