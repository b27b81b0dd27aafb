"""Lets `dbt retry` write an incremental model's rows once, whatever became of the try before it.

A command and all its retries give the statement that writes those rows one job id, and a table commits an id once.
The id comes from the first command's `invocation_id`, which each retry passes on in the `run_results.json` it leaves.
"""

import hashlib
import json
from pathlib import Path

import click
from dbt_common.events.functions import get_metadata_vars
from dbt_common.invocation import get_invocation_id

import reweave

from .session import Session, is_of_this_command

_FIRST_INVOCATION = "reweave_first_invocation_id"
# `DESCRIBE HISTORY` lists no more.
_MOST_VERSIONS = 2000


def note_first_invocation() -> None:
    """Call it in dbt's main thread. A retry takes on the flags of the earlier command, so only `click` can tell one."""
    # dbt writes these into each of its artifacts, as `metadata.env`.
    passed_on, command = get_metadata_vars(), click.get_current_context(silent=True)
    passed_on.pop(_FIRST_INVOCATION, None)
    if command and command.command.name == "retry":
        project = command.obj["runtime_config"]
        results = Path(project.project_root, command.obj["flags"].state or project.target_path, "run_results.json")
        earlier = json.loads(results.read_bytes())["metadata"]
        passed_on[_FIRST_INVOCATION] = earlier["env"].get(_FIRST_INVOCATION, earlier["invocation_id"])


def is_retry() -> bool:
    return _FIRST_INVOCATION in get_metadata_vars()


def lasting_id(session: Session, work: str) -> str:
    first = get_metadata_vars().get(_FIRST_INVOCATION, get_invocation_id())
    return f"{session.id_prefix}-{hashlib.sha256(f'{first} {work}'.encode()).hexdigest()[:32]}"


def settle(session: Session, job_id: str, table: str) -> bool:
    """Ends the id's earlier run, and returns whether that has committed. It fails while nobody can tell."""
    has_committed = False
    try:
        session.cluster.cancel(job_id)
    except reweave.Error as error:
        has_committed = "too late to cancel" in str(error)
        if not has_committed and "there is no job" not in str(error):
            raise
    # The cluster may have forgotten the job, but its table has not.
    jobs = _jobs_that_changed(session, table)
    has_committed |= any(job.startswith(job_id) for job in jobs)
    # As by a `run_query` in the model's text, which may have deleted the rows in order to write them anew.
    if has_committed and any(map(is_of_this_command, jobs)):
        doubt = f"job {job_id} had written the model's rows, but this retry has changed {table} since"
        raise reweave.Error(f"{doubt}. If they are gone, write them again with `dbt run`")
    return has_committed


def _jobs_that_changed(session: Session, table: str) -> list[str]:
    try:
        session.execute(f"describe history {table} limit {_MOST_VERSIONS}")
    except reweave.Error as error:
        if str(error).startswith("there is no table named") or "has no HISTORY" in str(error):
            return []
        raise
    return [job for *_, operation, _, _, job in session.fetchall() if job and operation != "ABORT"]
