"""A store that is slow, but answers, keeps no outcome from being told."""

import json
import threading

import psutil
from faults.imitation import Imitation
from harness.processes import wait_for
from harness.warehouse import with_warehouse


def test_a_cancel_is_confirmed_on_a_slow_store(tmp_path, s3):
    s3.bucket("bucket")
    with with_warehouse(tmp_path, "s3://bucket/wh", workers=1, env=s3.env) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("INSERT INTO t SELECT 1 // value FROM range(2)", id="load", code=1)
        s3.misbehave(delay_ms=500)
        cancel = cluster.command("cancel", "load", check=False)
        assert cancel.returncode == 0, cancel.stderr


def test_a_cancel_waits_for_a_script_that_is_slow_to_be_read(tmp_path):
    with with_warehouse(tmp_path, tmp_path / "wh", workers=1) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        planners = psutil.Process(cluster.coordinator.process.pid).children()
        for planner in planners:
            planner.suspend()
        try:
            job = cluster.submit("INSERT INTO t VALUES (1)", id="load")
            # `reweave jobs` asks the tables, and could take the suspended planner before the job does.
            wait_for(lambda: any(it["id"] == "load" for it in json.loads(cluster.get("/api/jobs"))), "the job")
            threading.Timer(8, lambda: [planner.resume() for planner in planners]).start()
            cancel = cluster.command("cancel", "load", check=False)
        finally:
            for planner in filter(psutil.Process.is_running, planners):
                planner.resume()
        assert cancel.returncode == 0, cancel.stderr
        job.wait(1)


def test_a_cancel_gives_up_on_a_store_that_hangs(tmp_path, s3):
    s3.bucket("bucket")
    with with_warehouse(tmp_path, "s3://bucket/wh", workers=1, env=s3.env) as cluster:
        cluster.run("CREATE TABLE t (n BIGINT)")
        cluster.run("INSERT INTO t SELECT 1 // value FROM range(2)", id="load", code=1)
        s3.process.pause()
        try:
            assert cluster.command("cancel", "load", check=False).returncode == 75
        finally:
            s3.process.resume()


def test_the_former_tables_of_a_name_are_asked_side_by_side(tmp_path, s3):
    def meet_another(request):
        if request.command == "HEAD" and "stake-" in request.key and any(it in request.key for it in former):
            try:
                pair.wait(3)
            except threading.BrokenBarrierError:
                pair.reset()
            else:
                met.set()

    bucket, pair, met = s3.bucket("bucket"), threading.Barrier(2), threading.Event()
    with (
        Imitation(s3.address) as store,
        with_warehouse(tmp_path, "s3://bucket/wh", workers=1, env=store.env) as cluster,
    ):
        for statement in ["CREATE TABLE t (n BIGINT)", "DROP TABLE t"] * 2:
            cluster.run(statement)
        former = [it.name for it in (bucket / "wh/tables").iterdir()]
        cluster.run("CREATE TABLE t (n BIGINT)")
        store.rule = meet_another
        cluster.run("INSERT INTO t SELECT 1 // value FROM range(2)", id="load", code=1)
        assert met.is_set()
        met.clear()
        cluster.command("cancel", "load", "--patience", "60s")
        assert met.is_set()
