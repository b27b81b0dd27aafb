"""The columns and tables that planning adds have names that no script and no file can have."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.command_line import alone, answer, in_warehouse
from harness.users import Shared

# Those that earlier releases used, and DataFusion's.
NAMES = [
    *["__reweave_in_source", "__reweave_place", "__reweave_value_0", "__reweave_target", "__reweave_file_name"],
    *["__in_1", "__key_0", "__side_0", "__materialized", "__items", "__domain_1", "__sign_1", "x__unique_1"],
    *["__whole_1", "__common_expr_1", "__scalar_sq_1"],
]

QUERIES = [
    "SELECT * FROM t",
    "SELECT k, NAME FROM (SELECT * FROM t) NAME ORDER BY NAME.k + 1, k",
    "SELECT k FROM t WHERE (NAME, k) IN (SELECT k * 10, k FROM t)",
    "SELECT k, NAME, (SELECT count(*) FROM t u WHERE u.NAME < t.NAME) AS n FROM t",
    "SELECT k, NAME, NAME - sum(NAME) OVER () AS rest FROM t",
    "SELECT NAME, (k + 1) * (k + 1) AS a, (k + 1) * 2 AS b FROM t",
    "SELECT * FROM (WITH w AS MATERIALIZED (SELECT k, NAME FROM t) SELECT NAME.* FROM w NAME JOIN w USING (k))",
    "SELECT NAME FROM t EXCEPT ALL SELECT 10",
    "SELECT k, sum(NAME) AS total FROM t GROUP BY ROLLUP (k)",
    "SELECT NAME, count(*) AS n FROM t GROUP BY ROLLUP (NAME)",
]


@pytest.mark.parametrize("name", NAMES)
def test_a_name_changes_no_answer(cluster, name):
    def ask(query, name):
        table = "WITH t AS (FROM (VALUES (1, 10), (2, 20), (3, NULL)) v (k, NAME)) "
        rows = cluster.query((table + query).replace("NAME", name)).rows
        names = [column.replace(name, "NAME") for column in rows.column_names]
        return names, sorted((tuple(row.values()) for row in rows.to_pylist()), key=repr)

    for query in QUERIES:
        assert ask(query, name) == ask(query, "plain"), query


def test_a_user_who_may_only_update_inserts_no_row_by_a_merge(tmp_path):
    merge = """MERGE INTO t USING (SELECT 9 AS k, CAST(NULL AS BOOLEAN) AS {}) AS s ON t.id = s.k
               WHEN NOT MATCHED BY SOURCE AND id IS NULL THEN UPDATE SET id = 9, n = 90
               WHEN NOT MATCHED THEN DO NOTHING"""
    with Shared(tmp_path) as cluster:
        cluster.up()
        cluster.do("ada", "CREATE TABLE t AS SELECT value AS id, value * 10 AS n FROM range(1, 3)")
        cluster.do("ada", "GRANT UPDATE ON t TO bo")
        for column, code in [("flag", 0), ("__reweave_in_source", 0), ("__ǂin_source", 2)]:
            assert cluster.by("bo", merge.format(column)).returncode == code
            assert cluster.do("ada", "FROM t ORDER BY id") == ["1,10", "2,20"], column


def test_a_table_may_have_a_column_that_is_called_as_its_places_were(tmp_path):
    script = """
        CREATE TABLE t AS SELECT value AS __reweave_place, 0 AS __reweave_clause FROM range(1, 4);
        UPDATE t SET __reweave_clause = 7 WHERE __reweave_place = 2;
        DELETE FROM t WHERE __reweave_place = 3;
        FROM t ORDER BY 1"""
    *changes, query = script.split(";")
    for change in changes:
        assert in_warehouse(tmp_path, change).returncode == 0
    assert in_warehouse(tmp_path, query).stdout.splitlines()[1:] == ["1,0", "2,7"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT 1 AS __ǂplace",
        'SELECT 1 AS "a__ǂunique_1"',
        "SELECT unnest(named_struct('__ǂplace', 1))",
        r"SELECT unnest(named_struct(U&'__\01C2place', 1))",
        "FROM 'flat.csv'",
        "SELECT unnest(s) FROM 'nested.parquet'",
    ],
)
def test_a_name_with_the_mark_is_refused(tmp_path, query):
    (tmp_path / "flat.csv").write_text("k,__ǂplace\n1,2\n")
    pq.write_table(pa.table({"s": [{"__ǂplace": 1}]}), tmp_path / "nested.parquet")
    done = alone(tmp_path, query)
    assert done.returncode != 0 and "keeps for itself" in done.stderr


def test_values_may_have_the_mark(tmp_path):
    (tmp_path / "notes.csv").write_text("k,note\n1,__ǂplace\n")
    assert answer(tmp_path, "SELECT note FROM 'notes.csv'") == ["__ǂplace"]
