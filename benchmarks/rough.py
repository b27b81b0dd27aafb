"""The nightly job on many workers under mild faults, to show whether the reactions to them feed each other."""

import math
import random
from typing import Any

from faults import pauses
from harness import Events

from .bench import Bench, print_table
from .losses import Run, say_how_workers_are_lost

PARTITIONS_PER_WORKER = 100
LOSS_EVERY_S = 30
PAUSED_SHARE = 0.02
# In the harsher run, the same sixth of the workers also keeps having bursts of pauses.
BURST_ONE_IN = 6
BURST_EVERY_S = 40
# The faults go on for this many times the calm run's time, and a job that has not ended by then is given up.
FAULTY_SPAN = 12


def needless_reruns(events: Events, victims: list[str]) -> int:
    """How often an output was made again although the worker that had made it was alive."""
    makers, count = {}, 0
    for event in events.of("task_started", "task_finished"):
        task = event["stage"], event["task"]
        if event["event"] == "task_finished":
            makers[task] = event["worker"]
        elif event["reason"] == "output_lost":
            count += makers[task] not in victims
    return count


def play(bench: Bench, name: str, seed: int, calm_s: float) -> dict[str, Any]:
    """One row of the table. A calm run is one whose faults go on for no time."""
    draw, span_s = random.Random(seed), FAULTY_SPAN * calm_s
    workers = draw.sample([f"w{number + 1}" for number in range(bench.rough)], bench.rough)
    losses = min(math.ceil(span_s / LOSS_EVERY_S), bench.rough // 4)
    victims, others = workers[:losses], workers[losses:]
    stops = list(pauses.scattered(draw, others, PAUSED_SHARE, span_s))
    if name == "harsh":
        for start_s in range(0, int(span_s), BURST_EVERY_S):
            stops += pauses.burst(draw, others[: bench.rough // BURST_ONE_IN], start_s)

    with Run(bench, bench.rough, victims, memory="512MiB") as run:
        for number, victim in enumerate(victims):
            run.after((number + 0.5) * LOSS_EVERY_S, run.lose, victim)
        for start_s, end_s, worker in stops:
            run.after(start_s, run.cluster.workers[worker].process.pause)
            run.after(end_s, run.cluster.workers[worker].process.resume)
        figures = run.job(patience_s=span_s or math.inf, partitions=PARTITIONS_PER_WORKER * bench.rough)

    needless = needless_reruns(run.events, victims[: figures["struck"]])
    return {
        "Run": name,
        "Lost": figures["struck"],
        "Wall s": figures["wall"],
        "Over calm": figures["wall"] / (calm_s or figures["wall"]),
        "Workers' CPU s": figures["cpu"],
        "Tasks": figures["tasks"],
        "Reruns": figures["reruns"],
        "Of living workers' outputs": f"{needless} ({needless / figures['tasks']:.2%})",
        "Verdicts": sum(bool(event["detail"]) for event in run.events.of("worker_suspected")),
        "Source reports": len(run.events.of("source_reported")),
        "Takeovers": len(run.events.of("job_resumed")),
    }


def rough(bench: Bench) -> None:
    """The nightly job on 300 workers: calm, with a loss every 30 s and 2% paused, and with bursts of pauses on top."""
    say_how_workers_are_lost()
    bench.pin(everywhere=True)
    rows = []
    for seed in range(bench.seeds):
        rows.append(calm := play(bench, "calm", seed, 0))
        rows.extend(play(bench, name, seed, calm["Wall s"]) for name in bench.chosen(["rough", "harsh"]))
    print_table(rows)
