//! The columns of a subquery without an alias have no table in DataFusion, which then confuses them with the aliases of
//! the SELECT around it. In HAVING, `max(k)` may mean the alias `k`, where SQL means the column.
//!
//! Each subquery in a FROM is given a name, which is hidden again in the result. So is the ending that makes another
//! name unique.

use std::sync::LazyLock;

use datafusion::common::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use itertools::Itertools;
use regex::Regex;

/// Finds such a name before that of a column, and such an ending.
pub static ADDED: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"__side_\d+(__unique_\d+)?\.|__unique_\d+").expect("a valid pattern"));

/// The name of the table at this position in a FROM.
pub fn name_for(position: usize) -> String {
    format!("__side_{position}")
}

pub fn made_unique(name: &str, number: usize) -> String {
    format!("{name}__unique_{number}")
}

/// Takes the names that were given to unnamed tables out of the result's column names, as in `sum(__side_0.x)`.
pub fn hide_added_names(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = plan.schema().columns();
    let names = columns.iter().map(|column| ADDED.replace_all(&column.name, "")).collect_vec();
    if !columns.iter().any(|column| ADDED.is_match(&column.name)) || !names.iter().all_unique() {
        return Ok(plan);
    }
    let renamed = columns.iter().zip(names).map(|(column, name)| Expr::Column(column.clone()).alias(name));
    LogicalPlanBuilder::new(plan).project(renamed)?.build()
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed(
        "SELECT k + 1 AS k FROM (SELECT k + 0 AS k FROM t) GROUP BY k HAVING max(k) > 2",
        "3; 4",
        "4",
    );
}
