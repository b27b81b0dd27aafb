"""A cluster tells its warehouse from a copy, and from a bare mount point."""

import re
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from faults.mounts import unmounted
from harness.command_line import in_warehouse, made, rows, shell
from harness.samples import TWO_ROWS
from harness.site import sql, warehouse
from harness.users import Shared


def finish_in(folder, new_place, statement, query):
    """Stops a cluster with one job queued, copies its warehouse, and starts it on `new_place`. Returns the job's
    exit code and the query's rows.
    """
    with Shared(folder) as cluster:
        cluster.up(warehouse="output/old").do("ada", TWO_ROWS, "GRANT INSERT ON t TO bo")
        cluster.stop_workers()
        client = cluster.submit("queued", statement)
        cluster.wait_for("queued", "queued", "running")
        cluster.down()
        shell(folder, "cp -a output/old output/new")
        cluster.up(warehouse=f"output/{new_place}")
        return client.wait(110), cluster.do("ada", query)


def test_a_queued_insert_follows_a_warehouse_that_was_copied_to_a_new_place(tmp_path):
    for place in ["old", "new"]:
        code, ids = finish_in(tmp_path / place, place, "INSERT INTO t VALUES (3, 30)", "SELECT id FROM t ORDER BY id")
        assert code != 0 or ids == ["1", "2", "3"], place


def append_without_mount(folder, volume, is_absent, statement, query):
    """Appends twice, the second time while `volume` may be a bare mount point. Returns that exit code, and the rows
    once it is back.
    """
    with Shared(folder) as cluster:
        rows(cluster.up().by("ada", statement.format(1), "--job-id", "monday"))
        if is_absent:
            shell(folder, f"mv {volume} unmounted && mkdir {volume}")
        done = cluster.by("ada", statement.format(2), "--job-id", "tuesday")
        if is_absent:
            shell(folder, f"mv {volume} hidden-under-the-mount && mv unmounted {volume}")
        return done.returncode, cluster.do("ada", query)


def test_a_running_cluster_makes_no_second_catalog_on_a_bare_mount_point(tmp_path):
    for is_absent in [False, True]:
        code, days = append_without_mount(
            tmp_path / str(is_absent),
            "warehouse",
            is_absent,
            "CREATE OR APPEND TABLE days AS SELECT {} AS day",
            "FROM days ORDER BY day",
        )
        assert code != 0 or days == ["1", "2"], is_absent


def test_a_statement_on_a_copied_warehouse_leaves_the_original_alone(tmp_path):
    made_by_name = ["CREATE TABLE t AS SELECT 1 AS id"]
    registered = [
        "COPY (SELECT 1 AS id) TO 'warehouse/daily' STORED AS DELTA",
        "CREATE TABLE t LOCATION 'warehouse/daily'",
    ]
    for name, statements in [("named", made_by_name), ("registered", registered)]:
        folder = made(tmp_path / name)
        if all(in_warehouse(folder, statement).returncode == 0 for statement in statements):
            shell(folder, "cp -a warehouse staging")
            in_warehouse(folder, "DELETE FROM t", warehouse="staging")
            assert rows(in_warehouse(folder, "FROM t")) == ["1"], name


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path, workers=2) as cluster:
        yield cluster


def test_a_coordinator_begins_no_new_warehouse_on_a_bare_mount_point(cluster):
    sql(cluster, "create or append table t as select 1 as n", "create or append table t as select 2 as n")
    assert sql(cluster, "from t order by n") == ["1", "2"]
    with unmounted(cluster.folder / "warehouse"):
        client = cluster.submit("third", "create or append table t as select 3 as n")
        with suppress(subprocess.TimeoutExpired):
            client.wait(15)
    assert (client.wait(60) == 0) == ("3" in sql(cluster, "from t"))


