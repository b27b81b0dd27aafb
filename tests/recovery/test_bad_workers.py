"""No fault of a worker may hold a job for ever, or fail one that the other workers could finish."""

import contextlib
import ctypes
import errno
import os
import random
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import deltalake
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from faults import disks
from faults.calls import FailingCalls
from faults.sickness import SickFiles
from harness import REWEAVE, Cluster, Process, read_delta, wait_for
from harness.commits import crash_at
from harness.open_bugs import open_bug

# A stall is then waited out for 5 s, and not for 25.
SHORT_GRACE = ["--grace", "9s"]
SMALL_TASKS = {"task_bytes": 200_000}
# One task for each file.
ONE_FILE_EACH = {"task_bytes": 500_000}
ENDLESS = "SELECT max(md5(CAST(value AS VARCHAR))) FROM generate_series(1, 1000000000000)"

mounts = pytest.mark.skipif(
    subprocess.run("unshare --mount true", shell=True, capture_output=True, check=False).returncode != 0,
    reason="this needs a mount namespace",
)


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


def long_tasks(folder, count):
    """A script of so many tasks, each of which computes for seconds. Its answer is `count * 40000`."""
    test = "levenshtein(repeat(md5(CAST(k AS VARCHAR)), 8), repeat('reweave', 120)) > 0"
    return f"SELECT count(*) FROM '{numbers(folder, count)}/' WHERE {test}"


def numbers(folder, files):
    (folder / "in").mkdir()
    for number in range(files):
        pq.write_table(pa.table({"k": range(40_000)}), folder / "in" / f"{number}.parquet", compression="none")
    return folder / "in"


def start_endless(cluster):
    job = cluster.submit(ENDLESS)
    wait_for(lambda: cluster.events(job).of("task_started"), "a long task to start")
    return job


def add_worker(cluster, *arguments, prefix=()):
    node = cluster.add_worker(start=False)
    node.arguments += arguments
    node.prefix = list(prefix)
    return node.start()


def address_of(listener):
    return f"127.0.0.1:{listener.getsockname()[1]}"


def drop_packets(sockets, drops=True):
    """While a socket drops every packet, it stands for a host that has fallen silent."""
    attach_filter, detach_filter = 26, 27
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    for end in sockets:
        if drops:
            end.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(drop_all)))
        else:
            end.setsockopt(socket.SOL_SOCKET, detach_filter, 0)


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
        _, sickness = add_sick_worker(cluster, "read", "{name}/*staged")
        job = cluster.submit(f"SELECT max(n) FROM ({ranked})", options={"task_bytes": 2_000_000})
        assert answer(job.wait(patience_s=60)) == 1600
        assert sickness.struck()


def test_a_job_ends_when_two_disks_of_three_hang(tmp_path):
    """Workers that share a machine share its disk, so most may hang together. One sound worker is enough."""
    with Cluster(tmp_path, workers=1, coordinator_arguments=SHORT_GRACE) as cluster:
        sicknesses = [add_sick_worker(cluster, "write")[1] for _ in range(2)]
        assert answer(cluster.submit(shuffle(tmp_path), options=SMALL_TASKS).wait(patience_s=60)) == 240_000
        assert all(sickness.struck() for sickness in sicknesses)


def test_a_disk_that_hangs_is_found_before_work_moves_to_it(tmp_path):
    """Otherwise a job would wait out the first worker's stall, and then this one."""
    with Cluster(tmp_path, workers=2, coordinator_arguments=SHORT_GRACE) as cluster:
        idle, _ = add_sick_worker(cluster, "write")
        cluster.workers["w1"].process.pause()
        wait_for(lambda: states(cluster)[idle] == "stuck", "the idle worker's disk to be checked")


@pytest.mark.parametrize("call, files, patience_s", [("write", None, 90), ("read", "in/*", 30)], ids=["disk", "mount"])
def test_a_standby_takes_over_from_a_coordinator_whose_only_worker_hangs(tmp_path, call, files, patience_s):
    """The sound worker reaches only the standby. That the active coordinator still hears a worker is of no use."""
    with Cluster(tmp_path, workers=0, coordinators=2, coordinator_arguments=SHORT_GRACE) as cluster:
        _, sickness = add_sick_worker(cluster, call, files)
        job = cluster.submit(shuffle(tmp_path), options=SMALL_TASKS)
        wait_for(sickness.struck, "the worker to hang")
        sound = cluster.add_worker(start=False)
        sound.arguments[sound.arguments.index("--coordinator") + 1] = cluster.coordinators[1].address
        sound.start()
        result = job.wait(patience_s=patience_s)
    assert answer(result) == 240_000 and result.events.of("job_resumed")


def test_a_standby_takes_over_from_a_coordinator_whose_only_worker_keeps_failing(tmp_path):
    """The worker is lively and its heartbeats tell of no trouble, but nothing that it writes can be read."""
    with Cluster(tmp_path, workers=0, coordinators=2, coordinator_arguments=SHORT_GRACE) as cluster:
        _, sickness = add_sick_worker(cluster, "garble")
        sound = cluster.add_worker(start=False)
        sound.arguments[sound.arguments.index("--coordinator") + 1] = cluster.coordinators[1].address
        sound.start()
        wait_for(lambda: "waiting for the coordinator" in sound.process.output(), "the sound worker to call")
        result = cluster.submit(shuffle(tmp_path)).wait(patience_s=90)
    assert answer(result) == 240_000 and result.events.of("job_resumed") and sickness.struck()


