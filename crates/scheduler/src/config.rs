//! The timeouts and limits, as shipped.

use crate::Millis;

/// How often the scheduler expects [`Event::Tick`](crate::Event::Tick). Only timeouts wait for it.
pub const TICK_MS: Millis = 100;
/// How often it expects [`News::Heartbeat`](crate::News::Heartbeat) from each worker, at the least.
pub const HEARTBEAT_MS: Millis = 1_000;

#[derive(Clone, Debug)]
pub struct Config {
    /// A worker that has said nothing for this long is suspected.
    pub quiet_ms: Millis,
    /// A worker that has said nothing for this long is lost.
    pub grace_ms: Millis,
    /// Treat a silent host like a stalled process, and redo none of its work until the grace ends.
    pub wait_out_silence: bool,
    /// When most workers fall quiet together, how long the scheduler suspects its own network instead.
    pub self_doubt_ms: Millis,
    /// A task fails its job when it has failed this many times. The retries span about a minute.
    pub max_failures: u32,
    /// A task fails its job when this many worker processes have died under it. A death in company counts half.
    pub max_deaths: u32,
    /// No attempt is called slow before it has computed for this long.
    pub speculation_floor_ms: Millis,
    /// How many times the slots of one priority the next higher priority gets.
    pub priority_weight: f64,
    pub copies: Copies,
}

/// Which outputs get a second copy as soon as they are made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    None,
    /// Those that are far cheaper to copy than to redo, within a tenth of the job's shuffle bytes.
    Selective,
    All,
}

impl Default for Config {
    fn default() -> Self {
        Config {
            quiet_ms: 3_000,
            grace_ms: 45_000,
            wait_out_silence: false,
            self_doubt_ms: 10_000,
            max_failures: 8,
            max_deaths: 5,
            speculation_floor_ms: 5_000,
            priority_weight: 12.0,
            copies: Copies::Selective,
        }
    }
}
