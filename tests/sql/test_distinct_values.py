"""DISTINCT calls that take one column share a copy of each row, whatever their filters and casts."""

import pytest
from answers import Tables
from answers.cases import each_case

SHARING = """count(DISTINCT v) AS a, sum(DISTINCT v)::BIGINT AS b"""
FILTERED = """count(DISTINCT v) FILTER (WHERE n > 1) AS c, count(DISTINCT CASE WHEN n = 0 THEN v END) AS d,
    max(DISTINCT if(n < 0, v, NULL)) AS e"""
OTHERS = """count(DISTINCT s) FILTER (WHERE n = 1) AS f, bit_xor(DISTINCT n) AS g, count(*) AS h, min(s) AS i,
    count(DISTINCT CASE WHEN n > 0 THEN 6 // n END) AS j, avg(DISTINCT n) FILTER (WHERE v < 3) AS k"""


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    columns = "nullif(i % 3, 2) AS k, nullif(i * i % 601, 4)::INT AS v, nullif(i % 5, 4) AS n, 's' || i % 7 AS s"
    return Tables(tmp_path_factory.mktemp("tables")).add("t", f"SELECT {columns} FROM range(3000) r(i)")


@pytest.mark.parametrize("options", [{}, {"task_bytes": 4000}], ids=["whole", "split"])
@pytest.mark.parametrize(
    "groups", ["", "WHERE v < 0", "GROUP BY k", "GROUP BY ROLLUP (k, s)", "WHERE v < 0 GROUP BY CUBE (k)"]
)
@pytest.mark.parametrize("calls", [[SHARING], [FILTERED], [SHARING, FILTERED, OTHERS]], ids=["casts", "filters", "all"])
def test_distinct_calls_that_share_their_values_are_exact(cluster, tables, calls, groups, options):
    tables.check(cluster, f"SELECT {', '.join(calls)} FROM t {groups}", **options)


@pytest.mark.parametrize("calls", [SHARING, FILTERED], ids=["casts", "filters"])
def test_each_value_is_shuffled_once(cluster, tables, calls):
    def rows_out(calls):
        result = tables.check(cluster, f"SELECT {calls} FROM t")
        return sum(task["rows_out"] for task in result.events.of("task_finished"))

    assert rows_out(calls) == rows_out("count(DISTINCT v) AS a")


LISTS = """string_agg(DISTINCT s, ',' ORDER BY s DESC) AS a, count(*) AS b, sum(v)::BIGINT AS c,
    (array_agg(DISTINCT n ORDER BY n) FILTER (WHERE v < 90))::TEXT AS d, min(s) FILTER (WHERE n > 9) AS e,
    count(DISTINCT k) AS f, avg(v::DOUBLE) FILTER (WHERE n = 1) AS g, max(n) AS h, sum(n::DOUBLE) AS i"""


@pytest.mark.parametrize("options", [{}, {"task_bytes": 4000}], ids=["whole", "split"])
@each_case("groups")
def test_lists_of_distinct_values_beside_totals_are_exact(cluster, tables, groups, options):
    tables.check(cluster, f"SELECT {LISTS} FROM t {groups}", **options)


def test_repeats_are_merged_before_they_are_shuffled_for_a_list(cluster, tables):
    result = tables.check(cluster, "SELECT string_agg(DISTINCT s, ',' ORDER BY s), count(*) FROM t GROUP BY k")
    assert sum(task["rows_out"] for task in result.events.of("task_finished")) < 1000


@pytest.fixture(scope="module")
def crowded(tmp_path_factory):
    """`k` has few values throughout, and `late` only at first."""
    columns = """nullif(hash(i) % 50, 7)::INT AS k, 'k' || hash(i) % 50 AS name, if(i < 60000, 0, i) AS late,
        if(i % 11 = 0 OR i // 20000 = 9, NULL, hash(i // 2) % 1000000007)::BIGINT AS v, 'v' || hash(i) % 90000 AS s,
        nullif(hash(-i) % 1000000, 4)::BIGINT AS n"""
    tables = Tables(tmp_path_factory.mktemp("crowded"))
    return tables.add("t", f"SELECT {columns} FROM range(300000) r(i)", rows_per_file=150_000)


BESIDE = """count(*) AS a, sum(n)::BIGINT AS b, min(s) AS c, max(n) FILTER (WHERE k = 3) AS d, avg(n) AS e,
    bit_xor(n) AS f, bool_and(n > 9) AS g, sum(n::DOUBLE) FILTER (WHERE k = 4) AS h, var_pop(n % 7) AS i"""


@pytest.mark.parametrize(
    "groups", ["", "GROUP BY k", "GROUP BY name, k % 2", "GROUP BY late", "GROUP BY ROLLUP (k, name)"]
)
@pytest.mark.parametrize(
    "calls",
    [
        SHARING,
        "count(DISTINCT s) AS x, min(DISTINCT v) AS y, count(DISTINCT v) AS z",
        "count(DISTINCT v) FILTER (WHERE n > 500000) AS x",
    ],
    ids=["one", "several", "filter"],
)
def test_plain_calls_beside_many_distinct_values_are_exact(cluster, crowded, calls, groups):
    some = "HAVING count(*) > 1 OR max(n) % 100 = 0"
    crowded.check(cluster, f"SELECT {calls.replace(' AS ', ' AS distinct_')}, {BESIDE} FROM t {groups} {some}")


def test_many_distinct_values_are_shuffled_without_the_states_of_plain_calls(cluster, crowded):
    def bytes_out(calls):
        result = crowded.check(cluster, f"SELECT k, count(DISTINCT v) AS x {calls} FROM t GROUP BY k")
        return sum(task["bytes_out"] for task in result.events.of("task_finished"))

    assert bytes_out(", sum(n)::BIGINT AS a, min(n) AS b, max(n) AS c") < 1.5 * bytes_out("")


def test_a_window_is_exact_when_its_shuffle_reorders_the_rows(cluster, crowded):
    over = "OVER (PARTITION BY k % 2 ORDER BY n DESC NULLS LAST)"
    ranked = f"SELECT k, n, hash_of_row, rank() {over} AS r, sum(k) {over} AS total FROM rows"
    rows = "SELECT k, n, late * 7919 % 10007 AS hash_of_row FROM t WHERE k IS NOT NULL AND late > 0"
    checks = "count(*), sum(r * hash_of_row)::BIGINT, sum(total * hash_of_row)::BIGINT, sum(n * hash_of_row)::BIGINT"
    crowded.check(cluster, f"WITH rows AS ({rows}) SELECT k, {checks} FROM ({ranked}) GROUP BY k", partitions=2100)
