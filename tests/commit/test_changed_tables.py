"""A job harms no table that has grown, been redefined, restored or replaced."""

import json
import re
import shutil
from pathlib import Path

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from faults.calls import FailingCalls, make_older
from harness import Cluster, run_local, wait_for
from harness.delta import copy, plain_values


def status(cluster, id):
    return json.loads(cluster.command("status", id, "--json", check=False).stdout or "{}")


def queue(cluster, script):
    """Prepares a job, which then waits until the worker `w1` is started again."""
    cluster.workers["w1"].process.kill()
    job = cluster.submit(script)
    wait_for(lambda: status(cluster, job.id).get("state") in ("queued", "running"), "the job to be prepared")
    return job


def values(cluster, query):
    return sorted(cluster.run(query).rows.column(0).to_pylist())


def multiply_files(table, count):
    """Stands for earlier nights: the table's one file gets so many names, and a checkpoint lists them all."""
    deltalake.DeltaTable(table).create_checkpoint()
    (checkpoint,) = (table / "_delta_log").glob("*.checkpoint.parquet")
    (table / "_delta_log" / "_last_checkpoint").unlink()
    actions = pq.read_table(checkpoint)
    (add,) = [row["add"] for row in actions.to_pylist() if row["add"]]
    with pq.ParquetWriter(checkpoint, actions.schema) as writer:
        writer.write_table(actions)
        for start in range(0, count, 100):
            names = [f"{number}.parquet" for number in range(start, start + 100)]
            for name in names:
                (table / name).hardlink_to(table / add["path"])
            writer.write_table(pa.Table.from_pylist([{"add": add | {"path": it}} for it in names], actions.schema))


def test_a_confirmed_append_does_not_take_its_table_past_the_limit_of_the_log(tmp_path, much_memory):
    keys = [f"p{number}" for number in range(40)]
    wide = ", ".join(f"repeat('x', 1000) AS {key}" for key in keys)
    with Cluster(tmp_path, workers=1, memory="2GiB") as cluster:
        for earlier_files in (100, 23_000):
            table = tmp_path / f"t{earlier_files}"

            def load(day, files, table=table):
                query = f"SELECT 1 AS n, {day} AS day, {wide}, value AS hub FROM range({files})"
                return copy(query, table, ", ".join(["day", *keys, "hub"]), mode="append")

            cluster.run(load(1, 1))
            multiply_files(table, earlier_files)
            count = f"SELECT count(*) FROM '{table}' WHERE day = 2"
            assert values(cluster, count) == [0]
            is_confirmed = cluster.run(load(2, 1000), code=None).code == 0
            assert values(cluster, count) == [1000 if is_confirmed else 0]


def test_a_job_that_resumes_on_a_restored_table_keeps_the_rows_confirmed_since(tmp_path):
    for is_restored in (False, True):
        folder = tmp_path / str(is_restored)
        table, backup = folder / "t", folder / "backup"
        with Cluster(folder, workers=1) as cluster:
            cluster.run(copy("FROM (VALUES (1, 10), (1, 10), (2, 20)) AS v (day, n)", table, "day"))
            shutil.copytree(table, backup)
            cluster.run(copy("SELECT 2 AS day, 21 AS n", table, mode="append"))
            script = copy(f"SELECT DISTINCT * FROM '{table}' WHERE day = 1", table, replace_where="day = 1")
            job = queue(cluster, script)
            job.client.kill()
            cluster.coordinator.process.kill()
            if is_restored:
                shutil.rmtree(table)
                shutil.copytree(backup, table)
            run_local(folder, copy("SELECT 1 AS day, 11 AS n", table, mode="append"), workers=1)
            cluster.coordinator.start()
            cluster.workers["w1"].start()

            def follow_advice(cluster=cluster, job=job):
                now = status(cluster, job.id)
                if stake := re.search(r"create the empty file (\S+)\)", now.get("waiting_for") or ""):
                    Path(stake[1]).touch()
                return now.get("state") in ("succeeded", "failed")

            wait_for(follow_advice, "the job to end")
            assert 11 in values(cluster, f"SELECT n FROM '{table}'"), f"restored: {is_restored}"


