"""Each version of a table can be read, and has one time."""

import json
import time
from datetime import datetime, timezone
from zoneinfo import ZoneInfo

import deltalake
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake
from faults.clocks import backdate_table, in_one_second
from harness.command_line import (
    alone,
    answer,
    both,
    in_warehouse,
    made,
    right_or_refused,
    rows,
    run,
    shell,
    sorted_answer,
)
from harness.foreign_stores import AzureContainer
from harness.site import Site, wait_until


def test_adding_a_timestamp_column_leaves_the_table_readable(tmp_path):
    for name, properties in [("usual", {}), ("seven", {"delta.minWriterVersion": "7"})]:
        deltalake.write_deltalake(tmp_path / name, pa.table({"n": [1]}), configuration=properties)
        sorted_answer(tmp_path, f"CREATE TABLE {name} LOCATION '{tmp_path / name}'", "--warehouse", "depot")
        sorted_answer(tmp_path, f"INSERT INTO {name} VALUES (2)", "--warehouse", "depot")
        alone(tmp_path, f"ALTER TABLE {name} ADD COLUMN seen TIMESTAMP", "--warehouse", "depot")
        assert sorted_answer(tmp_path, f"SELECT n FROM './{name}'") == ["1", "2"]
        assert len(deltalake.DeltaTable(tmp_path / name).file_uris()) == 2


def hours_in_new_york(table):
    """The partition values of a table's files. By Delta's protocol, one without a zone is in the zone of the system
    that wrote it.
    """
    live = {}
    for commit in sorted((table / "_delta_log").glob("*.json")):
        for action in map(json.loads, commit.read_text().splitlines()):
            if "add" in action:
                live[action["add"]["path"]] = datetime.fromisoformat(action["add"]["partitionValues"]["hour"])
            if "remove" in action:
                del live[action["remove"]["path"]]
    zone = ZoneInfo("America/New_York")
    return {str(time.astimezone(zone) if time.tzinfo else time.replace(tzinfo=zone)) for time in live.values()}


def table_with_local_hours(table):
    """Its log spells the partition `2027-01-04 00:00:00`, without a zone, as Spark does with
    `write.utcTimestampPartitionValues` off.
    """
    hours = pa.array([datetime(2027, 1, 4)] * 2, pa.timestamp("us", "UTC"))
    for ids in ([1, 2], [3, 4]):
        deltalake.write_deltalake(table, pa.table({"id": ids, "hour": hours}), partition_by=["hour"], mode="append")
    for commit in (table / "_delta_log").glob("*.json"):
        actions = [json.loads(line) for line in commit.read_text().splitlines()]
        for action in actions:
            action.get("add", {})["partitionValues"] = {"hour": "2027-01-04 00:00:00"}
        commit.write_text("".join(json.dumps(action) + "\n" for action in actions))


def test_optimize_keeps_the_time_of_a_partition_that_has_no_zone(tmp_path):
    for name, statement in [("kept", "VACUUM"), ("joined", "OPTIMIZE")]:
        table_with_local_hours(tmp_path / name)
        alone(tmp_path, f"{statement} './{name}'")
        assert hours_in_new_york(tmp_path / name) == {"2027-01-04 00:00:00-05:00"}, name


def test_an_append_ends_although_another_program_replaces_the_table_meanwhile(tmp_path):
    for name, is_replaced in [("overwritten", False), ("replaced", True)]:
        (folder := tmp_path / name).mkdir()
        deltalake.write_deltalake(folder / "t", pa.table({"n": [1]}))
        with Site(folder) as cluster:
            cluster.coordinator()
            client = cluster.submit("load", "INSERT INTO './t' VALUES (2)")
            wait_until(
                lambda: any(job["state"] != "preparing" for job in cluster.ask("jobs")), "the job to be prepared"
            )
            if is_replaced:
                deltalake.DeltaTable.create(str(folder / "t"), pa.schema([("n", pa.int64())]), mode="overwrite")
            else:
                deltalake.write_deltalake(folder / "t", pa.table({"n": [3]}), mode="overwrite")
            cluster.workers(1, "--memory", "1GiB")
            assert client.wait(100) in (0, 1), (folder / "load.log").read_text()


def test_an_id_keeps_its_outcome_after_a_restore_and_a_vacuum(tmp_path):
    for name, removal in [("deleted", "DELETE FROM {} WHERE n = 2"), ("restored", "RESTORE {} TO VERSION AS OF 0")]:
        sorted_answer(tmp_path, f"COPY (SELECT 1 AS n) TO '{name}' STORED AS DELTA")
        load = [f"INSERT INTO './{name}' VALUES (2)", "--job-id", "load-2027-01-04"]
        sorted_answer(tmp_path, *load)
        sorted_answer(tmp_path, removal.format(f"'./{name}'"))
        backdate_table(tmp_path / name, days=8)
        sorted_answer(tmp_path, f"VACUUM './{name}'")
        again = alone(tmp_path, *load)
        assert again.returncode == 0, again.stderr


def move_in_two_passes(folder, copy):
    """Copies a warehouse while it is in use, and again once it is idle. Returns a time at which its table had two
    rows.
    """
    rows(in_warehouse(made(folder), "CREATE TABLE t AS SELECT 1 AS id"))
    shell(folder, f"mkdir moved && {copy} warehouse/. moved")
    rows(in_warehouse(folder, "INSERT INTO t VALUES (2)"))
    moment = datetime.now(timezone.utc).isoformat()
    time.sleep(0.1)
    rows(in_warehouse(folder, "DELETE FROM t"))
    shell(folder, f"{copy} warehouse/. moved")
    return moment


