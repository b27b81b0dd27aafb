"""Edits of a column that was declared TEXT and holds dates."""

import re

import pytest
from harness.command_line import both, in_warehouse, rows
from harness.open_bugs import open_bug

DAYS = "(VALUES (1, '25/01/2027'), (2, '03/02/2027'), (3, '02/03/2027')) v (id, day)"


def do(folder, *scripts):
    return [rows(in_warehouse(folder, script)) for script in scripts][-1]


@pytest.mark.parametrize(
    "edit",
    [
        "DELETE FROM './t' WHERE day < 'today' AND id > 0",
        f"""COPY (FROM {DAYS} WHERE id = 1) TO 't' STORED AS DELTA OPTIONS ('replace_where' 'day < ''26/01/2027''')""",
    ],
    ids=["a word", "replace_where"],
)
def test_no_edit_takes_declared_dates_by_the_alphabet(tmp_path, edit):
    later = "SELECT id FROM './t' WHERE id > 1 ORDER BY id"
    do(tmp_path, f"COPY (FROM {DAYS}) TO 't' STORED AS DELTA PARTITIONED BY (day)")
    for script in "DELETE FROM './t' WHERE day < '26/01/2027'", edit:
        assert do(tmp_path, later) == ["2", "3"]
        assert "wrong rows" in in_warehouse(tmp_path, script).stderr
    assert do(tmp_path, later) == ["2", "3"], "the edit went by the alphabet"


@pytest.mark.parametrize(
    "edit",
    [
        "DELETE FROM t WHERE v < '{}'",
        "UPDATE t SET id = 9 WHERE '{}' >= v",
        "MERGE INTO t USING (SELECT '{}' AS cutoff) s ON s.cutoff > t.v WHEN MATCHED THEN DELETE",
        "DELETE FROM t WHERE v < (SELECT max(cutoff) FROM (VALUES ('{}')) c (cutoff))",
        "INSERT INTO t REPLACE WHERE v < '{}' FROM t WHERE false",
    ],
)
def test_no_edit_orders_a_declared_value_beside_a_bound_that_has_none(tmp_path, edit):
    cases = [("2099-01-05", "now"), ("2099-01-05", "7 days ago"), ("09:30", "noon"), ("9.50", "NULL")]
    for number, (value, bound) in enumerate([*cases, ("25 janv. 2099", "26 janv. 2027")]):
        (folder := tmp_path / str(number)).mkdir()
        do(folder, f"CREATE TABLE t PARTITIONED BY (v) AS SELECT 1 AS id, '{value}' AS v")
        assert "wrong rows" in in_warehouse(folder, edit.format(bound)).stderr, (value, bound)
        assert do(folder, "SELECT id FROM t") == ["1"]


@pytest.mark.parametrize(
    "condition, left",
    [
        ("v < 'm'", ["4"]),
        ("v > '' AND v < '2027-02'", ["2", "3", "4"]),
        ("CAST(v AS VARCHAR) < 'a'", ["3", "4"]),
    ],
    ids=["names and ids", "the start of a date", "a cast"],
)
def test_replace_where_goes_by_the_alphabet_where_that_is_right_or_asked_for(tmp_path, condition, left):
    first = "'1984'" if "'m'" in condition else "'2027-01-25'"
    values = f"(VALUES (1, {first}), (2, 'P-17'), (3, 'bonn'), (4, 'oslo')) t (id, v)"
    do(tmp_path, f"CREATE TABLE t PARTITIONED BY (v) AS FROM {values}")
    replace = f"INSERT INTO t REPLACE WHERE {condition} FROM t WHERE false"
    assert do(tmp_path, replace, "SELECT id FROM t ORDER BY id") == left


def table_of(folder, *values):
    listed = ", ".join(f"({number}, 1, '{value}', DATE '2027-01-26')" for number, value in enumerate(values))
    do(folder, f"CREATE OR REPLACE TABLE t AS FROM (VALUES {listed}) r (id, k, v, cut)")


def is_refused_whole(folder, edit):
    before = do(folder, "FROM t ORDER BY id")
    return "wrong rows" in in_warehouse(folder, edit).stderr and do(folder, "FROM t ORDER BY id") == before


