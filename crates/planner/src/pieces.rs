//! Divides rows into even pieces along their (key, order), for sorts, windows, aggregates and partitioned writes.
//!
//! 1. **Sample.** A few small tasks sample the rows, and the stage then writes by cuts made from that sample.
//! 2. **Recut.** A bucket that is still too large is relayed, alone, by cuts from its real statistics.
//! 3. **Merge.** Neighbouring buckets become pieces.
//!
//! The result is a list of [`Chain`]s. No key is in two chains, and one with several pieces is a hot key.

use std::ops::Range;
use std::sync::Arc;

use bytesize::ByteSize;
use datafusion::arrow::datatypes::Schema;
use datafusion::common::{Result, plan_err};
use itertools::{Itertools, izip};
use reweave_operators::{Node, Operator, Sink, Task};
use reweave_shuffle::{Cut, MAX_BUCKETS, Point, Routing, SortKey, Spread};

use crate::exchange::{Exchange, Portion, end_to_end, merge, task_of};
use crate::fragment::{Fragment, Strand};
use crate::settings::BUCKETS_PER_TASK;
use crate::{Planner, Split};

/// How an operator wants its rows divided.
#[derive(Default)]
pub struct Division {
    pub keys: Vec<usize>,
    pub key_names: Vec<String>,
    pub order: Vec<SortKey>,
    /// What needs all the rows of a key in one task, if anything does.
    pub whole_keys_for: Option<String>,
}

pub type Chain = Vec<Portion>;

pub struct Pieces {
    pub exchange: Arc<Exchange>,
    pub chains: Vec<Chain>,
    /// One for each hot key, in the order of their chains.
    pub splits: Vec<Split>,
}

impl Pieces {
    pub fn hot_keys(&self) -> impl Iterator<Item = &Chain> {
        self.chains.iter().filter(|chain| chain.len() > 1)
    }

    pub fn was_recut(&self) -> bool {
        self.chains.iter().flatten().any(|piece| piece.read.stage != self.exchange.finished.stage)
    }

    /// A task for each piece that has whole keys.
    pub fn whole_tasks(&self) -> Vec<Task> {
        self.chains.iter().filter(|chain| chain.len() == 1).map(task_of).collect()
    }

    /// A task for each piece of a hot key.
    pub fn hot_tasks(&self) -> Vec<Task> {
        self.hot_keys().flatten().map(|piece| task_of([piece])).collect()
    }

    /// Goes on from here with those of the strands that have tasks.
    pub fn fragment(&self, mut strands: Vec<Strand>) -> Fragment {
        strands.retain(|strand| !strand.tasks.is_empty());
        // The sampled cuts have spread each hot key over many buckets, so only its chain shows how large it was.
        let bucket_bytes = self.chains.iter().map(|chain| task_of(chain).bytes).collect();
        Fragment { splits: self.splits.clone(), bucket_bytes, ..self.exchange.fragment(strands) }
    }

    /// A task for each piece, in order.
    pub fn read(&self) -> Fragment {
        self.fragment(vec![self.exchange.strand(&self.chains.concat())])
    }
}

/// Neighbouring buckets of one exchange.
#[derive(Clone)]
struct Stretch {
    exchange: Arc<Exchange>,
    buckets: Range<u32>,
    bytes: u64,
    /// Whether it starts inside a key.
    continues: bool,
}