def test_a_restarted_cluster_begins_a_new_warehouse_only_when_it_is_told_to(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        cluster.down()
        shell(tmp_path, "mv warehouse unmounted && mkdir warehouse")
        cluster.up()
        for statement in ["SHOW TABLES", "CREATE SCHEMA s", "COPY (SELECT 1 AS n) TO 'warehouse/t' STORED AS DELTA"]:
            done = cluster.by("ada", statement)
            assert done.returncode != 0 and "mount or restore it" in done.stderr
        assert list((tmp_path / "warehouse").iterdir()) == []
        Path(re.search(r"delete (\S+)", done.stderr)[1]).unlink()
        assert cluster.do("ada", "CREATE TABLE t AS SELECT 7 AS n", "FROM t") == ["7"]


@pytest.mark.parametrize("move", ["cp -a", "mv"])
def test_queued_jobs_end_in_the_warehouses_new_place_and_can_be_retried(tmp_path, move):
    statements = {"a": "INSERT INTO t VALUES (3, 30)", "b": "CREATE TABLE u AS SELECT 4 AS id", "c": "DROP VIEW v"}
    with Shared(tmp_path) as cluster:
        cluster.up(warehouse="output/old").do("ada", TWO_ROWS, "CREATE VIEW v AS SELECT 1")
        cluster.stop_workers()
        clients = [cluster.submit(job, statement) for job, statement in statements.items()]
        for job in statements:
            cluster.wait_for(job, "queued", "running")
        cluster.down()
        shell(tmp_path, f"{move} output/old output/new")
        before = sorted(tmp_path.glob("output/old/**/*"))
        cluster.up(warehouse="output/new")
        assert [client.wait(100) for client in clients] == [1, 1, 1]
        for job, statement in statements.items():
            rows(cluster.by("root", statement, "--job-id", job, "--retry"))
        assert cluster.do("ada", "SELECT id FROM t UNION ALL FROM u ORDER BY id") == ["1", "2", "3", "4"]
        assert sorted(tmp_path.glob("output/old/**/*")) == before


def test_a_copy_spares_the_original_of_a_table_that_was_registered_by_its_whole_path(tmp_path):
    rows(in_warehouse(tmp_path, "COPY (SELECT 1 AS id) TO 'warehouse/daily' STORED AS DELTA"))
    rows(in_warehouse(tmp_path, "CREATE TABLE t LOCATION 'warehouse/daily'"))
    [commit] = tmp_path.glob("warehouse/_catalog/_delta_log/*.json")
    commit.write_text(commit.read_text().replace(r",\"inside\":\"daily\"", ""))  # As 31fb1c37 wrote it.
    shell(tmp_path, "cp -a warehouse staging")
    assert "another copy of this warehouse" in in_warehouse(tmp_path, "DELETE FROM t", warehouse="staging").stderr
    rows(in_warehouse(tmp_path, "INSERT INTO t VALUES (2)"))
    assert rows(in_warehouse(tmp_path, "FROM t ORDER BY id")) == ["1", "2"]


def test_tables_that_are_registered_inside_a_warehouse_move_with_it(tmp_path):
    for name, format in [("d", "DELTA"), ("c.csv", "CSV")]:
        rows(in_warehouse(tmp_path, f"COPY (SELECT 1 AS id) TO 'warehouse/{name}' STORED AS {format}"))
        rows(in_warehouse(tmp_path, f"CREATE TABLE {name[0]} USING {format} LOCATION 'warehouse/{name}'"))
    shell(tmp_path, "mv warehouse moved")
    rows(in_warehouse(tmp_path, "INSERT INTO d FROM c", warehouse="moved"))
    assert rows(in_warehouse(tmp_path, "FROM d", warehouse="moved")) == ["1", "1"]


@pytest.mark.parametrize("format, link", [("CSV", "current"), ("DELTA", "current"), ("DELTA", "warehouse/current")])
def test_a_table_that_is_registered_by_a_link_follows_it(tmp_path, format, link):
    for day in 1, 2:
        rows(in_warehouse(tmp_path, f"COPY (SELECT {day} AS day) TO 'warehouse/day{day}/' STORED AS {format}"))
    shell(tmp_path, f"ln -s $PWD/warehouse/day1 {link}")
    rows(in_warehouse(tmp_path, f"CREATE TABLE t USING {format} LOCATION '{link}'"))
    shell(tmp_path, f"ln -sfn $PWD/warehouse/day2 {link}")
    assert rows(in_warehouse(tmp_path, "FROM t")) == ["2"]


def test_a_queued_insert_into_a_table_registered_inside_a_moved_warehouse_ends(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up(warehouse="output/old").do("root", "COPY (SELECT 1 AS n) TO 'output/old/t' STORED AS DELTA")
        cluster.do("root", "CREATE TABLE t LOCATION 'output/old/t'")
        cluster.stop_workers()
        client = cluster.submit("load", "INSERT INTO t VALUES (2)")
        cluster.wait_for("load", "queued", "running")
        cluster.down()
        shell(tmp_path, "mv output/old output/new")
        cluster.up(warehouse="output/new")
        assert client.wait(60) == 1
        rows(cluster.by("root", "INSERT INTO t VALUES (2)", "--job-id", "load", "--retry"))
        assert cluster.do("root", "FROM t ORDER BY n") == ["1", "2"]


@pytest.mark.parametrize("path", ["ext/t", "a:b"])
def test_a_failed_id_of_a_table_inside_a_moved_warehouse_can_be_retried(tmp_path, path):
    load = "INSERT INTO t SELECT CAST(n AS BIGINT) FROM 'input/n.csv'"
    with Shared(tmp_path) as cluster:
        cluster.up().do("root", f"COPY (SELECT 0 AS n) TO 'warehouse/{path}' STORED AS DELTA")
        cluster.do("root", f"CREATE TABLE t LOCATION 'warehouse/{path}'")
        rows(cluster.by("root", done := "INSERT INTO t VALUES (1)", "--job-id", "done"))
        (tmp_path / "input/n.csv").write_text("n\ntwo\n")
        assert cluster.by("root", load, "--job-id", "load").returncode == 1
        cluster.down()
        shell(tmp_path, "mv warehouse moved")
        (tmp_path / "input/n.csv").write_text("n\n2\n")
        cluster.up(warehouse="moved")
        rows(cluster.by("root", load, "--job-id", "load", "--retry"))
        rows(cluster.by("root", done, "--job-id", "done"))
        assert cluster.do("root", "FROM t ORDER BY n") == ["0", "1", "2"]
