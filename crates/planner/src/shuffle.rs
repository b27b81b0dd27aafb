//! Runs a fragment as a stage that writes a shuffle.
//!
//! Every writer leaves a block for every reader, so with thousands of each the blocks become tiny, and their number costs
//! more than their bytes. Such a shuffle is done in two hops: it writes to about the square root of the wanted buckets,
//! and a [repartition](crate::repartition) divides each of those. Every row moves twice, but no task has many peers.

use datafusion::common::Result;
use reweave_operators::{Node, Sink, Tally, Task, Window};
use reweave_shuffle::Routing;

use crate::Planner;
use crate::exchange::{Exchange, SizedRead, by_hash};
use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::settings::BUCKETS_PER_TASK;

impl Planner<'_> {
    /// Runs the fragment, and shuffles its rows by `routing`. `total` is how many bytes the next stage is expected to read
    /// from all its inputs, which decides how densely the rows are sampled.
    pub(crate) async fn exchange(&self, fragment: Fragment, routing: Routing, total: u64) -> Result<Exchange> {
        self.tallied_exchange(fragment, routing, total, None).await
    }

    /// The same, with [tallies](crate::tallies) if a window is given.
    pub(crate) async fn tallied_exchange(
        &self,
        fragment: Fragment,
        routing: Routing,
        total: u64,
        window: Option<&Window>,
    ) -> Result<Exchange> {
        let (buckets, sample_bytes) = (routing.buckets(), self.settings.for_slots(fragment.slots).sample_bytes(total));
        let forced = self.settings.forced_buckets(total, fragment.peak_bytes);
        let readers = forced.unwrap_or(buckets / BUCKETS_PER_TASK as u32).min(buckets);
        if !self.settings.blocks_are_tiny(fragment.bytes, fragment.task_count(), readers) {
            let tally = window.map(|window| Tally { window: window.clone(), outer_cuts: Vec::new() });
            return self.shuffle(fragment, routing, sample_bytes, tally).await;
        }
        let first_hop = self.shuffle(fragment, routing.coarser(buckets.isqrt()), sample_bytes, None).await?;
        let moves = vec![(first_hop.buckets(), routing)];
        Ok(self.repartition(&first_hop, moves, total, "repartition (second hop)", window).await?.remove(0))
    }

    /// Runs the fragment and keeps its rows in one bucket, in the order in which they came.
    pub(crate) async fn store(&self, fragment: Fragment) -> Result<Exchange> {
        let total = fragment.bytes;
        self.exchange(fragment, by_hash(Vec::new(), 1), total).await
    }

    /// Runs and stores a stage whose output only tells later tasks about each other: the summaries of a window's pieces,
    /// or which rows of a join found a match.
    pub(crate) async fn store_auxiliary(&self, step: &'static str, work: Vec<(Node, Vec<Task>)>) -> Result<Exchange> {
        let groups = work.into_iter().map(|(node, tasks)| TaskGroup::new(node, tasks, unshrunk)).collect();
        let fragment = Fragment { is_preliminary: true, ..Fragment::new(groups, 0) };
        // The readers are planned from each task's exact total, so almost no samples are needed.
        self.shuffle(fragment.step(step), by_hash(Vec::new(), 1), self.settings.slot_memory, None).await
    }

    async fn shuffle(
        &self,
        fragment: Fragment,
        routing: Routing,
        sample_bytes: u64,
        tally: Option<Tally>,
    ) -> Result<Exchange> {
        let (types, peak) = (fragment.types().to_vec(), fragment.peak_bytes);
        let writers = vec![0..fragment.task_count() as u32; routing.buckets() as usize];
        let finished =
            self.run(fragment, "shuffle", |_| self.shuffle_sink(&routing, sample_bytes, tally.clone())).await?;
        Ok(Exchange::new(finished, writers, types, routing, peak))
    }

    pub(crate) fn shuffle_sink(&self, routing: &Routing, sample_bytes: u64, tally: Option<Tally>) -> Sink {
        let tally = tally.filter(|tally| tally.buckets(routing).contains(&true)).map(Box::new);
        Sink::Shuffle {
            routing: routing.clone(),
            run_bytes: self.settings.run_bytes(routing.buckets()),
            sample_bytes,
            tally,
        }
    }

    /// Divides a bucket into slices that are each the right size for one task.
    pub(crate) fn even_slices(&self, from: &Exchange, bucket: u32) -> Vec<SizedRead> {
        from.slices(bucket, from.read(bucket..bucket + 1).bytes.div_ceil(self.settings.task_bytes(from.bytes)))
    }
}
