"""A location gives the files that belong to it, and no others."""

import json

from harness.command_line import alone, answer, both, folder_of, right_or_refused, rows
from harness.open_bugs import open_bug


def write_stream(folder):
    """A stream's folder, as Spark leaves it when a batch has failed and run again. Each id is committed once."""
    import pyarrow as pa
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


@open_bug("wrong")
def test_one_partition_of_a_stream_leaves_out_a_failed_batch(tmp_path):
    """A query of one partition's folder reads the files of a stream's failed batch too, so each row comes twice, with
    no note. Cause: `drop_uncommitted` in tables/src/stream_log.rs looks for `_spark_metadata` only below the
    location.
    """
    for folder, names_partition in both(tmp_path):
        write_stream(folder / "stream")
        done = alone(folder, f"SELECT id FROM 'stream/{'day=1/' * names_partition}' ORDER BY id")
        assert names_partition and done.returncode in (1, 2) or rows(done) == ["1", "2"], done.stderr


@open_bug("wrong")
def test_a_link_below_the_location_does_not_read_a_delta_tables_replaced_rows(tmp_path):
    """A folder holds a link to a partition of a Delta table. Naming the link is refused. Naming the folder reads the
    replaced rows beside the live ones. Cause: crates/tables/src/listing.rs, `refuse_link_into_table`, resolves only
    the location itself, and no link that the listing follows.
    """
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


@open_bug("wrong")
def test_a_wildcard_with_a_last_slash_matches_only_folders(tmp_path):
    """`LOCATION 'in/*/'` also reads the file `in/all.csv`, which that pattern does not match, and so doubles the sum.
    Cause: crates/storage/src/location.rs, `parse_location`, drops the last slash before tables/src/listing.rs
    matches the names.
    """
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
