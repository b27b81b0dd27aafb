//! Brings the values of an INSERT, an UPDATE or a MERGE to where the writer can take them.
//!
//! Invariant: a value is stored exactly, or fails the job. The writer checks the casts that it makes, and each made here is
//! checked as well.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::utils::base_type;
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::functions::datetime::expr_fn::to_local_time;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Values, cast, lit};
use reweave_functions::casts::{
    HELD_BY_DOUBLE, NEAREST_FLOAT, WHOLE_MICROSECONDS, checked, has_part, items_of, prepared, scale,
};
use reweave_functions::times::TIMESTAMP;
use reweave_tables::{Clause, Destination};

use crate::dialect::typing::has_own_zone;
use crate::plans::{columns_of, project_as};
use crate::scope::Scope;
use crate::syntax::differ_only_in_case;

/// A time is commonly given as text, and a constant such as 0.1 is no more a DOUBLE than a FLOAT.
pub fn stored_as(value: Expr, rows: &LogicalPlan, to: &DataType) -> Expr {
    match (value.get_type(rows.schema()), to) {
        (Ok(from), DataType::Timestamp(..)) if from.is_string() => time_in(value, to),
        (Ok(DataType::Float64), DataType::Float32) if is_constant(&value, rows) => NEAREST_FLOAT.call([value]),
        _ => value,
    }
}

/// The value that [`stored_as`] was given.
pub fn before_storing(stored: &Expr) -> &Expr {
    let inner = if let Expr::Cast(time) = stored { &time.expr } else { stored };
    match inner {
        Expr::ScalarFunction(call) if WHOLE_MICROSECONDS.is_called_by(inner) || NEAREST_FLOAT.is_called_by(stored) => {
            &call.args[0]
        }
        _ => stored,
    }
}

/// Gives each number in this column of a VALUES the exact type that it is stored as, if one is a float. They would otherwise
/// all meet as doubles, and lose digits before the writer could check them.
pub fn cast_each_row(rows: &mut Values, at: usize, to: &DataType) -> Result<()> {
    // DataFusion has cast the values to a common type. Coercion takes one such cast off again.
    let written = |value: &Expr| if let Expr::Cast(implied) = value { (*implied.expr).clone() } else { value.clone() };
    let is_null = |value: &Expr| value.as_literal().is_some_and(ScalarValue::is_null);
    let given = rows.values.iter().map(|row| written(&row[at])).filter(|it| !is_null(it));
    let given = given.map(|it| Ok(base_type(&it.get_type(&DFSchema::empty())?))).collect::<Result<Vec<_>>>()?;
    let are_numbers = given.iter().all(|it| it.is_numeric() || it.is_string());
    let floats = given.iter().filter(|it| it.is_floating()).count();
    if scale(&base_type(to)).is_none() || !are_numbers || floats == 0 || floats == given.len() {
        return Ok(());
    }
    let common = rows.schema.field(at).data_type();
    for value in rows.values.iter_mut().map(|row| &mut row[at]).filter(|it| !is_null(&written(it))) {
        *value = cast(cast(checked(written(value), common, to)?, to.clone()), common.clone());
    }
    Ok(())
}

/// The value that a PARTITION clause spells, in quotes or not.
pub fn spelled_as(text: String, to: &DataType) -> Result<Expr> {
    Ok(match to {
        DataType::Timestamp(..) => time_in(lit(text), to),
        DataType::Date32 if text.contains(':') => time_in(lit(text), &TIMESTAMP),
        // It has no room for a time of day.
        DataType::Date32 if text.trim().len() <= "2027-01-04".len() => cast(lit(text), DataType::Date32),
        _ if to.is_floating()
            && let Ok(whole) = text.parse::<i64>() =>
        {
            lit(whole)
        }
        DataType::Float32 => NEAREST_FLOAT.call([cast(lit(text), DataType::Float64)]),
        _ => cast(checked(lit(text), &DataType::Utf8, to)?, to.clone()),
    })
}

fn time_in(text: Expr, to: &DataType) -> Expr {
    cast(WHOLE_MICROSECONDS.call([text]), to.clone())
}

/// Whether the value comes from the script alone, and from no table.
fn is_constant(value: &Expr, rows: &LogicalPlan) -> bool {
    !value.contains_scalar_subquery() && are_constants(value.column_refs(), rows)
}

