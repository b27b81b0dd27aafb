"""The nightly job while one worker limps, with the shipped timeouts.

The sickness begins at a moment drawn from the first three quarters of a calm run, and does not end. The next job
follows at once. A later one begins when the worker has been readmitted, so it has to find the sickness out again.
"""

import sys
import time

from faults import Network, sickness

from .bench import Runs, print_table
from .losses import Run, draw

# The worker may rightly stay excluded, as it does while its disk hangs.
READMISSION_S = 40


def sick_workers(bench):
    """The nightly job with one of 16 workers sick in each way. The worst seed is held against the calm median."""
    known = {sicken.__name__.replace("_", " "): sicken for sicken in sickness.ALL}
    names = bench.chosen(known)
    if reason := Network.why_unavailable():
        print(f"No sick links: {reason}.\n")
        names = [name for name in names if known[name] not in sickness.OF_LINKS]

    def calm():
        with Run(bench, bench.cores, memory="4GiB") as run:
            return run.job()

    def sick(sicken, seed, duration_s):
        ((name, seconds),) = draw(seed, bench.cores, 1, duration_s * 0.75).items()
        with Run(bench, bench.cores, [name], fallible_disks=sicken in sickness.OF_DISKS, memory="4GiB") as run:
            begun = []
            run.after(seconds, lambda: begun.append(sicken(run.network, run.cluster.workers[name])))
            first, suspects = run.job(), run.events.of("worker_suspected")
            following, suspects = run.job(), suspects + run.events.of("worker_suspected")
            deadline = time.monotonic() + READMISSION_S
            while time.monotonic() < deadline and any(w["state"] != "ready" for w in run.cluster.records("workers")):
                time.sleep(0.5)
            later, suspects = run.job(), suspects + run.events.of("worker_suspected")
            assert begun and begun[0].struck(), "the sickness did not strike"
            for event in suspects:
                print(event["worker"], event["evidence"], event["detail"] or "", file=sys.stderr)
            others = {event["worker"] for event in suspects if event["detail"]} - {name}
            return first | {"next": following["wall"], "later": later["wall"], "others": len(others)}

    calm_runs, runs = Runs(), {name: Runs() for name in names}
    for seed in range(bench.seeds):
        calm_runs.append(calm())
        for name in names:
            runs[name].append(sick(known[name], seed, calm_runs.median("wall")))

    allowed_s, rows = 1.25 * calm_runs.median("wall"), []
    for name, own in runs.items():
        most_s = allowed_s + (45 if "hangs" in name else 30)
        met = own.worst("wall") <= most_s and max(own.worst("next"), own.worst("later")) <= allowed_s + 3
        rows.append(
            {
                "The worker's": name,
                "Wall s (limit)": f"{own.every('wall', 1)} ({most_s:.1f})",
                f"Next job ({allowed_s + 3:.1f})": own.every("next", 1),
                f"Later job ({allowed_s + 3:.1f})": own.every("later", 1),
                "Reruns": own.every("reruns", 0),
                "Others excluded": own.every("others", 0),
                "Met": "yes" if met else "**no**",
            }
        )
    print(f"Calm runs took {calm_runs.every('wall', 1)} s, and reran {calm_runs.every('reruns', 0)} tasks.\n")
    print_table(rows)


# What is done to each worker, given its number.
COMMON_TROUBLES = {
    "Every link has 40 Mbit/s": lambda run, node, _: run.network.throttle(node, "40mbit"),
    "Every disk reads 5 MB/s": lambda run, node, _: sickness.SickDisk(node, read_rate=5_000_000),
    "Every worker has a fifth of a core": lambda run, node, _: sickness.Starvation(node, 0.2),
    "Every other worker has half a core": lambda run, node, number: number % 2 and sickness.Starvation(node, 0.5),
}


def false_alarms(bench):
    """The nightly job with troubles that are no single worker's fault. They begin in the second job on a cluster."""
    rows, everyone = [], [f"w{number + 1}" for number in range(bench.cores)]
    for name in bench.chosen(COMMON_TROUBLES):
        if "link" in name and Network.why_unavailable():
            continue
        with Run(bench, bench.cores, everyone, fallible_disks="disk" in name, memory="4GiB") as run:
            calm_s = run.job()["wall"]
            for number, node in enumerate(run.cluster.workers.values()):
                run.after(calm_s / 4, COMMON_TROUBLES[name], run, node, number)
            figures = run.job()
        suspects = run.events.of("worker_suspected")
        excluded = {event["worker"]: event["detail"] for event in suspects if event["detail"]}
        row = {"Trouble": name, "Calm s": calm_s, "Wall s": figures["wall"], "Reruns": figures["reruns"]}
        rows.append(row | {"Excluded": excluded or "nobody"})
    print_table(rows)
