//! Questions about tables, answered while planning: each answer is made of constants, and runs like any other query.

use std::sync::Arc;

use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{
    Column, ResolvedTableReference, Result, ScalarValue, TableReference, UnnestOptions, plan_err,
};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::plans::columns_of;
use crate::scan::scanned_table;

/// A table or a view, for a client that browses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    /// Its catalog is `reweave` and its schema `public`, unless it was declared with others.
    #[serde(with = "FullName")]
    pub name: ResolvedTableReference,
    pub is_view: bool,
    /// This is `None` if it was not asked for, or if the table cannot be read just now.
    pub schema: Option<SchemaRef>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ResolvedTableReference")]
struct FullName {
    catalog: Arc<str>,
    schema: Arc<str>,
    table: Arc<str>,
}

/// Where a table is, if its name does not say.
pub const CATALOG: &str = "reweave";
pub const SCHEMA: &str = reweave_warehouse::DEFAULT_SCHEMA;

/// The one table that needs every other table's files to be looked at.
pub const COLUMNS: &str = "columns";

/// The name with the default catalog and schema filled in.
pub fn in_full(name: &TableReference) -> ResolvedTableReference {
    name.clone().resolve(CATALOG, SCHEMA)
}

pub fn table(name: &str, schemas: &[String], listings: &[Listing]) -> Result<LogicalPlan> {
    let text = || lit("");
    let name_columns = || [("table_catalog", text()), ("table_schema", text()), ("table_name", text())];
    let name_of = |Listing { name, .. }: &Listing| [lit(&*name.catalog), lit(&*name.schema), lit(&*name.table)];
    match name {
        "schemata" => {
            let declared = listings.iter().map(|listing| (&*listing.name.catalog, &*listing.name.schema));
            let schemas =
                declared.chain(schemas.iter().map(|it| (CATALOG, &**it))).chain([(CATALOG, SCHEMA)]).sorted().dedup();
            values(&[("catalog_name", text()), ("schema_name", text())], schemas.map(|(a, b)| vec![lit(a), lit(b)]))
        }
        "tables" => {
            let kind = |listing: &Listing| lit(if listing.is_view { "VIEW" } else { "BASE TABLE" });
            let rows = listings.iter().map(|listing| [&name_of(listing)[..], &[kind(listing)]].concat());
            values(&[&name_columns()[..], &[("table_type", text())]].concat(), rows)
        }
        "views" => {
            values(&name_columns(), listings.iter().filter(|view| view.is_view).map(|view| name_of(view).into()))
        }
        COLUMNS => {
            let rows = listings.iter().flat_map(|listing| {
                let columns = listing.schema.iter().flat_map(|schema| column_rows(schema)).zip(1i64..);
                columns.map(|(column, position)| [&name_of(listing)[..], &column, &[lit(position)]].concat())
            });
            values(&[&name_columns()[..], &column_heading(), &[("ordinal_position", lit(0i64))]].concat(), rows)
        }
        _ => plan_err!("information_schema has schemata, tables, views and columns, but not {name}"),
    }
}

/// The columns of the table that the query gives whole, if it does no more than that.
pub fn columns_of_whole_table(query: &LogicalPlan) -> Option<SchemaRef> {
    match query {
        LogicalPlan::TableScan(scan) => Some(scanned_table(scan)?.declared_schema()),
        LogicalPlan::SubqueryAlias(step) => columns_of_whole_table(&step.input),
        LogicalPlan::Projection(step) if step.expr.iter().cloned().eq(columns_of(step.input.schema())) => {
            columns_of_whole_table(&step.input)
        }
        _ => None,
    }
}

pub fn describe(schema: &Schema) -> Result<LogicalPlan> {
    values(&column_heading(), column_rows(schema))
}

fn column_heading() -> [(&'static str, ScalarValue); 3] {
    ["column_name", "data_type", "is_nullable"].map(|name| (name, lit("")))
}

fn column_rows(schema: &Schema) -> impl Iterator<Item = Vec<ScalarValue>> {
    schema.fields().iter().map(|field| {
        vec![
            lit(field.name().as_str()),
            lit(field.data_type().to_string()),
            lit(if field.is_nullable() { "YES" } else { "NO" }),
        ]
    })
}

/// `heading` has each column's name and an example of its values, which gives it a type even if there are no rows.
///
/// Each column is one list. A VALUES of as many rows would take several times as long.
fn values(heading: &[(&str, ScalarValue)], rows: impl Iterator<Item = Vec<ScalarValue>>) -> Result<LogicalPlan> {
    let mut columns = heading.iter().map(|(_, example)| vec![example.clone()]).collect_vec();
    rows.for_each(|row| columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value)));
    let lists = columns.into_iter().zip(heading).map(|(values, (name, _))| {
        let values = ScalarValue::iter_to_array(values)?;
        let list = SingleRowListArrayBuilder::new(values.slice(1, values.len() - 1)).build_list_scalar();
        Ok(Expr::Literal(list, None).alias(*name))
    });
    let names = heading.iter().map(|(name, _)| Column::new_unqualified(*name)).collect();
    let lists = LogicalPlanBuilder::empty(true).project(lists.collect::<Result<Vec<_>>>()?)?;
    lists.unnest_columns_with_options(names, UnnestOptions::new().with_preserve_nulls(false))?.build()
}

fn lit(value: impl Into<ScalarValue>) -> ScalarValue {
    value.into()
}
