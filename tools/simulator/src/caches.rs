//! Workers' caches of decoded columns, and analysts who come back to the same files.

use std::collections::BTreeSet;
use std::fmt::Write;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::*;

use crate::workload::{Stage, Work, fixed_nightly};
use crate::world::World;
use crate::{Fault, Job, Setup, run};

const DAYS: u64 = 7;
const ROW_GROUPS_IN_A_DAY: u64 = 240;
/// Each query wants one of this many sets of columns.
const COLUMN_SETS: u8 = 6;
const HIT_MS_FOR_A_ROW_GROUP: f64 = 10.0;
const QUERIES: u64 = 400;

/// What a task scans. Its [`Work::compute_ms`] is that of a hit.
#[derive(Clone, Copy)]
pub struct Reading {
    span: FileSpan,
    columns: u8,
    /// How many times as long a miss takes.
    miss_factor: u64,
    /// If the scheduler is not told, it places the task as it does any other.
    is_told: bool,
}

/// The files, sets of columns and row groups that a worker has read. It has no limit.
pub type Cache = BTreeSet<(u64, u8, u64)>;

pub(crate) fn shape_of(stage: &Stage) -> PreparedShape {
    let spans = |work: &Work| Vec::from_iter(work.reading.filter(|it| it.is_told).map(|it| it.span));
    PreparedShape::from(stage.shape.clone()).reading(stage.work.iter().map(spans).collect())
}

impl World<'_> {
    pub(crate) fn compute_ms_with_cache(&mut self, id: WorkerId, task: TaskId) -> Millis {
        let Work { compute_ms, reading, .. } = self.setup.work(task);
        let Some(Reading { span, columns, miss_factor, .. }) = reading else { return compute_ms };
        let [start, end] = [span.start, span.end].map(|at| u64::from(at) * ROW_GROUPS_IN_A_DAY / u64::from(u16::MAX));
        let (cache, groups) = (&mut self.worker(id).cache, (end - start).max(1));
        let missed = (start..end).filter(|&group| cache.insert((span.file, columns, group))).count() as u64;
        self.outcome.scanned_bytes += span.bytes;
        self.outcome.cached_bytes += span.bytes - span.bytes * missed / groups;
        compute_ms + compute_ms * (miss_factor - 1) * missed / groups
    }
}

fn piece_of(file: u64, piece: u64, pieces: u64) -> FileSpan {
    let [start, end] = [piece, piece + 1].map(|at| (at * u64::from(u16::MAX) / pieces) as u16);
    FileSpan { file, start, end, bytes: (1 << 30) / pieces }
}

/// Has every stage without inputs scan one file. No task takes longer for it.
pub(crate) fn scan_the_same_files(setup: &mut Setup) {
    for stage in setup.jobs.iter_mut().flat_map(|job| &mut job.stages).filter(|stage| stage.awaits.is_empty()) {
        let pieces = stage.work.len() as u64;
        for (piece, work) in (0..).zip(&mut stage.work) {
            work.reading =
                Some(Reading { span: piece_of(0, piece, pieces), columns: 0, miss_factor: 1, is_told: true });
        }
    }
}

/// A scan of the last one to seven days, in one to three waves of tasks that differ by up to a fifth.
fn query(random: &mut StdRng, workers: u64, miss_factor: u64, is_told: bool) -> Job {
    let (days, columns) = (random.random_range(1..=DAYS), random.random_range(0..COLUMN_SETS));
    let pieces = (workers * random.random_range(1..=3) / days).max(1);
    let task = |number: u64| {
        let span = piece_of(number / pieces, number % pieces, pieces);
        let compute_ms = HIT_MS_FOR_A_ROW_GROUP * (ROW_GROUPS_IN_A_DAY / pieces) as f64 * random.random_range(0.9..1.1);
        let reading = Some(Reading { span, columns, miss_factor, is_told });
        let work = Work { compute_ms: compute_ms as Millis, reading, ..Work::default() };
        (TaskShape { dependencies: Vec::new(), input_bytes: span.bytes }, work)
    };
    Job::new(vec![Stage::new(true, (0..days * pieces).map(task))])
}

/// Each analyst sends the next query as soon as the last is answered.
pub fn analysts(workers: u32, analysts: u64, miss_factor: u64, is_told: bool) -> Setup {
    let random = &mut StdRng::seed_from_u64(0);
    let job = |id: u64| Job {
        user: format!("analyst {}", id % analysts),
        follows: id.checked_sub(analysts),
        ..query(random, workers.into(), miss_factor, is_told)
    };
    Setup { size_predicts_time: false, ..Setup::calm(workers, (0..QUERIES).map(job).collect()) }
}

/// The queries' times from the shortest, and the share of their bytes that were cached.
pub fn measure(setup: &Setup) -> (Vec<Millis>, f64) {
    let outcome = run(setup).expect("the promises hold");
    let time = |id: u64| outcome.wall_ms[&id] - setup.jobs[id as usize].follows.map_or(0, |it| outcome.wall_ms[&it]);
    let mut times: Vec<Millis> = (0..QUERIES).map(time).collect();
    times.sort_unstable();
    (times, outcome.cached_bytes as f64 / outcome.scanned_bytes as f64)
}

pub fn table() -> String {
    let mut table = "| Case | Keepers | Mean ms | 95% ms | Worst ms | Hits |\n|---|---|---|---|---|---|\n".to_owned();
    let cases: [(&str, &dyn Fn(bool) -> Setup); 7] = [
        ("16 workers, 1 analyst, a disk", &|is_told| analysts(16, 1, 2, is_told)),
        ("16 workers, 1 analyst, S3", &|is_told| analysts(16, 1, 4, is_told)),
        ("16 workers, 8 analysts, S3", &|is_told| analysts(16, 8, 4, is_told)),
        ("64 workers, 4 analysts, S3", &|is_told| analysts(64, 4, 4, is_told)),
        ("16 workers, 1 analyst, a miss is free", &|is_told| analysts(16, 1, 1, is_told)),
        ("16 workers, 1 analyst, S3, one worker ten times as slow", &|is_told| Setup {
            faults: vec![(10_000, Fault::Slow)],
            ..analysts(16, 1, 4, is_told)
        }),
        ("16 workers, 1 analyst, S3, beside the nightly job", &|is_told| {
            let mut setup = analysts(16, 1, 4, is_told);
            setup.jobs.push(fixed_nightly(4_000_000_000, 3_600, 1_800));
            Setup { deadline_ms: 10 * setup.deadline_ms, ..setup }
        }),
    ];
    for ((name, case), is_told) in cases.iter().flat_map(|case| [(case, false), (case, true)]) {
        let ((times, hits), keepers) = (measure(&case(is_told)), if is_told { "yes" } else { "no" });
        let (mean, high, worst) =
            (times.iter().sum::<u64>() / QUERIES, times[times.len() * 19 / 20], times[times.len() - 1]);
        let _ = writeln!(table, "| {name} | {keepers} | {mean} | {high} | {worst} | {:.0}% |", 100.0 * hits);
    }
    table
}

#[test]
fn keepers_make_most_scans_hits() {
    let [(_, without), (_, with)] = [false, true].map(|is_told| measure(&analysts(16, 1, 4, is_told)));
    assert!(1.0 - with < (1.0 - without) / 2.0, "{with} of the bytes are hits, and {without} without keepers");
}
