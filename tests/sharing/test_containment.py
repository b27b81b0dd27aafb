"""One user's script ends no shared process, and keeps no slot, turn or disk from the others."""

import base64
import contextlib
import errno
import http.client
import json
import random
import re
import shutil
import socket
import statistics
import string
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adbc_driver_manager as adbc
import deltalake
import psutil
import pyarrow as pa
import pytest
from faults import FailingCalls, disks
from harness import REWEAVE, ROOT, S3, Cluster, Process, assert_same_rows, job_files, read_delta, run_local, wait_for
from harness.clients import TOKENS, as_user, flight, guarded_cluster
from harness.commits import wait_for_state
from harness.delta import commit, commit_file, copy

NO_TIME_LIMIT = ["--planning-time", "1h"]
APPEND = "COPY (SELECT 1 AS n) TO '{}' STORED AS DELTA OPTIONS ('mode' 'append')"
HASHES = "SELECT value, md5(value::text) AS hash FROM range({})"
LONG_CALL = "SELECT levenshtein(repeat('a', 1000000 + value), repeat('b', 1000000)) FROM range(1)"


def many(template, count):
    return ", ".join(template.replace("#", str(number)) for number in range(count))


def too_large_to_plan(rows):
    return f"""SELECT greatest({many("value + #", 5000)}) AS x FROM range({rows})
               GROUP BY 1 HAVING greatest({many("x", 5000)}) > 0"""


def deep_type(depth):
    return f"SELECT arrow_cast(NULL, '{'List(' * depth}Int8{')' * depth}') AS x"


# Small rounds would share a task, and so one plan. With a LIMIT, each round has a plan of its own.
LAST_ROUND = "(FROM t LIMIT 1)"


def endless_recursion(columns):
    return f"""WITH RECURSIVE t AS (SELECT 1 AS n, {many("1 AS c#", columns)} UNION SELECT n + 1, {many("c#", columns)} FROM t)
               SELECT count(*) FROM t"""


def cleaning_steps(file, last_value):
    """Six steps that each correct ten spellings, and a filter at the end."""

    def case(step):
        return "CASE " + " ".join(f"WHEN c = 'x{step}{n}' THEN 'y{step}{n}'" for n in range(10)) + " ELSE c END"

    steps = "".join(f", s{step + 1} AS (SELECT {case(step)} AS c, d FROM s{step})" for step in range(6))
    return f"WITH s0 AS (SELECT c, d FROM '{file}'){steps} SELECT count(*) AS n FROM s6 WHERE c <> '{last_value}'"


def assert_serves(cluster):
    assert all(node.running for node in (*cluster.coordinators, *cluster.workers.values()))
    assert cluster.query("SELECT 7 AS n").rows["n"].to_pylist() == [7]


@contextlib.contextmanager
def confined_cluster(folder, coordinator_mib=1536, worker_mib=1024, memory="512MiB", **how):
    """Its nodes are killed once they pass these sizes, as by their containers. They must all outlast the test."""
    with Cluster(folder, workers=1, coordinators=2, memory=memory, **how) as cluster:
        for node in cluster.coordinators:
            node.process.confine(coordinator_mib).confine(1536, with_children=True)
        cluster.workers["w1"].process.confine(worker_mib, with_children=True)
        yield cluster
        assert_serves(cluster)


# Crashes


@pytest.mark.long
@pytest.mark.parametrize(
    "line, lines, task_bytes",
    [("12345,abcdefghijklmnopqrstuvwxyz", 1_500_000, 1), ("123456789,abcdefghij", 5_000_000, 8)],
)
def test_a_task_bytes_without_its_unit_makes_a_bounded_number_of_tasks(tmp_path, line, lines, task_bytes):
    (tmp_path / "t.csv").write_text("a,b\n" + f"{line}\n" * lines)
    with confined_cluster(tmp_path, coordinator_mib=512) as cluster:
        job = cluster.submit(f"SELECT count(*) AS n FROM '{tmp_path}/t.csv'", options={"task_bytes": task_bytes})
        result = job.wait()
        assert result.rows["n"].to_pylist() == [lines] and len(result.events.of("task_finished")) < 8000


def test_many_distinct_counts_kill_no_coordinator(tmp_path, much_memory):
    (tmp_path / "t.csv").write_text("a\n1\n2\n")
    with confined_cluster(tmp_path) as cluster:
        cluster.run(f"SELECT {many('count(DISTINCT a + #) AS c#', 4000)} FROM '{tmp_path}/t.csv'", code=None)


def test_many_distinct_counts_kill_no_worker(tmp_path, much_memory):
    (tmp_path / "t.csv").write_text(f"{many('c#', 900)}\n{many('#', 900)}\n{many('1#', 900)}\n".replace(" ", ""))
    with confined_cluster(tmp_path) as cluster:
        cluster.run(f"SELECT {many('count(DISTINCT c#)', 900)} FROM '{tmp_path}/t.csv'", code=None)


@pytest.mark.long
def test_a_wide_recursion_without_an_end_fills_no_process(tmp_path, much_memory):
    """It would take many minutes to reach a limit. Plans that grew with each round would fill the worker in one."""
    with confined_cluster(tmp_path, worker_mib=512, memory="256MiB") as cluster:
        job, deadline = cluster.submit(endless_recursion(1500)), time.monotonic() + 85
        wait_for(lambda: "stage 800 " in job.client.output() or time.monotonic() > deadline, "200 rounds")
        assert job.client.running
        cluster.command("cancel", job.id)


def test_a_recursion_ends_before_its_plans_fill_a_process(tmp_path, much_memory):
    script = f"""WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL SELECT n + ascii(n || repeat('x', 1000000))
                 FROM {LAST_ROUND}) SELECT count(*) FROM t"""
    with confined_cluster(tmp_path) as cluster:
        assert "see that each recursion in it ends" in cluster.run(script, code=1).stderr


@pytest.mark.long
def test_the_plans_of_many_jobs_do_not_add_up(tmp_path, much_memory):
    """Each stays within its own limit for 170 rounds. Their constant cannot be compressed."""
    text = base64.b64encode(random.Random(1).randbytes(700_000)).decode()
    script = f"""WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL SELECT n + ascii(n || '{text}') FROM {LAST_ROUND})
                 SELECT count(*) FROM t"""
    with Cluster(tmp_path, workers=1) as cluster:
        jobs = [cluster.submit(script) for _ in range(8)]
        first = wait_for(lambda: next((job for job in jobs if not job.client.running), None), "one to end")
        assert "too large together" in first.wait(1).stderr
        assert_serves(cluster)
    shutil.rmtree(cluster.state)


