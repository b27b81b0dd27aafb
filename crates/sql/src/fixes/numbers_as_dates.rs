//! DataFusion reads an integer beside a date as days since 1970, so that `day >= 20270105` is always false.
//!
//! Coercion shows each such place as a cast, which is refused. PostgreSQL, DuckDB and Spark have no such cast either.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};
use datafusion::optimizer::OptimizerConfig;

use crate::dialect::typing::is_date;
use crate::plans::rewrite_expressions;

pub fn refuse(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |part, schema| match &part {
        Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
            if is_date(field.data_type()) && expr.get_type(schema)?.is_integer() =>
        {
            plan_err!(
                "{} is a number, where a date is needed. Write DATE '2027-01-04', or DATE '1970-01-01' + days",
                expr.human_display()
            )
        }
        _ => Ok(Transformed::no(part)),
    })
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT DATE '2027-01-06' >= 20270105", "false", "error: a date is needed");
}
