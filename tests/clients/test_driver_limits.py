"""What the drivers lose before it reaches any server. docs/python-and-bi.md lists it.

The server here is not ours, and only records. If a newer driver fails a test, that limit can probably be lifted.
"""

import itertools
import subprocess
import time
from types import SimpleNamespace

import pandas as pd
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness import ROOT
from harness.drivers import adbc, jdbc
from harness.flight_recorder import FlightRecorder, TransactionRecorder
from harness.jdbc import JAVA, fetch_driver, needs_java
from harness.site import query, wait_until, warehouse

# What a server could ask for.
TYPES = {
    "nothing": None,
    **{
        name: pa.type_for_alias(name)
        for name in ["null", "bool", "int32", "int64", "uint64", "float", "double", "date32", "date64"]
    },
    **{name: pa.type_for_alias(name) for name in ["string", "large_string", "binary"]},
    **{f"decimal{places}": pa.decimal128(38, places) for places in (0, 1, 2, 18)},
    **{f"timestamp_{unit}": pa.timestamp(unit) for unit in ("s", "ms", "us", "ns")},
    "instant": pa.timestamp("ns", "UTC"),
    "time": pa.time64("ns"),
    "duration": pa.duration("ns"),
    "list": pa.list_(pa.string()),
    "struct": pa.struct([("n", pa.int64())]),
    "union": pa.dense_union([pa.field("n", pa.int64()), pa.field("x", pa.float64())]),
}
VALUES = {
    "1": ("java.lang.Long", "1"),
    "1.0": ("java.lang.Double", "1.0"),
    "1.5": ("java.lang.Double", "1.5"),
    "decimal 1.5": ("java.math.BigDecimal", "1.5"),
    "decimal 0.29": ("java.math.BigDecimal", "0.29"),
    "id": ("java.lang.Long", str(2**60)),
    "next id": ("java.lang.Long", str(2**60 + 1)),
    "int 1": ("java.lang.Integer", "1"),
    "day 1": ("java.sql.Date", "1970-01-02"),
    "time": ("java.sql.Timestamp", "2027-01-02 01:00:00"),
    "finer time": ("java.sql.Timestamp", "2027-01-02 01:00:00.0001"),
    "text": ("java.lang.String", "1"),
}


@pytest.fixture(scope="module")
def sent(tmp_path_factory):
    """For each type, what the JDBC driver sends for each of the values that it accepts."""
    java = [*JAVA, "-Duser.timezone=UTC", "-cp", fetch_driver(tmp_path_factory), ROOT / "tests/jdbc/Client.java"]
    with FlightRecorder(TYPES) as server:
        url = f"jdbc:arrow-flight-sql://127.0.0.1:{server.port}/?useEncryption=false"
        statements = " ".join(f"@{name}" for name in TYPES)
        subprocess.run([*java, url, "offer", statements, *itertools.chain(*VALUES.values())], check=True)
    bound = {statement: data for kind, statement, data in server.calls if kind == "bind"}
    return {
        kind: {value: bound[f"{kind} {at}"] for at, value in enumerate(VALUES) if f"{kind} {at}" in bound}
        for kind in TYPES
    }


def types_that_tell_apart(sent, values):
    accepting = {kind: got for kind, got in sent.items() if set(values) <= set(got)}
    return [
        kind for kind, got in accepting.items() if all(got[a] != got[b] for a, b in itertools.combinations(values, 2))
    ]


@needs_java
def test_jdbc_blurs_or_refuses_values_whatever_type_a_server_asks_for(sent):
    assert "double" in types_that_tell_apart(sent, ["1", "1.5"])
    assert "int64" in types_that_tell_apart(sent, ["id", "next id"])
    assert all(types_that_tell_apart(sent, [value]) for value in VALUES)
    for values in [
        ["time", "finer time"],
        ["1", "1.0"],
        ["1", "1.5", "id", "next id"],
        ["1.5", "decimal 1.5"],
        ["int 1", "day 1"],
        ["1", "text"],
        ["day 1", "text"],
    ]:
        assert types_that_tell_apart(sent, values) == [], values
    assert not {"day 1", "time"} <= set(sent["timestamp_ms"])
    assert set(sent["decimal2"]) == {"decimal 0.29"}


def test_adbc_sends_its_last_values_again_exactly_as_if_they_had_been_given():
    def calls(second_values):
        with FlightRecorder(TYPES) as server:
            address = f"grpc://127.0.0.1:{server.port}"
            with dbapi.connect(address, autocommit=True) as link, link.cursor() as cursor:
                for values in ([7], second_values):
                    cursor.execute("@int64", values)
                    cursor.fetchall()
        return server.calls

    assert calls([]) == calls(None) == calls([7]) != calls([8])


def sent_by_jdbc(folder, code):
    with FlightRecorder({"update": pa.string()}) as server:
        site = SimpleNamespace(folder=folder, addresses=[f"127.0.0.1:{server.port}"])
        assert jdbc(site, f'var s = connection.prepareStatement("@update"); {code}') == ["returned"]
    return server.calls, server.actions


