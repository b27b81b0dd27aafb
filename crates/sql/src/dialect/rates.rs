//! A constant such as `0.15` means the same where it is used as where it is written. A column of such constants, in a view, a
//! WITH query or VALUES, is a *rate*. It is shown and stored as a double, but beside an exact number it is a decimal.
//!
//! [`super::coercion`] calls this, since only there are the types final. See `journal/exact-numbers-beside-floats.md`.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::Operator::{Minus, Modulo, Multiply, Plus};
use datafusion::logical_expr::{BinaryExpr, Distinct, Expr, ExprSchemable, LogicalPlan, cast, lit};
use itertools::Itertools;
use reweave_functions::casts::UNCHANGED_BY_CAST;
use reweave_functions::floats::AS_WRITTEN;

use super::typing::{DOUBLE_DIGITS, Digits, decimal_beside, digits_of, digits_with, widest};

/// These give one of the values of their first argument, or their third.
const PICK: &str = "min max first_value last_value nth_value any_value lag lead";

/// Finds the rates that one operator sees.
pub struct Rates<'a> {
    inputs: &'a [&'a LogicalPlan],
    /// The rows of the queries around it, the nearest last.
    outer: &'a [Arc<LogicalPlan>],
    /// By operator and position. Otherwise each view that uses a column twice would double the work.
    known: RefCell<HashMap<(*const LogicalPlan, usize), Option<Digits>>>,
}

