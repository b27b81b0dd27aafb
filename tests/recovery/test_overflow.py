"""With `--overflow`, shuffle output outlives its workers and outgrows their disks, and goes with its job."""

import os
import random
import re
import shutil
import signal
from contextlib import contextmanager

import pytest
from faults import Lineage, Network, disks
from harness import S3, Cluster, assert_same_rows, chain, read_delta, wait_for
from harness.jobs import Job
from harness.processes import REWEAVE, Process, accepts_connections, free_address
from harness.reference import connect

namespaces = pytest.mark.skipif(bool(Network.why_unavailable()), reason=str(Network.why_unavailable()))
in_both_stores = pytest.mark.parametrize("kind", ["folder", "s3"])
SAVE_EVERYTHING = ["--copy-outputs", "true"]
OPTIONS = {"broadcast_limit": 0, "task_bytes": 1_000_000}
QUERY = "SELECT receiver, CAST(sum(parcels) AS BIGINT) AS parcels FROM '{}/handovers/*.parquet' GROUP BY receiver"


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    chain.generate(folder := tmp_path_factory.mktemp("tables"), 1_000_000)
    return folder


class Rig:
    """A cluster whose jobs write to a bucket. While that refuses data files, they stay in their last stage."""

    def __init__(self, cluster, s3, overflow, tables):
        self.cluster, self.s3, self.overflow, self.query = cluster, s3, overflow, QUERY.format(tables)

    def hold(self, **options):
        """Returns the outputs that the last stage reads."""
        self.s3.misbehave(throttle=1, only=".parquet")
        script = f"COPY ({self.query}) TO 's3://output/out' STORED AS DELTA"
        self.job = self.cluster.submit(script, options=OPTIONS | options)
        wait_for(lambda: self.s3.fired().get("throttle") and self.last_stage(), "the last stage")
        reads = [read for task in self.last_stage()["tasks"] for read in task["reads"]]
        return {(read["stage"], task) for read in reads for task in range(*read["producers"])}

    def last_stage(self):
        return next(iter(self.cluster.events(self.job).of("stage_planned", durable=True)), None)

    def wait_until_saved(self, outputs):
        wait_for(lambda: outputs <= tasks_of(self.cluster.events(self.job).of("output_saved")), "the saves")
        assert self.files()

    def files(self):
        return [path for path in self.overflow.rglob("*") if path.is_file()]

    def file_of(self, stage, task):
        (file,) = self.overflow.rglob(f"{stage}-{task}-*")
        return file

    def kill_workers(self):
        for node in self.cluster.workers.values():
            node.process.kill()

    def finish_on_new_workers(self, **faults):
        self.s3.misbehave(**faults)
        self.cluster.add_worker()
        events = self.job.wait().events
        assert_same_rows(connect().sql(self.query).to_arrow_table(), read_delta(self.s3.root / "output" / "out"))
        assert not Lineage(events).violations()
        return events

    def wait_until_empty(self):
        def is_empty():
            try:
                return not self.files()
            except FileNotFoundError:
                return False

        wait_for(is_empty, "the saved outputs to be deleted")


@contextmanager
def rig(folder, tables, kind="folder", arguments=SAVE_EVERYTHING, workers=2, **settings):
    with S3(folder / "s3") as s3:
        s3.bucket("output")
        overflow = s3.bucket("saved")
        arguments = ["--overflow", overflow if kind == "folder" else "s3://saved/shuffles", *arguments]
        with Cluster(folder, workers, env=s3.env, coordinator_arguments=arguments, **settings) as cluster:
            yield Rig(cluster, s3, overflow, tables)


def tasks_of(events):
    return {(event["stage"], event["task"]) for event in events}


def redone(events):
    return tasks_of(events.of("task_started", reason="output_lost"))


def test_a_calm_job_with_enough_disk_writes_nothing(tmp_path, tables):
    with Cluster(tmp_path, coordinator_env={"REWEAVE_OVERFLOW": str(tmp_path / "saved")}) as cluster:
        parameters = {"input": tables, "output": tmp_path / "out"}
        events = cluster.run(chain.SCRIPT, parameters=parameters, options=OPTIONS).events
    assert not events.of("output_saved") and not (tmp_path / "saved").exists()


