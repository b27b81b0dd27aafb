//! How fast a worker is.
//!
//! There are two kinds of evidence. The time that its finished tasks took says how much work it should be given. The
//! [`Rates`] in its heartbeats are coarser, but they also come from a worker that is too sick to finish anything.

use crate::estimates::TRANSFER_BYTES_PER_MS;
use crate::vocabulary::{Heartbeat, Millis};

/// A worker is behind when its peers make this many times its progress, and an attempt is slow when it takes this many
/// times what its input size leads one to expect.
pub(crate) const SLOW_FACTOR: u64 = 3;
/// A worker's speed is mostly that of its last tasks, this many of them.
const REMEMBERED_TASKS: f64 = 16.0;
/// A worker is taken to have worked this long at the usual speed, so that a few short tasks prove nothing.
const PRIOR_MS: f64 = 500.0;
/// A whole core moves no more parts than this if they miss the page cache, however small they are.
const PARTS_PER_MS: u64 = 10;

/// Cheap machines differ severalfold. If their homes were equal, the fast would have to steal a fifth of every shuffle,
/// which would then move twice.
#[derive(Default)]
pub(crate) struct Speed {
    /// How long its latest tasks would have taken at their stages' mean rate, and how long they took.
    usual_ms: f64,
    own_ms: f64,
    /// What it has shown that it can do.
    pub rates: Rates,
}

#[derive(Clone, Copy)]
pub(crate) struct Rates {
    pub transfer_bytes_per_ms: f64,
    /// The fraction of a core that a slot gets while it has work, or 0 until that has been measured.
    pub cpu_fraction: f64,
}

/// A worker that has had little to move has shown nothing, so it is taken to have a modest link.
impl Default for Rates {
    fn default() -> Self {
        Rates { transfer_bytes_per_ms: 10_000.0, cpu_fraction: 0.0 }
    }
}

/// The part of the time that is lost at this rate: 1 with no progress, and below 0 while it catches up.
fn lag(rate: f64, peers_rate: f64) -> f64 {
    if rate == 0.0 { 1.0 } else { 1.0 - rate * SLOW_FACTOR as f64 / peers_rate }
}

impl Heartbeat {
    /// The CPU time that its transfers may have taken.
    pub(crate) fn transfer_ms(&self) -> Millis {
        self.transferred_bytes / TRANSFER_BYTES_PER_MS + self.parts_ms()
    }

    fn parts_ms(&self) -> Millis {
        (self.transferred_parts / PARTS_PER_MS).min(self.elapsed_ms)
    }
}

impl Rates {
    pub fn of(heartbeat: &Heartbeat) -> Self {
        Rates {
            transfer_bytes_per_ms: heartbeat.transferred_bytes as f64 / heartbeat.elapsed_ms.max(1) as f64,
            cpu_fraction: heartbeat.cpu_ms as f64 / heartbeat.computing_ms.max(1) as f64,
        }
    }

    /// The [`lag`] of a worker's transfers behind these rates. Tiny parts fill a sound core at a few MB/s, so their number
    /// is progress too.
    pub fn transfer_lag(self, heartbeat: &Heartbeat) -> f64 {
        let by_parts = lag(heartbeat.parts_ms() as f64, heartbeat.elapsed_ms as f64);
        lag(Rates::of(heartbeat).transfer_bytes_per_ms, self.transfer_bytes_per_ms).min(by_parts)
    }

    /// The [`lag`] of its cores. Moving bytes is work too, and may leave a task little of its core.
    pub fn cpu_lag(self, heartbeat: &Heartbeat) -> f64 {
        let cpu_ms = heartbeat.cpu_ms + heartbeat.transfer_ms();
        lag(cpu_ms as f64 / heartbeat.computing_ms.max(1) as f64, self.cpu_fraction)
    }

    /// With under a tenth of a core each, it is chance which worker is kept waiting.
    pub fn are_starved(self) -> bool {
        self.cpu_fraction > 0.0 && self.cpu_fraction < 0.1
    }

    /// The median of each rate, over the workers for which it has been measured. Of two values it is the greater.
    pub fn median(all: &[Rates]) -> Self {
        let median = |rate: fn(&Rates) -> f64| {
            let mut values: Vec<f64> = all.iter().map(rate).filter(|&value| value > 0.0).collect();
            let middle = values.len() / 2;
            if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(middle, f64::total_cmp).1 }
        };
        Rates {
            transfer_bytes_per_ms: median(|it| it.transfer_bytes_per_ms),
            cpu_fraction: median(|it| it.cpu_fraction),
        }
    }
}

impl Speed {
    pub fn handle_heartbeat(&mut self, heartbeat: &Heartbeat) {
        let (rates, latest) = (&mut self.rates, Rates::of(heartbeat));
        // Unless somebody waits for it, what it moved says only what it can do at the least.
        rates.transfer_bytes_per_ms = rates.transfer_bytes_per_ms.max(latest.transfer_bytes_per_ms);
        if heartbeat.computing_ms * 10 > heartbeat.elapsed_ms {
            rates.cpu_fraction = latest.cpu_fraction;
        }
    }

    /// Called while transfers wait for this worker, so that what it moved in this heartbeat is all that it can.
    pub fn handle_saturation(&mut self, heartbeat: &Heartbeat) {
        let rate = &mut self.rates.transfer_bytes_per_ms;
        *rate = rate.midpoint(Rates::of(heartbeat).transfer_bytes_per_ms);
    }

    /// Whether several peers have waited for it while it moved little, and it has never done better since.
    pub fn has_proved_slow_to_transfer(&self) -> bool {
        lag(self.rates.transfer_bytes_per_ms, Rates::default().transfer_bytes_per_ms) > 0.0
    }

    pub fn handle_task_finished(&mut self, usual_ms: Millis, own_ms: Millis) {
        self.usual_ms += usual_ms as f64 - self.usual_ms / REMEMBERED_TASKS;
        self.own_ms += own_ms as f64 - self.own_ms / REMEMBERED_TASKS;
    }

    /// How many times as fast as the usual worker it computes.
    pub fn factor(&self) -> f64 {
        ((self.usual_ms + PRIOR_MS) / (self.own_ms + PRIOR_MS)).clamp(0.1, 3.0)
    }

    /// How long it takes for what the usual worker does in this time.
    pub fn scale(&self, usual_ms: Millis) -> Millis {
        (usual_ms as f64 / self.factor()) as Millis
    }

    pub fn is_very_slow(&self) -> bool {
        self.factor() < 1.0 / 3.0
    }

    /// The factor rounded to eighths, since a smaller difference between two workers is mostly chance.
    pub fn class(&self) -> u32 {
        (self.factor() * 8.0).round() as u32
    }
}
