//! The output of a stage that has run, as its output statistics describe it, and the ways to make one.
//!
//! Rows that were written to the wrong buckets are moved by a *relay*: tasks that read even slices of those buckets,
//! and only route them anew. It is the second hop of a shuffle whose shares would be tiny, it mends a join that was
//! given too few buckets, and over a window's oversized buckets alone it is the [recut](crate::pieces).

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use itertools::Itertools;
use reweave_operators::{Node, Sink, Task};
use reweave_shuffle::{Read, Routing, Sample, Spread};

use crate::fragment::{Fragment, Strand, whole};
use crate::nodes::reader;
use crate::settings::BUCKETS_PER_TASK;
use crate::{Finished, Planner, Split};

/// The most tasks whose small outputs one task puts together.
const FAN_IN: usize = 64;

pub struct Exchange {
    pub finished: Arc<Finished>,
    /// For each bucket, the producers that may have written to it. Both ends rise with the bucket.
    writers: Vec<Range<u32>>,
    pub types: Vec<DataType>,
    pub routing: Routing,
    pub bytes: u64,
    pub rows: u64,
    pub peak_bytes: u64,
    /// For each bucket, its samples as (producer, position in that producer's statistics), in producer order.
    samples: Vec<Vec<(u32, u32)>>,
    /// What each bucket's samples stand for.
    sizes: Vec<Size>,
    /// The keys that some producer named, by hash.
    key_names: OnceLock<HashMap<u32, String>>,
    /// Makes the buckets' sampled sizes add up to the exact total.
    correction: f64,
}

/// Some rows to read, and about how large they are.
#[derive(Clone)]
pub struct Portion {
    pub read: Read,
    pub bytes: u64,
}

pub fn task_of<'a>(portions: impl IntoIterator<Item = &'a Portion>) -> Task {
    let (reads, bytes): (Vec<Read>, Vec<u64>) =
        portions.into_iter().map(|part| (part.read.clone(), part.bytes)).unzip();
    Task { reads, bytes: bytes.iter().sum(), ..Task::default() }
}

/// What some samples stand for.
#[derive(Clone, Copy, Default)]
pub struct Size {
    pub samples: u32,
    pub bytes: f64,
    pub rows: f64,
}

impl Size {
    pub fn of<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> Self {
        samples.into_iter().fold(Self::default(), Self::with)
    }

    fn with(self, sample: &Sample) -> Self {
        let (bytes, rows) = (self.bytes + f64::from(sample.bytes), self.rows + f64::from(sample.rows));
        Self { samples: self.samples + 1, bytes, rows }
    }
}

impl Exchange {
    pub fn new(
        finished: Arc<Finished>,
        producers: Range<u32>,
        types: Vec<DataType>,
        routing: Routing,
        peak: u64,
    ) -> Self {
        let mut samples = vec![Vec::new(); routing.buckets() as usize];
        let (mut bytes, mut rows, mut sizes) = (0, 0, vec![Size::default(); samples.len()]);
        for producer in producers.clone() {
            let statistics = &finished.reports[producer as usize].statistics;
            bytes += statistics.bytes;
            rows += statistics.rows;
            for (position, sample) in statistics.samples.iter().enumerate() {
                let bucket = usize::from(sample.bucket);
                samples[bucket].push((producer, position as u32));
                sizes[bucket] = sizes[bucket].with(sample);
            }
        }
        let correction = bytes as f64 / sizes.iter().map(|size| size.bytes).sum::<f64>().max(1.0);
        let writers = vec![producers; samples.len()];
        let (peak_bytes, key_names) = (peak.max(bytes), OnceLock::new());
        Self { finished, writers, types, routing, bytes, rows, peak_bytes, samples, sizes, key_names, correction }
    }

    pub fn buckets(&self) -> Range<u32> {
        0..self.routing.buckets()
    }