@namespaces
@in_both_stores
def test_a_job_ends_on_disks_that_cannot_hold_one_of_its_shuffles(tmp_path, tables, kind):
    query = "SELECT value % 1000 AS key, max(text) AS text FROM ({}) GROUP BY 1"
    texts = "SELECT DISTINCT value, md5(CAST(value AS VARCHAR)) AS text FROM ({})"
    query = query.format(texts.format(" UNION ALL ".join(f"SELECT * FROM '{tmp_path}/{n}.parquet'" for n in range(40))))
    for n in range(40):
        connect().sql(f"COPY (FROM range({n * 10_000}, {(n + 1) * 10_000}) t (value)) TO '{tmp_path}/{n}.parquet'")
    with rig(tmp_path, tables, kind, arguments=[], workers=0) as it:
        for _ in range(2):
            node = it.cluster.add_worker(start=False)
            node.prefix = disks.for_one_process(node.folder, "2m")
            node.start()
        it.cluster.wait_for_workers()
        result = it.cluster.run(query, options=OPTIONS)
        it.wait_until_empty()
    assert_same_rows(connect().sql(query).to_arrow_table(), result.rows)
    sizes = [sum(e["bytes_out"] for e in result.events.of("task_finished", stage=n)) for n in result.events.stages()]
    assert max(sizes) > 2 * 2 << 20 and result.events.of("output_saved")


@in_both_stores
def test_nothing_that_was_saved_is_redone_when_every_worker_is_replaced(tmp_path, tables, kind):
    with rig(tmp_path, tables, kind) as it:
        it.wait_until_saved(it.hold())
        it.kill_workers()
        assert not redone(it.finish_on_new_workers())
        it.wait_until_empty()


def test_an_output_of_many_parts_is_read_back_whole(tmp_path, tables):
    rows = "SELECT DISTINCT md5(CAST(sender * 8 + parcels AS VARCHAR)) AS text FROM '{}/handovers/*.parquet'"
    with rig(tmp_path, tables, workers=1) as it:
        it.query = rows.format(tables)
        it.wait_until_saved(it.hold(task_bytes=200_000_000))
        assert any(file.name.endswith("-1") for file in it.files())
        it.kill_workers()
        assert not redone(it.finish_on_new_workers())


def test_the_last_worker_hands_its_outputs_to_the_store(tmp_path, tables):
    with rig(tmp_path, tables, arguments=[], workers=1) as it:
        outputs = it.hold()
        assert len(it.last_stage()["tasks"]) > 1 and not it.files()
        it.cluster.workers["w1"].process.signal(signal.SIGTERM)
        it.wait_until_saved(outputs)
        it.s3.misbehave()
        assert it.cluster.workers["w1"].process.wait() == 0
        assert not redone(it.finish_on_new_workers())


def overwrite_with_another(file, other):
    file.write_bytes(other.read_bytes())


