"""A name in an edit means what it does in a query, and an edit tells what it has changed."""

import pytest
from adbc_driver_manager import Error as DriverError
from harness.command_line import alone, both, in_warehouse, rows


@pytest.mark.parametrize("source", ["SELECT *, n + 1 AS n FROM t", "SELECT * FROM t a JOIN t b USING (id)"])
def test_a_star_does_not_choose_between_namesakes(sql, source):
    merge = "MERGE INTO t USING ({}) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *"
    sql("CREATE TABLE t AS SELECT 1 AS id, 2 AS n")
    with pytest.raises(DriverError, match="one column named n"):
        sql(merge.format(source))
    assert sql(merge.format("SELECT 1 AS id, 3 AS n, 4 AS n_1, 5 AS x, 6 AS x"), "FROM t") == [(1, 3)]


def test_an_edit_reports_the_rows_that_it_changed(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE t AS FROM range(10)"))
    assert "changing 2 rows" in in_warehouse(tmp_path, "DELETE FROM t WHERE value < 2").stderr


def test_a_varchar_whose_name_has_an_inch_mark_takes_rows(tmp_path):
    for folder, is_triggered in both(tmp_path):
        name = '"pipe 5"""' if is_triggered else '"pipe 5"'
        rows(in_warehouse(folder, f"CREATE TABLE t ({name} VARCHAR(20))"))
        rows(in_warehouse(folder, "INSERT INTO t VALUES ('steel')"))


def test_a_delete_takes_only_the_rows_that_a_query_of_its_declared_table_finds(tmp_path):
    for folder, is_triggered in both(tmp_path):
        (folder / "a.csv").write_text("id,ref\n1,1:10\n2,01:10\n3,1:10:00\n4,9:05\n")
        ref = "ref" if is_triggered else "CAST(ref AS VARCHAR) AS ref"
        rows(alone(folder, f"COPY (SELECT id, {ref} FROM 'a.csv') TO 'refs' STORED AS DELTA"))
        t = "CREATE EXTERNAL TABLE t (id BIGINT, ref VARCHAR) STORED AS DELTA LOCATION 'refs';"
        assert rows(alone(folder, t + "SELECT id FROM t WHERE ref = '1:10'")) == ["1"]
        alone(folder, t + "DELETE FROM t WHERE ref = '1:10'")
        assert rows(alone(folder, t + "SELECT id FROM t WHERE id > 1 ORDER BY id")) == ["2", "3", "4"]


def with_two_orders(folder):
    for statement in [
        "CREATE SCHEMA archive",
        "CREATE TABLE orders AS FROM (VALUES (1), (2), (3)) AS v (id)",
        "CREATE TABLE archive.orders AS SELECT 2 AS id",
    ]:
        rows(in_warehouse(folder, statement))


def test_a_delete_of_archived_orders_does_not_empty_the_table(tmp_path):
    for folder, is_triggered in both(tmp_path):
        with_two_orders(folder)
        inner = "archive.orders WHERE archive.orders.id" if is_triggered else "archive.orders a WHERE a.id"
        in_warehouse(folder, f"DELETE FROM orders WHERE EXISTS (SELECT 1 FROM {inner} = orders.id)")
        assert rows(in_warehouse(folder, "SELECT id FROM orders WHERE id <> 2 ORDER BY id")) == ["1", "3"]


def test_an_edit_may_name_its_table_with_its_schema(tmp_path):
    for folder, is_triggered in both(tmp_path):
        with_two_orders(folder)
        condition = "EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = public.orders.id)"
        rows(in_warehouse(folder, f"{'DELETE' if is_triggered else 'SELECT *'} FROM public.orders WHERE {condition}"))


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT OVERWRITE t PARTITION (day = '2027-01-05') VALUES (9)",
        "MERGE INTO t USING 'a.csv' s ON t.id = s.id WHEN MATCHED AND t.day = '2027-01-05' THEN UPDATE SET id = 9",
    ],
)
def test_one_unknown_day_does_not_stop_the_load_of_another(tmp_path, statement):
    for folder, is_triggered in both(tmp_path):
        (folder / "a.csv").write_text("id,day\n1,2027-01-04\n2,unknown\n3,2027-01-05\n")
        kept = "true" if is_triggered else "id <> 2"
        rows(in_warehouse(folder, f"CREATE TABLE t PARTITIONED BY (day) AS SELECT * FROM 'a.csv' WHERE {kept}"))
        rows(in_warehouse(folder, statement))
        assert rows(in_warehouse(folder, "SELECT id FROM t WHERE day = '2027-01-05'")) == ["9"]


def test_a_clause_cannot_use_the_side_that_it_lacks_two_subqueries_deep(tmp_path):
    for folder, is_triggered in both(tmp_path):
        with_two_orders(folder)
        test = "a.id IN (SELECT b.id FROM archive.orders b WHERE b.id = s.id)" if is_triggered else "a.id = s.id"
        clause = f"WHEN NOT MATCHED BY SOURCE AND NOT EXISTS (SELECT 1 FROM archive.orders a WHERE {test}) THEN DELETE"
        done = in_warehouse(folder, f"MERGE INTO orders t USING (SELECT 1 AS id) s ON t.id = s.id {clause}")
        assert "has no row of the source" in done.stderr
