"""A VACUUM deletes only what is its table's own, and no longer needed."""

import os
import time
from contextlib import suppress

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from faults.clocks import backdate_table
from faults.gateway import Bucket
from faults.mounts import mounted
from harness import REWEAVE
from harness.command_line import alone, both, in_warehouse, made, rows, run, shell, sorted_answer
from harness.samples import TABLE, write_to
from harness.site import Site, ends, output_of, sql, start_alone, states, wait_until


def test_a_vacuum_keeps_a_retention_that_has_two_units(tmp_path):
    for name, retention in [("one", "interval 10 days"), ("two", "interval 1 week 3 days")]:
        deltalake.write_deltalake(
            tmp_path / name, pa.table({"n": [1]}), configuration={"delta.deletedFileRetentionDuration": retention}
        )
        sorted_answer(tmp_path, f"UPDATE './{name}' SET n = 2")
        backdate_table(tmp_path / name, days=8)
        alone(tmp_path, f"VACUUM './{name}'")
        assert sorted_answer(
            tmp_path, f"CREATE EXTERNAL TABLE old STORED AS DELTA LOCATION '{name}' OPTIONS ('version' '0'); FROM old"
        ) == ["1"]


def test_a_vacuum_deletes_nothing_through_a_link_that_leaves_the_table(tmp_path):
    for name, is_linked in [("plain", False), ("linked", True)]:
        (raw := tmp_path / f"{name}_raw").mkdir()
        pq.write_table(pa.table({"n": [1]}), raw / "scans.parquet")
        backdate_table(raw, days=8)
        sorted_answer(tmp_path, f"COPY (FROM '{raw}/scans.parquet') TO '{name}' STORED AS DELTA")
        if is_linked:
            (tmp_path / name / "source").symlink_to(raw)
        alone(tmp_path, f"VACUUM './{name}'")
        assert (raw / "scans.parquet").exists(), name


def test_a_vacuum_and_two_jobs_that_create_or_append_all_end(tmp_path):
    for name, upkeep in [("optimize", "OPTIMIZE old"), ("vacuum", "VACUUM old")]:
        (folder := tmp_path / name).mkdir()
        sorted_answer(folder, "CREATE TABLE old AS SELECT 1 AS n", "--warehouse", "depot")
        with Site(folder) as cluster:
            cluster.coordinator("--warehouse", folder / "depot", "--max-running", 1)

            def state(id):
                return next((job for job in cluster.ask("jobs") if job["id"] == id), {"state": "preparing"})

            clients = []
            for id, statement in [("upkeep", upkeep), ("first", "CREATE OR APPEND TABLE fresh AS SELECT 1 AS n")]:
                clients.append(cluster.submit(id, statement))
                wait_until(lambda: state(id)["state"] != "preparing", "the job to be prepared")
            clients.append(cluster.submit("second", "CREATE OR APPEND TABLE fresh AS SELECT 2 AS n"))
            wait_until(lambda: len(cluster.ask("jobs")) == 3, "the third job")
            cluster.workers(1, "--memory", "1GiB")
            with suppress(TimeoutError):
                wait_until(lambda: all(client.poll() is not None for client in clients), "the jobs", seconds=60)
            assert [state(id)["state"] for id in ("upkeep", "first", "second")] == ["succeeded"] * 3, name


def test_a_table_whose_retention_is_30_days_can_be_restored_and_vacuumed(tmp_path):
    for name, retention in [("kernel", "interval 30 days"), ("spark", "30 days")]:
        deltalake.write_deltalake(
            tmp_path / name, pa.table({"n": [1]}), configuration={"delta.deletedFileRetentionDuration": retention}
        )
        for statement in ["UPDATE {} SET n = 2", "RESTORE {} TO VERSION AS OF 0", "VACUUM {} RETAIN 720 HOURS FORCE"]:
            sorted_answer(tmp_path, statement.format(f"'./{name}'"))


def commit_beside_a_vacuum(folder, statement, is_elsewhere):
    """The VACUUM chooses its files while the job's commit is on its way, and deletes them after it. Gives the exit
    code and the rows.
    """
    with Bucket(folder) as cluster:
        cluster.up()
        sql(cluster, write_to("SELECT 1 AS n"))
        commit = cluster.hold(lambda it: it.puts("_delta_log/") and b'"add"' in it.body)
        commit.wait(job := cluster.submit("load", statement))
        deletion, script = cluster.hold(lambda it: it.deletes(".parquet")), f"VACUUM {TABLE} RETAIN 0 HOURS FORCE"
        time.sleep(1.5)
        deletion.wait(
            vacuum := start_alone(cluster, "vacuum", script) if is_elsewhere else cluster.submit("vacuum", script)
        )
        commit.release()
        ends(job, 15)
        deletion.release()
        vacuum.wait(60)
        code, found = job.wait(60), cluster.run(f"SELECT n FROM {TABLE} ORDER BY n")
        return code, found.stdout.split()[1:] or found.stderr


