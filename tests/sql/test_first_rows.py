"""The first row of each group by some order, while the lead changes from batch to batch."""

import pytest
from answers import Tables


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = """SELECT i AS id, (hash(i) % 9000)::INT AS many, i % 3 AS few, nullif(hash(i, 1) % 4, 0)::INT AS x,
        'name ' || nullif(hash(i, 2) % 7, 0) AS name FROM range(120000) r(i)"""
    return Tables(tmp_path_factory.mktemp("first")).add("t", rows, rows_per_file=60_000)


@pytest.mark.parametrize("key", ["many", "few"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT {0}, arg_min(x, id), arg_max(name, id), arg_max(x > 1, id::TEXT) FROM t GROUP BY 1",
        "SELECT {0}, first(name ORDER BY x DESC NULLS FIRST, id) FILTER (WHERE x <> few) FROM t GROUP BY 1",
        "SELECT {0}, arg_max(name, id), count(DISTINCT x) FROM t GROUP BY ROLLUP ({0})",
        "SELECT DISTINCT ON ({0}) * FROM t ORDER BY {0}, name NULLS FIRST, x NULLS LAST, id DESC",
        "SELECT arg_max({0}, id) FROM t WHERE x > 9",
    ],
)
def test_the_first_row_of_each_group(cluster, tables, key, query):
    tables.check(cluster, query.format(key))
