//! "What was true at that moment": `ASOF JOIN`, and subqueries that look back or ahead by one inequality.
//!
//! No pairs are made. The rows of both sides go into one [`Timeline`], and a window over it hands each left row what came
//! before it on the right. So a hot key is cut along its order, as that of any window is.
//!
//! ```text
//! e ASOF JOIN s ON e.k = s.k AND e.t >= s.t
//!
//! k   t   is_left   e.id   s.v       last_value(s.v) IGNORE NULLS OVER (PARTITION BY k ORDER BY t, is_left)
//! 1   10  false            {7}
//! 1   10  true      1                {7}
//! 1   15  false            {NULL}
//! 1   20  true      2                {NULL}
//! ```
//!
//! Invariant: each argument of such a window is NULL in the left rows, so no left row's result depends on another left row.

mod matching;
pub mod syntax;
mod timeline;

use datafusion::common::tree_node::Transformed;
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, JoinType, LogicalPlan, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
pub use matching::Matching;
pub use timeline::{Timeline, filter_left_rows, times_of_sides};

use crate::rules::null_safe_keys;

/// The text by which an ASOF join's condition is known. No script may contain it.
const MARK: &str = "__ǂasof";

fn is_mark(part: &Expr) -> bool {
    *part == lit(MARK).is_not_null()
}

/// Whether it is an ASOF join that has not yet become a window.
pub fn is_marked(step: &LogicalPlan) -> bool {
    matches!(step, LogicalPlan::Join(Join { filter: Some(on), .. }) if split_conjunction(on).into_iter().any(is_mark))
}

/// This must be the first rewrite after coercion, since any other would take the join for an ordinary one.
pub fn join_as_window(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    if !is_marked(&node) {
        return Ok(Transformed::no(node));
    }
    let LogicalPlan::Join(join) = null_safe_keys::in_operator(node, config)?.data else { unreachable!("it is a join") };
    let parts = join.filter.iter().flat_map(split_conjunction).filter(|part| !is_mark(part)).cloned().collect_vec();
    let matching = match Matching::of(parts, [join.left.schema(), join.right.schema()]) {
        Ok(matching) => matching,
        Err(reason) => return plan_err!("the condition of an ASOF join {reason}"),
    };
    // Coercion may have made equal times of unequal ones, as of 9.1 and 9.9 beside an integer.
    let (compared, is_ascending) = (&matching.time.values[1], !matching.looks_back());
    let own = unconverted(compared, join.right.schema());
    let ties = (own != compared).then(|| own.clone().sort(is_ascending, !is_ascending));
    let timeline = Timeline::new([&join.left, &join.right], matching, config)?;
    timeline.nearest(join.join_type == JoinType::Left, ties.as_slice()).map(Transformed::yes)
}

/// The value before the casts and the calls that convert it, which are those that keep its name. Text has another order than what it spells.
fn unconverted<'a>(value: &'a Expr, schema: &DFSchema) -> &'a Expr {
    let inner = match value {
        Expr::Cast(cast) => Some(&*cast.expr),
        Expr::ScalarFunction(call) => {
            call.args.first().filter(|it| it.schema_name().to_string() == value.schema_name().to_string())
        }
        _ => None,
    };
    let is_text = |it: &Expr| it.get_type(schema).is_ok_and(|it| base_type(&it).is_string());
    inner.filter(|it| !is_text(it)).map_or(value, |it| unconverted(it, schema))
}
