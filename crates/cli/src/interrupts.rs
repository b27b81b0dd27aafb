//! Ctrl-C, and the SIGTERM with which a scheduler such as Airflow stops a task.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Once};
use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Whether a signal has come since the last listener was made. Its handler sets this, since a listener may be stuck in [`say`].
static IS_SIGNALLED: AtomicBool = AtomicBool::new(false);

/// Writes to stderr. After a signal it gives up on a reader that has paused, as `less` does with `2>&1`.
pub fn say(text: String) {
    let text = Arc::new(text);
    let write = move || _ = std::io::stderr().write_all(text.as_bytes());
    // Any write may block, since the rows can take whatever room there was. So it is left to a thread that can be abandoned.
    let ((done, written), on_thread) = (channel(), write.clone());
    let writer = std::thread::Builder::new().spawn(move || {
        on_thread();
        done.send(())
    });
    if writer.is_err() {
        return write();
    }
    while written.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
        if IS_SIGNALLED.load(Relaxed) && !poll_stderr(libc::POLLOUT, 0) {
            return;
        }
    }
}

/// Takes it for a SIGTERM when nobody is left to read stderr, which must be a pipe to the parent.
pub fn terminate_with_parent() -> std::io::Result<()> {
    let watch = || {
        while !poll_stderr(0, -1) {}
        // SAFETY: raising a signal touches no memory.
        unsafe { libc::raise(libc::SIGTERM) };
    };
    std::thread::Builder::new().spawn(watch).map(drop)
}

/// Returns whether stderr has one of the events, or has lost its reader.
fn poll_stderr(events: libc::c_short, timeout_ms: libc::c_int) -> bool {
    let mut stderr = libc::pollfd { fd: libc::STDERR_FILENO, events, revents: 0 };
    // SAFETY: it only touches `stderr`, which outlives it.
    unsafe { libc::poll(&mut stderr, 1, timeout_ms) > 0 }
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
