//! All that the worker knows of what tasks do.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use reweave_operators::{Context, Error, Report, StagePlan, Task};
use reweave_scheduler::Failure;

/// Is [`reweave_operators::run`], unless a test puts in its own.
pub type Engine = fn(&StagePlan, &Task, Context) -> Result<Report, Error>;

/// A stage's plan. It may hold thousands of cuts, so the first task to run decodes it for all.
pub struct Plan {
    encoded: Bytes,
    decoded: OnceLock<Result<Arc<StagePlan>, Failure>>,
}

impl Plan {
    pub fn new(encoded: Bytes) -> Arc<Self> {
        Arc::new(Self { encoded, decoded: OnceLock::new() })
    }

    pub fn decoded(&self) -> Result<Arc<StagePlan>, Failure> {
        self.decoded.get_or_init(|| StagePlan::decode(&self.encoded).map(Arc::new).map_err(undecodable)).clone()
    }
}

pub fn failure(error: Error) -> Failure {
    match error {
        Error::Query(message) => Failure::Query(message),
        Error::Transient(message) => Failure::Transient(message),
        Error::Access(message) => Failure::Access(message),
        Error::DiskFull => Failure::DiskFull,
        Error::NeedsMemory(bytes) => Failure::NeedsMemory(bytes),
        Error::Cancelled => Failure::Transient("it was cancelled".into()),
    }
}

pub fn undecodable(error: impl std::fmt::Display) -> Failure {
    Failure::Transient(format!("the worker cannot read the task; is it the coordinator's build? {error}"))
}