def test_the_file_lists_of_queued_jobs_do_not_add_up(tmp_path):
    """Long paths stand in for many files. Each list takes some 10 MiB, and 64 MiB are allowed, also after a restart."""
    (folder := tmp_path / ("f" * 250)).mkdir()
    for number in range(25_000):
        (folder / f"{number}.csv").write_text("n\n1\n")
    script = f"SELECT sum(n) AS n FROM '{folder}/'"

    def settled(count):
        jobs = json.loads(cluster.get("/api/jobs") or "[]")
        assert not [job["error"] for job in jobs if job["state"] == "failed"]
        queued = sum(job["state"] == "queued" for job in jobs)
        return queued + sum("lists of files" in (job.get("waiting_for") or "") for job in jobs) == count and queued

    with Cluster(tmp_path, workers=0, coordinator_arguments=["--planning-memory", "16MiB"]) as cluster:
        jobs = [cluster.submit(script) for _ in range(10)]
        queued = wait_for(lambda: settled(10), "each job to be queued or to wait")
        assert queued < 10
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        jobs += [cluster.submit(script, options={"priority": 1}), cluster.submit("SELECT 25000 AS n")]
        assert wait_for(lambda: settled(12), "the same again") == queued + 2
        cluster.add_worker()
        assert all(job.wait().rows["n"].to_pylist() == [25_000] for job in jobs)
    shutil.rmtree(folder)


def test_neither_low_priorities_nor_late_files_multiply_the_room_for_file_lists(tmp_path):
    # How many lists fit depends on the length of their paths, so that is the same wherever the test runs.
    (folder := tmp_path / ("f" * 150) / ("f" * (170 - len(str(tmp_path))))).mkdir(parents=True)
    for number in range(25_000):
        (folder / f"{number}.csv").write_text("n\n1\n")
    script = f"SELECT sum(n) AS n FROM '{folder}/'"

    def queued_of(count):
        jobs = json.loads(cluster.get("/api/jobs") or "[]")
        assert not [job["error"] for job in jobs if job["state"] == "failed"]
        queued = [job["id"] for job in jobs if job["state"] == "queued"]
        return len(queued) + sum("lists of files" in (job.get("waiting_for") or "") for job in jobs) == count and queued

    with Cluster(tmp_path, workers=0, coordinator_arguments=["--planning-memory", "16MiB"]) as cluster:
        for priority in range(-10, 0):
            cluster.submit(script, options={"priority": priority})
        first = len(wait_for(lambda: queued_of(10), "each job to be queued or to wait"))
        assert first < 10
        cluster.submit(script)
        queued = wait_for(lambda: queued_of(11), "the same again")
        assert len(queued) == first + 1

        for number in range(25_000, 80_000):
            (folder / f"{number}.csv").write_text("n\n1\n")
        for job in queued:
            cluster.command("cancel", job)
        assert len(wait_for(lambda: queued_of(10 - first), "the others to list again")) < min(first, 10 - first)
    shutil.rmtree(folder)


@pytest.mark.long
def test_low_priorities_do_not_multiply_the_room_for_plans(tmp_path, much_memory):
    """Each job stops growing at some 100 MiB, and then computes for hours. Each is more urgent than those before it."""
    text = base64.b64encode(random.Random(1).randbytes(700_000)).decode()
    step = f"SELECT n + least(1, ascii(n || '{text}')) FROM {LAST_ROUND} WHERE n < 160"
    script = f"""WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL {step})
                 SELECT levenshtein(repeat('a', 1000000 + max(n)), repeat('b', 1000000)) FROM t"""

    def has_settled(job):
        stages = json.loads(cluster.get(f"/api/jobs/{job.id}") or "{}").get("stages", [])
        return not job.client.running or len(stages) > 162

    with Cluster(tmp_path, workers=1, slots=4, memory="2GiB") as cluster:
        for priority in range(-4, 0):
            job = cluster.submit(script, options={"priority": priority})
            wait_for(lambda job=job: has_settled(job), "the job's last round")
        assert not job.client.running
        assert "too large together" in job.wait(1).stderr
    shutil.rmtree(cluster.state)


def test_the_rounds_of_a_recursive_union_do_not_grow(cluster):
    script = (
        "WITH RECURSIVE t AS (SELECT 0 AS n UNION SELECT (n + 1) % 40 FROM t) SELECT count(*) AS n, sum(n) AS s FROM t"
    )
    result = cluster.query(script)
    assert result.rows.to_pylist() == [{"n": 40, "s": 780}]
    assert max(len(stage["tasks"]) for stage in result.events.of("stage_planned")) <= 20
    assert (
        "has not ended after 20 rounds"
        in cluster.run(endless_recursion(1), options={"max_recursion": 20}, code=1).stderr
    )


def test_a_deep_type_kills_no_coordinator(tmp_path, much_memory):
    with confined_cluster(tmp_path) as cluster:
        for depth in (50, 200, 3000, 150_000):
            cluster.run(deep_type(depth), code=None)
            cluster.run(f"COPY ({deep_type(depth)}) TO '{tmp_path}/out{depth}' STORED AS DELTA", code=None)
            cluster.command("explain", "-", input=deep_type(depth), check=False)
            with flight(cluster) as connection, connection.cursor() as cursor:
                with contextlib.suppress(adbc.Error, pa.ArrowException, OSError):
                    cursor.execute(deep_type(depth))
                    cursor.fetch_arrow_table()


def forged_schema():
    field = '{"name":"n","type":"long","nullable":true,"metadata":{"x":[' + '{"a":0},' * 2_000_000 + "0]}}"
    metadata = {
        "id": "t",
        "format": {"provider": "parquet", "options": {}},
        "partitionColumns": [],
        "configuration": {},
    }
    return json.dumps({"metaData": metadata | {"schemaString": '{"type":"struct","fields":[' + field + "]}"}})


FORGED_COMMITS = {
    "numbers": lambda: '{"commitInfo": {"operation": "WRITE", "x": [' + "0," * 30_000_000 + "0]}}",
    "numbers in many actions": lambda: ('{"commitInfo": {"x": [' + "0," * 30_000 + "0]}}\n") * 1000,
    "objects": lambda: '{"commitInfo": {"x": [' + '{"a":0},' * 2_000_000 + "0]}}",
    "schema": forged_schema,
}


def append_over(cluster, table, commit):
    """Starts a job that reads and adds to the table, which gets the commit once the job has been planned."""
    deltalake.write_deltalake(table, pa.table({"n": [1]}))
    job = cluster.submit(f"COPY (SELECT * FROM '{table}') TO '{table}' STORED AS DELTA OPTIONS ('mode' 'append')")
    job.client.wait_until(lambda: cluster.events(job), "the job to be accepted")
    (table / "_delta_log" / f"{1:020}.json").write_text(commit)
    cluster.add_worker()
    return job


