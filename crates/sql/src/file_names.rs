//! `input_file_name()` is a partition column that no `*` shows.
//!
//! A script that calls it has each of its tables pinned twice, once with that column. The scan below a call is given the second
//! table, and the column is handed up from there. This comes before any rule, so the call is a plain column to all of them.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, TableReference, plan_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Projection};
use datafusion::sql::sqlparser::ast;
use reweave_tables::FILE_NAME;

use crate::fixes::using_joins::Sides;
use crate::plans::{columns_of, is_wanted_once};
use crate::scan::{Pinned, PinnedTable, scanned_table};
use crate::syntax::{each_own_expression, has_part, is_call_of};

pub const FUNCTION: &str = "input_file_name";

fn second_key(key: &str) -> String {
    format!("{key} with file names")
}

pub fn pin_again(tables: &mut Pinned) {
    let seconds: Vec<_> =
        tables.iter().map(|(key, table)| (second_key(key), Arc::new(table.with_file_names()))).collect();
    tables.extend(seconds);
}

fn is_call(expression: &Expr) -> bool {
    matches!(expression, Expr::ScalarFunction(call) if call.name() == FUNCTION)
}

/// In a subquery, `source = input_file_name()` most likely means the file of the outer row. The condition has been bound.
pub fn refuse_beside_own_column(condition: &mut ast::Expr, sides: &Sides) -> Result<()> {
    use ast::BinaryOperator::{And, Or};
    let has_call = |test: &mut ast::Expr| has_part(test, |part| is_call_of(part, &[FUNCTION]));
    if !has_call(condition) {
        return Ok(());
    }
    // A window ranks the subquery's own rows, and compares nothing.
    let mut condition = condition.clone();
    each_own_expression(&mut condition, |part| {
        if matches!(part, ast::Expr::Function(call) if call.over.is_some()) {
            *part = ast::Expr::value(ast::Value::Null);
        }
    });
    match &mut condition {
        ast::Expr::BinaryOp { left, op: And | Or, right } => {
            [left, right].into_iter().try_for_each(|it| refuse_beside_own_column(it, sides))
        }
        ast::Expr::Nested(inner) | ast::Expr::UnaryOp { expr: inner, .. } => refuse_beside_own_column(inner, sides),
        test => match has_call(test) && has_part(test, |part| sides.has_column(part)) {
            true => plan_err!(
                "{FUNCTION}() is ambiguous in this subquery; select it as a column of the table that you mean"
            ),
            false => Ok(()),
        },
    }
}

pub fn as_columns(plan: LogicalPlan, tables: &Pinned) -> Result<LogicalPlan> {
    let rewritten = plan.transform_up_with_subqueries(|node| {
        let mut has_call = false;
        node.apply_expressions(|expression| {
            has_call |= expression.exists(|part| Ok(is_call(part)))?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        if !has_call {
            return Ok(Transformed::no(node));
        }
        let ([input], names, columns) = (&node.inputs()[..], NamePreserver::new(&node), node.schema().columns()) else {
            return refuse();
        };
        let input = with_file_name(input, tables)?;
        let column = file_name_in(&input)?;
        let replace = |part| Ok(if is_call(&part) { Transformed::yes(column.clone()) } else { Transformed::no(part) });
        let node = node.map_expressions(|expression| {
            let name = names.save(&expression);
            Ok(expression.transform(replace)?.update_data(|expression| name.restore(expression)))
        })?;
        let node = node.data.map_children(|_| Ok(Transformed::yes(input.clone())))?.data.recompute_schema()?;
        Ok(Transformed::yes(match node.schema().fields().len() == columns.len() {
            true => node,
            false => LogicalPlan::Projection(Projection::try_new(
                columns.into_iter().map(Expr::Column).collect(),
                node.into(),
            )?),
        }))
    });
    with_equal_copies(rewritten?.data, tables)
}

/// A WITH query is computed once only if its copies are equal. So if one of them has been given the column, all are.
fn with_equal_copies(plan: LogicalPlan, tables: &Pinned) -> Result<LogicalPlan> {
    let mut widened = HashSet::new();
    plan.apply_with_subqueries(|node| {
        if matches!(node, LogicalPlan::SubqueryAlias(_)) && file_name_in(node).is_ok() && is_wanted_once(node)? {
            widened.insert(node.clone());
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let rewritten = plan.transform_down_with_subqueries(|node| {
        if matches!(node, LogicalPlan::SubqueryAlias(_))
            && !widened.contains(&node)
            && let Some(copy) = with_file_name(&node, tables).ok().filter(|it| widened.contains(it))
        {
            let own = Projection::try_new(columns_of(node.schema()).collect(), copy.into())?;
            return Ok(Transformed::yes(LogicalPlan::Projection(own)));
        }
        Ok(Transformed::no(node))
    });
    Ok(rewritten?.data)
}

fn file_name_in(rows: &LogicalPlan) -> Result<Expr> {
    Ok(Column::from(rows.schema().qualified_field_with_unqualified_name(FILE_NAME)?).into())
}

fn with_file_name(rows: &LogicalPlan, tables: &Pinned) -> Result<LogicalPlan> {
    use LogicalPlan::{Filter, Limit, Sort, SubqueryAlias, TableScan, Unnest, Window};
    match rows {
        TableScan(scan) => {
            let is_scanned = |table: &Arc<_>| scanned_table(scan).is_some_and(|it| std::ptr::eq(it, &**table));
            let key = tables.iter().find_map(|(key, table)| is_scanned(table).then(|| second_key(key)));
            let Some((table, key)) = key.and_then(|key| Some((tables.get(&key)?, key))) else { return refuse() };
            // DataFusion takes two scans for equal if their tables have one name.
            let name = TableReference::bare(format!("{} ({key})", scan.table_name));
            LogicalPlanBuilder::scan(name, Arc::new(PinnedTable(table.clone())), None)?
                .alias(scan.table_name.clone())?
                .build()
        }
        _ if file_name_in(rows).is_ok() => Ok(rows.clone()),
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let input = with_file_name(input, tables)?;
            Projection::try_new([expr, &[file_name_in(&input)?][..]].concat(), input.into())
                .map(LogicalPlan::Projection)
        }
        Filter(_) | Limit(_) | Sort(_) | SubqueryAlias(_) | Unnest(_) | Window(_) => rows
            .clone()
            .map_children(|input| with_file_name(&input, tables).map(Transformed::yes))?
            .data
            .recompute_schema(),
        _ => refuse(),
    }
}

fn refuse<T>() -> Result<T> {
    plan_err!(
        "{FUNCTION}() needs the rows of one table of files; select it in a subquery, before any join, union or grouping"
    )
}
