//! Divides rows evenly among tasks by key and order, for sorts, windows, aggregates and partitioned writes.
//!
//! 1. **Sample.** A sampling stage runs small copies of a few of the tasks. [Cuts](crate::cuts) are chosen from its
//!    sample, and the real stage then shuffles by those. A small input skips this step, and is shuffled by hash.
//! 2. **Repartition.** If a bucket is still too large, a [repartition stage](crate::repartition) divides that bucket
//!    alone, by cuts that are chosen from the statistics of the real output.
//!    A bucket that is all one tie, whose rows must keep their order, is read in slices instead.
//! 3. **Coalesce.** Neighbouring buckets are put together until they are the right size for a task.
//!
//! The result is a list of [`KeyGroup`]s, in the order of their keys' hashes.
//!
//! Invariant: every row is in exactly one piece, no key is in two groups, and the pieces of a group are in the
//! order of their rows. This module only divides. How the pieces of one key give one answer is up to each operator.

use std::ops::Range;
use std::sync::Arc;

use bytesize::ByteSize;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, plan_err};
use itertools::Itertools;
use reweave_operators::{Node, Operator, Sink, Task};
use reweave_shuffle::{Cut, Routing, Spread};

use crate::cuts::{Distribution, Weighted, cuts, total_bytes};
use crate::exchange::{Exchange, SizedRead, coalesce, task_of};
use crate::fragment::{Fragment, TaskGroup};
use crate::settings::BUCKETS_PER_TASK;
use crate::{Planner, Split};

/// A shuffle with so many buckets is large enough to cross disks and a network, where a byte costs more than reordering a row.
const BUCKETS_FOR_REORDERING: u32 = 2048;

/// The rows of some keys, as one read for each task. Usually there is one read, of many small keys. A hot key has a
/// group with several, which are its *pieces*.
pub type KeyGroup = Vec<SizedRead>;

pub struct KeyGroups {
    pub exchange: Arc<Exchange>,
    pub groups: Vec<KeyGroup>,
    /// That exchange, and one for each of its buckets that was repartitioned, if the groups read it.
    pub sources: Vec<Arc<Exchange>>,
    /// What to tell the user of each hot key, in the order of their groups.
    pub splits: Vec<Split>,
}

impl KeyGroups {
    /// The groups that are split into several pieces.
    pub fn hot_keys(&self) -> impl Iterator<Item = &KeyGroup> {
        self.groups.iter().filter(|group| group.len() > 1)
    }

    pub fn was_repartitioned(&self) -> bool {
        self.groups.iter().flatten().any(|piece| piece.read.stage != self.exchange.finished.stage)
    }

    /// A task for each partition that is not split.
    pub fn whole_tasks(&self) -> Vec<Task> {
        self.groups.iter().filter(|group| group.len() == 1).map(task_of).collect()
    }

    /// A task for each piece of a hot key.
    pub fn hot_tasks(&self) -> Vec<Task> {
        self.hot_keys().flatten().map(|piece| task_of([piece])).collect()
    }

    /// Starts the next stage's fragment with these tasks. Groups without tasks are left out.
    pub fn fragment(&self, mut groups: Vec<TaskGroup>) -> Fragment {
        groups.retain(|group| !group.tasks.is_empty());
        // The cuts have spread each hot key over many buckets, so only the groups' sizes show the skew.
        let bucket_bytes = self.groups.iter().map(|group| task_of(group).bytes).collect();
        Fragment { splits: self.splits.clone(), bucket_bytes, ..self.exchange.fragment(groups) }
    }

    /// A task for each piece of every partition, in order, which passes its rows on unchanged.
    pub fn read(&self) -> Fragment {
        self.fragment(vec![self.exchange.task_group(&self.groups.concat())])
    }
}

/// Neighbouring buckets of one exchange.
#[derive(Clone)]
struct BucketRange {
    exchange: Arc<Exchange>,
    buckets: Range<u32>,
    bytes: u64,
    /// Whether it starts inside a key, and so continues the range before it.
    continues: bool,
    /// Set if it is only this slice of one bucket.
    slice: Option<SizedRead>,
}

