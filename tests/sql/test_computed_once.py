"""A value that might not come out the same a second time is computed once."""

import pytest
from answers.cases import each_case
from answers.small import answer, rows_scanned
from harness import connect
from harness.open_bugs import open_bug

SHOPS = "SELECT shop, sum(amount) AS total, count(DISTINCT customer) AS customers FROM sales GROUP BY shop"


@pytest.fixture(scope="module")
def sales(tmp_path_factory):
    """400,000 sales of 500 shops in four files, with amounts that are doubles, and 50 tiers that begin at 0."""
    folder, db = tmp_path_factory.mktemp("shops"), connect()
    (folder / "sales").mkdir()
    for part in range(4):
        db.execute(f"""COPY (
            SELECT i AS id, (i * 7919 % 500)::INT AS shop, (hash(i) % 200000)::INT AS customer,
                   (hash(i * 5) % 100000)::DOUBLE / 100 AS amount, md5(i::VARCHAR) AS note, (hash(i * 7) % 5)::INT AS day
            FROM range({part * 100_000}, {(part + 1) * 100_000}) r(i)) TO '{folder}/sales/{part}.parquet'""")
    db.execute(f"COPY (SELECT i AS tier, i * 10000::DOUBLE AS least FROM range(50) r(i)) TO '{folder}/tiers.parquet'")
    return f"""CREATE EXTERNAL TABLE sales STORED AS PARQUET LOCATION '{folder}/sales/';
               CREATE EXTERNAL TABLE tiers STORED AS PARQUET LOCATION '{folder}/tiers.parquet';"""


@pytest.mark.parametrize("total", ["sum(amount)", "avg(amount)", "stddev(customer)", "md5(string_agg(note, ''))"])
@pytest.mark.parametrize("named", ["WITH shops AS ({})", "CREATE VIEW shops AS {};"], ids=["with", "view"])
def test_a_with_query_has_the_same_sums_at_each_use(cluster, sales, named, total):
    """One use needs no `customers`. Computed apart, it would add the doubles in another order."""
    query = """
        SELECT count(*) FILTER (WHERE total IN (SELECT total FROM shops)),
               count(*) FILTER (WHERE total = (SELECT max(total) FROM shops) OR total = (SELECT min(total) FROM shops)),
               max(customers) > 0
        FROM shops"""
    assert answer(cluster, sales + named.format(SHOPS.replace("sum(amount)", total)) + query) == [(500, 2, True)]


@pytest.mark.parametrize("order", ["", "ORDER BY total"], ids=["unsorted", "sorted"])
def test_subqueries_that_compute_with_an_outer_sum_of_doubles_find_their_rows(cluster, sales, order):
    query = f"""SELECT count(*), count(tier), max(customers) > 0, bool_and(has_tier) FROM (
                    SELECT customers, EXISTS (SELECT 1 FROM tiers WHERE least <= abs(total)) AS has_tier,
                           (SELECT max(tier) FROM tiers WHERE least <= abs(total)) AS tier
                    FROM ({SHOPS} {order}) shops)"""
    assert answer(cluster, sales + query) == [(500, 500, True, True)]


def test_a_subquery_finds_its_rows_for_an_outer_sum_of_doubles(cluster, sales):
    """The outer rows are read twice and joined on `total`, and every total is above the least tier."""
    query = f"""SELECT count(*), count(tier), max(customers) > 0 FROM (
                    SELECT customers, (SELECT max(tier) FROM tiers WHERE least <= total) AS tier FROM ({SHOPS}) shops)"""
    assert answer(cluster, sales + query) == [(500, 500, True)]


def test_a_query_that_is_computed_once_reads_only_what_its_uses_want(cluster, tmp_path):
    """That is two days of the three, and not the column that cannot be computed."""
    connect().execute(f"""COPY (SELECT i % 3 AS day, i::DOUBLE AS amount FROM range(9) r(i))
                          TO '{tmp_path}/sales' (FORMAT parquet, PARTITION_BY day)""")
    script = f"""
        CREATE EXTERNAL TABLE sales (amount DOUBLE) STORED AS PARQUET PARTITIONED BY (day INT) LOCATION '{tmp_path}/sales/';
        WITH daily AS (SELECT day, sum(amount) AS total, 1 // day AS broken FROM sales GROUP BY day)
        SELECT a.total, b.total AS next FROM daily a, daily b WHERE a.day = 0 AND b.day = 1"""
    result = cluster.query(script)
    assert result.rows.to_pylist() == [{"total": 9.0, "next": 12.0}] and rows_scanned(result) == 6


