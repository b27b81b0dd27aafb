//! Estimates the CPU time of the operators that are in no stage yet, so that a job can say how much time it has left.
//!
//! Most of a job's stages are planned late, but its operators are known from the start. Each has a typical cost for a
//! row and for a byte. The numbers of rows are measured for the stages that have run, and estimated from those for the
//! rest.
//!
//! This is not a cost-based optimizer: no plan depends on it.

use std::collections::{HashMap, HashSet};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{FetchType, LogicalPlan};
use reweave_shuffle::typical_width;
use reweave_sql::{scanned_table, scans_text};
use serde::{Deserialize, Serialize};

use crate::aggregate::SHRINKAGE;
use crate::estimate::FILTER_SELECTIVITY;
use crate::window::sharing_a_sort;

/// Nanoseconds of CPU for a row and for each of its bytes. The journal's `time-left.md` says how they were measured.
#[derive(Clone, Copy)]
struct Cost(f64, f64);

const READ_TEXT: Cost = Cost(0.0, 1.5);
const READ_PARQUET: Cost = Cost(0.0, 1.0);
const WRITE_RESULT: Cost = Cost(0.0, 3.0);
const WRITE_SHUFFLE: Cost = Cost(15.0, 1.2);
const READ_SHUFFLE: Cost = Cost(0.0, 0.4);
const EXPRESSIONS: Cost = Cost(2.0, 0.0);
const JOIN: Cost = Cost(25.0, 0.6);
const SORT: Cost = Cost(60.0, 1.0);
const PARTIAL_AGGREGATE: Cost = Cost(15.0, 0.4);
/// Rows that survive a partial aggregate have many keys, so they miss the processor's caches.
const FINAL_AGGREGATE: Cost = Cost(40.0, 1.0);

impl Cost {
    fn of(self, rows: f64, width: f64) -> f64 {
        rows * (self.0 + self.1 * width) / 1e6
    }
}

