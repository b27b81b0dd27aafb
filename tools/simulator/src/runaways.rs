//! Jobs beside runaway queries, whose tasks do not end, and beside analysts who keep the disks full.

use reweave_scheduler::{Dependency, Millis, Reason, TaskShape};

use crate::workload::{Stage, Work, fixed_nightly};
use crate::{Fault, Job, Setup, run};

/// By then the others have every slot.
const ARRIVAL_MS: Millis = 20_000;

pub struct Figures {
    /// The first job's time beside the others and alone. `None` is never.
    pub beside_ms: Option<Millis>,
    pub alone_ms: Millis,
    pub preempted: u64,
}

fn stage(durable: bool, tasks: u32, work: Work, input: Option<Dependency>) -> Stage {
    let shape = TaskShape { dependencies: input.into_iter().collect(), input_bytes: 1 };
    Stage::new(durable, (0..tasks).map(|_| (shape.clone(), work)))
}

/// A job of one stage, whose tasks take so long each.
pub fn plain(user: &str, tasks: u32, compute_ms: Millis) -> Job {
    Job { user: user.into(), ..Job::new(vec![stage(true, tasks, Work { compute_ms, ..Work::default() }, None)]) }
}

/// It quickly writes a shuffle of this size, and then joins it for hours.
fn hoarder(user: &str, tasks: u32, bytes: u64) -> Job {
    let scan = Work { compute_ms: 100, output_bytes: bytes / u64::from(tasks), ..Work::default() };
    let join = Work { compute_ms: 36_000_000, ..Work::default() };
    let input = Dependency { stage: 0, producers: 0..tasks, buckets: 0..0 };
    Job { user: user.into(), ..Job::new(vec![stage(false, tasks, scan, None), stage(true, tasks, join, Some(input))]) }
}

/// Named cases. The first job of each comes late, and is the one that is timed.
pub fn cases() -> Vec<(&'static str, Setup)> {
    let night =
        |workers: u32| Job { priority: 1, ..fixed_nightly(20_000_000 * u64::from(workers), 18 * workers, 9 * workers) };
    let query = || Job { user: "ann".into(), ..fixed_nightly(40_000, 1, 1) };
    let beside = |workers: u32, first: Job, runaways: u32| {
        let others = (0..runaways).map(|user| plain(&format!("analyst {user}"), 4 * workers, 36_000_000));
        let jobs = std::iter::once(Job { submit_at: ARRIVAL_MS, ..first }).chain(others).collect();
        Setup { size_predicts_time: false, ..Setup::calm(workers, jobs) }
    };
    let crowd = |workers: u32, slots: u32, runaways: u64, tasks: u32, gap_ms: Millis| {
        let other = |at: u64| Job { submit_at: at * gap_ms, ..plain(&format!("analyst {at}"), tasks, 36_000_000) };
        let mut setup = Setup { slots, memory_bytes: 16 << 30, ..beside(workers, night(workers * slots), 0) };
        setup.jobs.extend((0..runaways).map(other));
        setup
    };
    let amid = |mut setup: Setup| {
        setup.jobs.insert(0, Job { submit_at: ARRIVAL_MS + 6_000, ..query() });
        setup
    };
    let mut small_disks = Setup { disk_bytes: Some(1 << 30), ..beside(16, night(16), 0) };
    small_disks.jobs.extend((0..4).map(|user| hoarder(&format!("analyst {user}"), 64, 3_800 << 20)));
    vec![
        ("The night on 2 workers, beside a runaway", beside(2, night(2), 1)),
        ("On 4", beside(4, night(4), 1)),
        ("On 8", beside(8, night(8), 1)),
        ("On 16", beside(16, night(16), 1)),
        ("On 16, beside forty runaways", beside(16, night(16), 40)),
        ("On 100, beside forty runaways", beside(100, night(100), 40)),
        ("On 16, beside four that fill the disks", small_disks),
        ("On 3, beside 40 runaways", crowd(3, 1, 40, 64, 0)),
        ("On 3, beside 64 of one task", crowd(3, 1, 64, 1, 0)),
        ("On 3, beside one more each second", crowd(3, 1, 64, 64, 1_000)),
        ("On 1 of 4 slots, beside 40", crowd(1, 4, 40, 64, 0)),
        ("On 1 of 4 slots, beside 64 of one task", crowd(1, 4, 64, 1, 0)),
        ("On 1 of 4 slots, beside one more each second", crowd(1, 4, 64, 64, 1_000)),
        ("On 16, beside 64 of one task", crowd(16, 1, 64, 1, 0)),
        ("On 16, beside one more each second", crowd(16, 1, 64, 64, 1_000)),
        ("A small query on 2 workers, beside a runaway", beside(2, query(), 1)),
        ("On 16, beside forty runaways", beside(16, query(), 40)),
        ("On 16, beside the night and 64 runaways", amid(crowd(16, 1, 64, 1, 0))),
    ]
}

pub fn measure(setup: &Setup) -> Figures {
    let alone = Setup { jobs: setup.jobs[..1].to_vec(), ..setup.clone() };
    let alone_ms = run(&alone).expect("a calm run ends").wall_ms[&0];
    let end_ms = ARRIVAL_MS + 5 * alone_ms + 30_000;
    let faults = (0..setup.jobs.len() as u64).map(|job| (end_ms, Fault::Cancel(job))).collect();
    let outcome = run(&Setup { faults, ..setup.clone() }).expect("the promises hold");
    let preempted = outcome.starts.get(&Reason::Preempted).copied().unwrap_or(0);
    Figures { beside_ms: outcome.wall_ms.get(&0).copied(), alone_ms, preempted }
}
