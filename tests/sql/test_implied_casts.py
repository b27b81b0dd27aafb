"""A cast that the script does not write keeps its value or fails the job, and functions keep all of theirs."""

import datetime
import zoneinfo

import pyarrow as pa
import pytest
from answers import Tables

cases = pytest.mark.parametrize

ROWS = """
SELECT id::INT AS id, amount, '{"amount": ' || amount || '}' AS payload, price::DECIMAL(10, 2) AS price,
    price::DECIMAL(38, 18) AS wide, price::DOUBLE AS f, big::BIGINT AS big, big AS code, big::UBIGINT AS unsigned,
    moment, moment::DATE AS day, moment::TIMESTAMP AS ts, until::DATE AS until,
    123456789.123456789 AS rate, 0.123456789012345678::DECIMAL(38, 18) AS share
FROM (VALUES
    (1, '0.40', '129.95', '9007199254740993', '2027-01-04 10:30:00', '9999-12-31'),
    (20, '19.99', '1.13', '16777217', '1969-12-31 23:59:59.5', '1960-01-01')
) v (id, amount, price, big, moment, until)"""


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables")).add("t", ROWS, rows_per_file=1)
    return tables.add(
        "pandas", pa.table({"ns": pa.array([datetime.datetime(2027, 1, 4, 10), None], pa.timestamp("ns"))})
    )


@pytest.fixture
def answer(cluster, tables):
    """The sorted lines of a query's CSV, without the header."""

    def lines(query):
        done = cluster.run(tables.declarations + query, arguments=["--format", "csv"])
        return sorted(done.stdout.decode().splitlines()[1:])

    return lines


@cases(
    ("condition", "ids"),
    [
        ("payload ->> 'amount' > 0", "1 20"),
        ("amount >= 20", ""),
        ("amount BETWEEN 0 AND 0", ""),
        ("amount IN (0, 20)", ""),
        ("amount = id", ""),
        ("amount < id", "1 20"),
        ("amount IN (SELECT id FROM t)", ""),
        ("id IN (SELECT amount FROM t)", ""),
        ("id = (SELECT max(amount) FROM t)", ""),
        ("CASE amount WHEN 20 THEN true END", ""),
        ("(amount, 1) = (20, 1)", ""),
        ("list_contains([0, 20], amount)", ""),
        ("id > '0.6'", "1 20"),
        ("id IN ('1', '19.5')", "1"),
        ("price > '129.949'", "1"),
        ("code = 9007199254740992", ""),
        ("big IN (9007199254740992, 0.5)", ""),
        ("code = big", "1 20"),
        ("'1.2345678901234567e-30' || '' > 0", "1 20"),
        ("big = 16777216::FLOAT", ""),
        ("moment > DATE '2027-01-04'", "1"),
        ("day >= '2027-01-04 10:30'", ""),
        ("day >= '2027-1-4' AND ts >= '2027-1-4'", "1"),
    ],
)
def test_a_comparison_rounds_neither_side(answer, condition, ids):
    assert answer(f"SELECT id FROM t WHERE {condition}") == ids.split()


@cases(
    "query",
    [
        "SELECT count(*) FROM t a JOIN t b ON a.amount = b.id",
        "SELECT count(*) FROM t JOIN (SELECT id AS amount FROM t) u USING (amount)",
        "SELECT count(*) FROM (SELECT id FROM t INTERSECT SELECT amount FROM t)",
    ],
)
def test_text_with_a_fraction_joins_no_integer(answer, query):
    assert answer(query) == ["0"]


