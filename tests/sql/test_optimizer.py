"""No rewrite of a plan changes its answer."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from answers import Tables
from answers.cases import each_case
from answers.small import answer, csv_table, rows_scanned

cases = pytest.mark.parametrize


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add("t", "SELECT i AS id, nullif(i % 5, 4) AS k, nullif(i % 7, 6) AS x FROM range(40) r(i)")
    tables.add("u", "SELECT i AS id, nullif(i % 6, 5)::INT AS k, nullif(i % 4, 3) AS y FROM range(15) r(i)")
    tables.add("v", "SELECT i AS id, nullif(i % 9, 8) AS z FROM range(12) r(i)")
    return tables


VISIT = "v.person = s.person AND v.day = s.day + o.days"


@cases(
    "joined",
    [
        f"signups s CROSS JOIN offsets o JOIN visits v ON {VISIT}",
        f"signups s JOIN offsets o ON o.days BETWEEN 0 AND s.trial JOIN visits v ON {VISIT}",
        f"signups s CROSS JOIN offsets o LEFT JOIN visits v ON {VISIT} WHERE v.day > 0",
        f"visits v JOIN (signups s JOIN offsets o ON o.plan = s.plan) ON {VISIT}",
        f"signups s, offsets o, visits v WHERE {VISIT}",
    ],
    ids=["after_a_cross_join", "after_a_range_join", "left_join_that_becomes_inner", "in_brackets", "commas"],
)
def test_a_join_keeps_an_equality_that_uses_three_tables(cluster, tmp_path, joined):
    """In whatever order the tables are joined, every condition is applied."""
    script = csv_table(tmp_path, "signups", ["person,day,trial,plan", "1,100,30,a", "2,200,30,a"])
    script += csv_table(tmp_path, "offsets", ["days,plan", "1,a", "7,a"])
    script += csv_table(tmp_path, "visits", ["person,day", "1,101", "1,150", "2,207"])
    assert answer(cluster, f"{script} SELECT s.person, o.days, v.day FROM {joined}") == [(1, 1, 101), (2, 7, 207)]


@each_case("joined")
def test_conditions_move_through_joins_without_changing_them(cluster, tables, joined):
    tables.check(cluster, f"SELECT t.id AS a, u.id AS b, v.id AS c FROM {joined}")


@each_case("query")
def test_a_sample_of_a_join_draws_for_each_of_its_rows(cluster, query):
    """A twentieth of 1,000 events for each person misses nobody, even where duplicates do not matter above."""
    tables = """WITH people AS (SELECT * FROM range(100) r(id)),
                     events AS (SELECT n % 100 AS person FROM range(100000) r(n))"""
    assert answer(cluster, f"{tables} SELECT count(*) FROM ({query})") == [(100,)]


@each_case("source")
def test_a_watermark_keeps_its_microseconds_through_a_subquery(cluster, tmp_path, source):
    """A constant is not cut to a column's milliseconds, neither by the optimizer nor to skip row groups."""
    times = [datetime.datetime(2027, 1, 4, 10, 0, second) for second in (0, 1)]
    pq.write_table(pa.table({"seen": pa.array(times, pa.timestamp("ms"))}), tmp_path / "ms.parquet", row_group_size=1)
    counted = "SELECT count(*) FROM " + source.format(f"'{tmp_path}/ms.parquet'")
    assert answer(cluster, f"{counted} WHERE seen >= '2027-01-04 10:00:00.000500'") == [(1,)]
    assert answer(cluster, f"{counted} WHERE seen < '2027-01-04 10:00:00.000500' AND seen > '2027-01-01'") == [(1,)]


def test_a_cast_that_loses_digits_is_not_moved_to_the_constant(cluster, tmp_path):
    prices = pa.array([1.24, 3.0]).cast(pa.decimal128(5, 2))
    pq.write_table(pa.table({"price": prices}), tmp_path / "in.parquet", row_group_size=1)
    for condition in ["price::DECIMAL(5, 1) = 1.2", "price::INT = 1", "TRY_CAST(price AS DECIMAL(2, 1)) <= 1.2"]:
        assert answer(cluster, f"SELECT count(*) FROM '{tmp_path}/in.parquet' WHERE {condition}") == [(1,)], condition


@each_case("script, expected")
def test_a_constant_gives_the_answer_that_a_column_gives(cluster, script, expected):
    """That holds too for a constant that only folding or a moved filter puts in its place."""
    assert answer(cluster, script) == [(expected,)]


