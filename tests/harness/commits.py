"""A table of one column that says who wrote each row, for the tests of commits."""

import json
import os

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq

from .processes import wait_for

RETRY = ["--retry"]


def append(table, who="job"):
    return overwrite(table, who) + " OPTIONS ('mode' 'append')"


def overwrite(table, who="job"):
    return f"COPY (SELECT '{who}' AS who) TO '{table}' STORED AS DELTA"


def append_as_another_program(table, who="other", times=1, **options):
    for _ in range(times):
        deltalake.write_deltalake(table, pa.table({"who": [who]}), mode="append", **options)


def who_is_in(table):
    """A file that the table names and lacks counts as a row of `LOST`."""
    files = deltalake.DeltaTable(table).file_uris()
    rows = (pq.read_table(file)["who"].to_pylist() if os.path.exists(file) else ["LOST"] for file in files)
    return sorted(who for of_file in rows for who in of_file)


def versions_of(table):
    """Says of each version in the log whether it is an `abort` or a `write`."""
    commits = sorted(table.glob("_delta_log/*.json"))
    return ["abort" if '"operation":"ABORT"' in commit.read_text() else "write" for commit in commits]


def strays_in(table):
    """The files that are neither data nor a version."""
    return [file for file in table.rglob("*") if file.is_file() and file.suffix not in (".parquet", ".json")]


def status(cluster, job):
    return json.loads(cluster.get(f"/api/jobs/{job.id}") or "{}")


def wait_for_state(cluster, job, *states):
    wait_for(lambda: status(cluster, job).get("state") in states, f"the job to be {' or '.join(states)}")


def crash_at(step):
    return {"REWEAVE_CRASH_AT": step}
