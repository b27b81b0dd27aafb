"""Without `--overflow`, outputs are saved beside `--state` or the warehouse, where that harms nobody."""

import os
import shutil

import pytest
from faults import disks
from faults.mounts import mounted
from harness import S3, Cluster, wait_for
from harness.reference import connect

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="small disks need root")
OPTIONS = {"task_bytes": 100_000}
SHORT_GRACE = ["--grace", "10s"]


def hashes(folder, files):
    """A query that shuffles about 0.2 MB for each file, and its answer."""
    folder.mkdir()
    for n in range(files):
        rows = f"SELECT md5(i::TEXT) AS s FROM range({n * 6_000}, {(n + 1) * 6_000}) t (i)"
        connect().sql(f"COPY ({rows}) TO '{folder}/{n}.parquet'")
    return f"SELECT count(DISTINCT s) AS n FROM '{folder}/*.parquet'", [{"n": files * 6_000}]


def add_small_disks(cluster, count, prefix=()):
    for _ in range(count):
        node = cluster.add_worker(start=False)
        node.prefix = [*prefix, *disks.for_one_process(node.folder, "2m")]
        node.start()
    cluster.wait_for_workers()


def test_a_job_ends_on_disks_that_are_too_small_and_leaves_nothing(tmp_path):
    query, answer = hashes(tmp_path / "input", 60)
    with Cluster(tmp_path, 0) as cluster:
        add_small_disks(cluster, 2)
        result = cluster.run(query, options=OPTIONS)
        assert result.rows.to_pylist() == answer
        assert sum(it["bytes"] for it in result.events.of("output_saved")) > 2 << 20
        wait_for(lambda: not list(cluster.state.glob("_reweave_overflow/*/[0-9]*")), "the saved outputs to go")


def test_a_warehouse_in_a_bucket_takes_the_outputs_in_place_of_the_state(tmp_path):
    query, answer = hashes(tmp_path / "input", 60)
    with S3(tmp_path / "s3") as s3:
        s3.bucket("depot")
        with Cluster(tmp_path, 0, env=s3.env, coordinator_arguments=["--warehouse", "s3://depot/tables"]) as cluster:
            add_small_disks(cluster, 2)
            result = cluster.run(query, options=OPTIONS)
            assert result.rows.to_pylist() == answer and result.events.of("output_saved")
            assert not (cluster.state / "_reweave_overflow").exists()


def test_none_saves_nothing(tmp_path):
    query, _ = hashes(tmp_path / "input", 60)
    with Cluster(tmp_path, 0, coordinator_arguments=["--overflow", "none", *SHORT_GRACE]) as cluster:
        add_small_disks(cluster, 2)
        assert not cluster.run(query, options=OPTIONS, code=1).events.of("output_saved")
        assert not (cluster.state / "_reweave_overflow").exists()


def test_a_worker_saves_nothing_in_a_folder_of_its_own_that_has_the_states_path(tmp_path):
    query, answer = hashes(tmp_path / "input", 10)
    (private := tmp_path / "private").mkdir()
    with Cluster(tmp_path, 1, coordinator_arguments=["--copy-outputs", "true"]) as cluster:
        assert cluster.run(query, options=OPTIONS).events.of("output_saved")
        elsewhere = cluster.add_worker(start=False)
        bind = 'mount --bind "$0" "$1" && shift && exec "$@"'
        elsewhere.prefix = ["unshare", "--mount", "sh", "-c", bind, private, cluster.state]
        elsewhere.start()
        cluster.wait_for_workers()
        wait_for(lambda: "--state is not here" in elsewhere.process.output(), "the worker to say so")
        results = [cluster.run(query, options=OPTIONS) for _ in range(2)]
        assert all(result.rows.to_pylist() == answer for result in results)
        wait_for(lambda: not cluster.run(query, options=OPTIONS).events.of("output_saved"), "the saves to stop")
        assert not list(private.iterdir())


def test_saved_outputs_leave_the_job_log_its_room(tmp_path):
    query, _ = hashes(tmp_path / "input", 200)
    (disk := tmp_path / "disk").mkdir()
    with (
        mounted(disk, "-t", "tmpfs", "-o", "size=16m", "tmpfs"),
        Cluster(tmp_path, 0, state=disk / "state", coordinator_arguments=SHORT_GRACE) as cluster,
    ):
        add_small_disks(cluster, 2)
        job, least_free = cluster.submit(query, options=OPTIONS), 16 << 20
        while job.client.running:
            least_free = min(least_free, shutil.disk_usage(disk).free)
        assert job.wait(1).events.of("output_saved") and least_free > 4 << 20
        assert cluster.query("SELECT 1 AS n").rows.to_pylist() == [{"n": 1}]
