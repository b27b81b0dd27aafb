"""Runs `dbt build` again and again, with `dbt retry` after a failure, and judges what its models then hold.

Each build signs its rows. Every model but the table keeps a trace of each build, so one that is lost or doubled shows.
`DBT` names the command, if it is not the one that tests/setup installs.
"""

import json
import os
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

import deltalake
import drivers
import reference
import traffic
from records import Job, Record, Violation

DBT = os.environ.get("DBT", str(reference.ROOT / "target/dbt-venv/bin/dbt"))
FILES = {
    "dbt_project.yml": "{name: audit, profile: audit, flags: {send_anonymous_usage_stats: false}, "
    "models: {+post-hook: \"SELECT 1 // {{ (this.name != env_var('DOOMED')) | int }}\"}}",
    "profiles.yml": "audit: {target: t, outputs: {t: {type: reweave, coordinator: 'ADDRESSES', threads: 3, "
    "patience: \"{{ env_var('PATIENCE') }}\"}}}",
    "models/whole.sql": "{{ config(materialized='table') }} SELECT '{{ env_var('BUILD') }}' AS job, id, v "
    "FROM RANKED WHERE id < 2000",
    "models/seen.sql": "SELECT * FROM {{ ref('whole') }}",
    "models/appended.sql": "{{ config(materialized='incremental') }} SELECT * FROM {{ ref('seen') }}",
    "models/merged.sql": "{{ config(materialized='incremental', unique_key='id') }} {% if is_incremental() %} "
    "SELECT t.job || ' ' || s.job AS job, id, s.v FROM {{ ref('seen') }} s JOIN {{ this }} t USING (id) "
    "{% else %} SELECT * FROM {{ ref('seen') }} {% endif %}",
    "snapshots/history.sql": "{% snapshot history %} "
    "{{ config(unique_key='id', strategy='check', check_cols=['job']) }} "
    "SELECT * FROM {{ ref('seen') }} {% endsnapshot %}",
}
TABLES = "whole", "appended", "merged", "history"
PATIENT = {"PATIENCE": "60s", "DOOMED": ""}


class Builds(traffic.Traffic):
    def __init__(self, cluster: Any, inputs: traffic.Inputs) -> None:
        super().__init__(cluster, inputs)
        self.paths, self.project = drivers.install_package(cluster.folder / "package"), cluster.folder / "project"
        ranked = inputs.ranked.replace("numbers", f"'{inputs.url}/numbers/*.parquet'")
        for name, text in FILES.items():
            (self.project / name).parent.mkdir(parents=True, exist_ok=True)
            (self.project / name).write_text(text.replace("ADDRESSES", cluster.addresses).replace("RANKED", ranked))

    def build(self, rng: Random) -> None:
        """A rash try gives up on a coordinator at once, and may have a hook that fails after its model has committed.

        A job that it leaves behind may conflict with the next try's, so two patient ones follow.
        """
        job = self.begin("build", models={})
        rash = [{"PATIENCE": "100ms", "DOOMED": rng.choice(["", "appended", "merged"])} for _ in range(2)]
        for env in rng.choice([[PATIENT], [*rash, PATIENT, PATIENT]]):
            if (code := self.dbt(job, "retry" if job["models"] else "build", env)) == 0:
                break
        job["found"] = {table: self.signatures(table) for table in TABLES}
        job |= {"code": code, "end": time.time()}

    def dbt(self, job: Job, command: str, env: dict[str, str]) -> int:
        results = self.project / "target/run_results.json"
        if command == "build":
            results.unlink(missing_ok=True)
        env = env | {"PYTHONPATH": ":".join(self.paths), "BUILD": job["name"], "DO_NOT_TRACK": "1"}
        done = subprocess.run([DBT, command], cwd=self.project, env=os.environ | env, capture_output=True, text=True)
        nodes = json.loads(results.read_text())["results"] if results.exists() else []
        job["models"] |= {it["unique_id"].split(".")[-1]: it["status"] for it in nodes}
        job["tries"].append({"command": command, "said": (done.stdout + done.stderr)[-4000:]})
        return done.returncode

    def signatures(self, table: str) -> dict[str, bool]:
        """The builds that have rows in the table, and whether those are exactly right."""
        rows = defaultdict(list)
        for first in self.cluster.out_folder.glob(f"warehouse/tables/{table}-*/_delta_log/{0:020}.json"):
            for row in deltalake.DeltaTable(first.parents[1]).to_pyarrow_table().to_pylist():
                for name in row["job"].split():
                    rows[name].append((row["id"], row["v"]))
        return {name: sorted(found) == list(enumerate(self.inputs.ranks)) for name, found in rows.items()}


def judge(record: Record, may_fail: Callable[[Job], bool]) -> Iterator[Violation]:
    built: dict[str, set[str]] = defaultdict(set)
    unknown = set()
    for job in (job for job in record["jobs"] if job["kind"] == "build" and "end" in job):
        name, said = job["name"], job["tries"][-1]["said"]
        if is_cut_off(job, record) and job["code"] != 0:
            unknown.add(name)
        elif job["code"] != 0 and not may_fail(job):
            yield "it ends", name, f"exit {job['code']}: {said[-600:]}"
        for table, found in job["found"].items():
            if job["code"] == 0 or job["models"].get(table) == "success":
                built[table] = {name} if table == "whole" else built[table] | {name}
            is_replaced = table == "whole" and name not in built[table] and len(found) == 1 and {*found} <= unknown
            if not all(found.values()) or not (is_replaced or built[table] <= {*found} <= built[table] | unknown):
                yield "dbt", name, f"{table} was built by {sorted(built[table])}, and has {found}"


def is_cut_off(job: Job, record: Record) -> bool:
    """Whether coordinators or the store were harmed for as long as dbt's patience lasts."""
    hits = [it for it in record["hits"] if it["harm"] in ("head", "store")]
    seconds = range(int(job["start"]), int(job["end"]))
    return sum(any(it["start"] <= second < it["end"] + 6 for it in hits) for second in seconds) >= 60