def test_a_vacuum_without_a_cluster_spares_the_files_of_a_confirmed_append(tmp_path):
    for folder, is_elsewhere in both(tmp_path):
        assert commit_beside_a_vacuum(folder, write_to("SELECT 2 AS n"), is_elsewhere) in [(0, ["1", "2"]), (1, ["1"])]


def first_version(cluster):
    done = cluster.run(
        f"CREATE EXTERNAL TABLE old STORED AS DELTA LOCATION {TABLE} OPTIONS ('version' '0'); "
        f"SELECT n FROM old ORDER BY n"
    )
    return done.stdout.split()[1:] or done.stderr


def test_a_cancelled_vacuum_has_deleted_nothing(tmp_path):
    for folder, has_begun in both(tmp_path):
        with Bucket(folder) as cluster:
            cluster.up()
            sql(cluster, write_to("SELECT 1 AS n"), write_to("SELECT 2 AS n", mode="overwrite"))
            time.sleep(1.5)
            held = cluster.hold(lambda it: it.deletes(".parquet") if has_begun else it.puts("_reweave/vacuum-"))
            held.wait(vacuum := cluster.submit("vacuum", f"VACUUM {TABLE} RETAIN 0 HOURS FORCE"))
            ends(cancelling := cluster.start("cancel", REWEAVE, "cancel", "vacuum", *cluster.target), 5)
            held.release()
            codes = cancelling.wait(60), vacuum.wait(60)
            time.sleep(1)
            if codes != (1, 0):
                assert (codes, first_version(cluster)) == ((0, 1), ["1"])


def restore_beside_a_vacuum(cluster, vacuum, restore):
    deletion = cluster.hold(lambda it: it.deletes(".parquet"))
    deletion.wait(vacuum := start_alone(cluster, "vacuum", vacuum))
    ends(job := cluster.submit("restore", restore), 15)
    deletion.release()
    vacuum.wait(60)
    code, found = job.wait(60), cluster.run(f"SELECT n FROM {TABLE}")
    return code == 0, found.stdout.split()[1:] or found.stderr


def test_a_forced_restore_brings_back_no_file_that_a_running_vacuum_deletes(tmp_path):
    for folder, is_forced in both(tmp_path):
        with Bucket(folder) as cluster:
            cluster.up()
            sql(cluster, write_to("SELECT 1 AS n"), write_to("SELECT 2 AS n", mode="overwrite"))
            time.sleep(1.5)
            restore = f"RESTORE {TABLE} TO VERSION AS OF 0 {'FORCE' * is_forced}"
            assert restore_beside_a_vacuum(cluster, f"VACUUM {TABLE} RETAIN 0 HOURS FORCE", restore) in [
                (True, ["1"]),
                (False, ["2"]),
            ]


def test_a_vacuum_by_name_frees_a_full_warehouse(tmp_path):
    for name in ["by-path", "by-name"]:
        folder = made(tmp_path / name)
        with mounted(folder / "warehouse", "-t", "tmpfs", "-o", "size=8m", "tmpfs"):
            for statement in ["CREATE TABLE t AS SELECT uuid() AS id FROM range(30000)", "TRUNCATE t"]:
                rows(in_warehouse(folder, statement))
            shell(folder, "! cat /dev/zero > warehouse/filler 2> /dev/null")
            [path] = (folder / "warehouse/tables").iterdir()
            rows(in_warehouse(folder, f"VACUUM {'t' if name == 'by-name' else repr(str(path))} RETAIN 0 HOURS FORCE"))


