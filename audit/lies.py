"""Shows that the checker can fail: plants one lie at a time in a real record, and expects a new violation for each."""

import copy

import pyarrow as pa
import pyarrow.parquet as pq
from promises import SINGLE_LOSS, of_kind, violations


def rerun(job, finish, reason="output_lost"):
    job["events"].append(finish | {"event": "task_started", "reason": reason, "time_ms": job["events"][-1]["time_ms"]})


def strike(record, job, story, how, nodes):
    hits = [{"how": how, "node": node, "from": 0, "at": 0} for node in nodes]
    record["rounds"][job["round"]] |= {"faults": [{"story": story}], "hits": hits}


def torn_read(record, job):
    next(read for read in record["reads"] if read["version"] >= 0)["digest"] = "1:1"
    return "2. Atomic", "other rows"


def second_commit(record, job):
    record["versions"].append({"table": job["table"], "version": 999, "jobs": [job["id"]], "digest": ""})
    return "3. Once", "ran twice"


def lost_commit(record, job):
    record["versions"] = [entry for entry in record["versions"] if job["id"] not in entry["jobs"]]
    return "3. Once", "exit code 0"


def commit_after_cancel(record, job):
    job["cancel"] = {"code": 0}
    return "3. Once", "cancelled"


def rerun_of_a_safe_output(record, job):
    strike(record, job, "worker_killed", "gone", ["nobody"])
    rerun(job, of_kind(job, "task_finished")[-1])
    return "4. Precise", "was safe"


def rerun_of_an_unneeded_output(record, job):
    strike(record, job, "all_workers_killed", "gone", {event["worker"] for event in job["events"] if "worker" in event})
    stage = next(read["stage"] for read in of_kind(job, "stage_planned")[-1]["tasks"][0]["reads"])
    for event in of_kind(job, "task_finished"):
        if event["stage"] == stage:
            rerun(job, event)
    return "4. Precise", "nothing needed it"


def false_death(record, job):
    job["events"].append({"event": "worker_lost", "worker": "nobody", "evidence": "", "time_ms": 0})
    return "5. No false deaths", "declared lost"


def storm(record, job):
    strike(record, job, SINGLE_LOSS[0], "gone", ["a"])
    job["events"] += [{"event": "source_reported", "worker": "b", "source": "a", "time_ms": 0}] * 2
    return "6. No storms", "reported"


def hang(record, job):
    job["calls"][0]["code"] = "hung"
    return "7. It ends", "hung"


def work_forgotten_at_takeover(record, job):
    strike(record, job, "coordinator_killed", "coordinator", ["c1"])
    rerun(job, of_kind(job, "task_finished")[-1])
    return "8. The coordinator may die", "was safe"


LIES = [torn_read, second_commit, lost_commit, commit_after_cancel, rerun_of_a_safe_output, rerun_of_an_unneeded_output]
LIES += [false_death, storm, hang, work_forgotten_at_takeover]


def plant(record, reference, rows):
    """Returns whether each lie was caught, by its name."""
    caught = {}
    committed = [job for job in record["jobs"] if job["table"] and job["calls"][-1]["code"] == 0]
    record = record | {"jobs": [min(committed, key=lambda job: len(job["events"]))]}
    honest = set(violations(record, lambda job: 0))
    for lie in LIES:
        forged = copy.deepcopy(record)
        promise, words = lie(forged, forged["jobs"][0])
        new = set(violations(forged, lambda job: 0)) - honest
        caught[lie.__name__] = any(found == promise and words in what for found, _, what in new)
    for job in {job["query"]: job for job in committed}.values():
        table = pq.read_table(rows / f"{job['id']}.parquet")
        for name, forged in [("missing", table[1:]), ("doubled", pa.concat_tables([table[1:], table[1:2]]))]:
            pq.write_table(forged, rows / "forged.parquet")
            caught[f"row_{name}_in_{job['query']}"] = reference.differences(job, rows / "forged.parquet") > 0
    return caught
