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
