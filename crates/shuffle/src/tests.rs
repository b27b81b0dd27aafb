use std::ops::Range;
use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Int32Type, Int64Type, TimeUnit};
use bytes::Bytes;
use rand::prelude::*;

use crate::*;

struct Written {
    file: Vec<u8>,
    output: Output,
    statistics: OutputStatistics,
}

fn write(batch: &RecordBatch, routing: &Routing, run_bytes: u64) -> Written {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut writer = Writer::new(file.as_file(), routing, run_bytes, 64, 7);
    for start in (0..batch.num_rows()).step_by(500) {
        writer.write(batch.slice(start, 500.min(batch.num_rows() - start))).unwrap();
    }
    let (statistics, digest, bytes) = writer.finish().unwrap();
    let output = Output::open(file.path()).unwrap();
    assert_eq!((output.digest, output.bytes), (digest, bytes));
    Written { file: std::fs::read(file.path()).unwrap(), output, statistics }
}

impl Written {
    fn blocks(&self, buckets: Range<u32>) -> Vec<u8> {
        self.output
            .spans(buckets)
            .flat_map(|span| &self.file[span.bytes.start as usize..span.bytes.end as usize])
            .copied()
            .collect()
    }
}

fn read(blocks: Vec<u8>, like: &RecordBatch, rows: Range<u64>) -> Result<RecordBatch, arrow::error::ArrowError> {
    let types: Vec<_> = like.columns().iter().map(|column| column.data_type().clone()).collect();
    let (staged, columns) = (Box::new(std::iter::once(Ok(Bytes::from(blocks)))), Vec::from_iter(0..types.len()));
    let batches: Vec<_> = Reader::new(staged, &types, &columns, like.schema(), rows).collect::<Result<_, _>>()?;
    concat_batches(&like.schema(), &batches)
}

fn batch_of(columns: Vec<ArrayRef>) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(
        columns.into_iter().enumerate().map(|(i, column)| (format!("c{i}"), column, true)),
    )
    .unwrap()
}

fn by(keys: &[usize], order: &[SortKey], spread: Spread) -> Routing {
    Routing::new(keys.to_vec(), order.to_vec(), spread)
}

/// Every kind of column, with integers of every width in bits.
fn every_type(rows: usize) -> RecordBatch {
    let mut random = StdRng::seed_from_u64(1);
    let wide: Int64Array =
        (0..rows).map(|row| (row % 7 != 3).then(|| random.random::<i64>() >> (row / 100 % 64))).collect();
    let small: Int64Array =
        (0..rows).map(|row| (row < 900 || row % 5 != 0).then(|| random.random_range(0..100))).collect();
    let milliseconds = cast(&small, &DataType::Timestamp(TimeUnit::Millisecond, None)).unwrap();
    let dictionary = DataType::Dictionary(Box::new(DataType::Int32), Box::new(DataType::Utf8));
    let lists = (0..rows as i32).map(|row| (row % 4 != 0).then(|| (0..row % 3).map(Some)));
    let huge = wide.iter().map(|value| value.map(|value| i128::from(value) * 1_000_000_007));
    let mut columns: Vec<ArrayRef> = vec![
        Arc::new(wide.clone()),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
        Arc::new(huge.collect::<Decimal128Array>()),
        Arc::new(NullArray::new(rows)),
        cast(&milliseconds, &DataType::Timestamp(TimeUnit::Nanosecond, Some("+02:00".into()))).unwrap(),
        cast(&cast(&small, &DataType::Utf8).unwrap(), &dictionary).unwrap(),
    ];
    use DataType::*;
    columns.extend([Boolean, Int8, UInt16, Float32, Date32, Decimal256(50, 2)].map(|to| cast(&small, &to).unwrap()));
    columns.extend([Float64, Utf8, Utf8View, LargeUtf8].map(|to| cast(&wide, &to).unwrap()));
    batch_of(columns)
}

