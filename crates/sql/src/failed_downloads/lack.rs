//! How a plan's result may differ from the right one if some scans wrongly give no rows.
//!
//! Invariant: an operator or an expression that is not listed here may change in any way once one of its inputs does.

use std::ops::BitOr;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchemaRef, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::JoinType::*;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Aggregate, Case, Expr, ExprSchemable, Join, LogicalPlan, Operator, TableScan, WindowFunctionDefinition, lit,
};
use itertools::Itertools;

use crate::rules::simplify::Simplifier;
use crate::scan::for_each_scan;

/// Whether rows may be missing, and whether there may be wrong ones. For a condition, those are the rows that pass it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Change {
    fewer: bool,
    more: bool,
}

const NONE: Change = Change { fewer: false, more: false };
const FEWER: Change = Change { fewer: true, more: false };
const MORE: Change = Change { fewer: false, more: true };
const ANY: Change = Change { fewer: true, more: true };

impl Change {
    fn negated(self) -> Change {
        Change { fewer: self.more, more: self.fewer }
    }

    fn only_if(self, holds: bool) -> Change {
        if holds { self } else { NONE }
    }
}

impl BitOr for Change {
    type Output = Change;

    fn bitor(self, other: Change) -> Change {
        Change { fewer: self.fewer || other.fewer, more: self.more || other.more }
    }
}

#[derive(Clone, PartialEq)]
enum Value {
    /// It has become this in every row, as a count has become 0.
    Stuck(ScalarValue),
    /// It lacks a correction, as `coalesce(fixes.kg, scans.kg)` does. It may be stored, but must choose no rows.
    Uncorrected,
    Varying(Change),
}

const SAME: Value = Value::Varying(NONE);

impl Value {
    fn as_condition(&self) -> Change {
        match self {
            Value::Stuck(ScalarValue::Boolean(Some(true))) => MORE,
            Value::Stuck(_) => FEWER,
            Value::Uncorrected => ANY,
            Value::Varying(change) => *change,
        }
    }

    /// That of whatever is computed from these.
    fn of_all(parts: impl IntoIterator<Item = Value>) -> Value {
        match parts.into_iter().filter(|it| *it != SAME).all_equal_value() {
            Ok(Value::Uncorrected) => Value::Uncorrected,
            Err(None) => SAME,
            _ => Value::Varying(ANY),
        }
    }
}

#[derive(Clone, Default)]
pub struct Rows {
    change: Change,
    is_empty: bool,
    /// Whether some stem from a total over no rows.
    pub has_empty_total: bool,
    /// Whether they were sorted by values that have changed, so that an `OFFSET` skips others.
    is_reordered: bool,
    /// The columns that are not the [`SAME`].
    columns: Vec<(Column, Value)>,
}

impl Rows {
    fn empty() -> Rows {
        Rows { change: FEWER, is_empty: true, ..Rows::default() }
    }

    pub fn may_be_fewer(&self) -> bool {
        self.change.fewer
    }

    /// Whether there may be one that the right result lacks.
    pub fn may_be_new(&self) -> bool {
        self.change.more || self.columns.iter().any(|(_, value)| *value != Value::Uncorrected)
    }

    fn is_changed(&self) -> bool {
        self.change != NONE || !self.columns.is_empty()
    }

    fn value(&self, column: &Column) -> Value {
        self.columns.iter().find(|(it, _)| is_same_column(it, column)).map_or(SAME, |(_, value)| value.clone())
    }

    fn together(inputs: &[Rows]) -> Rows {
        Rows {
            change: inputs.iter().fold(NONE, |change, it| change | it.change),
            is_empty: false,
            has_empty_total: inputs.iter().any(|it| it.has_empty_total),
            is_reordered: inputs.iter().any(|it| it.is_reordered),
            columns: inputs.iter().flat_map(|it| it.columns.clone()).collect(),
        }
    }

    fn with(self, change: Change) -> Rows {
        Rows { change: self.change | change, ..self }
    }

    /// Gives the last columns of the `step` these values.
    fn ending_in(mut self, step: &LogicalPlan, values: Vec<Value>) -> Rows {
        for (column, value) in step.schema().columns().into_iter().rev().zip(values.into_iter().rev()) {
            self.columns.retain(|(other, _)| *other != column);
            self.columns.extend((value != SAME).then_some((column, value)));
        }
        self
    }

    fn with_only(self, step: &LogicalPlan, values: Vec<Value>) -> Rows {
        Rows { columns: Vec::new(), ..self }.ending_in(step, values)
    }
}

fn is_same_column(one: &Column, other: &Column) -> bool {
    one.name == other.name && one.relation.iter().zip(&other.relation).all(|(one, other)| one.resolved_eq(other))
}

