"""A profile's settings, and dbt's connections. There are no transactions: each statement commits by itself."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, ClassVar

from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError

import reweave

from . import first_try
from .retries import Command
from .session import Session


@dataclass
class ReweaveCredentials(Credentials):
    database: str = "reweave"
    schema: str = "public"
    coordinator: str = ""
    token: str | None = field(default=None, repr=False)
    tls_ca: str | None = None
    tls_name: str | None = None
    patience: str | None = None
    options: dict[str, Any] = field(default_factory=dict)

    def __post_init__(self) -> None:
        """A retry reads the profile just before it renders `dbt_project.yml`, and makes the adapter only afterwards."""
        if earlier := first_try.earlier_results():
            first_try.take_up(earlier)

    @property
    def type(self) -> str:
        return "reweave"

    @property
    def unique_field(self) -> str:
        return self.coordinator

    def _connection_keys(self) -> tuple[str, ...]:
        """What `dbt debug` prints, and macros see in `target`."""
        return ("coordinator", "database", "schema", "tls_ca", "tls_name", "patience", "options")


class ReweaveConnectionManager(SQLConnectionManager):
    TYPE = "reweave"
    # The adapter sets it, as dbt makes one for each command. `open` is given no instance to find it in.
    command: ClassVar[Command]

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state != ConnectionState.OPEN:
            profile = connection.credentials
            settings = {name: getattr(profile, name) for name in ("token", "tls_ca", "tls_name", "patience")}
            cluster = reweave.connect(profile.coordinator, **settings)
            connection.handle = Session(cluster, profile.options, connection.name or "", cls.command)
            connection.state = ConnectionState.OPEN
        return connection

    @contextlib.contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except reweave.Error as error:
            is_unknown = error.exit_code == 75
            doubt = f"\nJob {error.job_id} may have run, or may yet: go on with `dbt retry`." if is_unknown else ""
            raise DbtDatabaseError(f"{error}{doubt}") from error

    @classmethod
    def get_response(cls, cursor: Session) -> AdapterResponse:
        return AdapterResponse(_message="OK", query_id=cursor.job_id)

    def cancel(self, connection: Connection) -> None:
        connection.handle.cancel()

    def add_begin_query(self) -> None:
        pass

    def commit(self) -> Connection:
        """dbt's own fails if no statement has run since the last."""
        connection = self.get_thread_connection()
        connection.transaction_open = False
        return connection

    @classmethod
    def _rollback_handle(cls, connection: Connection) -> None:
        pass