#[test]
fn every_type_comes_back_as_it_went_in() {
    let batch = every_type(20_000);
    for run_bytes in [1, u64::MAX] {
        let written = write(&batch, &by(&[], &[], Spread::Even(1)), run_bytes);
        assert_eq!(read(written.blocks(0..1), &batch, 0..u64::MAX).unwrap(), batch);
        assert_eq!(read(written.blocks(0..1), &batch, 9_001..15_000).unwrap(), batch.slice(9_001, 5_999));
    }
}

/// Each column takes a few bits a row, and its last rows are ones that do not fit the encoding of the others.
#[test]
fn decimal_floats_and_similar_strings_are_small_and_come_back_exactly() {
    let rows = || 0..16 * 500;
    let odd_floats = [-0.0, f64::NAN, f64::INFINITY, 0.1 + 0.2, 1e300, f64::MIN_POSITIVE];
    let floats = rows().map(|row| f64::from(row % 200 - 100) / 100.0).chain(odd_floats);
    let odd_texts = ["", "é", "SC-", "SC-4é", &"long".repeat(99), "SORTED"].map(String::from);
    let few = rows().map(|row| ["RECEIVED", "SORTED", ""][row as usize * 7 / 5 % 3].into()).chain(odd_texts.clone());
    let prefixed = rows().map(|row| format!("SC-400-0{:02x}", row % 256)).chain(odd_texts);
    let columns: [(ArrayRef, usize); 3] = [
        (Arc::new(Float64Array::from_iter_values(floats)), 10),
        (Arc::new(StringArray::from_iter_values(few)), 4),
        (Arc::new(StringArray::from_iter_values(prefixed)), 16),
    ];
    for (column, bits) in columns {
        let batch = batch_of(vec![column]);
        for run_bytes in [1, u64::MAX] {
            let blocks = write(&batch, &by(&[], &[], Spread::Even(1)), run_bytes).blocks(0..1);
            assert!(run_bytes > 1 || blocks.len() * 8 < bits * batch.num_rows(), "{} bytes", blocks.len());
            assert_eq!(read(blocks, &batch, 0..u64::MAX).unwrap(), batch);
        }
    }
}

#[test]
fn many_buckets_have_their_rows_in_the_order_written() {
    let (batch, routing) = (every_type(60_000), by(&[0], &[], Spread::Even(3001)));
    let bucket_of_row: Vec<_> = routing.hashes(&batch).unwrap().map(|hash| (u64::from(hash) * 3001) >> 32).collect();
    let written = write(&batch, &routing, 8 << 20);
    for bucket in (0..3001).step_by(250) {
        let is_own: BooleanArray = bucket_of_row.iter().map(|&own| own == u64::from(bucket)).collect();
        let expected = arrow::compute::filter_record_batch(&batch, &is_own).unwrap();
        assert_eq!(read(written.blocks(bucket..bucket + 1), &batch, 0..u64::MAX).unwrap(), expected);
    }
    let is_in_its_bucket = |sample: &Sample| u64::from(sample.bucket) == (u64::from(sample.point.hash) * 3001) >> 32;
    assert!(written.statistics.samples.iter().all(is_in_its_bucket));
}

/// The rows in one order, whatever order they had.
fn as_set(batch: &RecordBatch) -> Vec<Vec<u8>> {
    let rows = encode_order(batch.columns().iter().map(|column| (column, Default::default()))).unwrap();
    let mut rows = Vec::from_iter(rows.iter().map(|row| row.data().to_vec()));
    rows.sort();
    rows
}

