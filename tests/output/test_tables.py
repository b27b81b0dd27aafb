"""A COPY into a table that others also use keeps its definition, its history and the others' commits."""

import contextlib
import itertools
import json
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, timezone
from decimal import Decimal
from types import SimpleNamespace

import deltalake
import polars
import pyarrow as pa
import pytest
from harness import Cluster, assert_same_rows, free_address, read_delta, wait_for
from harness.commits import versions_of
from harness.delta import copy

FAILED, BAD_SCRIPT = 1, 2
DAYS = pa.table({"day": [date(2027, 1, n) for n in (1, 2, 3)], "n": pa.array([1, 2, 3], pa.int32())})


def row(day, n):
    return f"SELECT DATE '2027-01-{day:02}' AS day, {n} AS n"


def contents(table):
    """Each row as (day of the month, n), on which two other programs agree."""
    rows = read_delta(table).select(["day", "n"])
    assert_same_rows(rows, polars.read_delta(str(table)).select("day", "n").to_arrow())
    return sorted((row["day"].day, row["n"]) for row in rows.to_pylist())


def actions(table, version):
    return [json.loads(line) for line in (table / "_delta_log" / f"{version:020}.json").read_text().splitlines()]


@pytest.fixture
def table(tmp_path):
    """Three days that another program wrote."""
    deltalake.write_deltalake(tmp_path / "t", DAYS, partition_by=["day"])
    return tmp_path / "t"


def refusal(cluster, script, table, code=FAILED, before_any_work=True):
    versions, files = versions_of(table), sorted(deltalake.DeltaTable(table).file_uris())
    result = cluster.run(script, code=code)
    assert versions_of(table) == versions + ["abort"] * (not before_any_work)
    assert sorted(deltalake.DeltaTable(table).file_uris()) == files
    assert bool(result.events.of("task_started")) != before_any_work
    return result.stderr


@contextlib.contextmanager
def held(cluster, script, code=0):
    """Starts a job, and keeps it from running until the block ends. The list then holds its result."""
    for node in cluster.workers.values():
        node.process.pause()
    try:
        job, result = cluster.submit(script), []
        wait_for(lambda: cluster.events(job), "the job to be accepted")
        yield result
    finally:
        for node in cluster.workers.values():
            node.process.resume()
    result.append(job.wait(code))


# Modes


@pytest.mark.parametrize(
    ("query", "options", "expected"),
    [
        (row(2, 20), {}, [(2, 20)]),
        (row(2, 20), {"mode": "append"}, [(1, 1), (2, 2), (2, 20), (3, 3)]),
        (f"{row(2, 20)} UNION ALL {row(4, 40)}", {"mode": "overwrite_partitions"}, [(1, 1), (2, 20), (3, 3), (4, 40)]),
        (f"{row(2, 20)} WHERE false", {"mode": "overwrite_partitions"}, [(1, 1), (2, 2), (3, 3)]),
        (row(2, 20), {"replace_where": "DAY >= '2027-01-02'"}, [(1, 1), (2, 20)]),
        (f"{row(2, 20)} WHERE false", {"replace_where": "day = DATE '2027-01-02'"}, [(1, 1), (3, 3)]),
        ("""SELECT 20 AS "N", '2027-01-02' AS "Day" """, {"mode": "overwrite_partitions"}, [(1, 1), (2, 20), (3, 3)]),
    ],
)
def test_each_mode_replaces_its_own_rows(cluster, table, query, options, expected):
    cluster.run(copy(query, table, **options))
    assert contents(table) == expected
    # These would fail the open transactions of other programs.
    assert not any("metaData" in action or "protocol" in action for action in actions(table, 1))


