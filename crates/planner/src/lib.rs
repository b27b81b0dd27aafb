//! Cuts a plan into stages, and stages into even tasks, from measured sizes.
//!
//! The planner is an ordinary recursive function that happens to wait. It walks the logical plan from the leaves,
//! growing a [`Fragment`](fragment::Fragment): tasks that have not run yet. Where an operator needs rows moved, it
//! runs the fragment as a stage, waits for its output statistics, and decides the next tasks from that.
//!
//! | Module | Decides |
//! |---|---|
//! | `lower` | Which of the modules below handles each logical operator |
//! | `exchange` | How a stage's output is *sliced* by producer, and *relayed* to other buckets |
//! | `pieces` | How it is cut by key and order: sample, recut, merge |
//! | `carry` | How each piece of a window's key learns of the others |
//! | `guess`, `runtime_filter` | How large a side of a join may be, and how its keys thin the other |
//! | `cost` | Nothing: it estimates the work that is in no stage yet |
//! | `join`, `aggregate`, `window`, `limit` | What each operator does with a key that is too large for one task |
//!
//! Two invariants carry recovery:
//! - **Estimates affect balance, never answers.** Every plan is right for any data, including a rerun's. The one
//!   exception is the rows of a `Sink::Value`, and the runner must plan the job again if a rerun voids those.
//! - **The same reports give the same stages**, and stages are named by their content. So resuming a job is running
//!   the planner again, and a subplan that is used twice runs once.

mod aggregate;
mod carry;
mod columns;
mod cost;
mod exchange;
mod explain;
mod fragment;
mod guess;
mod join;
mod limit;
mod lower;
mod nodes;
mod pieces;
mod runtime_filter;
mod scan_limit;
mod settings;
mod stage;
mod subquery;
#[cfg(test)]
mod tests;
mod window;

use std::collections::HashSet;
use std::sync::Arc;

pub use cost::CostModel;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::DataFusionError;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
pub use explain::{ExplainedStage, explain};
use reweave_operators::Sink;
use reweave_sql::Prepared;
pub use settings::{Options, Settings};
pub use stage::{Finished, Runner, Split, Stage};

/// The job's last stage, whose reports hold the files to commit or the rows to return.
pub struct Outcome {
    pub stage: u32,
    pub schema: SchemaRef,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Script(#[from] reweave_sql::Error),
    #[error("{}", .0.find_root().message())]
    Plan(DataFusionError),
}

/// Not as a source, which would say the same again to whoever prints the chain.
impl From<DataFusionError> for Error {
    fn from(error: DataFusionError) -> Self {
        Self::Plan(error)
    }
}

#[derive(Clone)]
struct Planner<'a> {
    state: &'a SessionState,
    settings: &'a Settings,
    /// What tasks really have. While rows that need much working space are divided, `settings` says less.
    slot_memory: u64,
    runner: &'a dyn Runner,
    repeated: &'a HashSet<LogicalPlan>,
    costs: &'a CostModel,
    /// The most that a scalar subquery may give.
    value_bytes: u64,
    /// Inside a recursive query: its name, and the rows of the last round.
    work_tables: Vec<(String, fragment::Fragment)>,
}

/// Runs a job's stages through `runner`, and returns once the last has finished.
pub async fn drive(prepared: &Prepared, settings: &Settings, runner: &dyn Runner) -> Result<Outcome, Error> {
    let (state, plan) = prepared.plan().await?;
    let plan = join::order::reorder_joins(plan, &state)?;
    let repeated = subquery::repeated_subplans(&plan)?;
    let value_bytes = subquery::bytes_for_each_value(&plan)?;
    let costs = &CostModel::new(&plan, &repeated, settings.broadcast_limit())?;
    runner.announce(costs);
    let (slot_memory, work_tables) = (settings.slot_memory, Vec::new());
    let planner =
        Planner { state: &state, settings, slot_memory, runner, repeated: &repeated, costs, value_bytes, work_tables };
    let mut rows = planner.lower(&plan).await?;

    // DataFusion sometimes promises that a column has no NULLs when it can.
    let nullable = plan.schema().fields().iter().map(|field| field.as_ref().clone().with_nullable(true));
    let schema = Arc::new(datafusion::arrow::datatypes::Schema::new(nullable.collect::<Vec<_>>()));
    let (verb, sink) = match prepared.destination() {
        None => {
            ("return", Sink::Rows { schema: schema.clone(), inline_bytes: settings::inline_bytes(rows.task_count()) })
        }
        Some(destination) => {
            rows = planner.gather_for_files(rows, &schema, &destination.partition_by).await?;
            let (destination, job_tag) = (Box::new(destination.clone()), settings.job_tag.clone());
            ("write", Sink::Table { schema: schema.clone(), destination, job_tag })
        }
    };
    rows.last_operator = Some(costs.result());
    let finished = planner.run(rows, verb, |_| sink.clone()).await?;
    Ok(Outcome { stage: finished.stage, schema })
}
