"""The nightly job while nodes are lost, with the shipped timeouts.

Unlike the fault tests, nothing is paused here: victims and times come from a seed, the times evenly over a calm
run's duration. A replacement joins 10 s after each loss. CPU is the kernel's count for the workers, victims included.
"""

import contextlib
import heapq
import itertools
import json
import math
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import time

import psutil
from faults import Lineage, Network
from faults.catalog import REPLACEMENT_S
from faults.sickness import give_fallible_disk
from harness import Cluster, assert_same_rows, job_files, read_delta
from harness.processes import PROGRAMS

from .bench import NO_BROADCAST, Runs, peak_mib, print_table

NOTICE_S = 3
SOAK_PERIODS = 12
# Where `faults` leaves what `predictions` needs.
LAST_FAULTS = "last-faults"


class Run:
    """A cluster, and the faults that are due to strike it. Only the named victims can be lost silently or be sick.

    `work` is a script, the folder of its input and its answer. By default it is the nightly job.
    """

    def __init__(self, bench, workers, victims=(), fallible_disks=False, work=None, **cluster):
        self.bench = bench
        work = work or (job_files("nightly"), bench.dataset().folder, bench.answer(bench.dataset(), "nightly"))
        self.script, self.input, self.expected = work
        self.struck = 0
        self._setting = workers, set(victims), fallible_disks, cluster
        self._due, self._numbers, self._cpu_s = [], itertools.count(), {}

    def __enter__(self):
        workers, victims, fallible_disks, settings = self._setting
        with contextlib.ExitStack() as stack:
            self.scratch = stack.enter_context(self.bench.scratch())
            self.output = self.scratch / "out"
            self.parameters = {"input": self.input, "output": self.output}
            self.network = None
            if not Network.why_unavailable():
                self.network = stack.enter_context(Network(lambda name: name.startswith("c") or name in victims))
            start = time.monotonic()
            self.cluster = stack.enter_context(Cluster(self.scratch, 0, network=self.network, **settings))
            for _ in range(workers):
                node = self.cluster.add_worker(start=False)
                if fallible_disks and node.name in victims:
                    give_fallible_disk(node)
                node.start()
            self.cluster.wait_for_workers()
            self.join_s = time.monotonic() - start
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_):
        self._stack.close()

    def after(self, seconds, action, *arguments):
        heapq.heappush(self._due, (time.monotonic() + seconds, next(self._numbers), action, arguments))

    def job(self, patience_s=math.inf, **options):
        """Runs the job while the faults come due, checks it, and returns its figures.

        With `patience_s`, a job that has failed or not ended by then is no error, and its wall time is infinite.
        """
        workers_before, coordinators_before = (
            self._cpu_of(self.cluster.workers.values()),
            self._cpu_of(self.cluster.coordinators),
        )
        start = time.monotonic()
        job = self.cluster.submit(self.script, parameters=self.parameters, options=NO_BROADCAST | options)
        while job.client.running and time.monotonic() < start + patience_s:
            while self._due and self._due[0][0] <= time.monotonic():
                *_, action, arguments = heapq.heappop(self._due)
                action(*arguments)
            time.sleep(0.005)
        figures = {
            "wall": time.monotonic() - start,
            "cpu": self._cpu_of(self.cluster.workers.values()) - workers_before,
            "coordinator_cpu": self._cpu_of(self.cluster.coordinators) - coordinators_before,
            "struck": self.struck,
        }

        if patience_s < math.inf and (job.client.running or job.client.wait()):
            print(job.client.output()[-300:], file=sys.stderr)
            figures["wall"] = math.inf
            events = self.events = self.cluster.events(job)
        else:
            events = self.events = job.wait().events
            assert_same_rows(self.expected, read_delta(self.output))
        assert not (violations := Lineage(events).violations()), violations[:3]
        figures["tasks"] = sum(len(stage["tasks"]) for stage in events.stages().values())
        figures["reruns"] = len(events.reruns())
        figures["output_lost"] = len(events.of("task_started", reason="output_lost"))
        # An attempt that was interrupted reports no CPU, so the one that replaces it counts here in its place.
        figures["redone_cpu"] = sum(e["cpu_ms"] for e in events.of("task_finished") if e["attempt"] > 1) / 1000
        print(figures, file=sys.stderr)
        return figures

    def _cpu_of(self, nodes):
        """It counts their earlier processes too. The kernel knows a dead one's time until we wait for it."""
        for node in nodes:
            known = self._cpu_s.setdefault(node, {})
            known[node.process] = max(known.get(node.process, 0), node.process.cpu_s())
        return sum(sum(self._cpu_s[node].values()) for node in nodes)

    def _end(self, node):
        self._cpu_of([node])
        node.process.kill()

    def kill(self, name):
        self.struck += 1
        self._end(self.cluster.workers[name])
        self.after(REPLACEMENT_S, self.cluster.add_worker)

    def lose(self, name):
        """Silently, if there are namespaces."""
        if self.network:
            self.network.isolate(self.cluster.workers[name])
        self.kill(name)

    def give_notice(self, name):
        self.struck += 1
        self.cluster.workers[name].process.signal(signal.SIGTERM)
        self.after(NOTICE_S, self._end, self.cluster.workers[name])
        self.after(NOTICE_S + REPLACEMENT_S, self.cluster.add_worker)

    def kill_coordinator(self, _):
        self.struck += 1
        self._end(self.cluster.coordinator)

    def restart_coordinator(self, _):
        self.kill_coordinator(_)
        self.after(1, self.cluster.coordinator.start)


