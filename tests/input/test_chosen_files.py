"""A location gives the files that belong to it, and no others."""

import json

import pyarrow as pa
import pytest
from harness.command_line import alone, answer, both, folder_of, right_or_refused, rows


def write_stream(folder):
    """A stream's folder, as Spark leaves it when a batch has failed and run again. Each id is committed once."""
    import pyarrow.parquet as pq

    for name in ["_spark_metadata", "day=1"]:
        (folder / name).mkdir(parents=True)
    for name in ["failed", "good"]:
        pq.write_table(pa.table({"id": [1, 2]}), folder / f"day=1/part-00000-{name}.parquet")
    good = folder / "day=1/part-00000-good.parquet"
    entry = dict(
        path=good.as_uri(),
        size=good.stat().st_size,
        isDir=False,
        modificationTime=0,
        blockReplication=1,
        blockSize=1,
        action="add",
    )
    (folder / "_spark_metadata/0").write_text(f"v1\n{json.dumps(entry)}")


def test_one_partition_of_a_stream_leaves_out_a_failed_batch(tmp_path):
    for folder, names_partition in both(tmp_path):
        write_stream(folder / "stream")
        done = alone(folder, f"SELECT id FROM 'stream/{'day=1/' * names_partition}' ORDER BY id")
        assert rows(done) == ["1", "2"], done.stderr


def test_a_link_below_the_location_does_not_read_a_delta_tables_replaced_rows(tmp_path):
    for parcels in (5, 7):
        answer(
            tmp_path,
            (
                f"COPY (SELECT 'Leeds' AS hub, {parcels} AS parcels) TO 't' "
                f"STORED AS DELTA PARTITIONED BY (hub) OPTIONS ('mode' 'overwrite')"
            ),
        )
    (folder_of(tmp_path, "north") / "leeds").symlink_to("../t/hub=Leeds")
    right_or_refused(alone(tmp_path, "SELECT sum(parcels) FROM 'north/leeds/'"), ["7"], "Delta table")

    right_or_refused(alone(tmp_path, "SELECT sum(parcels) FROM 'north/'"), ["7"], "Delta table")


def test_a_wildcard_with_a_last_slash_matches_only_folders(tmp_path):
    query = (
        "CREATE EXTERNAL TABLE t (hub VARCHAR, parcels INT) STORED AS CSV LOCATION 'in/*/'; SELECT sum(parcels) FROM t"
    )
    files = {"in/leeds/a.csv": "hub,parcels\nLeeds,3\n", "in/york/a.csv": "hub,parcels\nYork,4\n"}
    assert answer(folder_of(tmp_path, "folders", files), query) == ["7"]

    right_or_refused(
        alone(folder_of(tmp_path, "both", files | {"in/all.csv": "hub,parcels\nLeeds,3\nYork,4\n"}), query),
        ["7"],
        "in/",
    )


@pytest.mark.parametrize("location", ["north/", "north/day/", "north/*/*.parquet", "files/"])
def test_a_link_does_not_lead_past_the_log_of_a_stream(cluster, tmp_path, location):
    write_stream(tmp_path / "stream")
    (folder_of(tmp_path, "north") / "day").symlink_to("../stream/day=1")
    for file in (tmp_path / "stream/day=1").iterdir():
        (folder_of(tmp_path, "files") / file.name).symlink_to(file)
    assert "leads into the stream" in cluster.run(f"FROM '{location}'", cwd=tmp_path, code=1).stderr


@pytest.mark.parametrize("location", ["link/", "link/day=1/*.parquet", "stream/day=1/part-00000-failed.parquet"])
def test_a_link_to_a_whole_stream_and_a_file_that_is_named_are_read(cluster, tmp_path, location):
    write_stream(tmp_path / "stream")
    (tmp_path / "link").symlink_to("stream")
    assert cluster.query(f"FROM '{location}'", cwd=tmp_path).rows["id"].to_pylist() == [1, 2]


def test_other_files_in_the_folder_of_a_stream_do_not_pass_for_none(cluster, tmp_path):
    write_stream(tmp_path / "stream")
    folder_of(tmp_path, "stream/notes", {"a.csv": "n\n1\n"})
    assert "names none of its files" in cluster.run("FROM 'stream/notes/'", cwd=tmp_path, code=1).stderr


def test_a_link_to_a_whole_stream_does_not_let_another_past_its_log(tmp_path):
    for folder, has_whole in both(tmp_path):
        files = {f"day=1/{name}.parquet": pa.table({"n": [1, 2]}) for name in ("good", "failed")}
        entry = json.dumps({"path": (folder / "stream/day=1/good.parquet").as_uri()})
        folder_of(folder, "stream", files | {"_spark_metadata/0": f"v1\n{entry}"})
        (folder_of(folder, "all") / "latest").symlink_to("../stream/day=1")
        if has_whole:
            (folder / "all/events").symlink_to("../stream")
        query = "CREATE EXTERNAL TABLE t (n INT) STORED AS PARQUET LOCATION 'all'; SELECT count(*) FROM t"
        right_or_refused(alone(folder, query), ["2"], "leads into the stream")
