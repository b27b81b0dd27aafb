//! `system.jobs`, the table of a cluster's jobs. A coordinator stores its rows as it does a client's data frame, but only for a
//! script that has turned out to read it. To describe or explain one, the columns are enough.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, Schema, TimeUnit};
use datafusion::common::TableReference;
use reweave_tables::Table;

use crate::information_schema::{CATALOG, in_full};

/// What it is pinned under. With no dot or slash, that is no path's key.
pub const KEY: &str = "system jobs";

pub fn is_named(name: &TableReference) -> bool {
    let name = in_full(name);
    (&*name.catalog, &*name.schema, &*name.table) == (CATALOG, "system", "jobs")
}

pub fn schema_of_system_jobs() -> Schema {
    use DataType::{Boolean, Int64, Utf8};
    let time = || DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()));
    let columns = [
        ("id", Utf8),
        ("user_name", Utf8),
        ("state", Utf8),
        ("priority", Int64),
        ("submitted_at", time()),
        ("started_at", time()),
        ("ended_at", time()),
        ("deadline", time()),
        ("cpu_ms", Int64),
        ("tasks", Int64),
        ("reruns", Int64),
        ("scanned_bytes", Int64),
        ("written_bytes", Int64),
        ("error_code", Utf8),
        ("output", Utf8),
        ("is_latest_run", Boolean),
    ];
    Schema::new(Vec::from(columns.map(|(name, kind)| Field::new(name, kind, true))))
}

pub fn without_rows() -> Arc<Table> {
    Arc::new(Table::without_rows(schema_of_system_jobs().fields().iter().map(|field| (**field).clone()).collect()))
}
