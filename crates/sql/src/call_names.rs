//! Tells `sum(v)` from `sum(v::double)`, and `sum(a + b * c)` from `sum((a + b) * c)`.
//!
//! DataFusion finds the results of aggregates and windows by name, and leaves casts and brackets out of names. So an
//! argument that has either is spelled out.

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawAggregateExpr, RawWindowExpr};
use datafusion::logical_expr::{BinaryExpr, Expr};
use reweave_functions::Marker;
use reweave_functions::numbers::DECIMAL_AS_DOUBLE;

#[derive(Debug)]
pub struct SpellOut;

impl ExprPlanner for SpellOut {
    fn plan_aggregate(&self, mut call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        // The arguments of `grouping` are not values: they must match the GROUP BY.
        if call.func.name() != "grouping" {
            call.args = spell_out(call.args)?;
        }
        Ok(PlannerResult::Original(call))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        call.args = spell_out(call.args)?;
        Ok(PlannerResult::Original(call))
    }
}

fn spell_out(arguments: Vec<Expr>) -> Result<Vec<Expr>> {
    let spell = |argument: Expr| {
        // In full, all subqueries are spelled alike.
        let is_ambiguous = argument.any_column_refs()
            && argument.exists(|part| Ok(is_left_out_of_names(part)))?
            && !argument.exists(|part| Ok(matches!(part, Expr::ScalarSubquery(_))))?;
        Ok(if is_ambiguous { Marker::SpelledOut.around(argument) } else { argument })
    };
    arguments.into_iter().map(spell).collect()
}

fn is_left_out_of_names(part: &Expr) -> bool {
    match part {
        Expr::Cast(_) | Expr::TryCast(_) => true,
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => [left, right]
            .iter()
            .any(|operand| matches!(&***operand, Expr::BinaryExpr(inner) if inner.op.precedence() < op.precedence())),
        Expr::ScalarFunction(call) if DECIMAL_AS_DOUBLE.is_called_by(part) => {
            matches!(call.args[..], [Expr::BinaryExpr(_)])
        }
        _ => false,
    }
}
