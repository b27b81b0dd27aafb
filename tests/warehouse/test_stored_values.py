"""A value is stored exactly, or its statement fails."""

from contextlib import suppress
from datetime import date

import pandas
import pytest
from adbc_driver_manager import Error as DriverError
from harness.command_line import alone, both, in_warehouse, rows, sorted_answer
from harness.drivers import adbc
from harness.package import package
from harness.samples import WAREHOUSE
from harness.site import query, warehouse


def test_a_placeholder_without_a_value_is_no_partition(tmp_path):
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        query(cluster, "CREATE TABLE loads (n BIGINT, hub TEXT) PARTITIONED BY (hub)")
        for text in "INSERT INTO loads VALUES (1, ?)", "INSERT INTO loads PARTITION (hub = ?) VALUES (1)":
            with connection.cursor() as cursor, suppress(DriverError):
                cursor.execute(text)
            assert query(cluster, "FROM loads") == [], text


def test_an_appended_time_in_text_keeps_its_digits_or_fails(tmp_path):
    with warehouse(tmp_path) as cluster:
        texts = pandas.Series(["2027-01-04 10:00:00.1234561", "2027-01-04 10:00:00.1234569"])
        query(cluster, "CREATE TABLE scans (seen TIMESTAMP)")
        for times in pandas.to_datetime(texts), texts:
            with suppress(package().Error):
                package().connect(cluster.addresses[0]).upload(
                    "scans", pandas.DataFrame({"seen": times}), mode="append"
                )
            assert query(cluster, "FROM scans") == [], times.dtype


def test_a_float_column_stores_a_constant_exactly_or_refuses_it(tmp_path):
    for number, value in enumerate(["0.1", "1e39", "1e-60", "16777217.0"]):
        sorted_answer(tmp_path, f"COPY (SELECT 0::FLOAT AS x WHERE false) TO 't{number}' STORED AS DELTA")
        done = alone(tmp_path, f"INSERT INTO './t{number}' VALUES ({value})")
        assert list(map(float, sorted_answer(tmp_path, f"FROM './t{number}'"))) == (
            [] if done.returncode and number else [float(value)]
        )


def test_a_partition_clause_does_not_round_its_value(tmp_path):
    for name, rate in [("exact", "0.12"), ("finer", "0.125")]:
        sorted_answer(
            tmp_path,
            (
                f"COPY (SELECT 0 AS n, 0::DECIMAL(3, 2) AS rate WHERE false) "
                f"TO '{name}' STORED AS DELTA PARTITIONED BY (rate)"
            ),
        )
        done = alone(tmp_path, f"INSERT INTO './{name}' PARTITION (rate = {rate}) VALUES (1)")
        assert sorted_answer(tmp_path, f"SELECT rate FROM './{name}'") == (
            [] if done.returncode and name == "finer" else [rate]
        )


def test_a_quotient_of_integers_is_not_stored_as_a_fraction(tmp_path):
    for name, value in [("written", "CAST(late / total AS DOUBLE)"), ("implied", "late / total")]:
        sorted_answer(tmp_path, f"COPY (SELECT 1 AS late, 4 AS total, -1::DOUBLE AS rate) TO '{name}' STORED AS DELTA")
        done = alone(tmp_path, f"UPDATE './{name}' SET rate = {value}")
        assert sorted_answer(tmp_path, f"SELECT rate FROM './{name}'") == ["-1.0" if done.returncode else "0.25"], name


def test_the_length_of_a_varchar_is_enforced_or_refused(tmp_path):
    for folder, is_too_long in both(tmp_path):
        if alone(folder, "CREATE TABLE t (code VARCHAR(3))", *WAREHOUSE).returncode != 2:
            done = alone(folder, f"INSERT INTO t VALUES ('{'Heathrow' if is_too_long else 'LHR'}')", *WAREHOUSE)
            assert rows(alone(folder, "FROM t", *WAREHOUSE)) == ([] if is_too_long else ["LHR"]), done.stderr


def test_a_partition_clause_takes_bound_values_and_cuts_none(sql):
    sql("CREATE TABLE t (n INT, day DATE, hub INT) PARTITIONED BY (day, hub)")
    with sql.connection.cursor() as cursor:
        cursor.execute("INSERT INTO t PARTITION (day = ?, hub = ?) VALUES (1)", (date(2027, 1, 4), -3))
        cursor.fetchall()
    for clause in ["day = '2027-01-04 10:00', hub = 3", "day = '2027-01-04', hub = 3.5"]:
        with pytest.raises(DriverError, match="would change|cannot hold all"):
            sql(f"INSERT INTO t PARTITION ({clause}) VALUES (2)")
    assert sql("FROM t") == [(1, date(2027, 1, 4), -3)]


