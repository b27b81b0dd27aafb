"""The ways in which engines built on DataFusion are known to give wrong answers, and DataFusion's own."""

import gzip
import json

import pyarrow as pa
import pytest
from answers import Tables, assert_close_rows, splits
from answers.cases import each_case
from faults import Trial, catalog
from harness import run_local

SPREAD = {"broadcast_limit": 0, "task_bytes": 1000}
BOTH_WAYS = pytest.mark.parametrize("options", [{"task_bytes": 1000}, SPREAD], ids=["broadcast", "shuffled"])
MAX = 2**63 - 1


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add("t", "SELECT i AS id, nullif(i % 10, 9) AS k, i % 7 AS x, 'key ' || i % 10 AS s FROM range(600) r(i)")
    tables.add("u", "SELECT i AS id, (i + 5)::INT AS k, nullif(i % 4, 3) AS y, 'key ' || i AS s FROM range(8) r(i)")
    return tables


def test_each_file_is_read_by_one_task(cluster, tables):
    result = tables.check(cluster, "SELECT id FROM t", **SPREAD)
    assert len(result.events.of("task_finished")) > 1


@BOTH_WAYS
@pytest.mark.parametrize("on", ["t.k = u.k", "t.k > u.k + 1"], ids=["hash", "loop"])
@each_case("query")
def test_a_small_preserved_side_is_not_emitted_by_every_task(cluster, tables, query, on, options):
    tables.check(cluster, query.format(on), **options)


@BOTH_WAYS
@each_case("query")
def test_not_in(cluster, tables, query, options):
    tables.check(cluster, query, **options)


@BOTH_WAYS
def test_no_scan_waits_for_a_filter_from_another_stage(cluster, tables, options):
    tables.check(cluster, "SELECT t.id FROM u JOIN t ON t.k = u.k ORDER BY t.id DESC LIMIT 5", ordered=True, **options)
    tables.check(cluster, "SELECT min(id), max(x) FROM t", **options)


@each_case("query")
def test_scalar_subqueries(cluster, tables, query):
    tables.check(cluster, query, **SPREAD)


def test_a_lateral_join_never_takes_an_outer_table_for_its_left_side(cluster, tables):
    query = "SELECT id, (SELECT max(n) FROM u AS o, {} l(n)) AS n FROM t AS o WHERE id < 9"
    count = "(SELECT count(*) FROM t WHERE t.k = o.k)"
    tables.check(cluster, query.format(f"LATERAL (SELECT o.id + {count})"))
    tables.check(cluster, query.format(f"unnest([o.id, {count}])"))
    for right in (f"LATERAL (SELECT {count})", f"unnest([{count}])"):
        assert "only if it is LATERAL" in cluster.run(tables.declarations + query.format(right), code=2).stderr


@pytest.mark.parametrize("value", ["[{}]", "{{'a': {}}}", "[{{'a': {}}}]"])
def test_a_null_inside_a_struct_or_list_compares_as_it_sorts(cluster, tables, value):
    rows = f"WITH v AS (SELECT id, CASE WHEN id > 0 THEN {value.format('y')} END AS s FROM u)"
    one = value.format(1)
    tables.check(cluster, f"{rows} SELECT id, s < {one} AS a, s >= {one} AS b, s BETWEEN {one} AND s AS c FROM v")
    tables.check(cluster, f"{rows} SELECT v.id, w.id AS other FROM v JOIN v AS w ON v.s > w.s")
    tables.check(cluster, f"{rows} SELECT id FROM v WHERE s >= ALL (SELECT s FROM v WHERE id > 0)")
    refused = cluster.run(f"{tables.declarations} {rows} SELECT greatest(s, {one}) FROM v", code=2)
    assert "does not take structs or lists" in refused.stderr


def test_a_scalar_subquery_with_one_row_in_each_of_two_tasks_fails(cluster, tables):
    script = tables.declarations + "SELECT (SELECT id FROM t WHERE id IN (0, 599))"
    assert "more than one row" in cluster.run(script, options=SPREAD, code=1).stderr


