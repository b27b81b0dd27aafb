"""Everyday SQL on which DataFusion differs from DuckDB, by its answer or by an error, and Reweave does not."""

from datetime import UTC, date, datetime, timedelta

import pyarrow as pa
import pytest
from answers import Tables, assert_close_rows

ROWS = """
SELECT id::BIGINT AS id, k::BIGINT AS k, f::DOUBLE AS f, d::DECIMAL(5, 2) AS d, s, ts::DATE AS dt, ts::TIMESTAMP AS ts
FROM (VALUES
    (1, 1, 1.5, 1.25, '12.0', '2020-01-31 10:30:15.123456'),
    (2, 2, 2.5, 2.50, '-1.5', '2020-02-29 23:59:59'),
    (3, 7, -0.6, -3.55, 'a_%', '1969-12-31 23:59:59.5'),
    (4, NULL, NULL, NULL, NULL, NULL),
    (5, 10, 1234.567, 999.99, 'a\\b', '2020-03-08 02:30:00'),
    (6, 0, 2.4, 0.10, '7', '2020-11-01 01:30:00')
) v (id, k, f, d, s, ts)"""
VIEW = """
CREATE VIEW t AS SELECT *, CASE id WHEN 1 THEN INTERVAL '48 hours' WHEN 2 THEN INTERVAL '2 days'
    WHEN 3 THEN INTERVAL '1 month' WHEN 5 THEN INTERVAL '40 days' WHEN 6 THEN INTERVAL '-90 minutes' END AS span
FROM stored;
CREATE VIEW u AS SELECT *, id // 2 AS half FROM stored;"""


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables")).add("stored", ROWS, rows_per_file=2)
    tables.db.execute(f"SET TimeZone = 'UTC'; {VIEW}")
    tables.declarations += VIEW
    return tables