def test_a_standby_does_not_take_over_from_a_worker_that_gets_on_after_a_long_wait(tmp_path):
    """The job waits for a worker for much longer than the patience of 10 s. That is not held against the one that comes."""
    with Cluster(tmp_path, workers=1, coordinators=2, coordinator_arguments=SHORT_GRACE) as cluster:
        job = start_endless(cluster)
        cluster.workers["w1"].process.kill()
        time.sleep(25)
        for coordinator in cluster.coordinators:
            node = cluster.add_worker(start=False)
            node.arguments[node.arguments.index("--coordinator") + 1] = coordinator.address
            node.start()
            wait_for(lambda: cluster.events(job).of("task_started", worker="w2"), "the task to start again")
        wait_for(lambda: "waiting for the coordinator" in node.process.output(), "the second worker to call")
        time.sleep(10)
        assert not cluster.events(job).of("job_resumed")


# Mounts that hang, or are missing


def test_a_task_that_hangs_on_one_workers_mount_is_redone_after_a_loss(tmp_path):
    """A wait for a store is no stall, so only another attempt can save the task, even if its input must be redone."""
    query = f"SELECT g % 3 AS g, sum(k) AS k FROM '{table(tmp_path)}/' GROUP BY 1"
    sickness = SickFiles(tmp_path, "write", "out/*")
    with Cluster(tmp_path, workers=0, coordinator_arguments=SHORT_GRACE) as cluster:
        for _ in range(4):
            sickness.start(cluster.add_worker(start=False))
        cluster.wait_for_workers()
        job = cluster.submit(f"COPY ({query}) TO '{tmp_path}/out' STORED AS DELTA", options={"task_bytes": 400_000})
        sick = wait_for(sickness.struck, "a write to hang")
        # Tasks run ahead of the job log, and so of their events.
        wait_for(lambda: any("write" in stage["title"] for stage in cluster.events(job).of("stage_planned")), "the log")
        holders = [event["worker"] for event in cluster.events(job).of("task_finished") if event["worker"] != sick]
        cluster.workers[holders[-1]].process.kill()
        cluster.add_worker()
        job.wait(patience_s=60)
    assert sum(read_delta(tmp_path / "out")["k"].to_pylist()) == sum(range(240_000))


@pytest.mark.parametrize("hung", [2, 4])
def test_a_task_that_hangs_on_several_workers_mounts_gets_another_attempt(tmp_path, hung):
    """Workers on one machine share its mounts, so the speculative attempt may hang as the first did."""
    source = table(tmp_path, files=1)
    with Cluster(tmp_path, workers=0, coordinator_arguments=SHORT_GRACE) as cluster:
        sicknesses = [add_sick_worker(cluster, "read", "in/*")[1] for _ in range(hung)]
        job = cluster.submit(f"SELECT sum(k) FROM '{source}/'")
        wait_for(lambda: all(sickness.struck() for sickness in sicknesses), "all to hang", patience_s=60)
        for _ in range(3):
            cluster.add_worker()
        assert answer(job.wait(patience_s=60)) == sum(range(20_000))


# Lays a mount that nobody serves over a folder. Every call on it then hangs, until this program ends.
HANG_MOUNT = """
import ctypes, os, sys, time
options = f"fd={os.open('/dev/fuse', os.O_RDWR)},rootmode=40000,user_id=0,group_id=0"
assert ctypes.CDLL(None).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options.encode()) == 0
print("mounted", flush=True)
time.sleep(600)
"""


