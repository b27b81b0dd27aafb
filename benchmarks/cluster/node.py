"""Generates the input and runs a list of trials. Every machine of the cluster runs it with the same arguments.

Machine 0 is the head, with the coordinator, its log and the output. Then come the stores, the workers and any spare.
Each machine works through its own part of the list. They keep in step by marker objects in S3, which hold only times and
measurements. Every trial has a new coordinator and new workers.
"""

import argparse
import gzip
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from machine import Sampler, Worker
from spare import StoreNames, settle, watch_stores
from trials import Trial
from waiting import PATIENCE_S, S3_PORT, put, request, running, say, wait_for

HERE = Path(__file__).resolve().parent
JOBS = HERE.parents[1] / "jobs"
FIRST_COORDINATOR_PORT = 7000
# All machines together ask the head for a marker at most this often.
POLLS_PER_S = 250
# The unit in which machines share out the generation: about 400 MB of files.
SCANS_PER_PART = 12_000_000
# Once most machines have reported and no further one does for this long, the rest are taken to be gone.
STRAGGLERS_S = 8
PROGRESS_EVERY_S = 30
# The head announces a loss this long before it is due, so that all victims of a wave go together.
CUE_S = 2


def wait_for_most(count, expected):
    """Waits until `count()` reaches `expected`, or is near it and has stopped growing."""
    wait_for(lambda: count() >= 0.8 * expected, timeout_s=PATIENCE_S)
    while (seen := count()) < expected and wait_for(lambda: count() > seen, timeout_s=STRAGGLERS_S):
        pass


