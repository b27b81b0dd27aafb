//! The casts that a script does not write. Each of them keeps its value, or fails the job.
//!
//! DataFusion's coercion reads `'0.4'` as an integer beside 0, a double as a decimal of 15 places, and a date as
//! nanoseconds, which end in 2262. So wherever values must have one type, [`common`] chooses it first, and leaves
//! DataFusion only casts that widen. A cast that could still lose something checks each value.
//!
//! Until it is coerced, a CASE or a UNION has the type of its first branch. So the two take turns, from the leaves up,
//! and each step sees the final types of what is below it.

mod common;
mod pairs;

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, DFSchemaRef, Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::functions_nested::expr_fn::array_compact;
use datafusion::logical_expr::binary::{type_union_coercion, type_union_resolution};
use datafusion::logical_expr::expr::{InSubquery, SetComparison};
use datafusion::logical_expr::type_coercion::functions::{UDFCoercionExt, fields_with_udf};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    BinaryExpr, Cast, Distinct, Expr, ExprSchemable, Join, LogicalPlan, Operator, Union, Values,
    WindowFunctionDefinition, cast, lit, when,
};
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use itertools::Itertools;
use reweave_functions::casts::{checked, held_by_double, scale};
use reweave_functions::floats::{AMONG_INTEGERS, AMONG_NUMBERS, FITS_FLOAT, in_halves};
use reweave_functions::intervals::{AS_INTERVAL, INTERVAL, SCALE_INTERVAL};
use reweave_functions::numbers::NOT_NEGATIVE;
use reweave_functions::times::{IN_CALENDAR, NANOSECONDS, TIMESTAMP, UTC};

pub use self::common::types_of_columns;
use self::common::{
    Meeting, Operand, choose_types, floats_in_pairs, in_microseconds, is_float_among_mixed, may_round_to_equal,
    narrow_constants,
};
use super::constants;
use super::division;
use super::typing::{
    DOUBLE_DIGITS, computed_as_written, digits_of, finer_time, has_own_zone, is_date, make_exact, may_have_hours,
};
use crate::dialect::valueless;
use crate::lambdas;
use crate::plans::{
    branches_of, columns_of, compared_parts, compares, is_set_operation, project_as, rewrite_expressions,
};

pub fn coerce(plan: LogicalPlan) -> Result<LogicalPlan> {
    coerce_within(plan, &[]).data()
}

/// `outer` has the rows of the queries around this one, the nearest last.
fn coerce_within(mut node: LogicalPlan, outer: &[Arc<LogicalPlan>]) -> Result<Transformed<LogicalPlan>> {
    // All branches of a UNION ALL meet at once. In pairs, a count would become a decimal on its way to text.
    if let LogicalPlan::Union(_) = node {
        let (inputs, schema) = (branches_of(&node).into_iter().cloned().map(Arc::new).collect(), node.schema().clone());
        node = LogicalPlan::Union(Union { inputs, schema });
    }
    let (is_join, mut visible) = (matches!(node, LogicalPlan::Join(_)), outer.to_vec());
    let node = node.map_children(|input| {
        let input = coerce_within(input, &visible)?;
        // A LATERAL subquery sees the left side.
        visible.extend(is_join.then(|| Arc::new(input.data.clone())));
        Ok(input)
    })?;
    let schema = merge_schema(&node.data.inputs());
    let inputs = node.data.inputs().into_iter().cloned().map(Arc::new).collect_vec();
    let visible = [outer, &inputs].concat();
    let mut node = node.data.map_subqueries(|subquery| coerce_within(subquery, &visible))?.data;
    match &mut node {
        LogicalPlan::Subquery(subquery) => subquery.outer_ref_columns.iter_mut().for_each(|it| update_type(it, outer)),
        LogicalPlan::Values(rows) => remove_implied_casts(rows),
        LogicalPlan::TableScan(_) => return Ok(Transformed::yes(node)),
        _ => {}
    }
    let mut stock = TypeCoercionRewriter::new(&schema);
    let mut step = |mut part: Expr, schema: &DFSchema| {
        update_type(&mut part, outer);
        let rule = division::take_rule(&mut part);
        division::round_down_under_floor(&mut part, schema);
        in_expression(&mut part, schema)?;
        Ok(Transformed::yes(with_usual_type(division::apply(rule, stock.f_up(part)?.data, schema)?, schema)?))
    };
    let node = rewrite_expressions(lambdas::settle_variables(node, &schema, &mut step)?, step)?;
    stock.coerce_plan(in_operator(node.data)?)?.recompute_schema().map(Transformed::yes)
}

