"""What each statement of statements.py means, by docs/warehouse.md, as functions of a catalog or of a table's rows."""

from collections import Counter
from typing import Any

from records import Job, Row

Entries = dict[str, dict[str, Any]]
ADMIN = "local"  # A run without a cluster has this name too, so the two can share an id.
USERS = [ADMIN, "bo", "cy"]
PRIVILEGES = ["insert", "update", "delete"]
DEFINITIONS = "create_view", "replace_view", "create_function", "replace_function"
# The statements that commit to a table that exists.
NEEDS = {
    **{verb: ["insert"] for verb in ("insert", "copy", "count", "insert_new", "create_append")},
    **{verb: ["insert", "delete"] for verb in ("overwrite", "overwrite_day")},
    **{verb: ["delete"] for verb in ("delete", "delete_day")},
    **{verb: ["update"] for verb in ("update", "move")},
    "upsert": ["insert", "update"],
    **dict.fromkeys(("replace", "add_column", "merge_day", "optimize", "vacuum", "restore"), PRIVILEGES),
}


def owns(job: Job, entry: dict[str, Any]) -> bool:
    return job["user"] in (ADMIN, entry["owner"])


def folder_for(job: Job, entries: Entries) -> str | None:
    """The table that the job may change or read, if there is one."""
    if not (entry := entries.get(job["target"])):
        return None
    needs = NEEDS[job["verb"]] if "verb" in job else []
    is_granted = all(f"{job['user']} {it}" in entry["grants"] for it in needs)
    return entry["folder"] if owns(job, entry) or is_granted else None


def catalog_after(job: Job, entries: Entries, new_folder: str | None = None) -> Entries | None:
    """Nothing, if this catalog must refuse the statement."""
    verb = job["verb"]
    entry = entries.get(name := "s" if verb.endswith("schema") else job["target"])
    others = {key: it for key, it in entries.items() if key != name}

    def is_free(name: str) -> bool:
        return name not in entries and ("s" in entries or not name.startswith("s."))

    signed = {"by": job["name"]} if verb in DEFINITIONS else {}
    if verb in ("create_schema", "create", "create_if", "create_append", "replace", *DEFINITIONS) and is_free(name):
        return entries | {name: {"owner": job["user"], "folder": new_folder, "grants": [], **signed}}
    if verb == ("create_if" if entry else "drop_if"):
        return entries
    if not entry or not owns(job, entry):
        return None
    named = {f"{job['whom']} {it}" for it in PRIVILEGES if job["privilege"] in (it, "all")}
    match verb:
        case "drop" | "drop_if" | "drop_view" | "drop_function":
            return others
        case "replace_view" | "replace_function":
            return others | {name: entry | signed}
        case "drop_schema" if all(owns(job, it) for key, it in others.items() if key.startswith("s.")):
            return {key: it for key, it in others.items() if not key.startswith("s.")}
        case "rename" if is_free(job["to"]):
            return others | {job["to"]: entry}
        case "replace":  # It found the name free as it began.
            return others | {name: entry | {"folder": new_folder}}
        case "give":
            return others | {name: entry | {"owner": job["whom"]}}
        case "grant":
            return others | {name: entry | {"grants": sorted({*entry["grants"]} | named)}}
        case "revoke":
            return others | {name: entry | {"grants": sorted({*entry["grants"]} - named)}}
    return None


def row_after(job: Job, row: Row, source: dict[int, Row]) -> Row | None:
    day, _, id, v = row
    is_of_day, match = day == job.get("day"), source.get(id)
    match job["verb"]:
        case "replace" | "overwrite":
            return None
        case "overwrite_day" | "delete_day" if is_of_day:
            return None
        case "delete" if match:
            return None
        case "update" if match and is_of_day:
            return day, job["name"], id, v + 1
        case "move" if match:
            return job["day"], job["name"], id, v
        case "upsert" if match:
            return match
        case "merge_day" if match and is_of_day:
            return (day, job["name"], id, v + match[3]) if v % 3 else None
        case "merge_day" if is_of_day and id % 5 == 0:
            return None
    return row


def new_rows(job: Job, rows: list[Row], source: dict[int, Row]) -> list[Row]:
    match job["verb"]:
        case "create" | "create_if" | "create_append" | "replace" | "insert" | "copy" | "overwrite" | "overwrite_day":
            return list(source.values())
        case "upsert" | "insert_new" | "merge_day":
            held = {id for day, _, id, _ in rows if job["verb"] != "merge_day" or day == job["day"]}
            return [row for id, row in source.items() if id not in held]
        case "count":
            return [(job["day"], job["name"], job["low"], sum(row[0] == job["day"] for row in rows))]
    return []


def rows_after(job: Job, before: Counter[Row]) -> Counter[Row]:
    source, rows = {row[2]: tuple(row) for row in job["source"]}, list(before.elements())
    return Counter([*filter(None, (row_after(job, row, source) for row in rows)), *new_rows(job, rows, source)])
