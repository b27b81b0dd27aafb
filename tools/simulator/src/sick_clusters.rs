//! Small clusters in which one worker or most are sick for good, for comparing ways to go round them.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_scheduler::{Millis, WorkerId};

use crate::workload::{fixed_nightly, local};
use crate::{Defect, Fault, Job, Outcome, Setup, Sickness, Violation, run};

/// One of 16 workers falls sick in the first of three jobs. The second follows at once, and the third when the worker
/// has been readmitted. Returns the time of each.
pub fn one_sick(sickness: Sickness, seed: u64, calm_ms: Millis) -> Result<([Millis; 3], Outcome), Violation> {
    let mut setup = local();
    let job = setup.jobs[0].clone();
    setup.jobs.extend([Job { follows: Some(0), ..job.clone() }, Job { submit_at: 100_000, ..job }]);
    let faults = vec![(calm_ms * (seed % 10) / 15, Fault::Sicken(sickness, 1 << 40))];
    let outcome = run(&Setup { seed, faults, ..setup })?;
    let ends = &outcome.wall_ms;
    Ok(([ends[&0], ends[&1] - ends[&0], ends[&2]], outcome))
}

/// Three clients each send one job of about a second after another. Returns the longest that any took, when four workers of five
/// get these defects. The outside check allows the grace.
pub fn longest_job_ms(seed: u64, defects: [&[Defect]; 4]) -> Result<Millis, Violation> {
    let job = |id: u64| {
        let (maps, reducers) = [(12, 6), (4, 2), (3, 1)][id as usize % 3];
        Job { follows: id.checked_sub(3), ..fixed_nightly(1_500_000, maps, reducers) }
    };
    let mut setup = Setup { seed, size_predicts_time: false, ..Setup::calm(5, (0..120).map(job).collect()) };
    for (id, defects) in (seed..).zip(defects) {
        setup.faults.extend(defects.iter().map(|&it| (4_000 + 150 * seed, Fault::Break((id % 5) as WorkerId, it))));
    }
    let ends = run(&setup)?.wall_ms;
    Ok(ends.iter().map(|(id, end)| end - id.checked_sub(3).map_or(0, |earlier| ends[&earlier])).max().unwrap_or(0))
}

/// Each of four workers is sick in a way of its own, drawn as the outside check's `most_sick` does.
pub fn mixed_defects(seed: u64) -> [&'static [Defect]; 4] {
    const DISK: &[Defect] = &[Defect::Sick(Sickness::HungDisk)];
    const WAYS: [&[Defect]; 5] =
        [&[Defect::Unreachable, Defect::ReachesNobody], &[Defect::Unreachable], DISK, DISK, &[Defect::HungMount]];
    let mut random = StdRng::seed_from_u64(seed);
    std::array::from_fn(|_| WAYS[random.random_range(0..WAYS.len())])
}
