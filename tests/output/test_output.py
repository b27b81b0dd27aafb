"""A COPY replaces a Delta table in one commit that other programs read, and leaves nothing else behind."""

from datetime import date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import unquote

import deltalake
import polars
import pyarrow as pa
import pyarrow.parquet
import pytest
from harness import Cluster, assert_same_rows, connect, job_files, read_delta, wait_for

REDEFINE = "OPTIONS ('overwrite_schema' 'true')"


def copy(query, location, clauses=""):
    return f"COPY ({query}) TO '{location}' STORED AS DELTA {clauses};"


def numbers(first, last):
    return f"SELECT value AS n FROM generate_series({first}, {last})"


def check_readers(expected, location):
    for table in (read_delta(location), polars.read_delta(str(location)).to_arrow()):
        assert_same_rows(expected, table.select(expected.column_names))


def parquet_of(rows, tmp_path):
    pa.parquet.write_table(rows, tmp_path / "t.parquet", row_group_size=500)
    return f"CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION '{tmp_path}/t.parquet';"


def test_every_type_is_read_back(cluster, tmp_path):
    rows = pa.table(
        {
            "tiny": pa.array([-128, None], pa.int8()),
            "big": [2**63 - 1, None],
            "unsigned": pa.array([2**32 - 1, None], pa.uint32()),
            "real": pa.array([1.5, None], pa.float32()),
            "double": [float("inf"), None],
            "money": pa.array([Decimal("12345678901234567890.12"), None], pa.decimal128(30, 2)),
            "Text": ["naïve 📦", None],
            "bytes": [b"\x00\xff", None],
            "flag": [True, None],
            "day": [date(1900, 1, 1), None],
            "naive": pa.array([datetime(2027, 1, 4, 1, 2, 3, 456789), None], pa.timestamp("ns")),
            "zoned": pa.array([datetime(2027, 1, 4), None], pa.timestamp("ms", "UTC")),
            "list": [[1, None, 3], None],
            "record": [{"a": 1, "b": "x"}, None],
        }
    )
    cluster.run(parquet_of(rows, tmp_path) + copy("SELECT * FROM t", tmp_path / "out"))
    check_readers(rows, tmp_path / "out")


def test_polars_reads_the_nightly_report(cluster, data, tmp_path):
    cluster.run(job_files("nightly"), parameters={"input": data.folder, "output": tmp_path / "out"})
    check_readers(data.answer("nightly"), tmp_path / "out")


def test_a_partitioned_table(cluster, tmp_path):
    names = ["plain", "a/b", "a b", "50%", "x=y", "é", None]
    rows = pa.table({"n": range(7000), "name": names * 1000, "day": [date(2027, 1, 1 + n % 3) for n in range(7000)]})
    script = parquet_of(rows, tmp_path) + copy("SELECT * FROM t", tmp_path / "out", "PARTITIONED BY (name, day)")
    cluster.run(script, options={"task_bytes": 20_000})
    check_readers(rows, tmp_path / "out")
    assert deltalake.DeltaTable(tmp_path / "out").metadata().partition_columns == ["name", "day"]

    again = f"CREATE EXTERNAL TABLE out STORED AS DELTA LOCATION '{tmp_path}/out'; SELECT n, name, day FROM out"
    assert_same_rows(rows, cluster.query(again).rows)


def test_statistics_let_readers_skip_files_but_never_rows(cluster, tmp_path):
    rows = pa.table({"n": range(5000), "name": [f"{'x' * 70}{n:05}" for n in range(5000)]})
    cluster.run(parquet_of(rows, tmp_path) + copy("SELECT * FROM t", tmp_path / "out"), options={"task_bytes": 20_000})
    table = deltalake.DeltaTable(tmp_path / "out")
    for column, value in [("n", 0), ("n", 4999), ("name", rows["name"][4999].as_py())]:
        assert len(table.to_pyarrow_table(filters=[(column, "=", value)])) == 1


def test_no_rows_replace_the_table_too(cluster, tmp_path):
    cluster.run(copy(numbers(1, 10), tmp_path / "out"))
    cluster.run(copy(numbers(1, 10) + " WHERE value < 0", tmp_path / "out"))
    check_readers(pa.table({"n": pa.array([], pa.int64())}), tmp_path / "out")


