//! The bytes and time of one task's rows in each of the nightly job's shuffles at 40 TB. The rows are made up, with the
//! generator's ranges and shares.
//!
//! ```text
//! cargo build --release --workspace --example real_rows && target/release/examples/real_rows
//! ```

use std::sync::Arc;
use std::time::Instant;

use arrow::array::*;
use rand::prelude::*;
use reweave_shuffle::{Cut, Point, Reader, Routing, SortKey, Spread, Writer, encode_order};

const BUCKETS: usize = 32_768;
const PARCELS: i64 = 2_000_000_000;

fn batch<const N: usize>(rows: &[[Option<i64>; N]], narrow: &[usize]) -> RecordBatch {
    let column = |at: usize| match narrow.contains(&at) {
        true => Arc::new(Int32Array::from_iter(rows.iter().map(|row| row[at].map(|it| it as i32)))) as ArrayRef,
        false => Arc::new(Int64Array::from_iter(rows.iter().map(|row| row[at]))),
    };
    RecordBatch::try_from_iter_with_nullable((0..N).map(|at| (format!("c{at}"), column(at), true))).unwrap()
}

fn measure(name: &str, rows: &[[Option<i64>; 5]], routing: &Routing, modulus: i64) {
    for run_mib in [109, 288] {
        let rows = Vec::from_iter(rows.iter().map(|&[id, a, b, c, d]| [id.map(|id| id % modulus), a, b, c, d]));
        let batches = Vec::from_iter(rows.chunks(8192).map(|rows| batch(rows, &[2, 3])));
        let (schema, count) = (batches[0].schema(), rows.len() as f64);
        let types = Vec::from_iter(schema.fields().iter().map(|field| field.data_type().clone()));
        let (mut write, mut read, mut file) = (f64::MAX, f64::MAX, Vec::new());
        for _ in 0..5 {
            file.clear();
            let start = Instant::now();
            let mut writer = Writer::new(&mut file, routing, run_mib << 20, 4 << 20, 0);
            batches.iter().for_each(|batch| writer.write(batch.clone()).unwrap());
            writer.finish().unwrap();
            write = write.min(start.elapsed().as_nanos() as f64 / count);
            let blocks = Ok(file[..reweave_shuffle::whole_blocks(&file)].to_vec().into());
            let start = Instant::now();
            Reader::new(Box::new([blocks].into_iter()), &types, &[0, 1, 2, 3, 4], schema.clone(), 0..count as u64)
                .for_each(|batch| drop(batch.unwrap()));
            read = read.min(start.elapsed().as_nanos() as f64 / count);
        }
        println!(
            "{name}, runs of {run_mib} MiB: write {write:.1} ns, read {read:.1} ns, {:.2} bytes",
            file.len() as f64 / count
        );
    }
}

fn main() {
    let random = &mut StdRng::seed_from_u64(0);
    let zipf: f64 = (1..400).map(|rank| 1.0 / f64::from(rank)).sum();
    let shares = [0.3].into_iter().chain((1..400).map(|rank| 0.7 / zipf / f64::from(rank)));
    let ends: Vec<f64> = shares.scan(0.0, |sum, share| Some(*sum + share * 2e11).inspect(|end| *sum = *end)).collect();
    let hub_of = |id: i64| ends.partition_point(|&end| end < id as f64) as i64 + 1;
    let delay = |random: &mut StdRng| match random.random_range(0..100) {
        0..5 => 0,
        5..15 => -random.random_range(1..3_600_000),
        _ => (7e5 * (1.5 * ((0..12).map(|_| random.random::<f64>()).sum::<f64>() - 6.0)).exp()) as i64,
    };

    let (by_parcel, mut rows) = (Routing::new(vec![1], Vec::new(), Spread::Even(BUCKETS as u32)), Vec::new());
    for first in [(); 8].map(|()| random.random_range(0..200_000_000_000)) {
        for id in first..first + 660_000 {
            let (leg, known) = (random.random_range(1..7), random.random_range(1..PARCELS));
            let parcel = match random.random_range(0..1000) {
                0 => None,
                1..21 => Some(0),
                share => Some(known + i64::from(share < 26) * PARCELS),
            };
            let time =
                random.random_range(0..259_200_000) + leg * random.random_range(3600..43_200) * 1000 + delay(random);
            let hub = random.random_bool(0.999).then(|| hub_of(first));
            rows.push([Some(id), parcel, hub, Some(leg), Some(1_798_761_600_000 + time)]);
        }
    }
    measure("by parcel", &rows, &by_parcel, i64::MAX);

    let mut parcels = Vec::new();
    while parcels.len() < 6000 {
        let keys = Vec::from_iter((0..8192).map(|_| [Some(0), Some(random.random_range(1..PARCELS))]));
        let hashes = by_parcel.hashes(&batch(&keys, &[])).unwrap();
        parcels.extend(keys.iter().zip(hashes).filter(|(_, hash)| hash >> 17 == 12_345).map(|(key, _)| key[1]));
    }
    rows.clear();
    while rows.len() < 6_100_000 {
        let mut id = random.random_range(0..200_000_000_000);
        let hub = hub_of(id);
        for _ in 0..20 {
            id += random.random_range(0..2 * BUCKETS as i64);
            let (is_known, hub) = (random.random_bool(0.995), random.random_bool(0.999).then_some(hub));
            let route = is_known.then(|| random.random_range(1..20_000));
            rows.push([Some(id), *parcels.choose(random).unwrap(), hub, route, is_known.then(|| delay(random))]);
        }
    }
    let key = SortKey { column: 4, descending: true, nulls_first: false };
    let (mut by_delay, all) = (Routing::new(vec![2], vec![key], Spread::Even(1)), batch(&rows, &[2, 3]));
    let orders = encode_order([(all.column(4), key.options())]).unwrap();
    let mut points = Vec::from_iter(by_delay.hashes(&all).unwrap().zip(&orders).map(|it| (it, random.random::<u32>())));
    points.sort_unstable();
    let cuts = (1..BUCKETS).map(|cut| points[cut * points.len() / BUCKETS]);
    let cuts = cuts.map(|((hash, order), tie)| Cut { point: Point { hash, order: order.data().into() }, tie });
    by_delay.spread = Spread::Cuts(cuts.collect());
    measure("by hub and delay", &rows, &by_delay, 1_000_003);
}
