//! A repartition stage moves rows that were shuffled into buckets which are too coarse.
//!
//! Its tasks compute nothing. Each reads an even slice of one old bucket, and writes those rows to finer buckets of the
//! same key and order. To the scheduler and the workers it is a stage like any other. It has three uses:
//!
//! | In its title | The buckets are too coarse because |
//! |---|---|
//! | second hop | They were [made so](crate::shuffle), since writing the wanted ones directly would have made tiny blocks |
//! | more buckets | The size of a join's input was underestimated, so that even its typical bucket is too large |
//! | skew | A few of them hold a hot key that no sample had shown. Only those are moved |
//!
//! Invariant: which tasks a new bucket must be read from follows from the old and the new routing alone. It never
//! follows from statistics, because a rerun whose rows differed could then write where no reader looks.
//!
//! A repartition never changes the key, and is itself never done in two hops.

use std::ops::Range;

use datafusion::common::Result;
use itertools::Itertools;
use reweave_operators::{Tally, Window};
use reweave_shuffle::{Routing, Spread};

use crate::Planner;
use crate::exchange::{Exchange, end_to_end};
use crate::fragment::Fragment;

impl Planner<'_> {
    /// Runs one stage that moves each of these ranges of buckets by its new routing, and returns the new buckets of each
    /// range. Buckets in no range are left where they are. `total` and `window` are as for
    /// [`Self::tallied_exchange`].
    pub(crate) async fn repartition(
        &self,
        from: &Exchange,
        moves: Vec<(Range<u32>, Routing)>,
        total: u64,
        step: &'static str,
        window: Option<&Window>,
    ) -> Result<Vec<Exchange>> {
        let slices_of = |buckets: Range<u32>| buckets.map(|bucket| self.even_slices(from, bucket)).collect_vec();
        let slices = moves.iter().map(|(buckets, _)| slices_of(buckets.clone())).collect_vec();
        let groups = slices.iter().map(|slices| from.task_group(&slices.concat())).collect();
        let bytes = moves.iter().map(|(buckets, _)| from.read(buckets.clone()).bytes).sum();
        let fragment = Fragment { bytes, ..from.fragment(groups) }.step(step);
        let sink = |group: usize| {
            let (buckets, routing) = &moves[group];
            let cut_before = |bucket: u32| match &from.routing.spread {
                Spread::Cuts(cuts) => {
                    cuts.get(bucket.checked_sub(1)? as usize).filter(|cut| cut.is_inside_key()).cloned()
                }
                Spread::Even(_) => None,
            };
            let outer_cuts = [buckets.start, buckets.end].into_iter().filter_map(cut_before).collect();
            let tally = window.map(|window| Tally { window: window.clone(), outer_cuts });
            self.shuffle_sink(routing, self.settings.sample_bytes(total), tally)
        };
        let finished = self.run(fragment, "shuffle", sink).await?;

        let mut tasks_of_buckets = end_to_end(slices.iter().flatten().map(Vec::len)).into_iter();
        let new_exchange = |(moved, routing): (Range<u32>, Routing)| {
            let tasks = tasks_of_buckets.by_ref().take(moved.len()).collect_vec();
            let tasks_of = |bucket: u32| &tasks[(bucket.clamp(moved.start, moved.end - 1) - moved.start) as usize];
            let overlaps = routing.overlaps_in(&from.routing).into_iter();
            let writers = overlaps.map(|old| tasks_of(old.start).start..tasks_of(old.end - 1).end).collect();
            Exchange::new(finished.clone(), writers, from.types.clone(), routing, from.peak_bytes)
        };
        Ok(moves.into_iter().map(new_exchange).collect())
    }

    /// Repartitions all the buckets by one routing.
    pub(crate) async fn repartition_all(
        &self,
        from: &Exchange,
        routing: Routing,
        total: u64,
        step: &'static str,
    ) -> Result<Exchange> {
        Ok(self.repartition(from, vec![(from.buckets(), routing)], total, step, None).await?.remove(0))
    }
}