    pub fn samples(&self, buckets: Range<u32>) -> impl Iterator<Item = &Sample> {
        self.samples[buckets.start as usize..buckets.end as usize].iter().flatten().map(|place| self.sample(place))
    }

    fn sample(&self, &(producer, position): &(u32, u32)) -> &Sample {
        &self.finished.reports[producer as usize].statistics.samples[position as usize]
    }

    pub fn size(&self, buckets: Range<u32>) -> Size {
        let add = |a: Size, b: &Size| Size {
            samples: a.samples + b.samples,
            bytes: a.bytes + b.bytes,
            rows: a.rows + b.rows,
        };
        self.sizes[buckets.start as usize..buckets.end as usize].iter().fold(Size::default(), add)
    }

    pub fn portion(&self, buckets: Range<u32>) -> Portion {
        let bytes = match buckets == self.buckets() {
            true => self.bytes,
            false => (self.size(buckets.clone()).bytes * self.correction).ceil() as u64,
        };
        let producers = self.writers[buckets.start as usize].start..self.writers[buckets.end as usize - 1].end;
        Portion { read: Read::new(self.finished.stage, producers, buckets), bytes }
    }

    pub fn everything(&self) -> Portion {
        self.portion(self.buckets())
    }

    /// All that these producers wrote.
    pub fn written_by(&self, producers: Range<u32>) -> Portion {
        let bytes = producers.clone().map(|producer| self.finished.reports[producer as usize].statistics.bytes).sum();
        Portion { read: Read::new(self.finished.stage, producers, self.buckets()), bytes }
    }

    /// Groups neighbouring producers, so that each group wrote at most `bytes`, or has only two.
    pub fn groups(&self, producers: Range<u32>, bytes: u64) -> Vec<Range<u32>> {
        let has_room = |group: &Range<u32>| {
            group.len() < 2 || group.len() < FAN_IN && self.written_by(group.start..group.end + 1).bytes <= bytes
        };
        let singles = producers.map(|producer| producer..producer + 1);
        singles
            .coalesce(|group, next| if has_room(&group) { Ok(group.start..next.end) } else { Err((group, next)) })
            .collect()
    }

    pub fn bucket_bytes(&self) -> Vec<u64> {
        self.buckets().map(|bucket| self.portion(bucket..bucket + 1).bytes).collect()
    }

    /// Divides a bucket into about `count` even slices, in order, without rewriting it: by producer, and by row where
    /// one producer's share is too large.
    pub fn slices(&self, bucket: u32, count: u64) -> Vec<Portion> {
        let all = self.portion(bucket..bucket + 1);
        if count <= 1 {
            return vec![all];
        }
        let even = all.bytes as f64 / count as f64;
        let mut groups = vec![(all.read.producers.start, Size::default())];
        for (producer, places) in &self.samples[bucket as usize].iter().chunk_by(|(producer, _)| *producer) {
            let share = Size::of(places.map(|place| self.sample(place)));
            let filled = groups.last().map_or(0.0, |(_, size)| size.bytes);
            if filled > 0.0 && filled + share.bytes / 2.0 > even {
                groups.push((producer, Size::default()));
            }
            let (_, size) = groups.last_mut().expect("there is always a group");
            size.bytes += share.bytes;
            size.rows += share.rows;
        }

        let ends = groups.iter().skip(1).map(|(start, _)| *start).chain([all.read.producers.end]);
        let mut slices = Vec::new();
        for ((start, size), end) in groups.iter().zip(ends) {
            let parts = (size.bytes / even).round().min(size.rows.round()).max(1.0) as u64;
            let row = |part: u64| {
                if part == parts { u64::MAX } else { (size.rows * part as f64 / parts as f64).round() as u64 }
            };
            slices.extend((0..parts).map(|part| Portion {
                read: Read { producers: *start..end, rows: row(part)..row(part + 1), ..all.read.clone() },
                bytes: size.bytes as u64 / parts,
            }));
        }
        slices
    }