/// All the columns of an input are followed at once, so that no operator is visited twice.
fn are_constants<'a>(columns: impl IntoIterator<Item = &'a Column>, rows: &LogicalPlan) -> bool {
    let positions: Vec<_> = columns.into_iter().filter_map(|it| rows.schema().maybe_index_of_column(it)).collect();
    let at_positions = |rows: &LogicalPlan| -> Vec<Column> {
        positions.iter().map(|&at| rows.schema().qualified_field(at).into()).collect()
    };
    match rows {
        _ if positions.is_empty() => true,
        LogicalPlan::Projection(step) => {
            let mut values = positions.iter().map(|&at| &step.expr[at]);
            let used: std::collections::HashSet<_> = values.clone().flat_map(Expr::column_refs).collect();
            !values.any(Expr::contains_scalar_subquery) && are_constants(used, &step.input)
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            rows.inputs().iter().all(|input| are_constants(&at_positions(input), input))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => {
            rows.inputs().iter().all(|input| are_constants(&at_positions(rows), input))
        }
        _ => rows.exists(|it| Ok(matches!(it, LogicalPlan::TableScan(_)))).is_ok_and(|scans| !scans),
    }
}

/// The position of each of the table's columns that gets a value, with that of the value in the `plan`.
fn pairs_of(plan: &LogicalPlan, to: &Destination, scope: &Scope) -> Vec<(usize, usize)> {
    let (columns, values) = (to.schema.fields(), plan.schema().fields());
    match scope.clauses.get() {
        Some(clauses) => {
            let pairs = clauses.iter().flat_map(|it| if let Clause::Assign(pairs) = it { &pairs[..] } else { &[] });
            pairs.copied().collect()
        }
        None => {
            let namesake =
                |value: usize| columns.iter().position(|it| differ_only_in_case(it.name(), values[value].name()));
            (0..values.len()).filter_map(|value| Some((namesake(value)?, value))).collect()
        }
    }
}

/// Marks the state in which a write is planned if it stores a float in an exact column.
struct NeedsAllDigits;

/// The state to plan the write again with, if `plan` gives a float to an exact column. That float may have been a long decimal
/// until it met a double, in a UNION or a CASE, and the writer could not see what it has lost.
pub fn state_for_all_digits(plan: &LogicalPlan, to: &Destination, scope: &Scope) -> Option<SessionState> {
    let takes_float = |(column, at): (usize, usize)| {
        let (given, kept) = (plan.schema().field(at).data_type(), to.schema.field(column).data_type());
        has_part(given, kept, |given, kept| given.is_floating() && scale(kept).is_some())
    };
    pairs_of(plan, to, scope).into_iter().any(takes_float).then(|| {
        let mut state = scope.state.clone();
        state.config_mut().set_extension(Arc::new(NeedsAllDigits));
        state
    })
}

pub fn needs_all_digits(state: &SessionState) -> bool {
    state.config().get_extension::<NeedsAllDigits>().is_some()
}

/// In any other statement, a decimal beside a double becomes the nearest one.
pub fn let_decimals_be_rounded(part: &mut Expr, _: &DFSchema) -> Result<()> {
    if HELD_BY_DOUBLE.is_called_by(part)
        && let Expr::ScalarFunction(call) = part
    {
        *part = call.args.swap_remove(0);
    }
    Ok(())
}

/// A time in a named zone goes by that zone's clocks where the column has no zone, as in a cast. `plan` is optimized.
pub fn convert_for(plan: LogicalPlan, to: &Destination, scope: &Scope) -> crate::Result<LogicalPlan> {
    let schema = plan.schema().clone();
    let mut values: Vec<_> = columns_of(&schema).collect();
    for (column, at) in pairs_of(&plan, to, scope) {
        let (value, given) = (Expr::Column(schema.qualified_field(at).into()), schema.field(at).data_type());
        values[at] = match to.schema.field(column).data_type() {
            DataType::Timestamp(_, None) | DataType::Date32 if has_own_zone(given) => to_local_time(vec![value]),
            to if let local = with_clocks_of(to, given)
                && local != *given =>
            {
                prepared(value, given, &local).map_err(|error| scope.diagnose(&error))?
            }
            _ => value,
        };
    }
    if values.iter().all(|it| it.try_as_col().is_some()) {
        return Ok(plan);
    }
    project_as(plan.into(), values, &schema).map(|it| it.data).map_err(|error| scope.diagnose(&error))
}

/// The `given` type, without each named zone in whose place the `column` has none.
fn with_clocks_of(column: &DataType, given: &DataType) -> DataType {
    with_parts(column, given, |column, given| match (column, given) {
        (DataType::Timestamp(_, None) | DataType::Date32, DataType::Timestamp(unit, _)) if has_own_zone(given) => {
            Some(DataType::Timestamp(*unit, None))
        }
        _ => None,
    })
}

/// The `given` type, with what `change` makes of each innermost part, beside the part of the `column` that it goes to.
fn with_parts(column: &DataType, given: &DataType, change: fn(&DataType, &DataType) -> Option<DataType>) -> DataType {
    let widen = |field: &FieldRef, to: &FieldRef| {
        Arc::new((**field).clone().with_data_type(with_parts(to.data_type(), field.data_type(), change)))
    };
    let mut result = given.clone();
    if let (DataType::Struct(wanted), DataType::Struct(fields)) = (column, given) {
        let namesake = |field: &FieldRef| wanted.iter().find(|it| differ_only_in_case(it.name(), field.name()));
        result = DataType::Struct(fields.iter().map(|it| widen(it, namesake(it).unwrap_or(it))).collect());
    } else if let Some((items, to)) = items_of(&mut result).zip(items_of(&mut column.clone())) {
        *items = widen(items, to);
    } else if let Some(changed) = change(column, given) {
        result = changed;
    }
    result
}
