"""Planning keeps the meaning of WITH, recursion, ordered aggregates and joins."""

import re

import duckdb
import pytest
from harness.command_line import in_warehouse, is_refused, rows, run

WALK = """
WITH draws AS MATERIALIZED (SELECT id, random() AS luck FROM 'hubs.parquet')
SELECT * FROM (
    WITH RECURSIVE walk(step, id, luck) AS (
        SELECT 0, 5::BIGINT, NULL::DOUBLE
        UNION ALL
        SELECT {distinct} step + 1, draws.id, draws.luck FROM walk JOIN draws ON draws.id = walk.id WHERE step < 5)
    SELECT count(luck), count(DISTINCT luck) FROM walk)
"""
STEPS = """
WITH RECURSIVE r(n) AS (
    SELECT 1::BIGINT
    UNION ALL
    SELECT n + CASE WHEN n > 3 THEN (SELECT max(value) {plus} FROM range({count})) ELSE 1 END FROM r WHERE n < 20)
SELECT n FROM r"""


def write(folder, name, query):
    duckdb.sql(f"COPY ({query}) TO '{folder / name}'")


def test_a_materialized_query_is_drawn_once_for_all_rounds_of_a_recursion(tmp_path):
    write(tmp_path, "hubs.parquet", "SELECT range AS id FROM range(300000)")
    assert rows(run(tmp_path, WALK.format(distinct=""))) == ["5,1"]
    assert rows(run(tmp_path, WALK.format(distinct="DISTINCT"))) == ["5,1"]


def test_a_with_query_is_computed_once_although_one_use_asks_for_its_files(tmp_path):
    write(tmp_path, "scans.parquet", "SELECT range AS id FROM range(1000)")
    script = """
        WITH keyed AS MATERIALIZED (SELECT id, uuid() AS key FROM 'scans.parquet')
        SELECT count(source) FROM (SELECT key, {source} AS source FROM keyed) AS sources JOIN keyed USING (key)"""
    assert rows(run(tmp_path, script.format(source="'scans.parquet'"))) == ["1000"]
    done = run(tmp_path, script.format(source="input_file_name()"))
    assert is_refused(done, "input_file_name") or rows(done) == ["1000"]


def test_a_recursive_view_gives_its_rows_inside_a_recursion_of_the_same_name(tmp_path):
    script = f"""
        CREATE VIEW steps AS {STEPS};
        WITH RECURSIVE r(n) AS (SELECT 0::BIGINT UNION ALL SELECT steps.n FROM r, steps WHERE r.n = 0)
        SELECT n FROM r ORDER BY n"""
    expected = ["0", "1", "2", "3", "4", "9", "14", "19", "24"]
    assert rows(run(tmp_path, script.format(plus="", count=6))) == expected
    assert rows(run(tmp_path, script.format(plus="+ 1", count=5))) == expected


def test_a_recursion_may_have_a_subquery_with_arithmetic_under_a_case(tmp_path):
    expected = ["1", "2", "3", "4", "9", "14", "19", "24"]
    assert rows(run(tmp_path, STEPS.format(plus="", count=6) + " ORDER BY n")) == expected
    assert rows(run(tmp_path, STEPS.format(plus="+ 1", count=5) + " ORDER BY n")) == expected


def test_a_quotient_from_a_scalar_subquery_is_not_used_as_a_fraction(tmp_path):
    write(tmp_path, "loads.parquet", "SELECT unnest([3, 4]) AS n")
    mean = "SELECT sum(n) / count(*) AS mean FROM 'loads.parquet'"
    for script in [f"SELECT round(mean, 2) FROM ({mean})", f"SELECT round(({mean}), 2)"]:
        done = run(tmp_path, script)
        assert is_refused(done, "quotient of integers") or float(rows(done)[0]) == 3.5


def test_distinct_calls_with_one_order_see_no_null_that_the_table_lacks(tmp_path):
    write(tmp_path, "loads.parquet", "SELECT range AS n FROM range(10)")
    script = "SELECT max(DISTINCT n {order}), first_value(DISTINCT n ORDER BY n DESC) FROM 'loads.parquet'"
    assert rows(run(tmp_path, script.format(order=""))) == ["9,9"]
    assert rows(run(tmp_path, script.format(order="ORDER BY n DESC"))) == ["9,9"]


