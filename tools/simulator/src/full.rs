//! The night on ample disks, at the costs of `journal/the-fourth-run-at-40-tb.md`, and a wave of losses in it.

use reweave_scheduler::*;

use crate::workload::{self, JOIN, WINDOW};
use crate::{Fault, Outcome, Setup, run};

const WORKERS: u64 = 600;
const GB: u64 = 1_000_000_000;
/// The largest hub has this many hundredths of the window's pieces.
const HOT_HUB_PERCENT: usize = 30;
/// The first of a hub's pieces in this many take four times as long, and write nearly all of the stage's output.
const DEAR_ONE_IN: usize = 20;

/// 40 TB on 600 workers. Fewer workers get as much each, so their tasks read fewer outputs, each of which costs that much more.
pub fn night(workers: u32) -> Setup {
    let part = |all: u64| all * u64::from(workers) / WORKERS;
    // For each large stage: its CPU seconds, and the gigabytes that it wrote. The scan's seconds include its downloads.
    const MEASURED: [(StageId, u64, u64); 4] =
        [(0, 140_000, 1_755), (JOIN, 33_000, 1_621), (WINDOW, 14_000, 169), (7, 1_500, 7)];
    let mut job = workload::nightly(part(200_000_000_000), part(42_811) as u32, part(33_000) as u32);
    let pieces = &mut job.stages[WINDOW as usize].work;
    let hot = pieces.len() * HOT_HUB_PERCENT / 100;
    for (index, work) in pieces.iter_mut().enumerate() {
        if index < hot / DEAR_ONE_IN || (index >= hot && index % DEAR_ONE_IN == 0) {
            (work.compute_ms, work.output_bytes) = (4 * work.compute_ms, 700 * work.output_bytes);
        }
    }
    for (id, cpu_s, written_gb) in MEASURED {
        job.stages[id as usize].scale_to(part(cpu_s * 1_000), part(written_gb * GB));
    }
    Setup {
        log_ms: 30,
        bytes_per_ms: 62_500,
        request_us: 550 * WORKERS / u64::from(workers),
        read_us: 100 * WORKERS / u64::from(workers),
        send_ns: 16,
        transfer_cpu_percent: 90,
        speed_percent: vec![72, 85, 90, 94, 97, 100, 103, 106, 110, 116, 130],
        size_predicts_time: false,
        ..workload::cluster(workers, job)
    }
}

/// When the stage first finished.
pub fn end_of(outcome: &Outcome, stage: StageId) -> Millis {
    outcome.stage_ends.iter().find(|end| end.stage == stage).map_or(0, |end| end.time)
}

/// Loses a fifth of the workers silently, 10 s into the window. Returns the run, and what that added to the calm one, over
/// the time that their work had taken.
pub fn lose_a_fifth(setup: &Setup, calm: &Outcome) -> (Outcome, f64) {
    let time = end_of(calm, WINDOW - 1) + 10_000;
    let wave = std::iter::repeat_n(time, setup.workers as usize / 5);
    let outcome = run(&setup.clone().with_losses_at(wave, Fault::Vanish)).expect("the promises hold");
    let cost = (outcome.wall_ms[&0] as f64 - calm.wall_ms[&0] as f64) / (time as f64 / 5.0);
    (outcome, cost)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wave_costs_little_more_than_the_work_that_it_took_and_a_calm_night_copies_little() {
        let setup = night(100);
        let calm = run(&setup).unwrap();
        assert!(calm.copied_bytes * 100 < calm.shuffle_bytes, "{} of {}", calm.copied_bytes, calm.shuffle_bytes);
        let (outcome, cost) = lose_a_fifth(&setup, &calm);
        assert!(cost < 1.4 && outcome.needless_reruns == 0, "{cost}, {}", outcome.needless_reruns);
    }
}
