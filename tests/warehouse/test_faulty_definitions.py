"""An error never becomes fewer rows of a listing, or an old definition."""

import threading
from contextlib import contextmanager

from harness.command_line import SMALL, alone, both, rows
from harness.samples import write_to
from harness.site import Site, sql, warehouse


def write_after_an_edit(folder, edit, statement):
    """The catalog's rate is 10, until `edit` changes the file. Runs the statement after that."""
    (catalog := folder / "catalog.sql").write_text("CREATE VIEW rate AS SELECT 10 AS percent;")
    with Site(folder) as cluster:
        cluster.coordinator("--catalog", catalog)
        cluster.workers(1, *SMALL)
        assert sql(cluster, "FROM rate") == ["10"]
        edit(catalog)
        return cluster.run(statement)


def test_a_job_does_not_commit_from_a_catalog_that_has_been_replaced(tmp_path):
    for folder, has_typo in both(tmp_path):
        text = (
            f"CREATE VIEW rate AS SELECT 20 AS percent; "
            f"CREATE VIEW other AS {'SELEKT' if has_typo else 'SELECT'} 1 AS n;"
        )
        done = write_after_an_edit(
            folder, lambda catalog: catalog.write_text(text), write_to("FROM rate", "'./report'")
        )
        assert has_typo and done.returncode != 0 or rows(alone(folder, "FROM './report'")) == ["20"], done.stderr


@contextmanager
def outage(folder, statements, errs):
    """The warehouse and `--state` are in folders. The bucket answers 500 for 45 s."""
    with Site(folder) as cluster:
        cluster.s3("bucket/input")
        (folder / "s3/bucket/input/hubs.csv").write_text("hub,city\n1,Leeds\n")
        cluster.coordinator("--warehouse", folder / "warehouse")
        cluster.workers(1, "--memory", "1GiB")
        assert [cluster.run(it).returncode for it in statements] == [0] * len(statements)
        cluster.store.misbehave(fail=int(errs))
        (healing := threading.Timer(45, cluster.store.misbehave)).start()
        try:
            yield cluster
        finally:
            healing.cancel()


def test_an_outage_of_a_store_takes_no_rows_from_information_schema(tmp_path):
    register = ["CREATE TABLE hubs USING CSV LOCATION 's3://bucket/input/hubs.csv'"]
    for folder, errs in both(tmp_path):
        with outage(folder, register, errs) as cluster:
            done = cluster.run(
                "SELECT column_name FROM information_schema.columns WHERE table_name = 'hubs' ORDER BY 1"
            )
            assert errs and done.returncode != 0 or rows(done) == ["city", "hub"], f"outage: {errs}"


def columns_in_an_outage(folder, *statements):
    """The columns that `information_schema` gives for `it`: while its store is well, and while that errs for 40 s."""
    with Site(folder) as cluster:
        cluster.s3("store")
        cluster.coordinator("--warehouse", folder / "warehouse")
        cluster.workers(1, "--memory", "512MiB")
        query = "select column_name from information_schema.columns where table_name = 'it' order by 1"
        calm = sql(cluster, *statements, query)
        cluster.store.misbehave(fail=1)
        (healing := threading.Timer(40, cluster.store.misbehave)).start()
        done = cluster.run(query)
        healing.cancel()
        return calm, "refused" if done.returncode else rows(done)


def test_information_schema_lists_a_views_columns_although_its_store_errs(tmp_path):
    calm, troubled = columns_in_an_outage(
        tmp_path,
        "copy (select 1 as a, 2 as b) to 's3://store/t' stored as delta",
        "create table t location 's3://store/t'",
        "create view it as from t",
    )
    assert calm == ["a", "b"]
    assert troubled in (["a", "b"], "refused")


def test_a_faulty_catalog_stops_just_the_writes_that_use_it(tmp_path):
    (catalog := tmp_path / "catalog.sql").write_text(
        "CREATE VIEW rate AS SELECT 10 AS n; CREATE FUNCTION f(x INT) RETURNS INT RETURN x;"
    )
    with warehouse(tmp_path, "--catalog", catalog) as cluster:
        sql(cluster, "CREATE VIEW v AS FROM rate", "CREATE TABLE t (n BIGINT)")
        catalog.unlink()
        for query in ["FROM rate", "FROM v", "SELECT f(1)"]:
            done = cluster.run(f"INSERT INTO t {query}")
            assert done.returncode == 1 and "nothing is written from it" in done.stderr
        assert sql(cluster, "INSERT INTO t SELECT abs(-1)", "FROM t") == ["1"]


def test_an_outage_takes_no_columns_from_a_table_that_the_script_declares(tmp_path):
    script = """CREATE EXTERNAL TABLE hubs STORED AS CSV LOCATION 's3://bucket/input/hubs.csv';
                SELECT column_name FROM information_schema.columns ORDER BY 1"""
    with outage(tmp_path, [], errs=True) as cluster:
        done = cluster.run(script)
        assert done.returncode != 0 or rows(done) == ["city", "hub"]
