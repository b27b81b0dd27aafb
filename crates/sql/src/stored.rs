//! Brings the values of an INSERT, an UPDATE or a MERGE to where the writer can take them.
//!
//! Invariant: a value is stored exactly, or fails the job. The writer checks the casts that it makes, and each made here is
//! checked as well.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, cast, lit};
use reweave_functions::casts::{NEAREST_FLOAT, WHOLE_MICROSECONDS, checked};
use reweave_functions::times::TIMESTAMP;
use reweave_tables::{Clause, Destination};

use crate::dialect::quotients::has_fraction;
use crate::scan::Pinned;
use crate::scope::Scope;
use crate::syntax::differ_only_in_case;

/// A time is commonly given as text, and a constant such as 0.1 is no more a DOUBLE than a FLOAT.
pub fn stored_as(value: Expr, rows: &LogicalPlan, to: &DataType) -> Expr {
    match (value.get_type(rows.schema()), to) {
        (Ok(from), DataType::Timestamp(..)) if from.is_string() => time_in(value, to),
        (Ok(DataType::Float64), DataType::Float32) if is_constant(&value, rows) => NEAREST_FLOAT.call([value]),
        _ => value,
    }
}

/// The value that a PARTITION clause spells, in quotes or not.
pub fn spelled_as(text: String, to: &DataType) -> Result<Expr> {
    Ok(match to {
        DataType::Timestamp(..) => time_in(lit(text), to),
        DataType::Date32 if text.contains(':') => time_in(lit(text), &TIMESTAMP),
        _ if to.is_floating()
            && let Ok(whole) = text.parse::<i64>() =>
        {
            lit(whole)
        }
        DataType::Float32 => NEAREST_FLOAT.call([cast(lit(text), DataType::Float64)]),
        _ => cast(checked(lit(text), &DataType::Utf8, to)?, to.clone()),
    })
}

fn time_in(text: Expr, to: &DataType) -> Expr {
    cast(WHOLE_MICROSECONDS.call([text]), to.clone())
}

/// Whether the value comes from the script alone, and from no table.
fn is_constant(value: &Expr, rows: &LogicalPlan) -> bool {
    !value.contains_scalar_subquery() && are_constants(value.column_refs(), rows)
}

/// All the columns of an input are followed at once, so that no operator is visited twice.
fn are_constants<'a>(columns: impl IntoIterator<Item = &'a Column>, rows: &LogicalPlan) -> bool {
    let positions: Vec<_> = columns.into_iter().filter_map(|it| rows.schema().maybe_index_of_column(it)).collect();
    let at_positions = |rows: &LogicalPlan| -> Vec<Column> {
        positions.iter().map(|&at| rows.schema().qualified_field(at).into()).collect()
    };
    match rows {
        _ if positions.is_empty() => true,
        LogicalPlan::Projection(step) => {
            let mut values = positions.iter().map(|&at| &step.expr[at]);
            let used: std::collections::HashSet<_> = values.clone().flat_map(Expr::column_refs).collect();
            !values.any(Expr::contains_scalar_subquery) && are_constants(used, &step.input)
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            rows.inputs().iter().all(|input| are_constants(&at_positions(input), input))
        }
        LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => {
            rows.inputs().iter().all(|input| are_constants(&at_positions(rows), input))
        }
        _ => rows.exists(|it| Ok(matches!(it, LogicalPlan::TableScan(_)))).is_ok_and(|scans| !scans),
    }
}

/// To store a quotient of integers in a column of fractions is to cast it, so it is refused as that cast would be. `plan` is the
/// optimized query, whose types are final.
pub fn refuse_cut_quotients(plan: &LogicalPlan, to: &Destination, scope: &Scope, tables: &Pinned) -> crate::Result<()> {
    let (columns, values) = (to.schema.fields(), plan.schema().fields());
    let mut pairs: Vec<(usize, usize)> = match scope.clauses.get() {
        Some(clauses) => {
            let pairs = clauses.iter().flat_map(|it| if let Clause::Assign(pairs) = it { &pairs[..] } else { &[] });
            pairs.copied().collect()
        }
        None => {
            let namesake =
                |value: usize| columns.iter().position(|it| differ_only_in_case(it.name(), values[value].name()));
            (0..values.len()).filter_map(|value| Some((namesake(value)?, value))).collect()
        }
    };
    pairs
        .retain(|&(column, value)| has_fraction(columns[column].data_type()) && values[value].data_type().is_integer());
    if pairs.is_empty() {
        return Ok(());
    }
    let rows = scope.plan_query(tables)?;
    let given = rows.schema().columns();
    let casts = pairs.iter().zip(0..).map(|(&(_, value), number)| {
        cast(Expr::Column(given[value].clone()), DataType::Float64).alias(format!("fraction_{number}"))
    });
    let as_fractions = LogicalPlanBuilder::from(rows).project(casts).and_then(LogicalPlanBuilder::build);
    as_fractions.and_then(|it| scope.schema_of(it)).map(drop).map_err(|error| scope.diagnose(&error))
}