def test_a_float_column_takes_a_short_constant_in_any_statement(sql):
    sql("CREATE TABLE t (id INT, x FLOAT)", "INSERT INTO t SELECT value, 0.1 FROM range(3)")
    sql("UPDATE t SET x = 0.2 WHERE id = 1")
    sql("MERGE INTO t USING (VALUES (2, 0.3)) s (id, x) ON t.id = s.id WHEN MATCHED THEN UPDATE SET *")
    assert sql("SELECT x::TEXT FROM t ORDER BY id") == [("0.1",), ("0.2",), ("0.3",)]


def test_no_statement_stores_a_quotient_of_integers_in_a_column_of_fractions(sql):
    sql("CREATE TABLE t (rate DECIMAL(5, 2))")
    rows = "SELECT value / 4 AS rate FROM range(1, 2)"
    for statement in [
        "INSERT INTO t VALUES (1 / 4)",
        f"CREATE OR APPEND TABLE t AS {rows}",
        f"COPY ({rows}) TO '{sql.location('t')}' STORED AS DELTA",
        f"MERGE INTO t USING ({rows}) ON false WHEN NOT MATCHED THEN INSERT *",
    ]:
        with pytest.raises(DriverError, match="quotient of integers"):
            sql(statement)
        sql(statement.replace(" / ", " // "))


def test_a_column_keeps_its_length_through_later_statements(sql):
    sql("CREATE TABLE t (code CHAR(3) NOT NULL)", "ALTER TABLE t ADD COLUMN gate VARCHAR(2)")
    sql("INSERT INTO t VALUES ('LHR', 'é1')", "ALTER TABLE t ADD COLUMN IF NOT EXISTS gate VARCHAR(1)")
    for statement in ["UPDATE t SET gate = 'A12'", "INSERT OVERWRITE t VALUES ('Heathrow', NULL)"]:
        with pytest.raises(DriverError, match="varchar"):
            sql(statement)
    assert sql("INSERT INTO t FROM t", "FROM t") == [("LHR", "é1")] * 2
    sql("CREATE OR REPLACE TABLE t (code VARCHAR(8))", "INSERT INTO t VALUES ('Heathrow')")
    with pytest.raises(DriverError, match="takes no length"):
        sql("CREATE TABLE u (codes VARCHAR(3)[])")


def test_a_partition_clause_takes_a_date_without_dashes(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE t (n INT, day DATE) PARTITIONED BY (day)"))
    for day in ["2027-01-04", "20270104"]:
        rows(in_warehouse(tmp_path, f"INSERT INTO t PARTITION (day = '{day}') VALUES (1)"))
        assert rows(in_warehouse(tmp_path, "SELECT DISTINCT day FROM t")) == ["2027-01-04"]


def test_describe_shows_that_a_column_takes_no_null(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE t (note INT, id INT NOT NULL)"))
    note, key = rows(in_warehouse(tmp_path, "DESCRIBE t"))
    assert note.endswith(",YES")
    assert key.endswith(",NO"), "id is called nullable"
    listed = "SELECT is_nullable FROM information_schema.columns WHERE table_name = 't' ORDER BY ordinal_position"
    assert rows(in_warehouse(tmp_path, listed)) == ["YES", "NO"]
    [padded] = rows(in_warehouse(tmp_path, "DESCRIBE SELECT id FROM range(1) LEFT JOIN t ON false"))
    assert padded.endswith(",YES")


def test_a_time_in_a_named_zone_is_stored_as_its_cast_is(sql):
    time = "from_unixtime(0, 'Asia/Tokyo')"
    sql("CREATE TABLE t (clock TIMESTAMP, instant TIMESTAMPTZ)", f"INSERT INTO t SELECT {time} AS a, {time} AS b")
    assert sql(f"SELECT clock = {time}::TIMESTAMP, hour(clock), hour(instant) FROM t") == [(True, 9, 0)]


def test_create_or_append_refuses_another_partitioning(sql):
    statement = "CREATE OR APPEND TABLE t {} AS SELECT 1 AS a, 2 AS b"
    sql(*map(statement.format, ["PARTITIONED BY (a)", "PARTITIONED BY (A)", ""]))
    with pytest.raises(DriverError, match="is partitioned by"):
        sql(statement.format("PARTITIONED BY (b)"))
    assert sql("SELECT count(*) FROM t") == [(3,)]