/// A column of an outer query still has the type with which it was planned.
fn update_type(part: &mut Expr, outer: &[Arc<LogicalPlan>]) {
    if let Expr::OuterReferenceColumn(field, column) = part
        && let Some(found) = outer.iter().rev().find_map(|rows| rows.schema().qualified_field_from_column(column).ok())
    {
        Arc::make_mut(field).set_data_type(found.1.data_type().clone());
    }
}

fn in_operator(mut node: LogicalPlan) -> Result<LogicalPlan> {
    match &mut node {
        LogicalPlan::Filter(filter) => {
            filter.predicate =
                std::mem::take(&mut filter.predicate).cast_to(&DataType::Boolean, filter.input.schema())?
        }
        LogicalPlan::Join(join) => {
            if is_set_operation(join) {
                valueless::give_way(vec![&mut join.left, &mut join.right], join.on.len())?;
                unite_sides(join)?;
            }
            let schema = merge_schema(&[&join.left, &join.right]);
            join.on.iter_mut().try_for_each(|(left, right)| compare(vec![left, right], &schema))?
        }
        LogicalPlan::Union(union) => {
            valueless::give_way(union.inputs.iter_mut().collect(), union.schema.fields().len())?;
            let mut branches = vec![Vec::new(); union.inputs.len()];
            for position in 0..union.schema.fields().len() {
                let mut operands = union.inputs.iter().map(|rows| Operand::in_rows(rows, position)).collect_vec();
                choose_types(&mut operands, Meeting::United)?;
                branches.iter_mut().zip(operands).for_each(|(types, operand)| types.push(operand.data_type));
            }
            // DataFusion starts from the types that the UNION has.
            union.schema = with_types(&union.schema, &branches[0])?;
            union
                .inputs
                .iter_mut()
                .zip(&branches)
                .try_for_each(|(rows, types)| convert_rows(rows, types, Meeting::United))?
        }
        // Each round is read from a table that has the types with which the query was planned.
        LogicalPlan::RecursiveQuery(query) => {
            let types = query.schema.fields().iter().map(|field| field.data_type().clone()).collect_vec();
            convert_rows(&mut query.static_term, &types, Meeting::United)?;
            check_implied_casts(Arc::make_mut(&mut query.recursive_term))?;
            convert_rows(&mut query.recursive_term, &types, Meeting::United)?
        }
        LogicalPlan::Values(rows) => unify_columns(rows)?,
        _ => {}
    }
    Ok(node)
}

/// The sides of an EXCEPT or an INTERSECT meet as those of a UNION do, although they have been planned as a join.
fn unite_sides(join: &mut Join) -> Result<()> {
    // The left side is made distinct in its final types.
    let mut left = &mut join.left;
    if let LogicalPlan::Distinct(Distinct::All(_)) = **left {
        let LogicalPlan::Distinct(Distinct::All(rows)) = Arc::make_mut(left) else { unreachable!("it was just seen") };
        left = rows;
    }
    let mut types = [Vec::new(), Vec::new()];
    // A sorted left side may have its keys as further columns.
    for position in 0..join.on.len() {
        let mut operands = [&*left, &join.right].map(|rows| Operand::in_rows(rows, position));
        // Nanoseconds are compared exactly with coarser times, which no one type could hold.
        if beside_nanoseconds(&operands).is_none() || operands.iter().any(|it| it.data_type.is_string()) {
            narrow_constants(&mut operands);
            choose_types(&mut operands, Meeting::United)?;
            if let Some(common) = type_union_coercion(&operands[0].data_type, &operands[1].data_type) {
                operands.iter_mut().for_each(|it| it.data_type = common.clone());
            }
        }
        types.iter_mut().zip(operands).for_each(|(types, operand)| types.push(operand.data_type));
    }
    convert_rows(left, &types[0], Meeting::United)?;
    convert_rows(&mut join.right, &types[1], Meeting::Compared)
}

/// DataFusion has coerced VALUES while planning them. [`super::spellings::in_query`] has hidden the written casts.
fn remove_implied_casts(rows: &mut Values) {
    for value in rows.values.iter_mut().flatten() {
        match value {
            Expr::Cast(implied) => *value = std::mem::take(&mut *implied.expr),
            Expr::Literal(null, _) if null.is_null() => *null = ScalarValue::Null,
            _ => {}
        }
    }
}

/// DataFusion has cast the later rounds of a recursive query to the types of the first. The written casts are hidden
/// here too.
fn check_implied_casts(rounds: &mut LogicalPlan) -> Result<()> {
    let LogicalPlan::Projection(values) = rounds else { return Ok(()) };
    for mut value in &mut values.expr {
        while let Expr::Alias(named) = value {
            value = &mut named.expr;
        }
        if let Expr::Cast(Cast { expr, field }) = value {
            let from = expr.get_type(values.input.schema())?;
            let to = field.data_type();
            **expr = checked(held_by_double(std::mem::take(expr), &from, to)?, &from, to)?;
        }
    }
    Ok(())
}