ODD = "(VALUES (NULL, -0.5::DOUBLE, 'a'), (1, 10, 'A')) v(n, x, s)"


@cases(
    "condition",
    ["(n XOR n) = 0", "isnan(power(10, log(10, x)))", "s ~* '(?-i)A'", "(n & 0) = 0", "n * 0 = 0", "n = n"],
)
def test_an_identity_is_used_only_where_it_holds(cluster, condition):
    """Each would hold for both rows or for neither, but for a NULL, a negative number or a flag."""
    assert answer(cluster, f"SELECT count(*) FROM {ODD} WHERE {condition}") == [(1,)]


def test_the_power_of_a_logarithm_is_not_its_negative_argument(cluster):
    assert answer(cluster, f"SELECT count(*) FROM {ODD} WHERE power(10, log(10, x)) = x") == [(1,)]


@each_case("query")
def test_simplified_conditions_keep_their_nulls(cluster, tables, query):
    tables.check(cluster, query)


@cases("condition", ["array_has_all(tags, wanted)", "NOT array_has_any(tags, wanted)", "tags @> wanted"])
def test_a_null_list_gives_null_whatever_the_other_rows_hold(cluster, condition):
    """That includes a batch in which no list has an item."""
    lists = "(VALUES ([1], NULL::BIGINT[]), ([2], NULL)) v(tags, wanted)"
    assert answer(cluster, f"SELECT count(*) FROM {lists} WHERE {condition}") == [(0,)]


@each_case("query")
def test_an_outer_filter_does_not_change_a_window_partitioned_by_a_cast(cluster, query):
    """A filter may pass a window only if it uses the partition's very keys, and not what they are cast from."""
    visits = """CREATE VIEW visits AS SELECT * FROM (VALUES (1, TIMESTAMP '2027-01-04 08:00:00'),
        (2, TIMESTAMP '2027-01-04 09:00:00'), (3, TIMESTAMP '2027-01-04 15:00:00')) v(id, seen);"""
    assert answer(cluster, visits + query) == [(3,)]


def test_a_filter_that_tells_equal_floats_apart_does_not_split_their_group(cluster):
    zeros = "SELECT round(column1) AS x FROM (VALUES (-0.2::DOUBLE), (0.2))"
    query = f"SELECT n FROM (SELECT x, count(*) OVER (PARTITION BY x) AS n FROM ({zeros})) WHERE x::TEXT LIKE '0%'"
    assert answer(cluster, query) == [(2,)]


@each_case("condition")
def test_a_year_can_be_compared_with_9999(cluster, tmp_path, condition):
    """That holds for nanoseconds too, which cannot reach that year."""
    shipped = pa.array([datetime.datetime(2027, 1, 4, 10)], pa.timestamp("ns"))
    pq.write_table(pa.table({"shipped": shipped, "day": [datetime.date(2027, 1, 4)]}), tmp_path / "in.parquet")
    assert answer(cluster, f"SELECT count(*) FROM '{tmp_path}/in.parquet' WHERE {condition}") == [(1,)]


@cases("condition", ["year(day) = 2026", "year(moment) > 2026", "2026 >= year(day)", "year(moment) < 2026"])
def test_a_year_skips_row_groups_and_keeps_its_edges(cluster, tmp_path, condition):
    moments = "SELECT TIMESTAMP '2024-01-01' + INTERVAL (i) HOUR - INTERVAL (i % 2) MICROSECOND AS moment"
    rows = f"SELECT *, moment::DATE AS day FROM ({moments} FROM range(35000) r(i))"
    tables = Tables(tmp_path).add("t", rows, rows_per_file=1000)
    result = tables.check(cluster, f"SELECT count(*) AS n FROM t WHERE {condition}")
    assert rows_scanned(result) <= result.rows["n"][0].as_py() + 2000


@each_case("condition, expected")
def test_a_regular_expression_can_match_a_backslash(cluster, condition, expected):
    """To LIKE it would be an escape."""
    texts = r"(VALUES ('CORP\ann'), ('C:\temp'), ('C:temp'), ('50%')) v(s)"
    assert answer(cluster, f"SELECT s FROM {texts} WHERE {condition}") == [(text,) for text in expected]