def test_a_vacuum_and_two_jobs_that_make_one_table_do_not_stop_the_cluster(tmp_path):
    for folder, has_second in both(tmp_path):
        with Site(folder) as cluster:
            assert run(folder, "CREATE TABLE old AS SELECT 1 AS n", "--warehouse", "warehouse").returncode == 0
            cluster.coordinator("--warehouse", folder / "warehouse", "--max-running", 1)
            scripts = {"vacuum": "VACUUM old", "first": "CREATE OR APPEND TABLE new AS SELECT 1 AS n"}
            scripts |= {"second": "CREATE OR APPEND TABLE new AS SELECT 2 AS n"} if has_second else {}
            clients = []
            for job, script in scripts.items():  # They queue for a worker here. A long job ahead of them does the same.
                clients.append(cluster.submit(job, script))
                wait_until(
                    lambda: states(cluster).get(job) in ("queued", "preparing" if job == "second" else "queued"), job
                )
            cluster.workers(1, "--memory", "1GiB")
            clients.append(cluster.submit("query", "SELECT 1"))
            end = time.monotonic() + 45
            while time.monotonic() < end and None in [client.poll() for client in clients]:
                time.sleep(0.2)
            assert {client.poll() for client in clients} == {0}, states(cluster)


@pytest.mark.parametrize(("hours", "outcome"), [(0.5, (0, ["1", "2"])), (2, (1, ["1"]))])
def test_a_job_that_a_vacuum_has_abandoned_cannot_commit(tmp_path, hours, outcome):
    """Its file is still there when it looks. A job that has been silent for less than an hour is spared."""
    with Bucket(tmp_path) as cluster:
        cluster.up()
        sql(cluster, write_to("SELECT 1 AS n"))
        commit = cluster.hold(lambda it: it.puts("_delta_log/") and b'"add"' in it.body)
        commit.wait(job := cluster.submit("load", write_to("SELECT 2 AS n")))
        for file in cluster.lake.glob("t/*.parquet"):
            os.utime(file, (time.time() - hours * 3600,) * 2)
        deletion = cluster.hold(lambda it: it.deletes(".parquet"))
        deletion.wait(vacuum := start_alone(cluster, "vacuum", f"VACUUM {TABLE} RETAIN 0 HOURS FORCE"))
        commit.release()
        wait_until((cluster.lake / f"t/_delta_log/{2:020}.json").exists, "the job's verdict")
        deletion.release()
        assert vacuum.wait(120) == 0
        assert (job.wait(120), rows(cluster.run(f"SELECT n FROM {TABLE} ORDER BY n"))) == outcome


def test_a_vacuum_that_cannot_delete_is_finished_by_its_id(tmp_path):
    with Bucket(tmp_path) as cluster:
        cluster.up()
        sql(cluster, write_to("SELECT 1 AS n"), f"DELETE FROM {TABLE}")
        vacuum = [f"VACUUM {TABLE} RETAIN 0 HOURS FORCE", "--job-id", "erase"]
        cluster.refuse(lambda it: it.deletes(".parquet"))
        done = alone(tmp_path, *vacuum, env=cluster.env)
        assert done.returncode == 75 and "committed VACUUM" in done.stderr, done.stderr
        cluster.refuse(lambda it: False)
        assert list(cluster.lake.glob("t/*.parquet"))
        rows(alone(tmp_path, *vacuum, env=cluster.env))
        assert not list(cluster.lake.glob("t/*.parquet"))


def test_a_vacuum_spares_live_files_that_the_log_reaches_by_links(tmp_path):
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"day": [1, 2], "n": [1, 2]}), partition_by=["day"])
    for path, name in [(table / "day=1", "moved"), (next(table.glob("day=2/*")), "renamed.parquet")]:
        path.symlink_to(path.rename(table / name))
    rows(alone(tmp_path, "VACUUM './t' RETAIN 0 HOURS FORCE"))
    assert sorted_answer(tmp_path, "SELECT n FROM './t'") == ["1", "2"]


def test_ids_and_old_versions_outlast_a_vacuum(tmp_path):
    table, load = tmp_path / "t", ["INSERT INTO './t' VALUES (2)", "--job-id", "load"]
    deltalake.write_deltalake(table, pa.table({"n": [1]}))
    rows(alone(tmp_path, *load))
    rows(alone(tmp_path, "DELETE FROM './t' WHERE n = 1"))
    backdate_table(table, days=40)
    for step in [["INSERT INTO './t' VALUES (3)"], ["VACUUM './t'"], load, [*load, "--retry"]]:
        rows(alone(tmp_path, *step))
    assert sorted(int(it.stem) for it in table.glob("_delta_log/*.json")) == list(range(5))
    assert sorted_answer(tmp_path, "FROM './t'") == ["2", "3"]
    assert deltalake.DeltaTable(table, version=2).to_pyarrow_table()["n"].to_pylist() == [2]


