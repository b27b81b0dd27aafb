//! The threads that compute. There is one for each slot, and it lives as long as the worker.

use std::io;
use std::os::unix::thread::JoinHandleExt;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use reweave_operators::STACK_BYTES;
use tokio::sync::oneshot;

use crate::priority_semaphore::{Permit, PrioritySemaphore};

/// Most aborted work stops well within this time, and moving the tasks that wait for its slot would only delay them.
const TIME_TO_STOP: Duration = Duration::from_millis(250);
/// A thread that has had less than one part in this many of a core has only woken to look at what it waits for.
/// On a crowded machine, each such look can take half a millisecond.
const STALLED_ONE_IN: u32 = 100;

type Work = Box<dyn FnOnce() + Send>;

pub struct Slots {
    semaphore: PrioritySemaphore,
    /// Two attempts that each had some of the slots that they need would wait for each other.
    gathering: tokio::sync::Mutex<()>,
    queue: mpsc::Sender<Work>,
    threads: Vec<(JoinHandle<()>, Arc<Mutex<Clock>>)>,
    /// The permits of work that nobody waits for any more, and since when.
    abandoned: Mutex<Vec<(Weak<[Permit]>, Instant)>>,
}

/// What the slots have done since they were last asked.
#[derive(Default)]
pub struct Usage {
    /// For how long they had work and did not wait for a store, all together.
    pub busy: Duration,
    /// How much of that time they had a core.
    pub cpu: Duration,
    /// The longest that one of them has now had work without using its core.
    pub stall: Duration,
}

/// Keeps the times of one thread from one reading to the next.
#[derive(Default)]
struct Clock {
    /// While it has work: when that began, or when it was last read.
    busy_since: Option<Instant>,
    busy: Duration,
    /// The thread's total at the last reading.
    cpu_total: Duration,
    stall: Duration,
}

impl Clock {
    fn set_busy(&mut self, is_busy: bool) {
        let since = std::mem::replace(&mut self.busy_since, is_busy.then(Instant::now));
        self.busy += since.map_or(Duration::ZERO, |since| since.elapsed());
    }

    /// Without a count of the thread's CPU time, it is taken to have used its core whenever it had work.
    fn read(&mut self, cpu_total: Option<Duration>) -> Usage {
        let is_busy = self.busy_since.is_some();
        self.set_busy(is_busy);
        let busy = std::mem::take(&mut self.busy);
        let cpu = cpu_total.map_or(busy, |total| total.saturating_sub(std::mem::replace(&mut self.cpu_total, total)));
        self.stall = if is_busy && cpu * STALLED_ONE_IN < busy { self.stall + busy } else { Duration::ZERO };
        Usage { busy, cpu, stall: self.stall }
    }
}

/// Notes work as abandoned if its caller stops waiting while it still has its slots.
struct Caller<'a> {
    slots: &'a Slots,
    permits: Weak<[Permit]>,
}

impl Drop for Caller<'_> {
    fn drop(&mut self) {
        let mut abandoned = self.slots.abandoned.lock();
        abandoned.push((self.permits.clone(), Instant::now()));
        abandoned.retain(|(permits, _)| permits.strong_count() > 0);
    }
}

impl Slots {
    pub fn start(count: u32) -> io::Result<Self> {
        let (queue, receiver) = mpsc::channel::<Work>();
        let (receiver, mut threads) = (Arc::new(Mutex::new(receiver)), Vec::new());
        for number in 0..count {
            let (receiver, clock) = (receiver.clone(), Arc::<Mutex<Clock>>::default());
            let (builder, own_clock) = (std::thread::Builder::new().name(format!("slot-{number}")), clock.clone());
            let thread = builder.stack_size(STACK_BYTES).spawn(move || {
                // A slow store is no fault of this worker's.
                let observed = own_clock.clone();
                reweave_storage::observe_waits(move |is_waiting| observed.lock().set_busy(!is_waiting));
                for work in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                    own_clock.lock().set_busy(true);
                    // The panic has been printed, and the caller learns of it by getting no result.
                    let _ = std::panic::catch_unwind(AssertUnwindSafe(work));
                    own_clock.lock().set_busy(false);
                }
            })?;
            threads.push((thread, clock));
        }
        let semaphore = PrioritySemaphore::new(count as usize);
        Ok(Self { semaphore, gathering: Default::default(), queue, threads, abandoned: Mutex::default() })
    }

    pub fn take_usage(&self) -> Usage {
        let readings = self.threads.iter().map(|(thread, clock)| clock.lock().read(cpu_time(thread)));
        readings.fold(Usage::default(), |sum, Usage { busy, cpu, stall }| Usage {
            busy: sum.busy + busy,
            cpu: sum.cpu + cpu,
            stall: sum.stall.max(stall),
        })
    }

    /// How many slots are taken by work that was aborted and has not stopped.
    pub fn abandoned(&self) -> u32 {
        let abandoned = self.abandoned.lock();
        let overdue = abandoned.iter().filter(|(_, since)| since.elapsed() > TIME_TO_STOP);
        overdue.filter_map(|(permits, _)| permits.upgrade()).map(|permits| permits.len() as u32).sum()
    }

    /// Waits for `count` slots, for one attempt that needs the memory of them all. The lowest rank gets the next. They
    /// stay taken until `work` returns, even if the caller stops waiting. `None` means that it panicked.
    pub async fn run<T: Send + 'static>(
        &self,
        rank: u64,
        count: u64,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let alone = if count > 1 { Some(self.gathering.lock().await) } else { None };
        let mut permits = Vec::new();
        for _ in 0..count {
            permits.push(self.semaphore.acquire(rank).await);
        }
        drop(alone);
        let permits: Arc<[Permit]> = permits.into();
        let _caller = Caller { slots: self, permits: Arc::downgrade(&permits) };
        let (sender, result) = oneshot::channel();
        let work = move || {
            let _permits = permits;
            let _ = sender.send(work());
        };
        self.queue.send(Box::new(work)).ok()?;
        result.await.ok()
    }
}

/// All the CPU time that the thread has used, where the system tells that of another thread.
fn cpu_time(thread: &JoinHandle<()>) -> Option<Duration> {
    #[cfg(target_os = "linux")]
    {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: the handle keeps the thread's id valid, and the calls write only to these two variables.
        let is_known = unsafe {
            libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock) == 0
                && libc::clock_gettime(clock, &mut time) == 0
        };
        if is_known {
            return Some(Duration::new(time.tv_sec as u64, time.tv_nsec as u32));
        }
    }
    None
}
