"""What is computed once for many rows, as for a value of a dictionary or for a day, gives each row its own answer."""

import pytest
from answers import Tables
from answers.cases import each_case


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = """SELECT i AS id, ['a', 'A', '', NULL, 'b c'][i % 5 + 1] AS name,
        TIMESTAMP '1969-12-29' + to_seconds(if(i % 7 > 0 AND i < 3000, i * 173 // (1 + i % 9), NULL)) AS seen
        FROM range(4000) r(i)"""
    return Tables(tmp_path_factory.mktemp("shared")).add("t", rows, rows_per_file=1000)


@pytest.mark.parametrize(
    "value", ["upper(name)", "nullif(name, 'a')", "coalesce(name, 'a')", "name <> ''", "name = ''"]
)
@each_case("query")
def test_a_function_of_a_dictionary(cluster, tables, value, query):
    tables.check(cluster, f"WITH u AS (SELECT id, {value} AS v FROM t) {query}")


@pytest.mark.parametrize("format", ["%Y-%m", "%a %-d %B", "%d %H", "%H:%M", "%M:%S", "%d%%H", "%d %I %p"])
def test_the_text_of_a_time(cluster, tables, format):
    tables.check(cluster, f"SELECT id, strftime(seen, '{format}') FROM t")
