//! What a worker's heartbeats, and the gaps between them, say of its progress. Nothing here decides anything.

use crate::config::HEARTBEAT_MS;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Attempt, Worker};

#[derive(Default)]
pub(crate) struct Vitals {
    pub heartbeat: Heartbeat,
    /// Since when every heartbeat has told of a stall. A pause or a new connection does not end that stall.
    stalled_since: Option<Millis>,
    /// When it was last heard in such a stall, or at its end.
    pub recovered_at: Millis,
}

impl Vitals {
    pub fn handle_heartbeat(&mut self, now: Millis, heartbeat: Heartbeat) {
        if heartbeat.stalled_ms > 0 || self.stalled_since.is_some() {
            self.recovered_at = now;
        }
        // After a pause of its whole process, a worker tells of a long stall that is already over.
        let began = now.saturating_sub(heartbeat.stalled_ms.min(HEARTBEAT_MS));
        self.stalled_since = self.stalled_since.or(Some(began)).filter(|_| heartbeat.stalled_ms > 0);
        self.heartbeat = heartbeat;
    }

    /// The worker will say again whatever still holds. A stall lasts until it says that it is over.
    pub fn forget_connection(&mut self) {
        self.heartbeat = Heartbeat { stalled_ms: self.heartbeat.stalled_ms, ..Heartbeat::default() };
    }

    pub fn hears_no_orders(&self) -> bool {
        self.heartbeat.silence_ms > HEARTBEAT_MS * 3 / 2
    }

    /// Whether the attempt has a slot, and does nothing with it.
    pub fn is_idle(&self, attempt: &Attempt) -> bool {
        self.heartbeat.idle_attempts.contains(&attempt.id)
    }
}

impl Worker {
    pub fn is_quiet(&self, now: Millis) -> bool {
        now > self.liveness.last_heard + HEARTBEAT_MS
    }

    /// For how long it has said that its disk or a slot makes no progress.
    pub fn reported_stall_ms(&self) -> Millis {
        let Vitals { heartbeat, stalled_since, .. } = &self.vitals;
        stalled_since.map_or(0, |since| heartbeat.stalled_ms.min(self.liveness.last_heard - since))
    }

    /// For how long it has said so, and then has said nothing.
    pub fn stall_ms(&self, now: Millis) -> Millis {
        self.reported_stall_ms() + if self.is_quiet(now) { now - self.liveness.last_heard } else { 0 }
    }

    /// Whether it computes or moves anything.
    pub fn is_working(&self, now: Millis) -> bool {
        let computes = self.attempts.values().any(|it| it.has_started() && !self.vitals.is_idle(it));
        (computes || self.vitals.heartbeat.transferred_bytes > 0) && !self.is_quiet(now)
    }
}

impl State {
    /// Whether the worker is stalled, or one of its attempts has for some seconds done nothing but wait for a store.
    /// One late heartbeat must not count, since the excluded are readmitted when all others hang, which stops reruns.
    pub fn hangs(&self, worker: &Worker) -> bool {
        worker.stall_ms(self.now) > 2 * HEARTBEAT_MS || worker.attempts.values().any(|it| self.waits_for_store(it))
    }

    /// Whether no other worker may be given work, or all that may hang while this one gets on.
    pub fn is_last(&self, id: WorkerId) -> bool {
        let gets_on = self.workers[&id].is_schedulable() && !self.hangs(&self.workers[&id]);
        self.schedulable_workers().all(|(other, worker)| other == id || (gets_on && self.hangs(worker)))
    }
}
