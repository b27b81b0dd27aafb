//! Which rows go in which file. Every shard works out the whole list, which is cheap, and writes its share.

use std::ops::Range;

use crate::parcels;
use crate::random::{Purpose, Random};
use crate::world::{LEGS, World};

/// About 100 MB.
const MEDIAN_LINES: u64 = 500_000;
const SIZE_SIGMA: f64 = 0.8;
/// One hub in this many has an empty file.
const HUBS_PER_EMPTY_FILE: usize = 50;
const MOST_PARCELS_PER_FILE: u64 = 2_000_000;

pub struct ScanFile {
    /// An index into the world's hubs.
    pub hub: usize,
    /// How many lines all earlier files have.
    pub first_line: u64,
    pub lines: u64,
}

/// Each hub gets the share of the scans that it has of the stops, so a scan is of a random parcel at a random leg.
pub fn of_scans(world: &World) -> Vec<ScanFile> {
    let scans = world.options.scans;
    // Small data has smaller files, so that its hot hub still fills several.
    let median = (scans / 50).clamp(100, MEDIAN_LINES);
    let (fewest, most) = (median / 100, median * 5);
    let mut random = Random::new(world.options.seed, Purpose::FileSizes, 0);

    let mut files = Vec::new();
    let (mut stops, mut first_line) = (0, 0);
    for (hub, details) in world.hubs.iter().enumerate() {
        if hub % HUBS_PER_EMPTY_FILE == HUBS_PER_EMPTY_FILE / 2 {
            files.push(ScanFile { hub, first_line, lines: 0 });
        }
        stops += details.stops.len() as u128;
        let end = (u128::from(scans) * stops / u128::from(world.routes * LEGS)) as u64;
        while first_line < end {
            let left = end - first_line;
            let drawn = (random.log_normal(median as f64, SIZE_SIGMA) as u64).clamp(fewest, most - fewest);
            let lines = if left < drawn + fewest { left } else { drawn };
            files.push(ScanFile { hub, first_line, lines });
            first_line += lines;
        }
    }
    files
}

pub fn of_parcels(world: &World) -> Vec<Range<u64>> {
    let rows = parcels::rows(world);
    let per_file = rows.div_ceil(4).min(MOST_PARCELS_PER_FILE);
    (0..rows).step_by(per_file as usize).map(|first| first..rows.min(first + per_file)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    #[test]
    fn the_real_size_has_files_from_1_to_500_mb_around_100() {
        let world = World::new(&Options::new(200_000_000_000));
        let mut lines: Vec<_> = of_scans(&world).iter().map(|file| file.lines).collect();
        assert_eq!(lines.iter().sum::<u64>(), 200_000_000_000);
        assert!(lines.contains(&0));

        lines.retain(|&lines| lines > 0);
        lines.sort_unstable();
        assert!(lines[0] >= 5_000 && lines[lines.len() - 1] <= 2_500_000);
        assert!((490_000..510_000).contains(&lines[lines.len() / 2]));
    }
}
