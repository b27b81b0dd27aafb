//! The order in which a plan goes through DataFusion's analyzer and optimizer, and through our own rewrites.
//!
//! Ours are in four modules: [`fixes`] for DataFusion's bugs, [`dialect`] where we choose another meaning,
//! [`subqueries`], and [`splitting`] for operators that could not otherwise be divided between machines. None of them
//! changes the name or the type of a column.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::ApplyOrder::{self, BottomUp, TopDown};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercion;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{AnalyzerRule, Optimizer, OptimizerConfig, OptimizerRule};

use crate::plans::edit_expressions;
use crate::{dialect, fixes, splitting, subqueries};

/// Rewrites one operator of a plan.
type Rewrite = fn(LogicalPlan, &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>>;

/// A walk over the whole plan, from the leaves up.
enum Pass {
    Operators(Rewrite),
    /// Edits each part of each expression, given the columns that it can see.
    Expressions(fn(&mut Expr, &DFSchema) -> Result<()>),
}

use Pass::*;

/// These see the query as it was written, without the casts that coercion adds.
const BEFORE_COERCION: &[Pass] = &[
    Operators(dialect::subquery_order::drop_unseen),
    Operators(subqueries::unnest::apply_to_rows),
    Expressions(fixes::range_frames::check_keys),
    Operators(fixes::doubles_as_decimals::widen_decimals),
    Expressions(fixes::lists_as_text::check_arguments),
    Operators(fixes::type_of_round::narrow_digits),
    Operators(dialect::float_constants::narrow_constants),
];

/// These need types, and what they add is coerced afterwards.
const BETWEEN_COERCIONS: &[Pass] = &[
    Operators(fixes::copied_random_calls::compute_once),
    Operators(fixes::except_all::count_copies),
    Operators(subqueries::to_joins),
    Expressions(fixes::empty_scalar_subqueries::make_nullable),
];

/// These must come before constants are folded.
const BEFORE_OPTIMIZER: &[Pass] = &[
    Expressions(fixes::numbers_as_dates::refuse),
    Expressions(fixes::values_under_nulls::clear_in_arguments),
    Operators(dialect::averages::add_whole_numbers),
    Expressions(dialect::casts::prepare_values),
    Expressions(fixes::nested_sort_keys::encode_keys),
    Expressions(fixes::type_of_round::keep_type),
    Expressions(fixes::overflow_in_round::keep_finite),
    Expressions(fixes::format_without_fields::check),
    Expressions(fixes::eager_evaluation::guard_arguments),
    Expressions(fixes::match_all_pattern::keep_nulls),
    Expressions(fixes::unwrapped_casts::seal_lossy_casts),
    Operators(fixes::unwrapped_casts::seal_coarse_timestamps),
    Expressions(fixes::interval_comparison::in_expression),
    Expressions(fixes::nan_comparison::make_constants_canonical),
];

/// These want filters pushed down and constants folded.
const AFTER_OPTIMIZER: &[Pass] = &[
    Expressions(fixes::window_arguments::refuse_variables),
    Operators(fixes::nested_sort_keys::encode_in_aggregates),
    Operators(splitting::whole_partitions::aggregate_and_join),
    Operators(splitting::percentiles::by_position),
    Operators(splitting::modes::by_counting),
    Operators(splitting::shared_sorts::take_apart),
    Operators(fixes::eager_evaluation::guard_conditions),
    Expressions(fixes::constant_in_lists::seal_varying_items),
];

/// These wrap values in functions, which would hide equalities from any later rule.
const LAST: &[Pass] = &[
    Expressions(fixes::empty_scalar_subqueries::unwrap),
    Operators(fixes::interval_comparison::in_keys),
    Operators(fixes::nan_comparison::make_canonical),
    Operators(dialect::error_context::name_columns),
];

enum Change {
    SwitchOff,
    RunBefore(ApplyOrder, Rewrite),
    Replace(ApplyOrder, Rewrite),
}

use Change::*;

/// What we do to the rules of DataFusion's optimizer, by their names.
const RULE_CHANGES: &[(&str, Change)] = &[
    // See `fixes::decorrelation`.
    ("rewrite_set_comparison", SwitchOff),
    ("decorrelate_predicate_subquery", SwitchOff),
    ("scalar_subquery_to_join", SwitchOff),
    ("decorrelate_lateral_join", SwitchOff),
    // This is no bug: the stage planner splits any number of DISTINCT aggregates by itself.
    ("single_distinct_aggregation_to_group_by", SwitchOff),
    // These move the fields of structs towards the scans, which read whole structs anyway.
    ("extract_leaf_expressions", SwitchOff),
    ("push_down_leaf_projections", SwitchOff),
    ("simplify_expressions", Replace(BottomUp, fixes::merged_in_lists::simplify)),
    ("push_down_filter", Replace(TopDown, push_down_filter)),
    ("eliminate_cross_join", RunBefore(TopDown, fixes::null_safe_joins::before_reordering)),
    ("extract_equijoin_predicate", RunBefore(TopDown, fixes::null_safe_joins::before_adding_keys)),
    ("optimize_projections", RunBefore(BottomUp, fixes::equal_projections::tell_apart)),
    ("replace_distinct_aggregate", Replace(BottomUp, fixes::unique_keys::replace_distinct)),
    ("eliminate_join", RunBefore(TopDown, fixes::unique_keys::forget_in_rule)),
    ("eliminate_duplicated_expr", RunBefore(TopDown, fixes::unique_keys::forget_in_rule)),
    ("optimize_projections", RunBefore(TopDown, fixes::unique_keys::forget_in_rule)),
];

/// DataFusion's rule with its two fixes. Comparisons must be turned round each time that a filter moves, so that fix
/// cannot be a rule of its own.
fn push_down_filter(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    fixes::filters_below_totals::push_down_filter(fixes::reversed_comparisons::put_columns_first(node)?, config)
}

/// Coerces types, after which they are final.
pub fn analyze(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = apply(BEFORE_COERCION, plan, state)?;
    let coercion: [&dyn AnalyzerRule; 2] = [&ResolveGroupingFunction::new(), &TypeCoercion::new()];
    let plan = coercion.into_iter().try_fold(plan, |plan, rule| rule.analyze(plan, state.config_options()))?;
    let plan = apply(BETWEEN_COERCIONS, plan, state)?;
    subqueries::refuse_leftovers(&plan)?;
    state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})
}

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    // The copies of a WITH query are found by comparing them, so they must not differ in their unique keys.
    let plan = apply(&[Operators(fixes::unique_keys::forget_in_rule)], plan, state)?;
    if let Some(part) = fixes::copied_ctes::varying_and_used_twice(&plan)? {
        return fixes::copied_ctes::optimize_apart(&part, plan, state, optimize);
    }
    optimize_analyzed(analyze(plan, state)?, state)
}

