//! The union of two sides, in an order that puts before each left row just the right rows that it matches.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::functions::core::expr_fn::{get_field, named_struct};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::functions_window::nth_value::last_value_udwf;
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    AggregateUDF, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Operator, SortExpr, Union, Window, WindowFrame,
    WindowFrameBound, WindowFrameUnits, WindowFunctionDefinition, lit, when,
};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::nested::SORT_KEY;

use super::matching::{Comparison, Matching};
use crate::own_names::MARK;
use crate::plans::{columns_of, filtered, fresh_column, named_as};
use crate::rules::failures::{lenient, may_fail, may_fail_for_a_row, or_null};

const IS_LEFT: &str = "is_left";
const TIME: &str = "time";

/// If this `key` of a window is the time of a timeline, what the sides of its `rows` give as that.
pub fn times_of_sides<'a>(key: &Expr, rows: &'a LogicalPlan) -> Vec<&'a Expr> {
    let is_time = |column: &&Column| column.name.starts_with(&format!("{MARK}{TIME}_"));
    let at = key.try_as_col().filter(is_time).and_then(|it| rows.schema().maybe_index_of_column(it));
    let (LogicalPlan::Union(sides), Some(at)) = (rows, at) else { return Vec::new() };
    let time_of = |side: &'a Arc<LogicalPlan>| {
        let LogicalPlan::Projection(values) = &**side else { return None };
        let mut time = &values.expr[at];
        loop {
            time = match time {
                Expr::Alias(named) => &named.expr,
                Expr::Case(guarded) if guarded.else_expr.is_none() && guarded.when_then_expr.len() == 1 => {
                    &guarded.when_then_expr[0].1
                }
                _ => return Some(time),
            }
        }
    };
    sides.inputs.iter().filter_map(time_of).collect()
}

pub struct Timeline<'a> {
    sides: [LogicalPlan; 2],
    /// Each column of the union, with its value on either side.
    columns: Vec<(Expr, [Expr; 2])>,
    keys: Vec<Expr>,
    /// By the time, and then by the side.
    order: [SortExpr; 2],
    /// What a left row needs in order to match anything.
    needs: Vec<Expr>,
    /// The left side's time, if the union has NULL where that fails.
    risky_time: Option<Expr>,
    config: &'a dyn OptimizerConfig,
}

impl<'a> Timeline<'a> {
    pub fn new([left, right]: [&LogicalPlan; 2], matching: Matching, config: &'a dyn OptimizerConfig) -> Result<Self> {
        let looks_back = matching.looks_back();
        let Matching { keys, mut time, own: [own_left, own_right] } = matching;
        let not_null = |side: usize| {
            let strict = keys.iter().chain([&time]).filter(|it| it.op != Operator::IsNotDistinctFrom);
            strict.map(|it| it.values[side].clone().is_not_null()).collect_vec()
        };
        let right = filtered(filtered(right.clone(), own_right)?, not_null(1))?;
        let needs = [own_left.clone(), not_null(0)].concat();
        if time.values[0].get_type(left.schema())?.is_nested() {
            time.values = time.values.map(|it| SORT_KEY.call([it]));
        }

        // A left row that its own conditions exclude has no time, and so comes before all right rows.
        let (guard, mut columns) = (conjunction(own_left), Vec::new());
        let mut add = |Comparison { values: [mut value, other], .. }, is_time: bool| -> Result<Expr> {
            if let Some(guard) = guard.clone().filter(|_| is_time || may_fail_for_a_row(&value, left.schema())) {
                value = when(guard, value).end()?;
            }
            let column = Expr::Column(fresh_column(if is_time { TIME } else { "key" }, config));
            columns.push((column.clone(), [value, other]));
            Ok(column)
        };
        let is_strict = matches!(time.op, Operator::Lt | Operator::Gt);
        let keys = keys.into_iter().map(|key| add(key, false)).try_collect()?;
        let (time, is_left) = (add(time, true)?, Expr::Column(fresh_column(IS_LEFT, config)));
        columns.push((is_left.clone(), [lit(true), lit(false)]));
        let order = [time.sort(looks_back, true), is_left.sort(!is_strict, true)];
        Ok(Self { sides: [left.clone(), right], columns, keys, order, needs, risky_time: None, config })
    }