@each_case("query")
def test_what_sql_leaves_open_is_the_same_in_a_rerun(tmp_path, tables, query):
    """`Trial.finish` fails if a rerun's output differs from one that a finished task has read."""
    spread = f"SELECT count(*) OVER (PARTITION BY a) AS n FROM ({query}) AS q (a, b) WHERE b IS NOT NULL"
    script = f"{tables.declarations}COPY ({spread}) TO '${{output}}' STORED AS DELTA"
    with Trial(tmp_path, tables, script=script, check=lambda _: None, options=SPREAD | {"task_bytes": 100}) as trial:

        def has_written():
            writers = [number for number, stage in trial.events.stages().items() if stage["title"].endswith("write")]
            return writers and trial.events.of("task_finished", stage=writers[0])

        trial.start()
        trial.advance_until(has_written, "a part of the table to be written")
        # With every output gone, each stage behind the table runs again.
        for worker in trial.healthy_workers():
            catalog.end(trial, worker)
            trial.add_worker()
        events = trial.finish().events
    behind = {read["stage"] for stage in events.stages().values() for task in stage["tasks"] for read in task["reads"]}
    assert behind <= {event["stage"] for event in events.reruns()}


def test_equal_keys_meet_whatever_their_representation(cluster, tmp_path):
    floats = [0.0, -0.0, float("nan"), -float("nan"), None, 1.0] * 50
    words = ["short", "longer than twelve bytes", None] * 100
    tables = Tables(tmp_path)
    tables.add(
        "a", pa.table({"f": floats, "s": pa.array(words).dictionary_encode(), "n": pa.array(range(300), "int16")})
    )
    tables.add(
        "b", pa.table({"f": pa.array(floats[:6], "float32"), "s": pa.array(words[:6], "large_string"), "n": range(6)})
    )
    for key in "fsn":
        tables.check(cluster, f"SELECT a.n, b.n AS other FROM a JOIN b ON a.{key} = b.{key}", **SPREAD)
        tables.check(
            cluster, f"SELECT count(*) FROM (SELECT * FROM a UNION ALL SELECT * FROM b) GROUP BY {key}", **SPREAD
        )


@each_case("query")
def test_nothing_relies_on_the_partitioning_of_a_split_key(cluster, tables, query):
    tables.check(cluster, query, broadcast_limit=0, task_bytes=300)


def test_now_is_one_instant_and_random_differs_between_tasks(cluster, tables):
    query = "SELECT count(DISTINCT n), count(DISTINCT r) AS b, count(DISTINCT id) AS c FROM {}"
    rows = "(SELECT now() AS n, random() AS r, uuid() AS id FROM t)"
    tables.check(cluster, query.format(rows), reference="SELECT 1, 600, 600", **SPREAD)


@each_case("named")
def test_every_use_of_a_named_query_sees_the_same_rows(cluster, tables, named):
    uses = "SELECT id, n FROM again WHERE s <> 'none' EXCEPT SELECT id, n FROM named"
    query = f"WITH named AS ({named}), again AS (FROM named) SELECT count(*) FROM ({uses})"
    tables.check(cluster, query, reference="SELECT 0", **SPREAD)


def test_a_window_that_reads_its_input_twice_loses_no_tied_row(cluster, tables):
    tiles = "SELECT *, ntile(9) OVER (ORDER BY k) AS tile FROM t"
    counted = f"SELECT s, x, count(DISTINCT id) OVER (PARTITION BY id, tile) AS n FROM ({tiles})"
    tables.check(cluster, f"SELECT sum(n), max(s), max(x) FROM ({counted})", **SPREAD)


@each_case("outer")
def test_a_subquery_that_reads_the_outer_rows_twice_finds_each_of_them(cluster, tables, outer):
    below = "LATERAL (SELECT count(*) AS n FROM t WHERE t.id < o.id) b"
    query = f"SELECT count(s), count(*) FILTER (WHERE n = id) FROM ({outer}) o, {below}"
    tables.check(cluster, query, reference="SELECT 50, 50", **SPREAD)


def test_samples_that_are_written_alike_differ(cluster, tables):
    sample = "(SELECT id, random() AS r FROM t)"
    query = f"SELECT count(*) FROM {sample} a JOIN {sample} b ON a.id = b.id AND a.r = b.r"
    tables.check(cluster, query, reference="SELECT 0", **SPREAD)


@each_case("rows, different")
def test_each_subquery_and_each_use_of_a_view_draws_anew(cluster, tables, rows, different):
    views = """CREATE VIEW drawn AS SELECT uuid() AS r FROM t;
        CREATE VIEW drawn_once_for_two AS WITH once AS (FROM drawn) FROM once UNION ALL FROM once;"""
    query = f"{views} SELECT count(DISTINCT r) FROM ({rows} UNION ALL {rows})"
    tables.check(cluster, query, reference=f"SELECT {different}", **SPREAD)


def test_values_draw_from_the_seed_of_their_job(tmp_path):
    """A coordinator that drew them would always start from one number, and its successor would plan another job."""
    first, second = (run_local(tmp_path, "VALUES (random())", workers=1).rows for _ in range(2))
    assert first != second