impl<'a> Rates<'a> {
    pub fn new(inputs: &'a [&'a LogicalPlan], outer: &'a [Arc<LogicalPlan>]) -> Self {
        Rates { inputs, outer, known: RefCell::default() }
    }

    /// Makes decimals of the rates that meet exact numbers in `part`. Its operands must have been coerced, and it must not.
    pub fn make_exact(&self, part: &mut Expr, schema: &DFSchema) -> Result<()> {
        let choices = match part {
            Expr::BinaryExpr(operation @ BinaryExpr { op: Plus | Minus | Multiply | Modulo, .. }) => {
                let is_factor = operation.op == Multiply;
                self.as_operand(&mut operation.left, is_factor, &operation.right, schema)?;
                return self.as_operand(&mut operation.right, is_factor, &operation.left, schema);
            }
            Expr::Case(case) => {
                case.when_then_expr.iter_mut().map(|it| &mut *it.1).chain(case.else_expr.as_deref_mut()).collect()
            }
            Expr::ScalarFunction(call) if matches!(call.name(), "coalesce" | "nullif" | "greatest" | "least") => {
                call.args.iter_mut().collect()
            }
            _ => Vec::new(),
        };
        let types: Vec<_> = choices.iter().map(|it| it.get_type(schema)).try_collect()?;
        let Some(decimal) = types.iter().find(|it| it.is_decimal()) else { return Ok(()) };
        for value in choices {
            self.as_decimal(value, schema, |digits| decimal_beside(digits, false, decimal));
        }
        Ok(())
    }

    /// `100 * rate` is 29, as `100 * 0.29` is. `part` must have been coerced.
    pub fn without_error(&self, part: Expr, schema: &DFSchema) -> Expr {
        match &part {
            Expr::BinaryExpr(BinaryExpr { op: Plus | Minus | Multiply, .. })
                if let Some(digits) = self.of_rate(&part, schema) =>
            {
                as_written(part, digits)
            }
            _ => part,
        }
    }

    fn as_operand(&self, value: &mut Expr, is_factor: bool, other: &Expr, schema: &DFSchema) -> Result<()> {
        match other.get_type(schema)? {
            // `amount * rate * a_float` keeps the digits of a double.
            DataType::Float32 if value.get_type(schema)?.is_decimal() && has_rate(value) => {
                *value = cast(std::mem::take(value), DataType::Float64)
            }
            given if given.is_integer() && other.as_literal().is_some() => {}
            given => self.as_decimal(value, schema, |digits| decimal_beside(digits, is_factor, &given)),
        }
        Ok(())
    }

    fn as_decimal(&self, value: &mut Expr, schema: &DFSchema, choose: impl Fn(Digits) -> Option<DataType>) {
        if let Some(digits) = self.of_rate(value, schema)
            && let Some(decimal) = choose(digits)
        {
            *value = cast(as_written(std::mem::take(value), digits), decimal);
        }
    }

    /// The digits of a double that has them only by way of a column.
    fn of_rate(&self, value: &Expr, schema: &DFSchema) -> Option<Digits> {
        let is_double = matches!(value.get_type(schema), Ok(DataType::Float64));
        (is_double && digits_of(value).is_none()).then(|| self.of_value(value, self.inputs, self.outer))?
    }

    fn of_value(&self, value: &Expr, inputs: &[&LogicalPlan], outer: &[Arc<LogicalPlan>]) -> Option<Digits> {
        let of_inner = |inner: &Expr| self.of_value(inner, inputs, outer);
        let of_call = |name: &str, arguments: &[Expr]| {
            let results = arguments.iter().step_by(2).map(of_inner);
            PICK.split(' ').any(|it| it == name).then(|| widest(results))?
        };
        let in_rows =
            |rows: &LogicalPlan, column: &Column| self.of_column(rows, rows.schema().maybe_index_of_column(column)?);
        let digits = digits_with(value, &|part| match part {
            Expr::Alias(named) => of_inner(&named.expr),
            Expr::Literal(constant, _) => constant.is_null().then_some((1, 0)),
            // An integer column is exact already, and `n::DOUBLE` asks for a double.
            Expr::Column(column) => {
                let rows = inputs.iter().find(|rows| rows.schema().has_column(column))?;
                part.get_type(rows.schema()).ok().filter(DataType::is_floating).and_then(|_| in_rows(rows, column))
            }
            Expr::OuterReferenceColumn(field, column) if field.data_type().is_floating() => {
                in_rows(outer.iter().rfind(|rows| rows.schema().has_column(column))?, column)
            }
            // A UNION has made a double of one branch's 0 or NULL.
            Expr::Cast(implied) if implied.field.data_type() == &DataType::Float64 => {
                let (given, rows) = (&*implied.expr, inputs.first()?);
                match given {
                    Expr::ScalarFunction(call) if UNCHANGED_BY_CAST.is_called_by(given) => {
                        in_rows(rows, call.args[0].try_as_col()?)
                    }
                    _ => given.get_type(rows.schema()).ok()?.is_null().then_some((1, 0)),
                }
            }
            Expr::ScalarSubquery(query) => self.of_column(&query.subquery, 0),
            Expr::ScalarFunction(call) if AS_WRITTEN.is_called_by(part) => match *call.args.get(1)?.as_literal()? {
                ScalarValue::Decimal128(_, all, scale) => Some((all as i8 - scale, scale)),
                _ => None,
            },
            Expr::ScalarFunction(call) if call.name() == "spelled_out" => of_inner(&call.args[0]),
            Expr::AggregateFunction(call) => of_call(call.func.name(), &call.params.args),
            Expr::WindowFunction(call) => of_call(call.fun.name(), &call.params.args),
            _ => None,
        });
        digits.filter(|(whole, scale)| whole + scale <= DOUBLE_DIGITS)
    }

    fn of_column(&self, rows: &LogicalPlan, at: usize) -> Option<Digits> {
        let key = (std::ptr::from_ref(rows), at);
        let known = self.known.borrow().get(&key).copied();
        let digits = known.unwrap_or_else(|| self.of_origins(rows, at));
        self.known.borrow_mut().insert(key, digits);
        digits
    }

    fn of_origins(&self, rows: &LogicalPlan, at: usize) -> Option<Digits> {
        use LogicalPlan::{Aggregate, Filter, Join, Limit, Projection, Sort, SubqueryAlias, Union, Values, Window};
        let (inputs, passed_on) = (rows.inputs(), Expr::Column(rows.schema().qualified_field(at).into()));
        // The calls of an aggregate or a window are its last columns.
        let among_last = |calls: &[Expr]| (at + calls.len()).checked_sub(rows.schema().fields().len());
        let value = match rows {
            SubqueryAlias(_) | Union(_) => return widest(inputs.iter().map(|input| self.of_column(input, at))),
            // A cast that shows here is an implied one.
            Values(step) => {
                let values =
                    step.values.iter().map(|row| if let Expr::Cast(it) = &row[at] { &it.expr } else { &row[at] });
                return widest(values.map(|value| self.of_value(value, &[], &[])));
            }
            LogicalPlan::Subquery(lateral) => return self.of_column(&lateral.subquery, at),
            Projection(step) => &step.expr[at],
            LogicalPlan::Distinct(Distinct::On(step)) => &step.select_expr[at],
            Aggregate(step) if let Some(call) = among_last(&step.aggr_expr) => &step.aggr_expr[call],
            Aggregate(step) if matches!(step.group_expr[..], [Expr::GroupingSet(_)]) => &passed_on,
            Aggregate(step) => step.group_expr.get(at)?,
            Window(step) if let Some(call) = among_last(&step.window_expr) => &step.window_expr[call],
            Filter(_) | Join(_) | Limit(_) | Sort(_) | Window(_) | LogicalPlan::Distinct(_) => &passed_on,
            _ => return None,
        };
        self.of_value(value, &inputs, &[])
    }
}

/// The digits of a column of coerced rows, if it is a rate.
pub fn digits_of_rate(rows: &LogicalPlan, at: usize) -> Option<Digits> {
    (rows.schema().field(at).data_type() == &DataType::Float64).then(|| Rates::new(&[], &[]).of_column(rows, at))?
}

/// The double, in a form that shows its digits wherever it comes from.
pub fn as_written(double: Expr, (whole, scale): Digits) -> Expr {
    AS_WRITTEN.call([double, lit(ScalarValue::Decimal128(Some(0), (whole + scale) as u8, scale))])
}

fn has_rate(value: &Expr) -> bool {
    value.exists(|part| Ok(AS_WRITTEN.is_called_by(part))).unwrap_or(false)
}
