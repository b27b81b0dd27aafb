"""A statement that rewrites files commits once and whole, whatever dies, and never undoes another writer's work."""

import itertools
import threading
from functools import partial

import deltalake
import pyarrow as pa
import pyarrow.compute as pc
import pytest
from faults.proxy import proxy_before
from harness import Cluster, run_local, wait_for
from harness.commits import crash_at, wait_for_state

UPSERT = "ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = t.n + s.n WHEN NOT MATCHED THEN INSERT *"
MERGE = f"MERGE INTO t USING (VALUES (1, 0, 1), (9, 0, 1)) s (id, part, n) {UPSERT}"


def append(table, id, part=0):
    rows = pa.table({"id": [id], "part": [part], "n": [0]})
    deltalake.write_deltalake(table, rows, mode="append", partition_by=["part"])


def rows_of(table):
    return sorted((row["id"], row["n"]) for row in deltalake.DeltaTable(table).to_pyarrow_table().to_pylist())


def declared(table):
    return f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{table}';"


@pytest.fixture
def table(tmp_path):
    append(tmp_path / "t", 1)
    append(tmp_path / "t", 2)
    return tmp_path / "t"


def insert_by_merge(table):
    rows = pa.table({"id": [9], "part": [0], "n": [0]})
    merge = deltalake.DeltaTable(table).merge(rows, "t.id = s.id", source_alias="s", target_alias="t")
    merge.when_not_matched_insert_all().execute()


def overwrite_empty_partition(table):
    rows = pa.table({"id": [9], "part": [1], "n": [0]})
    deltalake.write_deltalake(table, rows, mode="overwrite", predicate="part = 1")


def by_reweave(statement):
    return lambda table: run_local(table.parent, declared(table) + statement, workers=1)


RIVALS = {
    "merge": insert_by_merge,
    "overwrite": overwrite_empty_partition,
    "our merge": by_reweave(f"MERGE INTO t USING (VALUES (9, 0, 0)) s (id, part, n) {UPSERT}"),
    "our append": by_reweave("INSERT INTO t (id, part, n) VALUES (9, 0, 0)"),
    "our append of what it read": by_reweave("INSERT INTO t (id, part, n) SELECT 9, 0, max(n) FROM t"),
    "append": lambda table: append(table, 9),
    "append elsewhere": lambda table: append(table, 8, part=1),
    "compact": lambda table: deltalake.DeltaTable(table).optimize.compact(),
    "update": lambda table: deltalake.DeltaTable(table).update({"n": "5"}, predicate="id = 1"),
    "start a feed": lambda table: deltalake.DeltaTable(table).alter.set_table_properties(
        {"delta.enableChangeDataFeed": "true"}
    ),
}


@pytest.mark.parametrize(
    ("statement", "rival", "expected"),
    [
        ("DELETE FROM t WHERE id <> 2", "append", [(2, 0), (9, 0)]),
        ("UPDATE t SET n = 1", "append", [(1, 1), (2, 1), (9, 0)]),
        ("UPDATE t SET n = 1", "our append", [(1, 1), (2, 1), (9, 0)]),
        ("UPDATE t SET n = 1", "our append of what it read", None),
        ("UPDATE t SET id = id + 8", "merge", None),
        ("UPDATE t SET id = id + 8", "our merge", None),
        ("UPDATE t SET part = 1", "overwrite", None),
        ("DELETE FROM t WHERE id <> 2", "our merge", None),
        ("OPTIMIZE t", "our merge", [(1, 0), (2, 0), (9, 0)]),
        ("OPTIMIZE t", "append", [(1, 0), (2, 0), (9, 0)]),
        (MERGE.replace(" ON ", " ON t.part = 0 AND "), "append elsewhere", [(1, 1), (2, 0), (8, 0), (9, 1)]),
        (MERGE, "append", None),
        (MERGE, "compact", None),
        ("DELETE FROM t WHERE id = 1", "compact", None),
        ("DELETE FROM t WHERE id = 1", "update", None),
        ("DELETE FROM t WHERE id = 1", "start a feed", None),
        ("OPTIMIZE t", "compact", None),
        ("OPTIMIZE t", "update", None),
        ("RESTORE t TO VERSION AS OF 0", "append", None),
        ("RESTORE t TO VERSION AS OF 0", "compact", None),
    ],
)
def test_another_writer_commits_first(tmp_path, table, statement, rival, expected):
    with Cluster(tmp_path / "cluster", 0) as cluster:
        job = cluster.submit(declared(table) + statement)
        wait_for_state(cluster, job, "queued", "running")
        RIVALS[rival](table)
        theirs = rows_of(table)
        cluster.add_worker()
        result = job.wait(code=0 if expected else 1)
    assert expected or "was changed while the job ran" in result.stderr
    assert rows_of(table) == (expected or theirs)