@pytest.mark.parametrize("options", [{"mode": "overwrite_partitions"}, {"replace_where": "at IS NULL OR amount = 1.5"}])
def test_partitions_are_matched_by_value_and_not_by_spelling(cluster, tmp_path, options):
    noon = datetime(2027, 1, 1, 12, tzinfo=timezone.utc)
    rows = pa.table({"at": [noon, None, noon], "amount": [1.5, 2.0, 3.0], "n": [1, 2, 3]})
    deltalake.write_deltalake(tmp_path, rows, partition_by=["at", "amount"])
    query = "SELECT * FROM (VALUES (TIMESTAMP '2027-01-01 12:00:00', 1.5, 10), (NULL, 2, 20)) v(at, amount, n)"
    cluster.run(copy(query, tmp_path, **options))
    assert sorted(read_delta(tmp_path)["n"].to_pylist()) == [3, 10, 20]


def test_a_row_outside_replace_where_fails_the_job(cluster, table):
    script = copy(f"{row(2, 20)} UNION ALL {row(3, 30)}", table, replace_where="day = '2027-01-02'")
    assert "a row with day = 2027-01-03 does not satisfy" in refusal(cluster, script, table, before_any_work=False)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"mode": "upsert"}, "mode is overwrite, append or"),
        ({"format": "zstd"}, "no option format"),
        ({"mode": "append", "overwrite_schema": "true"}, "no other option"),
        ({"mode": "append", "replace_where": "true"}, "no other mode"),
        ({"replace_where": "n = 1"}, "only partition columns"),
        ({"replace_where": "day >= 2027-01-02"}, "replace_where"),
        ({"replace_where": "day = current_date"}, "it calls current_date"),
        ({"replace_where": "day = 'yesterday'"}, "yesterday"),
        ({"replace_where": "day = '2027-01-02' oops"}, "oops"),
    ],
)
def test_bad_options_are_refused(cluster, table, options, message):
    assert message in refusal(cluster, copy(row(2, 20), table, **options), table, BAD_SCRIPT)


def test_thirty_backfills_at_once_all_land_in_a_new_table(cluster, tmp_path):
    modes = [lambda day: {"replace_where": f"day = '2027-01-{day:02}'"}, lambda _: {"mode": "overwrite_partitions"}]
    jobs = [cluster.submit(copy(row(day, day), tmp_path, "day", **modes[day % 2](day))) for day in range(1, 31)]
    assert sorted(job.wait().events.of("job_committed")[0]["version"] for job in jobs) == list(range(30))
    assert contents(tmp_path) == [(day, day) for day in range(1, 31)]


# The table's definition


def test_an_overwrite_keeps_the_definition(cluster, tmp_path):
    fields = [
        pa.field("id", pa.int32(), nullable=False, metadata={"comment": "the key"}),
        pa.field("at", pa.timestamp("us", "UTC")),
        pa.field("price", pa.decimal128(8, 2)),
        pa.field("tags", pa.list_(pa.struct([("a", pa.int16()), ("b", pa.string())]))),
        pa.field("day", pa.date32()),
    ]
    before = deltalake.DeltaTable.create(tmp_path, pa.schema(fields), partition_by=["day"], description="Sales")
    query = "SELECT DATE '2027-01-01' AS day, 7 AS id, 1.5 AS price, TIMESTAMP '2027-01-01 12:00:00' AS at"
    cluster.run(copy(f"{query}, [{{'b': 'x', 'a': 1}}] AS tags", tmp_path))
    after = deltalake.DeltaTable(tmp_path)
    for part in (lambda it: it.schema().to_json(), lambda it: str(it.metadata()), lambda it: it.protocol()):
        assert part(after) == part(before)
    noon = datetime(2027, 1, 1, 12, tzinfo=timezone.utc)
    expected = {"id": 7, "at": noon, "price": Decimal("1.50"), "tags": [{"a": 1, "b": "x"}], "day": date(2027, 1, 1)}
    assert after.to_pyarrow_table().to_pylist() == [expected]

    script = copy(query.replace("7 AS id", "NULL AS id") + ", NULL AS tags", tmp_path)
    assert "id is NOT NULL" in refusal(cluster, script, tmp_path, before_any_work=False)