def end_hang(mount, folder):
    subprocess.run(["nsenter", "--mount", "--target", str(mount.pid), "umount", "-lc", folder], check=True)
    mount.kill()


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
@pytest.mark.parametrize("is_confined", [False, True], ids=["anywhere", "allowed prefixes"])
def test_an_output_mount_that_hangs_on_the_coordinator_holds_up_only_its_own_jobs(tmp_path, is_confined):
    hung, sound = tmp_path / "hung", tmp_path / "sound"
    hung.mkdir(), sound.mkdir()
    cluster = Cluster(tmp_path, workers=0, env={"REWEAVE_ALLOW_WRITE": f"{hung},{sound}"} if is_confined else {})
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        jobs = [cluster.submit(f"COPY (SELECT 1 AS n) TO '{hung}/t{number}' STORED AS DELTA") for number in range(6)]
        wait_for(lambda: [job["state"] for job in cluster.records("jobs")] == ["queued"] * 6, "the jobs to be logged")
        command = ["nsenter", "--mount", "--target", cluster.coordinator.process.pid, sys.executable, "-c", HANG_MOUNT]
        cluster.processes.append(mount := Process([*command, hung], tmp_path / "mount.log"))
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.add_worker()
        wait_for(
            lambda: all(cluster.events(job).of("task_finished") for job in jobs), "the jobs to reach their commits"
        )
        cluster.submit(f"COPY (SELECT 7 AS n) TO '{sound}/t' STORED AS DELTA").wait(patience_s=60)
        assert all(job.client.running for job in jobs)
        mount.kill()
    assert read_delta(sound / "t")["n"].to_pylist() == [7]


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_a_cancelled_job_whose_allowed_mount_hangs_is_shown_as_unknown(tmp_path):
    (hung := tmp_path / "hung").mkdir()
    cluster = Cluster(tmp_path, workers=0, env={"REWEAVE_ALLOW_WRITE": str(hung)})
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        job = cluster.submit(f"COPY (SELECT 1 AS n) TO '{hung}/t' STORED AS DELTA")
        wait_for(lambda: [job["state"] for job in cluster.records("jobs")] == ["queued"], "the job to be logged")
        command = ["nsenter", "--mount", "--target", cluster.coordinator.process.pid, sys.executable, "-c", HANG_MOUNT]
        cluster.processes.append(mount := Process([*command, hung], tmp_path / "mount.log"))
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.command("cancel", job.id, "--patience", "5s", check=False)
        wait_for(lambda: not job.client.running, "the client to be let go", patience_s=60)
        assert [job["state"] for job in cluster.records("jobs")] == ["unknown"]
        end_hang(mount, hung)
        wait_for(lambda: [job["state"] for job in cluster.records("jobs")] == ["cancelled"], "the job to end")


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_a_mount_that_hangs_while_a_table_is_asked_about_an_id_counts_as_an_outage(tmp_path):
    """A job that has waited for its storage for 90 s lets its clients go."""
    (hung := tmp_path / "hung").mkdir()
    cluster = Cluster(tmp_path, workers=1)
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        command = ["nsenter", "--mount", "--target", cluster.coordinator.process.pid, sys.executable, "-c", HANG_MOUNT]
        cluster.processes.append(mount := Process([*command, hung], tmp_path / "mount.log"))
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.submit(f"COPY (SELECT 1 AS n) TO '{hung}/t' STORED AS DELTA")
        wait_for(
            lambda: "does not answer" in str(cluster.records("jobs")), "the job to say why it waits", patience_s=60
        )
        end_hang(mount, hung)


@contextlib.contextmanager
def cluster_with_a_hung_mount(tmp_path, hung, env):
    """The mount hangs on the coordinator alone."""
    hung.mkdir()
    cluster = Cluster(tmp_path, workers=1, env=env)
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        command = ["nsenter", "--mount", "--target", cluster.coordinator.process.pid, sys.executable, "-c", HANG_MOUNT]
        cluster.processes.append(mount := Process([*command, hung], tmp_path / "mount.log"))
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        try:
            yield cluster
        finally:
            end_hang(mount, hung)


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
@pytest.mark.parametrize("is_confined", [False, True], ids=["anywhere", "allowed prefixes"])
def test_a_copy_without_an_id_says_that_its_mount_hangs(tmp_path, is_confined):
    hung, script = tmp_path / "hung", tmp_path / "copy.sql"
    script.write_text(f"COPY (SELECT 1 AS n) TO '{hung}/t' STORED AS DELTA")
    env = {"REWEAVE_ALLOW_WRITE": str(hung)} if is_confined else {}
    with cluster_with_a_hung_mount(tmp_path, hung, env) as cluster:
        command = [REWEAVE, "run", script, "--coordinator", cluster.address]
        cluster.processes.append(Process(command, tmp_path / "client.log", env=cluster.env))
        wait_for(lambda: "does not answer" in str(cluster.records("jobs")), "a reason to wait", patience_s=60)