#[test]
fn reordered_rows_are_the_same_rows_in_fewer_bytes() {
    let (mut random, kept) = (StdRng::seed_from_u64(2), by(&[], &[], Spread::Even(1)));
    let free = Routing { may_reorder: true, ..kept.clone() };
    for (rows, shift) in [1, 31, 200, 9000].into_iter().flat_map(|rows| (0..64).map(move |shift| (rows, shift))) {
        let mut draw = |shift: u32, nulls: f64| -> ArrayRef {
            let value = |_| (!random.random_bool(nulls)).then(|| random.random::<i64>() >> shift);
            Arc::new(Int64Array::from_iter((0..rows).map(value)))
        };
        let nulls = if shift % 3 == 2 { 0.5 } else { 0.0 };
        let texts = cast(&draw(50, 0.0), &DataType::Utf8).unwrap();
        let batch = batch_of(vec![draw(shift, nulls), draw(63, 1.0), texts, draw(shift, nulls)]);
        let blocks = write(&batch, &free, u64::MAX).blocks(0..1);
        assert_eq!(as_set(&read(blocks, &batch, 0..u64::MAX).unwrap()), as_set(&batch));
    }

    let column = |values: Vec<i64>| Arc::new(Int64Array::from(values)) as ArrayRef;
    let drawn = column((0..200).map(|_| random.random_range(0..20_000)).collect());
    let bytes =
        |columns: &[ArrayRef], routing| write(&batch_of(columns.to_vec()), routing, u64::MAX).blocks(0..1).len();
    let unordered = [drawn.clone(), column(vec![7; 200])];
    assert!(bytes(&unordered, &free) + 200 * 5 / 8 < bytes(&unordered, &kept));
    let rising = [drawn, column((0..200).map(|row| row << 20).collect())];
    assert_eq!(bytes(&rising, &free), bytes(&rising, &kept));
}

#[test]
fn what_lies_under_a_null_does_not_change_the_digest() {
    let digest = |hidden| {
        let column = Int64Array::new(vec![1, hidden, 3].into(), Some(vec![true, false, true].into()));
        write(&batch_of(vec![Arc::new(column)]), &by(&[0], &[], Spread::Even(9)), 100).output.digest
    };
    assert_eq!(digest(2), digest(i64::MIN));
}

/// Workers of one version must agree on these, whatever their processor.
#[test]
fn the_routing_hash_is_fixed() {
    let hashes = |column: ArrayRef| -> Vec<u32> {
        by(&[0], &[], Spread::Even(1)).points(&batch_of(vec![column])).unwrap().iter().map(|point| point.hash).collect()
    };
    let integers = Arc::new(Int64Array::from(vec![Some(0), Some(-1), None]));
    let strings = Arc::new(StringArray::from(vec!["", "hub"]));
    assert_eq!(hashes(integers.clone()), [1364122269, 1599496019, 176140481]);
    assert_eq!(hashes(strings.clone()), [1504767345, 4047420449]);
    assert_eq!(hashes(cast(&*integers, &DataType::Int8).unwrap()), hashes(integers));
    assert_eq!(hashes(cast(&*strings, &DataType::Utf8View).unwrap()), hashes(strings));
    let floats = hashes(Arc::new(Float64Array::from(vec![0.0, -0.0, f64::NAN, -f64::NAN])));
    assert_eq!((floats[0], floats[2]), (floats[1], floats[3]));
}

#[test]
fn cuts_keep_the_order_and_can_divide_a_tie() {
    let values: Int64Array = (0..9000).map(|row| if row % 3 == 0 { row } else { 4000 }).collect();
    let (batch, order) = (batch_of(vec![Arc::new(values)]), [SortKey::ascending(0)]);
    let point = by(&[], &order, Spread::Even(1)).points(&batch.slice(1, 1)).unwrap().remove(0);
    let cuts = [0, u32::MAX / 2, u32::MAX].map(|tie| Cut { point: point.clone(), tie });
    let written = write(&batch, &by(&[], &order, Spread::Cuts(cuts.to_vec())), 10_000);
    let bucket = |bucket| {
        read(written.blocks(bucket..bucket + 1), &batch, 0..u64::MAX)
            .unwrap()
            .column(0)
            .as_primitive::<Int64Type>()
            .clone()
    };

    assert!(
        bucket(0).values().iter().all(|&value| value < 4000) && bucket(3).values().iter().all(|&value| value > 4000)
    );
    assert_eq!(bucket(1).len() + bucket(2).len(), 6000);
    assert!((2800..3200).contains(&bucket(1).len()));
}