def test_calls_of_last_with_one_order_take_the_same_row(tmp_path):
    write(
        tmp_path,
        "scans.parquet",
        """
        SELECT range // 2 AS parcel, DATE '2027-01-04' AS day, range AS id, range % 2 AS late, range % 2 = 1 AS is_late
        FROM range(200)""",
    )
    script = """
        SELECT count(*) FILTER (WHERE id % 2 <> late::INT) FROM (
            SELECT last(id ORDER BY day) AS id, last({late} ORDER BY day) AS late FROM 'scans.parquet'
                GROUP BY parcel)"""
    assert rows(run(tmp_path, script.format(late="late"))) == ["0"]
    assert rows(run(tmp_path, script.format(late="is_late"))) == ["0"]


def test_a_thinned_cross_join_makes_up_no_row_that_fails(tmp_path):
    write(tmp_path, "routes.parquet", "SELECT range AS origin, range % 7 AS target FROM range(100)")
    write(tmp_path, "wanted.parquet", "SELECT range AS origin, range % 7 AS target FROM range(3)")
    script = """
        WITH distances AS (
            SELECT a.id AS origin, b.id AS target, a.id + b.id + 1 AS km FROM 'hubs.parquet' a, 'hubs.parquet' b),
        prices AS (
            SELECT origin, target, 1500 // coalesce(km, 0) AS price
            FROM 'routes.parquet' LEFT JOIN distances USING (origin, target))
        SELECT price FROM prices JOIN 'wanted.parquet' USING (origin, target) ORDER BY price"""
    for hubs in [100, 1000]:
        write(tmp_path, "hubs.parquet", f"SELECT range AS id FROM range({hubs})")
        assert rows(run(tmp_path, script)) == ["300", "500", "1500"]


@pytest.mark.parametrize(
    "plain, rare, join",
    [
        (
            "a.opens BETWEEN b.opens AND b.closes",
            "a.opens_at BETWEEN b.opens_at AND b.closes_at",
            "inner range join on .*",
        ),
        (
            "a.id = b.code",
            "a.id = b.code OR (a.id IS NULL AND b.code IS NULL)",
            r"inner join on ((?! OR |CASE).)*a\.id[^=]* = \(*b\.code\)*",
        ),
    ],
    ids=["times_of_day", "null_safe_number_and_text"],
)
def test_a_join_does_not_try_every_pair(tmp_path, plain, rare, join):
    write(
        tmp_path,
        "slots.parquet",
        """
        SELECT range AS id, range::VARCHAR AS code, TIMESTAMP '2027-01-04' + to_milliseconds(range * 100) AS opens,
            opens + to_milliseconds(99) AS closes, opens::TIME AS opens_at, closes::TIME AS closes_at
                FROM range(500000)""",
    )
    for condition in plain, rare:
        query = f"SELECT count(*) FROM 'slots.parquet' a JOIN 'slots.parquet' b ON {condition}"
        plan = rows(run(tmp_path, f"EXPLAIN {query}"))
        assert any(re.search(f'{join}"?$', line) for line in plan), "\n".join(plan)
        assert rows(run(tmp_path, query)) == ["500000"]


def test_a_null_safe_join_casts_no_text_if_its_other_side_has_no_rows(tmp_path):
    rows(in_warehouse(tmp_path, "CREATE TABLE a AS FROM (VALUES (1), (NULL)) v (id)"))
    rows(in_warehouse(tmp_path, "CREATE TABLE k AS FROM (VALUES ('1'), ('abc'), (NULL)) v (code)"))
    query = "SELECT count(*) FROM (FROM a WHERE id > 9) a JOIN k ON id = code OR (id IS NULL {})"
    assert rows(in_warehouse(tmp_path, query.format(""))) == ["0"]
    assert rows(in_warehouse(tmp_path, query.format("AND code IS NULL"))) == ["0"], "triggered"
    for kind in ["JOIN", "LEFT JOIN", "FULL JOIN"]:
        with_rows = query.format("AND code IS NULL").replace("id > 9", "true").replace("JOIN", kind)
        assert is_refused(in_warehouse(tmp_path, with_rows), "'abc'"), kind
