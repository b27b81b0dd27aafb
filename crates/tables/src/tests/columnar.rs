//! Parquet files, and Delta tables that other programs wrote.

use arrow::array::{ArrayRef, Int64Array, ListArray, StringArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataWriter};
use parquet::file::properties::{BloomFilterPosition, EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use serde_json::{Value, json};

use super::*;
use crate::scan::BATCH_BYTES;

pub(super) fn parquet(batch: &RecordBatch, group_rows: usize) -> Vec<u8> {
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(group_rows))
        .set_write_batch_size(50)
        .set_data_page_row_count_limit(50);
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties.build())).unwrap();
    writer.write(batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn pieces_of_any_size_hold_each_row_once() {
    let place = Place::new();
    let rows = numbers(0..1000);
    for group_rows in [7, 300, 1000] {
        place.put("a.parquet", parquet(&rows, group_rows));
        let table = place.table(Format::Parquet, "a.parquet", "").await;
        for task_bytes in [20, 100, 333, 2500, 1 << 20] {
            let (batches, _) = place.scan(&table, in_tasks_of(task_bytes)).await.unwrap();
            assert_eq!(show(&batches), show(std::slice::from_ref(&rows)));
            assert!(batches.iter().all(|batch| batch.num_rows() as u64 * 8 <= task_bytes * 2));
            let nothing = How { projection: Some(Vec::new()), ..in_tasks_of(task_bytes) };
            assert_eq!(place.rows(&table, nothing).await.len(), 1000);
        }
    }
}

#[tokio::test]
async fn pieces_share_the_row_groups_that_statistics_leave() {
    let place = Place::new();
    for (group_rows, wanted, left) in [
        (10, "n >= 500 AND n < 580", 500..580),
        (300, "n = 310", 300..600),
        (7, "n > 995", 994..1000),
        (7, "n < 0", 0..0),
    ] {
        place.put("a.parquet", parquet(&numbers(0..1000), group_rows));
        let table = place.table(Format::Parquet, "a.parquet", "").await;
        for task_bytes in [5, 20, 100, 333, 2500, 1 << 20] {
            let how = How { task_bytes: Some(task_bytes), ..condition(&table, wanted) };
            let left: Vec<_> = left.clone().map(|n: u32| n.to_string()).collect();
            assert_eq!(place.rows(&table, how).await, left, "{wanted}, {task_bytes}");
        }
    }

    place.put("a.parquet", parquet(&numbers(0..1000), 10));
    let table = place.table(Format::Parquet, "a.parquet", "").await;
    let scan = condition(&table, "n >= 500 AND n < 560 OR n >= 980").scan_of(&table);
    for (piece, first) in (0..).zip([500, 520, 540, 980]) {
        let parts = vec![FilePart { file: table.files[0].clone(), piece, pieces: 4 }];
        let batches: Vec<_> =
            read(scan.clone(), parts, place.stores.clone(), Arc::default()).try_collect().await.unwrap();
        assert_eq!(show(&batches), show(&[numbers(first..first + 20)]));
    }
}

#[tokio::test]
async fn bloom_filters_are_used_without_their_lengths_as_spark_3_writes_them() {
    let column = Arc::new(Int64Array::from_iter_values((0..200_000).map(|n| n % 100 * 10 + n / 50_000))) as ArrayRef;
    let rows = RecordBatch::try_from_iter([("n", column)]).unwrap();
    let properties = WriterProperties::builder()
        .set_max_row_group_row_count(Some(50_000))
        .set_dictionary_enabled(false)
        .set_bloom_filter_enabled(true)
        .set_bloom_filter_position(BloomFilterPosition::End);
    let mut bytes = Vec::new();
    let mut writer = ArrowWriter::try_new(&mut bytes, rows.schema(), Some(properties.build())).unwrap();
    writer.write(&rows).unwrap();
    let written = writer.close().unwrap();

    let last = written.row_group(3).column(0);
    bytes.truncate(last.bloom_filter_offset().unwrap() as usize + last.bloom_filter_length().unwrap() as usize);
    let mut groups = written.row_groups().to_vec();
    for chunk in groups.iter_mut().flat_map(|group| group.columns_mut()) {
        let bare = chunk.clone().into_builder().set_bloom_filter_length(None);
        *chunk = bare.set_column_index_offset(None).set_offset_index_offset(None).build().unwrap();
    }
    let footer = ParquetMetaData::new(written.file_metadata().clone(), groups);
    ParquetMetaDataWriter::new(&mut bytes, &footer).finish().unwrap();

    let place = Place::new();
    place.put("a.parquet", bytes);
    let table = place.table(Format::Parquet, "a.parquet", "").await;
    for (sql, groups) in [("n = 501", 1), ("n = 503", 1), ("n IN (500, 502)", 2), ("n = 505", 0), ("n <> 505", 4)] {
        assert_eq!(place.rows(&table, condition(&table, sql)).await.len(), groups * 50_000, "{sql}");
    }
}

const MIB: usize = 1 << 20;

fn texts(lengths: impl IntoIterator<Item = usize>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(lengths.into_iter().map(|length| "x".repeat(length))))
}

