"""A coordinator that is slow, or whose store is, keeps its lease and blames nobody."""

import contextlib
import ctypes
import os
import time
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

import pytest
from faults import Trial
from faults.proxy import proxy_before
from harness import Cluster

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ANY_THREAD = 17, 0x4206, 0x4207, 0x40000000


@contextlib.contextmanager
def stopped_scheduler(coordinator):
    """Stops that one thread, as a debugger would. To the rest of the process, one decision takes that long."""
    threads = Path(f"/proc/{coordinator.process.pid}/task").iterdir()
    thread = next(int(it.name) for it in threads if (it / "comm").read_text() == "scheduler\n")
    ptrace = ctypes.CDLL(None).ptrace
    if ptrace(PTRACE_SEIZE, thread, None, None):
        pytest.skip("this machine does not let a process trace its child")
    try:
        assert not ptrace(PTRACE_INTERRUPT, thread, None, None)
        assert os.WIFSTOPPED(os.waitpid(thread, ANY_THREAD)[1])
        yield
    finally:
        ptrace(PTRACE_DETACH, thread, None, None)


def test_a_scheduler_that_falls_behind_by_two_leases_keeps_its_term_and_blames_nobody(tmp_path, data):
    with Trial(tmp_path, data, coordinators=2) as trial:
        trial.start(0.4)
        with stopped_scheduler(trial.cluster.coordinator):
            end = time.monotonic() + 12
            trial.run_until(lambda: time.monotonic() > end, "two leases to pass")
            assert trial.job.client.running
        events = trial.finish().events
        assert not events.of("job_resumed") and not events.of("worker_suspected") and not events.reruns()
        assert [node.process.output().count("joined the") for node in trial.cluster.workers.values()] == [1] * 4


@pytest.mark.parametrize("slow", ["whole listings", "all listings"])
def test_a_cluster_serves_although_its_job_log_is_slow_to_list(tmp_path, s3, slow):
    """In a bucket with versioning, the lease leaves 115,200 delete markers a day, which a listing must pass."""
    held = []

    def list_slowly(_method, path, _headers):
        query = parse_qs(urlsplit(path).query)
        is_of_the_log = query.get("prefix", [""])[0].startswith("state/log")
        if is_of_the_log and (slow == "all listings" or "start-after" not in query):
            held.append(path)
            time.sleep(7)

    s3.bucket("data")
    with proxy_before(s3, list_slowly) as env:
        cluster = Cluster(tmp_path, coordinators=2, state="s3://data/state", env=env)
        try:
            for node in cluster.coordinators:
                node.start()
            cluster.add_worker()
            assert cluster.run("SELECT 1 AS n", arguments=["--patience", "120s"]).rows["n"].to_pylist() == [1]
            assert held and not any("standing by:" in node.process.output() for node in cluster.coordinators)
        finally:
            cluster.__exit__()
