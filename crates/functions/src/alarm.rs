//! Interrupts a thread once it has used some CPU. Nothing else can reach a loop in a library that never calls back.

use std::time::Duration;

/// Rings until it is dropped.
pub struct Alarm(#[cfg(target_os = "linux")] libc::timer_t);

impl Alarm {
    /// Has this thread call `handler` after `first`, and again after each `interval`, if the system has a timer to
    /// spare. The handler is the whole process's, so every caller must give the same.
    #[cfg(target_os = "linux")]
    pub fn after(first: Duration, interval: Duration, handler: extern "C" fn(i32)) -> Option<Alarm> {
        let time = |span: Duration| libc::timespec { tv_sec: span.as_secs() as _, tv_nsec: span.subsec_nanos() as _ };
        let times = libc::itimerspec { it_value: time(first), it_interval: time(interval) };
        // SAFETY: zeroes are a valid `sigevent`, each pointer is to a local, and nothing else here uses this signal.
        unsafe {
            libc::signal(libc::SIGVTALRM, handler as libc::sighandler_t);
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGVTALRM);
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = std::ptr::null_mut();
            (libc::timer_create(libc::CLOCK_THREAD_CPUTIME_ID, &mut event, &mut timer) == 0).then(|| {
                libc::timer_settime(timer, 0, &times, std::ptr::null_mut());
                Alarm(timer)
            })
        }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn after(_: Duration, _: Duration, _: extern "C" fn(i32)) -> Option<Alarm> {
        None
    }
}

#[cfg(target_os = "linux")]
impl Drop for Alarm {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is deleted only here.
        unsafe { libc::timer_delete(self.0) };
    }
}
