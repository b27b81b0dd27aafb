"""Stands in for a database driver's connection and cursor, for as long as dbt works on one node.

Each statement is a job with an id of its own. The package `reweave` follows that id to a new coordinator, so the
statement takes effect once. Flight SQL could not tell whether to send it again.
"""

import contextlib
import re
import secrets
import time
from typing import Any

import pyarrow
from dbt.adapters.events.logging import AdapterLogger
from dbt_common.invocation import get_invocation_id

import reweave

from .statements import split

_LOG = AdapterLogger("Reweave")


class Session:
    def __init__(self, cluster: reweave.Connection, options: dict[str, Any], node: str) -> None:
        self.cluster, self._options = cluster, options
        self.id_prefix = "dbt-" + re.sub(r"[^A-Za-z0-9._]", "_", node)[:80]
        # The cluster remembers none, so they go before each later statement. dbt may send one `sql_header` twice.
        self._declarations: dict[str, str] = {}
        self._is_running = self._is_cancelled = False
        self._rows = pyarrow.table({})
        self.job_id: str | None = None
        # For the last statement of the next text. It may have had runs that failed.
        self.next_job_id: str | None = None

    def cursor(self) -> "Session":
        return self

    def close(self) -> None:
        """Nothing is open between statements."""

    def execute(self, sql: str, bindings: object = None) -> None:
        """`bindings` can only map names to data frames, which the statements then read as tables."""
        if bindings and not isinstance(bindings, dict):
            raise reweave.Error("values cannot be bound: write them into the statement", 2)
        self._rows, self.job_id = pyarrow.table({}), None
        last_id, self.next_job_id, scripts = self.next_job_id, None, []
        for statement in split(sql):
            if statement.is_declaration:
                self._declarations.pop(statement.words, None)
                self._declarations[statement.words] = statement.text
            # dbt sends this before some hooks. Every statement has committed already.
            elif statement.words.upper() != "COMMIT":
                scripts.append("\n;".join([*self._declarations.values(), statement.text]))
        for number, script in enumerate(scripts, 1):
            self._run(script, bindings, last_id if number == len(scripts) else None)

    def _run(self, script: str, frames: object, given_id: str | None) -> None:
        self.job_id = given_id or f"{self.id_prefix}{_mark_of_command()}{secrets.token_hex(12)}"
        self._is_running = True
        try:
            if self._is_cancelled:
                raise reweave.Error("the run was cancelled")
            how = {"options": self._options, "job_id": self.job_id, "progress": False, "on_notice": _log}
            self._rows = self.cluster.sql(script, frames=frames, retry=bool(given_id), **how)
        finally:
            self._is_running = False

    def cancel(self) -> None:
        """Is called by another thread. It asks again while the job has not reached the coordinator."""
        self._is_cancelled = True
        while self._is_running and (job_id := self.job_id):
            with contextlib.suppress(reweave.Error):
                return self.cluster.cancel(job_id)
            time.sleep(0.1)

    @property
    def description(self) -> list[tuple[str, pyarrow.DataType]] | None:
        return [(field.name, field.type) for field in self._rows.schema] or None

    def fetchmany(self, size: int) -> list[tuple[Any, ...]]:
        taken, self._rows = self._rows[:size], self._rows[size:]
        return list(zip(*(column.to_pylist() for column in taken.columns), strict=True))

    def fetchall(self) -> list[tuple[Any, ...]]:
        return self.fetchmany(len(self._rows))

    def fetchone(self) -> tuple[Any, ...] | None:
        return next(iter(self.fetchmany(1)), None)


def _mark_of_command() -> str:
    return f"-{get_invocation_id()[:8]}-"


def is_of_this_command(job_id: str) -> bool:
    return _mark_of_command() in job_id


def _log(notice: str) -> None:
    """Skipped lines and lost workers are worth showing. A commit is not."""
    (_LOG.debug if notice.startswith("committed ") else _LOG.info)("{}", notice.rstrip())
