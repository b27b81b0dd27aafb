//! In an UPDATE, a DELETE, a MERGE or a `replace_where`, [checks](reweave_functions::lookalikes::declared) each order
//! between texts that are no lookalikes.
//!
//! A comparison is checked for each pair of texts. But a subquery under an inequality is planned so that it makes no pairs.
//! There each text is checked by itself.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Join, JoinType, LogicalPlan, Operator};
use reweave_functions::lookalikes::declared::{ordered_as_any_value, ordered_as_value};

use super::lineage::{Lineage, text_of, unwrapped};
use crate::asof::times_of_sides;
use crate::plans::{columns_of, compared_parts, edit_expressions, project_as};

pub fn check(node: LogicalPlan, lineage: &Lineage) -> Result<LogicalPlan> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let makes_pairs = match &node {
        LogicalPlan::Join(it) => {
            matches!(it.join_type, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full)
        }
        _ => true,
    };
    let rows = if let LogicalPlan::Window(it) = &node { Some(it.input.clone()) } else { None };
    let check_part = |part: &mut Expr, schema: &DFSchema| {
        let check = Check { schema, lineage, makes_pairs };
        match part {
            Expr::Between(Between { .. }) | Expr::BinaryExpr(BinaryExpr { op: Lt | LtEq | Gt | GtEq, .. }) => {
                check.comparison(compared_parts(part))
            }
            Expr::WindowFunction(call) => {
                let (Some(rows), [key, ..]) = (&rows, &mut call.params.order_by[..]) else { return Ok(()) };
                let times = times_of_sides(&key.expr, rows);
                if !times.is_empty()
                    && check.is_declared(&key.expr)
                    && times.iter().all(|it| before_written_cast(it).is_none())
                {
                    check_alone(&mut key.expr)
                }
            }
            _ => {}
        }
        Ok(())
    };
    match edit_expressions(node, check_part)?.data {
        LogicalPlan::Join(join) if !makes_pairs => check_before_join(join).map(LogicalPlan::Join),
        node => Ok(node),
    }
}

/// Moves the checks of the right side's columns below the join, which keeps only each key's extreme if it compares a bare column.
fn check_before_join(mut join: Join) -> Result<Join> {
    let schema = join.right.schema().clone();
    let mut values: Vec<Expr> = columns_of(&schema).collect();
    let take_off = |part: Expr| {
        let Expr::ScalarFunction(call) = &part else { return Ok(Transformed::no(part)) };
        let at = call.args.first().and_then(Expr::try_as_col).and_then(|it| schema.maybe_index_of_column(it));
        Ok(match at.filter(|_| part == ordered_as_any_value(call.args[0].clone())) {
            Some(at) => {
                let column = call.args[0].clone();
                values[at] = part;
                Transformed::yes(column)
            }
            None => Transformed::no(part),
        })
    };
    let Some(filter) = join.filter.take() else { return Ok(join) };
    let filter = filter.transform_up(take_off)?;
    if filter.transformed {
        join.right = project_as(join.right.clone().into(), values, &schema)?.data.into();
    }
    join.filter = Some(filter.data);
    Ok(join)
}

struct Check<'a> {
    schema: &'a DFSchema,
    lineage: &'a Lineage,
    makes_pairs: bool,
}

impl Check<'_> {
    fn comparison(&self, mut parts: Vec<&mut Expr>) {
        if let Some(mut rows) = parts.iter_mut().map(|it| fields_of_row(it)).collect::<Option<Vec<_>>>() {
            let width = rows.iter().map(|it| it.len()).min().unwrap_or(0);
            return (0..width).for_each(|at| self.comparison(rows.iter_mut().map(|row| &mut row[at]).collect()));
        }
        if !parts.iter().all(|it| self.is_declared(it)) || self.asks_for_alphabet(&parts) {
            return;
        }
        let written: Vec<Expr> = parts.iter().map(|it| (**it).clone()).collect();
        for (at, text) in parts.into_iter().enumerate().filter(|(_, it)| it.any_column_refs()) {
            // The ends of a BETWEEN meet only its value. And `> ''` asks whether there is any text.
            let bounds = if at == 0 { &written[1..] } else { &written[..1] };
            let mut bounds: Vec<Expr> = bounds.iter().filter(|it| text_of(it) != Some("")).cloned().collect();
            if !self.makes_pairs && bounds.extract_if(.., |it| it.any_column_refs()).count() > 0 {
                check_alone(text);
            }
            if !bounds.is_empty() {
                let name = name_of(&written[at]);
                *text = ordered_as_value(std::mem::take(text), &bounds, &name);
            }
        }
    }

    fn is_declared(&self, text: &Expr) -> bool {
        text.get_type(self.schema).is_ok_and(|it| it.is_string())
            && self.lineage.marks(text).iter().all(|it| !it.is_readable())
    }

    /// A script asks for it by casting a text, or all the columns that it compares.
    fn asks_for_alphabet(&self, parts: &[&mut Expr]) -> bool {
        let is_text = |it: &Expr| it.get_type(self.schema).is_ok_and(|it| it.is_string());
        let casts: Vec<_> = parts.iter().filter(|it| it.any_column_refs()).map(|it| before_written_cast(it)).collect();
        casts.iter().all(Option::is_some) || casts.into_iter().flatten().any(is_text)
    }
}

/// What is cast to text, unless only macros have done that. They [cast twice](crate::macros).
fn before_written_cast(text: &Expr) -> Option<&Expr> {
    let (mut value, mut is_written) = (text, false);
    while let Expr::Cast(cast) = unwrapped(value)
        && cast.field.data_type().is_string()
    {
        (value, is_written) = (&*cast.expr, !is_written);
    }
    is_written.then_some(value)
}

fn fields_of_row(value: &mut Expr) -> Option<&mut Vec<Expr>> {
    if let Expr::ScalarFunction(call) = value { (call.name() == "struct").then_some(&mut call.args) } else { None }
}

fn check_alone(text: &mut Expr) {
    *text = ordered_as_any_value(std::mem::take(text));
}

fn name_of(text: &Expr) -> String {
    text.try_as_col().map_or_else(|| text.human_display().to_string(), |it| it.name.clone())
}