def comparable(rows):
    """The engines may differ in giving a date or its midnight, and in which of two equal intervals they show."""

    def plain(value):
        if isinstance(value, pa.MonthDayNano):
            return timedelta(days=30 * value.months + value.days, microseconds=value.nanoseconds // 1000)
        if isinstance(value, datetime):
            return value.astimezone(UTC) if value.tzinfo else value
        return datetime(value.year, value.month, value.day) if isinstance(value, date) else value

    columns = [pa.array([plain(value) for value in column.to_pylist()]) for column in rows.columns]
    return pa.table(columns, names=rows.column_names)


def check(cluster, tables, query, ordered=False):
    rows = cluster.query(tables.declarations + query, options={"task_bytes": 100, "broadcast_limit": 0}).rows
    assert_close_rows(comparable(tables.answer(query)), comparable(rows), ordered=ordered)


@pytest.mark.parametrize(
    "values",
    [
        "f::INT, f::FLOAT::BIGINT, d::INT, TRY_CAST(d AS TINYINT), 2.5::INT, (-2.5)::INT, 1.005::DECIMAL(4, 2)",
        "TRY_CAST(s AS INT)",
        "ceil(d), floor(d), ceil(f), floor(k), ceil(9.99::DECIMAL(3, 2)), floor(-9.99::DECIMAL(3, 2))",
        "d / 3, 1 / d, d * 0.07 > 0.0875, (d - 0.07)::VARCHAR",
        "k ^ k, 1 + k ^ 2 * 3, xor(k, k), xor(k, 5)",
        "k << 2, 0 << 70, -k >> 1, k >> 65, k >> -1",
        "k + 1 || 'a' || k * 2, k || k",
        "array_has([1, NULL], k), list_contains([1, NULL], 2)",
        "s LIKE '%!_!%' ESCAPE '!', s LIKE 'a\\b' ESCAPE '!'",
        "ts::VARCHAR, ts::TIME::VARCHAR, 'at ' || ts::TIMESTAMPTZ",
        "ts < '9999-12-31', ts < DATE '9999-12-31', ts BETWEEN '1500-01-01' AND '2020-01-31 10:31'",
        "coalesce(dt, '2000-01-01'), ifnull(ts, '9999-12-31'), greatest(dt, '2020-02-01')",
        "ts AT TIME ZONE 'America/New_York', ts AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo'",
        "extract(hour FROM ts - TIMESTAMP '2020-01-01'), extract(epoch FROM ts - TIMESTAMP '2020-01-01')",
        "dt + span, span + dt, dt - span, dt + (ts - TIMESTAMP '2020-01-01')",
        "dt + INTERVAL (k) HOUR, ts + k * INTERVAL '1' MONTH, ts + span / 4",
        "CASE span WHEN INTERVAL '2 days' THEN 1 END",
        "rank() OVER (ORDER BY span), count(*) OVER (PARTITION BY span), max(span) OVER (ORDER BY id)",
        "rank() OVER (ORDER BY ts - dt), rank() OVER (ORDER BY ts::TIME)",
        "avg(d) OVER (ORDER BY id ROWS 2 PRECEDING), sum(k) OVER (ORDER BY dt RANGE INTERVAL 30 DAYS PRECEDING)",
        "count(*) OVER (PARTITION BY f::INT), count(*) OVER (PARTITION BY f)",
        "year(dt), hour(ts), dayofweek(dt), dayname(dt), monthname(ts), last_day(ts), date(ts), strftime(dt, '%Y %H')",
        "date_diff('month', ts, DATE '2021-01-01'), datediff('day', dt, ts), date_diff('hour', ts, DATE '2021-01-01')",
        "if(k > 1, 'a', 'b'), mod(k + 1, 3), k // 2, sign(f)",
        "k, k::DOUBLE, k, k + id * 2, (k + id) * 2, 1, 1",
        "k + 0 IN (3, CASE WHEN id > 4 THEN 1 END), k NOT IN (3, 8, 9, CASE WHEN id > 3 THEN 2 END)",
        "id + 0 IN (3, CASE WHEN k < 2 THEN 2 END), id NOT IN (7, 8, 9, CASE WHEN k < 2 THEN 2 END)",
        "regexp_matches(s, '.*')",
        "length([k, id]), len([s])",
        "[k, id]::VARCHAR, f::VARCHAR",
        "strftime(ts, '%S.%f %g %%f'), strftime(ts, '%c, %x %X%z')",
        "strftime(ts, '%S.%n')",
        "f::FLOAT(53) / 7",
        "CASE WHEN k > 1 THEN round(d, 0) ELSE d END, round(d, 1) = d, round(d, 1)::VARCHAR",
        "CASE WHEN k > 1 THEN round(d, 0::INT) ELSE d END",
        "id * 0.1 = 0.3, round((id + 7) * 1.005, 2), floor(k * 10 * 0.29), id * 1.0 / 3, ln(id + 0.5)",
        "round(CASE WHEN k > 1 THEN 0 ELSE d + 1546.05 END * 0.15, 2)",
        "(d * (1 + 0.1))::VARCHAR, (d * CASE WHEN k > 1 THEN 1 WHEN k > 0 THEN 0.85 ELSE 1.1 END)::VARCHAR",
        "ceil(0.07 * (count(*) OVER () + 94)), d < 1e30, id * 0.5 < 1e30, d * 0 < 1e-20",
        "f::FLOAT = 2.4, f::FLOAT <= 2.4, f::FLOAT IN (2.4, -0.6), f::FLOAT BETWEEN -0.6 AND 2.4",
        "string_agg(s, '/') OVER (ORDER BY id ROWS 2 PRECEDING), avg(DISTINCT id % 2) OVER (ORDER BY id ROWS 2 PRECEDING)",
        "sum(id - (k - id)) OVER (ORDER BY id), sum(id - k - id) OVER (ORDER BY id)",
        "quantile_disc(s, 0.5) OVER (PARTITION BY id % 2)",
        "k * 0.5 < exp(60), k * 0.5 < 'inf'::DOUBLE, coalesce(k * 0.5, 'nan'::DOUBLE)",
        "coalesce(k * 10000.5, 0.0) * greatest(k * 10000.5, 1.0)",
        "CASE WHEN k > 1 THEN k * 10000.5 ELSE 0.25 END * CASE WHEN k > 2 THEN d * 1000 ELSE 0.0 END",
        "[k * 0.5, f * 1e-20][2] * 1e20",
        "f IN (k::FLOAT, 2.4), f BETWEEN 2.4 AND id::FLOAT, CASE WHEN k > 1 THEN k::FLOAT ELSE f END = 2.4",
        "CASE f::FLOAT WHEN 2.4 THEN 1 END",
        "substr(s, 1, strpos(s, '.') - 1), substr(s, 2, -1), substr(s, -1, -k)",
        "len([{'a': k}, {'a': id}]), length([{'a': [s]}]), length(s)",
        "dt - INTERVAL 1 QUARTER, ts + INTERVAL (k) QUARTER, dt + INTERVAL '2 quarters 1 day'",
        "CASE WHEN k > 1 THEN '9999-12-31' ELSE dt END - dt, CASE k WHEN 1 THEN '2000-01-01' ELSE ts END + INTERVAL 1 HOUR",
    ],
)
def test_values(cluster, tables, values):
    check(cluster, tables, f"SELECT id, {values} FROM t ORDER BY id", ordered=True)


@pytest.mark.parametrize(
    "query, words",
    [
        ("SELECT string_agg(DISTINCT f, ',' ORDER BY f) FROM t", "string_agg with DISTINCT"),
        ("SELECT string_agg(DISTINCT k, ',' ORDER BY k) FROM u GROUP BY ROLLUP (half)", "string_agg with DISTINCT"),
        (
            "SELECT due - dt FROM (SELECT dt, CASE WHEN k > 1 THEN '9999-12-31' ELSE dt END AS due FROM t)",
            "Utf8 - Date32",
        ),
        ("SELECT strftime(ts::TIMESTAMPTZ, '%H %Z') FROM t", "that its value lacks"),
    ],
)
def test_a_rarer_text_of_a_number_or_a_time_is_refused(cluster, tables, query, words):
    result = cluster.run(tables.declarations + query, code=None)
    assert result.code in (1, 2) and words in result.stderr


def test_a_case_that_is_deep_within_whens_takes_the_same_branches(cluster, tables):
    value = "k"
    for level in range(30):
        value = f"CASE WHEN k = 0 THEN 2 WHEN {value} > {level} % k THEN k + {level % 3} WHEN NULL THEN 9 WHEN id < 4 THEN id END"
    check(cluster, tables, f"SELECT {value} AS v, count(*) AS n FROM t GROUP BY {value}")


def test_a_case_that_is_deep_within_whens_takes_a_number_as_its_test(cluster, tables):
    value = "k"
    for _ in range(30):
        value = f"CASE WHEN {value} THEN k ELSE 0 END"
    check(cluster, tables, f"SELECT id, {value} AS v FROM t")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DATE '2021-01-31' + max(span), min(span) FROM t",
        "SELECT a.id, b.id AS other FROM t a JOIN t b USING (span)",
        "SELECT id FROM t WHERE span IN (SELECT INTERVAL '2 days')",
        "SELECT avg(d), avg(DISTINCT d), avg(d * 2) FILTER (WHERE k > 0), avg(k), count_if(k > 1) FROM t",
        "SELECT avg(d) = max(d) FROM (SELECT 0.1::DECIMAL(3, 2) AS d FROM t)",
        "SELECT ts::DATE, ts::TIME AS clock, count(*) FROM t GROUP BY 1, clock HAVING ts::DATE IS NOT NULL",
        "SELECT f::INT AS a, f::VARCHAR AS b, count(*) FROM t GROUP BY ALL",
        "SELECT id FROM (SELECT id, ts::TIMESTAMP(0) AS z FROM t WHERE id = 2 LIMIT 1) WHERE z >= '2020-02-29 23:59:59.5'",
        "SELECT sum(CASE WHEN k > 1 THEN 0 ELSE d END) / 7, sum((d + 1) / 2), sum(d + 1 / 2::DECIMAL) FROM t",
        "SELECT id, k IN (SELECT k + 1 FROM t WHERE k > 0 GROUP BY 1) FROM t",
        "SELECT * FROM generate_series(TIMESTAMP '2020-01-01', TIMESTAMP '2020-01-03', INTERVAL 1 DAY)",
        "SELECT id, (SELECT s FROM u WHERE u.id = t.k) FROM t",
        "SELECT id, (SELECT s FROM u WHERE u.half = t.id) FROM t WHERE id > 2",
        "SELECT id, (SELECT k FROM u WHERE u.half = t.k ORDER BY id DESC LIMIT 1) FROM t",
        "SELECT id FROM t WHERE (SELECT k + 1 AS n FROM u WHERE u.half = t.k ORDER BY n LIMIT 1) = 3",
        "SELECT t.k, k::DOUBLE FROM t",
        "SELECT k, * FROM stored",
        "FROM stored",
        "SELECT x * 1e20 FROM (SELECT k * 0.5 AS x FROM t UNION ALL SELECT f * 1e-20 FROM t)",
        "SELECT d FROM t UNION SELECT 1e30 AS huge",
        "SELECT count(*) FROM (SELECT k::FLOAT AS x FROM t UNION ALL SELECT f FROM t) WHERE x = 2.4",
        "SELECT t.id FROM t ANTI JOIN stored ON t.id = stored.k",
        "SELECT sum(id - (k - id)), sum(id - k - id) FROM t",
        "SELECT count_if(NOT (k > 1 AND id > 2)), count_if(NOT k > 1 AND id > 2) FROM t",
        "SELECT id - (k - id) AS a, id - k - id AS b, count(*) FROM t GROUP BY 1, 2",
        "SELECT CASE WHEN k > 1 THEN 0.2 ELSE 0.1 END, sum(d) * CASE WHEN k > 1 THEN 0.2 ELSE 0.1 END FROM t GROUP BY 1",
        "SELECT string_agg(s, '/' ORDER BY id DESC), string_agg(s ORDER BY f) FROM t GROUP BY id > 1",
        "SELECT first(k ORDER BY f), last(k ORDER BY id), grouping_id(half) FROM u GROUP BY ROLLUP (half)",
        "SELECT year(dt) AS y, s, count(*) FROM t GROUP BY ROLLUP (1, 2)",
        "SELECT quantile_disc(d, 0), quantile_disc(dt, 0.5), quantile_disc(DISTINCT half, 1) FROM u GROUP BY CUBE (id > 2, k)",
        "SELECT string_agg(DISTINCT k * 2, ',' ORDER BY k * 2), string_agg(DISTINCT ts ORDER BY ts DESC), count(*) FROM t",
        "SELECT half, string_agg(DISTINCT d, '/' ORDER BY d) FILTER (WHERE id <> 5) FROM u GROUP BY half",
        "SELECT half, string_agg(DISTINCT ts::DATE, ',' ORDER BY ts::DATE) FROM u GROUP BY half",
        "SELECT string_agg(DISTINCT k - (id - 9), ',' ORDER BY k - (id - 9) DESC) FROM t",
        "SELECT string_agg(DISTINCT ts, ',' ORDER BY ts), string_agg(DISTINCT date(ts), ',' ORDER BY date(ts)) FROM t",
        "SELECT (k * 2.0)::BOOLEAN AS a, TRY_CAST(d AS BOOLEAN) AS b, (d * 0.001 * 0.001)::BOOLEAN AS c FROM t",
        "SELECT (d - 2.5)::BOOLEAN AS a, count(*) FROM t GROUP BY ROLLUP (a)",
        "SELECT quantile_cont(n, 0.25 ORDER BY n DESC) FROM range(100) r (n)",
        "SELECT sum(CASE value WHEN 1 THEN 5 END), count(NOT value - 1 > 2) FROM range(9) r (value)",
        "SELECT percentile_disc(0.07) WITHIN GROUP (ORDER BY n), quantile_disc(n, 0.5) FROM range(100) r (n)",
        "SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY n DESC) FILTER (WHERE n > 19) FROM range(100) r (n)",
    ],
)
def test_queries(cluster, tables, query):
    check(cluster, tables, query)


