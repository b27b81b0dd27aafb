"""A constant that is a key is not taken for the equal constants beside it."""

import duckdb
import pytest

VALUES = ["'a'", "1", "1.5", "true", "DATE '2027-01-05'", "-1", "1 + 1", "upper('a')", "'7'::INT"]
GROUPS = ["ROLLUP (k, j)", "ROLLUP (1, 2)", "CUBE (j, k)", "j, ROLLUP (k)", "k, ROLLUP (j)", "GROUPING SETS (k, j)"]


@pytest.mark.parametrize("value", VALUES)
def test_equal_constants_are_two_keys_of_a_rollup(cluster, value):
    for groups in GROUPS:
        query = f"""SELECT k IS NULL AS a, j IS NULL AS b, sum(c)::BIGINT AS c, count(*) AS d FROM (
            SELECT {value} AS k, {value} AS j, count(*) AS c FROM range(3) r (n) GROUP BY {groups}
        ) GROUP BY 1, 2 ORDER BY 1, 2"""
        found = [tuple(row.values()) for row in cluster.run(query).rows.to_pylist()]
        assert found == duckdb.sql(query).fetchall(), groups


@pytest.mark.parametrize(
    "key, item",
    [
        ("2", "round(sum(z), 2)::TEXT"),
        ("2", "round(sum(z), k)::TEXT"),
        ("-1", "round(sum(z) * 10, -1)::TEXT"),
        ("1", "lag(sum(y), 1, 0) OVER (ORDER BY y)"),
        ("'year'", "date_part('year', max(d))"),
    ],
)
def test_a_constant_stays_one_beside_a_plain_key_that_equals_it(cluster, key, item):
    rows = "(VALUES (1, 3.567::DECIMAL(9, 3), DATE '2027-01-04')) u (y, z, d)"
    [expected] = duckdb.sql(f"SELECT {item.replace(', k)', ', 2)')} FROM {rows} GROUP BY y").fetchone()
    for groups in "1, 2", "k, y", "k, GROUPING SETS (y)":
        found = cluster.run(f"SELECT {key} AS k, y, {item} AS e FROM {rows} GROUP BY {groups}").rows
        assert found["e"].to_pylist() == [expected], groups


def test_a_constant_that_is_the_only_key_gives_no_row_for_no_rows(cluster):
    for count, expected in (0, []), (3, [{"k": 2, "n": 3}]):
        query = f"SELECT 2 AS k, count(*) AS n FROM range({count}) GROUP BY k HAVING k = 2 ORDER BY k"
        assert cluster.run(query).rows.to_pylist() == expected
