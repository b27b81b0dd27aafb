"""Runs one id on the cluster and without one, both at once, while its table's name passes to another table.

Either run may be refused, or be aborted by the other, so the causes of failures are not judged here.
"""

import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

import drivers
from meanings import ADMIN
from records import Job

NAME, OLD_NAME = "public.twin", "public.old_twin"


def race(clients: Any, rng: Random) -> None:
    def change(verb: str, target: str = NAME) -> None:
        clients.send("names", verb, target, ADMIN, rng, to=OLD_NAME, doomed=False, manner="plain")

    change("drop_if", OLD_NAME)
    change(rng.choice(["create_if", "create_if", "drop_if"]))
    job, script = clients.draw("twin", rng.choice(["insert", "replace", "upsert"]), NAME, ADMIN, rng, doomed=False)
    (clients.cluster.folder / "jobs" / f"{job['name']}.sql").write_text(script)
    retry, asked = ["--retry"] * rng.randrange(2), job | {"flags": []}
    job["is_retried"] = bool(retry)

    def hear(process: Any) -> None:
        said = process.communicate()[1]
        job["tries"].append({"code": process.returncode, "said": said[-700:], "end": time.time(), "alone": True})

    with ThreadPoolExecutor() as pool:
        first = drivers.start_alone(clients.cluster, job) if rng.random() < 0.7 else None
        runs = [pool.submit(hear, first) if first else pool.submit(clients.settle, asked)]
        time.sleep(rng.uniform(0, rng.choice([0.1, 0.4, 1])))
        if first:
            first.send_signal(signal.SIGSTOP)
        change("rename")
        change("create")
        runs.append(
            pool.submit(clients.settle, asked, *retry)
            if first
            else pool.submit(hear, drivers.start_alone(clients.cluster, job, *retry))
        )
        time.sleep(rng.uniform(0, rng.choice([0.1, 1])))
        if first:
            first.send_signal(rng.choice([signal.SIGCONT] * 4 + [signal.SIGKILL]))
        for run in runs:
            run.result()
    clients.settle(asked)
    job |= {"code": job["tries"][-1]["code"], "end": time.time(), "struck": asked.get("struck")}
    job["was_denied"] = "denied" in asked


def judge(job: Job, commits: list[tuple[str, int]]) -> Iterator[str]:
    codes = [one["code"] for one in job["tries"]]
    if len(commits) != (0 in codes) or len(commits) != (job["code"] == 0):
        yield f"it ran in two places, exited with {codes}, and committed {commits}"
    if commits and job["was_denied"] and not job["is_retried"]:
        yield f"the cluster called it failed, and it committed {commits}"
