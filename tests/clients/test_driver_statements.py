"""A statement means through a driver what it does in the shell."""

import pytest
from adbc_driver_manager import Error as DriverError
from harness.drivers import adbc
from harness.site import query, warehouse


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE TABLE t (hub TEXT)")
        yield cluster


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
