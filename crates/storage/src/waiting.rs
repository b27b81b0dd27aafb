//! Lets a thread that computes wait for storage, and tell that time from the time in which it should be working.

use std::cell::OnceCell;

thread_local! {
    static OBSERVER: OnceCell<Box<dyn Fn(bool)>> = const { OnceCell::new() };
}

/// From now on, `observer` is told `true` when this thread begins to wait in [`wait_for`], and `false` when it goes on.
pub fn observe_waits(observer: impl Fn(bool) + 'static) {
    OBSERVER.with(|cell| assert!(cell.set(Box::new(observer)).is_ok(), "a thread has one observer"));
}

/// Blocks this thread on a future that may wait for a store. The work that the future does itself is no wait.
pub fn wait_for<T>(future: impl Future<Output = T>) -> T {
    let mut was_waiting = false;
    let mut tell = |is_waiting| {
        if std::mem::replace(&mut was_waiting, is_waiting) != is_waiting {
            OBSERVER.with(|cell| cell.get().map_or((), |observer| observer(is_waiting)));
        }
    };
    let mut future = std::pin::pin!(future);
    pollster::block_on(std::future::poll_fn(|context| {
        tell(false);
        let poll = future.as_mut().poll(context);
        tell(poll.is_pending());
        poll
    }))
}