fn unify_columns(rows: &mut Values) -> Result<()> {
    let (nothing, mut types) = (DFSchema::empty(), Vec::new());
    for (position, planned) in rows.schema.fields().iter().enumerate() {
        let mut column = rows.values.iter_mut().map(|row| &mut row[position]).collect_vec();
        unify(column.iter_mut().map(|value| &mut **value).collect(), Meeting::Chosen, &nothing)?;
        let mut given: Vec<_> = column.iter().map(|value| value.get_type(&nothing)).try_collect()?;
        given.retain(|given| !given.is_null());
        let common = if given.is_empty() { Some(planned.data_type().clone()) } else { type_union_resolution(&given) };
        let common = common.ok_or_else(|| plan_datafusion_err!("a column of VALUES has values of different types"))?;
        column.into_iter().try_for_each(|value| convert(value, &common, &nothing))?;
        types.push(common);
    }
    rows.schema = with_types(&rows.schema, &types)?;
    Ok(())
}

pub fn with_types(schema: &DFSchema, types: &[DataType]) -> Result<DFSchemaRef> {
    let fields = schema.iter().zip(types).map(|((table, field), data_type)| {
        (table.cloned(), Arc::new((**field).clone().with_data_type(data_type.clone())))
    });
    Ok(DFSchema::new_with_metadata(fields.collect(), schema.metadata().clone())?.into())
}

fn in_expression(part: &mut Expr, schema: &DFSchema) -> Result<()> {
    crate::parameter_types::settle(part, schema)?;
    if let Some(exact) = computed_as_written(part) {
        *part = lit(exact);
    } else if let Some(exact) = constants::folded(part) {
        *part = exact;
    }
    let coerced = |mut test| {
        in_expression(&mut test, schema)?;
        TypeCoercionRewriter::new(schema).f_up(test).data()
    };
    if pairs::write_out(part, schema, coerced)? && !matches!(part, Expr::Case(_)) {
        return Ok(());
    }
    match part {
        // `-(0.1)` is a constant as `-0.1` is.
        Expr::Negative(number) if let Some(&ScalarValue::Float64(Some(number))) = number.as_literal() => {
            *part = lit(-number);
            Ok(())
        }
        Expr::BinaryExpr(operation) if !compares(operation.op) => in_operation(operation, schema),
        Expr::BinaryExpr(_) | Expr::Between(_) | Expr::InList(_) => compare(compared_parts(part), schema),
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|(_, result)| result).chain(&mut case.else_expr);
            unify(results.map(|result| &mut **result).collect(), Meeting::Branches, schema)?;
            compare(compared_parts(part), schema)
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            constants::as_double(expr);
            let mut operands = [Operand::of(expr, schema)?, Operand::in_rows(&subquery.subquery, 0)];
            if let Some(key) = ExactKey::of(&operands) {
                let (rows, columns) = (subquery.subquery.clone(), subquery.subquery.schema().clone());
                let mut values = columns_of(&columns).collect_vec();
                key.replace(expr, schema)?;
                key.replace(&mut values[0], &columns)?;
                subquery.subquery = project_as(rows.into(), values, &columns)?.data.into();
                return Ok(());
            }
            choose_types(&mut operands, Meeting::Compared)?;
            convert(expr, &operands[0].data_type, schema)?;
            convert_rows(&mut subquery.subquery, std::slice::from_ref(&operands[1].data_type), Meeting::Compared)
        }
        // What it is only tested against must not make 7 of '007', or a timestamp of a date.
        Expr::ScalarFunction(call)
            if let ("nullif", [value, tested]) = (call.func.name(), &call.args[..])
                && value.as_literal().is_none()
                && !value.is_volatile()
                && changes_kind(&value.get_type(schema)?, &tested.get_type(schema)?) =>
        {
            let test = coerced(value.clone().eq(tested.clone()))?;
            *part = when(test.is_not_true(), value.clone()).end()?;
            Ok(())
        }
        Expr::ScalarFunction(call) => {
            in_call(call.func.name(), &mut call.args, schema)?;
            convert_arguments(&*call.func, &mut call.args, schema)
        }
        Expr::AggregateFunction(call) => convert_arguments(&*call.func, &mut call.params.args, schema),
        Expr::WindowFunction(call) => match &call.fun {
            WindowFunctionDefinition::AggregateUDF(it) => convert_arguments(&**it, &mut call.params.args, schema),
            WindowFunctionDefinition::WindowUDF(it) if matches!(it.name(), "lag" | "lead") => {
                in_lag(&mut call.params.args, schema)
            }
            WindowFunctionDefinition::WindowUDF(it) => convert_arguments(&**it, &mut call.params.args, schema),
        },
        _ => Ok(()),
    }
}

