"""Holds a record against the promises of docs/guarantees.md. It touches no cluster.

Which reruns were allowed is worked out from the lineage in the events and from the faults that really struck. An
event's `reason` is believed only where it accuses the engine, or names an error that the store was told to make.
"""

import json
import math
from collections import Counter, defaultdict

LOSSES = {"gone", "cut", "disk"}
SINGLE_LOSS = ("worker_killed", "worker_back_with_empty_disk", "worker_back_with_old_disk", "host_vanishes")
SINGLE_LOSS += ("worker_loses_power", "machine_destroyed")

# Each promise, and the faults that put it to the test.
PROMISES = {
    "1. Exact": lambda story: True,
    "2. Atomic": lambda story: True,
    "3. Once": lambda story: True,
    "4. Precise": lambda story: True,
    "5. No false deaths": lambda story: story.startswith(("worker_stalled", "worker_cut")),
    "5. A drain loses nothing": lambda story: story == "worker_drained",
    "6. No storms": lambda story: story in SINGLE_LOSS,
    "7. It ends": lambda story: True,
    "8. The coordinator may die": lambda story: "coordinator" in story or story.startswith(("everything", "losses")),
}


def of_kind(job, *kinds):
    return [event for event in job["events"] if event["event"] in kinds]


def missing(events, others):
    known = set(map(json.dumps, others))
    return [event for event in events if json.dumps(event) not in known]


def struck_by(job, round):
    """The kinds of fault that are known to have struck between the job's first event and its last."""
    times = [event["time_ms"] / 1000 for event in job["events"]] or [0]
    return {
        fault["story"]
        for fault in round["faults"]
        if fault["confirmed"] and any(times[0] < hit["from"] and hit["at"] < times[-1] for hit in fault["hits"])
    }


def single_loss(round):
    return len(round["faults"]) == 1 and round["faults"][0]["story"] in SINGLE_LOSS


def violations(record, differences):
    """Yields (promise, job, what happened). `differences(job)` counts the wrong rows in a job's output."""
    yield from check_reads(record)
    for number, round in enumerate(record["rounds"]):
        if round["died"]:
            yield "7. It ends", f"r{number}", f"{round['died']} ended unasked"
    for job in record["jobs"]:
        round = record["rounds"][job["round"]]
        versions = [entry["version"] for entry in record["versions"] if job["id"] in entry["jobs"]]
        found = [*check_outcome(job, versions), *check_reruns(job, round, record["flaky_store"])]
        found += check_workers(job, round)
        answered = versions or any(call["code"] == 0 and not job["table"] for call in job["calls"])
        if answered and job["query"] != "doomed" and (wrong := differences(job)):
            found.append(("1. Exact", f"{job['query']} is off by {wrong} rows"))
        yield from ((promise, job["id"], what) for promise, what in found)


def check_reads(record):
    history = {(entry["table"], entry["version"]): entry for entry in record["versions"]}
    for entry in record["versions"]:
        if len(entry["jobs"]) != 1:
            yield "2. Atomic", entry["table"], f"version {entry['version']} has rows of {entry['jobs']}"
        if "impostor" in entry["jobs"]:
            yield "3. Once", entry["table"], "a used id ran a new script"
    newest = defaultdict(lambda: -1)
    for read in record["reads"]:
        table, version = read["table"], read["version"]
        if "error" in read:
            yield "2. Atomic", table, f"a reader failed: {read['error']}"
        elif version < newest[table]:
            yield "2. Atomic", table, f"a reader saw version {version} after {newest[table]}"
        elif version >= 0 and read["digest"] != history.get((table, version), {}).get("digest"):
            yield "2. Atomic", table, f"a reader saw other rows in version {version} than it has now"
        newest[table] = max(newest[table], version)


def check_outcome(job, versions):
    codes = [call["code"] for call in job["calls"]]
    successes = [call for call in job["calls"] if call["code"] == 0]
    cancelled = job.get("cancel", {}).get("code") == 0
    if "hung" in codes or codes[-1] not in (0, 1):
        yield "7. It ends", f"exit codes {codes}"
    if 1 in codes and not (job["twist"] in ("client_sigterm", "doomed") or "cancel" in job):
        yield "7. It ends", f"failed for no fault of its own: {job['calls'][codes.index(1)]['stderr'][-300:]}"
    if successes and job["query"] == "doomed":
        yield "1. Exact", "a division by zero succeeded"
    if len(versions) > 1 or len(of_kind(job, "job_submitted")) > 1:
        yield "3. Once", f"ran twice, and is in versions {versions}"
    if (code := job.get("impostor", {"code": 2})["code"]) != 2:
        yield "3. Once", f"its id with another script gave exit code {code}"
    if (1 in codes or cancelled) and (versions or successes):
        yield "3. Once", f"reported as failed or cancelled, yet has exit codes {codes} and versions {versions}"
    if job["table"] and successes:
        claimed = [event["version"] for event in of_kind(job, "job_committed")]
        if not versions or claimed != versions or any(call["version_then"] < versions[0] for call in successes):
            yield "3. Once", f"exit code 0 and versions {claimed}, but a reader found {versions}, or found it late"
    elif len({call["digest"] for call in successes}) > 1:
        yield "8. The coordinator may die", "the same id gave other rows later"
    if forgotten := missing(job["told"], job["events"]):
        yield "8. The coordinator may die", f"{len(forgotten)} events were told, then forgotten: {forgotten[0]}"


