//! A column without any value has only a guessed type: text in a CSV or JSON file, and its library's choice in a data frame.
//! Where it meets another type, in a set operation or in a table's column, it has the type NULL, and so takes that one.
//! The same holds for the items of a list that is always empty, and for a field that is always NULL.
//!
//! Invariant: only a sample has shown that there is no value, so one that turns up fails the job.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use itertools::Itertools;
use reweave_functions::casts::without_values;
use reweave_functions::lookalikes::Origin;
use reweave_tables::Table;

use crate::plans::{columns_of, project_as};
use crate::scan::scanned_table;
use crate::syntax::differ_only_in_case;

/// Keeps the guessed types in the first `width` columns of these branches from deciding the types of a set operation.
pub fn give_way(mut branches: Vec<&mut Arc<LogicalPlan>>, width: usize) -> Result<()> {
    let own_type = |rows: &LogicalPlan, at| rows.schema().field(at).data_type().clone();
    let mut changes = Vec::new();
    for at in (0..width).filter(|&at| !branches.iter().map(|rows| own_type(rows, at)).all_equal()) {
        let known = branches.iter().map(|rows| known_type(rows, at, false)).collect_vec();
        let distinct = known.iter().unique().collect_vec();
        for (branch, (rows, known)) in branches.iter().zip(&known).enumerate() {
            let own = own_type(rows, at);
            changes.extend(Some(among(&own, known, &distinct)).filter(|it| *it != own).map(|to| (branch, (at, to))));
        }
    }
    for (branch, changes) in changes.into_iter().into_group_map() {
        let (rows, schema) = (branches[branch].clone(), branches[branch].schema().clone());
        let mut values = columns_of(&schema).collect_vec();
        for (at, to) in changes {
            values[at] = without_values(std::mem::take(&mut values[at]), &to, schema.field(at).name())?;
        }
        *branches[branch] = project_as(rows.into(), values, &schema)?.data.into();
    }
    Ok(())
}

/// The `offered` columns of the plan, as they are offered to a table that has the `stored` ones. The writer refuses a value of another kind.
pub async fn offer(offered: Schema, plan: &LogicalPlan, stored: impl Future<Output = Schema>) -> Schema {
    let is_known = |(at, it): (usize, &FieldRef)| {
        [it.data_type(), plan.schema().field(at).data_type()].contains(&&known_type(plan, at, true))
    };
    if offered.fields().iter().enumerate().all(is_known) {
        return offered;
    }
    let stored = stored.await;
    let columns = offered.fields().iter().enumerate().map(|(at, field)| {
        match stored.fields().iter().find(|it| differ_only_in_case(it.name(), field.name())) {
            Some(column) => (**field).clone().with_data_type(offered_to(column.data_type(), field, plan, at)),
            None => (**field).clone(),
        }
    });
    Schema::new(columns.collect_vec())
}

/// The same for one column, which is the plan's at this position.
pub fn offered_to(stored: &DataType, offered: &FieldRef, plan: &LogicalPlan, at: usize) -> DataType {
    among(offered.data_type(), &known_type(plan, at, true), &[stored])
}

/// The `own` type, with NULL for each part that has no `known` type, if the `others` have a type there and none has this one.
fn among(own: &DataType, known: &DataType, others: &[&DataType]) -> DataType {
    match (own, known) {
        (_, DataType::Null) if others.contains(&own) || others.iter().all(|it| it.is_null()) => own.clone(),
        (_, DataType::Null) => DataType::Null,
        _ => with_parts(own, |name, part| match part_of(known, name) {
            Some(known) => among(part, known, &others.iter().filter_map(|it| part_of(it, name)).collect_vec()),
            None => part.clone(),
        }),
    }
}

