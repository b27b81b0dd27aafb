//! Where Reweave's SQL differs from DataFusion's on purpose, because PostgreSQL and DuckDB agree on something else and
//! everyday queries rely on it. Unlike the [fixes](crate::fixes), these stay when DataFusion is upgraded.

pub mod averages;
pub mod casts;
pub mod coercion;
pub mod constraints;
pub mod distinct_texts;
pub mod division;
pub mod error_context;
pub mod json;
pub mod origins;
pub mod patterns;
pub mod spark;
pub mod spellings;
pub mod subquery_order;
pub mod substrings;
pub mod typing;
pub mod weekdays;
pub mod written_bounds;

use datafusion::sql::sqlparser::ast::Expr;

use crate::Dialect;

/// Has a function's body keep the rules of its own dialect, in a statement that has another.
pub fn keep_rules(body: &mut Expr, dialect: Dialect) {
    division::keep_rules(body, dialect);
}
