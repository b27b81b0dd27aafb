//! The order in which a plan goes through DataFusion's analyzer and optimizer, and through our own rewrites.
//!
//! Of DataFusion's rules, only those run that are listed here, which we have read and found sound.
//!
//! Ours are in six modules: [`rules`] in place of DataFusion's unsound ones, [`fixes`] for DataFusion's bugs, [`dialect`] where we choose another meaning,
//! [`subqueries`], [`asof`], and [`splitting`] for operators that could not otherwise be divided between machines. None of them
//! changes the name or the type of a column.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::ApplyOrder::{self, BottomUp, TopDown};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::{AnalyzerRule, Optimizer, OptimizerConfig, OptimizerRule};

use crate::plans::edit_expressions;
use crate::{asof, dialect, fixes, lambdas, lookalikes, rules, splitting, stored, subqueries};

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
    Expressions(fixes::duplicate_names::settle_name),
    Operators(subqueries::unnest::apply_to_rows),
    Operators(dialect::subquery_order::hand_to_calls),
    Operators(fixes::subscripts::take_from_lists),
    Operators(dialect::distinct_texts::join_sorted_lists),
    Expressions(fixes::numbers_as_dates::refuse_counts_of_time),
    Operators(dialect::subquery_order::drop_unseen),
    // This finds those that had a sort in their way.
    Operators(subqueries::unnest::apply_to_rows),
    Operators(subqueries::correlated_ctes::refuse_sorted),
    Operators(fixes::copied_random_calls::refuse_copied_aliases),
    Operators(fixes::copied_random_calls::draw_after_unnest),
    Expressions(fixes::range_frames::check_keys),
    Expressions(dialect::weekdays::refuse_seventh),
    Expressions(fixes::lists_as_text::check_arguments),
    Operators(fixes::type_of_round::narrow_digits),
];

/// These need types, and what they add is coerced afterwards.
const BETWEEN_COERCIONS: &[Pass] = &[
    Operators(asof::join_as_window),
    Operators(fixes::copied_random_calls::compute_once),
    Operators(fixes::except_all::count_copies),
    Operators(rules::null_safe_keys::in_operator),
    Expressions(rules::stated_errors::keep_in_exists),
    Operators(subqueries::guards::filter_outer_rows),
    Operators(subqueries::to_joins),
    Operators(dialect::written_bounds::mark),
    Expressions(fixes::empty_scalar_subqueries::make_nullable),
];

/// These must come before constants are folded.
const BEFORE_OPTIMIZER: &[Pass] = &[
    Expressions(fixes::numbers_as_dates::refuse),
    Expressions(fixes::values_under_nulls::clear_in_arguments),
    Operators(dialect::averages::add_exactly),
    Expressions(fixes::times_without_zones::read_as_utc),
    Expressions(dialect::casts::prepare_values),
    Expressions(dialect::casts::subtract_exactly),
    Expressions(dialect::patterns::respell),
    Expressions(dialect::substrings::count_from_end),
    Expressions(fixes::nested_sort_keys::encode_keys),
    Expressions(fixes::type_of_round::keep_type),
    Expressions(fixes::overflow_in_round::keep_finite),
    Expressions(fixes::format_without_fields::check),
    Expressions(fixes::eager_evaluation::guard_arguments),
    Expressions(fixes::null_lists::keep_nulls),
    Expressions(fixes::interval_comparison::in_expression),
    Operators(rules::stated_errors::keep_columns),
];

/// These want filters pushed down and constants folded.
const AFTER_OPTIMIZER: &[Pass] = &[
    Expressions(fixes::window_arguments::refuse_variables),
    Operators(fixes::nested_sort_keys::encode_in_aggregates),
    Operators(splitting::whole_partitions::aggregate_and_join),
    Operators(splitting::percentiles::by_position),
    Operators(splitting::modes::by_counting),
    Operators(splitting::shared_sorts::take_apart),
    Expressions(fixes::constant_in_lists::seal_varying_items),
];

/// These wrap values in functions, which would hide equalities from any later rule.
const LAST: &[Pass] = &[
    Expressions(fixes::empty_scalar_subqueries::unwrap),
    Operators(fixes::interval_comparison::in_keys),
    Operators(fixes::nan_comparison::make_canonical),
    Operators(dialect::error_context::name_columns),
    Operators(lambdas::seal_all),
];

