//! `DROP COLUMN` and `RENAME COLUMN` rewrite the table, since its files name their columns.
//!
//! Invariant: no value changes. So each column that stays keeps all that the log says of it, such as NOT NULL, a length or a comment.

use itertools::Itertools;
use reweave_storage::{Access, Stores};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use url::Url;

use super::header;
use super::options::Mode;
use crate::delta::{Header, Log};
use crate::types::is_same_name;
use crate::{Error, Result};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnChange {
    /// The old and the new name of each column that stays.
    pub names: Vec<(String, String)>,
    /// By their new names.
    pub(super) partition_by: Vec<String>,
    /// The table's schema before the change.
    before: String,
}

impl ColumnChange {
    /// Without a `new_name`, the column is dropped.
    pub async fn prepare(location: &Url, name: &str, new_name: Option<&str>, stores: &Stores) -> Result<Self> {
        let table = Log::open(location, Access::Write, stores).await?.load(None).await?;
        let table = table.ok_or_else(|| Error::about(location, "there is no Delta table here"))?.header;
        if let Some(feature) = header::unsupported_feature(&table, Mode::Overwrite) {
            return Err(Error::about(
                location,
                format!("this Delta table uses {feature}, so Reweave cannot rewrite it"),
            ));
        }
        let renamed =
            |old: &String| if is_same_name(old, name) { new_name.map(String::from) } else { Some(old.clone()) };
        let old =
            columns_of(table.schema_text()).iter().filter_map(|it| it["name"].as_str()).map(String::from).collect_vec();
        let names = old.iter().filter_map(|old| Some((old.clone(), renamed(old)?))).collect_vec();
        let problem = match table.partition_columns().iter().map(renamed).collect::<Option<Vec<_>>>() {
            _ if !old.iter().any(|old| is_same_name(old, name)) => format!("the table has no column named {name}"),
            _ if let Some(twice) = names.iter().map(|(_, new)| new.to_lowercase()).duplicates().next() => {
                format!("the table already has a column named {twice}")
            }
            None => format!("the table is partitioned by {name}, so it needs that column"),
            Some(partition_by) if partition_by.len() == names.len() => {
                format!("{name} is the only column in its files")
            }
            Some(partition_by) => return Ok(ColumnChange { names, partition_by, before: table.schema_text().into() }),
        };
        Err(Error::Script(problem))
    }

    /// The header `after` the rewrite, with the columns as the table had them `before`.
    pub(super) fn keep_definitions(&self, before: Option<&Header>, mut after: Header) -> Result<Header, String> {
        if before.is_none_or(|table| table.schema_text() != self.before) {
            return Err("its columns are not as they were".into());
        }
        let columns = columns_of(&self.before).into_iter().filter_map(|mut column| {
            column["name"] = json!(self.names.iter().find(|(old, _)| column["name"] == **old)?.1);
            Some(column)
        });
        after.metadata["schemaString"] = json!({"type": "struct", "fields": columns.collect_vec()}).to_string().into();
        Ok(after)
    }
}

fn columns_of(schema: &str) -> Vec<Value> {
    serde_json::from_str::<Value>(schema).unwrap_or_default()["fields"].as_array().cloned().unwrap_or_default()
}
