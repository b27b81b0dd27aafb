//! Where Reweave's SQL differs from DataFusion's on purpose, because PostgreSQL and DuckDB agree on something else and
//! everyday queries rely on it. Unlike the [fixes](crate::fixes), these stay when DataFusion is upgraded.

pub mod averages;
pub mod casts;
pub mod coercion;
pub mod constraints;
pub mod distinct_texts;
pub mod error_context;
pub mod json;
pub mod patterns;
pub mod quotients;
pub mod spark;
pub mod spellings;
pub mod subquery_order;
pub mod substrings;
pub mod typing;
pub mod weekdays;
pub mod written_bounds;
