"""A retry goes on with the run that failed, so its templates get that run's `invocation_id` and `run_started_at`.

Rows that one model has stamped with them are then found by the models and hooks that run only in the retry. Each try
leaves both in its `run_results.json`. dbt has no setting for either, so this replaces a private function and a field.
"""

import json
from dataclasses import asdict, dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import click
import dbt.context.base
import dbt.tracking
from dbt_common.events.functions import get_metadata_vars
from dbt_common.exceptions import DbtRuntimeError
from dbt_common.invocation import get_invocation_id

from .statements import in_full

_KEY = "reweave_first_try"
_WRITING_COMMANDS = ("run", "build", "seed", "snapshot", "clone", "test", "run-operation")
# By the retry's own id, since one process may run several commands.
_first_ids: dict[str, str] = {}


@dataclass
class FirstTry:
    invocation_id: str
    run_started_at: str
    # Whose jobs the tries have sent. It is empty until one has reached the cluster.
    user: str = ""
    # The tables and views of the nodes that earlier tries have finished.
    finished: list[str] = field(default_factory=list)
    # The tables and views that `on-run-end` has dropped or put aside, and that no node has made anew.
    dropped: list[str] = field(default_factory=list)
    # The project's own strategies that any try has begun, each with a digest of what its rows stem from.
    strategies: dict[str, str] = field(default_factory=dict)

    def pass_on(self) -> None:
        """dbt writes these variables into each of its artifacts, as `metadata.env`."""
        get_metadata_vars()[_KEY] = json.dumps(asdict(self))

    @property
    def is_passed_on(self) -> bool:
        """It is not by a command that writes nothing."""
        return _KEY in get_metadata_vars()


def earlier_results() -> dict[str, Any] | None:
    """Those that this command retries. A retry takes on the earlier command's flags, so only `click` can tell one."""
    context = click.get_current_context(silent=True)
    if not (context and context.command.name == "retry" and (project := context.obj.get("runtime_config"))):
        return None
    path = Path(project.project_root, context.obj["flags"].state or project.target_path, "run_results.json")
    results: dict[str, Any] = json.loads(path.read_bytes())
    return results


def take_up(earlier: dict[str, Any] | None) -> FirstTry:
    """Returns this command itself, unless it retries one that writes."""
    if not hasattr(dbt.context.base, "get_invocation_id"):
        raise _unsupported()
    get_metadata_vars().pop(_KEY, None)
    user: Any = dbt.tracking.active_user
    if not earlier or earlier["args"]["which"] not in _WRITING_COMMANDS:
        first = FirstTry(get_invocation_id(), (user.run_started_at if user else datetime.now()).isoformat())
        context = click.get_current_context(silent=True)
        if context and context.command.name in _WRITING_COMMANDS:
            first.pass_on()
        return first
    passed_on = json.loads(earlier["metadata"]["env"].get(_KEY, "{}"))
    if "user" not in passed_on:
        raise DbtRuntimeError(
            "An older release of Reweave's adapter made the run that failed, and a retry would repeat its hooks. "
            "Retry with that release, or delete any rows that the failed models have appended and use `dbt run`"
        )
    first = FirstTry(**passed_on)
    finished = (it.get("relation_name") for it in earlier["results"] if it["status"] == "success")
    first.finished = sorted({*first.finished, *map(in_full, filter(None, finished))})
    first.pass_on()
    _first_ids[get_invocation_id()] = first.invocation_id
    dbt.context.base.get_invocation_id = lambda: _first_ids.get(get_invocation_id(), get_invocation_id())
    start = user.run_started_at = datetime.fromisoformat(first.run_started_at).astimezone(user.run_started_at.tzinfo)
    seen = dbt.context.base.generate_base_context({})
    if (seen["invocation_id"], seen["run_started_at"]) != (first.invocation_id, start):
        raise _unsupported()
    return first


def _unsupported() -> DbtRuntimeError:
    return DbtRuntimeError(
        "Reweave's adapter cannot give a retry the first try's invocation_id and run_started_at with this version of "
        "dbt, so a retry could lose rows. Install the dbt-core that `reweave-engine[dbt]` asks for"
    )
