"""Statements that define one thing at once end as they would in some order, or one of them fails."""

import contextlib

from harness import wait_for
from harness.commits import append
from harness.warehouse import with_warehouse


@contextlib.contextmanager
def two_clusters(folder):
    """They share a warehouse. The first has no worker yet, so its jobs stay queued."""
    house = folder / "house"
    with with_warehouse(folder / "held", house, 0) as held, with_warehouse(folder / "free", house, 1) as free:
        yield held, free


def queued(cluster, script, **how):
    job = cluster.submit(script, **how)
    wait_for(lambda: '"queued"' in cluster.command("status", job.id, "--json", check=False).stdout, "the queue", 60)
    return job


def column(cluster, query):
    return sorted(cluster.run(query).rows[0].to_pylist())


def test_a_create_or_replace_keeps_the_history_of_a_table_that_was_made_meanwhile(tmp_path):
    def rows_after_restore(folder, overlaps):
        with two_clusters(folder) as (held, free):
            replace = "CREATE OR REPLACE TABLE t AS SELECT 9 AS n"
            job = queued(held, replace) if overlaps else None
            free.run("CREATE TABLE t AS SELECT 1 AS n")
            free.run("INSERT INTO t VALUES (2)")
            held.add_worker()
            (job or held.submit(replace)).wait(None)
            free.run("RESTORE t TO VERSION AS OF 1", code=None)
            return column(free, "FROM t")

    assert rows_after_restore(tmp_path / "control", False) == [1, 2]
    assert rows_after_restore(tmp_path / "trigger", True) == [1, 2]


def test_a_table_that_is_rebuilt_from_itself_does_not_lose_a_confirmed_insert(tmp_path):
    """Two people turn the registered files `t` into a Delta table, and the quicker one then inserts a row."""

    def rows(folder, is_registered):
        with two_clusters(folder) as (held, free):
            (folder / "t.csv").write_text("n\n1\n")
            start = f"USING CSV LOCATION '{folder}/t.csv'" if is_registered else "AS SELECT 1 AS n"
            free.run(f"CREATE TABLE t {start}")
            rebuild = "CREATE OR REPLACE TABLE t AS SELECT * FROM t"
            job = queued(held, rebuild)
            free.run(rebuild)
            free.run("INSERT INTO t VALUES (2)")
            held.add_worker()
            job.wait(None)
            return column(free, "FROM t")

    assert rows(tmp_path / "control", False) == [1, 2]
    assert rows(tmp_path / "trigger", True) == [1, 2]


def test_two_views_that_are_replaced_at_once_end_as_in_some_order(tmp_path):
    def successes(folder, overlaps):
        with two_clusters(folder) as (held, free):
            free.run("CREATE VIEW a AS SELECT 1 AS n")
            free.run("CREATE VIEW b AS SELECT 2 AS n")
            second = "CREATE OR REPLACE VIEW a AS FROM b"
            job = queued(held, second) if overlaps else None
            free.run("CREATE OR REPLACE VIEW b AS FROM a")
            held.add_worker()
            return (job or held.submit(second)).wait(None).code == 0, free.run("FROM a", code=None).code == 0

    assert successes(tmp_path / "control", False) == (False, True)
    assert successes(tmp_path / "trigger", True) == (False, True)


def test_an_id_commits_once_although_a_table_registered_using_deltatable_is_renamed(tmp_path):
    def rows(folder, format):
        with two_clusters(folder) as (other, free):
            other.add_worker()
            free.run(append(folder / "table", "first"))
            free.run(f"CREATE TABLE t USING {format} LOCATION '{folder}/table'")
            free.run("INSERT INTO t VALUES ('load')", id="load")
            free.run("ALTER TABLE t RENAME TO old")
            free.run("CREATE TABLE t AS FROM old")
            other.run("INSERT INTO t VALUES ('load')", id="load")
            return column(free, "FROM t")

    assert rows(tmp_path / "control", "DELTA") == ["first", "load"]
    assert rows(tmp_path / "trigger", "DELTATABLE") == ["first", "load"]


def test_a_view_that_nothing_reads_is_made_although_what_it_reads_is_replaced(tmp_path):
    with two_clusters(tmp_path) as (held, free):
        free.run("CREATE VIEW base AS SELECT 1 AS n")
        job = queued(held, "CREATE VIEW report AS FROM base")
        free.run("CREATE OR REPLACE VIEW base AS SELECT 2 AS n")
        held.add_worker()
        job.wait()
        assert column(free, "FROM report") == [2]


def test_a_new_varchar_column_does_not_fail_an_insert_that_is_under_way(tmp_path):
    with two_clusters(tmp_path) as (held, free):
        free.run("CREATE TABLE t (n BIGINT)")
        job = queued(held, "INSERT INTO t SELECT * FROM range(3)")
        free.run("ALTER TABLE t ADD COLUMN note VARCHAR(20)")
        held.add_worker()
        job.wait()
        assert column(free, "FROM t") == [0, 1, 2]
