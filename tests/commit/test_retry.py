"""`--retry` runs a failed id anew. A run that was reported as failed never commits, and an id commits at most once."""

import contextlib
import json
import shutil
import signal
import threading
from types import SimpleNamespace
from urllib.request import Request, urlopen

import deltalake
import pytest
from faults.late import LateWrite
from faults.proxy import proxy_before
from harness import Cluster, Job, run_local, wait_for
from harness.backups import copy_state, restart_on_the_copy
from harness.commits import (
    RETRY,
    append,
    append_as_another_program,
    crash_at,
    status,
    versions_of,
    wait_for_state,
    who_is_in,
)
from harness.delta import copy

MONDAY = SimpleNamespace(id="monday")
stores = pytest.mark.parametrize("store", ["folder", "bucket"])


@pytest.fixture
def store():
    return "bucket"


@pytest.fixture(params=["old-table", "new-table"])
def table(request, s3, store):
    folder, before = s3.bucket("out") / "t", ["other"] * (request.param == "old-table")
    append_as_another_program(folder, times=len(before))
    return SimpleNamespace(folder=folder, location=folder if store == "folder" else "s3://out/t", before=before)


def assert_gained(table, *rows):
    assert (who_is_in(table.folder) if versions_of(table.folder) else []) == sorted([*rows, *table.before])


def cancel_a_run(cluster, script, arguments=()):
    job = cluster.submit(script, id="monday", arguments=arguments)
    wait_for_state(cluster, job, "queued")
    cluster.command("cancel", job.id)
    job.wait(1)


def wait_until_put_away(cluster):
    wait_for((cluster.state / "jobs/monday").exists, "the job to be put away")


@stores
@pytest.mark.parametrize("file", ["late", "faulty"])
@pytest.mark.parametrize("where", ["cluster", "alone"])
def test_a_schedulers_command_succeeds_once_its_file_has_come(tmp_path, s3, table, where, file):
    """A late file fails the job as it is prepared, and a faulty one as it runs."""
    script = copy(f"SELECT who FROM '{tmp_path}/in.csv' WHERE 1 // n = 1", table.location, mode="append")
    if file == "faulty":
        (tmp_path / "in.csv").write_text("who,n\njob,0\n")
    with Cluster(tmp_path, 1, env=s3.env) if where == "cluster" else contextlib.nullcontext() as cluster:

        def run(code, arguments=RETRY):
            how = {"id": "monday", "arguments": arguments, "code": code}
            return cluster.run(script, **how) if cluster else run_local(tmp_path, script, env=s3.env, **how)

        run(1), run(1)
        assert_gained(table)
        assert table.before or not (table.folder / "_delta_log").exists()
        (tmp_path / "in.csv").write_text("who,n\njob,1\n")
        if cluster:
            assert "--retry" in run(1, arguments=[]).stderr
        (commit,) = run(0).events.of("job_committed")
        assert table.before or commit["version"] == 0
        for arguments in (RETRY, []):
            assert run(0, arguments).events.of("job_committed", version=commit["version"])
    assert_gained(table, "job")


@stores
def test_the_table_tells_every_cluster_of_each_cancelled_run(tmp_path, s3, table):
    script = append(table.location)
    for number in range(3):
        with Cluster(tmp_path / str(number), 0, env=s3.env) as cluster:
            if number:
                assert f"run {number} of job monday" in cluster.run(script, id="monday", code=1).stderr
            cancel_a_run(cluster, script, RETRY)
    assert not run_local(tmp_path, script, id="monday", env=s3.env, code=1).events.of("task_started")
    assert versions_of(table.folder) == (["write"] + ["abort"] * 3 if table.before else [])
    run_local(tmp_path, script, id="monday", env=s3.env, arguments=RETRY)
    assert_gained(table, "job")


@stores
@pytest.mark.parametrize("writer", ["reweave", "another_program"])
def test_a_cancel_outlives_other_writers_and_the_cleaning_of_the_log(tmp_path, s3, table, writer):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_a_run(cluster, append(table.location))
    if writer == "reweave":
        run_local(tmp_path, append(table.location, "later"), env=s3.env)
    append_as_another_program(table.folder, "later", times=2 - (writer == "reweave"))
    deltalake.DeltaTable(table.folder).create_checkpoint()
    for commit in sorted(table.folder.glob("_delta_log/*.json"))[:-1]:
        commit.unlink()
    run_local(tmp_path, append(table.location), id="monday", env=s3.env, code=1)
    run_local(tmp_path, append(table.location), id="monday", env=s3.env, arguments=RETRY)
    assert_gained(table, "job", "later", "later")


