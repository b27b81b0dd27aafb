//! Checks what groups rows by a lookalike: no two groups may differ only in how they spell a value.
//!
//! That happens when one file of a folder has `25/01/2027`, and the others `2027-01-25`.

use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Distinct, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Projection};
use itertools::Itertools;
use reweave_functions::lookalikes::Lookalike;
use reweave_functions::lookalikes::checks::{Key, Use, agreed};

use super::lineage::Marks;
use crate::plans::columns_of;

/// How many of its first columns tell the operator's groups apart.
pub fn keys_of(node: &LogicalPlan) -> usize {
    match node {
        LogicalPlan::Aggregate(step) => step.schema.fields().len() - step.aggr_expr.len(),
        LogicalPlan::Distinct(Distinct::All(rows)) => rows.schema().fields().len(),
        _ => 0,
    }
}

/// The same groups, unless two of them are one in some reading. `keys` has the marks of their first columns.
pub fn check(mut groups: LogicalPlan, keys: &[Marks]) -> Result<LogicalPlan> {
    let columns = columns_of(groups.schema()).collect_vec();
    let lookalikes = keys.iter().zip(groups.schema().fields()).map(|(marks, field)| {
        let own = marks.iter().filter(|it| it.is_readable() && field.data_type().is_string());
        own.cloned().reduce(Lookalike::merged).filter(|it| !it.has_ids)
    });
    let lookalikes = lookalikes.collect_vec();
    for &reading in lookalikes.iter().flatten().flat_map(|it| &it.readings).unique() {
        let values = columns.iter().zip(&lookalikes).map(|(key, lookalike)| match lookalike {
            Some(lookalike) => Key::WordsAsText.of(key.clone(), reading, lookalike),
            None => key.clone(),
        });
        let (values, mut windows, mut proofs) = (values.collect_vec(), Vec::new(), Vec::new());
        for (text, lookalike) in columns.iter().zip(&lookalikes) {
            let Some(lookalike) = lookalike else { continue };
            let name = format!("__first_spelling_{}", windows.len());
            let first = Expr::Column(Column::from_name(&name));
            let least = Expr::from(WindowFunction::new(min_udaf(), vec![text.clone()]));
            windows.push(least.partition_by(values.clone()).build()?.alias(name));
            let answers = vec![first.clone().eq(text.clone()), text.clone().is_not_null()];
            proofs.push(agreed(answers, vec![first, text.clone()], lookalike, Use::Proof).is_not_false());
        }
        let keeps_all = proofs.into_iter().reduce(Expr::and).expect("a reading has a lookalike");
        let checked = LogicalPlanBuilder::new(groups).window(windows)?.filter(keeps_all)?;
        groups = LogicalPlan::Projection(Projection::try_new(columns.clone(), checked.build()?.into())?);
    }
    Ok(groups)
}
