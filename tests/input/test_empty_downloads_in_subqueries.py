"""A failed download costs no rows, however a statement uses it."""

import pytest
from harness.command_line import both, folder_of, in_warehouse, is_refused, rows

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
def test_an_empty_download_empties_no_table(tmp_path, write):
    for folder, is_triggered in both(tmp_path):
        folder_of(folder, "in", {"a.csv": "" if is_triggered else "n,kg\n1,5\n2,7\n"})
        rows(in_warehouse(folder, KEPT))
        done = in_warehouse(folder, DOWNLOAD + write)
        assert is_triggered or done.returncode == 0, done.stderr
        assert rows(in_warehouse(folder, "SELECT count(*) FROM kept")) == ["2"], "the rows are gone"


def test_a_delete_may_consult_empty_corrections(tmp_path):
    delete = "DELETE FROM kept WHERE n IN (SELECT g.n FROM 'in/gone.csv' g LEFT JOIN t USING (n))"
    for folder, is_triggered in both(tmp_path):
        folder_of(folder, "in", {"a.csv": "" if is_triggered else "n,kg\n", "gone.csv": "n\n1\n"})
        rows(in_warehouse(folder, KEPT))
        rows(in_warehouse(folder, DOWNLOAD + delete))
        assert rows(in_warehouse(folder, "FROM kept")) == ["2,7"]


SOUND = "(FROM 'in/sound.csv')"
FEEDS = f"(FROM t UNION ALL FROM {SOUND})"
NEWEST = "QUALIFY row_number() OVER (PARTITION BY n ORDER BY kg) = 1"
BESIDE = f"FROM {SOUND} s LEFT JOIN t ON s.n = t.n"
UPSERT = "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
CHANGES = f"WHEN MATCHED AND s.kg < 0 THEN DELETE {UPSERT}"


def merge(source, clauses):
    return f"MERGE INTO kept USING ({source}) s ON kept.n = s.n {clauses}"


def after_empty_download(folder, write):
    folder_of(folder, "in", {"a.csv": "", "sound.csv": "n,kg\n1,5\n2,7\n"})
    rows(in_warehouse(folder, KEPT))
    done = in_warehouse(folder, DOWNLOAD + write)
    assert rows(in_warehouse(folder, "FROM kept ORDER BY n")) == ["1,5", "2,7"]
    return done


@pytest.mark.parametrize(
    "write",
    [
        "DELETE FROM kept WHERE n > (SELECT coalesce(max(n), 0) FROM t)",
        "DELETE FROM kept WHERE NOT EXISTS (FROM t)",
        "DELETE FROM kept WHERE n <> ALL (SELECT n FROM t)",
        f"DELETE FROM kept WHERE n IN (SELECT n FROM {FEEDS} GROUP BY n HAVING count(*) = 1)",
        "DELETE FROM kept WHERE coalesce((SELECT max(kg) FROM t WHERE t.n = kept.n), kg) < 9",
        "UPDATE kept SET kg = (SELECT max(kg) FROM t)",
        "UPDATE kept SET kg = (SELECT kg FROM t WHERE t.n = kept.n)",
        merge(f"FROM {GONE}", "WHEN MATCHED THEN UPDATE SET kg = 0"),
        merge("FROM t", f"{UPSERT} WHEN NOT MATCHED BY SOURCE AND kept.kg > 0 THEN UPDATE SET kg = 0"),
        merge(f"FROM {FEEDS}", "WHEN NOT MATCHED BY SOURCE THEN DELETE"),
        "INSERT OVERWRITE kept SELECT n, kg * (SELECT max(kg) FROM t) FROM kept",
        "INSERT OVERWRITE kept FROM kept WHERE kg <= (SELECT max(kg) FROM t)",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE coalesce(t.kg, 0) > 0",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} QUALIFY count(t.n) OVER () > 0",
        f"INSERT OVERWRITE kept SELECT t.n, sum(s.kg) {BESIDE} GROUP BY 1",
        f"INSERT OVERWRITE kept SELECT s.n, unnest(range(t.kg)) {BESIDE}",
        "INSERT OVERWRITE kept SELECT n, sum(kg) FROM t GROUP BY ROLLUP (n)",
        f"INSERT OVERWRITE kept SELECT n, s.kg FROM {SOUND} s FULL JOIN t USING (n)",
    ],
)
def test_a_use_that_is_not_known_to_be_harmless_is_refused(tmp_path, write):
    assert is_refused(after_empty_download(tmp_path, write), "failed download")


@pytest.mark.parametrize(
    "write",
    [
        "DELETE FROM kept WHERE n >= (SELECT min(n) FROM t)",
        "DELETE FROM kept WHERE n BETWEEN (SELECT min(n) FROM t) AND (SELECT max(n) FROM t) AND kg > 0",
        "DELETE FROM kept WHERE n = (SELECT DISTINCT n FROM t)",
        f"DELETE FROM kept WHERE n IN (SELECT n FROM t UNION SELECT kg FROM {SOUND})",
        "UPDATE kept SET kg = (SELECT kg FROM t WHERE t.n = kept.n) WHERE n IN (SELECT n FROM t)",
        merge(f"FROM t {NEWEST}", CHANGES),
        merge(f"FROM {FEEDS} {NEWEST}", CHANGES),
        merge("SELECT n, max(kg) AS kg FROM t GROUP BY n HAVING count(*) = 1", CHANGES),
        merge(f"SELECT s.n, coalesce(t.kg, s.kg) AS kg {BESIDE}", CHANGES.replace("s.kg < 0", "s.n < 0")),
        merge(f"FROM {SOUND} EXCEPT FROM t", UPSERT),
        merge(f"FROM {SOUND} EXCEPT FROM t", "WHEN NOT MATCHED THEN INSERT *"),
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE t.kg IS NULL",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE coalesce(t.kg, 0) = 0",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE t.n IS NULL OR t.kg < s.kg",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE coalesce(t.kg, s.kg) > 0",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} WHERE s.kg - coalesce(t.kg, 0) > 0",
        f"INSERT OVERWRITE kept SELECT s.* {BESIDE} QUALIFY row_number() OVER (PARTITION BY s.n ORDER BY t.kg) = 1",
        f"INSERT OVERWRITE kept SELECT s.n, max(s.kg) + count(t.n) {BESIDE} GROUP BY 1 ORDER BY 2 LIMIT 5",
        f"INSERT OVERWRITE kept FROM kept WHERE n NOT IN (SELECT kg FROM {FEEDS})",
    ],
)
def test_an_everyday_use_of_an_empty_file_that_costs_no_rows_is_not_refused(tmp_path, write):
    rows(after_empty_download(tmp_path, write))
