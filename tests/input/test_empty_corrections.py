"""Corrections or a blocklist that failed to arrive do not choose the stored rows to remove."""

import pytest
from harness.command_line import folder_of, in_warehouse, is_refused, rows

KEPT = "CREATE TABLE kept AS FROM (VALUES (1, 5), (2, 7)) v (n, kg)"
DECLARED = "".join(
    f"CREATE EXTERNAL TABLE {name} (n BIGINT, kg BIGINT) STORED AS CSV LOCATION '{name}.csv';" for name in "stu"
)
OWN, SOUND = "FROM kept k LEFT JOIN t USING (n)", "FROM s k LEFT JOIN t USING (n)"
CORRECTED = f"SELECT n, coalesce(t.kg, k.kg) AS kg {SOUND}"
ALLOWED = "FROM s WHERE kg NOT IN (SELECT kg FROM t)"
UPDATE = "WHEN MATCHED THEN UPDATE SET *"


def merge(source, clauses):
    return f"MERGE INTO kept USING ({source}) c ON kept.n = c.n {clauses}"


def outcome(folder, write):
    folder_of(folder, ".", {"s.csv": "n,kg\n1,5\n2,7\n", "t.csv": "", "u.csv": ""})
    rows(in_warehouse(folder, KEPT))
    done = in_warehouse(folder, DECLARED + write)
    assert rows(in_warehouse(folder, "FROM kept ORDER BY n")) == ["1,5", "2,7"], "the rows are gone"
    return done


@pytest.mark.parametrize(
    "write",
    [
        f"DELETE FROM kept WHERE n IN (SELECT n {OWN} WHERE coalesce(t.kg, k.kg) < 9)",
        f"DELETE FROM kept WHERE n IN (SELECT n {SOUND} WHERE k.kg + coalesce(t.kg, 0) < 9)",
        f"DELETE FROM kept WHERE n IN (SELECT coalesce(t.kg, k.n) {SOUND})",
        f"DELETE FROM kept WHERE n IN (SELECT n FROM ({CORRECTED}) GROUP BY n HAVING sum(kg) < 9)",
        f"DELETE FROM kept WHERE n IN (SELECT n FROM ({CORRECTED}) QUALIFY rank() OVER (ORDER BY kg) > 1)",
        f"DELETE FROM kept WHERE n NOT IN (SELECT n FROM ({CORRECTED}) ORDER BY kg LIMIT 1)",
        f"DELETE FROM kept WHERE n NOT IN (SELECT min(n) FROM ({CORRECTED}) GROUP BY kg > 0)",
        f"DELETE FROM kept WHERE n IN (SELECT n {OWN} ORDER BY coalesce(t.kg, k.kg) DESC OFFSET 1)",
        f"DELETE FROM kept WHERE kg < (SELECT avg(kg) FROM ({CORRECTED}))",
        f"UPDATE kept SET kg = 0 WHERE n IN (SELECT n FROM ({CORRECTED}) WHERE kg < 9)",
        merge(CORRECTED, f"WHEN MATCHED AND c.kg < 9 THEN DELETE {UPDATE}"),
        f"INSERT OVERWRITE kept SELECT k.* {OWN} WHERE coalesce(t.kg, k.kg) >= 9",
    ],
)
def test_a_delete_by_a_corrected_value_fails_without_its_corrections(tmp_path, write):
    assert is_refused(outcome(tmp_path, write), "failed download")


@pytest.mark.parametrize(
    "write",
    [
        f"DELETE FROM kept WHERE n NOT IN (SELECT n {ALLOWED} GROUP BY n HAVING sum(kg) < 6)",
        f"DELETE FROM kept WHERE n NOT IN (SELECT n {ALLOWED} ORDER BY kg LIMIT 1)",
        f"DELETE FROM kept WHERE n NOT IN (SELECT n {ALLOWED} QUALIFY rank() OVER (ORDER BY kg) = 1)",
        "INSERT OVERWRITE kept SELECT n, sum(kg) FROM kept WHERE kg NOT IN (SELECT kg FROM t) "
        "GROUP BY n HAVING sum(kg) < 6",
    ],
)
def test_rows_that_an_empty_blocklist_lets_in_push_no_stored_ones_out(tmp_path, write):
    assert is_refused(outcome(tmp_path, write), "failed download")


@pytest.mark.parametrize(
    "write",
    [
        f"INSERT OVERWRITE kept SELECT k.* {SOUND} LEFT JOIN u USING (n) WHERE coalesce(t.kg, u.kg) > 0",
        merge(f"SELECT n, coalesce(t.kg, u.kg) AS kg {SOUND} LEFT JOIN u USING (n)", UPDATE),
    ],
)
def test_an_empty_download_is_no_fallback_for_another(tmp_path, write):
    assert is_refused(outcome(tmp_path, write), "failed download")


