//! Checks what groups rows by a lookalike: no two groups may differ only in how they spell a value.
//!
//! That happens when one file of a folder has `25/01/2027`, and the others `2027-01-25`.

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result, plan_err};
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::functions_window::nth_value::first_value_udwf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Distinct, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Projection};
use itertools::Itertools;
use reweave_functions::lookalikes::Reading;
use reweave_functions::lookalikes::checks::{Key, Question, Use, agreed};

use super::calls::across_rows;
use super::comparisons::Checker;
use super::lineage::{Lineage, Marks};
use crate::plans::columns_of;

/// Checks the rows of an operator that tells them apart by keys which it does not give back once each.
pub fn check_input(mut node: LogicalPlan, checker: &Checker) -> Result<LogicalPlan> {
    let asked = across_rows(&node, checker)?.into_iter().filter(|it| it.question == Question::Equality);
    let mut groupings = asked.map(|it| [it.groups, it.values].concat()).collect_vec();
    match &node {
        LogicalPlan::Distinct(Distinct::On(step)) => groupings.push(step.on_expr.clone()),
        LogicalPlan::Window(step) => {
            for column in &step.window_expr {
                if let Expr::WindowFunction(call) = column.clone().unalias_nested().data {
                    groupings.push(call.params.partition_by);
                }
            }
        }
        _ => {}
    }
    for keys in groupings.into_iter().unique() {
        node = node.map_children(|rows| check(rows, &keys, &checker.lineage).map(Transformed::yes)).data()?;
    }
    Ok(node)
}

/// How many of its first columns tell the operator's groups apart. One that is not known may not be given a lookalike.
pub fn keys_of(node: &LogicalPlan) -> Result<usize> {
    use LogicalPlan::*;
    Ok(match node {
        Aggregate(step) => step.schema.fields().len() - step.aggr_expr.len(),
        Distinct(self::Distinct::All(_)) => node.schema().fields().len(),
        RecursiveQuery(query) if query.is_distinct => node.schema().fields().len(),
        Projection(_) | Filter(_) | Join(_) | Sort(_) | Window(_) | Distinct(_) | Union(_) | RecursiveQuery(_) => 0,
        Limit(_) | Unnest(_) | Values(_) | Subquery(_) | SubqueryAlias(_) | TableScan(_) => 0,
        other => {
            return plan_err!(
                "a column was inferred as text, which cannot be checked in {}: declare it",
                other.display()
            );
        }
    })
}

/// Checks the groups that an operator has made. `keys` has the marks of their first columns.
pub fn check_output(groups: LogicalPlan, keys: &[Marks]) -> Result<LogicalPlan> {
    let schema = (**groups.schema()).clone();
    let columns = schema.columns().into_iter().zip(keys.iter().cloned()).collect();
    let keys = columns_of(&schema).take(keys.len()).collect_vec();
    check(groups, &keys, &Lineage { schema, columns, subqueries: HashMap::new() })
}

/// The same rows, unless two of them have different keys that are equal in some reading.
fn check(mut groups: LogicalPlan, keys: &[Expr], lineage: &Lineage) -> Result<LogicalPlan> {
    let columns = columns_of(groups.schema()).collect_vec();
    let keys = keys.iter().filter(|it| it.any_column_refs()).flat_map(|it| lineage.leaves(it)).unique().collect_vec();
    let lookalikes_in =
        |key| lineage.lookalike(key).into_iter().chain(lineage.all_hidden(key)).filter(|it| !it.has_ids);
    let lookalikes = keys.iter().map(|key| lookalikes_in(key).collect_vec()).collect_vec();
    let readings = lookalikes.iter().flatten().flat_map(|it| &it.readings);
    for &reading in readings.filter(|it| !matches!(it, Reading::Tail { .. })).unique() {
        let values = keys.iter().zip(&lookalikes).map(|(key, lookalikes)| {
            let lookalikes = lookalikes.iter().unique_by(|it| &it.path);
            lookalikes.fold(key.clone(), |value, lookalike| Key::WordsAsText.of(value, reading, lookalike))
        });
        let (values, mut windows, mut proofs) = (values.collect_vec(), Vec::new(), Vec::new());
        for (text, lookalikes) in keys.iter().zip(&lookalikes) {
            let Some(lookalike) = lookalikes.first() else { continue };
            let name = format!("__ǂfirst_spelling_{}", windows.len());
            let first = Expr::Column(Column::from_name(&name));
            let any = Expr::from(match lookalike.path.is_empty() {
                true => WindowFunction::new(min_udaf(), vec![text.clone()]),
                false => WindowFunction::new(first_value_udwf(), vec![text.clone()]),
            });
            windows.push(any.partition_by(values.clone()).build()?.alias(name));
            let answers = vec![first.clone().eq(text.clone()), text.clone().is_not_null()];
            proofs.push(agreed(answers, vec![first, text.clone()], lookalike, Use::Proof).is_not_false());
        }
        let keeps_all = proofs.into_iter().reduce(Expr::and).expect("a reading has a lookalike");
        let checked = LogicalPlanBuilder::new(groups).window(windows)?.filter(keeps_all)?;
        groups = LogicalPlan::Projection(Projection::try_new(columns.clone(), checked.build()?.into())?);
    }
    Ok(groups)
}