    /// By hash.
    pub fn key_sizes(&self, buckets: Range<u32>) -> BTreeMap<u32, Size> {
        let by_hash = self.samples(buckets).into_grouping_map_by(|sample| sample.point.hash);
        by_hash.fold(Size::default(), |size, _, sample| size.with(sample)).into_iter().collect()
    }

    /// The hash and the size of the largest key in these buckets.
    pub fn largest_key(&self, buckets: Range<u32>) -> (u32, Size) {
        self.key_sizes(buckets).into_iter().max_by(|a, b| a.1.bytes.total_cmp(&b.1.bytes)).unwrap_or_default()
    }

    /// Such as `hub_id = 1`, if some producer named that key.
    pub fn key_name(&self, hash: u32, names: &[String]) -> Option<String> {
        let named = || self.finished.reports.iter().flat_map(|report| &report.statistics.key_names).cloned().collect();
        let value = self.key_names.get_or_init(named).get(&hash)?;
        match names {
            [name] => Some(format!("{name} = {value}")),
            _ => Some(format!("({}) = ({value})", names.join(", "))),
        }
    }

    /// Describes the division of these buckets. They go by the name of their largest key if it is a third of them.
    pub fn split(&self, buckets: Range<u32>, pieces: usize, names: &[String]) -> Split {
        let all = self.size(buckets.clone());
        let (hash, largest) = self.largest_key(buckets);
        let key = (largest.bytes >= all.bytes / 3.0).then(|| self.key_name(hash, names)).flatten();
        let rows = if key.is_some() { largest.rows } else { all.rows };
        self.split_of(key, rows, pieces)
    }

    pub fn split_of(&self, key: Option<String>, rows: f64, pieces: usize) -> Split {
        let (source, share) = (self.finished.stage, (rows / self.rows.max(1) as f64).min(1.0));
        // A float with all its digits may come back from JSON with the last one changed.
        let share = (share * 1e6).round() / 1e6;
        Split { source, pieces: pieces as u32, rows: rows.round() as u64, share, key, ..Split::default() }
    }

    /// Goes on from here with these tasks.
    pub fn fragment(&self, strands: Vec<Strand>) -> Fragment {
        Fragment {
            peak_bytes: self.peak_bytes,
            bucket_bytes: self.bucket_bytes(),
            ..Fragment::new(strands, self.bytes)
        }
    }

    /// A task for each portion, which only reads it.
    pub fn strand(&self, portions: &[Portion]) -> Strand {
        Strand::new(reader(&self.types), portions.iter().map(|portion| task_of([portion])).collect(), whole)
    }

    pub fn read_by(&self, portions: &[Portion]) -> Fragment {
        self.fragment(vec![self.strand(portions)])
    }
}

pub fn by_hash(keys: Vec<usize>, buckets: u32) -> Routing {
    let buckets = if keys.is_empty() { 1 } else { buckets };
    Routing::new(keys, Vec::new(), Spread::Even(buckets))
}

