"""What `status`, `jobs`, `events` and a driver's errors tell of a write is true."""

import json
import re
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import adbc_driver_manager as adbc
import pytest
from faults.proxy import proxy_before
from harness import Cluster, run_local, wait_for
from harness.command_line import rows
from harness.commits import RETRY, append, append_as_another_program, crash_at, wait_for_state, who_is_in
from harness.open_bugs import open_bug
from harness.users import Shared
from harness.warehouse import Session, with_warehouse


def states(cluster):
    listed = cluster.command("jobs", "--json", check=False).stdout.splitlines()
    return {job["id"]: job["state"] for job in map(json.loads, listed)}


def test_jobs_and_events_show_the_commit_of_an_id_that_was_run_anew_elsewhere(tmp_path):
    table = tmp_path / "table"
    with Cluster(tmp_path, workers=0) as cluster:
        for id in ("monday", "tuesday"):
            wait_for_state(cluster, job := cluster.submit(append(table), id=id), "queued")
            cluster.command("cancel", id)
            job.wait(1)
        run_local(tmp_path, append(table), id="monday", arguments=RETRY)
        listed = wait_for(lambda: "unknown" not in (now := states(cluster)).values() and now, "the table to answer")
        assert listed == {"monday": "succeeded", "tuesday": "cancelled"}
        assert "job_committed" in cluster.command("events", "monday").stdout.splitlines()[-1]
        assert "job_failed" in cluster.command("events", "tuesday").stdout.splitlines()[-1]


def test_status_tells_of_a_commit_that_went_with_a_restored_backup(tmp_path):
    append_as_another_program(table := tmp_path / "table")
    shutil.copytree(table, tmp_path / "backup")
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(append(table), id="monday")
        assert "no longer" not in cluster.command("status", "monday").stdout
        shutil.rmtree(table)
        (tmp_path / "backup").rename(table)
        assert "no longer has the job's commit" in cluster.command("status", "monday").stdout


def lost_commits(cluster):
    return {job["id"] for job in cluster.records("jobs") if job["has_lost_commit"]}


def test_jobs_tells_of_a_commit_that_went_with_a_restored_backup(tmp_path):
    lake = tmp_path / "warehouse"
    writes = [append(lake / "table"), "INSERT INTO t VALUES (2)", "CREATE VIEW {0} AS SELECT 1"]
    writes += [f"COPY (SELECT 1 AS n) TO '{lake}/a.csv' STORED AS CSV"]
    with with_warehouse(tmp_path, workers=1) as cluster:
        cluster.run("CREATE TABLE t AS SELECT 1 AS n")
        for day in "monday", "tuesday":
            if day == "tuesday":
                shutil.copytree(lake, tmp_path / "backup")
            for number, write in enumerate(writes):
                cluster.run(write.format(day), id=f"{day}-{number}")
        assert not lost_commits(cluster)
        shutil.rmtree(lake)
        (tmp_path / "backup").rename(lake)
        lost = {f"tuesday-{number}" for number in range(len(writes))}
        wait_for(lambda: lost_commits(cluster) == lost, "the tables to answer")
        assert {it.split()[0] for it in cluster.command("jobs").stdout.splitlines() if "no longer" in it} == lost


