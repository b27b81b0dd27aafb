//! A prepared script as job logs of format 9 hold it. That encoding names no field, so this must keep its own, in this order.

use std::collections::BTreeMap;
use std::sync::Arc;

use chrono::{DateTime, Utc};
use reweave_tables::Destination;
use reweave_tables::format_9::Table;
use serde::Deserialize;

use crate::{Explain, Source};

#[derive(Deserialize)]
pub struct Prepared {
    catalog: Source,
    script: Source,
    tables: BTreeMap<String, Table>,
    now: DateTime<Utc>,
    destination: Option<Destination>,
    explain: Option<Explain>,
    _dialect_notices: Vec<String>,
}

impl From<Prepared> for crate::Prepared {
    fn from(Prepared { catalog, script, tables, now, destination, explain, .. }: Prepared) -> Self {
        let tables = tables.into_iter().map(|(key, table)| (key, Arc::new(table.into()))).collect();
        let excerpt = Default::default();
        Self { catalog, script, tables, now, destination, explain, excerpt, plan: None, written_name: None }
    }
}
