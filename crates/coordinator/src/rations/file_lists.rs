//! Rations memory among prepared scripts, which list every input file and are kept until their jobs end.
//!
//! They are in the job log, so a queue of them that filled one coordinator would fill its successors too. Each priority has a
//! budget of its own, so that no job waits for a less urgent one. But those below the default share one, since anybody may
//! ask for any number of them.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What the scripts of one priority may take together, as a multiple of `--planning-memory`.
const BUDGET_FACTOR: u64 = 4;
/// A script of this size, which is some 20,000 files, never waits.
const FREE_MIB: usize = 4;

pub struct FileLists {
    budget_mib: u32,
    budgets: Mutex<HashMap<i32, Arc<Semaphore>>>,
}

impl FileLists {
    pub fn new(planning_memory: u64) -> Self {
        let budget_mib = ((planning_memory >> 20) * BUDGET_FACTOR).try_into().unwrap_or(u32::MAX);
        Self { budget_mib, budgets: Mutex::default() }
    }

    /// The room is kept until the result is dropped. A script that is larger than the whole budget takes all of it.
    pub async fn take(&self, priority: i32, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let mib = Some(bytes >> 20).filter(|&mib| mib >= FREE_MIB)?.min(self.budget_mib as usize);
        let new_budget = || Arc::new(Semaphore::new(self.budget_mib as usize));
        let budget = self.budgets.lock().entry(priority.max(-1)).or_insert_with(new_budget).clone();
        // Tokio may otherwise make it wait although there is room, which a caller would take for a lack of it.
        tokio::task::unconstrained(budget.acquire_many_owned(mib as u32)).await.ok()
    }
}