fn changes_kind(value: &DataType, beside: &DataType) -> bool {
    value.is_string() && (beside.is_numeric() || beside.is_temporal())
        || is_date(value) && matches!(beside, DataType::Timestamp(..))
}

/// `lag` and `lead` cast their default to the type of their values, whatever that loses.
fn in_lag(arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    if let Some(offset) = arguments.get(1)
        && digits_of(offset).is_some_and(|(_, places)| places > 0)
    {
        return plan_err!("the offset {} of lag or lead is not a whole number", offset.human_display());
    }
    let [values, _, default] = arguments else { return Ok(()) };
    beside_floats(&mut [&mut *values, &mut *default], schema)?;
    match values.get_type(schema)? {
        given if given.is_temporal() && default.get_type(schema)?.is_numeric() => {
            plan_err!("the default {} is a number, where a date or a time is needed", default.human_display())
        }
        _ if default.any_column_refs() => {
            unify(vec![&mut *values, &mut *default], Meeting::Chosen, schema)?;
            let Some(common) = type_union_resolution(&[values.get_type(schema)?, default.get_type(schema)?]) else {
                return plan_err!("the values of lag or lead and its default have different types");
            };
            [values, default].into_iter().try_for_each(|value| convert(value, &common, schema))
        }
        DataType::Float32 if default.get_type(schema)?.is_integer() => {
            unify(vec![values, default], Meeting::Chosen, schema)
        }
        given if is_date(&given) || given.is_decimal() || matches!(given, DataType::Timestamp(..)) => {
            // The first round makes a decimal of a constant. The second widens both, which `lag` would not ask for.
            (0..2).try_for_each(|_| unify(vec![&mut *values, &mut *default], Meeting::Chosen, schema))
        }
        // Arrow makes a duration of no text, and of no interval that has days.
        DataType::Duration(_) if default.get_type(schema)?.is_string() || has_days(default) => {
            *values = AS_INTERVAL.call([std::mem::take(values)]);
            convert(default, &INTERVAL, schema)
        }
        DataType::Float64 if default.get_type(schema)?.is_decimal() => {
            convert_in(Meeting::Chosen, default, &DataType::Float64, schema)
        }
        given if given.is_numeric() || given.is_null() => Ok(()),
        given => convert(default, &given, schema),
    }
}

fn has_days(span: &Expr) -> bool {
    matches!(span.as_literal(), Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.months != 0 || it.days != 0)
}

fn in_operation(BinaryExpr { left, op, right }: &mut BinaryExpr, schema: &DFSchema) -> Result<()> {
    use Operator::{BitwiseAnd, BitwiseOr, BitwiseShiftLeft, BitwiseShiftRight, BitwiseXor, Divide, Minus, Modulo};
    let is_bitwise = matches!(op, BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight);
    if !is_bitwise && !op.is_numerical_operators() {
        return Ok(());
    }
    let meets_as_float = [&mut **left, &mut **right].map(constants::take_mark).contains(&true);
    match op {
        Divide => [&mut **left, &mut **right].into_iter().for_each(|it| constants::in_quotient(it, schema)),
        _ => {
            let types = [left.get_type(schema)?, right.get_type(schema)?];
            constants::in_arithmetic([left, right], types.each_ref())
        }
    }
    let types = [left.get_type(schema)?, right.get_type(schema)?];
    if is_bitwise {
        return match types.iter().find(|given| given.is_floating() || given.is_decimal()) {
            Some(given) => plan_err!("{op} takes integers, not {given}"),
            None => Ok(()),
        };
    }
    let mut operands = [&mut **left, &mut **right];
    match &types {
        // A column of a UNION may have had no type yet when the sum was planned.
        [time, span] if let Some(finer) = finer_time(time, operands[1], span) => convert(operands[0], &finer, schema),
        [span, time] if let Some(finer) = finer_time(time, operands[0], span) => convert(operands[1], &finer, schema),
        [one, other] if one.is_temporal() && other.is_temporal() && *op == Minus => {
            unify(operands.into(), Meeting::Compared, schema)
        }
        // DataFusion would compute with decimals, whose quotient has a fraction.
        [DataType::UInt64, signed] | [signed, DataType::UInt64] if signed.is_signed_integer() => {
            let is_count = |value: &&mut Expr| matches!(value, Expr::Literal(ScalarValue::Int64(Some(0..)), _));
            let to = match *op != Minus && operands.iter().any(is_count) {
                true => DataType::UInt64,
                false if *op == Modulo => return Ok(()),
                false => DataType::Int64,
            };
            operands.iter_mut().try_for_each(|value| convert(value, &to, schema))
        }
        [one, other] if *op == Divide && (one.is_decimal() || other.is_decimal()) => {
            let mut decimals = operands.into_iter().zip(&types).filter(|(_, given)| given.is_decimal());
            decimals.try_for_each(|(value, _)| convert(value, &DataType::Float64, schema))
        }
        [DataType::Float32, exact] | [exact, DataType::Float32] if exact.is_decimal() && !meets_as_float => {
            operands.iter_mut().try_for_each(|value| convert(value, &DataType::Float64, schema))
        }
        // The exact number becomes a FLOAT. A constant may be rounded, as when it is compared with one.
        [DataType::Float32, exact] | [exact, DataType::Float32] if scale(exact).is_some() => {
            let number = &mut *operands[usize::from(types[0] == DataType::Float32)];
            if exact.primitive_width() > Some(2) && digits_of(number).is_none() {
                *number = FITS_FLOAT.call([std::mem::take(number)]);
            }
            Ok(())
        }
        // As a double, a long integer would have another remainder.
        [integer, DataType::Float64]
            if *op == Modulo
                && integer.is_integer()
                && let Some((whole, 0)) = digits_of(right) =>
        {
            convert(right, &DataType::Decimal128(whole as u8 + 1, 1), schema)
        }
        [left_type, right_type] if *op != Divide => {
            make_exact(left, left_type, *op == Operator::Multiply, right, right_type);
            make_exact(right, right_type, *op == Operator::Multiply, left, left_type);
            Ok(())
        }
        _ => Ok(()),
    }
}

