//! What each thread has really allocated, as the allocator counts it, and the last defence of a process that plans.
//!
//! A task looks at its count between steps. But DataFusion parses and optimizes in one call, which a short script can
//! make take any amount of memory, stack or time. The allocator cannot fail that call, since it may not unwind. So it
//! *abandons* the thread: it tells whoever waits, and never returns. What the thread had taken stays taken, which is
//! better than the end of every job.
//!
//! Invariant: a thread is abandoned only inside [`contained`], where it holds no lock that another could want.

use std::cell::Cell;

const MOST_BYTES: usize = 512 << 20;
/// The threads that plan have twice this, for the calls that recurse without allocating.
const MOST_STACK_BYTES: usize = 128 << 20;
/// Calls of the allocator stand in for a clock. This many take a minute or two.
const MOST_CALLS: u32 = if cfg!(test) { 1000 } else { 2_000_000_000 };

#[derive(Clone, Copy)]
struct Containment {
    stack_start: usize,
    calls: u32,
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
    if let Some(Containment { stack_start, calls }) = CONTAINMENT.get() {
        CONTAINMENT.set(Some(Containment { stack_start, calls: calls + 1 }));
        if taken > MOST_BYTES || stack_start.abs_diff(stack_position()) > MOST_STACK_BYTES || calls > MOST_CALLS {
            abandon();
        }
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
    let _restore = Restore(CONTAINMENT.replace(Some(Containment { stack_start: stack_position(), calls: 0 })));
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
    assert!(is_abandoned(|| contained(|| (0..2 * MOST_CALLS).for_each(|_| count(0)))));
    assert!(!is_abandoned(|| contained(|| [1 << 28, -1 << 28].repeat(9).into_iter().for_each(count))));
    assert!(!is_abandoned(|| {
        count(1 << 30);
        contained(|| count(1));
        count(1 << 30);
    }));
}
