//! The size of a plan before any of it has run, taking each join to follow a foreign key.

use datafusion::common::{JoinType, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use itertools::Itertools;
use reweave_shuffle::typical_width;
use reweave_sql::{predicate_of, scanned_table};

/// What a filter is taken to keep.
pub const FILTER_SHARE: f64 = 0.25;

#[derive(Clone, Copy)]
pub struct Guess {
    pub unfiltered_rows: f64,
    /// How much of that its filters keep.
    pub share: f64,
    width: f64,
}

impl Guess {
    pub fn unfiltered_bytes(&self) -> u64 {
        (self.unfiltered_rows * self.width) as u64
    }

    pub fn thinned(self, share: f64) -> Self {
        Self { share: self.share * share, ..self }
    }
}

pub fn guess(plan: &LogicalPlan, state: &SessionState) -> Result<Guess> {
    let inputs: Vec<Guess> = plan.inputs().into_iter().map(|input| guess(input, state)).try_collect()?;
    let (unfiltered_rows, share) = match (plan, &inputs[..]) {
        (LogicalPlan::TableScan(scan), _) => match scanned_table(scan) {
            Some(table) => {
                (table.rows(&table.files_matching(predicate_of(table, &scan.filters, state)?.as_ref())), 1.0)
            }
            None => (0.0, 1.0),
        },
        (LogicalPlan::Filter(_), [input]) => (input.unfiltered_rows, input.share * FILTER_SHARE),
        (LogicalPlan::Aggregate(aggregate), _) if aggregate.group_expr.is_empty() => (1.0, 1.0),
        (LogicalPlan::Join(join), [left, right]) => match join.join_type {
            JoinType::Inner => (left.unfiltered_rows.max(right.unfiltered_rows), left.share * right.share),
            JoinType::LeftSemi => (left.unfiltered_rows, left.share * right.share),
            JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark => (left.unfiltered_rows, left.share),
            _ => (left.unfiltered_rows.max(right.unfiltered_rows), 1.0),
        },
        _ => {
            let rows = inputs.iter().map(|input| input.unfiltered_rows).sum();
            (rows, inputs.iter().map(|input| input.share).reduce(f64::max).unwrap_or(1.0))
        }
    };
    let width: u64 = plan.schema().fields().iter().map(|field| typical_width(field.data_type())).sum();
    Ok(Guess { unfiltered_rows, share, width: width as f64 })
}