def test_an_update_does_not_pass_over_the_rows_that_another_writer_restores(tmp_path, table):
    deltalake.DeltaTable(table).delete("id = 2")
    with Cluster(tmp_path / "cluster", 0) as cluster:
        job = cluster.submit(declared(table) + "UPDATE t SET n = 1")
        wait_for_state(cluster, job, "queued", "running")
        deltalake.DeltaTable(table).restore(1)
        cluster.add_worker()
        assert "was changed while the job ran" in job.wait(code=1).stderr
    assert rows_of(table) == [(1, 0), (2, 0)]


def test_two_merges_never_insert_one_key(tmp_path, table):
    script = f"{declared(table)} MERGE INTO t USING (VALUES (9, 0, 1)) s (id, part, n) {UPSERT}"
    with Cluster(tmp_path / "cluster", 0) as cluster:
        jobs = [cluster.submit(script) for _ in range(2)]
        for job in jobs:
            wait_for_state(cluster, job, "queued", "running")
        cluster.add_worker()
        assert sorted(job.wait(code=None).code for job in jobs) == [0, 1]
    assert rows_of(table) == [(1, 0), (2, 0), (9, 1)]


@pytest.mark.parametrize("step", ["before_intent", "after_intent", "after_commit", "after_log"])
def test_a_coordinator_that_dies_in_each_commit(tmp_path, table, step):
    statements = {
        MERGE: [(1, 1), (2, 0), (9, 1)],
        "UPDATE t SET n = n + 1": [(1, 2), (2, 1), (9, 2)],
        "DELETE FROM t WHERE id = (SELECT min(id) FROM t)": [(2, 1), (9, 2)],
        "RESTORE t TO VERSION AS OF 2": [(1, 1), (2, 0), (9, 1)],
        "OPTIMIZE t": [(1, 1), (2, 0), (9, 1)],
        "VACUUM t RETAIN 0 HOURS FORCE": [(1, 1), (2, 0), (9, 1)],
    }
    with Cluster(tmp_path / "cluster", 1) as cluster:
        for statement, expected in statements.items():
            cluster.coordinator.process.kill()
            cluster.coordinator.start(crash_at(step))
            job = cluster.submit(declared(table) + statement, id=statement.split()[0])
            assert cluster.coordinator.process.wait() == -9
            cluster.coordinator.start()
            job.wait()
            assert rows_of(table) == expected
    with Cluster(tmp_path / "another", 1) as cluster:
        assert "had already committed" in cluster.run(declared(table) + MERGE, id="MERGE").stderr
    assert deltalake.DeltaTable(table).version() == 1 + len(statements)
    assert len(list(table.rglob("*.parquet"))) == 1


