"""Only what is proved to be spare is deleted: a job's own losing attempts, and a coordinator's own old files."""

import json
import os
import shutil
import time

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from faults import FailingCalls, make_older
from harness import Cluster, run_local, wait_for
from harness.delta import actions, copy, plain_values, set_property


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Whatever it would ever delete because of its age is old enough at once."""
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=1, coordinator_arguments=["--retention", "1s"]) as cluster:
        yield cluster


def run_and_tidy(cluster, script):
    job = cluster.run(script)
    wait_for(lambda: cluster.get(f"/api/jobs/{job.id}") is None, "the job to be put away")


def numbers_in(table, version=None):
    files = deltalake.DeltaTable(table, version=version).file_uris()
    return sorted(n for file in files for n in pq.read_table(file)["n"].to_pylist())


def test_a_live_file_that_a_link_also_leads_to_is_kept(cluster, tmp_path):
    cluster.run(copy("SELECT 1 AS day, 10 AS n", tmp_path, "day"))
    (tmp_path / "latest").symlink_to("day=1")
    make_older(tmp_path, days=8)
    run_and_tidy(cluster, copy("SELECT 2 AS day, 20 AS n", tmp_path, mode="append"))
    assert numbers_in(tmp_path) == [10, 20]


def test_a_users_backup_in_a_hidden_folder_is_kept(cluster, tmp_path):
    cluster.run(copy("SELECT 1 AS day, 10 AS n", tmp_path, "day"))
    make_older(tmp_path, days=8)
    shutil.copytree(tmp_path / "day=1", tmp_path / "_backup" / "day=1")
    run_and_tidy(cluster, copy("SELECT 1 AS day, 20 AS n", tmp_path, mode="overwrite_partitions"))
    assert list((tmp_path / "_backup").rglob("*.parquet"))


def test_a_folder_of_earlier_output_without_its_log_is_not_emptied(cluster, tmp_path):
    run_and_tidy(cluster, copy("SELECT 1 AS day, 10 AS n", tmp_path, "day"))
    shutil.rmtree(tmp_path / "_delta_log")
    make_older(tmp_path, days=8)
    assert plain_values(cluster, tmp_path) == [10]
    append = copy("SELECT 2 AS day, 20 AS n", tmp_path, "day", mode="append")
    assert "not empty" in cluster.run(append, code=1).stderr
    assert plain_values(cluster, tmp_path) == [10]
    assert list((tmp_path / "day=1").glob("*.parquet"))


def test_an_append_to_recent_output_without_its_log_deletes_none_of_it(cluster, tmp_path):
    run_and_tidy(cluster, copy("SELECT 1 AS day, 10 AS n", tmp_path, "day"))
    shutil.rmtree(tmp_path / "_delta_log")
    make_older(tmp_path, days=7)
    assert plain_values(cluster, tmp_path) == [10]
    cluster.run(copy("SELECT 2 AS day, 20 AS n", tmp_path, "day", mode="append"), code=1)
    assert plain_values(cluster, tmp_path) == [10]
    assert list((tmp_path / "day=1").glob("*.parquet"))


@pytest.mark.parametrize("kept_for", ["interval 1 week 23 days", "interval 30 days", "a while", None])
def test_old_versions_stay_until_a_vacuum(cluster, tmp_path, kept_for):
    cluster.run(copy("SELECT 1 AS n", tmp_path))
    if kept_for:
        set_property(tmp_path, "delta.deletedFileRetentionDuration", kept_for)
    cluster.run(copy("SELECT 2 AS n", tmp_path))
    make_older(tmp_path, days=10)
    run_and_tidy(cluster, copy("SELECT 3 AS n", tmp_path))
    assert numbers_in(tmp_path, version=0) == [1] and len(list(tmp_path.glob("*.parquet"))) == 3

    deltalake.DeltaTable(tmp_path).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
    assert numbers_in(tmp_path) == [3] and len(list(tmp_path.glob("*.parquet"))) == 1


def test_a_shallow_clone_outlives_the_version_that_it_was_made_from(cluster, tmp_path):
    table, clone = tmp_path / "t", tmp_path / "clone"
    cluster.run(copy("SELECT 1 AS n", table))
    lines = [{kind: actions(table, 0, kind)[0]} for kind in ("protocol", "metaData", "add")]
    lines[-1]["add"]["path"] = (table / lines[-1]["add"]["path"]).as_uri()
    (clone / "_delta_log").mkdir(parents=True)
    (clone / "_delta_log" / f"{0:020}.json").write_text("\n".join(map(json.dumps, lines)))
    cluster.run(copy("SELECT 2 AS n", table))
    make_older(table, days=8)
    run_and_tidy(cluster, copy("SELECT 3 AS n", table))
    assert cluster.query(f"SELECT n FROM '{clone}'").rows["n"].to_pylist() == [1]


def test_the_files_of_a_job_that_runs_elsewhere_are_kept(cluster, tmp_path):
    """No version holds them yet, and they are older than this cluster's `--retention`."""
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"n": [1]}))
    with Cluster(tmp_path, workers=1, coordinator_env={"REWEAVE_CRASH_AT": "before_intent"}) as elsewhere:
        job = elsewhere.submit(copy("SELECT 2 AS n", table, mode="append"))
        elsewhere.coordinator.process.wait()
        make_older(table, days=8)
        run_and_tidy(cluster, copy("SELECT 3 AS n", table, mode="append"))
        elsewhere.coordinator.start()
        job.wait()
    assert numbers_in(table) == [1, 2, 3]


