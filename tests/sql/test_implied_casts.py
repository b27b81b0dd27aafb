"""A cast that the script does not write keeps its value or fails the job, and functions keep all of theirs."""

import datetime
import zoneinfo

import pyarrow as pa
import pytest
from answers import Tables
from answers.cases import each_case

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


@each_case("condition, ids")
def test_a_comparison_rounds_neither_side(answer, condition, ids):
    assert answer(f"SELECT id FROM t WHERE {condition}") == ids.split()


@each_case("query")
def test_text_with_a_fraction_joins_no_integer(answer, query):
    assert answer(query) == ["0"]


@each_case("value")
def test_a_value_that_does_not_fit_the_type_of_a_result_fails_the_job(cluster, tables, value):
    assert "cannot hold all of it" in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=1).stderr


@each_case("condition")
def test_a_decimal_equals_the_constant_that_spells_it(answer, condition):
    assert answer(f"SELECT id FROM t WHERE {condition}") == ["1"]


@each_case(
    "value, expected",
    (" * ".join(["CASE WHEN id > 1 THEN 0.0 ELSE id * 1000000.5 END"] * 2), "1000001000000.25"),
)
def test_a_number_keeps_its_digits(answer, value, expected):
    assert answer(f"SELECT {value} FROM t WHERE id = 1") == [expected]


@each_case("query, expected")
def test_values_of_different_types_meet_without_a_loss(answer, query, expected):
    assert answer(query) == [expected]


@each_case("value, expected")
def test_a_time_keeps_its_hours_and_its_year(answer, value, expected):
    assert answer(f"SELECT ({value})::VARCHAR FROM t WHERE id = 1") == [expected]


@cases("part", ["year", "quarter", "month", "week", "day", "hour", "minute", "second", "millisecond"])
def test_date_trunc_agrees_with_duckdb_in_every_era(cluster, tables, part):
    times = (
        "SELECT TIMESTAMP '1500-01-01' + INTERVAL '1000 days 7 hours 61.2345 seconds' * n AS x FROM range(3000) r(n)"
    )
    tables.check(cluster, f"SELECT x, date_trunc('{part}', x)::TIMESTAMP FROM ({times})")


@each_case("value, words")
def test_a_value_that_has_no_right_reading_is_refused(cluster, tables, value, words):
    assert words in cluster.run(f"{tables.declarations}SELECT {value} FROM t", code=2).stderr


def test_regexp_match_keeps_the_place_of_a_group_that_did_not_match(answer):
    query = r"""SELECT parts[1] AS hours, parts[2] AS minutes
        FROM (SELECT regexp_match(s, '(?:(\d+)h)?(\d+)m') AS parts FROM (VALUES ('30m'), ('1h15m')) v(s))"""
    assert answer(query) == [",30", "1,15"]


@each_case("value, expected")
def test_functions_of_text(answer, value, expected):
    assert answer(f"SELECT {value}") == [expected]


@each_case("query, expected")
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


@each_case("value, expected")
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


@each_case("query, code, words")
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


@each_case("amount")
def test_a_constant_keeps_an_amount_exact_however_it_is_written(cluster, shipments, amount):
    result = shipments.check(cluster, f"SELECT {amount} AS amount FROM s")
    assert pa.types.is_decimal(result.rows["amount"].type)


@each_case("query")
def test_the_branches_of_a_set_operation_meet_in_one_type(cluster, shipments, query):
    shipments.check(cluster, query)


CUTOFFS = "WITH c (written, cutoff) AS (VALUES ('9:30', TIME '09:30:00'), ('10:00:00.5', TIME '10:00:00.5'))"


@each_case("query")
def test_times_of_day_are_united_with_text_as_text(cluster, shipments, query):
    shipments.check(cluster, f"{CUTOFFS} {query}")


def test_a_time_in_quotes_is_united_with_times_as_one(answer):
    assert answer(f"{CUTOFFS} SELECT min(x) FROM (SELECT cutoff AS x FROM c UNION ALL SELECT '8:00')") == ["08:00:00"]


BESIDE_FLOAT = "(VALUES (4461221, 4461221.01::DECIMAL(12, 2), 1::FLOAT)) v (n, price, rate)"


def test_an_integer_that_a_float_would_round_fails_unless_that_is_cast(cluster):
    for product in ["n * 9 * rate", "rate + n * 9"]:
        assert "CAST the FLOAT to DOUBLE" in cluster.run(f"SELECT {product} FROM {BESIDE_FLOAT}", code=1).stderr
    assert cluster.query(f"SELECT n * 9 * rate::DOUBLE AS x FROM {BESIDE_FLOAT}").rows.to_pylist() == [{"x": 40150989}]


@pytest.mark.parametrize(("amount", "exact"), [("price", 4461221.01), ("n * 1000.0", 4461221000)])
def test_a_decimal_keeps_its_digits_beside_a_float(cluster, amount, exact):
    query = f"SELECT {amount} * rate AS x, rate + {amount} AS y FROM {BESIDE_FLOAT}"
    found = cluster.query(query, options={"dialect": 2}).rows
    assert found.to_pylist() == [{"x": exact, "y": exact + 1}]


def test_a_short_amount_is_computed_with_a_float(cluster):
    rows = "(VALUES (3, 19.99::DECIMAL(38, 18), 0.5::FLOAT), (NULL, NULL, 1::FLOAT)) v (n, price, rate)"
    query = f"SELECT (n * rate)::TEXT AS a, (price * rate)::TEXT AS b FROM {rows} ORDER BY n"
    found = cluster.query(query, options={"dialect": 2}).rows
    assert found.to_pydict() == {"a": ["1.5", None], "b": ["9.995", None]}


def test_a_factor_of_one_asks_for_a_double(cluster, shipments):
    query = """WITH RECURSIVE grown (years, amount) AS (
        SELECT 0, pieces * {} FROM s UNION ALL SELECT years + 1, amount * 1.05 FROM grown WHERE years < 3) FROM grown"""
    shipments.check(cluster, query.format("1.0"), reference=query.format("1::DOUBLE"))