#[test]
fn a_coarser_routing_knows_where_the_rows_of_each_fine_bucket_are() {
    let ids: Int64Array = (0..6000).collect();
    let values: Int64Array = (0..6000).map(|row| if row % 3 == 0 { row % 500 } else { 250 + row % 2 }).collect();
    let (batch, order) = (batch_of(vec![Arc::new(ids), Arc::new(values)]), [SortKey::ascending(1)]);
    let points = by(&[], &order, Spread::Even(1)).points(&batch.slice(0, 60)).unwrap();
    let mut cuts: Vec<Cut> = points.into_iter().zip(0..).map(|(point, n)| Cut { point, tie: (n % 7) << 29 }).collect();
    cuts.sort();
    let ids_in = |written: &Written, buckets| {
        read(written.blocks(buckets), &batch, 0..u64::MAX)
            .unwrap()
            .column(0)
            .as_primitive::<Int64Type>()
            .values()
            .to_vec()
    };

    for fine in [by(&[], &order, Spread::Cuts(cuts)), by(&[0], &[], Spread::Even(61))] {
        // The old routing may itself cut inside ties.
        let again = write(&batch.slice(1, 5999), &fine, 1 << 20);
        let by_fine = write(&batch, &fine, 1 << 20);
        for (bucket, overlap) in (0..fine.buckets()).zip(fine.overlaps_in(&fine)) {
            let found = ids_in(&by_fine, overlap);
            assert!(ids_in(&again, bucket..bucket + 1).iter().all(|id| found.contains(id)));
        }
        for count in [1, 2, 7, 100] {
            let coarse = fine.coarser(count);
            let overlaps = fine.overlaps_in(&coarse);
            // In another order, each row draws another place in its tie.
            let shifted = concat_batches(&batch.schema(), [&batch.slice(1, 5999), &batch.slice(0, 1)]).unwrap();
            let (by_fine, by_coarse) = (write(&batch, &fine, 1 << 20), write(&shifted, &coarse, 1 << 20));
            for (bucket, overlap) in (0..fine.buckets()).zip(overlaps) {
                assert!(overlap.len() <= 2);
                let found = ids_in(&by_coarse, overlap);
                assert!(ids_in(&by_fine, bucket..bucket + 1).iter().all(|id| found.contains(id)));
            }
        }
    }
}

#[test]
fn integers_of_every_width_and_count_come_back() {
    let mut random = StdRng::seed_from_u64(3);
    for (bits, count) in
        (0..=64).flat_map(|bits| [0, 1, 7, 8, 9, 15, 16, 17, 31, 33, 100, 519].map(|count| (bits, count)))
    {
        let base: i64 = random.random::<i64>() >> 8;
        let values: Vec<i64> =
            (0..count).map(|_| base.wrapping_add(random.random::<u64>().unbounded_shr(64 - bits) as i64)).collect();
        let (mut packed, mut unpacked) = (Vec::new(), vec![5]);
        integers::Packer::default().pack(&mut packed, &values);
        let mut cursor = integers::Cursor(&packed);
        cursor.unpack(count, Some(&mut unpacked)).unwrap();
        assert_eq!((&unpacked[1..], cursor.0), (&values[..], &[][..]));
    }
}

#[test]
fn rising_integers_take_the_bits_of_their_steps() {
    let steps = |first: i64, step: i64| Vec::from_iter((0..1000).map(|n| first.wrapping_add(n * step + n % 3)));
    let with_jumps = [steps(0, 1000), steps(i64::MIN, 5), steps(1 << 50, 900)].concat();
    let stretches = (0..1000).map(|n| n / 100 * 77 % 400).collect();
    for (values, most_bytes) in
        [(steps(1 << 40, 5000), 300), (steps(i64::MAX - 5000, 100), 300), (with_jumps, 3900), (stretches, 40)]
    {
        let (mut packed, mut unpacked) = (Vec::new(), vec![5]);
        integers::Packer::default().pack(&mut packed, &values);
        assert!(packed.len() < most_bytes, "{} bytes", packed.len());
        let (mut read, mut skipped) = (integers::Cursor(&packed), integers::Cursor(&packed));
        read.unpack(values.len(), Some(&mut unpacked)).and(skipped.unpack(values.len(), None)).unwrap();
        assert_eq!((&unpacked[1..], read.0, skipped.0), (&values[..], &[][..], &[][..]));
    }
}