@pytest.mark.parametrize("table", ["new-table"], indirect=True)
def test_a_gate_that_lands_after_the_table_is_made_does_not_alone_fail_a_run(tmp_path, s3, table):
    """One cluster's cancel and another's commit are both on their way when a third is sent the id."""
    script = append(table.location)
    with (
        proxy_before(s3, gate := LateWrite("/_reweave/gate-")) as to_gate,
        proxy_before(s3, commit := LateWrite(".json")) as to_commit,
        Cluster(tmp_path / "a", 0, env=to_gate) as a,
        Cluster(tmp_path / "b", 1, env=to_commit) as b,
        Cluster(tmp_path / "c", 0, env=s3.env) as c,
    ):
        wait_for_state(a, cancelled := a.submit(script, id="monday"), "queued")
        cancelled.client.signal(signal.SIGTERM)
        assert gate.reached.wait(120)
        a.coordinator.process.kill()
        append_as_another_program(table.folder)
        twin = b.submit(script, id="monday")
        assert commit.reached.wait(120)
        gate.arrive()
        c.run(script, id="monday", code=1)
        commit.arrive()
        twin.wait(1)
    assert_gained(table, "other")


@stores
def test_retries_that_race_on_several_clusters_commit_once(tmp_path, s3, table):
    script = append(table.location)
    with Cluster(tmp_path / "a", 0, env=s3.env) as a, Cluster(tmp_path / "b", 0, env=s3.env) as b:
        cancel_a_run(a, script)
        jobs = [cluster.submit(script, id="monday", arguments=RETRY) for cluster in (a, b) * 3]
        for cluster in (a, b):
            wait_for_state(cluster, MONDAY, "queued")
        a.add_worker(), b.add_worker()
        assert len({job.wait().events.of("job_committed")[0]["version"] for job in jobs}) == 1
    assert_gained(table, "job")


@stores
def test_retries_that_race_without_a_cluster_commit_once(tmp_path, s3, table):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_a_run(cluster, append(table.location))
    how = {"id": "monday", "arguments": [*RETRY, "--workers", 1], "env": s3.env}
    with contextlib.ExitStack() as stack:
        jobs = [Job(tmp_path, append(table.location), **how) for _ in range(4)]
        for job in jobs:
            stack.enter_context(job.client)
        for job in jobs:
            job.wait()
    assert_gained(table, "job")


def test_a_retry_that_is_cancelled_on_one_cluster_does_not_commit_from_another(tmp_path, s3, table):
    script = append(table.location)
    with Cluster(tmp_path / "a", 0, env=s3.env) as a, Cluster(tmp_path / "b", 0, env=s3.env) as b:
        cancel_a_run(a, script)
        twin = b.submit(script, id="monday", arguments=RETRY)
        wait_for_state(b, twin, "queued")
        cancel_a_run(a, script, RETRY)
        b.add_worker()
        twin.wait(1)
    assert_gained(table)


@pytest.mark.parametrize("arrives", ["before the retry", "after the retry"])
def test_the_late_commit_of_a_cancelled_run_does_not_land(tmp_path, s3, table, arrives):
    with proxy_before(s3, commit := LateWrite(".json")) as env, Cluster(tmp_path, 1, env=env) as cluster:
        job = cluster.submit(append(table.location, "first"), id="monday")
        assert commit.reached.wait(120)
        cluster.command("cancel", job.id)
        job.wait(1)
        if arrives == "before the retry":
            commit.arrive()
        cluster.run(append(table.location, "second"), id="monday", arguments=RETRY)
        commit.arrive()
    assert_gained(table, "second")


@pytest.mark.parametrize("table", ["new-table"], indirect=True)
def test_the_late_gate_of_a_cancelled_run_does_not_let_it_commit(tmp_path, s3, table):
    with proxy_before(s3, gate := LateWrite("/_reweave/gate-")) as env, Cluster(tmp_path, 1, env=env) as cluster:
        job = cluster.submit(append(table.location), id="monday")
        assert gate.reached.wait(120)
        copy_state(cluster)
        cluster.command("cancel", job.id)
        job.wait(1)
        gate.arrive()
        cluster.workers["w1"].process.kill()
        restart_on_the_copy(cluster)
        cluster.run(append(table.location), id="monday", code=1)
    assert not versions_of(table.folder)