@pytest.mark.long
@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_a_copy_without_an_id_lets_its_client_go_while_its_mount_hangs(tmp_path):
    """One with an id does so after 90 s."""
    hung, script = tmp_path / "hung", tmp_path / "copy.sql"
    script.write_text(f"COPY (SELECT 1 AS n) TO '{hung}/t' STORED AS DELTA")
    with cluster_with_a_hung_mount(tmp_path, hung, {}) as cluster:
        command = [REWEAVE, "run", script, "--coordinator", cluster.address]
        cluster.processes.append(client := Process(command, tmp_path / "client.log", env=cluster.env))
        wait_for(lambda: not client.running, "the client to be let go", patience_s=100)
        assert client.wait() == 1 and "which does not answer" in client.output()
    assert not (hung / "t").exists()


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
@pytest.mark.parametrize("is_confined", [False, True], ids=["anywhere", "allowed prefixes"])
@pytest.mark.parametrize(
    "script",
    [
        "SELECT * FROM '{}/*.csv'",
        "SELECT * FROM '{}/folder'",
        "CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{}/t'; SELECT * FROM t",
    ],
    ids=["files", "folder", "delta"],
)
def test_a_job_says_that_the_mount_of_its_input_hangs(tmp_path, script, is_confined):
    hung = tmp_path / "hung"
    with cluster_with_a_hung_mount(tmp_path, hung, {"REWEAVE_ALLOW_READ": str(hung)} if is_confined else {}) as cluster:
        cluster.submit(script.format(hung))
        wait_for(lambda: "does not answer" in str(cluster.records("jobs")), "a reason to wait", patience_s=60)


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_a_job_says_that_a_mount_below_its_input_hangs(tmp_path):
    (folder := tmp_path / "in").mkdir()
    with cluster_with_a_hung_mount(tmp_path, folder / "hung", {}) as cluster:
        cluster.submit(f"SELECT * FROM '{folder}/*/a.csv'")
        wait_for(lambda: "does not answer" in str(cluster.records("jobs")), "a reason to wait", patience_s=12)


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_an_allowed_prefix_that_hangs_does_not_hold_a_job_that_reaches_another_by_a_link(tmp_path):
    hung, sound, link = tmp_path / "hung", tmp_path / "sound", tmp_path / "link"
    sound.mkdir(), link.symlink_to(sound)
    (sound / "a.csv").write_text("n\n1\n")
    with cluster_with_a_hung_mount(tmp_path, hung, {"REWEAVE_ALLOW_READ": f"{hung}/data,{sound}"}) as cluster:
        cluster.query(f"SELECT * FROM '{sound}/a.csv'")
        cluster.submit(f"SELECT * FROM '{link}/a.csv'").wait(patience_s=10)


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
@pytest.mark.parametrize(
    "path",
    [
        pytest.param("elsewhere/a.csv", id="refused"),
        pytest.param(
            "hung/data/../../sound/a.csv",
            id="up",
            marks=[pytest.mark.long, open_bug("hang", shows="for a reason")],
        ),
    ],
)
def test_a_job_names_the_hung_mount_that_its_path_is_compared_with(tmp_path, path):
    hung, sound = tmp_path / "hung", tmp_path / "sound"
    with cluster_with_a_hung_mount(tmp_path, hung, {"REWEAVE_ALLOW_READ": f"{hung}/data,{sound}"}) as cluster:
        cluster.submit(f"SELECT * FROM '{tmp_path}/{path}'")
        wait_for(lambda: "hung/data, which does not answer" in str(cluster.records("jobs")), "a reason", patience_s=60)


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_an_allowed_prefix_that_hangs_does_not_hold_a_job_that_is_to_be_refused(tmp_path):
    hung = tmp_path / "hung"
    with cluster_with_a_hung_mount(tmp_path, hung, {"REWEAVE_ALLOW_READ": f"{hung}/data"}) as cluster:
        assert "outside" in cluster.submit(f"SELECT * FROM '{tmp_path}/a.csv'").wait(None, patience_s=10).stderr


@pytest.mark.long
@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_a_job_that_may_have_committed_is_unknown_and_frees_its_place_while_its_mount_hangs(tmp_path):
    (hung := tmp_path / "hung").mkdir()
    one_place = ["--max-running", 1]
    with Cluster(
        tmp_path, workers=1, coordinator_env=crash_at("after_intent"), coordinator_arguments=one_place
    ) as cluster:
        job = cluster.submit(f"COPY (SELECT 7 AS n) TO '{hung}/t' STORED AS DELTA")
        cluster.coordinator.process.wait()
        mount = Process(["unshare", "--mount", sys.executable, "-c", HANG_MOUNT, hung], tmp_path / "mount.log")
        cluster.processes.append(mount)
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.coordinator.prefix = ["nsenter", "--mount", "--target", mount.pid]
        cluster.coordinator.start()
        assert "does not answer" in job.wait(75, patience_s=150).stderr
        cluster.query("SELECT 1")
        end_hang(mount, hung)
        wait_for(lambda: cluster.records("status", job.id)[0]["state"] == "succeeded", "the job to commit")
    assert read_delta(hung / "t")["n"].to_pylist() == [7]


@pytest.mark.long
def test_a_job_that_may_have_committed_is_unknown_while_its_volume_is_frozen(tmp_path):
    """A frozen volume answers every read."""
    (volume := tmp_path / "volume").mkdir()
    make = 'truncate -s 16M "$0" && mkfs.ext4 -q "$0" && mount -o loop "$0" "$1"'
    if subprocess.run(["sh", "-c", make, tmp_path / "image", volume], capture_output=True, check=False).returncode:
        pytest.skip("this needs root, a loop device and ext4")
    with contextlib.ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", volume], check=True)
        cluster = stack.enter_context(Cluster(tmp_path, workers=1, coordinator_env=crash_at("after_intent")))
        job = cluster.submit(f"COPY (SELECT 7 AS n) TO '{volume}/t' STORED AS DELTA")
        cluster.coordinator.process.wait()
        subprocess.run(["fsfreeze", "--freeze", volume], check=True)
        try:
            cluster.coordinator.start()
            assert "does not answer" in job.wait(75, patience_s=150).stderr
        finally:
            subprocess.run(["fsfreeze", "--unfreeze", volume], check=True)
        wait_for(lambda: cluster.records("status", job.id)[0]["state"] == "succeeded", "the job to commit")
        assert read_delta(volume / "t")["n"].to_pylist() == [7]


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_jobs_that_wait_for_their_output_mount_leave_a_place_for_others(tmp_path):
    (hung := tmp_path / "hung").mkdir()
    cluster = Cluster(tmp_path, workers=0, coordinator_arguments=["--max-running", 1])
    cluster.coordinator.prefix = ["unshare", "--mount"]
    with cluster:
        job = cluster.submit(f"COPY (SELECT 1 AS n) TO '{hung}/t' STORED AS DELTA")
        wait_for(lambda: [job["state"] for job in cluster.records("jobs")] == ["queued"], "the job to be logged")
        command = ["nsenter", "--mount", "--target", cluster.coordinator.process.pid, sys.executable, "-c", HANG_MOUNT]
        cluster.processes.append(mount := Process([*command, hung], tmp_path / "mount.log"))
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.add_worker()
        wait_for(lambda: cluster.events(job).of("task_finished"), "the job to reach its commit")
        cluster.submit("SELECT 42").wait(patience_s=20)
        end_hang(mount, hung)
        job.wait()
    assert read_delta(hung / "t")["n"].to_pylist() == [1]


