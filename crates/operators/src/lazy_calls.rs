//! Calls that decide for which rows their arguments are evaluated.
//!
//! A function cannot do that, since its arguments have been evaluated before it is called.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, concat, is_null};
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use crate::expression::evaluate;

/// Holds the call as it was sent.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct LazyCall(pub [Arc<dyn PhysicalExpr>; 1]);

impl LazyCall {
    pub(crate) fn in_place_of(expression: Arc<dyn PhysicalExpr>) -> Arc<dyn PhysicalExpr> {
        match expression.downcast_ref::<ScalarFunctionExpr>().map(|call| (call.name(), call.args())) {
            Some(("or_else", [_, _]) | ("first_known", [_, ..])) => Arc::new(LazyCall([expression])),
            _ => expression,
        }
    }
}

/// The constant `fallback` stands for each row whose `value` fails.
fn or_else(value: &dyn PhysicalExpr, fallback: &dyn PhysicalExpr, batch: &RecordBatch) -> Result<ColumnarValue> {
    let rows = batch.num_rows();
    match value.evaluate(batch) {
        Ok(values) => Ok(values),
        Err(_) if rows <= 1 => fallback.evaluate(batch),
        // The rows that fail are found one by one, so that the result does not depend on the size of a batch.
        Err(_) => {
            let part = |start, rows| or_else(value, fallback, &batch.slice(start, rows))?.into_array_of_size(rows);
            Ok(ColumnarValue::Array(concat(&[&part(0, rows / 2)?, &part(rows / 2, rows - rows / 2)?])?))
        }
    }
}

/// As `coalesce` must be evaluated: each argument only for the rows that are still NULL.
fn first_known(arguments: &[Arc<dyn PhysicalExpr>], batch: &RecordBatch) -> Result<ColumnarValue> {
    let mut known = evaluate(&arguments[0], batch)?;
    for argument in &arguments[1..] {
        if known.logical_null_count() == 0 {
            break;
        }
        let is_open = is_null(&known)?;
        let next = argument.evaluate_selection(batch, &is_open)?.into_array(batch.num_rows())?;
        known = zip(&is_open, &cast(&next, known.data_type())?, &known)?;
    }
    Ok(ColumnarValue::Array(known))
}

impl PhysicalExpr for LazyCall {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let call = self.0[0].downcast_ref::<ScalarFunctionExpr>().expect("it holds a call");
        match (call.name(), call.args()) {
            ("or_else", [value, fallback]) => or_else(&**value, &**fallback, batch),
            (_, arguments) => first_known(arguments, batch),
        }
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.0[0].return_field(input)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.0[0].children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(LazyCall([self.0[0].clone().with_new_children(children)?])))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt_sql(f)
    }
}

impl fmt::Display for LazyCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0[0], f)
    }
}
