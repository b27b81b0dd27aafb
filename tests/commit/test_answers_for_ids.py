"""What is said of a job id is what its table shows."""

import os
import shutil
import signal
import subprocess
import threading

from faults.clocks import backdate_files, days_ago
from faults.gateway import Bucket
from harness import REWEAVE
from harness.command_line import SMALL, alone, both, command, rows, run, shell
from harness.samples import TWO_ROWS, WAREHOUSE, write_to
from harness.site import Site, cancel, query, sql, states, wait_until, warehouse
from harness.users import Shared

APPEND = "COPY (SELECT 1 AS n) TO 's3://bucket/ledger' STORED AS DELTA OPTIONS ('mode' 'append')"


def test_an_id_with_a_relative_input_from_another_folder_is_refused(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE loads (depot TEXT)")
        for job, script in (
            ("copy", "COPY (FROM 'in.csv') TO 'out' STORED AS DELTA"),
            ("insert", "INSERT INTO loads FROM 'in.csv'"),
        ):
            codes = []
            for depot in "east", "west":
                (tmp_path / depot).mkdir(exist_ok=True)
                (tmp_path / depot / "in.csv").write_text(f"depot\n{depot}\n")
                codes.append(run(tmp_path / depot, script, *cluster.target, "--job-id", job).returncode)
            assert codes == [0, 2], script


def send_again_after_a_drop(folder, days, first, statement, anew):
    """The statement commits so many days ago, and its table is dropped then. Today another DROP runs, and the id is
    sent again.
    """
    for script, flags in [(first, []), (statement, ["--job-id", "once"]), ("DROP TABLE t", [])]:
        rows(alone(folder, script, *WAREHOUSE, *flags, env=days_ago(days)))
        backdate_files(folder / "warehouse", days)
    for script in ["CREATE VIEW v AS SELECT 1 AS n", "DROP VIEW v", anew]:
        rows(alone(folder, script, *WAREHOUSE))
    alone(folder, statement, *WAREHOUSE, "--job-id", "once")
    return rows(alone(folder, "FROM t ORDER BY n", *WAREHOUSE))


def test_an_id_does_not_commit_again_once_its_dropped_table_is_deleted(tmp_path):
    for folder, is_deleted in both(tmp_path):
        table = "CREATE TABLE t (n INT)"
        assert send_again_after_a_drop(folder, 8 if is_deleted else 6, table, "INSERT INTO t VALUES (1)", table) == []


def test_a_committed_id_is_not_called_failed_because_of_its_tables_path(tmp_path):
    as_plain_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"] * (os.getuid() == 0)
    for folder, has_words in both(tmp_path):
        table = folder / "metadata" / ("identity" if has_words else "people")
        (folder / "load.sql").write_text(write_to("SELECT 1 AS n", f"'{table}'"))
        command = [*as_plain_user, REWEAVE, "run", "load.sql", "--job-id", "load", "--workers", "1", *SMALL]

        def send():
            return subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=120)

        rows(send())
        table.chmod(0)
        done = send()
        table.chmod(0o755)
        assert done.returncode == 75, done.stderr


def test_a_folders_name_does_not_make_a_plain_failure_unknown(tmp_path):
    for folder, has_words in both(tmp_path):
        (place := folder / ("403 Forbidden" if has_words else "404 Not Found")).mkdir()
        (place / "file").write_text("text")
        done = alone(folder, write_to("SELECT 1 AS n", f"'{place}/file/t'"), "--job-id", "load")
        assert done.returncode in (1, 2), done.stderr


def ask_again(folder, script, status):
    """Commits an id, and sends it again while the store refuses requests. Returns the second run."""
    with Bucket(folder) as cluster:

        def send():
            return alone(folder, script, "--job-id", "load", env=cluster.env)

        rows(send())
        cluster.refuse(lambda it: True, status, "Refused")
        return send()


