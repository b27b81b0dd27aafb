"""Drains a cluster under load, as before an upgrade, and judges what it did while it was closed."""

import itertools
import json
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from records import Record, Violation
from traffic import PROGRAM

KIND = "head_drains"
LONGEST_S = 40  # Other faults may hold its jobs up, so a drain is called off after this.
LIVE = ("preparing", "queued", "running", "committing")
probes = itertools.count()


def call(addresses: str, *argv: str, timeout: float | None = None) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, *argv, "--coordinator", addresses]
    try:
        return subprocess.run(command, input="SELECT 1", capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(command, -1, "", "")


def probe(addresses: str) -> int:
    """The exit code of a new job, or -1 if it is still waiting."""
    return call(addresses, "run", "-", "--job-id", f"probe.{next(probes)}", timeout=5).returncode


def close(addresses: str, seconds: float) -> dict[str, Any]:
    """Drains, and looks at the cluster for that long. The caller opens it again."""
    note: dict[str, Any] = {"code": call(addresses, "drain", timeout=LONGEST_S).returncode, "closed": time.time()}
    listed = map(json.loads, call(addresses, "jobs", "--json").stdout.splitlines())
    note["live"] = [job["id"] for job in listed if job["state"] in LIVE]
    time.sleep(seconds)
    return note | {"while_closed": probe(addresses), "opened": time.time()}


def was_closed(record: Record, start: float, end: float) -> bool:
    return any(it["kind"] == KIND and it["start"] < end and start < it["end"] for it in record["faults"])


def judge(record: Record) -> Iterator[Violation]:
    """A drain lasts only as long as its coordinator, which a fault of the store may unseat."""
    for fault in (it for it in record["faults"] if it["kind"] == KIND):
        note, where = fault["note"], f"the drain at {fault['start']:.0f}"
        harms = (it for it in record["hits"] if it["harm"] in ("head", "store", "lag"))
        until = fault["end"] if "undrain" in note else note["opened"]
        if any(it["start"] < until and fault["start"] - 10 < it["end"] for it in harms):
            continue
        if note["code"] not in (0, -1):
            yield "drain", where, f"it ended with {note['code']}"
            continue
        if note["while_closed"] != 75:
            yield "drain", where, f"a new job was not refused, but gave {note['while_closed']}"
        if note.get("undrain") == 0 and note["once_open"] == 75:
            yield "drain", where, "a new job was refused after `undrain`"
        if note["code"] == 0 and note["live"]:
            yield "drain", where, f"it returned while {note['live']} were live"
        for table, versions in record["versions"].items() if note["code"] == 0 else ():
            for version, seen in enumerate(versions):
                if not seen["by"] and note["closed"] < seen["time"] < note["opened"] - 0.1:
                    yield "drain", where, f"{table} got version {version} after it had returned"
