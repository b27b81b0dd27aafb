"""Files that are still misread without a word."""

import pyarrow as pa
from harness.command_line import alone, answer, folder_of, right_or_refused
from harness.open_bugs import open_bug


@open_bug("loss", shows=r"\['0'\] in place of \['2'\]")
def test_a_download_without_bytes_does_not_empty_a_table(tmp_path):
    load = "CREATE EXTERNAL TABLE t (n INT) STORED AS CSV LOCATION 'a.csv'; COPY (FROM t) TO 'out' STORED AS DELTA"
    answer(folder_of(tmp_path, "in", {"a.csv": "n\n1\n2\n"}), load)
    alone(where := folder_of(tmp_path, "in", {"a.csv": ""}), load)
    right_or_refused(alone(where, "SELECT count(*) FROM './out'"), ["2"], "a.csv")


@open_bug("wrong", shows=r"\['5'\] in place of \['12'\]")
def test_a_column_that_was_renamed_outright_is_not_null(tmp_path):
    query = "CREATE EXTERNAL TABLE t (id INT, kg INT) STORED AS PARQUET LOCATION '*.parquet'; SELECT sum(kg) FROM t"
    for name in "kg", "weight":
        files = {"a.parquet": pa.table({"id": [1], "kg": [5]}), "b.parquet": pa.table({"id": [2], name: [7]})}
        right_or_refused(alone(folder_of(tmp_path, name, files), query), ["12"], "kg")


@open_bug("wrong", shows=r"\['2'\] in place of \['3'\]")
def test_an_exported_column_that_is_named_like_a_hint_reads_back(tmp_path):
    for name in "hub", "sep=;":
        answer(tmp_path, f"""COPY (FROM (VALUES ('a'), ('b'), ('c')) t ("{name}")) TO 'a.csv' STORED AS CSV""")
        right_or_refused(alone(tmp_path, "SELECT count(*) FROM 'a.csv'"), ["3"], "a.csv")
