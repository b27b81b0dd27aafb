//! The nightly job beside crowds of small queries, for comparing ways to share slots.

use reweave_scheduler::Millis;

use crate::workload::{fixed_nightly, long};
use crate::{Job, Setup, run};

const CLIENTS: u64 = 40;

/// How the queries come. Each has nine stages of one task, and about 50 ms of work in all.
#[derive(Clone, Copy)]
pub enum Crowd {
    Every(Millis),
    /// Each of forty clients sends its next query as soon as it has the answer to the last.
    NeverPausing,
}

pub struct Figures {
    /// The first job's time, over its time alone.
    pub slowdown: f64,
    /// The times of the queries that were sent while it ran, from the shortest.
    pub query_ms: Vec<Millis>,
}

/// Named cases, each with the nightly job as its only job.
pub fn cases() -> Vec<(&'static str, Setup, Crowd)> {
    let small = |workers, priority, log_ms| {
        let job = Job { priority, ..fixed_nightly(20_000_000 * u64::from(workers), 18 * workers, 9 * workers) };
        Setup { log_ms, ..Setup::calm(workers, vec![job]) }
    };
    let mut long = Setup { log_ms: 30, ..long() };
    long.jobs[0].priority = 1;
    let long_tasks = Job { priority: 1, ..fixed_nightly(1_000_000_000, 72, 36) };
    vec![
        ("16 workers, a query a second", small(16, 1, 10), Crowd::Every(1_000)),
        ("16 workers, twenty a second", small(16, 1, 10), Crowd::Every(50)),
        ("16 workers, forty never pause", small(16, 1, 10), Crowd::NeverPausing),
        ("The same, with a log write of 30 ms", small(16, 1, 30), Crowd::NeverPausing),
        ("The same, with 10 ms and no priority", small(16, 0, 10), Crowd::NeverPausing),
        ("8 workers, a query a second", small(8, 1, 10), Crowd::Every(1_000)),
        ("4 workers, a query a second", small(4, 1, 10), Crowd::Every(1_000)),
        ("4 workers, tasks of 8 s, a query every 15 s", Setup::calm(4, vec![long_tasks]), Crowd::Every(15_000)),
        ("Long, a query every 15 s", long.clone(), Crowd::Every(15_000)),
        ("Long, a query a second", long, Crowd::Every(1_000)),
    ]
}

pub fn measure(alone: &Setup, crowd: Crowd) -> Figures {
    let alone_ms = run(alone).expect("a calm run ends").wall_ms[&0];
    let query = |id: u64| {
        let job = Job { user: format!("client {}", id % CLIENTS), ..fixed_nightly(40_000, 1, 1) };
        match crowd {
            Crowd::Every(ms) => Job { submit_at: id * ms, ..job },
            Crowd::NeverPausing => Job { follows: id.checked_sub(CLIENTS).filter(|&earlier| earlier > 0), ..job },
        }
    };
    let count = match crowd {
        Crowd::Every(ms) => alone_ms / ms,
        Crowd::NeverPausing => alone_ms / 15,
    };
    let mut setup = alone.clone();
    setup.jobs.extend((1..count).map(query));
    let wall_ms = run(&setup).expect("the promises hold").wall_ms;
    let queries = (1..).zip(&setup.jobs[1..]).filter_map(|(id, job)| {
        let sent_at = job.follows.map_or(0, |earlier| wall_ms[&earlier]);
        (sent_at < wall_ms[&0]).then(|| wall_ms[&id] - sent_at)
    });
    let mut query_ms: Vec<Millis> = queries.collect();
    query_ms.sort_unstable();
    Figures { slowdown: wall_ms[&0] as f64 / alone_ms as f64, query_ms }
}