fn any_values(step: &LogicalPlan) -> Vec<Value> {
    vec![Value::Varying(ANY); step.schema().fields().len()]
}

pub fn has_edited_table(plan: &LogicalPlan) -> bool {
    let mut is_found = false;
    for_each_scan(plan, |table, _| is_found |= table.layout.place_column().is_some());
    is_found
}

pub struct Lack<'a> {
    pub is_empty: &'a dyn Fn(&TableScan) -> bool,
    pub overwrites: bool,
    /// Whether an edit may insert rows.
    pub inserts: bool,
    /// Whether the statement may delete rows.
    pub deletes: bool,
    /// Whether it reads none of the rows that it replaces, so that another run mends what a missing correction did.
    pub can_be_redone: bool,
    pub state: &'a SessionState,
}

impl Lack<'_> {
    pub fn rows(&self, step: &LogicalPlan) -> Rows {
        use LogicalPlan as Step;
        let inputs = step.inputs().into_iter().map(|it| self.rows(it)).collect_vec();
        let (seen, schema) = (Rows::together(&inputs), merge_schema(&step.inputs()).into());
        let value = |it: &Expr| self.value(it, &seen, &schema);
        let column_of =
            |input: usize, at| inputs[input].value(&step.inputs()[input].schema().qualified_field(at).into());
        let is_used = || step.expressions().iter().any(|it| value(it) != SAME);
        let rows = seen.clone();
        match step {
            Step::TableScan(scan) if (self.is_empty)(scan) => Rows::empty(),
            Step::Aggregate(groups) if looks_for_nulls(groups) => Rows::default(),
            Step::Aggregate(groups) => {
                // `DISTINCT ON` has become `first_value` by now. It keeps one row of each group, as a rank would.
                let picks_another = |it: &Expr| match it.clone().unalias() {
                    Expr::AggregateFunction(call) if call.func.name() == "first_value" => {
                        seen.change.more || call.params.order_by.iter().any(|key| value(&key.expr) != SAME)
                    }
                    _ => false,
                };
                let are_displaced =
                    self.overwrites && !self.can_be_redone && groups.aggr_expr.iter().any(picks_another);
                aggregated(step, groups, &inputs[0], self.total_of(&seen), value).with(FEWER.only_if(are_displaced))
            }
            _ if !inputs.is_empty() && inputs.iter().all(|it| it.is_empty) => Rows::empty(),
            Step::Join(join) => {
                let keys = ANY.only_if(join.on.iter().any(|(left, right)| value(left) != SAME || value(right) != SAME));
                self.joined(step, join, inputs, keys | join.filter.as_ref().map_or(SAME, value).as_condition())
            }
            Step::Filter(filter) => match value(&filter.predicate) {
                Value::Stuck(verdict) if verdict != true.into() => Rows::empty(),
                other => rows.with(other.as_condition()),
            },
            Step::Projection(list) => {
                let values = list.expr.iter().map(value).collect_vec();
                // As a rate that all amounts are multiplied by.
                let is_lost = |(it, value): (&Expr, &Value)| {
                    it.contains_scalar_subquery() && ![SAME, Value::Uncorrected].contains(value)
                };
                rows.with(FEWER.only_if(list.expr.iter().zip(&values).any(is_lost))).with_only(step, values)
            }
            Step::SubqueryAlias(_) => {
                rows.with_only(step, (0..step.schema().fields().len()).map(|at| column_of(0, at)).collect())
            }
            Step::Union(_) => {
                let united = |at| Value::of_all((0..inputs.len()).map(|input| column_of(input, at)));
                rows.with_only(step, (0..step.schema().fields().len()).map(united).collect())
            }
            Step::Window(window) => {
                // The newest row of several feeds is a sound one to load, even if one feed is missing.
                let loads = if self.overwrites { self.can_be_redone } else { self.inserts };
                let of_call = |it: &Expr| match it.clone().unalias() {
                    _ if !loads && seen.change.fewer => Value::Varying(ANY),
                    _ if !loads && seen.change.more => Value::of_all([value(it), Value::Uncorrected]),
                    Expr::WindowFunction(call) if let WindowFunctionDefinition::WindowUDF(_) = call.fun => {
                        let order = call.params.order_by.iter().map(|it| &it.expr).filter(|_| !self.can_be_redone);
                        Value::of_all(call.params.args.iter().chain(&call.params.partition_by).chain(order).map(value))
                    }
                    _ => Value::of_all([value(it), self.total_of(&seen)]),
                };
                rows.ending_in(step, window.window_expr.iter().map(of_call).collect())
            }
            Step::Sort(sort) if sort.fetch.is_none() => Rows { is_reordered: is_used(), ..rows },
            Step::Sort(_) | Step::Limit(_) => {
                let is_reordered = seen.is_reordered || is_used();
                let are_displaced = !self.can_be_redone && (seen.change.more || is_reordered);
                rows.with(MORE.only_if(seen.change.fewer || is_reordered) | FEWER.only_if(are_displaced))
            }
            Step::Unnest(_) if !is_used() => rows,
            _ if rows.is_changed() || is_used() => rows.with(ANY).with_only(step, any_values(step)),
            _ => rows,
        }
    }

    fn uncorrected(&self) -> Value {
        if self.can_be_redone { SAME } else { Value::Uncorrected }
    }

    /// How a count of these rows differs. A blocklist that has kept none out is a missing correction too.
    fn total_of(&self, rows: &Rows) -> Value {
        if rows.change == MORE { self.uncorrected() } else { Value::Varying(ANY.only_if(rows.change.fewer)) }
    }

    fn joined(&self, step: &LogicalPlan, join: &Join, mut inputs: Vec<Rows>, condition: Change) -> Rows {
        let mut sides = [&*join.left, &*join.right];
        if matches!(join.join_type, Right | RightSemi | RightAnti | RightMark) {
            sides.reverse();
            inputs.reverse();
        }
        // A MERGE that inserts the rows which it does not find, and deletes none, only passes on what its source says.
        let is_source = !matches!(join.join_type, Inner | Full | LeftSemi | RightSemi) && has_edited_table(sides[1]);
        if is_source && !self.deletes {
            inputs[0] = Rows::default();
        }
        let padded = |rows: Rows, side: usize| {
            let nulls = sides[side].schema().fields().iter().map(|it| ScalarValue::try_new_null(it.data_type()));
            match nulls.map_ok(Value::Stuck).collect() {
                Ok(nulls) if inputs[side].is_empty && !has_edited_table(step) => rows.ending_in(sides[side], nulls),
                _ if inputs[side].change | condition == NONE => rows,
                _ => rows.ending_in(sides[side], any_values(sides[side])),
            }
        };
        let (kept, both, matches) = (inputs[0].clone(), Rows::together(&inputs), inputs[1].change | condition);
        match join.join_type {
            Full => padded(padded(both.with(condition), 0), 1),
            _ if kept.is_empty => kept,
            Inner | LeftSemi | RightSemi if inputs[1].is_empty => Rows::empty(),
            Inner => both.with(condition),
            LeftSemi | RightSemi => kept.with(matches),
            LeftAnti | RightAnti => kept.with(matches.negated()),
            LeftMark | RightMark if inputs[1].is_empty => kept.ending_in(step, vec![Value::Stuck(false.into())]),
            LeftMark | RightMark => kept.ending_in(step, vec![Value::Varying(matches)]),
            Left | Right => padded(Rows { change: kept.change, ..both }, 1),
        }
    }

    fn value(&self, expression: &Expr, rows: &Rows, schema: &DFSchemaRef) -> Value {
        let mut parts = Vec::new();
        let visited = expression.apply_children(|part| {
            parts.push(self.value(part, rows, schema));
            Ok(TreeNodeRecursion::Continue)
        });
        visited.expect("no visit fails");
        let has_null = parts.iter().any(|it| matches!(it, Value::Stuck(value) if value.is_null()));
        match expression {
            Expr::Column(column) => rows.value(column),
            Expr::ScalarSubquery(query) => match (self.rows(&query.subquery), null_for(expression, schema)) {
                (rows, Some(null)) if rows.is_empty => null,
                (ref rows, _) if let [(_, total @ Value::Stuck(_))] = &rows.columns[..] => total.clone(),
                (ref rows, _) if let (NONE, [(_, Value::Uncorrected)]) = (rows.change, &rows.columns[..]) => {
                    Value::Uncorrected
                }
                (rows, _) => Value::Varying(ANY.only_if(rows.is_changed())),
            },
            _ if parts.iter().all(|it| *it == SAME) => SAME,
            Expr::Alias(_) => parts.remove(0),
            _ if let Some(constant) = self.folded(expression, &parts, schema) => Value::Stuck(constant),
            _ if Value::of_all(parts.clone()) == Value::Uncorrected => Value::Uncorrected,
            Expr::BinaryExpr(it) if matches!(it.op, Operator::And | Operator::Or) => {
                Value::Varying(parts[0].as_condition() | parts[1].as_condition())
            }
            Expr::BinaryExpr(it) if has_null && it.op.returns_null_on_null() => {
                null_for(expression, schema).unwrap_or(Value::Varying(ANY))
            }
            // A correction may be missing, as in `kg - coalesce(returns.kg, 0)`.
            _ if adds_zero(expression, &parts) => self.uncorrected(),
            Expr::Not(mark) if mark.try_as_col().is_some() => Value::Varying(parts[0].as_condition().negated()),
            Expr::Case(case) if let Some(value) = chosen(case, &parts, self.uncorrected()) => value,
            _ => Value::Varying(ANY),
        }
    }

    /// The constant that an expression is, if any, when its operands have these values.
    fn folded(&self, expression: &Expr, parts: &[Value], schema: &DFSchemaRef) -> Option<ScalarValue> {
        let mut parts = parts.iter();
        let filled = expression.clone().map_children(|part| match parts.next() {
            Some(Value::Stuck(value)) => Ok(Transformed::yes(lit(value.clone()))),
            _ => Ok(Transformed::no(part)),
        });
        Simplifier::new(schema.clone(), self.state).simplify(filled.ok()?.data).ok()?.as_literal().cloned()
    }
}