@cases(
    "value",
    [
        "sum(coalesce(amount, 0))",
        "greatest(amount, id)",
        "coalesce(amount, 0.5::DECIMAL(2, 1))",
        "coalesce([amount], [id])",
        "coalesce(moment, day)",
        "coalesce(big, 0.0)",
        "(SELECT max(x) FROM (SELECT big AS x FROM t UNION ALL SELECT f FROM t))",
        "(WITH RECURSIVE r (x) AS (SELECT 10 UNION ALL SELECT x * 1.55 FROM r WHERE x < 20) SELECT max(x) FROM r)",
    ],
)
def test_a_value_that_does_not_fit_the_type_of_a_result_fails_the_job(cluster, tables, value):
    assert "cannot hold all of it" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


@cases(
    "condition",
    [
        "price = 129.94 + 0.01",
        "wide = 129.94 + 0.01",
        "price = 130 - 0.05",
        "(price, id) = (129.95, 1)",
        "(price, id) IN ((129.95, 1), (3.5, 2))",
        "[price] = [129.95]",
        "{'p': price} = {'p': 129.95}",
        "list_contains([129.95], price)",
        "price IN (SELECT 129.95)",
        "price IN (SELECT 0.5 UNION ALL SELECT 129.95)",
        "price = (SELECT 129.95)",
        "id = 1 AND wide = f",
        "id = 1 AND rate = 123456789.123456789",
        "id = 1 AND share = 0.123456789012345678",
        "id = 1 AND share = CAST(0.123456789012345678 AS DECIMAL(38, 18))",
        "CASE WHEN id > 1 THEN 0 ELSE price END = 129.95",
        "CASE WHEN id > 1 THEN 0 ELSE price END = (SELECT max(f) FROM t)",
        "EXISTS (SELECT 1 FROM (VALUES (129.95)) v (x) WHERE x = price)",
    ],
)
def test_a_decimal_equals_the_constant_that_spells_it(answer, condition):
    assert answer(f"SELECT id FROM t WHERE {condition}") == ["1"]


@cases(
    ("value", "expected"),
    [
        ("(('1234567890123456.78' || '')::DECIMAL(38, 18) + 0.1)::DECIMAL(38, 2)", "1234567890123456.88"),
        ("((wide + 1234567890123000) * 0.1)::DECIMAL(38, 3)", "123456789012312.995"),
        ("coalesce(price, 0.0) * 1.1", "142.945"),
        ("list_contains([0.5], id * 0.5)", "true"),
        ("coalesce(id * 0.5, 0.0) * coalesce(id * 0.5, 0.0) * coalesce(id * 0.5, 0.0)", "0.125"),
        ("nullif(id * 0.5, 0.0) * nullif(id * 0.5, 0.0) * nullif(id * 0.5, 0.0)", "0.125"),
        (" * ".join(["CASE WHEN id > 1 THEN 0.0 ELSE id * 1000000.5 END"] * 2), "1000001000000.25"),
        ("round(CASE WHEN id > 1 THEN 0.0 ELSE id * 0.5 END / 3, 9)", "0.166666667"),
        ("coalesce(code, 0), coalesce(NULL::INT, '1.5')", "9007199254740993,1.5"),
        ("coalesce(big - 1, f::FLOAT) = 9007199254740992, nullif(f::FLOAT, 129.95) IS NULL", "true,true"),
        ("array_length([1, 2, 3]) // 2, (cardinality([1, 2]) + 1) / 2", "1,1"),
        ("unsigned / 1000 * 1000, (unsigned - 2) / 2", "9007199254740000,4503599627370495"),
        ("trunc(big), trunc(big, -1)", "9007199254740993,9007199254740990"),
        ("([f]::INT[])[1], ([2.5]::INT[])[1], ([[price]]::INT[][])[1][1]", "130,3,130"),
        ("({'a': f}::STRUCT<a INT>)['a'], ([ts]::VARCHAR[])[1]", "130,2027-01-04 10:30:00"),
        ("big > 1e15, big > f, sqrt(big) > 1", "true,true,true"),
        ("lag(price, 1, 0.005) OVER (ORDER BY id)", "0.005"),
        ("floor(log(id * 1000))", "3.0"),
        ("list_sort([2, NULL, id])[1], list_has_any([id, NULL], [NULL, 2])", "1,false"),
        ("array_to_string([ts], '') || array_to_string([1.0], '')", "2027-01-04 10:30:001.0"),
        ("'0e0'::DECIMAL(3, 1), '-1.25E-1'::DECIMAL(4, 3)", "0.0,-0.125"),
    ],
)
def test_a_number_keeps_its_digits(answer, value, expected):
    assert answer(f"SELECT {value} FROM t WHERE id = 1") == [expected]


