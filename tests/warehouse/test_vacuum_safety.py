"""A VACUUM deletes only what is its table's own, and no longer needed."""

import time
from contextlib import suppress

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
from faults.clocks import backdate_table
from faults.gateway import Bucket
from faults.mounts import mounted
from harness import REWEAVE
from harness.command_line import alone, both, in_warehouse, made, rows, run, shell, sorted_answer
from harness.open_bugs import open_bug
from harness.samples import TABLE, write_to
from harness.site import Site, ends, sql, start_alone, states, wait_until


@open_bug("loss")
def test_a_vacuum_keeps_a_retention_that_has_two_units(tmp_path):
    """Spark takes `interval 1 week 3 days` as a table's retention. A plain VACUUM, without RETAIN or FORCE, reads only
    the first unit. It deletes the files of a version that was replaced 8 days ago. With `interval 0 days 12 hours`
    it keeps nothing at all. `retention_of` (crates/tables/src/output/upkeep.rs) trusts the kernel's parser, which
    stops after one unit. `seconds_in` (crates/delta/src/log/checkpoint.rs) reads it rightly, but only checkpoints
    use that.
    """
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


@open_bug("loss")
def test_a_vacuum_deletes_nothing_through_a_link_that_leaves_the_table(tmp_path):
    """A table's folder has a symbolic link to the folder of raw Parquet files that it is loaded from. A plain VACUUM
    follows the link, and deletes every raw file that is over 7 days old. They were never in the table, and nothing
    can bring them back. `Destination::vacuum` (crates/tables/src/output/upkeep.rs) uses a listing that follows
    links, and `own_data_files` judges a file by its path through the link.
    """
    for name, is_linked in [("plain", False), ("linked", True)]:
        (raw := tmp_path / f"{name}_raw").mkdir()
        pq.write_table(pa.table({"n": [1]}), raw / "scans.parquet")
        backdate_table(raw, days=8)
        sorted_answer(tmp_path, f"COPY (FROM '{raw}/scans.parquet') TO '{name}' STORED AS DELTA")
        if is_linked:
            (tmp_path / name / "source").symlink_to(raw)
        alone(tmp_path, f"VACUUM './{name}'")
        assert (raw / "scans.parquet").exists(), name


@open_bug("hang")
def test_a_vacuum_and_two_jobs_that_create_or_append_all_end(tmp_path):
    """With `--max-running 1`, a VACUUM and two `CREATE OR APPEND`s of another, new table wait for each other for ever,
    and every later job queues behind them. There is no fault. The VACUUM has the only place, and waits until no job
    is `preparing`. The second CREATE OR APPEND is `preparing` until the first has ended. The first is queued.
    `files_in_use` (crates/coordinator/src/jobs/vacuum.rs) waits for every job that is preparing, whatever its
    table, and keeps its place meanwhile. `take_turn` (crates/coordinator/src/jobs/makers.rs) waits in that state.
    """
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


@open_bug("promise")
def test_a_table_whose_retention_is_30_days_can_be_restored_and_vacuumed(tmp_path):
    """Spark takes `30 days` and `INTERVAL 30 DAYS` as a table's retention. RESTORE and VACUUM both fail on such a
    table, saying that it "is no duration". VACUUM does so with RETAIN and FORCE too, and Reweave has no statement
    that changes the property. `retention_of` (crates/tables/src/output/upkeep.rs) knows only the kernel's spelling.
    """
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


@open_bug("loss")
def test_a_vacuum_without_a_cluster_spares_the_files_of_a_confirmed_append(tmp_path):
    """An append exits with 0. Reweave's own short VACUUM, run without a cluster, then deletes its file. No query can
    read the table. Cause: `files_in_use` in coordinator/src/jobs/vacuum.rs knows only the jobs of its own cluster.
    """
    for folder, is_elsewhere in both(tmp_path):
        assert commit_beside_a_vacuum(folder, write_to("SELECT 2 AS n"), is_elsewhere) in [(0, ["1", "2"]), (1, ["1"])]


def first_version(cluster):
    done = cluster.run(
        f"CREATE EXTERNAL TABLE old STORED AS DELTA LOCATION {TABLE} OPTIONS ('version' '0'); "
        f"SELECT n FROM old ORDER BY n"
    )
    return done.stdout.split()[1:] or done.stderr


@open_bug("loss")
def test_a_cancelled_vacuum_has_deleted_nothing(tmp_path):
    """`cancel` exits with 0, and the VACUUM with 1, as cancelled. The old version's file is deleted all the same.
    Cause: `delete_old_files` in coordinator/src/jobs/vacuum.rs runs before the job's outcome is decided.
    """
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


@open_bug("loss")
def test_a_forced_restore_brings_back_no_file_that_a_running_vacuum_deletes(tmp_path):
    """RESTORE ... FORCE exits with 0 beside a VACUUM that has given notice. The file then goes, and no query can read
    the table. Cause: `Restoration::give_notice` in delta/src/commit/restore.rs ignores every notice under FORCE.
    """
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


@open_bug("promise")
def test_a_vacuum_by_name_frees_a_full_warehouse(tmp_path):
    """On a full disk, `VACUUM t` fails after a minute and frees nothing. The same VACUUM by the table's path works.
    `choose_venue` in crates/warehouse/src/venue.rs must first write a file with bytes.
    """
    for name in ["by-path", "by-name"]:
        folder = made(tmp_path / name)
        with mounted(folder / "warehouse", "-t", "tmpfs", "-o", "size=8m", "tmpfs"):
            for statement in ["CREATE TABLE t AS SELECT uuid() AS id FROM range(30000)", "TRUNCATE t"]:
                rows(in_warehouse(folder, statement))
            shell(folder, "! cat /dev/zero > warehouse/filler 2> /dev/null")
            [path] = (folder / "warehouse/tables").iterdir()
            rows(in_warehouse(folder, f"VACUUM {'t' if name == 'by-name' else repr(str(path))} RETAIN 0 HOURS FORCE"))


@open_bug("hang")
def test_a_vacuum_and_two_jobs_that_make_one_table_do_not_stop_the_cluster(tmp_path):
    """A running VACUUM waits for every `preparing` job. A second CREATE OR APPEND stays `preparing` until the first has
    ended. The first is queued until a place of `--max-running` is free. Once VACUUMs hold all places, no job ever
    ends again, with no fault and idle workers. Cause: `files_in_use` in coordinator/src/jobs/vacuum.rs keeps its
    place while it waits for a job in `makers::take_turn`.
    """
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
