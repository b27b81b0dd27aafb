//! A job's story as users get it. From these alone, a checker can work out which reruns were allowed.

use std::sync::Arc;

use reweave_scheduler::{Evidence, Reason};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub time_ms: u64,
    #[serde(flatten)]
    pub kind: EventKind,
}

/// An `attempt` counts a task's starts from 1. A `worker` is a worker's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum EventKind {
    JobSubmitted {
        job: String,
        user: String,
    },
    JobResumed {
        job: String,
    },
    /// A `SELECT` ends with this too, and has no version.
    JobCommitted {
        job: String,
        version: Option<u64>,
    },
    JobFailed {
        job: String,
        error: String,
    },
    StagePlanned {
        stage: u32,
        title: Box<str>,
        /// Whether its results outlive the workers.
        durable: bool,
        tasks: Arc<[PlannedTask]>,
        /// The sizes of its input's partitions, before any was split.
        partition_bytes: Arc<[u64]>,
    },
    PartitionSplit {
        stage: u32,
        /// The stage that wrote the partition.
        source: u32,
        pieces: u32,
        rows: u64,
        share: f64,
        key: Option<String>,
    },
    TaskStarted {
        stage: u32,
        task: u32,
        attempt: u32,
        worker: Arc<str>,
        reason: Reason,
    },
    TaskFinished {
        stage: u32,
        task: u32,
        attempt: u32,
        worker: Arc<str>,
        rows_in: u64,
        rows_out: u64,
        bytes_out: u64,
        cpu_ms: u64,
    },
    /// A started attempt ended without a result.
    TaskStopped {
        stage: u32,
        task: u32,
        attempt: u32,
        worker: Arc<str>,
        cause: String,
    },
    OutputCopied {
        stage: u32,
        task: u32,
        worker: Arc<str>,
        bytes: u64,
    },
    OutputDropped {
        stage: u32,
        task: u32,
        worker: Arc<str>,
        bytes: u64,
    },
    SourceReported {
        worker: Arc<str>,
        source: Arc<str>,
        retries: u32,
    },
    WorkerSuspected {
        worker: Arc<str>,
        evidence: Evidence,
    },
    WorkerReturned {
        worker: Arc<str>,
        evidence: String,
    },
    WorkerLost {
        worker: Arc<str>,
        evidence: Evidence,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedTask {
    pub task: u32,
    pub reads: Vec<PlannedRead>,
    pub input_bytes: u64,
}

/// Each range is from its first number up to, and without, its second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PlannedRead {
    pub stage: u32,
    pub producers: [u32; 2],
    pub partitions: [u32; 2],
}

/// Writes one JSON object a line.
pub fn write_lines(events: &[Event], mut out: impl std::io::Write) -> std::io::Result<()> {
    events.iter().try_for_each(|event| {
        serde_json::to_writer(&mut out, event)?;
        out.write_all(b"\n")
    })
}
