//! The messages that the rest of the worker sends to its [session](crate::session), which alone talks to the
//! coordinator.

use std::io;

use reweave_protocol::control::Incarnation;
use reweave_scheduler::{AttemptId, Digest, Failure, TaskId};
use tokio::sync::mpsc;

use crate::block_store::{StoredOutput, TaskResult};

pub type Outcome = Result<(TaskResult, Option<StoredOutput>), Failure>;

pub enum Event {
    /// The attempt has all its input, and waits for a slot.
    Ready(AttemptId),
    /// The attempt has taken a slot.
    Computing(AttemptId),
    /// The id is that of the tokio task which ran the attempt or the copy. By it the session ignores the result of one
    /// that it has aborted and started again.
    Ended(AttemptId, tokio::task::Id, Outcome),
    Copied(TaskId, tokio::task::Id, io::Result<StoredOutput>),
    SaveEnded(TaskId, tokio::task::Id, Option<Digest>),
    SaveChecked(TaskId, bool),
    Source(Incarnation, Finding),
    /// The machine is about to be reclaimed.
    Drain {
        notice: std::time::Duration,
    },
}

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