@cases(
    ("query", "expected"),
    [
        ("SELECT max(CASE WHEN x > 0 THEN x ELSE '0' END) FROM (VALUES (10), (9), (0)) v(x)", "10"),
        ("SELECT max(CASE WHEN x > 9 THEN 'many' ELSE x END) FROM (VALUES (10), (9)) v(x)", "many"),
        ("SELECT sum(x) FROM (VALUES (1), ('2.5')) v(x)", "3.5"),
        ("SELECT sum(x) FROM (VALUES (1), (2.6::INT)) v(x)", "4"),
        ("SELECT sum(x) FROM (VALUES (CASE WHEN false THEN 1 ELSE 2.5 END), (1)) v(x)", "3.5"),
        ("SELECT min(x) FROM (VALUES (1::DECIMAL(3, 2)), (1e-20)) v(x)", "1e-20"),
        ("SELECT year(max(x)) FROM (VALUES (DATE '9999-12-31'), (TIMESTAMP '2027-01-04 10:00:00')) v(x)", "9999"),
        ("SELECT year(max(x)) FROM (SELECT until AS x FROM t UNION ALL SELECT ts FROM t)", "9999"),
        ("SELECT count(*) FROM (SELECT price FROM t UNION SELECT 129.95)", "2"),
        ("SELECT count(*) FROM (SELECT wide FROM t UNION SELECT f FROM t)", "2"),
        ("SELECT max(x) FROM (SELECT big AS x FROM t WHERE id > 1 UNION ALL SELECT 1::FLOAT)", "16777217.0"),
        (
            """SELECT count(*) FROM (SELECT CASE WHEN id > 99 THEN 0 ELSE price END AS x FROM t) o
            WHERE EXISTS (SELECT 1 FROM t WHERE f = o.x)""",
            "2",
        ),
        (
            """WITH RECURSIVE r (x) AS (SELECT 10 UNION ALL SELECT (x * 1.55)::BIGINT FROM r WHERE x < 20)
            SELECT max(x) FROM r""",
            "25",
        ),
        ("SELECT count(*) FROM (SELECT 1 FROM t GROUP BY ROLLUP (price > 1.5, amount > 1))", "5"),
        ("SELECT count(*) FROM (VALUES ([1, NULL])) v(allowed) WHERE NOT (9 = ANY (allowed))", "0"),
        ("SELECT 1 = ANY (l), (0 > ANY (l)) IS NULL, 2 > ANY (l) FROM (VALUES ([1, NULL])) v(l)", "true,true,true"),
        ("SELECT count(DISTINCT (a, b)) FROM (SELECT round(x) AS a, 1 AS b FROM (VALUES (-0.2), (0.2)) v(x))", "1"),
        ("SELECT count(*) FROM (SELECT DISTINCT [round(x)] FROM (VALUES (-0.2), (0.2)) v(x))", "1"),
        ("SELECT list_contains([round(x)], 0.0), [round(x)] < [0.0] FROM (VALUES (-0.2)) v(x)", "true,false"),
        (
            """SELECT round(max(q)) FROM (SELECT quantile_cont(x, 0.15) OVER (ORDER BY x) AS q
            FROM (VALUES (0), (1e9), (3e9), (4e9)) v(x))""",
            "450000000.0",
        ),
    ],
)
def test_values_of_different_types_meet_without_a_loss(answer, query, expected):
    assert answer(query) == [expected]


