"""Everyday SQL on which DataFusion differs from DuckDB, by its answer or by an error, and Reweave does not."""

from datetime import UTC, date, datetime, timedelta

import pyarrow as pa
import pytest
from answers import Tables, assert_close_rows
from answers.cases import each_case

ROWS = """
SELECT id::BIGINT AS id, k::BIGINT AS k, f::DOUBLE AS f, d::DECIMAL(5, 2) AS d, s, ts::DATE AS dt, ts::TIMESTAMP AS ts
FROM (VALUES
    (1, 1, 1.5, 1.25, '12.0', '2020-01-31 10:30:15.123456'),
    (2, 2, 2.5, 2.50, '-1.5', '2020-02-29 23:59:59'),
    (3, 7, -0.6, -3.55, 'a_%', '1969-12-31 23:59:59.5'),
    (4, NULL, NULL, NULL, NULL, NULL),
    (5, 10, 1234.567, 999.99, 'a\\b', '2020-03-08 02:30:00'),
    (6, 0, 2.4, 0.10, '7', '2020-11-01 01:30:00')
) v (id, k, f, d, s, ts)"""
VIEW = """
CREATE VIEW t AS SELECT *, CASE id WHEN 1 THEN INTERVAL '48 hours' WHEN 2 THEN INTERVAL '2 days'
    WHEN 3 THEN INTERVAL '1 month' WHEN 5 THEN INTERVAL '40 days' WHEN 6 THEN INTERVAL '-90 minutes' END AS span
FROM stored;
CREATE VIEW u AS SELECT *, id // 2 AS half FROM stored;"""


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables")).add("stored", ROWS, rows_per_file=2)
    tables.db.execute(f"SET TimeZone = 'UTC'; {VIEW}")
    tables.declarations += VIEW
    return tables


