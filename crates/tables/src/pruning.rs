//! Decides from statistics which parts of a table cannot satisfy a predicate. The parts may be the files of a Delta
//! table, the row groups of a Parquet file, or the pages of one of its columns.
//!
//! DataFusion applies a predicate's casts to a column's least and greatest values, and takes the results for bounds.
//! That is sound only for a cast that keeps order, so every condition with another kind is left out first.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{
    self, BinaryExpr, CastExpr, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, Literal, NotExpr, lit,
};
use datafusion::physical_expr::utils::{Guarantee, collect_columns};
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use itertools::Itertools;

pub(crate) struct Pruner {
    predicate: PruningPredicate,
    /// The names of the columns whose statistics it uses.
    pub columns: Vec<String>,
}

/// What is known of one column, with a value for each part. A NULL means that it is unknown for that part.
#[derive(Clone, Default)]
pub(crate) struct ColumnStatistics {
    pub min: Option<ArrayRef>,
    pub max: Option<ArrayRef>,
    pub null_counts: Option<ArrayRef>,
}

impl Pruner {
    /// `predicate` is over `schema`.
    pub fn new(predicate: &PhysicalExprRef, schema: &SchemaRef) -> Option<Self> {
        let prunable = prunable_part(predicate, schema);
        let columns = collect_columns(&prunable).iter().map(|column| column.name().to_owned()).sorted().collect();
        let predicate = PruningPredicateBuilder::new().with_file_schema(schema.clone()).try_build(prunable).ok()?;
        (!predicate.always_true()).then_some(Self { predicate, columns })
    }

    /// For each of the parts, whether it may have a row that satisfies the predicate.
    pub fn may_match(
        &self,
        parts: usize,
        row_counts: Option<ArrayRef>,
        statistics_of: impl Fn(&str) -> Option<ColumnStatistics>,
    ) -> Vec<bool> {
        let columns = self.columns.iter().filter_map(|name| Some((name.as_str(), statistics_of(name)?))).collect();
        self.predicate.prune(&Statistics { parts, row_counts, columns }).unwrap_or_else(|_| vec![true; parts])
    }

    /// The columns that must have one of a few values in every row that satisfies the predicate.
    pub fn required_values(&self) -> impl Iterator<Item = (&str, &HashSet<ScalarValue>)> {
        let required = self.predicate.literal_guarantees().iter().filter(|it| it.guarantee == Guarantee::In);
        required.map(|it| (it.column.name(), &it.literals))
    }
}

struct Statistics<'a> {
    parts: usize,
    row_counts: Option<ArrayRef>,
    columns: HashMap<&'a str, ColumnStatistics>,
}

impl PruningStatistics for Statistics<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.columns.get(column.name())?.min.clone()
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.columns.get(column.name())?.max.clone()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        self.columns.get(column.name())?.null_counts.clone()
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        self.row_counts.clone()
    }

    fn num_containers(&self) -> usize {
        self.parts
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}

/// A predicate that holds wherever this one does, in which every operand keeps its column's order.
pub(crate) fn prunable_part(predicate: &PhysicalExprRef, schema: &Schema) -> PhysicalExprRef {
    let binary = predicate.downcast_ref::<BinaryExpr>();
    if let Some(both) = binary.filter(|it| matches!(it.op(), Operator::And | Operator::Or)) {
        let [left, right] = [both.left(), both.right()].map(|side| prunable_part(side, schema));
        return Arc::new(BinaryExpr::new(left, *both.op(), right));
    }
    let is_test = binary.is_some()
        || predicate.is::<InListExpr>()
        || predicate.is::<LikeExpr>()
        || predicate.is::<IsNullExpr>()
        || predicate.is::<IsNotNullExpr>()
        || predicate.is::<NotExpr>();
    let operands = if is_test { predicate.children() } else { vec![predicate] };
    if operands.into_iter().all(|operand| keeps_order(operand, schema)) { predicate.clone() } else { lit(true) }
}

pub(crate) fn keeps_order(operand: &PhysicalExprRef, schema: &Schema) -> bool {
    if let Some(literal) = operand.downcast_ref::<Literal>() {
        // A scan's predicate compares floats by their bits, which places these two otherwise than SQL does.
        let is_odd = |x: f64| x.is_nan() || x == 0.0 && x.is_sign_negative();
        return match *literal.value() {
            ScalarValue::Float64(Some(x)) => !is_odd(x),
            ScalarValue::Float32(Some(x)) => !is_odd(x.into()),
            _ => true,
        };
    }
    let Some(cast) = operand.downcast_ref::<CastExpr>() else {
        return operand.is::<expressions::Column>();
    };
    let to = cast.cast_type();
    // A tiny negative number becomes -0.0 in a narrower float, and a scan's predicate does not take that for 0.0.
    let may_underflow = |from: &DataType| {
        to.is_floating()
            && !from.is_integer()
            && to.primitive_width() < from.primitive_width()
            && *to != DataType::Float64
    };
    let is_usable = |from: DataType| cast_keeps_order(&from, to) && !is_misread(&from, to) && !may_underflow(&from);
    keeps_order(cast.expr(), schema) && cast.expr().data_type(schema).is_ok_and(is_usable)
}

/// DataFusion moves such a cast to the constant beside it, although one of the two then loses digits. Where nothing is
/// lost, the optimizer has moved it already.
fn is_misread(from: &DataType, to: &DataType) -> bool {
    let scale = |data_type: &DataType| match *data_type {
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale)
        | DataType::Decimal256(_, scale) => Some(scale),
        _ => data_type.is_integer().then_some(0),
    };
    matches!((from, to), (DataType::Timestamp(from, _), DataType::Timestamp(to, _)) if from != to)
        || scale(from).zip(scale(to)).is_some_and(|(from, to)| from > to)
}

pub(crate) fn cast_keeps_order(from: &DataType, to: &DataType) -> bool {
    // Where clocks are put back, the order of local times is not that of the instants.
    let has_steady_clock = |data_type: &DataType| match data_type {
        DataType::Timestamp(_, zone) => {
            zone.as_ref().is_none_or(|zone| &**zone == "UTC" || zone.starts_with(['+', '-']))
        }
        other => *other == DataType::Date32,
    };
    from.is_numeric() && to.is_numeric()
        || (from.is_string() || *from == crate::types::UUID) && to.is_string()
        || has_steady_clock(from) && has_steady_clock(to)
        || matches!((from, to), (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, Some(_))))
}
