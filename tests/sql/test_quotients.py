"""A quotient of integers is refused wherever it would pass for a fraction, and nowhere else."""

import pytest
from harness.command_line import alone, answer, both, in_warehouse, is_refused, right_or_refused, rows
from harness.open_bugs import open_bug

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


@pytest.mark.parametrize(
    "control, triggered, expected",
    [
        (
            "SELECT count(*) FROM shares JOIN t ON share >= rate",
            "SELECT count(*) FROM shares WHERE EXISTS (SELECT 1 FROM t WHERE share >= rate)",
            "1",
        ),
        ("SELECT round(share, 2) FROM shares", "SELECT (SELECT round(share, 2)) FROM shares", "0.25"),
        ("SELECT count(*) FROM shares WHERE share > 0.2", "SELECT count(*) FROM shares WHERE share > '0.2'", "1"),
        ("SELECT ceil(late / total * 100) FROM t", "SELECT floor(late / total * 100) FROM t", "25.0"),
    ],
)
def test_more_quotients_do_not_pass_for_fractions(tmp_path, control, triggered, expected):
    views = """CREATE VIEW t AS FROM (VALUES (1, 4, 0.2)) AS v (late, total, rate);
        CREATE VIEW shares AS SELECT late / total AS share FROM t;"""
    for folder, is_triggered in both(tmp_path):
        right_or_refused(alone(folder, views + (triggered if is_triggered else control)), [expected], "a quotient")


def test_a_quotient_that_is_a_key_does_not_pass_for_a_fraction(tmp_path):
    done = alone(tmp_path, "SELECT round(a / b, 2) FROM (VALUES (1, 4)) v (a, b) GROUP BY a / b")
    assert "a quotient" in done.stderr or "0.25" in done.stdout, "the fraction was cut off"


NAMED = """WITH t AS (FROM (VALUES (3, 4, 275, 10.50::DECIMAL(12, 2), 0.5::DOUBLE)) v (late, total, n, amount, rate)),
    q AS (SELECT *, late / total AS share, n / 100 AS hundreds, n / 60 AS hours FROM t) """


@open_bug("wrong", shows="it passed for a fraction")
@pytest.mark.parametrize(
    "query",
    [
        "SELECT round(100.0 * share) FROM q",
        "SELECT ceil(share * 100.0) FROM q",
        "SELECT CAST(share * 100.0 AS DECIMAL(5, 1)) FROM q",
        "SELECT round(1.0 - share, 2) FROM q",
        "SELECT round((1 - coalesce(share, 0)) * 100.0, 2) FROM q",
        "SELECT round(avg(share * 100.0), 1) FROM q",
        "SELECT round(percent, 1) FROM (SELECT share * 100.0 AS percent FROM q)",
        "SELECT round(sum(amount + hundreds), 2) FROM q",
        "SELECT (rate - hundreds)::DECIMAL(9, 2) FROM q",
        ", m AS MATERIALIZED (FROM q) SELECT round(a.share * 100.0, 1) FROM m a, m b",
    ],
)
def test_a_named_quotient_is_not_rounded_or_cast_as_a_percentage_or_a_term(tmp_path, query):
    answer(tmp_path, NAMED.replace("/", "//") + query)
    assert is_refused(alone(tmp_path, NAMED + query), "quotient of integers"), "it passed for a fraction"


@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT round(hours * rate, 2) FROM q", 2),
        ("SELECT round(hours * 25.0, 2) FROM q", 100),
        ("SELECT round(amount + hours * 100, 2) FROM q", 410.5),
        ("SELECT round(100.0 * hours / total, 1) FROM q", 100),
        ("SELECT (hundreds * 100.0)::DOUBLE FROM q", 200),
        ("SELECT ((hundreds + 1) * 100.0)::DOUBLE FROM q", 300),
        ("SELECT (hours + 0.5)::DOUBLE FROM q", 4.5),
        ("SELECT round(hours + minutes / 60.0, 2) FROM (SELECT *, n % 60 AS minutes FROM q)", 4.58),
        ("SELECT (n % 60 * 1.0 / 60 + hours)::DECIMAL(9, 2) FROM q", 4.58),
        ("SELECT round(hours + part, 2) FROM (SELECT *, n % 60 / 60.0 AS part FROM q)", 4.58),
        ("SELECT (hours + round(n % 60 / 60.0, 2))::DECIMAL(9, 2) FROM q", 4.58),
        ("SELECT round(n / 60.0 - hours, 2) FROM q", 0.58),
        ("SELECT round(hours * 100.0, 2) FROM q", 400),
        ("SELECT round(amount + hours::INT, 2) FROM q", 14.5),
        ("SELECT round(n / 60 + max(rate), 1) FROM t GROUP BY n / 60", 4.5),
    ],
)
def test_one_may_compute_with_named_buckets_and_whole_hours(tmp_path, query, expected):
    assert list(map(float, answer(tmp_path, NAMED + query))) == [expected]


@open_bug("wrong", shows="the share was cut off")
def test_a_named_share_of_an_amount_is_not_zero(tmp_path):
    done = alone(tmp_path, NAMED + "SELECT round(amount * share, 2) FROM q")
    assert is_refused(done, "quotient of integers") or rows(done) == ["7.88"], "the share was cut off"


@open_bug("wrong", shows="the share was cut off")
@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT avg(share * 100.0) FROM q", 75),
        ("SELECT count(*) FROM q WHERE share * 100.0 > 60.5", 1),
        ("SELECT round(share * 1.0, 2) FROM q", 0.75),
        ("SELECT round(amount + share + 0.25, 2) FROM q", 11.5),
    ],
)
def test_more_named_shares_are_not_zero(tmp_path, query, expected):
    done = alone(tmp_path, NAMED + query)
    assert is_refused(done, "quotient of integers") or float(rows(done)[0]) == expected, "the share was cut off"


@open_bug("wrong", shows="the share was cut off")
def test_a_named_percentage_is_not_stored_as_zero_in_a_new_table(tmp_path):
    done = in_warehouse(tmp_path, f"CREATE TABLE new AS {NAMED} SELECT share * 100.0 AS percent FROM q")
    assert is_refused(done, "quotient") or float(*rows(in_warehouse(tmp_path, "FROM new"))), "the share was cut off"
