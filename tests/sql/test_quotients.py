"""A `/` of two integers is DuckDB's with `dialect=2`, and is refused without it."""

import duckdb
import pyarrow as pa
import pytest
from answers.cases import each_case
from harness import assert_same_rows
from harness.clients import flight
from harness.command_line import alone, command, in_warehouse, rows
from harness.package import package
from harness.warehouse import with_warehouse

ROWS = "(VALUES (1999, 2, 1.5::DOUBLE), (-7, 4, 0.5::DOUBLE)) t (c, n, rate)"
TWO = {"dialect": 2}


def assert_refused(done):
    assert done.returncode == 2, done.stdout
    assert all(advice in done.stderr for advice in ["x // y", "x * 1.0 / y", "dialect=2"]), done.stderr


@each_case("query")
def test_a_quotient_of_integers_is_refused_or_duckdbs(cluster, query):
    query = query.replace("@", ROWS)
    assert "a quotient of integers" in cluster.run(query, code=2).stderr
    cluster.run(query.replace(" / ", " // "))
    assert_same_rows(duckdb.sql(query), cluster.query(query, options=TWO).rows)


@each_case("value, expected")
def test_what_has_one_meaning_needs_no_option(cluster, value, expected):
    for options in {}, TWO:
        result = cluster.run(f"SELECT {value} FROM {ROWS}", arguments=["--format", "csv"], options=options)
        assert result.stdout.decode().splitlines()[1:] == expected.split() and "note:" not in result.stderr


PARCELS = """WITH parcels (hub, cents, grams, day) AS (VALUES ('Leeds', 1999, 20500, 4), ('Leeds', 250, 800, NULL),
    ('York', 399, 1200, 5), ('York', 150, 300, 6), ('York', 100, 900, 3), ('York', 100, 900, NULL)) """


@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT count(day) / count(*) FROM parcels WHERE hub = 'York'", "0.75"),
        ("SELECT count(day) / count(*) * 100 FROM parcels WHERE hub = 'York'", "75.0"),
        ("SELECT round(sum(cents / 100), 6) FROM parcels", "29.98"),
        ("SELECT count(*) FROM parcels WHERE grams / 1000 > 20", "1"),
        ("SELECT hub FROM parcels GROUP BY hub ORDER BY count(day) / count(*) DESC, hub LIMIT 1", "York"),
        ("SELECT 2 ^ 3 / (2 * 2) || '', 1 / 2 || ''", "2.0,0.5"),
    ],
)
def test_a_quotient_of_integers_keeps_its_fraction(cluster, query, expected):
    shell = ["sql", "--coordinator", cluster.address, "--format", "csv", "-c", PARCELS + query]
    assert_refused(command(*shell))
    assert rows(command(*shell, "--option", "dialect=2")) == [expected]


def test_an_integer_divided_by_zero_fails_in_dialect_2(cluster):
    assert "a division by n" in cluster.run(f"SELECT c / (n - 2) FROM {ROWS}", options=TWO, code=1).stderr
    query = f"SELECT c / (n - 2) AS q FROM {ROWS} WHERE n <> 2 UNION ALL SELECT NULL / 0 ORDER BY q"
    assert cluster.query(query, options=TWO).rows["q"].to_pylist() == [-3.5, None]


@pytest.mark.parametrize(
    "change",
    [
        "UPDATE fees SET amount = amount + cents / 100",
        "INSERT OVERWRITE fees SELECT amount + fee, 0 FROM (SELECT amount, cents / 100 AS fee FROM fees)",
        "MERGE INTO fees USING (SELECT 275 / 100 AS fee) ON true WHEN MATCHED THEN UPDATE SET amount = amount + fee",
        "CREATE OR REPLACE TABLE fees AS SELECT amount + (SELECT max(cents / 100) FROM fees) AS amount FROM fees",
    ],
    ids=lambda it: it.split()[0],
)
def test_a_write_stores_the_fraction_or_nothing(tmp_path, change):
    rows(in_warehouse(tmp_path, "CREATE TABLE fees AS SELECT 10.50::DECIMAL(12, 2) AS amount, 275 AS cents"))
    assert_refused(in_warehouse(tmp_path, change))
    rows(in_warehouse(tmp_path, change, **TWO))
    assert rows(in_warehouse(tmp_path, "SELECT amount FROM fees")) == ["13.25"]


