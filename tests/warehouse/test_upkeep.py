"""OPTIMIZE, VACUUM, DESCRIBE HISTORY and RESTORE."""

import json
import os
import time
from pathlib import Path

import adbc_driver_manager as adbc
import deltalake
import pyarrow as pa
import pytest
from harness import Cluster, wait_for
from harness.commits import status, wait_for_state
from harness.delta import actions
from harness.open_bugs import open_bug
from harness.warehouse import Session, with_warehouse

VACUUM_ALL = "VACUUM t RETAIN 0 HOURS FORCE"


def stored(table):
    return set(Path(table).glob("**/[!0]*.parquet"))


def live(table):
    return set(map(Path, deltalake.DeltaTable(table).file_uris()))


def test_optimize_joins_the_small_files_of_each_partition(sql):
    sql("CREATE TABLE t (day INT, n INT) PARTITIONED BY (day)", *["INSERT INTO t VALUES (1, 1), (2, 2)"] * 3)
    table = Path(sql.location("t"))
    with pytest.raises(adbc.Error, match="only partition columns"):
        sql("OPTIMIZE t WHERE n = 1")
    for statement, count in [("OPTIMIZE t WHERE day = 1", 4), ("OPTIMIZE t", 2), ("OPTIMIZE t", 2)]:
        assert sql(statement, "SELECT count(*), sum(n) FROM t") == [(6, 9)] and len(live(table)) == count
    assert [it["dataChange"] for kind in ("add", "remove") for it in actions(table, 5, kind)] == [False] * 4
    assert not actions(table, 6, "add")


def test_vacuum_takes_only_what_no_recent_version_has(sql):
    sql("CREATE TABLE t AS SELECT 1 AS n", "UPDATE t SET n = 2")
    table = Path(sql.location("t"))
    others = [table / it for it in ("notes.txt", "_own/a.parquet", "inner/a.parquet", "inner/_delta_log/0.json")]
    for file in [*others, table / "orphan.parquet"]:
        file.parent.mkdir(exist_ok=True)
        file.touch()
    # Only the checkpoint still tells that an old file was removed just now.
    deltalake.DeltaTable(table).create_checkpoint()
    for file in table.rglob("*"):
        os.utime(file, (1e9, 1e9))
    before = stored(table)
    sql("VACUUM t")
    assert before - stored(table) == {table / "orphan.parquet"}

    with pytest.raises(adbc.Error, match="168 hours.*FORCE"):
        sql("VACUUM t RETAIN 167 HOURS")
    assert sql(VACUUM_ALL, "FROM t") == [(2,)]
    assert stored(table) - set(others) == live(table) and all(file.exists() for file in others)
    with pytest.raises(adbc.Error, match="version 0 cannot be restored.*VACUUM"):
        sql("RESTORE t TO VERSION AS OF 0")


def test_vacuum_spares_the_input_and_the_output_of_a_live_job(tmp_path):
    with with_warehouse(tmp_path, workers=4) as cluster, Session(cluster) as sql:
        sql("CREATE TABLE t AS SELECT 1 AS n")
        table = sql.location("t")
        first = stored(table)
        endless = (
            "INSERT INTO t SELECT n FROM t UNION ALL SELECT value FROM range(1000000000000000) WHERE value % 7 = 9"
        )
        job = cluster.submit(endless, options={"task_bytes": 100_000})
        wait_for(lambda: stored(table) > first, "the job's first file")
        in_use = stored(table)
        sql("UPDATE t SET n = 2")
        unused = live(table)
        sql("UPDATE t SET n = 3", VACUUM_ALL)
        assert in_use < stored(table) and not unused & stored(table)
        cluster.command("cancel", job.id)
        assert "cancelled" in job.wait(code=1).stderr
        sql(VACUUM_ALL)
        assert stored(table) == live(table)


def test_restore_brings_back_rows_and_columns_and_history_tells(sql):
    sql("CREATE TABLE t AS SELECT 1 AS n", "CREATE OR REPLACE TABLE t PARTITIONED BY (b) AS SELECT 'x' AS a, 2 AS b")
    assert sql("RESTORE TABLE t TO VERSION AS OF 0", "FROM t") == [(1,)]
    assert deltalake.DeltaTable(sql.location("t")).to_pyarrow_table().to_pylist() == [{"n": 1}]
    history = sql.table("DESCRIBE HISTORY t LIMIT 2").to_pylist()
    assert [(it["version"], it["operation"]) for it in history] == [(2, "RESTORE"), (1, "CREATE OR REPLACE TABLE")]
    assert sql(f"RESTORE t TO TIMESTAMP AS OF '{history[1]['timestamp'].isoformat()}'", "FROM t") == [("x", 2)]
    with pytest.raises(adbc.Error, match="no version 9"):
        sql("RESTORE t TO VERSION AS OF 9")


def restore_a_long_list(tmp_path, *flags):
    """Long statistics stand in for the tens of thousands of files that it otherwise takes to pass 64 MiB."""
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"text": ["a"]}))
    commit = table / "_delta_log" / f"{0:020}.json"
    [add] = [line["add"] for line in map(json.loads, commit.read_text().splitlines()) if "add" in line]
    statistics = json.dumps({"numRecords": 1, "minValues": {"text": "a"}, "maxValues": {"text": "z" * 100_000}})
    with commit.with_stem(f"{1:020}").open("w") as log:
        for name in (f"part-{number}.parquet" for number in range(700)):
            os.link(table / add["path"], table / name)
            print(json.dumps({"add": add | {"path": name, "stats": statistics}}), file=log)
    with Cluster(tmp_path / "cluster", 1, coordinator_arguments=list(flags)) as cluster:
        cluster.run(f"COPY (SELECT 'b' AS text) TO '{table}' STORED AS DELTA OPTIONS ('mode' 'overwrite')")
        cluster.run(f"RESTORE '{table}' TO VERSION AS OF 1")
    assert len(live(table)) == 701


