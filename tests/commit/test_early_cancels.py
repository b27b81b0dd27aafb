"""Cancels of a run that this cluster has not prepared."""

import threading

import pytest
from faults.gateway import Bucket
from faults.imitation import Imitation
from harness import REWEAVE
from harness.command_line import SMALL, alone, both, command, made, rows
from harness.samples import write_to
from harness.site import (
    Site,
    cancel,
    kill,
    sql,
    wait_until_prepared,
)


def up(site, workers=1):
    site.coordinator()
    return site.workers(workers, *SMALL) if workers else []


def fail_for_a_late_file(site, table):
    """Leaves a table with the row 1, the failed job `load`, and the file that it has missed."""
    rows(alone(site.folder, write_to("SELECT 1::BIGINT AS n", table)))
    script = write_to(f"FROM '{site.folder}/late.csv'", table)
    assert site.run(script, "--job-id", "load").returncode in (1, 2)
    (site.folder / "late.csv").write_text("n\n2\n")
    return script


def test_retry_failed_leaves_a_run_that_this_cluster_has_cancelled_on_another(tmp_path):
    for folder, is_elsewhere in both(tmp_path):
        with Site(made(folder / "a")) as first, Site(made(folder / "b")) as second:
            up(first, 0), up(second, 0)
            script = fail_for_a_late_file(first, table := f"'{folder}/t'")
            other = second if is_elsewhere else first
            retry = other.submit("load", script, "--retry")
            wait_until_prepared(other, "load")
            assert cancel(first, "load").returncode == cancel(other, "load").returncode == 0
            assert retry.wait(60) == 1
            first.workers(1, *SMALL)
            code = first.run(script, "--job-id", "load", "--retry-failed").returncode
            assert (code, sql(first, f"FROM {table} ORDER BY n")) == (1, ["1"])


@pytest.mark.parametrize("flag", ["--retry", "--retry-failed"])
def test_a_cancel_stops_a_retry_that_has_had_its_first_answer(tmp_path, flag):
    """A proxy holds the request that follows the first. The control holds the job itself."""
    for folder, is_early in both(tmp_path):
        with Site(folder) as site:
            up(site)
            script = fail_for_a_late_file(site, table := f"'{folder}/t'")
            asked, held, release = [], threading.Event(), threading.Event()

            def rule(request):
                if request.names("load") or b"load" in request.body:
                    asked.append(f"{request.command} {request.path}")
                    if len(asked) == 2 if is_early else asked[-1] == "POST /api/jobs":
                        held.set()
                        release.wait(30)

            with Imitation(site.addresses[0], rule) as proxy:
                (folder / "load.sql").write_text(script)
                flags = ["--job-id", "load", flag, "--coordinator", proxy.address]
                retry = site.start("load", REWEAVE, "run", "load.sql", *flags)
                assert held.wait(30) and cancel(site, "load").returncode == 0
                release.set()
                assert (retry.wait(60), sql(site, f"FROM {table} ORDER BY n")) == (1, ["1"]), asked


def test_a_job_of_which_cancel_has_said_that_it_will_not_run_does_not_after_a_restart(tmp_path):
    for folder, restarts in both(tmp_path):
        with Bucket(folder) as site:
            site.up(*(flags := ["--warehouse", "s3://lake/warehouse"]))
            sql(site, "CREATE TABLE t AS SELECT 1 AS n")
            catalog = site.hold(lambda it: it.names("warehouse"))
            catalog.wait(job := site.submit("wipe", "DELETE FROM t"))
            answer = command("cancel", "wipe", *site.target)
            is_promised = answer.returncode == 0 or "will not run" in answer.stderr
            if restarts:
                kill(site.nodes[0])
                site.coordinator(*flags, address=site.addresses[0])
            catalog.release()
            assert not is_promised or (job.wait(60), sql(site, "FROM t")) == (1, ["1"]), answer.stderr


def test_a_cancel_while_preparing_is_confirmed_on_a_table_that_can_only_be_read(tmp_path):
    for folder, is_read_only in both(tmp_path):
        with Bucket(folder) as site:
            (site.lake / "in.csv").write_text("n\n2\n")
            site.up()
            sql(site, write_to("SELECT 1::BIGINT AS n"))
            site.refuse(lambda it: is_read_only and it.puts("lake/t/"))
            reading = site.hold(lambda it: it.names("in.csv"))
            reading.wait(job := site.submit("load", write_to("FROM 's3://lake/in.csv'")))
            cancel(site, "load")
            reading.release()
            assert job.wait(60) == 1
            assert (again := cancel(site, "load")).returncode == 0, again.stderr


@pytest.mark.parametrize(
    "place, form", [("t/_delta_log/a.csv", "CSV"), ("t/_delta_log/u", "DELTA"), ("t/out/", "CSV"), ("t/u", "DELTA")]
)
def test_a_cancel_writes_nothing_where_its_job_would_be_refused(tmp_path, place, form):
    with Bucket(tmp_path) as site:
        (site.lake / "in.csv").write_text("n\n2\n")
        rows(alone(tmp_path, write_to("SELECT 1 AS n"), env=site.env))
        before = set(site.lake.rglob("*"))
        site.up(workers=0)
        reading = site.hold(lambda it: it.names("in.csv"))
        reading.wait(site.submit("load", f"COPY (FROM 's3://lake/in.csv') TO 's3://lake/{place}' STORED AS {form}"))
        assert cancel(site, "load").returncode == 0
        assert not set(site.lake.rglob("*")) - before
        reading.release()