@mounts
@pytest.mark.skipif(not os.path.exists("/dev/fuse"), reason="this needs FUSE")
def test_resumed_jobs_that_wait_for_their_output_mount_leave_a_place_for_others(tmp_path):
    (hung := tmp_path / "hung").mkdir()
    with Cluster(tmp_path, workers=0, coordinator_arguments=["--max-running", 1]) as cluster:
        jobs = [cluster.submit(f"COPY (SELECT 1 AS n) TO '{hung}/t{number}' STORED AS DELTA") for number in range(8)]
        wait_for(lambda: [job["state"] for job in cluster.records("jobs")] == ["queued"] * 8, "the jobs to be logged")
        cluster.coordinator.process.kill()
        mount = Process(["unshare", "--mount", sys.executable, "-c", HANG_MOUNT, hung], tmp_path / "mount.log")
        cluster.processes.append(mount)
        mount.wait_until(lambda: "mounted" in mount.output(), "the mount to hang")
        cluster.coordinator.prefix = ["nsenter", "--mount", "--target", mount.pid]
        cluster.coordinator.start()
        cluster.add_worker()
        cluster.submit("SELECT 42").wait(patience_s=60)
        end_hang(mount, hung)
        for job in jobs:
            job.wait()
    assert [read_delta(hung / f"t{number}").num_rows for number in range(8)] == [1] * 8


@pytest.mark.parametrize("table_is", ["old", "new", "the mount", "a new mount"])
def test_one_worker_without_the_outputs_mount_costs_only_retries(tmp_path, table_is):
    """For one worker of three the table's path leads to a folder of its own, where no file of the job may count."""
    for folder in ("in", "out", "elsewhere/out/t" if "mount" in table_is else "elsewhere/out"):
        (tmp_path / folder).mkdir(parents=True)
    for number in range(24):
        (tmp_path / f"in/{number}.csv").write_text("who\n" + "job\n" * 50_000)
    if "new" not in table_is:
        deltalake.write_deltalake(tmp_path / "out/t", pa.table({"who": ["other"]}))
    cluster = Cluster(tmp_path, workers=0)
    cluster.coordinator.prefix = ["env", "-C", tmp_path]
    with cluster:
        for folder in (tmp_path, tmp_path, tmp_path / "elsewhere"):
            add_worker(cluster, prefix=["env", "-C", folder])
        cluster.wait_for_workers()
        destination = "'/proc/self/cwd/out/t' STORED AS DELTA OPTIONS ('mode' 'append')"
        result = cluster.run(f"COPY (SELECT * FROM '{tmp_path}/in/') TO {destination}", options=SMALL_TASKS)
    assert result.events.of("task_stopped", worker="w3")
    assert read_delta(tmp_path / "out/t").num_rows == 24 * 50_000 + ("new" not in table_is)


# Workers that stall, freeze or cannot be reached


@pytest.mark.long
@pytest.mark.parametrize("stall_s, breath_s, sick", [(20, 0.1, 1), (8, 0.01, 1), (12, 0.01, 3)])
def test_a_job_ends_in_time_while_workers_keep_stalling(tmp_path, stall_s, breath_s, sick):
    """Of four workers, some run only for a moment between stalls, as on a thrashing machine. Their stalls add up."""
    (tmp_path / "in").mkdir()
    for part in range(4):
        pq.write_table(pa.table({"a": range(part * 200_000, (part + 1) * 200_000)}), tmp_path / f"in/{part}.parquet")
    # A single sound worker has all the work, so it is given less.
    script = f"SELECT count(DISTINCT md5(repeat(CAST(a AS VARCHAR), {1000 // sick**2}))) FROM '{tmp_path}/in/'"
    with Cluster(tmp_path, workers=4) as cluster:
        victims = [node.process for node in cluster.workers.values()][:sick]
        job = cluster.submit(script, options={"task_bytes": "1MiB"})
        wait_for(lambda: cluster.events(job).of("task_started", worker="w1"), "a task on w1")
        time.sleep(0.2 * (sick == 1))
        end = time.monotonic() + 75
        while job.client.running and time.monotonic() < end:
            for victim in victims:
                victim.pause()
            ends_within(job, min(stall_s, end - time.monotonic()))
            for victim in victims:
                victim.resume()
            time.sleep(breath_s)
        assert not job.client.running, cluster.events(job).of("worker_suspected")
        assert answer(job.wait()) == 800_000