#[test]
fn a_key_does_not_take_the_bits_that_its_bucket_implies() {
    let mut random = StdRng::seed_from_u64(5);
    for (least, bits) in [(0, 20), (-1 << 40, 40), (i64::MIN, 31), (i64::MAX - (1 << 50), 50), (-1 << 23, 24)] {
        let keys = Int64Array::from_iter_values((0..100_000).map(|_| least + random.random_range(0..1 << bits)));
        let (batch, routing) = (batch_of(vec![Arc::new(keys)]), by(&[0], &[], Spread::Even(256)));
        let written = write(&batch, &routing, u64::MAX);
        assert!(written.blocks(0..256).len() * 8 < (bits - 7) * 100_000, "{bits} bits from {least}");
        let is_own: BooleanArray = routing.hashes(&batch).unwrap().map(|hash| hash >> 24 == 255).collect();
        let expected = arrow::compute::filter_record_batch(&batch, &is_own).unwrap();
        assert_eq!(read(written.blocks(255..256), &batch, 0..u64::MAX).unwrap(), expected);
    }
}

#[test]
fn integer_keys_of_any_stride_fill_the_buckets_evenly_and_seldom_share_a_hash() {
    let strides = (0..47).map(|bits| 1 << bits).chain([3, 10, 144, 1000, 28_657, 65_535, 65_537, 86_400_000_000_000]);
    let pairs = (17..50).map(|shift| Vec::from_iter((0..1 << 16).map(|n: i64| (n / 256) << shift | (n % 256) << 9)));
    for keys in strides.map(|stride: i64| Vec::from_iter((0..1 << 16).map(|n| n * stride))).chain(pairs) {
        let batch = batch_of(vec![Arc::new(Int64Array::from(keys.clone()))]);
        let hashes = Vec::from_iter(by(&[0], &[], Spread::Even(1)).hashes(&batch).unwrap());
        // Buckets go by the highest bits, and a Bloom filter by the lowest too.
        for shift in [26, 0] {
            let mut counts = [0; 64];
            hashes.iter().for_each(|hash| counts[(hash >> shift) as usize % 64] += 1);
            assert!(counts.iter().all(|count| (850..1200).contains(count)), "{:?}: {counts:?}", [keys[1], keys[256]]);
        }
        assert!(std::collections::HashSet::<&u32>::from_iter(&hashes).len() > keys.len() - 8);
    }
}

#[test]
fn strings_of_every_length_and_form_come_back() {
    let mut random = StdRng::seed_from_u64(4);
    for (length, letters) in (0..40).flat_map(|length| [1, 2, 26].map(|letters| (length, letters))) {
        // A zero byte at the end must not be taken for padding.
        let mut text = |_| {
            let length = length + random.random_range(0..2);
            let text: Vec<u8> = (0..length).map(|_| random.random_range(0..letters)).collect();
            random.random_bool(0.9).then_some(text)
        };
        let batch = batch_of(vec![Arc::new((0..700).map(&mut text).collect::<BinaryArray>())]);
        let blocks = write(&batch, &by(&[], &[], Spread::Even(1)), u64::MAX).blocks(0..1);
        assert_eq!(read(blocks, &batch, 0..u64::MAX).unwrap(), batch);
    }
}

#[test]
fn statistics_weigh_bytes_and_name_the_hot_key() {
    let keys: Int64Array = (0..10_000).map(|row| if row % 100 == 0 { 42 } else { row + 100 }).collect();
    let texts: StringArray =
        keys.values().iter().map(|&key| Some("x".repeat(if key == 42 { 2000 } else { 1 }))).collect();
    let statistics =
        write(&batch_of(vec![Arc::new(keys), Arc::new(texts)]), &by(&[0], &[], Spread::Even(16)), 50_000).statistics;
    let (hash, name) = &statistics.key_names[0];
    let hot: f32 =
        statistics.samples.iter().filter(|sample| sample.point.hash == *hash).map(|sample| sample.bytes).sum();
    assert_eq!(name, "42");
    assert!((hot / (100.0 * 2012.0) - 1.0).abs() < 0.05, "{hot}");
}

