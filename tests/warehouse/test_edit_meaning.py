"""An edit changes the rows that it names, of the table that it names."""

import shutil
import threading

import deltalake
import pyarrow as pa
import pytest
from adbc_driver_manager import Error as DriverError
from faults.imitation import Imitation
from harness.command_line import alone, in_warehouse, made, rows, run, sorted_answer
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


def test_a_delete_of_duplicates_keeps_the_rows_that_are_appended_as_it_starts(tmp_path):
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


def test_a_merge_of_a_random_sample_writes_no_nulls(tmp_path):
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


def test_a_delete_from_a_location_in_quotes_spares_the_named_table(tmp_path):
    depot = ["--warehouse", "depot"]
    for name, location in [("weekly", "./weekly"), ("daily", "daily")]:
        sorted_answer(tmp_path, f"CREATE TABLE {name} AS SELECT 1 AS n", *depot)
        sorted_answer(tmp_path, f"COPY (FROM {name}) TO '{location}' STORED AS DELTA", *depot)
        alone(tmp_path, f"DELETE FROM '{location}'", *depot)
        assert sorted_answer(tmp_path, f"FROM {name}", *depot) == ["1"], name


def test_a_delete_from_a_declared_table_takes_the_rows_that_a_select_shows(tmp_path):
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


def test_a_clause_without_a_match_refuses_the_side_that_it_lacks(tmp_path):
    for name, side in [("own", "t"), ("other", "s")]:
        sorted_answer(tmp_path, f"COPY (SELECT 1 AS id, 20270104 AS seen) TO '{name}' STORED AS DELTA")
        alone(
            tmp_path,
            f"""MERGE INTO './{name}' t USING (SELECT 2 AS id, 20270105 AS seen) s ON t.id = s.id
            WHEN NOT MATCHED BY SOURCE THEN UPDATE SET seen = {side}.seen""",
        )
        assert sorted_answer(tmp_path, f"FROM './{name}'") == ["1,20270104"], name


def test_an_update_may_fill_a_column_with_wide_values(tmp_path):
    sorted_answer(tmp_path, "COPY (SELECT value AS id, '' AS label FROM range(10000, 18000)) TO 't' STORED AS DELTA")
    label = "repeat('abc' || id, 8000)"
    for statement in [
        f"COPY (SELECT id, {label} AS label FROM './t') TO 'u' STORED AS DELTA",
        f"UPDATE './t' SET label = {label}",
    ]:
        done = run(tmp_path, statement, "--workers", 1, "--memory", "512MiB")
        assert done.returncode == 0, (statement[:6], done.stderr[-400:])


def test_a_merge_casts_no_text_of_a_row_that_it_deletes(tmp_path):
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


def test_optimize_obeys_a_condition_with_a_subquery(tmp_path):
    for name, day in [("constant", "2"), ("subquery", "(SELECT max(day) FROM './subquery')")]:
        for _ in range(2):
            deltalake.write_deltalake(
                tmp_path / name, pa.table({"n": [1, 2], "day": [1, 2]}), partition_by=["day"], mode="append"
            )
        alone(tmp_path, f"OPTIMIZE './{name}' WHERE day = {day}")
        assert sum("/day=1/" in file for file in deltalake.DeltaTable(tmp_path / name).file_uris()) == 2, name


def test_an_edit_sees_one_version_of_a_table_that_it_names_in_two_ways(tmp_path):
    with Site(tmp_path) as cluster:
        cluster.s3("lake")
        t = "CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 's3://lake/t';"

        def sql(script):
            return sorted_answer(tmp_path, script, env=cluster.env)

        sql("COPY (SELECT 1 AS id) TO 's3://lake/t' STORED AS DELTA")
        update = f"{t} UPDATE t SET id = 0 WHERE id NOT IN (SELECT id FROM 's3a://lake/t/')"
        done, appended = beside_appends(tmp_path, cluster, update, lambda n: sql(f"{t} INSERT INTO t VALUES ({n})"), 5)
        assert done.returncode == 0, done.stderr
        assert sorted(map(int, sql(f"{t} FROM t"))) == [1, *appended]


def test_a_copy_of_a_table_keeps_its_own_version(sql, tmp_path):
    deltalake.write_deltalake(tmp_path / "t", pa.table({"id": [1]}))
    shutil.copytree(tmp_path / "t", tmp_path / "copy")
    deltalake.write_deltalake(tmp_path / "copy", pa.table({"id": [2]}), mode="append")
    t, copy = f"'{tmp_path}/t'", f"'{tmp_path}/copy'"
    assert sql(f"INSERT INTO {t} FROM {copy}", f"FROM {t} ORDER BY id") == [(1,), (1,), (2,)]


def test_values_go_to_the_columns_that_a_declared_table_shows(sql, tmp_path):
    deltalake.write_deltalake(tmp_path / "t", pa.table({"a": [1], "b": [2]}))
    swapped, narrow = (
        f"CREATE OR REPLACE EXTERNAL TABLE t ({columns}) STORED AS DELTA LOCATION '{tmp_path}/t';"
        for columns in ["b INT, a BIGINT", "b BIGINT"]
    )
    sql(swapped + "INSERT INTO t VALUES (4, 3)")
    sql(swapped + "MERGE INTO t USING (SELECT 1) ON false WHEN NOT MATCHED THEN INSERT VALUES (6, 5)")
    with pytest.raises(DriverError, match="a is stored, but not declared"):
        sql(narrow + "INSERT OVERWRITE t FROM t")
    sql(narrow + "DELETE FROM t WHERE b = 2")
    assert sql(f"FROM '{tmp_path}/t' ORDER BY a") == [(3, 4), (5, 6)]


