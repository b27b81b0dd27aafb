"""A failed download costs no rows, however a statement uses it."""

import pytest
from harness.command_line import both, folder_of, in_warehouse, rows
from harness.open_bugs import open_bug

KEPT = "CREATE TABLE kept AS FROM (VALUES (1, 5), (2, 7)) v (n, kg)"
DOWNLOAD = "CREATE EXTERNAL TABLE t (n INT, kg INT) STORED AS CSV LOCATION 'in/a.csv';"
GONE = "(SELECT n FROM kept EXCEPT SELECT n FROM t)"


@pytest.mark.parametrize(
    "write",
    [
        f"MERGE INTO kept USING {GONE} g ON kept.n = g.n WHEN MATCHED THEN DELETE",
        f"DELETE FROM kept WHERE n IN {GONE} OR kg < 0",
        "INSERT OVERWRITE kept FROM kept WHERE (SELECT count(*) FROM t WHERE t.n = kept.n) > 0",
        "INSERT OVERWRITE kept SELECT n, sum(t.kg) FROM kept LEFT JOIN t USING (n) GROUP BY n HAVING sum(t.kg) > 0",
        f"INSERT OVERWRITE kept FROM kept WHERE n NOT IN {GONE}",
    ],
    ids=["merge", "or", "count", "having", "twice negated"],
)
@open_bug("loss", shows=r"the rows are gone")
def test_an_empty_download_empties_no_table(tmp_path, write):
    for folder, is_triggered in both(tmp_path):
        folder_of(folder, "in", {"a.csv": "" if is_triggered else "n,kg\n1,5\n2,7\n"})
        rows(in_warehouse(folder, KEPT))
        done = in_warehouse(folder, DOWNLOAD + write)
        assert is_triggered or done.returncode == 0, done.stderr
        assert rows(in_warehouse(folder, "SELECT count(*) FROM kept")) == ["2"], "the rows are gone"


@open_bug("promise", shows=r"may_be_empty")
def test_a_delete_may_consult_empty_corrections(tmp_path):
    delete = "DELETE FROM kept WHERE n IN (SELECT coalesce(t.kg, g.n) FROM 'in/gone.csv' g LEFT JOIN t USING (n))"
    for folder, is_triggered in both(tmp_path):
        folder_of(folder, "in", {"a.csv": "" if is_triggered else "n,kg\n", "gone.csv": "n\n1\n"})
        rows(in_warehouse(folder, KEPT))
        rows(in_warehouse(folder, DOWNLOAD + delete))
        assert rows(in_warehouse(folder, "FROM kept")) == ["2,7"]
