"""A committed id does not commit again, whatever has become of its output."""

import shutil

from harness.command_line import SMALL, both, made, rows
from harness.samples import write_to
from harness.site import (
    Site,
    sql,
    wait_until,
    warehouse,
)


def up(site, workers=1):
    site.coordinator()
    return site.workers(workers, *SMALL) if workers else []


def test_a_retry_does_not_export_a_folder_again_that_its_reader_has_taken_away(tmp_path):
    script = "COPY (SELECT 100 AS payment) TO 'outbox/monday/' STORED AS CSV"
    for folder, is_taken in both(tmp_path):
        with Site(folder) as site:
            up(site)
            rows(site.run(script, "--job-id", "pay", "--retry"))
            wait_until((folder / "state/jobs/pay").exists, "the job to be put away")
            if is_taken:
                (folder / "outbox/monday").rename(folder / "sent")
            site.run(script, "--job-id", "pay", "--retry")
            assert len(list(folder.rglob("part-*.csv"))) == 1


def test_a_retry_of_a_committed_id_does_not_overwrite_a_table_that_was_rebuilt(tmp_path):
    monday = write_to("SELECT 1 AS n", "'t'", "overwrite")
    for folder, is_rebuilt in both(tmp_path):
        with Site(folder) as site:
            up(site)
            sql(site, write_to("SELECT 0 AS n", "'t'"))
            rows(site.run(monday, "--job-id", "monday", "--retry"))
            sql(site, write_to("SELECT 2 AS n", "'t'"))
            if is_rebuilt:
                sql(site, write_to("FROM './t'", "'new'"))
                shutil.rmtree(folder / "t")
                (folder / "new").rename(folder / "t")
            site.run(monday, "--job-id", "monday", "--retry")
            assert sql(site, "FROM './t' ORDER BY n") == ["1", "2"]


def test_a_retry_does_not_make_its_table_again_while_that_is_not_mounted(tmp_path):
    script = write_to("SELECT 1 AS n", "'mount/t'")
    for folder, has_made_it in both(tmp_path):
        with Site(folder) as site:
            up(site)
            if not has_made_it:
                sql(site, script)
            rows(site.run(script, "--job-id", "load", "--retry"))
            wait_until((folder / "state/jobs/load").exists, "the job to be put away")
            (folder / "mount").rename(folder / "unmounted")
            made(folder / "mount")
            done = site.run(script, "--job-id", "load", "--retry")
            assert not list(folder.glob("mount/t/*.parquet")), done.stderr


def test_an_id_keeps_its_commit_when_its_registered_table_is_copied_into_the_warehouse(tmp_path):
    for folder, is_retired in both(tmp_path):
        with warehouse(folder) as site:
            sql(site, write_to("SELECT 1 AS n", "'old'"), "CREATE TABLE t USING DELTA LOCATION 'old'")
            rows(site.run("INSERT INTO t VALUES (2)", "--job-id", "load", "--retry"))
            sql(site, "DROP TABLE t", "CREATE TABLE t AS FROM './old'")
            if is_retired:
                shutil.rmtree(folder / "old")
                sql(site, write_to("SELECT 9 AS n", "'old'"))
            site.run("INSERT INTO t VALUES (2)", "--job-id", "load", "--retry")
            assert sql(site, "FROM t ORDER BY n") == ["1", "2"]