@pytest.mark.parametrize(
    "values",
    [
        "(SELECT count(*) FROM (SELECT TIMESTAMP '2020-01-31' + INTERVAL (id) HOUR AS z FROM u) WHERE z::DATE = t.dt)",
        "(SELECT id FROM u WHERE upper(u.s) = t.s), (SELECT max(id) FROM u), (SELECT max(id) FROM u WHERE k = 1)",
        "(SELECT count(*) FROM u WHERE u.ts < t.ts), (SELECT sum(u.k * t.k) - t.id FROM u WHERE u.half = t.id)",
        "(SELECT count(*) FROM u WHERE u.k = t.k OR t.k IS NULL)",
        "(SELECT s FROM u WHERE u.ts < t.ts ORDER BY ts DESC LIMIT 1)",
        "k > ALL (SELECT max(k) FROM u WHERE u.half = t.id)",
        "1_000, (d + 12345678901234567.89)::VARCHAR, TRY_CAST(' 2020-01-02 ' AS DATE)",
    ],
)
def test_subqueries_and_windows_as_values(cluster, tables, values):
    check(cluster, tables, f"SELECT id, {values} FROM t")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM stored z LEFT JOIN (SELECT id, half FROM u WHERE id > 3) a USING (id)",
        "SELECT u.id, t.k FROM t LEFT JOIN (SELECT * FROM u WHERE id > 3) u USING (id) ORDER BY id NULLS LAST LIMIT 1",
        "SELECT count(*) FROM t a JOIN t b USING (id), u c JOIN u d USING (id)",
        "SELECT DATE '2020-01-01' + id::INT, DATE '2020-01-01' + TIME '10:00:00' FROM t",
        "SELECT id, * FROM stored JOIN (SELECT half, id FROM u) a USING (id) WHERE id > 1",
        "SELECT * FROM (SELECT k, s FROM t) FULL JOIN (SELECT id AS k FROM t) USING (k) RIGHT JOIN (FROM u) u USING (k)",
        "SELECT k, count(t.k) FROM t FULL JOIN (SELECT id AS k FROM u) USING (k) WHERE k > 1 GROUP BY k",
        "SELECT DISTINCT k FROM (SELECT k, unnest([1, 2]) FROM (SELECT DISTINCT k FROM t))",
        "SELECT count(*) OVER (ORDER BY k) FROM (SELECT k, unnest([1, 2]) FROM (SELECT k FROM t GROUP BY k))",
        "SELECT count(*) FROM (SELECT f::INT AS a, n FROM (SELECT f, max(id) AS n FROM t GROUP BY f) GROUP BY 1, 2)",
        "SELECT id, x FROM (SELECT id, [k, id] AS l FROM t) t, unnest(l) AS items (x) WHERE x > 1",
        "SELECT id FROM t WHERE (id, k) IN (SELECT id, half + 1 FROM u) OR s = '7'",
        "SELECT count_if(k IN (SELECT id FROM u)), count_if(k IN (SELECT half FROM u)) FROM t",
        "SELECT x FROM range(10) r (x) WHERE x = 0 OR 20 / x > 7",
        "SELECT s FROM (VALUES ('7'), ('9'), ('a')) v (s) WHERE s <> 'a' AND s::INT > 8",
        "SELECT id, sum(k) OVER (w ORDER BY id), sum(k) OVER v FROM t WINDOW w AS (PARTITION BY id % 2), v AS (w)",
        "SELECT id FROM (SELECT id, d * 1237 AS a, (d * 1237)::DOUBLE AS b FROM t) WHERE a = b AND b * 1e20 <> a",
        "SELECT id FROM t WHERE d * 1237 IN (SELECT (d * 1237)::DOUBLE FROM u)",
        "SELECT id FROM t WHERE (d * 1237)::DOUBLE IN (SELECT d * 1237 FROM u)",
        "SELECT d * 1237 FROM t UNION SELECT CASE WHEN id < 2 THEN d * 1237 ELSE (d * 1237)::DOUBLE END FROM t",
        "SELECT t.id FROM t LEFT JOIN u ON t.k IS NOT DISTINCT FROM u.k WHERE t.s = u.s",
        "SELECT id FROM t WHERE k IN (SELECT a.id FROM u a JOIN u b ON a.id = b.half WHERE b.id = t.id + 1)",
        "SELECT id, (SELECT count(*) FROM u a, u b WHERE a.half = t.id AND b.half = t.k) FROM t",
        "SELECT t.id FROM t JOIN u ON t.id = u.half AND u.id = (SELECT max(id) FROM u w WHERE w.half = t.id)",
        "SELECT x / 7 FROM (SELECT 0 AS x UNION ALL SELECT d FROM t)",
        "SELECT id FROM (SELECT * FROM t ORDER BY id DESC) WHERE k > 0 LIMIT 2",
        "SELECT n IS NULL, coalesce(n, 5) FROM (SELECT (SELECT 2 FROM u WHERE id < 0) AS n FROM t)",
        "SELECT id FROM t WHERE id IN (SELECT n FROM (SELECT half::INT AS n FROM u) u WHERE n <> t.k + 1)",
        "SELECT id FROM t WHERE id IN (SELECT half AS k FROM u WHERE u.k <> t.k)",
        "SELECT any_value(k ORDER BY id DESC), any_value(s ORDER BY id % 4, id) FROM t GROUP BY id > 0",
        "SELECT 'all', count(*) FROM t WHERE id < 0 GROUP BY ALL",
        "SELECT k, s, count(*) FROM t GROUP BY (k, s)",
        "SELECT round(corr(id + 1e9, k + 1e9), 4) FROM t GROUP BY id > 0",
        "SELECT id, x FROM t, unnest([k, id]) AS items (x)",
        "SELECT t.id, x.* FROM t, LATERAL (SELECT row_number() OVER (ORDER BY id) FROM u WHERE u.half = t.id) x",
        "SELECT t.id, x.* FROM t, LATERAL (SELECT DISTINCT half FROM u WHERE u.id < t.id) x",
        "SELECT t.id, x.* FROM t, LATERAL (SELECT count(*) FROM u WHERE u.half = t.id HAVING count(*) > 1) x",
        "SELECT (SELECT max(n) FROM (SELECT count(*) AS n FROM u WHERE u.half = t.id)) FROM t",
        "SELECT t.id, x.* FROM t, LATERAL (SELECT k FROM u WHERE u.id < t.id ORDER BY f LIMIT 2) x",
        "SELECT (SELECT max(k) FROM u WHERE u.half + u.id = t.id GROUP BY u.id) FROM t",
        "SELECT t.id, x.* FROM t, LATERAL (SELECT s FROM u WHERE u.id % 2 = t.k ORDER BY f DESC NULLS LAST LIMIT 2) x",
        "SELECT x.* FROM t LEFT JOIN LATERAL (SELECT s FROM u WHERE half = t.k ORDER BY id LIMIT 1 OFFSET 1) x ON true",
    ],
)
def test_joins_groups_and_filters(cluster, tables, query):
    check(cluster, tables, query)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT * FROM stored z NATURAL LEFT JOIN (SELECT 1 AS id) a",
        "SELECT k, a.k, b.k FROM a FULL JOIN b USING (k)",
        "SELECT b.k, k, * FROM a RIGHT JOIN b USING (k)",
        "SELECT * FROM a NATURAL FULL JOIN b NATURAL RIGHT JOIN (SELECT k, s FROM t)",
        "SELECT * EXCLUDE (x) REPLACE (k + y AS y) FROM a FULL JOIN b USING (k)",
        "SELECT * EXCLUDE (x) FROM a RIGHT JOIN b USING (k)",
        "SELECT * FROM a FULL JOIN (b FULL JOIN (SELECT k + 3 AS k FROM t) USING (k)) USING (k)",
        "SELECT k, y FROM a JOIN range(9) r (n) ON n = x FULL JOIN b USING (k)",
        "SELECT k, (SELECT count(*) FROM range(9) r (n) WHERE n = k) FROM a FULL JOIN b USING (k)",
        "SELECT k, (SELECT max(k) FROM u) FROM a FULL JOIN b USING (k)",
        "SELECT k, n FROM a FULL JOIN b USING (k), unnest([k, 1]) AS items (n)",
        "SELECT k, y FROM a FULL JOIN b USING (k) ORDER BY -k, y LIMIT 3",
        "SELECT k, u.k, u.id FROM a FULL JOIN b USING (k) LEFT JOIN u ON u.k = k + 1",
    ],
)
def test_columns_that_a_join_shares(cluster, tables, query):
    check(cluster, tables, f"WITH a AS (SELECT id AS x, k FROM t), b (k, y) AS (SELECT half, id FROM u) {query}")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT (SELECT max(t.k) FROM u WHERE u.half = t.id) FROM t",
        "SELECT * FROM t POSITIONAL JOIN u",
        "SELECT concat([k], [id]) FROM t",
        "SELECT nth_value(k, -1) OVER (ORDER BY id) FROM t",
        "FROM t |> FULL JOIN u USING (id)",
        "SELECT s SIMILAR TO '1%' FROM t",
        "SELECT quantile_cont(id, 0.25 ORDER BY -id) FROM t",
        "SELECT quantile_disc(id, 0.25 ORDER BY -id) FROM t",
        "SELECT (SELECT NULL AS d UNION ALL SELECT DATE '2020-01-01' ORDER BY d LIMIT 1) + INTERVAL '3 hours'",
        "SELECT lag(id, 1, 1.5) OVER (ORDER BY id) FROM t",
        "SELECT id FROM t PREWHERE k = 1",
        "SELECT nullif(span, INTERVAL '2 days') FROM t",
        "SELECT greatest(span, INTERVAL '2 days') FROM t",
        "SELECT count(DISTINCT span) FROM t",
        "SELECT span, count(*) FROM t GROUP BY ROLLUP (span)",
        "SELECT DISTINCT span FROM t",
        "SELECT DISTINCT ON (span) id FROM t ORDER BY span, id DESC",
        "SELECT span FROM t INTERSECT SELECT INTERVAL '2 days'",
        "SELECT count(*) OVER (ORDER BY dt RANGE 8 PRECEDING) FROM t",
        "SELECT count(*) OVER (ORDER BY dt RANGE INTERVAL '1 hour' PRECEDING) FROM t",
        "SELECT count(*) OVER (ORDER BY d RANGE 1.245 PRECEDING) FROM t",
        "SELECT count(*) OVER (ORDER BY k RANGE 1.5 PRECEDING) FROM t",
        "SELECT DISTINCT -k AS k FROM t ORDER BY k + 0",
    ],
)
def test_what_would_be_answered_wrongly_is_refused(cluster, tables, query):
    cluster.run(tables.declarations + query, code=2)


