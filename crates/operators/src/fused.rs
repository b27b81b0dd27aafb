//! Puts the [fuse](crate::fuse) between the steps of an expression. It changes no value, and can only fail a task.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, resources_err};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::{PhysicalExpr, PhysicalExprRef};
use itertools::Itertools;

use crate::appetite::Appetite;
use crate::batches::WORST_BATCH_BYTES;
use crate::expression::{Expression, column, schema_of};
use crate::fuse::{check, check_room_for, working_bytes};

impl Expression {
    /// Ready to be evaluated on rows, within the task's memory.
    pub(crate) fn bind(&self, input: &Schema) -> Result<Arc<dyn PhysicalExpr>> {
        fused(self.decode(input)?, input)
    }
}

/// The same expression, with a check after each step of it, and one before each that has an [`Appetite`].
pub(crate) fn fused(expression: PhysicalExprRef, input: &Schema) -> Result<PhysicalExprRef> {
    // Columns and constants take nothing, and DataFusion has faster paths when it can see them.
    let wrap = |step: PhysicalExprRef| match step.children().is_empty() {
        true => Ok(Transformed::no(step)),
        false => Ok(Transformed::yes(Arc::new(Fused { appetite: Appetite::of(&step, input)?, step }) as _)),
    };
    expression.transform_up(wrap).data()
}

#[derive(Debug)]
struct Fused {
    step: PhysicalExprRef,
    appetite: Option<Appetite>,
}

impl Fused {
    /// Evaluates the step's arguments first, to weigh them, and then the step on those.
    fn weigh_and_evaluate(&self, appetite: &Appetite, batch: &RecordBatch) -> Result<ColumnarValue> {
        let arguments: Vec<_> = self.step.children().iter().map(|child| child.evaluate(batch)).try_collect()?;
        appetite.check(&arguments, batch.num_rows())?;
        let mut columns = Vec::new();
        let stand_in = |argument| match argument {
            ColumnarValue::Scalar(value) => Arc::new(Literal::new(value)) as _,
            ColumnarValue::Array(array) => {
                columns.push(array);
                column(columns.len() - 1)
            }
        };
        let step = self.step.clone().with_new_children(arguments.into_iter().map(stand_in).collect())?;
        let schema = schema_of(columns.iter().map(|column| column.data_type()));
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        step.evaluate(&RecordBatch::try_new_with_options(schema, columns, &options)?)
    }
}

impl PhysicalExpr for Fused {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let value = match &self.appetite {
            Some(appetite) => self.weigh_and_evaluate(appetite, batch)?,
            None => self.step.evaluate(batch)?,
        };
        match &value {
            ColumnarValue::Array(array) if array.data_type().is_nested() => check_room_for(working_bytes(array))?,
            // Unlike a constant in the plan, it could not be allowed for. The next step may copy it for each row.
            ColumnarValue::Scalar(one) if one.size() * batch.num_rows().saturating_sub(1) > 4 * WORST_BATCH_BYTES => {
                return resources_err!("a value that is the same in each row is too wide for so many");
            }
            _ => check()?,
        }
        Ok(value)
    }

    fn data_type(&self, input: &Schema) -> Result<DataType> {
        self.step.data_type(input)
    }

    fn nullable(&self, input: &Schema) -> Result<bool> {
        self.step.nullable(input)
    }

    fn return_field(&self, input: &Schema) -> Result<FieldRef> {
        self.step.return_field(input)
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.step]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self { step: children.remove(0), appetite: self.appetite.clone() }))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.step.fmt_sql(f)
    }
}

impl fmt::Display for Fused {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.step.fmt(f)
    }
}

/// Not derived: Rust cannot compare trait objects through a field.
impl PartialEq for Fused {
    fn eq(&self, other: &Self) -> bool {
        self.step.eq(&other.step)
    }
}

impl Eq for Fused {}

impl std::hash::Hash for Fused {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.step.hash(state)
    }
}
