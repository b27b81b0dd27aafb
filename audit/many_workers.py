"""Runs the nightly job on hundreds of worker processes, loses 5% of them midway, and compares its table with DuckDB's answer.

Half of the lost workers refuse connections, and half fall silent. Needs root, ip and nft.
"""

import argparse
import collections
import json
import os
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
import deltalake
import nemesis
import reference
from traffic import HERE, PROGRAM, Query, wrong_rows

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--workers", type=int, default=300)
parser.add_argument("--scans", type=int, default=20_000_000)
parser.add_argument("--events", type=Path, help="where to save the job's events")
args = parser.parse_args()
nemesis.isolate()
os.environ["REWEAVE_COORDINATOR"] = "127.0.0.1:7420"


def records(*argv):
    return [json.loads(line) for line in subprocess.run([PROGRAM, *argv], capture_output=True).stdout.splitlines()]


with tempfile.TemporaryDirectory() as folder, open(Path(folder, "log"), "w") as log:
    subprocess.run(
        [sys.executable, HERE / "generate.py", f"{folder}/input", str(args.scans), "--seed", str(args.seed)], check=True
    )
    expected = Query("nightly", "", "", reference.answer(f"{folder}/input", "nightly"))
    start = lambda *argv: subprocess.Popen([PROGRAM, *map(str, argv)], cwd=folder, stderr=log)
    nodes = {"coordinator": start("coordinator", "--state", "state")}
    for n in range(args.workers):
        nodes[f"w{n}"] = start(
            "worker",
            "--name",
            f"w{n}",
            "--listen",
            f"127.0.0.1:{10000 + n}",
            "--dir",
            f"disk{n}",
            "--slots",
            1,
            "--memory",
            "512MiB",
        )
    while len(records("workers", "--json")) < args.workers:
        time.sleep(1)

    job = {"start": time.time(), "kind": "report"}
    client = subprocess.Popen(
        [
            PROGRAM,
            "run",
            reference.JOBS / "tables.sql",
            reference.JOBS / "nightly.sql",
            "--job-id",
            "nightly",
            "--set",
            "input=input",
            "--set",
            "output=output",
            "--option",
            "broadcast_limit=0",
            "--option",
            "task_bytes=1MiB",
        ],
        cwd=folder,
    )
    holders = set()
    while len(holders) < 0.9 * args.workers:
        assert client.poll() is None, "the job ended before it could be struck"
        holders = {event["worker"] for event in records("events", "nightly") if event["event"] == "task_finished"}
    victims, struck = random.Random(args.seed).sample(sorted(holders), args.workers // 20), time.time()
    ports = ", ".join(str(10000 + int(name[1:])) for name in victims[::2])
    nemesis.sh(
        "nft -f -",
        input=f"table inet t {{ chain c {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}\n",
    )
    for name in victims:
        nodes.pop(name).kill()

    code, took, events = client.wait(900), time.time() - job["start"], records("events", "nightly")
    wrong = wrong_rows(expected, deltalake.DeltaTable(f"{folder}/output").to_pyarrow_table()) if code == 0 else None
    hits = [{"harm": "dead", "node": name, "start": struck - 0.001, "end": nemesis.FOREVER} for name in victims]
    violations = [
        *nemesis.judge_recovery(job, events, hits),
        *(("no crash", name) for name, node in nodes.items() if node.poll() is not None),
    ]
    print(*sorted(violations, reverse=True)[:10], sep="\n")
    print(f"the machine's load is {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    args.events and args.events.write_text("".join(json.dumps(event) + "\n" for event in events))
    print(
        "tasks started:",
        dict(collections.Counter(event["reason"] for event in events if event["event"] == "task_started")),
    )
    print(
        f"exit {code} after {took:.0f} s; {len(victims)} of {args.workers} workers lost at {struck - job['start']:.0f} s; "
        f"{wrong} of {len(expected.answer)} rows differ from DuckDB's; {len(violations)} violations {dict(collections.Counter(it[0] for it in violations))}"
    )
    for node in nodes.values():
        node.kill(), node.wait()
sys.exit(code != 0 or wrong != 0 or bool(violations))
