"""A late write to the job log costs no job that was logged."""

import shutil
import time

from faults.gateway import Bucket
from harness.command_line import SMALL, both, rows
from harness.samples import write_to
from harness.site import kill, sql, wait_until


def jobs_after_a_restore(folder, lands_late, before_backup):
    """Backs `--state` up, lets the cluster go on, kills it, and restores. Its last write to the log lands after
    that, or never.
    """
    with Bucket(folder) as cluster:
        cluster.up(state="s3://lake/state", workers=0)
        go_on = before_backup(cluster)
        stillness = cluster.hold(lambda it: it.puts("state/log/"))
        stillness.wait(cluster.nodes[0])
        shutil.copytree(cluster.lake / "state", folder / "backup")
        stillness.release()
        go_on()
        wait_until((cluster.lake / "state/jobs/load").exists, "the job to be put away")
        time.sleep(4)

        last = cluster.hold(lambda it: it.puts("state/log/"))
        last.wait(cluster.nodes[0])
        kill(*[it for it in cluster.processes if it.poll() is None])
        if not lands_late:
            last.release()
            time.sleep(1)
        shutil.rmtree(cluster.lake / "state")
        shutil.copytree(folder / "backup", cluster.lake / "state")
        last.release()
        time.sleep(1)
        cluster.up(state="s3://lake/state")
        sql(cluster, "SELECT 1")
        return [it["id"] for it in cluster.ask("status", "load")]


def test_a_late_write_does_not_make_a_restored_state_forget_its_jobs(tmp_path):

    def succeed(cluster):
        cluster.workers(1, *SMALL)
        putting_away = cluster.hold(lambda it: it.puts("state/events/"))
        rows(cluster.run(write_to("SELECT 1 AS n"), "--job-id", "load"))
        return putting_away.release

    for folder, lands_late in both(tmp_path):
        assert jobs_after_a_restore(folder, lands_late, succeed) == ["load"]
