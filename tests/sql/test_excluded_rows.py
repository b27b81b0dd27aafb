"""A row that the query has excluded does not fail the job."""

import pytest
from answers import Tables
from answers.small import answer, csv_table, rows_scanned
from harness import connect

cases = pytest.mark.parametrize
RAW = ["id,amount,day", "1,12,2027-01-05", "2,n/a,unknown", "3,70,2027-01-06"]
QUERIES = {
    "between": "SELECT id FROM raw WHERE amount ~ '^[0-9]+$' AND amount::DOUBLE BETWEEN 1 AND 50",
    "between_after_a_cleaning_step": """
        WITH clean AS (SELECT id, amount::DECIMAL(9, 2) AS amount FROM raw WHERE TRY_CAST(amount AS DOUBLE) IS NOT NULL)
        SELECT id FROM clean WHERE amount BETWEEN 1 AND 50""",
    "to_date_after_a_cleaning_step": """
        WITH clean AS (SELECT id, to_date(day, '%Y-%m-%d') AS day FROM raw WHERE day <> 'unknown')
        SELECT id FROM clean WHERE day < '2027-01-06'""",
    "to_date_in_a_case": """
        SELECT id FROM raw WHERE CASE WHEN day LIKE '20%' THEN to_date(day) < '2027-01-06' ELSE false END""",
    "guard_that_may_fail_too": "SELECT id FROM raw WHERE id * 2 <> 4 AND amount::INT < 50",
    "remainder": "SELECT id FROM raw WHERE id <> 2 AND 3 % (id - 2) = 0 AND id < 3",
    "guard_that_is_null": "SELECT id FROM raw WHERE TRY_CAST(amount AS INT) > 0 AND amount::INT < 50",
    "or": "SELECT id FROM raw WHERE NOT (amount = 'n/a' OR amount::INT > 50)",
    "overflow": "SELECT id FROM raw WHERE id < 2 AND id * 9000000000000000000 > 0",
    "after_a_join": """
        SELECT id FROM raw JOIN (VALUES (1), (3)) good (id) USING (id) WHERE amount::INT < 50""",
    "in_the_condition_of_a_join": """
        SELECT raw.id FROM raw JOIN (VALUES (1), (3)) good (id) ON raw.id = good.id AND amount::INT < 50""",
    "in_the_condition_of_a_left_join": """
        SELECT max(raw.id) FROM (VALUES (1), (3)) good (id) LEFT JOIN raw ON raw.id = good.id AND amount::INT < 50""",
    "equality_after_a_join": """
        SELECT raw.id FROM raw JOIN (VALUES (1, 12), (3, 0)) good (id, n) ON raw.id = good.id WHERE amount::INT = n""",
    "after_a_subquery": """
        SELECT id FROM raw WHERE id NOT IN (SELECT id FROM raw WHERE day = 'unknown') AND amount::INT < 50""",
    "before_a_subquery": """
        SELECT id FROM raw WHERE amount::INT < 50 AND id IN (SELECT id FROM raw WHERE day <> 'unknown')""",
    "before_not_exists": """
        SELECT id FROM raw
        WHERE amount::INT < 50 AND NOT EXISTS (SELECT 1 FROM raw bad WHERE bad.id = raw.id AND bad.day = 'unknown')""",
    "guard_before_a_subquery_that_may_fail": """
        SELECT id FROM raw WHERE id * 2 <> 4 AND id IN (SELECT id FROM raw) AND amount::INT IN (SELECT 12)""",
    "key_of_a_left_join": """
        SELECT count(n) FROM raw LEFT JOIN (VALUES (12)) good (n) ON amount <> 'n/a' AND amount::INT = n""",
    "key_after_a_guard_that_may_fail": """
        SELECT id FROM raw JOIN (VALUES (12)) good (n) ON id * 2 <> 4 AND amount::INT = n""",
    "not_looked_up_by_an_aggregate": """
        SELECT (SELECT sum(amount::INT) - 11 FROM raw WHERE raw.id = good.id) FROM (VALUES (1)) good (id)""",
    "not_looked_up_by_exists": """
        SELECT id FROM (VALUES (1), (3)) good (id)
        WHERE EXISTS (SELECT 1 FROM raw WHERE raw.id = good.id AND amount::INT = 12)""",
    "not_looked_up_by_in": """
        SELECT id FROM (VALUES (1), (3)) good (id) WHERE 12 IN (SELECT amount::INT FROM raw WHERE raw.id = good.id)""",
    "in_under_or": "SELECT count(*) - 1 FROM raw WHERE amount = 'n/a' OR amount::INT IN (SELECT 12)",
    "not_in_under_case": "SELECT sum(CASE WHEN id <> 2 THEN amount::INT NOT IN (SELECT 12) END::INT) FROM raw",
    "beside_random": "SELECT sum((amount <> 'n/a' AND amount::INT + random() < 50)::INT) FROM raw",
    "after_having": "SELECT min(id) FROM raw GROUP BY amount HAVING min(day) <> 'unknown' AND amount::INT < 50",
    "after_a_window": """
        SELECT id FROM (SELECT *, min(day) OVER (PARTITION BY amount) AS first FROM raw)
        WHERE first <> 'unknown' AND amount::INT < 50""",
    "after_unnest": """
        SELECT id FROM (SELECT id, amount, unnest(CASE WHEN id <> 2 THEN [1] ELSE [] END) FROM raw)
        WHERE amount::INT < 50""",
    "filter_of_an_aggregate": """
        SELECT count(*) FILTER (WHERE TRY_CAST(amount AS INT) > 0 AND amount::INT < 50) FROM raw""",
    "order_of_an_aggregate": "SELECT first_value(id ORDER BY amount::INT) FILTER (WHERE amount <> 'n/a') FROM raw",
    "second_key_of_a_left_join": """
        SELECT count(n) FROM raw LEFT JOIN (VALUES (1, 12)) good (id, n) ON raw.id = good.id AND amount::INT = n""",
    "second_key_of_a_full_join": """
        SELECT count(*) - 2 FROM (VALUES (1, 12)) good (id, n) FULL JOIN raw ON amount::INT = n AND raw.id = good.id""",
    "second_key_that_takes_nulls": """
        SELECT raw.id FROM raw JOIN (VALUES (1, 12), (4, NULL)) good (id, n)
        ON raw.id IS NOT DISTINCT FROM good.id AND amount::INT IS NOT DISTINCT FROM n""",
    "second_key_of_exists": """
        SELECT id FROM (VALUES (1, 12), (3, 0)) good (id, n)
        WHERE EXISTS (SELECT 1 FROM raw WHERE raw.id = good.id AND amount::INT = n)""",
    "second_key_of_a_count": """
        SELECT (SELECT count(*) FROM raw WHERE raw.id = good.id AND amount::INT = n) FROM (VALUES (1, 12)) good (id, n)""",
    "key_whose_row_a_later_join_drops": """
        SELECT raw.id FROM raw JOIN (VALUES (1, '12'), (2, '0'), (2, 'none')) g (id, n) ON raw.id = g.id
        JOIN (VALUES (1), (3)) good (id) ON good.id = raw.id WHERE amount::INT = n::INT""",
    "subquery_under_case": """
        SELECT sum(CASE WHEN amount <> 'n/a' THEN (SELECT count(*) FROM (VALUES (12)) g (n) WHERE n = amount::INT) END)
        FROM raw""",
    "subquery_under_or": """
        SELECT count(*) - 1 FROM raw
        WHERE amount = 'n/a' OR EXISTS (SELECT 1 FROM (VALUES (12)) g (n) WHERE n = amount::INT)""",
    "subquery_under_coalesce": """
        SELECT min(coalesce(CASE WHEN id = 2 THEN 1 END, (SELECT max(n + amount::INT) FROM (VALUES (12)) g (n))))
        FROM raw""",
    "subquery_after_a_subquery": """
        SELECT id FROM raw
        WHERE id IN (SELECT 1 UNION SELECT 3) AND (SELECT count(*) FROM (VALUES (50)) g (n) WHERE n > amount::INT) > 0""",
    "subquery_in_a_lateral": """
        SELECT id FROM raw, LATERAL (SELECT max(i + amount::INT) AS most FROM range(2) r (i)) l
        WHERE id <> 2 AND most < 50""",
    "subquery_below_a_filter": """
        SELECT id FROM (SELECT id, (SELECT max(i + amount::INT) FROM range(2) r (i)) AS most FROM raw)
        WHERE id <> 2 AND most < 50""",
    "subquery_under_the_filter_of_an_aggregate": """
        SELECT sum((SELECT count(*) FROM (VALUES (12)) g (n) WHERE n = amount::INT)) FILTER (WHERE id <> 2) FROM raw""",
    "subquery_in_the_condition_of_a_left_join": """
        SELECT count(one) FROM raw LEFT JOIN (VALUES (1)) v (one)
        ON id <> 2 AND one = (SELECT count(*) FROM (VALUES (12)) g (n) WHERE n = amount::INT)""",
    "uncorrelated_subquery_under_coalesce": "SELECT min(coalesce(id, (SELECT max(amount::INT) FROM raw))) FROM raw",
    "uncorrelated_subquery_of_many_rows": "SELECT min(CASE WHEN id > 5 THEN (SELECT id FROM raw) ELSE id END) FROM raw",
    "uncorrelated_subquery_after_another": """
        SELECT CASE WHEN (SELECT max(day::VARCHAR) FROM raw) = 'unknown' THEN 1
        ELSE (SELECT max(day::DATE)::TEXT::INT FROM raw) END""",
    "uncorrelated_subquery_that_one_row_needs": """
        SELECT sum(CASE id WHEN 3 THEN (SELECT min(amount::INT) - 11 FROM raw WHERE id <> 2) END) FROM raw""",
    "only_key_after_another_table": """
        SELECT raw.id FROM (VALUES (12)) wanted (n), raw, (VALUES (1), (3)) good (id)
        WHERE raw.id = good.id AND amount::INT = n""",
    "and_as_a_value": "SELECT sum((amount <> 'n/a' AND amount::INT < 50)::INT) FROM raw",
}