    /// Has a left row's time fail the job only if the row has a partner by its keys. Left rows without a match may be dropped.
    ///
    /// A row whose time fails gets none, and comes after all its partners. If it has any, its time is computed again.
    pub fn sparing_lone_rows(mut self) -> Result<Self> {
        let (schema, (_, [time, _])) = (self.sides[0].schema(), &mut self.columns[self.keys.len()]);
        if may_fail_for_a_row(time, schema) {
            self.risky_time = Some(std::mem::replace(time, or_null(time, schema)?));
            self.order[0].nulls_first = false;
            self.needs.retain(|it| !may_fail_for_a_row(it, schema));
        }
        Ok(self)
    }

    /// Each left row with the columns of its nearest match. Of several that are as near, that is the first by `ties`.
    pub fn nearest(mut self, keeps_unmatched: bool, ties: &[SortExpr]) -> Result<LogicalPlan> {
        let schema = self.sides[1].schema().clone();
        let mut order = self.order.to_vec();
        for key in ties {
            order.push(key.reverse().with_expr(self.carry(1, key.expr.clone())?));
        }
        // In a struct, a value that is NULL is told from no value. So all columns come from one row.
        let mut calls = Vec::new();
        for value in columns_of(&schema).map(|it| named_struct(vec![lit("value"), it])).chain([lit(1_i8)]) {
            let mut call = WindowFunction::new(last_value_udwf(), vec![self.carry(1, value)?]);
            call.params.null_treatment = Some(NullTreatment::IgnoreNulls);
            calls.push(call);
        }
        if !keeps_unmatched {
            self.sides[0] = filtered(std::mem::take(&mut self.sides[0]), std::mem::take(&mut self.needs))?;
        }
        let (mut rows, own, mut results) = self.left_rows_with(calls, order, WindowFrame::new(Some(true)))?;
        let has_match = results.pop().expect("it was the last call").is_not_null();
        if !keeps_unmatched {
            rows = rows.filter(has_match)?;
        }
        let matched = named_as(results.into_iter().map(|it| get_field(it, "value")).collect(), &schema);
        rows.project([own, matched].concat())?.build()
    }

    /// Each left row with aggregates of all its matches, under these names. Each aggregate must ignore NULLs.
    pub fn totals(mut self, totals: Vec<(Arc<AggregateUDF>, Expr, String)>) -> Result<LogicalPlan> {
        let (mut calls, mut names) = (Vec::new(), Vec::new());
        for (function, value, name) in totals {
            calls.push(WindowFunction::new(
                WindowFunctionDefinition::AggregateUDF(function),
                vec![self.carry(1, value)?],
            ));
            names.push(name);
        }
        let order = self.order.to_vec();
        // RANGE takes only some types of time, and with ROWS the result would seem to depend on the order of ties.
        let start = WindowFrameBound::Preceding(ScalarValue::UInt64(None));
        let frame = WindowFrame::new_bounds(WindowFrameUnits::Groups, start, WindowFrameBound::CurrentRow);
        let (rows, own, results) = self.left_rows_with(calls, order, frame)?;
        rows.project(own.into_iter().chain(results.into_iter().zip(names).map(|(it, name)| it.alias(name))))?.build()
    }

    /// A column of the union that has this value in the rows of one side, and NULL in the others.
    fn carry(&mut self, side: usize, value: Expr) -> Result<Expr> {
        let null = lit(ScalarValue::try_new_null(&value.get_type(self.sides[side].schema())?)?);
        let column = Expr::Column(fresh_column("carried", self.config));
        self.columns.push((column.clone(), if side == 0 { [value, null] } else { [null, value] }));
        Ok(column)
    }

