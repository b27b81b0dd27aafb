"""Holds all that was said of each id against what its table shows.

The runs of an id are numbered from 1. Its table shows the abort of each that failed, and then at most one commit.
In the record, each round of `--retry` is a job of its own that signs its own rows, so the judge in traffic.py already
sees a failed run that commits. The rules here are those that span the rounds, and those on aborts.
A job's `denied` is when a client first heard that it had failed or been cancelled, if it had been prepared by then.
"""

from collections import defaultdict
from collections.abc import Iterator

from records import Job, Record, Violation

# What a job says that has found its own abort, and does not know the cause.
FOUND_ABORTED = "has failed or been cancelled, as"


def aborts(job: Job, record: Record) -> list[tuple[int, int, float]]:
    """The version, the run and the time of each abort of the job's id."""
    versions = enumerate(record["versions"][job["table"]])
    return [(n, seen["aborts"][job["id"]], seen["time"]) for n, seen in versions if job["id"] in seen["aborts"]]


def is_barred(job: Job, record: Record) -> bool:
    """Whether a failure of this job must hold whatever becomes of `--state`: it is a COPY, and was prepared."""
    return "mode" in job and (job.get("denied") or any(job["start"] < time for _, _, time in aborts(job, record)))


def cancels(job: Job, record: Record) -> list[dict]:
    """What `cancel` said of the job, on its own cluster or on a copy of that."""
    copies = [fault["note"] for fault in record["faults"] if fault["kind"] == "head_state_copied"]
    return [it for it in [job.get("cancel"), *(copy.get(job["name"]) for copy in copies)] if it]


def judge(record: Record) -> Iterator[Violation]:
    rounds = defaultdict(list)
    for job in record["jobs"]:
        if "mode" in job and job["kind"] != "foreign":
            rounds[job["table"], job["id"]].append(job)
    for jobs in rounds.values():
        if all("end" in job for job in jobs):
            yield from (("once", jobs[0]["id"], why) for why in judge_runs(jobs, record))
            yield from (("one verdict", job["name"], why) for job in jobs for why in judge_words(job, record))
    for table, versions in record["versions"].items():
        for version, seen in enumerate(versions):
            for id in seen["aborts"]:
                where, jobs = f"{table} version {version}", rounds.get((table, id), [])
                if not jobs:
                    yield "once", where, f"it aborts {id}, which does not write this table"
                elif seen["files"]:
                    yield "atomic", where, f"it aborts {id}, and changes files"
                elif version == 0 and not any(may_have_sent_a_commit(job, record) for job in jobs):
                    yield "atomic", where, f"{id} shows readers a table, though it never came to its commit"


def may_have_sent_a_commit(job: Job, record: Record) -> bool:
    """Its events tell, unless another `--state` had more of them."""
    others = [it["at"] for it in record["rollbacks"]]
    others += [it["start"] for it in record["faults"] if it["kind"] in ("head_state_copied", "head_log_damaged")]
    is_untold = any(job["start"] - 1 < at < job.get("end", at) + 1 for at in others)
    return not job.get("doomed") and (job.get("computed", True) or is_untold)


def judge_runs(jobs: list[Job], record: Record) -> Iterator[str]:
    tries = [one for job in jobs for one in job["tries"] if "again" not in one]
    commits = {one["version"] for one in tries} - {None}
    aborted = aborts(jobs[0], record)
    if len(commits) > 1:
        yield f"it committed as versions {sorted(commits)}"
    if (runs := [run for _, run, _ in aborted]) != sorted(set(runs)):
        yield f"its runs were aborted in the order {runs}"
    if commits and aborted and min(commits) < aborted[-1][0]:
        yield f"it committed as version {min(commits)}, and version {aborted[-1][0]} aborts it"
    asked = 1 + sum(one["retry"] for one in tries[1:])
    if (count := max(runs, default=0) + len(commits)) > asked:
        yield f"its table shows {count} runs, and {asked} were asked for"


def judge_words(job: Job, record: Record) -> Iterator[str]:
    versions = record["versions"][job["table"]]
    # A table that is yet to be made has no log to show an abort in. Asking again on a lost `--state` tests those.
    if "denied" in job and versions and versions[0]["seen"] < job["start"]:
        # A round may repeat the abort of the one before only if `--state` has brought that one back.
        since = 0 if record["rollbacks"] else job["start"] - 1
        if not any(since < time < job["denied"] for _, _, time in aborts(job, record)):
            yield "it was called failed or cancelled before its table showed an abort"
    for it in cancels(job, record):
        if "has succeeded" in it["said"] and job["code"] != 0:
            yield f"it has no commit, but `cancel` said: {it['said']}"
    for state in job.get("states", []):
        if state in (("failed", "cancelled") if job["code"] == 0 else ("succeeded",)):
            yield f"it exited with {job['code']}, and later its status was {state}"
