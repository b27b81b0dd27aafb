//! What the rest of the worker tells its [session](crate::session).

use std::io;

use reweave_scheduler::{AttemptId, Failure, TaskId};
use tokio::sync::mpsc;

use crate::block_store::{StoredOutput, TaskResult};

pub type Outcome = Result<(TaskResult, Option<StoredOutput>), Failure>;

pub enum Event {
    Ready(AttemptId),
    Computing(AttemptId),
    /// Attempts and copies are followed by their tokio task, whose id tells them from aborted namesakes.
    Ended(AttemptId, tokio::task::Id, Outcome),
    Copied(TaskId, tokio::task::Id, io::Result<StoredOutput>),
    Source(Incarnation, Finding),
    /// The machine is about to be reclaimed.
    Drain,
}

/// Names one run of a worker's process. The coordinator's ids for them last only as long as a connection.
pub type Incarnation = u64;

/// What a reader here has found out about a source.
pub enum Finding {
    Unreachable { retries: u32 },
    Reachable,
    BadOutput(TaskId),
}

#[derive(Clone)]
pub struct Events(mpsc::UnboundedSender<Event>);

impl Events {
    pub fn channel() -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), receiver)
    }

    pub fn send(&self, event: Event) {
        // Nobody listens once the worker is exiting.
        let _ = self.0.send(event);
    }
}