impl Planner<'_> {
    /// Runs the fragment, after a sampling stage if it may be large.
    pub(crate) async fn divide(&self, fragment: Fragment, division: &Division) -> Result<Pieces> {
        let order = if division.whole_keys_for.is_none() { division.order.clone() } else { Vec::new() };
        let mut routing = Routing::new(division.keys.clone(), order, Spread::Even(1));
        let mut total = fragment.bytes;
        let indivisible = division.keys.is_empty() && division.whole_keys_for.is_some();
        let forced = self.settings.forced_buckets(total, fragment.peak_bytes).is_some();
        let is_divided = total > self.settings.task_bytes(total) && fragment.task_count() > 1 && !indivisible;
        if forced || is_divided && self.settings.is_worth_sampling(total) {
            (routing.spread, total) = self.sample_cuts(&fragment, &routing, division).await?;
        } else if is_divided && !division.keys.is_empty() {
            routing.spread = Spread::Even(self.settings.buckets(total, fragment.peak_bytes));
        }
        self.pieces(self.exchange(fragment, routing, total).await?, division).await
    }

    /// Returns cuts, and a better guess at the fragment's size.
    async fn sample_cuts(&self, fragment: &Fragment, routing: &Routing, division: &Division) -> Result<(Spread, u64)> {
        let mut sampling =
            Fragment { splits: Vec::new(), last_operator: None, is_preliminary: true, ..fragment.clone() };
        let mut scales = Vec::new();
        for strand in &mut sampling.strands {
            scales.extend(strand.sampling_tasks.iter().map(|(_, scale)| *scale));
            strand.tasks = strand.sampling_tasks.drain(..).map(|(task, _)| task).collect();
        }
        let forced = |total| self.settings.forced_buckets(total, fragment.peak_bytes);
        let finest = forced(fragment.bytes).map_or(u64::MAX, |buckets| fragment.bytes / u64::from(buckets) / 16);
        let stride = self.settings.sample_bytes_for_cuts(fragment.bytes).min(finest) as f64;
        let sink = |strand: usize| {
            let scale = fragment.strands[strand].sampling_tasks[0].1;
            Sink::Sample { routing: routing.clone(), sample_bytes: (stride / scale) as u64 }
        };
        let finished = self.run(sampling, "sample", sink).await?;

        let samples = finished.reports.iter().zip(scales).flat_map(|(report, scale)| {
            report
                .statistics
                .samples
                .iter()
                .map(move |sample| Weighted::new(&sample.point, f64::from(sample.bytes) * scale))
        });
        let points = samples.collect_vec();
        let total = weight(&points) as u64;
        let step = total / u64::from(self.settings.buckets(total, fragment.peak_bytes));
        let heavy = if forced(total).is_some() { step } else { self.settings.task_bytes(total) };
        Ok((Spread::Cuts(cuts(points, step, heavy, division)), total))
    }

    /// Divides an exchange that was routed by the division's keys.
    pub(crate) async fn pieces(&self, exchange: Exchange, division: &Division) -> Result<Pieces> {
        let exchange = Arc::new(exchange);
        let target = self.settings.task_bytes(exchange.bytes);
        let forced = self.settings.forced_buckets(exchange.bytes, exchange.peak_bytes).is_some();
        let merged =
            |stretches: &[Stretch], target| if forced { stretches.to_vec() } else { merged(stretches, target) };
        let singles = |whole_keys: &[Stretch]| merged(whole_keys, target).into_iter().map(|it| vec![it.portion()]);
        let buckets = self.recut(&exchange, target, division).await?;

        // A key that was cut but fits one task after all counts as whole.
        let (mut chains, mut splits, mut whole_keys) = (Vec::new(), Vec::new(), Vec::<Stretch>::new());
        for key in buckets.chunk_by(|_, next| next.continues) {
            let mut pieces = merged(key, self.settings.tolerated_bytes(exchange.bytes, 112));
            if let [whole] = &pieces[..] {
                splits.extend(self.unsplit_key(whole, target, division)?);
                whole_keys.push(whole.clone());
                continue;
            }
            splits.push(describe(&exchange, key, pieces.len(), division));
            // The gap between two hot keys is often empty, and not worth a task.
            if let [gap] = &merged(&whole_keys, target)[..]
                && !forced
                && gap.bytes <= target / 64
                && let Some(joined) = gap.join(&pieces[0])
            {
                pieces[0] = joined;
                whole_keys.clear();
            }
            chains.extend(singles(&std::mem::take(&mut whole_keys)));
            chains.push(pieces.iter().map(Stretch::portion).collect());
        }
        chains.extend(singles(&whole_keys));
        Ok(Pieces { exchange, chains, splits })
    }

    /// The buckets, with each oversized one relayed to finer ones. One stage does them all, with a branch for each.
    async fn recut(&self, exchange: &Arc<Exchange>, target: u64, division: &Division) -> Result<Vec<Stretch>> {
        let buckets = stretches(exchange, false).collect_vec();
        let limit = self.settings.tolerated_bytes(exchange.bytes, 200).min(self.settings.most_task_bytes() * 3 / 2);
        let limit = limit.max(self.settings.chance_bytes(exchange.bytes));
        let (mut positions, mut routings, mut strands) = (Vec::new(), Vec::new(), Vec::new());
        for (position, bucket) in buckets.iter().enumerate().filter(|(_, bucket)| bucket.bytes > limit) {
            let largest = exchange.largest_key(bucket.buckets.clone()).1.bytes as u64;
            if division.whole_keys_for.is_some() && bucket.bytes < largest + target {
                continue;
            }
            let points = exchange
                .samples(bucket.buckets.clone())
                .map(|sample| Weighted::new(&sample.point, sample.bytes.into()));
            let mut cuts = cuts(points.collect(), target / BUCKETS_PER_TASK, target, division);
            if bucket.continues || buckets.get(position + 1).is_some_and(|next| next.continues) {
                // The bucket is a part of one key, and a cut between keys would break its chain.
                cuts.retain(Cut::is_inside_key);
            }
            strands.push(exchange.strand(&self.even_slices(exchange, bucket.buckets.start)));
            routings.push(Routing { spread: Spread::Cuts(cuts), ..exchange.routing.clone() });
            positions.push(position);
        }
        if strands.is_empty() {
            return Ok(buckets);
        }

        let producers = end_to_end(strands.iter().map(|strand| strand.tasks.len()));
        let sink = |strand: usize| self.shuffle_sink(&routings[strand], self.settings.sample_bytes(exchange.bytes));
        let finished = self.run(exchange.fragment(strands), "recut", sink).await?;
        let mut buckets = buckets.into_iter().map(|bucket| vec![bucket]).collect_vec();
        for (position, routing, producers) in izip!(positions, routings, producers) {
            let finer = Exchange::new(finished.clone(), producers, exchange.types.clone(), routing, 0);
            buckets[position] = stretches(&Arc::new(finer), buckets[position][0].continues).collect();
        }
        Ok(buckets.concat())
    }

    /// Names a key that is too large and cannot be split, and fails now if no task could hold it.
    fn unsplit_key(&self, keys: &Stretch, target: u64, division: &Division) -> Result<Option<Split>> {
        let limit = self.settings.most_held_bytes();
        let Some(reason) = division.whole_keys_for.as_ref().filter(|_| keys.bytes > limit.min(2 * target)) else {
            return Ok(None);
        };
        let split = keys.exchange.split(keys.buckets.clone(), 1, &division.key_names);
        // The task can take the other keys apart by itself.
        self.check_key_fits(&split, keys.exchange.largest_key(keys.buckets.clone()).1.bytes as u64, reason)?;
        Ok(Some(Split { unsplit_for: Some(reason.clone()), ..split }))
    }

    /// Fails unless each key that was split could also run as one task.
    pub(crate) fn check_hot_keys_fit(&self, pieces: &Pieces, reason: &str) -> Result<()> {
        let sizes = pieces.hot_keys().map(|chain| task_of(chain).bytes);
        let largest = sizes.zip(&pieces.splits).max_by_key(|(bytes, _)| *bytes);
        largest.map_or(Ok(()), |(bytes, split)| self.check_key_fits(split, bytes, reason))
    }

    fn check_key_fits(&self, split: &Split, bytes: u64, reason: &str) -> Result<()> {
        let (size, limit) = (ByteSize(bytes), ByteSize(self.settings.most_held_bytes()));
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
            let division = Division { keys, key_names: names.to_vec(), ..Division::default() };
            return Ok(planner.divide(rows, &division).await?.read());
        }
        // A filter may keep next to nothing, and only running it will tell.
        let least_bytes = if rows.strands.iter().any(|strand| has_filter(&strand.node)) { 0 } else { rows.bytes };
        if !self.settings.makes_small_files(least_bytes, rows.task_count()) {
            return Ok(rows);
        }
        // Slices keep the order of the rows, so each file's statistics stay narrow.
        let stored = planner.store(rows).await?;
        Ok(stored.read_by(&planner.even_slices(&stored, 0)))
    }
}

