"""A file whose only line names no column replaces no rows, whether it has no names at all or is long."""

import gzip
import json

import pytest
from harness.command_line import in_warehouse, is_refused, rows

TRACE = json.dumps({"error": "Internal Server Error", "trace": "at a.b.C.d(C.java:1)\n" * 4000})
OVERWRITE = "INSERT OVERWRITE t SELECT * FROM feed"


def load(folder, file, text, options, statement=OVERWRITE):
    (folder / file).write_bytes(gzip.compress(text.encode()) if file.endswith(".gz") else text.encode())
    rows(in_warehouse(folder, "CREATE TABLE t AS FROM (VALUES (1, 'Leeds'), (2, 'York')) AS v (id, hub)"))
    feed = f"CREATE EXTERNAL TABLE feed (id BIGINT, hub TEXT) STORED AS {file.split('.')[1]} LOCATION '{file}'"
    return in_warehouse(folder, f"{feed} {options and f'OPTIONS ({options})'}; {statement}")


@pytest.mark.parametrize(
    "statement",
    [OVERWRITE, "DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM feed WHERE feed.id = t.id)"],
    ids=["overwrite", "delete"],
)
@pytest.mark.parametrize(
    "file, text, options",
    [
        pytest.param("feed.json", "{}\n", "", id="empty object"),
        pytest.param("feed.json.gz", "{}", "", id="compressed"),
        pytest.param("feed.csv", '""\n', "", id="frame without columns"),
        pytest.param("feed.csv", "sep=,\n", "", id="hint"),
        pytest.param("feed.csv", "error,expired\n", "'skip_rows' '1'", id="skipped as a title"),
        pytest.param("feed.csv", "error,expired\n", "'has_header' 'false', 'skip_rows' '1'", id="skipped unseen"),
        pytest.param("feed.json", TRACE, "", id="trace"),
        pytest.param("feed.csv", "error," + "expired " * 1000, "", id="long"),
    ],
)
def test_one_line_that_names_no_column_replaces_no_rows(tmp_path, file, text, options, statement):
    done = load(tmp_path, file, text, options, statement)
    assert rows(in_warehouse(tmp_path, "FROM t ORDER BY id")) == ["1,Leeds", "2,York"]
    assert is_refused(done, "it names none of the columns"), done.stderr


@pytest.mark.parametrize(
    "file, text, options, count",
    [
        pytest.param("feed.csv", '""\n', "'may_be_empty' 'true'", 0, id="meant"),
        pytest.param("feed.csv", "id,hub\n", "'has_header' 'false', 'skip_rows' '1'", 0, id="skipped header"),
        pytest.param("feed.json", json.dumps({"hub": "Leeds " * 1000}), "", 1, id="long row"),
        pytest.param("feed.json", '{}\n{"id": 3}\n{}\n', "", 3, id="rows of nulls"),
    ],
)
def test_a_sound_file_of_few_lines_may_overwrite(tmp_path, file, text, options, count):
    rows(load(tmp_path, file, text, options))
    assert rows(in_warehouse(tmp_path, "SELECT count(*) FROM t")) == [str(count)]


@pytest.mark.parametrize(
    "write, output",
    [
        ("CREATE OR REPLACE TABLE t AS FROM 'feed.csv'", "t"),
        ("COPY (FROM 'feed.csv') TO 't.parquet' STORED AS PARQUET", "'t.parquet'"),
    ],
    ids=["table", "export"],
)
def test_a_frame_without_columns_replaces_no_rows_if_columns_are_inferred(tmp_path, write, output):
    for text in "id,hub\n1,Leeds\n", '""\n':
        (tmp_path / "feed.csv").write_text(text)
        done = in_warehouse(tmp_path, write)
        assert rows(in_warehouse(tmp_path, f"FROM {output}")) == ["1,Leeds"]
    assert is_refused(done, "failed download")
