//! Jobs on disks that hold little more than their shuffles. See `journal/shuffles-on-a-lean-fleet.md`.

use reweave_scheduler::*;

use crate::workload::{self, PACKING, Stage, Work};
use crate::{Fault, Job, Outcome, Setup, Violation, run};

const MB: u64 = 1_000_000;

/// 40 TB on 178 workers with disks of 25 GB, at the costs of `journal/the-third-run-at-40-tb.md`.
///
/// Fewer workers get as much each. Their tasks then read fewer outputs, so each read costs that much more.
pub fn night(workers: u32) -> Setup {
    let part = |all: u64| all * u64::from(workers) / 178;
    // For each large stage: its CPU seconds, the gigabytes that it wrote, and its spread. The scan's seconds include its downloads.
    const MEASURED: [(StageId, u64, u64, u64); 4] =
        [(0, 134_000, 1_755, 0), (3, 41_000, 1_621, 45), (6, 19_000, 169, 20), (7, 1_500, 7, 0)];
    let mut job = workload::nightly(part(200_000_000_000), part(42_811) as u32, part(33_000) as u32);
    for (id, cpu_s, written_gb, spread_percent) in MEASURED {
        let stage = &mut job.stages[id as usize];
        stage.spread_percent = spread_percent;
        stage.scale_to(part(cpu_s * 1_000), part(written_gb * 1_000 * MB));
    }
    Setup {
        disk_bytes: Some(25_300 * MB),
        log_ms: 30,
        bytes_per_ms: 100_000,
        read_us: 100 * 178 / u64::from(workers),
        send_ns: 9,
        transfer_cpu_percent: 90,
        speed_percent: vec![72, 85, 90, 94, 97, 100, 103, 106, 110, 116, 130],
        size_predicts_time: false,
        deadline_ms: 7_200_000,
        ..workload::cluster(workers, job)
    }
}

/// The nightly job over 20 GB on 24 workers, whose disks hold so many tenths of its two large shuffles.
pub fn depth(tenths: u64) -> Setup {
    let mut job = workload::nightly_with_a_pass(100_000_000, 141, 240);
    // Four cores do the work of all.
    job.stages.iter_mut().flat_map(|stage| &mut stage.work).for_each(|work| work.compute_ms *= 8);
    with_disks(Setup { bytes_per_ms: 20_000, memory_bytes: 768 << 20, ..Setup::calm(24, vec![job]) }, tenths)
}

/// Five shuffles in a row on 24 workers, none of them small, on disks that hold so many tenths of the two largest.
pub fn five_shuffles(tenths: u64) -> Setup {
    const TASKS: u32 = 240;
    let stage = |(id, output_mb): (StageId, u64)| {
        let task = |index: u32| {
            let input = |stage| Dependency { stage, producers: 0..TASKS, buckets: index..index + 1 };
            let dependencies = id.checked_sub(1).map(input).into_iter().collect();
            let compute_ms = if id == 0 { 3_000 } else { 1_000 } + u64::from(index) * 37 % 200;
            let work = Work { compute_ms, output_bytes: output_mb * MB, ..Work::default() };
            (TaskShape { dependencies, input_bytes: 40 * MB * PACKING }, work)
        };
        let mut stage = Stage::new(output_mb == 0, (0..TASKS).map(task));
        stage.shape_mut().buckets = TASKS;
        stage
    };
    let stages = (0..).zip([40, 45, 35, 40, 30, 0]).map(stage).collect();
    with_disks(Setup::calm(24, vec![Job { packing: PACKING, ..Job::new(stages) }]), tenths)
}

fn with_disks(setup: Setup, tenths: u64) -> Setup {
    let mut shuffles: Vec<u64> = setup.jobs[0].stages.iter().map(|stage| stage.output_bytes).collect();
    shuffles.sort_unstable();
    let disk_bytes = Some(shuffles.iter().rev().take(2).sum::<u64>() / u64::from(setup.workers) * tenths / 10);
    Setup { disk_bytes, speed_percent: vec![80, 120], size_predicts_time: false, ..setup }
}

/// Runs it while a worker is killed and replaced every quarter of `calm_ms`, for at most six times that long.
pub fn amid_losses(setup: Setup, seed: u64, calm_ms: Millis) -> Result<Outcome, Violation> {
    run(&Setup { seed, deadline_ms: 6 * calm_ms, ..setup }.with_churn(calm_ms / 4, Fault::Kill))
}