@pytest.mark.parametrize(
    "write",
    [
        f"INSERT OVERWRITE kept SELECT n, coalesce(t.kg, k.kg) {OWN}",
        f"INSERT OVERWRITE kept SELECT n, sum(coalesce(t.kg, k.kg)) {OWN} GROUP BY n",
        "INSERT OVERWRITE kept FROM kept WHERE n NOT IN (SELECT n FROM t) AND n NOT IN (SELECT n FROM u)",
        f"INSERT OVERWRITE kept SELECT n, sum(kg) {ALLOWED} GROUP BY n HAVING sum(kg) > 0",
        merge(CORRECTED, UPDATE),
        merge(CORRECTED, "WHEN MATCHED THEN UPDATE SET kg = CASE WHEN c.kg > 0 AND c.n > 0 THEN c.kg END"),
        merge(f"SELECT n, sum(kg) * 1 AS kg FROM ({CORRECTED}) GROUP BY n", UPDATE),
        merge(CORRECTED, f"{UPDATE} WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE THEN DELETE"),
        f"UPDATE kept SET kg = (SELECT max(kg) FROM ({CORRECTED}) c WHERE c.n = kept.n)",
        f"UPDATE kept SET kg = (SELECT max(kg) FROM ({CORRECTED})) WHERE n = 2",
    ],
)
def test_a_value_may_be_stored_without_its_correction(tmp_path, write):
    rows(outcome(tmp_path, write))


@pytest.mark.parametrize("write", ["DELETE FROM kept WHERE n IN ({})", merge("{}", "WHEN MATCHED THEN DELETE")])
def test_a_delete_by_the_newest_row_fails_without_one_of_its_feeds(tmp_path, write):
    newest = "SELECT n FROM (FROM s UNION ALL FROM t) QUALIFY row_number() OVER (PARTITION BY n ORDER BY kg) = 1"
    assert is_refused(outcome(tmp_path, write.format(newest + " AND kg = 5")), "failed download")


@pytest.mark.parametrize("value, other", [("kg", "n,kg\n1,5\n"), ("sum(kg)", "")])
def test_two_feeds_replace_no_partition_without_one_of_them(tmp_path, value, other):
    total = f"SELECT 1 AS day, {value} AS kg FROM (FROM t UNION ALL FROM u)"
    copy = f"COPY ({total}) TO './out' STORED AS DELTA PARTITIONED BY (day) OPTIONS ('mode' 'overwrite_partitions')"
    for text in "n,kg\n1,5\n", "":
        folder_of(tmp_path, ".", {"t.csv": text, "u.csv": text or other})
        done = in_warehouse(tmp_path, DECLARED + copy)
        assert rows(in_warehouse(tmp_path, "SELECT sum(kg) FROM './out'")) == ["10"]
    assert is_refused(done, "failed download")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT k.* FROM @ k LEFT JOIN t USING (n) QUALIFY rank() OVER (ORDER BY coalesce(t.kg, k.kg)) = 1",
        "SELECT DISTINCT ON (n > 0) k.* FROM @ k LEFT JOIN t USING (n) ORDER BY n > 0, coalesce(t.kg, k.kg)",
        "FROM @ WHERE n NOT IN (SELECT n FROM t) QUALIFY rank() OVER (ORDER BY kg) = 1",
        "SELECT DISTINCT ON (n > 0) * FROM @ WHERE n NOT IN (SELECT n FROM t) ORDER BY n > 0, kg",
    ],
)
def test_a_table_is_not_deduplicated_in_place_without_its_corrections(tmp_path, query):
    assert is_refused(outcome(tmp_path, "INSERT OVERWRITE kept " + query.replace("@", "kept")), "failed download")
    rows(in_warehouse(tmp_path, f"{DECLARED} INSERT OVERWRITE kept {query.replace('@', 's')}"))


@pytest.mark.parametrize("name", ["kept.parquet", "kept 50% é.parquet"])
def test_an_export_over_its_own_input_does_not_choose_rows_without_its_corrections(tmp_path, name):
    export = f"COPY (SELECT k.* FROM {{}} k LEFT JOIN t USING (n) WHERE coalesce(t.kg, k.kg) > {{}}) TO '{name}'"
    export += " STORED AS PARQUET"
    rows(outcome(tmp_path, export.format("s", 0)))
    rows(in_warehouse(tmp_path, DECLARED + export.format("s", 0)))
    assert is_refused(in_warehouse(tmp_path, DECLARED + export.format(f"'{name}'", 6)), "failed download")
