"""A cancel that was confirmed holds."""

import signal

from faults.gateway import Bucket
from harness.command_line import SMALL, alone, both, rows
from harness.samples import TABLE, write_to
from harness.site import cancel, kill, sql, wait_until, wait_until_prepared


def test_an_id_that_was_cancelled_while_preparing_does_not_commit_elsewhere(tmp_path):
    script = write_to("FROM 's3://lake/in.csv'")
    for folder, is_preparing in both(tmp_path):
        with Bucket(folder) as cluster:
            (cluster.lake / "in.csv").write_text("n\n2\n")
            rows(alone(folder, write_to("SELECT 1::BIGINT AS n"), env=cluster.env))
            cluster.up(workers=0)
            reading = cluster.hold(lambda it: is_preparing and it.names("in.csv"))
            job = cluster.submit("load", script)
            reading.wait(job) if is_preparing else wait_until_prepared(cluster, "load")
            assert (cancel(cluster, "load").returncode, job.wait(60)) == (0, 1)
            reading.release()
            kill(*cluster.nodes)
            cluster.up(state=folder / "new-state")
            assert (cluster.run(script, "--job-id", "load").returncode, sql(cluster, f"FROM {TABLE} ORDER BY n")) == (
                1,
                ["1"],
            )


def cancel_first_run(cluster, script):
    """Leaves a table with the row 1, a cancelled job `load`, and a cluster without workers."""
    rows(alone(cluster.folder, write_to("SELECT 1 AS n"), env=cluster.env))
    cluster.up(workers=0)
    first = cluster.submit("load", script)
    wait_until_prepared(cluster, "load")
    assert (cancel(cluster, "load").returncode, first.wait(60)) == (0, 1)
    wait_until((cluster.folder / "state/jobs/load").exists, "the job to be put away")


def test_a_retry_does_not_commit_after_a_later_cancel_was_confirmed(tmp_path):
    script = write_to("SELECT 2 AS n")
    for folder, is_on_its_way in both(tmp_path):
        with Bucket(folder) as cluster:
            cancel_first_run(cluster, script)
            question = cluster.hold(lambda it: is_on_its_way and it.names("_delta_log"))
            retry = cluster.submit("load", script, "--retry")
            question.wait(retry) if is_on_its_way else wait_until_prepared(cluster, "load")
            retry.send_signal(signal.SIGSTOP)
            question.release()
            code = cancel(cluster, "load").returncode
            retry.send_signal(signal.SIGCONT)
            cluster.workers(1, *SMALL)
            retry.wait(60)
            assert is_on_its_way and code != 0 or (code, sql(cluster, f"FROM {TABLE} ORDER BY n")) == (0, ["1"])
