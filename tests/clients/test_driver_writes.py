"""ADBC and JDBC write what they were given, once."""

import uuid
from contextlib import suppress

import pandas
import pyarrow
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc, jdbc
from harness.jdbc import needs_java
from harness.open_bugs import open_bug
from harness.site import query, warehouse


@needs_java
@open_bug("loss")
def test_a_delete_through_a_jdbc_statement_runs_once(tmp_path):
    """One call of JDBC's `Statement.executeUpdate` runs a DELETE, an UPDATE or a MERGE twice, and commits both. So
    "delete the oldest day" deletes two days, and `n = n + 10` adds 20. There is no error and no fault. The cause is
    `Call::update` in crates/flight/src/query.rs, which answers -1 for an edit. To JDBC a count of -1 means that the
    statement has rows. So the driver goes on to ask for them, and that submits the same text as a second job.
    """
    with warehouse(tmp_path) as cluster:
        make = "CREATE OR REPLACE TABLE scans AS SELECT * FROM (VALUES (1), (2), (3)) AS days(day)"
        delete = "DELETE FROM scans WHERE day = (SELECT min(day) FROM scans)"
        assert query(cluster, f"{make}; {delete}; SELECT day FROM scans ORDER BY 1") == ["2", "3"]

        query(cluster, make)
        assert jdbc(cluster, f'connection.createStatement().executeUpdate("{delete}");') == ["returned"]
        assert query(cluster, "SELECT day FROM scans ORDER BY 1") == ["2", "3"]


@open_bug("loss")
def test_a_to_sql_that_replaces_a_table_leaves_the_old_rows_or_the_new(tmp_path):
    """pandas' `to_sql(if_exists="replace")` with a frame of over 16 MiB fails, and the table is gone, with its history
    and grants. The guide offers `to_sql` beside the modes, where a replacement is one commit that keeps the table.
    pandas sends DROP TABLE and then an ingest in mode `create`, and counts on a transaction. `Call::act` in
    crates/flight/src/lib.rs has none, so the DROP stays. The frame is one batch, which is over the driver's limit
    and LARGEST_MESSAGE. The files are kept for 7 days.
    """
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        for count in 2, 3:
            pandas.DataFrame({"n": range(count)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert query(cluster, "SELECT count(*) FROM loads") == ["3"]

        with suppress(pandas.errors.DatabaseError):
            pandas.DataFrame({"n": range(2_200_000)}).to_sql("loads", connection, index=False, if_exists="replace")
        assert query(cluster, "SELECT count(*) FROM loads") in (["3"], ["2200000"])


@open_bug("loss")
def test_an_ingest_keeps_a_named_index_of_consecutive_ids(tmp_path):
    """`adbc_ingest(name, frame.set_index("id"))` succeeds, and the table has no `id`, if the ids are evenly spaced, as
    1, 2, 3 are. The guide says that an index's named levels become columns. pandas keeps such an index as a range,
    and Arrow sends that only in the schema's metadata `pandas`. `decode` in crates/tables/src/frames.rs drops that
    metadata unread. Only the Python package's `_with_named_index` keeps the promise.
    """
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection, connection.cursor() as cursor:
        frame = pandas.DataFrame({"id": [101, 102, 107], "hub": ["Leeds", "York", "Hull"]})
        cursor.adbc_ingest("uneven", frame.set_index("id"))
        assert query(cluster, "SELECT id, hub FROM uneven ORDER BY 1") == ["101,Leeds", "102,York", "107,Hull"]

        try:
            cursor.adbc_ingest("even", frame.assign(id=[101, 102, 103]).set_index("id"))
        except DriverError:
            return
        assert query(cluster, "SELECT id, hub FROM even ORDER BY 1") == ["101,Leeds", "102,York", "103,Hull"]


@open_bug("wrong")
def test_a_bound_uuid_finds_the_uuid_that_was_ingested(tmp_path):
    """A bound UUID matches no row of a column of ingested UUIDs, so `DELETE ... WHERE id <> ?` deletes the row that it
    should keep. It takes a UUID whose bytes are valid UTF-8, such as the nil one. Others are an error. A frame's
    UUID becomes text, but `read_values` in crates/coordinator/src/planning/child.rs ignores the extension type, and
    binds the 16 bytes.
    """
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        kept = uuid.UUID(int=1)
        for value in str(kept), kept:
            with connection.cursor() as cursor:
                cursor.adbc_ingest("tenants", pyarrow.table({"id": [kept, uuid.UUID(int=2)]}), mode="replace")
            with connection.cursor() as cursor, suppress(DriverError):
                cursor.execute("DELETE FROM tenants WHERE id <> ?", [value])
            assert str(kept) in query(cluster, "FROM tenants"), repr(value)


@needs_java
@open_bug("wrong")
def test_an_empty_jdbc_batch_does_not_insert_the_last_row_again(tmp_path):
    """JDBC's `executeBatch()` with nothing added, as at the end of the usual loop, inserts the last batch's row a
    second time. `Call::put` in crates/flight/src/lib.rs binds them anew, so `UnusedBindings` does not help. A
    server may be unable to tell.
    """
    with warehouse(tmp_path) as cluster:
        batch = (
            'var s = connection.prepareStatement("INSERT INTO loads VALUES (?)"); s.setString(1, "York"); '
            "s.addBatch(); s.executeBatch();"
        )
        for code in batch, batch + " s.executeBatch();":
            query(cluster, "CREATE OR REPLACE TABLE loads (hub TEXT)")
            jdbc(cluster, code)
            assert query(cluster, "FROM loads") == ["York"], code
