"""A parameter without a type gets one only if all its uses agree, and a prepared statement follows its tables."""

import datetime
from decimal import Decimal

import psycopg
import pyarrow
import pytest
from harness.clients import flight
from harness.conversation import SYNC, Conversation, answer, bind, describe, describe_portal, execute, parse
from harness.postgres import connect, served

NOON = datetime.datetime(2027, 1, 4, 12)
# What Java's driver and node-postgres send for that noon, in Los Angeles.
JAVAS_NOON, NODES_NOON = "2027-01-04 12:00:00-08", "2027-01-04T12:00:00.000-08:00"
INT8, INT4, TEXT, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ, NUMERIC = 20, 23, 25, 700, 701, 1082, 1114, 1184, 1700


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with served(tmp_path_factory.mktemp("cluster")) as cluster:
        with connect(cluster) as session:
            columns = "n INT, k BIGINT, x DOUBLE, f FLOAT, m DECIMAL(9, 2), s TEXT, b BOOLEAN, day DATE"
            session.execute(f"CREATE TABLE every ({columns}, at TIMESTAMP, instant TIMESTAMPTZ)")
        yield cluster


@pytest.fixture
def session(cluster):
    """psycopg sends each `str` as text without a type, as Java sends its dates and times."""
    with connect(cluster, cursor_factory=psycopg.RawCursor) as session:
        session.execute("DROP TABLE IF EXISTS scans")
        yield session


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("FROM every WHERE n = $1 OR k = $1", INT8),
        ("FROM every WHERE $1 IS NULL OR at = $1", TIMESTAMP),
        ("FROM every WHERE $1 BETWEEN at AND at + INTERVAL '1 hour'", TIMESTAMP),
        ("FROM every WHERE instant < $1 AND day <= $1::DATE", TEXT),
        ("FROM every WHERE day <= $1::DATE AND instant < $1", TEXT),
        ("FROM every WHERE n = $1 AND s = $1", TEXT),
        ("FROM every WHERE n = $1 AND s = upper($1)", TEXT),
        ("FROM every WHERE n = $1::INT AND x < abs($1)", TEXT),
        ("FROM every WHERE $1 IN (SELECT day FROM every UNION ALL SELECT instant FROM every)", TIMESTAMPTZ),
        ("FROM every WHERE f = $1", FLOAT4),
        ("FROM every LIMIT $1", INT8),
        ("SELECT f * $1 FROM every", FLOAT8),
        ("SELECT n || $1 FROM every", TEXT),
        ("SELECT $1::TEXT AS a, $1::INT AS b", TEXT),
        ("SELECT CASE WHEN b THEN 0 ELSE m END * $1 FROM every", NUMERIC),
        ("SELECT v > $1 FROM (SELECT n AS v FROM every UNION ALL SELECT x FROM every)", FLOAT8),
        ("SELECT CASE WHEN b THEN 0 ELSE x END = $1 FROM every", FLOAT8),
        ("SELECT CASE day WHEN $1 THEN 1 END FROM every", DATE),
        ("INSERT INTO every (x) VALUES (0), ($1)", FLOAT8),
        ("INSERT INTO every (x) SELECT 0 UNION ALL SELECT $1", FLOAT8),
        ("INSERT INTO every (at, day) VALUES ($1, $1::DATE)", TEXT),
        ("INSERT INTO every (at, instant) VALUES ($1, $1)", TEXT),
        ("UPDATE every SET x = coalesce($1, 0)", TEXT),
        ("UPDATE every SET at = CASE WHEN b THEN $1 ELSE at END WHERE at < $1", TIMESTAMP),
        ("UPDATE every SET x = $1 WHERE n < $1", TEXT),
    ],
)
def test_a_parameter_has_the_type_on_which_its_uses_agree(cluster, statement, expected):
    with Conversation(cluster) as wire:
        assert wire.say(parse("", statement), describe(""), SYNC).parameters == [expected]


def test_a_cast_of_a_parameter_does_not_change_its_other_uses(session):
    session.execute("CREATE TABLE scans (id INT, at TIMESTAMPTZ, day DATE)")
    rows = "(1, '2027-01-04 05:00:00+00', '2027-01-04'), (2, '2027-01-04 10:00:00+00', '2027-01-04')"
    session.execute(f"INSERT INTO scans VALUES {rows}")
    cutoff = "2027-01-04T12:00:00+05:00"
    assert answer(session, "SELECT id FROM scans WHERE at < $1 AND day <= $2::DATE", cutoff, cutoff) == [(1,)]

    for more, values in ("", []), ("AND day + $2 > day", [1]):
        delete = f"DELETE FROM scans WHERE at < $1 AND day <= $1::DATE {more}"
        assert answer(session, delete, cutoff, *values) is None
    assert answer(session, "SELECT id FROM scans") == [(1,), (2,)]
    session.execute("DELETE FROM scans WHERE at < $1 AND day <= $1::DATE", ["2027-01-04T07:00:00Z"])
    assert answer(session, "SELECT id FROM scans") == [(2,)]
    assert answer(session, "SELECT $1::TEXT AS a, $1::INT AS b", "007") == [("007", 7)]


