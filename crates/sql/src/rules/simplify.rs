//! Folds constants, and puts conditions into the forms that scans and joins can use.
//!
//! DataFusion's simplifier has some hundred identities, and many fail for a NULL, a NaN, a decimal or a backslash. Ours
//! has no algebra. It evaluates constants with the code that evaluates columns, uses the laws of three-valued logic,
//! and moves a cast to a constant only if nothing is lost. It never trusts a column to be without NULLs.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{NullArray, RecordBatch};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue, plan_err};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::physical_planning_context::PhysicalPlanningContext;
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::utils::{conjunction, disjunction, merge_schema, split_binary, split_conjunction};
use datafusion::logical_expr::{
    Between, BinaryExpr, Case, Expr, ExprSchemable, Like, LogicalPlan, Operator, binary_expr, lit,
};
use datafusion::optimizer::OptimizerConfig;
use datafusion::physical_expr::create_physical_expr;
use itertools::Itertools;
use reweave_functions::precision::digits_and_scale;
use reweave_functions::times::UTC;
use reweave_functions::uncopied::{FIRST_KNOWN, IS_BETWEEN};

use super::failures::may_fail;
use crate::fixes::nan_comparison::make_constants_canonical;
use crate::plans::{compares, size_of};

/// These cannot be evaluated, and say for themselves what they stand for. No other function may rewrite its calls.
const SHORTHANDS: &str = "arrow_cast coalesce current_date current_time now nvl spelled_out whole";
/// Up to this many comparisons are quicker than a lookup in a list.
const SHORT_LIST: usize = 3;
/// Up to this many years in a list become ranges of times.
const MAX_YEARS: usize = 16;
/// An operand of more parts than this is never written twice, or nested expressions would double with each level.
const MAX_COPIED: usize = 64;

pub fn in_operator(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    // A scan's filters were simplified on their way to it.
    if matches!(node, LogicalPlan::TableScan(_)) {
        return Ok(Transformed::no(node));
    }
    let (simplifier, names) = (Simplifier::new(merge_schema(&node.inputs()).into(), config), NamePreserver::new(&node));
    let simplify = |expr: Expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(|part| simplifier.step(part))?.update_data(|expr| name.restore(expr)))
    };
    node.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(simplify),
        _ => simplify(expr),
    })
}

/// A constant that fails is left for a task, since no row may reach it. But a cast of a literal outside any CASE is most
/// likely a mistake, such as a date that does not exist, and is reported before the job starts.
pub fn refuse_bad_literals(node: LogicalPlan, config: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let simplifier = Simplifier::new(DFSchema::empty().into(), config);
    node.apply_expressions(|expr| {
        expr.apply(|part| match part {
            Expr::Case(_) => Ok(TreeNodeRecursion::Jump),
            Expr::Cast(cast) if cast.expr.as_literal().is_some() => {
                simplifier.evaluate(part).map(|_| TreeNodeRecursion::Jump)
            }
            _ => Ok(TreeNodeRecursion::Continue),
        })
    })?;
    Ok(Transformed::no(node))
}

pub struct Simplifier {
    context: SimplifyContext,
    properties: ExecutionProps,
}

impl Simplifier {
    pub fn new(schema: DFSchemaRef, config: &dyn OptimizerConfig) -> Self {
        let context = SimplifyContext::builder()
            .with_schema(schema)
            .with_config_options(config.options())
            .with_query_execution_start_time(config.query_execution_start_time());
        let mut properties = ExecutionProps::new();
        properties.config_options = Some(config.options());
        Self { context: context.build(), properties }
    }

    pub fn simplify(&self, expr: Expr) -> Result<Expr> {
        expr.transform_up(|part| self.step(part)).data()
    }

