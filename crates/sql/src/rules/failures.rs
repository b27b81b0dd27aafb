//! Keeps a row that the query has excluded from failing the job.
//!
//! An expression *may fail* unless it is made only of parts that are known not to. Such an expression is never moved to
//! where it would see more rows. In an AND or an OR it is evaluated after the parts that cannot fail and after those
//! written before it, and only for the rows that they leave open.

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::{BinaryExpr, Case, Expr, ExprSchemable, Operator, binary_expr, lit};
use reweave_functions::{Marker, calls_error};

use super::simplify::keeps_every_value;
use crate::plans::{compares, divisor, size_of};

/// These give a result for all arguments of the types that they take.
const TOTAL_FUNCTIONS: &str = "array_has array_has_all array_has_any ascii btrim canonical_float cardinality ceil \
    character_length coalesce concat concat_ws contains decimal_as_double ends_with floor get_field greatest initcap \
    interval_length isnan iszero least left lower ltrim md5 nanvl nullable nullif nvl octet_length random replace \
    reverse right rtrim sealed signum spelled_out starts_with strpos translate upper uuid without_hidden_values \
    as_nanoseconds exact_mean plain_capital_i length_of_bytes first_known float_bits from_float_bits is_between \
    loose_key whole as_written among_integers among_numbers";
/// These can fail only for a bad pattern, path or position, so with constant ones they fail for every row or for none.
const TOTAL_WITH_CONSTANTS: &str = "array_length json_array_length json_extract json_extract_string regexp_extract \
    regexp_like regexp_match regexp_replace split split_part substr substr_from_end";

