//! The parser takes any word that it has no use for as an alias. So the unit in `INTERVAL 30 MINS`, the suffix of `2D` and the
//! kind in `t EXCEPTION JOIN u` would be dropped, and the query would answer something else.
//!
//! Invariant: an alias without AS is refused if it could as well belong to what comes before or after it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::common::plan_err;
use datafusion::logical_expr::{Distinct, Expr as Planned, LogicalPlan};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType, Expr, Ident, Select, SelectItem, TableFactor, Value, Visit, Visitor,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use itertools::Itertools;

use crate::Result;
use crate::dialect::typing::is_date;
use crate::plans::find_node;
use crate::source::Source;

/// After a value these are operators, or parts of a type or a call, in some dialect.
const AFTER_VALUES: &str = "null not asc desc distinct array unsigned";
/// After a table these are kinds of join, or would choose among its rows or columns.
const AFTER_TABLES: &str = "all distinct exception exclude asc desc";
const UNITS: &str = "millennium century decade year quarter month week day hour minute second millisecond \
    microsecond nanosecond";
const SHORT_UNITS: &str = "yr qtr mon mo mth wk hr min sec msec usec milli micro";

/// The singular, if the word is a unit of time.
pub fn unit_named(word: &str) -> Option<&'static str> {
    let word = word.to_lowercase().replace("centuries", "century").replace("millennia", "millennium");
    UNITS.split(' ').find(|unit| *unit == word.trim_end_matches('s'))
}

/// In full or shortened, and in the singular or the plural.
fn is_unit(word: &str) -> bool {
    unit_named(word).is_some() || SHORT_UNITS.split(' ').any(|unit| unit == word.to_lowercase().trim_end_matches('s'))
}

pub struct Aliases<'a> {
    source: &'a Source,
    /// Whether an alias that may well be meant, as in `a - b months` or `x desc`, is refused. A stored view may have one.
    is_strict: bool,
    /// The token before each one of the script, by where that starts.
    before: BTreeMap<Location, &'a TokenWithSpan>,
    /// Two texts in a row, by the second. The parser gives no position to an alias in single quotes.
    continued_texts: BTreeMap<&'a str, (&'a TokenWithSpan, &'a TokenWithSpan)>,
    doubtful_units: Vec<String>,
}

impl<'a> Aliases<'a> {
    pub fn new(tokens: &'a [TokenWithSpan], source: &'a Source, is_strict: bool) -> Self {
        let pairs = tokens.iter().filter(|it| !matches!(it.token, Token::Whitespace(_))).tuple_windows::<(_, _)>();
        let before = pairs.clone().map(|(one, next)| (next.span.start, one)).collect();
        let continued_texts = pairs.filter_map(|(one, next)| match &next.token {
            Token::SingleQuotedString(text)
                if one.to_string().ends_with('\'') && (is_strict || one.span.end.line < next.span.start.line) =>
            {
                Some((text.as_str(), (one, next)))
            }
            _ => None,
        });
        Aliases { source, is_strict, before, continued_texts: continued_texts.collect(), doubtful_units: Vec::new() }
    }

    pub fn check(&mut self, tree: &impl Visit) -> Result<()> {
        tree.visit(self).break_value().map_or(Ok(()), Err)
    }

    /// The aliases that are sound in `a - b months`, but not in `day + n months`. Only [types](refuse_units_after_dates) can tell.
    pub fn doubtful_units(&mut self, view: &impl Visit) -> Result<Vec<String>> {
        self.doubtful_units.clear();
        self.check(view).map(|()| std::mem::take(&mut self.doubtful_units))
    }

    /// Whether a join or a bracket comes next, to which the word could belong.
    fn leads_on(&self, alias: &Ident) -> bool {
        let next = self.before.range(alias.span.end..).nth(1).map(|(_, it)| &it.token);
        matches!(next, Some(Token::LParen)) || matches!(next, Some(Token::Word(word)) if word.keyword == Keyword::JOIN)
    }

    /// `value` is what a column's alias names.
    fn check_one(&mut self, alias: &Ident, value: Option<&Expr>) -> ControlFlow<crate::Error> {
        if let Some((first, second)) =
            self.continued_texts.get(&*alias.value).filter(|_| alias.quote_style == Some('\''))
        {
            let message = format!("write || or a comma between {first} and {second}");
            return ControlFlow::Break(self.source.error_at(second.span.into(), message));
        }
        let Some(before) = self.before.get(&alias.span.start) else { return ControlFlow::Continue(()) };
        let reserved = if value.is_some() { AFTER_VALUES } else { AFTER_TABLES };
        let (word, is_short) = (&alias.value, alias.value.len() <= 2);
        let problem = match (&before.token, alias.quote_style) {
            (Token::Word(word), _) if word.keyword == Keyword::AS => None,
            (_, Some(_)) => None,
            (Token::Number(..), _)
                if before.span.end == alias.span.start
                    && (self.is_strict || is_short || is_unit(word) || word.starts_with('_')) =>
            {
                Some(format!("a number takes no suffix: write a cast such as {before}::DOUBLE"))
            }
            _ if reserved.split(' ').any(|it| word.eq_ignore_ascii_case(it))
                && (self.is_strict || value.is_none() && self.leads_on(alias)) =>
            {
                Some(format!("{alias} is not understood here: write it in another way"))
            }
            _ if !self.is_strict && value.is_some_and(|it| may_add_units(it, word) && !ends_with_interval(it)) => {
                // No SQL has a unit such as `wk`, so in `day - n wk` that is a name.
                let word = word.to_lowercase();
                self.doubtful_units.extend(SHORT_UNITS.split(' ').all(|it| it != word).then_some(word));
                None
            }
            _ => value
                .filter(|it| match self.is_strict {
                    true => lacks_unit(it, word) || may_add_units(it, word) || counts_units(it, word),
                    false => lacks_unit(it, word) && (is_short || is_unit(word)) || counts_units(it, word),
                })
                .map(|_| "write an interval as in INTERVAL '30 minutes' or n * INTERVAL '1 month'".into()),
        };
        let Some(problem) = problem else { return ControlFlow::Continue(()) };
        ControlFlow::Break(
            self.source.error_at(alias.span.into(), format!("{problem}, or AS {alias} if that is an alias")),
        )
    }
}

