//! DataFusion simplifies `array_has` of a constant list to IN, which gives NULL for a miss if the list holds a NULL.
//!
//! Here it is never simplified.

use datafusion::common::Result;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{Expr, ScalarUDF};

#[derive(Debug)]
pub struct NeverSimplify;

impl super::Fix for NeverSimplify {
    fn simplify(&self, _: &ScalarUDF, arguments: Vec<Expr>, _: &SimplifyContext) -> Result<ExprSimplifyResult> {
        Ok(ExprSimplifyResult::Original(arguments))
    }
}

#[cfg(test)]
#[tokio::test]
async fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT array_has([1, NULL], value) FROM range(1)", "", "false").await;
}