fn has_filter(node: &Node) -> bool {
    matches!(node.operator, Operator::Filter(_)) || node.inputs.iter().any(has_filter)
}

fn stretches(exchange: &Arc<Exchange>, first_continues: bool) -> impl Iterator<Item = Stretch> {
    exchange.buckets().zip(exchange.bucket_bytes()).map(move |(bucket, bytes)| {
        let continues = match (&exchange.routing.spread, bucket.checked_sub(1)) {
            (_, None) => first_continues,
            (Spread::Cuts(cuts), Some(cut)) => cuts[cut as usize].is_inside_key(),
            (Spread::Even(_), _) => false,
        };
        Stretch { exchange: exchange.clone(), buckets: bucket..bucket + 1, bytes, continues }
    })
}

impl Stretch {
    fn adjoins(&self, next: &Self) -> bool {
        Arc::ptr_eq(&self.exchange, &next.exchange) && self.buckets.end == next.buckets.start
    }

    fn join(&self, next: &Self) -> Option<Self> {
        let (buckets, bytes) = (self.buckets.start..next.buckets.end, self.bytes + next.bytes);
        self.adjoins(next).then(|| Self { buckets, bytes, ..self.clone() })
    }

    fn portion(&self) -> Portion {
        self.exchange.portion(self.buckets.clone())
    }
}