def test_a_query_that_is_computed_once_skips_by_the_keys_of_uses_that_test_its_sums_too(cluster, tmp_path):
    connect().execute(f"""COPY (SELECT i % 3 AS day, i::DOUBLE AS amount FROM range(9) r(i))
                          TO '{tmp_path}/sales' (FORMAT parquet, PARTITION_BY day)""")
    result = cluster.query(f"""
        WITH daily AS (SELECT day, sum(amount) AS total FROM '{tmp_path}/sales/' GROUP BY day)
        SELECT a.total, b.total AS next FROM daily a, daily b WHERE a.day = 0 AND a.total > 0 AND b.day = 1""")
    assert result.rows.to_pylist() == [{"total": 9.0, "next": 12.0}] and rows_scanned(result) == 6


@each_case("query")
def test_a_uuid_that_is_selected_twice_is_one_uuid(cluster, query):
    pairs = answer(cluster, query)
    assert len(set(pairs)) == 3 and all(one == other for one, other in pairs)


def test_the_rows_of_equal_branches_of_a_union_draw_their_own_values(cluster):
    twice = "SELECT * FROM range(5) UNION ALL SELECT * FROM range(5)"
    assert answer(
        cluster, f"SELECT count(DISTINCT k) FROM (SELECT uuid() AS k FROM ({twice}) UNION ALL SELECT '')"
    ) == [(11,)]


@each_case("query")
def test_each_call_draws_once_for_each_row(cluster, query):
    assert answer(cluster, query) == [(True,)]


@each_case("query")
def test_a_value_that_would_be_drawn_again_is_refused(cluster, query):
    assert "select it in a subquery" in cluster.run(query, code=2).stderr


@each_case("value")
def test_an_operand_that_would_be_drawn_twice_is_refused(cluster, value):
    assert "select that in a subquery" in cluster.run(f"SELECT {value} FROM range(9) t(i)", code=2).stderr


@pytest.mark.parametrize("lateral", ["unnest([i]) u(j)", "LATERAL (SELECT max(k) FROM range(3) s(k) WHERE k < i) u(j)"])
def test_a_with_query_that_has_a_lateral_draws_once(cluster, lateral):
    query = f"""WITH w AS (SELECT random() AS r, i, j FROM range(50) t(i), {lateral})
                SELECT count(*) FROM w a JOIN w b USING (r) WHERE a.i < 20"""
    assert answer(cluster, query) == [(20,)]


def test_a_with_query_that_unnests_has_the_same_sums_at_each_use(cluster, sales):
    shops = SHOPS.replace("sum(amount)", "sum(part)").replace("sales", "sales, unnest([amount]) u(part)")
    query = f"""WITH shops AS ({shops})
                SELECT count(*) FILTER (WHERE total IN (SELECT total FROM shops)), max(customers) > 0 FROM shops"""
    assert answer(cluster, sales + query) == [(500, True)]


def test_a_with_query_that_uses_the_outer_row_is_not_drawn_twice(cluster):
    value = "(WITH w AS (SELECT random() + j AS r FROM range(9) s(j) WHERE j = i) SELECT a.r = b.r FROM w a, w b)"
    assert "is read twice" in cluster.run(f"SELECT {value} FROM range(9) t(i)", code=2).stderr


def test_a_with_query_that_uses_the_outer_row_has_the_same_sums_at_each_use(cluster, sales):
    shops = SHOPS.replace("GROUP BY", "WHERE day = wanted GROUP BY")
    found = "SELECT count_if(customers > 0) FROM shops WHERE total IN (SELECT total FROM shops)"
    query = f"SELECT (WITH shops AS ({shops}) {found}) FROM range(5) t(wanted)"
    assert answer(cluster, sales + query) == [(500,)] * 5


@each_case("query")
def test_the_top_rows_for_an_outer_row_may_be_used_twice(cluster, query):
    top = "WITH top AS (SELECT j FROM range(9) s(j) WHERE j < i ORDER BY j DESC LIMIT 3)"
    assert answer(cluster, query.format(top, "range(3, 7) t(i)")) == [(3,)] * 4


def test_a_with_query_whose_order_is_not_seen_may_be_used_twice(cluster):
    named = "WITH w AS (SELECT j, sum(j::DOUBLE) AS total FROM range(9) s(j) WHERE j < i GROUP BY j ORDER BY j)"
    query = f"SELECT ({named} SELECT count(*) FROM w a, w b WHERE a.j = b.j) FROM (VALUES (5)) t(i)"
    assert answer(cluster, query) == [(5,)]