@pytest.mark.parametrize("kind", FORGED_COMMITS)
def test_a_forged_commit_kills_no_coordinator(tmp_path, kind):
    """Each of its values is a few bytes long, and takes many times that once it is parsed."""
    with Cluster(tmp_path, workers=0) as cluster:
        coordinator = cluster.coordinator.process.confine(384)
        job = append_over(cluster, tmp_path / "t", FORGED_COMMITS[kind]())
        wait_for(lambda: not job.client.running or not coordinator.running, "either to end")
        assert coordinator.running
        # A log that cannot be read takes no abort.
        assert "a file of its log cannot be decoded" in job.wait(75).stderr
        assert_serves(cluster)
        (tmp_path / "t" / "_delta_log" / f"{1:020}.json").unlink()
        wait_for_state(cluster, job, "failed")
    shutil.rmtree(tmp_path / "t")


def test_a_forged_commit_from_before_the_job_kills_no_coordinator(tmp_path, much_memory):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.coordinator.process.confine(384)
        cluster.run(APPEND.format(tmp_path / "t"))
        (tmp_path / "t" / "_delta_log" / f"{1:020}.json").write_text(FORGED_COMMITS["numbers"]())
        # A log that cannot be read takes no abort.
        job = cluster.submit(APPEND.format(tmp_path / "t"))
        assert "a file of its log cannot be decoded" in job.wait(75).stderr
        assert_serves(cluster)
        (tmp_path / "t" / "_delta_log" / f"{1:020}.json").unlink()
        wait_for_state(cluster, job, "failed")
    shutil.rmtree(tmp_path / "t")


@pytest.mark.parametrize("kind", ["honest", "padded"])
def test_a_large_commit_of_another_writer_is_followed_in_little_memory(tmp_path, kind):
    """The honest one is a compaction of very many files. Each action of the other is harmless by itself."""
    values = {f"column{number}": number for number in range(12)}
    add = {"path": "#.parquet", "size": 1, "partitionValues": {}, "modificationTime": 0, "dataChange": False}
    add["stats"] = json.dumps({"numRecords": 1, "minValues": values, "maxValues": values})
    line = json.dumps({"add": add} if kind == "honest" else {"commitInfo": {"x": [{"a": 0}] * 30}}) + "\n"
    with Cluster(tmp_path, workers=0) as cluster:
        coordinator = cluster.coordinator.process.confine(384)
        job = append_over(cluster, tmp_path / "t", "".join(line.replace("#", str(it)) for it in range(80_000)))
        wait_for(lambda: not job.client.running or not coordinator.running, "either to end")
        assert coordinator.running
        job.wait()
    shutil.rmtree(tmp_path / "t")


def peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


def test_jobs_that_commit_to_large_tables_at_once_do_not_add_up(tmp_path, much_memory):
    add = {"path": "#.parquet", "size": 1, "partitionValues": {}, "modificationTime": 0, "dataChange": True}
    line = json.dumps({"add": add}) + "\n"
    large = "".join(line.replace("#", str(number)) for number in range(160_000))

    def peak_with(count):
        tables = [tmp_path / f"{count}" / f"t{number}" for number in range(count)]
        with Cluster(tmp_path / f"{count}", workers=0, slots=4) as cluster:
            for table in tables:
                deltalake.write_deltalake(table, pa.table({"n": [1]}))
                (table / "_delta_log" / f"{1:020}.json").write_text(large)
            jobs = [cluster.submit(f"COPY (SELECT 2 AS n) TO '{table}' STORED AS DELTA") for table in tables]
            wait_for(lambda: all(cluster.events(job) for job in jobs), "the jobs to be accepted")
            cluster.add_worker()
            assert all("committed 1 row" in job.wait().stderr for job in jobs)
            peak = peak_mib(cluster.coordinator)
        shutil.rmtree(tmp_path / f"{count}")
        return peak

    alone, together = peak_with(1), peak_with(8)
    assert together < 3 * alone


HEAVY_COMMIT = (json.dumps({"commitInfo": {"note": "x" * 1000}}) + "\n") * 17_000


def submit_all(cluster, scripts, user=None):
    """Returns the jobs' ids. No client waits for them, so they can be many."""
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {TOKENS[user]}"} if user else {})
    with contextlib.closing(http.client.HTTPConnection(cluster.coordinator.address)) as connection:
        ids = []
        for script in scripts:
            connection.request("POST", "/api/jobs", json.dumps({"script": script}), headers)
            ids.append(json.load(connection.getresponse())["id"])
    return ids


def states(cluster):
    return [job["state"] for job in json.loads(cluster.get("/api/jobs") or "[]")]


@pytest.mark.long
def test_a_coordinator_resumes_more_jobs_than_a_usual_pool_has_threads(tmp_path):
    """Each asks its table at once."""
    deltalake.write_deltalake(tmp_path / "t", pa.table({"n": [1]}))
    with Cluster(tmp_path, workers=0, coordinator_arguments=["--max-queued", 2000]) as cluster:
        submit_all(cluster, [APPEND.format(tmp_path / "t")] * 900)
        wait_for(lambda: states(cluster).count("queued") == 900, "the jobs to be saved")
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.add_worker()
        cluster.submit("SELECT 7", options={"priority": 1}).wait(patience_s=120)


@pytest.mark.long
def test_the_clean_ups_of_many_jobs_do_not_stand_before_a_commit(tmp_path):
    """Each must read a large log, which takes five seconds."""
    with S3(tmp_path / "s3") as s3, Cluster(tmp_path, workers=1, slots=2, env=s3.env) as cluster:
        for table in (s3.bucket("data") / "t", tmp_path / "t"):
            deltalake.write_deltalake(table, pa.table({"n": [1]}))
            commit_file(table, 1).write_text(HEAVY_COMMIT)
        endless = copy("SELECT max(length(md5(value::text)))::bigint AS n FROM range(1000000000000)", "s3://data/t")
        jobs = submit_all(cluster, [endless] * 30)
        wait_for(lambda: states(cluster).count("running") == len(jobs), "the jobs to start")
        s3.misbehave(bandwidth=3.5, only=commit_file(table, 1).name)

        def put_away():
            return sum((cluster.state / "jobs" / job).exists() for job in jobs)

        # A cancel returns only when its table has the abort, so cancels in turn would leave no queue.
        with ThreadPoolExecutor(len(jobs)) as pool:
            pool.map(lambda job: cluster.command("cancel", job, check=False), jobs)
            wait_for(commit_file(s3.bucket("data") / "t", 3).exists, "two aborts")
            cluster.run(APPEND.format(tmp_path / "t"))
            assert put_away() < len(jobs) - 3
            s3.misbehave()
        wait_for(lambda: states(cluster).count("cancelled") == len(jobs), "the cancels to be final")


