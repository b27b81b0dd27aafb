//! Where a decimal meets a float, both become doubles.
//!
//! DataFusion would make the float a decimal of 15 places, where a price may differ from its own average, 1e-20 is 0,
//! and 1e20 is an error. That is left to constants, which were written as decimals. This must come before coercion.
//!
//! A constant that is compared with a FLOAT becomes one, as in DuckDB. Otherwise a stored 0.7 would be less than 0.7.

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast, lit};
use datafusion::optimizer::OptimizerConfig;

use super::{columns_of, compared_parts, project_as, rewrite_expressions};

pub fn decimals_as_doubles(mut node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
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
            for place in 0..union.schema.fields().len() {
                if union.inputs.iter().any(|rows| has_float_at(rows, place)) {
                    union.inputs.iter_mut().try_for_each(|rows| widen_at(rows, place))?;
                }
            }
        }
        _ => {}
    }
    rewrite_expressions(node, |mut part, schema| {
        match &mut part {
            Expr::InSubquery(InSubquery { expr, subquery, .. })
            | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
                if is_float(expr, schema) || has_float_at(&subquery.subquery, 0) {
                    widen(expr, schema);
                    widen_at(&mut subquery.subquery, 0)?;
                }
            }
            Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "greatest" | "least" | "nullif") => {
                widen_all(call.args.iter_mut().collect(), schema)
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
                widen_all(results.map(|result| &mut **result).collect(), schema);
                widen_all(compared_parts(&mut part), schema);
            }
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => {
                widen_all(compared_parts(&mut part), schema);
                narrow_constants(compared_parts(&mut part), schema);
            }
            _ => return Ok(Transformed::no(part)),
        }
        Ok(Transformed::yes(part))
    })
}

/// And not a constant that such a decimal can hold.
fn is_float(value: &Expr, schema: &DFSchema) -> bool {
    if let Expr::Literal(ScalarValue::Float64(Some(constant)), _) = value {
        return *constant != 0.0 && !(1e-15..1e15).contains(&constant.abs());
    }
    let varies =
        |part: &Expr| matches!(part, Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::ScalarSubquery(_));
    value.get_type(schema).is_ok_and(|found| found.is_floating())
        && value.exists(|part| Ok(varies(part))).unwrap_or(false)
}

fn has_float_at(rows: &LogicalPlan, place: usize) -> bool {
    match rows {
        LogicalPlan::Projection(values) => is_float(&values.expr[place], values.input.schema()),
        LogicalPlan::Union(union) => union.inputs.iter().any(|rows| has_float_at(rows, place)),
        _ => rows.schema().field(place).data_type().is_floating(),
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

fn narrow_constants(values: Vec<&mut Expr>, schema: &DFSchema) {
    if values.iter().any(|value| matches!(value.get_type(schema), Ok(DataType::Float32))) {
        for value in values {
            if let Expr::Literal(ScalarValue::Float64(Some(constant)), _) = *value
                && (constant as f32).is_normal()
            {
                *value = lit(constant as f32);
            }
        }
    }
}

fn widen_at(rows: &mut Arc<LogicalPlan>, place: usize) -> Result<()> {
    if rows.schema().field(place).data_type().is_decimal() {
        let mut values: Vec<_> = columns_of(rows.schema()).collect();
        widen(&mut values[place], rows.schema());
        *rows = project_as(rows.clone().into(), values, rows.schema())?.data.into();
    }
    Ok(())
}
