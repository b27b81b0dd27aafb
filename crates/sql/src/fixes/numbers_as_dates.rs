//! DataFusion reads an integer beside a date as days since 1970, so that `day >= 20270105` is always false.
//!
//! Coercion shows each such place as a cast, which is refused. PostgreSQL, DuckDB and Spark have no such cast either.

use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, TryCast};

use crate::dialect::typing::is_date;

pub fn refuse(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    if let Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field }) = part
        && is_date(field.data_type())
        && expr.get_type(schema)?.is_integer()
    {
        let number = expr.human_display();
        return plan_err!(
            "{number} is a number, where a date is needed. Write DATE '2027-01-04', or DATE '1970-01-01' + days"
        );
    }
    Ok(())
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT DATE '2027-01-06' >= 20270105", "false", "error: a date is needed");
}
