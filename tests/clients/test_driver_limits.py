"""What the drivers lose before it reaches any server. docs/python-and-bi.md lists it.

The server here is not ours, and only records. If a newer driver fails a test, that limit can probably be lifted.
"""

import pandas as pd
import pyarrow as pa
import pytest
from adbc_driver_flightsql import dbapi
from harness.drivers import adbc
from harness.flight_recorder import FlightRecorder, TransactionRecorder
from harness.site import query, warehouse

TYPES = {"nothing": None, "int64": pa.int64()}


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