async fn table_of(place: &Place, columns: &[ArrayRef], properties: WriterPropertiesBuilder) -> Table {
    let rows = RecordBatch::try_from_iter(["a", "b", "c"].into_iter().zip(columns.to_vec())).unwrap();
    let properties = properties.set_compression(Compression::SNAPPY).build();
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
    writer.write(&rows).unwrap();
    place.put("a.parquet", writer.into_inner().unwrap());
    place.table(Format::Parquet, "a.parquet", "").await
}

fn column_of(batches: &[RecordBatch], index: usize) -> ArrayRef {
    arrow::compute::concat(&batches.iter().map(|batch| batch.column(index).as_ref()).collect::<Vec<_>>()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn wide_rows_among_narrow_ones_give_short_batches_after_an_overrun() {
    let place = Place::new();
    let flat = texts([vec![1; 100_000], vec![MIB / 8; 500], vec![2; 1000]].concat());
    let (item, offsets) = (Field::new_list_field(DataType::Utf8, true), OffsetBuffer::from_lengths(vec![1; 101_500]));
    let lists: ArrayRef = Arc::new(ListArray::new(item.into(), offsets, flat.clone(), None));
    for (column, has_dictionary) in [(&flat, false), (&flat, true), (&lists, false), (&lists, true)] {
        let properties = WriterProperties::builder().set_dictionary_enabled(has_dictionary).set_write_batch_size(8);
        let table = table_of(&place, std::slice::from_ref(column), properties).await;
        let (batches, _) = place.scan(&table, How { has_shrunk: true, ..How::default() }).await.unwrap();
        assert!(batches.iter().all(|batch| crate::types::bytes_of(batch.column(0)) < 5 * BATCH_BYTES));
        assert!(column_of(&batches, 0) == column.clone());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_pages_that_expand_give_short_batches_after_an_overrun() {
    let place = Place::new();
    let lists = |items: ArrayRef, each: usize| -> ArrayRef {
        let lengths = [vec![0; 100_000], vec![each; items.len() / each]].concat();
        let item = Field::new_list_field(items.data_type().clone(), true);
        Arc::new(ListArray::new(item.into(), OffsetBuffer::from_lengths(lengths), items, None))
    };
    let shared_prefixes = texts([vec![1; 100_000], vec![MIB / 8; 400]].concat());
    let runs_of_levels = lists(Arc::new(Int64Array::from(vec![7; 6 * MIB])), MIB / 64);
    let repeated_words = lists(texts([MIB / 64; 3200]), 8);
    for (column, has_dictionary) in [(shared_prefixes, false), (runs_of_levels, true), (repeated_words, true)] {
        let properties = WriterProperties::builder().set_statistics_enabled(EnabledStatistics::None);
        let properties = match has_dictionary {
            true => properties,
            false => properties.set_dictionary_enabled(false).set_encoding(Encoding::DELTA_BYTE_ARRAY),
        };
        let one_page = properties.set_data_page_size_limit(1 << 30).set_data_page_row_count_limit(MIB);
        let table = table_of(&place, std::slice::from_ref(&column), one_page).await;
        let (batches, _) = place.scan(&table, How { has_shrunk: true, ..How::default() }).await.unwrap();
        assert!(batches.iter().all(|batch| crate::types::bytes_of(batch.column(0)) <= 2 * BATCH_BYTES));
        assert!(column_of(&batches, 0) == column);
    }
}

#[tokio::test]
async fn columns_that_a_file_lacks_count_towards_a_batch() {
    let place = Place::new();
    place.put("a.parquet", parquet(&numbers(0..5000), 5000));
    let absent: String = (0..1000).map(|n| format!("; c{n} Int64")).collect();
    let table = place.table(Format::Parquet, "a.parquet", &format!("n Int64{absent}")).await;
    let (batches, _) = place.scan(&table, How::default()).await.unwrap();
    assert!(batches.iter().all(|batch| batch.num_rows() * 8000 <= BATCH_BYTES));
}

#[tokio::test]
async fn each_framing_of_lz4_is_read() {
    let place = Place::new();
    let rows = numbers(0..1000);
    for compression in [Compression::LZ4, Compression::LZ4_RAW] {
        let properties = WriterProperties::builder().set_compression(compression).build();
        let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties)).unwrap();
        writer.write(&rows).unwrap();
        place.put("a.parquet", writer.into_inner().unwrap());
        let table = place.table(Format::Parquet, "a.parquet", "").await;
        assert_eq!(place.rows(&table, How::default()).await, show(std::slice::from_ref(&rows)));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn huge_pages_are_read_a_column_at_a_time_after_an_overrun() {
    let place = Place::new();
    let columns = [30, 31, 32].map(|kib| texts([kib << 10; 1024]));
    let one_page = WriterProperties::builder().set_dictionary_enabled(false).set_data_page_size_limit(64 * MIB);
    let table = table_of(&place, &columns, one_page).await;
    let within = |memory| How { memory: Some(memory), has_shrunk: true, ..How::default() };
    let (batches, _) = place.scan(&table, within(48 * MIB)).await.unwrap();
    assert!((0..3).all(|index| column_of(&batches, index) == columns[index].clone()));
}

#[tokio::test(flavor = "multi_thread")]
async fn little_memory_changes_no_batch() {
    let place = Place::new();
    let line = |n| format!(r#"{{"n":{n},"s":"word {}","l":[{n},null],"f":0.{n}}}"#, n % 7);
    let rows = batch("n Int64; s Utf8; l List(Int64); f Float64", &(0..30_000).map(line).collect::<String>());
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), None).unwrap();
    writer.write(&rows).unwrap();
    place.put("a.parquet", writer.into_inner().unwrap());
    let table = place.table(Format::Parquet, "a.parquet", "").await;
    for projection in [vec![], vec![1], vec![0, 1, 2, 3]] {
        let how = |memory| How { memory, projection: Some(projection.clone()), ..in_tasks_of(800_000) };
        let (roomy, tight) = (place.scan(&table, how(None)).await, place.scan(&table, how(Some(1))).await);
        assert!(roomy.unwrap() == tight.unwrap(), "{projection:?}");
    }
}

#[tokio::test]
async fn row_groups_are_pruned_only_by_bounds_that_hold() {
    let place = Place::new();
    place.put("n.parquet", parquet(&numbers(0..1000), 100));
    let table = place.table(Format::Parquet, "n.parquet", "").await;
    let how = How { task_bytes: Some(500), ..condition(&table, "n = 250 OR n > 950") };
    assert_eq!(place.rows(&table, how).await, show(&[numbers(200..300), numbers(900..1000)]));

    // As text, 99 is above 100; and NaN is above every number, but is in no bound.
    let table = place.table(Format::Parquet, "n.parquet", "n Utf8").await;
    assert!(place.rows(&table, condition(&table, "n = '5'")).await.contains(&"5".into()));
    place.put("f.parquet", parquet(&batch("f Float64", r#"{"f":1} {"f":"NaN"}"#), 100));
    let table = place.table(Format::Parquet, "f.parquet", "").await;
    assert!(place.rows(&table, condition(&table, "f > 5.0")).await.contains(&"NaN".into()));
}

#[tokio::test]
async fn files_may_differ_in_their_columns() {
    let place = Place::new();
    place.put(
        "t/a",
        parquet(
            &batch(
                r#"id Int32; Name Utf8View; s Struct("x": Int64, "y": Int64)"#,
                r#"{"id":1,"Name":"a","s":{"x":1,"y":2}}"#,
            ),
            9,
        ),
    );
    place.put(
        "t/b",
        parquet(
            &batch(
                r#"s Struct("y": Int64, "x": Int64); f Float64; id Int64"#,
                r#"{"id":3000000000,"f":0.5,"s":{"x":3,"y":4}}"#,
            ),
            9,
        ),
    );
    let table = place.table(Format::Parquet, "t", "").await;
    assert_eq!(describe(&table), r#"id Int64; Name Utf8; s Struct("x": Int64, "y": Int64); f Float64"#);
    assert_eq!(place.rows(&table, How::default()).await, ["1|a|{x: 1, y: 2}|NULL", "3000000000|NULL|{x: 3, y: 4}|0.5"]);

    let table = place.table(Format::Parquet, "t", "name Utf8; id Int32; f Int64").await;
    let only = |column| How { projection: Some(vec![column]), ..How::default() };
    assert_eq!(place.rows(&table, only(0)).await, ["a", "NULL"]);
    assert_has(place.failure(&table, only(1)).await, "t/b: column id:");
    assert_has(place.failure(&table, only(2)).await, "not whole numbers");
}

#[tokio::test]
async fn a_damaged_file_is_named() {
    let place = Place::new();
    let whole = parquet(&numbers(0..1000), 100);
    for damaged in [&whole[..0], &whole[..3], &whole[..whole.len() / 2], b"id,name\n1,this is text\n"] {
        place.put("t/a.parquet", damaged);
        assert_has(place.pin(&place.define(Format::Parquet, "t", "")).await.unwrap_err(), "a.parquet: not a whole");
    }
    place.put("t/a.parquet", &whole[whole.len() / 4..]);
    match place.pin(&place.define(Format::Parquet, "t", "")).await {
        Ok(table) => assert_has(place.failure(&table, How::default()).await, "a.parquet: "),
        Err(error) => assert_has(error, "a.parquet: "),
    }
}

/// A table of one commit and one file, `a:b.parquet`, which its log spells in an unusual way.
pub(super) fn foreign_table(place: &Place, protocol: Value, configuration: Value, deletion_vector: Value) {
    let bytes = parquet(&numbers(0..2), 9);
    let mapping = json!({"delta.columnMapping.id": 1, "delta.columnMapping.physicalName": "col-1"});
    let mapping = if configuration["delta.columnMapping.mode"].is_null() { json!({}) } else { mapping };
    let schema =
        json!({"type": "struct", "fields": [{"name": "n", "type": "long", "nullable": true, "metadata": mapping}]});
    let metadata = json!({"metaData": {"id": "0", "format": {"provider": "parquet", "options": {}},
        "schemaString": schema.to_string(), "partitionColumns": [], "configuration": configuration}});
    let add = json!({"add": {"path": "a%3Ab.parquet", "size": bytes.len(), "partitionValues": {}, "modificationTime": 0,
        "dataChange": true, "deletionVector": deletion_vector}});
    place.put("t/a:b.parquet", bytes);
    place.put(
        "t/_delta_log/00000000000000000000.json",
        format!("{}\n{metadata}\n{add}\n", json!({"protocol": protocol})),
    );
}

#[tokio::test]
async fn an_inline_deletion_vector_is_applied_and_an_unknown_feature_is_refused() {
    let place = Place::new();
    let refusal = async |format| place.pin(&place.define(format, "t", "")).await.unwrap_err();
    let using = |feature| json!({"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": [feature], "writerFeatures": [feature]});
    // It deletes the row with the number 0.
    let vector = json!({"storageType": "i", "pathOrInlineDv": "^Bg9^0rr910000000000iXQKl0rr91000005c8Xg00000", "sizeInBytes": 34, "cardinality": 1});
    foreign_table(&place, using("deletionVectors"), json!({}), vector);
    assert_eq!(place.rows(&place.table(Format::Delta, "t", "").await, How::default()).await, ["1"]);
    assert_has(refusal(Format::Parquet).await, "STORED AS DELTA");

    foreign_table(&place, using("teleportation"), json!({}), Value::Null);
    assert_has(refusal(Format::Delta).await, "teleportation");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delta_log_that_is_too_heavy_to_replay_is_refused() {
    let refusal = async |place: &Place| place.pin(&place.define(Format::Delta, "t", "")).await.unwrap_err();
    let table = || {
        let place = Place::new();
        foreign_table(&place, json!({"minReaderVersion": 1, "minWriterVersion": 2}), json!({}), Value::Null);
        place
    };

    let place = table();
    std::fs::File::create(place.path("t/_delta_log/00000000000000000001.json")).unwrap().set_len(2 << 30).unwrap();
    assert_has(refusal(&place).await, "its log is too large");
}
