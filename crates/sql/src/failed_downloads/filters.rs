//! Restates each filter of a plan in the columns of the scans below it, also where it could not be applied there, as above a
//! window or a limit. So the folders that a query lists do not depend on how far the optimizer has moved its filters.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{BinaryExpr, Expr, JoinType, LogicalPlan, Operator, TableScan, binary_expr, lit};

use crate::plans::size_of;

/// Each of these gives one of the values of its first argument.
const PICKING_CALLS: &str = "any_value arg_max arg_min first_value last_value max max_by min min_by nth_value";
/// A test that would grow by more parts at one operator is given up, or a chain of projections would make it grow exponentially.
const MAX_GROWTH: usize = 256;

/// Visits each scan, those of subqueries too, with the filters `above` the plan and those within it.
pub fn for_each_scan(plan: &LogicalPlan, above: &[Expr], visit: &mut dyn FnMut(&TableScan, &[Expr])) -> Result<()> {
    let own = match plan {
        LogicalPlan::TableScan(scan) => {
            visit(scan, above);
            None
        }
        LogicalPlan::Filter(filter) => Some(&filter.predicate),
        LogicalPlan::Join(join) => join.filter.as_ref(),
        _ => None,
    };
    for input in plan.inputs() {
        let traced = above.iter().map(|filter| restated(filter, &|column| source_of(column, plan, input)));
        let own = own.map(|filter| restated(filter, &|column| kept_by(input, column)));
        for_each_scan(input, &Vec::from_iter(traced.chain(own).filter(Expr::any_column_refs)), visit)?;
    }
    plan.apply_subqueries(|rows| for_each_scan(rows, &[], visit).map(|()| TreeNodeRecursion::Continue))?;
    Ok(())
}

/// A test counts as true if it needs a subquery, or a column without a source.
fn restated(filter: &Expr, source: &dyn Fn(&Column) -> Option<Expr>) -> Expr {
    if let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) = filter {
        return binary_expr(restated(left, source), *op, restated(right, source));
    }
    let mut is_known = !filter.contains_scalar_subquery() && !filter.contains_outer();
    let test = filter.clone().transform_up(|part| {
        let Expr::Column(column) = &part else { return Ok(Transformed::no(part)) };
        let value = source(column).filter(|it| !it.contains_scalar_subquery());
        is_known &= value.is_some();
        Ok(Transformed::yes(value.map_or(part, Expr::unalias)))
    });
    test.data().ok().filter(|it| is_known && size_of(it) <= size_of(filter) + MAX_GROWTH).unwrap_or(lit(true))
}

/// What an operator makes its column from, if that is in this input.
fn source_of(column: &Column, plan: &LogicalPlan, input: &LogicalPlan) -> Option<Expr> {
    let at = plan.schema().maybe_index_of_column(column)?;
    let picked = |calls: &[Expr]| picked_by(&calls[(at + calls.len()).checked_sub(plan.schema().fields().len())?]);
    match plan {
        LogicalPlan::Projection(step) => Some(step.expr[at].clone()),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
            Some(Expr::Column(input.schema().qualified_field(at).into()))
        }
        LogicalPlan::Aggregate(step) => {
            picked(&step.aggr_expr).or(grouping_set_to_exprlist(&step.group_expr).ok()?.get(at).map(|&it| it.clone()))
        }
        LogicalPlan::Window(step) => picked(&step.window_expr).or(kept_by(input, column)),
        // The column of a USING is that of either side.
        LogicalPlan::Join(join) if join.join_type == JoinType::Full => kept_by(input, column).or_else(|| {
            let mut pairs = join.on.iter().flat_map(|(left, right)| [(left, right), (right, left)]);
            pairs.find(|(key, _)| key.try_as_col() == Some(column)).map(|(_, partner)| partner.clone())
        }),
        _ => kept_by(input, column),
    }
}

fn kept_by(input: &LogicalPlan, column: &Column) -> Option<Expr> {
    input.schema().has_column(column).then(|| Expr::Column(column.clone()))
}

fn picked_by(call: &Expr) -> Option<Expr> {
    let (name, arguments) = match call {
        Expr::Alias(alias) => return picked_by(&alias.expr),
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        _ => return None,
    };
    arguments.first().filter(|_| PICKING_CALLS.split(' ').any(|it| it == name)).cloned()
}
