//! Windows that need only counts.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array, RecordBatch};
use itertools::Itertools;
use reweave_operators::Sink;

use super::runner::{answer, answer_within};
use super::skewed_table;
use crate::Stage;
use crate::exchange::by_hash;

const CALLS: &str = "rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, count(v) OVER w, \
                     count(*) FILTER (WHERE v > 5) OVER w";

fn has(stages: &[Stage], step: &str) -> bool {
    stages.iter().any(|stage| stage.title.contains(step))
}

/// Checks that a query of the table `t` gives the same rows in pieces as in one task, and reads them only once.
async fn check_in_one_pass(table: String, query: &str, options: &str) -> Vec<Stage> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("t.csv");
    std::fs::write(&path, table).unwrap();
    let script = format!("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{}'; {query}", path.display());
    let (expected, whole) = answer_within(1 << 30, &script, "task_bytes=100MiB").await.unwrap();
    let (actual, stages) = answer(&script, options).await.unwrap();
    assert!(whole.iter().all(|stage| stage.splits.is_empty()));
    assert!(actual.iter().sorted().eq(expected.iter().sorted()), "{query}");
    assert!(has(&stages, "summarize counts") && !has(&stages, "summarize pieces"), "{query}");
    stages
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_give_the_answers_of_whole_keys() {
    for key in ["PARTITION BY k", "PARTITION BY least(s, 's2')", "PARTITION BY k > 1, v < 15", ""] {
        let queries = format!(
            "SELECT id, {CALLS} FROM t WINDOW w AS ({key} ORDER BY o DESC NULLS LAST)
             SELECT id, {CALLS} FROM t WINDOW w AS ({key} ORDER BY s, o > 50 RANGE BETWEEN CURRENT ROW AND CURRENT ROW)
             SELECT id, {CALLS} FROM t WINDOW w AS ({key} ORDER BY o RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)
             SELECT id, row_number() OVER w, ntile(7) OVER w FROM t WINDOW w AS ({key} ORDER BY o, id)
             SELECT o, row_number() OVER w, ntile(7) OVER w FROM t WINDOW w AS ({key} ORDER BY o)"
        );
        for query in queries.lines() {
            check_in_one_pass(skewed_table(8000), query, "task_bytes=24000").await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn ties_that_span_pieces_are_counted_in_rounds() {
    let query = "SELECT id, rank() OVER (PARTITION BY k ORDER BY o), count(v) OVER (PARTITION BY k) FROM t";
    assert!(has(&check_in_one_pass(skewed_table(10_000), query, "task_bytes=8000").await, "add up counts"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slices_of_a_key_with_no_order_are_counted_apart() {
    let query = "SELECT k, row_number() OVER (PARTITION BY k), count(v) OVER (PARTITION BY k) FROM t";
    check_in_one_pass(skewed_table(20_000), query, "task_bytes=16000").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repartition_counts_the_buckets_that_it_moves() {
    // The rows are in order, so the sample misses most values.
    let rows = (0..20_000).map(|id| format!("{id},{},{},{}\n", id / 9000, id / 700, id % 9)).join("");
    let query = format!("SELECT id, {CALLS} FROM t WINDOW w AS (PARTITION BY k ORDER BY o)");
    assert!(has(&check_in_one_pass(format!("id,k,o,v\n{rows}"), &query, "task_bytes=16000").await, "(skew)"));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_second_hop_counts_and_the_first_does_not() {
    let query = format!("SELECT id, {CALLS} FROM t WINDOW w AS (PARTITION BY k ORDER BY o)");
    let row = |id| format!("{id},{},{},{},{id:040}\n", if id % 30 == 0 { 0 } else { id }, id % 7, id % 9);
    let table = format!("id,k,o,v,padding\n{}", (0..100_000).map(row).format(""));
    let stages = check_in_one_pass(table, &query, "task_bytes=20000 partitions=1500").await;
    let counts = |stage: &&Stage| matches!(stage.plan.branches[0].sink, Sink::Shuffle { tally: Some(_), .. });
    assert!(stages.iter().find(counts).unwrap().title.contains("second hop"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_key_with_the_hash_of_a_hot_one_is_counted_apart() {
    let keys = (0..400_000).map(|seed: u64| twox_hash::XxHash3_64::oneshot(&seed.to_le_bytes()) as i64).collect_vec();
    let batch = RecordBatch::try_from_iter([("k", Arc::new(Int64Array::from(keys.clone())) as ArrayRef)]).unwrap();
    let mut seen = HashMap::new();
    let mut hashed = by_hash(vec![0], 2).hashes(&batch).unwrap().zip(keys);
    let twins = hashed.find_map(|(hash, key)| Some([seen.insert(hash, key)?, key])).unwrap();

    let rows = (0..5000).map(|id| format!("{id},{},{},{}\n", twins[usize::from(id % 23 == 0)], id * 7 % 11, id % 9));
    let query = format!("SELECT id, {CALLS} FROM t WINDOW w AS (PARTITION BY k ORDER BY o)");
    check_in_one_pass(format!("id,k,o,v\n{}", rows.format("")), &query, "task_bytes=8000").await;
}