@open_bug("promise", shows="would be read twice|w uses the outer")
@each_case("rows, use")
def test_any_with_query_that_uses_the_outer_row_may_be_used_twice(cluster, rows, use):
    named = f"WITH w AS (SELECT j, sum(j::DOUBLE) AS total FROM range(9) s(j) WHERE {rows})"
    assert answer(cluster, f"SELECT ({named} SELECT count(*) FROM {use}) FROM (VALUES (5)) t(i)") == [(5,)]


def test_two_subqueries_may_have_the_same_top_rows_written_out(cluster):
    top = "(SELECT j FROM range(9) s(j) WHERE j < i ORDER BY j DESC LIMIT 2) last_two"
    query = f"SELECT (SELECT min(j) FROM {top}), (SELECT max(j) FROM {top}) FROM (VALUES (5)) t(i)"
    assert answer(cluster, query) == [(3, 4)]


def test_two_aggregates_of_random_are_not_taken_for_one(cluster):
    assert answer(cluster, "SELECT sum(random()) <> sum(random()) FROM range(100)") == [(True,)]
    assert cluster.query("SELECT sum(random()) FROM range(100)").rows.column_names == ["sum(random())"]


ZEROS = "(VALUES (1, 0::DOUBLE), (2, '-0.0'::DOUBLE)) t (i, zero)"


@each_case("value")
def test_a_correlated_subquery_is_computed_for_each_outer_row(cluster, value):
    assert answer(cluster, f"SELECT count(DISTINCT {value}) FROM {ZEROS}") == [(2,)]


def test_a_correlated_subquery_sees_a_negative_zero_in_a_struct(cluster):
    value = "(SELECT max(point['x']::TEXT || j) FROM range(1) s(j))"
    assert answer(cluster, f"SELECT count(DISTINCT {value}) FROM (SELECT {{'x': zero}} AS point FROM {ZEROS})") == [
        (2,)
    ]


@pytest.mark.parametrize(
    "nested, zero", [("[zero]", "outer_value[1]"), ("[{'x': zero::FLOAT}]", "outer_value[1]['x']")]
)
def test_a_correlated_subquery_sees_a_negative_zero_in_a_list(cluster, nested, zero):
    value = f"(SELECT max({zero}::TEXT || j) FROM range(1) s(j))"
    query = f"SELECT count(DISTINCT {value}) FROM (SELECT {nested} AS outer_value FROM {ZEROS})"
    assert answer(cluster, query) == [(2,)]


@pytest.mark.parametrize("key, groups", [("zero", 1), ("ROLLUP (zero)", 2)])
def test_an_aggregate_of_its_own_key_sees_a_negative_zero(cluster, key, groups):
    assert answer(cluster, f"SELECT count(DISTINCT zero::TEXT) FROM {ZEROS} GROUP BY {key}") == [(2,)] * groups
    query = f"SELECT array_agg(DISTINCT zero ORDER BY zero) FROM {ZEROS} GROUP BY {key}"
    assert answer(cluster, query) == [([0.0],)] * groups


def test_not_in_looks_for_its_value_and_for_nulls_in_the_same_rows(cluster):
    """Each subquery gives either the value or NULL, so that no test can hold."""
    tests = (f"{n} NOT IN (SELECT CASE WHEN random() < 0.5 THEN {n} END FROM range(1))" for n in range(24))
    assert answer(cluster, f"SELECT count(*) FROM range(1) WHERE {' OR '.join(tests)}") == [(0,)]


ONE_OR_NULL = "CASE WHEN random() < 0.5 THEN 1 END"


@pytest.mark.parametrize(
    "test",
    [
        f"1 NOT IN (SELECT n FROM (SELECT j, {ONE_OR_NULL} AS n FROM range(300) s(j)) items WHERE j = i)",
        f"(1 IN (SELECT n FROM (SELECT j, {ONE_OR_NULL} AS n FROM range(300) s(j)) items WHERE j = i)) IS FALSE",
        "1 <> ALL (SELECT n FROM (VALUES (1), (NULL)) v(n) WHERE i >= 0 ORDER BY random() LIMIT 1)",
        f"(SELECT {ONE_OR_NULL} + i * 0) NOT IN (SELECT 1)",
    ],
    ids=["not_in", "in_as_a_value", "limit", "left_side"],
)
def test_a_correlated_not_in_looks_for_its_value_and_for_nulls_in_the_same_rows(cluster, test):
    """One side is 1, and the other is 1 or NULL, so that no test can hold."""
    assert answer(cluster, f"SELECT count(*) FROM range(300) r(i) WHERE {test}") == [(0,)]