def test_an_exported_folder_that_its_reader_has_taken_is_not_lost(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(f"COPY (SELECT 1 AS n) TO '{tmp_path}/outbox/' STORED AS CSV", id="export")
        cluster.run(append(tmp_path / "table"), id="append")
        for name in "outbox", "table":
            (tmp_path / name).rename(tmp_path / f"taken-{name}")
        assert wait_for(lambda: lost_commits(cluster), "the tables to answer") == {"append"}
        assert "no longer" not in cluster.command("status", "export").stdout


def test_jobs_tells_whose_change_of_the_catalog_is_lost_if_two_users_share_its_id(tmp_path):
    with Shared(tmp_path) as cluster:
        rows(cluster.up().by("ada", "CREATE VIEW hers AS SELECT 1", "--job-id", "views"))
        shutil.copytree(tmp_path / "warehouse", tmp_path / "backup")
        rows(cluster.by("bo", "CREATE VIEW his AS SELECT 2", "--job-id", "views"))

        def losers():
            return [job["user"] for job in cluster.ask("jobs") if job["has_lost_commit"]]

        assert not losers()
        shutil.rmtree(tmp_path / "warehouse")
        (tmp_path / "backup").rename(tmp_path / "warehouse")
        assert wait_for(losers, "the catalog to answer") == ["bo"]


def test_jobs_reads_a_table_once_for_all_its_successes(tmp_path, s3):
    append_as_another_program(s3.bucket("out") / "t")
    asked = []
    with proxy_before(s3, lambda *it: asked.append(it[:2])) as env, Cluster(tmp_path, 1, env=env) as cluster:
        for night in range(5):
            cluster.run(append("s3://out/t"), id=f"night-{night}")
        wait_for((tmp_path / "state/jobs/night-4").exists, "the last job to be put away")
        asked.clear()
        cluster.command("jobs")
    assert sum(path.endswith(f"{1:020}.json") for _, path in asked) == 1


def test_status_calls_no_commit_lost_that_is_there(tmp_path):
    statements = [
        "CREATE TABLE t AS SELECT 1 AS n",
        "CREATE TABLE IF NOT EXISTS t (n INT)",
        "DELETE FROM t WHERE n = 2",
        "OPTIMIZE t",
        "VACUUM t",
        "CREATE OR REPLACE TABLE t AS SELECT 2 AS n",
        f"COPY (FROM t) TO '{tmp_path}/a.csv' STORED AS CSV",
        f"COPY (FROM t) TO '{tmp_path}/parts' STORED AS CSV",
        "CREATE VIEW v AS SELECT 1",
        "ALTER TABLE t RENAME TO u",
        "DROP TABLE u",
    ]
    with with_warehouse(tmp_path, workers=1) as cluster, Session(cluster) as sql:
        sql(*statements)
        assert len(jobs := states(cluster)) == len(statements)
        assert not lost_commits(cluster)
        for id in jobs:
            assert "no longer" not in cluster.command("status", id).stdout


@pytest.mark.parametrize("question", [["status", "load"], ["jobs"], ["events", "load"]], ids=lambda it: it[0])
def test_a_coordinator_that_was_replaced_within_its_lease_tells_no_old_state(tmp_path, s3, question):
    """A successor's claim is in the job log, and the old one's next write, which would meet it, is slow."""
    state, is_slow, held, go_on = s3.bucket("state"), threading.Event(), [], threading.Event()

    def hold(method, path, _):
        if method == "PUT" and "/log/" in path and is_slow.is_set():
            held.append(path)
            go_on.wait(120)

    with proxy_before(s3, hold) as env, Cluster(tmp_path, workers=0, state="s3://state/c", env=env) as cluster:
        wait_for_state(cluster, cluster.submit("SELECT 1", id="load"), "queued")
        is_slow.set()
        wait_for(lambda: held, "a write of the job log")
        (state / held[0].removeprefix("/state/")).write_text("the claim of a successor")
        told = cluster.command(*question, check=False)
        go_on.set()
    assert (told.returncode, told.stdout) == (75, "")


@pytest.mark.parametrize("step", ["before_intent", "after_intent", "after_commit", "after_log"])
def test_jobs_tells_a_drivers_user_whether_a_write_outlived_its_coordinator(tmp_path, step):
    append_as_another_program(table := tmp_path / "table")
    with Cluster(tmp_path, workers=1, coordinator_env=crash_at(step)) as cluster:
        with pytest.raises(adbc.Error), Session(cluster) as sql:
            sql(append(table))
        cluster.coordinator.process.wait()
        cluster.coordinator.start()
        [state] = wait_for(lambda: set(states(cluster).values()) & {"succeeded", "failed", "cancelled"}, "an outcome")
    assert who_is_in(table) == ["job"] * (state == "succeeded") + ["other"]


def test_a_drivers_error_names_the_job_whose_outcome_is_unknown(tmp_path, s3):
    append_as_another_program(table := s3.bucket("lake") / "t")
    is_mended = threading.Event()

    def deny_after_the_commit(*_):
        return 403 if (table / f"_delta_log/{1:020}.json").exists() and not is_mended.is_set() else None

    with proxy_before(s3, deny_after_the_commit) as env, Cluster(tmp_path, workers=1, env=env) as cluster:
        with pytest.raises(adbc.Error) as error, Session(cluster) as sql:
            sql(append("s3://lake/t"))
        id = re.search(r"the outcome of job (\w+) is unknown", str(error.value))[1]
        assert states(cluster) == {id: "unknown"}
        is_mended.set()
        wait_for(lambda: states(cluster) == {id: "succeeded"}, "the table to tell")


@open_bug("hang", shows="inCommitTimestamp")
def test_a_job_ends_although_its_table_has_gained_an_unknown_feature(tmp_path):
    append_as_another_program(table := tmp_path / "table")
    protocol = {"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": ["inCommitTimestamp"]}
    with Cluster(tmp_path, workers=0) as cluster:
        wait_for_state(cluster, job := cluster.submit(append(table)), "queued")
        (table / f"_delta_log/{1:020}.json").write_text(json.dumps({"protocol": protocol}) + "\n")
        cancel = cluster.command("cancel", job.id, check=False)
        assert cancel.returncode == 0, cancel.stderr


def test_listing_jobs_while_a_store_hangs_holds_up_no_driver(tmp_path, s3):
    """The store stops answering during one listing, and a second follows. The driver's query needs no store."""
    append_as_another_program(s3.bucket("out") / "t")
    bad = "COPY (SELECT ('x' || value)::INT::TEXT AS who FROM range(2)) TO 's3://out/t' STORED AS DELTA"
    asked, limit, is_back = [], [], threading.Event()

    def hang(*request):
        asked.append(request)
        if limit and len(asked) > limit[0]:
            is_back.wait(120)

    def query():
        with Session(cluster) as sql:
            sql("SELECT 1")

    with proxy_before(s3, hang) as env, Cluster(tmp_path, 1, env=env) as cluster, ThreadPoolExecutor() as pool:
        for night in range(16):
            cluster.run(bad, id=f"night-{night}", code=1)
        time.sleep(1)
        before = len(asked)
        cluster.command("jobs")
        assert wait([pool.submit(query)], 15).done
        limit.append(len(asked) + (len(asked) - before) * 0.6)
        cluster.command("jobs")
        cluster.command("jobs")
        is_answered = bool(wait([pool.submit(query)], 15).done)
        is_back.set()
    assert is_answered


def test_jobs_tells_a_failure_on_a_disk_while_the_store_of_other_failures_hangs(tmp_path, s3):
    append_as_another_program(s3.bucket("out") / "t")
    bad = "COPY (SELECT ('x' || value)::INT::TEXT AS who FROM range(2)) TO '{}' STORED AS DELTA"
    answers = threading.Event()

    def hang(*_):
        answers.wait(120)

    answers.set()
    with proxy_before(s3, hang) as env, Cluster(tmp_path, 1, env=env) as cluster:
        for night in range(21):
            cluster.run(bad.format(tmp_path / "t" if night == 10 else "s3://out/t"), id=f"night-{night}", code=1)
        answers.clear()
        listed = states(cluster)
        answers.set()
    assert listed["night-10"] == "failed"