def test_errors_while_the_log_is_listed_cost_no_rows(tmp_path):
    table = tmp_path / "t"
    for n in (1, 2):
        run_local(tmp_path, copy(f"SELECT {n} AS n", table, mode="append"), workers=1)
    make_older(table, days=8)
    faults = FailingCalls(tmp_path, after=f"list {table}", fail=f"stat {table}/_delta_log/*.json")
    done = run_local(tmp_path, copy("SELECT 3 AS n", table, mode="append"), workers=1, env=faults.env, code=None)
    assert numbers_in(table) == [1, 2] + [3] * (done.code == 0)


def test_a_clock_that_is_ahead_deletes_nothing(tmp_path):
    table = tmp_path / "t"
    run_local(tmp_path, copy("SELECT 1 AS n", table), workers=1)
    (draft := table / "_delta_log" / f".{9:020}.json.{1:016x}.tmp").touch()
    run_local(tmp_path, copy("SELECT 2 AS n", table), workers=1, env=FailingCalls(tmp_path, days_ahead=8).env)
    assert numbers_in(table, version=0) == [1] and draft.exists()


def test_a_vacuum_deletes_the_half_written_file_of_a_killed_run(tmp_path):
    table, calls = tmp_path / "t", FailingCalls(tmp_path, note="sync *.parquet.*.tmp")
    run_local(tmp_path, copy("SELECT 1 AS n", table), workers=1, env=calls.env)
    drafts = [table / note.rsplit("/", 1)[1] for note in calls.notes]
    for draft in drafts:
        draft.touch()
    make_older(table, days=8)
    deltalake.DeltaTable(table).vacuum(dry_run=False, full=True)
    assert drafts and not any(it.exists() for it in drafts) and numbers_in(table) == [1]


def test_a_half_written_file_in_a_partition_is_hidden_from_all_but_a_vacuum(tmp_path):
    table, calls = tmp_path / "t", FailingCalls(tmp_path, note="sync *.parquet.*.tmp")
    run_local(tmp_path, copy("SELECT 1 AS day, 1 AS n", table, "day"), workers=1, env=calls.env)
    (draft := table / "day=1" / calls.notes[-1].rsplit("/", 1)[1]).write_text("PAR1")
    assert pq.read_table(table)["n"].to_pylist() == [1]
    make_older(table, days=8)
    deltalake.DeltaTable(table).vacuum(dry_run=False, full=True)
    assert not draft.exists() and numbers_in(table) == [1]


def test_a_job_leaves_the_hidden_files_of_other_writers(cluster, tmp_path):
    cluster.run(copy("SELECT 1 AS n", tmp_path))
    (draft := tmp_path / f".notes.{1:016x}.tmp").touch()
    make_older(tmp_path, days=8)
    run_and_tidy(cluster, copy("SELECT 2 AS n", tmp_path))
    assert draft.exists()


def test_a_coordinator_touches_no_file_that_it_did_not_write(tmp_path):
    """`--state .` may name a project that has folders with the same names as the coordinator's."""
    names = ["jobs/nightly.sql", "jobs/old/daily", "events/daily", "results/daily", "rows/2024-01.csv", "log/today"]
    files = [tmp_path / "project" / name for name in [*names, f"docs/.notes.{1:016x}.tmp"]]
    for file in files:
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text("SELECT 1")
        os.utime(file, (time.time() - 30 * 86400,) * 2)
    with Cluster(
        tmp_path, workers=1, state=tmp_path / "project", coordinator_arguments=["--retention", "2s"]
    ) as cluster:
        run_and_tidy(cluster, "SELECT 1")
        cluster.run("SELECT 1", id="daily", code=None)
        run_and_tidy(cluster, "SELECT 2")
    assert [file.read_text() for file in files] == ["SELECT 1"] * len(files)
