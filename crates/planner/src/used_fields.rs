//! Which fields of structs a query looks at. A scan gives whole columns, so its projection does not say.

use std::collections::HashSet;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use reweave_functions::nested::WITHOUT_HIDDEN_VALUES;

/// Beyond this many, a value that gets another name counts as used in full.
const MAX_TRACED_PATHS: usize = 10_000;

/// The paths, such as `leg.hub` or `legs[].hub`, that are used anywhere in the plan, in lower case. A value that passes
/// through a union or the like counts as used in full, so there may be too many, but never too few.
pub(crate) fn used_paths(plan: &LogicalPlan) -> Result<HashSet<String>> {
    use LogicalPlan::*;
    let names =
        |plan: &LogicalPlan| -> Vec<_> { plan.schema().fields().iter().map(|it| it.name().to_lowercase()).collect() };
    let mut paths = HashSet::from_iter(names(plan));
    // A step is visited after all that use its columns.
    plan.apply_with_subqueries(|step| {
        match step {
            Projection(list) => {
                let mut handed_on = Vec::new();
                for (name, value) in names(step).iter().zip(&list.expr) {
                    match path_of(value) {
                        Some(old) => handed_on.extend(renamed(&paths, name, &old.to_lowercase())),
                        None => handed_on.extend(paths_in(value)?),
                    }
                }
                paths.extend(handed_on);
                return Ok(TreeNodeRecursion::Continue);
            }
            Aggregate(_) | Filter(_) | Join(_) | Window(_) | Sort(_) | Limit(_) => {}
            SubqueryAlias(alias) if names(step) == names(&alias.input) => {}
            _ => paths.extend(step.inputs().into_iter().flat_map(names)),
        }
        step.apply_expressions(|expression| {
            paths.extend(paths_in(expression)?);
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    Ok(paths)
}

/// The paths that start with `new`, as they are called before it gets that name.
fn renamed(paths: &HashSet<String>, new: &str, old: &str) -> Vec<String> {
    let rests = paths.iter().filter_map(|path| path.strip_prefix(new));
    let rests = rests.filter(|rest| rest.is_empty() || rest.starts_with(['.', '[']));
    if paths.len() > MAX_TRACED_PATHS { vec![old.into()] } else { rests.map(|rest| format!("{old}{rest}")).collect() }
}

fn paths_in(expression: &Expr) -> Result<Vec<String>> {
    let mut paths = Vec::new();
    expression.apply(|part| {
        let path = match part {
            // That a column is used at all is in its scan's projection.
            Expr::IsNull(value) | Expr::IsNotNull(value) if value.try_as_col().is_some() => None,
            _ if let Some(path) = path_of(part) => Some(path.to_lowercase()),
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        paths.extend(path);
        Ok(TreeNodeRecursion::Jump)
    })?;
    Ok(paths)
}

fn path_of(expression: &Expr) -> Option<String> {
    match expression {
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => Some(column.name.clone()),
        Expr::ScalarFunction(call) if WITHOUT_HIDDEN_VALUES.is_called_by(expression) => path_of(call.args.first()?),
        Expr::Alias(alias) => path_of(&alias.expr),
        Expr::ScalarFunction(call)
            if let ("array_element", [list, Expr::Literal(..)]) = (call.name(), &call.args[..]) =>
        {
            Some(path_of(list)? + "[]")
        }
        Expr::ScalarFunction(call) if call.name() == "get_field" => {
            let (whole, names) = call.args.split_first()?;
            let step = |path, name: &Expr| Some(format!("{path}.{}", name.as_literal()?.try_as_str()??));
            names.iter().try_fold(path_of(whole)?, step)
        }
        _ => None,
    }
}