/// A rule of the optimizer, which repeats a list of them until the plan settles.
enum Step {
    /// One of DataFusion's, by its name.
    Theirs(&'static str),
    Ours(&'static str, ApplyOrder, Rewrite),
}

use Step::*;

const FORGET_KEYS: Step = Ours("forget_unique_keys", TopDown, fixes::unique_keys::forget_in_rule);

/// These come before filters move.
const FOLD: &[Step] = &[
    Ours("flatten_unions", BottomUp, rules::flatten_unions),
    Ours("simplify", BottomUp, rules::simplify::in_operator),
    Ours("replace_distinct", BottomUp, fixes::unique_keys::replace_distinct),
    FORGET_KEYS,
    Theirs("eliminate_duplicated_expr"),
    Theirs("eliminate_filter"),
    Ours("drop_endless_limits", BottomUp, rules::drop_endless_limits),
    Theirs("eliminate_limit"),
    Theirs("propagate_empty_relation"),
];

/// These come after filters have moved.
const PRUNE: &[Step] = &[Theirs("propagate_empty_relation"), Theirs("push_down_limit")];

/// These find the keys of joins, and drop the columns that nothing uses.
const TIDY: &[Step] = &[
    Ours("null_safe_joins", TopDown, fixes::null_safe_joins::before_adding_keys),
    Theirs("extract_equijoin_predicate"),
    Ours("equal_projections", BottomUp, fixes::equal_projections::tell_apart),
    FORGET_KEYS,
    Theirs("optimize_projections"),
];

/// Coerces types, after which they are final.
pub fn analyze(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = apply(BEFORE_COERCION, subqueries::correlated_ctes::mark(plan)?, state)?;
    let plan = dialect::coercion::coerce(ResolveGroupingFunction::new().analyze(plan, state.config_options())?)?;
    let plan = match stored::needs_all_digits(state) {
        true => plan,
        false => apply(&[Expressions(stored::let_decimals_be_rounded)], plan, state)?,
    };
    let plan = apply(BETWEEN_COERCIONS, plan, state)?;
    subqueries::refuse_leftovers(&plan)?;
    let plan = lookalikes::check(plan, state)?;
    state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})
}

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = apply(&[Operators(fixes::unselected_sort_columns::put_in_order)], plan, state)?;
    // The copies of a WITH query are found by comparing them, so they must not differ in their unique keys.
    let plan = apply(&[Operators(fixes::unique_keys::forget_in_rule)], plan, state)?;
    if let Some(part) = fixes::copied_ctes::varying_and_used_twice(&plan)? {
        let (part, plan) = dialect::subquery_order::sort_at_each_use(part, plan, state)?;
        let analyzed = analyze(part.clone(), state)?;
        return fixes::copied_ctes::optimize_apart(&part, &analyzed, plan, state, optimize);
    }
    optimize_analyzed(analyze(plan, state)?, state)
}

fn optimize_analyzed(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if let Some(part) = subqueries::varying_and_read_twice(&plan)? {
        return fixes::copied_ctes::optimize_apart(&part, &part, plan, state, optimize_analyzed);
    }
    let plan = apply(BEFORE_OPTIMIZER, plan, state)?;
    let plan = apply(&[Operators(rules::simplify::refuse_bad_literals)], repeat(FOLD, plan, state)?, state)?;
    let plan = repeat(PRUNE, rules::filters::push_down(plan, state)?, state)?;
    finish(repeat(TIDY, plan, state)?, state)
}

fn finish(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    if let Some(part) = splitting::whole_partitions::varying_input(&plan)? {
        return fixes::copied_ctes::optimize_apart(&part, &part, plan, state, finish);
    }
    let plan = repeat(TIDY, apply(AFTER_OPTIMIZER, plan, state)?, state)?;
    let plan = rules::late_casts::move_above_joins(plan)?;
    apply(LAST, rules::narrowing::compute_below_windows(plan)?, state)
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

fn repeat(steps: &[Step], plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let theirs = Optimizer::new().rules;
    let rule = |step: &Step| match *step {
        Theirs(name) => theirs.iter().find(|rule| rule.name() == name).expect("DataFusion has the rule").clone(),
        Ours(name, order, rewrite) => Arc::new(Rule { name, order, rewrite }),
    };
    Optimizer::with_rules(steps.iter().map(rule).collect()).optimize(plan, state, |_, _| {})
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