def test_a_bound_time_is_stored_as_its_columns_type_beside_a_written_one(session):
    session.execute("CREATE TABLE scans (id INT, at TIMESTAMP)")
    session.execute("INSERT INTO scans VALUES (1, NULL), (2, $1)", [JAVAS_NOON])
    session.execute("INSERT INTO scans VALUES (3, TIMESTAMP '2027-01-01 00:00:00'), (4, $1)", [JAVAS_NOON])
    beside_text = "INSERT INTO scans VALUES (5, '2027-01-01 00:00:00'), (6, $1)"
    assert answer(session, beside_text, JAVAS_NOON) is None
    session.execute(beside_text, [str(NOON)])
    assert answer(session, "SELECT at FROM scans WHERE id IN (2, 4, 6)") == [(NOON,)] * 3


def test_a_bound_time_means_the_same_inside_coalesce(session):
    session.execute("CREATE TABLE scans AS SELECT CAST(NULL AS TIMESTAMP) AS at")
    for value in "$1", "coalesce($1, at)", "greatest(at, $1)", "CASE WHEN at IS NULL THEN at ELSE $1 END":
        session.execute(f"UPDATE scans SET at = {value}", [NODES_NOON])
        assert answer(session, "SELECT at FROM scans") == [(NOON,)]
    for value in "date_trunc('hour', $1)", "coalesce($1, now())", "(SELECT $1)", "coalesce($1, '2027-01-01')":
        assert answer(session, f"UPDATE scans SET at = {value}", NODES_NOON) is None, value


def test_a_parameter_beside_a_case_of_doubles_is_not_described_as_an_integer(cluster):
    with Conversation(cluster) as wire:
        for value in "CASE WHEN NOT b THEN x ELSE 0 END", "CASE WHEN b THEN 0 ELSE x END":
            assert wire.say(parse("", f"SELECT {value} * $1 FROM every"), describe(""), SYNC).parameters == [FLOAT8]


@pytest.mark.parametrize(("query", "values"), [("FROM report", []), ("SELECT *, id + $1 FROM report", ["5"])])
def test_a_prepared_statement_does_not_give_a_new_column_under_an_old_name(cluster, session, query, values):
    session.execute("CREATE OR REPLACE TABLE report AS SELECT 1 AS id, 250 AS price")
    with Conversation(cluster) as wire:
        assert wire.say(parse("s", query), describe("s"), SYNC).names[:2] == ["id", "price"]
        assert wire.say(bind("", "s", *values), execute(""), SYNC).rows[0][:2] == ("1", "250")
        for pieces in "'three'", "3":
            session.execute(f"CREATE OR REPLACE TABLE report AS SELECT 1 AS id, {pieces} AS pieces")
            reply = wire.say(bind("", "s", *values), execute(""), SYNC)
            assert (reply.error, reply.rows) == ("0A000", [])


def test_a_prepared_insert_follows_a_column_that_has_become_an_instant(cluster, session):
    session.execute("CREATE TABLE scans (at TIMESTAMP)")
    with Conversation(cluster) as wire:
        wire.say(parse("old", "INSERT INTO scans VALUES ($1)", 0), describe("old"), SYNC)
        session.execute("CREATE OR REPLACE TABLE scans (at TIMESTAMPTZ)")
        wire.say(parse("new", "INSERT INTO scans VALUES ($1)", 0), describe("new"), SYNC)
        errors = [wire.say(bind("", name, JAVAS_NOON), execute(""), SYNC).error for name in ("new", "old")]
    assert errors == [None, "0A000"]
    assert answer(session, "FROM scans") == [(datetime.datetime(2027, 1, 4, 20, tzinfo=datetime.UTC),)]