def test_a_restore_by_time_gives_the_same_rows_in_a_moved_warehouse(tmp_path):
    for name, copy in [("with-times", "cp -au"), ("without", "cp -ru")]:
        moment = move_in_two_passes(tmp_path / name, copy)
        if in_warehouse(tmp_path / name, f"RESTORE t TO TIMESTAMP AS OF '{moment}'", warehouse="moved").returncode == 0:
            assert rows(in_warehouse(tmp_path / name, "FROM t ORDER BY id", warehouse="moved")) == ["1", "2"], copy


def delta_table_that_gains_a_constraint(path):
    """Versions 0 to 2 add the rows 0 to 2. Version 3 adds a constraint, and so has a protocol and metadata. Version
    4 adds the row 3.
    """
    for number in range(4):
        if number == 3:
            deltalake.DeltaTable(path).alter.add_constraint({"positive": "n >= 0"})
        deltalake.write_deltalake(path, pa.table({"n": [number]}), mode="append")


def delete_commits(path, *versions):
    for version in versions:
        (path / "_delta_log" / f"{version:020}.json").unlink()


def test_a_delta_version_whose_first_commits_are_gone_is_not_read_in_part(tmp_path):
    delta_table_that_gains_a_constraint(tmp_path / "t")
    deltalake.DeltaTable(tmp_path / "t").create_checkpoint()
    query = "CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 't' OPTIONS ('version' '3'); SELECT n FROM t ORDER BY n"
    assert answer(tmp_path, query) == ["0", "1", "2"]

    delete_commits(tmp_path / "t", 0, 1)
    assert answer(tmp_path, "SELECT count(*) FROM './t'") == ["4"]
    right_or_refused(alone(tmp_path, query), ["0", "1", "2"], "error")


def load_again_after(folder, *statements):
    """`RETAIN 0 HOURS FORCE` stands for a plain VACUUM a week later."""
    load = ["INSERT INTO t VALUES (2)", "--job-id", "load"]
    for step in [
        ["CREATE TABLE t AS SELECT 1 AS n"],
        load,
        *([it] for it in statements),
        ["VACUUM t RETAIN 0 HOURS FORCE"],
    ]:
        assert run(folder, *step, "--warehouse", "warehouse").returncode == 0
    return run(folder, *load, "--warehouse", "warehouse")


def test_a_committed_id_still_gives_0_after_a_restore_and_a_vacuum(tmp_path):
    for folder, is_restore in both(tmp_path):
        undo = "RESTORE t TO VERSION AS OF 0" if is_restore else "DELETE FROM t WHERE n = 2"
        again = load_again_after(folder, undo)
        assert again.returncode == 0, again.stderr


def test_a_restore_to_the_time_that_the_history_shows_gives_that_version(tmp_path):
    with Site(tmp_path) as cluster:
        cluster.env |= AzureContainer(cluster).env()
        cluster.coordinator("--warehouse", "az://data/depot")
        cluster.workers(1, "--memory", "1GiB")

        def undo_the_delete(table):
            time.sleep(1.1)
            rows(cluster.run(f"DELETE FROM {table}"))
            good_time = rows(cluster.run(f"DESCRIBE HISTORY {table}"))[1].split(",")[1]
            is_refused = cluster.run(f"RESTORE {table} TO TIMESTAMP AS OF '{good_time}'").returncode != 0
            return "refused" if is_refused else rows(cluster.run(f"SELECT n FROM {table} ORDER BY n"))

        load = ["CREATE TABLE {t} AS SELECT 1 AS n", "INSERT INTO {t} VALUES (2)"]
        for statement in load:
            rows(cluster.run(statement.format(t="slow")))
            time.sleep(1.1)
        assert undo_the_delete("slow") == ["1", "2"]
        assert undo_the_delete(in_one_second(cluster, [], load)) in (["1", "2"], "refused")


def test_a_table_is_read_although_its_last_checkpoint_names_a_deleted_file(tmp_path):
    table = tmp_path / "t"
    write_deltalake(table, pa.table({"n": [1]}))
    DeltaTable(table).create_checkpoint()
    write_deltalake(table, pa.table({"n": [2]}), mode="append")
    assert rows(run(tmp_path, "SELECT sum(n) FROM './t'")) == ["3"]
    next(table.glob("_delta_log/*.checkpoint.parquet")).unlink()
    assert len(DeltaTable(table).file_uris()) == 2
    assert rows(run(tmp_path, "SELECT sum(n) FROM './t'")) == ["3"]


def meanwhile(folder, table, held, quick):
    """Makes the table, and runs `quick` while `held` waits for a worker. Returns the exit code of `held`, and the
    table as CSV.
    """
    folder.mkdir()
    local = ["--warehouse", folder / "warehouse", "--workers", 1, "--memory", "512MiB"]
    rows(run(folder, table, *local))
    with Site(folder) as cluster:
        cluster.coordinator(*local[:2])
        client = cluster.submit("held", held)
        wait_until(lambda: [job for job in cluster.ask("jobs") if job["state"] in ("queued", "running")], "the job")
        rows(run(folder, quick, *local))
        cluster.workers(1, "--memory", "512MiB")
        return client.wait(60), cluster.run("from t order by all").stdout.split()


def test_a_rewrite_does_not_undo_a_column_that_was_added_meanwhile(tmp_path):
    table, rewrite = (
        "create table t as select 1 as n",
        "create or replace table t as select * replace (n * 2 as n) from t",
    )
    assert meanwhile(tmp_path / "alone", table, rewrite, "select 1") == (0, ["n", "2"])
    assert meanwhile(tmp_path / "beside", table, rewrite, "alter table t add column x text") in [
        (0, ["n,x", "2,"]),
        (1, ["n,x", "1,"]),
    ]
