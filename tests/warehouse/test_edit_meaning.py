"""An edit changes the rows that it names, of the table that it names."""

import threading

import deltalake
import pyarrow as pa
from faults.imitation import Imitation
from harness.command_line import alone, run, sorted_answer
from harness.open_bugs import open_bug
from harness.site import Site


def beside_appends(folder, cluster, statement, append, most):
    """Runs the statement. Before each of its first listings of a Delta log, `append(n)` commits. Returns how it
    ended, and each n.
    """
    appended, lock = [], threading.Lock()

    def before(request):
        with lock:
            if request.names("list-type") and request.names("_delta_log") and len(appended) < most:
                append(100 + len(appended))
                appended.append(100 + len(appended))

    with Imitation(cluster.store.address, before) as gateway:
        return alone(folder, statement, env=cluster.env | {"AWS_ENDPOINT_URL": gateway.url}), appended


@open_bug("loss")
def test_a_delete_of_duplicates_keeps_the_rows_that_are_appended_as_it_starts(tmp_path):
    """`DELETE FROM t WHERE id NOT IN (SELECT max(id) FROM t GROUP BY parcel)` deletes rows that are no duplicates, if
    an INSERT confirmed them while the DELETE was being prepared. All statements exit with 0. No order of them gives
    that table. `Scope::pin` (crates/sql/src/scope.rs) pins the subquery's `t` in `pin_all`, and then loads the log
    again for the target in `Table::pin_with_places`. So the target has rows that the subquery lacks.
    `Change::conflicts_with` (crates/delta/src/commit/change.rs) then excuses the append as one that the edit has
    not seen.
    """
    with Site(tmp_path) as cluster:
        cluster.s3("lake")
        for name, appends in [("calm", 0), ("busy", 6)]:
            t = f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 's3://lake/{name}';"

            def sql(script):
                return sorted_answer(tmp_path, script, env=cluster.env)

            sql(f"COPY (FROM (VALUES (1, 7), (2, 7), (3, 8)) v (id, parcel)) TO 's3://lake/{name}' STORED AS DELTA")
            delete = f"{t} DELETE FROM t WHERE id NOT IN (SELECT max(id) FROM t GROUP BY parcel)"
            done, appended = beside_appends(
                tmp_path, cluster, delete, lambda n: sql(f"{t} INSERT INTO t VALUES ({n}, {n})"), appends
            )
            kept = [1] * (done.returncode != 0) + [2, 3] + appended
            assert sorted(map(int, sql(f"{t} SELECT id FROM t"))) == kept, name


@open_bug("loss")
def test_a_merge_of_a_random_sample_writes_no_nulls(tmp_path):
    """`WHEN MATCHED AND id IN (SELECT ... ORDER BY random() LIMIT 20) THEN UPDATE SET cents = cents + 5` exits with 0,
    and sets `cents` to NULL in nearly all of those rows. `merge` (crates/sql/src/edits.rs) writes the choice of the
    clause out again as the guard of each value, and each copy draws anew. The refusal in `Actions::bind` uses
    `is_volatile`, which does not look into a subquery.
    """
    for name, order in [("sorted", "id"), ("drawn", "random()")]:
        sorted_answer(tmp_path, f"COPY (SELECT value AS id, 100 AS cents FROM range(1000)) TO '{name}' STORED AS DELTA")
        done = alone(
            tmp_path,
            f"""CREATE VIEW bonus AS SELECT value AS id, 5 AS extra FROM range(1000);
            MERGE INTO './{name}' t USING bonus s ON t.id = s.id
            WHEN MATCHED AND t.id IN (SELECT id FROM bonus ORDER BY {order} LIMIT 20)
                THEN UPDATE SET cents = cents + extra""",
        )
        expected = ["100,1000"] if done.returncode and name == "drawn" else ["100,980", "105,20"]
        assert sorted_answer(tmp_path, f"SELECT cents, count(*) FROM './{name}' GROUP BY cents") == expected, name


@open_bug("loss")
def test_a_delete_from_a_location_in_quotes_spares_the_named_table(tmp_path):
    """`COPY ... TO 'daily'` writes the folder `daily`, as in the guide. `DELETE FROM 'daily'` then empties the
    warehouse's table of that name, leaves the folder as it is, and exits with 0. The guide says that a name in such
    quotes is a location. `is_path` (crates/sql/src/scope.rs) goes by a dot or a slash, and `Words::table_name`
    drops the kind of quote.
    """
    depot = ["--warehouse", "depot"]
    for name, location in [("weekly", "./weekly"), ("daily", "daily")]:
        sorted_answer(tmp_path, f"CREATE TABLE {name} AS SELECT 1 AS n", *depot)
        sorted_answer(tmp_path, f"COPY (FROM {name}) TO '{location}' STORED AS DELTA", *depot)
        alone(tmp_path, f"DELETE FROM '{location}'", *depot)
        assert sorted_answer(tmp_path, f"FROM {name}", *depot) == ["1"], name


