"""What ends a recursive query."""

import pytest
from answers import Tables
from answers.cases import each_case


def test_recursion_has_a_limit_that_an_option_raises(cluster):
    days = """WITH RECURSIVE r (d) AS (SELECT DATE '2024-01-01' UNION ALL SELECT d + 1 FROM r WHERE d < '2026-12-31')
        SELECT count(*) AS n FROM r"""
    assert "max_recursion" in cluster.run(days, options={"max_recursion": 5}, code=1).stderr
    assert cluster.query(days).rows["n"].to_pylist() == [1096]


@each_case("rounds, reader")
def test_a_limit_ends_a_recursion(cluster, tmp_path, rounds, reader):
    query = f"WITH RECURSIVE t (n) AS (SELECT 1::BIGINT {rounds}) {reader}"
    Tables(tmp_path).check(cluster, query, ordered=True, max_recursion=100)


@each_case("rounds")
def test_small_rounds_share_a_task_until_their_rows_grow(cluster, tmp_path, rounds):
    tables = Tables(tmp_path)
    tables.add("nodes", "SELECT i AS id, nullif(i // 2, 0) AS parent, 'node ' || i AS name FROM range(1, 300) r(i)")
    query = f"WITH RECURSIVE t (n, path) AS (SELECT 1::BIGINT, '' {rounds}) SELECT * FROM t"
    assert len(tables.check(cluster, query).events.of("stage_planned")) <= 9
    tables.check(cluster, query, task_bytes=400)


@pytest.mark.parametrize("task_bytes", [8, 100, "4MiB"])
def test_rounds_count_alike_however_many_share_a_task(cluster, task_bytes):
    query = "WITH RECURSIVE t (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 40) SELECT n FROM t"
    rows = cluster.query(query, options={"max_recursion": 40, "task_bytes": task_bytes}).rows
    assert rows["n"].to_pylist() == list(range(1, 41))
    assert "max_recursion" in cluster.run(query, options={"max_recursion": 39, "task_bytes": task_bytes}, code=1).stderr
