"""A VACUUM cleans a bucket's log of its expired versions. No verdict goes with them, and no late write becomes one."""

import json
import os
import re
from pathlib import Path

import deltalake
import pytest
from faults.clocks import backdate_table
from faults.gateway import Bucket
from harness.command_line import alone, rows, run
from harness.commits import RETRY, append, append_as_another_program, who_is_in
from harness.open_bugs import open_bug
from harness.site import cancel, exit_code, output_of, sql, start_alone, wait_until, wait_until_prepared

URL = "s3://lake/t"
FORCED = f"VACUUM '{URL}' FORCE"


@pytest.fixture
def site(tmp_path):
    with Bucket(tmp_path) as site:
        site.table = site.lake / "t"
        yield site


def elsewhere(site, script, *flags):
    return alone(site.folder, script, *flags, env=site.env)


def age_and_clean(site):
    backdate_table(site.table, days=40)
    rows(elsewhere(site, FORCED))


def versions(site):
    return sorted(int(file.stem) for file in site.table.glob("_delta_log/*.json"))


def hold_once(site, matches):
    held = []
    return site.hold(lambda it: matches(it) and not held and not held.append(it))


def as_of(version):
    return f"CREATE EXTERNAL TABLE old STORED AS DELTA LOCATION '{URL}' OPTIONS ('version' '{version}'); FROM old"


def test_commits_and_aborts_outlast_their_versions(site):
    rows(elsewhere(site, append(URL, "monday"), "--job-id", "monday"))
    site.up(workers=0)
    tuesday = site.submit("tuesday", append(URL, "tuesday"))
    wait_until_prepared(site, "tuesday")
    assert (cancel(site, "tuesday").returncode, tuesday.wait(60)) == (0, 1)
    append_as_another_program(site.table)
    age_and_clean(site)
    assert versions(site) == [2, 3]
    assert elsewhere(site, append(URL, "monday"), "--job-id", "monday", *RETRY).returncode == 0
    assert elsewhere(site, append(URL, "tuesday"), "--job-id", "tuesday").returncode == 1
    assert who_is_in(site.table) == sorted(rows(elsewhere(site, as_of(2)))) == ["monday", "other"]
    assert "its log starts at version 2" in elsewhere(site, as_of(1)).stderr


def test_a_plain_vacuum_gives_readers_an_hour_to_move_to_its_checkpoint(site):
    append_as_another_program(site.table, times=3)
    for days, left in (40, [0, 1, 2, 3]), (0.02, [0, 1, 2, 3, 4]), (0.03, [2, 3, 4, 5]):
        backdate_table(site.table, days)
        rows(elsewhere(site, f"VACUUM '{URL}'"))
        assert versions(site) == left


@pytest.mark.parametrize(
    ("properties", "clause"),
    [
        ({"delta.logRetentionDuration": "interval 41 days"}, ""),
        ({"delta.enableExpiredLogCleanup": "false"}, ""),
        (None, "RETAIN 1000 HOURS"),
    ],
)
def test_the_log_stays_for_as_long_as_the_table_or_the_statement_says(site, properties, clause):
    append_as_another_program(site.table, configuration=properties)
    append_as_another_program(site.table)
    backdate_table(site.table, days=40)
    rows(elsewhere(site, f"VACUUM '{URL}' {clause} FORCE"))
    assert rows(elsewhere(site, as_of(0))) == ["other"]


@pytest.mark.parametrize(
    "properties", [{"delta.logRetentionDuration": "interval 41 days"}, {"delta.enableExpiredLogCleanup": "false"}]
)
def test_a_retention_that_is_raised_after_a_first_vacuum_keeps_the_commits(site, properties):
    append_as_another_program(site.table, times=3)
    backdate_table(site.table, days=40)
    rows(elsewhere(site, f"VACUUM '{URL}'"))
    deltalake.DeltaTable(site.table).alter.set_table_properties(properties)
    rows(elsewhere(site, FORCED))
    assert versions(site) == [0, 1, 2, 3, 4, 5]


