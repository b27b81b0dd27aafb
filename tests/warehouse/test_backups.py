"""A backup that is taken as the guide says can be restored."""

import signal
import subprocess
import time

from harness.command_line import in_warehouse, made, rows, shell
from harness.open_bugs import open_bug
from harness.samples import TWO_ROWS
from harness.users import Shared


def restore_backup_taken_around(folder, pause_at, meanwhile):
    """Backs a warehouse up with tar, in the guide's order. Its pipe stalls at the first name with `pause_at`, while
    `meanwhile` runs.
    """
    command = ["tar", "cf", "-", "--sort=name", "--blocking-factor=1", "-C", "warehouse", "_catalog", "tables"]
    tar, archive = (
        subprocess.Popen(
            command, cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0, pipesize=4096
        ),
        b"",
    )
    while pause_at not in archive:
        assert (block := tar.stdout.read(512))
        archive += block
    meanwhile()
    subprocess.run(["tar", "xf", "-"], input=archive + tar.communicate()[0], cwd=made(folder / "restored"), check=True)


@open_bug("promise")
def test_a_backup_that_was_taken_during_an_insert_can_be_read(tmp_path):
    """A warehouse is backed up as the guide says, while an INSERT commits. The restored table cannot be read: its log
    names a file that the backup lacks. tar, cp and rsync all list a table's folder before they reach its
    `_delta_log/`. docs/warehouse.md orders only `_catalog/` and `tables/`, and there is no command for a backup.
    The error says that the file was deleted, and gives no remedy. A missing file must never be passed over. If the
    fix is another procedure, make this test follow it.
    """
    for name, statement in [("idle", "SELECT 1"), ("busy", "INSERT INTO t VALUES ('late', 2)")]:
        folder = made(tmp_path / name)
        rows(
            in_warehouse(
                folder, 'CREATE TABLE t PARTITIONED BY ("Day") AS SELECT uuid() AS id, 1 AS "Day" FROM range(5000)'
            )
        )
        restore_backup_taken_around(folder, b"/Day=1/reweave.", lambda: rows(in_warehouse(folder, statement)))
        assert int(rows(in_warehouse(folder, "SELECT count(DISTINCT id) FROM t", warehouse="restored"))[0]) >= 5000


@open_bug("promise")
def test_a_backup_that_was_taken_during_a_checkpoint_can_be_read(tmp_path):
    """A backup lists the catalog's log between a commit and its checkpoint. In the restored warehouse no table can be
    read, though the log is whole. The backup has the new `_last_checkpoint`, and not the file that it names.
    `Log::try_load` in crates/delta/src/log/mod.rs fails on that hint, and does not replay the log without it. A
    table's log fares the same.
    """
    log = tmp_path / "warehouse/_catalog/_delta_log"
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        restore_backup_taken_around(tmp_path, b"00.json", lambda: None)
        assert rows(in_warehouse(tmp_path, "FROM t ORDER BY id", warehouse="restored")) == ["1,10", "2,20"]
        for version in range(32, 321, 32):
            cluster.do("ada", *[f"CREATE SCHEMA s{number}" for number in range(version - 31, version)])
            client, end = cluster.submit(f"s{version}", f"CREATE SCHEMA s{version}"), time.monotonic() + 30
            while not (log / f"{version:020}.json").exists():
                assert time.monotonic() < end
            cluster.nodes[0].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            is_in_time = not (log / f"{version:020}.checkpoint.parquet").exists()
            shell(tmp_path, "rm -r restored")
            restore_backup_taken_around(
                tmp_path, b"00.json", lambda: (cluster.nodes[0].send_signal(signal.SIGCONT), client.wait(60))
            )
            assert rows(in_warehouse(tmp_path, "FROM t ORDER BY id", warehouse="restored")) == ["1,10", "2,20"]
            if is_in_time and version > 32:  # Before the first checkpoint there is no hint to list.
                break