/// A job's logical operators, each after its inputs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CostModel {
    operators: Vec<Operator>,
    /// The position of each operator, by the address of its node in the logical plan.
    #[serde(skip)]
    positions: HashMap<usize, usize>,
    broadcast_limit: f64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Operator {
    kind: Kind,
    inputs: Vec<usize>,
    /// The bytes of a typical row that it gives.
    width: f64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kind {
    Scan {
        rows: f64,
        cpu_ms: f64,
    },
    /// An operator that works a row at a time, and keeps this fraction of the rows.
    Map {
        kept: f64,
    },
    Join {
        keeps_left_only: bool,
    },
    Aggregate {
        has_keys: bool,
    },
    /// A sort, or a window, whose main cost is its sort.
    Sort,
    Limit {
        rows: f64,
    },
    Result,
}

/// Milliseconds of CPU on a typical machine.
#[derive(Clone, Copy, Default)]
pub struct CpuEstimate {
    /// The cost of the operators that are in the measured stages, or before them.
    pub measured_ms: f64,
    /// The cost of all other operators.
    pub later_ms: f64,
}

impl CostModel {
    pub(crate) fn new(plan: &LogicalPlan, repeated: &HashSet<LogicalPlan>, broadcast_limit: u64) -> Result<Self> {
        let mut model = Self { broadcast_limit: broadcast_limit as f64, ..Self::default() };
        let top = model.add(plan, repeated, &mut HashMap::new())?;
        model.operators.push(Operator { kind: Kind::Result, inputs: vec![top], width: 0.0 });
        Ok(model)
    }

    fn add(
        &mut self,
        plan: &LogicalPlan,
        repeated: &HashSet<LogicalPlan>,
        shared: &mut HashMap<LogicalPlan, usize>,
    ) -> Result<usize> {
        if let Some(&position) = shared.get(plan) {
            self.positions.insert(std::ptr::from_ref(plan).addr(), position);
            return Ok(position);
        }
        plan.apply_subqueries(|subquery| {
            if let LogicalPlan::Subquery(inner) = subquery {
                self.add(&inner.subquery, repeated, shared)?;
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        let inputs = plan.inputs().into_iter().map(|input| self.add(input, repeated, shared)).collect::<Result<_>>()?;
        let width: u64 = plan.schema().fields().iter().map(|field| typical_width(field.data_type())).sum();
        let position = self.operators.len();
        self.operators.push(Operator { kind: kind_of(plan), inputs, width: width.max(1) as f64 });
        self.positions.insert(std::ptr::from_ref(plan).addr(), position);
        if repeated.contains(plan) {
            shared.insert(plan.clone(), position);
        }
        Ok(position)
    }

    pub(crate) fn position_of(&self, plan: &LogicalPlan) -> Option<usize> {
        self.positions.get(&std::ptr::from_ref(plan).addr()).copied()
    }

    /// The position of the operator that writes or returns the job's rows.
    pub(crate) fn result(&self) -> usize {
        self.operators.len() - 1
    }

    /// `measured` has the bytes that the stages so far write, each under its [`Stage::last_operator`](crate::Stage).
    pub fn estimate(&self, measured: &HashMap<usize, f64>) -> CpuEstimate {
        let mut is_measured: Vec<bool> = (0..self.operators.len()).map(|it| measured.contains_key(&it)).collect();
        for (position, operator) in self.operators.iter().enumerate().rev() {
            operator.inputs.iter().for_each(|&input| is_measured[input] |= is_measured[position]);
        }
        let (mut rows, mut estimate) = (Vec::<f64>::new(), CpuEstimate::default());
        for (position, &Operator { kind, ref inputs, width }) in self.operators.iter().enumerate() {
            let mut charge = |payer: usize, ms: f64| match is_measured[payer] {
                true => estimate.measured_ms += ms,
                false => estimate.later_ms += ms,
            };
            let bytes = inputs.iter().map(|&input| rows[input] * self.operators[input].width);
            let is_broadcast = bytes.fold(f64::MAX, f64::min) <= self.broadcast_limit;
            let mut taken = Vec::new();
            for &input in inputs {
                let (mut rows, width) = (rows[input], self.operators[input].width);
                if let Kind::Aggregate { has_keys } = kind {
                    // The input's stage runs the partial aggregate, so its measured output has shrunk already.
                    charge(input, PARTIAL_AGGREGATE.of(rows, width));
                    if !measured.contains_key(&input) {
                        rows = if has_keys { rows / SHRINKAGE as f64 } else { 1.0 };
                    }
                }
                let (cost, is_shuffled) = match kind {
                    Kind::Join { .. } => (JOIN, !is_broadcast),
                    Kind::Aggregate { .. } => (FINAL_AGGREGATE, true),
                    Kind::Sort => (SORT, true),
                    Kind::Result => (WRITE_RESULT, false),
                    Kind::Scan { .. } | Kind::Map { .. } | Kind::Limit { .. } => (EXPRESSIONS, false),
                };
                charge(position, cost.of(rows, width));
                if is_shuffled {
                    charge(input, WRITE_SHUFFLE.of(rows, width));
                    charge(position, READ_SHUFFLE.of(rows, width));
                }
                taken.push(rows);
            }
            let all: f64 = taken.iter().sum();
            let estimated = match kind {
                Kind::Scan { rows, cpu_ms } => {
                    charge(position, cpu_ms);
                    rows
                }
                Kind::Map { kept } => all * kept,
                Kind::Join { keeps_left_only: true } => taken[0],
                Kind::Join { .. } => taken[0].max(taken[1]),
                Kind::Aggregate { has_keys: true } => all / SHRINKAGE as f64,
                Kind::Aggregate { has_keys: false } => 1.0,
                Kind::Limit { rows } => all.min(rows),
                Kind::Sort | Kind::Result => all,
            };
            rows.push(measured.get(&position).map_or(estimated, |bytes| bytes / width.max(1.0)));
        }
        estimate
    }
}

fn kind_of(plan: &LogicalPlan) -> Kind {
    match plan {
        LogicalPlan::TableScan(scan) => {
            let Some(table) = scanned_table(scan) else { return Kind::Scan { rows: 0.0, cpu_ms: 0.0 } };
            let files: Vec<_> = table.files.iter().collect();
            let cpu_ms = match &scan.projection {
                _ if scans_text(scan) => READ_TEXT.of(1.0, table.scan_bytes(&files) as f64),
                Some(columns) => READ_PARQUET.of(1.0, table.decoded_bytes(&files, columns) as f64),
                None => READ_PARQUET.of(1.0, table.scan_bytes(&files) as f64),
            };
            Kind::Scan { rows: table.rows(&files), cpu_ms }
        }
        LogicalPlan::Filter(_) => Kind::Map { kept: FILTER_SELECTIVITY },
        LogicalPlan::Join(join) => {
            let keeps_left_only =
                matches!(join.join_type, JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark);
            Kind::Join { keeps_left_only }
        }
        LogicalPlan::Aggregate(aggregate) => Kind::Aggregate { has_keys: !aggregate.group_expr.is_empty() },
        LogicalPlan::Limit(limit) => match limit.get_fetch_type() {
            Ok(FetchType::Literal(Some(rows))) => Kind::Limit { rows: rows as f64 },
            _ => Kind::Map { kept: 1.0 },
        },
        LogicalPlan::Sort(sort) => sort.fetch.map_or(Kind::Sort, |rows| Kind::Limit { rows: rows as f64 }),
        LogicalPlan::Window(window) => match sharing_a_sort(window) {
            Ok((input, _)) if !std::ptr::eq(input, &*window.input) => Kind::Map { kept: 1.0 },
            _ => Kind::Sort,
        },
        _ => Kind::Map { kept: 1.0 },
    }
}