def test_an_edit_that_could_mean_something_else_is_refused(sql):
    sql("CREATE TABLE t AS SELECT 1 AS id, 2 AS n, {'a': 3, 'b': 4} AS pair")
    merge = "MERGE INTO t USING range(3) ON id = value WHEN NOT MATCHED"
    for statement, why in [
        ("DELETE FROM t RETURNING", "a whole clause"),
        ("DELETE FROM t LIMIT", "a whole clause"),
        ("DELETE FROM t WHERE", "an expression"),
        ("TRUNCATE 't'", "a location or a name"),
        ("DELETE FROM t WHERE id IN (SELECT id FROM 't')", "a location or a name"),
        ("UPDATE t SET id = unnest(pair), n = 9", "unnest"),
        (f"{merge} THEN INSERT (id) VALUES (t.id)", "no row of the table"),
        (
            f"{merge} AND EXISTS (FROM range(2) r WHERE r.value = t.n) THEN INSERT (id) VALUES (0)",
            "no row of the table",
        ),
    ]:
        with pytest.raises(DriverError, match=why):
            sql(statement)
    assert sql("SELECT id, n FROM t") == [(1, 2)]


def test_a_subquery_in_a_clause_that_no_row_takes_does_not_fail(sql):
    sql("CREATE TABLE t AS SELECT 1 AS id")
    sql("""MERGE INTO t USING range(3) ON id = value
        WHEN MATCHED AND id > 9 THEN UPDATE SET id = (SELECT 1 // r.value FROM range(1) r)""")
    assert sql("FROM t") == [(1,)]


def test_optimize_compacts_the_partitions_that_a_subquery_gives(sql, tmp_path):
    for _ in range(2):
        rows = pa.table({"n": [1, 2, 3], "day": [1, 2, 3]})
        deltalake.write_deltalake(tmp_path / "t", rows, partition_by=["day"], mode="append")
    sql(f"OPTIMIZE '{tmp_path}/t' WHERE day IN (SELECT n FROM '{tmp_path}/t' WHERE n > 1)")
    files = deltalake.DeltaTable(tmp_path / "t").file_uris()
    assert [sum(f"/day={day}/" in file for file in files) for day in [1, 2, 3]] == [2, 1, 1]


@pytest.mark.parametrize(
    "definition, swap",
    [
        ("CREATE TABLE bills AS FROM first", ["ALTER TABLE bills RENAME TO old", "ALTER TABLE next RENAME TO bills"]),
        ("CREATE VIEW bills AS FROM first", ["CREATE OR REPLACE VIEW bills AS FROM next"]),
    ],
    ids=["renamed_table", "replaced_view"],
)
def test_a_delete_of_orphans_keeps_a_line_whose_bill_was_published_first(tmp_path, definition, swap):
    """The gateway only delays one listing, while another client adds bill 2 and then its line."""
    in_place = [f"INSERT INTO {'bills' if 'TABLE' in definition else 'first'} VALUES (2)"]
    with Site(tmp_path) as site:
        site.s3("lake")
        for name, publication in [("control", in_place), ("triggered", swap)]:
            depot, once = f"s3://lake/{name}", threading.Lock()

            def sql(*statements):
                return [rows(in_warehouse(tmp_path, it, warehouse=depot, env=site.env)) for it in statements][-1]

            def before(request):
                if all(map(request.names, ["list-type", "lines-", "_delta_log"])) and once.acquire(blocking=False):
                    seen.extend(sql(*publication, "INSERT INTO lines VALUES (2)", "FROM lines ORDER BY bill"))

            seen = []
            sql("CREATE TABLE first AS SELECT 1 AS id", "CREATE TABLE next AS FROM (VALUES (1), (2)) v (id)")
            sql(definition, "CREATE TABLE lines AS SELECT 1 AS bill")
            with Imitation(site.store.address, before) as gateway:
                delete = "DELETE FROM lines WHERE bill NOT IN (SELECT id FROM bills)"
                done = in_warehouse(tmp_path, delete, warehouse=depot, env=site.env | {"AWS_ENDPOINT_URL": gateway.url})
            assert done.returncode == 0, done.stderr
            assert seen == sql("FROM bills ORDER BY id") == ["1", "2"]
            assert sql("FROM lines ORDER BY bill") == ["1", "2"], (name, done.returncode)


@pytest.mark.parametrize("other", ["moves/*.json", "*/*.json"])
def test_a_query_sees_the_same_files_by_a_folder_and_by_a_pattern(tmp_path, other):
    """Before each listing, a file arrives."""
    with Site(tmp_path) as site:
        site.s3("lake")
        folder, lock = made(tmp_path / "s3/lake/moves"), threading.Lock()

        def arrive(request):
            with lock:
                if request.names("list-type"):
                    (folder / f"{len(list(folder.iterdir()))}.json").write_text('{"n": 1}\n')
                return request.forward()

        with Imitation(site.store.address, arrive) as gateway:
            for pattern in ["moves/", other]:
                counts = [f"(SELECT count(*) FROM 's3://lake/{it}')" for it in ["moves/", pattern]]
                done = alone(tmp_path, f"SELECT {' - '.join(counts)}", env=site.env | {"AWS_ENDPOINT_URL": gateway.url})
                assert rows(done) == ["0"], f"it sees other files as {pattern}"
