"""What workers have prefetched outlasts their connections and their coordinator, and never mixes two versions.

The job has one large shuffle, of which a few buckets are repartitioned. Each fault strikes once every worker has
finished a reader of the rest, and so has all of its part.
"""

import contextlib
import gzip
import os
import random
from types import SimpleNamespace

import deltalake
import pytest
from faults import Trial, catalog
from faults.relay import Relay

FILES, ROWS, WORKERS = 40, 12_000, 4
SCRIPT = """CREATE EXTERNAL TABLE t (file INT, version INT, id VARCHAR) STORED AS CSV LOCATION '${input}/';
    COPY (SELECT file, version, count(*) AS n
          FROM (SELECT min(file) AS file, min(version) AS version FROM t GROUP BY id)
          GROUP BY file, version) TO '${output}' STORED AS DELTA"""


def write_files(folder, version):
    """The versions have the same size and time, so a store takes them for the same files. No file can be split."""
    folder.mkdir(exist_ok=True)
    for file in range(FILES):
        ids = random.Random(file)
        lines = "".join(f"{file},{version},{ids.randbytes(32).hex()}\n" for _ in range(ROWS))
        path = folder / f"{file:02}.csv.gz"
        path.write_bytes(gzip.compress(f"file,version,id\n{lines}".encode(), compresslevel=0))
        os.utime(path, (1_700_000_000, 1_700_000_000))


def has_each_file_whole(table):
    assert sorted((row["file"], row["n"]) for row in table.to_pylist()) == [(file, ROWS) for file in range(FILES)]


@pytest.fixture
def trial(tmp_path):
    write_files(tmp_path / "input", version=1)
    data, options = SimpleNamespace(folder=tmp_path / "input"), {"partitions": 160}
    settings = {"workers": 0, "coordinators": 2, "s3": True}
    with Trial(tmp_path, data, script=SCRIPT, check=has_each_file_whole, options=options, **settings) as trial:
        yield trial


def start_reading(trial):
    trial.cluster.wait_for_workers()
    trial.start()

    def all_have_read():
        merges = [event["stage"] for event in trial.events.of("stage_planned") if event["title"].startswith("merge")]
        return merges and len({it["worker"] for it in trial.events.of("task_finished", stage=merges[0])}) == WORKERS

    trial.advance_until(all_have_read, "every worker to finish a reader")


@pytest.mark.parametrize("fault", ["takeover", "reconnection"])
def test_prefetched_input_is_not_fetched_again(trial, fault):
    with contextlib.ExitStack() as stack:
        uplinks, ports = [stack.enter_context(Relay(node)) for node in trial.cluster.coordinators], []
        for _ in range(WORKERS):
            node = trial.cluster.add_worker(start=False)
            ports.append(stack.enter_context(Relay(node)))
            node.arguments[node.arguments.index("--coordinator") + 1] = ",".join(relay.address for relay in uplinks)
            node.arguments += ["--advertise", ports[-1].address]
            node.start()
        start_reading(trial)
        prefetched = sum(port.sent_bytes() for port in ports)
        if fault == "takeover":
            catalog.kill_coordinator(trial)
        else:
            uplinks[0].hang_up()
        events = trial.finish().events

    assert all(node.process.output().count("joined the coordinator") > 1 for node in trial.cluster.workers.values())
    assert not events.reruns()
    assert prefetched > sum(event["bytes_out"] for event in events.of("task_finished", stage=0)) / 2
    # What is left is the input of stolen tasks, which depends on how evenly the machine serves the workers.
    assert sum(port.sent_bytes() for port in ports) - prefetched < prefetched / 3


def test_input_that_outlasts_a_coordinator_is_not_mixed_with_a_rerun_that_differs(trial):
    victim, *_ = [trial.add_worker() for _ in range(WORKERS)]
    start_reading(trial)
    catalog.kill_coordinator(trial)
    catalog.end(trial, victim)
    write_files(trial.s3.root / "input", version=2)
    trial.run_until(lambda: not trial.job.client.running, "the job to end")

    assert trial.job.wait().events.of("task_started", reason="input_changed")
    table = deltalake.DeltaTable(trial.output).to_pyarrow_table()
    has_each_file_whole(table)
    assert set(table["version"].to_pylist()) == {1, 2}
