"""SQL that analysts bring from DuckDB: its functions, earlier aliases, PIVOT, UNPIVOT and samples."""

import pytest
from answers import Tables, assert_close_rows
from answers.cases import each_case

SPREAD = {"broadcast_limit": 0, "task_bytes": 1000}


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS id, nullif(i % 5, 4) AS k, nullif(i % 11, 3) - 4 AS x, (i * 37) % 601 AS "Amount",
            TIMESTAMP '1999-11-20 10:30:00.25' + INTERVAL (i * 431) MINUTE AS time, DATE '1999-01-01' + i::INT AS d,
            ['ab12,c3', '', 'é"9', NULL][i % 4 + 1] AS s FROM range(600) r(i)""",
    )
    return tables


@each_case("values")
def test_functions(cluster, tables, values):
    tables.check(cluster, f"SELECT id, {values} FROM t", **SPREAD)


@each_case("query")
def test_queries(cluster, tables, query):
    tables.check(cluster, query, **SPREAD)


@each_case("query")
def test_percentiles_of_durations(cluster, tables, query):
    """DuckDB interpolates no durations. So it takes the seconds of each `[duration]`, and we of each `<result>`."""
    ours = query.translate(str.maketrans({"<": "epoch(", ">": ")", "[": "", "]": ""}))
    theirs = query.translate(str.maketrans({"[": "epoch(", "]": ")", "<": "", ">": ""}))
    assert_close_rows(tables.answer(theirs), cluster.query(tables.declarations + ours, options=SPREAD).rows)


@pytest.mark.parametrize(
    "query",
    [
        "FROM (SELECT k, s, x FROM t) PIVOT (sum(x), count(*) AS n FOR k IN (1, 2 AS two))",
        "FROM (SELECT k, s, x FROM t) PIVOT (sum(x) FOR s IN ('ab12,c3', NULL))",
        'FROM (SELECT id, x, "Amount" FROM t) UNPIVOT (v FOR name IN (x, amount))',
    ],
)
def test_columns_are_named_as_in_duckdb(cluster, tables, query):
    names = cluster.query(tables.declarations + query).rows.column_names
    assert names == tables.answer(query).column_names


@pytest.mark.parametrize(
    ("sample", "least", "most"),
    [
        ("TABLESAMPLE (0 PERCENT)", 0, 0),
        ("TABLESAMPLE (100 PERCENT)", 600, 600),
        ("TABLESAMPLE BERNOULLI (50)", 200, 400),
        ("TABLESAMPLE SYSTEM (50 PERCENT)", 200, 400),
        ("TABLESAMPLE (7 ROWS)", 7, 7),
        ("TABLESAMPLE (9000 ROWS)", 600, 600),
        ("USING SAMPLE 7", 7, 7),
        ("USING SAMPLE reservoir(7 ROWS)", 7, 7),
        ("using sample 50%", 200, 400),
        ("USING SAMPLE 50 PERCENT (bernoulli)", 200, 400),
    ],
)
@pytest.mark.parametrize("table", ["t", "(SELECT * FROM t) t"])
def test_a_sample_has_different_rows_of_its_table(cluster, tables, table, sample, least, most):
    ids = cluster.query(f"{tables.declarations} SELECT t.id FROM {table} {sample}").rows["id"].to_pylist()
    assert least <= len(ids) <= most
    assert len(set(ids) & set(range(600))) == len(ids)


@each_case("query, words")
def test_what_is_refused_says_why(cluster, tables, query, words):
    result = cluster.run(tables.declarations + query, code=None)
    assert result.code in (1, 2)
    assert words in result.stderr
    assert "Ident" not in result.stderr


def test_printf_keeps_the_digits_of_an_exact_number(cluster):
    values = "12345678901234567.89, 1.005, -99.996, 7, 0.5, 1.5"
    rows = cluster.query(f"SELECT printf('%,.2f %.2f %.2f %.1f %.0f %.3f', {values}) AS text").rows
    assert rows["text"].to_pylist() == ["12,345,678,901,234,567.89 1.01 -100.00 7.0 1 1.500"]


def test_a_pivot_of_a_structs_field_groups_by_the_other_columns(cluster):
    loads = "(VALUES (1, 'Mon', 5), (1, 'Mon', 7), (2, 'Mon', 5)) v (id, day, n)"
    query = (
        f"""SELECT "Mon" FROM (SELECT id, day, {{}} FROM {loads}) l PIVOT (sum({{}}) FOR day IN ('Mon')) ORDER BY 1"""
    )
    for value in "n", "l.n":
        assert cluster.query(query.format("n", value)).rows[0].to_pylist() == [5, 12]
    assert "plain columns" in cluster.run(query.format("{'id': n} AS box", "box.id"), code=2).stderr


@pytest.mark.parametrize(
    "text, form, expected",
    [
        ("10:11:12:123000", "%H:%M:%S:%f", "10:11:12.123"),
        ("10:11:12:123", "%H:%M:%S:%f", "10:11:12.123"),
        ("10:11:12,5+01:00", "%H:%M:%S,%g%z", "09:11:12.5"),
        ("15:30 PM", "%H:%M %p", "15:30:00"),
        ("03:30 PM", "%H:%M %p", "15:30:00"),
        ("03:30:00 PM", "%T %p", "15:30:00"),
        ("12:30:00 AM", "%X %p", "00:30:00"),
    ],
)
def test_try_strptime_reads_what_duckdb_reads(cluster, text, form, expected):
    query = f"SELECT try_strptime('2027-03-04 {text}', '%Y-%m-%d {form}') = TIMESTAMP '2027-03-04 {expected}'"
    assert cluster.query(query).rows[0].to_pylist() == [True]