@cases("query", QUERIES.values(), ids=QUERIES)
def test_a_row_that_was_filtered_out_does_not_fail_the_job(cluster, tmp_path, query):
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(1,)]


@cases(
    "query",
    [
        "SELECT id FROM raw JOIN (VALUES (1), (2)) good (id) USING (id) WHERE id > 0 AND amount::INT < 50",
        "SELECT * FROM (VALUES (1), (2)) good (id) LEFT JOIN raw ON raw.id = good.id AND amount::INT < 50",
        "SELECT id FROM raw WHERE id = 1 OR amount::INT IN (SELECT 12)",
        "SELECT * FROM raw JOIN (VALUES (2, 12)) good (id, n) ON raw.id = good.id AND amount::INT = n",
        "SELECT * FROM raw JOIN (VALUES (2, 12)) good (id, n) ON raw.id = good.id WHERE amount::INT = n",
        "SELECT * FROM (VALUES (2, 12)) good (id, n) LEFT JOIN raw ON raw.id = good.id AND amount::INT = n",
        "SELECT * FROM raw WHERE NOT EXISTS (SELECT 1 FROM range(3) r (i) WHERE i = id AND i = amount::INT)",
        "SELECT CASE WHEN id > 1 THEN (SELECT count(*) FROM range(3) r (i) WHERE i = amount::INT) END FROM raw",
        "SELECT CASE WHEN id = 3 THEN (SELECT max(amount::INT) FROM raw) END FROM raw",
        "SELECT CASE WHEN id > 5 THEN (SELECT max(amount::INT) FROM raw) END, (SELECT max(amount::INT) FROM raw) FROM raw",
    ],
    ids=[
        "after_a_join",
        "in_the_condition_of_a_join",
        "in_under_or",
        "second_key",
        "second_key_in_where",
        "second_key_of_a_left_join",
        "second_key_of_not_exists",
        "subquery_under_case",
        "uncorrelated_subquery",
        "uncorrelated_subquery_outside_the_case_too",
    ],
)
def test_a_row_that_is_not_excluded_still_fails_the_job(cluster, tmp_path, query):
    assert "n/a" in cluster.run(csv_table(tmp_path, "raw", RAW) + query, code=1).stderr


