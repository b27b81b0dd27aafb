"""Delta tables that Spark wrote read as Spark reads them, and a query opens only the files that it needs.

`spark/make_tables.py` made the tables and Spark's answers.
"""

import errno
import json
import os
import shutil
from datetime import datetime, timezone
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet
import pytest
from faults import FailingCalls
from harness import assert_same_rows, connect, read_delta, run_local
from harness.delta import actions, commit, set_property

SPARK = Path(__file__).parents[1] / "spark"
FAILED, BAD_SCRIPT = 1, 2


@pytest.fixture
def tables(tmp_path):
    """A copy of Spark's tables, in which the shallow clone points at the copy of its source."""
    folder = shutil.copytree(SPARK / "tables", tmp_path / "spark tables")
    for checkpoint in folder.glob("shallow_clone/_delta_log/*checkpoint*"):
        checkpoint.unlink()
    for file in folder.glob("shallow_clone/_delta_log/*.json"):
        file.write_text(file.read_text().replace("/tmp/reweave-spark-tables", str(folder).replace(" ", "%20")))
    return folder


def select(table, rest="SELECT * FROM t", **options):
    given = "OPTIONS ({})".format(", ".join(f"'{name}' '{value}'" for name, value in options.items()))
    return f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{table}' {given if options else ''}; {rest}"


def answer(name):
    return pa.parquet.read_table(SPARK / "answers" / f"{name}.parquet")


@pytest.mark.parametrize("task_bytes", [20_000, 10**9])
@pytest.mark.parametrize("name", sorted(file.stem for file in (SPARK / "answers").iterdir()))
def test_a_table_reads_as_spark_reads_it(cluster, tables, name, task_bytes):
    table, _, version = name.partition("@")
    how, options = {"options": {"task_bytes": task_bytes}}, {"version": version} if version else {}
    rows = cluster.query(select(tables / table, **options), **how).rows
    assert rows.column_names == answer(name).column_names
    assert_same_rows(answer(name), rows)
    count = cluster.query(select(tables / table, "SELECT count(*) AS n FROM t", **options), **how).rows
    assert count["n"].to_pylist() == [len(answer(name))]


@pytest.mark.parametrize(
    ("name", "condition", "key", "expected"),
    [
        ("row_groups", "id IN (889, 890, 2813, 2814)", "id", [889] * 10 + [2814] * 10),
        ("mapped_by_name", 'price = 39 AND "The Part" = 1', "price", [39]),
        ("mapped_by_id", "price < 2 OR name IS NOT NULL", "price", [0, 1, 7]),
        ("statistics", f"name = '{'x' * 40}a'", "id", [1]),
        ("statistics", f"name = '{'x' * 32}📦'", "id", [2]),
        ("statistics", "at > TIMESTAMP '2027-01-04 08:00:00.000500'", "id", [1]),
        ("statistics", "at = TIMESTAMP '1969-12-31 23:59:59.999500'", "id", [2]),
        ("statistics", "CAST(at AS TIME) > TIME '23:00:00'", "id", [2]),
        ("statistics", "ratio > 1", "id", [1]),
        ("statistics", "price IS NULL", "id", [3]),
    ],
)
def test_statistics_never_skip_a_row(cluster, tables, name, condition, key, expected):
    rows = cluster.query(select(tables / name, f"SELECT {key} FROM t WHERE {condition} ORDER BY 1")).rows
    assert rows[key].to_pylist() == expected


@pytest.mark.parametrize("start", ["a" * 32, "a"])
def test_a_bound_that_an_old_spark_cut_does_not_hide_an_emoji(cluster, tmp_path, start):
    """It ended a text that it cut with U+FFFD, which sorts before the character that it stands for."""
    deltalake.write_deltalake(tmp_path, pa.table({"note": [f"{start}😀"]}))
    (added,) = actions(tmp_path, 0, "add")
    bounds = {"numRecords": 1, "minValues": {"note": start}, "maxValues": {"note": f"{start}\ufffd"}}
    commit(tmp_path, {"add": added | {"stats": json.dumps(bounds)}})
    assert len(cluster.query(select(tmp_path, f"SELECT * FROM t WHERE note = '{start}😀'")).rows) == 1


