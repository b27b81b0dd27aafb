//! DataFusion reads an integer beside a date as days since 1970, so that `day >= 20270105` is always false and
//! `day >= 2027` always true. Coercion shows each such place as a cast. PostgreSQL, DuckDB and Spark refuse it too.

use datafusion::common::tree_node::Transformed;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};
use datafusion::optimizer::OptimizerConfig;

use super::rewrite_expressions;
use crate::typing::is_date;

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
