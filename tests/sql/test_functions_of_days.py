"""A function of a date is computed once for each day, and a unit or a zone is parsed once. No answer changes."""

import pytest
from answers import Tables
from answers.cases import each_case

UNITS = ["year", "Quarter", "months", "week", "day", "hour", "minute", "second", "millisecond"]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """`mixed` has no first day of a month, `rising` leaves the known days in each batch, and `far` spans too many."""
    columns = f"""i AS id, DATE '1968-01-01' + (i * 7919 % 1500)::INT AS any_day,
        CASE WHEN day(any_day) > 1 THEN any_day END AS mixed, DATE '1999-12-01' + (i // 20)::INT AS rising,
        CASE WHEN i % 20000 = 19999 THEN DATE '9999-10-30' ELSE any_day END AS far, NULL::DATE AS never,
        TIMESTAMP '1969-12-31 23:59:59.5' + to_microseconds((i - 20000) * 987654321987) AS moment,
        {UNITS}[1 + i // 3 % 10] AS unit, ['UTC', 'Asia/Tokyo'][1 + i // 2 % 3] AS zone"""
    return Tables(tmp_path_factory.mktemp("tables")).add("t", f"SELECT {columns} FROM range(40000) r(i)")


@pytest.mark.parametrize("column", ["mixed", "rising", "far", "never"])
@each_case("query")
def test_answers_are_those_of_each_row(cluster, tables, query, column):
    tables.check(cluster, query.replace("FROM t", f"FROM (SELECT *, {column} AS d FROM t)"))


def test_a_day_that_a_row_has_still_fails(cluster, tables):
    result = cluster.run(f"{tables.declarations} SELECT sum(60 % (day(any_day) - 1)) FROM t", code=1)
    assert "zero" in result.stderr


def test_a_random_number_is_drawn_for_each_row(cluster, tables):
    tables.check(cluster, "SELECT count(DISTINCT year(any_day) + random()) > 30000 AS differ FROM t")


def test_units_and_zones_may_change_from_row_to_row(cluster, tables):
    query = """SELECT id, date_trunc(unit, moment), date_diff(unit, mixed, rising),
        date_diff(unit, rising::TIMESTAMP, greatest(moment, TIMESTAMP '1970-01-01')),
        epoch(timezone(zone, rising::TIMESTAMP)) FROM t"""
    tables.check(cluster, query)