@needs_java
def test_jdbc_sends_an_empty_batch_exactly_as_one_with_the_last_values(tmp_path):
    york, hull = (f's.setString(1, "{hub}"); s.addBatch(); s.executeBatch();' for hub in ("York", "Hull"))
    empty, again, other = (sent_by_jdbc(tmp_path, york + it) for it in ("s.executeBatch();", york, hull))
    assert empty == again != other


@needs_java
def test_jdbc_sends_nothing_for_a_transaction_or_its_rollback(tmp_path):
    write = 's.setString(1, "York"); s.executeUpdate();'
    undone = f"connection.setAutoCommit(false); {write} connection.rollback();"
    assert sent_by_jdbc(tmp_path, undone) == sent_by_jdbc(tmp_path, write)


@needs_java
def test_jdbc_sends_nothing_for_a_connections_schema_or_for_being_read_only(tmp_path):
    write = 's.setString(1, "York"); s.executeUpdate();'
    settings = 'connection.setSchema("staging"); connection.setReadOnly(true);'
    assert sent_by_jdbc(tmp_path, settings + write) == sent_by_jdbc(tmp_path, write)


@needs_java
def test_jdbc_neither_sends_a_cancel_for_a_write_nor_hangs_up(tmp_path):
    class Slow(FlightRecorder):
        def do_put(self, context, *rest):
            (tmp_path / "jdbc/begun").touch()
            wait_until((tmp_path / "jdbc/cancelling").exists, "the cancel")
            time.sleep(3)
            self.heard = context.is_cancelled(), list(self.actions)
            super().do_put(context, *rest)

    code = """var s = connection.prepareStatement("@update");
        new Thread(() -> { try {
            while (!new java.io.File("begun").exists()) Thread.sleep(10);
            new java.io.File("cancelling").createNewFile();
            s.cancel();
        } catch (Exception error) { System.out.println(error); } }).start();
        System.out.println(s.executeUpdate());"""
    with Slow({"update": None}) as server:
        site = SimpleNamespace(folder=tmp_path, addresses=[f"127.0.0.1:{server.port}"])
        assert jdbc(site, code) == ["1", "returned"]
    assert server.heard == (False, ["CreatePreparedStatement"])


def test_adbc_warns_that_there_are_no_transactions_and_sends_nothing_for_a_rollback():
    with FlightRecorder(TYPES) as server:
        with pytest.warns(Warning, match="Cannot disable autocommit"):
            link = dbapi.connect(f"grpc://127.0.0.1:{server.port}")
        with link:
            link.rollback()
    assert (server.actions, server.calls) == (["CloseSession"], [])


def test_a_refused_rollback_ends_an_adbc_connection_and_pandas_asks_for_one_after_any_failed_query():
    with TransactionRecorder(TYPES) as server, dbapi.connect(f"grpc://127.0.0.1:{server.port}") as link:
        assert len(pd.read_sql_query("@nothing", link)) == 1
        with pytest.raises(pd.errors.DatabaseError, match="unable to rollback"):
            pd.read_sql_query("@typo", link)
        with link.cursor() as cursor, pytest.raises(dbapi.Error, match="missing a valid transaction"):
            cursor.execute("@nothing")


def test_a_server_with_transactions_hears_of_no_rollback_at_a_close_or_under_autocommit():
    with TransactionRecorder(TYPES) as server:
        dbapi.connect(f"grpc://127.0.0.1:{server.port}").close()
        with dbapi.connect(f"grpc://127.0.0.1:{server.port}", autocommit=True) as link:
            link.rollback()
    assert server.actions == ["BeginTransaction", "CloseSession", "CloseSession"]


def test_adbc_sends_the_schema_of_its_last_ingest_again_exactly_as_if_it_had_been_given():
    def commands(second_schema):
        with FlightRecorder(TYPES) as server:
            address = f"grpc://127.0.0.1:{server.port}"
            with dbapi.connect(address, autocommit=True) as link, link.cursor() as cursor:
                for schema in "s", second_schema:
                    cursor.adbc_ingest("@update", pa.table({"n": [1]}), db_schema_name=schema)
        return server.put_commands

    assert commands(None) == commands("s") != commands("public")


def test_adbc_sends_categorical_periods_with_the_schema_of_categorical_integers():
    def calls(values):
        with FlightRecorder(TYPES) as server:
            address = f"grpc://127.0.0.1:{server.port}"
            with dbapi.connect(address, autocommit=True) as link, link.cursor() as cursor:
                cursor.adbc_ingest("@update", pd.DataFrame({"month": values}))
        return server.calls

    months, numbers = pd.period_range("2027-01", periods=2, freq="M"), [684, 685]
    assert calls(months) != calls(numbers)
    assert calls(pd.Categorical(months)) == calls(pd.Categorical(numbers))


def test_pandas_drops_a_table_as_a_user_would_before_it_looks_at_the_frame(tmp_path):
    """This one needs our server, for its list of tables."""
    with warehouse(tmp_path) as cluster, adbc(cluster) as link:
        query(cluster, "CREATE TABLE t (n INT)")
        with pytest.raises(pa.ArrowInvalid):
            pd.DataFrame({"n": [1, "a"]}).to_sql("t", link, if_exists="replace")
        assert cluster.ask("jobs")[0]["script"] == 'DROP TABLE "t"'
