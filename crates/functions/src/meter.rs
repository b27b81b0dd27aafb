//! What each thread has really allocated, as the allocator counts it, and the last defence of a process that plans.
//!
//! A task looks at its count between steps. But DataFusion parses and optimizes in one call, which a short script can
//! make take any amount of memory, stack or time. The allocator cannot fail that call, since it may not unwind. So it
//! *abandons* the thread: it tells whoever waits, and never returns. What the thread had taken stays taken, which is
//! better than the end of every job.
//!
//! Invariant: a thread is abandoned only inside [`contained`], where it holds no lock that another could want.

use std::cell::Cell;
use std::time::Duration;

use crate::alarm::Alarm;

const MOST_BYTES: usize = 512 << 20;
/// The threads that plan have twice this, for the calls that recurse without allocating.
const MOST_STACK_BYTES: usize = 128 << 20;
/// Of the thread's own CPU, so that a busy or paused machine gives up on nothing sooner.
const MOST_TIME: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 120_000 });
/// No call of the allocator takes this long.
const LAST_CHANCE: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 10_000 });

#[derive(Clone, Copy)]
struct Containment {
    stack_start: usize,
    is_overdue: bool,
}

thread_local! {
    static TAKEN: Cell<usize> = const { Cell::new(0) };
    static CONTAINMENT: Cell<Option<Containment>> = const { Cell::new(None) };
    static LAST_WORDS: Cell<Option<Box<dyn FnOnce()>>> = const { Cell::new(None) };
}

/// For the allocator to call before each change.
#[inline]
pub fn count(bytes: isize) {
    let taken = TAKEN.get().saturating_add_signed(bytes);
    TAKEN.set(taken);
    if let Some(Containment { stack_start, is_overdue }) = CONTAINMENT.get()
        && (taken > MOST_BYTES || stack_start.abs_diff(stack_position()) > MOST_STACK_BYTES || is_overdue)
    {
        abandon();
    }
}

/// The first alarm may interrupt the allocator, which has locks, so it leaves the thread to the next [`count`]. If there
/// is a second, the thread has not entered the allocator since, and can be abandoned where it stands.
extern "C" fn on_alarm(_signal: i32) {
    match CONTAINMENT.get() {
        Some(Containment { is_overdue: true, .. }) => abandon(),
        other => CONTAINMENT.set(other.map(|it| Containment { is_overdue: true, ..it })),
    }
}

/// What this thread has allocated and not freed since it last [began anew](begin_anew).
pub fn taken() -> usize {
    TAKEN.get()
}

pub fn begin_anew() {
    TAKEN.set(0);
}

/// Lets this thread be abandoned. It then calls `last_words`.
pub fn if_abandoned(last_words: impl FnOnce() + 'static) {
    LAST_WORDS.set(Some(Box::new(last_words)));
}

/// Runs work whose size a script decides. It must only compute: no I/O, and no shared locks.
pub fn contained<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Containment>);
    impl Drop for Restore {
        fn drop(&mut self) {
            CONTAINMENT.set(self.0);
        }
    }
    begin_anew();
    let _restore = Restore(CONTAINMENT.replace(Some(Containment { stack_start: stack_position(), is_overdue: false })));
    let _alarm = Alarm::after(MOST_TIME, LAST_CHANCE, on_alarm);
    work()
}

#[inline]
fn stack_position() -> usize {
    let marker = 0u8;
    (&raw const marker).addr()
}

#[cold]
fn abandon() {
    CONTAINMENT.set(None);
    if let Some(last_words) = LAST_WORDS.take() {
        last_words();
        loop {
            std::thread::park();
        }
    }
}

#[test]
fn a_thread_is_abandoned_only_for_what_it_does_while_contained() {
    let is_abandoned = |work: fn()| {
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            if_abandoned(move || sender.send(()).unwrap());
            work();
        });
        receiver.recv().is_ok()
    };
    assert!(is_abandoned(|| contained(|| count(1 << 30))));
    fn spin(step: fn()) {
        let began = std::time::Instant::now();
        while began.elapsed() < Duration::from_secs(120) {
            std::hint::black_box(step)();
        }
    }
    assert!(is_abandoned(|| contained(|| spin(|| count(0)))));
    assert!(is_abandoned(|| contained(|| spin(|| {}))), "a loop that allocates nothing");
    assert!(!is_abandoned(|| contained(|| std::thread::sleep(2 * (MOST_TIME + LAST_CHANCE)))));
    assert!(!is_abandoned(|| contained(|| [1 << 28, -1 << 28].repeat(9).into_iter().for_each(count))));
    assert!(!is_abandoned(|| {
        count(1 << 30);
        contained(|| count(1));
        count(1 << 30);
    }));
}
