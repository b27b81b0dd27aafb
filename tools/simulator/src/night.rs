//! The nightly job under the mild faults that some of hundreds of machines always have.
//!
//! The rates and lengths are those of the first run on 600 machines: see `journal/the-first-run-at-40-tb.md`. None of
//! the faults costs much by itself, so a run shows what the scheduler's reactions to them cost.

use std::ops::Range;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use reweave_scheduler::{Millis, WorkerId};

use crate::{Fault, Setup, Sickness};

/// The faults go on for this long, and a job that has not ended by then has collapsed.
const LENGTH_MS: Millis = 1_800_000;
/// For how long one worker runs, on average, until it is lost, and until its process pauses.
const LOSS_EVERY_MS: Millis = 72_000_000;
const PAUSE_EVERY_MS: Millis = 600_000;
/// One machine in this many has a link that keeps stalling, and after this long it is another's turn.
const BAD_LINK_ONE_IN: u32 = 60;
const BAD_LINK_MS: Millis = 120_000;
/// Now and then one worker in this many is heard only in spells, all at the same time.
const BURST_ONE_IN: u32 = 6;
const BURST_EVERY_MS: Millis = 80_000;
const BURST_MS: Millis = 10_000;

/// Half of the pauses are under 2.2 s, and the longest have 6.6 s.
fn pause_ms(random: &mut StdRng) -> Millis {
    1_500 + (5_100.0 * random.random::<f64>().powi(3)) as Millis
}

/// The machines of that run, without its faults. Transfers leave a task a sixth of its core.
pub fn calm(setup: Setup, seed: u64) -> Setup {
    Setup {
        seed,
        look_ns: 400,
        read_us: 100,
        transfer_cpu_percent: 83,
        size_predicts_time: false,
        deadline_ms: LENGTH_MS,
        ..setup
    }
}

/// Each worker meets the same faults however large the cluster is.
pub fn rough(setup: Setup, seed: u64) -> Setup {
    let (random, workers) = (&mut StdRng::seed_from_u64(seed), setup.workers);
    let every = |ms: Millis| (16_000..LENGTH_MS).step_by((ms / Millis::from(workers)) as usize);
    let mut setup = calm(setup, seed).with_losses_at(every(LOSS_EVERY_MS), Fault::Vanish);
    for time in every(PAUSE_EVERY_MS) {
        setup.faults.push((time, Fault::Stall(pause_ms(random))));
    }
    for start in (BURST_EVERY_MS..LENGTH_MS).step_by(BURST_EVERY_MS as usize) {
        for id in (0..workers).choose_multiple(random, (workers / BURST_ONE_IN) as usize) {
            let mut time = start;
            while time < start + BURST_MS {
                let ms = pause_ms(random);
                setup.faults.push((time, Fault::Unheard(id, ms)));
                time += ms + 100;
            }
        }
    }
    for start in (0..LENGTH_MS).step_by(BAD_LINK_MS as usize) {
        for _ in 0..workers.div_ceil(BAD_LINK_ONE_IN) {
            let (id, mut time) = (random.random_range(0..workers), start);
            while time < start + BAD_LINK_MS {
                time += random.random_range(8_000..30_000);
                setup.faults.push((time, Fault::StallLink(id, random.random_range(1_000..8_000))));
            }
        }
    }
    setup
}

/// The faults of `benchmarks/run rough`: a loss every 30 s, and at any time 2% of the workers paused, each for 1 to 5 s.
pub fn pausing(setup: Setup, seed: u64) -> Setup {
    let (random, gap_ms) = (&mut StdRng::seed_from_u64(seed), 150_000 / setup.workers as usize);
    let mut setup = calm(setup, seed).with_losses_at((15_000..LENGTH_MS).step_by(30_000), Fault::Vanish);
    let pause = |time| (time, Fault::Stall(random.random_range(1_000..5_000)));
    setup.faults.extend((0..LENGTH_MS).step_by(gap_ms).map(pause));
    setup
}

/// Links of 20 Mbit/s, and at any time a tenth of the workers paused, each for 1 to 5 s. None is lost.
pub fn often_paused(setup: Setup, seed: u64) -> Setup {
    let (random, gap_ms) = (&mut StdRng::seed_from_u64(seed), 30_000 / Millis::from(setup.workers));
    let mut setup = Setup { seed, bytes_per_ms: 2_500, size_predicts_time: false, ..setup };
    let times = (random.random_range(0..gap_ms)..200_000).step_by(gap_ms as usize);
    setup.faults.extend(times.map(|time| (time, Fault::Stall(random.random_range(1_000..5_000)))));
    setup
}

/// A link that crawls for this long. Heartbeats and orders queue behind the data, so the worker is heard only in spells.
pub fn bad_link(id: WorkerId, sickness: Sickness, during: Range<Millis>, random: &mut StdRng) -> Vec<(Millis, Fault)> {
    let mut faults = vec![(during.start, Fault::Ail(id, sickness, during.end - during.start))];
    let mut time = during.start;
    while time < during.end {
        let ms = random.random_range(500..4_000);
        faults.push((time, Fault::Unheard(id, ms)));
        time += ms + random.random_range(100..2_000);
    }
    faults
}

/// The faults of `journal/half-of-the-night.md`: a loss every two minutes, and at any time three links that are bad for 90 s.
pub fn ailing(setup: Setup, seed: u64) -> Setup {
    let (random, workers) = (&mut StdRng::seed_from_u64(seed), setup.workers);
    let mut setup = calm(setup, seed).with_losses_at((75_000..LENGTH_MS).step_by(120_000), Fault::Vanish);
    let starts = (random.random_range(0..30_000)..LENGTH_MS).step_by(30_000);
    for (start, sickness) in starts.zip([Sickness::LossyLink, Sickness::SlowLink].into_iter().cycle()) {
        setup.faults.extend(bad_link(random.random_range(0..workers), sickness, start..start + 90_000, random));
    }
    setup
}