@pytest.mark.parametrize(
    ("value", "words"), [("id / (k - 1)", "a division by k"), ("s::INT", "a cast of s"), ("f::TINYINT", "a cast of f")]
)
def test_an_error_in_a_row_names_the_column(cluster, tables, value, words):
    assert f"(in {words})" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t ORDER BY span, id",
        "SELECT k % 2, id FROM t ORDER BY ALL",
        "SELECT sum(k) + 1 FROM t GROUP BY id ORDER BY 1",
        "SELECT k::TEXT FROM t ORDER BY k",
        "SELECT sum(k)::TEXT FROM t GROUP BY id ORDER BY sum(k)",
        "SELECT id, sum(k) AS k FROM t GROUP BY id ORDER BY sum(k)",
        "SELECT DISTINCT ts::DATE FROM t ORDER BY ts::DATE",
        "SELECT -id AS id FROM t ORDER BY id + 0",
        "SELECT -id AS id FROM t ORDER BY t.id",
        "SELECT -id AS id FROM t ORDER BY id",
        "SELECT -id AS id, id % 2 * 9 AS odd FROM t ORDER BY odd + id LIMIT 4",
        "SELECT id, -sum(k) AS k FROM t GROUP BY ALL ORDER BY max(k)",
        "SELECT id FROM t ORDER BY (SELECT count(*) FROM u WHERE u.half = t.id), id",
        "SELECT id FROM t ORDER BY id OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY",
    ],
)
def test_orders(cluster, tables, query):
    check(cluster, tables, query, ordered=True)