@pytest.mark.long
def test_a_large_table_on_a_slow_store_holds_up_no_commit_to_another_for_long(tmp_path):
    """Jobs take turns at large logs, and this store's is given up only after 90 s."""
    with S3(tmp_path / "s3") as s3, Cluster(tmp_path, workers=0, env=s3.env) as cluster:
        for table in (s3.bucket("data") / "t", tmp_path / "t"):
            deltalake.write_deltalake(table, pa.table({"n": [1]}))
            commit_file(table, 1).write_text(HEAVY_COMMIT)
        slow = cluster.submit(APPEND.format("s3://data/t"))
        slow.client.wait_until(lambda: cluster.events(slow), "the job to be accepted")
        s3.misbehave(bandwidth=0.03, only=commit_file(table, 1).name)
        cluster.add_worker()
        slow.client.wait_until(lambda: cluster.events(slow).of("task_finished"), "its commit to begin")
        cluster.submit(APPEND.format(tmp_path / "t")).wait(patience_s=75)
        assert slow.client.running


def test_a_commit_that_would_make_the_log_too_large_is_not_made(tmp_path, much_memory):
    """No reading could confirm it, so its job would never end, and no other job could use the table."""
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"n": [1]}))
    (padding := tmp_path / "padding").write_text(json.dumps({"commitInfo": {}}).ljust((1 << 20) - 1) + "\n")
    for version in range(1, 384):
        commit_file(table, version).hardlink_to(padding)
    room = (1 << 20) - commit_file(table, 0).stat().st_size - 100
    commit_file(table, 384).write_text(json.dumps({"commitInfo": {}}).ljust(room))
    with Cluster(tmp_path, workers=1) as cluster:
        # Its abort has no room either.
        assert "would be too large to replay" in cluster.run(APPEND.format(table), code=75).stderr
    assert not commit_file(table, 385).exists()


def test_a_commit_that_leaves_little_room_in_the_log_gets_a_checkpoint(tmp_path, much_memory):
    deltalake.write_deltalake(table := tmp_path / "t", pa.table({"n": [1]}))
    (padding := tmp_path / "padding").write_text(json.dumps({"commitInfo": {}}).ljust((1 << 20) - 1) + "\n")
    for version in range(1, 201):
        commit_file(table, version).hardlink_to(padding)
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(APPEND.format(table))
    assert commit_file(table, 201).with_suffix(".checkpoint.parquet").exists()


def test_an_urgent_script_that_was_evicted_waits_for_no_less_urgent_one(tmp_path, much_memory):
    """The others hold their memory for ever, and there are more of them than fit."""
    unused = f"CREATE VIEW v AS SELECT {many('#', 70_000)}"
    endless = f"{unused}; SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))"
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-memory", "256MiB", *NO_TIME_LIMIT]) as cluster:

        def evictions():
            return cluster.coordinator.process.output().count("will start again when there is room")

        def add_until(count, priority):
            """Adds endless scripts until so many have been evicted."""
            jobs = []
            while evictions() < count:
                assert len(jobs) < 40
                jobs.append(cluster.submit(endless, options={"priority": priority}))
                before = cluster.coordinator.process.cpu_s()
                wait_for(lambda: cluster.coordinator.process.cpu_s() > before + len(jobs) / 2, "it to grow")  # noqa: B023
            return jobs

        ordinary = add_until(1, priority=0)
        most_urgent = add_until(len(ordinary) + 1, priority=2)
        before, urgent = evictions(), cluster.submit(f"{unused}; SELECT 7 AS n", options={"priority": 1})
        wait_for(lambda: evictions() > before or not urgent.client.running, "the urgent script to be evicted")
        for job in most_urgent:
            cluster.command("cancel", job.id)
        assert urgent.wait(patience_s=100).rows["n"].to_pylist() == [7]


def test_a_crowd_of_scripts_that_are_hard_to_plan_shares_one_budget(tmp_path, much_memory):
    """Each holds much of its own limit until its time is up. Another user's is not made to wait behind them all."""
    unused = f"CREATE VIEW v AS SELECT {many('#', 70_000)}"
    slow = f"{unused}; SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))"
    limits = ["--planning-memory", "256MiB", "--planning-time", "2s"]
    with guarded_cluster(tmp_path, workers=1, coordinator_arguments=limits) as cluster:
        jobs, sizes = [cluster.submit(slow) for _ in range(40)], []
        wait_for(lambda: len(cluster.records("jobs")) == 40, "the jobs to be submitted")
        honest = cluster.submit(f"{unused}; SELECT 7 AS n", env=as_user("alice"))
        while any(job.client.running for job in jobs):
            sizes.append(cluster.coordinator.process.resident_bytes() >> 20)
            time.sleep(0.1)
        assert all("too much time to plan" in job.wait(2).stderr for job in jobs)
        assert statistics.median(sizes) < 2200
        assert honest.wait().rows["n"].to_pylist() == [7]
        ended = [job["id"] for job in sorted(cluster.records("jobs"), key=lambda job: job["ended_ms"])]
        assert honest.id in ended[:-3]


def heavy_files(table, count):
    """Long names stand in for millions of files, since each file's statistics repeat them three times."""
    columns = many(f"value AS {'c' * 25_000}#", 30)
    return f"""COPY (SELECT value AS k, repeat('x', 2000 + value % 2) AS pad, {columns} FROM range({count}))
               TO '{table}' STORED AS DELTA PARTITIONED BY (k)"""


@pytest.mark.long
def test_a_commit_that_is_too_heavy_to_decode_is_not_made(tmp_path, much_memory):
    """The files are within a job's limit. But no reading could confirm their commit, so the job would never end."""
    with Cluster(tmp_path, workers=1) as cluster:
        result = cluster.run(heavy_files(tmp_path / "t", 200), options={"task_bytes": 50_000}, code=1)
        assert "too large to replay with this commit" in result.stderr
    assert not commit_file(tmp_path / "t", 0).exists()
    shutil.rmtree(tmp_path)


@pytest.mark.long
def test_a_commit_that_fits_its_log_but_could_not_be_decoded_is_not_made(tmp_path, much_memory):
    """It has under 256 MiB, but the library takes all its actions apart at once."""
    with Cluster(tmp_path, workers=1) as cluster:
        result = cluster.run(heavy_files(tmp_path / "t", 105), options={"task_bytes": 50_000}, code=1)
        assert "cannot be decoded" in result.stderr and "the job's own commit, which was not made" in result.stderr
        assert not commit_file(tmp_path / "t", 0).exists()
        cluster.run(heavy_files(tmp_path / "smaller", 20), options={"task_bytes": 50_000})
        assert commit_file(tmp_path / "smaller", 0).stat().st_size > 32 << 20
    shutil.rmtree(tmp_path)