@pytest.mark.parametrize(
    ("query", "partition_by", "message"),
    [
        (row(1, "'one'"), None, "n is Int32 in the table, but Utf8"),
        (f"{row(1, 1)}, 2 AS more", None, "no column more"),
        ("SELECT DATE '2027-01-01' AS day", None, "the query has no column n"),
        (row(1, 1), "n", "partitioned by (day)"),
    ],
)
def test_another_definition_is_refused_unless_it_is_asked_for(cluster, table, query, partition_by, message):
    assert message in refusal(cluster, copy(query, table, partition_by), table)
    cluster.run(copy(query, table, partition_by, overwrite_schema="true"))
    assert deltalake.DeltaTable(table).metadata().partition_columns == ([partition_by] if partition_by else [])
    assert_same_rows(cluster.query(query).rows, read_delta(table))


@pytest.mark.parametrize("query", [row(1, 2**31), row(1, 1.5), "SELECT TIMESTAMP '2027-01-01 12:00:00' AS day, 1 AS n"])
def test_a_cast_that_would_change_a_value_fails_the_job(cluster, table, query):
    assert "does not fit" in refusal(cluster, copy(query, table), table, before_any_work=False)


def test_merge_schema_adds_columns(cluster, table):
    cluster.run(copy(f"{row(4, 4)}, 'x' AS note", table, mode="append", merge_schema="true"))
    cluster.run(copy(row(5, 5), table, mode="append", merge_schema="true"))
    assert contents(table) == [(n, n) for n in range(1, 6)]
    assert read_delta(table).sort_by("n")["note"].to_pylist() == [None, None, None, "x", None]


def test_constraints_are_enforced_or_refused(cluster, table):
    deltalake.DeltaTable(table).alter.add_constraint({"positive": "n > 0"})
    cluster.run(copy(row(4, 4), table, mode="append"))
    for n, shown in [(-1, "-1"), ("NULL", "NULL")]:
        error = refusal(cluster, copy(row(5, n), table, mode="append"), table, before_any_work=False)
        assert f"a row with n = {shown} does not satisfy the table's constraint positive" in error
    deltalake.DeltaTable(table).alter.add_constraint({"small": "n / 2 < 100"})
    assert "cannot enforce the table's constraint small" in refusal(cluster, copy(row(5, 5), table), table)


def test_an_append_only_table_takes_only_appends(cluster, table):
    deltalake.DeltaTable(table).alter.set_table_properties({"delta.appendOnly": "true"})
    assert "delta.appendOnly" in refusal(cluster, copy(row(1, 1), table, mode="overwrite_partitions"), table)
    cluster.run(copy(row(4, 4), table, mode="append"))


def test_a_generated_column_is_refused_by_name(cluster, tmp_path):
    twice = pa.field("twice", pa.int64(), metadata={"delta.generationExpression": "n * 2"})
    deltalake.DeltaTable.create(tmp_path, pa.schema([pa.field("n", pa.int64()), twice]))
    assert "generated columns" in refusal(cluster, copy("SELECT 1 AS n, 3 AS twice", tmp_path), tmp_path)


def test_a_destination_inside_a_table_is_refused(cluster, table):
    for inside in ("day=2027-01-09", "a/b"):
        assert f"inside the Delta table {table}" in refusal(cluster, copy("SELECT 1 AS n", table / inside), table)


@pytest.mark.parametrize("first, second", [("out", "out/rejects"), ("out/rejects", "out")])
def test_two_new_tables_are_not_made_inside_each_other_by_jobs_that_overlap(cluster, tmp_path, first, second):
    with held(cluster, copy("SELECT 1 AS n", tmp_path / second), code=FAILED) as result:
        deltalake.write_deltalake(tmp_path / first, DAYS)
    assert "inside" in result[0].stderr and not (tmp_path / second / "_delta_log").exists()


