"""The promises while the coordinator dies or the store misbehaves.

Every trial also makes the checks of `Trial.finish`.
"""

import contextlib
import http.client
import json
import time

import deltalake
import pyarrow as pa
import pytest
from faults import Network, Trial, catalog
from faults.reader import Reader
from harness import Cluster, assert_same_rows, wait_for

namespaces = pytest.mark.skipif(bool(Network.why_unavailable()), reason=str(Network.why_unavailable()))
stores = pytest.mark.parametrize("s3", [False, True], ids=["folder", "s3"])


def crash_at(step):
    return {"REWEAVE_CRASH_AT": step}


@stores
@pytest.mark.parametrize("share", [0.2, 0.7])
def test_a_restarted_coordinator_keeps_all_finished_work(tmp_path, data, share, s3):
    with Trial(tmp_path, data, s3=s3) as trial:
        trial.start(share)
        catalog.restart_coordinator(trial)
        assert not trial.finish().events.reruns()


@stores
def test_a_standby_keeps_all_finished_work(tmp_path, data, s3):
    with Trial(tmp_path, data, coordinators=2, s3=s3) as trial:
        trial.start(0.5)
        catalog.kill_coordinator(trial)
        assert not trial.finish().events.reruns()


def test_a_worker_dies_while_there_is_no_coordinator(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.2)
        victim, _ = trial.pick_victim()
        catalog.restart_coordinator(trial)
        catalog.end(trial, victim)
        assert trial.finish().events.reruns()


@pytest.mark.long
def test_a_coordinator_that_was_paused_blames_nobody(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.4)
        catalog.stall_coordinator(trial, for_s=50)
        assert not trial.finish().events.reruns()


@stores
def test_a_coordinator_that_wakes_after_it_was_replaced_changes_nothing(tmp_path, data, s3):
    with Trial(tmp_path, data, coordinators=2, s3=s3) as trial:
        trial.start(0.4)
        old = catalog.stall_coordinator(trial, for_s=3600)
        trial.run_until(lambda: trial.cluster.events(trial.job).of("job_resumed"), "the standby to take over")
        trial.release(old)
        events = trial.finish().events
        assert len(events.of("job_resumed")) == 1 and not events.reruns()
        wait_for(lambda: not trial.cluster.get("/api/jobs", nodes=[old]), "the old coordinator to stand down")
        trial.check_table(commits=1)


def test_a_cancelled_job_is_not_committed_by_a_coordinator_that_wakes(tmp_path, data):
    with Trial(tmp_path, data, coordinators=2) as trial:
        trial.start(0.8)
        old = catalog.stall_coordinator(trial, for_s=3600)
        wait_for(lambda: trial.cluster.events(trial.job).of("job_resumed"), "the standby to take over")
        trial.cluster.command("cancel", trial.job.id, "--patience", "60s")
        trial.release(old)
        trial.finish(code=1)

        # Nor by one that resumes from the log later.
        trial.cluster.coordinators[1].process.kill()
        if not old.running:
            old.start()
        trial.cluster.run(trial.script, parameters=trial.parameters, id=trial.job.id, code=1)
        trial.check_table(commits=0)


@namespaces
def test_a_coordinator_that_is_cut_off_blames_nobody(tmp_path, data):
    with Trial(tmp_path, data, namespaces=True) as trial:
        trial.start(0.4)
        catalog.isolate_coordinator(trial)
        trial.finish()


@namespaces
def test_a_standby_takes_over_from_a_coordinator_that_vanished(tmp_path, data):
    with Trial(tmp_path, data, coordinators=2, namespaces=True, s3=True) as trial:
        trial.start(0.4)
        catalog.isolate_coordinator(trial)
        assert trial.finish().events.of("job_resumed")


@namespaces
def test_a_standby_takes_over_from_a_coordinator_that_reaches_its_store_but_no_worker(tmp_path, data):
    with Trial(tmp_path, data, coordinators=2, namespaces=True) as trial:
        trial.start(0.4)
        active, workers = [trial.cluster.coordinator], list(trial.cluster.workers.values())
        cuts = [trial.network.cut(active, workers), trial.network.cut(workers, active)]
        trial.coordinator_was_away = True
        assert trial.finish().events.of("job_resumed") and all(cut.struck() for cut in cuts)


