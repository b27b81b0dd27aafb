//! A file that is deleted can still be read only if it had been downloaded by then.

use std::time::Duration;

use super::*;

const MIB: u32 = 1 << 20;

/// Each line is 1 KiB.
fn lines(numbers: std::ops::Range<i64>) -> String {
    numbers.map(|n| format!("{:1023}\n", format!("{{\"n\":{n}}}"))).collect()
}

impl Place {
    /// Lets a task get as far ahead as it will, deletes its files, and counts the rows that it then gives.
    async fn rows_downloaded(&self, table: &Table, ahead_bytes: u32) -> usize {
        let scan = How { ahead_bytes: Some(ahead_bytes), ..How::default() }.scan_of(table);
        let parts = table.divide(&table.files_matching(None), u64::MAX / 2).concat();
        let mut reading = read(scan, parts, self.stores.clone(), Arc::default());
        // The clock is paused, so time passes only once nothing is left to do.
        let ahead = async { futures::join!(reading.get_ahead(), std::future::pending::<()>()) };
        tokio::time::timeout(Duration::from_secs(1), ahead).await.unwrap_err();
        std::fs::remove_dir_all(self.path("t")).unwrap();
        let mut rows = 0;
        while let Ok(Some(batch)) = reading.try_next().await {
            rows += batch.num_rows();
        }
        rows
    }
}

#[tokio::test(start_paused = true)]
async fn text_is_downloaded_from_one_file_into_the_next_as_far_as_the_window_and_no_further() {
    for (file_rows, ahead_bytes, files_ahead) in [(3072, 6 * MIB, 2), (3072, 15 * MIB, 5), (1, 32 * MIB, 16)] {
        let place = Place::new();
        (0..if file_rows == 1 { 20 } else { 7 })
            .for_each(|file| place.put(&format!("t/{file:02}.json"), lines(0..file_rows)));
        let table = place.table(Format::Json, "t", "n Int64").await;
        assert_eq!(place.rows_downloaded(&table, ahead_bytes).await, files_ahead * file_rows as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn row_groups_are_downloaded_from_one_file_into_the_next() {
    let place = Place::new();
    for file in 0..3 {
        place.put(&format!("t/{file}.parquet"), columnar::parquet(&numbers(0..60_000), 6_000));
    }
    let table = place.table(Format::Parquet, "t", "").await;
    assert_eq!(place.rows_downloaded(&table, 32 * MIB).await, 16 * 6_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_window_does_not_change_the_batches() {
    let place = Place::new();
    place.put("t/a.json", lines(0..9000));
    place.put("t/b.json", "");
    place.put("t/c.json", zstd::encode_all(lines(0..3000).as_bytes(), 1).unwrap());
    let table = place.table(Format::Json, "t", "n Int64").await;
    for task_bytes in [3 << 20, 1 << 30] {
        let within = |bytes| place.scan(&table, How { ahead_bytes: Some(bytes), ..in_tasks_of(task_bytes) });
        let (roomy, _) = within(32 * MIB).await.unwrap();
        assert_eq!(show(&roomy).len(), 12_000);
        for bytes in [0, MIB, 3 * MIB] {
            assert_eq!(within(bytes).await.unwrap().0, roomy);
        }
    }
}