@pytest.mark.parametrize("bound", ["1900-01-01T00:09:21.000+00:09", "1899-12-31T23:15:30.000-00:44"])
def test_a_bound_whose_offset_lacks_its_seconds_hides_no_row(cluster, tmp_path, bound):
    """Paris was 9 minutes and 21 seconds ahead, and Monrovia 44 and a half behind. Spark has written only the minutes."""
    deltalake.write_deltalake(tmp_path, pa.table({"since": pa.array([-2208988800_000000], pa.timestamp("us", "UTC"))}))
    (added,) = actions(tmp_path, 0, "add")
    bounds = {"numRecords": 1, "minValues": {"since": bound}, "maxValues": {"since": bound}}
    commit(tmp_path, {"add": added | {"stats": json.dumps(bounds)}})
    assert len(cluster.query(select(tmp_path, "SELECT * FROM t WHERE since = '1900-01-01'")).rows) == 1


@pytest.mark.parametrize("version", [1, 2])
def test_an_empty_commit_file_is_damage_unless_a_checkpoint_stands_for_it(cluster, tmp_path, version):
    """A crash leaves that of a commit which was not synced."""
    for n in range(3):
        deltalake.write_deltalake(tmp_path, pa.table({"n": [n]}), mode="append")
    text = (file := tmp_path / f"_delta_log/{version:020}.json").read_text()
    file.write_text("")
    assert f"version {version} is empty" in cluster.run(select(tmp_path), code=FAILED).stderr
    for blank in "\n", " \r\n" * 300:
        file.write_text(blank)
        assert f"{file.name} is blank" in cluster.run(select(tmp_path), code=FAILED).stderr
    file.write_text(text)
    deltalake.DeltaTable(tmp_path).create_checkpoint()
    file.write_text("")
    assert len(cluster.query(select(tmp_path)).rows) == 3


@pytest.mark.parametrize("writer", ["deltalake", "reweave"])
def test_a_lookup_opens_only_the_files_that_can_hold_its_key(cluster, tmp_path, writer):
    table = tmp_path / "t"
    for first in range(0, 100, 10):
        query = f"SELECT value AS id, 'key ' || lpad(value || '', 2, '0') AS key FROM range({first}, {first + 10})"
        if writer == "deltalake":
            deltalake.write_deltalake(table, cluster.query(query).rows, mode="append")
        else:
            cluster.run(f"COPY ({query}) TO '{table}' STORED AS DELTA OPTIONS ('mode' 'append')")
        if first == 50:
            deltalake.DeltaTable(table).create_checkpoint()
    for file in table.glob("*.parquet"):
        if pa.parquet.read_table(file)["id"][0].as_py() not in (40, 70):
            file.unlink()

    both = "SELECT id FROM t WHERE id = 42 UNION ALL SELECT (SELECT max(id) FROM t WHERE key IN ('key 77', 'z'))"
    assert sorted(cluster.query(select(table, both)).rows["id"].to_pylist()) == [42, 77]
    assert len(cluster.query(select(table, "SELECT * FROM t WHERE id IS NULL OR id > 500")).rows) == 0
    assert "deleted" in cluster.query(select(table, "SELECT * FROM t WHERE id = 5"), code=FAILED).stderr


