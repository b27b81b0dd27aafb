"""A query that wants few rows reads few, and gets the same rows as if it had read all."""

import random
import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from answers import Tables
from harness import assert_same_rows, connect

ROWS, FILES, GROUP_ROWS = 120_000, 6, 2_000
SMALL_TASKS = {"task_bytes": "200KB"}
NEGATIVE_NAN = struct.unpack(">d", bytes.fromhex("fff8000000000000"))[0]


@pytest.fixture(scope="module")
def table(tmp_path_factory):
    """No column but `id` is in any order, so statistics can skip nothing."""
    folder, draw = tmp_path_factory.mktemp("wide"), random.Random(1)
    odd_floats = {7: -0.0, 50_007: 0.0, 70_007: float("nan"), 90_007: NEGATIVE_NAN}
    rows = pa.table(
        {
            "id": range(ROWS),
            "key": [None if n % 30_000 == 5 else draw.randrange(40_000) for n in range(ROWS)],
            "x": [odd_floats.get(n, draw.uniform(0.001, 1)) for n in range(ROWS)],
            "at": pa.array([draw.randrange(10**15) for _ in range(ROWS)], pa.timestamp("us")),
            "code": [f"c-{draw.randrange(50_000):05}" for _ in range(ROWS)],
            "text": [f"{n:0100}" for n in range(ROWS)],
            "items": [[n] * (n % 3) for n in range(ROWS)],
        }
    )
    for file in range(FILES):
        part = rows.slice(file * ROWS // FILES, ROWS // FILES)
        how = {"row_group_size": GROUP_ROWS, "data_page_size": 4000, "write_page_index": file % 2 == 0}
        pq.write_table(part, folder / f"{file}.parquet", **how)
    db = connect()
    db.register("rows", rows)
    db.execute("CREATE TABLE t AS FROM rows")
    return f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}';", db


def last_scan_rows(result):
    """The rows that the last stage which reads files got from them."""
    stage = max(number for number, it in result.events.stages().items() if it["title"].startswith("scan"))
    return sum(event["rows_in"] for event in result.events.of("task_finished") if event["stage"] == stage)


@pytest.mark.parametrize(
    "rest",
    [
        "WHERE key = 12345",
        "WHERE key IN (1, 20000, 39999) AND id % 2 = 0",
        "WHERE key IS NULL OR key = 77",
        "WHERE code LIKE '%-12345'",
        "WHERE x = 0",
        "WHERE x > 2",
        'ORDER BY "at" DESC LIMIT 10',
        "ORDER BY key NULLS FIRST, id LIMIT 7 OFFSET 3",
        "ORDER BY key DESC NULLS LAST, id LIMIT 5",
        "ORDER BY x, id LIMIT 1",
        "WHERE code LIKE '%7' ORDER BY x, id LIMIT 10",
    ],
)
@pytest.mark.parametrize("options", [SMALL_TASKS, {"task_bytes": "5MB"}], ids=["small", "large"])
def test_other_columns_are_read_only_near_the_rows_that_are_wanted(cluster, table, rest, options):
    script, db = table
    query = f'SELECT id, key, "at", code, text, items, x >= 0.5 AS high FROM t {rest}'
    result = cluster.query(script + query, options=options)
    assert_same_rows(db.sql(query), result.rows)
    assert result.rows.num_rows and last_scan_rows(result) <= 2 * GROUP_ROWS


@pytest.mark.parametrize(
    "rest",
    [
        "WHERE key < 20000",
        "WHERE key < 20000 AND id < 30000 OR key = 30000",
        "WHERE x BETWEEN -1 AND '-0'::DOUBLE",
        "WHERE x IN ('-0'::DOUBLE, '-nan'::DOUBLE)",
        "WHERE id BETWEEN '-1.5'::DOUBLE AND '-0'::DOUBLE",
        "WHERE key = 12345 ORDER BY x LIMIT 100",
        "ORDER BY key NULLS FIRST, id LIMIT 2",
        "WHERE key = 12345 LIMIT 100",
        "ORDER BY x DESC, id DESC LIMIT 1",
    ],
)
def test_a_filter_or_a_limit_that_spares_nothing_loses_nothing(cluster, table, rest):
    script, db = table
    assert_same_rows(
        db.sql(f"FROM t {rest}").project("id, text"),
        cluster.query(f"{script} SELECT id, text FROM t {rest}", options=SMALL_TASKS).rows,
    )


