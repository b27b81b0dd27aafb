//! The one thread besides the task's own, on which files are downloaded.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// The stack of a thread that handles plans. It is large because they are walked by recursion, and pages that are never
/// touched cost nothing.
pub const STACK_BYTES: usize = 256 << 20;

/// Operators never yield, but storage clients expect timers and a pool for blocking calls. Head starts run here too.
pub(crate) static BACKGROUND: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("storage")
        .thread_stack_size(STACK_BYTES)
        .enable_all()
        .build()
        .expect("a thread starts")
});
