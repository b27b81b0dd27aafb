"""Each call of a window function keeps its own order and its own frame."""

import pytest
from answers import Tables
from answers.cases import each_case


def answer(cluster, query):
    return [tuple(row.values()) for row in cluster.query(query).rows.to_pylist()]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS id, i % 3 AS k, nullif(i * 7 % 11, 4) AS x, (i * 5 % 13)::DOUBLE AS f, 's' || i * 3 % 5 AS s,
                  TIMESTAMP '2027-01-01' + INTERVAL (i * 17) HOUR AS at FROM range(200) r(i)""",
    )
    return tables


def test_a_range_frame_is_measured_along_its_own_order(cluster):
    """One sort serves both windows, but the frame's column is not the first of the other's order."""
    query = """
        SELECT minute, sum(parcels) OVER (PARTITION BY hub ORDER BY minute RANGE BETWEEN 1 PRECEDING AND CURRENT ROW) AS n,
               row_number() OVER (PARTITION BY hub ORDER BY hub, minute) AS place
        FROM (VALUES (7, 1, 10), (7, 2, 10), (7, 5, 10), (7, 9, 10)) scans (hub, minute, parcels) ORDER BY minute"""
    assert answer(cluster, query) == [(1, 10, 1), (2, 20, 2), (5, 10, 3), (9, 10, 4)]


@pytest.mark.parametrize("options", [{}, {"task_bytes": 1000}], ids=["whole", "split"])
def test_windows_that_one_sort_would_serve_keep_their_own_meanings(cluster, tables, options):
    query = """
        SELECT id, sum(id) OVER (PARTITION BY k ORDER BY k DESC, x DESC NULLS LAST) AS a,
               sum(id) OVER (PARTITION BY k ORDER BY k, x) AS b,
               sum(id) OVER (PARTITION BY k ORDER BY x RANGE 2 PRECEDING) AS c,
               sum(id) OVER (PARTITION BY k ORDER BY k RANGE 1 PRECEDING) AS d,
               rank() OVER (PARTITION BY k ORDER BY k) AS e, count(*) OVER (PARTITION BY k) AS f
        FROM t"""
    tables.check(cluster, query, **options)


@pytest.mark.parametrize("function, expected", [("sum", 7.0), ("avg", 3.5), ("var_pop", 0.25)])
@pytest.mark.parametrize("first", ["'NaN'", "1e17"])
def test_a_frame_in_months_forgets_the_rows_that_have_left_it(cluster, function, expected, first):
    query = f"""
        SELECT total FROM (
            SELECT day, {function}(cost) OVER (ORDER BY day RANGE INTERVAL '1 month' PRECEDING) AS total
            FROM (VALUES (DATE '2027-01-01', {first}::DOUBLE), (DATE '2027-01-20', 2), (DATE '2027-02-10', 3),
                         (DATE '2027-03-01', 4)) costs (day, cost)
        ) WHERE day = DATE '2027-03-01'"""
    assert answer(cluster, query) == [(expected,)]


def test_a_frame_with_distinct_forgets_the_rows_that_have_left_it(cluster):
    query = """SELECT sum(DISTINCT cost) OVER (ORDER BY day ROWS 1 PRECEDING) AS total
               FROM (VALUES (1, 'NaN'::DOUBLE), (2, 1e17), (3, 3), (4, 4)) costs (day, cost) ORDER BY day"""
    assert answer(cluster, query)[-1] == (7.0,)


@pytest.mark.parametrize("frame", ["id ROWS 9 PRECEDING", "id ROWS BETWEEN 3 FOLLOWING AND 4 FOLLOWING", "id"])
def test_distinct_in_a_moving_frame(cluster, tables, frame):
    calls = ["count(DISTINCT x)", "count(DISTINCT s)", "sum(DISTINCT x)", "sum(DISTINCT f)", "avg(DISTINCT f)"]
    calls += ["min(DISTINCT x)", "max(DISTINCT f)", "median(DISTINCT f)", "median(f)", "bit_or(DISTINCT x)"]
    columns = ", ".join(f"{call} OVER (PARTITION BY k ORDER BY {frame}) AS c{n}" for n, call in enumerate(calls))
    tables.check(cluster, f"SELECT id, {columns} FROM t")


def test_frames_in_months(cluster, tables):
    calls = ["count(x)", "sum(x)", "sum(f)", "avg(f)", "min(s)", "max(f)", "count(DISTINCT x)", "first_value(id)"]
    frame = "ORDER BY t.at RANGE BETWEEN INTERVAL '1 month' PRECEDING AND INTERVAL '1 month' FOLLOWING"
    columns = ", ".join(f"{call} OVER ({frame}) AS c{n}" for n, call in enumerate(calls))
    tables.check(cluster, f"SELECT id, {columns} FROM t", task_bytes=1000)


def test_distinct_beside_an_aggregate_that_is_not_split(cluster, tables):
    calls = [
        "count(DISTINCT x)",
        "sum(DISTINCT x)",
        "avg(DISTINCT f)",
        "sum(DISTINCT f)",
        "string_agg(s, '' ORDER BY id)",
    ]
    columns = ", ".join(f"{call} AS c{n}" for n, call in enumerate(calls))
    tables.check(cluster, f"SELECT k, {columns} FROM t GROUP BY k")


@pytest.mark.parametrize("call", ["bit_xor(DISTINCT x)", "regr_count(DISTINCT x, y)", "corr(DISTINCT x, y)"])
@pytest.mark.parametrize("rest", [", string_agg(name, '' ORDER BY name)", " OVER (ORDER BY name ROWS 2 PRECEDING)"])
def test_a_distinct_that_would_be_ignored_is_refused(cluster, call, rest):
    rows = "(VALUES (5, 1, 'a'), (5, 1, 'b'), (2, 3, 'c')) t (x, y, name)"
    result = cluster.query(f"SELECT {call}{rest} FROM {rows}", code=None)
    assert result.code in (1, 2) and "takes no DISTINCT" in result.stderr


@pytest.mark.parametrize("kind", ["SMALLINT", "DECIMAL(6, 1)"])
@pytest.mark.parametrize("offset, near", [(40_000, 1), (100_000, 2)])
def test_a_range_offset_that_is_too_large_for_its_key_is_not_unbounded(cluster, kind, offset, near):
    query = f"""SELECT count(*) OVER (ORDER BY x RANGE BETWEEN {offset} PRECEDING AND {offset} FOLLOWING) AS near
                FROM (VALUES ((-30000)::{kind}), (30000::{kind}), (NULL)) t (x) ORDER BY x"""
    assert answer(cluster, query) == [(near,), (near,), (1,)]


@each_case("key, offset")
def test_a_range_offset_that_would_be_changed_is_refused(cluster, key, offset):
    query = f"""SELECT count(*) OVER (ORDER BY {key} RANGE BETWEEN {offset} PRECEDING AND CURRENT ROW)
                FROM (VALUES (DATE '2027-01-01', 1), (DATE '2027-06-01', 2)) v (day, n)"""
    assert "RANGE" in cluster.query(query, code=2).stderr.partition("\n")[0]


def test_distinct_on_keeps_the_row_that_its_order_puts_first(cluster):
    query = "SELECT {} k, b FROM (VALUES (1, 1, 5), (1, 1, NULL)) t (k, a, b) ORDER BY k, struct(a, b) NULLS FIRST"
    assert answer(cluster, query.format("")) == [(1, 5), (1, None)]
    assert answer(cluster, query.format("DISTINCT ON (k)")) == [(1, 5)]


@pytest.mark.parametrize("order", ["ASC NULLS FIRST", "ASC NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
def test_distinct_lists_are_gathered_in_the_order_of_a_sort(cluster, order):
    rows = "(VALUES ([1, 5]), ([1, NULL]), ([1, 2])) t (list)"
    result = cluster.query(f"SELECT array_agg(DISTINCT list ORDER BY list {order}) AS lists FROM {rows}", code=None)
    if result.code == 0:
        sort = cluster.query(f"SELECT list FROM {rows} ORDER BY list {order}")
        assert result.rows["lists"][0].as_py() == sort.rows["list"].to_pylist()
    else:
        assert "DISTINCT in a subquery" in result.stderr and order != "ASC NULLS LAST"


@pytest.mark.parametrize("start", ["'NaN'", "0"])
def test_a_recursive_union_holds_equal_doubles_once(cluster, start):
    query = f"WITH RECURSIVE r (x) AS (SELECT {start}::DOUBLE UNION SELECT -x FROM r) SELECT count(*) FROM r"
    assert answer(cluster, query) == [(1,)]


@each_case("frame")
def test_a_negative_or_endless_offset_is_refused(cluster, tables, frame):
    """The pieces of a split key tell each other only of the rows on the side that the frame's words name."""
    result = cluster.run(f"{tables.declarations} SELECT count(*) OVER (ORDER BY {frame}) FROM t", code=2)
    assert "finite and not negative" in result.stderr


