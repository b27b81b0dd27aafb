//! The retries that have asked about their ids, and have yet to send their jobs. A cancel in between must stop them too.

use std::collections::VecDeque;

use parking_lot::Mutex;
use reweave_protocol::User;
use reweave_protocol::api::Submission;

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
    fn is(&self, submission: &Submission) -> bool {
        (&self.id, self.nonce) == (&submission.id, submission.nonce)
    }
}

impl Retries {
    pub fn expect(&self, submission: &Submission, user: &User) {
        let mut retries = self.0.lock();
        // Without a nonce, a later retry would be taken for the one that was cancelled.
        if submission.nonce != 0 && !retries.iter().any(|retry| retry.is(submission)) {
            let (id, nonce, user) = (submission.id.clone(), submission.nonce, user.name.clone());
            retries.push_front(Retry { id, nonce, user, cancelled_by: None, is_barred: false });
            retries.truncate(MOST_EXPECTED);
        }
    }

    /// Returns whether there is one of which the id's table has yet to be told.
    pub fn cancel(&self, id: &str, by: &User) -> bool {
        let mut retries = self.0.lock();
        let open = retries.iter_mut().filter(|it| it.id == id && !it.is_barred && (by.admin || it.user == by.name));
        open.map(|retry| retry.cancelled_by.insert(by.name.clone())).count() > 0
    }

    pub fn confirm(&self, id: &str) {
        self.0.lock().iter_mut().filter(|it| it.id == id).for_each(|it| it.is_barred = it.cancelled_by.is_some());
    }

    /// The outcome that a job is to have at once, if it was cancelled on its way.
    pub fn outcome_of(&self, submission: &Submission) -> Option<Outcome> {
        let by = self.0.lock().iter().find(|retry| retry.is(submission))?.cancelled_by.clone()?;
        Some(Outcome::Cancelled { by })
    }

    /// Call it once the job has been started, or attached to. One that was cancelled is kept, since it may be sent again.
    pub fn has_come(&self, submission: &Submission) {
        self.0.lock().retain(|retry| !retry.is(submission) || retry.cancelled_by.is_some());
    }
}