def check_workers(job, round):
    ended = {hit["node"] for hit in round["earlier"] + round["hits"] if hit["how"] in ("gone", "drained")}
    for event in of_kind(job, "worker_lost"):
        if event["worker"] not in ended:
            yield "5. No false deaths", f"{event['worker']} was declared lost: {event['evidence']}"
    if single_loss(round):
        reports = Counter((event["worker"], event["source"]) for event in of_kind(job, "source_reported"))
        yield from (("6. No storms", f"{a} reported {b} {n} times") for (a, b), n in reports.items() if n > 1)


class Lineage:
    """What the events so far say of each task, which is a pair (stage, task)."""

    def __init__(self):
        self.reads = defaultdict(list)
        self.durable = set()
        self.holders = {}
        self.last_start = {}
        self.finished_at = {}

    def apply(self, event):
        task = event.get("stage"), event.get("task")
        match event["event"]:
            case "stage_planned":
                if event["durable"]:
                    self.durable.add(event["stage"])
                for reader in event["tasks"]:
                    for read in reader["reads"]:
                        self.reads[read["stage"]].append((range(*read["producers"]), (event["stage"], reader["task"])))
            case "task_started":
                self.last_start[task] = event
                self.finished_at.pop(task, None)
            case "task_finished":
                self.holders[task] = {event["worker"]}
                self.finished_at[task] = event["time_ms"]
            case "output_copied":
                self.holders.setdefault(task, set()).add(event["worker"])
            case "output_dropped":
                self.holders.get(task, set()).discard(event["worker"])

    def readers(self, task):
        return {reader for producers, reader in self.reads[task[0]] if task[1] in producers}

    def lost(self, task, victims):
        return task[0] not in self.durable and self.holders[task] <= victims

    def needed(self, task, victims, whole):
        """Whether an unfinished task reads it, maybe by way of lost ones. `whole` knows those planned later, too."""
        seen, pending = {task}, [task]
        while pending:
            readers = whole.readers(pending.pop())
            if not readers or not readers <= self.finished_at.keys():
                return True
            pending += [reader for reader in readers - seen if self.lost(reader, victims)]
            seen |= readers
        return False


def check_reruns(job, round, flaky_store):
    whole, now, recomputed = Lineage(), Lineage(), Counter()
    for event in of_kind(job, "stage_planned"):
        whole.apply(event)
    hows = {hit["how"] for hit in round["hits"]}
    promise = {
        frozenset(["stalled"]): "5. No false deaths",
        frozenset(["drained"]): "5. A drain loses nothing",
        frozenset(["coordinator"]): "8. The coordinator may die",
    }.get(frozenset(hows), "4. Precise")

    for event in job["events"]:
        task = event.get("stage"), event.get("task")
        if event["event"] == "task_started" and (previous := now.last_start.get(task)):
            hits = [hit for hit in round["hits"] if hit["from"] * 1000 <= event["time_ms"] + 1]
            victims = {hit["node"] for hit in hits if hit["how"] in LOSSES}
            # A fault that was over before the previous attempt began cannot have harmed it.
            hits = [hit for hit in hits if hit.get("felt_until", math.inf) * 1000 >= previous["time_ms"]]
            rerun = f"stage {task[0]} task {task[1]} ran again ({event['reason']})"
            if event["reason"] == "input_changed":
                yield "4. Precise", rerun
            elif task in now.finished_at:
                recomputed[task] += 1
                if not now.lost(task, {hit["node"] for hit in hits if hit["how"] in LOSSES}):
                    yield promise, f"{rerun} though its output was safe, with {sorted(now.holders[task])}"
                elif not now.needed(task, victims, whole):
                    yield promise, f"{rerun} though nothing needed it"
                elif recomputed[task] > 1 and single_loss(round):
                    yield "6. No storms", f"{rerun} a second time"
            elif not interrupted(previous, event, hits, flaky_store):
                yield promise, f"{rerun} though nothing interrupted it on {previous['worker']}"
        now.apply(event)


def interrupted(previous, start, hits, flaky_store):
    """Whether there was cause to start a task again whose previous attempt had not finished."""
    on_its_worker = {hit["how"] for hit in hits if hit["node"] == previous["worker"]}
    store_erred = flaky_store or any(hit["how"] == "store" for hit in hits)
    if on_its_worker & LOSSES or (start["reason"] == "failed" and store_erred):
        return True
    if start["reason"] == "speculative":
        return start["time_ms"] - previous["time_ms"] >= 5000 and "stalled" not in on_its_worker
    # A coordinator may log a start and die before it tells the worker. Only finished work is promised to be kept.
    return any(hit["how"] == "coordinator" for hit in hits)