@open_bug("loss")
def test_a_delete_from_a_declared_table_takes_the_rows_that_a_select_shows(tmp_path):
    """A script declares a Delta table's column of timestamps as a DATE. `SELECT ... WHERE day > '2027-01-04'` shows one
    row. A DELETE with the same condition also deletes the rows of 4 January, and exits with 0. `Scope::location_of`
    (crates/sql/src/scope.rs) keeps only the location of a declared table. `Scope::pin` pins the target from that,
    so a statement that changes the table ignores the declared columns.
    """
    for name, columns in [("as_stored", "(id BIGINT, day TIMESTAMP)"), ("as_dates", "(id BIGINT, day DATE)")]:
        sorted_answer(
            tmp_path,
            f"""COPY (FROM (VALUES (1, TIMESTAMP '2027-01-03 09:00'), (2, TIMESTAMP '2027-01-04 09:00'),
            (3, TIMESTAMP '2027-01-05 09:00')) v (id, day)) TO '{name}' STORED AS DELTA""",
        )
        t = f"CREATE EXTERNAL TABLE t {columns} STORED AS DELTA LOCATION '{name}';"
        shown = sorted_answer(tmp_path, f"{t} SELECT id FROM t WHERE day > '2027-01-04'")
        done = alone(tmp_path, f"{t} DELETE FROM t WHERE day > '2027-01-04'")
        assert sorted_answer(tmp_path, f"{t} SELECT id FROM t") == [
            id for id in "123" if done.returncode or id not in shown
        ], name


@open_bug("wrong")
def test_a_clause_without_a_match_refuses_the_side_that_it_lacks(tmp_path):
    """`WHEN NOT MATCHED BY SOURCE THEN UPDATE SET seen = s.seen` overwrites `seen` with NULL in every such row, and
    exits with 0. DuckDB refuses it, since there is no row of `s`. The guide lists no such difference. `qualified`
    (crates/sql/src/edits.rs) confines only bare names to the clause's side. A name with a table reaches the NULLs
    of the outer join.
    """
    for name, side in [("own", "t"), ("other", "s")]:
        sorted_answer(tmp_path, f"COPY (SELECT 1 AS id, 20270104 AS seen) TO '{name}' STORED AS DELTA")
        alone(
            tmp_path,
            f"""MERGE INTO './{name}' t USING (SELECT 2 AS id, 20270105 AS seen) s ON t.id = s.id
            WHEN NOT MATCHED BY SOURCE THEN UPDATE SET seen = {side}.seen""",
        )
        assert sorted_answer(tmp_path, f"FROM './{name}'") == ["1,20270104"], name


@open_bug("promise")
def test_an_update_may_fill_a_column_with_wide_values(tmp_path):
    """An UPDATE that gives each of 8,000 narrow rows a text of 64 kB runs out of memory "even with one row at a time",
    on a worker of 512 MiB. A COPY writes the same rows on that worker. `Patch::open`
    (crates/operators/src/patch.rs) joins all edits of one batch of the file with `concat_batches`. Only the old
    rows' width limits that batch.
    """
    sorted_answer(tmp_path, "COPY (SELECT value AS id, '' AS label FROM range(10000, 18000)) TO 't' STORED AS DELTA")
    label = "repeat('abc' || id, 8000)"
    for statement in [
        f"COPY (SELECT id, {label} AS label FROM './t') TO 'u' STORED AS DELTA",
        f"UPDATE './t' SET label = {label}",
    ]:
        done = run(tmp_path, statement, "--workers", 1, "--memory", "512MiB")
        assert done.returncode == 0, (statement[:6], done.stderr[-400:])


@open_bug("promise")
def test_a_merge_casts_no_text_of_a_row_that_it_deletes(tmp_path):
    """A feed of changes has empty text for the time of a deleted row. The MERGE fails to parse that, though the row
    takes the DELETE clause. The same feed works for a DATE column. `merge` (crates/sql/src/edits.rs) gives a plain
    column no guard, since it cannot fail. `stored_as` then casts it for all rows.
    """
    for kind in ["DATE", "TIMESTAMP"]:
        sorted_answer(
            tmp_path, f"COPY (SELECT value AS id, NULL::{kind} AS seen FROM range(2)) TO '{kind}' STORED AS DELTA"
        )
        sorted_answer(
            tmp_path,
            f"""MERGE INTO './{kind}' t USING (VALUES (0, 'D', ''), (1, 'U', '2027-01-04')) s (id, op, seen) ON t.id =
                s.id
            WHEN MATCHED AND op = 'D' THEN DELETE WHEN MATCHED THEN UPDATE SET *""",
        )
        assert sorted_answer(tmp_path, f"SELECT id, seen::DATE FROM './{kind}'") == ["1,2027-01-04"]


@open_bug("promise")
def test_optimize_obeys_a_condition_with_a_subquery(tmp_path):
    """`OPTIMIZE t WHERE day = (SELECT max(day) FROM t)` rewrites the small files of every partition. `rows_to_write`
    (crates/planner/src/rewrite.rs) uses only the filters that were pushed into the scan.
    """
    for name, day in [("constant", "2"), ("subquery", "(SELECT max(day) FROM './subquery')")]:
        for _ in range(2):
            deltalake.write_deltalake(
                tmp_path / name, pa.table({"n": [1, 2], "day": [1, 2]}), partition_by=["day"], mode="append"
            )
        alone(tmp_path, f"OPTIMIZE './{name}' WHERE day = {day}")
        assert sum("/day=1/" in file for file in deltalake.DeltaTable(tmp_path / name).file_uris()) == 2, name
