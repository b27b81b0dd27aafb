"""No fault of a worker may hold a job for ever, or fail one that the other workers could finish."""

import time

import pyarrow as pa
import pyarrow.parquet as pq
from faults.sickness import SickFiles
from harness import Cluster, wait_for

# A stall is then waited out for 5 s, and not for 25.
SHORT_GRACE = ["--grace", "9s"]
SMALL_TASKS = {"task_bytes": 200_000}


def add_sick_worker(cluster, call, files=None, error=0):
    """By default the files are all those on its own disk. Returns its name and its sickness."""
    node = cluster.add_worker(start=False)
    sickness = SickFiles(cluster.folder, call, (files or "{name}/*").format(name=node.name), error)
    sickness.start(node)
    wait_for(lambda: node.name in states(cluster), f"{node} to join")
    return node.name, sickness


def states(cluster):
    return {worker["name"]: worker["state"] for worker in cluster.records("workers")}


def ends_within(job, seconds):
    end = time.monotonic() + seconds
    while job.client.running and time.monotonic() < end:
        time.sleep(0.1)
    return not job.client.running


def answer(result):
    return result.rows[0][0].as_py()


def table(folder, files=12, each=20_000):
    (folder / "in").mkdir()
    for number in range(files):
        keys = range(number * each, (number + 1) * each)
        pq.write_table(pa.table({"k": keys, "g": [key % 1000 for key in keys]}), folder / "in" / f"{number}.parquet")
    return folder / "in"


def shuffle(folder):
    """A job whose scans write to the workers' disks. Its answer is 240000."""
    return f"SELECT count(DISTINCT k) FROM '{table(folder)}/'"


# Disks that hang


def test_a_disk_that_hangs_for_20_seconds_reruns_nothing_though_its_thread_is_charged_some_cpu(tmp_path):
    """One stall is charged once, whatever the waiting thread seems to do meanwhile."""
    with Cluster(tmp_path) as cluster:
        _, sickness = add_sick_worker(cluster, "write")
        sickness.make_noisy()
        job = cluster.submit(shuffle(tmp_path), options=SMALL_TASKS)
        wait_for(sickness.struck, "the disk to hang")
        ends_within(job, 20)
        sickness.heal()
        events = job.wait(patience_s=30).events
    assert not events.reruns(), events.of("worker_suspected")


def test_a_stuck_worker_stays_stuck_while_its_disk_hangs(tmp_path):
    """A stall ends only when its call does: not with some CPU time, nor with a pause of its worker."""
    with Cluster(tmp_path, coordinator_arguments=SHORT_GRACE) as cluster:
        sick, sickness = add_sick_worker(cluster, "write")
        assert answer(cluster.query(shuffle(tmp_path), options=SMALL_TASKS)) == 240_000

        def states_during(seconds):
            seen, end = set(), time.monotonic() + seconds
            while time.monotonic() < end:
                seen.add(states(cluster)[sick])
                time.sleep(0.1)
            return seen

        sickness.make_noisy()
        assert states_during(8) == {"stuck"}
        cluster.workers[sick].process.pause()
        assert states_during(3.5) == {"stuck"}
        cluster.workers[sick].process.resume()
        assert states_during(3) == {"stuck"}
        sickness.heal()
        wait_for(lambda: states(cluster)[sick] == "ready", "the worker to be readmitted")


def test_a_job_ends_when_a_workers_disk_hangs_on_the_input_that_it_fetched(tmp_path):
    """The worker's attempts wait after their fetches and before their slot, so it neither computes nor fetches."""
    source = table(tmp_path, files=16, each=100_000)
    ranked = f"SELECT row_number() OVER (PARTITION BY g ORDER BY md5(CAST(k AS VARCHAR))) AS n FROM '{source}/'"
    with Cluster(tmp_path, memory="400MiB", coordinator_arguments=SHORT_GRACE) as cluster:
        add_sick_worker(cluster, "read", "{name}/*staged")
        job = cluster.submit(f"SELECT max(n) FROM ({ranked})", options={"task_bytes": 2_000_000})
        assert answer(job.wait(patience_s=60)) == 1600


def test_a_job_ends_when_two_disks_of_three_hang(tmp_path):
    """Workers that share a machine share its disk, so most may hang together. One sound worker is enough."""
    with Cluster(tmp_path, workers=1, coordinator_arguments=SHORT_GRACE) as cluster:
        add_sick_worker(cluster, "write")
        add_sick_worker(cluster, "write")
        assert answer(cluster.submit(shuffle(tmp_path), options=SMALL_TASKS).wait(patience_s=60)) == 240_000
