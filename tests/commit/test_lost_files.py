"""A commit whose file a VACUUM took is neither a success nor a failure. Nothing is undone, and nothing runs again."""

import contextlib
import json

import deltalake
import pyarrow as pa
import pytest
from faults.late import LateWrite
from faults.proxy import proxy_before
from harness import Cluster, read_delta, run_local, wait_for
from harness.commits import (
    RETRY,
    append,
    append_as_another_program,
    crash_at,
    overwrite,
    strays_in,
    versions_of,
    wait_for_state,
    who_is_in,
)
from harness.delta import copy


def take_a_file(folder, tmp_path):
    """As a VACUUM does that writes no commit of its own. Returns a function that puts the file back."""
    file = min(folder.rglob("reweave.*"))
    away = file.rename(tmp_path / "away")
    return lambda: away.rename(file)


@contextlib.contextmanager
def unconfirmed(tmp_path, script):
    """Yields a cluster whose coordinator has died just after the job's commit."""
    with Cluster(tmp_path, workers=1, coordinator_env=crash_at("after_commit")) as cluster:
        job = cluster.submit(script)
        cluster.coordinator.process.wait()
        yield cluster, job


@pytest.mark.parametrize("is_new", [False, True], ids=["old-table", "new-table"])
@pytest.mark.parametrize("write", [append, overwrite])
def test_every_run_of_the_id_gives_75_until_the_file_is_back(tmp_path, s3, write, is_new):
    append_as_another_program(table := s3.bucket("out") / "t", times=not is_new)
    script = write("s3://out/t")
    with (
        proxy_before(s3, commit := LateWrite(".json")) as env,
        Cluster(tmp_path / "a", workers=1, env=env) as cluster,
        Cluster(tmp_path / "b", workers=1, env=s3.env) as other,
        Cluster(tmp_path / "c", workers=1, env=s3.env) as retrying,
    ):
        job = cluster.submit(script)
        assert commit.reached.wait(120)
        put_back = take_a_file(table, tmp_path)
        commit.arrive()
        assert "VACUUM" in job.wait(75).stderr
        runs = [(cluster, []), (cluster, RETRY), (other, []), (retrying, RETRY)]
        for again in [where.submit(script, id=job.id, arguments=flags) for where, flags in runs]:
            assert "lacks its file" in again.wait(75).stderr
        put_back()
        for where, flags in runs:
            wait_for_state(where, job, "succeeded")
            where.run(script, id=job.id, arguments=flags)
    assert versions_of(table) == ["write"] * (2 - is_new)
    assert who_is_in(table) == ["job"] + ["other"] * (write is append and not is_new)


def test_a_run_without_a_cluster_gives_75_too(tmp_path, s3):
    append_as_another_program(table := s3.bucket("out") / "t")
    script, put_back = overwrite("s3://out/t"), []

    def harm(method, path, _):
        if method == "PUT" and path.endswith(f"{1:020}.json") and not put_back:
            put_back.append(take_a_file(table, tmp_path))

    with proxy_before(s3, harm) as env:
        for flags in ([], [], RETRY):
            done = run_local(tmp_path, script, id="monday", env=env, arguments=flags, code=75)
            assert "lacks its file" in done.stderr
    put_back[0]()
    run_local(tmp_path, script, id="monday", env=s3.env, arguments=RETRY)
    assert (who_is_in(table), versions_of(table), strays_in(table)) == (["job"], ["write", "write"], [])


@pytest.mark.parametrize("teller", ["successor", "another_run"])
def test_a_coordinator_that_saw_the_loss_does_not_take_back_a_commit_that_is_confirmed_meanwhile(tmp_path, s3, teller):
    append_as_another_program(table := s3.bucket("out") / "t")
    with (
        proxy_before(s3, commit := LateWrite(".json")) as env,
        Cluster(tmp_path / "a", workers=1, coordinators=1 + (teller == "successor"), env=env) as cluster,
    ):
        job = cluster.submit(append("s3://out/t"))
        assert commit.reached.wait(120)
        put_back = take_a_file(table, tmp_path)
        commit.arrive()
        job.wait(75)
        cluster.coordinator.process.pause()
        put_back()
        if teller == "another_run":
            with Cluster(tmp_path / "b", workers=0, env=s3.env) as other:
                other.run(append("s3://out/t"), id=job.id)
        else:
            wait_for_state(cluster, job, "succeeded")
        cluster.coordinator.process.resume()
        if teller == "successor":
            wait_for(lambda: "standing by" in cluster.coordinator.process.output(), "it to find out")
        wait_for_state(cluster, job, "succeeded")
    assert (who_is_in(table), versions_of(table)) == (["job", "other"], ["write", "write"])


