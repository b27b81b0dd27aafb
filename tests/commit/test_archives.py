"""A table is made over what a run has left in its folder, and over no other data files."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults import FailingCalls
from faults.proxy import proxy_before
from harness import Cluster, Job, wait_for
from harness.command_line import SMALL, alone, both, is_refused, rows
from harness.commits import append, strays_in, who_is_in
from harness.samples import write_to
from harness.site import Site, wait_until_prepared


@pytest.mark.parametrize("store", ["folder", "bucket"])
def test_a_killed_first_run_excuses_its_own_files_and_no_others(tmp_path, s3, store):
    table = s3.bucket("out") / "t"
    url = table if store == "folder" else "s3://out/t"
    calls, reached = FailingCalls(tmp_path, hold="sync */t/_reweave/*"), threading.Event()

    def hold(method, path, _):
        if method == "PUT" and "/gate-" in path:
            reached.set()
            wait_for(lambda: not client.running, "the kill")

    with proxy_before(s3, hold) as env, Job(tmp_path, append(url, "killed"), env=env | calls.env).client as client:
        client.wait_until(lambda: calls.struck or reached.is_set(), "the gate")
    assert list(table.glob("*.parquet"))
    rows(alone(tmp_path, append(tmp_path / "other")))
    (copied,) = tmp_path.glob("other/*.parquet")
    shutil.copy(copied, table)
    assert is_refused(alone(tmp_path, append(url), env=s3.env), copied.name)
    (table / copied.name).unlink()
    rows(alone(tmp_path, append(url), env=s3.env))
    assert who_is_in(table) == ["job"]


def test_the_stake_of_a_failed_run_does_not_excuse_a_table_that_has_lost_its_log(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        table = tmp_path / "t"
        cluster.run(f"COPY (SELECT (uuid()::INT)::TEXT AS who FROM range(9)) TO '{table}' STORED AS DELTA", code=1)
        assert list(table.glob("_reweave.stake-*"))
        cluster.run(append(table))
        shutil.rmtree(table / "_delta_log")
        assert "not empty" in cluster.run(append(table), code=1).stderr


def test_first_runs_without_a_cluster_may_overlap_and_leave_nothing_behind(tmp_path):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda who: rows(alone(tmp_path, append(tmp_path / "t", who))), "abcd"))
    assert (who_is_in(tmp_path / "t"), strays_in(tmp_path / "t")) == (list("abcd"), [])


@pytest.mark.parametrize("place", ["day/all.parquet", "day/all/"])
def test_a_new_table_does_not_take_in_an_export_that_was_confirmed_while_its_job_was_queued(tmp_path, place):
    for folder, is_queued in both(tmp_path):
        with Site(folder) as site:
            site.coordinator()
            script = write_to("SELECT 1 AS n", "'./day'")
            if is_queued:
                client = site.submit("load", script)
                wait_until_prepared(site, "load")
            is_exported = alone(folder, f"COPY (SELECT 2 AS n) TO '{place}' STORED AS PARQUET").returncode == 0
            site.workers(1, *SMALL)
            is_made = (client if is_queued else site.submit("load", script)).wait(60) == 0
            site.run("VACUUM './day' RETAIN 0 HOURS FORCE")
            assert is_exported != is_made, [it.name for it in folder.glob("day/**/*.parquet")]
