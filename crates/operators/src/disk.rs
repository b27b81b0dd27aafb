//! Lets a worker see when a task is in a call to the worker's own disk, so that a disk which hangs is measured and not
//! guessed at.

use std::cell::OnceCell;
use std::io::{self, Write};

thread_local! {
    static OBSERVER: OnceCell<Box<dyn Fn(bool)>> = const { OnceCell::new() };
}

/// From now on `observer` is called with true when this thread begins a call to the disk, and with false when it ends.
pub fn observe_disk(observer: impl Fn(bool) + 'static) {
    OBSERVER.with(|cell| assert!(cell.set(Box::new(observer)).is_ok(), "a thread has one observer"));
}

/// Makes a call that may wait for the disk. It is repeated if the cache was in its way.
pub(crate) fn on_disk<T>(call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let tell = |is_calling| OBSERVER.with(|cell| cell.get().map_or((), |observer| observer(is_calling)));
    tell(true);
    let outcome = reweave_cache::with_room(call);
    tell(false);
    outcome
}

/// A file whose writes the observer sees.
pub(crate) struct OnDisk<W>(pub W);

impl<W: Write> Write for OnDisk<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        on_disk(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        on_disk(|| self.0.flush())
    }
}