def test_a_job_that_writes_more_files_than_a_commit_can_list_fails_alone(tmp_path, much_memory):
    script = heavy_files(tmp_path / "t", 1500)
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.coordinator.process.confine(3000)
        assert (
            "more files than one commit can list" in cluster.run(script, options={"task_bytes": 50_000}, code=1).stderr
        )
        assert_serves(cluster)
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("kind", ["dictionary", "views in a list"])
def test_values_that_rows_share_are_not_multiplied_in_the_coordinator(tmp_path, much_memory, kind):
    value = "arrow_cast(repeat('x', 40000), 'Dictionary(Int32, Utf8)')"
    if kind == "views in a list":
        value = "[arrow_cast(repeat('x', 500) || value, 'Utf8View')]"
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.coordinator.process.confine(300)
        with flight(cluster) as connection, connection.cursor() as cursor:
            cursor.execute(f"SELECT {value} AS x FROM range(8192)")
            assert sum(len(batch) for batch in cursor.fetch_record_batch()) == 8192
    shutil.rmtree(cluster.state)


def test_a_row_that_is_too_large_to_store_fails_its_query(tmp_path, much_memory):
    with Cluster(tmp_path, workers=1, memory="2GiB") as cluster:
        job = cluster.submit("SELECT repeat('x', 270000000 + value) FROM range(1)")
        assert "a row of the result takes over" in job.wait(1, patience_s=120).stderr


def test_a_row_of_250_mib_is_given_whole_among_small_ones(tmp_path, much_memory):
    """It shares its part with the rows before it, and takes nearly all that the coordinator reads at a time."""
    lengths = [3 << 20, 250 << 20, 1]
    script = f"SELECT repeat('x', {lengths}[value + 1]) AS x FROM range(3)"
    with Cluster(tmp_path, workers=1, memory="3GiB") as cluster:
        assert [value.as_buffer().size for value in cluster.query(script).rows["x"]] == lengths
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize("request_line", ["PUT {rows}/0/part", "POST /api/explain"])
def test_requests_that_come_at_once_do_not_fill_the_coordinator(tmp_path, much_memory, request_line):
    """Every slot of a cluster may send rows faster than the state takes them, and a user's requests may be waiting."""
    rows = re.search(r'ROWS_PATH: &str = "(.*)"', (ROOT / "crates/protocol/src/control.rs").read_text())[1]
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {(8 << 20) + 1}"
    unfinished = f"{request_line.format(rows=rows)} HTTP/1.1\r\n{headers}\r\n\r\n".encode() + b" " * (8 << 20)

    def send(connection):
        with contextlib.suppress(OSError):
            connection.sendall(unfinished)

    with Cluster(tmp_path, workers=1) as cluster:
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(120) as senders:
            address = cluster.address.split(":")
            list(senders.map(send, [stack.enter_context(socket.create_connection(address, 4)) for _ in range(120)]))
            assert peak_mib(cluster.coordinator) < 600
        assert len(cluster.query(HASHES.format(300_000)).rows) == 300_000


def test_rows_that_nobody_reads_do_not_fill_the_coordinator(tmp_path, much_memory):
    with Cluster(tmp_path, workers=1, memory="2GiB") as cluster:
        job = cluster.query("SELECT repeat('x', 100000000 + value) FROM range(1)")
        with contextlib.ExitStack() as stack:
            for _ in range(24):
                connection = stack.enter_context(contextlib.closing(http.client.HTTPConnection(cluster.address)))
                connection.request("GET", f"/api/jobs/{job.id}/rows/1")
                assert stack.enter_context(connection.getresponse()).status in (200, 503)
            assert peak_mib(cluster.coordinator) < 1600
        assert len(cluster.query("SELECT repeat('x', 100000000 + value) FROM range(1)").rows) == 1
    shutil.rmtree(tmp_path)


def test_events_that_nobody_reads_do_not_fill_the_coordinator(tmp_path, much_memory):
    """A job of many tasks would be slow, so a small one's stored events are replaced by 40 MB of others."""
    line = json.dumps({"time_ms": 1, "event": "job_failed", "job": "j", "error": "x" * 1000}) + "\n"

    def ask(connection):
        connection.request("GET", f"/api/jobs/{job.id}/events")
        return connection.getresponse()

    with Cluster(tmp_path, workers=1) as cluster:
        job = cluster.query("SELECT 1")
        wait_for((cluster.state / "jobs" / job.id).exists, "the job to be archived")
        (cluster.state / "events" / job.id).write_bytes(pa.compress((line * 40_000).encode(), "zstd", asbytes=True))

        def gives_them_all():
            return cluster.event_lines(job, patience_s=60).count("\n") == 40_000

        wait_for(gives_them_all, "the stored events to be given")
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(30) as askers:
            connections = [http.client.HTTPConnection(cluster.address) for _ in range(30)]
            for response in askers.map(ask, [stack.enter_context(contextlib.closing(it)) for it in connections]):
                assert stack.enter_context(response).status in (200, 503)
            assert peak_mib(cluster.coordinator) < 700
        wait_for(gives_them_all, "the room to be given back")


def test_the_list_of_jobs_holds_only_the_start_of_a_long_script(cluster):
    job = cluster.query(script := f"SELECT 1 /* {'x' * 1_000_000} */")
    assert len(cluster.get("/api/jobs")) < 500_000
    assert cluster.records("status", job.id)[0]["script"] == script


def add_files(table, count):
    """They are only in the log."""
    add = {"size": 1, "partitionValues": {"k": "b" * 200, "p": "7"}, "modificationTime": 0, "dataChange": True}
    commit(table, *({"add": add | {"path": f"{number}.parquet"}} for number in range(count)))


@pytest.fixture
def partitioned(tmp_path):
    deltalake.write_deltalake(tmp_path / "t", pa.table({"k": ["a"], "p": [1], "n": [1]}), partition_by=["k", "p"])
    return tmp_path / "t"


def test_replace_where_kills_no_coordinator(tmp_path, partitioned):
    """The coordinator tests each of the table's files, and so would each successor."""
    add_files(partitioned, 30_000)
    row = "SELECT 'a' AS k, 1 AS p, 2 AS n"
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.coordinator.process.confine(400)
        cluster.run(copy(row, partitioned, replace_where=f"length(k || '{'x' * 15_000}') < 15100"))
        assert len(deltalake.DeltaTable(partitioned).file_uris()) == 30_001
        assert (
            "may use || only"
            in cluster.run(copy(row, partitioned, replace_where="k ||" * 50 + " k <> ''"), code=2).stderr
        )