/// The type of the column, with NULL for each part that has no value. Of a large frame, a sample counts only if it `may_guess`.
fn known_type(rows: &LogicalPlan, at: usize, may_guess: bool) -> DataType {
    let (own, column) = (rows.schema().field(at), Expr::Column(rows.schema().qualified_field(at).into()));
    let of = |value: &Expr| known_type_of(value, &rows.inputs(), may_guess);
    let known = match rows {
        LogicalPlan::TableScan(scan) => scanned_table(scan).and_then(|table| in_table(table, own, may_guess)),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            rows.inputs().iter().map(|input| known_type(input, at, may_guess)).all_equal_value().ok()
        }
        LogicalPlan::Projection(step) => of(&step.expr[at]),
        LogicalPlan::Distinct(Distinct::On(step)) => of(&step.select_expr[at]),
        LogicalPlan::Aggregate(step) => match (at + step.aggr_expr.len()).checked_sub(step.schema.fields().len()) {
            Some(call) => of(&step.aggr_expr[call]),
            None => grouping_set_to_exprlist(&step.group_expr).ok().and_then(|keys| of(keys.get(at)?)),
        },
        LogicalPlan::RecursiveQuery(_) | LogicalPlan::Unnest(_) => None,
        _ => of(&column),
    };
    known.unwrap_or_else(|| own.data_type().clone())
}

/// `None` unless it only hands on values of the inputs.
fn known_type_of(value: &Expr, inputs: &[&LogicalPlan], may_guess: bool) -> Option<DataType> {
    let of = |value| known_type_of(value, inputs, may_guess);
    match value {
        Expr::Column(it) => {
            inputs.iter().find_map(|rows| Some(known_type(rows, rows.schema().maybe_index_of_column(it)?, may_guess)))
        }
        Expr::Alias(named) => of(&named.expr),
        Expr::AggregateFunction(call)
            if matches!(call.func.name(), "min" | "max" | "any_value" | "first_value" | "last_value") =>
        {
            of(call.params.args.first()?)
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("array_element", [list, _]) => part_of(&of(list)?, None).cloned(),
            ("get_field", [row, names @ ..]) => names
                .iter()
                .try_fold(of(row)?, |row, name| part_of(&row, Some(name.as_literal()?.try_as_str()??)).cloned()),
            _ => None,
        },
        _ => None,
    }
}

fn in_table(table: &Table, column: &FieldRef, may_guess: bool) -> Option<DataType> {
    fn without(own: &DataType, paths: &[&[String]]) -> DataType {
        match own {
            DataType::Utf8 if paths.contains(&&[][..]) => DataType::Null,
            _ => with_parts(own, |name, part| match name {
                Some(name) => without(part, &inside(paths, name)),
                None => without(part, paths),
            }),
        }
    }
    fn inside<'a>(paths: &[&'a [String]], name: &str) -> Vec<&'a [String]> {
        paths.iter().filter_map(|path| path.split_first().filter(|it| it.0 == name)).map(|it| it.1).collect()
    }
    if let Some(sampled) = reweave_tables::frames::sampled_type(table, column.name()) {
        return (may_guess || table.files.len() == 1).then(|| sampled.clone());
    }
    let empty = table.lookalikes.iter().filter(|it| it.is_empty && it.origin != Origin::Table);
    Some(without(column.data_type(), &inside(&empty.map(|it| &it.path[..]).collect_vec(), column.name())))
}

/// The type of a struct's field, or without a name that of a list's items.
fn part_of<'a>(whole: &'a DataType, name: Option<&str>) -> Option<&'a DataType> {
    let part = match (whole, name) {
        (DataType::List(items), None) => items,
        (DataType::Struct(fields), Some(name)) => {
            let in_other_case = || fields.iter().find(|it| differ_only_in_case(it.name(), name));
            fields.find(name).map(|(_, field)| field).or_else(in_other_case)?
        }
        _ => return None,
    };
    Some(part.data_type())
}

/// The `whole`, with what `change` makes of each [part](part_of).
fn with_parts(whole: &DataType, change: impl Fn(Option<&str>, &DataType) -> DataType) -> DataType {
    let changed = |name, part: &FieldRef| Arc::new((**part).clone().with_data_type(change(name, part.data_type())));
    match whole {
        DataType::List(items) => DataType::List(changed(None, items)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(|it| changed(Some(it.name()), it)).collect()),
        other => other.clone(),
    }
}
