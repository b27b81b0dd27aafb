"""The first row of each group by some order, while the lead changes from batch to batch."""

import pytest
from answers import Tables
from answers.cases import each_case


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = """SELECT i AS id, (hash(i) % 9000)::INT AS many, i % 3 AS few, nullif(hash(i, 1) % 4, 0)::INT AS x,
        'name ' || nullif(hash(i, 2) % 7, 0) AS name FROM range(120000) r(i)"""
    return Tables(tmp_path_factory.mktemp("first")).add("t", rows, rows_per_file=60_000)


@pytest.mark.parametrize("key", ["many", "few"])
@each_case("query")
def test_the_first_row_of_each_group(cluster, tables, key, query):
    tables.check(cluster, query.format(key))