PAIRS = {
    "next_row": ("big a JOIN big b ON a.g = b.g WHERE a.id = b.id + 3", 299_997),
    "next_minute": ("big a JOIN big b ON a.id > b.id WHERE a.ts = b.ts + INTERVAL '1 minute'", 299_999),
    "key_in_each_alternative": (
        "big a JOIN big b ON (a.id = b.id + 1 AND a.g = 1) OR (a.id = b.id + 1 AND b.g = 1)",
        200_000,
    ),
    "key_with_a_subquery": ("big a JOIN big b ON a.id = coalesce(b.id, (SELECT max(g) FROM big))", 300_000),
    "beside_random": ("big a, big b WHERE a.id = b.id + 1 AND random() < 2", 299_999),
    "below_unnest": ("(SELECT a.id AS i, b.id AS j, unnest([1]) FROM big a, big b) WHERE i = j + 1", 299_999),
    "few_rows_of_each": (
        "big a, big b WHERE date_trunc('hour', a.ts) = '2027-01-02 03:00' AND b.id * 2 = 8 AND a.id > b.id",
        60,
    ),
    "cast_of_text": ("big a JOIN big b ON a.g = b.g WHERE a.id::TEXT::INT = b.id", 300_000),
    "cast_of_text_below_a_join": (
        "big a JOIN big b ON a.g = b.g JOIN range(3) r (i) ON i = a.g WHERE a.id::TEXT::INT = b.id",
        300_000,
    ),
    "cast_of_text_in_each_alternative": (
        """big a JOIN big b ON a.g = b.g
           WHERE (a.id::TEXT::INT = b.id AND a.g = 1) OR (a.id::TEXT::INT = b.id AND b.g = 2)""",
        200_000,
    ),
    "keys_through_a_third_table": ("big a CROSS JOIN big b JOIN big c ON a.id = c.id AND b.id = c.id * 2 / 2", 300_000),
    "second_key_that_takes_nulls": ("big a JOIN big b ON a.g = b.g AND a.id IS NOT DISTINCT FROM b.id", 300_000),
    "few_rows_in_the_condition": ("big a JOIN big b ON a.g = b.g AND a.id + 1 = 4 AND b.id::TEXT::INT < 9", 3),
}


