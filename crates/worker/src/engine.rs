//! All that the worker knows of what tasks do. Tests put in their own.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use reweave_operators::{Context, Error, StagePlan, Task};
use reweave_scheduler::Failure;
use reweave_shuffle::Read;
use tokio::sync::OwnedSemaphorePermit;

pub trait Engine: Send + Sync {
    fn reads(&self, task: &[u8]) -> Result<Vec<Read>, Failure>;
    /// Begins to download the task's files, if it has any.
    fn start_download(&self, plan: Arc<Plan>, task: &[u8], context: &mut Context, room: OwnedSemaphorePermit);
    /// Blocks. Unless the result is durable, it is then at `context.output`.
    fn run(&self, plan: &Plan, task: &[u8], context: Context) -> Result<Computed, Failure>;
}

/// A stage's plan. It may hold thousands of cuts, so the first task to run decodes it for all.
pub struct Plan {
    encoded: Bytes,
    decoded: OnceLock<Result<Arc<StagePlan>, Failure>>,
}

impl Plan {
    pub fn new(encoded: Bytes) -> Arc<Self> {
        Arc::new(Self { encoded, decoded: OnceLock::new() })
    }

    fn decoded(&self) -> Result<Arc<StagePlan>, Failure> {
        self.decoded.get_or_init(|| StagePlan::decode(&self.encoded).map(Arc::new).map_err(undecodable)).clone()
    }
}

pub struct Computed {
    pub report: Bytes,
    pub digest: u64,
    pub is_durable: bool,
}

pub struct Operators;

impl Engine for Operators {
    fn reads(&self, task: &[u8]) -> Result<Vec<Read>, Failure> {
        Ok(Task::decode(task).map_err(undecodable)?.reads().cloned().collect())
    }

    fn start_download(&self, plan: Arc<Plan>, task: &[u8], context: &mut Context, room: OwnedSemaphorePermit) {
        if let Some(task) = Task::decode(task).ok().filter(|task| !task.files.is_empty()) {
            context.start_download(move || plan.decoded().ok(), task, room);
        }
    }

    fn run(&self, plan: &Plan, task: &[u8], context: Context) -> Result<Computed, Failure> {
        let (plan, task) = (plan.decoded()?, Task::decode(task).map_err(undecodable)?);
        match reweave_operators::run(&plan, &task, context) {
            Ok(report) => {
                Ok(Computed { report: report.encode(), digest: report.digest, is_durable: plan.is_durable() })
            }
            Err(Error::Query(message)) => Err(Failure::Query(message)),
            Err(Error::Transient(message)) => Err(Failure::Transient(message)),
            Err(Error::DiskFull) => Err(Failure::DiskFull),
            Err(Error::NeedsMemory(bytes)) => Err(Failure::NeedsMemory(bytes)),
            Err(Error::Cancelled) => Err(Failure::Transient("it was cancelled".into())),
        }
    }
}

fn undecodable(error: impl std::fmt::Display) -> Failure {
    Failure::Transient(format!("the worker cannot read the task; is it the coordinator's build? {error}"))
}
