"""Every TPC-H and TPC-DS query gives DuckDB's rows in DuckDB's order, also when everything is shuffled and split."""

import os

import pytest
from answers import assert_close_rows, assert_spread
from answers.tpc import SCALE, Benchmark

TINY_TASK_BYTES = int(SCALE * 2_000_000)
QUERIES = [("tpch", number) for number in range(1, 23)] + [("tpcds", number) for number in range(1, 100)]


@pytest.fixture(scope="module")
def benchmarks(tmp_path_factory):
    own = tmp_path_factory.getbasetemp()
    shared = own.parent if "PYTEST_XDIST_WORKER" in os.environ else own
    return {name: Benchmark(name, shared) for name in ("tpch", "tpcds")}


def check(cluster, benchmark, number, **options):
    result = cluster.query(benchmark.script(number), options=options)
    # An average of decimals is a double to DuckDB, and to DataFusion a decimal with four more places.
    # So is a quotient, and TPC-DS 58 multiplies one by 100.
    assert_close_rows(benchmark.answer(number), result.rows, ordered=True, decimals=4 if number == 58 else 5)
    return result


@pytest.mark.parametrize(("name", "number"), QUERIES)
def test_by_default(cluster, benchmarks, name, number):
    check(cluster, benchmarks[name], number)


@pytest.mark.parametrize(("name", "number"), QUERIES)
def test_in_tiny_tasks_without_broadcasts(cluster, benchmarks, name, number):
    result = check(cluster, benchmarks[name], number, broadcast_limit=0, task_bytes=TINY_TASK_BYTES)
    assert_spread(result, TINY_TASK_BYTES)
