//! Constants are [decimals](crate::dialect::constants), where 0.1.0 had doubles. Others rely on the types of a table or an export,
//! so a job that has not chosen its dialect must not write other types than that release did.
//!
//! The statement is planned once more, by the rules of 0.1.0, and the two plans are compared.

use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::utils::base_type;
use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, TryCast};
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{SetExpr, Statement as Sql};
use itertools::Itertools;
use reweave_functions::casts::has_part;

use crate::dialect::constants;
use crate::edits;
use crate::optimizer::analyze;
use crate::scan::Pinned;
use crate::scope::{self, Scope};
use crate::script::{Query, QueryKind};
use crate::syntax::differ_only_in_case;

const OPTION: &str = "or give the job the option dialect=2";

/// `plan` is the statement's. `kept` gives the columns whose types the write does not define.
pub async fn refuse(
    plan: &LogicalPlan,
    query: &Query,
    scope: &Scope<'_>,
    tables: &Pinned,
    kept: impl Future<Output = Schema>,
) -> crate::Result<()> {
    let Some(released) = scope.as_released() else { return Ok(()) };
    let refuse = |problem: String| Err(scope.diagnose(&DataFusionError::Plan(problem)));
    let columns = plan.schema().fields();
    let has_double =
        columns.iter().any(|it| has_part(it.data_type(), it.data_type(), |it, _| *it == DataType::Float64));
    let may_define = [edits::TARGET, scope::TARGET].iter().all(|it| !tables.contains_key(*it));
    // A long list of values is not planned again for its texts. It has no constants but those that it shows.
    let may_respell = scope.has_decimal_constant() && !is_list_of_values(query);
    if !may_respell && !(may_define && (has_double || scope.has_decimal_constant())) {
        return Ok(());
    }
    // What that release refused has written nothing.
    let Some(then) = released.plan_query(tables).ok().and_then(|it| analyze(it, scope.state).ok()) else {
        return Ok(());
    };
    let is_retyped = |new: &DataType, old: &DataType| has_part(new, old, |new, old| new != old && new.is_numeric());
    let mut changed = columns.iter().zip(then.schema().fields()).filter(|_| may_define).collect_vec();
    changed.retain(|(now, then)| is_retyped(now.data_type(), then.data_type()) || now.name() != then.name());
    let kept = if changed.is_empty() { Schema::empty() } else { kept.await };
    let is_kept = |name: &str| kept.fields().iter().any(|it| differ_only_in_case(it.name(), name));
    match changed.into_iter().find(|(now, _)| !is_kept(now.name())) {
        Some((now, then)) if is_retyped(now.data_type(), then.data_type()) => {
            let name = then.name();
            let (new, old) = (spelled(now.data_type()), spelled(then.data_type()));
            return refuse(format!(
                "the column {name} would be {new}, where Reweave 0.1.0 wrote {old}, since a constant such as 0.15 is now a \
                 decimal, unlike 0.15::DOUBLE. Write CAST(... AS {old}) to keep its type. For the new type write \
                 CAST(... AS {new}), {OPTION}"
            ));
        }
        Some((_, then)) => {
            return refuse(format!("the column {} would change its name: name it with AS, {OPTION}", then.name()));
        }
        None if !may_respell => return Ok(()),
        None => {}
    }
    let texts = |plan: &LogicalPlan| fractions_as_text(plan).map_err(|error| scope.diagnose(&error));
    let then = texts(&then)?;
    if then.is_empty() {
        return Ok(());
    }
    let mut now = texts(&analyze(scope.plan_query(tables)?, scope.state).map_err(|error| scope.diagnose(&error))?)?;
    for spelling in then {
        now.iter().position(|(_, it)| *it == spelling.1).map(|same| now.remove(same));
    }
    match now.first() {
        None => Ok(()),
        Some((value, _)) => refuse(format!(
            "{value} becomes text, which may have other digits than in Reweave 0.1.0, since a constant such as 0.15 is now a \
             decimal. Write 0.15::DOUBLE to keep the text. For the new text write 0.15::DECIMAL(3, 2), {OPTION}"
        )),
    }
}

fn is_list_of_values(query: &Query) -> bool {
    matches!(&query.kind, QueryKind::Rows(Statement::Statement(sql))
        if matches!(&**sql, Sql::Query(rows) if matches!(*rows.body, SetExpr::Values(_))))
}

fn spelled(data_type: &DataType) -> String {
    match data_type {
        DataType::Decimal128(digits, places) => format!("DECIMAL({digits}, {places})"),
        DataType::Float64 => "DOUBLE".into(),
        DataType::Float32 => "FLOAT".into(),
        DataType::Int64 => "BIGINT".into(),
        DataType::Utf8 => "TEXT".into(),
        DataType::List(items) => format!("{}[]", spelled(items.data_type())),
        DataType::Struct(fields) => {
            format!(
                "STRUCT<{}>",
                fields.iter().map(|it| format!("{} {}", it.name(), spelled(it.data_type()))).join(", ")
            )
        }
        other => other.to_string(),
    }
}

/// The numbers with a fraction of which the analyzed plan makes text, each with what its digits depend on. A bare constant is
/// left out, since its text is what the script says.
fn fractions_as_text(plan: &LogicalPlan) -> Result<Vec<(String, DataType)>> {
    let mut found = Vec::new();
    plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        let mut note = |part: &Expr| {
            let value = match part {
                Expr::Cast(Cast { expr, field }) | Expr::TryCast(TryCast { expr, field })
                    if base_type(field.data_type()).is_string() =>
                {
                    &**expr
                }
                Expr::ScalarFunction(call) if call.name() == "array_to_string" => &call.args[0],
                _ => return Ok(TreeNodeRecursion::Continue),
            };
            let spelling = match value.get_type(&schema).map(|it| base_type(&it)) {
                _ if value.as_literal().is_some() || constants::parts_of(value).is_some() => None,
                Ok(DataType::Decimal128(_, places)) => Some(DataType::Decimal128(38, places)),
                other => other.ok().filter(DataType::is_floating),
            };
            found.extend(spelling.map(|it| (value.schema_name().to_string(), it)));
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expression| expression.apply(&mut note))
    })?;
    Ok(found)
}