fn null_for(expression: &Expr, schema: &DFSchemaRef) -> Option<Value> {
    ScalarValue::try_new_null(&expression.get_type(schema).ok()?).ok().map(Value::Stuck)
}

fn adds_zero(expression: &Expr, parts: &[Value]) -> bool {
    let is_sum = match expression {
        Expr::BinaryExpr(it) => matches!(it.op, Operator::Plus | Operator::Minus),
        Expr::ScalarFunction(call) => matches!(call.name(), "checked_add" | "checked_subtract"),
        _ => false,
    };
    let [SAME | Value::Uncorrected, Value::Stuck(term)] = parts else { return false };
    is_sum && ScalarValue::new_zero(&term.data_type()).is_ok_and(|zero| zero == *term)
}

/// The value of a CASE that takes one branch in every row. A correction, as in `coalesce(fixes.kg, scans.kg)`, may be missing.
fn chosen(case: &Case, parts: &[Value], uncorrected: Value) -> Option<Value> {
    let results = case.when_then_expr.iter().map(|(_, result)| result).chain([case.else_expr.as_ref()?]);
    let mut branches = parts.chunks(2).zip(results).filter(|_| case.expr.is_none());
    let is_passed_over = |branch: &[Value]| matches!(branch, [Value::Stuck(test), _] if *test != true.into());
    let (branch, result) = branches.find(|(branch, _)| !is_passed_over(branch))?;
    let ([Value::Stuck(_), value] | [value]) = branch else { return None };
    let is_sound = |value: &Value| [SAME, Value::Uncorrected].contains(value);
    let is_correction = parts.chunks(2).filter(|branch| branch.last().is_some_and(is_sound)).count() == 1;
    match (result.as_literal(), value) {
        (Some(constant), _) | (_, Value::Stuck(constant)) => Some(Value::Stuck(constant.clone())),
        _ => (is_sound(value) && is_correction).then_some(uncorrected),
    }
}