@pytest.mark.parametrize("kind", ["joined", "chosen", pytest.param("deep", marks=pytest.mark.long)])
def test_the_filter_of_a_job_that_reads_its_own_table_kills_no_coordinator(tmp_path, partitioned, kind):
    """The coordinator tests the files that others have added meanwhile against it."""
    condition = {
        "joined": f"k || '{'x' * 500_000}' <> k",
        "chosen": f"CASE WHEN p < 9 THEN '{'x' * 500_000}' ELSE k END <> k",
        "deep": " AND ".join(f"p>-{number}" for number in range(5000)),
    }[kind]
    with Cluster(tmp_path, workers=0, coordinator_arguments=NO_TIME_LIMIT) as cluster:
        cluster.coordinator.process.confine(400)
        job = cluster.submit(copy(f"SELECT * FROM '{partitioned}' WHERE {condition}", partitioned, mode="append"))
        job.client.wait_until(lambda: cluster.events(job), "the job to be accepted")
        add_files(partitioned, 3000)
        cluster.add_worker()
        assert "conflicts with the rows that the job read" in job.wait(1).stderr


def test_a_tool_can_list_a_catalog_of_stacked_views(tmp_path):
    views = "".join(f"CREATE VIEW v{n + 1} AS SELECT * FROM v{n} WHERE a > 0;\n" for n in range(40))
    (catalog := tmp_path / "catalog.sql").write_text(f"CREATE VIEW v0 AS SELECT 7 AS a;\n{views}")
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--catalog", catalog]) as cluster:
        assert cluster.query("SELECT a FROM v40").rows["a"].to_pylist() == [7]
        with flight(cluster) as connection:
            assert "v40" in str(connection.adbc_get_objects(depth="tables").read_all().to_pylist())
        assert_serves(cluster)


@pytest.mark.parametrize("kind", ["table_name_filter", "db_schema_filter"])
def test_a_long_pattern_for_names_is_refused(tmp_path, much_memory, kind):
    (catalog := tmp_path / "catalog.sql").write_text("CREATE VIEW v AS SELECT 7 AS a;")
    with confined_cluster(tmp_path, coordinator_arguments=["--catalog", catalog]) as cluster:
        with flight(cluster) as connection, pytest.raises(adbc.Error, match="patterns and lists may be 4096 bytes"):
            connection.adbc_get_objects(depth="tables", **{kind: "_%" * 3_900_000}).read_all()


def test_scripts_that_were_given_up_do_not_add_up(tmp_path, much_memory):
    with confined_cluster(tmp_path, coordinator_mib=512) as cluster:
        for rows in range(2, 8):
            assert "too much memory to plan" in cluster.run(too_large_to_plan(rows), code=2).stderr
        assert cluster.coordinator.process.resident_bytes() < 500 << 20


def test_a_script_that_was_given_up_runs_once_its_view_is_mended(tmp_path):
    (catalog := tmp_path / "catalog.sql").write_text("CREATE VIEW v AS SELECT NULL::BIGINT[1000000000] IS NULL AS a;")
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--catalog", catalog]) as cluster:
        cluster.run("SELECT a FROM v", code=None)
        catalog.write_text("CREATE VIEW v AS SELECT 7 AS a;")
        assert cluster.query("SELECT a + 1 AS a FROM v").rows["a"].to_pylist() == [8]
        assert cluster.query("SELECT a FROM v").rows["a"].to_pylist() == [7]


@pytest.mark.long
def test_the_nightly_job_commits_while_hostile_scripts_are_thrown_at_its_cluster(tmp_path, data, much_memory):
    """The job is run again and again for half a minute, so that each script has time to do its harm."""
    (tmp_path / "t.csv").write_text("a\n1\n2\n")
    macros = "".join(f"CREATE FUNCTION f{n + 1}(x INT) RETURNS INT RETURN f{n}(x) + f{n}(x);" for n in range(40))
    scripts = [
        *[too_large_to_plan(2)] * 8,
        deep_type(150_000),
        endless_recursion(100),
        LONG_CALL,
        f"SELECT {many('count(DISTINCT a + #) AS c#', 4000)} FROM '{tmp_path}/t.csv'",
        "SELECT NULL::BIGINT[1000000000]",
        "SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))",
        "SELECT " + "(" * 50_000 + "1" + ")" * 50_000,
        f"CREATE FUNCTION f0(x INT) RETURNS INT RETURN x; {macros} SELECT f40(a) FROM '{tmp_path}/t.csv'",
        f"SELECT * FROM '{tmp_path}/{'{a,b}' * 60}.csv'",
        f"""COPY (SELECT 1 AS k, 2 AS n) TO '{tmp_path}/t' STORED AS DELTA PARTITIONED BY (k)
            OPTIONS ('replace_where' 'k = 1{" + 0" * 100_000}')""",
        "SELECT max(cardinality(range(value + 400000000))) FROM range(2)",
        "SELECT repeat('x', 270000000 + value) FROM range(1)",
    ]

    def through_flight(cluster):
        with flight(cluster) as connection, connection.cursor() as cursor:
            cursor.execute("SELECT arrow_cast(repeat('x', 40000), 'Dictionary(Int32, Utf8)') FROM range(8192)")
            return sum(len(batch) for batch in cursor.fetch_record_batch())

    with Cluster(tmp_path, workers=3, coordinators=2) as cluster, ThreadPoolExecutor() as background:
        for node in cluster.coordinators:
            node.process.confine(1024)
        hostile = [cluster.submit(script) for script in scripts]
        hostile.append(cluster.submit(f"SELECT count(*) FROM '{data.folder}/scans/'", options={"task_bytes": 8}))
        rows, deadline = background.submit(through_flight, cluster), time.monotonic() + 30
        parameters = {"input": data.folder, "output": tmp_path / "report"}
        while True:
            nightly = cluster.run(job_files("nightly"), parameters=parameters, options={"priority": 1})
            assert_same_rows(data.answer("nightly"), read_delta(parameters["output"]))
            assert not nightly.events.of("worker_lost") and not nightly.events.of("job_resumed")
            if time.monotonic() > deadline:
                break
        for job in hostile:
            cluster.command("cancel", job.id, check=False)
            assert job.wait(None).code in (0, 1, 2)
        assert rows.result() == 8192
        assert_serves(cluster)
    shutil.rmtree(cluster.state)


# Cancels and turns


