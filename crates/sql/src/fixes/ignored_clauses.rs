//! DataFusion parses some clauses and then ignores them, and so answers another question than was asked.
//!
//! They are refused.

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, Query, Select, SelectItem, TableFactor};

pub fn in_query(query: &Query) -> Result<()> {
    match query.pipe_operators.first() {
        // What follows would escape the steps that mend a SELECT.
        Some(_) => plan_err!("|> is not supported; write a subquery"),
        None => Ok(()),
    }
}

pub fn in_select(select: &Select) -> Result<()> {
    let (GroupByExpr::All(modifiers) | GroupByExpr::Expressions(_, modifiers)) = &select.group_by;
    if let Some(modifier) = modifiers.first() {
        return plan_err!("GROUP BY ... {modifier} is not supported; write GROUP BY ROLLUP (...) or CUBE (...)");
    }
    if select.prewhere.is_some() || !select.connect_by.is_empty() {
        return plan_err!("PREWHERE and CONNECT BY are not supported; write WHERE, or WITH RECURSIVE");
    }
    for item in &select.projection {
        if let SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) = item
            && options.opt_ilike.is_some()
        {
            return plan_err!("* ILIKE is not supported; name the columns");
        }
    }
    Ok(())
}

pub fn in_table(table: &TableFactor) -> Result<()> {
    match table {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            plan_err!("TABLESAMPLE is not supported; write WHERE random() < 0.01 for a hundredth of the rows")
        }
        // The parser takes the word for an alias, and what follows for a join without a condition.
        TableFactor::Table { alias: Some(alias), .. } | TableFactor::Derived { alias: Some(alias), .. }
            if !alias.explicit && alias.name.value.eq_ignore_ascii_case("positional") =>
        {
            plan_err!("POSITIONAL JOIN is not supported; join on row_number()")
        }
        TableFactor::Table { with_ordinality: true, .. } => {
            plan_err!("WITH ORDINALITY is not supported; number the rows with row_number()")
        }
        TableFactor::Table { partitions, .. } if !partitions.is_empty() => {
            plan_err!("PARTITION is not supported after a table; filter by the partition's column")
        }
        _ => Ok(()),
    }
}

pub fn in_expression(expr: &Expr) -> Result<()> {
    match expr {
        // DataFusion reads it as `~`. PostgreSQL and DuckDB read it in two other ways.
        Expr::SimilarTo { .. } => plan_err!("SIMILAR TO is not supported; write LIKE, or x ~ '^(pattern)$'"),
        Expr::RLike { .. } => plan_err!("RLIKE is written ~ here, and a backslash in the pattern is not doubled"),
        Expr::InSubquery { expr, .. } if matches!(**expr, Expr::Tuple(_)) => {
            plan_err!("(a, b) IN (SELECT ...) works only in WHERE and without NOT; write EXISTS or NOT EXISTS")
        }
        _ => Ok(()),
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(*) FROM t TABLESAMPLE (0 PERCENT)", "8", "error: TABLESAMPLE");
    crate::tests::assert_fixed("SELECT count(*) FROM u WHERE k = 1 GROUP BY k WITH ROLLUP", "2", "error: ROLLUP (...)");
    crate::tests::assert_fixed("SELECT 'ab' SIMILAR TO 'a'", "true", "error: SIMILAR TO");
}
