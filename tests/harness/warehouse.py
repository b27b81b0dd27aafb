"""A cluster with named tables, and a short way to ask it things."""

import json
from pathlib import Path
from typing import Any

import pyarrow as pa

from .clients import flight
from .cluster import Cluster


def with_warehouse(folder: Path, location: str | None = None, workers: int = 2, **how: Any) -> Cluster:
    """The warehouse is `warehouse` in the cluster's folder, unless it has another location."""
    arguments = ["--warehouse", location or folder / "warehouse", *how.pop("coordinator_arguments", ())]
    return Cluster(folder, workers, coordinator_arguments=arguments, **how)


class Session:
    """Runs statements over Flight SQL."""

    def __init__(self, cluster: Cluster, user: str | None = None) -> None:
        self.connection = flight(cluster, user)

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *_: object) -> None:
        self.connection.close()

    def table(self, statement: str) -> pa.Table:
        with self.connection.cursor() as cursor:
            cursor.execute(statement)
            return cursor.fetch_arrow_table()

    def __call__(self, *statements: str) -> list[tuple[Any, ...]]:
        """The rows of the last."""
        tables = [self.table(statement) for statement in statements]
        return [tuple(row.values()) for row in tables[-1].to_pylist()]

    def location(self, table: str) -> str:
        return self.table(f"DESCRIBE DETAIL {table}")["location"][0].as_py()

    def names(self, schema: str = "public") -> list[str]:
        return sorted(row[2] for row in self(f"SHOW TABLES IN {schema}"))


def commits_of(table: Path | str) -> list[dict[str, Any]]:
    """The `commitInfo` of each version of a table in a folder."""
    files = sorted(Path(table).glob("_delta_log/*.json"))
    return [json.loads(file.read_text().splitlines()[0])["commitInfo"] for file in files]