@cases(
    ("value", "expected"),
    [
        ("date_add('2027-01-04 10:30:00', INTERVAL '2 hours')", "2027-01-04 12:30:00"),
        ("date_sub(moment, INTERVAL '1 day')", "2027-01-03 10:30:00"),
        ("date_add(moment, 1) || ' ' || date_add('2027-01-04', INTERVAL '1 day')", "2027-01-05 2027-01-05"),
        ("to_timestamp('2027-01-05-10', '%Y-%m-%d-%H')", "2027-01-05 10:00:00+00"),
        ("to_timestamp('2027-01-05 03:30', '%Y-%m-%d %I:%M')", "2027-01-05 03:30:00+00"),
        ("to_timestamp('2027-01-05 3 PM', '%Y-%m-%d %I %p')", "2027-01-05 15:00:00+00"),
        ("to_timestamp('2027-01-05 10:30:15.123456', '%Y-%m-%d %H:%M:%S.%f')", "2027-01-05 10:30:15.123456+00"),
        ("to_timestamp_millis('2027-01-05 10:30:15.12', '%d', '%F %T.%f')", "2027-01-05 10:30:15.12+00"),
        ("to_timestamp('2027-01-05 10 +0200', '%F %H %z')", "2027-01-05 08:00:00+00"),
        ("to_timestamp('2027-01-05 10 Asia/Tokyo', '%F %H %Z')", "2027-01-05 01:00:00+00"),
        ("to_timestamp('1800000000', '%s')", "2027-01-15 08:00:00+00"),
        ("strftime(ts + INTERVAL '0.5 seconds', CASE WHEN id = 1 THEN '%S.%g' END)", "00.500"),
        ("to_unixtime('2027-01-15 08', '%F %H')", "1800000000"),
        ("to_timestamp(1800000000.123)", "2027-01-15 08:00:00.123+00"),
        ("to_date(20270105, '%Y%m%d')", "2027-01-05"),
        ("year(to_timestamp(253402300799.0))", "9999"),
        ("date_bin(INTERVAL '1 hour', TIMESTAMP '9999-12-31 10:30:00')", "9999-12-31 10:00:00"),
        ("date_bin(INTERVAL '2 months', ts, '2020-02-15 01:00:00')", "2026-12-15 01:00:00"),
        ("date_trunc('second', TIMESTAMP '1969-12-31 23:59:59.5')", "1969-12-31 23:59:59"),
        ("TIMESTAMP '1969-12-31 23:59:59.5'::TIMESTAMP(0)", "1969-12-31 23:59:59"),
        ("to_unixtime(TIMESTAMP '1969-12-31 23:59:59.5')", "-1"),
        ("lag(day, 1, TIMESTAMP '2027-01-01 10:00:00') OVER (ORDER BY id)", "2027-01-01 10:00:00"),
        ("date_trunc('month', until)", "9999-12-01 00:00:00"),
        ("now() BETWEEN DATE '2020-01-01' AND until", "true"),
        ("year(coalesce(until::TIMESTAMP, DATE '9999-12-31'))", "9999"),
        ("year(CASE WHEN day > until THEN ts ELSE '9999-12-31' END)", "9999"),
        ("year(greatest(until, ts)) + year(coalesce(until, now()))", "19998"),
        ("until - ts > INTERVAL '1 day'", "true"),
        ("(SELECT count(*) FROM pandas WHERE ns < '9999-12-31')", "1"),
        ("(SELECT count(*) FROM pandas WHERE ns BETWEEN day AND until)", "1"),
        ("(SELECT year(max(coalesce(ns, '9999-12-31'))) FROM pandas)", "9999"),
    ],
)
def test_a_time_keeps_its_hours_and_its_year(answer, value, expected):
    assert answer(f"SELECT ({value})::VARCHAR FROM t WHERE id = 1") == [expected]


