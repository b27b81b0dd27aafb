//! The output of a job: a Delta table whose contents one commit replaces.

use std::time::Duration;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::execution::SendableRecordBatchStream;
use reweave_storage::Stores;
use serde::{Deserialize, Serialize};
use url::Url;

use crate::Result;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Destination {
    pub location: Url,
    /// The query's columns, in the types that Delta has.
    pub schema: SchemaRef,
    pub partition_by: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrittenFile {
    /// Relative to the table.
    pub path: String,
    pub bytes: u64,
    pub rows: u64,
    pub partition_values: Vec<Option<String>>,
}

/// Who has a version of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    Ours,
    Taken,
}

#[expect(unused_variables)]
impl Destination {
    pub async fn prepare(location: &Url, schema: &Schema, partition_by: &[String], stores: &Stores) -> Result<Self> {
        unimplemented!("tables cannot be written yet")
    }

    pub async fn next_version(&self, stores: &Stores) -> Result<u64> {
        unimplemented!("tables cannot be written yet")
    }

    /// After a transient error the outcome is unknown, and the same call must be repeated.
    pub async fn commit_at(
        &self,
        version: u64,
        job_tag: &str,
        files: &[WrittenFile],
        stores: &Stores,
    ) -> Result<Commit> {
        unimplemented!("tables cannot be written yet")
    }

    /// Deletes the files that the job wrote, apart from `keep`. Returns how many.
    pub async fn clean_up(&self, job_tag: &str, keep: &[WrittenFile], stores: &Stores) -> Result<usize> {
        unimplemented!("tables cannot be written yet")
    }

    /// Deletes the files that no version has needed for `older_than`, apart from those of live jobs. Returns how many.
    pub async fn expire(&self, older_than: Duration, live_job_tags: &[String], stores: &Stores) -> Result<usize> {
        unimplemented!("tables cannot be written yet")
    }
}

#[expect(unused_variables)]
pub async fn write(
    to: &Destination,
    job_tag: &str,
    attempt_tag: &str,
    rows: SendableRecordBatchStream,
    stores: &Stores,
    memory: usize,
) -> datafusion::error::Result<Vec<WrittenFile>> {
    unimplemented!("tables cannot be written yet")
}
