//! Makes each fault happen, and tells the oracle what it excuses.

use rand::Rng;
use rand::seq::IteratorRandom;
use reweave_scheduler::*;

use crate::fault_kinds::{Cut, Defect, FOR_EVER_MS, Fault, Sickness};
use crate::machines::Death;
use crate::world::{Alarm, COORDINATOR, PULSE_MS, World};

impl World<'_> {
    pub fn inject(&mut self, fault: Fault) {
        let now = self.now;
        let living: Vec<WorkerId> =
            (0..).zip(&self.workers).filter(|(_, it)| it.death.is_none()).map(|it| it.0).collect();
        let victim = living.iter().copied().choose(&mut self.random);
        if self.setup.trace {
            println!("{now:>7} FAULT {fault:?}, victim {victim:?}");
        }
        match (fault, victim) {
            (Fault::Join, _) => self.join(),
            (Fault::Cancel(job), _) => self.tell(Event::JobEnded(job)),
            (Fault::StorageErrors(ms), _) => self.storage_errs_until = now + ms,
            (Fault::OverflowOutage(ms), _) => {
                self.store.down_until = self.store.down_until.max(now + ms);
                self.oracle.excuse_store();
            }
            (Fault::SlowOverflow(ms), _) => self.store.delay_ms = ms,
            (Fault::SlowOverflowReads(ms), _) => self.store.read_delay_ms = ms,
            (Fault::CorruptSavedOutput, _) => self
                .store
                .files
                .values_mut()
                .choose(&mut self.random)
                .into_iter()
                .for_each(|is_sound| *is_sound = false),
            (Fault::CrashCoordinator(ms), _) if self.coordinator.scheduler.is_some() => {
                let batch_is_saved = self.random.random();
                self.crash_coordinator(batch_is_saved);
                self.at(now + ms, Alarm::TakeOver);
            }
            (Fault::PauseCoordinator(ms), _) if self.coordinator_runs() => self.coordinator.paused_until = now + ms,
            (Fault::CutCoordinator(ms), _) => {
                self.cut(Some(COORDINATOR), None, ms);
                self.cut(None, Some(COORDINATOR), ms);
                self.oracle.excuse_everyone(ms);
            }
            (Fault::Reclaim(id), _) if living.contains(&id) => self.die(id, Death::Process),
            (Fault::Kill, Some(id)) => self.die(id, Death::Process),
            (Fault::Vanish, Some(id)) => self.die(id, Death::Host),
            (Fault::Drain(ms), Some(id)) => self.give_notice(id, ms, 0),
            (Fault::Notice(id, ms), _) if living.contains(&id) => self.give_notice(id, ms, ms),
            (Fault::Stall(ms), Some(id)) => self.stall(id, ms),
            (Fault::Freeze(ms), Some(id)) => {
                self.stall(id, ms);
                self.cut_off(id, Cut::Everyone, ms, &living);
            }
            (Fault::Cut(cut, ms), Some(id)) => self.cut_off(id, cut, ms, &living),
            (Fault::StallLink(id, ms), _) => {
                self.worker(id).link_stalled_until = now + ms;
                self.oracle.excuse_reruns(id);
            }
            (Fault::Unheard(id, ms), _) => {
                self.worker(id).unheard_until = now + ms;
                self.oracle.note_absence(id, ms);
            }
            (Fault::CutOffEvery(one_in, ms), _) => {
                let (far, near): (Vec<WorkerId>, Vec<WorkerId>) = living.iter().partition(|&id| id % one_in == 0);
                for (&far, &near) in far.iter().flat_map(|far| near.iter().map(move |near| (far, near))) {
                    self.cut(Some(far), Some(near), ms);
                    self.cut(Some(near), Some(far), ms);
                }
            }
            (Fault::BreakConnection, Some(id)) => self.break_link(id),
            (Fault::Slow, Some(id)) => {
                self.worker(id).slowdown = 10;
                self.oracle.excuse_slowness(id);
            }
            (Fault::Sicken(sickness, ms), Some(id)) => self.sicken(id, sickness, ms),
            (Fault::Ail(id, sickness, ms), _) if living.contains(&id) => self.sicken(id, sickness, ms),
            (Fault::Break(id, defect), _) if living.contains(&id) => self.break_worker(id, defect, &living),
            (Fault::FullDisk(ms), Some(id)) => {
                self.worker(id).full_until = now + ms;
                self.oracle.disk_was_full = true;
                self.oracle.excuse_reruns(id);
            }
            (Fault::CorruptOutput, Some(id)) => {
                let worker = &mut self.workers[id as usize];
                if let Some(output) = worker.disk.values_mut().choose(&mut self.random) {
                    output.corrupt = true;
                    worker.deletions += 1;
                    self.oracle.excuse_reruns(id);
                }
            }
            (Fault::Misread, Some(id)) => {
                let mut attempts = self.workers[id as usize].attempts.iter_mut();
                if let Some((id, attempt)) = attempts.find(|(id, _)| !self.setup.shape(id.task).dependencies.is_empty())
                {
                    attempt.gathering.digest ^= self.random.random::<Digest>();
                    self.oracle.excuse_misreading(id.task);
                }
            }
            _ => {}
        }
    }

    fn give_notice(&mut self, id: WorkerId, ms: Millis, known_ms: Millis) {
        self.worker(id).deadline = Some(self.now + known_ms);
        self.oracle.excuse_loss(id);
        if self.is_awake(id) {
            self.say(id, News::Draining { left_ms: known_ms });
        }
        self.at(self.now + ms, Alarm::Fault(Fault::Reclaim(id)));
    }

    fn break_worker(&mut self, id: WorkerId, defect: Defect, living: &[WorkerId]) {
        self.oracle.excuse_reruns(id);
        self.worker(id).defect = Some(defect);
        match defect {
            Defect::Sick(sickness) => {
                self.sicken(id, sickness, FOR_EVER_MS);
                // Several such workers are a cut, of which either end may have to make way.
                if sickness == Sickness::DropsLargePackets {
                    living.iter().for_each(|&peer| self.oracle.excuse_reruns(peer));
                }
            }
            Defect::FullDisk => self.worker(id).full_until = FOR_EVER_MS,
            Defect::HungMount => self.oracle.note_unreliable(id),
            Defect::KeepsStalling(ms) => {
                self.oracle.note_unreliable(id);
                self.stall(id, ms);
                self.at(self.now + ms + PULSE_MS, Alarm::Fault(Fault::Break(id, defect)));
            }
            Defect::Unreachable => {
                living.iter().filter(|&&peer| peer != id).for_each(|&peer| self.cut(Some(peer), Some(id), FOR_EVER_MS))
            }
            Defect::ReachesNobody => {
                living.iter().filter(|&&peer| peer != id).for_each(|&peer| self.cut(Some(id), Some(peer), FOR_EVER_MS))
            }
            Defect::MissingMount | Defect::FailingDisk | Defect::GarblingDisk => {}
        }
    }

    fn stall(&mut self, id: WorkerId, ms: Millis) {
        if !self.is_awake(id) {
            return;
        }
        self.oracle.note_absence(id, ms);
        let worker = &mut self.workers[id as usize];
        worker.stalled_until = self.now + ms;
        for (&id, attempt) in &mut worker.attempts {
            (attempt.due, attempt.gathering.due) = (attempt.due + ms, attempt.gathering.due + ms);
            if attempt.started_at.is_some() && !self.setup.config.wait_out_silence {
                worker.stalls.push((id, ms));
            }
        }
    }

    fn cut_off(&mut self, id: WorkerId, cut: Cut, ms: Millis, living: &[WorkerId]) {
        self.oracle.excuse_reruns(id);
        match cut {
            Cut::Everyone => {
                self.cut(Some(id), None, ms);
                self.cut(None, Some(id), ms);
            }
            Cut::Inbound => self.cut(None, Some(id), ms),
            Cut::Outbound => self.cut(Some(id), None, ms),
            Cut::ToCoordinator => self.cut(Some(id), Some(COORDINATOR), ms),
            Cut::FromCoordinator => self.cut(Some(COORDINATOR), Some(id), ms),
            Cut::Peers(percent) => {
                for (from, to) in living.iter().flat_map(|&peer| [(id, peer), (peer, id)]) {
                    if self.random.random_ratio(percent, 100) {
                        self.cut(Some(from), Some(to), ms);
                    }
                }
                return;
            }
        }
        self.oracle.note_absence(id, ms);
    }

    fn cut(&mut self, from: Option<WorkerId>, to: Option<WorkerId>, ms: Millis) {
        let until = self.cuts.entry((from, to)).or_default();
        *until = (*until).max(self.now + ms);
        // Where two workers cannot talk, either may have to make way.
        if let (Some(from), Some(to)) = (from, to) {
            [from, to].into_iter().filter(|&end| end != COORDINATOR).for_each(|end| self.oracle.excuse_reruns(end));
        }
    }
}