@cases("part", ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond"])
def test_date_trunc_agrees_with_duckdb_in_every_era(cluster, tables, part):
    times = (
        "SELECT TIMESTAMP '1500-01-01' + INTERVAL '1000 days 7 hours 61.2345 seconds' * n AS x FROM range(3000) r(n)"
    )
    tables.check(cluster, f"SELECT x, date_trunc('{part}', x)::TIMESTAMP FROM ({times})")


@cases(
    ("value", "words"),
    [
        ("to_date(20270105)", "to_date does not take"),
        ("CAST(big AS TIMESTAMP)", "where a time is needed"),
        ("CAST(f AS TIMESTAMPTZ)", "where a time is needed"),
        ("CAST(ts AS BIGINT)", "epoch(time)"),
        ("CAST(ts - ts AS BIGINT)", "epoch(time)"),
        ("CAST([ts] AS BIGINT[])", "epoch(time)"),
        ("CASE WHEN id > 1 THEN id ELSE amount END", "CAST one of them"),
        ("lag(day, 1, 0) OVER (ORDER BY id)", "where a date or a time is needed"),
        ("f & 1", "takes integers"),
        ("{'a': 1, 'b': 2} = {'b': 2, 'c': 3}", "same names"),
        ("concat_ws('-', split('a b', ' '))", "array_to_string"),
    ],
)
def test_a_value_that_has_no_right_reading_is_refused(cluster, tables, value, words):
    assert words in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=2).stderr


def test_regexp_match_keeps_the_place_of_a_group_that_did_not_match(answer):
    query = r"""SELECT parts[1] AS hours, parts[2] AS minutes
        FROM (SELECT regexp_match(s, '(?:(\d+)h)?(\d+)m') AS parts FROM (VALUES ('30m'), ('1h15m')) v(s))"""
    assert answer(query) == [",30", "1,15"]


@cases(
    ("value", "expected"),
    [
        (r"regexp_replace('10', '(\d+)', '$\1')", "$10"),
        (r"regexp_replace('10', '(\d+)', 'US$ \1 or US$net')", "US$ 10 or US$net"),
        (r"regexp_replace('10', '(\d+)', '$1st \10 $5 \\')", "10st 100 $5 \\"),
        (r"regexp_replace('aA', 'a', '$0', 'ig')", "$0$0"),
        ("""json_extract_string('{"id": 7, "amount": 12', '$.amount') IS NULL""", "true"),
        ("""('{"id": 7, "amount": 12' ->> 'id') IS NULL, json_array_length('[1] [') IS NULL""", "true,true"),
        ("""'{"id": 7, "score": NaN}' ->> 'id'""", "7"),
        ("position('b', 'abc'), position('c' IN 'abc')", "2,3"),
    ],
)
def test_functions_of_text(answer, value, expected):
    assert answer(f"SELECT {value}") == [expected]


@cases(
    ("query", "expected"),
    [
        ("SELECT '[' || rpad('', 3 - length(s), '*') || ']' FROM (VALUES ('abcdef'), ('b')) v(s)", ["[**]", "[]"]),
        ("SELECT '[' || lpad(s, n, '0') || ']' FROM (VALUES ('a', -1), ('b', 3)) v(s, n)", ["[00b]", "[]"]),
    ],
)
def test_padding_to_a_negative_length_gives_empty_text(answer, query, expected):
    assert answer(query) == expected


def test_substr_counts_a_negative_start_from_the_end(answer):
    texts = "(VALUES (''), ('a'), ('hello'), ('ünï ß')) v(s), range(-7, 8) a(start), range(8) b(n)"
    found = answer(
        f"SELECT s, start, n, '[' || substr(s, start, n) || ']', '[' || substr(s, start) || ']' FROM {texts}"
    )
    assert len(found) == 4 * 15 * 8
    for text, start, length, part, rest in (line.split(",") for line in found):
        text, start = text.strip('"'), int(start)
        first = len(text) + start if start < 0 else start - 1
        assert part[1:-1] == text[max(first, 0) : max(first + int(length), 0)]
        assert rest[1:-1] == text[max(first, 0) :]