/// In `day + n months` the number would count days.
fn may_add_units(value: &Expr, word: &str) -> bool {
    matches!(value, Expr::BinaryOp { op: BinaryOperator::Plus | BinaryOperator::Minus, .. })
        && is_unit(word)
        && unit_named(word) != Some("day")
}

/// In `INTERVAL 7 * weeks DAY` the interval ends at the 7, which would count seconds.
fn counts_units(value: &Expr, word: &str) -> bool {
    match value {
        _ if word.len() > 1 && !word.split('_').all(is_unit) => false,
        Expr::BinaryOp { left, right, .. } => counts_units(left, word) || counts_units(right, word),
        Expr::UnaryOp { expr: last, .. } | Expr::Nested(last) | Expr::Between { high: last, .. } => {
            counts_units(last, word)
        }
        Expr::IsDistinctFrom(_, last) | Expr::IsNotDistinctFrom(_, last) => counts_units(last, word),
        _ => lacks_unit(value, word),
    }
}

fn ends_with_interval(value: &Expr) -> bool {
    match value {
        Expr::BinaryOp { right: last, .. } | Expr::UnaryOp { expr: last, .. } | Expr::Nested(last) => {
            ends_with_interval(last)
        }
        _ => matches!(value, Expr::Interval(_) | Expr::Cast { data_type: DataType::Interval { .. }, .. }),
    }
}

/// Refuses a view in which one of its [doubtful units](Aliases::doubtful_units) names a date to which days were added.
pub fn refuse_units_after_dates(view: &LogicalPlan, units: &[String]) -> datafusion::common::Result<()> {
    // A key of a GROUP BY has become a column that is named by its text.
    let is_sum = |value: &Planned| [" + ", " - "].iter().any(|sign| value.clone().unalias().to_string().contains(sign));
    for unit in units {
        let has_it = |step: &LogicalPlan| {
            let mut columns = step.schema().fields().iter().zip(match step {
                LogicalPlan::Projection(step) => &step.expr,
                LogicalPlan::Distinct(Distinct::On(step)) => &step.select_expr,
                _ => return Ok(false),
            });
            Ok(columns.any(|(field, value)| field.name() == unit && is_date(field.data_type()) && is_sum(value)))
        };
        if find_node(view, has_it)?.is_some() {
            return plan_err!(
                "it adds days to a date: write n * INTERVAL '1 {unit}', or AS {unit} if that is an alias"
            );
        }
    }
    Ok(())
}

/// Whether `word` could be the unit of what the value ends with.
fn lacks_unit(value: &Expr, word: &str) -> bool {
    match value {
        Expr::BinaryOp { right: last, .. } | Expr::UnaryOp { expr: last, .. } | Expr::Between { high: last, .. } => {
            lacks_unit(last, word)
        }
        Expr::Interval(interval) if interval.leading_field.is_none() => match &*interval.value {
            Expr::Value(count) if let Value::SingleQuotedString(text) = &count.value => {
                !text.contains(char::is_alphabetic)
                    && (!text.contains(':') || word.split('_').all(|it| unit_named(it).is_some()))
            }
            _ => true,
        },
        Expr::Cast { data_type: DataType::Interval { .. }, kind: CastKind::DoubleColon, expr, .. } => {
            // Text that spells its unit, as in `(n || ' days')`, lacks none.
            let has_unit = expr.to_string().split('\'').skip(1).step_by(2).any(|it| it.contains(char::is_alphabetic));
            unit_named(word).is_some() && !has_unit
        }
        _ => false,
    }
}

impl Visitor for Aliases<'_> {
    type Break = crate::Error;

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        select.projection.iter().try_for_each(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } => self.check_one(alias, Some(expr)),
            _ => ControlFlow::Continue(()),
        })
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<Self::Break> {
        use TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
        match table {
            Table { alias, .. }
            | Derived { alias, .. }
            | Function { alias, .. }
            | NestedJoin { alias, .. }
            | UNNEST { alias, .. } => alias.iter().try_for_each(|alias| self.check_one(&alias.name, None)),
            _ => ControlFlow::Continue(()),
        }
    }
}
