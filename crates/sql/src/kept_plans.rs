//! Keeps the optimized plans of recent queries. Dashboards send the same ones all day, and optimizing is most of the time
//! that a small query takes to start.
//!
//! Invariant: a plan is reused only if planning again would give the same. Names are looked up and tables pinned afresh
//! every time, and all that comes of those must be equal. A query that asks for the time is never kept.

use std::collections::VecDeque;
use std::sync::{Mutex, PoisonError};

use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};
use reweave_child::own_private_bytes;

use crate::plans::find_node;
use crate::scan::{Pinned, scanned_table};
use crate::scope::Scope;
use crate::script::Script;
use crate::warehouse::excerpt::Excerpt;
use crate::{Result, optimize, plan_as_written};

const MOST_PLANS: usize = 256;
/// Beyond this size of the process, a new plan only takes an old one's place. A much larger process would not be reused.
const MOST_PROCESS_BYTES: u64 = 64 << 20;
/// Nothing is kept of a query that is longer, or has more files.
const MOST_KEY_BYTES: usize = 64 << 10;
const MOST_FILES: usize = 2_000;

struct Kept {
    /// The declarations of `--catalog` that all the plans were made with.
    catalog: Vec<u8>,
    /// From the one that was used last.
    plans: VecDeque<(Vec<u8>, Pinned, LogicalPlan)>,
}

static KEPT: Mutex<Kept> = Mutex::new(Kept { catalog: Vec::new(), plans: VecDeque::new() });

/// The optimized plan of a script that writes nothing. `tables` become the equal ones that the plan holds.
pub fn optimized_plan(
    scope: &Scope,
    [catalog, script]: [&Script; 2],
    excerpt: &Excerpt,
    tables: &mut Pinned,
) -> Result<LogicalPlan> {
    let catalog = postcard::to_stdvec(&(&catalog.source, catalog.dialect)).expect("plain data always encodes");
    let key = postcard::to_stdvec(&(&script.source, script.dialect, excerpt)).expect("plain data always encodes");
    let kept = &mut *KEPT.lock().unwrap_or_else(PoisonError::into_inner);
    if kept.catalog != catalog {
        *kept = Kept { catalog, plans: VecDeque::new() };
    }
    let same = kept.plans.iter().position(|(known, pinned, _)| *known == key && pinned == tables);
    if let Some((key, pinned, plan)) = same.and_then(|place| kept.plans.remove(place)) {
        tables.clone_from(&pinned);
        kept.plans.push_front((key, pinned, plan.clone()));
        return Ok(plan);
    }
    let plan = plan_as_written(scope, tables)?;
    let is_small = key.len() <= MOST_KEY_BYTES && tables.values().map(|it| it.files.len()).sum::<usize>() <= MOST_FILES;
    let is_kept = is_small && !may_ask_for_the_time(&plan);
    let plan = optimize(plan, scope)?;
    if is_kept {
        if kept.plans.len() == MOST_PLANS || own_private_bytes() > MOST_PROCESS_BYTES {
            kept.plans.pop_back();
        }
        kept.plans.push_front((key, tables.clone(), plan.clone()));
    }
    Ok(plan)
}

/// The optimizer puts constants in the place of the functions that are stable for one query only. The arguments of a
/// series have been computed already.
fn may_ask_for_the_time(plan: &LogicalPlan) -> bool {
    let is_stable = |part: &Expr| {
        Ok(matches!(part, Expr::ScalarFunction(it) if it.func.signature().volatility == Volatility::Stable))
    };
    let has_one = |node: &LogicalPlan| {
        let is_generated = matches!(node, LogicalPlan::TableScan(scan) if scanned_table(scan).is_none());
        Ok(is_generated || node.expressions().iter().any(|it| it.exists(is_stable).unwrap_or(true)))
    };
    !matches!(find_node(plan, has_one), Ok(None))
}
