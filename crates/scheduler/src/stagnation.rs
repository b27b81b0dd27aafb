//! Tells when jobs have work to do and this coordinator's workers get nowhere with it.
//!
//! The coordinator may be cut off from all the sound workers. It need not know what ails the ones that it hears: a hung
//! mount, a failing disk and a process that hardly runs all look alike here.

use crate::state::State;
use crate::vocabulary::Millis;

#[derive(Default)]
pub(crate) struct Stagnation {
    /// Since a task last had its first result: the time in which no worker was working, less that in which one was.
    pub ms: Millis,
    last_tick: Millis,
}

impl Stagnation {
    pub fn handle_tick(&mut self, state: &State) {
        let elapsed_ms = state.now - std::mem::replace(&mut self.last_tick, state.now);
        let has_work = state.jobs.values().any(|job| job.stages.iter().any(|stage| !stage.is_finished()));
        self.ms = match has_work {
            false => 0,
            true if state.workers.values().any(|worker| worker.is_working(state.now)) => {
                self.ms.saturating_sub(elapsed_ms)
            }
            true => self.ms + elapsed_ms,
        };
    }
}
