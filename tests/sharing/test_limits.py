"""A job is held to its `timeout` and `max_cpu`, all its CPU is counted, and its status says who is in its way."""

import time

import duckdb
import pytest
from faults.mounts import worker_with_disk
from harness import Cluster, reweave, wait_for
from harness.clients import ENDLESS, TOKENS, as_user, flight, guarded_cluster
from harness.samples import work, write_hashes
from harness.site import Site

SLOW = "SELECT s FROM t WHERE levenshtein(repeat(s, 70), repeat(s || 'x', 70)) = 0"


def status(cluster, job):
    listed = cluster.command("status", job.id, "--json", check=False)
    return cluster.records("status", job.id)[0] if listed.returncode == 0 else {}


def runaway(cluster, tasks, name="input", **how):
    """Each of its tasks takes minutes."""
    options = {"task_bytes": 1} | how.pop("options", {})
    return cluster.submit(work(cluster.folder / name, tasks, 60_000, SLOW), options=options, **how)


def cpu_ms_of_workers(cluster):
    return 1000 * sum(node.process.cpu_s() for node in cluster.workers.values())


def test_a_cancelled_job_reports_the_cpu_that_it_used(tmp_path):
    with Cluster(tmp_path, 2) as cluster:
        job = runaway(cluster, 2)
        wait_for(lambda: cpu_ms_of_workers(cluster) > 12_000, "the tasks to compute")
        cluster.command("cancel", job.id)
        ended = status(cluster, job)
        assert not job.wait(1).events.of("task_finished")
        assert 9_000 < sum(stage["cpu_ms"] for stage in ended["stages"]) == ended["cpu_ms"] < 16_000
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        assert wait_for(lambda: status(cluster, job), "the restart")["cpu_ms"] > 9_000


def test_a_finished_task_counts_once(cluster, tmp_path):
    result = cluster.run(work(tmp_path / "input", 3, 6_000), options={"task_bytes": 1})
    if not result.events.reruns():
        assert status(cluster, result)["cpu_ms"] == sum(it["cpu_ms"] for it in result.events.of("task_finished")) > 0


def test_the_cpu_of_a_lost_attempt_outlasts_a_takeover(tmp_path):
    with Cluster(tmp_path, 1, coordinators=2) as cluster:
        job = runaway(cluster, 1)
        used = wait_for(lambda: (ms := status(cluster, job).get("cpu_ms", 0)) > 3000 and ms, "the task to compute")
        cluster.workers["w1"].process.kill()
        wait_for(lambda: cluster.events(job).of("task_stopped"), "the loss")
        # The figure is logged within a fifth of a second, and at the latest with the next job.
        time.sleep(1)
        cluster.run("SELEC", code=2)
        cluster.coordinator.process.kill()
        wait_for(lambda: cluster.events(job).of("job_resumed"), "the takeover")
        assert status(cluster, job)["cpu_ms"] >= used


@pytest.mark.parametrize("limit", ["timeout", "max_cpu"])
def test_a_job_past_its_limit_fails_and_commits_nothing(cluster, tmp_path, limit):
    def write(query):
        return f"COPY ({query}) TO '{tmp_path}/out' STORED AS DELTA"

    cluster.run(write("SELECT 'old' AS x"), options={limit: "10m"})
    result = cluster.run(write(ENDLESS), options={limit: "2s"}, code=1)
    ended = status(cluster, result)
    assert f"its {limit} of 2.0 s" in result.stderr and (ended["state"], ended["code"]) == ("failed", limit)
    assert (ended["cpu_ms"] if limit == "max_cpu" else ended["ended_ms"] - ended["submitted_ms"]) >= 2000
    assert cluster.query(f"FROM '{tmp_path}/out'").rows.to_pylist() == [{"x": "old"}]
    wait_for(lambda: not any(worker["running"] for worker in cluster.records("workers")), "the slots to be free")
    cluster.run(write("SELECT 'new' AS x"), id=result.id, arguments=["--retry-failed"])


def test_a_timeout_counts_from_the_submission_through_the_queue_and_a_takeover(tmp_path):
    with Cluster(tmp_path, 0, coordinators=2) as cluster:
        job = cluster.submit("SELECT 1", options={"timeout": "20s"})
        queued = wait_for(lambda: (it := status(cluster, job)).get("state") == "queued" and it, "the job")
        cluster.coordinator.process.kill()
        assert job.wait(1).events.of("job_resumed")
        ended = status(cluster, job)
        assert (ended["code"], ended["submitted_ms"]) == ("timeout", queued["submitted_ms"])


def test_no_timeout_denies_an_earlier_commit(tmp_path):
    script = f"COPY (SELECT 1 AS x) TO '{tmp_path}/out' STORED AS DELTA"
    with Cluster(tmp_path / "first", 1) as cluster:
        cluster.run(script, id="night")
    with Cluster(tmp_path / "second", 0) as cluster:
        assert "had already committed" in cluster.run(script, id="night", options={"timeout": "1ms"}).stderr