impl Planner<'_> {
    /// Runs the fragment, after a sampling stage if its output may be large, and divides its rows among tasks.
    pub(crate) async fn partition(&self, fragment: Fragment, distribution: &Distribution) -> Result<KeyGroups> {
        let settings = self.settings.for_slots(fragment.slots);
        let exchange = Planner { settings: &settings, ..self.clone() }.distribute(fragment, distribution).await?;
        self.partition_exchange(exchange, distribution).await
    }

    async fn distribute(&self, fragment: Fragment, distribution: &Distribution) -> Result<Exchange> {
        let order = if distribution.whole_keys_for.is_none() { distribution.order.clone() } else { Vec::new() };
        let mut routing = Routing::new(distribution.keys.clone(), order, Spread::Even(1));
        let mut total = fragment.bytes;
        let indivisible = distribution.keys.is_empty() && distribution.whole_keys_for.is_some();
        let forced = self.settings.forced_buckets(total, fragment.peak_bytes).is_some();
        let is_divided = total > self.settings.task_bytes(total) && fragment.task_count() > 1 && !indivisible;
        if forced || is_divided && self.settings.is_worth_sampling(total) {
            (routing.spread, total) = self.sample_cuts(&fragment, &routing, distribution).await?;
        } else if is_divided && !distribution.keys.is_empty() {
            routing.spread = Spread::Even(self.settings.buckets(total, fragment.peak_bytes));
        }
        routing.may_reorder = !routing.order.is_empty()
            && !distribution.keeps_order_of_ties
            && routing.buckets() >= BUCKETS_FOR_REORDERING;
        self.tallied_exchange(fragment, routing, total, distribution.tallied_for.as_ref()).await
    }

    /// Runs a sampling stage. Returns cuts from its sample, and a better estimate of the fragment's size.
    async fn sample_cuts(
        &self,
        fragment: &Fragment,
        routing: &Routing,
        distribution: &Distribution,
    ) -> Result<(Spread, u64)> {
        let weights = fragment.groups.iter().flat_map(|group| &group.sampling_tasks).map(|it| it.1).collect_vec();
        let forced = |total| self.settings.forced_buckets(total, fragment.peak_bytes);
        let finest = forced(fragment.bytes).map_or(u64::MAX, |buckets| fragment.bytes / u64::from(buckets) / 16);
        let stride = self.settings.sample_bytes_for_cuts(fragment.bytes).min(finest) as f64;
        let sink = |group: usize| {
            let weight = fragment.groups[group].sampling_tasks[0].1;
            Sink::Sample { routing: routing.clone(), sample_bytes: (stride / weight) as u64 }
        };
        let finished = self.run(fragment.clone().into_sample(), "sample", sink).await?;

        let samples = finished.reports.iter().zip(weights).flat_map(|(report, weight)| {
            report
                .statistics
                .samples
                .iter()
                .map(move |sample| Weighted::new(&sample.point, f64::from(sample.bytes) * weight))
        });
        let points = samples.collect_vec();
        let total = total_bytes(&points) as u64;
        // If every bucket must be divided again anyway, few are best: blocks are then large in both hops.
        let step = match self.settings.outgrows_buckets(total) {
            true => total / (total / self.settings.task_bytes(total)).isqrt(),
            false => total / u64::from(self.settings.buckets(total, fragment.peak_bytes)),
        };
        let heavy = if forced(total).is_some() { step } else { self.settings.task_bytes(total) };
        Ok((Spread::Cuts(cuts(points, step, heavy, distribution)), total))
    }

    /// Divides among tasks the rows of an exchange that was routed by the distribution's keys.
    pub(crate) async fn partition_exchange(
        &self,
        exchange: Exchange,
        distribution: &Distribution,
    ) -> Result<KeyGroups> {
        let settings = self.settings.for_slots(exchange.usable_slots());
        Planner { settings: &settings, ..self.clone() }.key_groups(Arc::new(exchange), distribution).await
    }

    async fn key_groups(&self, exchange: Arc<Exchange>, distribution: &Distribution) -> Result<KeyGroups> {
        let target = self.settings.task_bytes(exchange.bytes);
        let forced = self.settings.forced_buckets(exchange.bytes, exchange.peak_bytes).is_some();
        let coalesced =
            |ranges: &[BucketRange], target| if forced { ranges.to_vec() } else { coalesced(ranges, target) };
        let size = self.settings.coalesced_bytes(exchange.bytes);
        let singles = |whole_keys: &[BucketRange]| coalesced(whole_keys, size).into_iter().map(|it| vec![it.read()]);
        let buckets = self.split_oversized(&exchange, target, distribution).await?;
        let tolerated = self.settings.tolerated_bytes(exchange.bytes, 112);
        let sliced = |bucket: BucketRange| match bucket.bytes > tolerated && bucket.can_be_sliced(distribution) {
            true => bucket.slices(target),
            false => vec![bucket],
        };
        let buckets = buckets.into_iter().flat_map(sliced).collect_vec();

        // Each chunk is either one bucket of whole keys, or all the buckets of one key that was cut. Such a key may
        // turn out to fit one task after all, and then it is treated like the others.
        let (mut groups, mut splits, mut whole_keys) = (Vec::new(), Vec::new(), Vec::<BucketRange>::new());
        for key in buckets.chunk_by(|_, next| next.continues) {
            let mut pieces = coalesced(key, tolerated);
            if let [whole] = &pieces[..] {
                splits.extend(self.unsplit_key(whole, target, distribution)?);
                whole_keys.push(whole.clone());
                continue;
            }
            splits.push(describe(&exchange, key, pieces.len(), distribution));
            // The buckets between two hot keys are often almost empty, so the next key's first piece reads them too.
            if let [gap] = &coalesced(&whole_keys, target)[..]
                && !forced
                && gap.bytes <= target / 64
                && let Some(joined) = gap.join(&pieces[0])
            {
                pieces[0] = joined;
                whole_keys.clear();
            }
            groups.extend(singles(&std::mem::take(&mut whole_keys)));
            groups.push(pieces.iter().map(BucketRange::read).collect());
        }
        groups.extend(singles(&whole_keys));
        let read: usize = groups.iter().flatten().map(|piece| piece.read.buckets.len()).sum();
        assert_eq!(read, buckets.len(), "every bucket must be in exactly one piece");
        let sources = buckets.into_iter().map(|bucket| bucket.exchange).unique_by(Arc::as_ptr).collect();
        Ok(KeyGroups { exchange, groups, sources, splits })
    }

    /// Returns the buckets in order, with each oversized one replaced by the finer ones of a repartition.
    async fn split_oversized(
        &self,
        exchange: &Arc<Exchange>,
        target: u64,
        distribution: &Distribution,
    ) -> Result<Vec<BucketRange>> {
        let buckets = bucket_ranges(exchange, false).collect_vec();
        let limit = self.settings.tolerated_bytes(exchange.bytes, 200).min(self.settings.max_task_bytes() * 3 / 2);
        let limit = limit.max(self.settings.chance_bytes(exchange.bytes));
        // Like any huge shuffle, a second hop has one bucket for each task.
        let (step, title) = match self.settings.outgrows_buckets(exchange.bytes) {
            true => (target, "repartition (second hop)"),
            false => (target / BUCKETS_PER_TASK, "repartition (skew)"),
        };
        let mut moves = Vec::new();
        for (position, bucket) in buckets.iter().enumerate().filter(|(_, bucket)| bucket.bytes > limit) {
            let largest = exchange.largest_key(bucket.buckets.clone()).1.bytes as u64;
            if distribution.whole_keys_for.is_some() && bucket.bytes < largest + target
                || bucket.can_be_sliced(distribution)
            {
                continue;
            }
            let points = exchange.samples(bucket.buckets.clone()).map(|it| Weighted::new(&it.point, it.bytes.into()));
            let mut cuts = cuts(points.collect(), step, target, distribution);
            if bucket.continues || buckets.get(position + 1).is_some_and(|next| next.continues) {
                // The bucket is a part of one key. A cut between keys would make that key's pieces look like two keys.
                cuts.retain(Cut::is_inside_key);
            }
            moves.push((bucket.buckets.clone(), exchange.routing.with_spread(Spread::Cuts(cuts))));
        }
        if moves.is_empty() {
            return Ok(buckets);
        }

        let moved = moves.iter().map(|(buckets, _)| buckets.start as usize).collect_vec();
        let window = distribution.tallied_for.as_ref();
        let finer = self.repartition(exchange, moves, exchange.bytes, title, window).await?;
        let mut buckets = buckets.into_iter().map(|bucket| vec![bucket]).collect_vec();
        for (position, finer) in moved.into_iter().zip(finer) {
            buckets[position] = bucket_ranges(&Arc::new(finer), buckets[position][0].continues).collect();
        }
        Ok(buckets.concat())
    }

    /// Reports a large key that must stay whole. If no task could hold it, the job fails now and not an hour later.
    fn unsplit_key(&self, keys: &BucketRange, target: u64, distribution: &Distribution) -> Result<Option<Split>> {
        let limit = self.settings.max_held_bytes();
        let Some(reason) = distribution.whole_keys_for.as_ref().filter(|_| keys.bytes > limit.min(2 * target)) else {
            return Ok(None);
        };
        let split = keys.exchange.split(keys.buckets.clone(), 1, &distribution.key_names);
        // Only the largest key must fit, since a task can spill and work through its other keys in parts.
        self.check_key_fits(&split, keys.exchange.largest_key(keys.buckets.clone()).1.bytes as u64, reason)?;
        Ok(Some(Split { unsplit_for: Some(reason.clone()), ..split }))
    }

    /// Fails unless each key that was split could also run as one task.
    pub(crate) fn check_hot_keys_fit(&self, groups: &KeyGroups, reason: &str) -> Result<()> {
        let sizes = groups.hot_keys().map(|group| task_of(group).bytes);
        let largest = sizes.zip(&groups.splits).max_by_key(|(bytes, _)| *bytes);
        largest.map_or(Ok(()), |(bytes, split)| self.check_key_fits(split, bytes, reason))
    }

    pub(crate) fn check_key_fits(&self, split: &Split, bytes: u64, reason: &str) -> Result<()> {
        let (size, limit) = (ByteSize(bytes), ByteSize(self.settings.max_held_bytes()));
        if size <= limit {
            return Ok(());
        }
        let key = split.key.as_deref().unwrap_or("the input");
        plan_err!(
            "{key} has {size} of rows, and {reason} needs them all in one task, which can hold {limit}; \
             filter those rows out, or give workers more --memory"
        )
    }

    /// Brings the rows of each output partition together, or else those of small tasks, so that files are few and large.
    pub(crate) async fn gather_for_files(&self, rows: Fragment, schema: &Schema, names: &[String]) -> Result<Fragment> {
        let settings = self.settings.for_files(rows.bytes);
        let planner = Planner { settings: &settings, ..self.clone() };
        if !names.is_empty() && !rows.ordered {
            // The table may spell a column in another case than the query does.
            let position = |name: &String| schema.fields().iter().position(|it| it.name().eq_ignore_ascii_case(name));
            let keys = names.iter().filter_map(position).collect();
            let distribution = Distribution { keys, key_names: names.to_vec(), ..Distribution::default() };
            return Ok(planner.partition(rows, &distribution).await?.read());
        }
        // A filter may keep almost nothing, so the estimate cannot rule out tiny files.
        let min_bytes = if rows.groups.iter().any(|group| has_filter(&group.node)) { 0 } else { rows.bytes };
        if !self.settings.makes_small_files(min_bytes, rows.task_count()) {
            return Ok(rows);
        }
        // Slices keep the order of the rows, so the least and greatest values of each file stay close, and readers can
        // skip files.
        let stored = planner.store(rows).await?;
        Ok(stored.read_by(&planner.even_slices(&stored, 0)))
    }
}