#[test]
fn damage_is_always_noticed_and_never_panics() {
    let mut columns = every_type(1200).project(&[0, 2, 4, 5, 6, 12, 13]).unwrap().columns().to_vec();
    columns.push(Arc::new(Int64Array::from_iter_values((0..1200).map(|row| row + (row / 150) * (1 << 30)))));
    columns.push(Arc::new(StringArray::from_iter_values((0..1200).map(|row| format!("SC-{row:04}")))));
    let batch = batch_of(columns);
    let blocks = write(&batch, &by(&[0], &[], Spread::Even(8)), 20_000).blocks(0..8);
    assert_eq!((verify(&blocks), whole_blocks(&blocks)), (Ok(()), blocks.len()));
    assert_eq!(verify(&blocks[..blocks.len() - 1]), Err(Corrupt));
    assert_eq!(verify(&[0; 64]), Err(Corrupt));
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..5000 {
        let mut damaged = blocks.clone();
        damaged[random.random_range(0..blocks.len())] ^= random.random_range(1..=255u8);
        assert_eq!(verify(&damaged), Err(Corrupt));
        // A peer could forge the checksum, so the decoder too must stand anything.
        let _ = read(damaged, &batch, 0..u64::MAX);
    }
}

#[test]
fn a_span_takes_only_its_own_blocks_in_their_order() {
    let batch = batch_of(vec![Arc::new(Int64Array::from_iter_values(0..100))]);
    let written = write(&batch, &by(&[0], &[], Spread::Even(3)), 1 << 20);
    let reads = |buckets: [u32; 3]| {
        let mut span = written.output.spans(0..3).next().unwrap();
        buckets.iter().try_for_each(|&bucket| span.advance(&written.blocks(bucket..bucket + 1)))
    };
    assert_eq!([[0, 1, 2], [1, 0, 2], [0, 2, 1]].map(reads), [Ok(()), Err(Corrupt), Err(Corrupt)]);
}

#[test]
fn a_sample_keeps_only_the_start_of_a_wide_row() {
    let rows = batch_of(vec![Arc::new(StringArray::from(vec!["x".repeat(2 * MAX_SAMPLED_ORDER_BYTES)]))]);
    let statistics = write(&rows, &by(&[0], &[SortKey::ascending(0)], Spread::Even(1)), 1000).statistics;
    assert_eq!(statistics.samples[0].point.order.len(), MAX_SAMPLED_ORDER_BYTES);
}

#[test]
fn nulls_of_a_fixed_size_are_read_no_more_at_once_than_they_were_written() {
    let wide = DataType::new_fixed_size_list(DataType::Int64, 100, true);
    let batch = batch_of(vec![new_null_array(&wide, 2000)]);
    let blocks = write(&batch, &by(&[], &[], Spread::Even(1)), 1).blocks(0..1);
    let reader = Reader::new(Box::new(std::iter::once(Ok(blocks.into()))), &[wide], &[0], batch.schema(), 0..2000);
    assert_eq!(Vec::from_iter(reader.map(|batch| batch.unwrap().num_rows())), [500; 4]);
}

/// Or an operator that they overrun would find too few samples to divide them by.
#[test]
fn nulls_of_a_fixed_size_are_counted_at_their_whole_width() {
    let batch = batch_of(vec![new_null_array(&DataType::new_fixed_size_list(DataType::Int64, 100, true), 50)]);
    let statistics = write(&batch, &by(&[], &[], Spread::Even(1)), 1).statistics;
    assert!((50 * 800..50 * 900).contains(&statistics.bytes), "{}", statistics.bytes);
}

