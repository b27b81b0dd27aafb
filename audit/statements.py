"""The clients of a warehouse. Three users change a few names, and the rows of a few tables, all at once.

Each job notes what it asked for, in the terms of meanings.py. Every table has the columns of traffic.LEDGER, and a row
bears the name of the job that last wrote it.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random
from typing import Any

import deltalake
import drivers
import exports
import traffic
import twins
from meanings import ADMIN, PRIVILEGES, USERS
from records import Job
from warehouse_logs import Logs

NAMES = ["public.n0", "public.n1", "public.n2", "s.n0"]
COLUMNS = "day, job, id, v"
IDS = 200  # So few that statements meet on the same rows.
EPOCH = 60
SQL = {
    "create_schema": "CREATE SCHEMA s",
    "drop_schema": "DROP SCHEMA s CASCADE",
    "create": "CREATE TABLE {target} PARTITIONED BY (day) AS {query}",
    "create_if": "CREATE TABLE IF NOT EXISTS {target} PARTITIONED BY (day) AS {query}",
    "replace": "CREATE OR REPLACE TABLE {target} PARTITIONED BY (day) AS {query}",
    "drop": "DROP TABLE {target}",
    "drop_if": "DROP TABLE IF EXISTS {target}",
    "rename": "ALTER TABLE {target} RENAME TO {to}",
    "give": "ALTER TABLE {target} OWNER TO {whom}",
    "grant": "GRANT {privilege} ON {target} TO {whom}",
    "revoke": "REVOKE {privilege} ON {target} FROM {whom}",
    "add_column": "ALTER TABLE {target} ADD COLUMN {column} INT",
    "insert": f"INSERT INTO {{target}} ({COLUMNS}) {{query}}",
    "copy": "COPY ({query}) TO '{location}' STORED AS DELTA OPTIONS ('mode' 'append')",
    "overwrite": f"INSERT OVERWRITE {{target}} ({COLUMNS}) {{query}}",
    "overwrite_day": "INSERT OVERWRITE {target} PARTITION (day = {day}) SELECT job, id, v FROM ({query})",
    "count": "INSERT INTO {target} BY NAME SELECT {day} AS day, '{name}' AS job, {low} AS id, count(*) AS v "
    "FROM {target} WHERE day = {day}",
    "delete": "DELETE FROM {target} WHERE id >= {low} AND id < {high}",
    "delete_day": "DELETE FROM {target} WHERE day = {day}",
    "update": "UPDATE {target} SET v = v + 1, job = '{name}' WHERE day = {day} AND id IN (SELECT id FROM ({query}))",
    "move": "UPDATE {target} SET day = {day}, job = '{name}' WHERE id >= {low} AND id < {high}",
    "upsert": "MERGE INTO {target} t USING ({query}) s ON t.id = s.id "
    "WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *",
    "insert_new": "MERGE INTO {target} t USING ({query}) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
    "merge_day": "MERGE INTO {target} t USING ({query}) s ON t.id = s.id AND t.day = {day} "
    "WHEN MATCHED AND t.v % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET v = t.v + s.v, job = s.job "
    "WHEN NOT MATCHED THEN INSERT * WHEN NOT MATCHED BY SOURCE AND t.day = {day} AND t.id % 5 = 0 THEN DELETE",
    "optimize": "OPTIMIZE {target}",
    "vacuum": "VACUUM {target} RETAIN 0 HOURS FORCE",
    "restore": "RESTORE TABLE {target} TO VERSION AS OF {old}",
    "create_view": "CREATE VIEW {target} AS SELECT '{name}' AS job, count(*) AS n FROM {to}",
    "replace_view": "CREATE OR REPLACE VIEW {target} AS SELECT '{name}' AS job, count(*) AS n FROM {to}",
    "drop_view": "DROP VIEW {target}",
    "create_function": "CREATE FUNCTION {target}() RETURNS VARCHAR RETURN '{name}'",
    "replace_function": "CREATE OR REPLACE FUNCTION {target}() RETURNS VARCHAR RETURN '{name}'",
    "drop_function": "DROP FUNCTION {target}",
}
CALLS = {"public.v0": "FROM v0", "s.v0": "FROM s.v0", "f0": "SELECT f0()"}
UPLOADS = {"create": "create", "insert": "append", "replace": "replace", "create_append": "create_append"}
ON_NAMES = ["create", "create_if", "replace", "insert", "rename", "rename", "drop", "grant"] * 2
ON_NAMES += ["create_schema", "drop_schema", "drop_if", "give", "revoke", "add_column", "overwrite"]
INSERTS = ["insert"] * 3 + ["copy", "overwrite_day", "count"]
EDITS = ["delete", "update", "move", "upsert", "insert_new", "merge_day", "optimize"] * 2 + ["delete_day", "restore"]


def some_driver(rng: Random) -> dict[str, Any]:
    if rng.random() < 0.5:
        return {"driver": "flight", "manner": "plain"}
    return {"driver": "python", "manner": rng.choice(["plain", "plain", "doubled", "cancelled"])}


class Statements(traffic.Traffic):
    def __init__(self, cluster: Any, inputs: traffic.Inputs) -> None:
        super().__init__(cluster, inputs)
        self.logs = Logs(cluster.out_folder / "warehouse")
        drivers.install_package(cluster.folder / "package")

    def draw(self, kind: str, verb: str, target: str, user: str, rng: Random, **fixed: Any) -> tuple[Job, str]:
        low, day = rng.randrange(IDS), rng.choice(traffic.DAYS)
        job: Job = self.begin(kind, verb=verb, target=target, user=user, low=low, day=day)
        job["doomed"] = verb in ("create", "replace", "insert", "overwrite", "upsert") and rng.random() < 0.05
        job |= {"high": low + rng.choice([1, 10, 60]), "to": rng.choice(NAMES), "whom": rng.choice(USERS)}
        job |= {"privilege": rng.choice([*PRIVILEGES, "all"]), "column": job["name"].replace(".", "_")} | fixed
        job["source"] = [(day, job["name"], id, self.inputs.ranks[id]) for id in range(low, job["high"])]
        if "frame" in job and verb in UPLOADS:
            job |= {"upload": UPLOADS[verb], "doomed": False}
            return job, ""
        value = f"v // (id - {low})" if job["doomed"] else "v"
        rows = drivers.FRAMED if "frame" in job and job["driver"] == "python" else self.inputs.ranked
        query = f"SELECT CAST({day} AS INT) AS day, '{job['name']}' AS job, id, {value} AS v "
        query += f"FROM {rows} WHERE id >= {low} AND id < {job['high']}"
        return job, self.inputs.tables["numbers"] + SQL[verb].format(query=query, **job)

    def send(self, kind: str, verb: str, target: str, user: str, rng: Random, **fixed: Any) -> Job:
        job, script = self.draw(kind, verb, target, user, rng, **fixed)
        self.submit(job, script, rng.choice(traffic.SIZES[:6]), rng)
        return job

    def ask(self, job: Job, *flags: str, script: Path | None = None, **how: Any) -> dict[str, Any]:
        if "driver" not in job:
            return super().ask(job, *flags, script=script, **how)
        if script and "frame" in job:  # Other rows count as another script.
            job, script = job | {"source": job["source"] * 2}, None
        start, script = time.time(), script or self.cluster.folder / "jobs" / f"{job['name']}.sql"
        code, said = getattr(drivers, job["driver"])(self.cluster, job, script.read_text())
        return {"start": start, "end": time.time(), "code": code, "said": said[-700:], "interrupt": None}

    def remembered(self) -> list[Job]:
        return [job for job in super().remembered() if job.get("driver") in (None, "python")]

    def names(self, rng: Random, verbs: list[str] = ON_NAMES, **fixed: Any) -> None:
        """Most statements come from the owner, so that they have an effect."""
        owner = self.logs.entry(target := rng.choice(NAMES)).get("owner", ADMIN)
        to = rng.choice([rng.choice(NAMES), *[name for name in NAMES if not self.logs.entry(name)] * 3])
        self.send("names", rng.choice(verbs), target, rng.choice([owner, owner, *USERS]), rng, to=to, **fixed)

    def define(self, rng: Random, **fixed: Any) -> None:
        owner = self.logs.entry(target := rng.choice(list(CALLS))).get("owner", ADMIN)
        verb = rng.choice(["create_", "replace_", "replace_", "drop_"]) + ("view" if "." in target else "function")
        self.send("names", verb, target, rng.choice([owner, owner, *USERS]), rng, **fixed)

    def views(self, rng: Random) -> None:
        """Changes a stored view or function, and calls one."""
        self.define(rng)
        target = rng.choice(list(CALLS))
        self.submit(self.begin("look", target=target, user=rng.choice(USERS)), CALLS[target], {}, rng)

    def drivers(self, rng: Random) -> None:
        """Sends any statement from Python or by Flight SQL."""
        getattr(self, rng.choice(["names", "define", "inserts", "edits"]))(rng, **some_driver(rng))

    def psycopg(self, rng: Random) -> None:
        """Sends any statement by PostgreSQL's protocol."""
        getattr(self, rng.choice(["names", "define", "inserts", "edits"]))(rng, driver="postgres", manner="plain")

    def uploads(self, rng: Random) -> None:
        how = some_driver(rng) | {"frame": True}
        if rng.random() < 0.2:
            self.create_together(rng)
        elif rng.random() < 0.5:
            self.names(rng, ["create", "insert", "replace"], **how)
        else:
            self.change_rows("inserts", rng.choice(["insert", "upsert"]), rng, **how)

    def create_together(self, rng: Random) -> None:
        """One user sends four uploads at once, to a table that any of them may make."""
        target, user = f"public.joint{next(self.numbers)}", rng.choice(USERS)

        def upload(rng: Random) -> None:
            self.send("inserts", "create_append", target, user, rng, frame=True, **some_driver(rng))

        with ThreadPoolExecutor() as pool:
            list(pool.map(upload, [Random(rng.random()) for _ in range(4)]))

    def twins(self, rng: Random) -> None:
        twins.race(self, rng)

    def restorer(self, rng: Random) -> None:
        """Races a RESTORE with a VACUUM, of which only one is on the cluster. Nobody else has their table open."""
        target, sure = self.lasting("swept_apart"), {"doomed": False, "manner": "plain"}
        for verb in "create_if", "overwrite":
            self.send("sweeps", verb, target, ADMIN, rng, **sure)
        time.sleep(0.3)  # Lets us read the new files before they can be deleted.
        if not (versions := self.logs.tables.get(self.logs.entry(target).get("folder", ""))):
            return

        def send(verb: str, where: dict[str, str]) -> None:
            time.sleep(rng.uniform(0, 0.2))
            self.send("sweeps", verb, target, ADMIN, rng, old=old, **sure, **where)

        old = max(0, len(versions) - 2)
        with ThreadPoolExecutor() as pool:
            list(pool.map(send, rng.sample(["restore", "vacuum"], 2), [{}, {"driver": "alone"}]))
        self.submit(self.begin("look", target=target, user=ADMIN), f"SELECT {COLUMNS} FROM {target}", {}, rng)

    def latecomer(self, rng: Random) -> None:
        """Once a VACUUM has set out on the cluster, a run without one tries to RESTORE the files that it is to take."""
        target, sure = self.lasting("swept_first"), {"doomed": False, "manner": "plain"}
        if any(self.send("sweeps", verb, target, ADMIN, rng, **sure)["code"] for verb in ("create_if", "overwrite")):
            return
        time.sleep(1.1)  # A VACUUM goes by the store's clock, which in a bucket has whole seconds.
        versions = self.logs.tables.get(folder := self.logs.entry(target).get("folder", ""), [])
        old = max((number - 1 for number, it in enumerate(versions) if it["removed"]), default=None)
        sweep, script = self.draw("sweeps", "vacuum", target, ADMIN, rng, **sure)
        with ThreadPoolExecutor() as pool:
            sweeping = pool.submit(self.submit, sweep, script, {}, rng)
            while (state := self.status(sweep)) in (None, "preparing") and not sweeping.done():
                time.sleep(0.01)
            if old is not None and state in ("queued", "running", "committing", "succeeded"):
                late = {"old": old, "driver": "alone", "is_too_late": True, "announced": self.logs.announced(folder)}
                self.send("sweeps", "restore", target, ADMIN, rng, **late, **sure)
            sweeping.result()
        self.submit(self.begin("look", target=target, user=ADMIN), f"SELECT {COLUMNS} FROM {target}", {}, rng)

    def lasting(self, family: str) -> str:
        """A table that keeps its name. The `shared` ones have another writer, and the `swept` ones meet VACUUM."""
        return f"public.{family}{int((time.time() - self.began) // EPOCH)}"

    def change_rows(self, kind: str, verb: str, rng: Random, **fixed: Any) -> Job:
        target = self.lasting("swept" if kind == "sweeps" else rng.choice(["shared", "swept"]))
        if not (entry := self.logs.entry(target)):
            return self.send(kind, "create_if", target, "bo", rng)
        if rng.random() < 0.05:
            return self.send(kind, rng.choice(["grant", "grant", "revoke"]), target, "bo", rng, whom="cy")
        old = max(0, len(self.logs.tables.get(folder := entry["folder"], [])) - rng.randint(1, 6))
        user = rng.choice(["bo", "bo", *USERS])
        return self.send(kind, verb, target, user, rng, old=old, location=self.location(folder), **fixed)

    def location(self, folder: str) -> str:
        return f"{self.cluster.out}/warehouse/tables/{folder}"

    def inserts(self, rng: Random, **fixed: Any) -> None:
        self.change_rows("inserts", rng.choice(INSERTS), rng, **fixed)

    def edits(self, rng: Random, **fixed: Any) -> None:
        self.change_rows("edits", rng.choice(EDITS), rng, **fixed)

    def sweeps(self, rng: Random) -> None:
        self.change_rows("sweeps", rng.choice(["vacuum", "vacuum", "vacuum", "restore", "overwrite_day"]), rng)

    def look(self, rng: Random) -> None:
        """Reads a table by its name, or the list of names."""
        target = rng.choice([None, rng.choice(NAMES), self.lasting("shared"), self.lasting("swept")])
        slow = f"WHERE id IN (SELECT id FROM {self.inputs.ranked} WHERE v > 0)" * rng.randrange(2)
        listing = "SELECT table_schema || '.' || table_name FROM information_schema.tables"
        script = f"{self.inputs.tables['numbers']} SELECT {COLUMNS} FROM {target} {slow}" if target else listing
        self.submit(self.begin("look", target=target, user=rng.choice(USERS)), script, {}, rng)

    def export(self, rng: Random) -> None:
        exports.export(self, rng)

    def outsider(self, rng: Random) -> None:
        """The deltalake package, which knows no owners. Its commits carry their names."""
        time.sleep(rng.uniform(0.5, 3))
        if not (entry := self.logs.entry(target := self.lasting("shared"))):
            return
        verb, low = rng.choice(["insert", "insert", "optimize", "checkpoint"]), rng.randrange(IDS)
        job = self.begin("foreign", verb=verb, target=target, table=None, mode=None)
        job["source"] = [(rng.choice(traffic.DAYS), job["name"], id, 1) for id in range(low, low + 3)]
        named = deltalake.CommitProperties(custom_metadata={"nemesis": job["name"]})
        try:
            table = deltalake.DeltaTable(self.location(entry["folder"]), storage_options=self.cluster.storage_options)
            if verb == "insert":
                deltalake.write_deltalake(table, drivers.frame(job), mode="append", commit_properties=named)
            elif verb == "optimize":
                table.optimize.compact(commit_properties=named)
            else:
                table.create_checkpoint()
            job["code"] = 0
        except Exception as error:
            job |= {"code": 75, "said": str(error)[:200]}
        job["end"] = time.time()
