"""A shared warehouse that 31fb1c37 wrote opens whole, and what worked there goes on working.

`make_warehouse.py` has what is in it.
"""

import shutil
import tarfile
from pathlib import Path

import pytest
from harness.command_line import rows
from harness.users import Shared
from upgrade.make_warehouse import MERGES, OUTPUT, PLACES, date_the_tables, export, merge


@pytest.fixture
def cluster(tmp_path):
    with tarfile.open(Path(__file__).with_name("31fb1c37-warehouse.tar.xz")) as archive:
        archive.extractall(tmp_path / "packed", filter="data")
    # The copies are of today, or the history would expire.
    shutil.copytree(tmp_path / "packed", tmp_path, copy_function=shutil.copyfile, dirs_exist_ok=True)
    date_the_tables(tmp_path)
    with Shared(tmp_path) as cluster:
        cluster.s3()
        yield cluster.up(**PLACES)


def test_tables_keep_their_rows_owners_and_grants(cluster):
    assert cluster.do("bo", "INSERT INTO sales.t VALUES (4)", "FROM sales.t ORDER BY n") == ["3", "4"]
    assert "belongs to ada" in cluster.by("bo", "DELETE FROM sales.t").stderr
    assert "belongs to root" in cluster.by("bo", "INSERT INTO plain VALUES (9)").stderr
    assert cluster.do("root", "INSERT INTO plain VALUES (2)", "FROM plain ORDER BY n") == ["1", "2"]


def test_an_exports_id_does_not_run_again(cluster):
    cluster.do("root", export("monday.csv", 2))
    rows(cluster.by("ada", export("monday.csv"), "--job-id", "monday"))
    assert cluster.do("ada", f"FROM '{OUTPUT}/monday.csv'") == ["2"]


def test_a_function_with_a_reserved_name_is_called_where_that_is_no_part_of_sql(cluster):
    assert cluster.do("bo", 'SELECT n, rollup(n), "user"(n) FROM volume') == ["54,55,-54"]
    for word in ("CUBE", "ROLLUP"):
        report = f"SELECT coalesce(n, 0), rollup(count(*)) FROM volume GROUP BY GROUPING SETS ({word}(n)) ORDER BY 1"
        assert cluster.do("bo", report) == ["0,2", "54,2"]
    assert cluster.do("bo", 'SELECT user, "user"(2) FROM (SELECT 1 AS "user")') == ["1,-2"]


def test_a_table_that_was_registered_using_deltatable_can_be_written(cluster):
    for user, table in [("root", "ledger"), ("bo", "daily")]:
        assert cluster.do(user, f"INSERT INTO {table} VALUES (2)", f"FROM {table} ORDER BY n") == ["1", "2"]


def test_what_a_reader_registered_stops_nobodys_export(cluster):
    assert cluster.do("ada", export("report.csv", 2), "FROM files_of_bo ORDER BY n") == ["1", "2"]
    assert cluster.do("ada", export("daily", 2, "DELTA"), "FROM daily") == ["2"]


def test_what_an_admin_registered_is_guarded(cluster):
    for statement in (export("rates/a.csv", 9), export("ledger", 9, "DELTA"), "DELETE FROM ledger"):
        assert "belongs to root" in cluster.by("bo", statement).stderr
    assert cluster.do("bo", "FROM files_of_root") == cluster.do("bo", "FROM ledger") == ["1"]


def test_a_queued_merge_is_forgotten_and_runs_once_when_it_is_sent_again(cluster):
    for name in MERGES:
        assert cluster.state_of(name) is None
        rows(cluster.by("bo", merge(name), "--job-id", name))
    found = {name: cluster.do("bo", f"FROM {name} ORDER BY n") for name in MERGES}
    assert found == {"updated": ["5"], "upserted": ["2", "5"], "deleted": []}
