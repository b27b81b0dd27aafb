//! What a row costs to write and to read, and its bytes, for the nightly job's columns and for those of late-scans.
//!
//! ```text
//! cargo build --release --workspace --example blocks
//! target/release/examples/blocks BUCKETS RUN_MIB [wide]
//! ```

use std::sync::Arc;
use std::time::Instant;

use arrow::array::*;
use rand::prelude::*;
use reweave_shuffle::{Reader, Routing, Spread, Writer};

const BATCH_ROWS: usize = 8192;
const BATCHES: usize = 660;
/// A task reads every fortieth file of the table, when the files are dealt to forty stores.
const FILE_ROWS: usize = 60 * BATCH_ROWS;
const EVENTS: [&str; 5] = ["RECEIVED", "SORTED", "LOADED", "DEPARTED", "ARRIVED"];

fn scans(first: usize, is_wide: bool, random: &mut StdRng) -> RecordBatch {
    fn column<A: Array + FromIterator<Option<T>> + 'static, T>(mut value: impl FnMut(i64) -> Option<T>) -> ArrayRef {
        Arc::new((0..BATCH_ROWS as i64).map(&mut value).collect::<A>())
    }
    let mut below = |end: i64| random.random_range(0..end);
    let mut columns = vec![
        column::<Int64Array, _>(|_| (below(1000) > 0).then(|| below(160_000_000))),
        column::<Int64Array, _>(|row| Some(10_000_000_000 + (first + first / FILE_ROWS * 40 * FILE_ROWS) as i64 + row)),
        column::<Int32Array, _>(|_| (below(1000) > 0).then_some(7)),
        column::<Int32Array, _>(|_| Some(1 + below(6) as i32)),
        column::<TimestampNanosecondArray, _>(|_| Some((1_798_761_600_000 + below(600_000_000)) * 1_000_000)),
    ];
    if is_wide {
        columns.extend([
            column::<StringArray, _>(|_| (below(1000) > 0).then(|| EVENTS[below(5) as usize])),
            column::<StringArray, _>(|_| Some(format!("SC-007-{:04}", below(1000)))),
            column::<Int32Array, _>(|_| Some(below(1_000_000) as i32)),
            column::<Float64Array, _>(|_| Some((4_800_000 + below(100_000)) as f64 / 1e5)),
            column::<Float64Array, _>(|_| Some((-7_500_000 - below(100_000)) as f64 / 1e5)),
        ]);
    }
    let named = columns.into_iter().enumerate().map(|(index, column)| (format!("c{index}"), column, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (buckets, run_mib): (u32, u64) = (arguments[0].parse().unwrap(), arguments[1].parse().unwrap());
    let mut random = StdRng::seed_from_u64(0);
    let batches: Vec<_> = (0..BATCHES).map(|n| scans(n * BATCH_ROWS, arguments.len() > 2, &mut random)).collect();
    let routing = Routing::new(vec![0], Vec::new(), Spread::Even(buckets));
    let (schema, rows) = (batches[0].schema(), (BATCHES * BATCH_ROWS) as f64);
    let types: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();

    let (mut write_ns, mut read_ns, mut file) = (f64::MAX, f64::MAX, Vec::new());
    for _ in 0..7 {
        file.clear();
        let start = Instant::now();
        let mut writer = Writer::new(&mut file, &routing, run_mib << 20, 1 << 20, 0);
        batches.iter().for_each(|batch| writer.write(batch.clone()).unwrap());
        writer.finish().unwrap();
        write_ns = write_ns.min(start.elapsed().as_nanos() as f64 / rows);

        let blocks = Ok(file[..reweave_shuffle::whole_blocks(&file)].to_vec().into());
        let (start, columns) = (Instant::now(), Vec::from_iter(0..types.len()));
        let reader = Reader::new(Box::new([blocks].into_iter()), &types, &columns, schema.clone(), 0..rows as u64);
        assert_eq!(reader.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), rows as usize);
        read_ns = read_ns.min(start.elapsed().as_nanos() as f64 / rows);
    }
    println!("write {write_ns:.1} ns, read {read_ns:.1} ns, {:.2} bytes a row", file.len() as f64 / rows);
}
