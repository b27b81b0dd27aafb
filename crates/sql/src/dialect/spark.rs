//! Help for those who know Spark's SQL. It is not a second dialect: an error gives our spelling, and a notice says
//! where the same words mean something else. `docs/if-you-know-spark.md` lists the differences.

use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;

use crate::plans::find_node;

/// Refuses a function of Spark's that has another name here.
pub fn check_name(name: &str, arguments: usize) -> Result<()> {
    let ours = match name {
        "add_months" => "day + n * INTERVAL '1 month'",
        "approx_count_distinct" => "approx_distinct(x)",
        "collect_list" => "array_agg(x) FILTER (WHERE x IS NOT NULL)",
        "collect_set" => "array_agg(DISTINCT x) FILTER (WHERE x IS NOT NULL)",
        "date_add" | "dateadd" | "timestampadd" if arguments == 3 => {
            return plan_err!("{name} takes no unit here; write date_add(day, n), or time + n * INTERVAL '1 hour'");
        }
        "dateadd" => "date_add(day, n)",
        "element_at" => "list[position], counted from 1",
        "explode" | "posexplode" | "explode_outer" => "unnest(list)",
        "format_number" => "round(x, digits)",
        "from_json" | "json_tuple" => "json_extract_string(text, '$.key') for each field",
        "isnull" | "isnotnull" => "x IS NULL, or x IS NOT NULL",
        "locate" => "strpos(text, part)",
        "months_between" => "date_diff('month', earlier, later)",
        "percentile" => "percentile_cont(x, fraction)",
        "percentile_approx" | "approx_percentile" => "approx_percentile_cont(x, fraction)",
        "pmod" => "(x % n + n) % n",
        "sequence" => "generate_series(first, last)",
        "sha2" => "encode(sha256(x), 'hex')",
        "size" => "cardinality(list)",
        "slice" => "list[first:last]",
        "sort_array" => "array_sort(list)",
        "try_divide" => "x / nullif(y, 0)",
        "unix_timestamp" => "to_unixtime(time)",
        "weekofyear" => "week(day)",
        "from_utc_timestamp" | "to_utc_timestamp" => "time AT TIME ZONE 'zone'",
        _ => return Ok(()),
    };
    plan_err!("there is no function named {name}; for Spark's, write {ours}")
}

/// Warns of the differences that most often change an answer unnoticed.
pub fn notices(tokens: &[TokenWithSpan], plan: &LogicalPlan) -> Result<Vec<String>> {
    let tokens = tokens.iter().map(|token| &token.token).filter(|it| !matches!(it, Token::Whitespace(_))).collect_vec();
    // A column divided by a constant is usually meant as a whole number, as for a bucket. A ratio is not.
    let is_ratio = |part: &Expr| match part {
        Expr::ScalarFunction(call) if call.name() == "checked_divide" => {
            let is_total = |name: &str| name.starts_with("sum(") || name.starts_with("count(");
            Ok(call.args[1].as_literal().is_none() || call.args[0].column_refs().iter().any(|it| is_total(&it.name)))
        }
        _ => Ok(false),
    };
    let has_ratio =
        |step: &LogicalPlan| step.expressions().iter().map(|it| it.exists(is_ratio)).fold_ok(false, |a, b| a | b);
    let is_day_of_week =
        |token: &&Token| matches!(token, Token::Word(it) if it.value.eq_ignore_ascii_case("dayofweek"));
    let is_item_zero = |tokens: &[&Token]| {
        matches!(tokens, [Token::Word(_) | Token::RParen, Token::LBracket, Token::Number(n, _), Token::RBracket]
            if n == "0" && !matches!(tokens[0], Token::Word(word) if word.keyword == Keyword::SELECT))
    };
    let notices = [
        (
            tokens.contains(&&Token::Div) && find_node(plan, has_ratio)?.is_some(),
            "an integer divided by an integer is an integer here, unlike in Spark: 7 / 2 is 3. For a fraction, write \
             x * 1.0 / y; for a whole number without this note, x // y",
        ),
        (tokens.windows(4).any(is_item_zero), "lists count from 1 here, unlike in Spark, so list[0] is always NULL"),
        (tokens.iter().any(is_day_of_week), "dayofweek counts from 0 for Sunday here, where Spark's counts from 1"),
    ];
    Ok(notices.into_iter().filter(|(applies, _)| *applies).map(|(_, notice)| notice.into()).collect())
}
