//! Ctrl-C, and the SIGTERM with which a scheduler such as Airflow stops a task.

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Interrupts {
    signals: [Signal; 2],
    pub has_come: bool,
}

impl Interrupts {
    pub fn listen() -> Result<Self> {
        Ok(Self { signals: [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?], has_come: false })
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.signals;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        self.has_come = true;
    }
}