def test_an_offset_may_have_a_negative_part(cluster, tables):
    query = "SELECT id, count(*) OVER (ORDER BY t.at RANGE INTERVAL '{}' PRECEDING) FROM t"
    tables.check(cluster, query.format("3 days -4 hours"), reference=query.format("68 hours"), task_bytes=1000)


@pytest.mark.parametrize("key", ["s::BYTEA", "{'x': x, 's': s}", "[x]", "t.at::TIME", "t.at - TIMESTAMP '2027-01-01'"])
def test_a_window_may_be_ordered_by_any_type_that_sorts(cluster, tables, key):
    """A Parquet UUID is bytes, and is often the last key of an order."""
    over = f"OVER (PARTITION BY k ORDER BY {key})"
    tables.check(cluster, f"SELECT id, rank() {over}, sum(id) {over} FROM t", task_bytes=1000)


@pytest.mark.parametrize("key", ["NULL", "[NULL]", "[x]", "{'x': x}"])
def test_a_task_may_have_no_rows_to_sort(cluster, tables, key):
    rows = f"SELECT id, {key} AS key FROM t WHERE id % 5 > 5"
    tables.check(cluster, f"SELECT rank() OVER (PARTITION BY key ORDER BY id) FROM ({rows}) ORDER BY key")


@pytest.mark.parametrize("options", [{}, {"task_bytes": 1000}], ids=["whole", "split"])
def test_the_default_of_lag_and_lead_may_be_a_value_of_the_row(cluster, tables, options):
    calls = ["lag(x, 1, x)", "lead(f, 30, id)", "lag(s, 2, s || '!')", "lag(x, 3, -id IGNORE NULLS)", "lead(id, 0, x)"]
    columns = ", ".join(f"{call} OVER (PARTITION BY k ORDER BY f, id) AS c{n}" for n, call in enumerate(calls))
    tables.check(cluster, f"SELECT id, {columns} FROM t", **options)


