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
from harness.open_bugs import open_bug
from harness.site import Site, wait_until


@open_bug("loss")
def test_adding_a_timestamp_column_leaves_the_table_readable(tmp_path):
    """deltalake gives a table with `delta.minWriterVersion` 7 the protocol (2, 7). `ALTER TABLE ... ADD COLUMN seen
    TIMESTAMP` then commits an invalid protocol, and gives 75. From then on neither Reweave nor deltalake can open
    the table. Reweave can neither read an old version nor RESTORE one. The data files stay, but somebody must
    repair the log by hand. `Protocol::require` (crates/delta/src/log/features.rs) lists columnMapping for readers
    whenever the reader version is 2, though the writers' list lacks it. Nothing checks the new protocol before the
    commit.
    """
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


@open_bug("wrong")
def test_optimize_keeps_the_time_of_a_partition_that_has_no_zone(tmp_path):
    """Spark in New York wrote a table that is partitioned by a TIMESTAMP, with values that have no zone. After
    Reweave's OPTIMIZE, that Spark reads 3 January 19:00 in the rows that had 4 January 00:00. The commit says that
    it changed no data. `partition_value` (crates/tables/src/output/write.rs) spells the value of a rewritten file
    anew, with a `Z`, and does not keep the text of the file that it replaces. This case reads the log as Spark
    does. It was also seen with Spark 4.0.1 itself.
    """
    for name, statement in [("kept", "VACUUM"), ("joined", "OPTIMIZE")]:
        table_with_local_hours(tmp_path / name)
        alone(tmp_path, f"{statement} './{name}'")
        assert hours_in_new_york(tmp_path / name) == {"2027-01-04 00:00:00-05:00"}, name


@open_bug("hang")
def test_an_append_ends_although_another_program_replaces_the_table_meanwhile(tmp_path):
    """Spark's CREATE OR REPLACE TABLE, like deltalake's `create(mode="overwrite")`, is the next commit of the same log,
    but has a new table id. An append that runs meanwhile neither commits nor fails. It is `unknown`, is told that
    the table is deleted or not mounted, and gives 75 from then on, with `--retry` too. The log is whole, and shows
    that the job has not committed. `PendingCommit::read` (crates/delta/src/commit/pending.rs) takes any other
    `metaData.id` for another table.
    """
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


@open_bug("wrong")
def test_an_id_keeps_its_outcome_after_a_restore_and_a_vacuum(tmp_path):
    """A job exits with 0, a RESTORE takes its rows back, and a plain VACUUM deletes its file 8 days later. From then on
    its id gives 75, "may have committed", and asks for the table to be repaired. The table is sound, and the repair
    that it names is already made. `lost_file` (crates/delta/src/commit/witness.rs) takes any RESTORE that removed a
    missing file for the repair of a broken commit, even if the file was still there at that time.
    """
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


@open_bug("wrong")
def test_a_restore_by_time_gives_the_same_rows_in_a_moved_warehouse(tmp_path):
    """A warehouse is moved by a tool that keeps no times, as any copy to a bucket is. RESTORE TO TIMESTAMP then
    restores another version, with exit 0. `chosen_version` in crates/tables/src/pin/delta.rs goes by the times of
    the log's files, and not by the time that Reweave has written into each commit. After a copy in one pass, every
    earlier time is refused.
    """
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


@open_bug("wrong")
def test_a_delta_version_whose_first_commits_are_gone_is_not_read_in_part(tmp_path):
    """A log has a checkpoint at version 4, and its two oldest commits have expired. Version 3 cannot be rebuilt, and
    `deltalake` refuses it. Reweave replays the commits that are left, and gives one of its three rows with exit 0.
    It takes a change of the protocol and of the metadata among those commits, as a first constraint makes. Cause:
    crates/delta/src/log/mod.rs, `try_load`, never checks that a log without a checkpoint starts at version 0.
    """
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


@open_bug("promise")
def test_a_committed_id_still_gives_0_after_a_restore_and_a_vacuum(tmp_path):
    """An id commits and gives 0. A RESTORE takes its rows back, and a later VACUUM deletes its file. The id then gives
    75 for ever, so the guide's cron script never ends. On a cluster its job stays `unknown`. No fault is needed.
    Cause: `lost_file` in delta/src/commit/witness.rs takes every RESTORE for the repair of a file that was lost
    before it.
    """
    for folder, is_restore in both(tmp_path):
        undo = "RESTORE t TO VERSION AS OF 0" if is_restore else "DELETE FROM t WHERE n = 2"
        again = load_again_after(folder, undo)
        assert again.returncode == 0, again.stderr


@open_bug("wrong")
def test_a_restore_to_the_time_that_the_history_shows_gives_that_version(tmp_path):
    """In a bucket, a RESTORE to the time that DESCRIBE HISTORY shows for a version restores an older one, and exits
    with 0. The table then lacks confirmed rows, which the next VACUUM erases. It takes two commits in one second.
    Buckets keep times in whole seconds. `chosen_version` in tables/src/pin/delta.rs uses the kernel's search, which
    sets each such commit 1 ms after the one before, as Spark does. `Log::history` in delta/src/log/history.rs shows
    the files' own times.
    """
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


@open_bug("promise")
def test_a_table_is_read_although_its_last_checkpoint_names_a_deleted_file(tmp_path):
    """A table with all its commits cannot be read if `_last_checkpoint` names a checkpoint that is gone. That file is
    only a hint, and deltalake reads the table. `try_load` in delta/src/log/mod.rs passes the kernel's error on, and
    never tries without the hint.
    """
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


@open_bug("wrong")
def test_a_rewrite_does_not_undo_a_column_that_was_added_meanwhile(tmp_path):
    """ADD COLUMN commits while CREATE OR REPLACE TABLE t AS SELECT * FROM t runs. Both exit with 0, and the column is
    gone. In either order the table would have it. Change::conflicts_with (crates/delta/src/commit/change.rs) looks
    only at files, and the job then writes the columns that it had read.
    """
    table, rewrite = (
        "create table t as select 1 as n",
        "create or replace table t as select * replace (n * 2 as n) from t",
    )
    assert meanwhile(tmp_path / "alone", table, rewrite, "select 1") == (0, ["n", "2"])
    assert meanwhile(tmp_path / "beside", table, rewrite, "alter table t add column x text") in [
        (0, ["n,x", "2,"]),
        (1, ["n,x", "1,"]),
    ]