    /// Simplifies a part whose operands are simple already.
    fn step(&self, mut part: Expr) -> Result<Transformed<Expr>> {
        let schema = self.context.schema();
        make_constants_canonical(&mut part);
        let simpler = match &part {
            Expr::ScalarFunction(call)
                if call.name() == "coalesce"
                    && call.args.iter().rev().skip(1).any(|copied| size_of(copied) > MAX_COPIED)
                    && !part.is_volatile() =>
            {
                return Ok(Transformed::yes(FIRST_KNOWN.call(call.args.clone())));
            }
            Expr::ScalarFunction(call) if SHORTHANDS.split(' ').contains(&call.name()) => {
                // Every other call has become a column by now. This one might be copied.
                if part.is_volatile() {
                    return plan_err!(
                        "{} cannot take random() in a grouping set; select it in a subquery",
                        call.name()
                    );
                }
                match call.func.simplify(call.args.clone(), &self.context)? {
                    ExprSimplifyResult::Simplified(meaning) => Some(meaning),
                    ExprSimplifyResult::Original(_) => None,
                }
            }
            _ if has_constant_operands(&part)?
                && let Ok(value) = self.evaluate(&part) =>
            {
                return Ok(Transformed::yes(lit(value)));
            }
            _ if let Some(test) = as_like(&part, schema) => Some(test),
            Expr::BinaryExpr(BinaryExpr { left, op: op @ (Operator::And | Operator::Or), right }) => {
                let settles = lit(*op == Operator::Or);
                let is_neutral = lit(*op == Operator::And);
                if **left == settles || **right == settles {
                    Some(settles)
                } else if **left == is_neutral || **right == is_neutral {
                    Some((**if **left == is_neutral { right } else { left }).clone())
                } else {
                    as_long_list(&part).or_else(|| factored(&part, schema))
                }
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if compares(*op) => {
                match (left.as_literal(), right.as_literal(), op.swap()) {
                    (Some(_), None, Some(swapped)) => Some(binary_expr((**right).clone(), swapped, (**left).clone())),
                    (None, Some(ScalarValue::Boolean(Some(holds))), _)
                        if *op == Operator::Eq && matches!(**left, Expr::BinaryExpr(_)) =>
                    {
                        Some(if *holds { (**left).clone() } else { Expr::Not(left.clone()) })
                    }
                    _ if let Some(range) = self.as_range_of_times(left, *op, right) => Some(range),
                    _ => self.without_cast(left, [&**right]).map(|(left, mut it)| binary_expr(left, *op, it.remove(0))),
                }
            }
            Expr::Between(Between { expr, negated, low, high }) if !expr.is_volatile() => {
                let (value, low, high) = ((**expr).clone(), (**low).clone(), (**high).clone());
                let within = match size_of(&value) > MAX_COPIED && !may_fail(&low, schema) && !may_fail(&high, schema) {
                    true => IS_BETWEEN.call([value, low, high]),
                    false => value.clone().gt_eq(low).and(value.lt_eq(high)),
                };
                Some(if *negated { Expr::Not(within.into()) } else { within })
            }
            Expr::InList(InList { expr, list, negated }) => {
                let is_range = |item| self.as_range_of_times(expr, Operator::Eq, item).is_some();
                let is_short = list.len() == 1 || list.len() <= SHORT_LIST && expr.try_as_col().is_some();
                if is_short || list.len() <= MAX_YEARS && list.iter().all(is_range) {
                    let any = disjunction(list.iter().map(|item| (**expr).clone().eq(item.clone())));
                    any.map(|any| if *negated { Expr::Not(any.into()) } else { any })
                } else {
                    self.without_cast(expr, list).map(|(value, list)| value.in_list(list, *negated))
                }
            }
            Expr::Not(test) => negated(test),
            Expr::Case(case) => without_settled_branches(case, schema)?,
            Expr::Cast(cast) if cast.expr.get_type(schema)? == *cast.field.data_type() => Some((*cast.expr).clone()),
            _ => None,
        };
        match simpler {
            // The result is checked only where an operand may have another type than the whole.
            Some(simpler)
                if !matches!(part, Expr::Case(_)) || simpler.get_type(schema)? == part.get_type(schema)? =>
            {
                self.simplify(simpler).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(part)),
        }
    }

    pub fn evaluate(&self, constant: &Expr) -> Result<ScalarValue> {
        static ROW: LazyLock<RecordBatch> = LazyLock::new(|| {
            RecordBatch::try_from_iter([("none", Arc::new(NullArray::new(1)) as _)]).expect("one column is a batch")
        });
        let context = PhysicalPlanningContext::default();
        let value = create_physical_expr(constant, &DFSchema::empty(), &self.properties, &context)?.evaluate(&ROW)?;
        ScalarValue::try_from_array(&value.into_array(1)?, 0)
    }

    /// Turns a comparison of `year(time)` with a constant into one of `time`, by which a scan can skip row groups.
    fn as_range_of_times(&self, year: &Expr, op: Operator, constant: &Expr) -> Option<Expr> {
        let (Expr::ScalarFunction(call), Expr::Literal(ScalarValue::Int32(Some(wanted)), _)) = (year, constant) else {
            return None;
        };
        let ("date_part", [Expr::Literal(unit, _), time @ Expr::Column(_)]) = (call.name(), &call.args[..]) else {
            return None;
        };
        let data_type = time.get_type(self.context.schema()).ok()?;
        // All types of time hold the beginning and the end of these years.
        let fits = (1700..2200).contains(wanted) && keeps_every_value(&DataType::Date32, &data_type);
        if !fits || !unit.try_as_str()??.eq_ignore_ascii_case("year") {
            return None;
        }
        let start = |year: i32| {
            let day = ScalarValue::from(format!("{year}-01-01")).cast_to(&DataType::Date32);
            day.and_then(|day| day.cast_to(&data_type)).ok().map(lit)
        };
        let (time, start, end) = (time.clone(), start(*wanted)?, start(wanted + 1)?);
        match op {
            Operator::Eq => Some(time.clone().gt_eq(start).and(time.lt(end))),
            Operator::Lt => Some(time.lt(start)),
            Operator::LtEq => Some(time.lt(end)),
            Operator::Gt => Some(time.gt_eq(end)),
            Operator::GtEq => Some(time.gt_eq(start)),
            _ => None,
        }
    }

    /// Turns `CAST(value)`, beside constants, into `value` beside the same constants in its own type. A scan can then
    /// compare them with its statistics.
    fn without_cast<'a>(
        &self,
        value: &Expr,
        constants: impl IntoIterator<Item = &'a Expr>,
    ) -> Option<(Expr, Vec<Expr>)> {
        let Expr::Cast(cast) = value else { return None };
        let (narrow, wide) = (cast.expr.get_type(self.context.schema()).ok()?, cast.field.data_type());
        let narrowed = |constant: &Expr| {
            let constant = constant.as_literal().filter(|_| keeps_every_value(&narrow, wide))?;
            let narrowed = constant.cast_to(&narrow).ok()?;
            (narrowed.cast_to(wide).ok()? == *constant).then(|| lit(narrowed))
        };
        let constants = constants.into_iter().map(narrowed).collect::<Option<_>>()?;
        Some(((*cast.expr).clone(), constants))
    }
}

