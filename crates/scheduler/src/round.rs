//! Chooses among thousands of workers by comparing a few.
//!
//! Which worker is furthest behind, or will be free soonest, changes with the clock, so no index can say. To compare all
//! for each task that moves would cost tasks times workers. So a search compares a *handful*, and the next search goes on
//! where it stopped. The best of a handful is nearly as good, and in a small cluster the handful is everybody.
//!
//! A search that finds nobody takes further handfuls, but all searches together only go round once for each tick.

use std::cell::Cell;

use crate::state::State;
use crate::vocabulary::WorkerId;

pub(crate) const HANDFUL: usize = 32;

#[derive(Default)]
pub(crate) struct Round {
    next: Cell<WorkerId>,
    /// How many workers may still be looked at in vain before the next tick.
    spare_looks: Cell<usize>,
}

impl Round {
    pub fn handle_tick(&self, state: &State) {
        self.spare_looks.set(state.workers.len());
    }

    /// `workers_from` gives the candidates in the order of their ids, from this id on. `choose` is given each handful.
    pub fn search<T, Workers: Iterator<Item = WorkerId>>(
        &self,
        workers_from: impl Fn(WorkerId) -> Workers,
        choose: impl Fn(&[WorkerId]) -> Option<T>,
    ) -> Option<T> {
        let first = self.next.get();
        let mut workers = workers_from(first).chain(workers_from(0).take_while(|&id| id < first)).fuse();
        loop {
            let mut handful: Vec<WorkerId> = workers.by_ref().take(HANDFUL).collect();
            self.next.set(handful.last()? + 1);
            handful.sort_unstable();
            if let Some(chosen) = choose(&handful) {
                return Some(chosen);
            }
            self.spare_looks.set(self.spare_looks.get().checked_sub(HANDFUL)?);
        }
    }
}
