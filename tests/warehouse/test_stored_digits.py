"""A decimal that meets a double on its way into an exact column is stored with all its digits, or fails the job."""

import pytest
from harness.command_line import in_warehouse, rows
from harness.open_bugs import open_bug

LONG = "123456789012345678.91"
SOURCE = "CREATE TABLE s AS SELECT 1 AS id, {}::DECIMAL(20, 2) AS d, 0.5::DOUBLE AS f"
LEDGER = "CREATE TABLE t AS SELECT 1 AS id, NULL::DECIMAL(20, 2) AS amount"


def do(folder, *scripts):
    return [rows(in_warehouse(folder, script)) for script in scripts][-1]


@pytest.mark.parametrize(
    "write",
    [
        "INSERT INTO t SELECT id, d FROM s UNION ALL SELECT id, f FROM s WHERE id > 1",
        "INSERT INTO t SELECT id, f FROM s WHERE id > 1 UNION SELECT id, d FROM s",
        "INSERT INTO t SELECT id, CASE WHEN id = 1 THEN d ELSE f END FROM s",
        "INSERT INTO t SELECT id, greatest(d, f) FROM s",
        "INSERT INTO t SELECT id, [d, f][1] FROM s",
        "INSERT INTO t SELECT id, coalesce({'v': d}, {'v': f})['v'] FROM s",
        "INSERT INTO t SELECT 1, max(v) FROM (VALUES (@), (0.5::DOUBLE)) c (v)",
        "INSERT INTO t SELECT id, lag(f, 1, @) OVER (ORDER BY id) FROM s",
        "UPDATE t SET amount = (SELECT coalesce(d, f) FROM s)",
        "MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET amount = coalesce(d, f)",
        "CREATE OR APPEND TABLE t AS SELECT id, coalesce(d, f) AS amount FROM s",
    ],
)
def test_a_decimal_is_not_rounded_by_a_double_on_its_way_into_a_table(tmp_path, write):
    stored = "SELECT amount FROM t WHERE amount IS NOT NULL"
    do(tmp_path, LEDGER, SOURCE.format(LONG))
    assert "meets a double" in in_warehouse(tmp_path, write.replace("@", LONG)).stderr
    assert do(tmp_path, stored) == []
    short = "1234567890123.45"
    assert do(tmp_path, f"UPDATE s SET d = {short}", write.replace("@", short), stored) == [short]


def test_a_struct_in_the_values_of_an_insert_is_not_rounded(tmp_path):
    do(tmp_path, "CREATE TABLE t AS SELECT {'v': 0::DECIMAL(20, 2)} AS s")
    refused = in_warehouse(tmp_path, f"INSERT INTO t VALUES ({{'v': {LONG}}}), ({{'v': 0.5::DOUBLE}})")
    assert "meets a double" in refused.stderr


def test_a_decimal_is_rounded_for_a_query_or_a_column_of_doubles_or_by_a_cast(tmp_path):
    do(tmp_path, LEDGER, SOURCE.format(LONG), "INSERT INTO s SELECT 2, 0, coalesce(d, f) FROM s")
    assert do(tmp_path, "SELECT max(coalesce(d, f)) = max(f) FROM s") == ["true"]
    do(tmp_path, "INSERT INTO t SELECT id, coalesce(d::DOUBLE, f) FROM s WHERE id = 1 AND d > f")
    do(tmp_path, "INSERT INTO t SELECT id, coalesce(d, f::DECIMAL(20, 2)) FROM s WHERE id = 1")
    assert do(tmp_path, "SELECT min(amount), max(amount) FROM t") == [f"{LONG},123456789012345680.00"]


@open_bug("promise", "meets a double")
@pytest.mark.parametrize("query", ["id, f FROM s WHERE coalesce(d, f) > 1", "id, round(coalesce(d, f), 2) FROM s"])
def test_a_write_is_not_refused_for_digits_that_it_does_not_store(tmp_path, query):
    do(tmp_path, LEDGER, "CREATE TABLE s AS SELECT 2 AS id, 12.345678901234567891 AS d, 12.35::DOUBLE AS f")
    done = in_warehouse(tmp_path, f"INSERT INTO t SELECT {query}")
    assert done.returncode == 0, done.stderr
    assert do(tmp_path, "SELECT amount FROM t WHERE id = 2") == ["12.35"]
