//! `error(text)` fails the job with that text if a row reaches it. A script states with it what it expects of its input.
//!
//! It is not volatile, since a volatile call is computed ahead for every row. The optimizer treats it as any call that may fail.

use datafusion::arrow::array::new_empty_array;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{ScalarValue, exec_err};
use datafusion::logical_expr::Expr;

use crate::simple::{Body, Naming, Simple};

/// Its result has the type of NULL, and so fits beside a value of any type.
pub(crate) const ERROR: Simple = Simple {
    name: "error",
    naming: Naming::Call,
    result: |arguments| matches!(arguments, [text] if text.is_string() || text.is_null()).then_some(DataType::Null),
    body: Body::Call(|call| match call.number_rows {
        0 => Ok(new_empty_array(&DataType::Null).into()),
        // A message that is joined from a NULL is NULL, and must fail the job all the same.
        _ => exec_err!("{}", ScalarValue::try_from_array(&call.args[0].to_array(call.number_rows)?, 0)?),
    }),
};

/// Whether the expression has such a call, outside its subqueries.
pub fn calls_error(expr: &Expr) -> bool {
    expr.exists(|part| Ok(ERROR.is_called_by(part))).unwrap_or(true)
}
