//! `/api/demand`: how many workers the jobs ask for, and which should go first if there are more.

use reweave_protocol::api::{Demand, Problem, ProblemKind};

use crate::api::handle::Coordinator;
use crate::jobs::demand::slots_wanted;

impl Coordinator {
    pub fn demand(&self) -> Result<Demand, Problem> {
        let active = self.active()?;
        let (mut workers, latest_size) = active.decide(|state| (state.removable_workers(), state.latest_worker_slots));
        workers.sort_by_key(|worker| worker.removal_cost_ms);
        let jobs = active.ledger.lock().jobs.clone();
        let slots_wanted = slots_wanted(jobs.values());
        // A worker that a successor has inherited has no slots until it is back.
        let sizes: Vec<u64> = workers.iter().map(|it| it.slots.into()).filter(|&slots| slots > 0).collect();
        let workers_wanted = match sizes.iter().sum() {
            0 if slots_wanted > 0 && !workers.is_empty() => {
                return Err(Problem::new(ProblemKind::Unavailable, "the workers have yet to reach this coordinator"));
            }
            0 => slots_wanted.div_ceil(latest_size.max(1)),
            slots => (u64::from(slots_wanted) * sizes.len() as u64).div_ceil(slots) as u32,
        };
        Ok(Demand { slots_wanted, workers_wanted, workers })
    }
}
