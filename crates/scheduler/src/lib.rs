//! Decides which task runs where, and what a loss must redo.
//!
//! The scheduler is a state machine: [`Event`]s go in and [`Command`]s come out. It reads no clock and opens no
//! socket, so the same code runs in the coordinator and in the simulator.
//!
//! # What the coordinator around it must do
//!
//! - Append each [`Record`] to the job log, and hold back all other commands until the records before and beside
//!   them are durable. Many steps may share one batch.
//! - Give each (name, incarnation) a [`WorkerId`] that is never reused, and log it with the worker's address before
//!   any record uses it. A successor replays that map, so ids mean the same to every coordinator, and probes each
//!   worker that [`Scheduler::workers`] lists after [`Scheduler::restore`]. When a new incarnation takes a name or
//!   an address, send [`Probe::Gone`] for the old one.
//! - Send an order only on the connection that was current when it was given. After a new connection the scheduler
//!   works from the inventory, and repeats what is still wanted.
//! - To finish a job, check [`Scheduler::is_finished`] for its last stage, take the latest accepted reports, and
//!   send [`Event::JobEnded`], with no other event in between.

mod api;
mod config;
mod vocabulary;

pub use api::*;
pub use config::*;
pub use vocabulary::*;

pub struct Scheduler {}

#[allow(unused_variables)]
impl Scheduler {
    pub fn new(config: Config, now: Millis) -> Self {
        Self::restore(config, now, [])
    }

    /// Carries on from a predecessor's records, in their order. Those of ended jobs may be left out, and so may
    /// everything before the oldest live job. The workers that hold something are awaited as if they had just
    /// disconnected. `StageFinished` is not repeated: ask [`Scheduler::is_finished`].
    pub fn restore(config: Config, now: Millis, records: impl IntoIterator<Item = Record>) -> Self {
        Scheduler {}
    }

    /// Applies one event. Events about unknown jobs, attempts and workers are ignored.
    pub fn step(&mut self, now: Millis, event: Event) -> Vec<Command> {
        Vec::new()
    }

    /// Whether every task of the stage has a result that stems from the current version of its inputs.
    pub fn is_finished(&self, job: JobId, stage: StageId) -> bool {
        false
    }

    /// The job's stages, in order. Empty if the job is not live.
    pub fn progress(&self, job: JobId) -> Vec<StageProgress> {
        Vec::new()
    }

    /// Every worker that is not lost, by id.
    pub fn workers(&self) -> Vec<WorkerStatus> {
        Vec::new()
    }

    /// Whether no worker can take work.
    pub fn is_waiting_for_workers(&self) -> bool {
        true
    }
}
