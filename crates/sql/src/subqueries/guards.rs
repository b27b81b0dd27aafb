//! A subquery is joined to all outer rows, also to those for which a CASE, an AND or an OR would never evaluate it.
//!
//! So one that may fail is given NULL in place of the columns of such rows. What it then computes for them is not used.

use datafusion::arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_binary_owned, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, JoinType, LogicalPlan, Operator, binary_expr, when};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;

use super::alike_rows::{replace_parts, with_columns};
use super::decorrelate::{OuterQuery, can_copy, has_domain};
use super::{Joins, Test, is_correlated, lateral, needs_join, substitute};
use crate::plans::{columns_of, filtered, find_node, fresh_column};
use crate::rules::failures::{lenient, may_fail_for_a_row};

impl Joins<'_> {
    /// Joins each subquery in `expr`, and returns an expression over the joined columns. For a *condition*, NULL is as
    /// good as FALSE.
    pub(super) fn replace_all(&mut self, mut expr: Expr, is_condition: bool) -> Result<Expr> {
        if !needs_join(&expr) {
            return Ok(expr);
        }
        let outer_guards = self.guards.len();
        match &mut expr {
            &mut Expr::BinaryExpr(BinaryExpr { op: op @ (Operator::And | Operator::Or), .. }) => {
                let leaves_open = |part: &Expr| match op {
                    Operator::Or => part.clone().is_not_true(),
                    _ if is_condition => part.clone(),
                    _ => part.clone().is_not_false(),
                };
                let mut parts = split_binary_owned(expr, op);
                let schema = self.rows.schema().clone();
                let comes_first = |part: &Expr| !needs_join(part) && !may_fail_for_a_row(part, &schema);
                self.guards.extend(parts.iter().filter(|part| comes_first(part)).map(leaves_open));
                for part in parts.iter_mut().filter(|part| !comes_first(part)) {
                    *part = self.replace_all(std::mem::take(part), is_condition)?;
                    self.guards.push(leaves_open(part));
                }
                expr = parts.into_iter().reduce(|left, right| binary_expr(left, op, right)).expect("there are two");
            }
            Expr::Case(case) => {
                case.expr.iter_mut().try_for_each(|value| self.replace_in_place(value))?;
                for (test, result) in &mut case.when_then_expr {
                    self.replace_in_place(test)?;
                    let holds = case.expr.iter().fold((**test).clone(), |test, value| (**value).clone().eq(test));
                    self.guards.push(holds.clone());
                    self.replace_in_place(result)?;
                    *self.guards.last_mut().expect("it was just added") = holds.is_not_true();
                }
                case.else_expr.iter_mut().try_for_each(|result| self.replace_in_place(result))?
            }
            Expr::ScalarFunction(call) if call.name() == "coalesce" => {
                for argument in &mut call.args {
                    self.replace_in_place(argument)?;
                    self.guards.push(argument.clone().is_null());
                }
            }
            Expr::AggregateFunction(call) if call.params.filter.is_some() => {
                let AggregateFunctionParams { args, filter, order_by, .. } = &mut call.params;
                filter.iter_mut().try_for_each(|condition| self.replace_in_place(condition))?;
                self.guards.extend(filter.as_deref().cloned());
                let mut values = args.iter_mut().chain(order_by.iter_mut().map(|key| &mut key.expr));
                values.try_for_each(|value| self.replace_in_place(value))?
            }
            _ => {
                expr = match Test::of(&expr)? {
                    Some(test) if is_condition && !test.is_negated => {
                        self.has_match(&test.rows, test.comparison.as_ref())?
                    }
                    _ => {
                        let parts = expr.map_children(|part| self.replace_all(part, false).map(Transformed::yes))?;
                        self.replace(parts.data)?.data
                    }
                }
            }
        }
        self.guards.truncate(outer_guards);
        Ok(expr)
    }

    fn replace_in_place(&mut self, part: &mut Expr) -> Result<()> {
        *part = self.replace_all(std::mem::take(part), false)?;
        Ok(())
    }

    /// The guards that use only the columns of the outer rows, in forms that cannot fail.
    pub(super) fn known_guards(&self) -> impl Iterator<Item = Expr> {
        let schema = self.outer.schema();
        let known = self.guards.iter().filter(|guard| guard.column_refs().iter().all(|it| schema.has_column(it)));
        known.map(|guard| safe_copy(guard, schema))
    }

    /// Returns the subquery as it must be to see only the outer rows that need it, and gives those the columns for that.
    pub(super) fn guarded(&mut self, subquery: &LogicalPlan) -> Result<LogicalPlan> {
        let columns = OuterQuery { rows: &self.outer, subquery, config: self.config }.columns();
        if columns.is_empty() || self.guards.is_empty() && !self.has_dropped_rows || !may_fail_anywhere(subquery)? {
            return Ok(subquery.clone());
        }
        let needs_joins = self.has_dropped_rows || self.known_guards().count() < self.guards.len();
        if needs_joins && can_copy(&self.rows)? {
            (self.outer, self.has_dropped_rows) = (self.rows.clone(), false);
        }
        let schema = self.outer.schema().clone();
        let Some(guard) = conjunction(self.known_guards()) else {
            return Ok(subquery.clone());
        };

        let (mut added, mut references) = (Vec::new(), Vec::new());
        for column in &columns {
            let (value, name) = (Expr::Column(column.clone()), fresh_column("guarded", self.config));
            let field = Field::new(&name.name, value.get_type(&schema)?, true);
            added.push(when(guard.clone(), value).end()?.alias(&name.name));
            references.push(Expr::OuterReferenceColumn(field.into(), name));
        }
        let outer = with_columns(self.outer.clone(), &added)?;
        if has_domain(&self.outer)? && !has_domain(&outer)? {
            return Ok(subquery.clone());
        }
        (self.rows, self.outer) = (with_columns(std::mem::take(&mut self.rows), &added)?, outer);
        replace_parts(subquery.clone(), |part| match part {
            Expr::OuterReferenceColumn(_, used) => {
                Ok(columns.iter().position(|column| column == used).map(|position| references[position].clone()))
            }
            _ => Ok(None),
        })
    }
}

