//! The rows that one task meets at 40 TB. They are made up, with the generator's ranges and shares.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use rand::prelude::*;
use reweave_operators::schema_of;
use reweave_shuffle::{Cut, Point, Routing, Spread, encode_order};

pub const BUCKETS: u32 = 32_768;
pub const SCAN_TASKS: usize = 38_000;
const SCANS: i64 = 200_000_000_000;
const PARCELS: i64 = 2_000_000_000;
const FILE_SCANS: i64 = 660_000;
const TASK_FILES: i64 = 8;
/// A store has every so manieth file, and a task's files are neighbours in one store.
const STORES: i64 = 320;
const START_MS: i64 = 1_798_761_600_000;
/// From the latest scan on, where the delays of 0, the early scans and the unknown delays begin.
const ON_TIME: f64 = 0.824;
const EARLY: f64 = 0.874;
const UNKNOWN: f64 = 0.974;

pub type Row<const N: usize> = [Option<i64>; N];

pub fn batch<const N: usize>(rows: &[Row<N>], types: &[DataType]) -> RecordBatch {
    let column = |(at, data_type): (usize, &DataType)| {
        let values: ArrayRef = Arc::new(Int64Array::from_iter(rows.iter().map(|row| row[at])));
        let is_time = matches!(data_type, DataType::Timestamp(..));
        let unit = if is_time { DataType::Timestamp(TimeUnit::Millisecond, None) } else { DataType::Int64 };
        cast(&cast(&values, &unit).unwrap(), data_type).unwrap()
    };
    RecordBatch::try_new(schema_of(types), types.iter().enumerate().map(column).collect()).unwrap()
}

fn hashes(keys: impl Iterator<Item = Option<i64>>) -> impl Iterator<Item = u32> {
    let keys = batch(&Vec::from_iter(keys.map(|key| [key])), &[DataType::Int64]);
    Routing::new(vec![0], Vec::new(), Spread::Even(1)).hashes(&keys).unwrap()
}

fn scrambled(number: i64) -> i64 {
    (twox_hash::XxHash3_64::oneshot(&number.to_le_bytes()) >> 1) as i64
}

pub struct World {
    random: SmallRng,
    /// Each hub's share of the scans, and the sums of those.
    shares: Vec<f64>,
    ends: Vec<f64>,
    /// The highest 16 bits of the hash of each multiple of 2^16, and what must be added to a key to raise them so far.
    places: Vec<u16>,
    additions: Vec<u16>,
}

impl World {
    pub fn new() -> Self {
        let zipf: f64 = (1..400).map(|rank| 1.0 / f64::from(rank)).sum();
        let shares = Vec::from_iter([0.3].into_iter().chain((1..400).map(|rank| 0.7 / zipf / f64::from(rank))));
        let ends = shares.iter().scan(0.0, |sum, share| Some(*sum + share).inspect(|end| *sum = *end)).collect();
        let places = Vec::from_iter(hashes((0..1 << 16).map(|high| Some(high << 16))).map(|hash| (hash >> 16) as u16));
        let mut additions = vec![0; 1 << 16];
        for (hash, low) in hashes((0..1 << 16).map(Some)).zip(0..=u16::MAX) {
            additions[usize::from(((hash >> 16) as u16).wrapping_sub(places[0]))] = low;
        }
        Self { random: SmallRng::seed_from_u64(0), shares, ends, places, additions }
    }

    /// The hub that has this share of the scans before it.
    pub fn hub_at(&self, share: f64) -> i64 {
        self.ends.partition_point(|&end| end < share).min(399) as i64 + 1
    }

    /// The bucket's parcel with this number. A bucket has two of every 2^16 ids.
    fn parcel(&self, bucket: u32, number: i64) -> i64 {
        let place = ((2 * bucket) as u16 + (number % 2) as u16).wrapping_sub(self.places[number as usize / 2]);
        (number / 2) << 16 | i64::from(self.additions[usize::from(place)])
    }

    fn random_parcel(&mut self, bucket: u32) -> i64 {
        let number = self.random.random_range(0..PARCELS / i64::from(BUCKETS));
        self.parcel(bucket, number)
    }

    fn parcel_row(id: i64) -> Row<4> {
        let draw = scrambled(id);
        [id, 1 + draw % 20_000, START_MS + (draw >> 16) % 259_200_000, 3600 + (draw >> 44) % 39_600].map(Some)
    }

    /// A bucket of the parcels.
    pub fn parcels(&mut self, bucket: u32) -> Vec<Row<4>> {
        let numbers = 0..PARCELS / i64::from(BUCKETS);
        let mut rows = Vec::from_iter(numbers.map(|number| Self::parcel_row(self.parcel(bucket, number))));
        rows.extend_from_within(..rows.len() / 10_000);
        rows.shuffle(&mut self.random);
        rows
    }