def test_no_option_lifts_a_users_limit(tmp_path):
    cluster = guarded_cluster(tmp_path, workers=1)
    lines = "alice {alice} max_cpu=1s\nbob {bob} timeout=2s priority=1 max_cpu=1h\nadmin {admin} admin\n"
    (tmp_path / "users").write_text(lines.format(**TOKENS))
    with cluster:
        for user, options, error in [
            ("alice", {}, "max_cpu of 1.0 s"),
            ("alice", {"max_cpu": "1h"}, "max_cpu of 1.0 s"),
            ("bob", {"priority": 1}, "timeout of 2.0 s"),
            ("bob", {"timeout": "500ms"}, "timeout of 500 ms"),
        ]:
            assert error in cluster.run(ENDLESS, env=as_user(user), options=options, code=1).stderr
        refusal = pytest.raises(Exception, match="max_cpu of 1.0 s")
        with flight(cluster, "alice") as connection, connection.cursor() as cursor, refusal:
            cursor.execute(ENDLESS)
            cursor.fetchall()
        assert cluster.query("SELECT 1 AS x", env=as_user("alice")).rows.num_rows == 1


@pytest.mark.parametrize(
    "words", ["max_cpu=1s", "t0ken max_cpu=ten", "t0ken max_cpu=1s max_cpu=1h", "t0ken timeout=0s"]
)
def test_a_faulty_limit_in_the_users_file_is_refused(tmp_path, words):
    (tmp_path / "users").write_text(f"ada {words}\n")
    flags = ["--state", tmp_path / "state", "--users", tmp_path / "users", "--listen", "127.0.0.1:0", "--insecure"]
    started = reweave("coordinator", *flags, check=False)
    assert started.returncode == 2 and "users:1" in started.stderr


@pytest.mark.parametrize("name", ["timeout", "max_cpu", "deadline"])
@pytest.mark.parametrize("value", ["10", "0s", "10M", "-5m", "06:00", "2027-01-05T06:00:00"])
def test_a_span_that_could_mean_two_things_is_refused(cluster, name, value):
    assert f"option {name} must be" in cluster.run("SELECT 1", options={name: value}, code=2).stderr


def test_a_join_that_must_pass_the_limit_never_starts(cluster, tmp_path):
    scans = tmp_path / "scans.parquet"
    duckdb.sql(f"COPY (SELECT i AS id, i % 2 AS hub, sin(i) AS lat FROM range(2000000) r(i)) TO '{scans}'")
    options = {"max_cpu": "2m", "broadcast_limit": 0}
    join = f"FROM '{scans}' a JOIN '{scans}' b ON a.hub = b.hub"
    result = cluster.run(f"SELECT count(*) {join} WHERE sin(a.lat * b.lat) > 0.8", options=options, code=1)
    assert "a join would take at least" in result.stderr and "hub = " in result.stderr
    assert not [stage for stage in result.events.of("stage_planned") if "join" in stage["title"]]
    # These make few of those pairs.
    assert cluster.query(f"SELECT a.id, b.id AS other {join} LIMIT 3", options=options).rows.num_rows == 3
    near = f"SELECT count(*) AS n {join} AND b.id BETWEEN a.id AND a.id + 1"
    assert cluster.query(near, options=options).rows.to_pylist() == [{"n": 2_000_000}]


def test_a_job_is_told_whose_jobs_hold_the_slots(tmp_path):
    with guarded_cluster(tmp_path, workers=2) as cluster:
        first = runaway(cluster, 2, "public", id="careless", env=as_user("bob"))
        wait_for(lambda: status(cluster, first).get("slots") == 2, "the query to have every slot")
        assert status(cluster, first)["waiting_for"] is None
        job = cluster.submit("SELECT 1", options={"priority": -1}, env=as_user("alice"))
        words = "waiting for slots: it has 0 of 2, and bob/careless holds 2"
        wait_for(lambda: words in job.client.output(), "the progress to say so")
        assert words in cluster.command("status", job.id).stdout
        assert words.removeprefix("waiting for ") in [it["waiting_for"] for it in cluster.records("jobs")]
        cluster.command("cancel", "bob/careless")
        job.wait()
        assert status(cluster, job)["waiting_for"] is None


def test_a_queued_job_is_told_whose_jobs_run(tmp_path):
    with Cluster(tmp_path, 1, coordinator_arguments=["--max-running", 1]) as cluster:
        first = runaway(cluster, 1, id="careless")
        wait_for(lambda: status(cluster, first).get("slots"), "the query to run")
        job = cluster.submit("FROM range(1)")
        words = "other jobs to finish: careless holds 1 slot"
        wait_for(lambda: status(cluster, job).get("waiting_for") == words, "the status to say so")


def test_a_job_is_told_whose_jobs_fill_the_disks(tmp_path):
    """The first job's rows wait on the disk for its slow tasks, and leave too little room for the second's."""
    write_hashes(tmp_path / "t", 2)
    ranked = "SELECT c0, rank() OVER (ORDER BY {}) AS n FROM './t'"
    slow = "levenshtein(repeat(c0, 70), repeat(c0 || n, 70)) = 0"
    with Site(tmp_path) as cluster:
        cluster.coordinator("--overflow", "none")
        worker_with_disk(cluster, "w0", "24m", "--slots", 2, "--memory", "1GiB")
        cluster.submit(
            "careless", f"SELECT count(*) FROM ({ranked.format('c0')}) WHERE {slow}", "--option=partitions=40"
        )

        def told():
            return [it["waiting_for"] or "" for it in cluster.ask("status", "second")]

        def is_ranking():
            return any("window" in stage["title"] for it in cluster.ask("status", "careless") for stage in it["stages"])

        wait_for(is_ranking, "the first job to fill the disk")
        cluster.submit("second", f"SELECT max(c0 || n) FROM ({ranked.format('c1')})")
        words = "room on the disks: 1 is full, and careless holds"
        wait_for(lambda: any(it.startswith(words) and it.endswith("MiB") for it in told()), "the status", 40)