@each_case("value, expected")
def test_decimals_that_cannot_be_null_keep_their_cents(cluster, tmp_path, value, expected):
    """What holds for integers does not hold for decimals."""
    lines = ["price,is_free", "19.99,false", "5.00,true"]
    table = csv_table(tmp_path, "t", lines, "(price DECIMAL(10, 2), is_free BOOLEAN)")
    assert answer(cluster, f"{table} SELECT ({value})::DOUBLE FROM t") == [(number,) for number in expected]


def test_a_filter_after_six_steps_of_cleaning_can_be_planned(cluster, tmp_path):
    """Each step uses its column eleven times, so a filter that passed them all would grow elevenfold with each."""
    steps = ""
    for step in range(6):
        branches = " ".join(f"WHEN c = 'x{step}{n}' THEN 'y{step}{n}'" for n in range(10))
        steps += f", s{step + 1} AS (SELECT CASE {branches} ELSE c END AS c FROM s{step})"
    script = csv_table(tmp_path, "t", ["c", "a", "b"])
    script += f"WITH s0 AS (SELECT c FROM t){steps} SELECT count(*) FROM s6 WHERE c <> 'a'"
    assert answer(cluster, script) == [(1,)]


def test_nine_nested_not_in_can_be_planned(cluster, tables):
    query = "SELECT id FROM v WHERE id < 3"
    for level in range(9):
        query = f"SELECT id FROM v WHERE id < {12 - level} AND id NOT IN ({query})"
    tables.check(cluster, query)


def test_a_median_may_use_a_scalar_subquery(cluster, tmp_path):
    """This is the median absolute deviation."""
    table = csv_table(tmp_path, "t", ["x", "1", "2", "4", "8", "100"])
    assert answer(cluster, f"{table} SELECT median(abs(x - (SELECT median(x) FROM t)))::INT FROM t") == [(3,)]


@each_case("step")
def test_a_deeply_nested_operand_is_not_copied_at_each_level(cluster, tables, step):
    value = "x"
    for _ in range(22):
        value = step.replace("@", value)
    # DuckDB doubles some of these, so it is given one step at a time.
    steps = "SELECT id, k, x, x AS value FROM t"
    for _ in range(22):
        steps = f"WITH s AS MATERIALIZED ({steps}) SELECT id, k, x, {step.replace('@', 'value')} AS value FROM s"
    expected = tables.db.sql(f"SELECT id, value::BIGINT FROM ({steps})").fetchall()
    assert answer(cluster, f"{tables.declarations} SELECT id, ({value})::BIGINT AS n FROM t") == sorted(
        expected, key=repr
    )


def test_a_large_coalesce_evaluates_a_later_argument_only_where_it_is_needed(cluster, tmp_path):
    large = "n" + " + 0" * 40
    script = csv_table(tmp_path, "t", ["n,text", "1,n/a", ",2", ",", "4,"], "(n INT, text VARCHAR)")
    assert answer(cluster, f"{script} SELECT coalesce({large}, text::INT, 3) FROM t") == [(1,), (2,), (3,), (4,)]


def test_a_long_chain_of_correlated_subqueries_can_be_planned(cluster, tables):
    """Each step may fail, and uses the one before. Here each leaves `id` as it is."""
    step = "s{next} AS (SELECT (SELECT max(v.id + 0) FROM v WHERE v.id = s{last}.id) AS id FROM s{last})"
    steps = ", ".join(step.format(last=number, next=number + 1) for number in range(18))
    tables.check(cluster, f"WITH s0 AS (SELECT id FROM v), {steps} SELECT id FROM s18", reference="SELECT id FROM v")


def test_a_subquery_may_follow_one_with_a_limit_inside_a_third(cluster, tables):
    """The first cannot be read again to guard the second."""
    first = "(SELECT v.id FROM v WHERE v.z = u.y ORDER BY v.id DESC LIMIT 1)"
    second = "(SELECT max(v.id + u.id) FROM v WHERE v.z = u.k)"
    tables.check(
        cluster, f"SELECT id FROM t WHERE x IN (SELECT y FROM u WHERE u.k = t.k AND coalesce({first}, {second}) > 1)"
    )


def test_many_lateral_aggregates_can_be_planned(cluster, tables):
    laterals = (f"LATERAL (SELECT max(y + {n}) AS most{n} FROM u WHERE u.k = t.k) l{n}" for n in range(14))
    tables.check(cluster, f"SELECT id, {' + '.join(f'most{n}' for n in range(14))} AS n FROM t, {', '.join(laterals)}")