/// How many of a function's first arguments must have one type, or be lists of it.
pub fn alike_arguments(function: &str) -> Option<(usize, Meeting)> {
    Some(match function {
        "coalesce" | "greatest" | "least" | "nullif" | "make_array" | "array_concat" | "concat_lists" => {
            (usize::MAX, Meeting::Chosen)
        }
        "array_has" | "array_has_all" | "array_has_any" | "array_position" | "array_positions" => {
            (2, Meeting::Compared)
        }
        "array_append" | "array_prepend" | "array_union" | "array_intersect" | "array_except" | "array_remove"
        | "array_remove_n" | "array_remove_all" => (2, Meeting::Chosen),
        "range" | "generate_series" => (2, Meeting::Chosen),
        "array_replace" | "array_replace_n" | "array_replace_all" => (3, Meeting::Chosen),
        _ => return None,
    })
}

const OF_DOUBLES: &str = "acos acosh asin asinh atan atan2 atanh cbrt cos cosh cot degrees exp ln log10 log2 radians sin \
    sinh sqrt tan tanh";

/// The interval of which `step` is a whole multiple.
fn unit_of<'a>(step: &'a Expr, schema: &DFSchema) -> &'a Expr {
    match step {
        Expr::Negative(length) => unit_of(length, schema),
        Expr::ScalarFunction(call)
            if SCALE_INTERVAL.is_called_by(step)
                && let [span, factor] = &call.args[..]
                && factor.get_type(schema).is_ok_and(|it| it.is_integer()) =>
        {
            unit_of(span, schema)
        }
        _ => step,
    }
}

