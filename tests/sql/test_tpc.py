"""Every TPC-H and TPC-DS query gives DuckDB's rows in DuckDB's order, also when everything is shuffled and split."""

import functools
import os

import pytest
from answers import assert_close_rows, assert_spread
from answers.tpc import SCALE, Benchmark
from faults import Trial, catalog

TINY_TASK_BYTES = int(SCALE * 2_000_000)
QUERIES = [("tpch", number) for number in range(1, 23)] + [("tpcds", number) for number in range(1, 100)]


@pytest.fixture(scope="module")
def benchmarks(tmp_path_factory):
    own = tmp_path_factory.getbasetemp()
    shared = own.parent if "PYTEST_XDIST_WORKER" in os.environ else own
    return {name: Benchmark(name, shared) for name in ("tpch", "tpcds")}


def check(cluster, benchmark, number, **options):
    result = cluster.query(benchmark.script(number), options=options)
    assert_close_rows(benchmark.answer(number), result.rows, ordered=True)
    return result


@pytest.mark.parametrize(("name", "number"), QUERIES)
def test_by_default(cluster, benchmarks, name, number):
    check(cluster, benchmarks[name], number)


@pytest.mark.parametrize(("name", "number"), QUERIES)
def test_in_tiny_tasks_without_broadcasts(cluster, benchmarks, name, number):
    result = check(cluster, benchmarks[name], number, broadcast_limit=0, task_bytes=TINY_TASK_BYTES)
    assert_spread(result, TINY_TASK_BYTES)


@pytest.mark.parametrize("number", range(1, 23))
def test_tpch_repeats_itself_after_a_late_loss_in_little_memory(tmp_path, data, benchmarks, number):
    """Every worker is lost, so all that is needed runs twice. The trial fails if any output then differs."""
    tpch = benchmarks["tpch"]
    query = tpch.queries[number].strip().rstrip(";")
    script = f"{''.join(tpch.declarations)} COPY ({query}) TO '${{output}}' STORED AS DELTA"
    check = functools.partial(assert_close_rows, tpch.answer(number), decimals=5)
    options = {"task_bytes": 20 * TINY_TASK_BYTES}
    with Trial(tmp_path, data, script=script, check=check, options=options, workers=2, memory="256MiB") as trial:
        trial.start(0.7)
        for node in trial.healthy_workers():
            catalog.end(trial, node)
            trial.add_worker()
        assert trial.finish().events.of("task_started", reason="output_lost")
