"""What the planner copies from a stage's rows into later stages must follow a rerun that differs.

A rerun is made to differ by rewriting its file behind the back of a store, whose ETag is only the file's size and time. The
job is held at a table on another store, which is paused.
"""

import os
import signal

import pytest
from harness import S3, Cluster, wait_for

QUERIES = {
    "a scalar subquery": (
        "SELECT x FROM (SELECT x FROM t WHERE x = (SELECT max(x) FROM t)) JOIN gate ON x % 1 = zero",
        "subquery",
        [7],
    ),
    "the end of a recursion": (
        """WITH RECURSIVE r(x) AS (SELECT max(x) FROM t UNION ALL SELECT x - 1 FROM r WHERE x > 5)
           SELECT x FROM r JOIN gate ON x % 1 = zero""",
        "check the end",
        [5, 6, 7],
    ),
}


@pytest.fixture
def other_store(tmp_path):
    with S3(tmp_path / "other") as store:
        yield store


@pytest.mark.parametrize("case", QUERIES)
def test_no_answer_mixes_two_versions(tmp_path, s3, other_store, case):
    query, title, expected = QUERIES[case]
    file = other_store.bucket("other") / "t.csv"
    file.write_text("x\n1\n3\n")
    (s3.bucket("input") / "gate.csv").write_text("zero\n0\n")
    tables = f"""CREATE EXTERNAL TABLE t (x BIGINT) STORED AS CSV LOCATION 's3://other/t.csv';
                 CREATE EXTERNAL TABLE gate (zero BIGINT) STORED AS CSV LOCATION 's3://input/gate.csv';"""
    flags = ["--s3-endpoint", f"other={other_store.endpoint}"]
    with Cluster(
        tmp_path, workers=0, slots=3, env=s3.env, coordinator_arguments=flags, worker_arguments=flags
    ) as cluster:
        job = cluster.submit(tables + query, options={"broadcast_limit": 0})
        wait_for(lambda: cluster.events(job), "the files to be pinned")
        os.kill(s3.process.pid, signal.SIGSTOP)
        first = cluster.add_worker()

        def has_used_the_value():
            stages = cluster.records("status", job.id)[0]["stages"]
            return len(stages) > 3 and title not in stages[-1]["title"] and any(title in it["title"] for it in stages)

        wait_for(has_used_the_value, "a stage to be planned from the value", 60)
        before = file.stat()
        file.write_text("x\n3\n7\n")
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
        first.process.kill()
        cluster.add_worker()
        os.kill(s3.process.pid, signal.SIGCONT)
        result = job.wait()
    assert result.events.of("task_started", reason="input_changed")
    assert sorted(result.rows["x"].to_pylist()) == expected