def rewriting_stage(events, worker):
    """The stage that writes the files, if the worker is in the middle of one of its tasks."""
    for stage, planned in events.stages().items():
        own = events.of("task_started", "task_finished", "task_stopped", stage=stage, worker=worker)
        if planned["durable"] and "list" not in planned["title"] and own and own[-1]["event"] == "task_started":
            return stage
    return None


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
def test_a_loss_while_files_are_rewritten(tmp_path, s3, victim):
    """The store takes one new file and holds up the rest. So w1 gets a task, and cannot end it before the kill."""
    table, count = s3.bucket("lake") / "t", 400_000
    rows = f"SELECT value AS id, value % 50 AS part, 1 AS n FROM range({count})"
    source = f"SELECT value AS id, value % 50 AS part, 1 AS n FROM range(0, {2 * count}, 7)"
    uploads, w1_is_held, go_on = itertools.count(), threading.Event(), threading.Event()

    def hold(is_w1, method, path, _):
        if method == "PUT" and path.endswith(".parquet") and not go_on.is_set() and (is_w1 or next(uploads) > 0):
            if is_w1:
                w1_is_held.set()
            go_on.wait(300)

    with (
        proxy_before(s3, partial(hold, False)) as env,
        proxy_before(s3, partial(hold, True)) as env_of_w1,
        Cluster(tmp_path / "cluster", 0, env=env) as cluster,
    ):
        for own_env in (env_of_w1, env, env):
            cluster.add_worker(start=False).start(own_env)
        cluster.wait_for_workers()
        go_on.set()
        cluster.run(f"COPY ({rows}) TO 's3://lake/t' STORED AS DELTA PARTITIONED BY (part)")
        before = set(table.glob("*/*.parquet"))
        go_on.clear()
        job = cluster.submit(
            f"{declared('s3://lake/t')} MERGE INTO t USING ({source}) s {UPSERT}", options={"task_bytes": 30_000}
        )
        wait_for(lambda: set(table.glob("*/*.parquet")) > before, "the first rewritten file")
        wait_for(w1_is_held.is_set, "w1 to upload a file")
        stage = wait_for(lambda: rewriting_stage(cluster.events(job), "w1"), "the events to show that")
        node = cluster.workers["w1"] if victim == "worker" else cluster.coordinator
        node.process.kill()
        assert node.process.wait() == -9 and job.client.running and deltalake.DeltaTable(table).version() == 0
        go_on.set()
        node.start()
        events = job.wait().events
    if victim == "worker":
        assert events.of("task_stopped", stage=stage, worker="w1")
    else:
        [resumed] = events.of("job_resumed")
        assert events.index(events.of("task_finished", stage=stage)[-1]) > events.index(resumed)
    after, merged = deltalake.DeltaTable(table).to_pyarrow_table(), range(0, 2 * count, 7)
    assert sorted(after["id"].to_pylist()) == sorted({*range(count), *merged})
    assert sorted(after.filter(pc.field("n") != 1)["id"].to_pylist()) == list(range(0, count, 7))
    assert pc.max(after["n"]).as_py() == 2 and deltalake.DeltaTable(table).version() == 1


@pytest.mark.parametrize("victim", ["worker", "coordinator"])
def test_a_loss_while_files_are_rewritten_in_a_folder(tmp_path, victim):
    """Here a kill leaves half-written files. But nothing holds the job up, so the kill may come too late."""
    table, count = tmp_path / "t", 400_000
    rows = f"SELECT value AS id, value % 50 AS part, 1 AS n FROM range({count})"
    source = f"SELECT value AS id, value % 50 AS part, 1 AS n FROM range(0, {2 * count}, 7)"
    with Cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run(f"COPY ({rows}) TO '{table}' STORED AS DELTA PARTITIONED BY (part)")
        before = set(table.glob("*/*.parquet"))
        job = cluster.submit(
            f"{declared(table)} MERGE INTO t USING ({source}) s {UPSERT}", options={"task_bytes": 30_000}
        )
        wait_for(lambda: set(table.glob("*/*.parquet")) > before, "the first rewritten file")
        node = cluster.workers["w1"] if victim == "worker" else cluster.coordinator
        node.process.kill()
        node.start()
        job.wait()
    after, merged = deltalake.DeltaTable(table).to_pyarrow_table(), range(0, 2 * count, 7)
    assert sorted(after["id"].to_pylist()) == sorted({*range(count), *merged})
    assert sorted(after.filter(pc.field("n") != 1)["id"].to_pylist()) == list(range(0, count, 7))
    assert pc.max(after["n"]).as_py() == 2 and deltalake.DeltaTable(table).version() == 1
