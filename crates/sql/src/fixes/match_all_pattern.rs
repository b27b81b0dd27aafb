//! DataFusion folds `x ~ '.*'` to `x IS NOT NULL`. It should be NULL for a NULL x, which shows under NOT and in a
//! SELECT list.
//!
//! A CASE around the test says so before it is folded.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, Operator, lit, when};
use datafusion::optimizer::OptimizerConfig;

use crate::plans::rewrite_expressions;

pub fn keep_nulls(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    rewrite_expressions(node, |test, _| match tested_value(&test).filter(|value| !value.is_volatile()).cloned() {
        Some(value) => when(value.is_not_null(), test).end().map(Transformed::yes),
        None => Ok(Transformed::no(test)),
    })
}

fn tested_value(test: &Expr) -> Option<&Expr> {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    let (text, pattern) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch, right }) => {
            (&**left, &**right)
        }
        // The simplifier makes an operator of it.
        Expr::ScalarFunction(call) if call.name() == "regexp_like" => (call.args.first()?, call.args.get(1)?),
        _ => return None,
    };
    (*pattern == lit(".*")).then_some(text)
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT y::TEXT ~ '.*' FROM u WHERE k = 2", "false; true", "NULL; true");
}
