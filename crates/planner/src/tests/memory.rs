//! Tasks that have far less memory than they were planned for must spill, and give the same answers.

use super::runner::{answer, answer_squeezed};

const MEMORY: u64 = 256 << 10;
/// One key is NULL. `s` and `pair` are there to be carried through scratch files.
const TABLE: &str = "CREATE VIEW t AS SELECT value AS id, nullif(value * 7919 % 1500, 0) AS k, value % 3 AS o, \
                     'row ' || (value % 501) AS s, [value, NULL] AS pair FROM range(6000);";

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_that_overruns_runs_in_parts() {
    let joins = ["INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI"]
        .map(|kind| format!("SELECT a.* FROM t a {kind} JOIN t b ON a.k = b.k + 700 AND a.id < b.id AND a.s < b.s"));
    let others = [
        "SELECT a.id, b.pair FROM t a JOIN t b ON (a.k IS NOT DISTINCT FROM b.k) AND a.o = b.o",
        "SELECT id % 5000, count(*), max(s), avg(o) FROM t GROUP BY 1",
        "SELECT k, array_agg(s ORDER BY id DESC), string_agg(s, '-' ORDER BY id DESC) FROM t GROUP BY k",
        "SELECT id, rank() OVER w, sum(id) OVER w, pair FROM t WINDOW w AS (PARTITION BY k ORDER BY s)",
        "SELECT id, pair FROM t ORDER BY k DESC NULLS FIRST, s, id",
        "SELECT id, s FROM t ORDER BY s, id LIMIT 3000 OFFSET 1000",
        // Each tie is more than fits, and keeps its order.
        "SELECT id, s, pair FROM t ORDER BY nullif(o, 1)",
    ];
    for query in joins.iter().map(String::as_str).chain(others) {
        let script = format!("{TABLE} {query}");
        let (mut expected, _) = answer(&script, "").await.unwrap();
        let (mut actual, spilled) = answer_squeezed(MEMORY, &script).await.unwrap();
        if !query.contains("t ORDER BY") {
            actual.sort();
            expected.sort();
        }
        assert!(spilled, "{query} did not spill");
        assert!(actual == expected, "{query}: {} rows for {}", actual.len(), expected.len());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_of_many_wide_rows_are_found_without_holding_them_all() {
    let query = "SELECT value FROM range(100000) ORDER BY repeat(md5(value || ''), 10) DESC LIMIT 1";
    let (expected, _) = answer(query, "").await.unwrap();
    let (actual, spilled) = answer_squeezed(64 * MEMORY, query).await.unwrap();
    assert_eq!((actual, spilled), (expected, false));
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the key (30000) cannot be split")]
async fn a_key_that_overruns_alone_is_named() {
    let query = "SELECT greatest(value, 30000) AS k, array_agg(value) FROM range(30100) GROUP BY 1";
    answer_squeezed(MEMORY, query).await.unwrap();
}
