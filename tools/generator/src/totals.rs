//! What the view `delays` must add up to in each hub, counted as the scans are made.
//!
//! This checks a job on data that is too large for a reference engine. The totals of shards can be summed.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use crate::files::ScanFile;
use crate::world::World;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Sums {
    lines: u64,
    rows: u64,
    /// The rows whose delay is not NULL.
    delays: u64,
    total_delay_ms: i64,
}

impl Sums {
    /// Counts a line that gives `rows` rows of the view: none for a test, and two if its parcel is there twice.
    pub(crate) fn count(&mut self, rows: u64, delay_ms: Option<i64>) {
        let (delays, delay_ms) = delay_ms.map_or((0, 0), |delay_ms| (rows, delay_ms));
        self.add(Sums { lines: 1, rows, delays, total_delay_ms: delays as i64 * delay_ms });
    }

    fn add(&mut self, other: Sums) {
        self.lines += other.lines;
        self.rows += other.rows;
        self.delays += other.delays;
        self.total_delay_ms += other.total_delay_ms;
    }
}

/// For each hub, the numbers of its files in all shards, and its sums in this shard. It displays as CSV.
#[derive(Clone, Debug, Default)]
pub struct Totals(BTreeMap<Option<u32>, (Range<usize>, Sums)>);

impl Totals {
    pub(crate) fn new(world: &World, files: &[ScanFile]) -> Self {
        let first_file = |hub: usize| files.partition_point(|file| file.hub < hub);
        let hubs = world.hubs.iter().enumerate();
        let ranges = hubs.map(|(index, hub)| (Some(hub.id), first_file(index)..first_file(index + 1)));
        // Every file has lines without a hub.
        Self(ranges.chain([(None, 0..files.len())]).map(|(hub, files)| (hub, (files, Sums::default()))).collect())
    }

    pub(crate) fn add(&mut self, hub: Option<u32>, sums: Sums) {
        self.0.get_mut(&hub).expect("every hub has an entry").1.add(sums);
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "hub_id,first_file,end_file,lines,rows,delays,total_delay_ms")?;
        self.0.iter().try_for_each(|(hub, (files, Sums { lines, rows, delays, total_delay_ms }))| {
            let hub = hub.map(|hub| hub.to_string()).unwrap_or_default();
            writeln!(out, "{hub},{},{},{lines},{rows},{delays},{total_delay_ms}", files.start, files.end)
        })
    }
}