def test_a_restore_is_not_bound_by_the_size_of_a_plan(tmp_path):
    restore_a_long_list(tmp_path, "--planning-memory", "1GiB")


@open_bug("promise", shows="too much memory to plan")
def test_a_restore_is_not_bound_by_the_memory_for_planning(tmp_path):
    restore_a_long_list(tmp_path, "--planning-memory", "32MiB")


def test_upkeep_of_another_writers_escaped_paths(sql, tmp_path):
    table, rows = tmp_path / "t", pa.table({"city": ["São Paulo", "50% a/b"], "n": [1, 2]})
    deltalake.write_deltalake(table, rows, partition_by=["city"])
    declared = f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{table}';"
    first = stored(table)
    sql(*(declared + it for it in ["UPDATE t SET n = 0", "RESTORE t TO VERSION AS OF 0", VACUUM_ALL]))
    assert stored(table) == first
    assert deltalake.DeltaTable(table).to_pyarrow_table().sort_by("n").to_pylist() == rows.to_pylist()


def replaced(table, days_ago):
    """Makes a table whose version 1 replaced version 0 so long ago, or does not say when."""
    for n in range(2):
        deltalake.write_deltalake(table, pa.table({"n": [n]}), mode="overwrite")
    commit = table / "_delta_log" / f"{1:020}.json"
    lines = [json.loads(line) for line in commit.read_text().splitlines()]
    [removal] = [line["remove"] for line in lines if "remove" in line]
    removal["deletionTimestamp"] = days_ago and int((time.time() - days_ago * 86400) * 1000)
    commit.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return f"RESTORE '{table}' TO VERSION AS OF 0"


@pytest.mark.parametrize("days_ago", [5.9, 6.1, 8, None])
def test_restore_refuses_files_that_any_vacuum_may_soon_take(sql, tmp_path, days_ago):
    restore = replaced(tmp_path / "t", days_ago)
    if days_ago != 5.9:
        with pytest.raises(adbc.Error, match="version 0 cannot be restored.*FORCE"):
            sql(restore)
        restore += " FORCE"
    assert sql(restore, f"FROM '{tmp_path}/t'") == [(0,)]


def test_a_restore_that_waits_until_its_files_expire_fails(tmp_path):
    with Cluster(tmp_path / "cluster", 0) as cluster:
        # A machine that is too slow to prepare it in time gets longer.
        for seconds in (2, 10, 60):
            table = tmp_path / f"t{seconds}"
            job = cluster.submit(replaced(table, 6 - seconds / 86400))
            expiry = time.time() + seconds
            wait_for_state(cluster, job, "queued", "running", "failed")
            if status(cluster, job)["state"] != "failed":
                break
        time.sleep(max(0, expiry - time.time()))
        cluster.add_worker()
        assert "cannot be restored any more" in job.wait(code=1).stderr
    assert deltalake.DeltaTable(table).to_pyarrow_table().to_pylist() == [{"n": 1}]


def test_restore_refuses_what_another_coordinators_forced_vacuum_may_yet_delete(sql, tmp_path):
    table = tmp_path / "t"
    restore = replaced(table, 1)
    with Cluster(tmp_path / "other", 0) as other:
        vacuum = other.submit(f"VACUUM '{table}' RETAIN 0 HOURS FORCE")
        wait_for_state(other, vacuum, "queued", "running")
        sql(*[f"VACUUM '{table}'"] * 3)
        with pytest.raises(adbc.Error, match="a VACUUM may be deleting"):
            sql(restore)
        other.add_worker()
        vacuum.wait()
    assert len(list(table.glob("_reweave/*"))) == 2
    assert sql(f"DELETE FROM '{table}'", f"RESTORE '{table}' TO VERSION AS OF 1", f"FROM '{table}'") == [(1,)]


@pytest.mark.parametrize("end", ["commits", "is cancelled", "is abandoned"])
def test_a_forced_vacuum_spares_what_another_coordinator_is_restoring(sql, tmp_path, end):
    table = tmp_path / "t"
    restore, vacuum = replaced(table, 1), f"VACUUM '{table}' RETAIN 0 HOURS FORCE"
    with Cluster(tmp_path / "other", 0) as other:
        job = other.submit(restore)
        wait_for_state(other, job, "queued", "running")
        sql(vacuum)
        assert len(stored(table)) == 2
        if end == "commits":
            other.add_worker()
            job.wait()
        elif end == "is cancelled":
            other.command("cancel", job.id)
            job.wait(code=1)
        else:
            [notice] = table.glob("_reweave/restore-*")
            os.utime(notice, (1e9, 1e9))
            sql(vacuum)
        wait_for(lambda: not list(table.glob("_reweave/restore-*")), "the notice to go")
    assert sql(vacuum, f"FROM '{table}'") == [(int(end != "commits"),)] and stored(table) == live(table)
