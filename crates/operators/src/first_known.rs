//! Evaluates `first_known(a, b, ...)` as `coalesce` must be: each argument only for the rows that are still NULL.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{cast, is_null};
use arrow::datatypes::{FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use crate::expression::evaluate;

/// Holds the call as it was sent.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct FirstKnown(pub [Arc<dyn PhysicalExpr>; 1]);

impl FirstKnown {
    pub(crate) fn in_place_of(expression: Arc<dyn PhysicalExpr>) -> Arc<dyn PhysicalExpr> {
        match expression.downcast_ref::<ScalarFunctionExpr>() {
            Some(call) if call.name() == "first_known" && !call.args().is_empty() => Arc::new(FirstKnown([expression])),
            _ => expression,
        }
    }
}

impl PhysicalExpr for FirstKnown {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let arguments = self.children();
        let mut known = evaluate(arguments[0], batch)?;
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

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.0[0].return_field(input)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        self.0[0].children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Arc::new(FirstKnown([self.0[0].clone().with_new_children(children)?])))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[0].fmt_sql(f)
    }
}

impl fmt::Display for FirstKnown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0[0], f)
    }
}