def test_workers_whose_tasks_only_wait_for_a_core_are_not_stuck(tmp_path):
    """Each task has well under a hundredth of a core, as with hundreds of workers on one, but it does get on."""
    core = {random.choice(list(os.sched_getaffinity(0)))}

    def starve(process):
        for thread in process.threads():
            if Path(f"/proc/{thread.id}/comm").read_text() == "task\n":
                os.sched_setaffinity(thread.id, core)
                os.setpriority(os.PRIO_PROCESS, thread.id, 19)
                return True

    with Cluster(tmp_path, workers=2, coordinator_arguments=SHORT_GRACE) as cluster:
        jobs = [start_endless(cluster) for _ in cluster.workers]
        for number in range(4):
            cluster.processes.append(Process(["sh", "-c", "while :; do :; done"], tmp_path / f"rival{number}.log"))
            os.sched_setaffinity(cluster.processes[-1].pid, core)
        for node in cluster.workers.values():
            wait_for(lambda node=node: any(node.process.of_each_process(starve)), "the task's thread")
        time.sleep(10)
        assert not any(cluster.events(job).of("worker_suspected", evidence="stuck") for job in jobs)


FROZEN_OR_RECLAIMED = open_bug("promise", shows="its work was redone")


@pytest.mark.parametrize(
    "waiting", [pytest.param([], marks=FROZEN_OR_RECLAIMED), ["--wait-out-silence"]], ids=["by default", "waited for"]
)
def test_a_machine_that_freezes_for_20_seconds_reruns_nothing(tmp_path, waiting):
    """The whole machine pauses, so that its kernel answers nothing either."""
    # The job has no shuffle, so only the coordinator's probe calls the worker's address.
    with Cluster(tmp_path, 0, coordinator_arguments=waiting) as cluster, socket.create_server(("127.0.0.1", 0)) as host:
        frozen = add_worker(cluster, "--advertise", address_of(host))
        host.settimeout(60)
        probe, _ = host.accept()
        job = start_endless(cluster)
        cluster.add_worker()
        cluster.wait_for_workers()
        frozen.process.pause()
        drop_packets([host, probe])
        time.sleep(20)
        drop_packets([host, probe], False)
        frozen.process.resume()
        cluster.wait_for_workers()
        events = cluster.events(job)
    assert events.of("worker_suspected", evidence="silent")
    assert not events.reruns(), "its work was redone"


@pytest.mark.long
def test_a_job_ends_while_several_workers_cannot_be_reached_by_their_peers(tmp_path):
    """Eight workers of 48 reach the coordinator, but no peer can fetch from them, as when one rack has a wrong firewall
    rule. The one task that reads from them all must not move from each sound worker to the next.
    """
    script = f"SELECT sum(k) FROM '{numbers(tmp_path, 192)}/'"
    # Whoever calls one of these is never answered.
    walls = [socket.create_server(("127.0.0.1", 0), backlog=4096) for _ in range(8)]
    with Cluster(tmp_path, workers=40, memory="512MiB", env={"TOKIO_WORKER_THREADS": "1"}) as cluster:
        for wall in walls:
            add_worker(cluster, "--advertise", address_of(wall))
        cluster.wait_for_workers()
        job = cluster.submit(script, options=ONE_FILE_EACH)
        assert ends_within(job, 85), [event["worker"] for event in cluster.events(job).of("worker_suspected")]
        assert answer(job.wait()) == 192 * sum(range(40_000))


# Jobs that must fail


def test_a_job_that_must_fail_does_so_although_a_worker_is_out_of_use(tmp_path):
    """The job's file is deleted. A worker that gets no work cannot confirm that, and is not waited for without end."""
    (gone := tmp_path / "gone.csv").write_text("k\n1\n")
    with Cluster(tmp_path, coordinator_arguments=SHORT_GRACE) as cluster:
        healthy = [node.process for node in cluster.workers.values()]
        add_sick_worker(cluster, "write")
        assert answer(cluster.query(shuffle(tmp_path), options=SMALL_TASKS)) == 240_000
        for worker in healthy:
            worker.pause()
        job = cluster.submit(f"SELECT sum(k) FROM '{gone}'")
        wait_for(lambda: cluster.events(job).of("stage_planned"), "the job to be planned")
        gone.unlink()
        for worker in healthy:
            worker.resume()
        assert "gone.csv" in job.wait(code=1, patience_s=45).stderr


def test_an_output_that_is_corrupt_every_time_is_not_redone_without_end(tmp_path):
    """The only worker's disk garbles what is written, so its reruns must back off. A sound worker then ends the job."""
    with Cluster(tmp_path, workers=0, coordinator_arguments=SHORT_GRACE) as cluster:
        add_sick_worker(cluster, "garble")
        job = cluster.submit(shuffle(tmp_path))
        ends_within(job, 25)
        assert 0 < len(cluster.events(job).reruns()) < 60
        cluster.add_worker()
        assert answer(job.wait()) == 240_000


@mounts
def test_a_job_fails_if_every_disk_was_already_full_when_it_came(tmp_path):
    """It must not wait in the queue for ever, and tell its user to start a worker."""
    fill = ["sh", "-c", 'head -c 8300000 /dev/zero > "$0/filler" && exec "$@"']
    with Cluster(tmp_path, workers=0, coordinator_arguments=SHORT_GRACE) as cluster:
        for name in ("w1", "w2"):
            add_worker(cluster, prefix=[*disks.for_one_process(tmp_path / name, "8m"), *fill, tmp_path / name])
        wait_for(lambda: list(states(cluster).values()) == ["disk_full"] * 2, "both disks to be full")
        assert "disk is full" in cluster.submit(shuffle(tmp_path)).wait(code=1, patience_s=40).stderr


