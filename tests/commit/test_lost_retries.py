"""Once a cluster has lost a retry, its record of the run before must not pass for the id's outcome."""

import contextlib
import threading

import pytest
from faults.proxy import proxy_before
from harness import Cluster
from harness.commits import RETRY, append, append_as_another_program, wait_for_state

SCRIPT = append("s3://out/t")
pytestmark = pytest.mark.xfail(reason="the earlier run answers for the id", raises=AssertionError, strict=True)


def cancel_the_first_run(cluster, s3):
    append_as_another_program(s3.bucket("out") / "t")
    wait_for_state(cluster, job := cluster.submit(SCRIPT, id="monday"), "queued")
    cluster.command("cancel", job.id)
    job.wait(1)


@contextlib.contextmanager
def preparing_retry(tmp_path, s3):
    """Yields a cluster, a retry that it has yet to save, and a function that restarts its coordinator."""
    holds, reached, go_on = (threading.Event() for _ in range(3))

    def hold(method, *_):
        if holds.is_set() and method == "PUT":
            reached.set()
            go_on.wait(120)

    def restart():
        cluster.coordinator.process.kill()
        go_on.set()
        cluster.coordinator.start()
        cluster.add_worker()

    with proxy_before(s3, hold) as env, Cluster(tmp_path, 0, env=env) as cluster:
        cancel_the_first_run(cluster, s3)
        holds.set()
        retry = cluster.submit(SCRIPT, id="monday", arguments=RETRY)
        assert reached.wait(120)
        yield cluster, retry, restart


def test_a_retry_does_not_commit_after_a_cancel_during_a_takeover_has_exited_with_0(tmp_path, s3):
    with preparing_retry(tmp_path, s3) as (cluster, retry, restart):
        retry.client.pause()
        restart()
        cancel = cluster.command("cancel", retry.id, check=False)
        retry.client.resume()
        assert (cancel.returncode, retry.wait(None).code) != (0, 0)


def test_a_retry_that_attached_to_a_lost_one_runs(tmp_path, s3):
    with preparing_retry(tmp_path, s3) as (cluster, retry, restart):
        retry.client.kill()
        attached = cluster.submit(SCRIPT, id=retry.id, arguments=RETRY)
        attached.client.wait_until(lambda: "already submitted" in attached.client.output(), "it to attach")
        restart()
        assert attached.wait(None).code == 0
