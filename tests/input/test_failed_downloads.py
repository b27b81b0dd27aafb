"""What a failed download leaves removes no stored row, and sound files without rows are still read."""

import pytest
from harness.command_line import alone, answer, folder_of, in_warehouse, is_refused, rows
from harness.site import Site

GOOD = {"CSV": "n,kg\n1,5\n2,7\n", "JSON": '{"n":1,"kg":5}\n{"n":2,"kg":7}\n'}
OVERWRITE = "COPY (FROM t) TO 'out' STORED AS DELTA"


def table(format="CSV", more="", location="in"):
    return f"CREATE EXTERNAL TABLE t (n INT, kg INT) STORED AS {format} LOCATION '{location}' {more};"


@pytest.mark.parametrize(
    "format, text", [("CSV", ""), ("CSV", "error,token expired\n"), ("JSON", ""), ("JSON", '{"error":"expired"}')]
)
@pytest.mark.parametrize("output, kind", [("./out", "DELTA"), ("out.parquet", "PARQUET")])
def test_a_failed_download_replaces_nothing(cluster, tmp_path, format, text, output, kind):
    copy = f"COPY (FROM t WHERE n > 0) TO '{output}' STORED AS {kind}"
    folder_of(tmp_path, "in", {"a.txt": GOOD[format]})
    cluster.run(table(format) + copy, cwd=tmp_path)
    folder_of(tmp_path, "in", {"a.txt": text})
    assert "may_be_empty" in cluster.run(table(format) + copy, cwd=tmp_path, code=1).stderr
    assert len(cluster.query(f"FROM '{output}'", cwd=tmp_path).rows) == 2
    cluster.run(table(format, "OPTIONS ('may_be_empty' 'true')") + copy, cwd=tmp_path)
    assert cluster.query(f"SELECT count(*) AS n FROM '{output}'", cwd=tmp_path).rows.to_pylist() == [{"n": 0}]


@pytest.mark.parametrize(
    "files, count",
    [({"a.csv": "n,kg\n"}, 0), ({"a.csv": "", "_SUCCESS": ""}, 0), ({"a.csv": "", "b.csv": "n,kg\n3,4\n"}, 1)],
    ids=["header", "receipt", "empty part"],
)
def test_sound_files_without_rows_may_overwrite(cluster, tmp_path, files, count):
    for step in [{"a.csv": ""}, {"a.csv": ""}, {"a.csv": GOOD["CSV"]}, files]:
        folder_of(tmp_path, "in", step)
        cluster.run(table() + OVERWRITE, cwd=tmp_path)
    assert cluster.query("SELECT count(*) AS n FROM './out'", cwd=tmp_path).rows.to_pylist() == [{"n": count}]


def test_a_failed_download_in_a_bucket_does_not_empty_its_day(tmp_path):
    with Site(tmp_path) as site:
        site.s3("lake")

        def load(day):
            copy = f"COPY (FROM t WHERE day = {day}) TO 'out' STORED AS DELTA PARTITIONED BY (day)"
            create = table("CSV", "PARTITIONED BY (day)", "s3://lake/in/")
            return alone(tmp_path, f"{create} {copy} OPTIONS ('replace_where' 'day = {day}')", env=site.env)

        folder_of(tmp_path, "s3/lake/in", {"day=1/a.csv": GOOD["CSV"], "day=2/a.csv": GOOD["CSV"], "all.done": ""})
        rows(load(1))
        folder_of(tmp_path, "s3/lake/in", {"day=1/a.csv": "", "day=3/a.csv": ""})
        assert is_refused(load(1), "day=1/a.csv: it has no bytes")
        rows(load(3))
    assert answer(tmp_path, "SELECT count(*) FROM './out'") == ["2"]


@pytest.mark.parametrize(
    "statement, would_remove",
    [
        ("CREATE OR REPLACE TABLE kept AS FROM t", True),
        ("CREATE OR REPLACE TABLE kept AS FROM 'message.csv'", True),
        ("DELETE FROM kept WHERE n NOT IN (SELECT n FROM t)", True),
        ("DELETE FROM kept WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.n = kept.n)", True),
        ("MERGE INTO kept USING t ON kept.n = t.n WHEN NOT MATCHED BY SOURCE THEN DELETE", True),
        (
            "MERGE INTO kept USING t ON kept.n = t.n WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
            False,
        ),
        ("DELETE FROM kept WHERE n IN (SELECT n FROM t)", False),
        ("INSERT INTO kept SELECT * FROM t", False),
    ],
)
def test_only_a_statement_that_would_remove_rows_is_refused(tmp_path, statement, would_remove):
    folder_of(tmp_path, ".", {"in/a.csv": "", "message.csv": "Not Found\n"})
    rows(in_warehouse(tmp_path, "CREATE TABLE kept AS SELECT 1 AS n, 5 AS kg"))
    done = in_warehouse(tmp_path, table() + statement)
    assert is_refused(done, "failed download") if would_remove else done.returncode == 0, done.stderr
    assert rows(in_warehouse(tmp_path, "FROM kept")) == ["1,5"]