def test_a_start_that_lies_ahead_lets_nothing_expire(site):
    append_as_another_program(site.table, times=3)
    deltalake.DeltaTable(site.table).create_checkpoint()
    (site.table / f"_delta_log/{3:020}.json").write_text('{"txn": {"appId": "reweave-log-start", "version": 500}}\n')
    rows(elsewhere(site, FORCED))
    assert rows(elsewhere(site, as_of(0))) == ["other"]


def test_a_huge_old_commit_stops_no_vacuum_and_is_not_downloaded(site):
    append_as_another_program(site.table, times=2)
    backdate_table(site.table, days=40)
    written = (forged := site.table / f"_delta_log/{1:020}.json").stat().st_mtime
    append_as_another_program(site.table)
    deltalake.DeltaTable(site.table).create_checkpoint()
    os.truncate(forged, 400 << 20)
    os.utime(forged, (written, written))
    site.up()
    sql(site, FORCED)
    status = Path(f"/proc/{site.nodes[0].pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 400 << 10


def test_the_hint_does_not_go_back_to_an_older_checkpoint(site):
    append_as_another_program(site.table, times=2)
    backdate_table(site.table, days=40)
    rows(elsewhere(site, append(URL)))
    deltalake.DeltaTable(site.table).create_checkpoint()
    rows(elsewhere(site, FORCED))
    assert versions(site) == [1, 2, 3]
    assert json.loads((site.table / "_delta_log/_last_checkpoint").read_text())["version"] == 2


def test_a_damaged_checkpoint_costs_no_commit(site):
    append_as_another_program(site.table, times=2)
    backdate_table(site.table, days=40)
    rows(elsewhere(site, append(URL)))
    deltalake.DeltaTable(site.table).create_checkpoint()
    (site.table / f"_delta_log/{1:020}.checkpoint.parquet").write_bytes(b"PAR1")
    rows(elsewhere(site, FORCED))
    assert versions(site) == [0, 1, 2, 3]


@pytest.mark.parametrize("version", [0, 1])
@pytest.mark.parametrize("fate", ["open", "committed", "aborted"])
def test_a_write_that_outlasts_the_retention_counts_for_nothing(site, version, fate):
    """Its client is killed while the write is on its way, and the id meets its fate on a cluster."""
    append_as_another_program(site.table, times=version)
    late = site.hold(lambda it: it.puts(f"{version:020}.json"))
    late.wait(killed := start_alone(site, "late", append(URL, "late")))
    killed.kill(), killed.wait()
    append_as_another_program(site.table, times=2)
    if fate == "committed":
        rows(elsewhere(site, append(URL, "late"), "--job-id", "late"))
    elif fate == "aborted":
        site.up(workers=0)
        client = site.submit("late", append(URL, "late"))
        wait_until_prepared(site, "late")
        assert (cancel(site, "late").returncode, client.wait(60)) == (0, 1)
    age_and_clean(site)
    late.release()
    wait_until(lambda: version in versions(site), "the late write")

    assert (
        elsewhere(site, as_of(version)).returncode
        == elsewhere(site, f"RESTORE '{URL}' TO VERSION AS OF 0").returncode
        == 1
    )
    assert elsewhere(site, append(URL, "late"), "--job-id", "late").returncode == (fate == "aborted")
    assert who_is_in(site.table) == ["late"] * (fate != "aborted") + ["other"] * (version + 2)
    rows(elsewhere(site, FORCED))
    assert version not in versions(site)


def test_a_writer_whose_own_write_lands_in_a_freed_name_commits_again_and_is_listed_once(site):
    append_as_another_program(site.table)
    late = hold_once(site, lambda it: it.puts(f"{1:020}.json"))
    late.wait(writer := start_alone(site, "late", append(URL, "late")))
    append_as_another_program(site.table, times=2)
    backdate_table(site.table / "_delta_log", days=40)
    rows(elsewhere(site, FORCED))
    late.release()
    assert exit_code(writer, 100) == 0, output_of(site, "late")
    assert versions(site) == [1, 2, 3, 4] and who_is_in(site.table) == ["late"] + ["other"] * 3
    assert [line[0] for line in rows(elsewhere(site, f"DESCRIBE HISTORY '{URL}'"))] == ["4", "3", "2"]


def test_a_paused_writer_does_not_follow_a_late_write_past_its_own_commit(site):
    """It is about to read version 1, which is then its id's commit, is cleaned away, and is taken by a late write."""
    append_as_another_program(site.table)
    paused = hold_once(site, lambda it: it.command == "GET" and it.names(f"{1:020}.json"))
    paused.wait(writer := start_alone(site, "night", append(URL)))
    rows(elsewhere(site, append(URL), "--job-id", "night"))
    append_as_another_program(site.table)
    backdate_table(site.table, days=40)
    rows(elsewhere(site, f"VACUUM '{URL}' RETAIN 0 HOURS FORCE"))
    assert versions(site) == [2, 3]
    (site.table / f"_delta_log/{1:020}.json").write_text('{"commitInfo": {"operation": "WRITE"}}\n')
    (site.table / f"_delta_log/{3:020}.json").unlink()  # A writer that meets a VACUUM's commit reads the table anyway.
    paused.release()
    assert exit_code(writer, 100) == 0, output_of(site, "night")
    assert who_is_in(site.table) == ["job", "other", "other"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_query_begins_again_if_a_commit_goes_as_it_is_read(site, is_replaced):
    append_as_another_program(site.table, times=3)
    read = hold_once(site, lambda it: it.command == "GET" and it.names(f"{1:020}.json"))
    site.up()
    read.wait(query := site.submit("query", f"SELECT 'has ' || count(*) AS n FROM '{URL}'"))
    age_and_clean(site)
    assert versions(site) == [2, 3]
    if is_replaced:
        (site.table / f"_delta_log/{1:020}.json").write_text('{"commitInfo": {"operation": "WRITE"}}\n')
    read.release()
    assert query.wait(60) == 0 and "has 3" in output_of(site, "query")


def test_a_vacuum_frees_no_name_that_a_job_of_its_cluster_is_trying_for(site):
    append_as_another_program(site.table)
    site.up()
    commit = site.hold(lambda it: it.puts(f"{1:020}.json"))
    commit.wait(job := site.submit("job", append(URL)))
    append_as_another_program(site.table, times=2)
    backdate_table(site.table / "_delta_log", days=40)
    sql(site, FORCED)
    assert versions(site) == [0, 1, 2, 3]
    commit.release()
    assert job.wait(60) == 0
    sql(site, FORCED)
    assert versions(site) == [2, 3, 4, 5] and who_is_in(site.table) == ["job"] + ["other"] * 3


@pytest.mark.parametrize(
    "writer",
    [b"parquet-rs", pytest.param(b"partuet-rs", marks=open_bug("hang", "waiting for the storage.*log is damaged"))],
    ids=["sound", "damaged"],
)
def test_a_vacuum_ends_although_the_checkpoint_at_the_logs_start_has_a_broken_seal(site, writer):
    site.up()
    sql(site, *[append(URL)] * 33)
    superseded = site.table / f"_delta_log/{32:020}.checkpoint.parquet"
    wait_until(superseded.exists, "the first checkpoint")
    backdate_table(site.table, days=40)
    sql(site, *[append(URL)] * 34)
    wait_until(lambda: len(list(site.table.glob("_delta_log/*.checkpoint.parquet"))) > 1, "the second checkpoint")
    superseded.write_bytes(superseded.read_bytes().replace(b"parquet-rs", writer))
    assert sql(site, f"SELECT count(*) FROM '{URL}'") == ["67"]
    done = run(site.folder, FORCED, *site.target, env=site.env)
    assert done.returncode == 0, done.stderr
