"""A value means the same when a subquery names it, or a list holds it."""

import pytest
from harness.command_line import answer, in_warehouse, rows


@pytest.mark.parametrize(
    "control, triggered",
    [
        ("x >= 0.5 AND x <= ns", "x BETWEEN 0.5 AND ns"),
        ("x = ns OR x = 0.5", "x IN (ns, 0.5)"),
        ("x >= ns - 1e9::DOUBLE AND x <= ns", "x BETWEEN ns - 1e9::DOUBLE AND ns"),
    ],
    ids=["between", "in", "window"],
)
def test_a_bound_from_a_with_query_finds_its_integer_among_floats(tmp_path, control, triggered):
    query = "WITH p AS (SELECT 1700000000123 * 1e6 AS x) "
    query += "SELECT count(*) FROM (VALUES (1700000000123000000)) v (ns), p WHERE "
    assert answer(tmp_path, query + triggered) == ["1"], (
        f"the row is lost; control: {answer(tmp_path, query + control)}"
    )


def test_a_bound_among_integers_still_equals_its_own_double(tmp_path):
    query = """WITH p AS (SELECT 1700000000123 * 1e6 AS x)
        SELECT x IN (ns, d), x BETWEEN d AND ns, d IN (ns, x) FROM p,
        (VALUES (1800000000000000000, 1700000000123000064::DOUBLE)) v (ns, d)"""
    assert answer(tmp_path, query) == ["true,true,true"]


@pytest.mark.parametrize(
    "test",
    [
        "f IN (id, 0.15)",
        "f IN (id, '0.15')",
        "f IN (id::INT, 0.15)",
        "f IN (id::DECIMAL(9, 2), 0.15)",
        "f IN (id::DOUBLE, 0.15)",
        "f BETWEEN -id AND 0.15",
        "CASE f WHEN id THEN false WHEN 0.15 THEN true END",
        "0.15 BETWEEN f AND id",
        "16777217.0 NOT IN (f, id + 16777215)",
        "id + 16777216 BETWEEN f AND 16777217.0",
    ],
)
def test_a_float_finds_its_constant_in_a_list_with_an_integer_column(tmp_path, test):
    query = "SELECT count(*) FROM (VALUES (0.15::FLOAT, 1)) v (f, id) WHERE "
    assert answer(tmp_path, query + "f = id OR f = 0.15") == ["1"]
    assert answer(tmp_path, query + test) == ["1"], "the row is lost"


def test_a_constant_finds_its_float_beside_a_decimal_bound(tmp_path):
    query = "SELECT count(*) FROM (VALUES (0.15::FLOAT, 1::DECIMAL(9, 2))) v (f, m) WHERE "
    assert answer(tmp_path, query + "0.15 >= f AND 0.15 <= m") == ["1"]
    assert answer(tmp_path, query + "0.15 BETWEEN f AND m") == ["1"], "the row is lost"


@pytest.mark.parametrize(
    "query",
    [
        "amount + fee, 0 FROM (SELECT amount, cents / 100 AS fee FROM fees)",
        "amount + (SELECT max(cents / 100) FROM fees), 0 FROM fees",
        "amount + fee, 0 FROM (SELECT 10.5 AS amount, 275 / 100 AS fee)",
    ],
)
def test_a_quotient_from_a_subquery_is_not_stored_without_its_cents(tmp_path, query):
    rows(in_warehouse(tmp_path, "CREATE TABLE fees AS SELECT 10.50::DECIMAL(12, 2) AS amount, 275 AS cents"))
    in_warehouse(tmp_path, f"INSERT INTO fees SELECT {query}")
    assert "12.50" not in rows(in_warehouse(tmp_path, "SELECT amount FROM fees")), "the cents are gone"