@cases("tables, count", PAIRS.values(), ids=PAIRS)
def test_a_condition_that_may_fail_still_keeps_a_join_from_pairing_all_rows(cluster, tables, count):
    """Tens of billions of pairs would outlast the test."""
    big = """WITH big AS (SELECT i AS id, i % 3 AS g, to_timestamp(1798761600 + i * 60)::TIMESTAMP AS ts
                          FROM range(300000) r(i))"""
    query = f"{big} SELECT count(*) FROM {tables}"
    assert answer(cluster, query) == [(count,)]


def test_a_key_that_overflows_has_no_partner(cluster):
    tables = "(VALUES (9223372036854775807), (1)) a (x), (VALUES (2), (NULL), (-9223372036854775807 - 1)) b (y)"
    assert answer(cluster, f"SELECT x FROM {tables} WHERE y = x + 1") == [(1,)]


def test_a_key_does_not_fail_on_rows_that_need_no_partner(cluster, tmp_path):
    query = "SELECT raw.id FROM raw JOIN (VALUES (1, 12)) good (id, n) ON raw.id = good.id AND amount::INT = n"
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(1,)]


def test_an_equality_with_a_cast_of_text_in_where_is_a_key_of_the_join(cluster, tmp_path):
    """Otherwise all rows with one `g` are paired."""
    tables = csv_table(tmp_path, "a", ["g,t", "1,12"], "(g INT, t VARCHAR)") + csv_table(tmp_path, "b", ["g,n", "1,12"])
    query = "SELECT count(*) FROM a JOIN b ON a.g = b.g WHERE a.t::INT = b.n"
    plan = cluster.command("explain", "-", input=tables + query).stdout
    (join,) = [line for line in plan.splitlines() if "inner join on" in line]
    assert "b.n" in join, plan


def test_deeply_nested_conditions_that_may_fail_can_be_planned(cluster):
    levels = "".join(f"(a + {level} > b {'OR' if level % 2 else 'AND'} " for level in range(20))
    values = "(VALUES (0), (NULL), (3)) a (a), (VALUES (-1), (0), (NULL), (9), (40)) b (b)"
    query = f"SELECT a, b, {levels} a + b > 0 {')' * 20} AS holds FROM {values}"
    assert answer(cluster, query) == sorted(connect().sql(query).fetchall(), key=repr)


def test_a_guarded_and_or_or_is_null_where_it_should_be(cluster):
    values = "(VALUES (true), (false), (NULL)) a (a), (VALUES ('true'), ('false'), (NULL)) b (b)"
    query = f"SELECT a, b, a AND b::BOOLEAN AS both_hold, a OR b::BOOLEAN AS one_holds FROM {values}"
    assert answer(cluster, query) == sorted(connect().sql(query).fetchall(), key=repr)


