"""A column whose type we would read as another is refused, and no write changes that type."""

import json

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from harness.command_line import alone, answer, folder_of, in_warehouse, is_refused, rows

PARTS = pa.struct([pa.field(name, pa.binary(), nullable=False) for name in ("value", "metadata")])
SEVEN = {"value": b"\x0c\x07", "metadata": b"\x01\x00\x00"}
VARIANT = {"readerFeatures": ["variantType"], "writerFeatures": ["variantType"]}


def field(name, kind, **metadata):
    return {"name": name, "type": kind, "nullable": True, "metadata": metadata}


def make_table(folder, column, values, features=VARIANT):
    """A Delta table as Spark makes it, with two rows."""
    folder_of(folder, "events", {"part-0.parquet": pa.table({"id": [1, 2], "v": values})})
    table = {
        "id": "6f1c1d0e-0000-4000-8000-000000000001",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": [field("id", "long"), column]}),
        "partitionColumns": [],
        "configuration": {},
    }
    size = (folder / "events/part-0.parquet").stat().st_size
    file = {"path": "part-0.parquet", "partitionValues": {}, "size": size, "modificationTime": 0, "dataChange": True}
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, **features}
    actions = "".join(json.dumps(it) + "\n" for it in [{"protocol": protocol}, {"metaData": table}, {"add": file}])
    folder_of(folder, "events/_delta_log", {f"{0:020}.json": actions})


def stored_type(folder):
    lines = [line for it in sorted(folder.glob("events/_delta_log/*.json")) for line in it.read_text().splitlines()]
    newest = [action["metaData"] for action in map(json.loads, lines) if "metaData" in action][-1]
    return json.loads(newest["schemaString"])["fields"][1]["type"]


@pytest.mark.parametrize(
    "kind, values",
    [
        ("variant", pa.array([SEVEN] * 2, PARTS)),
        ({"type": "array", "elementType": "variant", "containsNull": True}, pa.array([[SEVEN]] * 2, pa.list_(PARTS))),
        ({"type": "struct", "fields": [field("a", "variant")]}, pa.array([{"a": SEVEN}] * 2, pa.struct({"a": PARTS}))),
    ],
    ids=["column", "list", "struct"],
)
def test_a_variant_is_refused_to_the_queries_that_use_it(tmp_path, kind, values):
    make_table(tmp_path, field("v", kind), values)
    assert answer(tmp_path, "SELECT sum(id) FROM (FROM './events')") == ["3"]
    declared = "CREATE EXTERNAL TABLE t (V TEXT) STORED AS DELTA LOCATION 'events'; FROM t"
    for query in "FROM './events'", "SELECT count(DISTINCT v) FROM './events'", declared:
        assert is_refused(alone(tmp_path, query), "has a VARIANT"), query


def test_no_write_makes_a_struct_of_a_variant(tmp_path):
    make_table(tmp_path, field("v", "variant"), pa.array([SEVEN] * 2, PARTS))
    rows(in_warehouse(tmp_path, "CREATE TABLE events LOCATION 'events'"))
    for query in "SELECT id AS scan_id, v FROM events", "FROM events LIMIT 0", "SELECT id, [v] v FROM events LIMIT 0":
        assert is_refused(in_warehouse(tmp_path, f"CREATE OR REPLACE TABLE events AS {query}"), "has a VARIANT")
    for write in "DELETE FROM events WHERE id = 1", "UPDATE events SET id = 3", "OPTIMIZE events":
        rows(in_warehouse(tmp_path, write))
    assert stored_type(tmp_path) == "variant"
    stored = [row for it in DeltaTable(tmp_path / "events").file_uris() for row in pq.read_table(it).to_pylist()]
    assert {row["id"]: row["v"] for row in stored} == {3: SEVEN}


def test_a_variant_in_plain_parquet_is_refused(tmp_path):
    duckdb.sql(f"COPY (SELECT 1 AS id, 7::VARIANT AS v) TO '{tmp_path}/a.parquet'")
    assert answer(tmp_path, "SELECT id FROM 'a.parquet'") == ["1"]
    assert is_refused(alone(tmp_path, "FROM 'a.parquet'"), "has a VARIANT")


def test_text_with_a_collation_is_read_only_if_it_is_declared(tmp_path):
    column = field("v", "string", __COLLATIONS={"v": "spark.UTF8_LCASE"})
    make_table(tmp_path, column, ["a", "A"], {"readerFeatures": [], "writerFeatures": ["collations-preview"]})
    assert is_refused(alone(tmp_path, "SELECT count(DISTINCT v) FROM './events'"), "collation")
    declared = "CREATE EXTERNAL TABLE t (v TEXT) STORED AS DELTA LOCATION 'events'; SELECT count(DISTINCT v) FROM t"
    assert answer(tmp_path, declared) == ["2"]
