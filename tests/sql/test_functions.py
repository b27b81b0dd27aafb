"""The functions that Reweave adds to DataFusion's, macros, and the help for those who know Spark."""

import pytest
from answers import Tables, splits
from answers.cases import each_case

SPREAD = {"broadcast_limit": 0, "task_bytes": 1000}
DOCUMENTS = [
    '{"a": {"b": [1, "x\\u00e9", null, {"c":true}]}, "a b": 2.5, "k": "v"}',
    '{"k": null, "a": 1}',
    "[10, 20]",
    "{}",
]


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS id, CASE WHEN i % 10 < 8 THEN 0 ELSE nullif(i % 7, 6) END AS k, nullif(least(i % 11, 7), 3) AS x,
            CASE WHEN i % 13 > 0 AND i % 7 <> 5 THEN (i * 37) % 601 END AS y, DATE '2027-01-01' + i::INT AS d,
            ['ab12,c', '', 'é,,9', NULL][i % 4 + 1] AS s FROM range(600) r(i)""",
    )
    tables.add("j", f"SELECT unnest({DOCUMENTS + [None]}) AS doc".replace("None", "NULL").replace("\\\\", "\\"))
    return tables


@each_case("values")
def test_values(cluster, tables, values):
    tables.check(cluster, f"SELECT id, {values} FROM t", **SPREAD)


@each_case("value")
def test_json(cluster, tables, value):
    tables.check(cluster, f"SELECT doc, {value} AS v FROM j")


@pytest.mark.parametrize(
    "test", ["{} = 'v'", "'v' = {}", "{} IS NULL", "{} IN ('v') AND true", "NOT {} || 'w' LIKE 'vw'"]
)
def test_an_arrow_binds_tighter_than_a_comparison(cluster, tables, test):
    query = f"SELECT doc FROM j WHERE {test}"
    tables.check(cluster, query.format("doc ->> 'k'"), reference=query.format("(doc ->> 'k')"))


@each_case("query")
def test_aggregates(cluster, tables, query):
    tables.check(cluster, query, **SPREAD)


def test_the_mode_of_a_hot_key_is_split_and_takes_the_least_of_a_tie(cluster, tables):
    counts = "SELECT k, y % 50 AS v, count(y) AS n FROM t GROUP BY ALL"
    reference = f"SELECT k, first(v ORDER BY n DESC, v), first(v ORDER BY n DESC, v DESC) FROM ({counts}) GROUP BY k"
    query = "SELECT k, mode(y % 50), mode() WITHIN GROUP (ORDER BY y % 50 DESC) AS greatest FROM t GROUP BY k"
    result = tables.check(cluster, query, reference=reference, broadcast_limit=0, task_bytes=100)
    assert splits(result)


MACROS = """CREATE FUNCTION twice(x BIGINT) RETURNS BIGINT RETURN x + x;
CREATE FUNCTION mix(id BIGINT, x BIGINT) RETURNS DOUBLE RETURN twice(id) - x;
CREATE VIEW doubled AS SELECT twice(id) AS n FROM t;
"""
THRICE = "CREATE OR REPLACE FUNCTION twice(x BIGINT) RETURNS BIGINT RETURN twice(x) + x;"


@each_case(
    "query, reference",
    (THRICE + "SELECT max(n), max(twice(n)), mix('2', 0) FROM doubled", "SELECT 1797, 5391, 6"),
)
def test_macros(cluster, tables, query, reference):
    tables.check(cluster, MACROS + query, reference=reference, **SPREAD)


DOUBLING = "".join(f"CREATE FUNCTION f{n + 1}(x INT) RETURNS INT RETURN f{n}(x) + f{n}(x);" for n in range(30))


@each_case(
    "script, words",
    (f"{MACROS} SELECT mix(1)", "mix(id, x)"),
    (f"{MACROS} SELECT twice(id) WITHIN GROUP (ORDER BY k) FROM t", "twice(x)"),
    (
        f"{MACROS} CREATE OR REPLACE FUNCTION twice(x INT) RETURNS INT RETURN mix(x, 0); SELECT twice(1)",
        "calls itself",
    ),
    (f"CREATE FUNCTION f0(x INT) RETURNS INT RETURN x; {DOUBLING} SELECT f30(1)", "too much memory"),
)
def test_what_is_refused_says_why(cluster, tables, script, words):
    assert words in cluster.run(tables.declarations + script, code=2).stderr


@pytest.mark.parametrize("day", ["day", "DATE '2027-03-04'"])
@pytest.mark.parametrize("function", ["to_char", "date_format", "strftime"])
def test_a_date_is_written_in_each_rows_format(cluster, tmp_path, function, day):
    (tmp_path / "t.csv").write_text("id,day,pattern\n1,2027-03-04,%m/%d/%Y\n2,2027-03-04,%d/%m/%Y\n")
    rows = cluster.query(f"SELECT {function}({day}, pattern) AS v FROM 't.csv' ORDER BY id", cwd=tmp_path).rows
    assert rows["v"].to_pylist() == ["03/04/2027", "04/03/2027"]


@pytest.mark.parametrize(
    ("more", "position"),
    [("1, 1, 'i', 2", 2), ("1, 2, 'i', 2", 5), ("2, 2, 'i', 1", 7), ("1, 4, 'i', 2", 0), ("1, 3", 7), ("99", 0)],
)
def test_regexp_instr_finds_the_group_in_the_match_that_was_asked_for(cluster, more, position):
    rows = cluster.query(f"SELECT regexp_instr('a1 b2éc3', '([a-z])([0-9])', {more}) AS v").rows
    assert rows["v"].to_pylist() == [position]


@pytest.mark.parametrize("kind", ["INT", "DECIMAL(5, 2)"])
def test_a_condition_can_be_cast_to_a_decimal(cluster, tables, kind):
    tables.check(cluster, f"SELECT avg((x > 2)::{kind})::DOUBLE, TRY_CAST(true AS {kind}) FROM t")


def test_the_length_of_a_json_array(cluster):
    texts = """unnest(['[]', '[1, [2, 3], {"a": 4}]', '{}', '[1,', NULL])"""
    rows = cluster.query(f"SELECT json_array_length(text) AS n FROM (SELECT {texts} AS text)").rows
    assert rows["n"].to_pylist() == [0, 3, None, None, None]


def test_a_column_may_be_declared_as_key_or_index(cluster, tmp_path):
    (tmp_path / "t.json").write_text('{"key": "a", "index": 1}')
    table = f"CREATE EXTERNAL TABLE t (key VARCHAR, index INT) STORED AS JSON LOCATION '{tmp_path}/t.json'"
    assert cluster.query(f"{table}; SELECT key, index FROM t").rows.to_pylist() == [{"key": "a", "index": 1}]