@pytest.mark.parametrize("order", [("out", "out/rejects"), ("out/rejects", "out")], ids=["outer", "inner"])
def test_of_two_jobs_that_are_queued_to_make_nested_tables_the_outer_one_fails(tmp_path, order):
    with Cluster(tmp_path, workers=0) as cluster:
        jobs = {}
        for name in order:
            job = jobs[name] = cluster.submit(copy("SELECT 1 AS n", tmp_path / name))
            wait_for(lambda job=job: cluster.events(job), "the job to be accepted or refused")
        cluster.add_worker()
        assert "rejects" in jobs["out"].wait(FAILED).stderr
        jobs["out/rejects"].wait()


@pytest.mark.parametrize("inside", ["_delta_log", "_delta_log/t", f"_delta_log/{1:020}.json", "../_delta_log/t"])
def test_a_destination_in_a_folder_named_as_a_log_is_refused(cluster, table, inside):
    """No reading would show its commit, so its job would never end."""
    before = set(table.parent.rglob("*"))
    job = cluster.submit(copy("SELECT 1 AS n", table / inside))
    assert "cannot be in a folder named _delta_log" in job.wait(FAILED, patience_s=60).stderr
    assert set(table.parent.rglob("*")) == before


def test_a_path_that_goes_up_from_a_link_is_refused(cluster, table, tmp_path):
    """By its spelling it names the table beside the link, and to the system the one beside the link's target."""
    (tmp_path / "releases/1/jobs").mkdir(parents=True)
    (tmp_path / "current").symlink_to("releases/1")
    writes = [copy(row(4, 4), path) for path in ("current/../t", f"file://{tmp_path}/current/%2e%2e/t")]
    for script in (*writes, "SELECT * FROM 'current/jobs/../../t/'", "SELECT * FROM 'curr*/../t/**/*.parquet'"):
        assert "follows the link" in cluster.run(script, code=BAD_SCRIPT, cwd=tmp_path).stderr
    assert contents(table) == [(1, 1), (2, 2), (3, 3)]
    cluster.run(copy(row(4, 4), "current/jobs/../t"), cwd=tmp_path)
    assert contents(tmp_path / "releases/1/t") == [(4, 4)]


def test_a_path_may_go_up_from_a_link_to_its_own_neighbour(cluster, table, tmp_path):
    (tmp_path / "v2").mkdir()
    (tmp_path / "current").symlink_to("v2")
    cluster.run(copy(row(4, 4), "current/../t"), cwd=tmp_path)
    assert contents(table) == [(4, 4)]


def test_an_id_keeps_its_outcome_when_its_path_comes_to_go_up_from_a_link(cluster, tmp_path):
    (tmp_path / "releases/1").mkdir(parents=True)
    (current := tmp_path / "current").mkdir()
    script = copy(row(4, 4), "current/../t", mode="append")
    cluster.run(script, id="up-from-a-link", cwd=tmp_path)
    current.rmdir()
    current.symlink_to("releases/1")
    cluster.run(script, id="up-from-a-link", cwd=tmp_path)
    with Cluster(tmp_path / "another", workers=1) as another:
        another.run(script, id="up-from-a-link", cwd=tmp_path)
    assert contents(tmp_path / "t") == [(4, 4)]


def test_a_url_that_has_lost_a_slash_is_not_taken_for_a_folder(cluster, tmp_path):
    """Python's `Path("s3://bucket/t")` prints so."""
    assert "two slashes" in cluster.run(copy(row(4, 4), "s3:/bucket/t"), code=BAD_SCRIPT, cwd=tmp_path).stderr
    assert not (tmp_path / "s3:").exists()


# Commits that are made while the job runs


def append(day):
    return lambda table: deltalake.write_deltalake(table, DAYS.slice(day - 1, 1), mode="append")


def delete(day):
    return lambda table: deltalake.DeltaTable(table).delete(f"day = '2027-01-{day:02}'")


def compact(table):
    assert deltalake.DeltaTable(table).optimize.compact()["numFilesRemoved"] == 2


ALL = "SELECT day, n * 10 AS n FROM '{}'"
SECOND = ALL + " WHERE day = '2027-01-02'"
PARTITIONS = {"mode": "overwrite_partitions"}


