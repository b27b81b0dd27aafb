"""A declared column that a file has under a new name is refused, and one that was added or dropped is NULL."""

import json

import pyarrow as pa
import pytest
from harness.command_line import folder_of

pytestmark = pytest.mark.parametrize("format", ["PARQUET", "JSON"])


def table_of(tmp_path, format, files):
    content = pa.Table.from_pylist if format == "PARQUET" else lambda rows: "\n".join(map(json.dumps, rows))
    folder_of(tmp_path, "in", {f"{number:02}": content(rows) for number, rows in enumerate(files)})
    return f"CREATE EXTERNAL TABLE t (id INT, kg INT) STORED AS {format} LOCATION 'in';"


def test_a_new_name_is_noticed_outside_the_sample(cluster, tmp_path, format):
    old, new = [{"id": 1, "kg": 5}], [{"weight": 7, "id": 1}]
    create = table_of(tmp_path, format, [old, new] + [old] * 18)
    assert "coalesce(kg, weight)" in cluster.run(f"{create} FROM t", cwd=tmp_path, code=1).stderr
    assert len(cluster.query(f"{create} SELECT id FROM t", cwd=tmp_path).rows) == 20
    mended = create.replace("kg INT", "kg INT, weight INT") + "SELECT sum(coalesce(kg, weight)) AS kg FROM t"
    assert cluster.query(mended, cwd=tmp_path).rows.to_pylist() == [{"kg": 102}]


@pytest.mark.parametrize(
    "files",
    [
        [[{"id": 1, "cm": 3}], [{"id": 2, "cm": 3, "kg": 5}]],
        [[{"id": 1, "kg": 5, "cm": 3}], [{"id": 2, "cm": 3}]],
        [[{"id": 1, "kg": 5}], [{"id": 2, "note": "late"}]],
    ],
    ids=["added", "dropped", "dropped beside a new one of another kind"],
)
def test_a_column_that_was_added_or_dropped_is_null(cluster, tmp_path, format, files):
    query = table_of(tmp_path, format, files) + "SELECT kg FROM t ORDER BY kg"
    assert cluster.query(query, cwd=tmp_path).rows["kg"].to_pylist() == [5, None]