def test_a_double_in_one_row_of_an_insert_does_not_round_the_decimal_in_another(session):
    session.execute("CREATE TABLE ledger (id INT, amount DECIMAL(20, 2))")
    amount = Decimal("123456789012345678.91")
    session.execute("INSERT INTO ledger VALUES (1, $1), (2, $2)", [amount, Decimal("0.5")])
    session.execute("INSERT INTO ledger VALUES (3, $1), (4, $2), (5, NULL)", [amount, 0.5])
    session.execute(f"INSERT INTO ledger (amount, id) VALUES (0.5::DOUBLE, 6), ({amount}, 7), ('{amount}', 8)")
    assert answer(session, "SELECT id FROM ledger WHERE amount = $1", amount) == [(1,), (3,), (7,), (8,)]
    assert answer(session, "SELECT id FROM ledger WHERE amount = 0.5") == [(2,), (4,), (6,)]
    assert answer(session, "INSERT INTO ledger VALUES (9, $1), (10, $2)", amount, 0.125) is None


def test_a_bound_null_keeps_its_type(cluster):
    with Conversation(cluster) as wire:
        statement = parse("s", "SELECT coalesce($1, n) FROM (SELECT CAST(3 AS INT) AS n)", INT4)
        wire.say(statement, bind("", "s", "1"), describe_portal(""), execute(""), SYNC)
        assert wire.say(bind("", "s", "2"), execute(""), SYNC).rows == [("2",)]
        reply = wire.say(bind("", "s", None), execute(""), SYNC)
        assert (reply.error, reply.rows) == (None, [("3",)])


def test_a_cast_that_a_driver_adds_loses_no_digits(session):
    """SQLAlchemy writes these casts, which in PostgreSQL keep every digit."""
    for kind in "FLOAT", "NUMERIC":
        for value in "0.1234567890123", 0.1234567890123, Decimal("0.1234567890123"):
            assert answer(session, f"SELECT $1::{kind}", value) is None
        assert answer(session, f"SELECT CAST($1 AS {kind})", "0.50000000000000") == [(0.5,)]
    assert answer(session, "SELECT $1::REAL, $2::NUMERIC(3, 2)", "0.3", "0.1234567890123") == [(0.3, Decimal("0.12"))]


@pytest.mark.parametrize(
    "cast",
    [
        "($1)::NUMERIC",
        "CAST((($1)) AS DECIMAL)",
        "($1)::FLOAT",
        "CAST(-$1 AS NUMERIC)",
        "$1::TEXT::NUMERIC",
        "$1::DOUBLE PRECISION::FLOAT",
        "CAST(CAST($1 AS NUMERIC(20, 13)) AS NUMERIC)",
    ],
)
def test_no_bracket_sign_or_other_cast_hides_a_cast_that_loses_digits(session, cast):
    with pytest.raises(psycopg.Error, match="would lose digits"):
        session.execute(f"SELECT {cast}", [Decimal("0.1234567891234")])
    assert answer(session, f"SELECT abs({cast})", Decimal("0.5")) == [(0.5,)]


def test_a_cast_of_an_expression_is_not_taken_for_one_of_its_last_parameter(session):
    assert answer(session, "SELECT round((3 * $1)::NUMERIC, 2), CAST(5 * $2 AS FLOAT)", 1 / 3, 0.1) == [(1, 0.5)]


def test_a_text_beside_a_float_in_coalesce_is_a_float(session):
    session.execute("CREATE TABLE scans AS SELECT 0.7::REAL AS f")
    assert answer(session, "SELECT count(*) FROM scans WHERE f = coalesce($1, f)", "0.7") == [(1,)]
    assert answer(session, "SELECT count(*) FROM scans WHERE coalesce($1, f) = 0.7 AND f > $2", None, "0") == [(1,)]
    session.execute("DELETE FROM scans WHERE nullif(f, $1) IS NOT NULL", ["0.7"])
    assert session.execute("UPDATE scans SET f = coalesce($1, f)", ["0.3"]).rowcount == 1


def test_adbc_stores_a_null_of_a_numeric_type_in_any_column(cluster):
    """A column of a data frame that has only missing values is one of doubles."""
    values = pyarrow.record_batch({"a": pyarrow.array([None], pyarrow.float64())})
    with flight(cluster) as link, link.cursor() as cursor:
        assert cursor.execute("INSERT INTO every (s, day) VALUES ($1, $1)", values).fetchall() == [(1,)]


def test_an_interval_can_be_bound_as_it_was_sent(session):
    span = datetime.timedelta(days=-75, seconds=7.5)
    assert answer(session, "SELECT $1::INTERVAL", "-75 days +00:00:07.5") == [(span,)]


def test_a_temporary_view_may_bind_text_without_a_type(session):
    session.execute("CREATE TEMP VIEW v AS SELECT value FROM range(3) WHERE value > $1", ["1"])
    assert answer(session, "FROM v") == [(2,)]
