//! Who holds what, for the status of a job that waits.

use reweave_limits::Rivals;
use reweave_protocol::ANONYMOUS;

use super::CoordinatorState;

impl CoordinatorState {
    pub fn rivals(&self) -> Rivals {
        let names = self.jobs.iter().map(|(&id, job)| match (&*job.request.user, &job.request.name) {
            (ANONYMOUS, name) => (id, name.clone()),
            (user, name) => (id, format!("{user}/{name}")),
        });
        Rivals { occupancy: self.scheduler.occupancy(), names: names.collect() }
    }
}
