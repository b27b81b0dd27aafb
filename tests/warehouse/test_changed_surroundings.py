"""A check still holds when what it rested on has moved or changed."""

import pytest
from harness.command_line import SMALL, alone, both, in_warehouse, rows
from harness.commits import append, overwrite, who_is_in
from harness.site import Site, sql, wait_until_prepared
from harness.users import SharedFiles


def do(folder, *statements, **how):
    return [rows(in_warehouse(folder, statement, **how)) for statement in statements][-1]


def test_a_moved_warehouse_guards_its_registered_table_although_another_has_its_old_place(tmp_path):
    for folder, is_place_reused in both(tmp_path):
        rows(alone(folder, append(table := folder / "files/t", "ada")))
        do(folder, "CREATE TABLE t LOCATION 'files/t'", "ALTER TABLE t OWNER TO ada")
        (folder / "warehouse").rename(folder / "moved")
        if is_place_reused:
            do(folder, "CREATE SCHEMA s")
        with SharedFiles(folder) as cluster:
            cluster.up()
            cluster.by("bo", overwrite(table, "bo"))
        assert who_is_in(table) == ["ada"]


def test_a_view_does_not_replace_a_table_that_it_has_come_to_read_meanwhile(tmp_path):
    """In the control, the view in between is replaced before the rename is sent."""
    for folder, is_meanwhile in both(tmp_path):
        do(folder, "CREATE TABLE m AS SELECT 1 n", "CREATE VIEW mid AS SELECT 2 n", "CREATE VIEW clean AS FROM mid")
        redefine = "CREATE OR REPLACE VIEW mid AS FROM m"
        if not is_meanwhile:
            do(folder, redefine)
        with Site(folder) as cluster:
            cluster.coordinator("--warehouse", "warehouse")
            job = cluster.submit("swap", "ALTER VIEW clean RENAME TO m REPLACE TABLE")
            if is_meanwhile:
                wait_until_prepared(cluster, "swap")
                do(folder, redefine)
            cluster.workers(1, *SMALL)
            job.wait(60)
            assert sql(cluster, "FROM m") == ["1"]


@pytest.mark.parametrize(
    ("view", "meanwhile", "n"),
    [
        ("clean", ["CREATE OR REPLACE VIEW clean AS FROM m"], "1"),
        ("clean", ["DROP TABLE base", "CREATE VIEW base AS FROM m"], "1"),
        ("later", ["CREATE VIEW later AS FROM m"], "1"),
        ("clean", ["CREATE OR REPLACE VIEW clean AS SELECT 3 n"], "3"),
        ("clean", ["CREATE VIEW above AS FROM m", "CREATE OR REPLACE TABLE base AS SELECT 3 n"], "3"),
    ],
    ids=["redefined", "over a new view", "made", "harmlessly redefined", "over new rows"],
)
def test_a_queued_view_replaces_a_table_only_if_it_still_does_not_read_it(tmp_path, view, meanwhile, n):
    do(tmp_path, "CREATE TABLE m AS SELECT 1 n", "CREATE TABLE base AS SELECT 2 n", "CREATE VIEW clean AS FROM base")
    with Site(tmp_path) as cluster:
        cluster.coordinator("--warehouse", "warehouse")
        job = cluster.submit("swap", f"ALTER VIEW IF EXISTS {view} RENAME TO m REPLACE TABLE")
        wait_until_prepared(cluster, "swap")
        do(tmp_path, *meanwhile)
        cluster.workers(1, *SMALL)
        assert (job.wait(60), sql(cluster, "FROM m")) == (int(n == "1"), [n])
