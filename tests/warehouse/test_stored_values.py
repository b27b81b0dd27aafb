"""A value is stored exactly, or its statement fails."""

from contextlib import suppress

import pandas
from adbc_driver_manager import Error as DriverError
from harness.command_line import alone, both, rows, sorted_answer
from harness.drivers import adbc
from harness.open_bugs import open_bug
from harness.package import package
from harness.samples import WAREHOUSE
from harness.site import query, warehouse


@open_bug("wrong")
def test_a_placeholder_without_a_value_is_no_partition(tmp_path):
    """`INSERT INTO t PARTITION (hub = ?) ...` without a value succeeds, and stores its rows under the text `$1`.
    Anywhere else that is the error "no value was given". `partition_value` in crates/sql/src/insert.rs takes a
    placeholder for a value, and `Assignment::apply` makes text of it, so `refuse_unbound` finds none in the plan.
    """
    with warehouse(tmp_path) as cluster, adbc(cluster) as connection:
        query(cluster, "CREATE TABLE loads (n BIGINT, hub TEXT) PARTITIONED BY (hub)")
        for text in "INSERT INTO loads VALUES (1, ?)", "INSERT INTO loads PARTITION (hub = ?) VALUES (1)":
            with connection.cursor() as cursor, suppress(DriverError):
                cursor.execute(text)
            assert query(cluster, "FROM loads") == [], text


@open_bug("wrong")
def test_an_appended_time_in_text_keeps_its_digits_or_fails(tmp_path):
    """`upload(mode="append")` of times as text cuts all digits past the sixth, so that two times become one. The same
    times as nanoseconds are refused. `stored_as` in crates/sql/src/insert.rs casts text to a timestamp itself,
    ahead of the writer's check that a cast loses nothing.
    """
    with warehouse(tmp_path) as cluster:
        texts = pandas.Series(["2027-01-04 10:00:00.1234561", "2027-01-04 10:00:00.1234569"])
        query(cluster, "CREATE TABLE scans (seen TIMESTAMP)")
        for times in pandas.to_datetime(texts), texts:
            with suppress(package().Error):
                package().connect(cluster.addresses[0]).upload(
                    "scans", pandas.DataFrame({"seen": times}), mode="append"
                )
            assert query(cluster, "FROM scans") == [], times.dtype


@open_bug("wrong")
def test_a_float_column_stores_a_constant_exactly_or_refuses_it(tmp_path):
    """`INSERT INTO t VALUES (1e39)` stores infinity in a FLOAT column, `1e-60` stores 0, and `16777217.0` stores
    16777216. The same values fail the job if they come from a table, or in an UPDATE. `stored_as`
    (crates/sql/src/insert.rs) casts a double to FLOAT unchecked if the query scans no table. That is meant for 0.1.
    """
    for number, value in enumerate(["0.1", "1e39", "1e-60", "16777217.0"]):
        sorted_answer(tmp_path, f"COPY (SELECT 0::FLOAT AS x WHERE false) TO 't{number}' STORED AS DELTA")
        done = alone(tmp_path, f"INSERT INTO './t{number}' VALUES ({value})")
        assert list(map(float, sorted_answer(tmp_path, f"FROM './t{number}'"))) == (
            [] if done.returncode and number else [float(value)]
        )


@open_bug("wrong")
def test_a_partition_clause_does_not_round_its_value(tmp_path):
    """`INSERT INTO t PARTITION (rate = 0.125)` stores 0.13 in a DECIMAL(3, 2). The same value in VALUES fails the job.
    `Assignment::apply` (crates/sql/src/insert.rs) casts the clause's text with a plain CAST, which rounds.
    """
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


@open_bug("wrong")
def test_a_quotient_of_integers_is_not_stored_as_a_fraction(tmp_path):
    """`UPDATE t SET rate = late / total` stores 0.0 for 1 of 4 in a DOUBLE column, and exits with 0. DuckDB and Spark
    store 0.25. With the cast to DOUBLE written out, Reweave refuses the statement. `stored_as`
    (crates/sql/src/insert.rs) leaves the cast to the column's type to the writer, so the check of quotients never
    sees it.
    """
    for name, value in [("written", "CAST(late / total AS DOUBLE)"), ("implied", "late / total")]:
        sorted_answer(tmp_path, f"COPY (SELECT 1 AS late, 4 AS total, -1::DOUBLE AS rate) TO '{name}' STORED AS DELTA")
        done = alone(tmp_path, f"UPDATE './{name}' SET rate = {value}")
        assert sorted_answer(tmp_path, f"SELECT rate FROM './{name}'") == ["-1.0" if done.returncode else "0.25"], name


@open_bug("wrong")
def test_the_length_of_a_varchar_is_enforced_or_refused(tmp_path):
    """CREATE TABLE accepts VARCHAR(3), and the column then stores eight letters. Cause: `column` in
    sql/src/warehouse/ddl.rs takes the type as CAST does, without its length.
    """
    for folder, is_too_long in both(tmp_path):
        if alone(folder, "CREATE TABLE t (code VARCHAR(3))", *WAREHOUSE).returncode != 2:
            done = alone(folder, f"INSERT INTO t VALUES ('{'Heathrow' if is_too_long else 'LHR'}')", *WAREHOUSE)
            assert rows(alone(folder, "FROM t", *WAREHOUSE)) == ([] if is_too_long else ["LHR"]), done.stderr
