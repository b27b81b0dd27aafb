//! Estimates the size of a plan before any of it has run.
//!
//! The estimates are crude. Every filter keeps the same fraction, and every join is assumed to follow a foreign key.
//! They only choose what runs first, since real sizes are known before any larger decision.

use datafusion::common::{JoinType, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{FetchType, LogicalPlan};
use itertools::Itertools;
use reweave_shuffle::typical_width;
use reweave_sql::{predicate_of, scanned_table};

use crate::trace::columns_below;

/// The fraction of its rows that any filter is assumed to keep.
pub const FILTER_SELECTIVITY: f64 = 0.25;

#[derive(Clone, Copy)]
pub struct Estimate {
    /// How many rows the plan would give without its filters.
    pub unfiltered_rows: f64,
    /// The fraction of those that its filters keep.
    pub selectivity: f64,
    width: f64,
}

impl Estimate {
    pub fn unfiltered_bytes(&self) -> u64 {
        (self.unfiltered_rows * self.width) as u64
    }

    pub fn bytes(&self) -> u64 {
        (self.unfiltered_bytes() as f64 * self.selectivity) as u64
    }

    /// A limit counts as a filter that keeps so many rows.
    fn first(&self, rows: usize) -> (f64, f64) {
        (self.unfiltered_rows, self.selectivity.min(rows as f64 / self.unfiltered_rows.max(1.0)))
    }

    pub fn filtered(self, selectivity: f64) -> Self {
        Self { selectivity: self.selectivity * selectivity, ..self }
    }
}

/// What the statistics of tables say about some columns of a plan. Where they say nothing, a figure is infinite.
#[derive(Clone, Copy)]
pub struct Domain {
    /// An upper estimate of how many different values the columns have together.
    pub distinct: f64,
    /// How many combinations lie between their least and their greatest values.
    pub range: f64,
}

impl Domain {
    pub const UNKNOWN: Self = Self { distinct: f64::INFINITY, range: f64::INFINITY };

    pub fn of(plan: &LogicalPlan, columns: &[usize]) -> Self {
        if let LogicalPlan::TableScan(scan) = plan
            && let Some(table) = scanned_table(scan)
        {
            let range = |&column: &usize| table.value_ranges.get(scan.projected_schema.field(column).name());
            let range: f64 =
                columns.iter().map(range).map(|it| it.map_or(f64::INFINITY, |it| it.values as f64)).product();
            return Self { distinct: range.min(table.rows(&table.files.iter().collect_vec())), range };
        }
        let inputs = plan.inputs().into_iter().enumerate();
        let below = inputs.filter_map(|(index, input)| Some(Self::of(input, &columns_below(plan, index, columns)?)));
        let distinct = if matches!(plan, LogicalPlan::Union(_)) { f64::max } else { f64::min };
        let both = |a: Self, b: Self| Self { distinct: distinct(a.distinct, b.distinct), range: a.range.max(b.range) };
        below.reduce(both).unwrap_or(Self::UNKNOWN)
    }
}

pub fn estimate(plan: &LogicalPlan, state: &SessionState) -> Result<Estimate> {
    let inputs: Vec<Estimate> = plan.inputs().into_iter().map(|input| estimate(input, state)).try_collect()?;
    let (unfiltered_rows, selectivity) = match (plan, &inputs[..]) {
        (LogicalPlan::TableScan(scan), _) => match scanned_table(scan) {
            Some(table) => {
                let filters = if table.layout.partition_columns.is_empty() { &[][..] } else { &scan.filters };
                (table.rows(&table.files_matching(predicate_of(table, filters, state)?.as_ref())), 1.0)
            }
            None => (0.0, 1.0),
        },
        (LogicalPlan::Filter(_), [input]) => (input.unfiltered_rows, input.selectivity * FILTER_SELECTIVITY),
        (LogicalPlan::Limit(limit), [input]) if let FetchType::Literal(Some(rows)) = limit.get_fetch_type()? => {
            input.first(rows)
        }
        (LogicalPlan::Sort(sort), [input]) if let Some(rows) = sort.fetch => input.first(rows),
        (LogicalPlan::Aggregate(aggregate), _) if aggregate.group_expr.is_empty() => (1.0, 1.0),
        (LogicalPlan::Join(join), [left, right]) => match join.join_type {
            JoinType::Inner => (left.unfiltered_rows.max(right.unfiltered_rows), left.selectivity * right.selectivity),
            JoinType::LeftSemi => (left.unfiltered_rows, left.selectivity * right.selectivity),
            JoinType::Left | JoinType::LeftAnti | JoinType::LeftMark => (left.unfiltered_rows, left.selectivity),
            _ => (left.unfiltered_rows.max(right.unfiltered_rows), 1.0),
        },
        _ => {
            let rows = inputs.iter().map(|input| input.unfiltered_rows).sum();
            (rows, inputs.iter().map(|input| input.selectivity).reduce(f64::max).unwrap_or(1.0))
        }
    };
    let width: u64 = plan.schema().fields().iter().map(|field| typical_width(field.data_type())).sum();
    Ok(Estimate { unfiltered_rows, selectivity, width: width as f64 })
}
