"""Prints a Markdown row for each run, from its events and the logs of `worker.py`, and checks its reruns.

Run it with `tests/` on PYTHONPATH.
"""

import argparse
import gzip
from bisect import bisect_left
from collections import Counter
from pathlib import Path

from faults.lineage import Lineage
from harness.events import Events

COLUMNS = "Run, Wall s, Worker CPU s, Machine CPU s, Peak RSS MiB, Peak disk MiB, Suspected, Reruns, Without cause"
TIME, CPU, RSS, DISK, MACHINE_CPU = range(5)


def read(path):
    return gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()


def usage(logs, begin, end):
    """Worker and machine CPU summed, and the greatest RSS and disk, between the samples that enclose the times."""
    spans = [log[max(0, bisect_left(log, (begin,)) - 1) : bisect_left(log, (end,)) + 1] for log in logs]
    spans = [span for span in spans if len(span) > 1]
    totals = [sum(span[-1][column] - span[0][column] for span in spans) for column in (CPU, MACHINE_CPU)]
    return totals + [max(sample[column] for span in spans for sample in span[1:]) for column in (RSS, DISK)]


def counts(events, field):
    return ", ".join(f"{count} {name}" for name, count in Counter(e[field] for e in events).most_common()) or "0"


def row(*cells):
    print("|", " | ".join(f"{cell:,.0f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def print_stages(events, logs):
    """A stage lasts from its plan to the plan of the next that reads anything, or to the commit."""
    stages = list(events.stages().values())
    stages = stages[:1] + [stage for stage in stages if any(task["reads"] for task in stage["tasks"])]
    for stage, after in zip(stages, [*stages[1:], events.of("job_committed")[-1]], strict=True):
        begin, end = stage["time_ms"] / 1000, after["time_ms"] / 1000
        computing = sum(event["cpu_ms"] for event in events.of("task_finished", stage=stage["stage"])) / 1000
        name = f"{stage['stage']} {stage['title']}: {len(stage['tasks'])} tasks, computing {computing:.0f} s"
        row(name, f"{end - begin:.1f}", *usage(logs, begin, end))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", type=Path, nargs="+", required=True, help="from `reweave run --events`")
    parser.add_argument("--usage", type=Path, nargs="+", required=True, help="one from each worker's machine")
    parser.add_argument("--stages", action="store_true", help="add a row for each stage")
    options = parser.parse_args()
    logs = [[tuple(map(float, line.split())) for line in read(path).splitlines()] for path in options.usage]

    row(*COLUMNS.split(", "))
    row(*["---"] * len(COLUMNS.split(", ")))
    for path in options.events:
        events = Events.parse(read(path))
        submitted, committed = events.of("job_submitted")[0], events.of("job_committed")[-1]
        begin, end = submitted["time_ms"] / 1000, committed["time_ms"] / 1000
        faults = counts(events.of("worker_suspected"), "evidence"), counts(events.reruns(), "reason")
        without_cause = len(Lineage(events).violations())
        row(submitted["job"], f"{end - begin:.1f}", *usage(logs, begin, end), *faults, without_cause)
        if options.stages:
            print_stages(events, logs)


if __name__ == "__main__":
    main()