@pytest.mark.parametrize(
    ("query", "options", "other", "expected"),
    [
        (ALL, {}, append(1), None),
        (ALL, {}, delete(1), None),
        (ALL, {}, compact, [(1, 10), (2, 20), (2, 20), (3, 30)]),
        (SECOND, {}, append(1), None),
        (SECOND, PARTITIONS, append(2), None),
        (SECOND, PARTITIONS, append(1), [(1, 1), (1, 1), (2, 20), (2, 20), (3, 3)]),
        (SECOND, PARTITIONS, compact, [(1, 1), (2, 20), (2, 20), (3, 3)]),
        (row(9, "(SELECT max(n) FROM '{}')"), {"mode": "append"}, delete(3), None),
        (row(2, 20), PARTITIONS, append(2), [(1, 1), (2, 20), (3, 3)]),
        (row(2, 20), PARTITIONS, compact, [(1, 1), (2, 20), (3, 3)]),
        (row(2, 20), {"mode": "append"}, compact, [(1, 1), (2, 2), (2, 2), (2, 20), (3, 3)]),
    ],
)
def test_a_job_fails_only_if_the_table_changed_under_what_it_read(cluster, table, query, options, other, expected):
    append(2)(table)
    with held(cluster, copy(query.format(table), table, **options), code=0 if expected else FAILED) as result:
        other(table)
        before = contents(table)
    assert versions_of(table)[3:] == ["write" if expected else "abort"]
    assert contents(table) == (expected or before)
    if not expected:
        assert "the table was changed while the job ran: version 2" in result[0].stderr


def test_a_table_is_known_through_a_link(cluster, table, tmp_path):
    (tmp_path / "link").symlink_to(table)
    with held(cluster, copy(ALL.format(tmp_path / "link"), table), code=FAILED):
        append(1)(table)


@pytest.mark.parametrize("route", ["gateway", "copy"])
def test_a_table_is_known_by_any_route_and_is_told_from_its_copy(tmp_path, s3, route):
    deltalake.write_deltalake(table := s3.bucket("lake") / "t", DAYS, partition_by=["day"])
    shutil.copytree(table, s3.root / "lake/copy")
    read, code = ("s3://lake/t", FAILED) if route == "gateway" else ("s3://lake/copy", 0)
    with (
        Cluster(tmp_path, workers=1, env=s3.env) as cluster,
        held(cluster, copy(ALL.format(read), table), code=code) as result,
    ):
        append(1)(table)
    assert ("the table was changed while the job ran" in result[0].stderr) == (route == "gateway")
    assert not list(table.glob(".probe*"))


def test_a_job_that_has_read_the_partition_of_zero_conflicts_with_a_negative_zero(cluster, tmp_path):
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"f": [7.0], "n": [1]}), partition_by=["f"])
    query = f"SELECT max(f) AS f, count(*) AS n FROM '{table}' WHERE f IN (0, 7, 8, 9, 10)"
    with held(cluster, copy(query, table, mode="append"), code=FAILED) as result:
        deltalake.write_deltalake(table, pa.table({"f": [-0.0], "n": [2]}), mode="append")
    assert "the table was changed while the job ran" in result[0].stderr


@pytest.mark.parametrize("negated", ["p * -1e0", "-CAST(p AS DOUBLE)"])
def test_a_negative_zero_that_a_filter_computes_hides_no_conflict(cluster, tmp_path, negated):
    table = tmp_path / "t"
    deltalake.write_deltalake(table, pa.table({"p": [7], "n": [1]}), partition_by=["p"])
    query = f"SELECT max(p) AS p, count(*) AS n FROM '{table}' WHERE {negated} IN (0, -7, 8, 9, 10)"
    with held(cluster, copy(query, table, mode="append"), code=FAILED) as result:
        deltalake.write_deltalake(table, pa.table({"p": [0], "n": [2]}), mode="append")
    assert "the table was changed while the job ran" in result[0].stderr


