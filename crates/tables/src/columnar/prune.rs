//! Skips the row groups whose statistics show that no row can satisfy a scan's predicate.
//!
//! DataFusion applies a predicate's casts to a column's least and greatest values, and takes the results for bounds.
//! That is sound only for a cast that keeps order, so every condition with another kind is left out first.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt64Array};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::{
    self, BinaryExpr, CastExpr, InListExpr, IsNotNullExpr, IsNullExpr, LikeExpr, Literal, NotExpr, lit,
};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::RowGroupMetaData;

use super::footer::Footer;
use crate::Scan;
use crate::types::{adapt, find, has_infinite_time};

/// For each row group, whether it may have rows that satisfy the scan's predicate. `None` if all may.
pub(super) fn may_match(scan: &Scan, footer: &Footer) -> Option<Vec<bool>> {
    let statistics = Statistics { scan, footer, schema: Schema::new(footer.fields.clone()) };
    prune(scan.predicate.as_ref()?, &scan.layout.schema, &statistics)
}

/// The same, for whatever the statistics describe.
pub(crate) fn prune(
    predicate: &PhysicalExprRef,
    schema: &SchemaRef,
    statistics: &impl PruningStatistics,
) -> Option<Vec<bool>> {
    let builder = PruningPredicateBuilder::new().with_file_schema(schema.clone());
    builder.try_build(prunable_part(predicate, schema)).ok()?.prune(statistics).ok()
}

/// A predicate that holds wherever this one does, in which every operand keeps its column's order.
pub(super) fn prunable_part(predicate: &PhysicalExprRef, schema: &Schema) -> PhysicalExprRef {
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

fn keeps_order(operand: &PhysicalExprRef, schema: &Schema) -> bool {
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
    keeps_order(cast.expr(), schema)
        && cast.expr().data_type(schema).is_ok_and(|from| cast_keeps_order(&from, cast.cast_type()))
}

fn cast_keeps_order(from: &DataType, to: &DataType) -> bool {
    // Where clocks are put back, the order of local times is not that of the instants.
    let has_steady_clock = |data_type: &DataType| match data_type {
        DataType::Timestamp(_, zone) => {
            zone.as_ref().is_none_or(|zone| &**zone == "UTC" || zone.starts_with(['+', '-']))
        }
        other => *other == DataType::Date32,
    };
    from.is_numeric() && to.is_numeric()
        || from.is_string() && to.is_string()
        || has_steady_clock(from) && has_steady_clock(to)
        || matches!((from, to), (DataType::Timestamp(_, Some(_)), DataType::Timestamp(_, Some(_))))
}

struct Statistics<'a> {
    scan: &'a Scan,
    footer: &'a Footer,
    schema: Schema,
}

impl Statistics<'_> {
    fn groups(&self) -> &[RowGroupMetaData] {
        self.footer.metadata.row_groups()
    }

    /// Only bounds that order values as the query does. Those of floats leave out NaN, those of old writers
    /// compare bytes as signed, and a cast may reorder values.
    fn of(&self, column: &Column) -> Option<(StatisticsConverter<'_>, &DataType)> {
        let layout = &self.scan.layout;
        let field =
            layout.stored_columns().map(|at| layout.schema.field(at)).find(|field| *field.name() == column.name)?;
        let stored = self.schema.field(find(&self.footer.fields, field.name())?);
        let (from, to) = (stored.data_type(), field.data_type());
        if from != to && !cast_keeps_order(from, to) || from.is_floating() || to.is_floating() || to.is_nested() {
            return None;
        }
        let converter = StatisticsConverter::try_new(stored.name(), &self.schema, self.footer.schema());
        let converter = converter.ok()?.with_missing_null_counts_as_zero(false);
        let leaf = converter.parquet_column_index()?;
        let is_old =
            |group: &RowGroupMetaData| group.column(leaf).statistics().is_some_and(|s| s.is_min_max_deprecated());
        (!self.groups().iter().any(is_old)).then_some((converter, to))
    }

    fn bounds(&self, stored: parquet::errors::Result<ArrayRef>, to: &DataType) -> Option<ArrayRef> {
        adapt(&stored.ok().filter(|bounds| !has_infinite_time(bounds))?, to, false).ok()
    }
}

impl PruningStatistics for Statistics<'_> {
    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        let (converter, to) = self.of(column)?;
        self.bounds(converter.row_group_mins(self.groups()), to)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        let (converter, to) = self.of(column)?;
        self.bounds(converter.row_group_maxes(self.groups()), to)
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.of(column)?.0.row_group_null_counts(self.groups()).ok()?))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from_iter_values(self.groups().iter().map(|group| group.num_rows() as u64))))
    }

    fn num_containers(&self) -> usize {
        self.groups().len()
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
