"""Once a cluster has lost a retry, its record of the run before must not pass for the id's outcome."""

import contextlib
import shutil
import threading
from types import SimpleNamespace

import pytest
from faults.proxy import proxy_before
from harness import Cluster, wait_for
from harness.backups import copy_state, restart_on_the_copy
from harness.commits import RETRY, append, append_as_another_program, status, versions_of, wait_for_state

SCRIPT = append("s3://out/t")
MONDAY = SimpleNamespace(id="monday")


def cancel_the_first_run(cluster, s3):
    append_as_another_program(s3.bucket("out") / "t")
    wait_for_state(cluster, job := cluster.submit(SCRIPT, id="monday"), "queued")
    cluster.command("cancel", job.id)
    job.wait(1)


def wait_until_put_away(cluster):
    cluster.command("drain")
    cluster.command("undrain")


@contextlib.contextmanager
def preparing_retry(tmp_path, s3, keeps_a_copy=False):
    """Yields a cluster, a retry that it has yet to save, and a function that restarts its coordinator."""
    holds, reached, go_on = (threading.Event() for _ in range(3))

    def hold(method, *_):
        if holds.is_set() and method == "PUT":
            reached.set()
            go_on.wait(120)

    def restart(on_the_copy=False, workers=1):
        cluster.coordinator.process.kill()
        go_on.set()
        restart_on_the_copy(cluster) if on_the_copy else cluster.coordinator.start()
        for _ in range(workers):
            cluster.add_worker()

    with proxy_before(s3, hold) as env, Cluster(tmp_path, 0, env=env) as cluster:
        cancel_the_first_run(cluster, s3)
        if keeps_a_copy:
            wait_until_put_away(cluster)
            copy_state(cluster)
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


def test_a_retry_is_not_sent_again_to_a_state_that_has_the_run_before_it(tmp_path, s3):
    with preparing_retry(tmp_path, s3, keeps_a_copy=True) as (cluster, retry, restart):
        retry.client.kill()
        attached = cluster.submit(SCRIPT, id=retry.id, arguments=RETRY)
        attached.client.wait_until(lambda: "already submitted" in attached.client.output(), "it to attach")
        restart(on_the_copy=True)
        attached.wait(75)


def test_a_retry_that_is_sent_again_to_an_empty_state_does_not_undo_the_cancel_of_its_run(tmp_path, s3):
    with preparing_retry(tmp_path, s3) as (cluster, retry, restart):
        retry.client.pause()
        restart(workers=0)
        wait_for_state(cluster, cluster.submit(SCRIPT, id=retry.id, arguments=RETRY), "queued")
        cluster.command("cancel", retry.id)
        restart(on_the_copy=True)
        retry.client.resume()
        assert retry.wait(None).code in (1, 75)
    assert versions_of(s3.bucket("out") / "t") == ["write", "abort", "abort"]


def test_a_retry_that_is_refused_leaves_the_record_of_the_run_before_it(tmp_path, s3):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_the_first_run(cluster, s3)
        cluster.command("drain")
        cluster.run(SCRIPT, id="monday", arguments=RETRY, code=75)
        assert status(cluster, MONDAY)["state"] == "cancelled"


@pytest.mark.parametrize("script", [SCRIPT, "SELECT 7 AS n"], ids=["copy", "query"])
def test_late_writes_of_the_first_runs_record_change_nothing(tmp_path, s3, script):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_the_first_run(cluster, s3)
        wait_until_put_away(cluster)
        written = {file: file.read_bytes() for file in cluster.state.glob("*/monday*")}
        assert len(written) == 3
        cluster.add_worker()
        cluster.run(script, id="monday", arguments=RETRY)
        wait_until_put_away(cluster)
        for file, content in written.items():
            file.write_bytes(content)
        for _ in range(2):
            assert wait_for(lambda: status(cluster, MONDAY).get("state"), "a status") == "succeeded"
            assert [job["state"] for job in cluster.records("jobs")] == ["succeeded"]
            assert cluster.events(MONDAY).of("job_committed")
            cluster.run(script, id="monday")
            cluster.coordinator.process.kill()
            cluster.coordinator.start()


def test_every_run_of_an_id_expires(tmp_path):
    with Cluster(tmp_path, 1, coordinator_arguments=["--retention", "3s"]) as cluster:
        cluster.run("SELECT nothing", id="monday", code=2)
        cluster.run("SELECT 1", id="monday", arguments=RETRY)
        wait_until_put_away(cluster)
        wait_for(lambda: not list(cluster.state.glob("*/monday*")), "their files to be deleted")


@pytest.mark.parametrize("first_run", ["cancelled", "failed as it was prepared"])
@pytest.mark.parametrize("retry", [SCRIPT, append("s3://out/t", "edited")], ids=["same", "edited"])
def test_status_and_cancel_find_the_commit_of_a_retry_that_the_state_has_lost(tmp_path, s3, first_run, retry):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        if first_run == "cancelled":
            cancel_the_first_run(cluster, s3)
        else:
            s3.bucket("out")
            cluster.run("COPY (FROM 's3://out/late.csv') TO 's3://out/t' STORED AS DELTA", id="monday", code=1)
        wait_until_put_away(cluster)
        copy_state(cluster)
        cluster.add_worker()
        (commit,) = cluster.run(retry, id="monday", arguments=RETRY).events.of("job_committed")
        restart_on_the_copy(cluster)
        wait_for_state(cluster, MONDAY, "succeeded")
        (told,) = cluster.records("status", "monday")
        assert (told["state"], told["commit"]["version"]) == ("succeeded", commit["version"])
        cancel = cluster.command("cancel", "monday", check=False)
        assert cancel.returncode == 1 and "too late" in cancel.stderr


def test_a_cancelled_id_is_unknown_while_its_table_is_missing(tmp_path, s3):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_the_first_run(cluster, s3)
        wait_until_put_away(cluster)
        shutil.move(table := s3.bucket("out") / "t", tmp_path / "away")
        assert status(cluster, MONDAY)["state"] == "unknown"
        assert cluster.command("cancel", "monday", check=False).returncode == 75
        shutil.move(tmp_path / "away", table)
        wait_for_state(cluster, MONDAY, "cancelled")