fn in_call(function: &str, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    match (function, &mut *arguments) {
        ("nullif", values) => {
            beside_floats(&mut values.iter_mut().collect_vec(), schema)?;
            let mut operands: Vec<_> = values.iter().map(|value| Operand::of(value, schema)).try_collect()?;
            narrow_constants(&mut operands);
            values.iter_mut().zip(operands).try_for_each(|(value, it)| convert(value, &it.data_type, schema))?;
        }
        ("lpad" | "rpad", [_, length, ..]) if length.get_type(schema)?.is_integer() => {
            *length = NOT_NEGATIVE.call([std::mem::take(length)])
        }
        ("range" | "generate_series", [first, last, step]) => {
            if let DataType::Duration(_) = step.get_type(schema)? {
                *step = AS_INTERVAL.call([std::mem::take(step)])
            }
            // A series of dates would drop the hours of its step.
            let length = unit_of(step, schema);
            let has_hours = may_have_hours(length, &length.get_type(schema)?);
            let is_of_days =
                [&first, &last].iter().all(|it| !matches!(it.get_type(schema), Ok(DataType::Timestamp(..))));
            for bound in [first, last] {
                match bound.get_type(schema)? {
                    // The series would make NULL of a timestamp that nanoseconds cannot reach, where a cast fails.
                    DataType::Timestamp(_, zone) => {
                        convert(bound, &DataType::Timestamp(TimeUnit::Nanosecond, zone), schema)?
                    }
                    given if has_hours && is_of_days && !given.is_numeric() => {
                        convert(bound, &DataType::Timestamp(TimeUnit::Nanosecond, None), schema)?
                    }
                    _ => {}
                }
            }
        }
        // The key is cast to the type of the map's keys.
        ("map_extract", [map, key])
            if let DataType::Map(entries, _) = map.get_type(schema)?
                && let DataType::Struct(parts) = entries.data_type() =>
        {
            convert(key, parts[0].data_type(), schema)?
        }
        ("array_remove" | "array_remove_n" | "array_remove_all" | "array_except", [list, tested, ..])
            if changes_kind(&base_type(&list.get_type(schema)?), &base_type(&tested.get_type(schema)?)) =>
        {
            return plan_err!("{function} would change the type of the items that stay; CAST what it removes");
        }
        // A NULL is not an item that two lists share.
        ("array_has_any", [_, items]) if items.get_type(schema)?.is_list() => {
            *items = array_compact(std::mem::take(items))
        }
        // DataFusion would spell times and floats in another way than a cast does, and leave bytes out.
        ("array_to_string", [list, ..])
            if let DataType::List(items) = list.get_type(schema)?
                && [DataType::is_temporal, DataType::is_floating, DataType::is_binary]
                    .iter()
                    .any(|is| is(items.data_type())) =>
        {
            convert(list, &DataType::new_list(DataType::Utf8, true), schema)?
        }
        // 1.005 rounds as it is written, not as the double just below it.
        ("round" | "trunc", [value @ Expr::Literal(ScalarValue::Float64(_), _), _])
            if let Some((whole, scale @ 1..)) = digits_of(value)
                && whole + scale <= DOUBLE_DIGITS =>
        {
            convert(value, &DataType::Decimal128((whole + scale + 1) as u8, scale), schema)?
        }
        // DataFusion would compute only the seven digits of a FLOAT.
        (_, values) if OF_DOUBLES.split(' ').any(|name| name == function) => {
            for value in values {
                if value.get_type(schema)? == DataType::Float32 {
                    convert(value, &DataType::Float64, schema)?
                }
            }
        }
        ("date_diff", [_, times @ ..]) => {
            for time in times {
                if has_own_zone(&time.get_type(schema)?) {
                    convert(time, &TIMESTAMP, schema)?
                }
            }
        }
        // Any timestamp with a zone would be cast to nanoseconds, which end in 2262.
        ("to_char", [time, Expr::Literal(format, _)])
            if matches!(time.get_type(schema)?, DataType::Timestamp(unit, Some(zone)) if unit < TimeUnit::Nanosecond && &*zone == UTC)
                && !format.to_string().contains(['z', 'Z', '+']) =>
        {
            convert(time, &TIMESTAMP, schema)?
        }
        // Going backwards, DataFusion gives too few items if a bound lies outside the list, and too many for a bound of 0.
        ("array_slice", [_, _, _, step]) if !matches!(step, Expr::Literal(ScalarValue::Int64(Some(1..)), _)) => {
            return plan_err!("the step of a slice must be a positive constant; to go backwards, write list_reverse");
        }
        // DataFusion would sort all rows as the first one says.
        ("array_sort", [_, order @ ..])
            if order.iter().any(|it| it.any_column_refs() || it.contains_outer() || it.is_volatile()) =>
        {
            return plan_err!("the order of array_sort must be a constant; choose between two calls with a CASE");
        }
        // As a double, an integer of over 15 digits would be rounded.
        ("trunc", [value, ..]) if value.get_type(schema)?.is_integer() => {
            convert(value, &DataType::Decimal128(20, 0), schema)?
        }
        _ => {}
    }
    let Some((count, meeting)) = alike_arguments(function) else { return Ok(()) };
    unify(arguments.iter_mut().take(count).collect(), meeting, schema)
}

