"""Listens at `--notify`, and holds the jobs that have a limit or a deadline against docs/scheduling.md.

That a job which a limit has failed commits nothing is for the judge in traffic.py, as with any failure.
"""

import json
import random
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from records import Job, Record, Violation

SLACK = 15  # Seconds for a submission, a commit and a client's exit on a busy machine.
SENT_WITHIN = 10  # Seconds for a coordinator that has just started to send the alerts that were left.


class Listener(ThreadingHTTPServer):
    """Refuses a share of its calls."""

    def __init__(self, host: str) -> None:
        super().__init__((host, 0), Call)
        self.url, self.refuses = f"http://{host}:{self.server_port}/", 1 / 3
        self.alerts: list[dict[str, Any]] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()


class Call(BaseHTTPRequestHandler):
    server: Listener

    def do_POST(self) -> None:
        alert = json.loads(self.rfile.read(int(self.headers["content-length"])))
        is_taken = random.random() >= self.server.refuses
        self.server.alerts.append(alert | {"is_taken": is_taken, "heard": time.time()})
        self.send_response(204 if is_taken else 503)
        self.end_headers()

    def log_message(self, *_: Any) -> None:
        pass


def draw(rng: random.Random, took: float) -> dict[str, Any]:
    """A deadline, and often a limit, that a job which usually takes `took` seconds may just meet."""
    due = round(time.time() + rng.uniform(0, 2 * took), 3)
    limit = rng.choice([{}, {"timeout_ms": rng.randint(1, int(2000 * took))}, {"max_cpu_ms": rng.randint(1, 600)}])
    options = {name.removesuffix("_ms"): f"{value}ms" for name, value in limit.items()}
    return limit | {"due": due, "options": options | {"deadline": datetime.fromtimestamp(due, UTC).isoformat()}}


def may_fail(job: Job) -> bool:
    said = " ".join(one["said"] for one in job["tries"] if one["code"] == 1)
    is_overdue = job["end"] - job["start"] > job.get("timeout_ms", float("inf")) / 1000
    return job["code"] == 1 and (("timeout" in said and is_overdue) or ("max_cpu" in said and "max_cpu_ms" in job))


def judge(record: Record) -> Iterator[Violation]:
    alerts = defaultdict(list)
    for alert in record.get("alerts", []):
        alerts[alert["job"]].append(alert)
    ids = {job["id"] for job in record["jobs"] if "due" in job}
    yield from (("alerts", id, "it had an alert, and no deadline") for id in alerts.keys() - ids)
    for job in (job for job in record["jobs"] if "end" in job):
        if "due" in job:
            yield from (("alerts", job["name"], why) for why in judge_alerts(job, alerts[job["id"]], record))
        if "timeout_ms" in job and is_calmly_past(job, job["start"] + job["timeout_ms"] / 1000, record):
            yield "limits", job["name"], f"it outlived its timeout, and took {job['end'] - job['start']:.0f} s"


def is_calmly_past(job: Job, moment: float, record: Record) -> bool:
    """Whether the job was live long after `moment`, which no fault of a coordinator or the store could have hidden."""
    hits = [it for it in record["hits"] if it["harm"] in ("head", "store", "lag")]
    is_calm = not any(it["start"] < job["end"] and job["start"] < it["end"] + SLACK for it in hits)
    return is_calm and moment + SLACK < job["end"]


def judge_alerts(job: Job, alerts: list[dict[str, Any]], record: Record) -> Iterator[str]:
    told, taken = {it["event"] for it in alerts}, {it["event"] for it in alerts if it["is_taken"]}
    if len({(it["event"], it["alert_id"]) for it in alerts}) > len(told):
        yield "one alert came under two ids"
    if "job_failed" in told and job["code"] == 0:
        yield "it succeeded, and was said to have failed"
    if "deadline_missed" in told and job["end"] < job["due"]:
        yield "it ended in time, and was said to be late"
    due = told | ({"job_failed"} if job["code"] == 1 else set())
    due |= {"deadline_missed"} if is_calmly_past(job, job["due"], record) else set()
    due |= {"deadline_at_risk"} if "deadline_missed" in due else set()
    if due - taken:
        yield f"the listener never got {sorted(due - taken)}"