def test_a_table_is_known_through_a_second_mount(table, tmp_path):
    """No link tells that the two paths are one folder, as none does on a mount that ignores case."""
    (mount := tmp_path / "mount").mkdir()
    prefix = ["unshare", "--mount", "sh", "-c", f'mount --bind {table} {mount} && exec "$@"', "sh"]
    if subprocess.run([*prefix, "true"], check=False, capture_output=True).returncode != 0:
        pytest.skip("mounting needs root")
    network = SimpleNamespace(server_arguments=(), place=lambda _: (free_address(), prefix))
    with (
        Cluster(tmp_path, workers=1, network=network) as cluster,
        held(cluster, copy(ALL.format(mount), table), code=FAILED) as result,
    ):
        append(1)(table)
    assert "the table was changed while the job ran" in result[0].stderr


def test_a_long_log_is_read_while_commits_are_added(cluster, table):
    """A large folder is listed in several calls, between which commits can appear out of order."""
    stopping, versions = threading.Event(), itertools.count(1)

    def commit():
        (table / "draft").write_text('{"commitInfo": {}}')
        (table / "draft").rename(table / "_delta_log" / f"{next(versions):020}.json")

    def keep_committing():
        while not stopping.wait(0.002):
            commit(), commit()

    for _ in range(2000):
        commit()
    deltalake.DeltaTable(table).create_checkpoint()
    with ThreadPoolExecutor() as background:
        background.submit(keep_committing)
        try:
            for job in [cluster.submit(f"SELECT * FROM '{table}'") for _ in range(20)]:
                assert len(job.wait().rows) == 3
        finally:
            stopping.set()


def constrain(table):
    deltalake.DeltaTable(table).alter.add_constraint({"positive": "n > 0"})


def forbid_removes(table):
    deltalake.DeltaTable(table).alter.set_table_properties({"delta.appendOnly": "true"})


def redefine(table):
    rows = DAYS.set_column(1, "n", pa.array(["a", "b", "c"]))
    deltalake.write_deltalake(table, rows, mode="overwrite", schema_mode="overwrite")


def vacuum(table):
    assert deltalake.DeltaTable(table).vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)


def delete_new_files(table):
    for file in table.glob("*/reweave.*"):
        file.unlink()


@pytest.mark.parametrize("step", ["before_intent", "after_intent"])
@pytest.mark.parametrize(
    ("other", "message"),
    [
        (constrain, "constraint positive"),
        (forbid_removes, "delta.appendOnly"),
        (redefine, "the table was changed"),
        (vacuum, "was deleted"),
        (delete_new_files, "was deleted"),
    ],
)
def test_a_commit_that_can_no_longer_be_made_fails_the_job(tmp_path, table, step, other, message):
    with Cluster(tmp_path, workers=1, coordinator_env={"REWEAVE_CRASH_AT": step}) as cluster:
        job = cluster.submit(copy(row(9, -9), table))
        cluster.coordinator.process.wait()
        other(table)
        rows = read_delta(table)
        cluster.coordinator.start()
        assert message in job.wait(FAILED).stderr

        # The failure is in the job log, so no later coordinator tries again.
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.run(copy(row(9, -9), table), id=job.id, code=FAILED)
    assert_same_rows(rows, read_delta(table))


# Named tables


def test_the_catalog_follows_its_file_unless_that_is_faulty(tmp_path):
    file = tmp_path / "catalog.sql"
    file.write_text("CREATE VIEW answer AS SELECT 1 AS n")
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--catalog", file]) as cluster:

        def ask(n, is_faulty=False):
            result = cluster.query("SELECT n FROM answer")
            assert result.rows["n"].to_pylist() == [n] and ("is faulty" in result.stderr) == is_faulty

        ask(1)
        file.write_text("CREATE VIEW answer AS SELECT 2 AS n")
        ask(2)
        file.write_text("CREATE VIEW answer AS SELEKT 3")
        wait_for(lambda: "SELEKT" in cluster.coordinator.process.output(), "the fault to be logged")
        ask(2, is_faulty=True)
        file.unlink()
        ask(2, is_faulty=True)
        file.write_text("CREATE VIEW answer AS SELECT 4 AS n")
        ask(4)