def draw(seed, workers, losses, duration_s):
    """Each victim's name and time."""
    generator = random.Random(seed)
    return {
        f"w{number}": generator.uniform(0, duration_s) for number in generator.sample(range(1, workers + 1), losses)
    }


def say_how_workers_are_lost():
    if reason := Network.why_unavailable():
        print(f"Workers are killed here, not lost silently: {reason}.\n")


# For each fault: what strikes, and the limits on wall time (factor, seconds) and on CPU.
FAULTS = {
    "Silent loss": (Run.lose, (1.25, 12), 1.2),
    "Process killed": (Run.kill, (1.25, 3), 1.2),
    "SIGTERM, gone 3 s later": (Run.give_notice, (1.25, 3), 1.1),
    "Coordinator killed, back 1 s later": (Run.restart_coordinator, (1, 10), 1.15),
    "Coordinator gone, standby waiting": (Run.kill_coordinator, (1, 20), 1.15),
}


def faults(bench):
    """The nightly job with 3 of 16 workers lost, or the coordinator. The worst seed is held against the calm median."""
    names = bench.chosen(FAULTS)
    if Network.why_unavailable() and "Silent loss" in names:
        print(f"No silent loss: {Network.why_unavailable()}.\n")
        names.remove("Silent loss")

    def run(name, seed=0, duration_s=0):
        losses = 0 if name == "None" else 1 if "Coordinator" in name else max(bench.cores * 3 // 16, 1)
        victims = draw(seed, bench.cores, losses, duration_s)
        with Run(bench, bench.cores, victims, coordinators=1 + ("standby" in name), memory="4GiB") as run:
            for victim, seconds in victims.items():
                run.after(seconds, FAULTS[name][0], run, victim)
            figures = run.job()
            if name == "None":
                (kept / f"calm-{seed}.jsonl").write_text("".join(f"{json.dumps(event)}\n" for event in run.events))
            return figures | {"times_ms": [round(seconds * 1000) for seconds in victims.values()]}

    kept = bench.data / LAST_FAULTS
    shutil.rmtree(kept, ignore_errors=True)
    kept.mkdir()
    runs = {name: Runs() for name in ["None", *names]}
    for seed in range(bench.seeds):
        runs["None"].append(run("None"))
        for name in names:
            runs[name].append(run(name, seed, runs["None"].median("wall")))
    (kept / "runs.json").write_text(json.dumps(runs))

    calm_s, calm_cpu_s = runs["None"].median("wall"), runs["None"].median("cpu")
    rows = []
    for name, own in runs.items():
        row = {"Fault": name, "Faults that struck": own.every("struck", 0), "Wall s": own.every("wall")}
        row |= {
            "CPU s": own.every("cpu", 1),
            "Of redone tasks": own.every("redone_cpu", 1),
            "Reruns": own.every("reruns", 0),
            "Of lost output": own.every("output_lost", 0),
        }
        row |= {"Worst wall s (limit)": "", "Worst CPU / calm (limit)": f"{own.worst('cpu') / calm_cpu_s:.2f}", "Met": ""}
        if name in FAULTS:
            strike, (factor, extra_s), most_cpu = FAULTS[name]
            most_s, cpu = factor * calm_s + extra_s, own.worst("cpu") / calm_cpu_s
            met = (
                own.worst("wall") <= most_s
                and cpu <= most_cpu
                and not (strike is Run.give_notice and own.worst("output_lost"))
            )
            row["Worst wall s (limit)"] = f"{own.worst('wall'):.2f} ({most_s:.2f})"
            row["Worst CPU / calm (limit)"] = f"{cpu:.2f} ({most_cpu})"
            row["Met"] = "not shown: the job ended first" if not own.worst("struck") else "yes" if met else "**no**"
        rows.append(row)
    print_table(rows)


SIMULATED = {"None": "killed", "Silent loss": "silent", "Process killed": "killed", "SIGTERM, gone 3 s later": "notice"}


def predictions(bench):
    """The simulator against the last run of `faults`. It sees the calm runs' events, and the times of the losses."""
    kept = bench.data / LAST_FAULTS
    assert (kept / "runs.json").exists(), "run `faults` first"
    measured, rows = json.loads((kept / "runs.json").read_text()), []
    for name in [name for name in SIMULATED if name in measured]:
        lines = "".join(f"{SIMULATED[name]} {' '.join(map(str, run['times_ms']))}\n" for run in measured[name])
        by_calm_run = [
            subprocess.check_output([PROGRAMS / "simulate", "predict", events], input=lines, text=True)
            for events in kept.glob("calm-*.jsonl")
        ]
        predicted = [
            statistics.mean(int(line.split()[0]) for line in of_seed) / 1000
            for of_seed in zip(*map(str.splitlines, by_calm_run))
        ]
        walls = [run["wall"] for run in measured[name]]
        mean, worst = sum(predicted) / sum(walls), max(predicted) / max(walls)
        rows.append(
            {
                "Fault": name,
                "Predicted wall s": ", ".join(f"{wall:.2f}" for wall in predicted),
                "Measured": ", ".join(f"{wall:.2f}" for wall in walls),
                "Mean / mean": mean,
                "Worst / worst": worst,
                "Within 20%": "yes" if max(abs(mean - 1), abs(worst - 1)) <= 0.2 else "**no**",
            }
        )
    print_table(rows)


def many_workers(bench, workers, victims, **options):
    """One row of a table. These workers outnumber the cores, so they may use all of them, and little memory."""
    bench.pin(everywhere=True)
    with Run(bench, workers, victims, memory="512MiB") as run:
        for victim, seconds in victims.items():
            run.after(seconds, run.lose, victim)
        watched = [node for node in run.cluster.workers.values() if node.name not in victims][:10]
        open_files = []

        def watch():
            open_files.extend(psutil.Process(node.process.pid).num_fds() for node in watched)
            run.after(0.2, watch)

        watch()
        figures = run.job(**options)
        return {
            "Workers": workers,
            "Lost": figures["struck"],
            "Start and join, s": run.join_s,
            "Wall s": figures["wall"],
            "Workers' CPU s": figures["cpu"],
            "Tasks": figures["tasks"],
            "Reruns": figures["reruns"],
            "Coordinator's cores": figures["coordinator_cpu"] / figures["wall"],
            "Coordinator's peak MiB": round(peak_mib(run.cluster.coordinator.process)),
            "Most open files of 10 workers": max(open_files),
        }


def stress(bench):
    """A fifth of the workers lost during the nightly job, half of them at once."""
    say_how_workers_are_lost()
    rows = []
    for seed in range(bench.repeats):
        rows.append(many_workers(bench, bench.stress, {}))
        victims = draw(seed, bench.stress, bench.stress // 5, rows[-1]["Wall s"])
        together = list(victims)[: len(victims) // 2]
        rows.append(many_workers(bench, bench.stress, victims | {name: victims[together[0]] for name in together}))
    print_table(rows)


def crowd(bench):
    """The nightly job on hundreds of worker processes with `partitions=2000`, calm and with 30 lost."""
    say_how_workers_are_lost()
    rows = []
    for seed, workers in itertools.product(range(bench.repeats), bench.crowd):
        rows.append(many_workers(bench, workers, {}, partitions=2000))
        victims = draw(seed, workers, min(30, workers // 5), rows[-1]["Wall s"])
        rows.append(many_workers(bench, workers, victims, partitions=2000))
    print_table(rows)


def holdings(cluster):
    """What a cluster holds between jobs. A figure that keeps growing is a leak."""

    def disk_mib(folder):
        sizes = []
        for parent, _, names in os.walk(folder):
            for name in names:
                with contextlib.suppress(FileNotFoundError):
                    sizes.append(os.path.getsize(os.path.join(parent, name)))
        return sum(sizes) / 2**20

    nodes = [node for node in cluster.workers.values() if node.running]
    workers = [psutil.Process(node.process.pid) for node in nodes]
    coordinator = psutil.Process(cluster.coordinator.process.pid)
    return {
        "Coordinator's MiB": cluster.coordinator.process.resident_bytes() >> 20,
        "Its open files": coordinator.num_fds(),
        "State MiB": disk_mib(cluster.state),
        "Largest worker's MiB": max(node.process.resident_bytes() for node in nodes) >> 20,
        "Most open files": max(worker.num_fds() for worker in workers),
        "Workers' folders, MiB": sum(disk_mib(node.folder) for node in nodes),
    }


def soak(bench):
    """Nightly jobs back to back on one cluster that loses 5% of its workers an hour."""
    say_how_workers_are_lost()
    bench.pin(everywhere=True)
    duration_s = bench.soak_minutes * 60
    victims = draw(0, bench.stress, max(round(bench.stress * 0.05 * duration_s / 3600), 1), duration_s)
    with Run(bench, bench.stress, victims, memory="512MiB") as run:
        for victim, seconds in victims.items():
            run.after(seconds, run.lose, victim)
        rows, start = [], time.monotonic()
        for period in range(1, SOAK_PERIODS + 1):
            jobs = Runs([run.job()])
            while time.monotonic() < start + duration_s * period / SOAK_PERIODS:
                jobs.append(run.job())
            row = {
                "Minute": round((time.monotonic() - start) / 60),
                "Jobs": len(jobs),
                "Lost so far": run.struck,
                "Reruns": sum(job["reruns"] for job in jobs),
                "Median wall s": jobs.median("wall"),
                "Median CPU s": jobs.median("cpu"),
            }
            # Workers delete a job's files just after its client has heard of the commit.
            time.sleep(1)
            rows.append(row | holdings(run.cluster))
            print(rows[-1], file=sys.stderr)
    print_table(rows)