@cases(
    "query",
    [
        "SELECT CASE WHEN '${size}' = 'auto' THEN 10 ELSE '${size}'::INT END",
        """SELECT size FROM (
               SELECT CASE WHEN kind = 'number' THEN text::INT END AS size
               FROM (SELECT 'word' AS kind, 'auto' AS text UNION ALL SELECT 'number', '10')
           ) WHERE size > 0""",
        "SELECT n FROM (VALUES (10)) v (n) WHERE '${size}' = 'auto' OR n < '${size}'::INT",
        "SELECT CASE WHEN n > 0 THEN n ELSE '${size}'::INT END FROM (VALUES (10)) v (n)",
    ],
    ids=["parameter", "branch_of_a_union", "or", "no_row_takes_it"],
)
def test_a_cast_of_a_constant_in_a_branch_that_is_not_taken_does_not_fail(cluster, query):
    assert answer(cluster, query, parameters={"size": "auto"} if "${size}" in query else None) == [(10,)]


@cases(
    "query, expected",
    [
        ("SELECT CASE WHEN n <> 0 THEN 10 / n > 1 ELSE false END FROM t", [False, True]),
        ("SELECT count_if(CASE WHEN s ~ '^[0-9]+$' THEN s::INT > 1 END) FROM t", [1]),
    ],
    ids=["division", "cast"],
)
def test_a_case_that_gives_a_boolean_guards_its_branches(cluster, query, expected):
    script = f"WITH t AS (SELECT * FROM (VALUES (0, 'none'), (2, '2')) v(n, s)) {query}"
    assert answer(cluster, script) == [(value,) for value in expected]


def test_a_filter_on_one_table_is_not_evaluated_on_the_rows_of_another(cluster, tmp_path):
    """Only `hubs` has "n/a", which matches nothing, and the query casts only `scans.code`."""
    script = csv_table(tmp_path, "scans", ["code", "1", "2", "3"], "(code VARCHAR)")
    script += csv_table(tmp_path, "hubs", ["code", "2", "3", "n/a"], "(code VARCHAR)")
    script += "SELECT count(*) FROM scans JOIN hubs ON scans.code = hubs.code WHERE scans.code::INT > 2"
    assert answer(cluster, script) == [(1,)]


@pytest.fixture
def days(tmp_path):
    """A cost for each of 30 days, and 100 scans on each, partitioned by the day."""
    connect().execute(f"""
        COPY (SELECT DATE '2027-01-01' + i::INT AS day, 1000 AS cost FROM range(30) r(i)) TO '{tmp_path}/costs.parquet';
        COPY (SELECT i AS id, DATE '2027-01-01' + (i % 30)::INT AS day FROM range(3000) r(i))
        TO '{tmp_path}/scans' (FORMAT parquet, PARTITION_BY day)""")
    return f"""CREATE EXTERNAL TABLE costs STORED AS PARQUET LOCATION '{tmp_path}/costs.parquet';
               CREATE EXTERNAL TABLE scans STORED AS PARQUET PARTITIONED BY (day DATE) LOCATION '{tmp_path}/scans/';"""


def test_a_runtime_filter_makes_up_no_rows_that_fail_the_job(cluster, days):
    """Every day has scans. If the list of days skipped partitions of `scans` alone, the other days would have none."""
    script = """
        CREATE VIEW per_scan AS
            SELECT costs.day, cost / count(id) AS cost FROM costs LEFT JOIN scans ON scans.day = costs.day
            GROUP BY costs.day, cost;
        SELECT day::TEXT, cost FROM per_scan
        JOIN (VALUES (DATE '2027-01-04'), (DATE '2027-01-11')) mondays (day) USING (day)"""
    assert answer(cluster, days + script) == [("2027-01-04", 10), ("2027-01-11", 10)]


@cases("condition", ["scans.day + 1 = '2027-01-05'", "to_char(scans.day, '%d')::INT = 4"])
def test_a_condition_that_waits_for_a_join_still_skips_partitions(cluster, days, condition):
    result = cluster.query(f"{days} SELECT count(*) AS n FROM scans JOIN costs ON id % 2 < cost WHERE {condition}")
    assert result.rows["n"].to_pylist() == [3000] and rows_scanned(result) <= 130


def test_a_sampling_stage_sees_no_row_that_a_limit_leaves_out(cluster, tmp_path):
    """The sort above samples a part of the first table, in which the limit would otherwise start anew."""
    tables = Tables(tmp_path).add(
        "t", "SELECT CASE WHEN i < 5 THEN '1' ELSE 'x' END AS s FROM range(3000) r(i)", rows_per_file=3000
    )
    tables.add("u", "SELECT i FROM range(20000) r(i)", rows_per_file=5000)
    query = "SELECT s::BIGINT AS n FROM (FROM t LIMIT 5) UNION ALL FROM u ORDER BY n"
    tables.check(cluster, query, ordered=True, task_bytes=30_000)