DAMAGES = {
    "a flipped bit": lambda file, _: disks.flip_a_bit(file, random.Random(0)),
    "zeros": lambda file, _: file.write_bytes(bytes(file.stat().st_size)),
    "cut short": lambda file, _: file.write_bytes(file.read_bytes()[:-9]),
    "cut in half": lambda file, _: os.truncate(file, file.stat().st_size // 2),
    "another's bytes": overwrite_with_another,
    "blocks in other places": lambda file, _: disks.swap_two_blocks(file),
    "deleted": lambda file, _: file.unlink(),
}


@in_both_stores
@pytest.mark.parametrize("damage", DAMAGES)
def test_only_a_damaged_saved_output_is_redone(tmp_path, tables, kind, damage):
    with rig(tmp_path, tables, kind) as it:
        it.wait_until_saved(outputs := it.hold())
        it.kill_workers()
        victim, other = sorted(outputs)[:2]
        DAMAGES[damage](it.file_of(*victim), it.file_of(*other))
        events = it.finish_on_new_workers()
    assert tasks_of(events.of("saved_output_lost")) == redone(events) & outputs == {victim}


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_damaged_saved_output_is_redone_although_other_workers_check_it_first(tmp_path, tables, damage):
    """If a check missed what a reader finds, each reader would be blamed in turn, until all workers rest."""
    with rig(tmp_path, tables) as it:
        it.wait_until_saved(outputs := it.hold())
        victim, other = sorted(outputs)[:2]
        DAMAGES[damage](it.file_of(*victim), it.file_of(*other))
        it.kill_workers()
        for _ in range(5):
            it.cluster.add_worker()
        it.cluster.wait_for_workers()
        it.s3.misbehave()

        def has_ended():
            assert "resting" not in {worker["state"] for worker in it.cluster.records("workers")}
            return not it.job.client.running

        wait_for(has_ended, "the job to end")
        events = it.finish_on_new_workers()
    assert tasks_of(events.of("saved_output_lost")) == redone(events) & outputs == {victim}


@pytest.mark.parametrize("damage", ["deleted", "zeros"])
def test_many_damaged_saved_outputs_are_found_in_one_pass(tmp_path, tables, damage):
    """A reader that began anew after each would ask again for all that it had under way, which is eight or more."""
    (parts := tmp_path / "parts").mkdir()
    for n in range(100):
        connect().sql(f"COPY (SELECT hash(value + {n}) AS value FROM range(2000) t (value)) TO '{parts}/{n}.parquet'")
    with rig(tmp_path, tables, "s3", workers=1) as it:
        it.query = f"SELECT CAST(sum(value % 1000) AS BIGINT) AS total FROM '{parts}/*.parquet'"
        it.wait_until_saved(outputs := it.hold(task_bytes=10_000))
        assert len(outputs) >= 100 and len(it.last_stage()["tasks"]) == 1
        it.kill_workers()
        wait_for(lambda: it.cluster.events(it.job).of("worker_lost"), "the loss")
        for victim in (victims := set(sorted(outputs)[::2])):
            DAMAGES[damage](it.file_of(*victim), None)
        before = it.s3.requests()["downloads"]
        events = it.finish_on_new_workers(delay_ms=30, only="/saved")
        downloads = it.s3.requests()["downloads"] - before
    assert tasks_of(events.of("saved_output_lost")) == redone(events) == victims
    assert downloads < 2 * len(outputs)


@pytest.mark.parametrize("fault", [{"expire_token": 1}, {"delay_ms": 600_000}], ids=["refuses", "hangs"])
def test_a_job_ends_by_lineage_when_the_store_no_longer_answers_reads(tmp_path, tables, fault):
    with rig(tmp_path, tables, "s3") as it:
        it.wait_until_saved(outputs := it.hold())
        it.kill_workers()
        assert redone(it.finish_on_new_workers(**fault, only="/saved")) >= outputs


def test_what_the_store_gives_just_within_the_timeout_is_redone(tmp_path, tables):
    """An index and then its blocks take 34 s, in which no request fails."""
    with rig(tmp_path, tables, "s3") as it:
        it.wait_until_saved(outputs := it.hold())
        it.kill_workers()
        assert redone(it.finish_on_new_workers(delay_ms=17_000, only="/saved")) >= outputs


def test_a_job_ends_while_no_save_is_answered(tmp_path, tables):
    with rig(tmp_path, tables, "s3", workers=0) as it:
        it.s3.misbehave(hang_after_write=1, only="/saved")
        it.job = it.cluster.submit(f"COPY ({it.query}) TO 's3://output/out' STORED AS DELTA", options=OPTIONS)
        assert not it.finish_on_new_workers(hang_after_write=1, only="/saved").of("output_saved")


@in_both_stores
def test_a_successor_reads_what_was_saved_and_then_deletes_it(tmp_path, tables, kind):
    with rig(tmp_path, tables, kind) as it:
        it.wait_until_saved(it.hold())
        it.cluster.coordinator.process.kill()
        it.kill_workers()
        it.cluster.coordinator.start()
        events = it.finish_on_new_workers()
        assert events.of("job_resumed") and not redone(events)
        it.wait_until_empty()


def test_a_cancelled_jobs_files_go_and_so_do_those_that_came_late_or_outlasted_a_coordinator(tmp_path, tables):
    with rig(tmp_path, tables) as it:
        it.wait_until_saved(it.hold())
        it.kill_workers()
        leftover = it.files()[0]
        (foreign := it.overflow / "notes.txt").write_text("mine")
        it.cluster.command("cancel", it.job.id)
        wait_for(lambda: not leftover.parent.exists(), "the job's folder to go")
        it.cluster.coordinator.process.kill()
        leftover.parent.mkdir(parents=True)
        leftover.write_text("late")
        it.cluster.coordinator.start()
        wait_for(lambda: not leftover.parent.exists(), "a successor to sweep")
        assert foreign.read_text() == "mine"


def test_a_failed_jobs_files_go(tmp_path, tables):
    """The job fails on its changed input, but only once a grace has passed since the loss of its workers."""
    shutil.copytree(tables, tmp_path / "input")
    with rig(tmp_path, tmp_path / "input", arguments=[*SAVE_EVERYTHING, "--grace", "5s"]) as it:
        it.wait_until_saved(it.hold())
        it.kill_workers()
        for file in (*it.files(), *(tmp_path / "input").rglob("*.parquet")):
            file.write_text("something else")
        it.s3.misbehave()
        it.cluster.add_worker()
        it.job.wait(code=1)
        it.wait_until_empty()


def test_a_cluster_that_keeps_no_state_takes_its_files_along(tmp_path, tables):
    address, overflow = free_address(), tmp_path / "saved"
    endless = "SELECT max(md5(CAST(value AS VARCHAR))) FROM generate_series(1, 1000000000000), ({})"
    command = [REWEAVE, "up", "--workers", 2, "--listen", address, "--overflow", overflow, *SAVE_EVERYTHING]
    with Process(command, tmp_path / "up.log") as up:
        up.wait_until(lambda: accepts_connections(address), "the cluster")
        script = endless.format(f"SELECT count(*) FROM ({QUERY.format(tables)})")
        with Job(tmp_path, script, options=OPTIONS, arguments=["--coordinator", address]).client:
            up.wait_until(lambda: any(overflow.glob("*/*/*/*-0")), "a save")
            up.signal(signal.SIGINT)
            assert up.wait() == 0
    assert not any(overflow.iterdir())


def test_another_job_logs_files_go_only_when_they_are_old(tmp_path):
    old, young = (tmp_path / "saved" / "_reweave_overflow" / log / "1" / "0-0-0-0" for log in "12")
    for file in (old, young):
        file.parent.mkdir(parents=True)
        file.write_text("blocks")
    os.utime(old, (0, 0))
    with Cluster(tmp_path, 0, coordinator_arguments=["--overflow", tmp_path / "saved"]):
        wait_for(lambda: not old.exists(), "the sweep")
    assert young.exists()


@in_both_stores
@pytest.mark.parametrize("is_confined", [False, True])
def test_no_script_reaches_the_saved_files(tmp_path, tables, kind, is_confined):
    allowed = ["--allow-write", f"{tmp_path},s3://saved,s3://output", "--allow-read", tables] * is_confined
    with rig(tmp_path, tables, kind, [*SAVE_EVERYTHING, *allowed], worker_arguments=allowed) as it:
        it.wait_until_saved(it.hold())
        file, root = it.files()[0], str(it.overflow) if kind == "folder" else "s3://saved"
        (tmp_path / "link").symlink_to(file.parent)
        location = f"{root}/{file.relative_to(it.overflow)}"
        read = "CREATE EXTERNAL TABLE t (line VARCHAR) STORED AS CSV LOCATION '{}'; SELECT count(*) FROM t"
        for script in read.format(location), f"COPY (SELECT 1 AS a) TO '{location}.out' STORED AS DELTA":
            assert "which no script may use" in it.cluster.run(script, code=2).stderr
        assert it.cluster.run(f"COPY (SELECT 1 AS a) TO '{tmp_path}/link/t' STORED AS DELTA", code=None).code in (1, 2)
        for around in f"{root}/", f"{root}/*/*/*/*", f"{root}/*/*/*/*/*", tmp_path / "link" / file.name:
            result = it.cluster.run(read.format(around), code=None)
            assert result.code and re.search("no script|no (such )?file|outside the", result.stderr), result
