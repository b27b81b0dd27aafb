"""An exact number keeps its digits beside a rate, and in a comparison with a double."""

from decimal import Decimal

import pytest

AMOUNTS = "(SELECT 1 AS id, '1234567890123456.78'::DECIMAL(18, 2) AS amount) a"


def values(cluster, query):
    return cluster.query(query).rows.column(0).to_pylist()


def test_a_rate_in_a_with_query_keeps_an_amount_exact(cluster):
    query = f"WITH r AS (SELECT 0.15 AS rate) SELECT amount * rate FROM {AMOUNTS}, r"
    assert values(cluster, query) == [Decimal("185185183518518.5170")], "the amount became a double"


@pytest.mark.parametrize(
    "rest, expected",
    [
        ("JOIN doubles ON id = x", [0]),
        ("JOIN doubles ON id > x", [1]),
        ("JOIN doubles ON x >= id", [-1, 0]),
        ("JOIN doubles ON id BETWEEN 0.5 AND x", [-1, 0]),
        ("WHERE id IN (SELECT x FROM doubles)", [0]),
        ("JOIN doubles ON list_contains([x, NULL], id)", [0]),
        ("JOIN doubles ON list_contains([id], x)", [0]),
        ("JOIN doubles ON list_has_any([id], [x])", [0]),
        ("JOIN doubles ON list_position([0.5, x], id) = 2", [0]),
        ("JOIN doubles ON [id] = [x]", [0]),
        ("WHERE id NOT IN (SELECT x FROM doubles)", [-1, 1]),
        ("WHERE id = 9007199254740992::DOUBLE", [0]),
        ("WHERE id < 'NaN'::DOUBLE AND id > '-inf'::DOUBLE", [-1, 0, 1]),
    ],
)
def test_a_long_integer_is_compared_exactly_with_a_double(cluster, rest, expected):
    tables = """WITH ids AS (SELECT value AS n, 9007199254740992 + value AS id FROM range(-1, 2)),
        doubles AS (SELECT 9007199254740992::DOUBLE AS x)"""
    assert values(cluster, f"{tables} SELECT n FROM ids {rest} ORDER BY n") == expected