def test_a_restore_gives_back_the_tables_columns_and_partitions_and_makes_no_success_of_the_job(tmp_path):
    table, rows = tmp_path / "t", [{"day": "a b%", "n": 1}, {"day": None, "n": 2}]
    deltalake.write_deltalake(table, pa.Table.from_pylist(rows), partition_by=["day"])
    script = overwrite(table) + " OPTIONS ('overwrite_schema' 'true')"
    with unconfirmed(tmp_path, script) as (cluster, job):
        take_a_file(table, tmp_path)
        cluster.coordinator.start()
        assert "to be repaired" in job.wait(75).stderr
        deltalake.DeltaTable(table).restore(0, ignore_missing_files=True)
        assert cluster.query(f"SELECT day, n FROM '{table}' ORDER BY n").rows.to_pylist() == rows
    with Cluster(tmp_path / "b", workers=1) as other:
        other.run(script, id=job.id, arguments=RETRY, code=75)
    assert read_delta(table).sort_by("n").to_pylist() == rows


def test_rows_that_a_later_job_was_to_remove_do_not_come_back(tmp_path):
    """That job found them gone, so its commit changes no file."""
    table, query = tmp_path / "t", "SELECT 'job' AS who, 2 AS day"
    deltalake.write_deltalake(table, pa.table({"who": ["other"], "day": [1]}), partition_by=["day"])
    with unconfirmed(tmp_path, copy(query, table)) as (cluster, job):
        run_local(tmp_path, copy(f"{query} WHERE false", table, replace_where="day = 1"))
        take_a_file(table, tmp_path)
        cluster.coordinator.start()
        job.wait(75)
    assert "other" not in who_is_in(table)


def reads(table):
    run_local(table.parent, copy(f"SELECT who, 9 AS day FROM '{table}' WHERE day = 1", table, mode="append"))


def reads_and_does_not_say_so(table):
    reads(table)
    commit = max(table.glob("_delta_log/*.json"))
    _, *actions = commit.read_text().splitlines()
    commit.write_text("\n".join([json.dumps({"commitInfo": {"operation": "WRITE"}}), *actions]))


def merges(table):
    rows = pa.table({"who": ["later"] * 2, "day": [1, 9]})
    merge = deltalake.DeltaTable(table).merge(rows, "s.day = t.day", source_alias="s", target_alias="t")
    merge.when_not_matched_insert_all().execute()


def appends(table):
    run_local(table.parent, copy("SELECT 'later' AS who, 0 AS day", table, mode="append"))


def replaces_another_day(table):
    run_local(table.parent, copy("SELECT 'later' AS who, 0 AS day", table, mode="overwrite_partitions"))


def writes_another_table(table):
    run_local(table.parent, copy(f"SELECT who FROM '{table}' WHERE day = 1", table.with_name("report")))


def reads_with_deltalake(table):
    rows = deltalake.DeltaTable(table).to_pyarrow_table(filters=[("day", "=", 1)])
    deltalake.write_deltalake(table, pa.table({"who": rows["who"], "day": [9]}), mode="append")


READERS = [reads, reads_and_does_not_say_so, merges, writes_another_table, reads_with_deltalake]


@pytest.mark.parametrize("meanwhile", [*READERS, appends, replaces_another_day])
def test_an_append_is_not_undone_whoever_has_used_its_table(tmp_path, meanwhile):
    """It loses the file of one partition, after the other may have been read."""
    table, query = tmp_path / "t", "SELECT 'job' AS who, value AS day FROM range(1, 3)"
    deltalake.write_deltalake(table, pa.table({"who": ["other"], "day": [0]}), partition_by=["day"])
    with unconfirmed(tmp_path, copy(query, table, mode="append")) as (cluster, job):
        meanwhile(table)
        before = who_is_in(table), versions_of(table)
        put_back = take_a_file(table / "day=2", tmp_path)
        cluster.coordinator.start()
        job.wait(75)
        put_back()
        wait_for_state(cluster, job, "succeeded")
    assert (who_is_in(table), versions_of(table)) == before
