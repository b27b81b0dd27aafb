//! How a coordinator divides its limit on open files. Without a descriptor for the job log, it would have to stand by.
//!
//! ```text
//! | workers, two each | clients and strangers | the job log, storage and planner processes |
//! ```

use std::os::fd::AsRawFd;

pub struct Descriptors {
    pub limit: usize,
    /// What workers must leave. Half of it is for no connection at all.
    reserve: usize,
}

impl Descriptors {
    /// An operator may change the limit while the coordinator runs, so it is read each time.
    pub fn now() -> Self {
        // SAFETY: it only reads a setting.
        let limit = usize::try_from(unsafe { libc::sysconf(libc::_SC_OPEN_MAX) }).unwrap_or(usize::MAX);
        Self { limit, reserve: (limit / 4).clamp(56, 1024).min(limit) }
    }

    /// Each has a control connection and a probe.
    pub fn workers(&self) -> usize {
        (self.limit - self.reserve) / 2
    }

    pub fn strangers(&self) -> usize {
        self.reserve / 4
    }

    /// The kernel gives out the lowest free number, so a high one means that all below it are in use.
    pub fn has_room_for(&self, connection: &impl AsRawFd) -> bool {
        (connection.as_raw_fd() as usize) < self.limit - self.reserve / 2
    }
}