fn has_filter(node: &Node) -> bool {
    matches!(node.operator, Operator::Filter(_)) || node.inputs.iter().any(has_filter)
}

fn bucket_ranges(exchange: &Arc<Exchange>, first_continues: bool) -> impl Iterator<Item = BucketRange> {
    exchange.buckets().zip(exchange.bucket_bytes()).map(move |(bucket, bytes)| {
        let continues = match (&exchange.routing.spread, bucket.checked_sub(1)) {
            (_, None) => first_continues,
            (Spread::Cuts(cuts), Some(cut)) => cuts[cut as usize].is_inside_key(),
            (Spread::Even(_), _) => false,
        };
        BucketRange { exchange: exchange.clone(), buckets: bucket..bucket + 1, bytes, continues, slice: None }
    })
}

impl BucketRange {
    fn adjoins(&self, next: &Self) -> bool {
        let are_whole = self.slice.is_none() && next.slice.is_none();
        are_whole && Arc::ptr_eq(&self.exchange, &next.exchange) && self.buckets.end == next.buckets.start
    }

    fn join(&self, next: &Self) -> Option<Self> {
        let (buckets, bytes) = (self.buckets.start..next.buckets.end, self.bytes + next.bytes);
        self.adjoins(next).then(|| Self { buckets, bytes, ..self.clone() })
    }