/// Whether a cast keeps different values different, and in their order.
pub fn keeps_every_value(from: &DataType, to: &DataType) -> bool {
    let is_utc = |zone: &Option<Arc<str>>| zone.as_deref().is_none_or(|zone| zone == UTC || zone == "+00:00");
    match (from, to) {
        (DataType::Timestamp(coarse, from), DataType::Timestamp(fine, to)) => {
            coarse <= fine && (from.is_some() == to.is_some() || is_utc(from) && is_utc(to))
        }
        (DataType::Date32, DataType::Date32) => true,
        (DataType::Date32, DataType::Timestamp(_, zone)) => is_utc(zone),
        _ if from.is_integer() && to.is_integer() => {
            from == to
                || from.primitive_width() < to.primitive_width()
                    && (to.is_signed_integer() || from.is_unsigned_integer())
        }
        (_, DataType::Decimal128(digits, scale)) => {
            let of_integer = from.primitive_width().filter(|_| from.is_integer()).map(|bytes| match bytes {
                8 => (19 + u8::from(from.is_unsigned_integer()), 0),
                4 => (10, 0),
                _ => (5, 0),
            });
            of_integer.or(digits_and_scale(from)).is_some_and(|(own_digits, own_scale)| {
                let whole = |digits: u8, scale: i8| i16::from(digits) - i16::from(scale);
                own_scale <= *scale && whole(own_digits, own_scale) <= whole(*digits, *scale)
            })
        }
        _ => from.is_string() && to.is_string(),
    }
}

fn has_constant_operands(part: &Expr) -> Result<bool> {
    let is_computed = match part {
        Expr::ScalarFunction(_) => !part.is_volatile_node(),
        Expr::Alias(_) | Expr::BinaryExpr(_) | Expr::Negative(_) | Expr::Case(_) => true,
        Expr::Cast(_) | Expr::TryCast(_) | Expr::Between(_) | Expr::InList(_) | Expr::Like(_) => true,
        Expr::SimilarTo(_) | Expr::Not(_) | Expr::IsNull(_) | Expr::IsTrue(_) | Expr::IsFalse(_) => true,
        Expr::IsUnknown(_) | Expr::IsNotNull(_) | Expr::IsNotTrue(_) | Expr::IsNotFalse(_) => true,
        other => matches!(other, Expr::IsNotUnknown(_)),
    };
    let go_on = |operand: &Expr| match operand {
        Expr::Literal(..) => Ok(TreeNodeRecursion::Continue),
        _ => Ok(TreeNodeRecursion::Stop),
    };
    Ok(is_computed && part.apply_children(go_on)? != TreeNodeRecursion::Stop)
}

