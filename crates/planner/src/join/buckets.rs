//! A shuffle hash join: it makes the tasks that join two sides which have been shuffled into the same buckets.
//!
//! Neighbouring buckets are coalesced into one task, and a bucket that is too large for one becomes a
//! [grid](super::grid). Each task builds its hash table from whichever of its two inputs is smaller.
//!
//! Invariant: every pair of rows with equal keys meets in exactly one task.

use std::collections::BTreeMap;

use datafusion::common::Result;
use futures::try_join;
use itertools::Itertools;
use reweave_operators::{Join, JoinKind, Task};
use reweave_shuffle::{MAX_BUCKETS, Spread};

use super::grid::{Grid, kind_in_cells, likely_pairs};
use crate::before_join::multiplies;
use crate::exchange::{Exchange, SizedRead, coalesce, task_of};
use crate::fragment::{Fragment, TaskGroup, first_bucket, first_producers, unshrunk};
use crate::nodes::{join_node, reader, width_of};
use crate::{Planner, Split};

/// The tasks that agree in these run the same operators, and so form one task group.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Shape {
    kind: JoinKind,
    build: usize,
    in_grid: bool,
}

impl Planner<'_> {
    pub(super) async fn join_buckets(&self, sides: [&Exchange; 2], join: &Join, names: &[String]) -> Result<Fragment> {
        let settings = self.settings.for_slots(sides[0].usable_slots().max(sides[1].usable_slots()));
        let rows = Planner { settings: &settings, ..self.clone() }.divide_join(sides, join, names).await?;
        Ok(Fragment { slots: sides[0].finished.slots.max(sides[1].finished.slots), ..rows })
    }

    async fn divide_join(&self, sides: [&Exchange; 2], join: &Join, names: &[String]) -> Result<Fragment> {
        let finer = self.with_enough_buckets(sides).await?;
        let sides = finer.as_ref().map_or(sides, |sides| sides.each_ref());
        let (total, peak_bytes) = (sides[0].bytes + sides[1].bytes, sides[0].peak_bytes.max(sides[1].peak_bytes));
        let target = self.settings.task_bytes(total);
        let forced = self.settings.forced_buckets(total, peak_bytes).is_some();
        let [left, right] = sides.map(Exchange::bucket_bytes);
        let bucket_bytes = left.iter().zip(right).map(|(left, right)| left + right).collect_vec();
        let grids: Vec<_> =
            sides[0].buckets().map(|bucket| self.grid(sides, bucket, join, target, names)).try_collect()?;

        let mut tasks = BTreeMap::<Shape, Vec<Task>>::new();
        let mut add = |kind, in_grid, reads: [&SizedRead; 2]| {
            let build = usize::from(reads[1].bytes <= reads[0].bytes);
            tasks.entry(Shape { kind, build, in_grid }).or_default().push(task_of(reads));
        };
        let ordinary = grids.iter().positions(Option::is_none).collect_vec();
        for neighbours in ordinary.chunk_by(|bucket, next| !forced && bucket + 1 == *next) {
            let first = neighbours[0];
            for group in coalesce(&bucket_bytes[first..][..neighbours.len()], self.settings.coalesced_bytes(total)) {
                let buckets = (first + group.start) as u32..(first + group.end) as u32;
                add(join.kind, false, sides.map(|side| side.read(buckets.clone())).each_ref());
            }
        }
        // At the limit on buckets the usual one is sliced too, which is no skew to tell of.
        let usual = if sides[0].routing.buckets() == MAX_BUCKETS { 2 * total / u64::from(MAX_BUCKETS) } else { 0 };
        let told = |((grid, split), &bytes): ((Grid, Split), &u64)| {
            (grid, (bytes >= usual || split.joined_rows.is_some()).then_some(split))
        };
        let grids = grids.into_iter().zip(&bucket_bytes).filter_map(|(grid, bytes)| Some(told((grid?, bytes))));
        let (grids, splits): (Vec<Grid>, Vec<Option<Split>>) = grids.unzip();
        let splits = splits.into_iter().flatten().collect_vec();
        for grid in &grids {
            if let Some(kind) = kind_in_cells(join.kind, grid) {
                grid[0].iter().cartesian_product(&grid[1]).for_each(|(left, right)| add(kind, true, [left, right]));
            }
        }

        let mut groups = tasks.into_iter().map(|(shape, tasks)| shape.task_group(sides, join, tasks)).collect_vec();
        let (left, right) =
            try_join!(self.resolve_matches(sides, &grids, join, 0), self.resolve_matches(sides, &grids, join, 1))?;
        groups.extend(left.into_iter().chain(right));

        let joined_rows: f64 = splits.iter().filter_map(|split| split.joined_rows).sum();
        let rows =
            if join.kind.gives_pairs() { sides[0].rows.max(sides[1].rows) + joined_rows as u64 } else { sides[0].rows };
        let bytes = rows.saturating_mul(width_of(&groups[0].node.types));
        let pairs = sides[0].buckets().map(|bucket| likely_pairs(sides, bucket, join, 2)).sum();
        let are_many_pairs = multiplies((sides[0].rows + sides[1].rows) as f64, pairs);
        Ok(Fragment { splits, bucket_bytes, peak_bytes, are_many_pairs, ..Fragment::new(groups, bytes) }.step("join"))
    }

    /// Repartitions both sides if their size was underestimated so badly that even a typical bucket would become a
    /// grid. The cost of a grid is the square of its size.
    async fn with_enough_buckets(&self, sides: [&Exchange; 2]) -> Result<Option<[Exchange; 2]>> {
        let (total, routing) = (sides[0].bytes + sides[1].bytes, &sides[0].routing);
        let usual = sides[0].bytes.min(sides[1].bytes) / u64::from(routing.buckets());
        let buckets = self.settings.buckets(total, sides[0].peak_bytes.max(sides[1].peak_bytes));
        if routing.keys.is_empty() || usual <= self.settings.task_bytes(total) || buckets < 2 * routing.buckets() {
            return Ok(None);
        }
        let finer = |side: &Exchange| side.routing.with_spread(Spread::Even(buckets));
        let again = |side| self.repartition_all(side, finer(side), total, "repartition (more buckets)");
        Ok(Some(try_join!(again(sides[0]), again(sides[1]))?.into()))
    }
}

impl Shape {
    fn task_group(self, sides: [&Exchange; 2], join: &Join, tasks: Vec<Task>) -> TaskGroup {
        let Self { kind, build, in_grid } = self;
        let node = join_node(sides.map(|side| reader(&side.types)), Join { kind, build, ..join.clone() }, in_grid);
        match in_grid {
            false => TaskGroup::new(node, tasks, first_bucket),
            true if kind.tracks_matches(build) => TaskGroup::new(node, tasks, unshrunk),
            true => TaskGroup::new(node, tasks, |task| first_producers(task, 1 - build)),
        }
    }
}
