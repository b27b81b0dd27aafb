"""One job does not starve, fail or set back another."""

import os
import threading
import time

import duckdb
import pytest
from faults import disks
from harness import Cluster, wait_for
from harness.clients import as_user, guarded_cluster
from harness.open_bugs import open_bug
from harness.samples import work
from harness.warehouse import Session


def at(priority):
    return {"priority": priority, "task_bytes": 1}


def test_a_newcomer_of_a_far_lower_priority_does_not_take_every_slot(tmp_path):
    """Until one of its tasks has finished, nobody knows what a job's tasks cost."""
    urgent, idle = work(tmp_path / "urgent", 2000, 300), work(tmp_path / "idle", 12, 100_000)
    with Cluster(tmp_path, 1, slots=4, memory="2GiB") as cluster:
        job = cluster.submit(urgent, options=at(1))
        wait_for(lambda: len(cluster.events(job).of("task_finished")) > 30, "the urgent job to run")
        cluster.workers["w1"].process.pause()
        other = cluster.submit(idle, options=at(-3))
        wait_for(lambda: cluster.events(other).of("stage_planned"), "the other job")
        cluster.add_worker()

        def starts(job):
            return len(cluster.events(job).of("task_started", worker="w2"))

        wait_for(lambda: starts(other) >= 4 or starts(job) >= 8, "the new worker's first tasks")
        assert starts(other) < 4, "the newcomer took every slot"


@open_bug("promise", shows="the newcomers took every slot")
def test_several_newcomers_of_a_far_lower_priority_do_not_take_every_slot(tmp_path):
    urgent, idle = work(tmp_path / "urgent", 2000, 300), [work(tmp_path / f"idle{it}", 1, 100_000) for it in range(6)]
    with Cluster(tmp_path, 1, slots=4, memory="2GiB") as cluster:
        job = cluster.submit(urgent, options=at(1))
        wait_for(lambda: len(cluster.events(job).of("task_finished")) > 30, "the urgent job to run")
        cluster.workers["w1"].process.pause()
        others = [cluster.submit(it, options={"priority": -3, "task_bytes": 100_000}) for it in idle]
        wait_for(lambda: all(cluster.events(it).of("stage_planned") for it in others), "the other jobs")
        cluster.add_worker()

        def starts(*jobs):
            return sum(len(cluster.events(it).of("task_started", worker="w2")) for it in jobs)

        wait_for(lambda: starts(*others) >= 4 or starts(job) >= 100, "the new worker's first tasks")
        assert starts(*others) < 4, "the newcomers took every slot"


def test_a_small_query_that_has_lost_its_worker_is_not_passed_over_for_ever(tmp_path):
    def overtakers(folder, kills):
        """How many later queries of bob's ran before alice's task was started, up to 300."""
        urgent, hers = work(folder / "public/urgent", 6000, 600), work(folder / "public/hers", 1, 6000)
        cores = sorted(os.sched_getaffinity(0))
        with guarded_cluster(folder, workers=0) as cluster:
            for _ in range(9):
                node = cluster.add_worker(start=False)
                node.prefix = ["taskset", "-c", ",".join(map(str, cores[-4:]))]
                node.start()
            cluster.wait_for_workers()

            def events(job, kind):
                return [it for it in cluster.records("events", job.id) if it["event"] == kind]

            nightly, done, stop = cluster.submit(urgent, options=at(1)), [], threading.Event()

            def dashboard():
                with Session(cluster, "bob") as sql:
                    while not stop.is_set():
                        done.append(sql(f"SELECT max(s) FROM '{folder}/public/urgent/0.csv.gz'"))

            threads = [threading.Thread(target=dashboard) for _ in range(3)]
            try:
                time.sleep(3)
                for thread in threads:
                    thread.start()
                wait_for(lambda: len(done) > 20, "bob's queries")
                job = cluster.submit(hers, options=at(0), env=as_user("alice"))
                wait_for(lambda: cluster.command("status", job.id, check=False).returncode == 0, "alice's query")
                if kills:
                    first = wait_for(lambda: events(job, "task_started"), "alice's task")[0]
                    cluster.workers[first["worker"]].process.kill()
                before = len(done)
                wait_for(lambda: len(events(job, "task_started")) > kills or len(done) > before + 300, "a start")
                assert nightly.client.running
                return len(done) - before
            finally:
                stop.set()
                for thread in threads:
                    thread.join()

    assert overtakers(tmp_path / "control", False) < 300
    # A gap in bob's stream now and then lets her task through.
    for turn in range(3):
        assert overtakers(tmp_path / f"trigger{turn}", True) < 300


def test_a_neighbour_does_not_delete_the_saved_outputs_of_a_live_job(tmp_path):
    def lost_outputs(folder, retention):
        script = work(folder / "t", 40, 300, "SELECT s, max(md5(repeat(s, 3000))) FROM t GROUP BY s")
        overflow = ["--overflow", folder / "overflow"]
        with Cluster(folder / "ours", 1, coordinator_arguments=overflow) as ours:
            job = ours.submit(script, options={"task_bytes": 10_000})
            wait_for(lambda: len(ours.events(job).of("task_finished")) > 5, "some outputs")
            ours.workers["w1"].process.signal(15)
            ours.workers["w1"].process.wait()
            assert ours.events(job).of("output_saved")
            with Cluster(folder / "theirs", 0, coordinator_arguments=[*overflow, "--retention", retention]):
                time.sleep(5)
            ours.add_worker()
            return len(job.wait().events.of("saved_output_lost"))

    assert lost_outputs(tmp_path / "control", "1h") == 0
    assert lost_outputs(tmp_path / "trigger", "2s") == 0, "saved outputs were lost"


