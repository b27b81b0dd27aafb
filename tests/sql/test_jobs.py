"""The three jobs in jobs/ commit exactly DuckDB's answer, however they are cut and wherever the files are."""

import shutil
from pathlib import Path

import duckdb
import pytest
from answers import Tables
from harness import (
    JOBS,
    S3,
    Cluster,
    Dataset,
    assert_same_rows,
    job_files,
    read_delta,
    read_delta_from_s3,
    run_local,
    wait_for,
)

OPTIONS = {
    "default": {},
    "shuffled": {"broadcast_limit": 0},
    "split": {"broadcast_limit": 0, "task_bytes": 200_000},
    "many-partitions": {"broadcast_limit": 0, "task_bytes": 1_000_000, "partitions": 200},
}


def check(data, job, result, output):
    table = read_delta(output)
    assert table.column_names == data.answer(job).column_names
    assert_same_rows(data.answer(job), table)
    assert [event["version"] for event in result.events.of("job_committed")] == [0]
    assert not [event for event in result.events.reruns() if event["reason"] != "speculative"]


@pytest.mark.parametrize("options", OPTIONS)
@pytest.mark.parametrize("job", JOBS)
def test_from_a_folder(cluster, data, tmp_path, job, options):
    parameters = {"input": data.folder, "output": tmp_path / "out"}
    result = cluster.run(job_files(job), parameters=parameters, options=OPTIONS[options])
    check(data, job, result, tmp_path / "out")
    assert len({event["worker"] for event in result.events.of("task_finished")}) > 1

    if options == "split" and job != "plain":
        assert result.events.of("partition_split")
        assert "hub_id = 1 held" in result.stderr
    if options == "many-partitions":
        assert (
            max(len(stage["tasks"]) for stage in result.events.stages().values() if stage["tasks"][0]["reads"]) >= 200
        )


@pytest.mark.parametrize(("operator", "term"), [("||", "(n + {})::VARCHAR"), ("+", "n * {}")], ids=["text", "sum"])
def test_an_expression_may_nest_over_a_hundred_deep(cluster, tmp_path, operator, term):
    query = f"SELECT {operator.join(map(term.format, range(120)))} AS long FROM range(10) AS numbers(n)"
    cluster.run(f"COPY ({query}) TO '{tmp_path / 'out'}' STORED AS DELTA")
    assert_same_rows(duckdb.sql(query), read_delta(tmp_path / "out"))


def test_tiny_blocks_go_in_two_hops(cluster, tmp_path):
    query = """
        WITH t AS (SELECT n AS id, n % 3 * (n % 50) AS k, n % 2 * n AS o FROM range(100000) AS numbers(n)),
        ranked AS (SELECT a.o, rank() OVER (PARTITION BY a.k ORDER BY b.o) AS r FROM t a JOIN t b USING (id))
        SELECT id, sum(r)::BIGINT AS ranks FROM ranked JOIN t ON ranked.o = t.id GROUP BY id"""
    script = f"COPY ({query}) TO '{tmp_path / 'out'}' STORED AS DELTA"
    result = cluster.run(script, options={"broadcast_limit": 0, "task_bytes": 5000})
    assert_same_rows(duckdb.sql(query), read_delta(tmp_path / "out"))

    stages = result.events.stages()
    assert max(len(stage["tasks"]) for stage in stages.values()) < 2000, "a join of unknown size became a grid"
    hops = [number for number, stage in stages.items() if "second hop" in stage["title"]][-2:]
    reads = [(stage["title"], read) for stage in stages.values() for task in stage["tasks"] for read in task["reads"]]
    for hop, reader in zip(hops, ["window", "join"], strict=True):
        assert any(reader in title for title, read in reads if read["stage"] == hop)
        blocks = sum(len(range(*read["producers"])) for _, read in reads if read["stage"] == hop)
        assert blocks < len(stages[hop]["tasks"]) ** 2 / 2


@pytest.mark.parametrize("job", JOBS)
def test_from_s3_with_the_job_log_there_too(s3, data, tmp_path, job):
    shutil.copytree(data.folder, s3.bucket("input") / "night")
    output, state = s3.bucket("output"), s3.bucket("state")
    with Cluster(tmp_path, state="s3://state/log", env=s3.env) as cluster:
        parameters = {"input": "s3://input/night", "output": "s3://output/report"}
        result = cluster.run(job_files(job), parameters=parameters, options=OPTIONS["shuffled"])
    check(data, job, result, output / "report")
    assert_same_rows(data.answer(job), read_delta_from_s3("s3://output/report", s3))
    assert any((state / "log").iterdir())


