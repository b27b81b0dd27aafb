"""An exact number keeps its digits beside a rate, and in a comparison with a double."""

from decimal import Decimal

import pytest

AMOUNTS = "(SELECT 1 AS id, '1234567890123456.78'::DECIMAL(18, 2) AS amount) a"
RATES = "WITH r (id, rate) AS (VALUES (1, 0.15), (2, 0), (3, NULL))"


def values(cluster, query):
    return cluster.query(query).rows.column(0).to_pylist()


@pytest.mark.parametrize(
    "query",
    [
        "WITH r AS (SELECT 0.15 AS rate) SELECT amount * rate FROM @, r",
        "CREATE VIEW r AS SELECT 0.85 AS rate; SELECT amount * (1 - rate) FROM @, r",
        "WITH r AS MATERIALIZED (SELECT 0.15 AS rate) SELECT amount * r.rate FROM @, r, r other",
        "SELECT sum(amount * rate) FROM @, (SELECT 0 AS rate UNION ALL SELECT 0.15 UNION ALL SELECT NULL)",
        f"{RATES} SELECT amount * coalesce(rate, 0) FROM @ LEFT JOIN r USING (id)",
        f"{RATES} SELECT amount * (SELECT max(rate) FROM r) FROM @",
        f"{RATES} SELECT amount * (SELECT rate FROM r WHERE r.id = a.id) FROM @",
        f"{RATES} SELECT (SELECT max(amount * rate) FROM @) FROM r WHERE id = 1",
        f"{RATES} SELECT coalesce(amount, rate) * 0.15 FROM @ JOIN r USING (id)",
        f"{RATES} SELECT sum(amount) * rate FROM @ JOIN r USING (id) GROUP BY rate",
        f"{RATES} SELECT amount * rate AS x FROM @ JOIN r USING (id) GROUP BY ROLLUP (x) ORDER BY x LIMIT 1",
    ],
)
def test_a_rate_in_a_with_query_keeps_an_amount_exact(cluster, query):
    assert values(cluster, query.replace("@", AMOUNTS)) == [Decimal("185185183518518.5170")]


@pytest.mark.parametrize(
    "value, expected",
    [
        ("rate", 0.29),
        ("100 * rate", 29.0),
        ("n * rate", Decimal(29)),
        ("n * rate / 2", 14.5),
        ("n * rate::DOUBLE", 100 * 0.29),
        ("n::DOUBLE * rate", 100 * 0.29),
        ("n * written", 100 * 0.29),
        ("n * 1234567 * rate * 1::FLOAT", 35802443.0),
    ],
)
def test_a_rate_is_a_double_except_beside_an_exact_number(cluster, value, expected):
    [found] = values(cluster, f"SELECT {value} FROM (VALUES (100, 0.29, 0.29::DOUBLE)) v (n, rate, written)")
    assert (found, type(found)) == (expected, type(expected))


@pytest.mark.parametrize(
    "rest, expected",
    [
        ("JOIN doubles ON id = x", [0]),
        ("JOIN doubles ON id > x", [1]),
        ("JOIN doubles ON x >= id", [-1, 0]),
        ("JOIN doubles ON id BETWEEN 0.5 AND x", [-1, 0]),
        ("WHERE id IN (SELECT x FROM doubles)", [0]),
        ("WHERE id NOT IN (SELECT x FROM doubles)", [-1, 1]),
        ("WHERE id = 9007199254740992::DOUBLE", [0]),
        ("WHERE id < 'NaN'::DOUBLE AND id > '-inf'::DOUBLE", [-1, 0, 1]),
    ],
)
def test_a_long_integer_is_compared_exactly_with_a_double(cluster, rest, expected):
    tables = """WITH ids AS (SELECT value AS n, 9007199254740992 + value AS id FROM range(-1, 2)),
        doubles AS (SELECT 9007199254740992::DOUBLE AS x)"""
    assert values(cluster, f"{tables} SELECT n FROM ids {rest} ORDER BY n") == expected
