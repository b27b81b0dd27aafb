"""What one user stores cannot change or stop another's statements."""

from concurrent.futures import ThreadPoolExecutor

from harness.samples import TWO_ROWS
from harness.site import sql
from harness.users import Shared, as_bob, with_users


def test_a_stored_function_does_not_change_what_rollup_means_to_others(tmp_path):
    report = "SELECT sum(n) AS total FROM t GROUP BY GROUPING SETS (ROLLUP(id)) ORDER BY total"
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for name in ["roll_up", "rollup"]:
            cluster.by("bo", f"CREATE FUNCTION {name}(x TEXT) RETURNS TEXT RETURN 'all'")
            assert cluster.do("ada", report) == ["10", "20", "30"], name


def test_an_export_does_not_close_every_table_of_the_warehouse(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for folder in ["notes", "_delta_log"]:
            cluster.by("bo", f"COPY (SELECT 1 AS a) TO 'warehouse/{folder}/x.csv' STORED AS CSV")
            cluster.do("ada", "INSERT INTO t VALUES (3, 30)")


def send_many(cluster, statement, count):
    """bo sends statements four at a time, until one does not succeed."""
    with ThreadPoolExecutor(4) as clients:
        for first in range(0, count, 4):
            if any(
                clients.map(
                    lambda number: cluster.by("bo", statement(number), timeout=300).returncode, range(first, first + 4)
                )
            ):
                return


def test_one_users_views_do_not_close_the_catalog_for_good(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for name, padding, count in [("short", "x", 56), ("long", "x" * 1_040_000, 384)]:
            send_many(cluster, lambda number: f"CREATE VIEW {name}_{number} AS SELECT /* {padding} */ 1 AS a", count)
            cluster.do("root", f"DROP VIEW IF EXISTS {name}_0")


def test_one_users_view_does_not_keep_others_from_listing_columns(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        cluster.do(
            "bo",
            "CREATE FUNCTION f(x BIGINT) RETURNS BIGINT RETURN x",
            "CREATE VIEW v AS SELECT f(f(f(f(f(f(f(f(1)))))))) AS a",
        )
        for body in ["x + 1", "greatest(x, x, x, x, x, x, x, x, x, x)"]:
            cluster.by("bo", f"CREATE OR REPLACE FUNCTION f(x BIGINT) RETURNS BIGINT RETURN {body}")
            assert "t,id" in cluster.do("ada", "SELECT table_name, column_name FROM information_schema.columns")


def test_a_table_named_range_does_not_fail_others_calls_of_that_function(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up()
        for name in ["ranges", "range"]:
            (tmp_path / "input/ranges.csv").write_text("low,high\n1,2\n")
            cluster.by("bo", f"CREATE TABLE {name} USING CSV LOCATION 'input/ranges.csv'")
            (tmp_path / "input/ranges.csv").unlink()
            assert cluster.do("ada", "FROM range(2) ORDER BY 1") == ["0", "1"]


def test_a_stored_function_does_not_change_what_rollup_means(tmp_path):
    with with_users(tmp_path) as cluster:
        sql(cluster, "create table scans as from (values ('a'), ('b')) t (hub)")
        report = "select count(*) from scans group by grouping sets (rollup (hub)) order by 1"
        assert sql(cluster, report) == ["1", "1", "2"]
        as_bob(cluster, "create function rollup(x text) returns text return x")
        assert sql(cluster, report) == ["1", "1", "2"]


def test_no_stored_function_has_a_name_that_the_parser_makes_a_call_of(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up()
        for name in ["cube", "user", "current_user", "session_user", "current_catalog", "unnest", "grouping_id"]:
            assert cluster.by("bo", f'CREATE FUNCTION "{name}"(x INT) RETURNS INT RETURN x').returncode == 2, name


def test_what_a_user_gives_away_counts_against_their_own_limit(tmp_path):
    def store(user, name):
        return cluster.by(user, f"CREATE VIEW {name} AS SELECT /* {'x' * 1_040_000} */ 1 AS a")

    with Shared(tmp_path) as cluster:
        cluster.up()
        for number in range(16):
            assert store("bo", f"v{number}").returncode == 0
            cluster.do("bo", f"ALTER VIEW v{number} OWNER TO ada")
        assert "bo would have over 16 MiB" in store("bo", "more").stderr
        assert store("ada", "own").returncode == 0
        cluster.do("ada", "DROP VIEW v0")
        assert store("bo", "more").returncode == 0


def test_a_view_that_was_too_heavy_is_listed_once_it_is_mended(tmp_path):
    listing = "SELECT column_name FROM information_schema.columns"
    with Shared(tmp_path) as cluster:
        cluster.up("--planning-memory", "64MiB")
        function = "CREATE OR REPLACE FUNCTION f(x BIGINT) RETURNS BIGINT RETURN {}".format
        cluster.do("bo", function("x"), "CREATE VIEW v AS SELECT f(f(f(f(f(f(f(f(1)))))))) AS a")
        assert cluster.do("bo", function("greatest(x, x, x, x, x, x, x, x, x, x)"), listing) == []
        assert cluster.do("bo", function("x"), listing) == ["a"]
