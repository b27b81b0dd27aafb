//! Lets a cluster finish its jobs and take no more, so that it can be upgraded.
//!
//! A drain is not logged. So it ends with the process, and the new version takes jobs at once.

use std::sync::atomic::Ordering::SeqCst;

use reweave_protocol::User;
use reweave_protocol::api::{Problem, ProblemKind};
use tokio::time::sleep;

use crate::api::handle::Coordinator;
use crate::log::LEASE_INTERVAL;

impl Coordinator {
    /// Returns how many jobs the log still holds. Once a drain has left none, another version can take the log over.
    pub async fn set_draining(&self, is_draining: bool, user: &User) -> Result<usize, Problem> {
        if !user.admin {
            return Err(Problem::new(ProblemKind::Forbidden, "only an admin may begin or end a drain"));
        }
        let active = self.active()?;
        if self.process.is_draining.swap(is_draining, SeqCst) != is_draining {
            tracing::info!(user = user.name, "{}", if is_draining { "draining" } else { "taking jobs again" });
        }
        // A submission checks the flag and enters the ledger in one decision, so none is missed here.
        let jobs = active.decide(|_| active.ledger.lock().jobs.len());
        // The log's last entry must be one that was written while no job was live.
        let entry = active.newest_entry.load(SeqCst);
        while is_draining && jobs == 0 && self.active()?.newest_entry.load(SeqCst) == entry {
            sleep(LEASE_INTERVAL / 10).await;
        }
        Ok(jobs)
    }

    pub(crate) fn check_takes_jobs(&self) -> Result<(), Problem> {
        match self.process.is_draining.load(SeqCst) {
            true => {
                Err(Problem::new(ProblemKind::Busy, "the cluster is draining, and takes no new job: try again later"))
            }
            false => Ok(()),
        }
    }
}
