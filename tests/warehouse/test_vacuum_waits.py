"""A VACUUM waits only for jobs that may use its table's files."""

import os
import shutil

from harness import Cluster, wait_for
from harness.commits import status, wait_for_state
from harness.warehouse import with_warehouse

ENDLESS = """
    WITH RECURSIVE r AS (
        SELECT 0 AS n UNION ALL
        SELECT max(n) + 1 FROM r, range(3000000) v WHERE n < 3900 AND md5((n + v.value)::VARCHAR) > '' GROUP BY n)
    SELECT * FROM r"""


def test_a_restore_whose_table_was_made_anew_does_not_hold_up_its_vacuum(tmp_path):
    table = f"'{tmp_path}/t'"
    load = f"COPY (SELECT 1 AS n) TO {table} STORED AS DELTA"
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(load)
        cluster.run(load)
        cluster.workers["w1"].process.kill()
        job = cluster.submit(f"RESTORE {table} TO VERSION AS OF 0")
        wait_for(lambda: cluster.events(job), "the job to be queued")
        shutil.rmtree(tmp_path / "t")
        cluster.workers["w1"].start()
        job.wait(75)
        cluster.run(load)
        cluster.submit(f"VACUUM {table}").wait(0, 15)


def test_a_vacuum_does_not_wait_for_the_making_of_another_table(tmp_path):
    def reason(job):
        return status(cluster, job).get("waiting_for") or ""

    with with_warehouse(tmp_path, workers=2) as cluster:
        cluster.run("CREATE TABLE t AS SELECT 1 AS n")
        make = f"CREATE OR APPEND TABLE other AS {ENDLESS}"
        wait_for_state(cluster, first := cluster.submit(make), "running")
        second = cluster.submit(make)
        wait_for(lambda: first.id in reason(second), "the second maker")
        vacuum = cluster.submit("VACUUM t RETAIN 0 HOURS FORCE")
        wait_for(lambda: not vacuum.client.running or second.id in reason(vacuum), "the VACUUM")
        assert not vacuum.client.running, "it waits"


def test_a_vacuum_beside_a_query_with_a_deep_type_kills_no_coordinator(tmp_path):
    (tmp_path / "a.json").write_text('{"n":1}\n')
    columns = f"n BIGINT, deep BIGINT{'[]' * 5000}"
    query = f"""CREATE EXTERNAL TABLE x ({columns}) STORED AS JSON LOCATION '{tmp_path}/a.json';
        SELECT max(md5(CAST(n + value AS TEXT))) FROM x, range(30000000000)"""
    with with_warehouse(tmp_path, tmp_path / "wh", workers=2, env={"REWEAVE_PLANNING_TIME": "10m"}) as cluster:
        cluster.run("CREATE TABLE t AS SELECT 1 AS n")
        wait_for_state(cluster, cluster.submit(query, options={"partitions": 1}), "running")
        cluster.run("VACUUM t", arguments=["--patience", "15s"])


def test_a_vacuum_does_not_fail_for_a_live_job_with_a_long_list_of_files(tmp_path):
    """The list takes over half of `--planning-memory`, which limits only what does not grow with files."""
    folder = tmp_path / ("x" * 200) / ("y" * 200) / ("z" * 200)
    folder.mkdir(parents=True)
    (folder / "0.csv").write_text("n\n1\n")
    for number in range(1, 30_000):
        os.link(folder / "0.csv", folder / f"{number}.csv")
    with with_warehouse(tmp_path, workers=1, coordinator_arguments=["--planning-memory", "32MiB"]) as cluster:
        cluster.run("CREATE TABLE t AS SELECT 1 AS n")
        cluster.workers["w1"].process.kill()
        vacuum = cluster.submit("VACUUM t")
        cluster.submit(f"SELECT count(*) FROM '{folder}/*.csv'")
        wait_for(lambda: [it["state"] for it in cluster.records("jobs")].count("queued") == 2, "both to be queued")
        cluster.workers["w1"].start()
        vacuum.wait(0)
