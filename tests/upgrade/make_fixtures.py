"""Has a released program leave a table and a `--state` in each of several scenes, and packs them for the tests.

    cd tests && REWEAVE=/path/to/that/reweave ../.venv/bin/python -m upgrade.make_fixtures COMMIT [SCENE ...]

A `--state` holds absolute locations, so the data is in buckets, which any server can take over. A job pins its input by
size and time, so that has a fixed time.
"""

import contextlib
import os
import shutil
import sys
import tarfile
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.proxy import proxy_before
from harness import S3, Cluster, free_address, wait_for
from harness.backups import copy_state
from harness.commits import append_as_another_program, crash_at, wait_for_state

ID = "monday"
SCRIPT = "COPY (SELECT who FROM 's3://data/in/') TO 's3://data/t' STORED AS DELTA OPTIONS ('mode' 'append')"
ROWS = ["job0", "job1"]
# The rows of the first are kept in the list of its parts, and those of the second in files of their own.
QUERIES = {"small": "SELECT 7 AS n", "large": "SELECT value % 7 AS n FROM range(100000)"}
TABLES = ["old", "new"]


def date_the_input(folder):
    for file in folder.glob("s3/data/in/*"):
        os.utime(file, (1_700_000_000,) * 2)


class Apart:
    """A successor tries the addresses in the job log, so these are ones at which no test listens."""

    server_arguments = ()

    def place(self, name):
        return free_address("127.0.0.99"), []


class Scene:
    """A cluster without workers, whose requests pass `rule`, and in which the job is queued."""

    def __init__(self, folder, table, stack):
        self.rule = lambda method, path: None
        s3 = stack.enter_context(S3(folder / "s3"))
        self.table, self.input = s3.bucket("data") / "t", s3.bucket("data") / "in"
        self.input.mkdir()
        for who in ROWS:
            (self.input / f"{who}.csv").write_text(f"who\n{who}\n")
        date_the_input(folder)
        append_as_another_program(self.table, times=table == "old")
        self.version = int(table == "old")
        env = stack.enter_context(proxy_before(s3, lambda method, path, _: self.rule(method, path)))
        self._is_over = threading.Event()
        stack.callback(self._is_over.set)
        self.cluster = stack.enter_context(Cluster(folder, 0, env=env, network=Apart()))
        self.job = self.cluster.submit(SCRIPT, id=ID, options={"task_bytes": 9}, cwd="/")
        wait_for_state(self.cluster, self.job, "queued")

    def run_until_crash(self, step):
        self.cluster.coordinator.process.kill()
        self.cluster.coordinator.start(crash_at(step))
        self.cluster.add_worker()
        self.cluster.coordinator.process.wait()

    def swallow(self, wanted_method, ending):
        """Returns an event that tells of the first such request. None of them reaches the store."""
        reached = threading.Event()

        def rule(method, path):
            if method == wanted_method and path.endswith(ending):
                reached.set()
                self._is_over.wait()
                return 503

        self.rule = rule
        return reached

    def cancel(self):
        self.cluster.command("cancel", ID)
        self.job.wait(1)

    def vacuum(self):
        """Takes one of the job's files, which a test may put back from `vacuumed`."""
        (away := self.cluster.folder / "vacuumed").mkdir()
        file = min(self.table.glob("reweave.*"))
        return file.rename(away / file.name)

    def fail_for_a_file(self):
        """A successor misses it, and dies once it has told the table. Then the file is back."""
        self.cluster.coordinator.process.kill()
        is_told = (self.table / f"_delta_log/{len(list(self.table.glob('_delta_log/*.json'))):020}.json").exists
        self.rule = lambda method, path: 503 if is_told() else None
        away = self.vacuum()
        self.cluster.coordinator.start()
        wait_for(is_told, "the next version")
        self.cluster.coordinator.process.kill()
        self.rule = lambda method, path: None
        away.rename(self.table / away.name)

    def idle(self, *ids):
        def newest_entry():
            return int(max(self.cluster.state.glob("log/" + "[0-9]" * 20)).name)

        for id in (ID, *ids):
            wait_for((self.cluster.state / "jobs" / id).exists, "the job to be archived")
        archived = newest_entry()
        wait_for(lambda: newest_entry() > archived + 2, "the log to let go of the job")


