"""What a fleet of spot machines meets: waves of reclaims, churn, small disks, two zones and a distant store.

Input, output and job log are on an S3 server, and each worker's link is held to a low rate. So a small job lasts
long beside the shipped timeouts, and takes so little CPU that several run side by side.
"""

import contextlib
import multiprocessing
import os
import random
import shutil
import signal
import subprocess
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import cache, partial
from typing import Any, Self

from faults import Network, disks
from harness import S3, Cluster, chain, job_files
from harness.cluster import Node
from harness.processes import PROGRAMS

from .bench import Bench, Runs, print_table
from .losses import Run

WORKERS = 12
ROWS = 10_000_000
# With these links, either job takes about 30 s.
LINKS = {"nightly": "20mbit", "chain": "50mbit"}
# A run is given up after this many times the calm run's time.
PATIENCE = 7
CORES_PER_FLEET = 2
REAL_WORKERS = 600

Work = tuple[Any, ...]


@dataclass
class Scenario:
    target: float
    strike: Callable[["Fleet"], None] | None = None
    jobs: tuple[str, ...] = ("nightly", "chain")
    disk: str | None = None
    notice_s: int = 0
    has_zones: bool = False
    has_overflow: bool = False
    # With a delay, the links are not held back.
    store_delay_ms: int = 0
    rows: int = ROWS


@cache
def work_of(bench: Bench, job: str, rows: int) -> Work:
    """The job's script, the folder of its input, which is made on first use, and its answer."""
    if job == "chain":
        folder = bench.kept(f"chain-{rows}", partial(chain.generate, rows=rows))
        return chain.SCRIPT, folder, chain.answer(folder)
    data = bench.dataset(scans=rows)
    return job_files(job), data.folder, bench.answer(data, job)


class Fleet(Run):
    """A cluster under a scenario. Without the calm run's time, it is that calm run."""

    def __init__(
        self, bench: Bench, job: str, work: Work, scenario: Scenario, seed: int = 0, calm_s: float = 0
    ) -> None:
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
            env = s3.env | {"REWEAVE_OVERFLOW": "s3://overflow" if self.scenario.has_overflow else "none"}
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
    "Overflow: disks of 5 MiB": Scenario(2, jobs=("chain",), disk="5m", has_overflow=True),
    "Overflow: one turnover": Scenario(3.5, partial(churn, turns=1), has_overflow=True),
    "Overflow: three turnovers, by kills": Scenario(5, partial(churn, turns=3, is_silent=False), has_overflow=True),
    "11 of 12 get 30 s of notice": Scenario(1.2, partial(wave, count=11), notice_s=30),
    "Two zones, cut": Scenario(2.4, partial(zones, at=0.6), has_zones=True),
    "Two zones, 6 Mbit/s apart": Scenario(2.4, partial(zones, at=0, kb_per_s=750), has_zones=True),
    "A store 30 ms away": Scenario(1.5, store_delay_ms=30, rows=5 * ROWS),
}


def play(bench: Bench, job: str, work: Work, scenario: Scenario, seed: int) -> dict[str, Any]:
    """The figures of one run, over those of a calm run just before it. A job that does not commit takes for ever."""
    with Fleet(bench, job, work, scenario) as fleet:
        calm = fleet.job()
    with Fleet(bench, job, work, scenario, seed, calm["wall"]) as fleet:
        if scenario.strike:
            scenario.strike(fleet)
        figures = fleet.job(patience_s=PATIENCE * calm["wall"])
    assert not fleet.events.of("job_resumed"), "the coordinator began anew"
    ratios = {name: figures[name] / calm[name] for name in ("wall", "cpu")}
    return {**figures, **ratios, "calm": calm["wall"], "load": os.getloadavg()[0]}


def play_all(bench: Bench, names: list[str], at_once: int) -> list[dict[str, str]]:
    """A process for each run, since a run moves its thread into a network of its own."""
    cases = [(name, job) for name in names for job in SCENARIOS[name].jobs]
    settings = [(job, work_of(bench, job, SCENARIOS[name].rows), SCENARIOS[name]) for name, job in cases]
    with ProcessPoolExecutor(at_once, multiprocessing.get_context("spawn")) as pool:
        plays = [[pool.submit(play, bench, *setting, seed) for seed in range(bench.repeats)] for setting in settings]
        runs = [Runs(each.result() for each in own) for own in plays]
    return [row(name, job, own, SCENARIOS[name].target) for (name, job), own in zip(cases, runs, strict=True)]


# For each, the target, and the times of the silent losses for a calm run's time in ms.
SIMULATED: dict[str, tuple[float, Callable[[random.Random, int], list[int]]]] = {
    "Simulated: the whole fleet once an hour": (
        1.3,
        lambda draw, ms: [draw.randrange(2 * ms) for _ in range(REAL_WORKERS * 2 * ms // 3_600_000)],
    ),
    "Simulated: 30% at once, halfway": (1.25, lambda _, ms: [ms // 2] * (REAL_WORKERS * 3 // 10)),
    "Simulated: 30% at once, at 80% of the job": (1.25, lambda _, ms: [ms * 4 // 5] * (REAL_WORKERS * 3 // 10)),
}


def simulate(losses: list[list[int]]) -> list[int]:
    """The wall time in ms of the nightly job at 40 TB with `--overflow`, under each list of silent losses."""
    lines = "".join(f"silent {' '.join(map(str, times))}\n" for times in losses)
    output = subprocess.check_output([PROGRAMS / "simulate", "predict", "real+overflow"], input=lines, text=True)
    return [int(line.split()[0]) for line in output.splitlines()]


def simulate_all(names: list[str], seeds: int) -> list[dict[str, str]]:
    rows, calm = [], simulate([[]] * seeds) if names else []
    for name in names:
        target, times = SIMULATED[name]
        losses = [times(random.Random(seed), ms) for seed, ms in enumerate(calm)]
        pairs = zip(calm, simulate(losses), strict=True)
        runs = Runs({"calm": calm_ms / 1000, "wall": wall_ms / calm_ms} for calm_ms, wall_ms in pairs)
        rows.append(row(name, "40 TB", runs, target))
    return rows


def row(name: str, job: str, runs: Runs, target: float) -> dict[str, str]:
    def every(figure: str, digits: int) -> str:
        return runs.every(figure, digits) if figure in runs[0] else ""

    return {
        "Scenario": name,
        "Job": job,
        "Calm s": every("calm", 1),
        "Wall / calm": every("wall", 2),
        "CPU / calm": every("cpu", 2),
        "Reruns": every("reruns", 0),
        "Load": every("load", 0),
        "Target": str(target),
        "Met": "yes" if runs.worst("wall") <= target else "**no**",
    }


def fleets(bench: Bench) -> None:
    """Two jobs on 12 workers with slow links, under waves, churn, small disks, zones and a distant store."""
    assert not (reason := Network.why_unavailable()), reason
    names = bench.chosen(SCENARIOS)
    at_full_speed = [name for name in names if SCENARIOS[name].store_delay_ms]
    slowed = [name for name in names if name not in at_full_speed]
    print_table(
        play_all(bench, slowed, max(1, bench.cores // CORES_PER_FLEET))
        + play_all(bench, at_full_speed, 1)
        + simulate_all(bench.chosen(SIMULATED), bench.repeats)
    )