def test_an_append_with_merge_schema_does_not_bring_back_a_column_that_it_never_had(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        for is_meanwhile in (False, True):
            table = tmp_path / str(is_meanwhile)
            cluster.run(copy("SELECT 1 AS id, 'a@b' AS email", table))
            drop = copy(f"SELECT id FROM '{table}'", table, overwrite_schema="true")
            if not is_meanwhile:
                cluster.run(drop)
            job = queue(cluster, copy("SELECT 2 AS id", table, mode="append", merge_schema="true"))
            if is_meanwhile:
                run_local(tmp_path, drop, workers=1)
            cluster.workers["w1"].start()
            job.wait(None)
            assert cluster.run(f"FROM '{table}'").rows.column_names == ["id"], f"meanwhile: {is_meanwhile}"


def test_a_late_checkpoint_does_not_land_in_a_folder_that_was_made_anew(tmp_path):
    for earlier_versions in (31, 32):
        folder = tmp_path / str(earlier_versions)
        table = folder / "t"
        calls = FailingCalls(tmp_path, hold="open */t/_delta_log/.*.checkpoint.parquet.*.tmp")
        with Cluster(folder, workers=1, coordinator_env=calls.env) as cluster:
            for _ in range(earlier_versions):
                cluster.run(copy("SELECT 'old' AS who", table, mode="append"))
            job = cluster.submit(copy("SELECT 'old' AS who", table, mode="append"))
            wait_for(lambda calls=calls, job=job: calls.struck or not job.client.running, "the commit")
            table.rename(folder / "last-year")
            run_local(folder, copy("SELECT 'new' AS who", table), workers=1)
            calls.heal()
            job.wait(None)
            assert values(cluster, f"FROM '{table}'") == ["new"]


def test_an_append_to_a_folder_of_plain_parquet_is_refused_whoever_wrote_the_files(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(copy("SELECT 1 AS n", tmp_path / "t"))
        (file,) = (tmp_path / "t").glob("*.parquet")
        for archive, name in ((tmp_path / "renamed", "part-0.parquet"), (tmp_path / "as-named", file.name)):
            archive.mkdir()
            shutil.copy(file, archive / name)
            make_older(archive, days=30)
            assert plain_values(cluster, archive) == [1]
            if cluster.run(copy("SELECT 2 AS n", archive, mode="append"), code=None).code == 0:
                cluster.run(f"VACUUM '{archive}'")
            assert (1 in plain_values(cluster, archive), (archive / name).exists()) == (True, True), name


def test_a_vacuum_deletes_nothing_from_a_backup_that_has_taken_its_tables_place(tmp_path):
    for is_meanwhile in (False, True):
        folder = tmp_path / str(is_meanwhile)
        table, backup = folder / "t", folder / "backup"
        run_local(folder, copy("SELECT 'good' AS who", table), workers=1)
        shutil.copytree(table, backup)
        run_local(folder, copy("SELECT 'bad' AS who", table), workers=1)
        deltalake.DeltaTable(table).create_checkpoint()
        # This is its last reading of the log, which follows its listing of the whole folder.
        calls = FailingCalls(folder, after=f"stat */t/_delta_log/{0:020}.json", hold="read *.checkpoint.parquet")
        with Cluster(folder, workers=1, coordinator_env=calls.env) as cluster:
            job = cluster.submit(f"VACUUM '{table}' RETAIN 0 HOURS FORCE")
            job.client.wait_until(lambda calls=calls: calls.struck, "the VACUUM to have read the log")
            if not is_meanwhile:
                calls.heal()
                job.wait()
            table.rename(folder / "broken")
            backup.rename(table)
            if is_meanwhile:
                calls.heal()
                job.wait(None)
            assert values(cluster, f"FROM '{table}'") == ["good"]


def test_an_append_to_a_fresh_copy_of_a_tables_files_is_refused(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run(copy("SELECT 1 AS n", tmp_path / "t"))
        shutil.copytree(tmp_path / "t", tmp_path / "archive", ignore=shutil.ignore_patterns("_*"))
        cluster.run(copy("SELECT 2 AS n", tmp_path / "archive", mode="append"), code=None)
        assert 1 in plain_values(cluster, tmp_path / "archive"), "the copied rows are hidden"