@pytest.mark.parametrize(
    "value, wrong, right",
    [
        ("2027-01-04T09:00:00", "2027-01-04 10:00:00", "2027-01-04T10"),
        ("2027-01-04 9:30", "2027-01-04 10:00", "2027-01-05"),
        ("2027-01-04 09:30 PM", "2027-01-04 10:00 AM", "2027-01-04 10:00 PM"),
        ("2027-01-04T09:30:00-05:00", "2027-01-04T10:00:00Z", "2027-01-04T15:00:00Z"),
        ("2027-01-04T09:30:00Z", "2027-01-04T09:30:00.5Z", "2027-01-04T09:30:01Z"),
        ("9", "50", "95"),
    ],
)
def test_an_edit_checks_the_whole_of_a_time_and_a_whole_amount(tmp_path, value, wrong, right):
    table_of(tmp_path, value)
    assert is_refused_whole(tmp_path, f"DELETE FROM t WHERE v >= '{wrong}'")
    assert do(tmp_path, f"DELETE FROM t WHERE v < '{right}'", "SELECT count(*) FROM t") == ["0"]


TIDY = "CREATE FUNCTION tidy(x TEXT) RETURNS TEXT RETURN trim(x);"
OLD = "CREATE FUNCTION is_old(x TEXT) RETURNS BOOLEAN RETURN x < '26/01/2027';"
EARLIER = "FROM t b WHERE b.k = t.k AND {b.v} < {t.v}"


@pytest.mark.parametrize(
    "edit",
    [
        TIDY + "DELETE FROM t WHERE {tidy(v)} < '26/01/2027'",
        OLD + "DELETE FROM t WHERE is_old({v})",
        "DELETE FROM t WHERE {v} < CAST(cut AS TEXT)",
        "DELETE FROM t WHERE ({v}, 1) < ('26/01/2027', 0)",
        f"DELETE FROM t WHERE EXISTS (SELECT 1 {EARLIER})",
        f"DELETE FROM t WHERE NOT EXISTS (SELECT 1 {EARLIER})",
        f"UPDATE t SET k = (SELECT max(id) {EARLIER})",
        f"UPDATE t SET k = (SELECT id {EARLIER} ORDER BY {{b.v}} DESC LIMIT 1)",
        """MERGE INTO t USING (SELECT a.id FROM t a ASOF JOIN t b ON a.k = b.k AND {a.v} > {b.v}) s ON t.id = s.id
        WHEN MATCHED THEN DELETE""",
    ],
)
def test_only_a_cast_that_the_script_writes_lets_an_edit_go_by_the_alphabet(tmp_path, edit):
    """Each text in braces is compared as it is, and then cast."""
    bare, cast = (re.sub(r"\{(.*?)\}", spelling, edit) for spelling in (r"\1", r"CAST(\1 AS VARCHAR)"))
    table_of(tmp_path, "25/01/2027", "03/02/2027")
    assert is_refused_whole(tmp_path, bare)
    do(tmp_path, cast)


BY_SUBQUERY = "DELETE FROM t WHERE EXISTS (SELECT 1 FROM t b WHERE b.k = t.k AND b.v > t.v)"
BY_JOIN = "MERGE INTO t USING t b ON b.k = t.k AND b.v > t.v WHEN MATCHED THEN DELETE"


@pytest.mark.parametrize(
    "first, last, edits",
    [
        ("5db60c98", "a649dec6", [BY_SUBQUERY, BY_JOIN]),
        ("09:30:00", "10:00:00", [BY_SUBQUERY, BY_JOIN]),
        ("2027-01-04T09:00:00Z", "2027-01-05T08:00:00Z", [BY_SUBQUERY, BY_JOIN]),
        ("2027-01-04T09:00:00.000+0000", "2027-01-05T08:00:00.000+0000", [BY_SUBQUERY, BY_JOIN]),
        ("2027-01-04 09:00:00 UTC", "2027-01-05 08:00:00 UTC", [BY_SUBQUERY, BY_JOIN]),
        ("2027-01-04T09:00:00+01:00", "2027-01-05T08:00:00+01:00", [BY_JOIN]),
        ("10", "9", [BY_JOIN]),
    ],
)
def test_an_edit_keeps_the_last_of_ids_or_of_iso_times(tmp_path, first, last, edits):
    for edit in edits:
        table_of(tmp_path, first, last)
        assert do(tmp_path, edit, "SELECT v FROM t") == [last]