@cases(
    ("value", "expected"),
    [
        ("substr(code, -4), substring(code FROM -4 FOR 2), substr(code, -id, NULL) IS NULL", "0993,09,true"),
        ("regexp_replace('aA' || id, 'a', 'b', 'igs')", "bb1"),
        ("regexp_replace(amount, '(?P<whole>[0-9]+)', '$whole! $net')", "0! $net.40"),
        (r"""'{"id": 7, "text": "\ud83d"}' ->> 'id', '{"text": "\ud83d", "id": 7}' ->> 'id'""", "7,7"),
        (r"""'{"text": "\ud83d\ude00\\ud83d\ud83d"}' ->> 'text'""", "\U0001f600\\ud83d\ufffd"),
        ("log(10, id * 1000), log(5, 125), log(2, 0.125), log(4, 2)", "3.0,3.0,-3.0,0.5"),
        ("trunc(id * 1e300, 20), trunc(f, 400), trunc(f, -400), trunc(f, 1)", "1e300,129.95,0.0,129.9"),
        ("list_sort([2, NULL, id], 'ASC')[1], list_sort([2, NULL, id], 'DESC')[1]", "1,2"),
        ("split(amount, '.')[array_length(split(amount, '.'))], [5, 6][list_position([0, 1], id)]", "40,6"),
        ("[map([1], [id]), map([1], [code])][1][1]", "1"),
        ("(SELECT sum(m[1]) FROM (VALUES (map([1], [2])), (map([1], [2.5]))) v(m))", "4.5"),
        ("lag(f::FLOAT, 1, 16777217) OVER (ORDER BY id)", "16777217.0"),
        ("f::FLOAT IN (SELECT 129.95), f::FLOAT < 1e20, f::FLOAT < ALL (SELECT 1e20)", "true,true,true"),
        ("(lag(ts::TIMESTAMP(0), 1, '2027-01-01 10:00:00.25') OVER (ORDER BY id))::VARCHAR", "2027-01-01 10:00:00.25"),
    ],
)
def test_a_function_is_right_in_its_corners(answer, value, expected):
    assert answer(f"SELECT {value} FROM t WHERE id = 1") == [expected]


@cases("zone", ["Asia/Tokyo", "Asia/Kolkata", "America/New_York", "America/Sao_Paulo"])
@cases("part", ["hour", "day", "month"])
def test_date_trunc_goes_by_the_clocks_of_the_zone_that_a_time_has(answer, zone, part):
    """In 2017 the clocks of Sao Paulo changed at midnight."""
    cut = f"to_unixtime(date_trunc('{part}', from_unixtime(n, '{zone}')))"
    found = answer(f"SELECT n, {cut} FROM range(1483228800, 1514764800, 3000) r(n)")
    assert len(found) > 10_000
    for seconds, start in (line.split(",") for line in found):
        time = datetime.datetime.fromtimestamp(int(seconds), zoneinfo.ZoneInfo(zone)).replace(minute=0, second=0)
        if part != "hour":
            time = time.replace(hour=0, fold=0, day=1 if part == "month" else time.day)
        assert int(start) == time.timestamp(), seconds


