"""What one user stores cannot change or stop another's statements."""

from concurrent.futures import ThreadPoolExecutor

from harness.open_bugs import open_bug
from harness.samples import TWO_ROWS
from harness.site import sql
from harness.users import Shared, as_bob, with_users


@open_bug("security")
def test_a_stored_function_does_not_change_what_rollup_means_to_others(tmp_path):
    """Any user can store a function named `rollup` or `cube`. Others' `GROUPING SETS (ROLLUP(x), ...)` then gives wrong
    sums, with exit 0. `check_usable` in crates/sql/src/warehouse/change.rs tries a new name only as `SELECT
    name(NULL, ...)`. Inside GROUPING SETS the parser reads ROLLUP as a call, and `Macros::expand` replaces it
    before fixes/group_by_keys.rs sees it.
    """
    report = "SELECT sum(n) AS total FROM t GROUP BY GROUPING SETS (ROLLUP(id)) ORDER BY total"
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for name in ["roll_up", "rollup"]:
            cluster.by("bo", f"CREATE FUNCTION {name}(x TEXT) RETURNS TEXT RETURN 'all'")
            assert cluster.do("ada", report) == ["10", "20", "30"], name


@open_bug("security")
def test_an_export_does_not_close_every_table_of_the_warehouse(tmp_path):
    """A user without any grant exports one file to `WAREHOUSE/_delta_log/`. Nobody, admins included, can then write or
    make any table. No statement undoes it: somebody must delete the file in the store. `check_outside` in
    crates/warehouse/src/rights.rs guards only `_catalog/` and `tables/`. `prepare_export` in
    crates/tables/src/output/export/mod.rs lets an export make a folder named `_delta_log`, and `enclosing_table`
    takes any file in one for a table.
    """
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


@open_bug("security")
def test_one_users_views_do_not_close_the_catalog_for_good(tmp_path):
    """A user stores some 260 views of 1 MB. Every CREATE, DROP, GRANT and REVOKE then gives 75, also an admin's DROP of
    those views, and after a restart. The catalog writes a checkpoint that the coordinator refuses to decode:
    `try_checkpoint` in crates/delta/src/log/checkpoint.rs does not put it through `check`, whose trial has 512 MiB.
    Nothing bounds one user's entries.
    """
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for name, padding, count in [("short", "x", 56), ("long", "x" * 1_040_000, 384)]:
            send_many(cluster, lambda number: f"CREATE VIEW {name}_{number} AS SELECT /* {padding} */ 1 AS a", count)
            cluster.do("root", f"DROP VIEW IF EXISTS {name}_0")


@open_bug("promise")
def test_one_users_view_does_not_keep_others_from_listing_columns(tmp_path):
    """One user stores a view that is too heavy to plan. Every user's query of `information_schema.columns` then fails,
    and names no view. `Reader::list` in crates/sql/src/warehouse/browse.rs plans every stored view within the
    asker's own limit of memory. It passes over a view's error, but an overrun ends the planner.
    """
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


@open_bug("promise")
def test_a_table_named_range_does_not_fail_others_calls_of_that_function(tmp_path):
    """A user registers a CSV file as `range`, and the file goes. Every user's `FROM range(2)` then fails. So with
    `generate_series`. `Mentions::of` in crates/sql/src/warehouse/excerpt.rs and `Scope::reach` take a table
    function's name for a table's, and pin that.
    """
    with Shared(tmp_path) as cluster:
        cluster.up()
        for name in ["ranges", "range"]:
            (tmp_path / "input/ranges.csv").write_text("low,high\n1,2\n")
            cluster.by("bo", f"CREATE TABLE {name} USING CSV LOCATION 'input/ranges.csv'")
            (tmp_path / "input/ranges.csv").unlink()
            assert cluster.do("ada", "FROM range(2) ORDER BY 1") == ["0", "1"]


@open_bug("security")
def test_a_stored_function_does_not_change_what_rollup_means(tmp_path):
    """Any user can store a function named `rollup`. Others' GROUPING SETS (ROLLUP (hub)) then lose their total, without
    an error. check_usable (crates/sql/src/warehouse/change.rs) tries the name only as a selected call. Inside
    GROUPING SETS, ROLLUP is parsed as a call too, and Macros::expand_in (crates/sql/src/macros.rs) replaces it.
    """
    with with_users(tmp_path) as cluster:
        sql(cluster, "create table scans as from (values ('a'), ('b')) t (hub)")
        report = "select count(*) from scans group by grouping sets (rollup (hub)) order by 1"
        assert sql(cluster, report) == ["1", "1", "2"]
        as_bob(cluster, "create function rollup(x text) returns text return x")
        assert sql(cluster, report) == ["1", "1", "2"]
