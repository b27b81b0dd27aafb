"""A statement means through a driver what it does in the shell."""

import pytest
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc, jdbc
from harness.jdbc import needs_java
from harness.open_bugs import open_bug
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


@pytest.mark.parametrize("last", ["CREATE VIEW b AS SELECT 2", "GRANT INSERT ON t TO bob", "/* Old. */ DROP TABLE t"])
def test_a_view_that_no_query_follows_is_not_silently_left_unstored(cluster, last):
    with adbc(cluster) as connection, connection.cursor() as cursor:
        for send in cursor.execute, cursor.executescript:
            with pytest.raises(DriverError, match="send each by itself"):
                send(f"-- Daily.\nCREATE OR REPLACE VIEW a AS SELECT 1; {last}")
        assert cursor.execute("CREATE VIEW a AS SELECT 1; CREATE VIEW b AS FROM a; FROM b").fetchall() == [(1,)]


@needs_java
@open_bug("wrong", shows="another value was bound")
@pytest.mark.parametrize(
    ("column", "setter"),
    [
        ("value", "setDouble(1, 1.5)"),
        ("to_timestamp_micros(value * 1000000)", 'setTimestamp(1, Timestamp.valueOf("1970-01-01 00:00:01.0001"))'),
    ],
    ids=["fraction", "microseconds"],
)
def test_jdbc_finds_no_row_by_a_value_that_is_only_close_to_it(cluster, column, setter):
    code = f"""var s = connection.prepareStatement("SELECT count(*) FROM range(3) WHERE {column} = ?"); s.{setter};
        var rows = s.executeQuery(); rows.next(); System.out.println(rows.getLong(1));"""
    assert jdbc(cluster, code)[0] != "1", "another value was bound"


@needs_java
@open_bug("wrong", shows="the time is shifted")
def test_jdbc_gets_the_same_instant_in_any_zone_of_javas(cluster):
    code = """java.util.TimeZone.setDefault(java.util.TimeZone.getTimeZone("Asia/Tokyo"));
        var rows = connection.createStatement().executeQuery("SELECT TIMESTAMPTZ '1970-01-01 00:00:00+00:00'");
        rows.next(); System.out.println(rows.getTimestamp(1).getTime());"""
    instant, _ = jdbc(cluster, code)
    assert instant == "0", "the time is shifted"
