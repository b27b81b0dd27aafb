//! DataFusion accepts parts of a function call that it then ignores or misreads, such as the `true` of Spark's `last(x,
//! true)`, or the DISTINCT of `count(DISTINCT *)`.
//!
//! They are refused.

use std::collections::HashSet;
use std::sync::LazyLock;

use datafusion::common::{Result, plan_err};
use datafusion::sql::sqlparser::ast::{
    DuplicateTreatment, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
};

use crate::dialect::spellings::{definition, synonym};
use crate::error::{Code, coded_err};
use crate::syntax::{name_of_call, plain_arguments, position, text_of};

/// These mean here what JDBC and ODBC say that they do in `{fn ...}`. Others do not, such as `log`, `dayofweek` and `length`.
const AS_IN_JDBC: &str = "abs acos ascii asin atan atan2 ceiling char_length character_length coalesce concat cos cot \
    current_date current_timestamp dayname dayofmonth dayofyear degrees exp floor hour ifnull lcase left log10 lower \
    ltrim minute mod month monthname now octet_length pi power quarter radians repeat replace right round rtrim second \
    sign sin sqrt substring tan ucase upper year";

/// This must see the call as it was written, before it is respelled.
pub fn check(call: &mut Function) -> Result<()> {
    static SCALAR_FUNCTIONS: LazyLock<HashSet<String>> =
        LazyLock::new(|| reweave_functions::session_state().scalar_functions().keys().cloned().collect());
    let written = name_of_call(call);
    let name = synonym(&written).unwrap_or(&written);
    if call.uses_odbc_syntax && !AS_IN_JDBC.split(' ').any(|it| it == written) {
        return plan_err!(
            "{{fn {written}(...)}} is not supported; call one of Reweave's functions, without the braces"
        );
    }
    // Spark's separator is a regular expression, and ours is not.
    if written == "split"
        && let [_, separator] = &mut plain_arguments(&mut call.args)[..]
        && text_of(separator).is_some_and(|it| it.len() > 1 && it.contains(['\\', '[', '+']))
    {
        return plan_err!("split takes plain text, not a pattern; if this is plain text, write string_split");
    }
    if call.name.0.len() > 1 {
        let message = format!("there is no function named {}: a function's name has one part", call.name);
        return coded_err(Code::UnknownFunction, message);
    }
    let list = match &call.args {
        FunctionArguments::List(list) => list,
        FunctionArguments::None => return Ok(()),
        FunctionArguments::Subquery(_) => {
            return plan_err!("a subquery needs brackets of its own inside {written}(...)");
        }
    };
    let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    let has_aggregate_clause = is_distinct
        || call.over.is_some()
        || call.filter.is_some()
        || call.null_treatment.is_some()
        || !call.within_group.is_empty()
        || !list.clauses.is_empty();
    let is_scalar = SCALAR_FUNCTIONS.contains(name) || matches!(name, "unnest" | "unnest_outer" | "make_map");
    if has_aggregate_clause && (is_scalar || definition(name, list.args.len()).is_some()) {
        return plan_err!("{written} is not an aggregate, so it takes no DISTINCT, ORDER BY, FILTER, OVER or NULLS");
    }
    if call.parameters != FunctionArguments::None {
        return plan_err!("{written} takes one list of arguments");
    }
    if let Some(clause) = list.clauses.iter().find(|clause| matches!(clause, FunctionArgumentClause::Having(_))) {
        return plan_err!("{clause} is not supported inside a call");
    }
    // In SQL this is a constant, and to DataFusion a position among the input's columns.
    let is_sorted_by_number = |clause: &_| matches!(clause, FunctionArgumentClause::OrderBy(keys) if keys.iter().any(|key| position(&key.expr).is_some()));
    if list.clauses.iter().any(is_sorted_by_number) {
        return plan_err!("inside {written}(...), ORDER BY takes no position; name the column");
    }
    let is_star = |argument: &FunctionArg| matches!(argument, FunctionArg::Unnamed(it) if !matches!(it, FunctionArgExpr::Expr(_)));
    match (name, &list.args[..]) {
        ("count", [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]) if !is_distinct => Ok(()),
        (_, arguments) if arguments.iter().any(is_star) => plan_err!(
            "only count(*) takes a *; name the columns. To count different rows, write \
             SELECT count(*) FROM (SELECT DISTINCT * FROM ...)"
        ),
        ("first_value" | "last_value", [] | [_, _, ..]) => {
            plan_err!("{written} takes one argument; to pass over NULLs, write {written}(x IGNORE NULLS)")
        }
        ("nth_value", [] | [_]) => plan_err!("nth_value takes a value and a position"),
        ("first_value" | "last_value" | "nth_value" | "lag" | "lead", _) if is_distinct && call.over.is_some() => {
            plan_err!("{written} takes no DISTINCT")
        }
        // DataFusion would give the percentile of the sort key, and DuckDB that of the first argument.
        (_, [value, _, ..])
            if (name.contains("percentile") || name.contains("quantile"))
                && let [FunctionArgumentClause::OrderBy(keys)] = &list.clauses[..]
                && keys.iter().any(|key| key.expr.to_string() != value.to_string()) =>
        {
            plan_err!("a percentile of {value} can be ordered only by {value}")
        }
        _ => Ok(()),
    }
}

#[test]
fn datafusion_has_this_bug() {
    crate::tests::assert_fixed("SELECT count(DISTINCT *) FROM t", "1", "error: only count(*)");
    crate::tests::assert_fixed(
        "SELECT last_value(y, true) OVER (ORDER BY y) FROM u WHERE k = 2",
        "1; NULL",
        "error: IGNORE NULLS",
    );
    crate::tests::assert_fixed(
        "SELECT abs(y) FILTER (WHERE y = 3) FROM u WHERE k = 1",
        "1; 3",
        "error: not an aggregate",
    );
}
