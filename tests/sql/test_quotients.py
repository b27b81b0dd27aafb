"""A quotient of integers is refused wherever it would pass for a fraction, and nowhere else."""

import pytest
from harness.command_line import alone, answer, in_warehouse, is_refused, rows

LOADS = "(VALUES (1, 4, 0.25::DOUBLE)) AS loads (late, total, rate)"


@pytest.mark.parametrize("use", ["{}(9 / total) * rate * 4", "avg({}(9 / total))", "{}(9 / total)::DOUBLE"])
def test_a_quotient_that_trunc_has_made_whole_may_be_used_in_any_way(tmp_path, use):
    for function in ["floor", "trunc"]:
        assert answer(tmp_path, f"SELECT {use.format(function)} FROM {LOADS}") == ["2.0"], function


@pytest.mark.parametrize(
    "kind, given",
    [
        ("DOUBLE", "VALUES (1 / 4), (0.25)"),
        ("DOUBLE", f"SELECT late / total FROM {LOADS} UNION ALL SELECT rate FROM {LOADS}"),
        ("DOUBLE[]", f"SELECT [late / total] FROM {LOADS}"),
        ("STRUCT<rate DOUBLE>", f"SELECT {{'rate': late / total}} FROM {LOADS}"),
    ],
    ids=["values", "union", "list", "struct"],
)
def test_a_quotient_is_not_stored_as_a_fraction_beside_other_rows_or_nested(tmp_path, kind, given):
    rows(in_warehouse(tmp_path, f"CREATE TABLE t (plain DOUBLE, x {kind})"))
    assert is_refused(in_warehouse(tmp_path, "INSERT INTO t (plain) VALUES (1 / 4)"), "quotient of integers")
    done = in_warehouse(tmp_path, f"INSERT INTO t (x) {given}")
    stored = rows(in_warehouse(tmp_path, "SELECT x FROM t"))
    assert is_refused(done, "quotient of integers") or stored and all("0.25" in it for it in stored), stored


@pytest.mark.parametrize(
    "condition",
    [
        "rate BETWEEN 0 AND late / total",
        "rate IN (late / total, 1)",
        f"late / total IN (SELECT rate FROM {LOADS})",
        f"rate IN (SELECT late / total FROM {LOADS})",
        f"late / total >= ANY (SELECT rate FROM {LOADS})",
        "CASE late / total WHEN 0.25 THEN true END",
    ],
    ids=["bound", "item", "in_subquery", "from_subquery", "any", "simple_case"],
)
def test_a_quotient_is_not_compared_with_a_fraction_in_any_form(tmp_path, condition):
    for test in ["rate = late / total", condition]:
        done = alone(tmp_path, f"SELECT count(*) FROM {LOADS} WHERE {test}")
        assert is_refused(done, "quotient of integers") or rows(done) == ["1"], test


@pytest.mark.parametrize(
    "query",
    [
        "SELECT rate IS DISTINCT FROM late / total FROM {0}",
        "SELECT CASE rate WHEN late / total THEN 1 END FROM {0}",
        "SELECT rate > ALL (SELECT late / total FROM {0}) FROM {0}",
        "SELECT rate FROM {0} EXCEPT SELECT late / total FROM {0}",
        "FROM {0} JOIN (SELECT late / total AS rate FROM {0}) b USING (rate)",
        "SELECT array_agg(late / total)::DOUBLE[] FROM {0}",
    ],
)
def test_a_quotient_that_meets_a_fraction_needs_two_slashes(tmp_path, query):
    assert is_refused(alone(tmp_path, query.format(LOADS)), "quotient of integers")
    answer(tmp_path, query.format(LOADS).replace("/", "//"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT avg(datediff('day', DATE '2027-01-04', DATE '2027-01-04' + 5 / total)) FROM {0}",
        "SELECT count(*) FROM {0} JOIN (SELECT floor(9 / total) AS k FROM {0} GROUP BY 1) ON 9 / total = k",
        "SELECT count(*) FROM {0} WHERE 9 / total IN (SELECT floor(9 / total) FROM {0})",
        "SELECT count({{'n': 9 / total, 'x': late}}::STRUCT<n INT, x DOUBLE>) FROM {0}",
    ],
)
def test_a_quotient_may_meet_whole_numbers_of_any_type(tmp_path, query):
    assert list(map(float, answer(tmp_path, query.format(LOADS)))) == [1]