def test_an_older_version_by_time(cluster, tmp_path):
    for day in (1, 2, 3):
        deltalake.write_deltalake(tmp_path, pa.table({"day": [day]}), mode="overwrite")
        noon = datetime(2020, 1, day, 12, tzinfo=timezone.utc).timestamp()
        os.utime(tmp_path / "_delta_log" / f"{day - 1:020}.json", (noon, noon))
    for time, day in [
        ("2020-01-02T12:00:00Z", 2),
        ("2020-01-02T12:30:00+01:00", 1),
        ("2020-01-03", 2),
        ("2021-01-01", 3),
    ]:
        assert cluster.query(select(tmp_path, timestamp=time)).rows["day"].to_pylist() == [day]
    assert "no version as of 2020-01-01" in cluster.query(select(tmp_path, timestamp="2020-01-01"), code=FAILED).stderr
    assert "its newest is 2" in cluster.query(select(tmp_path, version=3), code=FAILED).stderr
    for options in [{"version": -1}, {"timestamp": "noon"}, {"version": 1, "timestamp": "2021-01-01"}, {"as_of": 1}]:
        cluster.query(select(tmp_path, **options), code=BAD_SCRIPT)

    # An older version can be restored.
    cluster.run(select(tmp_path, f"COPY t TO '{tmp_path}' STORED AS DELTA", version=0))
    assert read_delta(tmp_path)["day"].to_pylist() == [1]


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_bytes(file.read_bytes()[:-6] + b"oops!!")])
def test_a_damaged_deletion_vector_fails_the_job(cluster, tables, harm):
    for file in tables.glob("row_groups/deletion_vector*"):
        harm(file)
    assert "deletion_vector" in cluster.query(select(tables / "row_groups"), code=FAILED).stderr


def test_a_partition_with_deletion_vectors_is_replaced(cluster, tables):
    table = tables / "deletion_vectors"
    copy = f"COPY (SELECT * FROM t WHERE part = 1 AND id < 9) TO '{table}' STORED AS DELTA"
    cluster.run(select(table, f"{copy} OPTIONS ('mode' 'overwrite_partitions')"))
    kept = [row["id"] for row in answer("deletion_vectors").to_pylist() if row["part"] == 0 or row["id"] < 9]
    rows = deltalake.QueryBuilder().register("t", deltalake.DeltaTable(table)).execute("SELECT id FROM t").read_all()
    assert sorted(pa.table(rows)["id"].to_pylist()) == sorted(kept)


@pytest.mark.parametrize(("name", "feature"), [("mapped_by_name", "column mapping"), ("newer_features", "uses ")])
def test_a_table_that_cannot_be_written_is_refused_by_name(cluster, tables, name, feature):
    before = sorted(tables.rglob("*"))
    result = cluster.run(select(tables / name, f"COPY t TO '{tables / name}' STORED AS DELTA"), code=FAILED)
    assert feature in result.stderr and not result.events.of("task_started")
    assert sorted(tables.rglob("*")) == before


def test_sparks_constraint_is_enforced(cluster, tables):
    def append(code):
        copy = f"COPY (SELECT 2 AS id, '{code}' AS code, '2027-01-02' AS day) TO '{tables}/constrained' STORED AS DELTA"
        return f"{copy} OPTIONS ('mode' 'append')"

    cluster.run(append("xyz"))
    assert "constraint sane" in cluster.run(append("wxyz"), code=FAILED).stderr


def test_the_log_has_the_statistics_of_what_was_written(cluster, tmp_path):
    query = """SELECT value AS n, nullif('k' || value, 'k2') AS key, CAST(value / 4.0 AS DECIMAL(30, 2)) AS price,
        CAST(value AS DOUBLE) AS ratio, CAST(CASE value WHEN 2 THEN 'NaN' ELSE '1' END AS DOUBLE) AS odd, NULL AS nothing,
        DATE '2027-01-04' AS day, TIMESTAMP '2027-01-04 08:00:00.000900' AS at, [value] AS list FROM range(1, 4)"""
    cluster.run(f"COPY ({query}) TO '{tmp_path}' STORED AS DELTA")
    add = json.loads((tmp_path / "_delta_log" / f"{0:020}.json").read_text().splitlines()[-1])["add"]
    day = {"day": "2027-01-04"}
    assert json.loads(add["stats"]) == {
        "numRecords": 3,
        "minValues": {"n": 1, "key": "k1", "price": 0.25, "ratio": 1, **day, "at": "2027-01-04T08:00:00.000"},
        "maxValues": {"n": 3, "key": "k3", "price": 0.75, "ratio": 3, **day, "at": "2027-01-04T08:00:00.001"},
        "nullCount": {"n": 0, "key": 1, "price": 0, "ratio": 0, "odd": 0, "nothing": 3, "day": 0, "at": 0},
    }
    assert connect().sql(f"SELECT n FROM '{tmp_path}/*.parquet' WHERE odd > 1").fetchall() == [(2,)]