/// Whether evaluating it could fail for some row.
pub fn may_fail(expr: &Expr, schema: &DFSchema) -> bool {
    let mut found = false;
    let visited = expr.apply(|part| {
        if !is_total(part, schema) {
            if is_bound_of_subquery(part) || is_caught(part) {
                return Ok(TreeNodeRecursion::Jump);
            }
            found = true;
        }
        Ok(if found { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    visited.is_err() || found
}

/// The same for an expression whose constants are not folded yet. What fails in those is no row's fault.
pub fn may_fail_for_a_row(expr: &Expr, schema: &DFSchema) -> bool {
    let fails = |part: &Expr| match part {
        Expr::AggregateFunction(_) | Expr::WindowFunction(_) => Ok(false),
        _ => Ok(!is_total(part, schema) && (part.any_column_refs() || part.contains_outer() || calls_error(part))),
    };
    expr.exists(fails).unwrap_or(true)
}

/// A value such as `(SELECT max(day) FROM t) - 7` is the same for all rows, and must reach the scan to skip partitions.
fn is_bound_of_subquery(part: &Expr) -> bool {
    !part.any_column_refs()
        && part.contains_scalar_subquery()
        && !calls_error(part)
        && !part.exists(|inner| Ok(divisor(inner).is_some())).unwrap_or(true)
}

fn is_caught(part: &Expr) -> bool {
    matches!(part, Expr::ScalarFunction(call) if call.name() == "or_else")
}

/// A copy of the condition that may go anywhere, since it keeps the rows for which it fails. The original comes later.
pub fn lenient(condition: &Expr) -> Expr {
    Marker::OrElse.function().call(vec![condition.clone(), lit(true)])
}

/// The condition of which this is a [lenient] copy.
pub fn original_of_lenient(copy: &Expr) -> Option<&Expr> {
    match copy {
        Expr::ScalarFunction(call) if is_caught(copy) && call.args.get(1) == Some(&lit(true)) => call.args.first(),
        _ => None,
    }
}

/// Turns an equality such as `a.rank = b.rank + 1` into one that cannot fail. Its one risk is a result that does not
/// fit the type, and that is not equal to the other side.
pub fn without_overflow(condition: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else { return None };
    let (risky, safe) = if may_fail(left, schema) { (left, right) } else { (right, left) };
    let is_pair = risky.any_column_refs() && safe.any_column_refs() && !may_fail(safe, schema);
    if !is_pair || !may_only_overflow(risky, schema) {
        return None;
    }
    Some((**safe).clone().eq(or_null(risky, schema).ok()?))
}

/// Whether the value may fail, and only by a last step whose result does not fit its type.
pub fn may_only_overflow(value: &Expr, schema: &DFSchema) -> bool {
    let operands = match value {
        // Outside UTC, a time can also fall into a gap of the clock.
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Plus | Operator::Minus, right })
            if value.get_type(schema).is_ok_and(|it| keeps_every_value(&DataType::Date32, &it)) =>
        {
            vec![&**left, right]
        }
        Expr::ScalarFunction(call)
            if matches!(call.name(), "checked_add" | "checked_subtract" | "checked_multiply") =>
        {
            call.args.iter().collect()
        }
        _ => return false,
    };
    may_fail(value, schema) && !operands.into_iter().any(|part| may_fail(part, schema))
}

/// The value, or NULL where it fails.
pub fn or_null(value: &Expr, schema: &DFSchema) -> Result<Expr> {
    let null = lit(ScalarValue::try_new_null(&value.get_type(schema)?)?);
    Ok(Marker::OrElse.function().call(vec![value.clone(), null]))
}

/// Whether this one step gives a result whenever its operands do.
fn is_total(part: &Expr, schema: &DFSchema) -> bool {
    use Operator::*;
    let type_of = |value: &Expr| value.get_type(schema).unwrap_or(DataType::Null);
    match part {
        Expr::Column(_) | Expr::OuterReferenceColumn(..) | Expr::Literal(..) | Expr::ScalarSubquery(_) => true,
        Expr::Alias(_) | Expr::Case(_) | Expr::TryCast(_) | Expr::Between(_) | Expr::InList(_) | Expr::Like(_) => true,
        Expr::Not(_) | Expr::IsNull(_) | Expr::IsTrue(_) | Expr::IsFalse(_) | Expr::IsUnknown(_) => true,
        Expr::IsNotNull(_) | Expr::IsNotTrue(_) | Expr::IsNotFalse(_) | Expr::IsNotUnknown(_) => true,
        Expr::SimilarTo(test) => test.pattern.as_literal().is_some(),
        Expr::Negative(value) => type_of(value).is_floating() || type_of(value).is_decimal(),
        Expr::Cast(cast) => is_total_cast(&type_of(&cast.expr), cast.field.data_type()),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            And | Or | StringConcat | BitwiseAnd | BitwiseOr | BitwiseXor => true,
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => true,
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => right.as_literal().is_some(),
            Plus | Minus | Multiply | Divide | Modulo => type_of(right).is_floating() && type_of(left).is_floating(),
            other => compares(*other),
        },
        Expr::ScalarFunction(call) => is_total_call(call, &type_of),
        _ => false,
    }
}

fn is_total_call(call: &ScalarFunction, type_of: &dyn Fn(&Expr) -> DataType) -> bool {
    let is_among = |names: &str| names.split(' ').any(|name| name == call.name());
    match (call.name(), &call.args[..]) {
        // A result that may not fit its decimal type is inside a call that checks it.
        ("checked_add" | "checked_subtract" | "checked_multiply", [left, _]) => type_of(left).is_decimal(),
        (
            "checked_divide" | "checked_remainder" | "floor_divide" | "fraction_of_integers",
            [_, Expr::Literal(divisor, _)],
        ) => divisor.cast_to(&DataType::Int64).and_then(i64::try_from).is_ok_and(|divisor| divisor > 0),
        ("abs", [value]) => !type_of(value).is_integer(),
        ("date_part", [unit, time]) => {
            unit.as_literal().is_some() && matches!(type_of(time), DataType::Date32 | DataType::Timestamp(..))
        }
        (_, [_, rest @ ..]) if is_among(TOTAL_WITH_CONSTANTS) => rest.iter().all(|it| it.as_literal().is_some()),
        _ => is_among(TOTAL_FUNCTIONS),
    }
}

fn is_total_cast(from: &DataType, to: &DataType) -> bool {
    match (from, to) {
        _ if from == to => true,
        // Nanoseconds reach only from 1677 to 2262.
        (_, DataType::Timestamp(TimeUnit::Nanosecond, _)) => false,
        (DataType::Timestamp(..), DataType::Date32) => true,
        (DataType::Boolean, _) => to.is_integer() || to.is_string(),
        _ => keeps_every_value(from, to) || from.is_numeric() && (*to == DataType::Float64 || to.is_string()),
    }
}

/// Rewrites each AND and OR that may fail as a CASE, since Arrow evaluates both of their sides for every row. This
/// comes after all other rewrites, which could not see into the CASE. For a *condition*, NULL is as good as FALSE.
pub fn guarded(expr: Expr, is_condition: bool, schema: &DFSchema) -> Result<Expr> {
    match expr {
        Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => {
            // A failure that is caught is slow, so it is worth a guard too.
            let waits = |part: &Expr| may_fail(part, schema) || part.exists(|it| Ok(is_caught(it))).unwrap_or(true);
            if !waits(&expr) {
                return Ok(expr);
            }
            let (risky, safe): (Vec<_>, Vec<_>) = split_binary_owned(expr, op).into_iter().partition(waits);
            let combine = |left, right| binary_expr(left, op, right);
            let steps = safe.into_iter().reduce(combine).map(Ok).into_iter();
            let mut steps = steps
                .chain(risky.into_iter().map(|part| guarded(part, is_condition, schema)))
                .collect::<Result<Vec<_>>>()?;
            let settled = lit(op == Operator::Or);
            if !is_condition {
                let then = |so_far: Expr, step: Expr| {
                    // The smaller of the two is written twice, or nested conditions would double with each level.
                    if size_of(&so_far) < size_of(&step) && !so_far.is_volatile() {
                        let is_open = binary_expr(so_far.clone(), Operator::IsDistinctFrom, settled.clone());
                        return combine(so_far, Expr::Case(Case::new(None, vec![(is_open.into(), step.into())], None)));
                    }
                    // Each row takes one branch, so the step is not evaluated twice.
                    let unknown = combine(lit(ScalarValue::Boolean(None)), step.clone());
                    let branches = [(settled.clone(), settled.clone()), (lit(op == Operator::And), step)];
                    let branches = branches.map(|(when, then)| (when.into(), then.into()));
                    Expr::Case(Case::new(Some(so_far.into()), branches.into(), Some(unknown.into())))
                };
                return Ok(steps.into_iter().reduce(then).expect("some part may fail"));
            }
            let last = steps.pop().map(Box::new);
            let settles = |step: Expr| if op == Operator::Or { step } else { step.is_not_true() };
            let branches = steps.into_iter().map(|step| (settles(step).into(), settled.clone().into()));
            Ok(Expr::Case(Case::new(None, branches.collect(), last)))
        }
        Expr::IsTrue(test) => Ok(guarded(*test, true, schema)?.is_true()),
        Expr::Case(Case { expr: None, when_then_expr, else_expr }) => {
            let guard = |part: Box<Expr>, is_condition| guarded(*part, is_condition, schema).map(Box::new);
            let branch = |(when, then)| Ok((guard(when, true)?, guard(then, is_condition)?));
            let branches = when_then_expr.into_iter().map(branch).collect::<Result<_>>()?;
            Ok(Expr::Case(Case::new(None, branches, else_expr.map(|it| guard(it, is_condition)).transpose()?)))
        }
        other => other.map_children(|part| guarded(part, false, schema).map(Transformed::yes)).data(),
    }
}