/// Makes the casts that a function's signature asks for, where DataFusion's could lose something.
fn convert_arguments(function: &impl UDFCoercionExt, arguments: &mut [Expr], schema: &DFSchema) -> Result<()> {
    let given: Vec<_> = arguments.iter().map(|value| value.to_field(schema).map(|(_, field)| field)).try_collect()?;
    // DataFusion reports the arguments that do not fit.
    let Ok(wanted) = fields_with_udf(&given, function) else { return Ok(()) };
    for ((value, given), wanted) in arguments.iter_mut().zip(given).zip(wanted) {
        match (given.data_type(), wanted.data_type()) {
            (given, DataType::Timestamp(TimeUnit::Nanosecond, _)) if given.is_string() || is_date(given) => {
                convert(value, &in_microseconds(wanted.data_type()), schema)?
            }
            (given, DataType::Float32) if given.is_integer() && value.as_literal().is_none() => {
                *value = cast(std::mem::take(value), DataType::Float64)
            }
            // These accept a bare NULL, but have no accumulator for it.
            (_, DataType::Null) if matches!(function.name(), "sum" | "avg" | "bit_and" | "bit_or" | "bit_xor") => {
                *value = cast(std::mem::take(value), DataType::Int64)
            }
            (given, DataType::Float64) if given.is_decimal() => constants::as_double(value),
            // A function of doubles is not exact anyway.
            (given, DataType::Float32 | DataType::Float64) if given.is_integer() => {}
            (given, wanted) if given.is_nested() && wanted.is_string() && function.name() != "string_agg" => {
                return plan_err!("{} takes text, not {given}", function.name());
            }
            (given, wanted) => *value = checked(std::mem::take(value), given, wanted)?,
        }
    }
    Ok(())
}

/// Some of DataFusion's functions give nanoseconds or unsigned integers, which mix badly with other values.
fn with_usual_type(part: Expr, schema: &DFSchema) -> Result<Expr> {
    let call = match &part {
        Expr::ScalarFunction(call) => call,
        Expr::BinaryExpr(BinaryExpr { op: Operator::Plus | Operator::Minus, .. }) => {
            return Ok(with_known_offset(part, schema));
        }
        _ => return Ok(part),
    };
    Ok(match call.name() {
        "now" => {
            let to = in_microseconds(&part.get_type(schema)?);
            cast(part, to)
        }
        "from_unixtime"
        | "epoch_ms"
        | "to_timestamp"
        | "to_timestamp_seconds"
        | "to_timestamp_millis"
        | "to_timestamp_micros"
            if call.args[0].get_type(schema)?.is_numeric() =>
        {
            IN_CALENDAR.call([part])
        }
        "array_length" | "array_ndims" | "array_position" | "cardinality" => cast(part, DataType::Int64),
        "date_bin" | "date_trunc" | "generate_series" | "range" => with_known_offset(part, schema),
        _ => part,
    })
}

/// Arrow knows of no summer time after 2099, so each step that makes a time in a named zone has its result checked.
fn with_known_offset(time: Expr, schema: &DFSchema) -> Expr {
    let is_zoned = time.get_type(schema).is_ok_and(|given| match given {
        DataType::List(items) => has_own_zone(items.data_type()),
        other => has_own_zone(&other),
    });
    if is_zoned { IN_CALENDAR.call([time]) } else { time }
}

/// Beside a float or text, a constant is a double.
fn beside_floats(values: &mut [&mut Expr], schema: &DFSchema) -> Result<()> {
    let types: Vec<_> = values.iter().map(|value| value.get_type(schema)).try_collect()?;
    if types.iter().map(base_type).any(|given| given.is_floating() || given.is_string()) {
        values.iter_mut().for_each(|value| constants::as_double(value));
    }
    Ok(())
}

fn compare(mut values: Vec<&mut Expr>, schema: &DFSchema) -> Result<()> {
    if matches!(values[..], [_, _, ..]) {
        values.iter_mut().for_each(|value| constants::as_double(value));
    }
    let operands: Vec<_> = values.iter().map(|value| Operand::of(value, schema)).try_collect()?;
    match ExactKey::of(&operands) {
        Some(key) => values.into_iter().try_for_each(|value| key.replace(value, schema)),
        None if is_float_among_mixed(&operands) => {
            // This leaves integers as they are, and makes doubles of the rest.
            unify(values.iter_mut().map(|value| &mut **value).collect(), Meeting::Compared, schema)?;
            values.into_iter().for_each(|value| *value = AMONG_NUMBERS.call([std::mem::take(value)]));
            Ok(())
        }
        None => unify(values, Meeting::Compared, schema),
    }
}

/// The type for the other times, if some are in nanoseconds and others may lie beyond what those reach.
fn beside_nanoseconds(operands: &[Operand]) -> Option<DataType> {
    let fine = operands.iter().find(|operand| operand.is_in_nanoseconds())?;
    let applies = operands.iter().all(Operand::may_be_timestamp) && operands.iter().any(Operand::may_be_far);
    applies.then(|| in_microseconds(&fine.data_type))
}

/// What stands in for values that are compared, if no type of theirs holds them all.
enum ExactKey {
    /// With the type for the times that are coarser.
    Nanoseconds(DataType),
    /// For integers and floats.
    Halves,
}

