//! A window such as `sum(x) OVER (PARTITION BY country)`, as an aggregate whose groups are joined to the rows.
//!
//! If the keys are few, their totals are broadcast, and no row is shuffled or sorted. The price is a second scan, so this is
//! done only directly over a columnar table.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::{Expr, LogicalPlan};
use itertools::Itertools;
use reweave_operators::{Aggregate, Bound, Call, Emit, Feed, Join, JoinKind, Sink, Window, WindowCall, WindowFunction};
use reweave_sql::{scanned_table, scans_text};

use crate::Planner;
use crate::fragment::Fragment;
use crate::nodes::aggregate_node;

/// Keys are few if a sample has at least this many rows for each.
const MIN_ROWS_PER_KEY: u64 = 16;

impl Planner<'_> {
    /// The `rows` of `input` with the window's results appended, unless a window would be the better plan.
    pub(crate) async fn with_totals(
        &self,
        input: &LogicalPlan,
        rows: &Fragment,
        window: &Window,
    ) -> Result<Option<Fragment>> {
        let mut narrow = window.clone();
        let used = narrow.narrow();
        let Some(calls) = narrow.calls.iter().map(of_whole_key).collect() else { return Ok(None) };
        let is_large = rows.bytes > 2 * self.settings.task_bytes(0);
        let has_nested_key = window.keys.iter().any(|&key| rows.types()[key].is_nested());
        if !is_large || has_nested_key || self.settings.broadcast_limit() == 0 || !is_cheap_to_repeat(input)? {
            return Ok(None);
        }
        if !window.keys.is_empty() && !self.has_few_keys(rows.clone().select(&window.keys)).await? {
            return Ok(None);
        }
        let (width, keys) = (rows.types().len(), window.keys.len());
        let totals = self
            .reduce(rows.clone().select(&used), Aggregate { keys: narrow.keys, calls, emit: Emit::Values }, &[])
            .await?;
        let on = [window.keys.clone(), (0..keys).collect()];
        let join = Join { kind: JoinKind::Left, keys: on, null_equals_null: true, condition: None, build: 1 };
        let expected = [rows.bytes, totals.bytes];
        let joined = self.join([rows.clone(), totals], expected, &join, &[]).await?;
        Ok(Some(joined.select(&(0..width).chain((width + keys..).take(window.calls.len())).collect_vec())))
    }

    /// Counts the different rows of each sampling task.
    async fn has_few_keys(&self, keys: Fragment) -> Result<bool> {
        let emit = Emit::partial(self.settings.flush_bytes());
        let distinct = Aggregate { keys: (0..keys.types().len()).collect(), calls: Vec::new(), emit };
        let sampling = keys.try_map(|keys| aggregate_node(keys, &distinct))?.into_sample();
        let finished = self.run(sampling, "sample", |_| Sink::Discard).await?;
        // A profile has the sink, the aggregate, and then the aggregate's input.
        let rows: u64 = finished.reports.iter().filter_map(|it| Some(it.profile.operators.get(2)?.rows)).sum();
        Ok(finished.reports.iter().map(|report| report.rows_out).sum::<u64>() * MIN_ROWS_PER_KEY < rows)
    }
}

fn of_whole_key(call: &WindowCall) -> Option<Call> {
    let WindowFunction::Aggregate(function) = &call.function else { return None };
    let feed = Feed::Values { columns: call.arguments.clone(), filter: call.filter };
    (!call.ordered && call.frame.start == Bound::Unbounded && call.frame.end == Bound::Unbounded)
        .then(|| Call { function: function.clone(), feed })
}

/// Whether a second run gives the same rows, and costs less than a shuffle.
fn is_cheap_to_repeat(plan: &LogicalPlan) -> Result<bool> {
    let is_cheap = |step: &LogicalPlan| match step {
        LogicalPlan::TableScan(scan) => scanned_table(scan).is_some() && !scans_text(scan),
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => !step.expressions().iter().any(Expr::is_volatile),
        _ => false,
    };
    Ok(!plan.exists(|step| Ok(!is_cheap(step)))?)
}
