"""Flight SQL, as BI tools speak it: through the Arrow Flight SQL JDBC driver. jdbc/Client.java is the tool."""

import re
import subprocess

import pytest
from harness import ROOT, read_delta, wait_for
from harness.clients import ENDLESS, SLOW_TO_FINISH, TOKENS, guarded_cluster, replace_the_worker_midway, write_catalog
from harness.jdbc import JAVA, fetch_driver, needs_java

pytestmark = needs_java


@pytest.fixture(scope="module")
def driver(tmp_path_factory):
    return fetch_driver(tmp_path_factory)


def start_cluster(folder, data):
    catalog = ["--catalog", write_catalog(folder, data)]
    return guarded_cluster(folder, read=[data.folder], tls=True, workers=1, coordinator_arguments=catalog)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, data):
    with start_cluster(tmp_path_factory.mktemp("cluster"), data) as cluster:
        yield cluster


def start(driver, cluster, *arguments, login=f"user=alice&password={TOKENS['alice']}", zone="UTC"):
    trust = f"useSystemTrustStore=false&tlsRootCerts={cluster.env['REWEAVE_TLS_CA']}"
    url = f"jdbc:arrow-flight-sql://{cluster.coordinator.address}/?{trust}&{login}"
    java = [*JAVA, f"-Duser.timezone={zone}", "-cp", driver, ROOT / "tests/jdbc/Client.java"]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    return subprocess.Popen([*java, url, *arguments], text=True, **pipes)


def rows(client):
    stdout, stderr = client.communicate()
    assert client.returncode == 0, stderr
    return [tuple(line.split("\t")) for line in stdout.splitlines()]


def as_text(relation):
    return [tuple("null" if value is None else str(value) for value in row) for row in relation.fetchall()]


def test_a_query_with_a_token_and_a_copy_with_a_password(driver, cluster, data):
    query = "SELECT event, count(*), max(delay_ms) FROM delays GROUP BY event ORDER BY event"
    client = start(driver, cluster, "query", query, login=f"token={TOKENS['bob']}")
    assert rows(client) == as_text(data.connect().sql(query))

    output = cluster.folder / "output" / "events"
    [(count,)] = rows(
        start(driver, cluster, "update", f"COPY (SELECT DISTINCT event FROM scans) TO '{output}' STORED AS DELTA")
    )
    assert int(count) == len(read_delta(output)) > 0


def test_statements_on_named_tables_are_updates(driver, tmp_path):
    arguments = ["--warehouse", tmp_path / "output"]
    with guarded_cluster(tmp_path, tls=True, workers=1, coordinator_arguments=arguments) as cluster:
        statements = ["CREATE TABLE t AS FROM range(3)", "INSERT INTO t VALUES (1)", "DROP TABLE t"]
        assert [rows(start(driver, cluster, "update", it)) for it in statements] == [[("3",)], [("1",)], [("0",)]]


def test_a_prepared_statement(driver, cluster, data):
    query = "SELECT count(*) FROM scans WHERE hub_id = ? AND event <> ?"
    expected = [as_text(data.connect().sql(query, params=[hub, "TEST"]))[0] for hub in (1, 2)]
    assert rows(start(driver, cluster, "prepared", query)) == expected


TIMES = """(SELECT value AS n, value::INT AS small, at, at::TIMESTAMP(9) AS fine, at::TIMESTAMPTZ AS zoned, at::TIME AS clock
    FROM (SELECT value, TIMESTAMP '2027-01-01' + value * INTERVAL '25 hours' AS at FROM range(3)))"""
SECOND_DAY = ["java.sql.Timestamp", "2027-01-02 01:00:00"]


def test_bound_times_and_integers_keep_their_values(driver, cluster):
    query = f"SELECT at = ?, fine = ?, zoned = ?, clock = ?, small = ?, small + ? FROM {TIMES} WHERE n = 1"
    values = [*SECOND_DAY * 3, "java.sql.Time", "01:00:00", *["java.lang.Long", str(2**32 + 1)] * 2]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("true",) * 4 + ("false", str(2**32 + 2))]


@pytest.mark.parametrize(
    ("kind", "value", "cast", "expected"),
    [("java.lang.Integer", "30", "INT", "2026-12-02"), ("java.sql.Date", "2026-12-02", "DATE", "30")],
)
def test_what_is_taken_from_a_date_is_not_mistaken_for_another_type(driver, cluster, kind, value, cast, expected):
    query = f"SELECT at::DATE - ? FROM {TIMES} WHERE n = 0"
    assert start(driver, cluster, "bind", query, kind, value).communicate()[0].strip() in ("", expected)
    query = query.replace("?", f"CAST(? AS {cast})")
    assert rows(start(driver, cluster, "bind", query, "java.lang.String", value)) == [(expected,)]


