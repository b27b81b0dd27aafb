"""A user's large writes run oldest first, and no job fails for disks that would hold it alone."""

import os

import pytest
from faults import disks
from harness import Cluster, read_delta, wait_for
from harness.clients import ENDLESS
from harness.reference import connect

small_disks = pytest.mark.skipif(os.geteuid() != 0, reason="small disks need root")
NO_STORE = ["--overflow", "none"]
OPTIONS = {"task_bytes": 100_000}
ROWS_PER_FILE = 6_000


def distinct_count(folder, files, repeats=1):
    """It shuffles about 0.2 MB for each file. With `repeats`, the shuffle's readers take a while."""
    folder.mkdir()
    for n in range(files):
        rows = f"SELECT md5(i::TEXT) AS s FROM range({n * ROWS_PER_FILE}, {(n + 1) * ROWS_PER_FILE}) t (i)"
        connect().sql(f"COPY ({rows}) TO '{folder}/{n}.parquet'")
    ranked = f"SELECT s, rank() OVER (PARTITION BY s ORDER BY s) AS r FROM '{folder}/*.parquet'"
    return f"SELECT count(*) AS n FROM ({ranked}) WHERE md5(repeat(s || r::TEXT, {repeats})) <> ''"


def add_disks(cluster, count, size):
    for _ in range(count):
        node = cluster.add_worker(start=False)
        node.prefix = disks.for_one_process(node.folder, size)
        node.start()
    cluster.wait_for_workers()


def status(cluster, job):
    return cluster.records("status", job.id)[0]


def submit_in_order(cluster, scripts):
    jobs = []
    for script in scripts:
        jobs.append(job := cluster.submit(script, options=OPTIONS))
        wait_for(lambda: cluster.events(job).of("job_submitted"), "the job to be accepted")
    return jobs


@small_disks
def test_writes_that_do_not_fit_together_commit_in_order_and_redo_nothing(tmp_path):
    query = distinct_count(tmp_path / "input", 60, 200)
    with Cluster(tmp_path, 0, coordinator_arguments=[*NO_STORE, "--expected-workers", 2]) as cluster:
        jobs = submit_in_order(cluster, [f"COPY ({query}) TO '{tmp_path}/{n}' STORED AS DELTA" for n in range(5)])
        add_disks(cluster, 2, "16m")
        wait_for(lambda: jobs[0].id in (status(cluster, jobs[-1])["waiting_for"] or ""), "the last to name the first")
        events = [job.wait().events for job in jobs]
    ends = [it.of("job_committed")[0]["time_ms"] for it in events]
    assert ends == sorted(ends)
    assert {start["reason"] for it in events for start in it.of("task_started")} == {"first"}
    assert all(read_delta(tmp_path / str(n))["n"].to_pylist() == [60 * ROWS_PER_FILE] for n in range(5))


@small_disks
def test_the_younger_of_two_queries_that_fill_the_disks_is_set_aside_and_says_so(tmp_path):
    query = distinct_count(tmp_path / "input", 60, 600)
    with Cluster(tmp_path, 0, coordinator_arguments=[*NO_STORE, "--expected-workers", 2]) as cluster:
        older, younger = submit_in_order(cluster, [query, query])
        add_disks(cluster, 2, "10m")
        awaited = f"set aside for job {older.id}"
        wait_for(lambda: awaited in (status(cluster, younger)["waiting_for"] or ""), "the younger to give way")
        first, second = older.wait(), younger.wait()
    assert first.rows.to_pylist() == second.rows.to_pylist() == [{"n": 60 * ROWS_PER_FILE}]
    assert second.events.of("job_set_aside", by=older.id) and second.events.of("job_continued")
    assert not first.events.of("job_set_aside")


@small_disks
def test_a_job_that_cannot_fit_is_told_the_figures_early_in_its_scan(tmp_path):
    query = distinct_count(tmp_path / "input", 400)
    slow = query.replace(".parquet'", ".parquet' WHERE md5(repeat(s, 300)) <> ''")
    with Cluster(tmp_path, 0, coordinator_arguments=[*NO_STORE, "--grace", "10s"]) as cluster:
        add_disks(cluster, 2, "20m")
        result = cluster.run(slow, options=OPTIONS, code=1)
    (told,) = result.events.of("job_too_large")
    assert told["room_bytes"] <= 40 << 20 and told["room_bytes"] < told["needed_bytes"] < 400 * 250_000
    assert "need at least" in result.stderr and "MiB" in result.stderr
    scan = max(result.events.of("stage_planned"), key=lambda stage: len(stage["tasks"]))
    assert len(result.events.of("task_finished", stage=scan["stage"])) < len(scan["tasks"]) / 2
    assert not result.events.of("task_stopped", cause="disk_full")


def test_a_small_query_passes_the_limit_on_running_jobs(tmp_path):
    connect().sql(f"COPY (SELECT 7 AS n) TO '{tmp_path}/t.parquet'")
    with Cluster(tmp_path, 2, coordinator_arguments=["--max-running", 1]) as cluster:
        _, large = submit_in_order(cluster, [ENDLESS, ENDLESS])
        assert cluster.run(f"SELECT n FROM '{tmp_path}/t.parquet'").rows.to_pylist() == [{"n": 7}]
        assert status(cluster, large)["state"] == "queued"