def test_a_reader_of_the_old_version_can_finish(cluster, tmp_path):
    output = tmp_path / "out"
    cluster.run(copy(numbers(1, 1000), output))
    opened_before = deltalake.DeltaTable(output).to_pyarrow_dataset()
    result = cluster.run(copy("SELECT 'other columns' AS text", output, REDEFINE))

    assert result.events.of("job_committed", version=1)
    check_readers(pa.table({"text": ["other columns"]}), output)
    assert_same_rows(pa.table({"n": range(1, 1001)}), opened_before.to_table())
    assert_same_rows(pa.table({"n": range(1, 1001)}), read_delta(output, version=0))


def test_it_replaces_another_programs_table_which_can_then_go_on(cluster, tmp_path):
    output = tmp_path / "out"
    deltalake.write_deltalake(output, pa.table({"n": [-1, -2], "part": ["a b", "c"]}), partition_by=["part"])
    deltalake.DeltaTable(output).create_checkpoint()
    cluster.run(copy(numbers(1, 3), output, REDEFINE))
    deltalake.write_deltalake(output, pa.table({"n": [4]}), mode="append")
    check_readers(pa.table({"n": [1, 2, 3, 4]}), output)


def test_a_job_may_replace_the_table_that_it_reads(cluster, tmp_path):
    output = tmp_path / "out"
    cluster.run(copy(numbers(1, 3), output))
    cluster.run(
        f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{output}';" + copy("SELECT n * 2 AS n FROM t", output)
    )
    check_readers(pa.table({"n": [2, 4, 6]}), output)


@pytest.mark.parametrize("fails", [False, True], ids=["committed", "failed"])
def test_a_job_leaves_no_shuffle_files_and_no_stray_output(tmp_path, fails):
    rows = pa.table({"n": range(100_000)})
    output = tmp_path / "out"
    divisor = "n - 99999" if fails else "1"
    query = f"SELECT n, count(*) // ({divisor}) AS ones FROM t GROUP BY n"
    with Cluster(tmp_path) as cluster:

        def files_of_workers():
            return {file for node in cluster.workers.values() for file in node.folder.rglob("*") if file.is_file()}

        before = files_of_workers()
        cluster.run(copy(numbers(1, 3), output))
        script = parquet_of(rows, tmp_path) + copy(query, output, REDEFINE)
        result = cluster.run(script, options={"task_bytes": 20_000}, code=int(fails))
        assert result.events.of("task_finished", stage=0)

        wait_for(lambda: files_of_workers() == before, "the shuffle files to go")
        versions = range(deltalake.DeltaTable(output).version() + 1)
        listed = {
            Path(unquote(uri)).name for v in versions for uri in deltalake.DeltaTable(output, version=v).file_uris()
        }
        wait_for(lambda: {file.name for file in output.iterdir()} == listed | {"_delta_log"}, "stray output to go")
    expected = "FROM range(1, 4)" if fails else "SELECT *, 1 FROM range(100000)"
    assert_same_rows(connect().sql(expected), read_delta(output))


def test_a_select_with_a_large_result_keeps_its_order(cluster, data):
    script = job_files("nightly")[0].read_text() + "SELECT scan_id, scanner FROM scans ORDER BY scanner DESC, scan_id"
    result = cluster.query(script, parameters={"input": data.folder}, options={"task_bytes": 2_000_000})
    expected = data.connect().sql("SELECT scan_id, scanner FROM scans ORDER BY scanner DESC, scan_id").to_arrow_table()
    assert result.rows.to_pydict() == expected.to_pydict()


@pytest.mark.parametrize("value", ["d", "[d]"])
def test_a_decimal_longer_than_its_type_is_not_committed(cluster, tmp_path, value):
    too_long = pa.array([Decimal(100)], pa.decimal128(3, 0)).view(pa.decimal128(2, 0))
    script = parquet_of(pa.table({"d": too_long}), tmp_path) + copy(f"SELECT {value} AS v FROM t", tmp_path / "out")
    assert "v does not fit" in cluster.run(script, code=1).stderr
    assert not list((tmp_path / "out").rglob("*.json"))