fn merged(stretches: &[Stretch], target: u64) -> Vec<Stretch> {
    let groups = stretches.chunk_by(Stretch::adjoins).flat_map(|neighbours| {
        let sizes = neighbours.iter().map(|stretch| stretch.bytes).collect_vec();
        merge(&sizes, target).into_iter().map(|group| &neighbours[group])
    });
    groups.filter_map(|group| group[1..].iter().try_fold(group[0].clone(), |all, next| all.join(next))).collect()
}

/// Speaks of the first exchange, since a recut is only a means.
fn describe(first: &Exchange, key: &[Stretch], pieces: usize, division: &Division) -> Split {
    let mut samples = key.iter().flat_map(|part| part.exchange.samples(part.buckets.clone()));
    let name = samples.next().and_then(|sample| {
        let mut exchanges = std::iter::once(first).chain(key.iter().map(|part| &*part.exchange).take(1));
        exchanges.find_map(|exchange| exchange.key_name(sample.point.hash, &division.key_names))
    });
    first.split_of(name, key.iter().map(|part| part.exchange.size(part.buckets.clone()).rows).sum(), pieces)
}

/// A sampled point, and the bytes that it stands for.
struct Weighted<'a> {
    /// Millions of points are sorted while every worker waits, so most comparisons must not follow the pointer.
    prefix: u128,
    point: &'a Point,
    bytes: f64,
}

impl<'a> Weighted<'a> {
    fn new(point: &'a Point, bytes: f64) -> Self {
        Self { prefix: point.prefix(), point, bytes }
    }
}

fn weight(points: &[Weighted]) -> f64 {
    points.iter().map(|it| it.bytes).sum()
}

/// Cuts about every `step` bytes, or as often as there may be buckets.
fn cuts(mut points: Vec<Weighted>, step: u64, heavy: u64, division: &Division) -> Vec<Cut> {
    points.sort_unstable_by_key(|it| (it.prefix, it.point));
    let mut step = (step as f64).max(weight(&points) / f64::from(MAX_BUCKETS)).max(1.0);
    loop {
        // A heavy key makes up to three more cuts than its bytes call for.
        let cuts = cuts_every(&points, step, (heavy as f64).max(step), division);
        if cuts.len() < MAX_BUCKETS as usize {
            return cuts;
        }
        step *= (cuts.len() as f64 / f64::from(MAX_BUCKETS)).clamp(1.02, 1.25);
    }
}

/// A key of over `heavy` bytes gets buckets of its own, and is cut inside if it may be.
fn cuts_every(points: &[Weighted], step: f64, heavy: f64, division: &Division) -> Vec<Cut> {
    let (mut cuts, mut filled) = (Vec::new(), 0.0);
    for key in points.chunk_by(|a, b| a.prefix >> 96 == b.prefix >> 96) {
        let (hash, bytes) = (key[0].point.hash, weight(key));
        if filled > 0.0 && filled + bytes > step || bytes > heavy {
            cuts.push(Cut::before_key(hash));
            filled = 0.0;
        }
        if bytes <= heavy {
            filled += bytes;
            continue;
        }
        let parts = if division.whole_keys_for.is_none() { (bytes / step).ceil() } else { 1.0 };
        let mut marks = (1..parts as u32).map(|part| bytes * f64::from(part) / parts).peekable();
        let mut passed = 0.0;
        for tie in key.chunk_by(|a, b| (a.prefix, a.point) == (b.prefix, b.point)) {
            let tied = weight(tie);
            while let Some(mark) = marks.next_if(|&mark| mark < passed + tied) {
                // A small tie is not worth dividing, and random shares would double the size of the plan.
                let share = if tied < step / 8.0 { 0.0 } else { (mark - passed) / tied };
                cuts.push(Cut { point: tie[0].point.clone(), tie: (share * f64::from(u32::MAX)) as u32 });
            }
            passed += tied;
        }
        cuts.extend(hash.checked_add(1).map(Cut::before_key));
    }
    // With no key, every row has the same hash.
    cuts.retain(|cut| !division.keys.is_empty() || cut.is_inside_key());
    cuts.dedup();
    cuts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_shuffle_gets_as_many_cuts_as_a_routing_can_have() {
        let division = Division { keys: vec![0], ..Division::default() };
        // A few hot keys, and then so many that are just heavy that their own cuts are too many.
        for (keys, bytes) in [(400, 7500.0), (28_000, 107.0)] {
            let points = (0..keys).map(|key| Point { hash: key * 2, order: Box::default() }).collect_vec();
            let count =
                cuts(points.iter().map(|point| Weighted::new(point, bytes)).collect(), 100, 100, &division).len();
            assert!((27_000..MAX_BUCKETS as usize).contains(&count), "{count} cuts for {keys} keys");
        }
    }
}