def test_a_standby_leaves_a_coordinator_without_workers_alone_while_none_calls(tmp_path):
    """Nor does it take over for a worker that calls it once, on its way to the active one."""
    with Cluster(tmp_path, workers=0, coordinators=2) as cluster:
        job = cluster.submit("SELECT 1")
        time.sleep(14)
        cluster.add_worker()
        assert not job.wait().events.of("job_resumed")
        assert "standing by" not in cluster.coordinator.process.output()


@stores
@pytest.mark.parametrize("step", catalog.COMMIT_STEPS)
def test_a_coordinator_dies_at_each_step_of_the_commit(tmp_path, data, step, s3):
    with Trial(tmp_path, data, s3=s3, coordinator_env=crash_at(step)) as trial:
        trial.start()
        coordinator = trial.cluster.coordinator
        trial.run_until(lambda: not coordinator.running, "the coordinator to die")
        assert coordinator.process.wait() < 0
        assert deltalake.DeltaTable(trial.output).version() == (step in ("after_commit", "after_log"))
        coordinator.start()
        assert not trial.finish().events.reruns()


@pytest.mark.parametrize("step", ["after_intent", "after_commit"])
def test_another_writer_commits_while_the_coordinator_is_dead(tmp_path, step):
    output = tmp_path / "out"
    deltalake.write_deltalake(output, pa.table({"who": ["first"]}))
    with Cluster(tmp_path, workers=1, coordinator_env=crash_at(step)) as cluster:
        job = cluster.submit(f"COPY (SELECT 'job' AS who) TO '{output}' STORED AS DELTA")
        cluster.coordinator.process.wait()
        deltalake.write_deltalake(output, pa.table({"who": ["other"]}), mode="overwrite")
        cluster.coordinator.start()
        (commit,) = job.wait().events.of("job_committed")

    versions = range(deltalake.DeltaTable(output).version() + 1)
    history = [deltalake.DeltaTable(output, version=v).to_pyarrow_table()["who"].to_pylist() for v in versions]
    assert history == ([["first"], ["other"], ["job"]] if step == "after_intent" else [["first"], ["job"], ["other"]])
    assert history[commit["version"]] == ["job"]


@pytest.mark.parametrize("clusters", [1, 2])
def test_jobs_that_write_one_table_commit_one_after_another(tmp_path, data, clusters):
    output = tmp_path / "out"
    deltalake.write_deltalake(output, pa.table({"job": [-1], "parcel_id": [-1]}))
    script = f"""
        CREATE EXTERNAL TABLE parcels STORED AS PARQUET LOCATION '{data.folder}/parcels/';
        COPY (SELECT ${{job}} AS job, parcel_id FROM parcels) TO '{output}' STORED AS DELTA"""
    with Cluster(tmp_path / "a", 0) as a, Cluster(tmp_path / "b", 0) as b, Reader(output) as reader:
        homes = [[a, b][number % clusters] for number in range(8)]
        jobs = [
            home.submit(script, parameters={"job": n}, options={"task_bytes": 10_000}) for n, home in enumerate(homes)
        ]
        # All have seen the same version of the table before any can finish.
        wait_for(lambda: all(home.events(job) for home, job in zip(homes, jobs)), "every job to be accepted")
        for cluster in (a, b, a, b):
            cluster.add_worker()
        job_of_version = {job.wait().events.of("job_committed")[0]["version"]: n for n, job in enumerate(jobs)}

    assert sorted(job_of_version) == list(range(1, 9)) and not reader.errors
    every_version = [(v, deltalake.DeltaTable(output, version=v).to_pyarrow_table()) for v in job_of_version]
    for version, table in reader.seen[1:] + every_version:
        assert_same_rows(data.connect().sql(f"SELECT {job_of_version[version]}, parcel_id FROM parcels"), table)