    /// What one scan task writes: to this bucket, or else to all.
    pub fn scans(&mut self, bucket: Option<u32>) -> Vec<Row<5>> {
        let (first, mut rows) = (self.random.random_range(0..SCANS - TASK_FILES * STORES * FILE_SCANS), Vec::new());
        for start in (0..TASK_FILES).map(|file| first + file * STORES * FILE_SCANS) {
            let (hub, mut id) = (self.hub_at(start as f64 / SCANS as f64), start);
            loop {
                id += 1 + bucket.map_or(0, |_| (-self.random.random::<f64>().ln() * f64::from(BUCKETS)) as i64);
                if id >= start + FILE_SCANS {
                    break;
                }
                let own = bucket.unwrap_or_else(|| self.random.random_range(0..BUCKETS));
                let (known, leg, rank) =
                    (self.random_parcel(own), self.random.random_range(1..7), self.random.random());
                let [_, _, Some(shipped), Some(seconds)] = Self::parcel_row(known) else { unreachable!() };
                let parcel = match self.random.random_range(0..1000) {
                    0..20 if bucket.is_none() => 0,
                    20..25 => self.parcel(own, (PARCELS + known) / i64::from(BUCKETS)),
                    _ => known,
                };
                let time = shipped + leg * seconds * 1000 + delay(hub, UNKNOWN * f64::min(rank, 0.99999)).unwrap_or(0);
                let hub = self.random.random_bool(0.999).then_some(hub);
                rows.push([Some(10_000_000_000 + id), Some(parcel), hub, Some(leg), Some(time)]);
            }
        }
        rows
    }

    fn pieces(&self, hub: i64) -> usize {
        (self.shares[hub as usize - 1] * f64::from(BUCKETS - 440)).round() as usize
    }

    /// The cuts of the second shuffle.
    pub fn cuts(&self, by_delay: &Routing) -> Vec<Cut> {
        let mut cuts = Vec::new();
        let hubs = (1..=400).map(|hub| (Some(hub), self.pieces(hub))).chain([(None, BUCKETS as usize / 1000)]);
        for ((hub, pieces), hash) in hubs.clone().zip(hashes(hubs.map(|(hub, _)| hub))) {
            cuts.extend([Cut::before_key(hash), Cut::before_key(hash + 1)]);
            let ranks = Vec::from_iter((1..pieces).map(|piece| piece as f64 / pieces as f64));
            let delays = Vec::from_iter(ranks.iter().map(|&rank| [delay(hub.unwrap_or(0), rank)]));
            let delays = batch(&delays, &[DataType::Int64]);
            let orders = encode_order([(delays.column(0), by_delay.order[0].options())]).unwrap();
            for (order, rank) in orders.iter().zip(ranks) {
                let tie = [ON_TIME..EARLY, UNKNOWN..1.0].into_iter().find(|tie| tie.contains(&rank));
                let tie = tie.map_or(0.0, |tie| (rank - tie.start) / (tie.end - tie.start)) * f64::from(u32::MAX);
                cuts.push(Cut { point: Point { hash, order: order.data().into() }, tie: tie as u32 });
            }
        }
        cuts.sort();
        cuts
    }

    /// What one join task writes to the piece of a hub that has this share of the hub's scans before it.
    pub fn delays(&mut self, bucket: u32, hub: i64, rank: f64) -> Vec<Row<5>> {
        let (routes, width) = (self.routes(hub), 1.0 / self.pieces(hub) as f64);
        let (first, last) = (delay(hub, rank), delay(hub, rank + width));
        let row = |_| {
            let (id, parcel) = (self.random.random_range(0..1_000_003), self.random_parcel(bucket));
            let delay = first.map(|first| first - self.random.random_range(0..=first - last.unwrap_or(first)));
            let route = first.map(|_| 1 + scrambled(parcel) % routes * 7919 % 20_000);
            [Some(id), Some(parcel), Some(hub), route, delay]
        };
        (0..SCANS / i64::from(BUCKETS).pow(2)).map(row).collect()
    }

    /// What one of the pieces with the latest scans writes to a bucket: parcels without states, and then a route's states.
    pub fn groups(&mut self) -> Vec<Row<9>> {
        let share = self.random.random();
        let hub = self.hub_at(share);
        let routes = self.routes(hub);
        let mut row = |has_states: bool| {
            let (parcel, state) = (self.random.random_range(0..PARCELS), self.random.random_range(0..1 << 30));
            let (count, state) = (Some(i64::from(has_states) * 300), has_states.then_some(state));
            let route = Some(1 + scrambled(parcel) % routes * 7919 % 20_000);
            [Some(hub), route, (!has_states).then_some(parcel), count, state, state, state, count, state]
        };
        (1..=240).map(|number| row(number == 240)).collect()
    }

    fn routes(&self, hub: i64) -> i64 {
        (20_000.0 * (1.0 - (1.0 - self.shares[hub as usize - 1]).powi(6))) as i64
    }

    /// The summaries before and after that piece.
    pub fn summaries(&self, hub: i64, rank: f64) -> [Row<6>; 2] {
        let scans = self.shares[hub as usize - 1] * SCANS as f64;
        let summary = |delay, share: f64| {
            let rows = Some((scans * share) as i64 + 1);
            [Some(hub), Some(delay), rows, rows, Some(0), Some(0)]
        };
        [summary(1 << 40, rank), summary(-(1 << 40), (UNKNOWN - rank).max(0.0))]
    }
}

/// The delay of a scan that has this share of its hub's before it, from the latest on.
fn delay(hub: i64, rank: f64) -> Option<i64> {
    if rank < ON_TIME {
        // Tukey's approximation of the normal distribution.
        let deviations = 4.91 * ((1.0 - rank / ON_TIME).powf(0.14) - (rank / ON_TIME).powf(0.14));
        Some(((300_000 + scrambled(hub) % 900_000) as f64 * (1.5 * deviations).exp()) as i64)
    } else {
        (rank < UNKNOWN).then(|| (-3_600_000.0 * (rank - EARLY).max(0.0) / (UNKNOWN - EARLY)) as i64)
    }
}
