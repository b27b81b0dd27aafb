"""A word is never silently an alias."""

import duckdb
import pytest
from harness.command_line import alone, command, in_warehouse, is_refused, rows, run


def test_an_interval_of_two_quarters_is_not_two_seconds(tmp_path):
    for unit in ["QUARTER", "QUARTERS"]:
        query = f"SELECT signed + INTERVAL 2 {unit} FROM (VALUES (TIMESTAMP '2027-01-04 10:00')) AS t (signed)"
        script = f"CREATE OR REPLACE TABLE leases (ends TIMESTAMP); INSERT INTO leases {query}; SELECT ends FROM leases"
        done = command("sql", "--workers", 1, "--warehouse", tmp_path / "depot", "--format", "csv", "-c", script)
        if unit == "QUARTER" or done.returncode == 0:
            assert rows(done) == [duckdb.sql(query).fetchone()[0].isoformat()]


def test_text_that_goes_on_in_the_next_line_is_not_cut_beside_a_column_named_options(tmp_path):
    for column in ["extras", "options"]:
        query = f"SELECT {column}, 'Held at '\n  'customs' FROM (VALUES (1)) AS t ({column})"
        assert duckdb.sql(query).fetchall() == [(1, "Held at customs")]
        done = run(tmp_path, query)
        assert done.returncode != 0 or rows(done) == ["1,Held at customs"], column


ROWS = "(VALUES (DATE '2027-01-04', 7)) AS t (d, n)"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT d + INTERVAL 30 @ MINS FROM {}",
        "SELECT d - INTERVAL '2' @ HRS FROM {}",
        "SELECT d + '2'::INTERVAL @ MONTHS FROM {}",
        "SELECT d + 2 * n @ weeks FROM {}",
        "SELECT d + INTERVAL 7 * n @ DAY FROM {}",
        "SELECT d + INTERVAL '7' * n * 2 @ days FROM {}",
        "SELECT d - INTERVAL 14 / n @ DAY_HOUR FROM {}",
        "SELECT now() > d + INTERVAL 7 * n @ WEEK FROM {}",
        "SELECT now() BETWEEN d AND d + (INTERVAL 7 * n) @ DAY FROM {}",
        "SELECT n // 2@D FROM {}",
        "SELECT 'a' @ 'b' FROM {}",
        "SELECT n @ DESC FROM {}",
        "SELECT * FROM range(3) @ EXCLUDE (value)",
        "SELECT count(*) FROM range(3) @ EXCEPTION JOIN range(4) b USING (value)",
        "CREATE VIEW v AS SELECT (SELECT 10@k); FROM v",
    ],
)
def test_an_alias_that_could_be_something_else_needs_as(cluster, query):
    cluster.run(query.format(ROWS).replace("@", ""), code=2)
    cluster.run(query.format(ROWS).replace("@", " AS "))


def test_a_computed_count_of_days_goes_in_brackets(cluster):
    query = f"SELECT (d + INTERVAL (7 * n) DAY)::DATE::TEXT AS due FROM {ROWS}"
    assert cluster.query(query).rows.to_pylist() == [{"due": "2027-02-22"}]


@pytest.mark.parametrize("span", ["2 QUARTERS", "'2' decades", "2 CENTURIES"])
def test_a_long_unit_may_be_in_the_plural(cluster, span):
    query = f"SELECT d::TIMESTAMP + INTERVAL {span} FROM {ROWS}"
    assert cluster.query(query).rows[0][0].as_py() == duckdb.sql(query).fetchone()[0]


def test_a_plain_alias_needs_no_as(cluster):
    query = f"SELECT n // 60 minutes, d + 2 days, d + INTERVAL '1 day' due, n + 1 next, n 'count', 1 one FROM {ROWS}"
    assert cluster.query(query).rows.column_names == ["minutes", "days", "due", "next", "count", "one"]


@pytest.mark.parametrize("span", ["n MONTH", "n YEAR", "2 hrs"])
def test_a_unit_after_a_sum_does_not_count_days(tmp_path, span):
    for text in ["n MONTHS", span]:
        done = alone(tmp_path, f"SELECT d + {text} FROM (VALUES (DATE '2027-01-04', 2)) AS t (d, n)")
        assert is_refused(done, "alias") or rows(done) != ["2027-01-06"], text


def read_view_without_as(folder, items):
    """31fb1c37 stored a view as it was written, so the word is taken out of the catalog's log."""
    rows(in_warehouse(folder, f"create view v as select {items.replace('@', 'aS')}"))
    [commit] = [it for it in (folder / "warehouse/_catalog/_delta_log").glob("*.json") if " aS " in it.read_text()]
    commit.write_text(commit.read_text().replace(" aS ", " "))
    return in_warehouse(folder, "FROM v")


@pytest.mark.parametrize(
    "items, expected",
    [
        ("'EU' @ 'region'", "EU"),
        ("'EU' @ desc", "EU"),
        ("1 + 2 @ hrs", "3"),
        ("count(*) FROM range(3) @ exception", "3"),
        ("DATE '2027-01-04' - DATE '2027-01-01' @ months", "3"),
        ("DATE '2027-01-04' + INTERVAL 1 MONTH @ month", "2027-02-04"),
        ("DATE '2027-01-04' + 2 @ months", None),
        ("DATE '2027-01-04' + value @ months FROM range(1) GROUP BY 1", None),
        ("now() + INTERVAL 30 @ mins", None),
        ("now() + INTERVAL 7 * value @ DAY FROM range(2)", None),
        ("count(*) FROM range(3) @ exception JOIN range(4) b USING (value)", None),
    ],
)
def test_a_view_that_was_stored_without_as_is_read_unless_its_answer_was_wrong(tmp_path, items, expected):
    done = read_view_without_as(tmp_path, items)
    assert rows(done) == [expected] if expected else is_refused(done, "alias")


def test_a_stored_view_may_call_the_start_of_a_week_wk(tmp_path):
    items = "day - n @ wk FROM (VALUES (DATE '2027-01-06', 2)) t (day, n)"
    assert rows(read_view_without_as(tmp_path, items)) == ["2027-01-04"]


@pytest.mark.parametrize("item", ["d + n MONTH", "'a' 'b'"])
def test_a_new_view_needs_as_where_a_query_does(tmp_path, item):
    assert is_refused(in_warehouse(tmp_path, f"CREATE VIEW v AS SELECT {item} FROM {ROWS}"), "alias", "a comma")
