//! What others set or must know. Every other limit stands beside its rule.

use crate::vocabulary::Millis;

/// How often the scheduler expects [`Event::Tick`](crate::Event::Tick). Only timeouts wait for it.
pub const TICK_MS: Millis = 100;
/// How often it expects [`News::Heartbeat`](crate::News::Heartbeat) from each worker, at the least.
pub const HEARTBEAT_MS: Millis = 1_000;
/// Keeps a heartbeat small, however large the cluster is.
pub const MOST_OVERDUE_SOURCES: usize = 8;
/// A task fails its job when this many worker processes have died under it, on as many different workers or on all. A
/// death counts half if the worker was running other tasks too. It takes more while other workers die as well.
pub const MAX_DEATHS: u32 = 5;
/// A prefetch waits until a source has about this much for it, so that a request costs little beside its bytes.
pub const REQUEST_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// A worker that has said nothing for this long is lost.
    pub grace_ms: Millis,
    // This spares a frozen machine's work, and is off because each silent reclaim then costs the whole 45 s, and not
    // 0.8 s on average. Turn it on where machines freeze but are seldom reclaimed. The simulator's figures for both are
    // in journal/waiting-for-a-frozen-machine.md.
    /// Redo none of a stalled or silent worker's work until the grace ends.
    pub wait_out_silence: bool,
    /// No attempt is called slow before it has computed for this long.
    pub speculation_floor_ms: Millis,
    pub copies: Copies,
    /// Whether there is a store to which outputs may be saved.
    pub has_overflow: bool,
    /// How many slots the fleet may be expected to grow to, or 0.
    pub expected_slots: u64,
}

impl Config {
    /// For how long a worker that makes no progress at all may be waited for. By default that is 25 s.
    pub fn stall_ms(&self) -> Millis {
        self.grace_ms * 5 / 9
    }

    /// For how long an attempt may make no progress, in all, before its task is tried elsewhere. By default that is
    /// 30 s, so one stall that is waited out does not reach it.
    pub fn holdup_ms(&self) -> Millis {
        (self.grace_ms * 2 / 3).max(self.speculation_floor_ms)
    }
}

/// Which outputs get a second copy as soon as they are made. With a store, the two extremes also save none or all to that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    // This saves copying 5.6% of the shuffle bytes. It is not the default because, with 20% of the workers lost an
    // hour, the simulated real job took 1.184 times its calm time, against 1.145. At 5% the two tie, so it suits a
    // cluster that loses no more. Set it only to compare. See journal/recovery-policies.md.
    None,
    /// Those that are far cheaper to copy than to redo, within a tenth of the job's shuffle bytes. On small disks
    /// and amid frequent losses, whole stages are copied too. So are small stages amid pauses, within another tenth.
    Selective,
    // This spares a job amid churn the first three losses that the default waits for. It is not the default because a
    // calm job takes 1.3 to 1.6 times as long. Set it only to compare. See journal/copying-amid-churn.md.
    All,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            grace_ms: 45_000,
            wait_out_silence: false,
            speculation_floor_ms: 5_000,
            copies: Copies::Selective,
            has_overflow: false,
            expected_slots: 0,
        }
    }
}
