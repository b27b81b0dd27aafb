//! The output of a shuffle stage that has run, and the reads that can be made of it.
//!
//! The planner never learns the exact size of a bucket, which would take producers times buckets numbers. It has each
//! producer's exact total, and a sample of rows weighted by their bytes. Everything here that has a size is estimated
//! from those.
//!
//! A task reads a range of buckets. A bucket that is too large for one task can be divided into *slices* by producer,
//! as Spark's adaptive execution divides a skewed partition. Slices move no rows, but they ignore keys and order. An
//! operator that needs those uses [`partition`](crate::partition).
//!
//! Invariant: the slices of a bucket hold each of its rows exactly once, however wrong the estimates are.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;
use reweave_operators::Task;
use reweave_shuffle::{Read, Routing, Sample, Spread};

use crate::fragment::{Fragment, TaskGroup, unshrunk};
use crate::nodes::reader;
use crate::settings::BUCKETS_PER_TASK;
use crate::{Finished, Split};

/// One task combines the outputs of at most this many producers. More are combined in several rounds.
const FAN_IN: usize = 64;

pub struct Exchange {
    pub finished: Arc<Finished>,
    /// For each bucket, the producers that may have written to it. That is all of them, except after a repartition.
    /// Neither end of the range falls from one bucket to the next.
    writers: Vec<Range<u32>>,
    pub types: Vec<DataType>,
    pub routing: Routing,
    pub bytes: u64,
    pub rows: u64,
    /// The size of the largest shuffle that led to this one, or of this one if that is larger.
    pub peak_bytes: u64,
    /// For each bucket, its samples as (producer, position in that producer's statistics), in producer order.
    samples: Vec<Vec<(u32, u32)>>,
    /// The size of each bucket, as estimated from its samples.
    sizes: Vec<Size>,
    /// The printed form of the commonest keys, by hash, for messages. It is built when it is first needed.
    key_names: OnceLock<HashMap<u32, String>>,
    /// The factor that makes the buckets' estimated sizes add up to the exact total.
    correction: f64,
}

/// A read of shuffled rows, with an estimate of their size.
#[derive(Clone)]
pub struct SizedRead {
    pub read: Read,
    pub bytes: u64,
}

/// A task that makes these reads.
pub fn task_of<'a>(reads: impl IntoIterator<Item = &'a SizedRead>) -> Task {
    let (reads, bytes): (Vec<Read>, Vec<u64>) = reads.into_iter().map(|part| (part.read.clone(), part.bytes)).unzip();
    Task { reads, bytes: bytes.iter().sum(), ..Task::default() }
}

