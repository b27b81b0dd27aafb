//! Thins the right side of a semi, anti or mark join whose condition is one inequality, as in
//! `NOT EXISTS (... WHERE later.k = t.k AND later.at > t.at)`.
//!
//! The join would test every pair of a hot key's rows, although it gives at most one row for each on the left. But some
//! value is greater than a given one only if the greatest is, and some value differs from it only if the least or the
//! greatest does. So each task keeps only those of each key, and the join itself stays as it is.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator};
use itertools::Itertools;
use reweave_functions::floats::{AMONG_INTEGERS, AMONG_NUMBERS};
use reweave_functions::numbers::{CANONICAL_FLOAT, DECIMAL_AS_DOUBLE};
use reweave_functions::times::{NANOSECONDS, UTC};
use reweave_operators::{Aggregate, Argument, Call, Emit, Feed, Function, Join, Node};

use crate::columns::column;
use crate::nodes::{aggregate_node, project};

pub struct Extremes {
    /// The column that is compared. All others are keys.
    pub compared: usize,
    /// What must take that column's place first, if it is of floats. Otherwise `min` could be a NaN with a minus sign.
    pub canonical: Option<Expr>,
    functions: &'static [&'static str],
}

impl Extremes {
    /// `join` must have been [narrowed](Join::narrow_right).
    pub fn of(condition: &Expr, right: &DFSchema, join: &Join) -> Option<Self> {
        let [compared] = join.condition.as_ref()?.columns[1][..] else { return None };
        if condition.is_volatile() || join.keys[1].contains(&compared) {
            return None;
        }
        let reads_right = |part: &Expr| part.column_refs().iter().any(|column| right.has_column(column));
        let test = split_conjunction(condition).into_iter().filter(|part| reads_right(part)).exactly_one().ok()?;
        let Expr::BinaryExpr(BinaryExpr { left: first, op, right: second }) = test else { return None };
        let (value, op) = match (reads_right(first), reads_right(second)) {
            (true, false) => (first, *op),
            (false, true) => (second, op.swap()?),
            _ => return None,
        };
        let functions: &[_] = match op {
            Operator::Lt | Operator::LtEq => &["min"],
            Operator::Gt | Operator::GtEq => &["max"],
            Operator::NotEq => &["min", "max"],
            _ => return None,
        };
        let source = rising_with(value, right)?;
        let canonical = source.get_type(right).ok()?.is_floating().then(|| CANONICAL_FLOAT.call([source.clone()]));
        Some(Self { compared, canonical, functions })
    }

    pub fn keep(&self, rows: Node, flush_bytes: u64) -> Result<Node> {
        let call = |name: &&str| Call {
            function: Function {
                name: (*name).to_owned(),
                arguments: vec![Argument { data_type: rows.types[self.compared].clone(), constant: None }],
                order: Vec::new(),
                distinct: false,
                ignore_nulls: false,
            },
            feed: Feed::Values { columns: vec![self.compared], filter: None },
        };
        let keys = (0..rows.types.len()).filter(|&key| key != self.compared).collect_vec();
        let row_with = |extreme: usize| {
            let mut row = (0..keys.len()).map(column).collect_vec();
            row.insert(self.compared, column(keys.len() + extreme));
            row
        };
        let lists = (0..self.functions.len()).map(row_with).collect_vec();
        // The state of `min` or `max` is its value.
        let aggregate =
            Aggregate { keys, calls: self.functions.iter().map(call).collect(), emit: Emit::partial(flush_bytes) };
        project(aggregate_node(rows, &aggregate)?, &lists)
    }
}

/// The column, if the value is one or never falls as one rises.
fn rising_with<'a>(value: &'a Expr, schema: &DFSchema) -> Option<&'a Expr> {
    let result = value.get_type(schema).ok()?;
    // In other zones the clocks go back.
    let is_time = |it: &DataType| match it {
        DataType::Timestamp(_, Some(zone)) => matches!(&**zone, UTC | "+00:00"),
        _ => matches!(it, DataType::Date32 | DataType::Timestamp(..)),
    };
    match value {
        Expr::Alias(alias) => rising_with(&alias.expr, schema),
        Expr::Column(_) => (result.is_numeric()
            || result.is_temporal() && !matches!(result, DataType::Interval(_))
            || matches!(result, DataType::Utf8 | DataType::Binary | DataType::Boolean))
        .then_some(value),
        Expr::Cast(Cast { expr, .. }) => {
            let given = expr.get_type(schema).ok()?;
            rising_with(expr, schema)
                .filter(|_| given.is_numeric() && result.is_numeric() || is_time(&given) && is_time(&result))
        }
        Expr::ScalarFunction(call)
            if [AMONG_INTEGERS, AMONG_NUMBERS, CANONICAL_FLOAT, DECIMAL_AS_DOUBLE, NANOSECONDS]
                .iter()
                .any(|it| it.is_called_by(value)) =>
        {
            rising_with(&call.args[0], schema)
        }
        _ => None,
    }
}
