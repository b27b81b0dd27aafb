"""One job on a cluster of its own, with harm done to it at chosen moments.

Until the last fault has struck, the job moves in lockstep: the workers run while the coordinator is paused, then the
coordinator while the workers are. Workers can only finish what they were given, so the job cannot slip past a moment,
however loaded the machine is, and a fault strikes the state that the events show. The pauses are far shorter than
any timeout. `finish` lets everything run freely.
"""

import contextlib
import heapq
import itertools
import random
import re
import shutil
import time
from pathlib import Path

import deltalake
import pyarrow as pa
from harness import S3, Cluster, Events, assert_same_rows, job_files
from harness.commits import versions_of
from harness.processes import PATIENCE_S

from . import disks
from .lineage import Lineage
from .network import Network
from .reader import Reader
from .sickness import give_fallible_disk

PREVIOUS = pa.table({"previous": [1, 2, 3]})
# Many tasks in every stage, and the hot hub split, on a small input.
OPTIONS = {"broadcast_limit": 0, "task_bytes": 400_000}
STEP_S = 0.01
REDEFINE = "OPTIONS ('overwrite_schema' 'true')"
# For a coordinator that has just been woken to read its sockets.
WAKING_S = 0.03


class Trial:
    """Runs `job` on `data`, or else `script`, whose table `check` judges. Other arguments go to the `Cluster`.

    `namespaces` gives each node a host and a small disk of its own. `s3` puts input, output and job log on a server.
    `fallible_disks` lets the workers' disks be made slow or hung.
    """

    def __init__(
        self,
        folder,
        data,
        seed=0,
        *,
        job="nightly",
        script=None,
        check=None,
        options=None,
        previous=PREVIOUS,
        workers=4,
        namespaces=False,
        s3=False,
        fallible_disks=False,
        **cluster,
    ):
        self.folder, self.data = Path(folder), data
        self.random = random.Random(seed)
        # The previous table has other columns, so that a mixture of the two could not pass for either.
        script = script or "".join(file.read_text() for file in job_files(job))
        self.script = re.sub(r"(AS DELTA( PARTITIONED BY \(.*\))?);?\s*$", rf"\1 {REDEFINE}", script)
        self.check = check or (lambda table: assert_same_rows(data.answer(job), table))
        self.options = OPTIONS | (options or {})
        self.fallible_disks = fallible_disks
        self.previous = previous
        self._setting = workers, namespaces, s3, cluster

        self.story = []
        self._lines_seen, self.events, self.lineage = "", None, None
        # The workers that a fault has struck, and of those the ones that may be declared lost.
        self.victims, self.mortal = set(), set()
        self.full_disks = set()
        # The workers that have a bad link to a victim. Nobody can tell which end of such a link is at fault.
        self.far_ends = set()
        # The victims whose only fault is one stall that must be waited out.
        self.briefly_stalled = set()
        self.attempts_may_fail = self.coordinator_was_away = False
        # The nodes that a fault keeps paused.
        self.held = set()
        self._proofs, self.timers, self._timer_numbers = [], [], itertools.count()

    def __enter__(self):
        workers, namespaces, s3, settings = self._setting
        with contextlib.ExitStack() as stack:
            self.network = stack.enter_context(Network()) if namespaces else None
            self.s3, self.output = None, self.folder / "out"
            self.parameters = {"input": self.data.folder, "output": self.output}
            if s3:
                self.s3 = stack.enter_context(S3(self.folder / "s3", Network.own_host if namespaces else "127.0.0.1"))
                shutil.copytree(self.data.folder, self.s3.root / "input")
                self.s3.bucket("state")
                self.output = self.s3.bucket("output") / "table"
                self.parameters = {"input": "s3://input", "output": "s3://output/table"}
                settings = {"state": "s3://state/log", "env": self.s3.env, **settings}

            self.cluster = stack.enter_context(Cluster(self.folder, 0, network=self.network, **settings))
            for _ in range(workers):
                self.add_worker()
            self.cluster.wait_for_workers()
            deltalake.write_deltalake(self.output, self.previous)
            self.reader = stack.enter_context(Reader(self.output))
            self._stack = stack.pop_all()
        return self

    def __exit__(self, kind, *_):
        self._stack.close()
        if kind:
            print(f"The logs are in {self.folder}.", *self.story, sep="\n")

    # Moving the job

    def count_tasks(self):
        """How many tasks the job has, from a run without faults into another table."""
        parameters = self.parameters | {"output": f"{self.parameters['output']}-calm"}
        return len(Lineage(self.cluster.run(self.script, parameters=parameters, options=self.options).events).tasks)

    def start(self, share=None):
        """Submits the job, and stops it when that share of its tasks have finished, or else at once."""
        self.all_tasks = share is not None and self.count_tasks()
        self._pause(self.cluster.workers.values())
        self.job = self.cluster.submit(self.script, parameters=self.parameters, options=self.options)
        self.advance_until(lambda: self.events, "the job to be accepted")
        if share:
            self.advance_to(share)

    def advance_to(self, share):
        self.advance_until(lambda: self.lineage.finished_tasks() >= share * self.all_tasks, f"{share:.0%} of the tasks")

    def advance_until(self, condition, what):
        """Returns the first true value of `condition()`, with the workers paused."""
        deadline = time.monotonic() + PATIENCE_S
        while not (self._look() and (value := condition())):
            assert self.job.client.running, f"the job ended before {what}:\n{self.job.client.output()[-3000:]}"
            assert time.monotonic() < deadline, f"waited {PATIENCE_S} s for {what}"
            self._pause(self.cluster.coordinators)
            self._resume(self.cluster.workers.values())
            time.sleep(STEP_S)
            self._pause(self.cluster.workers.values())
            self._resume(self.cluster.coordinators)
            self._ring_timers()
        return value

    def stand_still_until(self, condition, what):
        """Keeps the workers paused, so that the job cannot end first."""
        self.job.client.wait_until(lambda: self._look() and condition(), what)

    def _look(self):
        """Reads the events until they hold still. There are none while no coordinator is active.

        Only the new ones are parsed and replayed, or a job of thousands of tasks would wait minutes for its observer.
        """
        time.sleep(WAKING_S)
        before = None
        while (lines := self.cluster.event_lines(self.job, patience_s=2)) != before:
            before = lines
        if not lines:
            return False
        if not (self.events and lines.startswith(self._lines_seen)):
            self._lines_seen, self.events, self.lineage = "", Events(), Lineage([])
        news = Events.parse(lines[len(self._lines_seen) :])
        self._lines_seen, self.events = lines, Events(self.events + news)
        self.lineage.follow(news)
        return True

    def run_until(self, condition, what):
        """Lets every node run freely, but for those that a fault holds."""
        self._resume([*self.cluster.coordinators, *self.cluster.workers.values()])
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            assert time.monotonic() < deadline, f"waited {PATIENCE_S} s for {what}:\n{self.job.client.output()[-3000:]}"
            self._ring_timers()
            time.sleep(STEP_S / 2)

    def _pause(self, nodes):
        for node in nodes:
            if node.running:
                node.process.pause()

    def _resume(self, nodes):
        for node in nodes:
            if node.running and node not in self.held:
                node.process.resume()

    def _check_workers_live(self):
        for node in self.cluster.workers.values():
            if not node.running and node.name not in self.mortal:
                raise AssertionError(f"{node} exited with {node.process.wait()}:\n{node.process.output()[-3000:]}")

    def _ring_timers(self):
        self._check_workers_live()
        while self.timers and self.timers[0][0] <= time.monotonic():
            heapq.heappop(self.timers)[-1]()

    # For the faults

    def add_worker(self):
        node = self.cluster.add_worker(start=False)
        if self.network:
            node.prefix = [*node.prefix, *disks.for_one_process(node.folder, "128m")]
        if self.fallible_disks:
            give_fallible_disk(node)
        return node.start()

    def healthy_workers(self):
        return [node for node in self.cluster.workers.values() if node.running and node.name not in self.victims]

    def pick_victim(self, least=2, unread=False):
        """Advances until an unharmed worker has the only copy of some outputs that are still needed.

        Returns that worker and those outputs.
        """

        def candidates():
            holdings = [(node, self.lineage.only_copies(node.name, unread)) for node in self.healthy_workers()]
            return [(node, outputs) for node, outputs in holdings if len(outputs) >= least]

        victim, outputs = self.random.choice(self.advance_until(candidates, "a worker to hold needed output"))
        self.victims.add(victim.name)
        self.say(f"{victim} has the only copy of {len(outputs)} needed outputs")
        return victim, outputs

    def hold(self, node):
        self.held.add(node)
        node.process.pause()

    def release(self, node):
        self.held.discard(node)
        node.process.resume()

    def after(self, seconds, action):
        """Never happens if the job ends first."""
        heapq.heappush(self.timers, (time.monotonic() + seconds, next(self._timer_numbers), action))

    def say(self, what):
        self.story.append(f"at event {len(self.events or ())}: {what}")

    def must_show(self, what, proof):
        """A fault counts only if, once the job has ended, `proof(events)` shows that it struck."""
        self._proofs.append((what, proof))

    # The verdict

    def finish(self, code=0):
        """Lets the job end, checks every promise, and returns its `Result`."""
        self.run_until(lambda: not self.job.client.running, "the job to end")
        result = self.job.wait(code)
        self.reader.stop()
        for what, proof in self._proofs:
            assert proof(result.events), f"the fault did not strike: expected {what}"
        self.check_table(commits=int(code == 0))
        assert len(result.events.of("job_committed")) == int(code == 0)
        self.check_reruns(result.events)
        for node in (*self.cluster.coordinators, *self.cluster.workers.values()):
            assert "panicked" not in node.process.output(), f"{node} panicked:\n{node.process.output()[-3000:]}"
        self._check_workers_live()
        return result

    def check_table(self, commits):
        """Exact and atomic: the reader saw the whole previous table, then each whole new one, and nothing else."""
        assert not self.reader.errors, self.reader.errors[:3]
        assert versions_of(self.output) == ["write", "write" if commits else "abort"]
        versions = [version for version, _ in self.reader.seen]
        assert versions == sorted(versions) and versions[-1] == 1
        for version, table in self.reader.seen:
            if version == 0 or not commits:
                assert_same_rows(self.previous, table)
            else:
                self.check(table)

    def check_reruns(self, events):
        """Precise, and no false deaths."""
        lineage = Lineage(events)
        assert not (violations := lineage.violations()), violations[:5]
        assert not events.of("task_started", reason="input_changed")
        assert {event["worker"] for event in events.of("worker_lost")} <= self.mortal
        may_be_excluded = (self.victims - self.briefly_stalled) | self.far_ends
        for event in events.of("worker_suspected"):
            assert not event["detail"] or event["worker"] in may_be_excluded, f"a false alarm: {event}"
        if self.attempts_may_fail:
            return
        excused = {"interrupted": self.victims, "disk_full": self.full_disks}
        for event in lineage.setbacks:
            assert event["worker"] in excused.get(event["cause"], ()), f"a task had to start over: {event}"
        stops = events.of("task_stopped", cause="disk_full")
        found_no_room = {(event["stage"], event["task"]) for event in stops if event["worker"] in self.full_disks}
        for event in events.of("task_started", reason="failed"):
            assert (event["stage"], event["task"]) in found_no_room, f"a task failed: {event}"