def test_a_committed_id_is_not_called_failed_while_its_log_cannot_be_listed(tmp_path):
    for folder, is_other in both(tmp_path):
        done = ask_again(folder, write_to("SELECT 1 AS n"), 404 if is_other else 403)
        assert done.returncode in (0, 75), done.stderr


def load_again_after_restore(folder, statement, query, state):
    """Backs the tables up, runs a job, restores them, and sends the id again. Returns its exit code and the query's
    rows.
    """
    with Shared(folder) as cluster:
        cluster.up().do("ada", TWO_ROWS, "GRANT INSERT ON t TO bo")
        shell(folder, "tar cf backup.tar warehouse/_catalog warehouse/tables")
        rows(cluster.by("ada", statement, "--job-id", "monday"))
        assert command("drain", *cluster.target, env=cluster.env).returncode == 0
        cluster.down()
        shell(folder, "rm -r warehouse && tar xf backup.tar")
        cluster.up(state=folder / state)
        return cluster.by("ada", statement, "--job-id", "monday", "--retry").returncode, cluster.do("ada", query)


def test_a_load_that_is_sent_again_after_a_restore_is_not_confirmed_without_its_rows(tmp_path):
    for state in ["empty-state", "state"]:
        code, ids = load_again_after_restore(
            tmp_path / state, "INSERT INTO t VALUES (3, 30)", "SELECT id FROM t ORDER BY id", state
        )
        assert code != 0 or ids == ["1", "2", "3"], state


def test_a_dropped_tables_old_location_does_not_stop_jobs_on_its_successor(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up(write="output,legacy").do(
            "root",
            "COPY (SELECT 1 AS day) TO 'legacy/t' STORED AS DELTA",
            "CREATE TABLE t LOCATION 'legacy/t'",
            "CREATE TABLE moved AS FROM t",
            "DROP TABLE t",
            "ALTER TABLE moved RENAME TO t",
        )
        for day, prefixes in [(2, "output,legacy"), (3, "output")]:
            cluster.down()
            rows(
                cluster.up(write=prefixes).by(
                    "root", f"INSERT INTO t VALUES ({day})", "--job-id", f"load-{day}", "--retry"
                )
            )


def test_cancel_does_not_call_a_committed_id_cancelled_while_its_store_pauses(tmp_path):
    for folder, is_long in both(tmp_path):
        with Site(folder) as cluster:
            cluster.s3("bucket")
            store = cluster.store.process
            cluster.coordinator("--retention", "3s")
            cluster.workers(1, "--memory", "1GiB")
            assert cluster.submit("load", APPEND).wait(60) == 0
            wait_until(lambda: not states(cluster), "the retention to pass")
            store.signal(signal.SIGSTOP)
            cluster.submit("load", APPEND)
            wait_until(lambda: states(cluster), "the job")
            (waking := threading.Timer(8 if is_long else 0.5, store.signal, [signal.SIGCONT])).start()
            done = cancel(cluster, "load")
            waking.join()
            assert rows(cluster.run("SELECT n FROM 's3://bucket/ledger'")) == ["1"]
            assert done.returncode != 0, f"long pause: {is_long}: {done.stdout}"


def test_a_table_does_not_need_the_bucket_of_a_dropped_one_that_had_its_name(tmp_path):
    with Site(tmp_path) as cluster:
        cluster.s3("old")
        cluster.coordinator("--warehouse", tmp_path / "warehouse")
        cluster.workers(1, "--memory", "1GiB")
        sql(
            cluster,
            "copy (select 1 as n) to 's3://old/t' stored as delta",
            "create table t location 's3://old/t'",
            "create table moved as from t",
            "drop table t",
            "alter table moved rename to t",
        )
        rows(cluster.run("insert into t values (2)", "--job-id", "monday"))
        shutil.rmtree(tmp_path / "s3/old")
        rows(cluster.run("insert into t values (3)", "--job-id", "tuesday"))
