"""A constant or a name means the same wherever it stands."""

import pytest
from harness.command_line import alone, answer, in_warehouse, right_or_refused, rows

TICKS = "(VALUES (1700000000123000000, 2e18::DOUBLE), (5, 2e18::DOUBLE)) t (ns, latest)"
BOUND = "1700000000123 * 1e6"


@pytest.mark.parametrize(
    "query",
    [
        f"WITH p AS (SELECT {BOUND} AS since) SELECT count(*) FROM {TICKS}, p WHERE ns >= since",
        f"SELECT count(*) FROM {TICKS} WHERE ns >= (SELECT {BOUND})",
        f"SELECT count(*) FROM {TICKS} WHERE ns >= round(1700000000.123 * 1e9)",
        f"SELECT count(*) FROM {TICKS} WHERE ns BETWEEN {BOUND} AND latest",
        f"SELECT count(*) FROM {TICKS} WHERE list_contains([1.700000000123e18], ns)",
        f"SELECT count(*) FROM {TICKS}, (SELECT unnest([{BOUND}, 2e18]) AS since) WHERE ns >= since",
        f"SELECT count(*) FROM {TICKS}, unnest([{BOUND}, 2e18]) p (since) WHERE ns >= since",
    ],
    ids=["with", "subquery", "round", "between", "list", "unnest", "unnest_as_table"],
)
def test_any_bound_in_nanoseconds_keeps_the_row_that_lies_on_it(tmp_path, query):
    assert answer(tmp_path, f"SELECT count(*) FROM {TICKS} WHERE ns >= {BOUND} AND ns <= latest") == ["1"]
    assert answer(tmp_path, query) == ["1"], "the row on the bound is lost"


def test_a_stored_bound_in_nanoseconds_keeps_the_row_that_lies_on_it(tmp_path):
    for how in "", "MATERIALIZED":
        query = f"WITH p AS {how} (SELECT {BOUND} AS since) SELECT count(*) FROM {TICKS}, p, p q WHERE ns >= p.since"
        assert answer(tmp_path, query) == ["1"], "the row on the bound is lost"


def test_a_bound_is_traced_through_steps_that_each_use_two_columns_twice(tmp_path):
    steps = "".join(f", s{n + 1} AS (SELECT greatest(a, b) AS a, least(a, b) AS b FROM s{n})" for n in range(40))
    query = f"WITH s0 AS (SELECT {BOUND} AS a, 0.5 AS b){steps}, p AS MATERIALIZED (FROM s40)"
    assert answer(tmp_path, f"{query} SELECT count(*) FROM {TICKS}, p, p q WHERE ns >= p.a") == ["1"]


@pytest.mark.parametrize(
    "double, integer",
    [
        (BOUND, 1700000000123000000),
        ("-1.700000000123456e18", -1700000000123456000),
        ("pow(2.0, 60)", 2**60),
        ("1700000000123000064::DOUBLE", 1700000000123000064),
    ],
)
def test_a_computed_double_equals_just_one_integer(tmp_path, double, integer):
    tables = f"WITH p AS (SELECT {double} AS x), t AS (SELECT {integer} + value AS n FROM range(-300, 300))"
    for rest in "JOIN p ON n = x", "WHERE n IN (SELECT x FROM p)", "JOIN p ON x IN (n, 0.5)":
        assert answer(tmp_path, f"{tables} SELECT n FROM t {rest}") == [str(integer)]
    stored = tables.replace("p AS", "p AS MATERIALIZED")
    assert answer(tmp_path, f"{stored} SELECT n FROM t, p, p q WHERE n = p.x") == [str(integer)]


def test_a_subquery_may_name_its_own_table_under_a_namesake(tmp_path):
    for schema in "sales", "raw":
        rows(in_warehouse(tmp_path, f"CREATE SCHEMA {schema}"))
        rows(in_warehouse(tmp_path, f"CREATE TABLE {schema}.orders AS SELECT 1 AS id"))
    for column in "id", "orders.id":
        query = f"SELECT id FROM raw.orders WHERE id >= (SELECT max({column}) FROM sales.orders)"
        assert rows(in_warehouse(tmp_path, query)) == ["1"]
    query = "SELECT id FROM raw.orders WHERE id IN (SELECT orders.id FROM sales.orders WHERE {})"
    assert rows(in_warehouse(tmp_path, query.format("orders.id > 0 AND orders.id IN (1, 2)"))) == ["1"]
    for link in "orders.id = id", "orders.id = orders.id", "orders.id = 1 AND sales.orders.id = 1":
        assert "Ambiguous" in in_warehouse(tmp_path, query.format(link)).stderr


def test_a_quotient_in_a_field_with_a_capital_does_not_pass_for_a_fraction(tmp_path):
    for name in "share", "Share":
        query = f"SELECT s.share FROM (SELECT {{'{name}': a / 4}}::STRUCT<share DOUBLE> AS s FROM (VALUES (1)) v (a))"
        right_or_refused(alone(tmp_path, query), ["0.25"], "error")


@pytest.mark.parametrize(
    "value",
    [
        "([1.005, NULL]::DECIMAL(5, 2)[])[1]",
        "([1.005, 2]::DECIMAL(5, 2)[])[1]",
        "([{a: 1.005}]::STRUCT<a DECIMAL(5, 2)>[])[1]['a']",
        "([NULL, {a: 1.005, b: 1}, {a: 2, b: 0.5}]::STRUCT<a DECIMAL(5, 2), b DOUBLE>[])[2]['a']",
        "([[1.005], [2], []]::DECIMAL(5, 2)[][])[1][1]",
    ],
    ids=["null", "whole", "struct", "mixed_structs", "lists"],
)
def test_a_nested_constant_rounds_as_written(tmp_path, value):
    for cast in "([1.005]::DECIMAL(5, 2)[])[1]", value:
        assert answer(tmp_path, f"SELECT {cast}") == ["1.01"], cast
