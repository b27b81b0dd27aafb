//! DataFusion plans a WITH query by copying it, and fits each copy to its use. Two copies of a random sample are then
//! two samples, two of a top ten can settle a tie differently, and two sums of doubles differ in their last digits.
//!
//! A part that could give other rows each time, and is used more than once, is optimized alone while an empty table
//! stands in for it. Its copies are then equal, and the stage planner runs equal plans once.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{conjunction, disjunction, find_out_reference_exprs};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use itertools::Itertools;

use crate::dialect::written_bounds;
use crate::lookalikes;
use crate::plans::{columns_of, find_node, fresh_column, is_materialized, is_wanted_once, project_as};
use crate::rules::failures::{lenient, may_fail};
use crate::scan::PinnedTable;

/// Runs `optimize` on `part`, and on the rest of the plan. `typed` is the part with the types that its columns will have.
///
/// The part gives only the columns and the rows that some use of it wants, so that its scans can still skip the others.
/// One that is MATERIALIZED gives all its rows.
pub fn optimize_apart(
    part: &LogicalPlan,
    typed: &LogicalPlan,
    plan: LogicalPlan,
    state: &SessionState,
    optimize: fn(LogicalPlan, &SessionState) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    let name = fresh_column("once", state).name;
    // A table's columns need names that differ without their qualifiers.
    let numbered = |position: usize| format!("{name}_{position}{}", written_bounds::ending_for(typed, position));
    let fields = typed
        .schema()
        .fields()
        .iter()
        .zip(0..)
        .map(|(field, position)| field.as_ref().clone().with_name(numbered(position)).with_nullable(true));
    let table = Arc::new(PinnedTable(lookalikes::stand_in(fields.collect(), typed, state)?.into()));
    let table = LogicalPlanBuilder::scan(name.as_str(), table, None)?;
    let stand_in = project_as(table.clone(), columns_of(table.schema()).collect(), part.schema())?.data;

    let hide = |node| Ok(if node == *part { Transformed::yes(stand_in.clone()) } else { Transformed::no(node) });
    let rest = optimize(plan.transform_up_with_subqueries(hide).data()?, state)?;
    let (mut wanted_columns, mut wanted_rows) = (HashSet::new(), Vec::new());
    rest.apply_with_subqueries(|node| {
        if let LogicalPlan::TableScan(scan) = node
            && scan.table_name.table() == name
        {
            wanted_columns.extend(scan.projected_schema.columns());
            let safe = |filter: &Expr| if may_fail(filter, table.schema()) { lenient(filter) } else { filter.clone() };
            wanted_rows.push(conjunction(scan.filters.iter().map(safe)));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;

    let columns = columns_of(part.schema()).zip(0..).map(|(column, position)| column.alias(numbered(position)));
    let mut result = LogicalPlanBuilder::new(part.clone()).project(columns)?.alias(name.as_str())?;
    if let Some(any) = wanted_rows.into_iter().unique().collect::<Option<Vec<_>>>().and_then(disjunction)
        && !part.exists(|step| Ok(is_materialized(step)))?
    {
        result = result.filter(any)?;
    }
    let wanted = table.schema().columns().into_iter().filter(|column| wanted_columns.contains(column));
    let result = optimize(result.project(wanted.map(Expr::Column))?.build()?, state)?;
    let restore = |node| match node {
        LogicalPlan::TableScan(scan) if scan.table_name.table() == name => {
            let columns = columns_of(&scan.projected_schema).collect();
            Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(columns, result.clone().into())?)))
        }
        other => Ok(Transformed::no(other)),
    };
    rest.transform_up_with_subqueries(restore).data()
}

/// A WITH query that may vary or is MATERIALIZED, and is used twice, with no other inside it. What is repeated only because a larger one
/// is does not count, so that a ranking stays with the filter on its ranks.
pub fn varying_and_used_twice(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let (mut seen, mut repeated) = (HashSet::new(), Vec::new());
    plan.apply_with_subqueries(|node| {
        let is_second_use = matches!(node, LogicalPlan::SubqueryAlias(_)) && !seen.insert(node.clone());
        if is_second_use && is_wanted_once(node)? && outer_columns(node)?.is_empty() {
            repeated.push(node.clone());
            return Ok(TreeNodeRecursion::Jump);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    for named in &repeated {
        if find_node(named, |step| Ok(step != named && repeated.contains(step)))?.is_none() {
            return Ok(Some(named.clone()));
        }
    }
    Ok(None)
}

/// The columns that the plan takes from a query around it. What its own subqueries and LATERALs take from it is not
/// among them.
pub fn outer_columns(plan: &LogicalPlan) -> Result<HashSet<Column>> {
    let (mut columns, inputs) = (HashSet::new(), plan.inputs());
    plan.apply_subqueries(|subquery| {
        columns.extend(outer_columns(subquery)?);
        Ok(TreeNodeRecursion::Continue)
    })?;
    columns.retain(|column| !inputs.iter().any(|input| input.schema().has_column(column)));
    for (side, input) in inputs.iter().enumerate() {
        let is_lateral = side == 1 && matches!(plan, LogicalPlan::Join(_));
        let used = outer_columns(input)?.into_iter();
        columns.extend(used.filter(|column| !(is_lateral && inputs[0].schema().has_column(column))));
    }
    for reference in plan.expressions().iter().flat_map(find_out_reference_exprs) {
        if let Expr::OuterReferenceColumn(_, column) = reference {
            columns.insert(column);
        }
    }
    Ok(columns)
}

#[test]
fn datafusion_has_this_bug() {
    // Only the stage planner runs equal plans once, so the right answer is checked in `tests/sql/test_pitfalls.py`.
    let query = "WITH w AS (SELECT random() AS r) SELECT a.r = b.r FROM w a, w b";
    assert_eq!(crate::tests::stock_rows(query), Ok(vec!["false".into()]), "DataFusion may have mended this bug");
}