# Jobs that have ended


def committed(scene):
    scene.cluster.add_worker()
    scene.job.wait()
    for id, query in QUERIES.items():
        scene.cluster.run(query, id=id, cwd="/")
    assert list(scene.cluster.state.glob("rows/*"))
    scene.idle(*QUERIES)


def failed(scene):
    away = scene.input.rename(scene.input.with_name("away"))
    scene.cluster.add_worker()
    scene.job.wait(1)
    away.rename(scene.input)
    scene.idle()


def failed_twice(scene):
    failed(scene)
    scene.cluster.workers["w1"].process.kill()
    scene.job = scene.cluster.submit(SCRIPT, id=ID, arguments=["--retry"], cwd="/")
    wait_for_state(scene.cluster, scene.job, "queued", "running")
    failed(scene)
    # The first run's record passes for the second's until that is archived.
    time.sleep(30)


def cancelled(scene):
    scene.cancel()
    scene.idle()


def aborted(scene):
    after_abort(scene)
    scene.cluster.coordinator.start()
    scene.job.wait(1)
    scene.idle()


def undone(scene):
    after_undo(scene)
    scene.cluster.coordinator.start()
    assert "undone" in scene.job.wait(1).stderr
    scene.idle()


# Jobs that are live


def queued(scene):
    pass


def running(scene):
    reached = scene.swallow("GET", f"{ROWS[1]}.csv")
    scene.cluster.add_worker(), scene.cluster.add_worker()
    assert reached.wait(120)
    wait_for(lambda: scene.cluster.events(scene.job).of("task_finished"), "one task to finish")


def before_intent(scene):
    scene.run_until_crash("before_intent")


def after_intent(scene):
    scene.run_until_crash("after_intent")


def commit_sent(scene):
    reached = scene.swallow("PUT", ".json")
    scene.cluster.add_worker()
    assert reached.wait(120)


def after_commit(scene):
    scene.run_until_crash("after_commit")


def after_log(scene):
    scene.run_until_crash("after_log")


def after_abort(scene):
    commit_sent(scene)
    scene.fail_for_a_file()


def after_undo(scene):
    after_commit(scene)
    scene.fail_for_a_file()


def broken(scene):
    """The commit lacks a file, and was never undone."""
    after_commit(scene)
    scene.vacuum()
    reached = scene.swallow("PUT", f"{scene.version + 1:020}.json")
    scene.cluster.coordinator.start()
    assert reached.wait(120)


def cancelling(scene):
    scene.rule = lambda method, path: 403
    assert scene.cluster.command("cancel", ID, check=False).returncode == 75


def backup_before_cancel(scene):
    copy_state(scene.cluster)
    scene.cancel()
    scene.cluster.coordinator.process.kill()
    shutil.rmtree(scene.cluster.state)
    (scene.cluster.folder / "saved-state").rename(scene.cluster.state)


SCENES = [committed, failed, cancelled, aborted, undone, queued, running, before_intent, after_intent, commit_sent]
SCENES += [after_commit, after_log, after_abort, after_undo, broken, cancelling, backup_before_cancel, failed_twice]


def play(root, scene, table):
    folder = root / f"{scene.__name__}-{table}"
    with contextlib.ExitStack() as stack:
        scene(Scene(folder, table, stack))
    return folder


def main(release, *names):
    chosen = [(scene, table) for scene in SCENES if scene.__name__ in names or not names for table in TABLES]
    with tempfile.TemporaryDirectory() as root, ThreadPoolExecutor(4) as pool:
        folders = list(pool.map(lambda case: play(Path(root), *case), chosen))
        with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz"), "w:xz") as archive:
            for kept in (folder / name for folder in folders for name in ("s3", "state", "vacuumed")):
                if kept.exists():
                    archive.add(kept, kept.relative_to(root))


if __name__ == "__main__":
    main(*sys.argv[1:])
