"""The folder of an Iceberg or a Hudi table also holds older versions' files, so it is not read as plain Parquet."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake
from harness import run_local

LOGS = {"Iceberg": "metadata/00002-c.metadata.json", "Hudi": ".hoodie/hoodie.properties"}


@pytest.mark.parametrize("is_in_bucket", [False, True], ids=["folder", "bucket"])
@pytest.mark.parametrize("kind", LOGS)
def test_the_files_of_another_kind_of_table_are_not_read_as_a_plain_folder(tmp_path, s3, kind, is_in_bucket):
    table = s3.bucket("lake") / "db/t"
    root = "s3://lake/db" if is_in_bucket else table.parent
    (table / "data/day=1").mkdir(parents=True)
    for name, ids in ("00000-0-a", [1, 2, 3]), ("00000-0-b", [1, 3]):
        pq.write_table(pa.table({"id": ids}), table / f"data/day=1/{name}.parquet")

    def count(location, code=0):
        return run_local(tmp_path, f"SELECT count(*) AS n FROM '{root}/{location}'", env=s3.env, code=code)

    (table / "metadata").mkdir()
    (table / "metadata/about.json").write_text("{}")
    (table / "metadata/notes.metadata.json").write_text("{}")
    assert count("t/data/").rows["n"].to_pylist() == [5]

    (table / LOGS[kind]).parent.mkdir(exist_ok=True)
    (table / LOGS[kind]).write_text('{"format-version": 2}')
    for location in "t/data/", "t/data/day=1", "t/", "*/data/**/*.parquet":
        assert f"{kind} table at {root}/t," in count(location, code=1).stderr
    assert count("t/data/day=1/00000-0-b.parquet").rows["n"].to_pylist() == [2]


@pytest.mark.parametrize("kind", [*LOGS, "Delta"])
def test_a_link_into_a_table_is_refused_as_its_target_is(tmp_path, kind):
    table, rows = tmp_path / "t", pa.table({"id": [1, 2, 3]})
    if kind == "Delta":
        write_deltalake(table, rows)
    else:
        (table / LOGS[kind]).parent.mkdir(parents=True)
        (table / LOGS[kind]).write_text("{}")
    (table / "data").mkdir()
    pq.write_table(rows, table / "data/old.parquet")
    (tmp_path / "latest").symlink_to(table / "data")

    refusal = run_local(tmp_path, f"SELECT count(*) FROM '{tmp_path}/latest/'", code=1).stderr
    assert f"{kind} table at {table}," in refusal