/// Whether it is the second look that `NOT IN` takes at its list. The first one, a join, speaks for both.
fn looks_for_nulls(total: &Aggregate) -> bool {
    let ([], [call]) = (&total.group_expr[..], &total.aggr_expr[..]) else { return false };
    let Expr::AggregateFunction(call) = call.clone().unalias() else { return false };
    call.func.name() == "bool_or" && matches!(call.params.args[..], [Expr::IsNull(_)])
}

fn aggregated(
    step: &LogicalPlan,
    groups: &Aggregate,
    input: &Rows,
    total: Value,
    value: impl Fn(&Expr) -> Value,
) -> Rows {
    let (keys, calls) = (groups.group_expr.iter().unique().map(&value).collect_vec(), groups.aggr_expr.iter());
    let is_grouping_set = matches!(groups.group_expr[..], [Expr::GroupingSet(_)]);
    let rows = Rows { is_empty: false, has_empty_total: input.has_empty_total || input.is_empty, ..input.clone() };
    let regrouped = keys.contains(&Value::Uncorrected).then_some(Value::Uncorrected);
    let of_call = |call: &Expr| match call.clone().unalias() {
        Expr::AggregateFunction(own)
            if input.is_empty
                && let Ok(value) = call.get_type(groups.input.schema()).and_then(|it| own.func.default_value(&it)) =>
        {
            Value::Stuck(value)
        }
        _ => Value::of_all([total.clone(), value(call)].into_iter().chain(regrouped.clone())),
    };
    if input.is_empty && !keys.is_empty() && !is_grouping_set {
        Rows::empty()
    } else if is_grouping_set && keys != [SAME] {
        rows.with(ANY).with_only(step, any_values(step))
    } else {
        let are_merged = !keys.is_empty() && keys.iter().all(|it| matches!(it, Value::Stuck(_)));
        rows.with(FEWER.only_if(are_merged)).with_only(step, keys.into_iter().chain(calls.map(of_call)).collect())
    }
}