def test_a_lookup_that_finds_two_rows_fails(cluster, tables):
    query = "SELECT (SELECT s FROM u WHERE u.half = t.id) FROM t"
    assert "more than one row" in cluster.run(tables.declarations + query, code=1).stderr


def test_a_declared_timestamp_reaches_the_year_9999(cluster, tmp_path):
    (tmp_path / "t.csv").write_text("until\n9999-12-31 23:59:59\n2027-01-04 10:30\n")
    script = f"CREATE EXTERNAL TABLE t (until TIMESTAMP) STORED AS CSV LOCATION '{tmp_path}/t.csv'; SELECT * FROM t"
    assert cluster.query(script).rows["until"].to_pylist() == [
        datetime(9999, 12, 31, 23, 59, 59),
        datetime(2027, 1, 4, 10, 30),
    ]


def test_lines_that_end_in_carriage_returns_do_not_pass_for_a_header(cluster, tmp_path):
    (tmp_path / "t.csv").write_bytes(b"a,b\r1,2\r3,4\r")
    assert "carriage return" in cluster.run(f"SELECT * FROM '{tmp_path}/t.csv'", code=1).stderr


def test_a_list_is_printed_as_csv(cluster):
    assert cluster.run("SELECT [1, NULL] AS l", arguments=["--format", "csv"]).stdout == b'l\n"[1, NULL]"\n'