@pytest.mark.parametrize("column", ["fine::TIMESTAMP", "fine"])
def test_nanoseconds_are_compared_with_a_bound_time_of_the_year_9999(driver, cluster, column):
    query = f"SELECT count(*) FROM {TIMES} WHERE {column} < ?"
    assert rows(start(driver, cluster, "bind", query, "java.sql.Timestamp", "9999-12-31 00:00:00")) == [("3",)]


def test_a_fraction_can_be_bound_as_text(driver, cluster):
    query = f"SELECT n FROM {TIMES} WHERE n >= CAST(? AS DOUBLE) OR at >= CAST(? AS TIMESTAMP)"
    values = ["java.lang.String", "1.5", "java.lang.String", "2027-01-02 01:00:00.0001"]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("2",)]


def test_a_fraction_beside_an_integer_is_not_cut(driver, cluster):
    columns = "n * ?, ? + n, n * ? > ?, small >= ?, small = ?, small BETWEEN ? AND 2, small IN (?, 7)"
    query = f"SELECT {columns} FROM {TIMES} WHERE n = (SELECT max(value) * ? FROM range(3))"
    values = [
        text for value in (0.5, 0.25, 0.5, 0.75, 1.5, 1.5, 1.5, 1.5, 0.5) for text in ("java.lang.Double", str(value))
    ]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("0.5", "1.25", *["false"] * 5)]


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT count(*) FROM (SELECT 1 FROM {TIMES} HAVING sum(n * ?) >= ?)",
        f"SELECT count(*) FROM {TIMES} WHERE abs(n * ?) >= ?",
        f"SELECT count(*) FROM (SELECT v AS w FROM (SELECT n * ? AS v FROM {TIMES})) WHERE w >= ?",
        f"SELECT count(*) FROM {TIMES} WHERE (SELECT sum(value * ?) FROM range(3)) >= ?",
        f"SELECT count(*) FROM {TIMES} WHERE ? IN (SELECT 0::INT) OR ? <= ALL (SELECT 1::INT)",
        f"SELECT count(*) FROM (SELECT 1::BIGINT AS v UNION ALL SELECT n * ? FROM {TIMES}) WHERE v >= ?",
        f"SELECT count(*) FROM (SELECT unnest([n * ?]) AS v FROM {TIMES}) WHERE v >= ?",
        f"WITH w AS (SELECT n * ? AS v FROM {TIMES}) SELECT count(*) FROM w a JOIN w b USING (v) WHERE b.v >= ?",
        f"SELECT count(*) FROM (SELECT n * ? AS v FROM {TIMES}) WHERE EXISTS (SELECT 1 FROM range(1) WHERE v >= ?)",
        f"SELECT count(*) FROM (SELECT max(n * ?) OVER () AS v FROM {TIMES}) WHERE v >= ?",
        "SELECT count(*) FROM (VALUES (1, 1), (2, 3 * ?)) y(k, v) WHERE v >= ?",
    ],
    ids=["having", "call", "column", "subquery", "in and all", "union", "unnest", "with", "outer", "window", "values"],
)
def test_a_fraction_is_not_cut_further_from_its_integer(driver, cluster, query):
    values = ["java.lang.Double", "0.5", "java.lang.Double", "1.75"]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("0",)]


def test_an_alias_does_not_make_the_column_of_its_name_a_guess(driver, cluster):
    query = f"SELECT sum(n * ?) AS n FROM {TIMES} WHERE n < ?"
    values = ["java.lang.Integer", "2", "java.lang.Long", str(2**63 - 1)]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("6",)]


@pytest.mark.parametrize(
    ("value", "kind", "bound", "meant", "expected"),
    [
        ("n / ? = 1", "java.lang.Integer", "1", "INT", "true"),
        ("at::DATE - ?", "java.sql.Date", "2027-01-01", "DATE", "1"),
        ("at::DATE + ?", "java.lang.Integer", "1", "INT", "2027-01-03"),
        ("coalesce(nullif(n, 1), ?)", "java.lang.Integer", "5", "INT", "5"),
        ("coalesce(NULL::DATE, ?)", "java.sql.Date", "2027-01-01", "DATE", "2027-01-01"),
        ("at > ?", "java.sql.Date", "2027-01-01", "DATE", "true"),
        ("n::DECIMAL(10, 2) < ?", "java.lang.Integer", "2", "INT", "true"),
        ("n::DECIMAL(10, 2) < ?", "java.math.BigDecimal", "1.5", "DECIMAL", "true"),
        ("n + ?", "java.lang.Long", str(2**60 + 1), "BIGINT", str(2**60 + 2)),
        ("? > ALL (SELECT 1)", "java.lang.Long", str(2**60), "BIGINT", "true"),
        ("? IN (SELECT 1::INT)", "java.lang.Long", str(2**60), "BIGINT", "false"),
        (f"n + {2**60} > ?", "java.lang.Long", str(2**60), "BIGINT", "true"),
    ],
)
def test_a_value_of_another_kind_is_refused_unless_it_is_text_in_a_cast(
    driver, cluster, value, kind, bound, meant, expected
):
    query = f"SELECT {value} FROM {TIMES} WHERE n = 1"
    stdout, stderr = start(driver, cluster, "bind", query, kind, bound).communicate()
    assert not stdout and re.search(r"Binding value of type|scale must equal|bind it as text to CAST", stderr), stderr
    query = query.replace("?", f"CAST(? AS {meant})")
    assert rows(start(driver, cluster, "bind", query, "java.lang.String", bound)) == [(expected,)]


