"""ADBC writes what it was given, once."""

import datetime
import uuid
from contextlib import suppress

import pandas
import polars
import pyarrow
import pytest
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc
from harness.site import query, warehouse


def test_under_autocommit_a_to_sql_that_fails_has_dropped_its_table(tmp_path):
    """pandas sends a plain DROP TABLE, and the driver then refuses to send a batch of over 16 MiB."""
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        for count in 2, 3:
            pandas.DataFrame({"n": range(count)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert query(cluster, "SELECT count(*) FROM loads") == ["3"]

        with pytest.raises(pandas.errors.DatabaseError):
            pandas.DataFrame({"n": range(2_200_000)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert "no table named loads" in cluster.run("FROM loads").stderr


def test_an_ingest_keeps_a_named_index_of_consecutive_ids(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        frame = pandas.DataFrame({"id": [101, 102, 107], "hub": ["Leeds", "York", "Hull"]})
        cursor.adbc_ingest("uneven", frame.set_index("id"))
        assert query(cluster, "SELECT id, hub FROM uneven ORDER BY 1") == ["101,Leeds", "102,York", "107,Hull"]

        try:
            cursor.adbc_ingest("even", frame.assign(id=[101, 102, 103]).set_index("id"))
        except DriverError:
            return
        assert query(cluster, "SELECT id, hub FROM even ORDER BY 1") == ["101,Leeds", "102,York", "103,Hull"]


def test_a_bound_uuid_finds_the_uuid_that_was_ingested(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        kept = uuid.UUID(int=1)
        for value in str(kept), kept:
            with connection.cursor() as cursor:
                cursor.adbc_ingest("tenants", pyarrow.table({"id": [kept, uuid.UUID(int=2)]}), mode="replace")
            with connection.cursor() as cursor, suppress(DriverError):
                cursor.execute("DELETE FROM tenants WHERE id <> ?", [value])
            assert str(kept) in query(cluster, "FROM tenants"), repr(value)


def test_a_drivers_count_of_an_edit_is_that_of_the_changed_rows(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        query(cluster, "CREATE TABLE t AS SELECT value AS id FROM range(100)")
        assert cursor.execute("DELETE FROM t WHERE id = ?", [2]).fetchall() == [(1,)]
        assert cursor.execute("DELETE FROM t WHERE id >= ?", [0]).fetchall() == [(99,)]


def test_a_bound_date_names_the_partition_to_replace(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        days = "SELECT DATE '2027-01-01' + value::INT AS day, 1 AS n FROM range(2)"
        query(cluster, f"CREATE TABLE t PARTITIONED BY (day) AS {days}")
        cursor.execute("INSERT INTO t REPLACE WHERE day = ? SELECT ?, 5", [datetime.date(2027, 1, 2)] * 2).fetchall()
        assert query(cluster, "FROM t ORDER BY 1") == ["2027-01-01,1", "2027-01-02,5"]


def test_the_addresses_of_polars_objects_are_not_stored_for_their_values(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        with pytest.raises(DriverError, match="tenant may hold Python objects"):
            cursor.adbc_ingest("t", polars.DataFrame({"tenant": [uuid.UUID(int=1)]}))
        assert cluster.ask("jobs") == []


def test_an_ingest_without_a_schema_goes_to_that_of_the_one_before(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        query(cluster, "CREATE SCHEMA s")
        cursor.adbc_ingest("t", pyarrow.table({"n": [1]}), db_schema_name="s")
        cursor.adbc_ingest("t", pyarrow.table({"n": [2]}), mode="replace")
        assert query(cluster, "FROM s.t") == ["2"]


def test_a_cursor_that_is_given_no_values_appends_the_last_ones_again(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        query(cluster, "CREATE TABLE t (n BIGINT)")
        cursor.execute("INSERT INTO t VALUES (?)", [7]).fetchall()
        cursor.execute("INSERT INTO t VALUES (?)", []).fetchall()
        assert query(cluster, "FROM t") == ["7", "7"]


def test_an_ingest_refuses_periods_that_are_categories(tmp_path):
    """The driver sends them as integers. See test_driver_limits.py."""
    months = pandas.Categorical(pandas.period_range("2027-01", periods=2, freq="M"))
    nested = pyarrow.StructArray.from_arrays([pyarrow.array(months)], ["first"])
    with warehouse(tmp_path) as cluster, adbc(cluster) as link, link.cursor() as cursor:
        for frame in pandas.DataFrame({"month": months}), pyarrow.table({"month": nested}):
            with pytest.raises(DriverError, match="month is a categorical of integers"):
                cursor.adbc_ingest("t", frame)
        cursor.adbc_ingest("t", pandas.DataFrame({"month": months.rename_categories(str)}))
        assert query(cluster, "FROM t ORDER BY 1") == ["2027-01", "2027-02"]
