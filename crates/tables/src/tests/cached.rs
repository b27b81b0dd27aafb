//! Parquet files that are read through the cache.

use std::os::unix::fs::MetadataExt;

use arrow::array::*;
use arrow::datatypes::Int32Type;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use reweave_cache::Cache;

use super::*;

const ROWS: usize = 300_000;

fn column<A: Array + FromIterator<Option<T>>, T>(nulls: f64, value: impl Fn(usize, i64) -> T) -> A {
    let random = &mut StdRng::seed_from_u64(1);
    // Some whole batches have only NULLs, and some have none.
    let is_null = |row: usize, random: &mut StdRng| match row / 20_000 % 4 {
        0 => nulls > 0.0,
        1 => false,
        _ => random.random_bool(nulls),
    };
    (0..ROWS).map(|row| (!is_null(row, random)).then(|| value(row, random.random()))).collect()
}

/// One row group of three segments.
fn file_of_every_kind() -> Vec<u8> {
    let decimals = |digits, value: fn(i64) -> i128| {
        column::<Decimal128Array, _>(0.1, |_, any| value(any)).with_precision_and_scale(digits, 2).unwrap()
    };
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("n", Arc::new(column::<Int64Array, _>(0.0, |row, _| row as i64))),
        ("extremes", Arc::new(column::<Int64Array, _>(0.1, |row, any| [i64::MIN, i64::MAX, any][row % 3]))),
        ("tiny", Arc::new(column::<Int8Array, _>(0.1, |_, any| any as i8))),
        ("unsigned", Arc::new(column::<UInt16Array, _>(0.1, |_, any| any as u16))),
        ("day", Arc::new(column::<Date32Array, _>(0.1, |_, any| 20_000 + any as i32 % 100))),
        ("float", Arc::new(column::<Float64Array, _>(0.1, |_, any| f64::from_bits(any as u64)))),
        ("flag", Arc::new(column::<BooleanArray, _>(0.1, |_, any| any % 2 == 0))),
        ("price", Arc::new(decimals(9, |any| (any % 20_000).into()))),
        ("huge", Arc::new(decimals(38, |any| i128::from(any) << 50))),
        ("wide", Arc::new(decimals(38, |any| (any % 1000).into()))),
        ("nothing", Arc::new(column::<Int32Array, _>(0.0, |_, _| 0).unary_opt::<_, Int32Type>(|_| None))),
        ("no_text", Arc::new(StringArray::new_null(ROWS))),
        ("city", Arc::new(column::<StringArray, _>(0.1, |_, any| format!("città {}", any % 50)))),
        ("outgrown", Arc::new(column::<StringArray, _>(0.9, |row, _| (row * usize::from(row > 260_000)).to_string()))),
        ("note", Arc::new(column::<StringArray, _>(0.1, |row, any| format!("é{any}").repeat(row % 3)))),
        ("bytes", Arc::new(column::<BinaryArray, _>(0.1, |_, any| any.to_le_bytes()))),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>((0..ROWS).map(|_| Some([Some(1)]))))),
    ];
    let batch = RecordBatch::try_from_iter(columns).unwrap();
    let properties = WriterProperties::builder().set_dictionary_page_size_limit(4_000).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