/// How often the average task of the first stage finished.
pub fn times_scanned(setup: &Setup, outcome: &Outcome) -> f64 {
    outcome.scans_finished as f64 / setup.jobs[0].stages[0].work.len() as f64
}

/// One of the random runs, with a store, on disks that hold from a third to twice all that its jobs write.
pub fn random(seed: u64) -> Setup {
    let setup = crate::seeds::setup(seed).with_overflow();
    let outputs = || setup.jobs.iter().flat_map(|job| &job.stages).flat_map(|it| &it.work).map(|it| it.output_bytes);
    let share = outputs().sum::<u64>() / u64::from(setup.workers) * (1 + seed % 6) / 3;
    let least = 4 * u64::from(setup.slots) * outputs().max().unwrap_or(0);
    Setup { disk_bytes: Some(share.max(least).max(MB)), ..setup }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worst of some seeds, over the same on ample disks: the wall time, and how often the input was scanned.
    fn cost_of_small_disks(job: fn(u64) -> Setup, small: Setup) -> (f64, f64) {
        let calm_ms = run(&job(100)).unwrap().wall_ms[&0];
        let worst = |setup: &Setup| {
            let runs: Vec<_> = (0..5).map(|seed| amid_losses(setup.clone(), seed, calm_ms).unwrap()).collect();
            let wall_ms = runs.iter().map(|it| it.wall_ms[&0]).max().unwrap();
            (wall_ms as f64, runs.iter().map(|it| times_scanned(setup, it)).fold(0.0, f64::max))
        };
        let (ample, small) = (worst(&job(100)), worst(&small));
        (small.0 / ample.0, small.1 / ample.1)
    }

    #[test]
    fn losses_redo_no_more_on_disks_that_just_hold_the_shuffles() {
        // The five together are 2.24 times the two largest.
        for (job, tenths) in [(depth as fn(u64) -> Setup, 13), (uneven, 13), (five_shuffles, 29)] {
            let (wall, scanned) = cost_of_small_disks(job, job(tenths));
            assert!(wall <= 1.25 && scanned <= 1.05, "{tenths}: {wall} and {scanned}");
        }
    }

    /// Every tenth scan writes four times as much as the others, which is more than a disk's usual reserve.
    fn uneven(tenths: u64) -> Setup {
        let mut setup = depth(tenths);
        for (index, work) in setup.jobs[0].stages[0].work.iter_mut().enumerate() {
            work.output_bytes = work.output_bytes * if index % 10 == 0 { 40 } else { 10 } / 13;
        }
        setup
    }

    #[test]
    fn with_a_store_losses_redo_no_more_on_disks_that_are_too_small() {
        for job in [depth, five_shuffles] {
            let (wall, scanned) = cost_of_small_disks(job, job(8).with_overflow());
            assert!(wall <= 1.5 && scanned <= 1.05, "{wall} and {scanned}");
        }
    }

    #[test]
    fn ample_disks_move_and_save_nothing() {
        for job in [depth, five_shuffles] {
            let unlimited = Setup { disk_bytes: None, ..job(100) };
            assert_eq!(run(&job(100).with_overflow()).unwrap(), run(&unlimited.with_overflow()).unwrap());
        }
    }

    #[test]
    fn a_wide_shuffle_moves_in_large_pieces_without_room_for_all_of_it() {
        let setup = Setup { read_us: 220, ..night(30) };
        let outcome = run(&setup).unwrap();
        assert!(!outcome.starts.contains_key(&Reason::OutputLost), "{:?}", outcome.starts);
        let pieces = setup.jobs[0].stages[workload::JOIN as usize].work.len() as u64;
        // Three stages read a large shuffle. Task by task, each would read the square of the pieces.
        assert!(outcome.parts_read < 3 * pieces * pieces / 10, "{}", outcome.parts_read);
    }

    /// The oracle allows no verdict on a sound worker.
    #[test]
    fn homes_that_wait_for_their_waves_are_not_called_slow() {
        let losses = [830_000, 1_170_000, 1_520_000].into_iter();
        let outcome = run(&night(60).with_losses_at(losses, Fault::Vanish)).unwrap();
        assert!(outcome.verdicts.is_empty() && outcome.needless_reruns == 0, "{:?}", outcome.verdicts);
    }

    #[test]
    fn random_runs_keep_the_promises_on_small_disks() {
        for seed in (0..2_000).chain([4_599]) {
            run(&random(seed)).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        }
    }
}