def test_a_neighbour_spares_a_live_job_that_has_saved_nothing_for_days(tmp_path):
    script = work(tmp_path / "t", 40, 300, "SELECT s, max(md5(repeat(s, 3000))) FROM t GROUP BY s")
    overflow = ["--overflow", saved := tmp_path / "overflow"]
    with Cluster(tmp_path / "ours", 1, coordinator_arguments=overflow) as ours:
        job = ours.submit(script, options={"task_bytes": 10_000})
        wait_for(lambda: len(ours.events(job).of("task_finished")) > 5, "some outputs")
        ours.workers["w1"].process.signal(15)
        ours.workers["w1"].process.wait()
        (abandoned := saved / "_reweave_overflow/1/1").mkdir(parents=True)
        (abandoned / "0-0-0-0").touch()
        long_ago = time.time() - 2 * 86400
        for file in saved.glob("*/*/*/*-0"):
            os.utime(file, (long_ago, long_ago))
        # The end of any job brings the next sweep forward.
        ours.run("SELECT missing", code=2)
        wait_for(lambda: not abandoned.exists(), "a sweep")
        wait_for(lambda: any(it.stat().st_mtime > long_ago + 1 for it in saved.glob("*/*/*/live-0")), "a sign of life")
        with Cluster(tmp_path / "theirs", 0, coordinator_arguments=overflow):
            time.sleep(3)
        ours.add_worker()
        assert not job.wait().events.of("saved_output_lost")


@pytest.mark.skipif(os.geteuid() != 0, reason="small disks need root")
def test_an_urgent_task_that_no_disk_can_hold_fails_alone(tmp_path):
    def codes(folder, priority):
        sound = work(
            folder / "sound", 80, 900, "SELECT s, rank() OVER (PARTITION BY md5(repeat(s, 3000)) ORDER BY s) FROM t"
        )
        huge = work(folder / "huge", 1, 400_000, "SELECT s, rank() OVER (PARTITION BY s ORDER BY s) FROM t")
        with Cluster(folder, 0) as cluster:
            for _ in range(2):
                node = cluster.add_worker(start=False)
                node.prefix = disks.for_one_process(node.folder, "8m")
                node.start()
            cluster.wait_for_workers()
            job = cluster.submit(sound, options={"task_bytes": 30_000})
            wait_for(lambda: len(cluster.events(job).of("task_finished")) > 10, "some outputs")
            doomed = cluster.run(huge, options={"priority": priority}, code=1)
            assert "fills every disk" in doomed.stderr
            result = job.wait(None)
            return result.code, result.stderr.partition("error: ")[2]

    assert codes(tmp_path / "control", 0) == (0, "")
    code, error = codes(tmp_path / "trigger", 1)
    assert code == 0, error


def add_small_disks(cluster, count):
    for _ in range(count):
        node = cluster.add_worker(start=False)
        node.prefix = disks.for_one_process(node.folder, "8m")
        node.start()
    cluster.wait_for_workers()


def distinct_hashes(folder, files, rows):
    folder.mkdir()
    for number in range(files):
        numbers = f"range({number * rows}, {(number + 1) * rows}) r(i)"
        duckdb.sql(f"COPY (SELECT 'x' || md5(i::text) s FROM {numbers}) TO '{folder}/{number}.csv.gz'")
    return f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{folder}';"


@pytest.mark.skipif(os.geteuid() != 0, reason="small disks need root")
def test_an_urgent_job_of_small_tasks_that_the_disks_cannot_hold_fails_alone(tmp_path):
    ranks = "FROM (SELECT s, rank() OVER (PARTITION BY s ORDER BY s) r FROM t)"
    sound = distinct_hashes(tmp_path / "sound", 60, 6000) + f"SELECT max(md5(repeat(s || r::varchar, 600))) {ranks}"
    huge = distinct_hashes(tmp_path / "huge", 120, 12_000) + f"SELECT max(r) {ranks}"
    with Cluster(tmp_path, 0, coordinator_arguments=["--grace", "10s", "--overflow", "none"]) as cluster:
        add_small_disks(cluster, 3)
        job = cluster.submit(sound, options={"task_bytes": 30_000})
        wait_for(lambda: cluster.events(job).of("task_finished", stage=1), "some outputs")
        cluster.run(huge, options={"priority": 1, "task_bytes": 200_000}, code=1)
        result = job.wait(None)
        assert result.code == 0, result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="small disks need root")
def test_a_job_tells_that_it_was_set_aside(tmp_path):
    query = "SELECT s, rank() OVER (PARTITION BY {} ORDER BY s) FROM t".format
    sound = work(tmp_path / "sound", 80, 900, query("md5(repeat(s, 3000))"))
    huge = work(tmp_path / "huge", 1, 400_000, query("s"))
    with Cluster(tmp_path, 0) as cluster:
        add_small_disks(cluster, 2)
        job = cluster.submit(sound, options={"task_bytes": 30_000})
        wait_for(lambda: len(cluster.events(job).of("task_finished")) > 10, "some outputs")
        cluster.run(huge, options={"priority": 1}, code=1)
        assert "set aside" in job.wait(0).stderr, "its owner was not told"
