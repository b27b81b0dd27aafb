"""What ends a recursive query."""

import pytest
from answers import Tables


def test_recursion_has_a_limit_that_an_option_raises(cluster):
    days = """WITH RECURSIVE r (d) AS (SELECT DATE '2024-01-01' UNION ALL SELECT d + 1 FROM r WHERE d < '2026-12-31')
        SELECT count(*) AS n FROM r"""
    assert "max_recursion" in cluster.run(days, options={"max_recursion": 5}, code=1).stderr
    assert cluster.query(days).rows["n"].to_pylist() == [1096]


@pytest.mark.parametrize(
    ("rounds", "reader"),
    [
        ("UNION ALL SELECT n + 1 FROM t WHERE n < 20", "SELECT count(*) FROM (SELECT n FROM t LIMIT 5)"),
        ("UNION ALL SELECT n + 1 FROM t", "SELECT count(*) FROM (SELECT n FROM t LIMIT 5)"),
        ("UNION ALL SELECT n + 1 FROM t", "SELECT -n FROM t WHERE n % 3 = (SELECT 1) LIMIT 3 OFFSET 1"),
        ("UNION ALL SELECT n + 1 FROM t", "SELECT (SELECT n FROM t WHERE n * n > 50 LIMIT 1)"),
        ("UNION ALL SELECT n + 1 FROM t", "SELECT n FROM t LIMIT 0"),
        ("UNION ALL SELECT n + 1 FROM t, range(3)", "SELECT n FROM t LIMIT 6"),
        ("UNION ALL SELECT n + 1 FROM t WHERE n < 4", "SELECT n * 2 FROM t WHERE n > 1 LIMIT 9"),
        ("UNION ALL SELECT n + 1 FROM t WHERE n < 9", "SELECT n, (SELECT max(n) FROM t) FROM t LIMIT 2"),
        # One more round would overflow.
        ("UNION SELECT n * 1000000 FROM t", "SELECT n FROM t LIMIT 4"),
    ],
)
def test_a_limit_ends_a_recursion(cluster, tmp_path, rounds, reader):
    query = f"WITH RECURSIVE t (n) AS (SELECT 1::BIGINT {rounds}) {reader}"
    Tables(tmp_path).check(cluster, query, ordered=True, max_recursion=100)


ROUNDS = [
    "UNION ALL SELECT n + 1, path || '.' FROM t WHERE n < 60",
    "UNION SELECT (n * 7 + 1) % 50, path FROM t",
    "UNION SELECT nullif(n + 1, 30), NULL FROM t",
    "UNION ALL SELECT id, path || '/' || id FROM t JOIN nodes ON parent = n",
    "UNION ALL SELECT id, name FROM nodes JOIN t ON id = n + 1 AND n + id < 80",
    "UNION ALL SELECT b.id, a.name FROM t JOIN nodes a ON a.parent = n JOIN nodes b ON b.parent = a.id",
    "UNION ALL SELECT n + 9, name FROM t LEFT JOIN nodes ON id = n WHERE n < 400",
    "UNION SELECT id, path FROM t JOIN nodes ON id BETWEEN n - 3 AND n + 9",
    "UNION SELECT id % 5, path FROM t FULL JOIN nodes ON id = n",
    "UNION ALL SELECT n + 7, path FROM t WHERE n IN (SELECT id FROM nodes)",
    "UNION ALL SELECT n + 7, path FROM t WHERE EXISTS (FROM nodes WHERE id > n)",
    "UNION ALL SELECT n + 1, path FROM t WHERE NOT EXISTS (FROM nodes WHERE id = n - 25)",
    "UNION ALL SELECT n + 8, path FROM t WHERE n < (SELECT max(id) FROM nodes)",
    "UNION ALL SELECT n + 1, path || x FROM t, (VALUES ('a'), ('b')) v (x) WHERE n < 10",
]


@pytest.mark.parametrize("rounds", ROUNDS)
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