/// The bytes and rows that some samples stand for.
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
    /// `writers` has, for each bucket of `routing`, the tasks of the finished stage that may have written to it.
    pub fn new(
        finished: Arc<Finished>,
        writers: Vec<Range<u32>>,
        types: Vec<DataType>,
        routing: Routing,
        peak: u64,
    ) -> Self {
        assert_eq!(writers.len(), routing.buckets() as usize);
        assert!(writers.is_sorted_by(|a, b| a.start <= b.start && a.end <= b.end), "a read would miss a producer");
        let mut samples = vec![Vec::new(); writers.len()];
        let (mut bytes, mut rows, mut sizes) = (0, 0, vec![Size::default(); samples.len()]);
        for producer in writers[0].start..writers[writers.len() - 1].end {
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
        let (peak_bytes, key_names) = (peak.max(bytes), OnceLock::new());
        Self { finished, writers, types, routing, bytes, rows, peak_bytes, samples, sizes, key_names, correction }
    }

    pub fn buckets(&self) -> Range<u32> {
        0..self.routing.buckets()
    }

    /// For how many of the slots that have come its readers can be planned. With more, every bucket would look too large.
    pub fn usable_slots(&self) -> u32 {
        self.finished.slots.min(self.routing.buckets() / BUCKETS_PER_TASK as u32)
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

    /// A read of all the rows in these buckets.
    pub fn read(&self, buckets: Range<u32>) -> SizedRead {
        let bytes = match buckets == self.buckets() {
            true => self.bytes,
            false => (self.size(buckets.clone()).bytes * self.correction).ceil() as u64,
        };
        let producers = self.writers[buckets.start as usize].start..self.writers[buckets.end as usize - 1].end;
        SizedRead { read: Read::new(self.finished.stage, producers, buckets), bytes }
    }

    pub fn read_all(&self) -> SizedRead {
        self.read(self.buckets())
    }

    /// A read of all that these producers wrote. Its size is exact.
    pub fn written_by(&self, producers: Range<u32>) -> SizedRead {
        let bytes = producers.clone().map(|producer| self.finished.reports[producer as usize].statistics.bytes).sum();
        SizedRead { read: Read::new(self.finished.stage, producers, self.buckets()), bytes }
    }

    /// Groups neighbouring producers so that each group wrote at most `bytes`. A group takes two producers even if they
    /// wrote more, so that grouping again and again ends with one.
    pub fn producer_groups(&self, producers: Range<u32>, bytes: u64) -> Vec<Range<u32>> {
        let has_room = |group: &Range<u32>| {
            group.len() < 2 || group.len() < FAN_IN && self.written_by(group.start..group.end + 1).bytes <= bytes
        };
        let singles = producers.map(|producer| producer..producer + 1);
        singles
            .coalesce(|group, next| if has_room(&group) { Ok(group.start..next.end) } else { Err((group, next)) })
            .collect()
    }

    pub fn bucket_bytes(&self) -> Vec<u64> {
        self.buckets().map(|bucket| self.read(bucket..bucket + 1).bytes).collect()
    }

    /// Divides a bucket into about `count` slices of equal size, in the order of its rows. A slice is a range of
    /// producers, or a range of rows where one producer alone wrote too much.
    pub fn slices(&self, bucket: u32, count: u64) -> Vec<SizedRead> {
        let all = self.read(bucket..bucket + 1);
        if count <= 1 {
            return vec![all];
        }
        let even = all.bytes as f64 / count as f64;
        let mut groups = vec![(all.read.producers.start, Size::default())];
        for (producer, places) in &self.samples[bucket as usize].iter().chunk_by(|(producer, _)| *producer) {
            let written = Size::of(places.map(|place| self.sample(place)));
            let filled = groups.last().map_or(0.0, |(_, size)| size.bytes);
            if filled > 0.0 && filled + written.bytes / 2.0 > even {
                groups.push((producer, Size::default()));
            }
            let (_, size) = groups.last_mut().expect("there is always a group");
            size.bytes += written.bytes;
            size.rows += written.rows;
        }

        let ends = groups.iter().skip(1).map(|(start, _)| *start).chain([all.read.producers.end]);
        let mut slices = Vec::new();
        for ((start, size), end) in groups.iter().zip(ends) {
            let parts = (size.bytes / even).round().min(size.rows.round()).max(1.0) as u64;
            let row = |part: u64| {
                if part == parts { u64::MAX } else { (size.rows * part as f64 / parts as f64).round() as u64 }
            };
            slices.extend((0..parts).map(|part| SizedRead {
                read: Read { producers: *start..end, rows: row(part)..row(part + 1), ..all.read.clone() },
                bytes: size.bytes as u64 / parts,
            }));
        }
        let follows = |(a, b): (&Read, &Read)| match a.rows.end {
            u64::MAX => b.producers.start == a.producers.end && b.rows.start == 0,
            end => b.producers == a.producers && b.rows.start == end,
        };
        assert!(
            slices.iter().map(|it| &it.read).tuple_windows().all(follows),
            "slices must neither skip nor repeat rows"
        );
        slices
    }

    /// The estimated size of each key that was sampled in these buckets, by the key's hash.
    pub fn key_sizes(&self, buckets: Range<u32>) -> BTreeMap<u32, Size> {
        let by_hash = self.samples(buckets).into_grouping_map_by(|sample| sample.point.hash);
        by_hash.fold(Size::default(), |size, _, sample| size.with(sample)).into_iter().collect()
    }

    /// An estimate of how many other rows have a row's key, on average.
    pub fn rows_per_key(&self) -> f64 {
        let pairs = |key: Size| key.rows * key.rows * (1.0 - 1.0 / f64::from(key.samples));
        self.key_sizes(self.buckets()).into_values().map(pairs).sum::<f64>() / self.rows.max(1) as f64
    }

    /// The hash and the size of the largest key in these buckets.
    pub fn largest_key(&self, buckets: Range<u32>) -> (u32, Size) {
        self.key_sizes(buckets).into_iter().max_by(|a, b| a.1.bytes.total_cmp(&b.1.bytes)).unwrap_or_default()
    }

    /// The key with this hash as a user would write it, such as `hub_id = 1`, if some producer reported its value.
    pub fn key_name(&self, hash: u32, names: &[String]) -> Option<String> {
        let named = || self.finished.reports.iter().flat_map(|report| &report.statistics.key_names).cloned().collect();
        let value = self.key_names.get_or_init(named).get(&hash)?;
        match names {
            [name] => Some(format!("{name} = {value}")),
            _ => Some(format!("({}) = ({value})", names.join(", "))),
        }
    }

    /// Describes, for the user, how these buckets were split. If one key is a third of them or more, the split is said
    /// to be of that key.
    pub fn split(&self, buckets: Range<u32>, pieces: usize, names: &[String]) -> Split {
        let all = self.size(buckets.clone());
        let (hash, largest) = self.largest_key(buckets);
        let key = (largest.bytes >= all.bytes / 3.0).then(|| self.key_name(hash, names)).flatten();
        let rows = if key.is_some() { largest.rows } else { all.rows };
        self.split_of(key, rows, pieces)
    }

    pub fn split_of(&self, key: Option<String>, rows: f64, pieces: usize) -> Split {
        let (source, share) = (self.finished.stage, (rows / self.rows.max(1) as f64).min(1.0));
        // The fraction is rounded, because a float with all its digits may come back from JSON with the last one
        // changed.
        let share = (share * 1e6).round() / 1e6;
        Split { source, pieces: pieces as u32, rows: rows.round() as u64, share, key, ..Split::default() }
    }

    /// Starts the next stage's fragment with these tasks, which read this exchange.
    pub fn fragment(&self, groups: Vec<TaskGroup>) -> Fragment {
        let (peak_bytes, slots, bucket_bytes) = (self.peak_bytes, self.finished.slots, self.bucket_bytes());
        Fragment { peak_bytes, slots, bucket_bytes, ..Fragment::new(groups, self.bytes) }
    }

    /// A task for each read, which passes its rows on unchanged.
    pub fn task_group(&self, reads: &[SizedRead]) -> TaskGroup {
        TaskGroup::new(reader(&self.types), reads.iter().map(|read| task_of([read])).collect(), unshrunk)
    }

    pub fn read_by(&self, reads: &[SizedRead]) -> Fragment {
        self.fragment(vec![self.task_group(reads)])
    }
}

/// Hash partitioning by these keys. With no keys, all rows go to one bucket.
pub fn by_hash(keys: Vec<usize>, buckets: u32) -> Routing {
    let buckets = if keys.is_empty() { 1 } else { buckets };
    Routing::new(keys, Vec::new(), Spread::Even(buckets))
}

/// Lays ranges of these lengths end to end, from 0. It tells where each list of tasks is in a stage that runs them all.
pub fn end_to_end(lengths: impl IntoIterator<Item = usize>) -> Vec<Range<u32>> {
    let ends = lengths.into_iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length as u32)..*end));
    ends.collect()
}

/// Coalesces neighbouring buckets of these sizes into even groups of at most about `target`. Every bucket is in exactly
/// one of the ranges that are returned.
pub fn coalesce(sizes: &[u64], target: u64) -> Vec<Range<usize>> {
    let total: u64 = sizes.iter().sum();
    let even = total.div_ceil(total.div_ceil(target).max(1));
    let (mut groups, mut start, mut filled, mut surplus) = (Vec::new(), 0, 0, 0);
    for (index, &size) in sizes.iter().enumerate() {
        // Each group makes up for the error of the one before it, so that the last group is not tiny.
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
