"""A coordinator and workers as real processes, with their folders and logs under one folder."""

import http.client
import json
from pathlib import Path

from .events import Events
from .jobs import Job
from .processes import REWEAVE, Process, accepts_connections, free_address, reweave, wait_for


class Loopback:
    """Puts every node on this machine's own address. The fault runner has a network that can be cut instead."""

    server_arguments = ()

    def place(self, name):
        """The node's address, and what to put before its command."""
        return free_address(), []


class Node:
    """A name, an address and a folder, which outlast the process that is started on them."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        self.address, self.prefix = cluster.network.place(name)
        self.folder = cluster.folder / name
        self.arguments = []
        self.process = None

    @property
    def running(self):
        return self.process is not None and self.process.running

    def start(self, env=None):
        cluster = self.cluster
        arguments = [*self.arguments, "--listen", self.address, *cluster.network.server_arguments]
        command = [*self.prefix, cluster.program, *arguments]
        self.process = Process(command, cluster.folder / f"{self.name}.log", env=cluster.env | (env or {}))
        cluster.processes.append(self.process)
        return self

    def __repr__(self):
        return self.name


class Cluster:
    """Use it in a `with` statement, which waits for the workers to join, and kills every process at its end.

    `env` is for every process, such as `S3.env`. Coordinators after the first are standbys. `program` is what the nodes run.
    """

    def __init__(
        self,
        folder,
        workers=3,
        *,
        coordinators=1,
        slots=1,
        memory="1GiB",
        state=None,
        env=None,
        coordinator_env=None,
        coordinator_arguments=(),
        worker_arguments=(),
        network=None,
        program=REWEAVE,
    ):
        self.folder, self.program = Path(folder), program
        self.env = env or {}
        self.network = network or Loopback()
        self.state = state or self.folder / "state"
        self.processes = []
        self.workers = {}
        self.coordinators = [Node(self, f"c{number}") for number in range(1, coordinators + 1)]
        for node in self.coordinators:
            node.arguments = ["coordinator", "--state", self.state, *coordinator_arguments]
        self.coordinator = self.coordinators[0]
        self.address = ",".join(node.address for node in self.coordinators)
        self._first_workers, self._first_env = workers, coordinator_env
        self._worker_arguments = ["--slots", slots, "--memory", memory, *worker_arguments]

    def __enter__(self):
        try:
            self.coordinator.start(self._first_env)
            self._wait_for_port(self.coordinator)
            for _ in range(self._first_workers):
                self.add_worker()
            self.wait_for_workers()
            for standby in self.coordinators[1:]:
                self._wait_for_port(standby.start())
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in reversed(self.processes):
            process.kill()

    def _wait_for_port(self, node):
        node.process.wait_until(lambda: accepts_connections(node.address), f"{node} to listen")

    def add_worker(self, start=True):
        """Workers are named w1, w2 and so on. It does not wait for the worker to join."""
        node = Node(self, f"w{len(self.workers) + 1}")
        node.arguments = ["worker", "--name", node.name, "--coordinator", self.address, "--dir", node.folder]
        node.arguments += self._worker_arguments
        self.workers[node.name] = node
        return node.start() if start else node

    def wait_for_workers(self):
        """Waits until every worker whose process runs has joined."""
        expected = [node for node in self.workers.values() if node.running]

        def joined():
            for node in (self.coordinator, *expected):
                assert node.running, f"{node} exited:\n{node.process.output()[-3000:]}"
            listed = self.command("workers", "--json", check=False)
            ready = {worker["name"] for worker in Events.parse(listed.stdout) if worker["state"] == "ready"}
            return listed.returncode == 0 and ready >= {node.name for node in expected}

        wait_for(joined, "the workers to join")

    def command(self, *arguments, **how):
        """Such as `cluster.command("status", job.id)`."""
        return reweave(*arguments, "--coordinator", self.address, env=self.env, **how)

    def records(self, *arguments):
        """What a command prints with `--json`."""
        return [json.loads(line) for line in self.command(*arguments, "--json").stdout.splitlines()]

    def submit(self, script, *, arguments=(), env=None, **how):
        """Starts `reweave run` and returns its `Job`, which describes the arguments."""
        arguments = ["--coordinator", self.address, *arguments]
        job = Job(self.folder / "jobs", script, arguments=arguments, env=self.env | (env or {}), **how)
        self.processes.append(job.client)
        return job

    def run(self, script, *, code=0, **how):
        """Runs a script to its end, checks the exit code, and returns its `Result`."""
        return self.submit(script, **how).wait(code)

    query = run

    def get(self, path, patience_s=10, nodes=None):
        """The body that a coordinator answers with, or `None` if none of them can."""
        for node in nodes or self.coordinators:
            if not node.running or node.process.paused:
                continue
            connection = http.client.HTTPConnection(node.address, timeout=patience_s)
            try:
                connection.request("GET", path)
                if (response := connection.getresponse()).status == 200:
                    return response.read().decode()
            except (OSError, http.client.HTTPException):
                continue
            finally:
                connection.close()
        return None

    def event_lines(self, job, patience_s=10):
        """The events of a job so far as text, which is empty while no coordinator knows the job."""
        return self.get(f"/api/jobs/{job.id}/events", patience_s) or ""

    def events(self, job):
        return Events.parse(self.event_lines(job))