def test_a_vacuum_leaves_an_inner_table_whose_log_is_a_link(tmp_path):
    for folder, is_linked in both(tmp_path):
        for name in ["t", "t/inner"]:
            deltalake.write_deltalake(folder / name, pa.table({"n": [1]}))
        backdate_table(folder / "t", days=8)
        if is_linked:
            (log := folder / "t/inner/_delta_log").symlink_to(log.rename(folder / "log"))
        assert sorted_answer(folder, "FROM './t/inner'") == ["1"]
        rows(alone(folder, "VACUUM './t'"))
        assert sorted_answer(folder, "FROM './t/inner'") == ["1"]


def append_three(table, properties=None):
    keep = deltalake.PostCommitHookProperties(cleanup_expired_logs=False)
    for n in range(3):
        how = {"configuration": None if n else properties, "post_commithook_properties": keep}
        deltalake.write_deltalake(table, pa.table({"n": [n]}), mode="append", **how)


def test_a_plain_vacuum_fails_no_query_of_the_newest_version(tmp_path):
    for folder, is_expired in both(tmp_path):
        with Bucket(folder) as site:
            site.up()
            append_three(site.lake / "t")
            wider = "SELECT 3::BIGINT AS n, TIMESTAMP '2020-01-01 00:00:00' AS ts"  # This changes the protocol.
            sql(site, f"COPY ({wider}) TO {TABLE} STORED AS DELTA OPTIONS (mode 'append', 'merge_schema' 'true')")
            backdate_table(site.lake / "t", days=40 if is_expired else 20)
            checkpoint = site.hold(lambda it: it.puts(".checkpoint."))
            checkpoint.wait(vacuum := site.submit("vacuum", f"VACUUM {TABLE}"))
            read = site.hold(lambda it: it.command == "GET" and it.names(f"{1:020}.json"))
            read.wait(query := site.submit("query", f"SELECT n FROM {TABLE}"))
            checkpoint.release()
            assert vacuum.wait(60) == 0
            read.release()
            assert query.wait(60) == 0, output_of(site, "query")


def test_a_vacuum_aborts_no_update_of_its_own_cluster(tmp_path):
    for folder, is_vacuumed in both(tmp_path):
        with Bucket(folder) as site:
            site.up()
            append_three(site.lake / "t", {"delta.logRetentionDuration": "interval 0 seconds"})
            commit = site.hold(lambda it: it.puts("_delta_log/") and b'"remove"' in it.body)
            commit.wait(update := site.submit("update", f"UPDATE {TABLE} SET n = 9 WHERE n = 1"))
            sql(site, f"INSERT INTO {TABLE} VALUES (7)")
            if is_vacuumed:
                sql(site, f"VACUUM {TABLE} RETAIN 0 HOURS FORCE")
            commit.release()
            assert update.wait(60) == 0, output_of(site, "update")


def test_a_late_first_commit_does_not_become_a_version_that_never_was(tmp_path):
    for folder, is_vacuumed in both(tmp_path):
        with Bucket(folder) as site:
            site.up()
            commit = site.hold(lambda it: it.puts(f"{0:020}.json"))
            commit.wait(late := site.submit("late", write_to("SELECT 99::BIGINT AS n")))
            append_three(site.lake / "t", {"delta.logRetentionDuration": "interval 0 seconds"})
            if is_vacuumed:
                sql(site, f"VACUUM {TABLE} RETAIN 0 HOURS FORCE")
            commit.release()
            assert late.wait(60) == 0
            assert sql(site, f"SELECT n FROM {TABLE} ORDER BY n") == ["0", "1", "2", "99"]
            if site.run(f"RESTORE {TABLE} TO VERSION AS OF 0").returncode == 0:
                assert sql(site, f"SELECT n FROM {TABLE}") == ["0"]


def test_a_forced_restore_brings_back_no_file_that_one_vacuum_spared_and_another_deletes(tmp_path):
    with Bucket(tmp_path) as site:
        site.up()
        sql(site, write_to("SELECT 1 AS n"))
        [file] = site.lake.glob("t/*.parquet")
        sql(site, write_to("SELECT 2 AS n", mode="overwrite"))
        backdate_table(site.lake / "t", days=8)
        deletion = site.hold(lambda it: it.deletes(".parquet"))
        deletion.wait(slow := start_alone(site, "slow", f"VACUUM {TABLE}"))
        (notice := site.lake / "t/_reweave/restore-killed").write_text(file.name)
        sql(site, f"VACUUM {TABLE}")
        notice.unlink()
        done = site.run(f"RESTORE {TABLE} TO VERSION AS OF 0 FORCE")
        assert done.returncode == 1 and "may be deleting" in done.stderr, done.stderr
        deletion.release()
        assert slow.wait(60) == 0
        assert sql(site, f"SELECT n FROM {TABLE}") == ["2"]
