"""Reads each version of a warehouse's catalog and tables from the files, by the format of docs/warehouse.md."""

import json
import re
import time
import urllib.parse
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import deltalake
import pyarrow as pa
import pyarrow.parquet as pq
import traffic
from records import Row, Version


def new_versions(folder: Path, known: list[Version]) -> Iterator[tuple[Version, dict[str, list[Any]]]]:
    """Each comes with its actions by kind, and joins `known` once the caller has completed it."""
    while (path := folder / "_delta_log" / f"{len(known):020}.json").exists():
        try:
            written, lines = path.stat().st_mtime, [json.loads(line) for line in path.read_bytes().splitlines()]
        except FileNotFoundError:  # A table that lost the race for its name is deleted.
            return
        kinds = "commitInfo", "txn", "add", "remove", "metaData", "domainMetadata"
        actions = {kind: [line[kind] for line in lines if kind in line] for kind in kinds}
        info, ids = actions["commitInfo"][0], "\n".join(it["appId"] for it in actions["txn"])
        authors = [info["nemesis"]] if "nemesis" in info else re.findall(r"^reweave/([^/\n]+)$", ids, re.MULTILINE)
        version = {"time": written, "seen": time.time(), "authors": authors, "user": info.get("userName")}
        version["is_fence"] = info.get("operation") == "CHANGE RIGHTS"
        version["aborts"] = re.findall(r"^reweave/(.+)/aborted$", ids, re.MULTILINE)
        yield version, actions
        known.append(version)


def rows_of(folder: Path, add: dict[str, Any]) -> list[Row] | None:
    try:
        data = (folder / urllib.parse.unquote(add["path"])).read_bytes()
    except FileNotFoundError:
        return None
    rows = pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False)
    assert (add["size"], json.loads(add["stats"])["numRecords"]) == (len(data), len(rows)), f"misdescribed: {add}"
    for name, value in add["partitionValues"].items():
        rows = rows.append_column(name, pa.repeat(int(value), len(rows)))
    return list(traffic.tuples(rows))


class Logs:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.catalog: list[Version] = []
        self.tables: dict[str, list[Version]] = {}
        self.entries: dict[str, Any] = {}

    def entry(self, name: str) -> dict[str, Any]:
        return self.entries.get(name, {})

    def follow(self) -> None:
        for version, actions in new_versions(self.folder / "_catalog", self.catalog):
            entries = dict(self.entries)
            for action in actions["domainMetadata"]:
                kind, *parts = action["domain"].split("/")
                if action["removed"]:
                    entries.pop(".".join(parts), None)
                elif kind != "dropped":
                    entry = json.loads(action["configuration"])
                    grants = sorted(f"{user} {it}" for user, held in entry.get("grants", {}).items() for it in held)
                    folder = entry.get("folder")
                    entries[".".join(parts)] = {"owner": entry["owner"], "folder": folder, "grants": grants}
                    if "sql" in entry:
                        entries[".".join(parts)]["by"] = entry["sql"].split("'")[1]
                    if folder:
                        self.tables.setdefault(folder, [])
            version["entries"] = self.entries = entries
        for name, known in self.tables.items():
            for version, actions in new_versions(folder := self.folder / "tables" / name, known):
                version["removed"] = [it["path"] for it in actions["remove"]]
                version["removed_at"] = min((it["deletionTimestamp"] / 1000 for it in actions["remove"]), default=None)
                version["added"] = {it["path"]: rows_of(folder, it) for it in actions["add"]}
                version["columns"] = known[-1]["columns"] if known else []
                version["partitioning"] = known[-1]["partitioning"] if known else []
                for header in actions["metaData"]:
                    version["partitioning"] = header["partitionColumns"]
                    version["columns"] = sorted(it["name"] for it in json.loads(header["schemaString"])["fields"])

    def announced(self, folder: str) -> float | None:
        """The latest time up to which a VACUUM has set out to take this table's removed files."""
        notices = (self.folder / "tables" / folder).glob("_reweave/vacuum-*")
        return max((int(it.name.removeprefix("vacuum-")) / 1000 for it in notices), default=None)

    def read_again(self) -> Iterator[dict[str, Any]]:
        """What deltalake finds in each table's last version, and in some ten old ones unless it is swept."""
        for name, known in self.tables.items():
            numbers = range(len(known) - 1, -1, -(len(known) // 10 + 1))
            for number in numbers[:1] if name.startswith("swept") else numbers:
                try:
                    rows = deltalake.DeltaTable(self.folder / "tables" / name, number).to_pyarrow_table()
                    yield {"folder": name, "version": number, "rows": list(traffic.tuples(rows))}
                except Exception as error:
                    yield {"folder": name, "version": number, "error": repr(error)[:300]}

    def record(self) -> dict[str, Any]:
        self.follow()
        return {"catalog": self.catalog, "tables": self.tables, "rereads": list(self.read_again())}