impl ExactKey {
    fn of(operands: &[Operand]) -> Option<Self> {
        beside_nanoseconds(operands)
            .map(Self::Nanoseconds)
            .or_else(|| may_round_to_equal(operands).then_some(Self::Halves))
    }

    fn replace(&self, value: &mut Expr, schema: &DFSchema) -> Result<()> {
        match self {
            Self::Nanoseconds(coarse) => {
                if !Operand::of(value, schema)?.is_in_nanoseconds() {
                    convert(value, coarse, schema)?;
                }
                *value = NANOSECONDS.call([std::mem::take(value)])
            }
            Self::Halves if base_type(&value.get_type(schema)?).is_floating() => {
                *value = AMONG_INTEGERS.call([std::mem::take(value)])
            }
            Self::Halves => convert(value, &in_halves(&value.get_type(schema)?), schema)?,
        }
        Ok(())
    }
}

/// Casts values that must have one type, so far that DataFusion can finish without a loss.
fn unify(mut values: Vec<&mut Expr>, meeting: Meeting, schema: &DFSchema) -> Result<()> {
    // The constants inside rows are seen by taking the rows apart.
    if let Some(mut rows) = values.iter_mut().map(|value| fields_of_row(value)).collect::<Option<Vec<_>>>()
        && let Ok(width) = rows.iter().map(|row| row.len()).all_equal_value()
    {
        return (0..width).try_for_each(|at| unify(rows.iter_mut().map(|row| &mut row[at]).collect(), meeting, schema));
    }
    beside_floats(&mut values, schema)?;
    let mut operands: Vec<_> = values.iter().map(|value| Operand::of(value, schema)).try_collect()?;
    if meeting == Meeting::Compared && may_round_to_equal(&operands) {
        return values.into_iter().try_for_each(|value| ExactKey::Halves.replace(value, schema));
    }
    if meeting == Meeting::Compared {
        for at in floats_in_pairs(&operands)? {
            convert(values[at], &DataType::Float32, schema)?;
            operands[at] = Operand::of(values[at], schema)?;
        }
    }
    choose_types(&mut operands, meeting)?;
    values
        .into_iter()
        .zip(operands)
        .try_for_each(|(value, operand)| convert_in(meeting, value, &operand.data_type, schema))
}

fn fields_of_row(value: &mut Expr) -> Option<&mut Vec<Expr>> {
    match value {
        Expr::ScalarFunction(call) if call.func.name() == "struct" => Some(&mut call.args),
        _ => None,
    }
}

/// As [`convert`]. A decimal that becomes a double of the result also gets a check, which [only some writes keep](crate::stored).
fn convert_in(meeting: Meeting, value: &mut Expr, to: &DataType, schema: &DFSchema) -> Result<()> {
    if meeting != Meeting::Compared && digits_of(value).is_none() {
        let from = value.get_type(schema)?;
        *value = held_by_double(std::mem::take(value), &from, to)?;
    }
    convert(value, to, schema)
}

/// Adds a cast that fails for a value that it would change.
fn convert(value: &mut Expr, to: &DataType, schema: &DFSchema) -> Result<()> {
    let from = value.get_type(schema)?;
    if from != *to {
        *value = match std::mem::take(value) {
            Expr::Literal(ScalarValue::Null, _) => lit(ScalarValue::try_from(to)?),
            // The type was chosen to hold the constant's digits.
            constant if to.is_numeric() && digits_of(&constant).is_some_and(|(_, scale)| holds(to, scale)) => {
                cast(constant, to.clone())
            }
            // A constant that is compared with a FLOAT becomes one.
            constant @ Expr::Literal(..) if *to == DataType::Float32 => cast(constant, to.clone()),
            other => with_known_offset(checked(other, &from, to)?.cast_to(to, schema)?, schema),
        };
    }
    Ok(())
}

fn holds(number: &DataType, places: i8) -> bool {
    scale(number).is_none_or(|kept| kept >= places)
}

fn convert_rows(rows: &mut Arc<LogicalPlan>, types: &[DataType], meeting: Meeting) -> Result<()> {
    let schema = rows.schema().clone();
    if schema.fields().iter().zip(types).any(|(field, to)| field.data_type() != to) {
        let mut values = columns_of(&schema).collect_vec();
        for (position, (value, to)) in values.iter_mut().zip(types).enumerate() {
            let operand = Operand::in_rows(rows, position);
            match operand.is_float_constant() && to.is_decimal() || operand.is_literal() && *to == DataType::Float32 {
                true => *value = cast(std::mem::take(value), to.clone()),
                false => convert_in(meeting, value, to, &schema)?,
            }
        }
        *rows = project_as(rows.clone().into(), values, &schema)?.data.into();
    }
    Ok(())
}