impl Planner<'_> {
    /// Runs the fragment, and routes its rows. `total` is what their readers are expected to read in all, which sets
    /// how many samples are taken.
    pub(crate) async fn exchange(&self, fragment: Fragment, routing: Routing, total: u64) -> Result<Exchange> {
        let (buckets, sample_bytes) = (routing.buckets(), self.settings.sample_bytes(total));
        let forced = self.settings.forced_buckets(total, fragment.peak_bytes);
        let readers = forced.unwrap_or(buckets / BUCKETS_PER_TASK as u32).min(buckets);
        if !self.settings.shares_are_tiny(fragment.bytes, fragment.task_count(), readers) {
            return self.hop(fragment, routing, sample_bytes).await;
        }

        // Go to a few coarse buckets, and relay each of those to its own part of the wanted ones. That moves every row
        // twice, but a task then writes to only the square root of the buckets, and a reader has few producers.
        let (coarse, overlaps) = routing.coarser(buckets.isqrt());
        let (relay, tasks) = self.relay(&self.hop(fragment, coarse, sample_bytes).await?);
        let writers = |coarse: &Range<u32>| tasks[coarse.start as usize].start..tasks[coarse.end as usize - 1].end;
        let fine = self.hop(relay, routing, sample_bytes).await?;
        Ok(Exchange { writers: overlaps.iter().map(writers).collect(), ..fine })
    }

    /// Runs the fragment and keeps its rows as they are, in one bucket.
    pub(crate) async fn store(&self, fragment: Fragment) -> Result<Exchange> {
        let total = fragment.bytes;
        self.exchange(fragment, by_hash(Vec::new(), 1), total).await
    }

    /// Runs and stores a stage whose output tells tasks about each other: summaries, or a join's matches.
    pub(crate) async fn note(&self, step: &'static str, work: Vec<(Node, Vec<Task>)>) -> Result<Exchange> {
        let strands = work.into_iter().map(|(node, tasks)| Strand::new(node, tasks, whole)).collect();
        let fragment = Fragment { is_preliminary: true, ..Fragment::new(strands, 0) };
        // Their readers go by the exact totals, so next to no samples are needed.
        self.hop(fragment.step(step), by_hash(Vec::new(), 1), self.settings.slot_memory).await
    }

    async fn hop(&self, fragment: Fragment, routing: Routing, sample_bytes: u64) -> Result<Exchange> {
        let (types, peak, producers) = (fragment.types().to_vec(), fragment.peak_bytes, fragment.task_count() as u32);
        let finished = self.run(fragment, "shuffle", |_| self.shuffle_sink(&routing, sample_bytes)).await?;
        Ok(Exchange::new(finished, 0..producers, types, routing, peak))
    }

    pub(crate) fn shuffle_sink(&self, routing: &Routing, sample_bytes: u64) -> Sink {
        Sink::Shuffle { routing: routing.clone(), run_bytes: self.settings.run_bytes(routing.buckets()), sample_bytes }
    }

    /// The tasks that relay a whole exchange, and which of them read each bucket.
    pub(crate) fn relay(&self, from: &Exchange) -> (Fragment, Vec<Range<u32>>) {
        let slices = from.buckets().map(|bucket| self.even_slices(from, bucket)).collect_vec();
        (from.read_by(&slices.concat()).step("relay"), end_to_end(slices.iter().map(Vec::len)))
    }

    /// A bucket in slices of a task each, and in order.
    pub(crate) fn even_slices(&self, from: &Exchange, bucket: u32) -> Vec<Portion> {
        from.slices(bucket, from.portion(bucket..bucket + 1).bytes.div_ceil(self.settings.task_bytes(from.bytes)))
    }
}

/// Ranges of these lengths, end to end: where each list of tasks is in a stage that runs them all.
pub fn end_to_end(lengths: impl IntoIterator<Item = usize>) -> Vec<Range<u32>> {
    let ends = lengths.into_iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length as u32)..*end));
    ends.collect()
}

/// Merges neighbours into even groups of at most about `target`, and returns the groups' positions.
pub fn merge(sizes: &[u64], target: u64) -> Vec<Range<usize>> {
    let total: u64 = sizes.iter().sum();
    let even = total.div_ceil(total.div_ceil(target).max(1));
    let (mut groups, mut start, mut filled, mut surplus) = (Vec::new(), 0, 0, 0);
    for (index, &size) in sizes.iter().enumerate() {
        // Each group makes up for the last one's error, so that no sliver is left at the end.
        let full = (filled + size / 2) as i64 + surplus > even as i64 || filled + size > target + target / 4;
        if full && filled > 0 && size > 0 {
            groups.push(start..index);
            surplus = (surplus + filled as i64 - even as i64).clamp(-(even as i64) / 4, even as i64 / 4);
            (start, filled) = (index, 0);
        }
        filled += size;
    }
    groups.push(start..sizes.len());
    groups
}