/// `NOT test` without the NOT at its top, if there is such a form.
fn negated(test: &Expr) -> Option<Expr> {
    Some(match test.clone() {
        Expr::Not(inner) => *inner,
        Expr::IsNull(value) => Expr::IsNotNull(value),
        Expr::IsNotNull(value) => Expr::IsNull(value),
        Expr::InList(test) => Expr::InList(InList { negated: !test.negated, ..test }),
        Expr::Like(test) => Expr::Like(Like { negated: !test.negated, ..test }),
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            Operator::And => Expr::Not(left).or(Expr::Not(right)),
            Operator::Or => Expr::Not(left).and(Expr::Not(right)),
            _ => binary_expr(*left, op.negate().filter(|_| compares(op))?, *right),
        },
        _ => return None,
    })
}

/// Turns a test for a prefix of letters and digits into a LIKE, by which a scan can skip row groups.
fn as_like(test: &Expr, schema: &DFSchema) -> Option<Expr> {
    let (text, prefix, is_pattern) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::RegexMatch, right }) => (&**left, &**right, true),
        Expr::ScalarFunction(call) if let [text, prefix] = &call.args[..] => {
            (text, prefix, (call.name() == "starts_with").then_some(false)?)
        }
        _ => return None,
    };
    let Expr::Literal(typed, _) = prefix else { return None };
    let prefix = typed.try_as_str()??.strip_prefix(if is_pattern { "^" } else { "" })?;
    let is_plain = prefix.chars().all(|letter| letter.is_ascii_alphanumeric() || "-/: ".contains(letter));
    let pattern = ScalarValue::from(format!("{prefix}%"))
        .cast_to(&text.get_type(schema).ok().filter(DataType::is_string)?)
        .ok()?;
    (is_plain && text.try_as_col().is_some()).then(|| text.clone().like(lit(pattern)))
}

/// Turns `x = 1 OR x = 2 OR ...` into one IN, which SQL defines as just that.
fn as_long_list(test: &Expr) -> Option<Expr> {
    let (mut values, mut items) = (Vec::new(), Vec::new());
    for part in split_binary(test, Operator::Or) {
        let (value, own) = match part {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) => (left, std::slice::from_ref(&**right)),
            Expr::InList(InList { expr, list, negated: false }) => (expr, &list[..]),
            _ => return None,
        };
        values.push(value.try_as_col()?);
        items.extend(own);
    }
    let is_list = items.len() > SHORT_LIST && items.iter().all(|item| item.as_literal().is_some());
    let value = values.into_iter().all_equal_value().ok().filter(|_| is_list)?;
    Some(Expr::Column(value.clone()).in_list(items.into_iter().cloned().collect(), false))
}

/// Turns `(a AND b) OR (a AND c)` into `a AND (b OR c)`, so that `a` can be the key of a join.
fn factored(test: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) = test else { return None };
    let sides = [left, right].map(|side| split_binary(side, Operator::And));
    let is_common = |part: &&Expr| sides[1].contains(part) && !part.is_volatile() && !may_fail(part, schema);
    let common = conjunction(sides[0].iter().copied().filter(is_common).cloned())?;
    let rest = |side: &Vec<&Expr>| {
        let factors = split_conjunction(&common);
        conjunction(side.iter().copied().filter(|part| !factors.contains(part)).cloned())
    };
    Some(match (rest(&sides[0]), rest(&sides[1])) {
        (Some(left), Some(right)) => common.clone().and(left.or(right)),
        _ => common.clone(),
    })
}

/// Drops the branches that no row can reach, if there are any.
fn without_settled_branches(case: &Case, schema: &DFSchema) -> Result<Option<Expr>> {
    let outcome = |when: &Expr| match (&case.expr, when.as_literal()) {
        (None, Some(test)) => Some(*test == ScalarValue::Boolean(Some(true))),
        _ => None,
    };
    if case.when_then_expr.iter().all(|(when, _)| outcome(when).is_none()) {
        return Ok(None);
    }
    let (mut branches, mut otherwise) = (Vec::new(), case.else_expr.clone());
    for (when, then) in &case.when_then_expr {
        match outcome(when) {
            None => branches.push((when.clone(), then.clone())),
            Some(false) => {}
            Some(true) => {
                otherwise = Some(then.clone());
                break;
            }
        }
    }
    Ok(Some(match otherwise {
        _ if !branches.is_empty() => Expr::Case(Case::new(None, branches, otherwise)),
        Some(value) => *value,
        None => lit(ScalarValue::try_new_null(&case.when_then_expr[0].1.get_type(schema)?)?),
    }))
}