def test_a_replacement_that_could_be_huge_but_is_not_is_made(cluster):
    value = "replace(repeat('a', 1000) || value, 'a7777', repeat('b', 10000))"
    assert cluster.query(f"SELECT max(length({value})) AS n FROM range(10000)").rows["n"].to_pylist() == [10_999]


@pytest.mark.parametrize("value", ["k << 62", "-k << 1", "k << 64", "k::INT << 30::INT"])
def test_a_shift_does_not_wrap(cluster, tables, value):
    assert "overflow" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


def test_minus_zero_is_zero_to_the_optimizer_too(cluster, tables):
    check(cluster, tables, "SELECT id FROM (SELECT id, k::DOUBLE AS x FROM t) WHERE x >= 0 AND x > -0.0")


def test_a_float_is_rounded_to_any_number_of_digits(cluster, tables):
    check(cluster, tables, "SELECT id, round(f, 400) AS a, round(f, -400) AS b, round(f * 1e300, 20) AS c FROM t")


def test_a_coarse_timestamp_keeps_what_is_added_to_it(cluster):
    query = """
        SELECT s + INTERVAL '1 microsecond' AS a, s - INTERVAL '500 milliseconds' AS b
        FROM (SELECT CAST(TIMESTAMP '2027-01-04 00:00:01' AS TIMESTAMP(0)) AS s)"""
    (row,) = cluster.query(query).rows.to_pylist()
    assert (row["a"].microsecond, row["b"].microsecond) == (1, 500_000)


def test_a_median_of_decimals_is_not_cut_to_their_scale(cluster):
    query = "SELECT median(x::DECIMAL(5, 2))::DOUBLE AS m FROM (VALUES (0.01), (0.02)) v (x)"
    assert cluster.query(query).rows["m"].to_pylist() == pytest.approx([0.015])


def test_a_computed_format_in_another_notation_fails(cluster, tables):
    query = "SELECT date_format(ts, 'yyyy-MM-dd' || k) FROM t"
    assert "as for strftime" in cluster.run(tables.declarations + query, code=1).stderr
