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
