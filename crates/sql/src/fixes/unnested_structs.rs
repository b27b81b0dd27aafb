//! The `unnest` of a struct is a column for each field, whatever its alias, and DataFusion names those `t.s.k`. A query
//! around it would miss them by their names and miscount its columns, and only types can tell such an `unnest` from that of
//! a list.
//!
//! So where a query's columns are looked for by name, the argument is marked, and planning refuses a struct there.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::ExprSchemable;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, SelectItem};

use crate::syntax::{each_own_expression, is_call_of, number, plain_arguments, take};

/// The mark is an operator, since only an operator's planner is shown types and can leave nothing behind.
const MARK: &str = "must be a list";

pub fn mark(items: &mut Vec<SelectItem>) {
    each_own_expression(items, |part| {
        if is_call_of(part, &["unnest", "unnest_outer"])
            && let Expr::Function(call) = part
            && let [list, ..] = &mut plain_arguments(&mut call.args)[..]
        {
            let (left, op) = (Expr::Nested(take(list).into()).into(), BinaryOperator::Custom(MARK.into()));
            **list = Expr::BinaryOp { left, op, right: number(0).into() };
        }
    });
}

#[derive(Debug)]
pub struct RefuseMarked;

impl ExprPlanner for RefuseMarked {
    fn plan_binary_op(&self, marked: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if !matches!(&marked.op, BinaryOperator::Custom(name) if name == MARK) {
            return Ok(PlannerResult::Original(marked));
        }
        match marked.left.get_type(schema) {
            Ok(DataType::Struct(_)) => plan_err!(
                "the fields of an unnested struct cannot be found by name here; select each, as in s.k, or name the \
                 columns, as in (SELECT ...) AS t (a, b)"
            ),
            _ => Ok(PlannerResult::Planned(marked.left)),
        }
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT k FROM (SELECT unnest(named_struct('k', 1)), 2 AS k) v",
        "2",
        "error: unnested struct",
    );
}