def test_a_stored_view_or_function_keeps_its_dialect_whoever_reads_it(tmp_path):
    view, function = (
        "CREATE VIEW v AS SELECT 7 / 2 AS q",
        "CREATE FUNCTION f(x INT) RETURNS TEXT RETURN 'is ' || x / 2",
    )
    for statement in view, function:
        assert_refused(in_warehouse(tmp_path, statement))
        rows(in_warehouse(tmp_path, statement, **TWO))
    done = in_warehouse(tmp_path, "SELECT q / 2, f(7 // 2) AS f FROM v")
    assert done.stdout.splitlines() == [
        "v.q / Int64(2),f",
        "1.75,is 1.5",
    ]
    assert_refused(in_warehouse(tmp_path, "SELECT f(6 / 2)"))


def test_the_option_takes_only_2(tmp_path):
    done = alone(tmp_path, "SELECT 1", dialect=1)
    assert done.returncode == 2 and "dialect must be 2" in done.stderr
    for option in "dialect=3", "dialekt=2", "dialect":
        done = command("coordinator", "--listen", "127.0.0.1:0", "--default-option", option, cwd=tmp_path)
        assert done.returncode == 2 and "--default-option" in done.stderr


def test_explain_takes_the_option(tmp_path):
    (tmp_path / "q.sql").write_text("SELECT value / 2 FROM range(9)")
    assert_refused(command("explain", "q.sql", cwd=tmp_path))
    assert command("explain", "q.sql", "--option", "dialect=2", cwd=tmp_path).returncode == 0


def test_python_takes_the_option(cluster):
    result = package().connect(cluster.address).sql("SELECT 7 / 2 AS q", options=TWO)
    assert pa.table(result).to_pylist() == [{"q": 3.5}]


def prepared(connection):
    """The type that a prepared statement promises, and its answer."""
    with connection.cursor() as cursor:
        query = "SELECT value / 2 AS half FROM range(9) WHERE value = ?"
        promised = cursor.adbc_execute_schema(query).field("half").type
        cursor.execute(query, (7,))
        return promised, cursor.fetchall()


def test_a_drivers_header_chooses_the_dialect(cluster):
    with flight(cluster) as connection:
        connection.adbc_connection.set_options(**{"adbc.flight.sql.rpc.call_header.reweave-option-dialect": "2"})
        assert prepared(connection) == (pa.float64(), [(3.5,)])


@pytest.mark.parametrize("default", [[], ["--default-option", "dialect=2"]], ids=["unchosen", "default"])
def test_the_catalog_file_has_the_coordinators_dialect_and_not_the_jobs(tmp_path, default):
    (tmp_path / "catalog.sql").write_text(
        "CREATE VIEW v AS SELECT 7 / 2 AS q; CREATE FUNCTION f(x INT) RETURNS DOUBLE RETURN x / 2"
    )
    arguments = ["--catalog", tmp_path / "catalog.sql", *default]
    with with_warehouse(tmp_path, workers=1, coordinator_arguments=arguments) as cluster:
        for query in "FROM v", "SELECT f(7) AS q":
            if default:
                assert cluster.query(query).rows.to_pylist() == [{"q": 3.5}]
            else:
                assert "--default-option" in cluster.run(query, options=TWO, code=2).stderr
        if default:
            cluster.run("EXPLAIN SELECT 7 / 2")
            with flight(cluster) as connection:
                assert prepared(connection) == (pa.float64(), [(3.5,)])
