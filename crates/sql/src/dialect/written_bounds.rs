//! A constant such as `1700000000123 * 1e6` is a double, and lies 64 above the integer that it spells. Where integers are
//! [compared exactly](AMONG_INTEGERS) with it, it stands for that integer, however it has reached the comparison.

use std::cell::RefCell;
use std::collections::HashSet;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::optimizer::OptimizerConfig;
use itertools::Itertools;
use reweave_functions::floats::{AMONG_INTEGERS, AMONG_NUMBERS};

use super::origins::{any_origin, place_of};
use crate::plans::{compared_parts, edit_expressions};

/// It ends the name of a column that stands in for such constants.
const WRITTEN: &str = "__ǂwritten";

/// The columns that a search has followed. A chain of steps may reach one in very many ways.
type Followed = RefCell<HashSet<(*const LogicalPlan, usize)>>;

/// What ends the name of a stand-in for this column, which would otherwise hide its constants as a table does.
pub fn ending_for(rows: &LogicalPlan, at: usize) -> &'static str {
    let is_fraction = is_fraction(rows.schema().field(at).data_type());
    if is_fraction && !column_has_true_float(rows, at, &Followed::default()) { WRITTEN } else { "" }
}

/// A constant such as `0.5` is a decimal until it meets a double.
fn is_fraction(kind: &DataType) -> bool {
    base_type(kind).is_floating() || base_type(kind).is_decimal()
}

pub fn mark(node: LogicalPlan, _: &dyn OptimizerConfig) -> Result<Transformed<LogicalPlan>> {
    let inputs = node.inputs().into_iter().cloned().collect_vec();
    edit_expressions(node, |part, schema| {
        let mut keys = if AMONG_INTEGERS.is_called_by(part) { vec![part] } else { keys_among_numbers(part) };
        if let Some(Expr::ScalarFunction(call)) = keys.first()
            && !has_true_float(&call.args[0], schema, &inputs.iter().collect_vec(), &Followed::default())
        {
            for key in &mut keys {
                let Expr::ScalarFunction(call) = key else { unreachable!("a key is a call") };
                call.args.push(lit(true));
            }
        }
        Ok(())
    })
}

/// The keys of a test of a float among integers and floats. All are read as the first is, so that equal floats stay equal.
fn keys_among_numbers(test: &mut Expr) -> Vec<&mut Expr> {
    let keys = compared_parts(test);
    if keys.iter().all(|it| AMONG_NUMBERS.is_called_by(it)) { keys } else { Vec::new() }
}

/// Whether a float goes into it that is more than a way to write a number: one from a table, or one that the script has asked
/// for with a cast or a function.
fn has_true_float(value: &Expr, schema: &DFSchema, inputs: &[&LogicalPlan], followed: &Followed) -> bool {
    if let Some((rows, at)) = place_of(value, inputs) {
        return column_has_true_float(rows, at, followed);
    }
    match value {
        Expr::Literal(..) => return false,
        Expr::Column(column) if column.name.starts_with("__ǂ") && column.name.ends_with(WRITTEN) => return false,
        Expr::BinaryExpr(_)
            if !value.any_column_refs() && !value.contains_scalar_subquery() && !value.is_volatile() =>
        {
            return false;
        }
        Expr::ScalarSubquery(rows) => return column_has_true_float(&rows.subquery, 0, followed),
        _ => {}
    }
    let is_float = |part: &Expr| part.get_type(schema).is_ok_and(|it| base_type(&it).is_floating());
    // Coercion has made doubles of the other constants.
    let is_widened = |part: &Expr| matches!(part, Expr::Cast(it) if !is_float(&it.expr) && !part.any_column_refs());
    let mut floats = Vec::new();
    let visited = value.apply_children(|part| {
        floats.extend((part.get_type(schema).is_ok_and(|it| is_fraction(&it)) && !is_widened(part)).then_some(part));
        Ok(TreeNodeRecursion::Continue)
    });
    visited.is_err()
        || floats.is_empty()
        || floats.into_iter().unique().any(|it| has_true_float(it, schema, inputs, followed))
}

fn column_has_true_float(rows: &LogicalPlan, at: usize, followed: &Followed) -> bool {
    if let LogicalPlan::Unnest(step) = rows
        && let Some(&list) = step.dependency_indices.get(at)
        && base_type(step.input.schema().field(list).data_type()).is_floating()
    {
        return column_has_true_float(&step.input, list, followed);
    }
    followed.borrow_mut().insert((rows, at))
        && any_origin(rows, at, &|value, schema, inputs| has_true_float(value, schema, inputs, followed))
}
