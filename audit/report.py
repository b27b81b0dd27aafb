"""Judges every record in a folder, and prints the tables of docs/audit.md."""

import itertools
import json
import multiprocessing
from collections import Counter

import lies
import workload
from promises import PROMISES, of_kind, struck_by, violations


def judge(path, with_lies):
    """One record's violations, the lies that were caught in it, its totals, and what struck and reran in each job."""
    reference = workload.Reference(path.parent.parent / "input")
    record, rows = json.loads(path.read_text()), path.parent / "rows"
    found = violations(record, lambda job: reference.differences(job, rows / f"{job['id']}.parquet"))
    found = [(promise, f"{path.parent.name}/{job}", what) for promise, job, what in found]
    totals = Counter({"jobs": len(record["jobs"]), "commits": len(record["versions"]), "reads": len(record["reads"])})
    jobs = []
    for job in record["jobs"]:
        reruns = sum(event["reason"] != "first" for event in of_kind(job, "task_started"))
        jobs.append((struck_by(job, record["rounds"][job["round"]]), reruns))
        totals["calls of run"] += len(job["calls"])
        totals["jobs cancelled or failed"] += job["calls"][-1]["code"] == 1
    return found, lies.plant(record, reference, rows) if with_lies else {}, totals, jobs


def report(out, found_elsewhere=()):
    """Prints the tables, and returns the number of faulted jobs and whether all was well."""
    found, caught, totals, jobs = list(found_elsewhere), {}, Counter(), []
    records = [(path, number == 0) for number, path in enumerate(sorted(out.glob("*/record.json")))]
    with multiprocessing.get_context("spawn").Pool(4) as pool:
        for its_found, its_caught, its_totals, its_jobs in pool.starmap(judge, records):
            found, caught, totals, jobs = found + its_found, caught | its_caught, totals + its_totals, jobs + its_jobs
    stories = sorted({story for struck, _ in jobs for story in struck})

    print("| Promise | Kinds of fault | Faulted jobs | Jobs or tables in violation |\n|---|---|---|---|")
    for promise, tests in PROMISES.items():
        kinds = set(filter(tests, stories))
        count = sum(bool(struck & kinds) for struck, _ in jobs)
        print(f"| {promise} | {len(kinds)} | {count} | {len({job for p, job, _ in found if p == promise})} |")
    print("\n| Fault | Jobs struck while running | Tasks run again in them |\n|---|---|---|")
    for story in stories:
        reruns = [count for struck, count in jobs if story in struck]
        print(f"| {story.replace('_', ' ').capitalize()} | {len(reruns)} | {sum(reruns)} |")
    print("\nIn all: " + ", ".join(f"{count} {name}" for name, count in totals.items()))
    missed = [name for name, was_caught in caught.items() if not was_caught]
    print(f"Planted lies caught: {len(caught) - len(missed)} of {len(caught)}", *missed)
    for (promise, job), group in itertools.groupby(sorted(found), lambda violation: violation[:2]):
        first, *more = group
        print(f"VIOLATION of {promise} in {job}: {first[2]}" + (f" (and {len(more)} more)" if more else ""))
    print(f"Records: {out}")
    return sum(bool(struck) for struck, _ in jobs), bool(caught) and not found and not missed
