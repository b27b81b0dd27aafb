"""`input_file_name()` gives what DuckDB's column `filename` does."""

import deltalake
import pytest
from harness import assert_same_rows, connect
from harness.command_line import answer, in_warehouse, rows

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


OWN_DAY = "FROM 'mon.csv' WHERE input_file_name() LIKE '%' || day || '.csv'"


def test_a_with_query_that_checks_its_file_names_may_be_read_in_a_subquery(tmp_path):
    (tmp_path / "mon.csv").write_text("id,day\n1,mon\n2,tue\n")
    for named in f"WITH own AS ({OWN_DAY}) ", f"CREATE VIEW own AS {OWN_DAY}; ":
        assert answer(tmp_path, named + "SELECT (SELECT max(id) FROM own)") == ["1"]
        assert answer(tmp_path, named + "SELECT id FROM 'mon.csv' WHERE id NOT IN (SELECT id FROM own)") == ["2"]
    inside = "SELECT id FROM 'mon.csv' WHERE NOT EXISTS (FROM (FROM './mon.csv' WHERE NOT (day = input_file_name())))"
    assert "ambiguous" in in_warehouse(tmp_path, inside).stderr


def test_a_view_that_asks_for_file_names_can_be_described(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE t AS SELECT 1 AS id, 'mon' AS day"))
    view = "CREATE VIEW own AS FROM t WHERE input_file_name() LIKE '%' || day"
    listed = "; SELECT column_name FROM information_schema.columns WHERE table_name = 'own' ORDER BY 1"
    assert rows(in_warehouse(tmp_path, view + listed)) == ["day", "id"]
    rows(in_warehouse(tmp_path, view))
    assert [line.split(",")[0] for line in rows(in_warehouse(tmp_path, "DESCRIBE own"))] == ["id", "day"]


def test_a_subquery_may_rank_its_rows_by_their_files(tmp_path):
    (tmp_path / "a.csv").write_text("id,day\n1,mon\n")
    (tmp_path / "b.csv").write_text("id,day\n2,mon\n")
    newest = "SELECT id FROM '*.csv' QUALIFY row_number() OVER (PARTITION BY day ORDER BY input_file_name() DESC) = 1"
    query = "SELECT value FROM range(3) WHERE value IN ({})"
    assert answer(tmp_path, query.format(newest)) == ["2"]
    assert "ambiguous" in in_warehouse(tmp_path, query.format(f"{newest} AND day = input_file_name()")).stderr