@cases(
    ("query", "code", "words"),
    [
        ("SELECT range(until::TIMESTAMP, until + INTERVAL '25 hours', INTERVAL '1 day') FROM t", 1, "Timestamp(ns)"),
        ("SELECT left(split(amount, '.'), 1) FROM t", 2, "left takes text"),
        ("SELECT to_char(ts - day, '%H:%M') FROM t", 2, "has no format"),
        ("SELECT lag(id, 1, 2.000000000000000001) OVER (ORDER BY id) FROM t", 2, "has a fraction"),
        ("SELECT map_extract(map([16777216::FLOAT], [1]), big) FROM t WHERE id > 1", 1, "cannot hold all of it"),
        (
            "WITH RECURSIVE r (x) AS (SELECT 1::FLOAT UNION ALL SELECT x * 1.1 FROM r WHERE x < 2) FROM r",
            1,
            "cannot hold all of it",
        ),
        ("SELECT lag(id, 1.5) OVER (ORDER BY id) FROM t", 2, "not a whole number"),
        (
            "WITH RECURSIVE r (x) AS (SELECT 1::FLOAT UNION ALL SELECT 16777217 FROM r WHERE x < 2) FROM r",
            1,
            "cannot hold all of it",
        ),
        (
            """WITH RECURSIVE r (x) AS (SELECT '2027-01-04'::TIMESTAMP(0)
            UNION ALL SELECT '2027-01-05 10:00:00.5' FROM r WHERE x < '2027-01-05') FROM r""",
            1,
            "cannot hold all of it",
        ),
    ],
)
def test_what_would_be_bent_to_fit_is_an_error(cluster, tables, query, code, words):
    assert words in cluster.run(tables.declarations + query, code=code).stderr


@cases(("condition", "files"), [("hub = 2.0", 1), ("hub < 2.5", 3), ("hub >= -0.0", 8)])
def test_an_integer_beside_a_fraction_skips_partitions(cluster, tmp_path, condition, files):
    for hub in range(8):
        (tmp_path / f"hub={hub}").mkdir()
        (tmp_path / f"hub={hub}/rows.csv").write_text("n\n1\n")
    table = f"CREATE EXTERNAL TABLE p (n INT, hub INT) STORED AS CSV LOCATION '{tmp_path}' PARTITIONED BY (hub);"
    query = f"SELECT sum(n) AS n FROM p WHERE {condition}"
    assert cluster.query(table + query).rows["n"].to_pylist() == [files]
    assert f"reads {files} of 8 files" in str(cluster.query(f"{table} EXPLAIN {query}").rows.to_pylist())


def test_a_running_median_of_the_largest_doubles_is_finite(answer):
    medians = "SELECT median(x) OVER (ORDER BY x) AS m FROM (VALUES (1.7e308), (1.6e308)) v(x)"
    assert answer(f"SELECT max(m) < 1.7e308 FROM ({medians})") == ["true"]


def test_a_column_of_nanoseconds_can_share_a_result_with_the_year_9999(answer):
    assert answer("SELECT year(max(x)) FROM (SELECT ns AS x FROM pandas UNION ALL SELECT until FROM t)") == ["9999"]


@pytest.fixture(scope="module")
def shipments(tmp_path_factory):
    rows = """VALUES (1, 12, 37.01::DECIMAL(10, 2), '01', DATE '2027-01-04', true, 0.7::FLOAT),
        (2, 2, 955.50, '002', DATE '2027-01-05', false, 0.5), (3, 5, 12.00, '3', DATE '2027-01-05', true, NULL),
        (4, 5, 2.00, '2027-01-04', NULL, NULL, 0.7)"""
    query = f"""SELECT * REPLACE (price::DECIMAL(10, 2) AS price)
        FROM ({rows}) v (id, pieces, price, code, day, is_fast, part)"""
    return Tables(tmp_path_factory.mktemp("shipments")).add("s", query)


@pytest.mark.parametrize(
    "amount",
    [
        "pieces * 5.00 + price",
        "5.0 * pieces + price",
        "pieces - 1.00 + price",
        "pieces * 1.00 + price",
        "CASE WHEN is_fast THEN pieces * 5.50 ELSE pieces * 5.00 END + price",
        "pieces * CASE WHEN is_fast THEN 6.00 ELSE 5.00 END + price",
        "price * CASE WHEN id > 1 THEN 0.15 ELSE NULL END",
        "price * coalesce(CASE WHEN id > 1 THEN 0.15 END, 0.05)",
        "price * least(0.15, 0.25) + pieces * greatest(0.1, nullif(1, 2))",
    ],
)
def test_a_constant_keeps_an_amount_exact_however_it_is_written(cluster, shipments, amount):
    result = shipments.check(cluster, f"SELECT {amount} AS amount FROM s")
    assert pa.types.is_decimal(result.rows["amount"].type)