def test_a_cancel_ends_planning(tmp_path):
    with Cluster(tmp_path, workers=1, coordinator_arguments=NO_TIME_LIMIT) as cluster:
        cpu_s = cluster.coordinator.process.cpu_s

        def is_idle():
            before = cpu_s()
            time.sleep(1)
            children = psutil.Process(cluster.coordinator.process.pid).children()
            return cpu_s() - before < 0.15 and all(it.cpu_times().user < 1 for it in children)

        job = cluster.submit("SELECT levenshtein(repeat('a', 1000000), repeat('b', 1000000))")
        wait_for(lambda: cpu_s() > 2, "planning to be under way")
        cluster.command("cancel", job.id)
        wait_for(is_idle, "planning to end", patience_s=30)


def assert_a_cancel_frees_the_only_slot(folder, script):
    with Cluster(folder, workers=1) as cluster:
        job = cluster.submit(script)
        wait_for(lambda: cluster.workers["w1"].process.cpu_s() > 2, "the task to be under way")
        cluster.command("cancel", job.id)
        cluster.submit("SELECT 7", options={"priority": 1}).wait(patience_s=30)


def test_a_cancelled_join_gives_its_slot_back(tmp_path):
    """On a key of one value, with a condition that seldom holds, the join gives no batch for many minutes."""
    choices = random.Random(1).choices
    for table in "ab":
        names = ("".join(choices(string.ascii_lowercase, k=20)) for _ in range(100_000))
        (tmp_path / f"{table}.csv").write_text("city,name\n" + "".join(f"Leeds,{name}\n" for name in names))
    script = f"""SELECT count(*) FROM '{tmp_path}/a.csv' a JOIN '{tmp_path}/b.csv' b
                 ON a.city = b.city AND levenshtein(a.name, b.name) < 3"""
    assert_a_cancel_frees_the_only_slot(tmp_path, script)


def test_a_cancelled_long_call_gives_its_slot_back(tmp_path):
    assert_a_cancel_frees_the_only_slot(tmp_path, LONG_CALL)


def test_scripts_whose_storage_hangs_keep_no_other_users_script_from_being_prepared(tmp_path):
    """They give their store up after 90 s."""
    with S3(tmp_path / "s3") as s3, guarded_cluster(tmp_path, workers=1, read=["s3://data"], env=s3.env) as cluster:
        s3.process.pause()
        for user in ("alice", "bob"):
            submit_all(cluster, ["SELECT * FROM 's3://data/t.csv'"] * 40, user)
        cluster.submit("SELECT 7").wait(patience_s=75)
        assert [job["state"] for job in cluster.records("jobs")].count("preparing") == 80


def test_one_users_explains_hold_up_nobody_else(tmp_path):
    """ADBC has each query described before it runs it, which takes a planner process as an EXPLAIN does."""
    body = f'{{"script": "SELECT {"cast(" * 45}"}}'
    headers = f"Authorization: Bearer {TOKENS['bob']}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    with (
        guarded_cluster(tmp_path, workers=1, coordinator_arguments=NO_TIME_LIMIT) as cluster,
        contextlib.ExitStack() as stack,
    ):
        for _ in range(70):
            explain = stack.enter_context(socket.create_connection(cluster.address.split(":")))
            explain.sendall(f"POST /api/explain HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n{body}".encode())
        planners = psutil.Process(cluster.coordinator.process.pid).children
        wait_for(lambda: sum(it.cpu_times().user > 0.2 for it in planners()) >= 8, "the EXPLAINs to be under way")
        timeouts = {f"adbc.flight.sql.rpc.timeout_seconds.{call}": "60" for call in ("query", "update", "fetch")}
        for user in ("alice", "bob"):
            with flight(cluster, user, **timeouts) as connection, connection.cursor() as cursor:
                cursor.execute("SELECT 7")
                assert cursor.fetchall() == [(7,)]
        cluster.command("explain", "-", "--token", TOKENS["alice"], input="SELECT 7")


# Rows that fill --state


@pytest.fixture
def small_disk(tmp_path):
    (disk := tmp_path / "disk").mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "tmpfs", disk], capture_output=True).returncode:
        pytest.skip("mounting a small disk needs root")
    yield disk
    subprocess.run(["umount", "--lazy", disk], check=True)


def stored_rows(cluster):
    return list(cluster.state.glob("rows/[0-9]*"))


def test_a_select_whose_rows_do_not_fit_in_the_state_fails_alone(tmp_path, small_disk):
    with Cluster(tmp_path, workers=2, state=small_disk / "state") as cluster:
        jobs = [cluster.submit("SELECT random() FROM range(100000000)"), cluster.submit(HASHES.format(20_000_000))]
        deadline = time.monotonic() + 110
        while any(job.client.running for job in jobs):
            assert time.monotonic() < deadline, "a query does not end"
            assert shutil.disk_usage(small_disk).free > 10e6, "the job log has no room"
            time.sleep(0.01)
        assert all("do not fit in the coordinator's --state" in job.wait(1).stderr for job in jobs)
        wait_for(lambda: not stored_rows(cluster), "their rows to be deleted", patience_s=60)
        assert len(cluster.query("SELECT * FROM range(1000000)").rows) == 1_000_000
        assert len(cluster.query(HASHES.format(300_000)).rows) == 300_000
        assert "standing by" not in cluster.coordinator.process.output()


def test_a_local_query_may_fill_most_of_its_disk_and_is_told_if_that_is_too_small(tmp_path, small_disk):
    arguments = ["--dir", small_disk]
    assert len(run_local(tmp_path, "SELECT random() FROM range(9000000)", arguments=arguments).rows) == 9_000_000
    assert "do not fit in --dir" in run_local(tmp_path, HASHES.format(20_000_000), arguments=arguments, code=1).stderr


def test_a_copy_waits_for_room_in_its_output_folder(tmp_path, small_disk):
    with Cluster(tmp_path, workers=2) as cluster:
        assert disks.fill(small_disk)
        job = cluster.submit(APPEND.format(small_disk / "t"))
        wait_for(lambda: not job.client.running or cluster.events(job).of("task_stopped"), "a write to fail")
        time.sleep(5)
        disks.free(small_disk)
        job.wait()
        assert read_delta(small_disk / "t")["n"].to_pylist() == [1]


def test_the_rows_of_a_cancelled_query_are_deleted_and_no_others(tmp_path):
    slow = "SELECT value, levenshtein(repeat('a', 100 + value % 2), repeat('b', 100)) FROM range(100000000)"
    with Cluster(tmp_path, workers=1) as cluster:
        done = cluster.query(HASHES.format(300_000))
        kept = set(stored_rows(cluster))
        job = cluster.submit(slow)
        wait_for(lambda: set(stored_rows(cluster)) > kept, "some rows to be stored")
        cluster.command("cancel", job.id)
        job.wait(1)
        wait_for(lambda: set(stored_rows(cluster)) == kept, "its rows to be deleted", patience_s=60)
        assert len(cluster.query(HASHES.format(300_000), id=done.id).rows) == 300_000


