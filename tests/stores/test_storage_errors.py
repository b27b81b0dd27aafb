"""One bad answer from a store, or one worker that cannot use it, costs a retry and not the job."""

import shutil
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import S3, Cluster, read_delta

FILES = 12
SUM = [{"total": sum(range(FILES))}]


def write_input(folder):
    folder.mkdir()
    for n in range(FILES):
        (folder / f"{n}.json").write_text(f'{{"n": {n}}}\n')


def total_of(location):
    return f"SELECT sum(n) AS total FROM '{location}'"


@pytest.mark.parametrize(
    "fault",
    [
        {"cut_listing": 1, "times": 3},
        {"expire_token": 1, "times": 1, "only": "list-type"},
        {"expire_token": 1, "times": 1, "only": "7.json"},
        {"expire_token": 1, "times": 1, "only": "_delta_log/0"},
        {"expire_token": 1, "times": 4, "only": ".parquet"},
    ],
    ids=str,
)
def test_a_bad_answer_is_retried(tmp_path, s3, fault):
    write_input(s3.bucket("lake") / "in")
    s3.misbehave(**fault)
    with Cluster(tmp_path, workers=1, env=s3.env) as cluster:
        cluster.run(f"COPY ({total_of('s3://lake/in')}) TO 's3://lake/out' STORED AS DELTA")
    assert read_delta(s3.root / "lake/out").to_pylist() == SUM and sum(s3.fired().values()) == fault["times"]


@pytest.mark.long
def test_a_download_that_trickles_is_not_begun_again(tmp_path, s3):
    """The column takes 100 s to arrive, which is longer than the store's client keeps resuming one request."""
    numbers = pa.table({"n": range(500_000)})
    pq.write_table(numbers, s3.bucket("lake") / "in.parquet", compression="none", use_dictionary=False)
    with Cluster(tmp_path, workers=1, env=s3.env) as cluster:
        s3.misbehave(bandwidth=0.04)
        result = cluster.query(total_of("s3://lake/in.parquet"))
    assert result.rows.to_pylist() == [{"total": sum(range(500_000))}] and not result.events.of("task_stopped")


def test_a_worker_with_bad_keys_is_named_and_others_do_its_tasks(tmp_path):
    with S3(tmp_path / "s3", arguments=["--access-key", "test", "--secret-key", "test"]) as s3:
        write_input(s3.bucket("lake") / "in")
        with Cluster(tmp_path, workers=0, env=s3.env) as cluster:
            cluster.add_worker(start=False).start({"AWS_SECRET_ACCESS_KEY": "wrong"})
            error = cluster.run(total_of("s3://lake/in"), code=1).stderr
            assert "worker w1" in error and "AWS_SECRET_ACCESS_KEY" in error

            cluster.add_worker()
            cluster.wait_for_workers()
            script = "COPY (SELECT * FROM 's3://lake/in') TO 's3://lake/out' STORED AS DELTA"
            result = cluster.run(script, options={"task_bytes": 20})
        assert "worker w1" in result.stderr and "worker w2" not in result.stderr
        assert sorted(read_delta(s3.root / "lake/out")["n"].to_pylist()) == list(range(FILES))


def test_a_worker_that_lacks_the_mount_is_named_and_others_do_its_tasks(tmp_path):
    if not shutil.which("unshare") or subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("hiding a folder from one process needs root")
    write_input(tmp_path / "in")
    with Cluster(tmp_path, workers=1) as cluster:
        blind = cluster.add_worker(start=False)
        blind.prefix = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"', tmp_path / "in"]
        blind.start()
        cluster.wait_for_workers()
        result = cluster.query(total_of(tmp_path / "in"), options={"task_bytes": 20})
    assert result.rows.to_pylist() == SUM and "worker w2" in result.stderr and "not mounted" in result.stderr
