"""Nodes that a test starts one at a time, each with flags of its own, as an operator would from one folder.

A `Cluster` is the shorter way to nodes that are all alike.
"""

import json
import os
import signal
import subprocess
import urllib.request
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from .command_line import SMALL, command, made, rows, run
from .processes import REWEAVE, accepts_connections, environment, free_address, wait_for
from .s3 import S3


def wait_until(condition, what, seconds=60):
    return wait_for(condition, what, seconds)


def ends(process, seconds):
    with suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.returncode is not None


def exit_code(process, seconds):
    """It is None if the process still runs."""
    ends(process, seconds)
    return process.returncode


def kill(*processes):
    for process in processes:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def pause(process):
    os.killpg(process.pid, signal.SIGSTOP)


def resume(process):
    os.killpg(process.pid, signal.SIGCONT)


class Site(ExitStack):
    """Each process has a log in `folder`, and is killed at the end of the `with` statement."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.processes, self.addresses, self.env = Path(folder), [], [], {}

    def __exit__(self, *_):
        for process in self.processes:
            # Once a process has been waited for, its id may be a stranger's.
            if process.returncode is None:
                with suppress(ProcessLookupError):
                    kill(process)
        super().__exit__(None, None, None)

    def start(self, name, *argv, env=None):
        with open(self.folder / f"{name}.log", "a") as log:
            how = {"cwd": self.folder, "env": environment(self.env | (env or {})), "start_new_session": True}
            self.processes.append(subprocess.Popen(list(map(str, argv)), stdout=log, stderr=log, **how))
        return self.processes[-1]

    def s3(self, *buckets, **how):
        """Serves `folder/s3/BUCKET` to the nodes and clients that start after it."""
        for bucket in buckets:
            made(self.folder / "s3" / bucket)
        self.store = self.enter_context(S3(self.folder / "s3", **how))
        self.env |= self.store.env

    def coordinator(self, *flags, address=None, state=None, env=None):
        address = address or free_address()
        self.addresses += [address] * (address not in self.addresses)
        flags = ["--listen", address, "--state", state or self.folder / "state", *flags]
        process = self.start("coordinator", REWEAVE, "coordinator", *flags, env=env)
        wait_until(lambda: accepts_connections(address) or process.poll() is not None, "the coordinator")
        return process

    def worker(self, name, *flags, env=None):
        slots = [] if "--slots" in flags else ["--slots", 1]
        flags = [*self.target, "--name", name, "--dir", self.folder / name, *slots, *flags]
        return self.start(name, REWEAVE, "worker", *flags, env=env)

    def workers(self, count, *flags):
        """They are named w0, w1 and so on."""
        processes = [self.worker(f"w{number}", *flags) for number in range(count)]
        wait_until(lambda: len(self.ask("workers")) >= count, "the workers")
        return processes

    @property
    def target(self):
        return ["--coordinator", ",".join(self.addresses)]

    def ask(self, *argv):
        """The objects that a command such as `workers` or `events JOB` prints."""
        return [json.loads(line) for line in command(*argv, *self.target, "--json", env=self.env).stdout.splitlines()]

    def run(self, script, *flags, **options):
        return run(self.folder, script, *self.target, *flags, env=self.env, **options)

    def submit(self, job, script, *flags):
        """Starts a client without waiting for it. It writes to `folder/JOB.log`."""
        (path := self.folder / f"{job}.sql").write_text(script)
        return self.start(job, REWEAVE, "run", path, "--job-id", job, "--format", "csv", *self.target, *flags)


@contextmanager
def warehouse(folder, *flags, workers=1):
    with Site(folder) as site:
        site.coordinator("--warehouse", Path(folder) / "warehouse", *flags)
        site.workers(workers, *SMALL)
        yield site


def sql(site, *statements):
    """Runs each as a job of its own, and returns the rows of the last."""
    return [rows(site.run(statement)) for statement in statements][-1]


def query(site, text):
    """Runs the text in `reweave sql`."""
    return rows(command("sql", *site.target, "--format", "csv", "-c", text, env=site.env, cwd=site.folder))


def start_alone(site, job, script, env=None):
    """Starts a run without a cluster."""
    (site.folder / f"{job}.sql").write_text(script)
    flags = ["--job-id", job, "--workers", 1, *SMALL, "--dir", site.folder]
    return site.start(job, REWEAVE, "run", f"{job}.sql", *flags, env=env)


def cancel(site, job):
    return command("cancel", job, *site.target, env=site.env)


def states(site):
    return {job["id"]: job["state"] for job in site.ask("jobs")}


def wait_until_prepared(site, job):
    wait_until(lambda: states(site).get(job) in ("queued", "running"), f"job {job} to be prepared")


def wait_for_worker(site, name, state):
    """A worker that is not listed has the state None."""

    def current():
        return next((it["state"] for it in site.ask("workers") if it["name"] == name), None)

    wait_until(lambda: current() == state, f"{name} to be {state}")


def events(site, job, kind=None, **fields):
    return [it for it in site.ask("events", job) if kind in (None, it["event"]) and fields.items() <= it.items()]


def output_of(site, job):
    return (site.folder / f"{job}.log").read_text()


def role(address):
    with suppress(OSError):
        return json.load(urllib.request.urlopen(f"http://{address}/health", timeout=2))["role"]
