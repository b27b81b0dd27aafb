"""Values cross PostgreSQL's protocol unchanged, in text and in binary, with the bytes that PostgreSQL itself sends."""

import datetime as dt
import json
import uuid
from decimal import Decimal

import psycopg
import pytest
from harness.postgres import Reference, connect, needs_postgresql, served


@pytest.fixture(scope="module")
def session(tmp_path_factory):
    with served(tmp_path_factory.mktemp("cluster")) as cluster, connect(cluster) as connection:
        yield connection


TEXTS = {
    "BOOLEAN": ["true", "false"],
    "SMALLINT": ["-32768", "0"],
    "INT": ["2147483647"],
    "BIGINT": ["-9223372036854775808"],
    "REAL": ["0.1", "-Infinity"],
    "DOUBLE PRECISION": ["0.1", "-2", "NaN", "Infinity", "123456.789"],
    "DECIMAL(12, 3)": ["0", "-0.001", "10000", "99999.990", "0.5"],
    "DECIMAL(38, 0)": ["9" * 38, "100000000"],
    "DECIMAL(38, 37)": ["0." + "0" * 36 + "1"],
    "DECIMAL(60, 10)": ["-" + "12345" * 9 + ".0000000009"],
    "TEXT": ["", "null", 'é "a\\b", {c}', "x y"],
    "BYTEA": ["", "abc"],
    "DATE": ["0001-01-01", "1969-12-31", "2000-02-29", "2100-03-01", "9999-12-31"],
    "TIME": ["00:00:00", "23:59:59.999999", "10:00:00.5"],
    "TIMESTAMP": ["1969-12-31 23:59:59.000001", "2027-01-05 10:00:00", "9999-12-31 00:00:10.25"],
    "TIMESTAMPTZ": ["2027-01-05 01:00:00+09:00"],
    "INTERVAL": [
        "0 days",
        "14 months 1 day 2 hours",
        "-1 day 2 hours",
        "-25 months",
        "1000 hours 0.5 seconds",
        "-1 second",
    ],
}


def raw_row(connection, query, is_binary):
    result = connection.pgconn.exec_params(query.encode(), [], result_format=int(is_binary))
    assert not result.error_message, query
    return [(result.ftype(at), result.get_value(0, at)) for at in range(result.nfields)]


@needs_postgresql
def test_each_type_has_the_bytes_that_postgresql_sends(session):
    with Reference() as reference, connect(reference) as real:
        for kind, texts in TEXTS.items():
            values = [f"CAST('{text}' AS {kind})" for text in texts] + [f"CAST(NULL AS {kind})"]
            values += [f"ARRAY[{', '.join(values)}]", f"CAST(ARRAY[] AS {kind}[])", f"CAST(NULL AS {kind}[])"]
            if kind == "DATE":
                values += ["DATE '0001-01-01' - 400", "DATE '9999-12-31' + 400"]
            query = "SELECT " + ", ".join(f"{value} AS c{at}" for at, value in enumerate(values))
            for is_binary in False, True:
                assert raw_row(session, query, is_binary) == raw_row(real, query, is_binary), query


VALUES = [
    *[None, True, 7, -(2**63), 10**30, 0.1, -1e300, 5e-324, float("inf")],
    *map(Decimal, ["0", "-0.0001", "12345678901234567890.123456789", "1E+5", "0." + "7" * 50]),
    *["", "it's é; -- ${x} \\ ? $1", b"\0\xff'"],
    *[dt.date(1, 1, 1), dt.date(9999, 12, 31), dt.time(23, 59, 59, 999999), dt.datetime(1969, 12, 31, 1, 2, 3, 4)],
    dt.datetime(2027, 1, 5, 1, tzinfo=dt.timezone(dt.timedelta(hours=-3, minutes=-30))),
    *[dt.timedelta(days=-3, seconds=5, microseconds=7), dt.timedelta(0)],
]


@pytest.mark.parametrize("style", ["%t", "%b"])
@pytest.mark.parametrize("binary", [False, True])
def test_a_bound_value_comes_back(session, style, binary):
    query = "SELECT " + ", ".join(f"{style} AS c{at}" for at in range(len(VALUES) + 1))
    key = uuid.UUID(int=2**100 + 5)
    assert session.execute(query, [*VALUES, key], binary=binary).fetchone() == (*VALUES, str(key))


def test_text_is_read_as_the_type_that_its_place_implies(session):
    session.execute("CREATE TABLE t (n INT, m DECIMAL(5, 2), b BOOLEAN, day DATE, at TIMESTAMPTZ, s TEXT)")
    texts = ["5", "1.25", "yes", "2027-01-05", "2027-01-05 09:00+09", "2027-01-05 09:00+09"]
    session.execute("INSERT INTO t VALUES (%s, %s, %s, %s, %s, %s)", texts)
    found = session.execute("FROM t WHERE n = %s AND m = %s AND b = %s AND day = %s AND at = %s AND s = %s", texts)
    midnight = dt.datetime(2027, 1, 5, tzinfo=dt.UTC)
    assert found.fetchall() == [(5, Decimal("1.25"), True, midnight.date(), midnight, texts[-1])]
    assert session.execute("FROM t WHERE n = %s", ["5.5"]).fetchall() == []
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        session.execute("FROM t WHERE n = %s", ["five"])


def test_text_that_spells_an_instant_stays_text_where_no_type_is_implied(session):
    texts = ("2027-01-05T09:00:00Z", "2027-01-05T09:00:00+09:00")
    assert session.execute("SELECT %s AS a, upper(%s) AS b", texts).fetchone() == texts


@pytest.mark.parametrize("binary", [False, True])
def test_what_postgresql_has_no_type_for_is_json(session, binary):
    nested = (
        "{'a': [[1], [], NULL], 'm': map([1, 2], ['x\"', NULL]), 'n': 'NaN'::DOUBLE, 'd': DATE '2027-01-05', 'b': true}"
    )
    query = f"SELECT {nested}, [[value], [value, 2]], arrow_cast('a', 'Dictionary(Int32, Utf8)') FROM range(2)"
    expected = json.loads(
        '{"a": [[1], [], null], "m": {"1": "x\\"", "2": null}, "n": "NaN", "d": "2027-01-05", "b": true}'
    )
    assert session.execute(query, binary=binary).fetchall() == [(expected, [[it], [it, 2]], "a") for it in range(2)]


def test_a_time_is_not_rounded_to_fit(session):
    query = "SELECT arrow_cast('2027-01-05T00:00:00.%s', 'Timestamp(ns)') AS at"
    assert session.execute(query % "000001000").fetchone() == (dt.datetime(2027, 1, 5, 0, 0, 0, 1),)
    with pytest.raises(psycopg.DataError, match="cannot send at"):
        session.execute(query % "000001001")


def test_many_rows_arrive_in_order(session):
    query = "SELECT value, repeat('x', value % 50), [value] FROM range(300000) ORDER BY value"
    assert session.execute(query).fetchall() == [(it, "x" * (it % 50), [it]) for it in range(300000)]
