//! Checks what expects a lookalike in SQL's own spelling, and would pass over any other without an error: `TRY_CAST` gives
//! NULL for `25/01/2027` and for `1,250.50`, and `LIKE '2027-01%'` misses the first.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, Operator, TryCast};
use reweave_functions::lookalikes::checks::{read_in_full, spelled_as_sql, starting_as};
use reweave_functions::lookalikes::{Kind, Origin, Reading, starts_with_year};

use super::comparisons::Checker;
use crate::plans::compared_parts;

const MATCHERS: [&str; 3] = ["starts_with", "contains", "regexp_like"];

impl Checker<'_> {
    /// Has each lenient cast fail for a value that it does not read, unless the query shows that it expects those: it
    /// asks where the cast is NULL, or falls back on something else that it makes of the same text.
    pub fn check_lenient_casts(&self, expr: Expr, expected: &[Expr]) -> Result<Expr> {
        let mut expected = expected.to_vec();
        let (tried, fallback) = match &expr {
            Expr::IsNull(value) => (vec![&**value], None),
            Expr::ScalarFunction(call) if let ("coalesce", [first @ .., _]) = (call.name(), &call.args[..]) => {
                let last = call.args.iter().rposition(Expr::any_column_refs).unwrap_or(0);
                (first[..last].iter().collect(), Some(&call.args[last]))
            }
            Expr::Case(case) if let Some(otherwise) = &case.else_expr => {
                let tested = case.when_then_expr.iter().filter_map(|(test, _)| match &**test {
                    Expr::IsNotNull(value) => Some(&**value),
                    _ => None,
                });
                (tested.collect(), Some(&**otherwise))
            }
            _ => (Vec::new(), None),
        };
        for mut value in tried {
            while let Expr::Cast(widened) = value {
                value = &widened.expr;
            }
            if fallback.is_none_or(|it| *it != *value && value.column_refs().is_subset(&it.column_refs())) {
                expected.push(value.clone());
            }
        }
        let lookalike = match &expr {
            Expr::TryCast(cast) if !expected.contains(&expr) => self.lineage.any_lookalike(&cast.expr),
            _ => None,
        };
        let expr = match expr {
            Expr::Cast(Cast { expr, field }) if field.data_type().is_numeric() => {
                Expr::Cast(Cast { expr: self.without_points(*expr).into(), field })
            }
            Expr::TryCast(TryCast { expr, field }) if field.data_type().is_numeric() => {
                Expr::TryCast(TryCast { expr: self.without_points(*expr).into(), field })
            }
            other => other,
        };
        let expr = expr.map_children(|part| self.check_lenient_casts(part, &expected).map(Transformed::yes)).data()?;
        Ok(match (&expr, lookalike) {
            (Expr::TryCast(cast), Some(lookalike)) => read_in_full(cast, &lookalike),
            _ => expr,
        })
    }

    /// Where the sample has decimal commas, any cast would take `1.250` for a fraction.
    fn without_points(&self, text: Expr) -> Expr {
        match self.lineage.lookalike(&text) {
            Some(it) if it.kind == Kind::Numbers && it.readings == [Reading::European] => spelled_as_sql(text, &it),
            _ => text,
        }
    }

    /// Checks a step that matches a lookalike, or compares its start, with the start of a date such as `2027-01`.
    pub fn check_start(&self, expr: &mut Expr) -> Result<()> {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        let is_prefix = matches!(expr, Expr::ScalarFunction(call) if call.name() == "starts_with");
        let (is_pattern, mut parts) = match expr {
            Expr::Like(test) => (true, vec![&mut *test.expr, &mut *test.pattern]),
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
                right,
            }) => (true, vec![&mut **left, &mut **right]),
            Expr::ScalarFunction(call) => match MATCHERS.contains(&call.name()) {
                true => (true, call.args.iter_mut().collect()),
                false => return Ok(()),
            },
            Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => (false, compared_parts(expr)),
            _ => return Ok(()),
        };
        let format_of = |part: &Expr| {
            let constant = self.constant(part)?.0;
            let year = constant.trim_start_matches('^').trim_end_matches('%');
            let is_year = matches!(year.parse(), Ok(1900..2100)) && (!is_pattern || year != constant || is_prefix);
            starts_with_year(constant.trim_start_matches(['^', '%'])).then_some("%Y-").or(is_year.then_some("%Y"))
        };
        for at in 0..parts.len() {
            let Some(lookalike) = self.lineage.lookalike(parts[at]) else { continue };
            let start = (is_pattern || lookalike.is_cut).then(|| parts.iter().find_map(|part| format_of(part)));
            let Some(start) = start.flatten() else { continue };
            // No sample shows the rows of unseen text, so the rows themselves are asked.
            let whole = match &mut *parts[at] {
                text if !lookalike.is_cut => Some(text),
                Expr::ScalarFunction(cut) => cut.args.first_mut(),
                _ => None,
            };
            if let Some(text) = whole
                && let Some(uncut) = self.lineage.lookalike(text).filter(|it| !it.is_cut && it.origin != Origin::Folder)
                && uncut.kind == Kind::Unseen
            {
                *text = starting_as(text.clone(), start, &uncut);
                continue;
            }
            if lookalike.has_other_dates(start) {
                let name = lookalike.name;
                return plan_err!(
                    "{name} was inferred as text, and its dates do not start like '2027-01-25'. Give the column's format, \
                    as in to_date(x, '%d/%m/%Y'), or write CAST({name} AS VARCHAR) if it is meant as text"
                );
            }
            // A sample has the names of all folders, but not all the rows of files.
            if lookalike.origin != Origin::Folder && lookalike.kind != Kind::Numbers && is_pattern && start == "%Y-" {
                *parts[at] = spelled_as_sql(parts[at].clone(), &lookalike);
            }
        }
        Ok(())
    }
}
