//! Computes a function of a date once for each day, and looks it up for each row.
//!
//! Calendars and formats cost hundreds of nanoseconds, but a table's dates span only a few thousand days.
//!
//! Invariant: results and errors are the same as if each row were computed. A day that fails may be in no row, so after
//! any failure the rows are computed one by one.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use arrow::array::{ArrayRef, AsArray, Date32Array, UInt32Array};
use arrow::compute::{max, min, take};
use arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{ColumnarValue, Volatility, create_udf};
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use itertools::Itertools;

use crate::encoded::batch_of;
use crate::expression::{column, evaluate};

/// Replaces each largest part that is costly, and depends only on one column of dates.
pub(crate) fn by_day(expression: PhysicalExprRef, schema: &Schema) -> Result<PhysicalExprRef> {
    let replace = |part: PhysicalExprRef| {
        let index = collect_columns(&part).iter().map(Column::index).all_equal_value().ok();
        let Some(index) = index.filter(|&index| *schema.field(index).data_type() == DataType::Date32) else {
            return Ok(Transformed::no(part));
        };
        let result = part.return_field(schema)?;
        if result.data_type().is_nested() || is_volatile(&part) || !part.exists(|it| Ok(is_costly(it)))? {
            return Ok(Transformed::no(part));
        }
        let alone = part.transform_up(|it| Ok(Transformed::yes(if it.is::<Column>() { column(0) } else { it })))?.data;
        let table = Mutex::new(Table { expression: alone, known: None, has_failed: false });
        let body = move |dates: &[ColumnarValue]| {
            Ok(table.lock().expect("a panic ends the task").evaluate(dates[0].to_array(1)?)?.into())
        };
        let (takes, gives) = (vec![DataType::Date32], result.data_type().clone());
        let function = create_udf("by_day", takes, gives, Volatility::Immutable, Arc::new(body));
        let call = ScalarFunctionExpr::new("by_day", function.into(), vec![column(index)], result, Arc::default());
        Ok(Transformed::new(Arc::new(call) as _, true, TreeNodeRecursion::Jump))
    };
    let has_dates = schema.fields().iter().any(|field| *field.data_type() == DataType::Date32);
    if has_dates { expression.transform_down(replace).data() } else { Ok(expression) }
}

/// A mere comparison is quicker than a lookup.
fn is_costly(step: &PhysicalExprRef) -> bool {
    step.is::<ScalarFunctionExpr>()
        || step.downcast_ref::<BinaryExpr>().is_some_and(|it| it.op().is_numerical_operators())
        || step.downcast_ref::<CastExpr>().is_some_and(|it| it.cast_type().is_string())
}

struct Table {
    expression: PhysicalExprRef,
    /// The result for each of these days, and then that for NULL.
    known: Option<(RangeInclusive<i32>, ArrayRef)>,
    has_failed: bool,
}

impl Table {
    fn evaluate(&mut self, dates: ArrayRef) -> Result<ArrayRef> {
        self.look_up(dates.as_primitive()).map_or_else(|| self.compute(dates), Ok)
    }

    fn compute(&self, dates: ArrayRef) -> Result<ArrayRef> {
        evaluate(&self.expression, &batch_of(vec![dates.clone()], dates.len())?)
    }

    fn look_up(&mut self, dates: &Date32Array) -> Option<ArrayRef> {
        let (mut first, mut last) = (min(dates)?, max(dates)?);
        if let Some((days, _)) = &self.known {
            (first, last) = (first.min(*days.start()), last.max(*days.end()));
        }
        if self.known.as_ref().is_none_or(|(days, _)| *days != (first..=last)) {
            // So a table takes no more time or memory than this batch would.
            if self.has_failed || last.abs_diff(first) as usize >= dates.len() {
                return None;
            }
            let results = self.compute(Arc::new((first..=last).map(Some).chain([None]).collect::<Date32Array>()));
            self.has_failed = results.is_err();
            self.known = Some((first..=last, results.ok()?));
        }
        let place = |day: Option<i32>| day.map_or(last.abs_diff(first) + 1, |day| day.abs_diff(first));
        take(&self.known.as_ref()?.1, &UInt32Array::from_iter_values(dates.iter().map(place)), None).ok()
    }
}