fn optimize_analyzed(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if let Some(part) = subqueries::varying_outer_rows(&plan)? {
        return fixes::copied_ctes::optimize_apart(&part, plan, state, optimize_analyzed);
    }
    let plan = apply(BEFORE_OPTIMIZER, plan, state)?;
    let plan = with_changes(Optimizer::new().rules).optimize(plan, state, |_, _| {})?;
    finish(plan, state)
}

fn finish(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if let Some(part) = splitting::whole_partitions::varying_input(&plan)? {
        return fixes::copied_ctes::optimize_apart(&part, plan, state, finish);
    }
    let tidy = with_changes(vec![Arc::new(ExtractEquijoinPredicate::new()), Arc::new(OptimizeProjections::new())]);
    apply(LAST, tidy.optimize(apply(AFTER_OPTIMIZER, plan, state)?, state, |_, _| {})?, state)
}

fn apply(passes: &[Pass], plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    passes.iter().try_fold(plan, |plan, pass| {
        let rewrite = |node| match *pass {
            Operators(rewrite) => rewrite(node, state),
            Expressions(edit) => edit_expressions(node, edit),
        };
        plan.transform_up_with_subqueries(rewrite).data()
    })
}

fn with_changes(rules: Vec<Arc<dyn OptimizerRule + Send + Sync>>) -> Optimizer {
    let mut changed: Vec<Arc<dyn OptimizerRule + Send + Sync>> = Vec::new();
    for rule in rules {
        let mut is_kept = true;
        for (name, change) in RULE_CHANGES.iter().filter(|(name, _)| *name == rule.name()) {
            if let &(RunBefore(order, rewrite) | Replace(order, rewrite)) = change {
                changed.push(Arc::new(Rule { name, order, rewrite }));
            }
            is_kept &= matches!(change, RunBefore(..));
        }
        changed.extend(is_kept.then_some(rule));
    }
    Optimizer::with_rules(changed)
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

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// A change to a rule that has been renamed would do nothing, and a new rule may have bugs of its own.
    #[test]
    fn every_rule_that_we_change_exists_and_no_rule_is_new() {
        const UNCHANGED: &str = "common_sub_expression_eliminate eliminate_filter eliminate_group_by_constant \
            eliminate_limit eliminate_outer_join filter_null_join_keys optimize_unions \
            propagate_empty_relation push_down_limit unions_to_filter";
        let known = RULE_CHANGES.iter().map(|(name, _)| *name).chain(UNCHANGED.split(' '));
        let rules = Optimizer::new().rules;
        assert_eq!(rules.iter().map(|rule| rule.name()).sorted().collect_vec(), known.sorted().dedup().collect_vec());
    }
}
