//! DataFusion's optimizer, between rewrites of our own.

use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::optimizer::Optimizer;

pub fn optimize(plan: LogicalPlan, state: &SessionState) -> Result<LogicalPlan> {
    let plan = state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {})?;
    let mut optimizer = Optimizer::new();
    optimizer.rules.retain(|rule| rule.name() != "single_distinct_aggregation_to_group_by");
    optimizer.optimize(plan, state, |_, _| {})
}
