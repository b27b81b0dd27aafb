"""A value means the same when a subquery names it, or a list holds it."""

import pytest
from harness.command_line import answer, in_warehouse, rows
from harness.open_bugs import open_bug


@open_bug("wrong", shows="the row is lost")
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


@open_bug("wrong", shows="the row is lost")
def test_a_float_finds_its_constant_in_a_list_with_an_integer_column(tmp_path):
    query = "SELECT count(*) FROM (VALUES (0.15::FLOAT, 1)) v (f, id) WHERE "
    assert answer(tmp_path, query + "f = id OR f = 0.15") == ["1"]
    assert answer(tmp_path, query + "f IN (id, 0.15)") == ["1"], "the row is lost"


def test_a_quotient_from_a_subquery_is_not_stored_without_its_cents(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE fees AS SELECT 10.50::DECIMAL(12, 2) AS amount, 275 AS cents"))
    load = "INSERT INTO fees SELECT amount + fee, 0 FROM (SELECT amount, cents / 100 AS fee FROM fees)"
    in_warehouse(tmp_path, load)
    assert "12.50" not in rows(in_warehouse(tmp_path, "SELECT amount FROM fees")), "the cents are gone"


@open_bug("promise", shows="input_file_name")
def test_a_with_query_that_checks_its_file_names_may_be_read_in_a_subquery(tmp_path):
    (tmp_path / "mon.csv").write_text("id,day\n1,mon\n2,tue\n")
    named = "WITH own AS (FROM 'mon.csv' WHERE input_file_name() LIKE '%' || day || '.csv') "
    assert answer(tmp_path, named + "SELECT max(id) FROM own") == ["1"], "control"
    assert answer(tmp_path, named + "SELECT (SELECT max(id) FROM own)") == ["1"]