@pytest.mark.parametrize(
    "query",
    [
        "SELECT code FROM s EXCEPT SELECT id FROM s",
        "SELECT id FROM s INTERSECT SELECT code FROM s",
        "SELECT pieces FROM s EXCEPT ALL SELECT code FROM s",
        "SELECT x::TEXT FROM (SELECT pieces AS x FROM s EXCEPT SELECT price FROM s)",
        "SELECT count(*) FROM (SELECT part FROM s EXCEPT SELECT 0.7)",
        "SELECT code FROM s EXCEPT SELECT day FROM s",
        "(SELECT pieces FROM s ORDER BY price LIMIT 3) EXCEPT ALL SELECT code FROM s",
        "SELECT count(*) FROM s UNION ALL SELECT sum(price) FROM s UNION ALL SELECT max(code) FROM s",
        "SELECT day, sum(price) FROM s GROUP BY 1 UNION ALL SELECT 'Total', sum(price) FROM s",
        "WITH total AS (SELECT 'Total') SELECT day::TIMESTAMP FROM s UNION FROM total",
        "SELECT is_fast FROM s UNION ALL SELECT 'all'",
    ],
)
def test_the_branches_of_a_set_operation_meet_in_one_type(cluster, shipments, query):
    shipments.check(cluster, query)


CUTOFFS = "WITH c (written, cutoff) AS (VALUES ('9:30', TIME '09:30:00'), ('10:00:00.5', TIME '10:00:00.5'))"


@pytest.mark.parametrize(
    "query",
    [
        "SELECT written FROM c EXCEPT SELECT cutoff FROM c",
        "SELECT cutoff FROM c INTERSECT SELECT written FROM c",
        "SELECT cutoff FROM c UNION SELECT written FROM c",
        "SELECT cutoff, count(*) FROM c GROUP BY 1 UNION ALL SELECT 'Total', count(*) FROM c",
        "SELECT cutoff FROM c UNION ALL SELECT '12'",
    ],
)
def test_times_of_day_are_united_with_text_as_text(cluster, shipments, query):
    shipments.check(cluster, f"{CUTOFFS} {query}")


def test_a_time_in_quotes_is_united_with_times_as_one(answer):
    assert answer(f"{CUTOFFS} SELECT min(x) FROM (SELECT cutoff AS x FROM c UNION ALL SELECT '8:00')") == ["08:00:00"]


@pytest.mark.parametrize(
    ("amount", "exact", "rounded"),
    [("price", 4461221.01, 4461221), ("n * 1000.0", 4461221000, 4461220864), ("n * 9", 40150989, 40150988)],
)
def test_an_amount_is_rounded_beside_a_float_unless_that_is_cast(cluster, amount, exact, rounded):
    rows = "(VALUES (4461221, 4461221.01::DECIMAL(12, 2), 1::FLOAT)) v (n, price, rate)"
    query = f"SELECT {amount} * rate AS rounded, {amount} * rate::DOUBLE AS exact FROM {rows}"
    assert cluster.query(query).rows.to_pylist() == [{"rounded": rounded, "exact": exact}]


def test_a_factor_of_one_asks_for_a_double(cluster, shipments):
    query = """WITH RECURSIVE grown (years, amount) AS (
        SELECT 0, pieces * {} FROM s UNION ALL SELECT years + 1, amount * 1.05 FROM grown WHERE years < 3) FROM grown"""
    shipments.check(cluster, query.format("1.0"), reference=query.format("1::DOUBLE"))
