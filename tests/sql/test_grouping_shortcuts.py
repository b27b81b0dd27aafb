"""An aggregate finds groups in quicker ways for some batches, and must find the same groups when the way changes."""

import pyarrow.parquet as pq
import pytest
from answers import Tables
from harness import Cluster

ROWS = """SELECT i AS id,
    if(i % 10 < 8, 0, nullif(i % 7, 3)) AS hot,
    i // 3 AS rising,
    i % 25000 // 2 AS rising_again,
    if(i < 20000, NULL, i // 5) AS null_at_first,
    if(i < 30000, i // 4, i // 4 * 10000000000) AS leaping,
    if(i // 10000 % 2 = 0, 'mode ' || nullif(i % 5, 0), NULL) AS mode,
    NULL::INT AS absent,
    (nullif(i % 11, 4) - 5)::TINYINT AS tiny,
    [-9223372036854775808, 9223372036854775807, NULL][1 + if(i < 20000, 1 + i % 2, i % 3)]::BIGINT AS extreme,
    ((nullif(i % 13, 2) - 6) / 100)::DECIMAL(4, 2) AS rate,
    (nullif(i % 9, 1) + i // 50000 * (i % 2) * 1000000)::DECIMAL(15, 2) AS price,
    DATE '1969-12-20' + nullif(i % 31, 9)::INT AS day,
    nullif(i % 3, 2) = 1 AS flag,
    nullif(i % 4, 3) / 2 AS half
    FROM range(90000) r(i)"""
COLUMNS = "id rising_again null_at_first mode absent tiny extreme rate price day flag half"
DISTINCTS = ", ".join(f"count(DISTINCT {column})" for column in COLUMNS.split())
PLAIN = "count(*), sum(price), min(mode), arg_max(tiny, id), sum(DISTINCT rate) FILTER (WHERE id > 70000)"


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("groups")).add("t", ROWS, rows_per_file=70_000)
    first = min((tables.folder / "t").iterdir())
    pq.write_table(pq.read_table(first), first, store_decimal_as_integer=True)
    return tables


@pytest.mark.parametrize("options", [{"task_bytes": "64MB"}, {"task_bytes": "200KB"}], ids=["whole", "split"])
@pytest.mark.parametrize(
    "groups",
    [
        "",
        "WHERE id % 2 = 2",
        "WHERE id % 2 = 2 GROUP BY hot",
        "WHERE mode IS NULL AND tiny IS NULL",
        "GROUP BY hot",
        "GROUP BY absent",
        "GROUP BY mode",
        "GROUP BY ROLLUP (mode, absent)",
    ],
)
@pytest.mark.parametrize(
    "calls",
    [DISTINCTS, f"count(DISTINCT absent), count(DISTINCT mode), count(DISTINCT null_at_first), {PLAIN}"],
    ids=["many", "mixed"],
)
def test_several_distincts(cluster, tables, calls, groups, options):
    tables.check(cluster, f"SELECT {calls} FROM t {groups}", **options)


@pytest.mark.parametrize(
    "keys",
    [
        "rate, null_at_first",
        "leaping, mode",
        "rate",
        "price",
        "mode, tiny",
        "hot, mode, absent",
        "extreme, mode",
        "day, rate, mode",
        "flag, rate",
        "mode, rising",
    ],
)
def test_keys_with_a_small_range_in_some_batches(cluster, tables, keys):
    tables.check(cluster, f"SELECT {keys}, count(*), min(id), max(id) FROM t GROUP BY {keys}", task_bytes="64MB")


@pytest.mark.parametrize(
    "sets", ["CUBE (mode, absent, rate)", "GROUPING SETS ((mode, absent, rate), (mode), (mode), (absent), ())"]
)
@pytest.mark.parametrize("rows", ["true", "id % 2 = 2"])
def test_grouping_sets_of_keys_that_are_null_for_long(cluster, tables, sets, rows):
    calls = "grouping(mode, absent, rate)::INT, count(*), sum(price), arg_max(tiny, id)"
    tables.check(cluster, f"SELECT mode, absent, rate, {calls} FROM t WHERE {rows} GROUP BY {sets}")


def test_the_tables_of_several_distincts_share_a_small_memory(tmp_path):
    columns = "i % 3 AS k, i AS a, md5(i::TEXT) AS b, i % 100000 AS c, nullif(i % 9, 0) AS d"
    tables = Tables(tmp_path).add("t", f"SELECT {columns} FROM range(900000) r(i)", rows_per_file=900_000)
    calls = ", ".join(f"count(DISTINCT {column})" for column in "abcd")
    with Cluster(tmp_path, 1, memory="256MiB") as small:
        tables.check(small, f"SELECT k, count(*), {calls} FROM t GROUP BY k", task_bytes="1GB")
