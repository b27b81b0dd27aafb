"""A copy of `--state` has the same jobs, and no job log fences its coordinator."""

import contextlib
import shutil
import signal
import threading

import pytest
from faults.proxy import proxy_before
from harness import Cluster, wait_for
from harness.commits import append, append_as_another_program, status, strays_in, wait_for_state, who_is_in
from harness.backups import copy_state, restart_on_the_copy


@contextlib.contextmanager
def cluster_on_a_copy(original, job, env=None):
    """Yields a second cluster, once it has resumed the job."""
    wait_for_state(original, job, "queued")
    copy_state(original)
    with Cluster(original.folder / "copy", 0, state=original.folder / "saved-state", env=env) as copy:
        wait_for(lambda: status(copy, job).get("resumed"), "the job to be resumed")
        yield copy


@pytest.mark.parametrize("is_new", [False, True], ids=["old-table", "new-table"])
@pytest.mark.parametrize("cancelled_on", ["copy", "original"])
def test_a_cancel_does_not_deny_the_commit_that_the_other_cluster_has_made(tmp_path, cancelled_on, is_new):
    append_as_another_program(table := tmp_path / "t", times=not is_new)
    with Cluster(tmp_path, 0) as original:
        job = original.submit(append(table))
        with cluster_on_a_copy(original, job) as copy:
            idle, busy = (copy, original) if cancelled_on == "copy" else (original, copy)
            busy.add_worker()
            wait_for_state(busy, job, "succeeded")
            assert "too late to cancel" in idle.command("cancel", job.id, check=False).stderr
            job.wait()
            assert idle.events(job).of("job_committed") and not idle.events(job).of("job_failed")
            idle.coordinator.process.kill()
            idle.coordinator.start()
            wait_for_state(idle, job, "succeeded")
    assert who_is_in(table) == ["job"] + ["other"] * (not is_new) and not strays_in(table)


def holding(is_wanted):
    """A hook for the proxy, an event that tells when it holds a request, and one that lets all go on."""
    reached, go_on = threading.Event(), threading.Event()

    def hold(method, path, _):
        if is_wanted(method, path):
            reached.set()
            go_on.wait(120)

    return hold, reached, go_on


def test_a_cancel_bars_the_commit_that_the_other_cluster_is_writing(tmp_path, s3):
    append_as_another_program(table := s3.bucket("out") / "t")
    hold, reached, go_on = holding(lambda method, path: method == "PUT" and path.endswith(".json"))
    with proxy_before(s3, hold) as env, Cluster(tmp_path, 0, env=env) as original:
        job = original.submit(append("s3://out/t"))
        with cluster_on_a_copy(original, job, s3.env) as copy:
            original.add_worker()
            assert reached.wait(120)
            copy.command("cancel", job.id)
            wait_for_state(copy, job, "cancelled")
            go_on.set()
            job.wait(1)
    assert who_is_in(table) == ["other"]


def test_a_cancel_does_not_deny_a_commit_that_a_copy_makes_while_the_abort_is_being_written(tmp_path, s3):
    append_as_another_program(s3.bucket("out") / "t")
    hold, reached, go_on = holding(lambda method, path: method == "PUT" and path.endswith(".json"))
    with proxy_before(s3, hold) as env, Cluster(tmp_path, 0, env=env) as original:
        job = original.submit(append("s3://out/t"))
        with cluster_on_a_copy(original, job, s3.env) as copy:
            job.client.signal(signal.SIGTERM)
            assert reached.wait(120)
            copy.add_worker()
            wait_for_state(copy, job, "succeeded")
            go_on.set()
            wait_for_state(original, job, "succeeded", "cancelled")
            assert status(original, job)["state"] == "succeeded"
            job.wait()
    assert who_is_in(s3.root / "out/t") == ["job", "other"]


@pytest.mark.parametrize("is_new", [False, True], ids=["old-table", "new-table"])
def test_a_backup_that_is_unpacked_over_its_table_does_not_let_a_cancelled_job_commit(tmp_path, is_new):
    append_as_another_program(table := tmp_path / "t", times=not is_new)
    with Cluster(tmp_path, 0) as cluster:
        job = cluster.submit(append(table))
        wait_for_state(cluster, job, "queued")
        copy_state(cluster)
        shutil.copytree(table, tmp_path / "saved-table")
        cluster.command("cancel", job.id)
        job.wait(1)
        shutil.copytree(tmp_path / "saved-table", table, dirs_exist_ok=True)
        restart_on_the_copy(cluster)
        cluster.add_worker()
        wait_for(lambda: cluster.records("status", job.id)[0]["ended_ms"], "the job to end")
    assert not (table / "_delta_log").exists() if is_new else who_is_in(table) == ["other"]