/// Copies a filter's conditions to below the correlated subqueries under it. Once those are joins, the outer rows are
/// read a second time for a domain, which no condition would reach.
pub fn filter_outer_rows(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
    if !has_correlated_subquery(&filter.input)? {
        return Ok(Transformed::no(node));
    }
    let is_plain = |part: &&Expr| !part.contains_outer() && !needs_join(part) && !part.contains_scalar_subquery();
    let parts = split_conjunction(&filter.predicate).into_iter().filter(is_plain);
    let copies = parts.map(|part| safe_copy(part, filter.input.schema())).collect_vec();
    node.map_children(|rows| copies.iter().cloned().try_fold(rows, filter_below).map(Transformed::yes))
}

fn filter_below(rows: LogicalPlan, condition: Expr) -> Result<LogicalPlan> {
    let columns: Vec<_> = match &rows {
        _ if !has_correlated_subquery(&rows)? => return filtered(rows, vec![condition]),
        LogicalPlan::Projection(values) => values.expr.iter().map(|value| value.clone().unalias()).collect(),
        LogicalPlan::Filter(_) | LogicalPlan::SubqueryAlias(_) => columns_of(rows.inputs()[0].schema()).collect(),
        LogicalPlan::Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left) => {
            columns_of(join.left.schema()).collect()
        }
        _ => return Ok(rows),
    };
    let source = |column: &Column| columns.get(rows.schema().maybe_index_of_column(column)?);
    if !condition.column_refs().into_iter().all(|column| matches!(source(column), Some(Expr::Column(_)))) {
        return Ok(rows);
    }
    let mut below = Some(substitute(condition, rows.schema(), &columns)?);
    let in_first = |input| match below.take() {
        Some(condition) => filter_below(input, condition).map(Transformed::yes),
        None => Ok(Transformed::no(input)),
    };
    rows.map_children(in_first).data()
}

fn has_correlated_subquery(plan: &LogicalPlan) -> Result<bool> {
    plan.exists(|step| match step {
        LogicalPlan::Join(join) if lateral(&join.right).is_some() => Ok(true),
        _ => Ok(step.expressions().iter().any(needs_join) && is_correlated_inside(step)?),
    })
}

fn is_correlated_inside(step: &LogicalPlan) -> Result<bool> {
    let stop_at =
        |it: &LogicalPlan| Ok(if is_correlated(it) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue });
    Ok(step.apply_subqueries(stop_at)? == TreeNodeRecursion::Stop)
}

fn safe_copy(condition: &Expr, schema: &DFSchema) -> Expr {
    if may_fail_for_a_row(condition, schema) { lenient(condition) } else { condition.clone() }
}

/// Whether a step that depends on the outer row may fail.
fn may_fail_anywhere(subquery: &LogicalPlan) -> Result<bool> {
    let is_risky = |step: &LogicalPlan| {
        let schema = merge_schema(&step.inputs());
        Ok(step.expressions().iter().any(|it| may_fail_for_a_row(it, &schema)) && is_correlated(step))
    };
    Ok(find_node(subquery, is_risky)?.is_some())
}
