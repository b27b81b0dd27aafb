//! The rows of `system.jobs`. They have no script and no error's text, which would be most of their bytes.

use anyhow::Result;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamWriter;
use arrow::json::ReaderBuilder;
use reweave_protocol::api::{Code, Cost, JobState, JobStatus};
use serde::Serialize;

/// A part then has a few megabytes.
pub const ROWS_PER_PART: usize = 20_000;

/// Times are in microseconds.
#[derive(Serialize)]
pub struct Row {
    pub id: String,
    pub user_name: String,
    state: JobState,
    priority: i32,
    pub submitted_at: u64,
    started_at: Option<u64>,
    ended_at: Option<u64>,
    deadline: Option<u64>,
    #[serde(flatten)]
    cost: Cost,
    error_code: Option<Code>,
    output: Option<String>,
    pub is_latest_run: bool,
}

impl Row {
    pub fn new(job: JobStatus, is_latest_run: bool) -> Self {
        let micros = |ms: u64| ms.saturating_mul(1000);
        Row {
            output: job.table_name.map(|(schema, name)| format!("{schema}.{name}")).or(job.table),
            id: job.id,
            user_name: job.user,
            state: job.state,
            priority: job.priority,
            submitted_at: micros(job.submitted_ms),
            started_at: job.started_ms.map(micros),
            ended_at: job.ended_ms.map(micros),
            deadline: job.deadline_ms.map(micros),
            cost: job.cost,
            error_code: job.code,
            is_latest_run,
        }
    }
}

/// The rows as one Arrow IPC stream. It fails if the schema lacks one of their fields.
pub fn encode_rows(rows: &[Row], schema: SchemaRef) -> Result<Vec<u8>> {
    let mut decoder = ReaderBuilder::new(schema.clone()).with_strict_mode(true).build_decoder()?;
    decoder.serialize(rows)?;
    let mut stream = StreamWriter::try_new(Vec::new(), &schema)?;
    decoder.flush()?.iter().try_for_each(|batch| stream.write(batch))?;
    Ok(stream.into_inner()?)
}