@pytest.mark.parametrize("page", ["LIMIT ? OFFSET ?", "OFFSET ? ROWS FETCH FIRST ? ROWS ONLY"])
def test_a_page_of_rows_can_be_bound(driver, cluster, page):
    query = f"SELECT n FROM {TIMES} ORDER BY n {page}"
    assert rows(start(driver, cluster, "bind", query, *["java.lang.Integer", "1"] * 2)) == [("1",)]


def test_a_bound_integer_stays_exact(driver, cluster):
    large = 2**53 + 1
    columns = "n * ?, n + ?, small < ?, id = ?, id IN (?, 0), id & ?, n + CAST(? AS BIGINT)"
    query = f"SELECT {columns} FROM (SELECT *, n + {large - 1} AS id FROM {TIMES}) WHERE small = ?"
    values = [("Integer", 3), ("Long", large - 2), ("Long", 2**63 - 1), *[("Long", large)] * 3, ("String", large)]
    values = [text for kind, value in [*values, ("Integer", 1)] for text in (f"java.lang.{kind}", str(value))]
    expected = ("3", str(large - 1), "true", "true", "true", str(large), str(large + 1))
    assert rows(start(driver, cluster, "bind", query, *values)) == [expected]


def test_a_fraction_that_is_compared_with_64_bits_is_not_cut(driver, cluster):
    tests = ["n >= ?", "? <= n", "n BETWEEN ? AND 2", "coalesce(small, 0) >= ?", "coalesce(small, 0) = ?"]
    tests += ["? <= ALL (SELECT 1)", "(SELECT count(*) FROM range(1)) >= ?"]
    query = f"SELECT {', '.join(tests)} FROM {TIMES} WHERE n = 1"
    assert rows(start(driver, cluster, "bind", query, *["java.lang.Double", "1.5"] * 7)) == [("false",) * 7]


def test_a_decimal_beside_a_float_becomes_one(driver, cluster):
    query = f"SELECT 0.3::FLOAT * n = ? FROM {TIMES} WHERE n = 1"
    assert rows(start(driver, cluster, "bind", query, "java.math.BigDecimal", "0.30")) == [("true",)]


def test_a_double_beside_a_float_keeps_its_digits(driver, cluster):
    query = f"SELECT n::FLOAT * ?, 0.1::FLOAT * n = ? FROM {TIMES} WHERE n = 1"
    values = ["java.lang.Double", "0.123456789012", "java.lang.Float", "0.1"]
    assert rows(start(driver, cluster, "bind", query, *values)) == [("0.123456789012", "true")]


def test_a_huge_integer_is_compared_where_its_rounding_cannot_matter(driver, cluster):
    tests = "n + 1 < ?, ? > n * 2, n BETWEEN ? AND ?, small IN (?, 7), n + 1 <> ?, id > ?, id < ?"
    query = f"SELECT {tests} FROM (SELECT *, n + {2**60} AS id FROM {TIMES}) WHERE n <= ? AND small = 1"
    most = 2**63 - 1
    values = [most, most, -most - 1, most, most, most, 2**60 - 1000, 2**60 - 1000, most]
    values = [text for value in values for text in ("java.lang.Long", str(value))]
    assert rows(start(driver, cluster, "bind", query, *values)) == [(*["true"] * 3, "false", "true", "true", "false")]


@pytest.mark.parametrize("value", ["n + ?", "id > ?", "? <= id", "id + 0 = ?"])
def test_a_huge_integer_fails_where_its_rounding_could_matter(driver, cluster, value):
    query = f"SELECT {value} FROM (SELECT n, n + {2**60} AS id FROM {TIMES})"
    client = start(driver, cluster, "bind", query, "java.lang.Long", str(2**60 + 1))
    assert "bind it as text to CAST(? AS BIGINT)" in client.communicate()[1]


