//! What to do when a reader cannot reach a source, though both talk to the coordinator.
//!
//! Nearly every reader needs nearly every source, so the two cannot work on one job. One of them is *exiled*: it gets
//! no work for a while. If that is the reader, its waiting tasks move and nothing is redone. If it is the source, its
//! outputs are doubtful, and those that hold the job up are redone elsewhere.
//!
//! This cannot loop. Each verdict takes one end of a cut out of use, the last worker is never taken, and each exile of
//! a worker lasts twice as long as its last.

use std::collections::BTreeMap;

use crate::health::{Exile, QUIET_MS, Reach};
use crate::*;

const FIRST_EXILE_MS: Millis = 30_000;

impl Scheduler {
    /// A report is only evidence. Most are about workers that `health` is about to judge.
    pub(crate) fn note_cut(&mut self, reader: WorkerId, source: WorkerId, retries: u32) {
        if self.workers.contains_key(&source) && !self.cuts.contains_key(&(reader, source)) {
            self.cuts.insert((reader, source), self.now);
            self.record(Record::SourceReported { worker: reader, source, retries });
        }
    }

    pub(crate) fn check_partitions(&mut self) {
        let (now, nobody_is_left) = (self.now, self.is_waiting_for_workers());
        self.pardon(|exile| nobody_is_left || exile.until <= now);

        let is_confirmed =
            |(&cut, &since): (&(WorkerId, WorkerId), &Millis)| self.is_confirmed(cut, since).then_some(cut);
        let confirmed: Vec<(WorkerId, WorkerId)> = self.cuts.iter().filter_map(is_confirmed).collect();
        if confirmed.is_empty() {
            return;
        }
        let (mut accusations, mut accusers) = (BTreeMap::<WorkerId, u32>::new(), BTreeMap::<WorkerId, u32>::new());
        let past = self.workers.iter().filter_map(|(&id, worker)| Some((id, worker.exile?.accuses?)));
        for (reader, source) in self.cuts.keys().copied().chain(past.filter(|cut| !self.cuts.contains_key(cut))) {
            *accusations.entry(reader).or_default() += u32::from(self.workers.contains_key(&source));
            *accusers.entry(source).or_default() += 1;
        }
        for (reader, source) in confirmed {
            // An earlier verdict may have settled this one.
            if !self.is_confirmed((reader, source), 0) {
                continue;
            }
            let reader_is_last = self.rotation().all(|worker| worker == reader);
            if reader_is_last || accusers[&source] > accusations[&reader] || self.workers[&source].exile.is_some() {
                self.exile(source, None);
                self.pardon(|exile| exile.accuses == Some(source));
            } else {
                self.exile(reader, Some(source));
            }
        }
    }

    /// Whether the cut holds up a task, and has lasted while both its ends were well.
    fn is_confirmed(&self, (reader, source): (WorkerId, WorkerId), since: Millis) -> bool {
        // After an absence, fetches that are backing off need time to find out that it is over.
        let is_steady = |id: WorkerId| self.now >= self.workers[&id].steady_since + 3 * QUIET_MS;
        self.now >= since + QUIET_MS
            && self.reach(source) == Reach::Readable
            && self.workers[&reader].suspicion.is_none()
            && is_steady(reader)
            && is_steady(source)
            && self.workers[&reader].next_to_start().is_some()
    }

    fn exile(&mut self, id: WorkerId, accuses: Option<WorkerId>) {
        let now = self.now;
        let worker = self.worker_mut(id);
        let until = now + (FIRST_EXILE_MS << worker.exiles.min(10));
        worker.exile = Some(Exile { until, accuses });
        worker.exiles += 1;
        self.withdraw_unstarted(id);
        self.judge(id);
    }

    fn pardon(&mut self, deserves: impl Fn(Exile) -> bool) {
        for id in self.workers_that(|worker| worker.exile.is_some_and(&deserves)) {
            self.worker_mut(id).exile = None;
            self.judge(id);
        }
    }
}