@pytest.mark.parametrize("held, span", [("span", "held"), ("[span]", "held[1]")], ids=["plain", "in_a_list"])
def test_a_correlated_subquery_tells_a_month_from_30_days(cluster, held, span):
    spans = "(VALUES (1, INTERVAL '1 month'), (2, INTERVAL '30 days'), (3, INTERVAL '-1 day -1 hour'), (4, NULL))"
    days = f"SELECT count(*) FROM range(-9, 60) r(i) WHERE DATE '2027-01-01' + i::INT < DATE '2027-01-01' + {span}"
    query = f"SELECT n, ({days}) FROM (SELECT n, {held} AS held FROM {spans} v(n, span))"
    assert answer(cluster, query) == [(1, 40), (2, 39), (3, 8), (4, 0)]


def test_an_arg_max_that_would_draw_twice_is_refused(cluster):
    query = "SELECT arg_max(CASE WHEN random() < 0.5 THEN 1 END, i) FROM range(9) r(i)"
    assert "select that in a subquery" in cluster.run(query, code=2).stderr
    assert answer(cluster, "SELECT arg_max(i, random()) < 9 FROM range(9) r(i)") == [(True,)]


def test_each_outer_row_gets_a_sample_of_its_own(cluster, sales):
    """A shop has 800 sales, and 20 of the outer rows. One choice for each shop would make 1,000 in all."""
    query = """SELECT count(*), count(DISTINCT chosen) > 15000 FROM (SELECT * FROM sales WHERE id < 10000) a,
                   LATERAL (SELECT id AS chosen FROM sales b WHERE b.shop = a.shop ORDER BY random() LIMIT 2)"""
    assert answer(cluster, sales + query) == [(20_000, True)]


def test_a_subquery_draws_only_for_the_rows_that_it_looks_up(cluster, sales):
    """A draw for each pair of sales would outlast the test."""
    sample = "SELECT 1 FROM sales b JOIN tiers ON tier = b.day AND random() < 2 WHERE b.id = a.id AND random() < 2"
    assert answer(cluster, f"{sales} SELECT count(*) FROM sales a WHERE EXISTS ({sample})") == [(400_000,)]


def test_a_with_query_does_not_draw_again_for_each_outer_row(cluster):
    query = f"WITH w AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r + i * 0 FROM w)) FROM {ZEROS}"
    assert answer(cluster, query) == [(1,)]


@pytest.mark.parametrize("test", ["k IN", "k NOT IN", "k < ALL", "(SELECT max(k + n) FROM range(2) u(n)) >= ANY"])
def test_top_rows_that_depend_on_two_outer_queries_are_compared_in_one_look(cluster, test):
    items = "SELECT nullif(j, 4) FROM range(6) s(j) WHERE j >= i AND j <> k + 1 ORDER BY j LIMIT 2"
    inner = f"SELECT k, {test} ({items}) AS holds FROM (VALUES (0), (2), (3), (5), (NULL)) r(k)"
    query = f"SELECT i, k, holds FROM range(7) t(i), LATERAL (SELECT * FROM ({inner}) a WHERE i >= 0) b"
    passing = f"SELECT count(*) FROM range(5) r(k) WHERE i >= 0 AND {test} ({items})"
    query += f" UNION ALL SELECT i, ({passing}), NULL FROM range(7) t(i)"
    assert answer(cluster, query) == sorted(connect().sql(query).fetchall(), key=repr)


def test_an_in_that_draws_for_each_outer_row_is_true_for_some(cluster):
    test = "i IN (SELECT j FROM range(300) s(j) WHERE j >= i AND random() < 0.5)"
    query = f"SELECT count(*), count_if(found) BETWEEN 75 AND 225 FROM (SELECT {test} AS found FROM range(300) r(i))"
    assert answer(cluster, query) == [(300, True)]


IS_ITSELF = "CREATE FUNCTION is_itself(x DOUBLE) RETURNS BOOLEAN RETURN x = x;"


@each_case("script")
def test_a_macro_does_not_draw_its_argument_twice(cluster, script):
    """A parameter has one value. A macro would copy the call, so it is refused, with the way out."""
    assert "select that in a subquery" in cluster.run(IS_ITSELF + script, code=2).stderr


def test_a_macro_takes_a_drawn_column_or_a_call_that_it_uses_once(cluster):
    script = """CREATE FUNCTION is_small(x DOUBLE) RETURNS BOOLEAN RETURN x BETWEEN 0 AND 1;
                SELECT bool_and(is_itself(r) AND is_small(random())) FROM (SELECT random() AS r FROM range(10))"""
    assert answer(cluster, IS_ITSELF + script) == [(True,)]