@pytest.mark.parametrize(("clause", "files"), [("", 1), ("PARTITIONED BY (part)", 2)])
def test_many_small_tasks_do_not_make_many_small_files(cluster, tmp_path, clause, files):
    rows = pa.table({"n": range(1_200_000), "part": [0, 1] * 600_000})
    pa.parquet.write_table(rows, tmp_path / "rows.parquet", row_group_size=100_000)
    result = cluster.run(f"COPY (SELECT * FROM '{tmp_path}/rows.parquet') TO '{tmp_path}/t' STORED AS DELTA {clause}")
    assert len(result.events.of("task_finished")) > 3
    assert len(deltalake.DeltaTable(tmp_path / "t").file_uris()) == files
    assert_same_rows(rows, read_delta(tmp_path / "t"))


@pytest.mark.parametrize(("rows", "counts"), [(300_000, (12, 365, 20_000)), (20_000, (10**9, 10**8))])
def test_output_is_about_as_small_as_duckdbs(cluster, tmp_path, rows, counts):
    numbers = ", ".join(f"CAST(hash(i, {count}) % {count} AS BIGINT) * 7919 AS n{count}" for count in counts)
    connect().sql(f"COPY (SELECT {numbers} FROM range({rows}) t(i)) TO '{tmp_path}/rows.parquet'")
    cluster.run(f"COPY (SELECT * FROM '{tmp_path}/rows.parquet') TO '{tmp_path}/t' STORED AS DELTA")
    written = sum(file.stat().st_size for file in tmp_path.glob("t/*.parquet"))
    assert written <= 1.15 * (tmp_path / "rows.parquet").stat().st_size


def test_a_filter_that_keeps_few_rows_of_many_makes_one_file(cluster, tmp_path):
    connect().sql(f"COPY (SELECT i, i % 1000 AS key FROM range(12000000) t(i)) TO '{tmp_path}/rows.parquet'")
    cluster.run(f"COPY (SELECT * FROM '{tmp_path}/rows.parquet' WHERE key = 7) TO '{tmp_path}/t' STORED AS DELTA")
    assert len(deltalake.DeltaTable(tmp_path / "t").file_uris()) == 1
    assert read_delta(tmp_path / "t")["i"].to_pylist() == list(range(7, 12_000_000, 1000))


def map_by_name(table, mode, **physical_names):
    """What Spark's ALTER TABLE leaves: only these columns, each with the physical name that it had before."""
    (metadata,) = actions(table, 0, "metaData")
    fields = [
        {
            "name": name,
            "type": "long",
            "nullable": True,
            "metadata": {"delta.columnMapping.id": number, "delta.columnMapping.physicalName": physical},
        }
        for number, (name, physical) in enumerate(physical_names.items(), 1)
    ]
    logical_names = {physical: name for name, physical in physical_names.items()}
    metadata["schemaString"] = json.dumps({"type": "struct", "fields": fields})
    metadata["partitionColumns"] = [logical_names[name] for name in metadata["partitionColumns"]]
    metadata["configuration"] = {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "2"}
    commit(table, {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}, {"metaData": metadata})


def test_a_column_mapping_mode_of_none_is_known_in_any_case(cluster, tmp_path):
    """Spark keeps a property's value as it was typed."""
    deltalake.write_deltalake(tmp_path, pa.table({"a": [1], "b": [2]}))
    set_property(tmp_path, "delta.columnMapping.mode", "None")
    assert cluster.query(select(tmp_path)).rows.to_pylist() == [{"a": 1, "b": 2}]


