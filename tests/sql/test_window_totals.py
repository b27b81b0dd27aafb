"""A window over a few whole keys shuffles no rows."""

import pytest
from answers import Tables
from answers.cases import each_case

CALLS = "sum(x) OVER w, avg(x) OVER w, count(*) OVER w, min(name) OVER w, sum(price) FILTER (WHERE id < 3) OVER w"


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = """SELECT i AS id, 'name ' || nullif(i % 4, 0) AS name, nullif(i % 9, 3)::INT AS x,
        (i / 4)::DECIMAL(9, 2) AS price,
        ['0.0', '-0.0', 'NaN', '-NaN', NULL][i % 5 + 1]::DOUBLE AS odd FROM range(20000) r(i)"""
    return Tables(tmp_path_factory.mktemp("totals")).add("t", rows, rows_per_file=1000)


@each_case("window, is_joined")
def test_the_totals_of_few_keys_are_joined_to_their_rows(cluster, tables, window, is_joined):
    result = tables.check(cluster, f"SELECT id, {CALLS} FROM t WINDOW w AS ({window})", task_bytes="64KiB")
    assert any("window" in stage["title"] for stage in result.events.of("stage_planned")) != is_joined


@pytest.mark.parametrize("rows", ["(SELECT random() AS r FROM t)", "(SELECT id AS r FROM t WHERE random() < 0.5)"])
def test_random_rows_are_drawn_once(cluster, tables, rows):
    query = f"SELECT sum(share) FROM (SELECT r::DOUBLE / sum(r) OVER () AS share FROM {rows})"
    tables.check(cluster, query, reference="SELECT 1::DOUBLE", task_bytes="16KiB")


def test_a_random_key_is_drawn_once(cluster, tables):
    query = "SELECT sum(1 / n::DOUBLE) FROM (SELECT id, count(id) OVER (PARTITION BY random() < 0.5) AS n FROM t)"
    tables.check(cluster, query, reference="SELECT 2::DOUBLE", task_bytes="16KiB")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, sum(x) OVER (ORDER BY id) AS so_far FROM t QUALIFY id >= 19998",
        "SELECT id, 1 + count(*) OVER w FROM t WINDOW w AS (PARTITION BY name) QUALIFY x = 1 OR id < 3",
        "SELECT id + 1 AS next, rank() OVER (ORDER BY id) FROM t QUALIFY next > 19998 ORDER BY x, id",
        "SELECT x, sum(sum(id)) OVER (ORDER BY x) FROM t GROUP BY x QUALIFY x > 6 AND count(*) > 1",
        "SELECT DISTINCT sum(x) OVER (PARTITION BY name) AS x FROM t QUALIFY x = 0",
        "SELECT * REPLACE (lag(x) OVER (ORDER BY id) AS odd) FROM t QUALIFY id IN (SELECT max(id) FROM t)",
    ],
)
def test_qualify_may_choose_rows_after_a_window_that_it_does_not_use(cluster, tables, query):
    tables.check(cluster, query)


def test_qualify_adds_no_window_to_the_plan_and_needs_one(cluster):
    query = "SELECT value{} FROM range(9) QUALIFY value > 7"
    plan = str(cluster.query("EXPLAIN " + query.format(", sum(value) OVER (ORDER BY value)")).rows.to_pylist())
    assert "sum(" in plan and "row_number" not in plan
    assert "QUALIFY" in cluster.run(query.format(""), code=2).stderr