#[test]
fn samples_of_long_keys_are_bounded_in_bytes_and_keep_their_weight() {
    let differing_early = |number: u32| [&number.to_be_bytes()[..], &[7; 4000]].concat();
    let differing_late = |number: u32| [&[7; 4000], &number.to_be_bytes()[..]].concat();
    for (key, least_kept) in [(&differing_early as &dyn Fn(u32) -> Vec<u8>, 1000), (&differing_late, 60)] {
        let point = |number| crate::Point { hash: 0, order: key(number).into() };
        let sample = |number| crate::Sample { bucket: 0, point: point(number), bytes: 1e5, rows: 25.0 };
        let samples = (0..1000).map(sample).collect();
        let mut statistics = crate::OutputStatistics { bytes: 100_000_000, samples, ..Default::default() };
        statistics.shrink_samples(100_000);
        assert!(statistics.samples.iter().map(|it| it.point.order.len()).sum::<usize>() < 270_000);
        assert!((0.98e8..1.02e8).contains(&statistics.samples.iter().map(|it| it.bytes).sum::<f32>()));
        assert!(statistics.samples.len() >= least_kept && statistics.samples.is_sorted_by(|a, b| a.point < b.point));
    }
}

/// Buckets of every size, from none to most of the rows, in chunks whose ranges, NULLs and sizes differ.
#[test]
fn each_bucket_has_its_rows_in_order_whatever_the_chunks_and_windows() {
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let buckets = [1, 7, 1024, 1025, 40_000, MAX_BUCKETS][seed as usize % 6];
        let (columns, rows) = *[(0, 300_000), (4, 200_000), (70, 20_000)].choose(random).unwrap();
        let hot_share = *[0.0, 0.05, 0.9].choose(random).unwrap();
        let key = |_| if random.random_bool(hot_share) { 5 } else { random.random_range(0..1 << 40) };
        let mut arrays: Vec<ArrayRef> = vec![Arc::new(Int64Array::from_iter_values((0..rows).map(key)))];
        for _ in 0..columns {
            let (first_null, offset) = (random.random_range(0..rows), random.random_range(0..65));
            let value = |row: usize| {
                let value = (random.random::<i64>() >> 1).unbounded_shr((row as u32 / 9000 * 7 + offset) % 65);
                (row < first_null || random.random_bool(0.97)).then_some(value.wrapping_mul(2).wrapping_add(row as i64))
            };
            arrays.push(Arc::new(Int64Array::from_iter((0..rows).map(value))));
        }
        let (batch, routing) = (batch_of(arrays), by(&[0], &[], Spread::Even(buckets)));
        let (mut file, mut start) = (Vec::new(), 0);
        let mut writer = Writer::new(&mut file, &routing, u64::MAX, 1 << 20, 0);
        while start < rows {
            let length = (*[0, 1, 700, 8192, 8192, 70_000].choose(random).unwrap()).min(rows - start);
            writer.write(batch.slice(start, length)).unwrap();
            start += length;
        }
        writer.finish().unwrap();
        let hashes = Vec::from_iter(routing.hashes(&batch).unwrap());
        let mut order = Vec::from_iter(0..rows as u32);
        order.sort_by_key(|&row| (u64::from(hashes[row as usize]) * u64::from(buckets)) >> 32);
        let expected = arrow::compute::take_record_batch(&batch, &UInt32Array::from(order)).unwrap();
        file.truncate(Output::index_start(&file, file.len() as u64).unwrap() as usize);
        assert!(read(file, &batch, 0..u64::MAX).unwrap() == expected, "seed {seed}");
    }
}

#[test]
fn what_lies_under_a_null_does_not_change_where_a_run_ends() {
    let digest = |hidden| {
        let values = (0..200_000).map(|row| if row % 50 == 0 { hidden } else { row % 7 });
        let column = Int64Array::new(values.collect(), Some((0..200_000).map(|row| row % 50 != 0).collect()));
        let batch = batch_of(vec![Arc::new(column) as ArrayRef; 8]);
        write(&batch, &by(&[], &[], Spread::Even(1)), 1 << 20).output.digest
    };
    assert_eq!(digest(2), digest(i64::MIN));
}