@mounts
@pytest.mark.long
def test_a_query_that_fills_the_disks_fails_before_a_job_of_higher_priority(tmp_path):
    """The nightly job has written the most, but fits by itself."""
    (tmp_path / "in").mkdir()
    for file in range(200):
        (tmp_path / "in" / f"{file}.csv").write_text("n\n" + "".join(f"{file * 1000 + n:08}\n" for n in range(1000)))
    script = f"""CREATE EXTERNAL TABLE t (n VARCHAR) STORED AS CSV LOCATION '{tmp_path}/in/';
                 SELECT max(md5(repeat(encode(x, 'hex'), 40)))
                 FROM (SELECT DISTINCT sha512(n || v) AS x FROM (SELECT n, unnest(range({{}})) AS v FROM t))"""
    with Cluster(tmp_path, workers=0, slots=2, coordinator_arguments=["--grace", "10s"]) as cluster:
        worker = add_worker(cluster, prefix=disks.for_one_process(tmp_path / "w1", "400m"))
        cluster.wait_for_workers()
        nightly = cluster.submit(script.format(13), options={"task_bytes": 500_000, "priority": 1})
        disk = f"/proc/{worker.process.pid}/root{worker.folder}"
        wait_for(lambda: psutil.disk_usage(disk).used > 240 << 20 or not nightly.client.running, "the shuffle")
        cluster.submit(script.format(200), options={"task_bytes": 9000})
        nightly.wait()


# One broken worker among sound ones


def test_one_failing_disk_does_not_fail_a_job_while_other_workers_have_free_slots(tmp_path):
    """One worker of three gets EIO from its disk. The others each use a slot for another job, so it is the idlest."""
    script = shuffle(tmp_path)
    with Cluster(tmp_path, workers=2, slots=4, memory="2GiB") as cluster:
        start_endless(cluster)
        start_endless(cluster)
        _, sickness = add_sick_worker(cluster, "write", error=errno.EIO)
        assert answer(cluster.submit(script).wait(patience_s=90)) == 240_000
        assert sickness.struck()


@pytest.mark.parametrize("removed", ["empty folders", "everything"])
def test_workers_go_on_after_a_cleaner_removes_their_folders(tmp_path, removed):
    """Workers' disks hold only what can be computed again, and `up` keeps them in /tmp."""
    script = shuffle(tmp_path)
    with Cluster(tmp_path, workers=2) as cluster:
        for node in cluster.workers.values():
            if removed == "everything":
                shutil.rmtree(node.folder)
            else:
                subprocess.run(["find", node.folder, "-mindepth", "1", "-type", "d", "-empty", "-delete"], check=True)
        assert answer(cluster.submit(script, options=SMALL_TASKS).wait(patience_s=45)) == 240_000


@pytest.mark.long
@pytest.mark.parametrize("victim", ["the worker", "its slot"])
def test_one_worker_that_keeps_crashing_does_not_fail_a_job(tmp_path, victim):
    """Four workers are well. On a fifth, a process crashes whenever a task has begun, and is started again.

    The restarted one is always the least loaded, and its crashes say nothing against the task.
    """
    with Cluster(tmp_path, workers=5) as cluster:
        sick, crashes = cluster.workers["w5"], 0
        job = cluster.submit(long_tasks(tmp_path, 12), options=ONE_FILE_EACH)
        while not ends_within(job, 0.1):
            if len(cluster.events(job).of("task_started", worker=sick.name)) > crashes:
                crashes += 1
                if victim == "the worker":
                    sick.process.kill()
                    sick.start()
                else:
                    for child in psutil.Process(sick.process.pid).children():
                        with contextlib.suppress(psutil.NoSuchProcess):
                            child.send_signal(signal.SIGABRT)
        assert answer(job.wait()) == 480_000 and crashes


@pytest.mark.long
def test_a_worker_that_keeps_crashing_under_new_names_does_not_fail_a_job(tmp_path):
    """Without `--name` or a fixed port, each restart has another name. The sound worker is busy, so it never asks first."""
    with Cluster(tmp_path, workers=2) as cluster:
        sick = cluster.workers["w2"]
        job = cluster.submit(long_tasks(tmp_path, 2), options=ONE_FILE_EACH)
        while not ends_within(job, 0.1):
            if cluster.events(job).of("task_started", worker=sick.name):
                sick.process.kill()
                sick = cluster.add_worker()
        assert answer(job.wait()) == 80_000 and sick.name != "w2"


@pytest.mark.long
def test_two_workers_with_one_address_do_not_fail_jobs(tmp_path):
    """A worker is started with another's `--advertise`, as a copied file of settings would have it. The first keeps it."""
    with Cluster(tmp_path, workers=5) as cluster:
        second = add_worker(cluster, "--advertise", cluster.workers["w5"].address)
        wait_for(lambda: "address" in second.process.output(), "the second to say what is wrong", patience_s=60)
        result = cluster.query(long_tasks(tmp_path, 12), options=ONE_FILE_EACH)
    assert answer(result) == 480_000 and not result.events.of("worker_lost")


