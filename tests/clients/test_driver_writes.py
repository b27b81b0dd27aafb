"""ADBC and JDBC write what they were given, once."""

import datetime
import uuid
from contextlib import suppress

import pandas
import polars
import pyarrow
import pytest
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


@needs_java
@open_bug("wrong", shows="neither undone nor refused")
def test_jdbcs_rollback_undoes_a_write_or_fails(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        delete = 'connection.createStatement().executeUpdate("DELETE FROM t");'
        if jdbc(cluster, f"connection.setAutoCommit(false); {delete} connection.rollback();") == ["returned"]:
            assert query(cluster, "FROM t") == ["1"], "neither undone nor refused"


@needs_java
def test_a_jdbc_url_with_another_schema_is_refused(tmp_path):
    delete = """DriverManager.getConnection("jdbc:arrow-flight-sql://" + words[0] + "/?useEncryption=false&%s")
        .createStatement().executeUpdate("DELETE FROM t");"""
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        for setting in "schema=staging", "currentSchema=staging", "database=other":
            said = jdbc(cluster, delete % setting)
            assert query(cluster, "FROM t") == ["1"] and "cannot have the setting" in said[0], said
        assert jdbc(cluster, delete % "schema=public&database=reweave") == ["returned"]
        assert query(cluster, "FROM t") == []


@needs_java
@open_bug("loss", shows="public's table was emptied")
def test_jdbcs_set_schema_is_obeyed_or_fails(tmp_path):
    """The driver tells no server of it. See test_driver_limits.py."""
    with warehouse(tmp_path) as cluster:
        for statement in "CREATE SCHEMA staging", "CREATE TABLE staging.t (n INT)", "CREATE TABLE t AS SELECT 1 AS n":
            query(cluster, statement)
        jdbc(cluster, 'connection.setSchema("staging"); connection.createStatement().executeUpdate("DELETE FROM t");')
        assert query(cluster, "FROM t") == ["1"], "public's table was emptied"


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


def prepared(statement, *setters):
    """Java that runs it, and prints how many rows it has changed. A setter is such as `Int(7)`."""
    values = "".join(f"s.set{it.replace('(', f'({at}, ', 1)};" for at, it in enumerate(setters, 1))
    return f"""try {{ var s = connection.prepareStatement("{statement}"); {values}
        System.out.println(s.executeUpdate()); }} catch (SQLException error) {{ System.out.println("refused"); }}"""


@needs_java
def test_jdbc_stores_bound_numbers_truths_and_bytes(tmp_path):
    columns = "k BIGINT, n SMALLINT, x DOUBLE, f FLOAT, m DECIMAL(20, 2), b BOOLEAN, y BYTEA, s TEXT, d DATE"
    amount = 'BigDecimal(new java.math.BigDecimal("123456789012345678.29"))'
    values = ["Int(7)", "Double(0.1)", "Float(0.5f)", amount, "Boolean(true)", "Bytes(new byte[] {1})"]
    texts = ['String("a")', 'String("2027-01-04")']
    merge = """MERGE INTO t USING (SELECT ? AS k, ? AS n) s ON t.k = s.k WHEN MATCHED THEN UPDATE SET n = s.n, x = ?
        WHEN NOT MATCHED THEN INSERT (k, n) VALUES (s.k, s.n)""".replace("\n", "")
    statements = [
        prepared(f"INSERT INTO t VALUES (?{', ?' * 8})", "Long(1L << 52)", *values, *texts),
        prepared("INSERT INTO t (n, k) VALUES (?, ?), (?, ?)", "Null(Types.INTEGER)", "Int(2)", "Long(1)", "Int(3)"),
        prepared("INSERT INTO t (k, x) SELECT ?, ?", "Int(4)", "Int(4)"),
        prepared("UPDATE t SET n = ?, f = ? WHERE k = ?", "Int(-2)", "Double(0.1)", "Int(2)"),
        prepared(merge, "Int(3)", "Int(30)", "Double(1.5)"),
        prepared(merge, "Int(5)", "Int(50)", "Double(1.5)"),
        prepared("INSERT INTO t (k) VALUES (CAST(? AS BIGINT))", f'String("{2**60 + 1}")'),
    ]
    with warehouse(tmp_path) as cluster:
        query(cluster, f"CREATE TABLE t ({columns})")
        assert jdbc(cluster, "".join(statements)) == [*"1211111", "returned"]
        assert query(cluster, "SELECT k, n, x, f FROM t WHERE m IS NULL ORDER BY k") == [
            "2,-2,,0.1",
            "3,30,1.5,",
            "4,,4.0,",
            "5,50,,",
            f"{2**60 + 1},,,",
        ]
        assert query(cluster, "FROM t WHERE b") == [f"{2**52},7,0.1,0.5,123456789012345678.29,true,01,a,2027-01-04"]


@needs_java
def test_jdbc_stores_no_number_that_is_only_close_to_the_bound_one(tmp_path):
    changed = [("k", "Double(1.5)"), ("k", "Long((1L << 60) + 1)"), ("n", "Double(1.5)"), ("n", "Int(70000)")]
    forms = "INSERT INTO t (%s) VALUES (?)", "UPDATE t SET %s = ?"
    statements = [prepared(form % column, value) for form in forms for column, value in changed]
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT 0 AS k, 0::SMALLINT AS n")
        assert jdbc(cluster, "".join(statements)) == ["refused"] * 8 + ["returned"]
        assert query(cluster, "FROM t") == ["0,0"]


@needs_java
def test_a_float_column_does_not_round_the_other_uses_of_a_bound_number(tmp_path):
    twice = "INSERT INTO t (%s) SELECT p, p FROM (SELECT ? AS p)"
    statements = [
        prepared(twice % "x, f", "Double(0.1)"),
        prepared(twice % "k, f", "Long(1234)"),
        prepared("INSERT INTO t (f) VALUES (?)", "Float(1234.5678f)"),
        prepared("INSERT INTO t (f) VALUES (?)", "Double(1e40)"),
        prepared("INSERT INTO t (x, f) SELECT p * 1000000, p FROM (SELECT ? AS p)", "Double(1234.5678)"),
        prepared(twice % "k, f", "Long(123456789)"),
        prepared(twice % "k, x", "Long((1L << 60) + 1)"),
    ]
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t (k BIGINT, x DOUBLE, f FLOAT)")
        assert jdbc(cluster, "".join(statements)) == [*"111", *["refused"] * 4, "returned"]
        assert query(cluster, "FROM t ORDER BY f") == [",0.1,0.1", "1234,,1234.0", ",,1234.5677"]


@needs_java
@open_bug("wrong", shows="the date is a number")
def test_jdbc_does_not_store_a_bound_date_as_a_number(tmp_path):
    """The driver sends a date's days as it would that number."""
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t (parcels INT)")
        jdbc(cluster, prepared("INSERT INTO t VALUES (?)", 'Date(java.sql.Date.valueOf("2027-01-05"))'))
        assert query(cluster, "FROM t") == [], "the date is a number"


@needs_java
@open_bug("promise", shows="refused")
def test_jdbc_stores_a_bound_date(tmp_path):
    """No type lets the driver take both. See test_driver_limits.py."""
    values = 'String("2027-01-04")', 'Date(java.sql.Date.valueOf("2027-01-04"))'
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t (day DATE)")
        said = jdbc(cluster, "".join(prepared("INSERT INTO t VALUES (?)", it) for it in values))
        assert said == ["1", "1", "returned"]


@needs_java
def test_jdbc_takes_no_number_like_20270105_for_a_date(tmp_path):
    values = "Int(20270105)", 'Date(java.sql.Date.valueOf("9999-12-31"))'
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT DATE '2027-01-06' AS day")
        said = jdbc(cluster, "".join(prepared("DELETE FROM t WHERE day < ?", it) for it in values))
        assert said == ["refused", "1", "returned"]


@needs_java
@open_bug("promise", shows="still runs")
def test_jdbc_cancels_a_write(tmp_path):
    """The driver tells no server of it. See test_driver_limits.py."""
    code = """var s = connection.createStatement();
        var call = new Thread(() -> { try { s.execute("%s"); s.getResultSet().next(); } catch (Exception error) {} });
        call.start();
        for (int tries = 0; tries < %d && call.isAlive(); tries++) { call.join(1000); s.cancel(); }
        System.out.println(call.isAlive() ? "still runs" : "stopped");"""
    endless = "SELECT max(value * 3) FROM range(3000000000000)"
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t AS SELECT 1 AS n")
        assert "stopped" in jdbc(cluster, code % (endless, 90)), "the control fails"
        assert jdbc(cluster, code % (f"DELETE FROM t WHERE n < ({endless})", 8))[0] == "stopped"