@cases(
    "tables",
    [
        "(SELECT *, rank() OVER (PARTITION BY day ORDER BY id) AS place FROM scans) WHERE place = 1",
        "(SELECT day FROM scans GROUP BY day HAVING count(*) > 1) WHERE true",
    ],
    ids=["window", "having"],
)
def test_a_condition_that_waits_for_another_still_skips_partitions(cluster, days, tables):
    result = cluster.query(f"{days} SELECT count(*) AS n FROM {tables} AND day + 1 = '2027-01-05'")
    assert result.rows["n"].to_pylist() == [1] and rows_scanned(result) <= 100


def test_the_key_of_a_small_side_does_not_fail_on_rows_that_need_no_partner(cluster, tmp_path, days):
    """A small side is run ahead of the rest of the plan."""
    query = (
        "SELECT count(*) FROM scans JOIN raw ON raw.id = CASE WHEN scans.id < 50 THEN 1 END AND amount::INT = scans.id"
    )
    script = days + csv_table(tmp_path, "raw", RAW) + query
    assert answer(cluster, script, options={"broadcast_limit": "4KiB"}) == [(1,)]


def test_a_subquery_that_no_row_needs_does_not_fail_the_job(cluster, tmp_path):
    query = "SELECT CASE WHEN id > 5 THEN (SELECT max(amount::INT) FROM raw) ELSE 0 END FROM raw"
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(0,)] * 3


@pytest.mark.xfail(reason="the subquery is computed before it is known which rows need it", strict=True)
@cases(
    "query",
    [
        "SELECT count(*) FROM raw WHERE id < 5 OR id > (SELECT max(amount::INT) FROM raw)",
        """SELECT count(CASE WHEN id > 5 THEN (SELECT max(amount::INT) FROM raw) ELSE 0 END)
           FROM (FROM raw ORDER BY id LIMIT 3)""",
        """SELECT count(CASE WHEN id <> 2 THEN (SELECT max(i / coalesce(id - 2, 0)) FROM range(3) r (i)) ELSE 0 END)
           FROM raw""",
    ],
    ids=["after_or", "over_a_limit", "fails_for_null"],
)
def test_no_subquery_fails_the_job_for_rows_that_do_not_need_it(cluster, tmp_path, query):
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(3,)]


@cases("between", ["", "LEFT JOIN (VALUES (5)) named (m) ON m = n"], ids=["plain", "below_a_left_join"])
def test_an_inequality_of_a_cross_join_does_not_fail_on_rows_that_a_later_join_excludes(cluster, tmp_path, between):
    query = f"""SELECT raw.id FROM (VALUES (5), (50)) high (n) CROSS JOIN raw {between}
                JOIN (VALUES (1), (3)) good (id) ON raw.id = good.id WHERE amount::INT < n"""
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(1,)]


@cases("guard", ["amount <> 'n/a'", "id * 2 <> 4", "id <> high - 97"], ids=["safe", "may_fail", "of_both_sides"])
@cases(
    "query",
    [
        "SELECT id FROM raw LEFT JOIN {bands} ON {test} WHERE coalesce(low, 0) = 10",
        "SELECT id FROM {bands} FULL JOIN raw ON {test} WHERE coalesce(low, 0) = 10",
        "SELECT id FROM raw WHERE NOT EXISTS (SELECT 1 FROM {bands} WHERE {test})",
    ],
    ids=["left", "full", "not_exists"],
)
def test_a_range_join_does_not_fail_on_rows_that_its_condition_excludes(cluster, tmp_path, query, guard):
    bands, raw = "(VALUES (10, 99)) bands (low, high)", csv_table(tmp_path, "raw", RAW)
    test = "amount::INT BETWEEN low AND high"
    expected = [(2,)] if "EXISTS" in query else [(1,), (3,)]
    assert answer(cluster, raw + query.format(bands=bands, test=f"{guard} AND {test}")) == expected
    assert "n/a" in cluster.run(raw + query.format(bands=bands, test=test), code=1).stderr


@pytest.mark.xfail(reason="a subquery's columns are computed before it is joined", strict=True)
def test_a_column_of_a_view_does_not_fail_on_rows_that_a_join_excludes(cluster, tmp_path):
    query = "SELECT n FROM (SELECT id, amount::INT AS n FROM raw) typed JOIN (VALUES (1), (3)) good (id) USING (id)"
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(12,), (70,)]
