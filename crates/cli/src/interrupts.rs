//! Ctrl-C, and the SIGTERM with which a scheduler such as Airflow stops a task.

use std::io::{ErrorKind, Write};
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Whether a signal has come since the last listener was made. Its handler sets this, since a listener may be stuck in [`say`].
static IS_SIGNALLED: AtomicBool = AtomicBool::new(false);

/// Writes to stderr. After a signal it gives up on a reader that has paused, as `less` does with `2>&1`.
pub fn say(text: String) {
    // A pipe that has any room takes this much without waiting.
    for piece in text.as_bytes().chunks(libc::PIPE_BUF) {
        while !await_room() {
            if IS_SIGNALLED.load(Relaxed) {
                return;
            }
        }
        let _ = std::io::stderr().write_all(piece);
    }
}

/// Returns false if stderr has stayed full for a second, or until a signal came. Other errors are left to the write.
fn await_room() -> bool {
    let mut stderr = libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
    // SAFETY: it only touches `stderr`, which outlives it.
    let ready = unsafe { libc::poll(&mut stderr, 1, 1000) };
    ready > 0 || ready < 0 && std::io::Error::last_os_error().kind() != ErrorKind::Interrupted
}

pub struct Interrupts {
    signals: [Signal; 2],
    pub has_come: bool,
}

impl Interrupts {
    pub fn listen() -> Result<Self> {
        static HANDLERS: Once = Once::new();
        // SAFETY: the handler only stores to an atomic.
        let note = |number| _ = unsafe { signal_hook_registry::register(number, || IS_SIGNALLED.store(true, Relaxed)) };
        IS_SIGNALLED.store(false, Relaxed);
        let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        HANDLERS.call_once(|| [libc::SIGINT, libc::SIGTERM].into_iter().for_each(note));
        Ok(Self { signals, has_come: false })
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.signals;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
        self.has_come = true;
    }
}
