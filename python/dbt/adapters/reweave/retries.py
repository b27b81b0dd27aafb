"""What a command shares with its retries, so that together they do each piece of work once.

They give a statement one job id, and a table commits an id once. The ids come from the first command's `invocation_id`,
which each retry passes on in the `run_results.json` that it leaves.
"""

import hashlib
import json
import re
import threading
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import click
import dbt.tracking
from dbt_common.events.functions import get_metadata_vars
from dbt_common.invocation import get_invocation_id, get_invocation_started_at

import reweave

from .stamps import Stamps
from .start_time import StartTime, with_first_times

_FIRST_INVOCATION = "reweave_first_invocation_id"
_FIRST_START = "reweave_first_run_started_at"
_TIME = re.compile(r"(\d{4}-\d\d-\d\d)[ T](\d\d:\d\d:\d\d)(\.\d+)?")


@dataclass
class Node:
    """What this try knows of a node. It outlasts the connection, which dbt closes after each batch."""

    # The cluster remembers none, so they go before each later statement. The keys are their words.
    declarations: dict[str, str] = field(default_factory=dict)
    declared_names: set[str] = field(default_factory=set)
    # The ids under which it has set out to write the node's rows, one for each batch.
    main_ids: set[str] = field(default_factory=set)
    # Those of its other jobs, unless an earlier try had committed them.
    other_ids: set[str] = field(default_factory=set)
    # The jobs that may have undone a statement that it has passed over, and their tables.
    undoers: dict[str, str] = field(default_factory=dict)
    # The tables into which such a statement has written the id or the time of an earlier try.
    marked: set[str] = field(default_factory=set)
    stamps: Stamps = field(default_factory=Stamps)
    # Whether this try goes on from something that an earlier one has committed.
    is_resumed: bool = False

    def shows_stamp(self, sql: str) -> bool:
        return with_first_times(as_in_any_try(sql)) != sql or self.stamps.are_in(sql)

    def check_may_run(self, stamped_sources: Iterable[str]) -> None:
        """A statement may need the effects of those before it. To run them again might double or lose rows."""
        advice = "Use `dbt run`, which runs all of the hooks again. First delete any rows that the model has appended"
        if table := min(self.undoers.values(), default=None):
            raise reweave.Error(f"{table} has been changed since an earlier try prepared it. {advice}")
        if table := min(stamped_sources, default=None):
            raise reweave.Error(f"{table} holds the invocation_id or time of an earlier try, not of this one. {advice}")


class Command:
    """Make it in dbt's main thread. A retry takes on the flags of the earlier command, so only `click` can tell one."""

    def __init__(self) -> None:
        self.nodes: dict[str, Node] = defaultdict(Node)
        # The models of which dbt runs only the batches that had failed.
        self.partly_built: set[str] = set()
        self._first = get_invocation_id()
        # Those of Jinja's variables that a retry has other values for.
        self.values_of_first_try: dict[str, Any] = {}
        # dbt writes these into each of its artifacts, as `metadata.env`.
        passed_on, context = get_metadata_vars(), click.get_current_context(silent=True)
        passed_on.pop(_FIRST_INVOCATION, None)
        passed_on.pop(_FIRST_START, None)
        StartTime.in_first_try.clear()
        user: Any = dbt.tracking.active_user
        if user and context and context.command.name in ("run", "build", "seed", "snapshot"):
            passed_on[_FIRST_START] = user.run_started_at.isoformat()
        if context and context.command.name == "retry":
            project = context.obj["runtime_config"]
            path = Path(project.project_root, context.obj["flags"].state or project.target_path, "run_results.json")
            earlier = json.loads(path.read_bytes())
            self._first = earlier["metadata"]["env"].get(_FIRST_INVOCATION, earlier["metadata"]["invocation_id"])
            passed_on[_FIRST_INVOCATION] = self.values_of_first_try["invocation_id"] = self._first
            if user and (start := earlier["metadata"]["env"].get(_FIRST_START)):
                passed_on[_FIRST_START] = start
                first = datetime.fromisoformat(start).astimezone(user.run_started_at.tzinfo)
                self.values_of_first_try["run_started_at"] = first
                user.run_started_at = StartTime.of_retry(user.run_started_at, first)
            batches = {it["unique_id"]: it.get("batch_results") or {} for it in earlier["results"]}
            self.partly_built = {node for node, results in batches.items() if results.get("successful")}
        self.is_retry = self._may_have_live_jobs = _FIRST_INVOCATION in passed_on
        self._lock = threading.Lock()
        # It is in the ids of all tries' jobs, but for those that write an incremental model's rows.
        self.mark = f"-{self.digest('')[:12]}-"

    def digest(self, work: str) -> str:
        return hashlib.sha256(f"{self._first} {work}".encode(errors="surrogatepass")).hexdigest()[:32]

    def end_earlier_jobs(self, cluster: reweave.Connection) -> None:
        """Call it before any job is started. It fails while the outcome of one is unknown."""
        with self._lock:
            if self._may_have_live_jobs:
                for job in cluster._jobs():
                    if self.mark in job["id"] and job["state"] not in ("succeeded", "failed", "cancelled"):
                        end_job(cluster, job["id"])
                self._may_have_live_jobs = False


def other_stamp(rows: str, advice: str) -> reweave.Error:
    return reweave.Error(f"{rows} may hold the invocation_id or time of an earlier try, not this one's. {advice}")


def end_job(cluster: reweave.Connection, job_id: str) -> bool:
    """Returns whether the cluster knows that it has succeeded."""
    try:
        cluster.cancel(job_id)
    except reweave.Error as error:
        if "too late to cancel" in str(error):
            return True
        if "there is no job" not in str(error):
            raise
    return False


def as_in_any_try(sql: str) -> str:
    """Leaves out the `invocation_id` and the times of this try, such as `run_started_at`, which hooks often record."""
    began, now = (f"{it:%Y-%m-%d %H:%M:%S}" for it in (get_invocation_started_at(), datetime.now(timezone.utc)))
    sql = sql.replace(get_invocation_id(), "")
    return _TIME.sub(lambda time: "" if began <= f"{time[1]} {time[2]}" <= now else time[0], sql)
