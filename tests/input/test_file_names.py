"""`input_file_name()` gives what DuckDB's column `filename` does."""

import deltalake
import pytest
from harness import assert_same_rows, connect

QUERIES = [
    "SELECT *, {name} FROM t",
    "SELECT {name}, count(*), sum(n) FROM t GROUP BY {name} HAVING count(DISTINCT {name}) = 1",
    "SELECT * FROM t WHERE {name} LIKE '%p=1%' OR n = 0",
    "SELECT n FROM t ORDER BY {name} DESC, n LIMIT 3",
    "SELECT n, rank() OVER (PARTITION BY {name} ORDER BY n), {name} FROM t WHERE {name} NOT LIKE '%p=2%'",
    "SELECT DISTINCT upper({name}) FROM (FROM t WHERE n > 97) AS inner_rows",
    "SELECT a.f, t.* FROM (SELECT n, {name} AS f FROM t) a JOIN t ON a.n = t.n + 1",
    "SELECT count(*) FROM t WHERE {name} = (SELECT max({name}) FROM t)",
    "SELECT unnest([n, 1]), {name} FROM t",
]


@pytest.mark.parametrize("format", ["csv", "json", "parquet", "delta"])
def test_each_row_has_its_files_name(cluster, tmp_path, format):
    db, rows = connect(), "SELECT n, n % 3 AS p FROM range(100) r (n)"
    if format == "delta":
        deltalake.write_deltalake(tmp_path, db.sql(rows).to_arrow_table(), partition_by="p")
    for p in range(0 if format == "delta" else 3):
        (tmp_path / f"p={p}").mkdir()
        db.sql(f"COPY (SELECT n FROM ({rows}) WHERE p = {p}) TO '{tmp_path}/p={p}/a b.{format}'")
    stored = format.replace("delta", "parquet")
    db.sql(f"CREATE VIEW t AS SELECT n, p, filename FROM read_{stored}('{tmp_path}/p=*/*', filename=true)")
    keys = "PARTITIONED BY (p)" if format == "csv" else ""
    table = f"CREATE EXTERNAL TABLE t (n BIGINT, p BIGINT) STORED AS {format} {keys} LOCATION '{tmp_path}';"
    for query in QUERIES:
        theirs = query.format(name="filename").replace(" *", " * EXCLUDE (filename)").replace("t.*", "t.n, t.p")
        assert_same_rows(db.sql(theirs), cluster.query(table + query.format(name="input_file_name()")).rows)


@pytest.mark.parametrize("rows", ["range(3)", "t, t AS u", "(FROM t UNION FROM t)", "(SELECT count(*) FROM t)"])
def test_rows_that_are_not_of_one_file_have_no_name(cluster, tmp_path, rows):
    (tmp_path / "a.csv").write_text("n\n1\n")
    script = f"CREATE VIEW t AS FROM '{tmp_path}/a.csv'; SELECT input_file_name() FROM {rows}"
    assert "one table of files" in cluster.run(script, code=2).stderr
