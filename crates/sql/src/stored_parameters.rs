//! Finds the placeholders whose values a statement stores as they are, and the types of their columns.

use std::collections::BTreeMap;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{Expr, LogicalPlan};
use reweave_tables::Clause;

use crate::edits;
use crate::scan::Pinned;
use crate::scope::{self, Scope};
use crate::upkeep::own_columns;

/// `plan` is the statement's query, before it is optimized.
pub fn stored_parameters(plan: &LogicalPlan, scope: &Scope, tables: &Pinned) -> BTreeMap<String, DataType> {
    let key = if scope.clauses.get().is_some() { edits::TARGET } else { scope::TARGET };
    let columns = tables.get(key).map(|it| own_columns(it)).unwrap_or_default();
    let pairs: Vec<_> = match scope.clauses.get() {
        Some(clauses) => {
            let pairs = clauses.iter().flat_map(|it| if let Clause::Assign(pairs) = it { &pairs[..] } else { &[] });
            pairs.copied().collect()
        }
        None => (0..columns.len()).zip(0..plan.schema().fields().len()).collect(),
    };
    let mut types = BTreeMap::new();
    for (column, at) in pairs {
        let data_type = match columns[column].data_type() {
            DataType::Binary | DataType::LargeBinary | DataType::BinaryView => DataType::Binary,
            // The statement may have other uses for the value, which must not be rounded with it.
            other if other.is_floating() => DataType::Float64,
            other if other.is_numeric() || *other == DataType::Boolean => other.clone(),
            other if other.is_temporal() || other.is_string() => other.clone(),
            _ => continue,
        };
        for name in in_column(plan, at) {
            // A double would round what another column holds exactly.
            if !(data_type.is_floating() && types.contains_key(&name)) {
                types.insert(name, data_type.clone());
            }
        }
    }
    types
}

fn in_column(rows: &LogicalPlan, at: usize) -> Vec<String> {
    match rows {
        LogicalPlan::Projection(step) => in_value(&step.expr[at], &step.input),
        LogicalPlan::Values(list) => list.values.iter().flat_map(|row| in_value(&row[at], rows)).collect(),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            rows.inputs().iter().flat_map(|input| in_column(input, at)).collect()
        }
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => {
            let column = Expr::Column(rows.schema().qualified_field(at).into());
            rows.inputs().iter().flat_map(|input| in_value(&column, input)).collect()
        }
        _ => Vec::new(),
    }
}

fn in_value(value: &Expr, rows: &LogicalPlan) -> Vec<String> {
    match value {
        Expr::Placeholder(it) => vec![it.id.clone()],
        Expr::Alias(it) => in_value(&it.expr, rows),
        // As round each value of a MERGE.
        Expr::Case(it) if it.else_expr.is_none() && it.when_then_expr.len() == 1 => {
            in_value(&it.when_then_expr[0].1, rows)
        }
        Expr::Column(it) => rows.schema().maybe_index_of_column(it).map_or_else(Vec::new, |at| in_column(rows, at)),
        _ => Vec::new(),
    }
}
