//! The retries that a cancel must stop, though their tables have no stake of them: those that have asked about their ids and have
//! yet to send their jobs, and those that are being prepared elsewhere.

use std::collections::VecDeque;

use parking_lot::Mutex;
use reweave_delta::commit::{discard, open_to_ask, run_name, stake_name};
use reweave_protocol::User;
use reweave_protocol::api::{JobStatus, Submission};
use reweave_storage::{Stores, parse_location};
use reweave_tables::JobIdentity;
use url::Url;

use crate::log::record::Outcome;

/// A client may die before it sends its job, so the oldest are forgotten.
const MOST_EXPECTED: usize = 4096;

#[derive(Default)]
pub struct Retries(Mutex<VecDeque<Retry>>);

struct Retry {
    id: String,
    nonce: u64,
    user: String,
    cancelled_by: Option<String>,
    /// Whether its table knows of the cancel.
    is_barred: bool,
}

impl Retry {
    fn is(&self, submission: &Submission, user: &str) -> bool {
        (&self.id, self.nonce, &*self.user) == (&submission.id, submission.nonce, user)
    }

    fn is_of(&self, job: &JobStatus) -> bool {
        (&self.id, &self.user) == (&job.id, &job.user)
    }
}

impl Retries {
    pub fn expect(&self, submission: &Submission, user: &User) {
        let mut retries = self.0.lock();
        // Without a nonce, a later retry would be taken for the one that was cancelled.
        if submission.nonce != 0 && !retries.iter().any(|retry| retry.is(submission, &user.name)) {
            let (id, nonce, user) = (submission.id.clone(), submission.nonce, user.name.clone());
            retries.push_front(Retry { id, nonce, user, cancelled_by: None, is_barred: false });
            retries.truncate(MOST_EXPECTED);
        }
    }

    /// Returns whether there is one of which the id's table has yet to be told.
    pub fn cancel(&self, job: &JobStatus, by: &User) -> bool {
        let mut retries = self.0.lock();
        let open = retries.iter_mut().filter(|it| it.is_of(job) && !it.is_barred);
        open.map(|retry| retry.cancelled_by.insert(by.name.clone())).count() > 0
    }

    pub fn confirm(&self, job: &JobStatus) {
        self.0.lock().iter_mut().filter(|it| it.is_of(job)).for_each(|it| it.is_barred = it.cancelled_by.is_some());
    }

    /// The outcome that a job is to have at once, if it was cancelled on its way.
    pub fn outcome_of(&self, submission: &Submission, user: &str) -> Option<Outcome> {
        let by = self.0.lock().iter().find(|retry| retry.is(submission, user))?.cancelled_by.clone()?;
        Some(Outcome::Cancelled { by })
    }

    /// Call it once the job has been started, or attached to. One that was cancelled is kept, since it may be sent again.
    pub fn has_come(&self, submission: &Submission, user: &str) {
        self.0.lock().retain(|retry| !retry.is(submission, user) || retry.cancelled_by.is_some());
    }
}

/// An empty file beside a table, which shows other clusters a retry that has no stake there. One that is left behind costs an abort.
pub struct Sign {
    pub table: String,
    pub name: String,
}

impl Sign {
    pub fn name(job_id: &str, run: u32) -> String {
        format!("_reweave.retry-{}", run_name(job_id, run))
    }

    pub async fn remove(self, stores: &Stores) {
        if let Ok(table) = parse_location(&self.table)
            && let Ok(log) = open_to_ask(&table, stores).await
        {
            discard(&log, Some(log.root.clone().join(self.name))).await;
        }
    }
}

/// Whether anybody has begun this run, and has yet to give its verdict.
pub async fn has_begun(table: &Url, job: &JobIdentity, run: u32, stores: &Stores) -> reweave_tables::Result<bool> {
    let log = open_to_ask(table, stores).await?;
    // A sign goes only once the stake is there.
    for name in [Sign::name(&job.id, run), stake_name(&job.at(table).id, run)] {
        if log.head(&log.root.clone().join(name)).await?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}
