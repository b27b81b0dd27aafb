//! Measures the CPU time of attempts from outside their processes, so that it is known also of one that never finishes.
//!
//! Invariant: no reading of an attempt is given once it has finished, since its report then counts instead.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use reweave_child::cpu_time;
use reweave_scheduler::AttemptId;

#[derive(Default)]
pub struct CpuMeter(Mutex<BTreeMap<AttemptId, Use>>);

enum Use {
    Running { process: u32, before: Duration },
    Stopped { ms: u64 },
}

impl Use {
    fn ms(&self) -> Option<u64> {
        match *self {
            Use::Running { process, before } => Some(cpu_time(process)?.saturating_sub(before).as_millis() as u64),
            Use::Stopped { ms } => Some(ms),
        }
    }
}

impl CpuMeter {
    pub fn begin(&self, attempt: AttemptId, process: u32) {
        if let Some(before) = cpu_time(process) {
            self.0.lock().insert(attempt, Use::Running { process, before });
        }
    }

    /// Call it before the process is killed. Of one that has died by itself, the last reading stands.
    pub fn end(&self, attempt: AttemptId, has_finished: bool) {
        let mut attempts = self.0.lock();
        if let Some(ms) = attempts.remove(&attempt).filter(|_| !has_finished).and_then(|it| it.ms()) {
            attempts.insert(attempt, Use::Stopped { ms });
        }
    }

    /// The totals of the attempts that are running, or have stopped since the last call.
    pub fn take_readings(&self) -> Vec<(AttemptId, u64)> {
        let mut attempts = self.0.lock();
        let readings = attempts.iter().filter_map(|(&attempt, it)| Some((attempt, it.ms()?))).collect();
        attempts.retain(|_, it| matches!(it, Use::Running { .. }));
        readings
    }
}
