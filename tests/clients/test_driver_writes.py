"""ADBC and JDBC write what they were given, once."""

import datetime
import uuid
from contextlib import suppress

import pandas
import polars
import pyarrow
import pytest
from adbc_driver_flightsql import dbapi
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc, jdbc
from harness.jdbc import needs_java
from harness.open_bugs import open_bug
from harness.site import query, warehouse


@needs_java
def test_a_delete_through_a_jdbc_statement_runs_once(tmp_path):
    with warehouse(tmp_path) as cluster:
        make = "CREATE OR REPLACE TABLE scans AS SELECT * FROM (VALUES (1), (2), (3)) AS days(day)"
        delete = "DELETE FROM scans WHERE day = (SELECT min(day) FROM scans)"
        assert query(cluster, f"{make}; {delete}; SELECT day FROM scans ORDER BY 1") == ["2", "3"]

        query(cluster, make)
        assert jdbc(cluster, f'connection.createStatement().executeUpdate("{delete}");') == ["returned"]
        assert query(cluster, "SELECT day FROM scans ORDER BY 1") == ["2", "3"]


@open_bug("loss", shows="there is no table named loads")
def test_a_to_sql_that_replaces_a_table_leaves_the_old_rows_or_the_new(tmp_path):
    """pandas sends a plain DROP TABLE, and the driver then refuses to send a batch of over 16 MiB."""
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        for count in 2, 3:
            pandas.DataFrame({"n": range(count)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert query(cluster, "SELECT count(*) FROM loads") == ["3"]

        with suppress(pandas.errors.DatabaseError):
            pandas.DataFrame({"n": range(2_200_000)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert query(cluster, "SELECT count(*) FROM loads") in (["3"], ["2200000"])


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


@needs_java
@open_bug("wrong", shows=r"s\.executeBatch\(\); s\.executeBatch")
def test_an_empty_jdbc_batch_does_not_insert_the_last_row_again(tmp_path):
    """For a batch with nothing added, the driver sends its last values again. See test_driver_limits.py."""
    with warehouse(tmp_path) as cluster:
        batch = (
            'var s = connection.prepareStatement("INSERT INTO loads VALUES (?)"); s.setString(1, "York"); '
            "s.addBatch(); s.executeBatch();"
        )
        for code in batch, batch + " s.executeBatch();":
            query(cluster, "CREATE OR REPLACE TABLE loads (hub TEXT)")
            jdbc(cluster, code)
            assert query(cluster, "FROM loads") == ["York"], code


@needs_java
@pytest.mark.parametrize(
    "call",
    [
        "System.out.println(connection.createStatement().executeUpdate(sql));",
        "System.out.println(connection.prepareStatement(sql).executeUpdate());",
        "var it = connection.createStatement(); System.out.println(it.execute(sql) ? -1 : it.getUpdateCount());",
        "var it = connection.prepareStatement(sql); it.execute(); System.out.println(it.getUpdateCount());",
    ],
    ids=["update", "prepared update", "execute", "prepared execute"],
)
def test_each_kind_of_statement_is_one_job_of_jdbc_and_counts_the_rows_that_it_changes(tmp_path, call):
    counts = {
        "CREATE SCHEMA s": 0,
        "CREATE TABLE t AS SELECT value AS n FROM range(10)": 10,
        "INSERT INTO t VALUES (20)": 1,
        "/* Three. */ UPDATE t SET n = n + 100 WHERE n < 3": 3,
        "DELETE FROM t WHERE n = 77": 0,
        "DELETE FROM t WHERE false": 0,
        "CREATE TEMP VIEW v AS SELECT 3 AS n; DELETE FROM t WHERE n IN (FROM v)": 1,
        "MERGE INTO t USING (FROM range(6)) s ON n = value WHEN MATCHED AND n > 4 THEN DELETE "
        "WHEN NOT MATCHED AND value > 1 THEN INSERT VALUES (value)": 3,
        "ALTER TABLE t ADD COLUMN x INT": 0,
        "GRANT INSERT ON t TO bob": 0,
        "CREATE VIEW w AS FROM t": 0,
        f"COPY (FROM t) TO '{tmp_path}/out.csv' STORED AS CSV": 11,
        "VACUUM t": 0,
        "DELETE FROM t": 11,
        "TRUNCATE t": 0,
        "DROP TABLE t": 0,
    }
    with warehouse(tmp_path) as cluster:
        statements = ", ".join(f'"{it}"' for it in counts)
        printed = jdbc(cluster, f"for (String sql : new String[] {{{statements}}}) {{ {call} }}")
        # The driver sends a prepared statement's `execute` as a query, and so has no count for it.
        assert printed == [*("-1" if "it.execute()" in call else str(it) for it in counts.values()), "returned"]
        assert [job["state"] for job in cluster.ask("jobs")] == ["succeeded"] * len(counts)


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


@open_bug("loss", shows="the other schema's table")
def test_an_ingest_without_a_schema_does_not_go_to_that_of_the_one_before(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        query(cluster, "CREATE SCHEMA s")
        cursor.adbc_ingest("t", pyarrow.table({"n": [1]}), db_schema_name="s")
        cursor.adbc_ingest("t", pyarrow.table({"n": [2]}), mode="replace")
        assert query(cluster, "FROM s.t") == ["1"], "the other schema's table was replaced"


@open_bug("wrong", shows="appended again")
def test_a_cursor_that_is_given_no_values_does_not_append_the_last_ones_again(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        query(cluster, "CREATE TABLE t (n BIGINT)")
        cursor.execute("INSERT INTO t VALUES (?)", [7]).fetchall()
        with suppress(DriverError):
            cursor.execute("INSERT INTO t VALUES (?)", []).fetchall()
        assert query(cluster, "FROM t") == ["7"], "appended again"


@open_bug("wrong", shows="neither undone nor refused")
@pytest.mark.filterwarnings("ignore:Cannot disable autocommit")
def test_adbcs_rollback_undoes_a_write_or_fails(tmp_path):
    with warehouse(tmp_path) as cluster, dbapi.connect(f"grpc://{cluster.addresses[0]}") as connection:
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        with connection.cursor() as cursor:
            cursor.executescript("DELETE FROM t")
        with suppress(DriverError):
            connection.rollback()
            assert query(cluster, "FROM t") == ["1"], "neither undone nor refused"


@needs_java
@open_bug("wrong", shows="neither undone nor refused")
def test_jdbcs_rollback_undoes_a_write_or_fails(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        delete = 'connection.createStatement().executeUpdate("DELETE FROM t");'
        if jdbc(cluster, f"connection.setAutoCommit(false); {delete} connection.rollback();") == ["returned"]:
            assert query(cluster, "FROM t") == ["1"], "neither undone nor refused"