@pytest.mark.parametrize(
    "rest, count", [("LIMIT 10", 10), ("LIMIT 3000 OFFSET 50", 3000), ("WHERE key < 400 LIMIT 20", 20)]
)
def test_a_limit_reads_only_the_first_files(cluster, table, rest, count):
    result = cluster.query(f"{table[0]} SELECT id, text FROM t {rest}", options=SMALL_TASKS)
    assert len(set(result.rows["id"].to_pylist())) == result.rows.num_rows == count
    scans = [stage for stage in result.events.stages().values() if stage["title"].startswith("scan")]
    assert sum(len(stage["tasks"]) for stage in scans) <= 9


@pytest.fixture(scope="module")
def odd_keys(tmp_path_factory):
    """Wide rows, whose keys at either end of the order are tied, NULL, NaN or zero, and in different files."""
    folder, draw, count = tmp_path_factory.mktemp("odd"), random.Random(2), 40_000
    floats = {3: float("nan"), 15_000: NEGATIVE_NAN, 25_000: float("inf"), 9: -0.0, 12_000: 0.0, 39_000: -0.0}
    rows = pa.table(
        {
            "id": range(count),
            "tied": [0 if n % 5_000 == 1 else 99 if n % 5_000 == 2 else draw.randrange(1, 99) for n in range(count)],
            "sparse": [n if n % 10_000 == 7 else None for n in range(count)],
            "holed": [None if n % 10_000 == 7 else draw.randrange(10**9) for n in range(count)],
            "x": [floats.get(n, draw.uniform(0.001, 1)) for n in range(count)],
            "text": [f"{n:0200}" for n in range(count)],
        }
    )
    for file in range(4):
        (folder / f"part={file}").mkdir()
        pq.write_table(rows.slice(file * 10_000, 10_000), folder / f"part={file}" / "0.parquet", row_group_size=1000)
    db = connect()
    db.register("rows", rows)
    db.execute("CREATE TABLE t AS SELECT *, id // 10000 AS part FROM rows")
    return f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{folder}';", db


def scans_of(result):
    return sum(stage["title"].startswith("scan") for stage in result.events.stages().values())


@pytest.mark.parametrize("key", ["tied", "sparse", "holed", "x", "part"])
@pytest.mark.parametrize("order", ["NULLS FIRST", "NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
def test_the_bound_on_top_rows_keeps_ties_nulls_and_odd_floats(cluster, odd_keys, key, order):
    script, db = odd_keys
    for rest in ("LIMIT 1", "LIMIT 4", "LIMIT 3 OFFSET 2", "LIMIT 9"):
        query = f"SELECT id, text FROM t ORDER BY {key} {order}, id DESC {rest}"
        result = cluster.query(script + query, options=SMALL_TASKS)
        assert result.rows.to_pylist() == db.sql(query).to_arrow_table().to_pylist(), query
        assert scans_of(result) == 2, "the last key is found first"


@pytest.mark.parametrize(
    ("query", "is_bounded"),
    [
        ("SELECT * FROM (SELECT holed AS k, id, text FROM t WHERE tied > 50) AS v ORDER BY k LIMIT 5", True),
        ("SELECT id, text FROM t WHERE sparse > 0 ORDER BY holed, id LIMIT 10", True),
        ("SELECT id, text FROM t ORDER BY -holed LIMIT 5", False),
        ("SELECT * FROM (SELECT -holed AS holed, id, text FROM t) ORDER BY holed LIMIT 5", False),
        ("SELECT id FROM t ORDER BY holed LIMIT 5", False),
    ],
)
def test_top_rows_are_bounded_only_by_a_narrow_stored_column(cluster, odd_keys, query, is_bounded):
    script, db = odd_keys
    result = cluster.query(script + query, options=SMALL_TASKS)
    assert_same_rows(db.sql(query), result.rows)
    assert (scans_of(result) == 2) == is_bounded


def test_a_cast_that_gives_a_negative_zero_costs_no_row(cluster, tmp_path):
    """As a FLOAT, -1e-60 equals 0. The wide column makes the scan test the condition before it reads the rest."""
    f = "CASE WHEN i = 1500 THEN -1e-60 ELSE i + 1 END::DOUBLE"
    tables = Tables(tmp_path).add(
        "t", f"SELECT {f} AS f, repeat(md5(i::TEXT), 2) AS wide FROM range(2000) r(i)", rows_per_file=2000
    )
    assert tables.check(cluster, "SELECT wide FROM t WHERE f::FLOAT IN (0, 1, 2, 3, 4)").rows.num_rows == 5