@pytest.mark.parametrize(
    ("value", "kind", "bound", "changed", "meant", "expected"),
    [
        ("n * ? / 4", "java.lang.Double", "2.0", "0", "DOUBLE", "0.5"),
        ("floor(100 * n * ?) = 29", "java.math.BigDecimal", "0.29", "false", "DECIMAL(3, 2)", "true"),
        ("? - 7", "java.sql.Date", "2020-02-01", "18286", "DATE", "2020-01-25"),
        ("n <> ?", "java.lang.Double", "1.5", "false", "DOUBLE", "true"),
        ("NOT n = ?", "java.lang.Double", "1.5", "false", "DOUBLE", "true"),
        ("n NOT IN (?, 7)", "java.lang.Double", "1.5", "false", "DOUBLE", "true"),
        ("at < ?", "java.sql.Timestamp", "2027-01-02 01:00:00.0001", "false", "TIMESTAMP", "true"),
    ],
)
def test_the_driver_changes_a_value_unless_it_is_text_in_a_cast(
    driver, cluster, value, kind, bound, changed, meant, expected
):
    """test_driver_limits.py shows that no server could tell."""
    query = f"SELECT {value}, {value.replace('?', f'CAST(? AS {meant})')} FROM {TIMES} WHERE n = 1"
    assert rows(start(driver, cluster, "bind", query, kind, bound, "java.lang.String", bound)) == [(changed, expected)]


@pytest.mark.parametrize(
    ("value", "shown"),
    [
        ("arrow_cast(200, 'UInt8')", "200"),
        ("arrow_cast(60000, 'UInt16')", "60000"),
        ("arrow_cast(4000000000, 'UInt32')", "4000000000"),
        ("arrow_cast('18446744073709551615', 'UInt64')", "18446744073709551615"),
        ("{'a': [arrow_cast(200, 'UInt8'), NULL], 'm': map([1], [arrow_cast(201, 'UInt8')])}", "[200,null]"),
        ("map([1], [arrow_cast(201, 'UInt8')])", "201"),
    ],
)
def test_an_unsigned_integer_is_not_read_as_a_negative_one(driver, cluster, value, shown):
    [(text,)] = rows(start(driver, cluster, "object", f"SELECT {value}"))
    assert shown in text and "-" not in text


def test_the_driver_misreads_times_that_it_is_sent(driver, cluster):
    """The server is not told Java's zone, nor which getter is used."""
    query = "SELECT TIMESTAMP '2027-01-02'"
    assert rows(start(driver, cluster, "object", query)) == [("2027-01-02 00:00:00.0",)]
    assert rows(start(driver, cluster, "object", query, zone="Asia/Tokyo")) == [("2027-01-01 15:00:00.0",)]
    query = "SELECT TIMESTAMPTZ '2027-01-02'"
    stdout, stderr = start(driver, cluster, "object", query).communicate()
    assert not stdout and "not implemented" in stderr, stderr
    assert rows(start(driver, cluster, "object", f"{query}::TIMESTAMP")) == [("2027-01-02 00:00:00.0",)]


def test_explain(driver, cluster):
    query = "SELECT hub_id, count(*) FROM scans GROUP BY 1"
    drawn = cluster.command("explain", "-", input=query).stdout.splitlines()
    assert rows(start(driver, cluster, "query", f"EXPLAIN {query}")) == [(line,) for line in drawn]


def test_browsing(driver, cluster):
    assert rows(start(driver, cluster, "browse")) == [
        ("Reweave", '"'),
        ("reweave",),
        ("public", "reweave"),
        ("TABLE",),
        ("VIEW",),
        *[("delays", "VIEW"), ("parcels", "TABLE"), ("ranked", "VIEW"), ("scans", "TABLE")],
        *[("scan_id", "BIGINT"), ("parcel_id", "BIGINT"), ("hub_id", "INTEGER"), ("operator_id", "INTEGER")],
    ]


def test_errors(driver, cluster):
    assert "did you mean hub_id" in start(driver, cluster, "query", "SELECT hub FROM scans").communicate()[1]
    stranger = start(driver, cluster, "query", "SELECT 1", login="user=alice&password=wrong")
    assert "UNAUTHENTICATED" in stranger.communicate()[1]


def test_cancelling(driver, cluster):
    def state():
        return next((job["state"] for job in cluster.records("jobs") if "md5" in job["script"]), None)

    with start(driver, cluster, "cancel", ENDLESS) as client:
        wait_for(lambda: state() == "running", "the query to start")
        print(file=client.stdin, flush=True)
        wait_for(lambda: state() == "cancelled", "the query to be cancelled")
        assert client.poll() is None


def test_a_query_outlasts_a_killed_worker(driver, tmp_path, data):
    with start_cluster(tmp_path, data) as cluster:
        client = start(driver, cluster, "query", SLOW_TO_FINISH)
        replace_the_worker_midway(cluster)
        assert rows(client) == as_text(data.connect().sql(SLOW_TO_FINISH))
        assert cluster.records("jobs")[0]["lost_workers"] == ["w1"]
