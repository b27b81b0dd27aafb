//! A view's cast of text would fail for rows that a join above it excludes. So it is made after the joins, if none needs it.
//! So is what is computed from such a cast, or by a division, whose operands go through the joins in a struct.
//!
//! This comes once conditions have found their places, and adds no operator between two joins, so their order is as free as before.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::functions::core::expr_ext::FieldAccessor;
use datafusion::functions::core::expr_fn::named_struct;
use datafusion::logical_expr::{Expr, ExprSchemable, JoinType, LogicalPlan, Projection, lit, when};
use itertools::Itertools;
use reweave_functions::casts::prepared;

use super::failures::may_fail;
use super::filters::substituted;
use crate::dialect::error_context::CARRIED;
use crate::plans::{columns_of, divisor, is_materialized, is_wanted_once, project_as};

pub fn move_above_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let above_join = |mut rows: LogicalPlan| {
        if !matches!(rows, LogicalPlan::Join(_)) {
            return Ok(Transformed::no(rows));
        }
        let schema = rows.schema().clone();
        let mut values: Vec<_> = columns_of(&schema).collect();
        for (at, value) in values.iter_mut().enumerate() {
            if let Some(Uncast { rows: with_text, cast, spares_rows: true }) = uncast(&rows, at)? {
                (rows, *value) = (with_text, substituted(&cast, |_| Some(value.clone()))?);
            }
        }
        match values.iter().all(|it| it.try_as_col().is_some()) {
            true => Ok(Transformed::no(rows)),
            false => project_as(rows.into(), values, &schema),
        }
    };
    Ok(plan.transform_down_with_subqueries(above_join)?.data)
}

/// Rows that have the text in place of a column which was cast from it.
struct Uncast {
    rows: LogicalPlan,
    /// Its one column stands for that text.
    cast: Expr,
    /// Whether a join on the way drops rows.
    spares_rows: bool,
}

fn uncast(rows: &LogicalPlan, at: usize) -> Result<Option<Uncast>> {
    let (inputs, column) = (rows.inputs(), rows.schema().qualified_field(at).into());
    let place_of = |column| {
        inputs.iter().enumerate().find_map(|(side, it)| Some((side, it.schema().maybe_index_of_column(column)?)))
    };
    let place = match rows {
        LogicalPlan::Projection(step) => match step.expr[at].clone().unalias_nested().data {
            Expr::Column(source) => step.input.schema().maybe_index_of_column(&source).map(|at| (0, at)),
            // Copies of rows that are wanted once must stay equal.
            value
                if let Some((text, cast)) = taken_apart(&value, &step.input)?
                    && !is_wanted_once(rows)? =>
            {
                let mut values = step.expr.clone();
                let (table, field) = rows.schema().qualified_field(at);
                values[at] = text.alias_qualified(table.cloned(), field.name());
                let rows = LogicalPlan::Projection(Projection::try_new(values, Arc::clone(&step.input))?);
                return Ok(Some(Uncast { rows, cast, spares_rows: false }));
            }
            _ => None,
        },
        LogicalPlan::SubqueryAlias(_) if !is_materialized(rows) => Some((0, at)),
        LogicalPlan::Join(_) | LogicalPlan::Filter(_) => place_of(&column),
        _ => None,
    };
    let Some((side, position)) = place else { return Ok(None) };
    let Some(below) = uncast(inputs[side], position)? else { return Ok(None) };
    let source: Column = inputs[side].schema().qualified_field(position).into();
    let uses = rows.expressions().iter().filter(|it| it.column_refs().contains(&source)).count();
    let is_named = matches!(rows, LogicalPlan::SubqueryAlias(_));
    if uses > usize::from(matches!(rows, LogicalPlan::Projection(_))) || is_named && is_wanted_once(rows)? {
        return Ok(None);
    }
    let mut changed: Vec<_> = inputs.into_iter().cloned().collect();
    changed[side] = below.rows;
    let spares_rows = below.spares_rows || drops_rows_of(rows, side);
    Ok(Some(Uncast { rows: rows.with_new_exprs(rows.expressions(), changed)?, cast: below.cast, spares_rows }))
}

/// What the joins carry in place of a value that is to be computed after them, and the value in terms of one column that has that.
fn taken_apart(value: &Expr, rows: &LogicalPlan) -> Result<Option<(Expr, Expr)>> {
    if let Some(text) = text_in(value, rows) {
        return Ok(Some((text, value.clone())));
    }
    // Other text than what is cast may be long, and would be copied for each joined row.
    let (mut is_risky, mut is_small) = (false, true);
    value.apply(|part| {
        if text_in(part, rows).is_some() {
            is_risky = true;
            return Ok(TreeNodeRecursion::Jump);
        }
        is_risky |= divisor(part).is_some_and(Expr::any_column_refs) && !part.get_type(rows.schema())?.is_floating();
        is_small &= part.try_as_col().is_none() || part.get_type(rows.schema())?.is_primitive();
        Ok(TreeNodeRecursion::Continue)
    })?;
    if !is_risky
        || !is_small
        || value.is_volatile()
        || value.contains_scalar_subquery()
        || !value.nullable(rows.schema())?
    {
        return Ok(None);
    }
    let operands = value.column_refs().into_iter().sorted().collect_vec();
    let carried = Expr::Column(operands[0].clone());
    let name_of = |column: &Column| format!("{CARRIED}{}", column.name);
    if !operands.iter().map(|it| &it.name).all_unique() {
        return Ok(None);
    }
    // The struct is NULL where an outer join has padded the row.
    let later = substituted(value, |column| Some(carried.clone().field(name_of(column))))?;
    let fields = operands.into_iter().flat_map(|it| [lit(name_of(it)), Expr::Column(it.clone())]);
    Ok(Some((named_struct(fields.collect()), when(carried.is_not_null(), later).end()?)))
}

/// The column of text, if the value is no more than a cast of one that may fail. Such a cast keeps an outer join's NULLs.
fn text_in(value: &Expr, rows: &LogicalPlan) -> Option<Expr> {
    let Expr::Cast(cast) = value else { return None };
    let text = Expr::Column(value.column_refs().into_iter().next()?.clone());
    let given = text.get_type(rows.schema()).ok().filter(|it| it.is_string())?;
    let is_plain = prepared(text.clone(), &given, cast.field.data_type()).ok()? == *cast.expr;
    (is_plain && may_fail(value, rows.schema())).then_some(text)
}

fn drops_rows_of(step: &LogicalPlan, side: usize) -> bool {
    use JoinType::{Full, Left, LeftMark, Right, RightMark};
    matches!(step, LogicalPlan::Join(join) if !matches!((join.join_type, side), (Full, _) | (Left | LeftMark, 0) | (Right | RightMark, 1)))
}
