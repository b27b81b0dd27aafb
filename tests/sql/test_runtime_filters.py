"""The keys of a filtered side of a join thin the other side early, and change no answer.

FUZZ_SEEDS=1000:2000 tries other random queries.
"""

import os
from random import Random

import pytest
from answers import Tables, fuzz
from answers.cases import each_case
from faults.sickness import SickFiles
from harness import Cluster, wait_for

SEEDS = range(*map(int, os.environ.get("FUZZ_SEEDS", "0:20").split(":")))
TASK_BYTES = 2000
KEYS = ["i", "s", "f", "o", "v"]
COLUMNS = ["id", *KEYS]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    random, tables = Random(0), Tables(tmp_path_factory.mktemp("tables"))
    for name, rows in {"t": 400, "u": 120, "few": 60}.items():
        tables.add(name, fuzz.table(random, rows, 0.1))
    return tables


def rows_shuffled(result):
    return sum(task["rows_out"] for task in result.events.of("task_finished"))


def has_runtime_filter(result):
    return any("runtime filter" in stage["title"] for stage in result.events.stages().values())


@each_case("other")
def test_rows_that_cannot_match_are_not_shuffled(cluster, tables, other):
    query = f"SELECT * FROM (SELECT id FROM few WHERE v > 80) kept LEFT JOIN {other} other ON kept.id = other.id"
    assert rows_shuffled(tables.check(cluster, query, task_bytes=TASK_BYTES)) < 100


@each_case("other")
def test_a_runtime_filter_stops_where_dropping_a_row_would_change_another(cluster, tables, other):
    kept = "SELECT v FROM few WHERE v > 80 OR v IS NULL AND id < 20"
    query = f"SELECT * FROM ({kept}) kept LEFT JOIN ({other}) other ON kept.v IS NOT DISTINCT FROM other.v"
    assert has_runtime_filter(tables.check(cluster, query, task_bytes=TASK_BYTES))


@pytest.fixture(scope="module")
def visits(tmp_path_factory):
    """100 days of 100 rows, in order in `stored`, and as a folder for each day in `partitioned`. One day is NULL."""
    folder = tmp_path_factory.mktemp("visits")
    tables = Tables(folder).add(
        "stored", "SELECT i AS id, nullif(i // 100 - 10, 89)::INT AS day FROM range(10000) r(i)"
    )
    tables.add("days", "SELECT nullif(i - 10, 89) AS day, i % 50 AS kind, i // 30 AS month FROM range(100) r(i)")
    tables.add("wanted", "SELECT unnest([-3, 70]) AS day")
    tables.db.execute(
        f"CREATE VIEW partitioned AS FROM stored; COPY stored TO '{folder}/p' (FORMAT parquet, PARTITION_BY day)"
    )
    tables.declarations += f"CREATE EXTERNAL TABLE partitioned (id BIGINT, day INT) STORED AS PARQUET PARTITIONED BY (day) LOCATION '{folder}/p/';"
    return tables


def rows_read(result):
    return sum(task["rows_in"] for task in result.events.of("task_finished"))


@pytest.mark.parametrize("table", ["stored", "partitioned"])
@each_case("rest, days")
def test_keys_and_subqueries_skip_partitions_and_row_groups(cluster, visits, table, rest, days):
    result = visits.check(cluster, f"SELECT count(*), sum(id) FROM {table} v {rest}", task_bytes=20_000)
    assert rows_read(result) < 100 * days + 1200


def test_a_table_with_no_filter_skips_partitions(cluster, visits):
    assert rows_read(visits.check(cluster, "SELECT count(*), sum(id) FROM partitioned JOIN wanted USING (day)")) < 400


