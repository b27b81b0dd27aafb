"""Page indexes, Bloom filters and a Delta log skip rows, lose none, and cost no request where they cannot help.

The filters use every column that is wanted, so that testing the filter before the other columns are decoded spares nothing.
"""

import datetime
import uuid
from random import Random

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import Cluster, assert_same_rows, connect

ROWS, GROUP_ROWS, PAGE_ROWS = 400_000, 100_000, 2_000
FIRST_DAY = datetime.date(2020, 1, 1)


def rows_scanned(result):
    scans = [number for number, stage in result.events.stages().items() if stage["title"].startswith("scan")]
    return sum(event["rows_in"] for event in result.events.of("task_finished", stage=max(scans, default=-1)))


@pytest.fixture(scope="module")
def rows():
    """`id`, `name` and `at` are in order. Each value of `key`, `code` and `day` is in just one row group."""
    random = Random(0)
    keys = [random.randrange(1000) * 10 + n // GROUP_ROWS for n in range(ROWS)]
    return pa.table(
        {
            "id": range(ROWS),
            "name": [None if 150_000 <= n < 160_000 else f"n{n:06}" for n in range(ROWS)],
            "at": pa.array(range(0, ROWS * 1000, 1000), pa.timestamp("ms")),
            "key": pa.array(keys, pa.int32()),
            "code": [f"c{key}" for key in keys],
            "day": [FIRST_DAY + datetime.timedelta(key) for key in keys],
            "x": [float("nan") if n == 77 else n / 2 for n in range(ROWS)],
            "noise": [random.randbytes(24) for _ in range(ROWS)],
        }
    )


def write_indexed(rows, path):
    blooms = {name: {"ndv": 1000, "fpp": 0.0001} for name in ("key", "code", "day")}
    how = {"row_group_size": GROUP_ROWS, "max_rows_per_page": PAGE_ROWS}
    pq.write_table(rows, path, write_page_index=True, bloom_filter_options=blooms, **how)


@pytest.fixture(scope="module")
def check(cluster, rows, tmp_path_factory):
    """Compares a filter's answer with DuckDB's, and returns how many rows the scan gave."""
    folder, db = tmp_path_factory.mktemp("indexed"), connect()
    db.register("rows", rows)
    db.execute("CREATE TABLE t AS FROM rows")
    write_indexed(rows, folder / "pyarrow.parquet")
    db.execute(f"COPY t TO '{folder}/duckdb.parquet' (ROW_GROUP_SIZE {GROUP_ROWS // 2})")
    cluster.run(f"COPY (SELECT * FROM '{folder}/pyarrow.parquet' ORDER BY id) TO '{folder}/own' STORED AS DELTA")

    def check(condition, table="PARQUET LOCATION '{}/pyarrow.parquet'", columns="", task_bytes="1GB"):
        query = f"SELECT count(*) AS n, sum(id)::BIGINT AS total FROM t WHERE id >= 0 AND ({condition})"
        script = f"CREATE EXTERNAL TABLE t {columns} STORED AS {table.format(folder)}; {query}"
        result = cluster.query(script, options={"task_bytes": task_bytes})
        assert_same_rows(db.sql(query), result.rows)
        return rows_scanned(result)

    return check


@pytest.mark.parametrize("task_bytes", ["1GB", "7MB"])
@pytest.mark.parametrize(
    ("condition", "pages"),
    [
        ("id = 123456", 1),
        ("id IN (1, 99999, 100000, 399999)", 4),
        ("id BETWEEN 101999 AND 104000", 3),
        ("name = 'n333333' AND id > 10", 1),
        ("name LIKE 'n2222%'", 1),
        ("\"at\" < '1970-01-01 00:10:00'", 1),
        ("x < 1500", 2),
        ("id >= 210000 AND name < 'n212000'", 1),
    ],
)
def test_a_page_index_skips_pages(check, condition, pages, task_bytes):
    assert check(condition, task_bytes=task_bytes) <= pages * PAGE_ROWS


def test_a_float_is_skipped_only_by_its_least_value(check):
    assert check("x < 0") == 0 and check("x <= 0") == PAGE_ROWS
    assert check("x > 1e9") == check("x = 'nan'") == check("x <> 5") == ROWS


def test_our_own_tables_have_a_page_index(check):
    assert check("id = 123456", table="DELTA LOCATION '{}/own'") <= 30_000


@pytest.mark.parametrize("condition", ["key = 5002", "code IN ('c5002', 'c5007')", "day = '2033-09-11' AND id > 5"])
def test_bloom_filters_skip_row_groups(check, condition):
    assert check(condition) == GROUP_ROWS
    assert 0 < check(condition, table="PARQUET LOCATION '{}/duckdb.parquet'") <= 2 * GROUP_ROWS


def test_a_bloom_filter_is_asked_for_the_value_as_it_is_stored(check):
    assert check("key = 5002", columns='(id BIGINT, "key" BIGINT)') == GROUP_ROWS
    assert check("key = 5002 OR key = 5000000000", columns='(id BIGINT, "key" BIGINT)') >= GROUP_ROWS
    assert check("key = '5002'", columns='(id BIGINT, "key" VARCHAR)') == ROWS


def test_random_conditions_lose_no_row(check):
    random = Random(1)

    def condition(depth):
        if depth and random.random() < 0.6:
            both = random.choice([" AND ", " OR "]).join([condition(depth - 1), condition(depth - 1)])
            return f"{random.choice(['', '', 'NOT'])} ({both})"
        n = random.randrange(ROWS // PAGE_ROWS) * PAGE_ROWS + random.choice([-1, 0, 1, 77])
        key = random.randrange(1000) * 10 + random.randrange(5)
        column, value = random.choice(
            [("id", n), ("name", f"'n{n:06}'"), ("key", key), ("code", f"'c{key}'"), ("x", n / 2)]
        )
        tests = [f"{sign} {value}" for sign in ("=", "=", "<", ">=", "<>", "IS DISTINCT FROM")]
        return f"{column} {random.choice([*tests, 'IS NULL', f'IN ({value}, NULL)', f'NOT IN ({value})'])}"

    for _ in range(40):
        check(condition(2), task_bytes=random.choice(["1GB", "15MB"]))


def test_an_index_that_cannot_help_is_not_requested(tmp_path, s3, rows):
    write_indexed(rows, s3.bucket("lake") / "indexed.parquet")
    pq.write_table(rows, s3.bucket("lake") / "plain.parquet", row_group_size=GROUP_ROWS, max_rows_per_page=PAGE_ROWS)
    with Cluster(tmp_path, workers=1, env=s3.env) as cluster:

        def downloads(file, condition):
            # A planning process remembers the tables that it has met, and any of them may get a query. So each is new.
            link = s3.bucket("lake") / f"{uuid.uuid4().hex}.parquet"
            link.hardlink_to(link.with_stem(file))
            before = s3.requests()
            script = f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 's3://lake/{link.name}';"
            cluster.query(f"{script} SELECT max(id) FROM t WHERE {condition}", options={"task_bytes": "1GB"})
            return (s3.requests() - before)["downloads"]

        for condition in ("true", "id >= 0", "name IS NOT NULL", "x > 7", "code LIKE '%7'", "key <> 5002", "id = -1"):
            assert downloads("indexed", condition) == downloads("plain", condition), condition
        assert downloads("indexed", "key = 5007") < downloads("plain", "key = 5007")


@pytest.fixture(scope="module")
def delta(rows, tmp_path_factory):
    """Twenty files, in the order of `id`."""
    folder, db = tmp_path_factory.mktemp("delta"), connect()
    # Bounds from before 1973 are widened by a minute, so that a key at the edge of a file would keep its neighbour.
    times = pc.add(rows["at"], FIRST_DAY - datetime.date(1970, 1, 1))
    rows = rows.set_column(2, "at", times.cast(pa.timestamp("us", "UTC")))
    for start in range(0, ROWS, ROWS // 20):
        write_deltalake(folder / "t", rows.slice(start, ROWS // 20), mode="append")
    few = (
        rows.take([*range(0, ROWS, 1000)])
        .select(["id", "name", "at"])
        .append_column("kind", pa.array(range(ROWS // 1000)))
    )
    write_deltalake(folder / "few", few)
    db.register("rows", rows), db.register("some", few)
    db.execute('CREATE TABLE t AS FROM rows; CREATE TABLE few AS FROM "some"')
    return "".join(f"CREATE EXTERNAL TABLE {it} STORED AS DELTA LOCATION '{folder}/{it}';" for it in ("t", "few")), db


@pytest.mark.parametrize(
    ("query", "files"),
    [
        ("SELECT t.id, x FROM t JOIN few USING (id) WHERE kind IN (30, 300)", 2),
        ("SELECT t.id, x FROM t JOIN few USING (name) WHERE kind = 300", 1),
        ('SELECT t.id, x FROM t JOIN few USING ("at") WHERE kind BETWEEN 100 AND 139', 2),
        ("SELECT k, x FROM (SELECT id AS k, x FROM t) JOIN few ON k = few.id WHERE kind = 7", 1),
        ('SELECT id, x FROM t WHERE "at" >= (SELECT max("at") FROM few)', 1),
        ("SELECT id, x FROM t WHERE id = (SELECT max(id) FROM few WHERE kind < 0)", 20),
    ],
)
def test_a_delta_log_skips_files_by_keys_and_subqueries(cluster, delta, query, files):
    script, db = delta
    assert_same_rows(db.sql(query), cluster.query(script + query, options={"task_bytes": "1MB"}).rows)
    operators = cluster.query(f"{script} EXPLAIN ANALYZE {query}", options={"task_bytes": "1MB"}).rows["operator"]
    [scan] = [label for label in operators.to_pylist() if "scan t:" in label]
    assert int(scan.split("reads ")[1].split()[0]) <= files


@pytest.mark.parametrize(("second", "files"), [(1060, 1), (1059, 2), (1939, 1), (1940, 2)])
def test_early_times_keep_only_the_files_within_a_minute(cluster, tmp_path, second, files):
    """A bound from before 1973 may lack the seconds of its offset. Each file has a thousand seconds."""
    for start in range(0, 4000, 1000):
        times = pa.array(range(start, start + 1000), pa.timestamp("s", "UTC")).cast(pa.timestamp("us", "UTC"))
        write_deltalake(tmp_path, pa.table({"since": times}), mode="append")
    table = f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{tmp_path}';"
    query = f"SELECT since FROM t WHERE since = (SELECT to_timestamp(max(value)) FROM range({second + 1}))"
    assert len(cluster.query(table + query).rows) == 1
    operators = cluster.query(f"{table} EXPLAIN ANALYZE {query}").rows["operator"]
    [scan] = [label for label in operators.to_pylist() if "scan t:" in label]
    assert int(scan.split("reads ")[1].split()[0]) == files
