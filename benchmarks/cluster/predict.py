"""Calibrates the simulator on one calm trial of `node.py`, and holds its predictions against that trial and others.

The input, all from the calm trial, is the plan, each task's CPU, each machine's speed, and three overheads (see
`calibrate`). Of the other trials it takes only the kind and the times of the faults. Predicted are where and when tasks
run, which bytes move, all idle time, and the cost of the faults. So the calm trial's row checks only the idle time, and
no row can foresee that the machines get faster or slower from one trial to the next: "Tasks' CPU" shows that.
"""

import argparse
import json
import statistics
import subprocess
from pathlib import Path

from report import Measurements, table, used

SIMULATE = Path(__file__).resolve().parents[2] / "target/release/simulate"
KINDS = {"lose": "silent", "freeze": "frozen"}
# The simulator draws its own victims, so each trial is played this many times.
SEEDS = 8


def calibrate(calm):
    """Divides the machines' CPU outside the tasks between the shuffles and the scans. See `Calibration` in replay.rs."""
    scans = {e["stage"] for e in calm.of("stage_planned") if not any(task["reads"] for task in e["tasks"])}
    scans_end = max(e["time_ms"] for e in calm.first_finishes if e["stage"] in scans) / 1000
    scans_s = sum(e["cpu_ms"] for e in calm.of("task_finished") if e["stage"] in scans) / 1000
    # Once the scans have ended nothing is downloaded, so all the CPU outside the tasks is the shuffles'.
    later_s, later_mb = (used(calm.workers, counter, scans_end, calm.end) for counter in ("busy_s", "tx_mb"))
    s_per_mb = (later_s - (calm.computing_s - scans_s)) / later_mb
    return {
        "events": str((calm.run / str(calm.number) / "events").resolve()),
        "steal_factor": 1 + calm.total("steal_s") / calm.total("busy_s"),
        "shuffle_ns_per_byte": s_per_mb * 1000,
        "scan_factor": (calm.total("busy_s") - later_s - s_per_mb * (calm.total("tx_mb") - later_mb)) / scans_s,
    }


def predict(simulate, setup, trial):
    """Returns the times in seconds of each simulated run: its end, and then the end of each stage."""
    (kind,) = {KINDS[fault["kind"]] for fault in trial.faults} or {"silent"}
    times = " ".join(str(round(1000 * (fault["time"] - trial.begin))) for fault in trial.faults)
    output = subprocess.check_output([simulate, "predict", setup], input=f"{kind} {times}\n" * SEEDS, text=True)
    return [[int(ms) / 1000 for ms in line.split()] for line in output.splitlines()]


def first_cpu_s(trial):
    return sum(event["cpu_ms"] for event in trial.first_finishes) / 1000


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("run", type=Path, help="a folder in which each trial's archive from --results is unpacked")
    parser.add_argument("calm", type=int, help="the number of the trial to calibrate on")
    parser.add_argument("others", type=int, nargs="*", help="trials of the same build, job and machines")
    parser.add_argument("--simulate", type=Path, default=SIMULATE, help="the program (%(default)s)")
    options = parser.parse_args()
    calm, setup = Measurements(options.run, options.calm), options.run / f"{options.calm}.json"
    setup.write_text(json.dumps(calibrate(calm)))
    print(f"{setup}: {setup.read_text()}\n")

    rows, stage_rows = [], []
    for trial in [calm, *(Measurements(options.run, number) for number in options.others)]:
        runs, wall_s = predict(options.simulate, setup, trial), trial.end - trial.begin
        walls = [run[0] for run in runs]
        mean = statistics.mean(walls)
        predicted = f"{mean:.1f} ({min(walls):.1f} to {max(walls):.1f})"
        name, cpu = f"{trial.number} {trial.facts['trial']}", f"{first_cpu_s(trial) / first_cpu_s(calm):.2f}"
        rows.append([name, len(trial.faults), f"{wall_s:.1f}", predicted, f"{mean / wall_s - 1:+.0%}", cpu])
        ends = {event["stage"]: event["time_ms"] / 1000 - trial.begin for event in trial.first_finishes}
        simulated = [statistics.mean(stage) for stage in list(zip(*runs))[1:]]
        stage_rows.append([name, ", ".join(f"{ends[n]:.0f} ({s:.0f})" for n, s in zip(sorted(ends), simulated))])
    print("\n".join(table(["Trial", "Faults", "Measured s", "Predicted s", "Error", "Tasks' CPU / calm"], *rows)))
    print()
    print("\n".join(table(["Trial", "The end of each stage, measured (predicted), s"], *stage_rows)))


if __name__ == "__main__":
    main()
