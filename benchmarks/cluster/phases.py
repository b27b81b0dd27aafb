"""Shows where a job's time went: when machines finished each phase, what they did, and why the last were last.

As a command, it reads a file of events, and leaves out what only the machines' samples can tell.
"""

import json
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Event = Mapping[str, Any]
# How much one of a machine's counters grew between two times.
Used = Callable[[str, float, float], float]

# A task is large, or slow for its size, at this many times the median.
UNUSUAL = 1.5
# Shorter phases share one row.
LEAST_PHASE_SHARE = 0.01
STEP_S = 0.5
USES = ("Computing", "Moving bytes", "Stolen", "On disk", "Task waits", "Slot waits")


@dataclass
class Run:
    """An attempt that finished."""

    stage: int
    begin: float
    end: float
    cpu_s: float
    input_bytes: int
    is_rerun: bool


@dataclass
class Phase:
    title: str
    stages: set[int]
    begin: float
    end: float


def machine_of(worker: str) -> str:
    """A replacement has its predecessor's name, with another number after the dot."""
    return worker.partition(".")[0]


def runs_by_machine(events: Sequence[Event]) -> dict[str, list[Run]]:
    sizes, starts, runs = {}, {}, defaultdict(list)
    for event in events:
        key = event.get("stage"), event.get("task"), event.get("attempt")
        if event["event"] == "stage_planned":
            sizes[event["stage"]] = [task["input_bytes"] for task in event["tasks"]]
        elif event["event"] == "task_started":
            starts[key] = event
        elif event["event"] == "task_finished":
            start, size = starts[key], sizes[event["stage"]][event["task"]]
            times = start["time_ms"] / 1000, event["time_ms"] / 1000, event["cpu_ms"] / 1000
            runs[machine_of(event["worker"])].append(Run(event["stage"], *times, size, start["reason"] != "first"))
    return runs


def phases(events: Sequence[Event]) -> list[Phase]:
    """A phase lasts from the planning of a stage until that of the first stage that comes after all its tasks."""
    done, seen = {}, set()
    for event in events:
        if event["event"] == "task_finished" and (event["stage"], event["task"]) not in seen:
            seen.add((event["stage"], event["task"]))
            done[event["stage"]] = event["time_ms"]
    found: list[Phase] = []
    for planned in (event for event in events if event["event"] == "stage_planned"):
        if not found or all(done.get(stage, float("inf")) <= planned["time_ms"] for stage in found[-1].stages):
            found.append(Phase(planned["title"], set(), planned["time_ms"] / 1000, events[-1]["time_ms"] / 1000))
        found[-1].stages.add(planned["stage"])
    for phase, following in zip(found, found[1:], strict=False):
        phase.end = following.begin
    return found


def why_last(own: Sequence[Run], usual_bytes: float, usual_pace: float) -> str:
    """Judges a machine by its last task of the phase, and by the time before that."""
    last = own[-1]
    if last.is_rerun:
        return "a fault"
    if last.input_bytes > UNUSUAL * usual_bytes:
        return "more work"
    if len(own) > 1 and last.begin - own[-2].end > last.end - last.begin:
        return "waited for input"
    return "a slower machine" if pace(last) > UNUSUAL * usual_pace else "an ordinary last task"


def pace(run: Run) -> float:
    return (run.end - run.begin) / max(1, run.input_bytes)


def uses(runs: Sequence[Run], used: Used, begin: float, end: float) -> Counter[str]:
    """Divides a machine's time. While idle, either a task waits for its store, or the slot for a task's input."""
    seconds: dict[str, float] = defaultdict(float)
    in_slot: dict[int, float] = defaultdict(float)
    for run in runs:
        since, until = max(begin, run.begin), min(end, run.end)
        if since < until:
            seconds["Computing"] += run.cpu_s * (until - since) / (run.end - run.begin)
            for step in range(int((since - begin) / STEP_S), int((until - begin) / STEP_S) + 1):
                in_slot[step] += min(until, begin + (step + 1) * STEP_S) - max(since, begin + step * STEP_S)
    for step in range(int((end - begin) / STEP_S) + 1):
        span = begin + step * STEP_S, min(end, begin + (step + 1) * STEP_S)
        idle = used("idle_s", *span) - used("iowait_s", *span)
        without_task = min(idle, max(0, span[1] - span[0] - in_slot[step]))
        seconds["Slot waits"] += without_task
        seconds["Task waits"] += idle - without_task
    seconds["Moving bytes"] = used("busy_s", begin, end) - seconds["Computing"]
    seconds |= {"Stolen": used("steal_s", begin, end), "On disk": used("iowait_s", begin, end)}
    return Counter({use: round(1000 * seconds[use]) for use in USES})


def row(phase: Phase, runs: Mapping[str, list[Run]], machines: Mapping[str, Used]) -> list[str]:
    def is_its(run: Run) -> bool:
        return run.stage in phase.stages and run.end <= phase.end

    own = sorted((its for all_ in runs.values() if (its := list(filter(is_its, all_)))), key=lambda its: its[-1].end)
    ends = [its[-1].end for its in own]
    half, most = ends[(len(ends) - 1) // 2], ends[(len(ends) - 1) * 9 // 10]
    every = [run for its in own for run in its]
    usual = statistics.median(run.input_bytes for run in every), statistics.median(map(pace, every))
    reasons = Counter(why_last(its, *usual) for its in own if its[-1].end > most)
    total = sum((uses(runs.get(name, []), used, phase.begin, most) for name, used in machines.items()), Counter[str]())
    return [
        phase.title,
        *(f"{time - phase.begin:.1f}" for time in (half, most, ends[-1])),
        *(f"{total[use] / max(1, total.total()):.0%}" for use in USES if machines),
        ", ".join(f"{count} {reason}" for reason, count in reasons.most_common()),
    ]


def table(events: Sequence[Event], machines: Mapping[str, Used]) -> Iterator[str]:
    """Times count from the phase's start, and shares are of the time until 90% of the machines had finished."""
    header = ["Phase", "Half done, s", "90%", "Last", *(USES if machines else ()), "Why the last were last"]
    yield from (f"| {' | '.join(cells)} |" for cells in (header, ["---"] * len(header)))
    runs, whole_s = runs_by_machine(events), (events[-1]["time_ms"] - events[0]["time_ms"]) / 1000
    long = [phase for phase in phases(events) if phase.end - phase.begin >= LEAST_PHASE_SHARE * whole_s]
    yield from (f"| {' | '.join(row(phase, runs, machines))} |" for phase in long)
    rest_s = whole_s - sum(phase.end - phase.begin for phase in long)
    yield f"| Planning, short stages and the commit | | | {rest_s:.1f} |" + " |" * (len(header) - 4)


if __name__ == "__main__":
    print("\n".join(table([json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()], {})))