@pytest.mark.parametrize("also", [None, catalog.kill, catalog.restart_coordinator])
def test_a_store_that_throttles_errs_and_breaks_off(tmp_path, data, also):
    with Trial(tmp_path, data, s3=True) as trial:
        trial.start(0.01)
        catalog.faulty_store(trial)
        if also:
            trial.advance_to(0.2)
            also(trial)
        trial.finish()
        assert trial.s3.fired().keys() >= {"throttle", "fail", "cut"}


@pytest.mark.parametrize("fault", ["fail_after_write", "hang_after_write"])
@pytest.mark.parametrize("place", ["/state/", "_delta_log", ".parquet"], ids=["job-log", "commit", "data-file"])
def test_a_write_that_succeeded_is_not_confirmed(tmp_path, data, place, fault):
    with Trial(tmp_path, data, s3=True) as trial:
        trial.start()
        catalog.faulty_store(trial, only=place, times=1, **{fault: 1})
        assert not trial.finish().events.of("job_resumed")


@pytest.mark.parametrize(("unanswered", "resumes"), [(2, 0), (6, 1)])
def test_requests_to_the_job_log_outlast_an_outage(tmp_path, data, unanswered, resumes):
    """The store is back, but what was sent meanwhile hangs. New requests keep the term; without any, it takes another."""
    with Trial(tmp_path, data, s3=True) as trial:
        trial.start()
        catalog.faulty_store(trial, only="/state/log/log/", times=unanswered, hang_after_write=1)
        trial.coordinator_was_away = True
        events = trial.finish().events
        assert len(events.of("job_resumed")) == resumes and not events.reruns()


@stores
def test_a_successor_keeps_all_finished_work_that_is_in_a_snapshot(tmp_path, data, s3):
    with Trial(tmp_path, data, s3=s3, coordinator_env={"REWEAVE_SNAPSHOT_ENTRIES": "8"}) as trial:
        trial.start(0.6)
        assert list(tmp_path.glob("**/snapshots/0*"))
        catalog.restart_coordinator(trial)
        assert not trial.finish().events.reruns()


def test_a_submission_is_not_told_of_a_standby_because_the_lease_lapsed_meanwhile(tmp_path, s3):
    """A driver takes that for leave to send its statement again, although the job may go on.

    A repeated id holds the submission up at a known place, since its record is read from the slow state.
    """
    jobs = s3.bucket("state") / "jobs"
    with Cluster(tmp_path, workers=1, state="s3://state", env=s3.env) as cluster:
        job = cluster.query("SELECT 7")
        wait_for((jobs / job.id).exists, "the job to be archived")

        def is_read_from_the_state():
            before = s3.requests()["downloads"]
            return cluster.get(f"/api/jobs/{job.id}") and s3.requests()["downloads"] > before

        wait_for(is_read_from_the_state, "the job to leave the log")
        s3.misbehave(delay_ms=9000)
        with contextlib.closing(http.client.HTTPConnection(cluster.address, timeout=120)) as connection:
            body = json.dumps({"id": job.id, "script": "SELECT 7"})
            connection.request("POST", "/api/jobs", body, {"Content-Type": "application/json"})
            wait_for(lambda: "standby" in (cluster.get("/health") or ""), "the lease to lapse")
            assert json.load(connection.getresponse()).get("state") == "succeeded"


def test_a_task_that_fails_while_no_coordinator_is_up_does_not_run_again(tmp_path):
    query = "SELECT max(md5(repeat(value::VARCHAR, 200))) AS h, sum(1 // (value - 499999)) AS v FROM range(500000)"
    with Cluster(tmp_path, workers=1) as cluster:
        job = cluster.submit(query)
        wait_for(lambda: cluster.records("jobs") and cluster.events(job).of("task_started"), "the task")
        cluster.coordinator.process.kill()
        wait_for(lambda: "failed:" in cluster.workers["w1"].process.output(), "its failure")
        cluster.coordinator.start()
        assert len(job.wait(1).events.of("task_started")) == 1
