"""A shallow clone, a warehouse or the end of a commit is not where it was."""

from contextlib import nullcontext

import pytest
from faults.clocks import backdate_files, days_ago
from faults.mounts import unmounted
from harness.command_line import alone, answer, both, in_warehouse, made, rows
from harness.commits import append, overwrite
from harness.delta import commit_file
from harness.open_bugs import open_bug


def clone_of(table, clone):
    made(clone / "_delta_log")
    commit_file(clone, 0).write_text(commit_file(table, 0).read_text().replace('"path":"', f'"path":"file:{table}/'))
    return clone


def vacuum(table):
    return f"VACUUM '{table}' RETAIN 0 HOURS FORCE"


def assert_whole(done, expected):
    assert done.returncode == 0, f"the registered clone has lost its files: {done.stderr}"
    assert rows(done) == expected


def test_a_vacuum_spares_a_registered_clone_whose_volume_is_absent(tmp_path):
    for folder, is_absent in both(tmp_path):
        rows(alone(folder, append(table := folder / "t")))
        rows(in_warehouse(folder, f"CREATE TABLE c LOCATION '{clone_of(table, folder / 'volume/c')}'"))
        rows(alone(folder, overwrite(table, "later")))
        with unmounted(folder / "volume") if is_absent else nullcontext():
            alone(folder, vacuum(table))
        assert_whole(in_warehouse(folder, "FROM c"), ["job"])


def test_a_drop_spares_a_registered_clone_whose_volume_is_absent(tmp_path):
    """Any DROP deletes the tables that were dropped long ago."""
    for folder, is_absent in both(tmp_path):
        rows(in_warehouse(folder, "CREATE TABLE source AS SELECT 1 AS id"))
        [table] = folder.glob("warehouse/tables/*")
        rows(in_warehouse(folder, f"CREATE TABLE c LOCATION '{clone_of(table, folder / 'volume/c')}'"))
        backdate_files(folder / "warehouse", 8)
        rows(in_warehouse(folder, "DROP TABLE source", env=days_ago(8)))
        backdate_files(folder / "warehouse", 8)
        with unmounted(folder / "volume") if is_absent else nullcontext():
            for statement in "CREATE VIEW v AS SELECT 1 AS n", "DROP VIEW v":
                rows(in_warehouse(folder, statement))
        assert_whole(in_warehouse(folder, "FROM c"), ["1"])


@pytest.mark.parametrize(
    "how", ["moved", pytest.param("source away", marks=open_bug("loss", "the registered clone has lost its files"))]
)
def test_a_vacuum_spares_a_registered_clone_that_its_source_has_no_true_note_of(tmp_path, how):
    for folder, is_triggered in both(tmp_path):
        rows(alone(folder, append(table := folder / "volume/t")))
        clone = clone_of(table, (warehouse := folder / "warehouse") / "clones/c")
        with unmounted(folder / "volume") if is_triggered and how != "moved" else nullcontext():
            done = in_warehouse(folder, f"CREATE TABLE c LOCATION '{clone}'")
        if done.returncode != 0 and is_triggered:
            continue
        if is_triggered and how == "moved":
            warehouse = warehouse.rename(folder / "moved")
        assert rows(in_warehouse(folder, "FROM c", warehouse=warehouse)) == ["job"]
        rows(alone(folder, overwrite(table, "later")))
        in_warehouse(folder, vacuum(table), warehouse=warehouse)
        assert_whole(in_warehouse(folder, "FROM c", warehouse=warehouse), ["job"])


def test_a_forced_vacuum_erases_deleted_rows_after_their_clone_was_dropped_or_says_that_it_has_not(tmp_path):
    for folder, had_clone in both(tmp_path):
        rows(alone(folder, append(table := folder / "t", "secret")))
        for statement in [f"CREATE TABLE c LOCATION '{clone_of(table, folder / 'c')}'", "DROP TABLE c"] * had_clone:
            rows(in_warehouse(folder, statement))
        rows(in_warehouse(folder, f"DELETE FROM '{table}'"))
        done = in_warehouse(folder, vacuum(table))
        left = [file for file in table.rglob("*") if file.is_file() and b"secret" in file.read_bytes()]
        assert not left or "clone" in done.stderr.replace(str(folder), ""), (
            f"the VACUUM silently left the row in {left}"
        )


@open_bug("promise", "a folder of its own making")
def test_a_warehouse_that_was_removed_can_be_begun_anew_after_a_failed_statement(tmp_path):
    """The old folder is moved, so that no new one gets its inode."""
    create = "CREATE TABLE t AS SELECT 1 AS n"
    for folder, fails_first in both(tmp_path):
        for statement in create, "INSERT INTO t VALUES (2)":
            rows(in_warehouse(folder, statement))
        (folder / "warehouse").rename(folder / "old")
        if fails_first:
            assert (
                in_warehouse(folder, "CREATE TABLE t AS SELECT ('x' || value)::INT AS n FROM range(1)").returncode == 1
            )
        done = in_warehouse(folder, create)
        assert done.returncode == 0, (
            f"the engine takes a folder of its own making for a bare mount point: {done.stderr}"
        )


def test_a_commit_that_is_cut_off_at_the_end_of_its_seal_gives_an_error(tmp_path):
    """The control keeps one more byte."""
    for folder, lacks_newline in both(tmp_path):
        for who in "first", "second":
            rows(alone(folder, append(table := folder / "t", who)))
        assert len(answer(folder, "FROM './t'")) == 2
        commit = commit_file(table, 1)
        commit.write_text(commit.read_text().splitlines()[0] + "\n" * (not lacks_newline))
        done = alone(folder, "FROM './t'")
        assert done.returncode != 0, f"a damaged commit has hidden rows: {rows(done)}"
