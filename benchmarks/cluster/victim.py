"""Loses or stalls the worker that `worker.py` keeps on this machine, at a time counted from a job's submission.

Every worker's machine runs this with the same plan, draws the same victims from it, and plays only its own part. So
a fault needs no message, and comes on time however large the cluster is.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

STALL_S = 20


def submission_time(coordinators, job):
    """Waits until the job has been submitted."""
    while True:
        for coordinator in coordinators:
            try:
                with urllib.request.urlopen(f"http://{coordinator}/api/jobs/{job}", timeout=5) as answer:
                    return json.load(answer)["submitted_ms"] / 1000
            except OSError:
                time.sleep(1)


def lose(worker, network):
    """Nothing leaves its ports again: no FIN when it dies, and no RST for those who call later."""
    for ports in worker["ports"]:
        subprocess.run(["ip", "rule", "add", "to", network, "ipproto", "tcp", "sport", ports, "blackhole"], check=True)
    os.kill(worker["pid"], signal.SIGKILL)


def stall(worker, _network):
    os.kill(worker["pid"], signal.SIGSTOP)
    time.sleep(STALL_S)
    os.kill(worker["pid"], signal.SIGCONT)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--index", type=int, required=True, help="this worker's number, from 0")
    parser.add_argument("--workers", type=int, required=True)
    parser.add_argument("--coordinator", required=True, metavar="ADDR[,ADDR]")
    parser.add_argument("--network", required=True, help="the cluster's addresses, such as 10.0.0.0/16")
    parser.add_argument("--dir", type=Path, required=True, help="as given to worker.py")
    parser.add_argument(
        "plan",
        nargs="+",
        metavar="JOB:lose|stall:VICTIMS:FROM_S:UNTIL_S",
        help="in the order in which the jobs will run. The job's id seeds the draw",
    )
    options = parser.parse_args()

    for step in options.plan:
        job, fault, victims, earliest, latest = step.split(":")
        draw = random.Random(job)
        chosen = draw.sample(range(options.workers), int(victims))
        delays = {victim: draw.uniform(float(earliest), float(latest)) for victim in chosen}
        if options.index in delays:
            due = submission_time(options.coordinator.split(","), job) + delays[options.index]
            time.sleep(max(0, due - time.time()))
            print(json.dumps({"job": job, "fault": fault, "due": due, "time": time.time()}), flush=True)
            worker = json.loads((options.dir / "worker.json").read_text())
            {"lose": lose, "stall": stall}[fault](worker, options.network)


if __name__ == "__main__":
    main()