class Node:
    def __init__(self, options):
        self.options, self.index, self.folder = options, options.index, options.dir
        self.host, self.head = options.hosts.format(self.index), options.hosts.format(0)
        self.machines = 1 + options.stores + options.workers
        self.first_worker = 1 + options.stores + options.unused
        self.poll_s = max(0.25, self.machines / POLLS_PER_S)
        self.root = self.folder / "s3"
        self.data_set = f"{options.scans}-{options.seed}"
        self.parts_per_store = max(1, options.scans // options.stores // SCANS_PER_PART)
        self.markers = f"http://{self.head}:{S3_PORT}/markers/{options.run}"
        self.spare = options.hosts.format(self.first_worker + options.workers)
        self.gone_stores = f"http://{self.spare}:{S3_PORT}/markers/{options.run}/gone"
        self.generator = [self.program(options.generator), "generate", f"--scans={options.scans}", f"--seed={options.seed}"]

    def store(self, store):
        return f"http://{self.options.hosts.format(1 + store)}:{S3_PORT}"

    def follow_the_spare(self):
        if self.options.spare:
            hosts = [self.options.hosts.format(1 + store) for store in range(self.options.stores)]
            StoreNames(self.folder / "hosts", hosts, self.spare, self.gone_stores, self.poll_s).start()

    def endpoint(self, store):
        return f"http://{StoreNames.of(store)}:{S3_PORT}" if self.options.spare else self.store(store)

    def environment(self, trial):
        stores = [f"in{store}={self.endpoint(store)}" for store in range(self.options.stores)]
        settings = {"REWEAVE_S3_ENDPOINT": ",".join([*stores, f"out=http://{self.head}:{S3_PORT}"])}
        settings |= {"AWS_ACCESS_KEY_ID": "x", "AWS_SECRET_ACCESS_KEY": "x", "AWS_REGION": "us-east-1"}
        return os.environ | settings | {"AWS_ALLOW_HTTP": "true", "REWEAVE_INSECURE": "true"} | trial.environment

    def program(self, build):
        """A build may arrive while the input is being made. Rename it into place."""
        path = self.options.builds / f"reweave-{build}"
        wait_for(path.exists)
        return path

    def coordinator(self, number):
        return f"{self.head}:{FIRST_COORDINATOR_PORT + number}"

    def serve(self, *buckets, maker=()):
        for bucket in buckets:
            (self.root / bucket).mkdir(parents=True, exist_ok=True)
        command = [self.options.builds / "test-s3", "--listen", f"0.0.0.0:{S3_PORT}", "--root", self.root]
        return running([*command, "--", *maker], stdout=subprocess.DEVNULL)

    def read_marker(self, name):
        return json.loads(wait_for(lambda: request(f"{self.markers}/{name}"), self.poll_s))

    def write_marker(self, name, **values):
        put(f"{self.markers}/{name}", json.dumps(values).encode())

    def hand_in(self, number, **measurements):
        put(f"{self.markers}/{number}/samples/{self.index}.json.gz", gzip.compress(json.dumps(measurements).encode()))

    def claim(self, store, part):
        url = f"{self.store(store)}/markers/{self.data_set}/claims/{part}"
        return request(url, "PUT", b"claimed", {"If-None-Match": "*"}) is not None

    def generate(self, store, part, folder):
        """Makes one part of a store's files, and returns their totals. File N belongs to store N modulo the stores."""
        stores, totals = self.options.stores, self.folder / "totals.csv"
        shard = f"{store + stores * part}/{stores * self.parts_per_store}"
        subprocess.run([*self.generator, folder, "--totals", totals, "--shard", shard], check=True, capture_output=True)
        return totals.read_bytes()


class StoreNode(Node):
    def run(self):
        store = self.index - 1
        with self.serve(f"in{store}", "markers") as server:
            self.fill(store)
            for number in range(len(self.options.trials)):
                sampler = Sampler(self.folder, self.options.network)
                sampler.pid = server.pid
                sampler.start()
                self.read_marker(f"{number}/ended")
                self.hand_in(number, samples=sampler.stop())

    def fill(self, store):
        """Makes the parts that no worker claims. A part is complete once its totals are there."""
        folder, done = self.root / f"in{store}" / self.data_set, self.root / "markers" / self.data_set / "totals"
        done.mkdir(parents=True, exist_ok=True)

        def missing():
            return [part for part in range(self.parts_per_store) if not (done / str(part)).exists()]

        self.write_marker(f"unclaimed/{store}")
        for part in missing():
            if self.claim(store, part):
                (done / str(part)).write_bytes(self.generate(store, part, folder))
        request(f"{self.markers}/unclaimed/{store}", "DELETE")
        while (left := missing()) and wait_for(lambda: missing() != left, timeout_s=PATIENCE_S):
            pass
        while parts := missing():
            (done / str(parts[0])).write_bytes(self.generate(store, parts[0], folder))
        for file in folder.glob("*/part-*"):
            settle(file)
        # Otherwise the first trial would share the disk with the writing back.
        os.sync()
        lines = [line for file in done.iterdir() for line in file.read_bytes().splitlines(keepends=True)[1:]]
        put(f"{self.markers}/totals/{store}.csv", b"".join(lines))


class SpareNode(Node):
    def run(self):
        stores = range(self.options.stores)
        maker = [sys.executable, HERE / "spare.py", *self.generator]
        with self.serve("markers", *(f"in{store}" for store in stores), maker=maker):
            for gone in watch_stores([self.store(store) for store in stores]):
                put(self.gone_stores, json.dumps(gone).encode())
                if request(f"{self.markers}/{len(self.options.trials) - 1}/ended"):
                    return


class WorkerNode(Node):
    def run(self):
        self.follow_the_spare()
        me = self.index - self.first_worker
        self.help_to_fill(me % self.options.stores)
        # Machines differ in speed, and a store that was replaced begins empty.
        while (stores := self.read_marker("filling"))["unfilled"]:
            if stores["unclaimed"]:
                self.help_to_fill(random.choice(stores["unclaimed"]))
            time.sleep(self.poll_s)
        self.touch_memory()
        for number, trial in enumerate(self.options.trials):
            shutil.rmtree(self.folder / "worker", ignore_errors=True)
            command = [self.program(trial.build), "worker", "--coordinator", self.coordinator(number)]
            command += ["--slots", "1", "--memory", f"{self.options.memory_mib // trial.each}MiB"]
            self.read_marker(f"{number}/coordinator")
            network = self.options.network
            sampler = Sampler(self.folder, network)
            names = [f"w{me + place * self.options.workers}" for place in range(trial.each)]
            worker = Worker(command, self.environment(trial), names, self.host, self.folder, network, sampler)
            sampler.start()
            worker.start()
            try:
                start = self.read_marker(f"{number}/started")
                faults = trial.draw_faults(self.options.workers, start["calm_s"])
                worker.due = [(start["time"] + fault.after_s, fault.kind) for fault in faults if fault.worker == me]
                for stage in trial.stages_that_lose(self.options.workers, me):
                    threading.Thread(target=self.lose_late_in, args=(number, stage, worker), daemon=True).start()
                self.read_marker(f"{number}/ended")
                samples = sampler.stop()
            finally:
                worker.stop()
            log = worker.log.read_text()[-4000:]
            self.hand_in(number, samples=samples, faults=worker.faults, log=log, name=names[0])

    def lose_late_in(self, number, stage, worker):
        marker = wait_for(lambda: request(f"{self.markers}/{number}/late/{stage}") or worker.stopped.is_set(), 1)
        if marker is not True:
            time.sleep(max(0, json.loads(marker)["time"] - time.time()))
            worker.due.insert(0, (time.time(), "lose"))

    def help_to_fill(self, store):
        """Makes the parts that nobody else has claimed, and then spares the store any further offers of help."""
        made = self.folder / "generated"
        claims = f"{self.store(store)}/markers?list-type=2&prefix={self.data_set}/claims/"
        if (listing := wait_for(lambda: request(claims), timeout_s=PATIENCE_S)) is None:
            return
        claimed = set(map(int, re.findall(rb"claims/(\d+)", listing)))
        for part in reversed(range(self.parts_per_store)):
            if part not in claimed and self.claim(store, part):
                totals = self.generate(store, part, made)
                for file in made.glob("*/part-*"):
                    put(f"{self.store(store)}/in{store}/{self.data_set}/{file.relative_to(made)}", file.read_bytes())
                    file.unlink()
                put(f"{self.store(store)}/markers/{self.data_set}/totals/{part}", totals)
        request(f"{self.markers}/unclaimed/{store}", "DELETE")

    def touch_memory(self):
        """A virtual machine's first use of each page is slow, which would count against the first trial alone."""
        subprocess.run([sys.executable, "-c", f"b'x' * ({self.options.memory_mib} * 9 // 10 << 20)"], check=False)


class HeadNode(Node):
    def run(self):
        self.received = self.root / "markers" / self.options.run
        if self.received.exists():
            sys.exit(f"there has been a run named {self.options.run}, whose markers would mislead the other machines")
        self.results = self.options.results / self.options.run
        self.results.mkdir(parents=True, exist_ok=True)
        self.follow_the_spare()
        with ExitStack() as reports, self.serve("out", "markers"):
            self.wait_for_input()
            walls_s = []
            for number, trial in enumerate(self.options.trials):
                baselines = [n for n in range(number) if self.options.trials[n].is_baseline_of(trial)]
                baseline = baselines[-1] if baselines and not trial.is_calm() else None
                walls_s.append(self.run_trial(number, trial, 0 if baseline is None else walls_s[baseline], baseline))
                # The report is made during the next trial, so that the cluster does not wait for it.
                report = ["nice", sys.executable, HERE / "report.py", self.received, str(number), self.results]
                reports.enter_context(subprocess.Popen(report))
        subprocess.run([sys.executable, HERE / "report.py", self.received, "summary", self.results], check=False)

    def wait_for_input(self):
        """Keeps the workers told which stores still need their help."""
        for second in itertools.count():
            totals = self.received / "totals"
            unfilled = [store for store in range(self.options.stores) if not (totals / f"{store}.csv").exists()]
            unclaimed = [store for store in unfilled if (self.received / "unclaimed" / str(store)).exists()]
            self.write_marker("filling", unfilled=unfilled, unclaimed=unclaimed)
            if not unfilled:
                return
            if second % 30 == 0:
                say(f"generating: {len(unfilled)} stores are not yet full, such as {unfilled[:8]}")
            time.sleep(1)

    def count(self, folder):
        return len(list((self.received / folder).glob("*")))

    def run_trial(self, number, trial, calm_s, baseline):
        name, address = f"{self.options.run}-{number}", self.coordinator(number)
        command = [self.program(trial.build), "coordinator", "--listen", address.replace(self.head, "0.0.0.0")]
        command += ["--state", f"s3://out/{name}/state"]
        sampler = Sampler(self.folder, self.options.network)
        with (
            (self.results / f"{number}.log").open("w") as log,
            running(command, env=self.environment(trial), stdout=log, stderr=log, process_group=0) as coordinator,
        ):
            sampler.pid = coordinator.pid
            sampler.start()
            wait_for(lambda: request(f"http://{address}/api/workers"), timeout_s=PATIENCE_S)
            self.write_marker(f"{number}/coordinator")
            wait_for_most(lambda: self.ready_workers(address), self.options.workers * trial.each)
            # Every victim must have read the marker before its fault is due.
            start = time.time() + (0 if trial.is_calm() else self.poll_s) + 1
            self.write_marker(f"{number}/started", time=start, calm_s=calm_s)
            time.sleep(max(0, start - time.time()))
            say(f"trial {number} starts on {self.ready_workers(address)} workers: {trial.text}")
            exit_code, statuses = self.run_job(number, trial, name, address, log)
            wall_s = time.time() - start
            say(f"trial {number} ended after {wall_s:.1f} s with exit code {exit_code}")
            self.write_marker(f"{number}/ended")
            self.hand_in(number, samples=sampler.stop())
            # A coordinator that has stood down has them again once it is active.
            url = f"http://{address}/api/jobs/{name}/events"
            events = wait_for(lambda: request(url, timeout_s=PATIENCE_S), 1, PATIENCE_S if statuses else 0)
            (self.received / str(number) / "events").write_bytes(events or b"")
        wait_for_most(lambda: self.count(f"{number}/samples"), self.machines)
        facts = {"trial": trial.text, "job": trial.job, "start": start, "wall_s": wall_s, "baseline": baseline}
        facts |= {"scans": self.options.scans, "stores": self.options.stores, "workers": self.options.workers}
        facts |= {"output": str(self.root / "out" / name / "table"), "reference": self.options.reference}
        self.write_marker(f"{number}/facts", **facts, exit_code=exit_code, statuses=statuses)
        return wall_s

    def ready_workers(self, address):
        return sum(worker["state"] == "ready" for worker in json.loads(request(f"http://{address}/api/workers") or "[]"))

    def run_job(self, number, trial, name, address, log):
        """Returns the client's exit code, and the job's status without its stages for each second."""
        command = [self.program(trial.build), "run", JOBS / "tables.sql", JOBS / f"{trial.job}.sql"]
        command += ["--coordinator", address, "--job-id", name, "--set", f"output=s3://out/{name}/table"]
        command += ["--set", f"input=s3://in{{0..{self.options.stores - 1}}}/{self.data_set}"]
        command += [f"--option={option}={value}" for option, value in trial.options.items()]
        statuses, cued, start, stop = [], set(), time.time(), self.results / "stop"
        with running(command, env=self.environment(trial), stdout=log, stderr=log) as client:
            while time.time() < start + self.options.timeout and not stop.exists():
                try:
                    return client.wait(1), statuses
                except subprocess.TimeoutExpired:
                    status = json.loads(request(f"http://{address}/api/jobs/{name}") or "{}")
                    numbers = {field: value for field, value in status.items() if isinstance(value, int)}
                    statuses.append(numbers | {"time": time.time()})
                    for stage in set(trial.stages_near_their_end(status.get("stages", []))) - cued:
                        cued.add(stage)
                        self.write_marker(f"{number}/late/{stage}", time=time.time() + CUE_S)
                    if len(statuses) % PROGRESS_EVERY_S == 0:
                        say(f"after {time.time() - start:.0f} s: {describe_progress(status)}")
        stop.unlink(missing_ok=True)
        return "stopped", statuses


def describe_progress(status):
    if not status:
        return "the coordinator does not answer"
    stages = status["stages"]
    done = [f"stage {s['stage']} at {s['finished']} of {s['tasks']}" for s in stages if s["finished"] < s["tasks"]]
    reruns, lost = sum(stage["rerun"] for stage in stages), len(status["lost_workers"])
    return ", ".join([*done, f"{reruns} tasks rerun, {lost} workers lost, {status['resumed']} takeovers"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this machine's number, from 0")
    parser.add_argument("--hosts", required=True, help="every machine's name, with {} for its number")
    parser.add_argument("--network", required=True, help="the cluster's addresses, such as 10.0.0.0/16")
    parser.add_argument("--stores", type=int, required=True)
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--spare", action="store_true", help="one more machine serves for stores that are lost")
    parser.add_argument("--unused", type=int, default=0, help="how many machines after the stores take no part")
    parser.add_argument("--scans", type=lambda text: int(float(text)), required=True, help="such as 16e9")
    parser.add_argument("--seed", type=int, default=0, help="of the data")
    parser.add_argument("--memory-mib", type=int, default=3500, help="of each machine's workers")
    parser.add_argument("--builds", type=Path, required=True, help="holds test-s3, and reweave-BUILD for each build")
    parser.add_argument("--generator", required=True, metavar="BUILD", help="the build that makes the input")
    parser.add_argument("--reference", help="DuckDB's rows for some hubs, from answers.py")
    parser.add_argument("--dir", type=Path, required=True, help="for the data, which a later run will use again")
    parser.add_argument("--results", type=Path, required=True, help="where the head leaves reports and events")
    parser.add_argument("--run", required=True, help="a name that no earlier run on these machines had")
    parser.add_argument("--timeout", type=float, default=float("inf"), help="seconds after which a trial is stopped")
    parser.add_argument("trials", nargs="+", type=Trial, metavar="BUILD[,NAME=VALUE]...", help="see trials.py")
    options = parser.parse_args()
    for number, trial in enumerate(options.trials):
        if not (options.builds / f"reweave-{trial.build}").exists():
            say(f"trial {number} will wait until there is a build named {trial.build}")
        if trial.needs_baseline() and not any(calm.is_baseline_of(trial) for calm in options.trials[:number]):
            parser.error(f"{trial.text} needs `during`, or a calm trial before it")

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if 0 < options.index - options.stores <= options.unused:
        return
    options.dir.mkdir(parents=True, exist_ok=True)
    role = HeadNode if options.index == 0 else StoreNode if options.index <= options.stores else WorkerNode
    is_spare = options.index > options.stores + options.unused + options.workers
    (SpareNode if is_spare else role)(options).run()


if __name__ == "__main__":
    main()
