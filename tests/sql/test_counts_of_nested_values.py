"""A hot key's window counts the NULLs of any type rightly."""

import duckdb
import pytest
from harness.command_line import answer

VALUES = ["[i]", "{'a': i}", "MAP([1], [i])", "(i % 9) * INTERVAL 1 DAY", "i"]


@pytest.mark.parametrize("value", VALUES)
def test_a_hot_key_counts_only_the_values_that_are_not_null(tmp_path, value):
    duckdb.sql(f"""COPY (SELECT if(hash(i) % 2 = 0, 0, i % 40)::INT AS hub, (hash(i + 2) % 1000)::INT AS t,
                               CASE WHEN hash(-i) % 2 = 0 THEN {value} END AS x
                        FROM range(200000) r(i)) TO '{tmp_path}/t.parquet' (ROW_GROUP_SIZE 10000)""")
    query = f"""SELECT max(n), count(DISTINCT n), sum(n)
                FROM (SELECT count(x) OVER (PARTITION BY hub ORDER BY t) AS n FROM '{tmp_path}/t.parquet')"""
    expected = ",".join(map(str, duckdb.sql(query).fetchone()))
    assert answer(tmp_path, query, "--option=partitions=16") == [expected]
