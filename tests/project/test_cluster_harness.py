"""The harness for real machines works, with a namespace for each machine. A fault of its own wastes a whole cluster."""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack, suppress

import pytest
from faults import Network
from harness.processes import PROGRAMS, ROOT, wait_for
from harness.servers import send

SCRIPTS = ROOT / "benchmarks" / "cluster"
DATA = ["--scans", "1e6", "--seed", "3"]
HEAD, STORES, WORKERS, SPARE = 0, [1, 2], [3, 4], 5

pytestmark = pytest.mark.skipif(bool(Network.why_unavailable()), reason=str(Network.why_unavailable()))


class Machines:
    def __init__(self, folder, stack):
        self.folder, self.stack, self.results = folder, stack, folder / "results" / "only"
        network = stack.enter_context(Network())
        # Hosts are numbered from 1, and machines from 0, so these are 10.0.1.10 and those after it.
        self.entrances = [network.place(f"host{number}")[1] for number in range(9 + SPARE + 1)][9:]
        self.builds = folder / "builds"
        self.builds.mkdir()
        (self.builds / "test-s3").symlink_to(PROGRAMS / "test-s3")
        (self.builds / "reweave-new").symlink_to(PROGRAMS / "reweave")

    def start(self, *trials):
        reference = self.folder / "hubs.json"
        answers = [sys.executable, SCRIPTS / "answers.py", *DATA, "--hubs", "40", "--dir", self.folder / "reference"]
        reference.write_bytes(subprocess.check_output([*answers, "--reweave", PROGRAMS / "reweave"]))
        command = [sys.executable, "-B", SCRIPTS / "node.py", *DATA, "--stores=2", "--workers=2", "--spare"]
        command += ["--hosts=10.0.1.1{}", "--network=10.0.0.0/16", "--memory-mib=512", "--reference", reference]
        command += ["--builds", self.builds, "--generator=new", "--results", self.results.parent, "--run=only", *trials]
        self.nodes = []
        for index, enter in enumerate(self.entrances):
            own = [f"--index={index}", "--dir", self.folder / str(index)]
            self.nodes.append(self.stack.enter_context(subprocess.Popen([*enter, *command, *own], process_group=0)))
            self.stack.callback(self.signal, index, signal.SIGTERM)

    def signal(self, index, number):
        with suppress(ProcessLookupError):
            os.killpg(self.nodes[index].pid, number)

    def hold_the_scan(self, store):
        """Slows a store, whose files would then take minutes, and returns once tasks have started."""

        def ask(index, port, method, target):
            with suppress(OSError):
                return send(f"10.0.1.1{index}:{port}", method, target)[2]

        wait_for(lambda: ask(store, 9000, "POST", "/_faults?bandwidth=0.1"), "the store")
        wait_for(lambda: b"task_started" in (ask(HEAD, 7000, "GET", "/api/jobs/only-0/events") or b""), "a task")

    def report(self, trial):
        return (self.results / f"{trial}.md").read_text()


@pytest.fixture
def machines(tmp_path):
    with ExitStack() as stack:
        yield Machines(tmp_path, stack)


def test_a_trial_outlives_a_store(machines):
    machines.start("new")
    machines.hold_the_scan(STORES[0])
    machines.signal(STORES[0], signal.SIGKILL)

    assert [machines.nodes[index].wait() for index in [HEAD, STORES[1], *WORKERS]] == [0] * 4
    assert "input complete ok; totals ok; ranks ok; hubs [40] against DuckDB ok" in machines.report(0)


def test_a_stopped_trial_keeps_its_record(machines):
    machines.start("new")
    machines.hold_the_scan(STORES[0])
    (machines.results / "stop").touch()

    assert machines.nodes[HEAD].wait() == 0
    assert "FAILED with exit code stopped" in machines.report(0)
    events = subprocess.check_output(["tar", "-xOf", machines.results / "0.tar.gz", "0/events"], text=True)
    assert "task_started" in events


def test_a_machine_may_have_several_workers(machines, capfd):
    machines.start("new,each=2")

    assert machines.nodes[HEAD].wait() == 0
    assert "trial 0 starts on 4 workers" in capfd.readouterr().out
    assert "input complete ok; totals ok; ranks ok; hubs [40] against DuckDB ok" in machines.report(0)