def test_silent_losses_do_not_count_as_deaths_when_the_replacement_has_the_same_name(tmp_path):
    """The replacement comes within the grace, which shows that the old process is gone, but not that a task killed it."""
    with Cluster(tmp_path, workers=0) as cluster:
        job, kept = cluster.submit(ENDLESS), []
        for number in range(1, 7):
            # The job has no shuffle yet, so only the coordinator's probe calls this address.
            host, node = socket.create_server(("127.0.0.1", 0)), cluster.add_worker(start=False)
            node.arguments[node.arguments.index("--name") + 1] = "spot"
            node.arguments += ["--advertise", address_of(host)]
            node.start()

            def has(kind, count=number, **fields):
                assert job.client.running, job.client.output()
                return len(cluster.events(job).of(kind, **fields)) >= count

            wait_for(lambda: has("task_started"), "the task")
            if number < 6:
                kept += [host, host.accept()[0]]
                node.process.pause()
                drop_packets(kept[-2:])
                wait_for(lambda: has("worker_suspected", evidence="silent"), "the silence to be noticed")
        assert not cluster.events(job).of("job_failed")


def test_a_draining_worker_hands_over_although_its_replacement_has_its_name(tmp_path):
    """A replacement may be started as soon as notice is given. It must wait for the name, or the drain is cut short."""
    with Cluster(tmp_path, workers=2) as cluster:
        job = cluster.submit(long_tasks(tmp_path, 2), options=ONE_FILE_EACH)
        wait_for(lambda: cluster.events(job).of("task_started", worker="w1"), "a task on w1")
        old, new = cluster.workers["w1"], cluster.add_worker(start=False)
        old.process.signal(signal.SIGTERM)
        new.arguments[new.arguments.index("--name") + 1] = "w1"
        new.start()
        result = job.wait()
        wait_for(lambda: not old.running and states(cluster).get("w1") == "ready", "the replacement to have the name")
    assert answer(result) == 80_000 and not result.events.of("task_started", reason="interrupted")


@pytest.mark.parametrize("after", [None, "open */in/*.parquet"], ids=["at the start", "at their first task"])
def test_workers_whose_slots_are_short_of_threads_fail_no_job(tmp_path, after):
    calls = FailingCalls(tmp_path, fail="thread slot", after=after)
    # The coordinator opens the input first, and so begins the fault.
    with Cluster(tmp_path, workers=0, coordinator_env=calls.env) as cluster:
        for _ in range(3):
            cluster.add_worker(start=False).start(calls.env)
        cluster.wait_for_workers()
        job = cluster.submit(shuffle(tmp_path), options=SMALL_TASKS)
        wait_for(lambda: calls.struck, "a thread not to start")
        # The sound worker comes late, so that the others have their turns.
        ends_within(job, 3)
        cluster.add_worker()
        assert answer(job.wait()) == 240_000


def test_a_worker_that_was_short_of_threads_keeps_its_slot(tmp_path):
    """It has no memory for input, so every task needs a thread: a scan to open its output, and the others to stage their input."""
    calls, keys = FailingCalls(tmp_path, fail="thread worker", after="thread slot", note="thread slot"), table(tmp_path)
    slow = "max(levenshtein(repeat(k::VARCHAR, 1000), repeat(md5(k::VARCHAR), 200)))"
    with Cluster(tmp_path, workers=1) as cluster:
        worker = cluster.add_worker(start=False)
        worker.arguments[worker.arguments.index("--memory") + 1] = "320MiB"
        worker.start(calls.env)
        # A thread that it started before the fault would serve it throughout.
        wait_for(lambda: len(calls.notes) >= 2, "its slot to start")
        cluster.wait_for_workers()
        job = cluster.submit(f"SELECT {slow} FROM (SELECT DISTINCT k FROM '{keys}/')", options=SMALL_TASKS)
        worker.process.wait_until(lambda: "can't spawn" in worker.process.output(), "it not to get a thread")
        calls.heal()
        cluster.command("cancel", job.id)
        cluster.workers["w1"].process.kill()
        assert answer(cluster.submit(f"SELECT count(DISTINCT k) FROM '{keys}/'").wait(patience_s=100)) == 240_000


def test_a_worker_that_waits_for_a_route_ends_when_it_is_told_to_drain(tmp_path):
    command = [REWEAVE, "worker", "--listen", "0.0.0.0:0", "--worker-token", "secret", "--dir", tmp_path / "w"]
    # No address of IPv6 can be reached from a socket of IPv4, and this asks no name server.
    with Process([*command, "--insecure", "--coordinator", "[::1]:7420"], tmp_path / "worker.log") as worker:
        worker.wait_until(lambda: "waiting for a route" in worker.output(), "it to wait")
        worker.signal(signal.SIGTERM)
        assert worker.wait(20) == 0


@pytest.mark.parametrize("spare", [0, 1, 2, 3])
def test_a_slot_that_is_short_of_descriptors_fails_no_job(tmp_path, spare):
    query = shuffle(tmp_path)
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.query(query, options=SMALL_TASKS)
        (slot,) = psutil.Process(cluster.workers["w1"].process.pid).children()
        limits = resource.prlimit(slot.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(slot.pid, resource.RLIMIT_NOFILE, (slot.num_fds() + spare, limits[1]))
        job = cluster.submit(query, options=SMALL_TASKS)
        ends_within(job, 2)
        with contextlib.suppress(psutil.NoSuchProcess):
            slot.rlimit(psutil.RLIMIT_NOFILE, limits)
        assert answer(job.wait()) == 240_000