    fn read(&self) -> SizedRead {
        self.slice.clone().unwrap_or_else(|| self.exchange.read(self.buckets.clone()))
    }

    /// This must be one bucket.
    fn can_be_sliced(&self, distribution: &Distribution) -> bool {
        let is_wanted = distribution.keeps_order_of_ties && distribution.whole_keys_for.is_none();
        is_wanted && self.exchange.routing.is_one_tie(self.buckets.start)
    }

    fn slices(&self, target: u64) -> Vec<Self> {
        let slices = self.exchange.slices(self.buckets.start, self.bytes.div_ceil(target)).into_iter().enumerate();
        let range = |(position, slice): (usize, SizedRead)| Self {
            bytes: slice.bytes,
            continues: self.continues || position > 0,
            slice: Some(slice),
            ..self.clone()
        };
        slices.map(range).collect()
    }
}

fn coalesced(ranges: &[BucketRange], target: u64) -> Vec<BucketRange> {
    let groups = ranges.chunk_by(BucketRange::adjoins).flat_map(|neighbours| {
        let sizes = neighbours.iter().map(|range| range.bytes).collect_vec();
        coalesce(&sizes, target).into_iter().map(|group| &neighbours[group])
    });
    groups.filter_map(|group| group[1..].iter().try_fold(group[0].clone(), |all, next| all.join(next))).collect()
}

/// Describes a hot key for the user. It names the stage that first wrote the key, even if a repartition has moved it
/// since.
fn describe(first: &Exchange, key: &[BucketRange], pieces: usize, distribution: &Distribution) -> Split {
    let mut samples = key.iter().flat_map(|part| part.exchange.samples(part.buckets.clone()));
    let name = samples.next().and_then(|sample| {
        let mut exchanges = std::iter::once(first).chain(key.iter().map(|part| &*part.exchange).take(1));
        exchanges.find_map(|exchange| exchange.key_name(sample.point.hash, &distribution.key_names))
    });
    // The slices of one bucket count its rows once.
    let buckets = key.iter().dedup_by(|a, b| Arc::ptr_eq(&a.exchange, &b.exchange) && a.buckets == b.buckets);
    first.split_of(name, buckets.map(|part| part.exchange.size(part.buckets.clone()).rows).sum(), pieces)
}
