"""Tasks that outgrow their memory, while workers die and smaller ones join. `benchmarks/overruns.py` has the peaks."""

import functools

import pyarrow as pa
import pyarrow.parquet as pq
from faults import Trial, catalog
from harness import assert_same_rows, connect, wait_for

# A slot of 32 MiB holds a task's rows, but not the lists that are made of them.
SMALL = "64MiB"


def trial_of_lists(tmp_path, data, **cluster):
    pq.write_table(pa.table({"id": range(400_000)}), tmp_path / "ids.parquet")
    query = f"""
        SELECT id % 100000 AS k, array_to_string(array_agg(id ORDER BY id DESC), ' ') AS ids
        FROM '{tmp_path}/ids.parquet' GROUP BY 1 ORDER BY ids"""
    script = f"COPY ({query}) TO '${{output}}' STORED AS DELTA"
    check = functools.partial(assert_same_rows, connect().sql(query).to_arrow_table())
    return Trial(tmp_path, data, script=script, check=check, options={"task_bytes": 1_500_000}, **cluster)


def add_small_worker(trial, slots):
    node = trial.cluster.add_worker(start=False)
    node.arguments[node.arguments.index("--slots") + 1] = slots
    node.arguments[node.arguments.index("--memory") + 1] = f"{64 * slots}MiB"
    node.start()
    wait_for(lambda: f'"{node.name}"' in trial.cluster.get("/api/workers"), "the worker to join")
    trial.attempts_may_fail = True
    return node


def test_a_task_that_spills_repeats_after_a_kill(tmp_path, data):
    with trial_of_lists(tmp_path, data, workers=1, memory=SMALL) as trial:
        trial.start()
        trial.advance_until(lambda: trial.events.of("task_finished", stage=4), "the lists to be read")
        catalog.kill(trial)
        events = trial.finish().events
    assert "aggregate" in events.stages()[3]["title"] and events.reruns().of("task_started", stage=3)


def test_a_small_worker_passes_on_what_it_cannot_hold(tmp_path, data):
    with trial_of_lists(tmp_path, data, workers=1) as trial:
        trial.start()
        small = add_small_worker(trial, slots=1)
        events = trial.finish().events
    passed_on = events.of("task_stopped", cause="needs_memory", worker=small.name)
    assert passed_on
    for stop in passed_on:
        assert events.of("task_finished", stage=stop["stage"], task=stop["task"], worker="w1")


def test_a_small_worker_makes_do_when_it_is_the_last(tmp_path, data):
    with trial_of_lists(tmp_path, data, workers=1) as trial:
        trial.start()
        trial.advance_until(lambda: trial.events.of("stage_planned"), "the job to be planned")
        add_small_worker(trial, slots=2)
        catalog.end(trial, trial.cluster.workers["w1"])
        assert trial.finish().events.of("task_stopped", cause="needs_memory")
