"""A failure is retried although something that has no say in its outcome is gone."""

import json
import shutil

import pytest
from harness import Cluster, wait_for
from harness.command_line import in_warehouse, rows
from harness.warehouse import with_warehouse


def test_a_failed_load_is_retried_although_a_dropped_namesake_was_deleted_by_hand(tmp_path):
    (source := tmp_path / "in.csv").write_text("n\n0\n")
    load, tables = f"INSERT INTO t SELECT 10 // n FROM '{source}'", tmp_path / "warehouse/tables"
    with with_warehouse(tmp_path, workers=1) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("DROP TABLE t")
        shutil.rmtree(next(tables.iterdir()))
        cluster.run("CREATE TABLE t (n BIGINT)")
        for id in "load", "other":
            cluster.run(load, id=id, code=1)
        assert cluster.records("status", "load")[0]["state"] == "failed"
        source.write_text("n\n1\n")
        cluster.run(load, id="load", arguments=["--retry"])

        # The table that an id has run on does have a say.
        cluster.run("DROP TABLE t")
        shutil.rmtree(next(tables.iterdir()))
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run(load, id="other", arguments=["--retry"], code=75)


FUTURE = {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": ["future"], "writerFeatures": ["future"]}


@pytest.mark.parametrize("riddance", ["DROP TABLE t", "ALTER TABLE t RENAME TO broken"])
@pytest.mark.parametrize(
    "commit", ["", '{"commitInfo":{"t', json.dumps({"protocol": FUTURE})], ids=["empty", "cut", "new"]
)
def test_a_table_that_cannot_be_read_does_not_close_its_former_name(tmp_path, commit, riddance):
    with with_warehouse(tmp_path, workers=1) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("INSERT INTO t VALUES (1)", id="earlier")
        (log,) = tmp_path.glob("warehouse/tables/*/_delta_log")
        (log / f"{2:020}.json").write_text(commit)
        cluster.run(riddance)
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("INSERT INTO t VALUES (2)")
        cluster.run("INSERT INTO t SELECT 10 // value FROM range(1)", id="failing", code=1)
        assert cluster.records("status", "failing")[0]["state"] == "failed"
    # An id that has run on the broken table is not run again, even where no cluster remembers it.
    assert in_warehouse(tmp_path, "INSERT INTO t VALUES (1)", "--job-id", "earlier").returncode == 75
    assert rows(in_warehouse(tmp_path, "FROM t")) == ["2"]


@pytest.mark.parametrize("was_cancelled", [False, True])
def test_retry_failed_runs_a_failure_whose_retry_was_lost_while_it_was_prepared(tmp_path, s3, was_cancelled):
    (source := s3.bucket("input") / "in.csv").write_text("n\n0\n")
    load = f"COPY (SELECT 10 // n AS n FROM 's3://input/in.csv') TO '{tmp_path}/out' STORED AS DELTA"

    def wait_until(state):
        wait_for(lambda: f'"{state}"' in (cluster.get("/api/jobs/load") or ""), f"the job to be {state}")

    with Cluster(tmp_path, workers=0, env=s3.env) as cluster:
        first = cluster.submit(load, id="load")
        wait_until("queued")
        if was_cancelled:
            cluster.command("cancel", "load")
        cluster.add_worker()
        first.wait(1)
        source.write_text("n\n1\n")
        s3.process.pause()
        retry = cluster.submit(load, id="load", arguments=["--retry", "--patience", "2s"])
        wait_until("preparing")
        cluster.coordinator.process.kill()
        retry.wait(75)
        s3.process.resume()
        cluster.coordinator.start()
        cluster.run(load, id="load", arguments=["--retry-failed"], code=int(was_cancelled))
