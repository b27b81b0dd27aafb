"""A statement means through a driver what it does in the shell."""

import pytest
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc, jdbc
from harness.jdbc import needs_java
from harness.site import query, warehouse


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t (hub TEXT)")
        yield cluster


@needs_java
def test_jdbc_gets_the_instant_of_a_time_in_a_named_zone(cluster):
    ask = """var rows = connection.createStatement().executeQuery("SELECT from_unixtime(0, '%s')");
        rows.next(); System.out.println(rows.getTimestamp(1).getTime());"""
    for zone in "UTC", "Asia/Tokyo", "-05:00":
        assert jdbc(cluster, ask % zone) == ["0", "returned"], zone


@needs_java
def test_a_prepared_update_that_commits_does_not_throw(cluster):
    run = 'var it = connection.prepareStatement("%s"); it.setString(1, "a"); System.out.println(it.executeUpdate());'
    for statement in "INSERT INTO t VALUES (?)", "UPDATE t SET hub = hub || ?":
        assert jdbc(cluster, run % statement) == ["1", "returned"]
    assert query(cluster, "FROM t") == ["aa"]


@needs_java
def test_jdbc_gets_the_plan_of_a_create_table(cluster):
    ask = 'System.out.println(connection.createStatement().executeQuery("EXPLAIN %s").next());'
    for statement in "INSERT INTO t SELECT 'a'", "CREATE TABLE u AS FROM t":
        assert jdbc(cluster, ask % statement) == ["true", "returned"]


def test_a_script_of_two_views_does_not_store_only_the_last(cluster):
    with adbc(cluster) as connection, connection.cursor() as cursor:
        with pytest.raises(DriverError, match="send each by itself"):
            cursor.executescript("CREATE VIEW a AS SELECT 1; create or replace view b AS SELECT 2;")
        cursor.executescript("CREATE VIEW a AS SELECT 'York'; INSERT INTO t FROM a")
        cursor.executescript("CREATE VIEW b AS FROM t")
    assert query(cluster, "FROM b") == ["York"]