def comparable(rows):
    """The engines may differ in giving a date or its midnight, and in which of two equal intervals they show."""

    def plain(value):
        if isinstance(value, pa.MonthDayNano):
            return timedelta(days=30 * value.months + value.days, microseconds=value.nanoseconds // 1000)
        if isinstance(value, datetime):
            return value.astimezone(UTC) if value.tzinfo else value
        return datetime(value.year, value.month, value.day) if isinstance(value, date) else value

    columns = [pa.array([plain(value) for value in column.to_pylist()]) for column in rows.columns]
    return pa.table(columns, names=rows.column_names)


def check(cluster, tables, query, ordered=False):
    rows = cluster.query(tables.declarations + query, options={"task_bytes": 100, "broadcast_limit": 0}).rows
    assert_close_rows(comparable(tables.answer(query)), comparable(rows), ordered=ordered)


@each_case("values")
def test_values(cluster, tables, values):
    check(cluster, tables, f"SELECT id, {values} FROM t ORDER BY id", ordered=True)


@each_case("query, words")
def test_a_rarer_text_of_a_number_or_a_time_is_refused(cluster, tables, query, words):
    result = cluster.run(tables.declarations + query, code=None)
    assert result.code in (1, 2) and words in result.stderr


def test_a_case_that_is_deep_within_whens_takes_the_same_branches(cluster, tables):
    value = "k"
    for level in range(30):
        value = f"CASE WHEN k = 0 THEN 2 WHEN {value} > {level} % k THEN k + {level % 3} WHEN NULL THEN 9 WHEN id < 4 THEN id END"
    check(cluster, tables, f"SELECT {value} AS v, count(*) AS n FROM t GROUP BY {value}")


def test_a_case_that_is_deep_within_whens_takes_a_number_as_its_test(cluster, tables):
    value = "k"
    for _ in range(30):
        value = f"CASE WHEN {value} THEN k ELSE 0 END"
    check(cluster, tables, f"SELECT id, {value} AS v FROM t")


@each_case("query")
def test_queries(cluster, tables, query):
    check(cluster, tables, query)


@each_case("values")
def test_subqueries_and_windows_as_values(cluster, tables, values):
    check(cluster, tables, f"SELECT id, {values} FROM t")


@each_case("query")
def test_joins_groups_and_filters(cluster, tables, query):
    check(cluster, tables, query)


@each_case("query")
def test_columns_that_a_join_shares(cluster, tables, query):
    check(cluster, tables, f"WITH a AS (SELECT id AS x, k FROM t), b (k, y) AS (SELECT half, id FROM u) {query}")


@each_case("query")
def test_what_would_be_answered_wrongly_is_refused(cluster, tables, query):
    cluster.run(tables.declarations + query, code=2)


@pytest.mark.parametrize(
    ("value", "words"), [("id // (k - 1)", "a division by k"), ("s::INT", "a cast of s"), ("f::TINYINT", "a cast of f")]
)
def test_an_error_in_a_row_names_the_column(cluster, tables, value, words):
    assert f"(in {words})" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


@each_case("query")
def test_orders(cluster, tables, query):
    check(cluster, tables, query, ordered=True)


def test_a_lookup_that_finds_two_rows_fails(cluster, tables):
    query = "SELECT (SELECT s FROM u WHERE u.half = t.id) FROM t"
    assert "more than one row" in cluster.run(tables.declarations + query, code=1).stderr


def test_a_declared_timestamp_reaches_the_year_9999(cluster, tmp_path):
    (tmp_path / "t.csv").write_text("until\n9999-12-31 23:59:59\n2027-01-04 10:30\n")
    script = f"CREATE EXTERNAL TABLE t (until TIMESTAMP) STORED AS CSV LOCATION '{tmp_path}/t.csv'; SELECT * FROM t"
    assert cluster.query(script).rows["until"].to_pylist() == [
        datetime(9999, 12, 31, 23, 59, 59),
        datetime(2027, 1, 4, 10, 30),
    ]


def test_lines_that_end_in_carriage_returns_do_not_pass_for_a_header(cluster, tmp_path):
    (tmp_path / "t.csv").write_bytes(b"a,b\r1,2\r3,4\r")
    assert cluster.query(f"FROM '{tmp_path}/t.csv' ORDER BY a").rows.to_pydict() == {"a": [1, 3], "b": [2, 4]}


def test_a_list_is_printed_as_csv(cluster):
    assert cluster.run("SELECT [1, NULL] AS l", arguments=["--format", "csv"]).stdout == b'l\n"[1, NULL]"\n'


def test_a_replacement_that_could_be_huge_but_is_not_is_made(cluster):
    value = "replace(repeat('a', 1000) || value, 'a7777', repeat('b', 10000))"
    assert cluster.query(f"SELECT max(length({value})) AS n FROM range(10000)").rows["n"].to_pylist() == [10_999]


@pytest.mark.parametrize("value", ["k << 62", "-k << 1", "k << 64", "k::INT << 30::INT"])
def test_a_shift_does_not_wrap(cluster, tables, value):
    assert "overflow" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


def test_minus_zero_is_zero_to_the_optimizer_too(cluster, tables):
    check(cluster, tables, "SELECT id FROM (SELECT id, k::DOUBLE AS x FROM t) WHERE x >= 0 AND x > -0.0")


def test_a_float_is_rounded_to_any_number_of_digits(cluster, tables):
    check(cluster, tables, "SELECT id, round(f, 400) AS a, round(f, -400) AS b, round(f * 1e300, 20) AS c FROM t")


def test_a_coarse_timestamp_keeps_what_is_added_to_it(cluster):
    query = """
        SELECT s + INTERVAL '1 microsecond' AS a, s - INTERVAL '500 milliseconds' AS b
        FROM (SELECT CAST(TIMESTAMP '2027-01-04 00:00:01' AS TIMESTAMP(0)) AS s)"""
    (row,) = cluster.query(query).rows.to_pylist()
    assert (row["a"].microsecond, row["b"].microsecond) == (1, 500_000)


def test_a_median_of_decimals_is_not_cut_to_their_scale(cluster):
    query = "SELECT median(x::DECIMAL(5, 2))::DOUBLE AS m FROM (VALUES (0.01), (0.02)) v (x)"
    assert cluster.query(query).rows["m"].to_pylist() == pytest.approx([0.015])


def test_a_computed_format_in_another_notation_fails(cluster, tables):
    query = "SELECT date_format(ts, 'yyyy-MM-dd' || k) FROM t"
    assert "as for strftime" in cluster.run(tables.declarations + query, code=1).stderr
