"""A row that the query has excluded does not fail the job."""

import pytest
from answers import Tables
from answers.cases import each_case
from answers.small import answer, csv_table, rows_scanned
from harness import connect
from harness.open_bugs import open_bug

cases = pytest.mark.parametrize
RAW = ["id,amount,day", "1,12,2027-01-05", "2,n/a,unknown", "3,70,2027-01-06"]


@each_case("query")
def test_a_row_that_was_filtered_out_does_not_fail_the_job(cluster, tmp_path, query):
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(1,)]


@each_case("query")
def test_a_row_that_is_not_excluded_still_fails_the_job(cluster, tmp_path, query):
    assert "n/a" in cluster.run(csv_table(tmp_path, "raw", RAW) + query, code=1).stderr


@each_case("tables, count")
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


@each_case("query")
def test_a_cast_of_a_constant_in_a_branch_that_is_not_taken_does_not_fail(cluster, query):
    assert answer(cluster, query, parameters={"size": "auto"} if "${size}" in query else None) == [(10,)]


@each_case("query, expected")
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
            SELECT costs.day, cost // count(id) AS cost FROM costs LEFT JOIN scans ON scans.day = costs.day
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


@each_case("tables")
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


@open_bug("promise", shows="in a cast of amount|Divide by zero")
@each_case("query")
def test_no_subquery_fails_the_job_for_rows_that_do_not_need_it(cluster, tmp_path, query):
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(3,)]


@cases("between", ["", "LEFT JOIN (VALUES (5)) named (m) ON m = n"], ids=["plain", "below_a_left_join"])
def test_an_inequality_of_a_cross_join_does_not_fail_on_rows_that_a_later_join_excludes(cluster, tmp_path, between):
    query = f"""SELECT raw.id FROM (VALUES (5), (50)) high (n) CROSS JOIN raw {between}
                JOIN (VALUES (1), (3)) good (id) ON raw.id = good.id WHERE amount::INT < n"""
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(1,)]


@cases("guard", ["amount <> 'n/a'", "id * 2 <> 4", "id <> high - 97"], ids=["safe", "may_fail", "of_both_sides"])
@each_case("query")
def test_a_range_join_does_not_fail_on_rows_that_its_condition_excludes(cluster, tmp_path, query, guard):
    bands, raw = "(VALUES (10, 99)) bands (low, high)", csv_table(tmp_path, "raw", RAW)
    test = "amount::INT BETWEEN low AND high"
    expected = [(2,)] if "EXISTS" in query else [(1,), (3,)]
    assert answer(cluster, raw + query.format(bands=bands, test=f"{guard} AND {test}")) == expected
    assert "n/a" in cluster.run(raw + query.format(bands=bands, test=test), code=1).stderr


GOOD = "(VALUES (1), (3)) good (id)"


@cases(
    "tables",
    [
        f"typed JOIN {GOOD} USING (id)",
        f"{GOOD} LEFT JOIN typed USING (id)",
        f"typed JOIN raw USING (id) JOIN {GOOD} USING (id)",
        f"typed WHERE id IN (SELECT id FROM {GOOD})",
    ],
)
def test_a_cast_in_a_view_does_not_fail_on_rows_that_a_join_excludes(cluster, tmp_path, tables):
    query = f"WITH typed AS (SELECT id, amount::INT AS n, day::DATE AS d FROM raw) SELECT n, day(d) FROM {tables}"
    script = csv_table(tmp_path, "raw", RAW) + query
    assert answer(cluster, script) == [(12, 5), (70, 6)]
    assert "n/a" in cluster.run(script.replace("(3))", "(2))"), code=1).stderr


@open_bug("promise", shows="in a cast of amount")
def test_any_column_of_a_view_spares_the_rows_that_a_join_excludes(cluster, tmp_path):
    query = f"SELECT n FROM (SELECT id, trim(amount)::INT AS n FROM raw) typed JOIN {GOOD} USING (id)"
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(12,), (70,)]


@cases("either", ["{plain} OR {subquery}", "{subquery} OR {plain}"], ids=["after_or", "before_or"])
def test_a_subquery_after_or_fails_the_job_only_if_a_row_needs_it(cluster, tmp_path, either):
    query, subquery = csv_table(tmp_path, "raw", RAW), "id > (SELECT max(amount::INT) FROM raw)"
    query += "SELECT count(*) FROM raw WHERE "
    assert answer(cluster, query + either.format(plain="id < 5", subquery=subquery)) == [(3,)]
    assert "n/a" in cluster.run(query + either.format(plain="id < 3", subquery=subquery), code=1).stderr


@cases("condition, count", [("s > 100", 0), ("s * 2 > 100", 0), ("i <> 2", 2), ("i = s * 2 + 1", 1)])
def test_the_key_of_a_cross_join_does_not_fail_on_rows_without_a_pair(cluster, tmp_path, condition, count):
    tables = csv_table(tmp_path, "raw", RAW) + csv_table(tmp_path, "links", ["k,j", "12,3", "70,1"])
    pairs = "(SELECT amount::INT AS b, id AS i, j AS s FROM raw CROSS JOIN links)"
    query = f"SELECT count(*) FROM {pairs} JOIN links ON k = b AND j = s WHERE {condition}"
    assert answer(cluster, tables + query) == [(count,)]


def test_a_column_that_is_computed_after_its_join_keeps_its_padding_and_its_errors(cluster, tmp_path):
    view = "CREATE VIEW typed AS SELECT id, nullif(coalesce(amount::INT, 5), 0) AS n FROM raw;"
    query = csv_table(tmp_path, "raw", RAW) + view + "SELECT n FROM typed RIGHT JOIN "
    assert answer(cluster, query + "(VALUES (9)) v (id) USING (id)") == [(None,)]
    assert "in a cast of amount" in cluster.run(query + "(VALUES (2)) v (id) USING (id)", code=1).stderr


def test_a_column_of_a_view_does_not_fail_on_rows_that_a_join_excludes(cluster, tmp_path):
    query = f"SELECT n FROM (SELECT id, amount::INT + id AS n FROM raw) typed JOIN {GOOD} USING (id)"
    assert answer(cluster, csv_table(tmp_path, "raw", RAW) + query) == [(13,), (73,)]
