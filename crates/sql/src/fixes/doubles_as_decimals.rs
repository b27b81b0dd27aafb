//! Where a decimal meets a double, DataFusion makes the double a decimal of 15 places. There 1e-20 is 0, and 1e20 is an
//! error.
//!
//! The decimal becomes a double instead, unless the double is a constant that was written as a decimal. This must come
//! before coercion.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::optimizer::OptimizerConfig;

use crate::dialect::typing::{constant_as_decimal, digits_of};
use crate::plans::{columns_of, compared_parts, edit_expressions, is_constant, project_as};

pub fn widen_decimals(mut node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    match &mut node {
        LogicalPlan::Join(join) => {
            for (left, right) in &mut join.on {
                if is_float(left, join.left.schema()) || is_float(right, join.right.schema()) {
                    widen(left, join.left.schema());
                    widen(right, join.right.schema());
                }
            }
        }
        LogicalPlan::Union(union) => {
            for position in 0..union.schema.fields().len() {
                if union.inputs.iter().any(|rows| has_float_at(rows, position)) {
                    union.inputs.iter_mut().try_for_each(|rows| widen_at(rows, position))?;
                    widen_field(&mut union.schema, position)?;
                }
            }
        }
        _ => {}
    }
    edit_expressions(node, |part, schema| {
        let is_choice = match &*part {
            Expr::ScalarFunction(call) => matches!(call.name(), "coalesce" | "greatest" | "least" | "nullif"),
            other => matches!(other, Expr::Case(_)),
        };
        // A CASE that begins with a float was planned as one, and needs the 15 places if it is divided.
        let unify = match is_choice && part.get_type(schema).is_ok_and(|found| found.is_decimal()) {
            true => unify_with_decimals,
            false => widen_all,
        };
        match part {
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. })
                if is_float(expr, schema) || has_float_at(&subquery.subquery, 0) =>
            {
                widen(expr, schema);
                widen_at(&mut subquery.subquery, 0)?;
            }
            Expr::ScalarFunction(call) if is_choice || call.name() == "make_array" => {
                unify(call.args.iter_mut().collect(), schema)
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
                unify(results.map(|result| &mut **result).collect(), schema);
                widen_all(compared_parts(part), schema);
            }
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => widen_all(compared_parts(part), schema),
            _ => {}
        }
        Ok(())
    })
}

/// Whether it is a float, and not just a constant that a decimal of 15 places can hold.
fn is_float(value: &Expr, schema: &DFSchema) -> bool {
    match value {
        Expr::Alias(named) => return is_float(&named.expr, schema),
        Expr::Literal(ScalarValue::Float64(Some(constant)), _) => {
            return *constant != 0.0 && !(1e-15..1e15).contains(&constant.abs());
        }
        _ => {}
    }
    value.get_type(schema).is_ok_and(|found| found.is_floating()) && (digits_of(value).is_none() || !is_constant(value))
}

fn has_float_at(rows: &LogicalPlan, position: usize) -> bool {
    match rows {
        LogicalPlan::Projection(values) => is_float(&values.expr[position], values.input.schema()),
        LogicalPlan::Union(union) => union.inputs.iter().any(|rows| has_float_at(rows, position)),
        _ => rows.schema().field(position).data_type().is_floating(),
    }
}

fn widen(value: &mut Expr, schema: &DFSchema) {
    if value.get_type(schema).is_ok_and(|found| found.is_decimal()) {
        *value = cast(std::mem::take(value), DataType::Float64);
    }
}

fn widen_all(values: Vec<&mut Expr>, schema: &DFSchema) {
    if values.iter().any(|value| is_float(value, schema)) {
        values.into_iter().for_each(|value| widen(value, schema));
    }
}

/// Constants get only the places that they need. With 15 each, a product of two would have 8 digits before its point.
fn unify_with_decimals(values: Vec<&mut Expr>, schema: &DFSchema) {
    if values.iter().any(|value| is_float(value, schema)) {
        return widen_all(values, schema);
    }
    let floats = values.into_iter().filter(|value| value.get_type(schema).is_ok_and(|found| found.is_floating()));
    floats.for_each(constant_as_decimal);
}

/// Coercion starts from the type that a UNION already has.
fn widen_field(schema: &mut DFSchemaRef, position: usize) -> Result<()> {
    if schema.field(position).data_type().is_decimal() {
        let mut fields: Vec<_> = schema.iter().map(|(table, field)| (table.cloned(), field.clone())).collect();
        Arc::make_mut(&mut fields[position].1).set_data_type(DataType::Float64);
        *schema = DFSchema::new_with_metadata(fields, schema.metadata().clone())?.into();
    }
    Ok(())
}

fn widen_at(rows: &mut Arc<LogicalPlan>, position: usize) -> Result<()> {
    if rows.schema().field(position).data_type().is_decimal() {
        let mut values: Vec<_> = columns_of(rows.schema()).collect();
        widen(&mut values[position], rows.schema());
        *rows = project_as(rows.clone().into(), values, rows.schema())?.data.into();
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT y::DECIMAL(5, 2) * 0 < v * 1e-20 FROM u, f WHERE y = 7 AND v = 1",
        "false",
        "true",
    );
}
