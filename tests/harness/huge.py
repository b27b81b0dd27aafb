"""Short queries whose values would take more memory than any machine has."""

VIEWS = "".join(f"CREATE VIEW v{n + 1} AS SELECT * FROM v{n} UNION ALL SELECT * FROM v{n};" for n in range(40))
CTES = ", ".join(f"v{n + 1} AS (SELECT * FROM v{n} UNION ALL SELECT * FROM v{n})" for n in range(40))
TEXT = "CAST(value AS VARCHAR)"


def nested(template, innermost, depth):
    for _ in range(depth):
        innermost = template.format(innermost)
    return innermost


def doubled(value, first):
    """Forty WITH queries, each of which makes `value` of the `s` before it."""
    steps = "".join(f", v{n + 1} AS (SELECT {value} AS s FROM v{n})" for n in range(40))
    return f"WITH v0 AS (SELECT {first} AS s FROM range(10000)){steps} SELECT count(DISTINCT s) FROM v40"


def many(template, count=900):
    return ", ".join(template.replace("#", str(number)) for number in range(2, 2 + count))


# Sorted, so that the value is made once and not by each expression that uses it.
WIDE = "(SELECT value AS id, repeat('x', 5000000 + value) AS v FROM range(2) ORDER BY v LIMIT 2)"
REPLACE = "replace({}, '1', '1111111111111111')"
NULLS = "array_repeat(CASE WHEN value < 0 THEN [value] END, 100000)"
LONG_NAME = f"named_struct('{'n' * 500_000}', value)"
HUGE = {
    "nested replace": f"SELECT max({nested(REPLACE, TEXT, 12)}) FROM range(10000)",
    "nested replace of a constant": "SELECT " + nested(REPLACE, "'1'", 12),
    "nested regexp_replace": "SELECT " + nested("regexp_replace({}, '', '1111111111111111', 'g')", "'1'", 12),
    "nested coalesce": f"SELECT {nested('coalesce({}, value + 1)', 'nullif(value, 1)', 30)} FROM range(3)",
    "text that doubles": doubled("s || s", TEXT),
    "a constant that doubles": doubled("concat(s, s)", "'a'"),
    "lists that double": doubled("s || s", "[value]"),
    "many constants": "SELECT " + ", ".join(f"repeat('a', {900_000 + n})" for n in range(2000)),
    "many copies of a value": f"SELECT {many('substr(v, #)')} FROM {WIDE}",
    "many arguments": f"SELECT id FROM {WIDE} WHERE greatest({many('substr(v, #)')}) > 'a'",
    "one value in many columns": f"SELECT {many('v AS c#')} FROM {WIDE}",
    "many aggregates": f"SELECT {many('max(v) FILTER (WHERE id <> #)')} FROM {WIDE}",
    "many windows": f"SELECT {many('first_value(v) OVER (ORDER BY id ROWS # PRECEDING)')} FROM {WIDE}",
    "many subqueries": "SELECT " + many("(SELECT repeat('x', 5000000 + value) FROM range(#) LIMIT 1) AS c#"),
    "a list of narrow items": "SELECT DISTINCT array_repeat(1::TINYINT, 50000000 + value) FROM range(1)",
    "a wide type": "SELECT (CASE WHEN value < 0 THEN [value] END)::BIGINT[300000000] IS NULL FROM range(1)",
    "a constant of a wide type": "SELECT NULL::BIGINT[1000000000]",
    "a long pattern": r"SELECT regexp_like('a', repeat('\w', 400000 + value)) FROM range(1)",
    "a long LIKE": "SELECT 'a' LIKE repeat('_%', 10000000 + value) FROM range(1)",
    "a long constant pattern": r"SELECT 'a' || value ~ repeat('\pL', 300000) FROM range(1)",
    "groups that nest": "SELECT regexp_match(repeat('x', 10000000 + value),"
    " repeat('(', 100) || '.*' || repeat(')', 100)) IS NULL FROM range(1)",
    "many groups": "SELECT regexp_match(repeat('y', 1000 + value), repeat('(y?)', 4000)) FROM range(1)",
    "a long ILIKE": "SELECT 'a' ILIKE repeat('é', 7000000 + value) FROM range(1)",
    "lists that are padded": f"SELECT arrays_zip(range(3000000 + value), {many('[value + #]', 100)}) FROM range(1)",
    "a list of wide NULLs": f"SELECT array_resize([struct({many('value', 100)})], 3000000) FROM range(1)",
    "a long word for NULL": f"SELECT array_to_string({NULLS}, '', repeat('x', 100000)) FROM range(1)",
    "items of a wide type": f"SELECT {NULLS}::INT[10000][] FROM range(1)",
    "a long name for each item": f"SELECT array_repeat({LONG_NAME}, 100000)::VARCHAR FROM range(1)",
    "a long value for each row": "SELECT max(left(repeat((SELECT max('x' || value) FROM range(3)), 520000), value % 2))"
    " FROM range(1100)",
    "wide NULLs that pad": """
        SELECT f IS NULL FROM (SELECT unnest(l) AS f, unnest(range(200)) FROM (
            SELECT arrow_cast(CASE WHEN value < 0 THEN [[value]] END, 'List(FixedSizeList(1000000, Int64))') AS l
            FROM range(1)))""",
    "a deep list as a key": f"SELECT DISTINCT {nested('[{}]', 'range(3000000 + value)', 14)} FROM range(1)",
    "a step that turns back": "SELECT range(to_timestamp(value), to_timestamp(1e8), INTERVAL '1 month -30 days')"
    " FROM range(1)",
    "groups of wide NULLs": """
        SELECT count(f) FROM (
            SELECT value,
                first_value(arrow_cast(CASE WHEN value < 0 THEN [value] END, 'FixedSizeList(1000000, Int64)')) AS f
            FROM range(40) GROUP BY value)""",
    "many centroids": "SELECT approx_percentile_cont(value, 0.5, 9000000000000000) FROM range(10)",
    "a large cube": f"SELECT 1 FROM range(1) GROUP BY CUBE ({many('value + #', 26)})",
    "an alias in many places": f"""
        SELECT greatest({many("value + #", 5000)}) AS x FROM range(2) GROUP BY 1
        HAVING greatest({many("x", 5000)}) > 0""",
    "a deep type": "SELECT NULL::INT" + "[]" * 400_000,
    "a deep ARRAY": "SELECT NULL::" + "ARRAY<" * 170_000,
    "a deep interval": "SELECT " + "INTERVAL " * 60_000 + "1",
    "one long value": "SELECT length(repeat(CAST(value AS VARCHAR), 2000000000)) FROM range(3)",
    "a batch of long values": "SELECT max(repeat(CAST(value AS VARCHAR), 50000)) FROM range(100000)",
    "a batch of long lists": "SELECT max(cardinality(range(value, 1000000))) FROM range(100000)",
    "a few long lists": "SELECT max(cardinality(range(value, 1000000))) FROM range(200)",
    "one large group": "SELECT cardinality(array_agg(value)) FROM range(150000000)",
    "one long text": "SELECT length(string_agg(CAST(value AS VARCHAR), ',')) FROM range(150000000)",
    "a long constant": "SELECT " + ", ".join(f"repeat('{n}', 2000000000)" for n in range(10)),
    "a long constant list": "SELECT cardinality(range(0, 100000000000))",
    "a long list of times": "SELECT range(DATE '1970-01-01'::TIMESTAMP, now()::TIMESTAMP, INTERVAL '1 second')",
    "a long script": "SELECT 1" + ",1" * 7_000_000,
    "deep brackets": "SELECT " + "(" * 100_000 + "1" + ")" * 100_000,
    "a long chain": "SELECT 1" + "+1" * 500_000,
    "a long chain of queries": "SELECT 1" + " UNION SELECT 1" * 60_000,
    "views that double": f"CREATE VIEW v0 AS SELECT 1 AS a; {VIEWS} SELECT count(*) FROM v40",
    "subqueries that double": f"WITH v0 AS (SELECT 1 AS a), {CTES} SELECT count(*) FROM v40",
    "braces that multiply": "SELECT * FROM '/" + "{0..999}" * 5 + ".csv'",
}
