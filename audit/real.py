"""Runs a campaign against real machines, which somebody else starts and strikes. It only ever acts as a client.

`load` sends the jobs and keeps the record. `judge` holds that against the promises, given a list of what was struck.
The clients and the judge are those of nemesis.py. README.md has the steps, and the list's format.
"""

import argparse
import json
import sys
import threading
import time
from email.utils import parsedate_to_datetime
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote
from urllib.request import Request, urlopen

import nemesis
import traffic

LANES = ["report", "report+select", "ledger", "ledger+audit", "counter", "again"]
HARMS = {"dead", "drained", "stalled", "cut", "peer_cut", "damaged", "full", "disk", "no_store", "head", "store"}
KEYS = {"AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": "audit", "AWS_REGION": "us-east-1"}


class Object:
    """A place in the store, with those methods of a `Path` that the readers of tables use."""

    def __init__(self, endpoint: str, key: str) -> None:
        self.endpoint, self.key, self.url = endpoint, key, f"{endpoint}/{quote(key)}"

    def __truediv__(self, name: str) -> "Object":
        return Object(self.endpoint, f"{self.key}/{name}")

    def __str__(self) -> str:
        return f"s3://{self.key}"

    def read_bytes(self) -> bytes:
        with urlopen(self.url) as answer:
            return answer.read()

    def write_bytes(self, data: bytes) -> None:
        urlopen(Request(self.url, data, method="PUT")).close()

    def stat(self) -> SimpleNamespace:
        with urlopen(Request(self.url, method="HEAD")) as answer:
            return SimpleNamespace(st_mtime=parsedate_to_datetime(answer.headers["Last-Modified"]).timestamp())

    def exists(self) -> bool:
        try:
            return bool(self.stat())
        except HTTPError as error:
            if error.code == 404:
                return False
            raise


class Cluster(nemesis.Cluster):
    """What a campaign needs of a cluster that it cannot touch."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.folder, self.args, self.addresses = args.folder, args, args.coordinators
        self.heads: list[Any] = [SimpleNamespace(name=it, listen=it) for it in args.coordinators.split(",")]
        self.out, self.out_folder = "s3://output", Object(args.s3_endpoint, "output")
        self.reader_options: Any = KEYS | {"AWS_ENDPOINT_URL": args.s3_endpoint, "AWS_ALLOW_HTTP": "true"}
        self.hits, self.deaths, self.rollbacks, self.tls = [], [], [], None
        self.state_stays = threading.Lock()

    def restart_heads(self) -> None:
        print(f"The load has ended. Restart every coordinator within {self.args.pause:.0f} s.", flush=True)
        hits = [self.hit("head", head.name) for head in self.heads]
        time.sleep(self.args.pause)
        for hit in hits:
            hit["end"] = time.time()

    def inspect(self) -> list[str]:
        return []


def load(args: argparse.Namespace) -> None:
    (folder := args.folder / "input").mkdir(parents=True)
    inputs, cluster = traffic.Inputs(folder, "s3://input", args.rows, args.seed), Cluster(args)
    for path in filter(Path.is_file, folder.rglob("*")):
        Object(args.s3_endpoint, str(path.relative_to(args.folder))).write_bytes(path.read_bytes())
    print(f"The load begins. Strike the machines for {args.minutes} minutes.", flush=True)
    nemesis.campaign(cluster, traffic.Traffic(cluster, inputs), args)


def judge(folder: Path, faults: Path) -> bool:
    record = json.loads((folder / "record.json").read_text())
    for fault in map(json.loads, faults.read_text().splitlines()):
        hits = [{"end": nemesis.FOREVER} | hit for hit in fault["hits"]]
        if unknown := {hit["harm"] for hit in hits} - HARMS:
            sys.exit(f"{faults}: unknown harms: {unknown}")
        start, end = min(hit["start"] for hit in hits), max(hit.get("end", hit["start"]) for hit in fault["hits"])
        nodes = [hit["node"] for hit in hits]
        record["faults"].append({"kind": fault["kind"], "start": start, "end": end, "nodes": nodes, "note": 0})
        record["hits"] += hits
    return nemesis.verdict(record, folder, tamper=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="the folder of the record, which must be new for `load`")
    steps = parser.add_subparsers(dest="step", required=True)
    step = steps.add_parser("load")
    step.add_argument("--coordinators", required=True, metavar="ADDR,ADDR")
    step.add_argument("--s3-endpoint", required=True, metavar="URL", help="the store, by a way that has no faults")
    step.add_argument("--workers", type=int, required=True, help="how many the cluster has")
    step.add_argument("--minutes", type=float, default=10)
    step.add_argument("--pause", type=float, default=60, help="seconds in which to restart the coordinators at the end")
    step.add_argument("--lanes", type=lambda text: text.split(","), default=LANES, help="what each client sends")
    step.add_argument("--rows", type=int, default=100_000)
    step.add_argument("--seed", type=int, default=1)
    step.set_defaults(nemeses=0, rest=0.5, retention=7 * nemesis.DAY, tamper=False)
    steps.add_parser("judge").add_argument("faults", type=Path, help="the faults that struck, one JSON object a line")
    args = parser.parse_args()
    if args.step == "load":
        load(args)
    else:
        sys.exit(judge(args.folder, args.faults))


if __name__ == "__main__":
    main()