@pytest.mark.parametrize("partition_by", [None, ["b"]])
def test_files_are_skipped_by_physical_names_when_the_mode_is_in_capitals(cluster, tmp_path, partition_by):
    """Column a was dropped, and b was renamed to a."""
    deltalake.write_deltalake(tmp_path, pa.table({"a": [1], "b": [100], "n": [7]}), partition_by=partition_by)
    map_by_name(tmp_path, "NAME", a="b", n="n")
    assert cluster.query(select(tmp_path, "SELECT * FROM t WHERE a = 100")).rows.to_pylist() == [{"a": 100, "n": 7}]


def test_a_physical_name_is_matched_in_any_case(cluster, tmp_path):
    """A table that was converted from Parquet keeps its files, however they spell its columns."""
    deltalake.write_deltalake(tmp_path, pa.table({"id": [7], "n": [1]}))
    (added,) = actions(tmp_path, 0, "add")
    pa.parquet.write_table(pa.table({"Id": [7], "n": [1]}), tmp_path / added["path"])
    commit(tmp_path, {"add": added | {"size": (tmp_path / added["path"]).stat().st_size}})
    assert cluster.query(select(tmp_path)).rows.to_pylist() == [{"id": 7, "n": 1}]
    map_by_name(tmp_path, "name", id="id", n="n")
    assert cluster.query(select(tmp_path)).rows.to_pylist() == [{"id": 7, "n": 1}]


def test_a_partition_value_is_matched_to_its_column_in_any_case(cluster, tmp_path):
    deltalake.write_deltalake(tmp_path, pa.table({"hub": [7], "n": [1]}), partition_by=["hub"])
    commit(tmp_path, {"add": actions(tmp_path, 0, "add")[0] | {"partitionValues": {"HUB": "7"}}})
    assert cluster.query(select(tmp_path)).rows.to_pylist() == [{"hub": 7, "n": 1}]


@pytest.mark.parametrize("size", [1 << 45, 1 << 62])
def test_one_wrong_size_in_the_log_fails_the_job_before_any_task(cluster, tmp_path, size):
    """The file is not among those whose footers are sampled."""
    deltalake.write_deltalake(tmp_path, pa.table({"p": range(300), "n": range(300)}), partition_by=["p"])
    wrong = sorted(actions(tmp_path, 0, "add"), key=lambda added: added["path"])[1]
    commit(tmp_path, {"add": wrong | {"size": size}})
    result = cluster.query(select(tmp_path), code=FAILED)
    assert wrong["path"] in result.stderr and not result.events.of("task_started")


@pytest.mark.parametrize("error, times, code", [(errno.EIO, 3, 0), (errno.EACCES, None, FAILED)])
def test_a_commit_that_cannot_be_looked_at_is_not_left_out(tmp_path, error, times, code):
    """The query waits for an error that passes, and fails on one that stays. It must not answer from the version before."""
    for n in (1, 2):
        deltalake.write_deltalake(tmp_path / "t", pa.table({"n": [n]}), mode="append")
    faults = FailingCalls(tmp_path, fail="stat */_delta_log/*01.json", times=times, error=error)
    result = run_local(tmp_path, f"SELECT n FROM '{tmp_path}/t/'", workers=1, env=faults.env, code=code)
    assert faults.struck and (code != 0 or len(result.rows) == 2)


@pytest.mark.parametrize("value", [7, 0.5, "a", True, datetime(2027, 1, 4)], ids=str)
def test_nulls_that_deltalake_did_not_count_are_found(cluster, tmp_path, value):
    (table := tmp_path / "t").mkdir()
    pyarrow.parquet.write_table(pa.table({"x": [value, None]}), table / "a.parquet", write_statistics=False)
    pyarrow.parquet.write_table(pa.table({"x": [value]}), table / "counted.parquet")
    deltalake.convert_to_deltalake(table)
    # A query that did not skip this file would fail.
    (table / "counted.parquet").unlink()
    assert cluster.query(select(table, "SELECT x FROM t WHERE x IS NULL")).rows["x"].to_pylist() == [None]