@stores
def test_an_older_state_does_not_commit_the_cancelled_run_beside_its_retry(tmp_path, s3, table):
    with Cluster(tmp_path / "a", 0, env=s3.env) as a, Cluster(tmp_path / "b", 0, env=s3.env) as b:
        wait_for_state(a, a.submit(append(table.location, "first"), id="monday"), "queued")
        copy_state(a)
        a.command("cancel", "monday")
        retry = b.submit(append(table.location, "second"), id="monday", arguments=RETRY)
        wait_for_state(b, retry, "queued")
        restart_on_the_copy(a)
        a.add_worker()
        a.run(append(table.location, "first"), id="monday", code=1)
        b.add_worker()
        retry.wait()
    assert_gained(table, "second")


@stores
def test_a_failed_run_deletes_its_own_files_and_not_those_of_its_retry(tmp_path, s3, table):
    """Both have written their files when the first, whose cancel a copy of its state has made, finds its abort."""
    script, how = append(table.location), {"env": s3.env, "coordinator_env": crash_at("before_intent")}
    with Cluster(tmp_path / "a", 0, **how) as a, Cluster(tmp_path / "b", 1, **how) as b:
        first = a.submit(script, id="monday")
        wait_for_state(a, first, "queued")
        copy_state(a)
        a.add_worker()
        a.coordinator.process.wait()
        (own,) = table.folder.glob("reweave.*")
        with Cluster(tmp_path / "copy", 0, env=s3.env, state=a.folder / "saved-state") as twin:
            twin.command("cancel", "monday")
        retry = b.submit(script, id="monday", arguments=RETRY)
        b.coordinator.process.wait()
        (retrys,) = set(table.folder.glob("reweave.*")) - {own}
        a.coordinator.start()
        first.wait(1)
        wait_until_put_away(a)
        assert list(table.folder.glob("reweave.*")) == [retrys]
        b.coordinator.start()
        retry.wait()
    assert_gained(table, "job")


def test_no_retry_starts_until_the_table_has_the_abort_of_the_last_run(tmp_path, s3, table):
    script, is_read_only = append(table.location), threading.Event()
    with (
        proxy_before(s3, lambda method, *_: 403 if method == "PUT" and is_read_only.is_set() else None) as env,
        Cluster(tmp_path, 0, env=env) as cluster,
    ):
        wait_for_state(cluster, cluster.submit(script, id="monday"), "queued")
        submitted_ms = status(cluster, MONDAY)["submitted_ms"]
        is_read_only.set()
        assert cluster.command("cancel", "monday", check=False).returncode == 75
        cluster.add_worker()
        cluster.run(script, id="monday", arguments=RETRY, code=75)
        is_read_only.clear()
        wait_for_state(cluster, MONDAY, "cancelled")
        assert status(cluster, MONDAY)["submitted_ms"] == submitted_ms
        cluster.run(script, id="monday", arguments=RETRY)
    assert_gained(table, "job")


@pytest.mark.parametrize("step", ["before_intent", "after_intent", "after_commit", "after_log"])
def test_a_retry_outlasts_its_coordinator(tmp_path, s3, table, step):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_a_run(cluster, append(table.location))
        wait_until_put_away(cluster)
        cluster.coordinator.process.kill()
        cluster.coordinator.start(crash_at(step))
        retry = cluster.submit(append(table.location), id="monday", arguments=RETRY)
        cluster.add_worker()
        cluster.coordinator.process.wait()
        cluster.coordinator.start()
        retry.wait()
        assert [job["state"] for job in cluster.records("jobs")] == ["succeeded"]
    assert_gained(table, "job")


def test_a_retry_that_attaches_to_a_live_job_does_not_undo_its_cancel(tmp_path, s3, table):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        wait_for_state(cluster, cluster.submit(append(table.location), id="monday"), "queued")
        attached = cluster.submit(append(table.location), id="monday", arguments=RETRY)
        attached.client.wait_until(lambda: "already submitted" in attached.client.output(), "it to attach")
        cluster.command("cancel", "monday")
        cluster.add_worker()
        attached.wait(1)
    assert_gained(table)