@pytest.mark.parametrize("join", ["JOIN", "RIGHT JOIN", "LEFT JOIN"])
@pytest.mark.parametrize("equals", ["=", "IS NOT DISTINCT FROM"])
@each_case("few")
def test_a_few_rows_with_no_filter_skip_row_groups(cluster, visits, few, equals, join):
    query = f"SELECT count(*), sum(id), count(k) FROM stored {join} ({few}) f(k) ON id {equals} k"
    result = visits.check(cluster, query, task_bytes=20_000)
    assert (rows_read(result) < 1000) == (join != "LEFT JOIN")


def test_a_small_table_with_no_filter_skips_row_groups(cluster, tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT i * 100 AS id FROM range(10000) r(i)")
    tables.add("u", "SELECT unnest([700, 701, 900000]) AS id")
    assert rows_read(tables.check(cluster, "SELECT id FROM t JOIN u USING (id)", task_bytes=20_000)) < 1000


def test_a_side_whose_unmatched_rows_count_is_read_whole(cluster, visits):
    visits.check(cluster, "SELECT count(*), sum(id) FROM partitioned LEFT JOIN wanted USING (day)")
    visits.check(cluster, "SELECT count(*), sum(id) FROM partitioned WHERE day NOT IN (SELECT day FROM wanted)")


def test_a_join_that_is_used_twice_is_filtered_for_each_use(cluster, visits):
    query = """WITH sums AS (
            SELECT kind, sum(a.id + b.day) AS total FROM stored a JOIN stored b USING (id) JOIN days ON a.day = days.day
            GROUP BY kind)
        SELECT x.total, y.total AS other FROM sums x, sums y WHERE x.kind = 7 AND y.kind = 8"""
    assert rows_shuffled(visits.check(cluster, query, task_bytes=20_000)) < 5000


def test_keys_too_many_to_list_skip_by_their_range(cluster, tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT i AS id, i * 7 AS v FROM range(400000) r(i)", rows_per_file=4000)
    tables.add("u", "SELECT 29999 - i AS id, i // 3000 AS kind FROM range(30000) r(i)", rows_per_file=30000)
    result = tables.check(cluster, "SELECT count(*), sum(v) FROM t JOIN u USING (id) WHERE kind = 4")
    assert rows_read(result) < 100_000


def relation(random, depth):
    """A query with the `COLUMNS`."""
    listed = ", ".join(COLUMNS)
    if depth == 0:
        table = random.choice(["t", "t", "u", "few"])
        test = random.choice(["true", "true", "id % 11 = 0", "v > 80", "v IS NULL OR v < -90", "id < 0"])
        return f"SELECT {listed} FROM {table} WHERE {test}"

    left, right = relation(random, depth - 1), relation(random, random.randrange(depth))
    keys = random.choice([["id"], ["id"], ["i"], ["s"], ["f"], ["v"], ["i", "s"], ["id", "o"]])
    equals = random.choice(["=", "=", "IS NOT DISTINCT FROM"])
    on = " AND ".join(f"(l.{key} {equals} r.{key})" for key in keys)
    on = random.choice([on, on, on, "l.v = r.o", "l.i = r.id"])
    mixed = ", ".join(f"{random.choice('lr')}.{column} AS {column}" for column in COLUMNS)
    kind = random.choice(["INNER", "INNER", "LEFT", "RIGHT", "FULL"])
    join = f"SELECT {mixed} FROM ({left}) l {kind} JOIN ({right}) r ON {on} AND (l.id + r.id) % 2 = 0"
    exists = f"{random.choice(['', '', 'NOT '])}EXISTS (SELECT 1 FROM ({right}) r WHERE {on})"
    grouped = ", ".join(column if column in keys else f"max({column}) AS {column}" for column in COLUMNS)
    return random.choice(
        [
            join,
            join,
            join,
            f"SELECT {listed} FROM ({left}) l WHERE {exists}",
            f"SELECT {listed} FROM ({left}) l WHERE v > 50 OR {exists}",
            f"SELECT {grouped} FROM ({left}) l GROUP BY {', '.join(keys)}",
            f"({left}) UNION ALL ({right})",
        ]
    )


def test_random_trees_of_joins(cluster, tables):
    filtered = 0
    for seed in SEEDS:
        query = f"SELECT id, i, s, o, v FROM ({relation(Random(seed), 3)}) whole"
        print(f"seed {seed}: {query}")
        filtered += has_runtime_filter(tables.check(cluster, query, task_bytes=TASK_BYTES))
    assert filtered >= len(SEEDS) / 4


@pytest.mark.parametrize(("hint", "scans"), [("MATERIALIZED", 1), ("NOT MATERIALIZED", 2)])
def test_a_materialized_query_is_computed_once(cluster, visits, hint, scans):
    query = f"""WITH w AS {hint} (SELECT id, id % 7 AS k FROM stored)
        SELECT (SELECT sum(id) FROM w WHERE k = 1) AS one, count(*) FROM w WHERE k = 2"""
    stages = visits.check(cluster, query).events.stages().values()
    assert sum("scan" in stage["title"] for stage in stages) == scans


def test_keys_are_not_listed_for_a_column_that_every_row_group_spans(cluster, tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT i AS id, i % 100 AS k FROM range(20000) r(i)", rows_per_file=2000)
    tables.add("u", "SELECT i AS id FROM range(100) r(i)")
    for column, is_listed in [("id", True), ("k", False)]:
        query = f"SELECT sum(t.id + k) FROM t JOIN u ON t.{column} = u.id WHERE u.id % 50 = 7"
        stages = tables.check(cluster, query, task_bytes=20_000).events.stages().values()
        assert any("list the keys" in stage["title"] for stage in stages) == is_listed


def test_the_small_tables_of_a_star_are_read_at_once(cluster, visits, tmp_path):
    query = """SELECT count(*) FROM stored s, days a, days b
        WHERE s.day = a.day AND s.id = b.month AND a.kind < 20 AND b.kind > 30"""
    options = {"task_bytes": 20_000, "broadcast_limit": 20_000}
    visits.check(cluster, query, **options)
    # No task can finish here, so the second stage is planned only if it does not wait for the first.
    with Cluster(tmp_path, workers=0) as stuck:
        sickness = SickFiles(tmp_path, "read", visits.folder.resolve() / "*")
        sickness.start(stuck.add_worker(start=False))
        job = stuck.submit(visits.declarations + query, options=options)
        wait_for(sickness.struck, "a read to hang")
        wait_for(lambda: len(stuck.events(job).of("stage_planned")) >= 2, "two stages to be planned")
        assert not stuck.events(job).of("task_finished")


@pytest.mark.parametrize(("total", "is_filtered"), [("sum(id)", True), ("sum(id / 8::DOUBLE)", False)])
def test_an_exact_aggregate_that_is_used_twice_is_filtered_for_each_use(cluster, visits, total, is_filtered):
    use = "SELECT total FROM totals JOIN days ON totals.id = days.day WHERE kind = {}"
    query = f"WITH totals AS (SELECT id, {total} AS total FROM stored GROUP BY id) {use.format(7)} UNION ALL {use.format(8)}"
    assert (rows_shuffled(visits.check(cluster, query, task_bytes=20_000)) < 1000) == is_filtered


@pytest.mark.parametrize("key", ["i - 300", "(i - 300) * 4294967296", "(i % 200 - 100)::TINYINT"])
def test_integer_keys_pass_a_bitmap_whatever_their_range(cluster, tmp_path, key):
    tables = Tables(tmp_path).add(
        "t", f"SELECT nullif({key}, 0) AS k FROM range(600) r(i), range(20)", rows_per_file=3000
    )
    tables.add("u", f"SELECT {key} AS k, i % 20 AS kind FROM range(600) r(i)", rows_per_file=600)
    result = tables.check(cluster, "SELECT k, kind FROM t JOIN u USING (k) WHERE kind = 0", task_bytes=TASK_BYTES)
    assert has_runtime_filter(result)
