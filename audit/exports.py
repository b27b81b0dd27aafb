"""Clients that export to a few files and folders at once, a reader of those, and the judge of what it saw."""

import re
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any

import pyarrow as pa
import traffic
import verdicts
from pyarrow import csv, json, parquet
from records import Job, Record, Violation

READERS = {"csv": csv.read_csv, "json": json.read_json, "parquet": parquet.read_table}
ROWS, EPOCH = 2000, 6


def export(clients: traffic.Traffic, rng: Random) -> None:
    form, is_folder = rng.choice(sorted(READERS)), rng.random() < 0.5
    place = f"exports/{int(time.time() // EPOCH)}{'-' if is_folder else '.'}{form}"
    job = clients.begin("export", verb="export", place=place, form=form, is_folder=is_folder, sights=[])
    job["doomed"] = rng.random() < 0.1
    value = f"v // (id - {ROWS - 1})" if job["doomed"] else "v"
    query = f"SELECT '{job['name']}' AS job, id, {value} AS v FROM {clients.inputs.ranked} WHERE id < {ROWS}"
    script = f"COPY ({query} ORDER BY id) TO '{clients.cluster.out}/{place}' STORED AS {form}"
    clients.submit(job, clients.inputs.tables["numbers"] + script, rng.choice(traffic.SIZES[:6]), rng)
    look(clients, job)


def look(clients: traffic.Traffic, job: Job) -> None:
    """Notes whose rows are in the job's place."""
    path: Path = clients.cluster.out_folder / job["place"]
    sight: dict[str, Any] = {"start": time.time(), "authors": []}
    sight["is_done"] = (path / "_SUCCESS" if job["is_folder"] else path).exists()
    files = sorted(path.glob("part-*")) if job["is_folder"] else [path] * sight["is_done"]
    try:
        if parts := [READERS[job["form"]](pa.BufferReader(data)) for data in map(Path.read_bytes, files) if data]:
            rows = [row for part in parts for row in part.to_pylist()]
            sight["authors"] = sorted({row["job"] for row in rows})
            sight["is_whole"] = [(row["id"], row["v"]) for row in rows] == list(enumerate(clients.inputs.ranks))
    except (OSError, pa.ArrowInvalid) as error:
        sight["error"] = repr(error)[:200]
    job["sights"].append(sight | {"end": time.time()})


def look_again(clients: traffic.Traffic) -> None:
    for job in {job["place"]: job for job in clients.jobs if "place" in job}.values():
        look(clients, job)


def judge(record: Record, may_fail: Callable[[Job], bool]) -> Iterator[Violation]:
    for place in sorted({job["place"] for job in record["jobs"] if "place" in job}):
        jobs = [job for job in record["jobs"] if job.get("place") == place]
        if all("end" in job for job in jobs):
            yield from (("exports", place, why) for why in judge_place(jobs))
            for job in jobs:
                said = [one for one in job["tries"] if "again" not in one][-1]["said"]
                causes = ["cancel"] * bool(job["manner"] == "terminated" or verdicts.cancels(job, record))
                causes += ["by zero"] * job["doomed"] + ["must be new"] * (job["is_folder"] and len(jobs) > 1)
                has_cause = causes and re.search("|".join([*causes, verdicts.FOUND_ABORTED]), said)
                if job["code"] != 0 and not has_cause and not may_fail(job):
                    yield "it ends", job["name"], f"exit {job['code']}: {said[-400:]}"


def judge_place(jobs: list[Job]) -> Iterator[str]:
    told = {job["name"]: [one["end"] for one in job["tries"] if one["code"] == 0] for job in jobs}
    spans = {job["name"]: (job["start"], min(told[job["name"]])) for job in jobs if told[job["name"]]}
    if jobs[0]["is_folder"] and len(spans) > 1:
        yield f"{sorted(spans)} have all made this folder"
    sights = [sight for job in jobs for sight in job["sights"]]
    for sight in sights:
        authors = sight["authors"]
        confirmed = [start for start, end in spans.values() if end < sight["start"]]
        if set(authors) - set(spans):
            yield f"it has rows of {authors}, and only {sorted(spans)} succeeded"
        elif sight["is_done"] and not (sight.get("is_whole") and len(authors) == 1):
            yield f"it is not one whole export: {sight}"
        elif confirmed and not sight["is_done"]:
            yield "it was missing after a job had succeeded"
        elif confirmed and spans[authors[0]][1] < max(confirmed):
            yield f"it had the rows of {authors[0]} after a later job had succeeded"
