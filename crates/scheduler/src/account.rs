//! What is held against one worker: the time that it has cost the others, and how often it was excluded for that.
//!
//! All of it fades. A readmitted worker may merely have been left alone, so it is on *probation* until it has done some work.

use crate::api::Evidence;
use crate::state::State;
use crate::vocabulary::*;
use crate::worker::{Exclusion, Worker};

/// The delay at which a worker is excluded. On probation it is an eighth of this.
pub(crate) const PATIENCE_MS: Millis = 4_000;
pub(crate) const PROBATION_MS: Millis = 10_000;
/// Each time fades by a millisecond in this many.
pub(crate) const FADING_ONE_IN: Millis = 10;
const FIRST_EXCLUSION_MS: Millis = 30_000;
/// To try a whole zone again in vain holds up every worker.
const ZONE_EXCLUSION_MS: Millis = 120_000;
pub(crate) const MOST_OFFENCES: u32 = 5;
/// An offence is forgotten after this long without an exclusion.
const OFFENCE_MS: Millis = 300_000;

#[derive(Default)]
pub(crate) struct Account {
    /// For how long any work has waited on it, less the progress that it made meanwhile. This decides its exclusion.
    pub delay_ms: Millis,
    /// The same for the readers of its outputs alone, and for its stalls. These decide whether its outputs are redone.
    pub awaited_ms: Millis,
    pub stalled_ms: Millis,
    /// The delay from cuts at either end of which it has been, whichever end was blamed.
    pub cut_ms: Millis,
    pub offences: u32,
    /// When it was last excluded, or last had an offence forgotten.
    clean_since: Millis,
    /// How much longer it must compute, since it was readmitted, to be trusted like the others.
    probation_ms: Millis,
    /// Whether its outputs were put out of reach since it was last trusted.
    was_bypassed: bool,
}

/// How a worker holds up work.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Symptom {
    /// It says nothing, or a slot or its disk makes no progress.
    Stalled,
    /// Its stalls have lasted longer in all than is waited out.
    Stuck,
    /// Readers wait for it. A cut means that their fetches fail, and are not just slow.
    Serving { is_cut: bool },
    /// It is heard in spells, and its readers wait even then.
    Limping,
    /// It is excluded for something else, and a job does nothing but wait for it.
    Halting,
    /// It waits for this source, which serves others well.
    Fetching { is_cut: bool, source: WorkerId },
    /// It gets little of its cores, or its attempts are overtaken.
    Computing,
    /// It talks, but what the coordinator sends does not reach it.
    OrdersDelayed,
    /// It is on the lesser side of a bad link between zones.
    Remote { is_cut: bool },
}

impl Symptom {
    pub fn is_cut(self) -> bool {
        matches!(
            self,
            Symptom::Serving { is_cut: true }
                | Symptom::Fetching { is_cut: true, .. }
                | Symptom::Remote { is_cut: true }
        )
    }

    pub fn evidence(self) -> Evidence {
        match self {
            Symptom::Stuck => Evidence::Stuck,
            _ if self.is_cut() => Evidence::Partitioned,
            _ => Evidence::Slow,
        }
    }
}

impl Account {
    pub fn is_on_probation(&self) -> bool {
        self.offences > 0 && self.probation_ms > 0
    }

    /// Whether its outputs have lately been waited for in vain, so that any trouble is likely to be more of the same.
    pub fn was_awaited_in_vain(&self) -> bool {
        self.was_bypassed && self.is_on_probation()
    }

    pub fn is_out_of_patience(&self) -> bool {
        self.delay_ms >= if self.is_on_probation() { PATIENCE_MS / 8 } else { PATIENCE_MS }
    }

    /// Each offence doubles it.
    pub fn exclusion_ms(&self, symptom: Symptom) -> Millis {
        let first_ms = if matches!(symptom, Symptom::Remote { .. }) { ZONE_EXCLUSION_MS } else { FIRST_EXCLUSION_MS };
        first_ms << (self.offences - 1)
    }

    pub fn begin_probation(&mut self, after: &Exclusion) {
        self.was_bypassed = after.is_bypassed || self.was_awaited_in_vain();
        (self.delay_ms, self.awaited_ms, self.stalled_ms, self.probation_ms) = (0, 0, 0, PROBATION_MS);
    }

    /// The worker is `None` if it is lost.
    pub fn fade(&mut self, state: &State, worker: Option<&Worker>, elapsed_ms: Millis) {
        let is_excluded = worker.is_some_and(|it| it.exclusion.is_some());
        // The last worker is never excluded, and must not run up hours.
        let most_ms = if is_excluded { Millis::MAX } else { state.config.stall_ms() };
        for ms in [&mut self.delay_ms, &mut self.awaited_ms, &mut self.stalled_ms, &mut self.cut_ms] {
            *ms = ms.saturating_sub(elapsed_ms / FADING_ONE_IN).min(most_ms);
        }
        // Only computing counts, or it would serve out its probation by trickling bytes off a slow disk.
        if let Some(heartbeat) = worker.filter(|it| it.is_working(state.now)).map(|it| &it.vitals.heartbeat) {
            let computed_ms = elapsed_ms * heartbeat.cpu_ms.min(heartbeat.elapsed_ms) / heartbeat.elapsed_ms.max(1);
            self.probation_ms = self.probation_ms.saturating_sub(computed_ms);
        }
        if is_excluded || state.now >= self.clean_since + OFFENCE_MS {
            (self.offences, self.clean_since) = (self.offences.saturating_sub(u32::from(!is_excluded)), state.now);
        }
    }
}