/// All that an operator could see of an array, the values under its NULLs too.
fn insides(data: &ArrayData) -> String {
    let nulls = data.nulls().map(|nulls| nulls.iter().collect::<Vec<_>>());
    let values = match data.data_type() {
        arrow::datatypes::DataType::Boolean => BooleanArray::from(data.clone()).values().iter().map(u8::from).collect(),
        _ => data.buffers().iter().flat_map(|buffer| buffer.to_vec()).collect::<Vec<u8>>(),
    };
    let children: Vec<_> = data.child_data().iter().map(insides).collect();
    let hash = reweave_cache::Key::of((nulls, values, children));
    format!("{} {} {:?} {hash:?}", data.data_type(), data.len(), data.get_slice_memory_size())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_batches_are_the_same_whatever_the_cache_has() {
    let place = Place::new();
    place.put("in/a.parquet", file_of_every_kind());
    let mut table = place.table(Format::Parquet, "in", "").await;
    crate::fetch::note_checksums(&mut table.files, &place.stores).await;
    let cache_of = |bytes| Cache::new(place.folder.path(), place.folder.path().metadata().unwrap().uid(), bytes);
    let entries = || std::fs::read_dir(place.path("cache")).unwrap().map(|it| it.unwrap().path());
    let entries = || Vec::from_iter(entries().filter(|path| !path.ends_with("ledger")));

    let in_pieces = How { task_bytes: Some(table.files[0].scan_bytes / 3 + 1), ..How::default() };
    let across_an_edge = condition(&table, "n BETWEEN 131000 AND 140001");
    for (how, segments) in [(How::default(), 45), (in_pieces, 45), (across_an_edge, 30)] {
        let read_with = async |cache: Option<Cache>| {
            let (mut arrays, files) = (Vec::new(), table.files_matching(None));
            for parts in table.divide(&files, how.task_bytes.unwrap_or(u64::MAX / 2)) {
                let scan =
                    Scan { keeps_encodings: true, cache: cache.clone().map(CacheUse::new), ..how.scan_of(&table) };
                let batches = read(scan, parts, place.stores.clone(), Arc::default());
                let batches: Vec<_> = batches.try_collect().await.unwrap();
                arrays.extend(batches.iter().flat_map(RecordBatch::columns).map(|array| insides(&array.to_data())));
            }
            arrays
        };
        let (expected, cache) = (read_with(None).await, || Some(cache_of(1 << 30)));
        assert!(expected.iter().filter(|array| array.starts_with("Dictionary")).count() >= 2);
        assert_eq!(read_with(cache()).await, expected, "misses");
        let made = entries();
        assert!(made.len() >= segments, "{} of {segments}", made.len());
        assert_eq!(read_with(cache()).await, expected, "hits");
        made.iter().step_by(3).for_each(|entry| std::fs::write(entry, "damaged").unwrap());
        assert_eq!(read_with(cache()).await, expected, "damage");
        assert!(made.iter().all(|entry| std::fs::read(entry).unwrap() != b"damaged"));
        made.iter().step_by(4).for_each(|entry| std::fs::remove_file(entry).unwrap());
        let left = entries().len();
        assert_eq!(read_with(Some(cache_of(1))).await, expected, "a full cache");
        assert_eq!(entries().len(), left);
        std::fs::remove_dir_all(place.path("cache")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_cannot_be_made_does_not_fail_the_rows_that_can_be_read() {
    let (place, values) = (Place::new(), Arc::new(Int64Array::from_iter_values(0..200_000)) as ArrayRef);
    let rows = RecordBatch::try_from_iter([("n", values)]).unwrap();
    let properties = WriterProperties::builder().set_dictionary_enabled(false).set_data_page_row_count_limit(5_000);
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(&rows).unwrap();
    let last_page = writer.finish().unwrap().offset_index().unwrap()[0][0].page_locations().last().unwrap().offset;
    let mut bytes = writer.inner().clone();
    bytes[last_page as usize..][..16].fill(0);
    place.put("a.parquet", bytes);
    let mut table = place.table(Format::Parquet, "a.parquet", "").await;
    crate::fetch::note_checksums(&mut table.files, &place.stores).await;

    // The wanted rows begin in a sound segment, and end in the damaged one.
    let how = condition(&table, "n BETWEEN 110000 AND 150000");
    let cache = Cache::new(place.folder.path(), place.folder.path().metadata().unwrap().uid(), 1 << 30);
    let scan = Scan { cache: Some(CacheUse::new(cache)), ..how.scan_of(&table) };
    let batches = read(scan, vec![FilePart::whole(&table.files[0])], place.stores.clone(), Arc::default());
    assert_eq!(batches.try_collect::<Vec<_>>().await.unwrap(), place.scan(&table, how).await.unwrap().0);
    assert_eq!(std::fs::read_dir(place.path("cache")).unwrap().count(), 2, "the first segment, and the ledger");
}
