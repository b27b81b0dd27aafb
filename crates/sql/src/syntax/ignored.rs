//! Refuses the clauses that DataFusion parses and then ignores, which would answer another question than was asked.

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    Expr, FunctionArgumentClause, FunctionArguments, GroupByExpr, Query, Select, SelectItem, TableFactor,
};

use super::{name_of_call, plain_arguments, text_of};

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

pub fn in_expression(expr: &mut Expr) -> Result<()> {
    let call = match expr {
        Expr::Function(call) => call,
        // DataFusion reads it as `~`. These are the patterns that PostgreSQL and DuckDB read in two other ways.
        Expr::SimilarTo { .. } => {
            return plan_err!(
                r"SIMILAR TO takes a constant without % _ . ^ $ \ && -- or ~~; write LIKE, or x ~ '^pattern$'"
            );
        }
        Expr::InSubquery { expr, .. } if matches!(**expr, Expr::Tuple(_)) => {
            return plan_err!("(a, b) IN (SELECT ...) works only in WHERE and without NOT; write EXISTS or NOT EXISTS");
        }
        _ => return Ok(()),
    };
    if let FunctionArguments::List(list) = &call.args
        && let Some(clause) = list.clauses.iter().find(|clause| matches!(clause, FunctionArgumentClause::Having(_)))
    {
        return plan_err!("{clause} is not supported inside a call");
    }
    // DataFusion would give the percentile of the key, and DuckDB that of the first argument.
    if ["percentile", "quantile"].iter().any(|word| name_of_call(call).contains(word))
        && let FunctionArguments::List(list) = &call.args
        && let ([value, _, ..], [FunctionArgumentClause::OrderBy(keys)]) = (&list.args[..], &list.clauses[..])
        && keys.iter().any(|key| key.expr.to_string() != value.to_string())
    {
        return plan_err!("a percentile of {value} can be ordered only by {value}");
    }
    // PostgreSQL's 'YYYY-MM' would come out as it stands.
    if name_of_call(call) == "to_char"
        && let [_, format] = &mut plain_arguments(&mut call.args)[..]
        && text_of(format).is_some_and(|format| format.contains(['Y', 'M', 'D', 'H']) && !format.contains('%'))
    {
        return plan_err!("the format of to_char is written as for strftime, such as '%Y-%m-%d %H:%M'");
    }
    Ok(())
}