@cases(
    "query, same_as",
    [
        (
            "SELECT t.id, u.id AS other FROM t LEFT JOIN u ON t.k = u.k AND y = (SELECT max(y) FROM u w WHERE w.k = t.k)",
            None,
        ),
        ("SELECT t.id, u.id AS other FROM t LEFT JOIN u ON t.k = u.k AND y NOT IN (SELECT z FROM v WHERE z > 1)", None),
        (
            "SELECT t.id, u.id AS other FROM t FULL JOIN u ON t.k = u.k AND EXISTS (SELECT 1 FROM v WHERE z = t.id)",
            "SELECT t.id, u.id AS other FROM t FULL JOIN u ON t.k = u.k AND t.id < 8",
        ),
        ("SELECT id, (SELECT count(*) FROM unnest([t.k, t.x]) z (item) WHERE item > 1) AS n FROM t", None),
        ("SELECT DISTINCT ON (k, k) k, x FROM t ORDER BY k, k, id", None),
        (
            "SELECT count(*) AS n FROM (SELECT id FROM t UNION ALL SELECT id FROM u LIMIT 9223372036854775807 OFFSET 2)",
            "SELECT 53 AS n",
        ),
    ],
    ids=["latest_row", "not_in_an_on", "exists_in_an_on", "unnest_in_a_subquery", "repeated_key", "endless_limit"],
)
def test_a_valid_query_is_answered(cluster, tables, query, same_as):
    assert answer(cluster, tables.declarations + query) == sorted(tables.db.sql(same_as or query).fetchall(), key=repr)


@each_case("condition, rows")
def test_an_everyday_condition_skips_row_groups(cluster, tmp_path, condition, rows):
    ids = range(40_000)
    days = [datetime.date(2000, 1, 1) + datetime.timedelta(number) for number in ids]
    table = pa.table({"id": ids, "day": days, "code": [f"k{number:05}" for number in ids]})
    pq.write_table(table, tmp_path / "t.parquet", row_group_size=2000)
    result = cluster.query(f"SELECT count(*) AS n FROM '{tmp_path}/t.parquet' WHERE {condition}")
    assert result.rows["n"].to_pylist() == [rows] and rows_scanned(result) < 5000


NOTES = "(SELECT id, k, x, repeat('n', x) AS note, TIMESTAMP '2027-01-01' + INTERVAL 7 HOUR * id AS seen FROM t)"
RANKED = (
    f"(SELECT *, rank() OVER (PARTITION BY k ORDER BY x) AS place, count(x) OVER (PARTITION BY k) AS n FROM {NOTES})"
)


@cases(
    "query, early",
    [
        (f"SELECT k, sum(id % 7 * place), max(n) FROM {RANKED} GROUP BY k", "% Int64(7)"),
        (f"SELECT id % 7, id % 7 + place, length(note), note LIKE 'nn%' FROM {RANKED}", "% Int64(7)"),
        (f"SELECT length(note), CAST(seen AS DATE), sum(place) FROM {RANKED} GROUP BY 1, 2", "character_length"),
        (f"SELECT b IS NULL, place FROM (SELECT place, note AS b FROM {RANKED}) AS r", "IS NULL"),
        ("SELECT id % 7, rank() OVER (ORDER BY x) FROM t", "% Int64(7)"),
        (f"SELECT id % 7, id, place FROM {RANKED}", None),
        (f"SELECT id % 7, id % 5, place FROM {RANKED}", None),
        (f"SELECT x % 2, place FROM {RANKED}", None),
        (f"SELECT a % 7, b, place FROM (SELECT id AS a, id + 1 AS b, place FROM {RANKED})", None),
        (f"SELECT id % 7, place FROM {RANKED} WHERE place < 3", None),
        (f"SELECT id % 7, k, sum(place) FROM {RANKED} GROUP BY ROLLUP (id % 7, k)", None),
        (f"SELECT CASE WHEN place < 0 THEN CAST(note AS INT) END FROM {RANKED}", None),
        (f"WITH r AS {RANKED} SELECT id % 7, place FROM r UNION ALL SELECT id, place FROM r", None),
    ],
)
def test_a_narrow_use_of_a_column_is_computed_before_a_window(cluster, tables, query, early):
    tables.check(cluster, query)
    plan = cluster.command("explain", "-", input=tables.declarations + query).stdout
    below_window = plan[plan.index("stage 0: scan") :]
    assert early in below_window if early else "% Int64" not in below_window, plan