def test_a_remainder_of_decimals_is_exact(cluster, tables):
    tables.check(cluster, "SELECT id FROM t WHERE CAST(id / 100.0 AS DECIMAL(5, 2)) % 0.05 = 0")


@each_case("query")
def test_no_part_of_a_plan_is_lost_on_the_way_to_a_worker(cluster, tables, query):
    tables.check(cluster, query, **SPREAD)


@pytest.mark.parametrize("operator", ["EXCEPT ALL", "INTERSECT ALL", "EXCEPT", "INTERSECT"])
def test_set_operations_count_copies(cluster, tables, operator):
    tables.check(cluster, f"VALUES (1), (1), (1), (2) {operator} VALUES (1), (1)")
    tables.check(cluster, f"SELECT k FROM t {operator} SELECT nullif(x, 0) FROM t WHERE id < 300", **SPREAD)


@pytest.mark.parametrize("value", [f"id + {MAX}", f"-id - {MAX}", f"id * {MAX}", f"sum(id + {MAX // 600})"])
def test_integers_do_not_wrap(cluster, tables, value):
    result = cluster.run(f"{tables.declarations}SELECT {value} FROM t", options=SPREAD, code=1)
    assert "overflow" in result.stderr.lower()


def test_a_sum_may_overflow_on_the_way_to_its_total(cluster, tables):
    value = f"CASE WHEN id < 300 THEN {MAX} ELSE -{MAX} END"
    tables.check(cluster, f"SELECT sum({value}) FROM t", **SPREAD)
    result = tables.check(cluster, f"SELECT id, sum({value}) OVER () FROM t", **SPREAD)
    assert splits(result)


@pytest.mark.parametrize("compression", ["gzip", "zstd"])
def test_workers_know_that_json_is_compressed(cluster, tmp_path, compression):
    lines = "".join(json.dumps({"n": n}) + "\n" for n in range(1000)).encode()
    packed = gzip.compress(lines) if compression == "gzip" else pa.compress(lines, "zstd", asbytes=True)
    (tmp_path / "part.json").write_bytes(packed)
    table = f"CREATE EXTERNAL TABLE j (n INT) STORED AS JSON LOCATION '{tmp_path}/'"
    script = f"{table} OPTIONS ('format.compression' '{compression}'); SELECT n FROM j"
    assert_close_rows(pa.table({"n": range(1000)}), cluster.query(script, options=SPREAD).rows)


def test_grouping_sets_on_sorted_input(cluster, tables):
    query = "SELECT k, x, count(*) FROM (SELECT * FROM t ORDER BY k, x, id LIMIT 500) GROUP BY GROUPING SETS ((k), (x))"
    tables.check(cluster, query, **SPREAD)


@pytest.mark.parametrize("rest", ["FROM t", "FROM t GROUP BY k", "OVER (PARTITION BY k) FROM t"])
def test_filter_comes_before_an_aggregates_argument(cluster, tables, rest):
    query = "SELECT sum(60 // x) FILTER (WHERE x <> 0) " + rest
    tables.check(cluster, query, **SPREAD)


@pytest.mark.parametrize("call", ["count(*)", "sum(DISTINCT id)", "first_value(moment)", "nth_value(moment, 2)"])
def test_a_frame_in_months_may_move_backwards(cluster, tables, call):
    """A month before the 31st of March at 01:00 is earlier than a month before the 30th at 23:00."""
    rows = "(SELECT id, x, to_timestamp(id * 25000)::TIMESTAMP AS moment FROM t) AS days"
    frame = "ORDER BY moment RANGE BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '1 month' FOLLOWING"
    tables.check(cluster, f"SELECT id, {call} OVER ({frame}) AS value FROM {rows}")


def test_lists_are_unnested_side_by_side(cluster, tables):
    lists = "SELECT id, CASE WHEN k > 1 THEN range(x) END AS short, [s, NULL, 'last'] AS long FROM t"
    tables.check(cluster, f"SELECT id, unnest(short) AS a, unnest(long) AS b FROM ({lists})")


def test_a_list_meets_a_deeper_one_at_its_items(cluster):
    row = "SELECT [[1, 2], NULL, [3]] AS deep, ['x'] AS flat, {'p': 7} AS pair"
    rows = cluster.run(f"SELECT unnest(unnest(deep)) AS a, unnest(flat) AS b, unnest(pair) FROM ({row})").rows
    assert [tuple(row.values()) for row in rows.to_pylist()] == [(1, "x", 7), (2, None, 7), (None, "x", 7), (3, "x", 7)]