    /// The left rows, their own columns under their own names, and the results of the calls.
    fn left_rows_with(
        mut self,
        mut calls: Vec<WindowFunction>,
        order: Vec<SortExpr>,
        frame: WindowFrame,
    ) -> Result<(LogicalPlanBuilder, Vec<Expr>, Vec<Expr>)> {
        let (schema, mut own) = (self.sides[0].schema().clone(), Vec::new());
        for value in columns_of(&schema) {
            own.push(match self.columns[..=self.keys.len()].iter().find(|(_, values)| values[0] == value) {
                Some((column, _)) => column.clone(),
                None => self.carry(0, value)?,
            });
        }
        if self.risky_time.is_some() {
            calls.push(WindowFunction::new(count_udaf(), vec![self.carry(1, lit(1_i8))?]));
        }
        let branch = |(side, rows): (usize, LogicalPlan)| {
            let values =
                self.columns.iter().map(|(column, values)| values[side].clone().alias(column.qualified_name().1));
            LogicalPlanBuilder::new(rows).project(values)?.build().map(Arc::new)
        };
        let union = Union::try_new_with_loose_types(self.sides.into_iter().enumerate().map(branch).try_collect()?)?;

        let mut results = calls.iter().map(|_| fresh_column("result", self.config)).collect_vec();
        let calls = calls.into_iter().zip(&results).map(|(mut call, result)| {
            let params = &mut call.params;
            (params.partition_by, params.order_by, params.window_frame) =
                (self.keys.clone(), order.clone(), frame.clone());
            Expr::from(call).alias(&result.name)
        });
        let rows = LogicalPlanBuilder::new(LogicalPlan::Union(union)).window(calls)?;
        let mut rows = rows.filter(self.order[1].expr.clone())?;
        if let Some(time) = self.risky_time {
            let matches = Expr::Column(results.pop().expect("it was the last call"));
            let carried = |part| match part {
                Expr::Column(column) => Ok(Transformed::yes(own[schema.index_of_column(&column)?].clone())),
                other => Ok(Transformed::no(other)),
            };
            let has_time = time.transform_up(carried)?.data.eq(self.order[0].expr.clone());
            rows = rows.filter(when(matches.gt(lit(0_i64)), has_time).end()?)?;
        }
        Ok((rows, named_as(own, &schema), results.into_iter().map_into().collect()))
    }
}

/// If the window is a timeline's, has its input drop the left rows that the `conditions` above it would. Those that are then
/// needless are taken away.
pub fn filter_left_rows(mut window: Window, conditions: &mut Vec<Expr>) -> Result<Window> {
    let Some(Expr::WindowFunction(call)) = window.window_expr.first().map(|it| it.clone().unalias()) else {
        return Ok(window);
    };
    let prefix = format!("{}{IS_LEFT}", crate::own_names::MARK);
    let is_side = |key: &Expr| key.try_as_col().is_some_and(|it| it.name.starts_with(&prefix));
    let Some(is_left) =
        call.params.order_by.iter().map(|it| &it.expr).find(|it| is_side(it) && conditions.contains(it))
    else {
        return Ok(window);
    };
    let (schema, mut below) = (window.input.schema(), Vec::new());
    conditions.retain(|part| {
        if part == is_left || !part.column_refs().iter().all(|it| schema.has_column(it)) {
            return true;
        }
        let is_risky = may_fail(part, schema);
        below.push((!is_left.clone()).or(if is_risky { lenient(part) } else { part.clone() }));
        // A condition on the keys goes on to thin the right side too.
        is_risky || part.column_refs().into_iter().all(|it| call.params.partition_by.contains(&it.clone().into()))
    });
    window.input = filtered(Arc::unwrap_or_clone(window.input), below)?.into();
    Ok(window)
}
