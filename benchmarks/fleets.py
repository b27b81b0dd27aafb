"""What a fleet of spot machines meets: waves of reclaims, churn, small disks, two zones and a distant store.

Input, output and job log are on an S3 server, and each worker's link is held to a low rate. So a small job lasts
long beside the shipped timeouts, and takes little CPU.
"""

import contextlib
import os
import random
import shutil
import signal
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, Self

from faults import Network, disks
from harness import S3, Cluster, chain, job_files
from harness.cluster import Node

from .bench import Bench, Runs, print_table
from .losses import Run

WORKERS = 12
ROWS = 10_000_000
# With these links, either job takes about 30 s.
LINKS = {"nightly": "20mbit", "chain": "50mbit"}
# A run is given up after this many times the calm run's time.
PATIENCE = 7


@dataclass
class Scenario:
    target: float
    strike: Callable[["Fleet"], None] = lambda _: None
    jobs: tuple[str, ...] = ("nightly", "chain")
    disk: str | None = None
    notice_s: int = 0
    has_zones: bool = False
    has_overflow: bool = False
    # With a delay, the links are not held back.
    store_delay_ms: int = 0
    rows: int = ROWS


class Fleet(Run):
    """A cluster under a scenario. Without the calm run's time, it is that calm run."""

    def __init__(self, bench: Bench, job: str, scenario: Scenario, seed: int = 0, calm_s: float = 0) -> None:
        if job == "chain":
            folder = bench.kept(f"chain-{scenario.rows}", partial(chain.generate, rows=scenario.rows))
            work = chain.SCRIPT, folder, chain.answer(folder)
        else:
            data = bench.dataset(scans=scenario.rows)
            work = job_files(job), data.folder, bench.answer(data, job)
        super().__init__(bench, WORKERS, work=work)
        self.link = None if scenario.store_delay_ms else LINKS[job]
        self.scenario = scenario if calm_s else Scenario(1)
        self.draw, self.calm_s = random.Random(seed), calm_s
        self.living: list[Node] = []

    def __enter__(self) -> Self:
        with contextlib.ExitStack() as stack:
            self.scratch = stack.enter_context(self.bench.scratch())
            self.network: Network = stack.enter_context(Network())
            delay = ["--delay-ms", self.scenario.store_delay_ms]
            s3 = stack.enter_context(S3(self.scratch / "s3", Network.own_host, delay))
            shutil.copytree(self.input, s3.root / "input", copy_function=os.link)
            s3.bucket("state")
            self.output = s3.bucket("output") / "out"
            self.parameters = {"input": "s3://input", "output": "s3://output/out"}
            s3.bucket("overflow")
            env = s3.env | ({"REWEAVE_OVERFLOW": "s3://overflow"} if self.scenario.has_overflow else {})
            cluster = Cluster(self.scratch, 0, network=self.network, state="s3://state/log", env=env, memory="2GiB")
            self.cluster = stack.enter_context(cluster)
            self.add(WORKERS)
            self.cluster.wait_for_workers()
            self._stack = stack.pop_all()
        return self

    def add(self, count: int) -> None:
        for _ in range(count):
            node = self.cluster.add_worker(start=False)
            if self.link:
                self.network.throttle(node, self.link, burst="128kb")
            if self.scenario.disk:
                node.prefix = [*node.prefix, *disks.for_one_process(node.folder, self.scenario.disk)]
            notice = {"REWEAVE_NOTICE": f"{self.scenario.notice_s}s"} if self.scenario.notice_s else {}
            zone = {"REWEAVE_ZONE": "ab"[len(self.living) < WORKERS // 2]} if self.scenario.has_zones else {}
            self.living.append(node.start(notice | zone))

    def reclaim(self, count: int, is_silent: bool = True) -> None:
        def take(nodes: list[Node]) -> None:
            if is_silent:
                self.network.isolate(*nodes)
            for node in nodes:
                self._end(node)

        victims = self.draw.sample(self.living, count)
        self.struck += count
        for node in victims:
            self.living.remove(node)
            if self.scenario.notice_s:
                node.process.signal(signal.SIGTERM)
        self.after(self.scenario.notice_s, take, victims)


def wave(fleet: Fleet, count: int) -> None:
    """So many workers are reclaimed at once, late in the job, and replaced 10 s later."""
    fleet.after(0.8 * fleet.calm_s, fleet.reclaim, count)
    fleet.after(0.8 * fleet.calm_s + 10, fleet.add, count)


def churn(fleet: Fleet, turns: float, is_silent: bool = True) -> None:
    """The fleet turns over so many times in the calm run's time. Each victim is replaced at once."""
    every_s = fleet.calm_s / turns / WORKERS

    def strike() -> None:
        fleet.after(every_s, strike)
        fleet.reclaim(1, is_silent)
        fleet.add(1)

    fleet.after(fleet.draw.random() * every_s, strike)


def zones(fleet: Fleet, at: float, kb_per_s: int = 0) -> None:
    """From that share of the job on, the halves of the fleet reach each other at this rate in all, or not at all."""
    halves = fleet.living[: WORKERS // 2], fleet.living[WORKERS // 2 :]
    cut = partial(fleet.network.cut, only=f"limit rate over {kb_per_s} kbytes/second" if kb_per_s else "")
    for senders, receivers in (halves, halves[::-1]):
        fleet.after(at * fleet.calm_s, cut, senders, receivers)


SCENARIOS = {
    "Disks of 18 MiB": Scenario(1.2, jobs=("chain",), disk="18m"),
    "Disks of 30 MiB, and one loss": Scenario(1.6, partial(wave, count=1), ("chain",), disk="30m"),
    "Half a turnover": Scenario(2.5, partial(churn, turns=0.5)),
    "One turnover": Scenario(3.5, partial(churn, turns=1)),
    "Three turnovers, by kills": Scenario(5, partial(churn, turns=3, is_silent=False)),
    "Overflow: disks of 5 MiB": Scenario(2, jobs=("chain",), disk="5m", has_overflow=True),
    "Overflow: one turnover": Scenario(3.5, partial(churn, turns=1), has_overflow=True),
    "Overflow: three turnovers, by kills": Scenario(5, partial(churn, turns=3, is_silent=False), has_overflow=True),
    "11 of 12 get 30 s of notice": Scenario(1.2, partial(wave, count=11), notice_s=30),
    "Two zones, cut": Scenario(2.4, partial(zones, at=0.6), has_zones=True),
    "Two zones, 6 Mbit/s apart": Scenario(2.4, partial(zones, at=0, kb_per_s=750), has_zones=True),
    "A store 30 ms away": Scenario(1.5, store_delay_ms=30, rows=5 * ROWS),
}


def play(bench: Bench, job: str, scenario: Scenario, seed: int) -> dict[str, Any]:
    """The figures of one run, over those of a calm run just before it. A job that does not commit takes for ever."""
    with Fleet(bench, job, scenario) as fleet:
        calm = fleet.job()
    with Fleet(bench, job, scenario, seed, calm["wall"]) as fleet:
        scenario.strike(fleet)
        figures = fleet.job(patience_s=PATIENCE * calm["wall"])
    return {**figures, "calm": calm["wall"], **{name: figures[name] / calm[name] for name in ("wall", "cpu")}}


def fleets(bench: Bench) -> None:
    """Two jobs on 12 workers with slow links, under waves, churn, small disks, zones and a distant store."""
    assert not (reason := Network.why_unavailable()), reason
    rows = []
    for name in bench.chosen(SCENARIOS):
        for job in (scenario := SCENARIOS[name]).jobs:
            runs = Runs(play(bench, job, scenario, seed) for seed in range(bench.repeats))
            rows.append(
                {
                    "Scenario": name,
                    "Job": job,
                    "Calm s": runs.every("calm", 1),
                    "Wall / calm": runs.every("wall"),
                    "CPU / calm": runs.every("cpu"),
                    "Lost": runs.every("struck", 0),
                    "Reruns": runs.every("reruns", 0),
                    "Target": str(scenario.target),
                    "Met": "yes" if runs.worst("wall") <= scenario.target else "**no**",
                }
            )
    print_table(rows)