@pytest.mark.long
def test_a_query_whose_rows_the_state_refuses_fails_and_stops_no_other_job(tmp_path):
    """A limit on the size of files lets the job log be written, but no part of the rows."""
    cluster = Cluster(tmp_path, workers=1)
    cluster.coordinator.prefix = ["bash", "-c", 'trap "" XFSZ; ulimit -f 1024; exec "$@"', "-"]
    with cluster:
        cluster.run(APPEND.format(tmp_path / "t"))
        large = cluster.submit(HASHES.format(1_000_000))
        wait_for(lambda: cluster.events(large).of("task_started"), "the query to start")
        cluster.submit(APPEND.format(tmp_path / "t")).wait(patience_s=75)
        assert "did not store the rows in its --state" in large.wait(1).stderr


# Honest scripts


def test_five_views_of_three_with_queries_each_are_not_too_large(cluster):
    view = """CREATE VIEW v{1} AS WITH source AS (SELECT a FROM v{0}), cleaned AS (SELECT a + 1 AS a FROM source),
              final AS (SELECT a FROM cleaned) SELECT a FROM final;"""
    views = "".join(view.format(n, n + 1) for n in range(5))
    assert cluster.query(f"CREATE VIEW v0 AS SELECT 0 AS a; {views} SELECT a FROM v5").rows["a"].to_pylist() == [5]


def test_a_long_list_is_not_refused(cluster):
    script = "SELECT count(*) AS n FROM (SELECT unnest(generate_series(1, 200000)))"
    assert cluster.query(script).rows["n"].to_pylist() == [200_000]


def test_six_steps_of_case_are_planned_in_little_memory(cluster, tmp_path):
    (file := tmp_path / "in.csv").write_text("c,d\na,1\nb,2\nx03,2\nx51,2\n")
    for last_value, count in [("0", 4), ("a", 3), ("y03", 3), ("y51", 3), ("x03", 4)]:
        assert cluster.query(cleaning_steps(file, last_value)).rows["n"].to_pylist() == [count]
    assert cluster.query(cleaning_steps(file, "y03") + " AND d = 2").rows["n"].to_pylist() == [2]
    assert cluster.coordinator.process.resident_bytes() < 500 << 20


def test_a_filter_does_not_double_with_each_subquery_that_it_passes(cluster):
    query = "SELECT value AS x FROM range(3)"
    for _ in range(22):
        query = f"SELECT x + x AS x FROM ({query})"
    assert cluster.query(f"SELECT * FROM ({query}) WHERE x > 0 ORDER BY x").rows["x"].to_pylist() == [1 << 22, 1 << 23]


def test_a_job_waits_while_its_planner_cannot_start_threads(tmp_path):
    calls = FailingCalls(tmp_path, fail="thread planner", error=errno.EAGAIN)
    with Cluster(tmp_path, workers=1, coordinator_env=calls.env) as cluster:
        job = cluster.submit("SELECT 1")
        wait_for(lambda: "a planner process crashed" in cluster.coordinator.process.output(), "the first try")
        calls.heal()
        job.wait()


def test_a_job_waits_while_its_planner_gets_no_thread_to_list_its_files(tmp_path):
    """The first query leaves a planner that has started, but has not yet needed such a thread."""
    (file := tmp_path / "a.csv").write_text("n\n1\n")
    calls = FailingCalls(tmp_path, after="open */jobs/*first*", fail="thread planner", error=errno.EAGAIN)
    with Cluster(tmp_path, workers=1, coordinator_env=calls.env) as cluster:
        cluster.query("SELECT 1", id="first")
        wait_for((cluster.state / "jobs/first").exists, "the job to be archived")
        job = cluster.submit(f"SELECT * FROM '{file}'")
        wait_for(lambda: calls.struck, "a thread to be refused")
        calls.heal()
        job.wait()


def test_a_coordinator_that_is_short_of_threads_as_it_starts_serves_afterwards(tmp_path):
    (catalog := tmp_path / "catalog.sql").touch()
    calls = FailingCalls(tmp_path, fail="thread coordinator", after="open */catalog.sql", error=errno.EAGAIN)
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--catalog", catalog]) as cluster:
        cluster.coordinator.process.kill()
        process = cluster.coordinator.start(calls.env).process
        process.wait_until(lambda: "folder.rs" in process.output(), "a call to --state not to get a thread")
        calls.heal()
        assert cluster.query("SELECT 1 AS n").rows["n"].to_pylist() == [1]


def test_a_catalog_that_no_planner_could_check_is_checked_again(tmp_path):
    (catalog := tmp_path / "catalog.sql").write_text("CREATE VIEW answer AS SELECT 1 AS n")
    calls = FailingCalls(tmp_path, hold="thread planner")
    with Cluster(tmp_path, 1, coordinator_arguments=["--catalog", catalog], coordinator_env=calls.env) as cluster:
        (tmp_path / "new.sql").write_text("CREATE VIEW answer AS SELECT 2 AS n")
        (tmp_path / "new.sql").rename(catalog)

        def has_given_up():
            for planner in psutil.Process(cluster.coordinator.process.pid).children():
                with contextlib.suppress(psutil.NoSuchProcess):
                    planner.kill()
            return "the previous one is in force" in cluster.coordinator.process.output()

        wait_for(has_given_up, "the check to fail")
        calls.heal()
        result = cluster.query("SELECT n FROM answer")
        assert result.rows["n"].to_pylist() == [2] and "catalog" not in result.stderr


@pytest.mark.parametrize("limit, code", [(24, 2), (48, 2), (74, 0)])
def test_a_local_run_ends_whatever_its_limit_on_open_files(tmp_path, limit, code):
    (script := tmp_path / "query.sql").write_text("SELECT 1")
    command = ["sh", "-c", f'ulimit -n {limit}; exec "$@"', "sh", REWEAVE, "run", script, "--workers", "2"]
    with Process(command, tmp_path / "run.log") as run:
        assert run.wait(60) == code and ("open files" in run.output()) == bool(code)


def test_the_version_covers_every_crate_that_a_worker_uses():
    def used_by(crate):
        manifest = (ROOT / "crates" / crate / "Cargo.toml").read_text().split("[dev-dependencies]")[0]
        return {crate}.union(*map(used_by, re.findall(r"^reweave-(\w+)", manifest, re.MULTILINE)))

    listed = re.search(r"const CRATES[^=]*=([^;]*);", (ROOT / "crates/protocol/build.rs").read_text())[1]
    assert used_by("worker") <= set(re.findall(r"\w+", listed))