def test_from_shards_in_buckets_on_different_servers(data, tmp_path):
    with S3(tmp_path / "first") as first, S3(tmp_path / "second") as second:
        for shard, server in enumerate([first, second]):
            Dataset.generate(server.bucket(f"in{shard}"), 300_000, "--shard", f"{shard}/2")
        output = first.bucket("out")
        result = run_local(
            tmp_path,
            job_files("nightly"),
            parameters={"input": "s3://in{0..1}", "output": "s3://out/report"},
            arguments=["--s3-endpoint", f"in1={second.endpoint}"],
            env=first.env,
        )
    check(data, "nightly", result, output / "report")


@pytest.mark.parametrize("flags", [["--uniform"], ["--hot-hub", 217, "--seed", 5]], ids=["uniform", "moved-hot-hub"])
def test_on_other_data(cluster, tmp_path, flags):
    data = Dataset.generate(tmp_path / "data", 200_000, *flags)
    parameters = {"input": data.folder, "output": tmp_path / "out"}
    result = cluster.run(job_files("nightly"), parameters=parameters, options=OPTIONS["split"])
    check(data, "nightly", result, tmp_path / "out")


@pytest.mark.parametrize("job", JOBS)
def test_on_a_local_cluster_with_little_memory(tmp_path, job):
    data = Dataset.generate(tmp_path / "data", 3_000_000)
    result = run_local(
        tmp_path,
        job_files(job),
        parameters={"input": data.folder, "output": tmp_path / "out"},
        options=OPTIONS["shuffled"],
        arguments=["--memory", "256MiB"],
    )
    check(data, job, result, tmp_path / "out")


def test_a_worker_that_is_short_of_memory_gives_up_huge_pages(data, tmp_path):
    """With them it grows past its limit, though only after dozens of jobs."""
    with Cluster(tmp_path, workers=1, memory="128MiB") as cluster:
        cluster.run(job_files("plain"), parameters={"input": data.folder, "output": tmp_path / "out"})
        statuses = cluster.workers["w1"].process.of_each_process(lambda it: Path(f"/proc/{it.pid}/status").read_text())
        assert len(statuses) == 2 and all("THP_enabled:\t0\n" in status for status in statuses)


def test_jobs_side_by_side_do_not_mix(cluster, data, tmp_path):
    jobs = {
        (job, options): cluster.submit(
            job_files(job),
            parameters={"input": data.folder, "output": tmp_path / job / options},
            options=OPTIONS[options],
        )
        for job in JOBS
        for options in ["default", "split"]
    }
    for (job, options), running in jobs.items():
        check(data, job, running.wait(), tmp_path / job / options)


def test_many_small_parts_of_a_result_do_not_all_go_in_the_job_log(tmp_path):
    tables = Tables(tmp_path).add("t", "SELECT i AS id, md5(i::VARCHAR) AS text FROM range(500000) r(i)")
    with Cluster(tmp_path / "cluster", workers=2) as cluster:
        result = cluster.run(tables.declarations + "SELECT * FROM t ORDER BY id", options={"task_bytes": "40KB"})
        wait_for(lambda: (cluster.state / "jobs" / result.id).exists(), "the job to be archived")
    assert result.rows["id"].to_pylist() == list(range(500000))
    assert (cluster.state / "results" / result.id).stat().st_size < 9_000_000


@pytest.mark.parametrize("scans, shards", [(0, 1), (10, 30)])
def test_again_on_shards_that_have_no_rows(cluster, tmp_path, scans, shards):
    """Some have only an empty file, and some get none. The second run replaces rows, and so minds blank input."""
    for shard in range(shards):
        Dataset.generate(tmp_path / f"in{shard}", scans, "--shard", f"{shard}/{shards}")
    assert list(tmp_path.glob("in*/scans/_SUCCESS"))
    cluster.run("COPY (SELECT 1 AS n) TO './out' STORED AS DELTA", cwd=tmp_path)
    count = "COPY (SELECT count(*) AS n FROM scans) TO '${output}' STORED AS DELTA"
    (tmp_path / "count.sql").write_text(count)
    parameters = {"input": f"{tmp_path}/in{{0..{shards - 1}}}", "output": tmp_path / "out"}
    cluster.run([job_files("nightly")[0], tmp_path / "count.sql"], parameters=parameters)
    assert cluster.query("FROM './out'", cwd=tmp_path).rows.to_pylist() == [{"n": scans}]
    for _ in range(2):
        cluster.run(job_files("nightly"), parameters=parameters | {"output": tmp_path / "report"})