def test_a_default_from_the_row_keeps_its_fraction(cluster):
    query = "SELECT lag(n, 1, f) OVER (ORDER BY n) FROM (VALUES (1, 0.5::DOUBLE), (2, 7)) v (n, f) ORDER BY n"
    assert answer(cluster, query) == [(0.5,), (1.0,)]


@each_case("frame")
def test_percentiles_in_a_moving_frame(cluster, tables, frame):
    calls = ["median(x)", "median(f) FILTER (WHERE x > 7)", "quantile_cont(f, 0.3)", "median(x::DECIMAL(9, 2))"]
    columns = ", ".join(f"{call} OVER (PARTITION BY k ORDER BY {frame}) AS c{n}" for n, call in enumerate(calls))
    tables.check(cluster, f"SELECT id, {columns} FROM t")


@pytest.mark.parametrize("kind", ["DOUBLE", "DECIMAL(9, 1)"])
def test_a_running_median_of_a_million_rows_ends(cluster, kind):
    """The median of 0 to n is n / 2."""
    query = f"""SELECT count(*) FROM (SELECT value, median(value::{kind}) OVER (ORDER BY value) AS m FROM range(1000000))
                WHERE 2 * m = value"""
    assert answer(cluster, query) == [(1_000_000,)]


@pytest.mark.parametrize("key", ["seen", "seen::TIME", "arrow_cast(seen::TIME, 'Time32(Second)')"])
def test_a_range_frame_can_go_by_a_time_of_day(cluster, tmp_path, key):
    clocks = ["00:10", "09:30", "10:00", "12:00", "23:50"]
    (tmp_path / "t.csv").write_text("seen\n" + "".join(f"2027-01-25 {clock}:00\n" for clock in clocks))
    query = f"SELECT count(*) OVER (ORDER BY {key} RANGE INTERVAL '1' HOUR PRECEDING) AS n FROM 't.csv' ORDER BY seen"
    assert cluster.query(query, cwd=tmp_path).rows["n"].to_pylist() == [1, 1, 2, 1, 1]
