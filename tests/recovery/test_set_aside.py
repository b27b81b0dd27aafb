"""A damaged job log, a full `--state` or a scheduler that keeps panicking must not stop the other jobs."""

import os
import shutil
import subprocess

import deltalake
import pyarrow as pa
import pytest
from harness import Cluster, wait_for

DAMAGES = {
    "deleted": lambda slot: slot.unlink(),
    "emptied": lambda slot: slot.write_bytes(b""),
    "flipped": lambda slot: slot.write_bytes(bytes(b ^ (i == 12) for i, b in enumerate(slot.read_bytes()))),
}


def slots(cluster):
    return sorted((cluster.state / "log").glob("[0-9]" * 20))


def copies(file):
    """Each file of the job log and of its snapshots is stored twice."""
    return [file, file.parent.with_name(f"{file.parent.name}-copy") / file.name]


def versions(table):
    count = deltalake.DeltaTable(table).version() + 1
    return [deltalake.DeltaTable(table, version=v).to_pyarrow_table()["who"].to_pylist() for v in range(count)]


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("which", [[0], [1], [0, 1]], ids=["first", "second", "both"])
@pytest.mark.parametrize("step", ["after_intent", "after_commit"])
def test_whichever_slot_is_damaged_the_job_ends_rightly(tmp_path, step, which, damage):
    """One damaged copy costs nothing. With both gone the job may fail, and then leaves the rows as they were."""
    output = tmp_path / "out"
    deltalake.write_deltalake(output, pa.table({"who": ["first"]}))
    script = f"COPY (SELECT 'job' AS who) TO '{output}' STORED AS DELTA"
    with Cluster(tmp_path, workers=0, coordinator_env={"REWEAVE_CRASH_AT": step}) as cluster:
        job = cluster.submit(script)
        # Its start then has a slot of its own, between its first and its last.
        wait_for(lambda: cluster.events(job), "the job to be queued")
        cluster.add_worker()
        cluster.coordinator.process.wait()
        job.client.kill()
        for folder in (cluster.state, output):
            shutil.copytree(folder, f"{folder}.saved")

        codes = set()
        for slot in slots(cluster):
            for folder in (cluster.state, output):
                shutil.rmtree(folder)
                shutil.copytree(f"{folder}.saved", folder)
            for index in which:
                if copies(slot)[index].exists():
                    DAMAGES[damage](copies(slot)[index])
            cluster.workers["w1"].process.kill()
            cluster.coordinator.start()
            cluster.workers["w1"].start()
            assert cluster.query("SELECT 1 AS n").rows.to_pylist() == [{"n": 1}]

            code = cluster.run(script, id=job.id, code=None).code
            codes.add(code)
            assert (code, versions(output)) in [(0, [["first"], ["job"]]), (1, [["first"], ["first"]])], slot
            cluster.coordinator.process.kill()
    assert codes == ({0, 1} if (step, which) == ("after_intent", [0, 1]) else {0})


def test_a_query_fails_if_its_records_may_be_lost_and_a_later_one_is_resumed(tmp_path):
    with Cluster(tmp_path, workers=0, coordinators=2) as cluster:
        earlier = cluster.submit("SELECT 1 AS n")
        wait_for(lambda: cluster.events(earlier), "the job to be logged")
        count = len(slots(cluster))
        wait_for(lambda: len(slots(cluster)) > count and copies(slots(cluster)[count])[1].exists(), "the next slot")
        for file in copies(slots(cluster)[count]):
            file.write_bytes(b"garbage")
        later = cluster.submit("SELECT 2 AS n")
        wait_for(lambda: cluster.events(later), "the job to be logged")
        cluster.coordinator.process.kill()
        cluster.add_worker()
        assert "damaged" in earlier.wait(1).stderr
        assert later.wait().rows.to_pylist() == [{"n": 2}]


def test_a_job_that_makes_the_scheduler_panic_fails_alone(tmp_path):
    with Cluster(tmp_path, workers=0, coordinator_env={"REWEAVE_PANIC_AT_PRIORITY": "-7"}) as cluster:
        guilty = cluster.submit("SELECT 1", options={"priority": -7})
        wait_for(lambda: cluster.events(guilty), "the job to be logged")
        innocent = cluster.submit("SELECT count(*) AS n FROM range(20000000) WHERE value % 2 = 0")
        wait_for(lambda: cluster.events(innocent), "the job to be logged")
        cluster.add_worker()
        assert "the scheduler kept failing" in guilty.wait(1).stderr
        assert innocent.wait().rows.to_pylist() == [{"n": 10_000_000}]


def test_coordinators_wait_for_room_in_a_full_state(tmp_path):
    disk = tmp_path / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], capture_output=True).returncode:
        pytest.skip("mounting a small disk needs root")
    try:
        with Cluster(tmp_path, workers=1, coordinators=2, state=disk / "state") as cluster:
            standby = cluster.coordinators[1]
            with pytest.raises(OSError), open(disk / "filler", "wb", buffering=0) as filler:
                while True:
                    filler.write(bytes(4096))
            cluster.coordinator.process.kill()
            standby.process.wait_until(lambda: "standing by" in standby.process.output(), "its claim to fail")
            os.remove(disk / "filler")
            assert cluster.query("SELECT 1 AS n").rows.to_pylist() == [{"n": 1}]
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


@pytest.mark.parametrize("damaged_copies", [0, 1, 2])
def test_a_long_job_is_resumed_from_a_snapshot(tmp_path, damaged_copies):
    """The log stays short while a job waits and others come and go, and snapshots last only while they are needed."""
    snapshots, is_damaged = tmp_path / "state/snapshots", damaged_copies == 2
    with Cluster(tmp_path, workers=0, env={"REWEAVE_SNAPSHOT_ENTRIES": "16"}) as cluster:
        job = cluster.submit("SELECT 7 AS n")
        wait_for(lambda: cluster.events(job), "the job to be logged")
        for _ in range(60):
            cluster.run("SELECT nothing", code=2)
            cluster.command("priority", job.id, "0")
        wait_for(lambda: len(slots(cluster)) < 80 and len(list(snapshots.glob("0*"))) == 1, "old slots to go", 30)
        assert int(slots(cluster)[1].name) > 40

        cluster.coordinator.process.kill()
        for part in snapshots.glob("0*"):
            for file in copies(part)[::-1][:damaged_copies]:
                file.write_bytes(b"")
        cluster.coordinator.start()
        cluster.add_worker()
        result = job.wait(75 if is_damaged else 0)
        assert is_damaged or result.rows.to_pylist() == [{"n": 7}]
        wait_for(lambda: not list(snapshots.glob("0*")), "the snapshot to go", 30)
