"""A crowd of queries ends under the guide's limit on threads."""

import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import psutil
import pytest
from harness import REWEAVE, free_address
from harness.command_line import rows
from harness.processes import accepts_connections
from harness.site import Site, wait_until

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="it runs the coordinator as a user of its own")
ANALYSTS, AMPLE_THREADS = 40, 20_000
# docs/deploying.md allows 10 for each running job of a coordinator, and 100 more. --max-running is 64.
DOCUMENTED_THREADS = 64 * 10 + 100


@contextmanager
def cluster_with(threads):
    """The limit counts all of a user's threads, and does not bind root. So the coordinator gets a user, and a
    folder that is open to it.
    """
    user, mask = 3_000_000 + os.getpid(), os.umask(0)
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, Site(folder) as cluster:
            os.chown(folder, user, user)
            cluster.addresses.append(address := free_address())
            cluster.start(
                "coordinator",
                "setpriv",
                f"--reuid={user}",
                f"--regid={user}",
                "--clear-groups",
                "prlimit",
                f"--nproc={threads}",
                REWEAVE,
                "coordinator",
                "--listen",
                address,
                "--state",
                "state",
                "--warehouse",
                "house",
                "--insecure",
            )
            wait_until(lambda: accepts_connections(address), "the coordinator")
            cluster.workers(2, "--memory", "512MiB", "--insecure")
            yield cluster
    finally:
        os.umask(mask)


def send_in_a_crowd(cluster, script, seconds, patience):
    """Each analyst sends the script again and again. Returns each job's exit code, output and errors, or None if it
    has not ended.
    """
    (cluster.folder / "crowd.sql").write_text(script)
    outcomes, end = {}, time.monotonic() + seconds

    def send(analyst):
        while time.monotonic() < end:
            outcomes[job := f"a{analyst}-{time.monotonic_ns()}"] = None
            client = subprocess.Popen(
                [REWEAVE, "run", "crowd.sql", "--job-id", job, "--format", "csv", *cluster.target],
                cwd=cluster.folder,
                text=True,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                start_new_session=True,
            )
            cluster.processes.append(client)
            with suppress(subprocess.TimeoutExpired):
                said = client.communicate(timeout=end + patience - time.monotonic())
                outcomes[job] = client.returncode, *said

    with ThreadPoolExecutor(ANALYSTS) as pool:
        list(pool.map(send, range(ANALYSTS)))
    return outcomes


@needs_root
def test_forty_analysts_queries_end_under_the_documented_limit_on_threads():
    for threads, bursts in [(AMPLE_THREADS, 2), (DOCUMENTED_THREADS, 10)]:
        with cluster_with(threads) as cluster:
            for statement in ["CREATE TABLE t (k BIGINT)"] + ["INSERT INTO t VALUES (1)"] * 80:
                rows(cluster.run(statement))
            for _ in range(bursts):
                outcomes = send_in_a_crowd(cluster, "SELECT sum(k) FROM t", seconds=3, patience=40)
                hung = {job: cluster.ask("status", job)[0]["state"] for job, outcome in outcomes.items() if not outcome}
                assert not hung, (
                    f"with {threads} threads, these jobs have not ended on a "
                    f"cluster that has been idle for 40 s: {hung}"
                )
                assert all((code, rows.split()[1:]) == (0, ["80"]) or code == 75 for code, rows, _ in outcomes.values())
                # New planners are the ones that hang. This spares the minute after which idle ones end.
                for planner in psutil.Process(cluster.processes[0].pid).children():
                    planner.kill()