def test_a_client_whose_cluster_forgets_its_cancelled_retry_does_not_start_another(tmp_path, s3, table):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        job = cluster.submit(append(table.location), id="monday", arguments=RETRY)
        job.client.wait_until(lambda: "workers" in job.client.output(), "it to see its job wait")
        job.client.pause()
        cluster.command("cancel", "monday")
        restart_on_the_copy(cluster)
        cluster.add_worker()
        job.client.resume()
        assert job.wait(None).code in (1, 75)
    assert_gained(table)


def test_a_repeat_of_a_retrys_request_starts_nothing(tmp_path, s3, table):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_a_run(cluster, script := append(table.location))
        body = json.dumps({"id": "monday", "script": script, "retry": status(cluster, MONDAY)["submitted_ms"]})
        request = Request(f"http://{cluster.address}/api/jobs", body.encode(), {"Content-Type": "application/json"})
        urlopen(request).close()
        wait_for_state(cluster, MONDAY, "queued")
        cluster.command("cancel", "monday")
        with urlopen(request) as answer:
            assert json.load(answer)["state"] == "cancelled"


@pytest.mark.parametrize("remembers", ["the commit", "the cancel", "nothing"])
def test_a_retry_of_an_id_that_has_committed_takes_no_other_script(tmp_path, s3, table, remembers):
    with Cluster(tmp_path / "a", 0, env=s3.env) as a, Cluster(tmp_path / "b", 1, env=s3.env) as b:
        if remembers == "the cancel":
            cancel_a_run(a, append(table.location))
        b.run(append(table.location), id="monday", arguments=RETRY)
        a.add_worker()
        asked = b if remembers == "the commit" else a
        asked.run(append(table.location, "edited"), id="monday", arguments=RETRY, code=2)
        asked.run(append(table.location), id="monday", arguments=RETRY)
    assert_gained(table, "job")


def test_a_retry_does_not_make_anew_a_table_that_is_not_mounted(tmp_path):
    """Another retry has committed to it."""
    append_as_another_program(table := tmp_path / "mount/t")
    with Cluster(tmp_path / "a", 0) as a, Cluster(tmp_path / "b", 1) as b:
        cancel_a_run(a, append(table))
        b.run(append(table), id="monday", arguments=RETRY)
        shutil.move(table, tmp_path / "disk")
        a.add_worker()
        a.run(append(table), id="monday", arguments=RETRY, code=75)
    assert not table.exists()


def test_only_its_owner_retries_a_job(tmp_path):
    tokens = {user: {"REWEAVE_TOKEN": user[0] * 32} for user in ("ada", "bob")}
    (tmp_path / "users").write_text(f"ada {'a' * 32} admin\nbob {'b' * 32}\n")
    flags = ["--users", tmp_path / "users", "--allow-write", tmp_path / "t"]
    with Cluster(tmp_path, 1, env=tokens["ada"], coordinator_arguments=flags) as cluster:
        cluster.run("SELECT nothing", id="monday", code=2)
        cluster.run("SELECT 1", id="monday", arguments=RETRY, env=tokens["bob"])
        assert [job["state"] for job in cluster.records("status", "ada/monday")] == ["failed"]
        cluster.run("SELECT 1", id="monday", arguments=RETRY)


def test_a_query_is_retried_only_while_it_fails(tmp_path, cluster):
    how = {"script": f"SELECT n, random() AS r FROM '{tmp_path}/in.csv'", "id": "query", "arguments": RETRY}
    cluster.run(code=1, **how)
    (tmp_path / "in.csv").write_text("n\n7\n")
    rows = cluster.run(**how).rows
    assert rows["n"].to_pylist() == [7] and cluster.run(**how).rows == rows


@pytest.mark.parametrize("table", ["old-table"], indirect=True)
def test_status_finds_the_commit_of_a_retry_that_the_state_has_lost(tmp_path, s3, table):
    with Cluster(tmp_path, 0, env=s3.env) as cluster:
        cancel_a_run(cluster, append(table.location))
        wait_until_put_away(cluster)
        copy_state(cluster)
        cluster.add_worker()
        cluster.run(append(table.location), id="monday", arguments=RETRY)
        restart_on_the_copy(cluster)
        assert wait_for(lambda: status(cluster, MONDAY).get("state"), "a status") == "succeeded"