@pytest.mark.parametrize(
    "values",
    [
        ("20270101", "2027-06-01"),
        ("1798761600", "2027-06-01"),
        ("03FEB2028", "2027-06-01"),
        ("09:30", "09:30:00"),
        ("2027-10-31T02:30:00+02:00", "2027-10-31T02:10:00+01:00"),
    ],
)
def test_a_subquery_of_an_edit_does_not_order_two_spellings_by_the_alphabet(tmp_path, values):
    table_of(tmp_path, *values)
    assert is_refused_whole(tmp_path, BY_SUBQUERY)
    for own in 0, 1:
        edit = f"DELETE FROM t WHERE id = {own} AND v < ANY (SELECT v FROM t WHERE id <> {own})"
        assert is_refused_whole(tmp_path, edit)


@pytest.mark.parametrize("value, bound", [("03FEB2028", "10FEB2027"), ("03FEB2099", "today"), ("+100", "+50")])
def test_an_edit_takes_no_date_and_no_signed_amount_for_an_id(tmp_path, value, bound):
    table_of(tmp_path, value, bound)
    assert is_refused_whole(tmp_path, f"DELETE FROM t WHERE v < '{bound}'")
    assert is_refused_whole(tmp_path, BY_JOIN)


@open_bug("promise", "is refused")
@pytest.mark.parametrize(
    "first, last, edit",
    [
        ("20270104", "20270105", BY_SUBQUERY),
        ("2027-01-04T09:00:00+01:00", "2027-01-05T08:00:00+01:00", BY_SUBQUERY),
        ("5db60c98", "9649dec6", BY_JOIN),
        ("+44102947", "+4495028", BY_JOIN),
        ("20270104", "20270204", "DELETE FROM t WHERE v < '202702'"),
    ],
)
def test_an_edit_is_not_refused_where_the_alphabet_is_right(tmp_path, first, last, edit):
    table_of(tmp_path, first, last)
    assert not is_refused_whole(tmp_path, edit), "the edit is refused"
    assert do(tmp_path, "SELECT v FROM t") == [last]


@open_bug("loss", "went by the alphabet")
def test_a_subquery_of_an_edit_orders_no_date_beside_a_word(tmp_path):
    table_of(tmp_path, "2099-01-01", "today")
    in_warehouse(tmp_path, BY_SUBQUERY)
    assert "0" in do(tmp_path, "SELECT id FROM t"), "the edit went by the alphabet"


def test_an_edit_by_a_subquery_under_an_inequality_of_text_makes_no_pairs(tmp_path):
    """It would make 20 billion."""
    times = "(TIMESTAMP '2027-01-01' + INTERVAL 1 MINUTE * value)::TEXT"
    do(tmp_path, f"CREATE TABLE t AS SELECT 1 AS k, {times} AS v FROM range(200000)")
    assert do(tmp_path, BY_SUBQUERY, "SELECT count(*) FROM t") == ["1"]


@open_bug("loss", "went by the alphabet")
def test_a_subquery_of_an_edit_notices_two_spellings_of_iso_times(tmp_path):
    table_of(tmp_path, "2027-01-04T09:00:00", "2027-01-04 10:00:00")
    in_warehouse(tmp_path, BY_SUBQUERY)
    assert "1" in do(tmp_path, "SELECT id FROM t"), "the edit went by the alphabet"


@open_bug("promise", "of which 100 are in January's file")
def test_an_edit_by_iso_text_still_skips_files(tmp_path):
    for folder, is_range in both(tmp_path):
        do(folder, "CREATE TABLE t (id BIGINT, day TEXT)")
        do(folder, *(f"INSERT INTO t SELECT value, '2027-0{month}-10' FROM range(100)" for month in (1, 2, 3)))
        condition = "day < '2027-01-11'" if is_range else "day = '2027-01-10'"
        read = re.search(r"stage 0 .*? (\d+) rows in", in_warehouse(folder, f"DELETE FROM t WHERE {condition}").stderr)[
            1
        ]
        assert read == "100", f"it read {read} rows" + ", of which 100 are in January's file" * is_range


@pytest.mark.parametrize("fraction", [".000", pytest.param("", marks=open_bug("loss", "the latest row is gone"))])
def test_a_subquery_of_an_edit_puts_a_whole_second_before_its_fractions(tmp_path, fraction):
    """Java's `Instant` leaves out a fraction of zero, and `Z` follows `.` in the alphabet."""
    table_of(tmp_path, f"2027-01-04T09:30:00{fraction}Z", "2027-01-04T09:30:00.500Z")
    done = in_warehouse(tmp_path, BY_SUBQUERY)
    left = do(tmp_path, "SELECT id FROM t")
    assert "1" in left, "the latest row is gone"
    assert left == ["1"] or "wrong rows" in done.stderr
