"""The clients of nemesis.py, the readers of its tables, and the judge of what they were told.

Every row carries the name of the job that wrote it. A table's state is a digest for each (day, job), so each version
can be held against the one before it and the request that claims it: a lost, doubled or stale commit shows as a difference.
"""

import collections
import functools
import gzip
import itertools
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import boards
import deadlines
import deltalake
import duckdb
import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import reference
import sales
import verdicts
from adbc_driver_flightsql import dbapi

HERE = Path(__file__).resolve().parent
PROGRAM = os.path.abspath(os.environ.get("REWEAVE", "target/release/reweave"))
DAYS, EPOCH = range(4), 150  # Tables are begun anew every EPOCH seconds, so that writers also race to create them.
SHORT_EPOCH = 1.5
DRIVERS, POSTGRES_PORT = ("flight", "postgres"), 8302  # These talk to one coordinator, which chooses their ids.
MANNERS = ["plain", "plain", "plain", "plain", "killed", "doubled", "cancelled", "cancelled", "terminated", "impatient"]
SIZES = [
    {},
    {},
    {"task_bytes": "256KiB"},
    {"task_bytes": "1MiB"},
    {"task_bytes": "4MiB"},
    {"task_bytes": "1MiB", "partitions": 60},
    {"task_bytes": "64KiB", "partitions": 400},
    {"broadcast_limit": "32MiB", "task_bytes": "1MiB"},
]
WIDE_SIZES = [
    {},
    {"task_bytes": "4MiB"},
    {"task_bytes": "1MiB"},
    {"task_bytes": "128KiB"},
    {"task_bytes": "256KiB", "partitions": 400},
]
Query = collections.namedtuple("Query", "name tables sql answer ordered options breaches", defaults=[False, {}, None])
LEDGER = pa.schema({"day": pa.int32(), "job": pa.string(), "id": pa.int64(), "v": pa.int64()})
SUMMARY = "SELECT day, job, count(*) AS n, CAST(sum(id) AS BIGINT) AS ids, CAST(sum(id * (v % 1009 + 1)) AS BIGINT) AS mixed FROM t GROUP BY day, job"

# Those that draw lots have one right answer all the same, unless two versions of an output are mixed.
OWN = {
    "lots": "SELECT count(*) AS n, count(DISTINCT id) AS ids, CAST(sum(id) AS BIGINT) AS total, min(r) AS least FROM (SELECT id, row_number() "
    "OVER (PARTITION BY lot ORDER BY x) AS r FROM (SELECT id, CAST(floor(random() * 50) AS INT) AS lot, random() AS x FROM T))",
    "one_draw": "WITH r AS (SELECT id, CAST(floor(random() * 1e6) AS BIGINT) AS x FROM T), g AS (SELECT x, count(*) AS n FROM r GROUP BY x), "
    "h AS (SELECT x, count(*) AS m, sum(id) AS s FROM (SELECT id, max(x) AS x FROM r GROUP BY id) GROUP BY x) "
    "SELECT CAST(sum(n) AS BIGINT) AS n, CAST(sum(s) AS BIGINT) AS s, count(CASE WHEN n IS DISTINCT FROM m THEN 1 END) AS odd FROM g FULL JOIN h USING (x)",
    "ties": "WITH r AS (SELECT id, k, row_number() OVER (PARTITION BY k ORDER BY id % 3) AS r FROM T) "
    "SELECT count(*) AS n, count(DISTINCT k * 10000000 + r) AS places, count(DISTINCT id) AS ids FROM r",
    "any_rows": "WITH l AS (SELECT id, pad FROM T LIMIT 70000) SELECT count(*) AS n, count(DISTINCT a.id) AS ids FROM l a JOIN T b ON a.pad = b.pad",
    "window": "SELECT k % 16 AS bucket, count(*) AS n, CAST(sum(r % 1009 * (id % 997)) AS BIGINT) AS mixed, max(pad) AS top FROM "
    "(SELECT id, k, pad, rank() OVER (PARTITION BY k ORDER BY pad) AS r FROM T) GROUP BY 1",
    "self_join": "SELECT a.k % 16 AS bucket, count(*) AS n, min(b.pad) AS least, max(a.pad) AS top, CAST(sum(a.id % 991 * (b.id % 997)) AS BIGINT) AS mixed "
    "FROM T a JOIN T b ON a.k * 7 + a.id % 5 * (a.k % 2) = b.id WHERE a.id > (SELECT max(k) FROM T) GROUP BY 1",
}


def many(template, count):
    return ", ".join(template.replace("#", str(number)) for number in range(count))


# Scripts that ask too much. Each may give rows or an error, or run until it is cancelled, but must harm nobody else.
HOSTILE = {
    "deep_brackets": "SELECT " + "(" * 50_000 + "1" + ")" * 50_000,
    "long_sum": "SELECT " + " + ".join(["value"] * 60_000) + " FROM range(3)",
    "deep_type": f"SELECT arrow_cast(NULL, '{'List(' * 20_000}Int8{')' * 20_000}') AS x",
    "macros": "CREATE FUNCTION f0(x BIGINT) RETURNS BIGINT RETURN x;"
    + "".join(f"CREATE FUNCTION f{n + 1}(x BIGINT) RETURNS BIGINT RETURN f{n}(x) + f{n}(x);" for n in range(40))
    + "SELECT f40(value) FROM range(3)",
    "doubling_views": "CREATE VIEW v0 AS SELECT 1 AS a;"
    + "".join(f"CREATE VIEW v{n + 1} AS SELECT a FROM v{n} UNION ALL SELECT a FROM v{n};" for n in range(40))
    + "SELECT count(*) FROM v40",
    "huge_constant": "SELECT length(repeat('abcdefgh', 250000000))",
    "huge_rows": "SELECT max(length(repeat(pad, 20000000 + id % 2))) FROM numbers",
    "huge_list": "SELECT max(cardinality(range(id + 400000000))) FROM numbers",
    "huge_group": "SELECT length(string_agg(repeat(pad, 300), ',')) FROM numbers",
    "cross_join": "SELECT count(DISTINCT a.pad || b.pad) FROM numbers a, numbers b WHERE a.id < 30 AND b.k = 1",
    "long_call": "SELECT levenshtein(repeat('a', 1000000 + value), repeat('b', 1000000)) FROM range(1)",
    "endless": "WITH RECURSIVE t AS (SELECT 1 AS n UNION ALL SELECT n + 1 FROM t) SELECT count(*) FROM t",
    "distincts": f"SELECT {many('count(DISTINCT id + #) AS c#', 3000)} FROM numbers WHERE id < 3",
    "many_joins": "SELECT count(*) FROM numbers t "
    + " ".join(f"JOIN numbers t{n} ON t{n}.id = t.id" for n in range(400))
    + " WHERE t.id < 0",
    "pattern": "SELECT count(*) FROM numbers WHERE regexp_like(pad, '((((a{100}){100}){100}){100})' || k)",
    "too_long": "SELECT 1 /* " + "x" * 3_000_000 + " */",
}
# It equals `length`, and takes long to find that out.
SLOWLY = "levenshtein(repeat(pad, {length} // 32), repeat('x', {length}))"


def writes(job):
    return "mode" in job or "verb" in job


def is_forgotten(job, rollbacks):
    """Whether the cluster's state was put back to before this job's end."""
    return any(job["start"] < it["at"] and it["since"] - 1 < job.get("end", it["at"]) for it in rollbacks)


def lost_records(job, record):
    """Whether both copies of a file of the job log were damaged, which may have held records of this job."""
    return any(
        f["kind"] == "head_log_damaged"
        and len(f["note"]["copies"]) == 2
        and job["start"] < f["start"] + 1
        and f["note"]["written"] - 12 < job["end"]
        for f in record["faults"]
    )


def may_run_anew(job, rollback, record):
    """Only its cluster knows of a SELECT, or of a COPY that ended before it was prepared."""
    is_held = "mode" in job and job["start"] + 1 < rollback["since"]
    return is_forgotten(job, [rollback]) and not is_held and not verdicts.is_barred(job, record)


class Inputs:
    """Makes the data in `folder`, which the cluster knows as `url`, and DuckDB's answers."""

    def __init__(self, folder, url, rows, seed):
        self.folder, self.url = folder, url
        subprocess.run(
            [sys.executable, HERE / "generate.py", folder / "freight", str(5 * rows), "--seed", str(seed)], check=True
        )
        tables = (reference.JOBS / "tables.sql").read_text().replace("${input}", f"{url}/freight")
        self.queries = [
            Query(job, tables, reference.query(job), reference.answer(folder / "freight", job))
            for job in ("nightly", "late-scans")
        ] * 4
        # DuckDB writes no checksums, and the engine has another decoder for frames that have one.
        for n, path in enumerate(sorted((folder / "freight/scans").iterdir())[::2]):
            lines = subprocess.run(["zstd", "-dc", path], capture_output=True, check=True).stdout
            subprocess.run(["zstd", "-qf", "--check", f"-{1 + n % 15}", "-o", path], input=lines, check=True)
        self.board = boards.Board(folder / "board", keeps_times="://" not in url)
        for workload in sorted(
            path.parent for path in Path(os.environ.get("WORKLOADS", HERE)).glob("*/data.sql")
        ):  # Further ones, if any.
            (source := folder / workload.name).mkdir()
            text = lambda name, at: (
                (workload / name)
                .read_text()
                .replace("${input}", str(at))
                .replace("${rows}", str(rows))
                .replace("${seed}", str(seed))
            )
            db = duckdb.connect().execute(text("data.sql", source)).execute(text("duckdb.sql", source))
            for path in sorted(workload.glob("q*.sql")):
                sql = path.read_text().strip().rstrip(";")
                self.queries.append(
                    Query(
                        f"{workload.name}-{path.stem}",
                        text("tables.sql", f"{url}/{workload.name}"),
                        sql,
                        db.sql(sql).to_arrow_table(),
                    )
                )
        self.queries = [
            query for query in self.queries if query.answer.num_rows
        ]  # An empty table would not say which job wrote it.

        db, tables = sales.generate(folder / "shops", seed), sales.TABLES.format(url=f"{url}/shops")
        for name, sql in sales.QUERIES.items():
            breaches = functools.partial(sales.breaches, db, name) if name in sales.CONDITIONS else None
            self.queries.append(Query(f"sales-{name}", tables, sql, db.sql(sql).to_arrow_table(), breaches=breaches))

        db, self.tables, self.wide = duckdb.connect(), {}, []
        for name, count, into in (
            ("numbers", 200_000, self.queries),
            ("wide", 20 * rows, self.wide),
        ):  # `wide` is large enough to be prefetched and relayed.
            (folder / name).mkdir()
            for part in range(20):
                db.execute(
                    f"COPY (SELECT i AS id, CAST(CASE WHEN hash(i) % 10 < 3 THEN 1 ELSE hash(i + {seed}) % 5000 END AS BIGINT) AS k, md5(i::VARCHAR) AS pad "
                    f"FROM range({part * count // 20}, {(part + 1) * count // 20}) t(i)) TO '{folder}/{name}/{part}.parquet' (COMPRESSION zstd, ROW_GROUP_SIZE 8192)"
                )
            db.execute(f"CREATE VIEW {name} AS FROM '{folder}/{name}/*.parquet'")
            self.tables[name] = f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{url}/{name}/';"
            for title, sql in OWN.items():
                sql = re.sub(r"\bT\b", name, sql)
                into.append(
                    Query(
                        f"{name}-{title}",
                        self.tables[name],
                        sql,
                        db.sql(sql.replace("r AS (SELECT", "r AS MATERIALIZED (SELECT")).to_arrow_table(),
                    )
                )
        sql = (
            "WITH RECURSIVE walk AS (SELECT id, 0 AS depth FROM numbers WHERE id % 50 = 0 UNION ALL SELECT n.k * 37 + w.depth, w.depth + 1 FROM walk w "
            "JOIN numbers n ON n.id = w.id WHERE w.depth < 8) SELECT depth, count(*) AS n, CAST(sum(id) AS BIGINT) AS total FROM walk GROUP BY depth"
        )
        self.queries.append(Query("recursive", self.tables["numbers"], sql, db.sql(sql).to_arrow_table()))
        (folder / "dirty").mkdir()
        for part in range(10):
            (folder / "dirty" / f"{part}.csv").write_text(
                "id,k\n"
                + "".join(
                    f"{i},{'x' if i % 1000 == 7 else i % 97}\n" for i in range(part * 30_000, (part + 1) * 30_000)
                )
            )
        sql = "SELECT k, count(DISTINCT id) AS n FROM dirty GROUP BY k"
        self.queries.append(
            Query(
                "dirty",
                f"CREATE EXTERNAL TABLE dirty (id BIGINT, k BIGINT) STORED AS CSV LOCATION '{url}/dirty/';",
                sql,
                db.sql(
                    sql.replace("dirty", "(SELECT i AS id, i % 97 AS k FROM range(300000) t(i) WHERE i % 1000 <> 7)")
                ).to_arrow_table(),
                options={"on_malformed": "skip"},
            )
        )
        sql = "SELECT id, k FROM numbers ORDER BY k DESC, pad"
        self.long = Query("long", self.tables["numbers"], sql, db.sql(sql).to_arrow_table(), ordered=True)
        sql, slowly = "SELECT count(*) AS n FROM numbers WHERE id < 1000", SLOWLY.format(length=128)
        self.small = Query("small", self.tables["numbers"], sql, db.sql(sql).to_arrow_table())
        self.slow = [
            Query(name, self.tables["numbers"], sql.format(slowly), db.sql(sql.format(128)).to_arrow_table())
            for name, sql in {
                "slow-write": "SELECT id, k FROM numbers WHERE (id + {}) % 100 = 0",
                "slow-shuffle": "SELECT k % 16 AS bucket, CAST(sum(id + {}) AS BIGINT) AS n FROM numbers GROUP BY 1",
            }.items()
        ]
        self.ranked = "(SELECT id, CAST(row_number() OVER (PARTITION BY k ORDER BY pad) AS BIGINT) AS v FROM numbers)"
        self.ranks = (
            db.sql(f"SELECT v FROM {self.ranked} WHERE id < 2000 ORDER BY id").to_arrow_table()["v"].to_pylist()
        )
        self.make_restless(folder / "restless", url, db)

    def make_restless(self, folder, url, db, files=12, rows=25_000):
        """A Delta table whose files keep their rows and size, but not their order. Its queries have one answer, but a rerun differs."""
        folder.mkdir()
        self.restless_files = {
            folder / f"{part}.parquet": range(part * rows, (part + 1) * rows) for part in range(files)
        }
        for _ in range(files):
            self.reorder()
        deltalake.convert_to_deltalake(folder)
        view = "CREATE VIEW restless AS SELECT id, CASE WHEN id % 10 < 3 THEN 1 ELSE id * 7919 % 5000 END AS k, md5(CAST(id AS VARCHAR)) AS pad FROM ids;"
        db.execute(f"CREATE VIEW ids AS SELECT * FROM range({files * rows}) t(id); {view}")
        tables, self.restless = f"CREATE EXTERNAL TABLE ids STORED AS DELTA LOCATION '{url}/restless'; {view}", []
        for title in ("lots", "one_draw", "ties", "any_rows"):
            sql = re.sub(r"\bT\b", "restless", OWN[title])
            self.restless.append(
                Query(
                    f"restless-{title}",
                    tables,
                    sql,
                    db.sql(sql.replace("r AS (SELECT", "r AS MATERIALIZED (SELECT")).to_arrow_table(),
                )
            )

    def reorder(self, turns=itertools.count()):
        path, ids = list(self.restless_files.items())[next(turns) % len(self.restless_files)]
        pq.write_table(
            pa.table({"id": np.random.permutation(np.array(ids))}),
            new := path.parent.with_name("reordered"),
            compression="none",
            use_dictionary=False,
        )
        os.utime(new, (1e9, 1e9))  # The test store's ETag is only the size and the time, so nobody can notice.
        new.replace(path)


def wrong_rows(query, rows, local=threading.local()):
    if query.breaches:
        return query.breaches(rows)
    if query.ordered:
        return (
            0
            if all(map(pa.ChunkedArray.equals, rows.columns, query.answer.columns))
            else abs(len(rows) - len(query.answer)) or 1
        )
    db = local.db = getattr(local, "db", None) or duckdb.connect(config={"threads": 1})
    db.register("expected", query.answer), db.register("actual", rows)
    return db.execute(
        "SELECT (SELECT count(*) FROM (FROM expected EXCEPT ALL FROM actual)) + (SELECT count(*) FROM (FROM actual EXCEPT ALL FROM expected))"
    ).fetchone()[0]


def digest(rows):
    """(day, job, id, v) tuples as {"day job": [rows, sum of ids, a checksum]}."""
    return added({f"{day} {job}": [1, id, id * (v % 1009 + 1)]} for day, job, id, v in rows)


def added(states):
    total = {}
    for key, sums in (item for state in states for item in state.items()):
        total[key] = [a + b for a, b in zip(total[key], sums)] if key in total else sums
    return total


def of_days(state, days, keep=True):
    return {key: sums for key, sums in state.items() if (days is None or key.split()[0] in map(str, days)) == keep}


def tuples(rows):
    return zip(*(rows[name].to_pylist() for name in LEDGER.names))


def cancel_at(coordinators, id, env=None):
    start, command = time.time(), [PROGRAM, "cancel", id, "--coordinator", coordinators]
    done = subprocess.run(command, capture_output=True, text=True, env=env)
    return {"code": done.returncode, "said": (done.stdout + done.stderr)[-200:], "start": start, "end": time.time()}


def connect_postgres(cluster, token):
    """Names both coordinators, of which the standby refuses. Keepalives end a connection to a host that is gone."""
    return psycopg.connect(
        host=",".join(head.address for head in sorted(cluster.heads, key=lambda head: not cluster.is_active(head))),
        port=POSTGRES_PORT,
        dbname="reweave",
        password=token,
        sslmode="require" if cluster.tls else "disable",
        autocommit=True,
        connect_timeout=20,
        keepalives_idle=10,
        keepalives_interval=5,
        tcp_user_timeout=60_000,
    )


class Traffic:
    def __init__(self, cluster, inputs):
        self.cluster, self.inputs, self.began, self.numbers = cluster, inputs, time.time(), itertools.count()
        self.asked, self.jobs, self.polls, self.took = {}, [], [], collections.defaultdict(lambda: 1.0)
        self.versions, self.files = collections.defaultdict(list), collections.defaultdict(dict)
        self.heard, self.rereads = {}, []
        (cluster.folder / "jobs").mkdir()

    def table(self, kind, epoch=EPOCH):
        self.versions[name := f"{kind}{int((time.time() - self.began) // epoch)}"]
        return name

    def log_file(self, table, version):
        return self.cluster.out_folder / table / "_delta_log" / f"{version:020}.json"

    def begin(self, kind, **fields):
        self.jobs.append(
            job := dict(name=f"{kind}.{next(self.numbers)}", kind=kind, start=time.time(), tries=[], told=[], **fields)
        )
        job.setdefault("id", job["name"])
        return job

    # Clients

    def env(self, job):
        return os.environ | {"REWEAVE_TOKEN": self.cluster.tokens[job["user"]]} if "user" in job else None

    def query(self, verb, job, *flags):
        command = [PROGRAM, verb, job["id"], "--coordinator", self.cluster.addresses, *flags]
        return subprocess.run(command, capture_output=True, env=self.env(job))

    def status(self, job):
        return json.loads(self.query("status", job, "--json").stdout or "{}").get("state")

    def ask(self, job, *flags, script=None, interrupt=None, after=0, pause=0):
        """One `reweave run`. It may be sent a signal, and its rows may be read slowly."""
        base = self.cluster.folder / "jobs" / job["name"]
        with tempfile.TemporaryFile() as said, tempfile.TemporaryDirectory() as scratch:
            if job.get("retry") and all(one["code"] not in (0, 1) for one in job["tries"]):
                flags += ("--retry",)
            one = {"start": time.time(), "interrupt": interrupt, "retry": "--retry" in flags}
            process = subprocess.Popen(
                [
                    PROGRAM,
                    "run",
                    script or f"{base}.sql",
                    "--job-id",
                    job["id"],
                    "--coordinator",
                    self.cluster.addresses,
                    "--format",
                    "arrow",
                    "--events",
                    f"{scratch}/events",
                    *job["flags"],
                    *flags,
                ],
                stdout=subprocess.PIPE,
                stderr=said,
                env=self.env(job),
            )
            if interrupt:
                threading.Timer(after, process.send_signal, [interrupt]).start()
            out = b"".join(time.sleep(pause) or chunk for chunk in iter(lambda: process.stdout.read(1 << 16), b""))
            one |= {
                "code": process.wait(),
                "end": time.time(),
                "said": (said.seek(0), text := said.read().decode())[1][-700:],
            }
            one["version"] = next(map(int, re.findall(r"^committed .* as version (\d+)", text, re.MULTILINE)), None)
            if one["version"] is not None and not script and "table" in job:
                is_there = self.log_file(job["table"], one["version"]).exists()
                one["is_there"] = is_there or one["version"] < len(self.versions[job["table"]])  # Read, and cleaned.
            one["skipped"] = next(map(int, re.findall(r"skipped (\d+)", text)), 0)
            if one["code"] in (0, 1) and not script and "events" not in job and Path(scratch, "events").exists():
                self.keep_events(job, Path(scratch, "events").read_bytes(), f"{base}.events.gz")
                if one["code"] == 1 and b'"stage_planned"' in Path(scratch, "events").read_bytes():
                    job["denied"] = min(one["end"], job.get("denied", one["end"]))
        if one["code"] == 0 and not writes(job):
            try:
                rows = pa.ipc.open_stream(out).read_all()
                one |= (
                    {"state": {f"{day} {name}": sums for day, name, *sums in zip(*rows.to_pydict().values())}}
                    if job["kind"] == "audit"
                    else {"state": sorted(zip(*rows.to_pydict().values()))}
                    if job["kind"] in ("look", "board")
                    else {"wrong": wrong_rows(self.asked[job["name"]], rows)}
                )
            except Exception as error:
                one["wrong"] = repr(error)[:200]
        return one

    def keep_events(self, job, text, path):
        """Only a story in which something happened is worth its disk."""
        starts = re.findall(rb'"task_started","stage":(\d+),"task":(\d+)', text)
        assert starts or b"task_started" not in text
        is_rerun = len(starts) - text.count(b'"reason":"preempted"') > len(set(starts))
        last = max(map(int, re.findall(rb'"stage_planned","stage":(\d+).*"durable":true', text)), default=-1)
        job |= {
            "computed": f'"task_finished","stage":{last},'.encode() in text,
            "tasks": len(starts),
            "submissions": text.count(b'"event":"job_submitted"'),
            "relay": b"second hop" in text,
            "splits": text.count(b'"partition_split"'),
            "saved": text.count(b'"output_saved"'),
            "moved": text.count(b'"output_copied"'),
            "set_aside": text.count(b'"job_set_aside"'),
            "saves_lost": text.count(b'"saved_output_lost"'),
            "differed": b'"input_changed"' in text,
            "told": [int(n) for n in re.findall(rb'"job_committed".*"version":(\d+)', text)],
            "events": len(starts) > len(set(starts))
            or bool(
                re.search(
                    rb'"event":"(worker_|job_resumed|job_set_aside|source_|output_|saved_|task_stopped|task_pre)', text
                )
            ),
            "preempted": text.count(b'"task_preempted"'),
            "struck": is_rerun or bool(re.search(rb'"event":"(worker_|job_resumed)', text)),
        }
        self.heard[job["name"]] = np.array([hash(line) for line in text.splitlines()])
        if job["events"]:
            Path(path).write_bytes(gzip.compress(text, 1))

    def settle(self, job, *flags, **how):
        """Asks until the outcome is known, as the scheduling guide says to."""
        while job["tries"].append(one := self.ask(job, *flags, **how)) or one["code"] == 75:
            if sum("job log is damaged" in one["said"] for one in job["tries"]) > 20:
                return  # Only another commit to its table settles it, and this client may be the one to make that.
            time.sleep(0.5)

    def submit(self, job, script, options, rng, pause=0):
        (self.cluster.folder / "jobs" / f"{job['name']}.sql").write_text(script)
        options = options | {key: job[key] for key in ["priority"] if key in job} | job.get("options", {})
        job |= {
            "manner": (manner := job.get("manner") or rng.choice(MANNERS)),
            "flags": [f"--option={key}={value}" for key, value in ({"broadcast_limit": 0} | options).items()],
        }
        moment = lambda: rng.choice(
            [
                rng.uniform(0, 0.1),
                rng.uniform(0, 1.3 * self.took[job["kind"]]),
                rng.uniform(0, 1.3 * self.took[job["kind"]]),
            ]
        )

        def cancel():
            # These states may be the last round's, which is `unknown` while its table is slow to answer.
            while job["id"] != job["name"] and self.status(job) in (None, "failed", "cancelled", "unknown"):
                if "end" in job:
                    return
                time.sleep(0.02)
            job["cancel"] = cancel_at(self.cluster.addresses, job["id"], self.env(job))
            if job["cancel"]["code"] == 0 and b'"stage_planned"' in self.query("events", job).stdout:
                job["denied"] = min(job["cancel"]["end"], job.get("denied", time.time()))

        for _ in range({"killed": rng.randint(1, 3), "terminated": 1}.get(manner, 0)):
            job["tries"].append(
                self.ask(job, interrupt=signal.SIGKILL if manner == "killed" else signal.SIGTERM, after=moment())
            )
        with ThreadPoolExecutor(1) as pool:
            aside = pool.submit(
                lambda after, act: time.sleep(after) or act(),
                rng.choice([0, moment()]) if manner == "doubled" else moment() * (manner == "cancelled"),
                {"doubled": lambda: self.settle(job), "cancelled": cancel}.get(manner, int),
            )
            self.settle(job, *["--patience", "1s"] * (manner == "impatient"), pause=pause)
            job |= {"code": job["tries"][-1]["code"], "end": time.time()}
            aside.result()
        if manner == "plain":
            self.took[job["kind"]] += 0.2 * (min(job["end"] - job["start"], 8) - self.took[job["kind"]])

    def report(self, rng, kind="report", **fields):
        query = rng.choice(self.inputs.queries if kind == "report" else getattr(self.inputs, kind))
        job = self.begin(kind, query=query.name, table=self.table("report"), mode="overwrite", days=None, **fields)
        self.asked[job["name"]], job["rows"] = query, {f"- {job['name']}": [query.answer.num_rows, 0]}
        self.submit(
            job,
            f"{query.tables}\nCOPY (SELECT *, '{job['name']}' AS nemesis FROM (\n{query.sql}\n)) TO '{self.cluster.out}/{job['table']}' "
            "STORED AS DELTA OPTIONS ('overwrite_schema' 'true');",
            rng.choice({"wide": WIDE_SIZES, "restless": [{"task_bytes": "1MiB", "partitions": 30}]}.get(kind, SIZES))
            | query.options,
            rng,
        )

    def wide(self, rng):
        self.report(rng, "wide")

    def restless(self, rng):
        self.report(rng, "restless")

    def slow(self, rng):
        """Has tasks that last long enough to be stopped, some with half-written files."""
        self.report(rng, "slow", priority=rng.choice([-1, 0, 0, 1]))

    def urgent(self, rng, **fields):
        rng.choice([self.report, self.ledger])(rng, priority=1, **fields)

    def small(self, rng, **fields):
        self.asked[(job := self.begin("select", query="small", **fields))["name"]] = query = self.inputs.small
        self.submit(job, f"{query.tables}\n{query.sql}", {}, rng)

    def limited(self, rng):
        kind = rng.choice(["report", "ledger"])
        getattr(self, kind)(rng, **deadlines.draw(rng, self.took[kind]))

    def board(self, rng):
        if rng.random() < 0.2:
            return self.inputs.board.replace(rng.randrange(boards.FILES))
        job = self.begin("board", **boards.LIMIT)
        self.submit(job, boards.SCRIPT.format(url=self.inputs.url), rng.choice(SIZES[:3]), rng)

    def runaway(self, rng):
        """Fills every slot for hours, and is cancelled only once an urgent job and a small query have got past it."""
        time.sleep(rng.uniform(0, 20))
        job = self.begin("runaway", manner="plain", priority=rng.choice([-1, 0, 0]), goes_on=True)
        script = f"{self.inputs.tables['numbers']} SELECT sum({SLOWLY.format(length=32_000)}) FROM numbers"
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(self.submit, job, script, {"task_bytes": "128KiB"}, rng)
            while not running.done() and b'"task_started"' not in self.query("events", job).stdout:
                time.sleep(0.3)
            self.urgent(rng, manner="plain")
            self.small(rng, manner="plain")
            while not running.done():
                job["cancel"] = cancel_at(self.cluster.addresses, job["id"])
                wait([running], 2)
            running.result()
        for old in [it for it in self.jobs if it["kind"] == "runaway"][-3:]:
            if is_forgotten(old, self.cluster.rollbacks):  # An older `--state` may have brought it back.
                cancel_at(self.cluster.addresses, old["id"])

    def hostile(self, rng):
        """It is cancelled if it lasts 15 s."""
        job = self.begin("hostile", query=rng.choice(sorted(HOSTILE)), manner="plain")
        process = subprocess.Popen(
            [PROGRAM, "run", "-", "--job-id", job["name"], "--coordinator", self.cluster.addresses],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        (timer := threading.Timer(15, process.terminate)).start()
        said = process.communicate(self.inputs.tables["numbers"] + HOSTILE[job["query"]])[1]
        timer.cancel()
        job |= {"code": process.returncode, "said": said[-300:], "end": time.time()}

    def select(self, rng):
        query = self.inputs.long if rng.random() < 0.3 else rng.choice(self.inputs.queries)
        self.asked[(job := self.begin("select", query=query.name))["name"]] = query
        self.submit(
            job,
            f"{query.tables}\n{query.sql}",
            rng.choice(SIZES) | query.options,
            rng,
            pause=rng.choice([0, 0.08]) * query.ordered,
        )

    def flight(self, rng):
        query = self.inputs.long if rng.random() < 0.3 else rng.choice(self.inputs.queries)
        job, options = (
            self.begin("flight", query=query.name, manner="plain"),
            {"broadcast_limit": 0} | rng.choice(SIZES) | query.options,
        )
        settings = {
            f"adbc.flight.sql.rpc.call_header.reweave-option-{key}": str(value) for key, value in options.items()
        }
        settings |= {f"adbc.flight.sql.rpc.timeout_seconds.{step}": "150" for step in ("query", "fetch", "update")}
        settings |= self.cluster.driver_settings
        one, pause = {"start": time.time(), "interrupt": None, "said": "", "code": 0}, rng.choice([0, 0.05])
        try:
            with (
                dbapi.connect(
                    f"grpc{'+tls' * bool(self.cluster.tls)}://{self.cluster.active().listen}",
                    db_kwargs=settings,
                    autocommit=True,
                ) as connection,
                connection.cursor() as cursor,
            ):
                cursor.execute(f"{query.tables}\n{query.sql}")
                reader = cursor.fetch_record_batch()
                rows = pa.Table.from_batches(
                    [time.sleep(pause * (n < 60)) or batch for n, batch in enumerate(reader)], reader.schema
                )
            one["wrong"] = wrong_rows(query, rows)
        except Exception as error:
            one |= {"code": 1, "said": str(error)[:500]}
        job |= {"tries": [one | {"end": time.time()}], "code": one["code"], "end": time.time()}
        time.sleep(one["code"])

    def postgres(self, rng):
        query = rng.choice([self.inputs.long, self.inputs.small, *rng.sample(self.inputs.queries, 4)])
        job = self.begin("postgres", query=query.name, manner="plain", priority=rng.choice([0, 0, 1]))
        options = {"broadcast_limit": 0, "priority": job["priority"]} | rng.choice(SIZES) | query.options
        one = {"start": time.time(), "interrupt": None, "said": "", "code": 0}
        try:
            with connect_postgres(self.cluster, os.environ.get("REWEAVE_TOKEN")) as connection:
                for key, value in options.items():
                    connection.execute(f"SET reweave.{key} = '{value}'")
                for declaration in query.tables.split(";\n"):
                    connection.execute(declaration.replace("CREATE VIEW", "CREATE TEMP VIEW"))
                rows = connection.execute(query.sql, binary=rng.random() < 0.5).fetchall()
            columns = [pa.array([row[n] for row in rows], it.type) for n, it in enumerate(query.answer.schema)]
            one["wrong"] = wrong_rows(query, pa.table(columns, query.answer.column_names))
        except psycopg.Error as error:
            one |= {"code": 1, "said": str(error)[:500]}
        job |= {"tries": [one | {"end": time.time()}], "code": one["code"], "end": time.time()}
        time.sleep(one["code"])

    def copy(self, job, sql, rng, before=""):
        mode = (
            f"'replace_where' 'day IN ({', '.join(map(str, job['days']))})'"
            if job["mode"] == "replace_where"
            else f"'mode' '{job['mode']}'"
        )
        self.submit(
            job,
            f"{self.inputs.tables['numbers']}\n{before}\nCOPY ({sql}) TO '{self.cluster.out}/{job['table']}' STORED AS DELTA "
            f"PARTITIONED BY (day) OPTIONS ({mode});",
            rng.choice(SIZES[:6]),
            rng,
        )

    def ledger(self, rng, table=None, doomed=False, **fields):
        """Writes without reading. A few of these jobs divide by zero."""
        mode = (
            "append"
            if table
            else rng.choice(["append"] * 6 + ["overwrite_partitions", "replace_where"] * 3 + ["overwrite"])
        )
        days, count = rng.sample(DAYS, rng.randint(1, 3)), 4 if table else rng.choice([0, 1, 50, 2000, 2000, 2000])
        job = self.begin(
            "ledger",
            table=table or self.table("ledger"),
            mode=mode,
            doomed=doomed or (not table and count > 1 and rng.random() < 0.05),
            days={"append": [], "overwrite": None, "overwrite_partitions": days[:count], "replace_where": days}[mode],
            **fields,
        )
        job["rows"] = digest((days[id % len(days)], job["name"], id, self.inputs.ranks[id]) for id in range(count))
        day = " ".join(f"WHEN {n} THEN {day}" for n, day in enumerate(days))
        self.copy(
            job,
            f"SELECT CAST(CASE id % {len(days)} {day} END AS INT) AS day, '{job['name']}' AS job, id, {'v // (id - 1)' if job['doomed'] else 'v'} AS v "
            f"FROM {self.inputs.ranked} WHERE id < {count}",
            rng,
        )

    def founder(self, rng):
        """Writes tables that are begun anew so often that most jobs race to make one."""
        self.ledger(rng, self.table("new", SHORT_EPOCH), doomed=rng.random() < 0.2)

    def retry(self, rng):
        """Sends one id with --retry until it succeeds, as a scheduler does. The first rounds may lack their input.

        Each round adds a file with its own name, and a run signs its rows with the newest name that it listed.
        """
        table, day = rng.choice([self.table("ledger"), self.table("new", SHORT_EPOCH)]), rng.choice(DAYS)
        late, same = rng.choice([0, 1, 1, 2]), {}
        for round in range(4):
            job = self.begin("retry", table=table, mode="append", days=[], doomed=round < late, goes_on=True, **same)
            same = {"id": job["id"]}
            job["retry"] = round > 0 or rng.random() < 0.5
            job["rows"] = digest((day, job["name"], id, self.inputs.ranks[id]) for id in range(50))
            (folder := self.inputs.folder / "rounds" / job["id"]).mkdir(parents=True, exist_ok=True)
            (new := folder / ".new").write_text(f"name,ok\n{round}{job['name']},{int(round >= late)}\n")
            new.rename(folder / f"{round}.csv")
            self.copy(
                job,
                f"SELECT CAST({day} AS INT) AS day, (SELECT substr(max(name), 2) FROM rounds) AS job, id, "
                f"v // (SELECT max(ok) FROM rounds) AS v FROM {self.inputs.ranked} WHERE id < 50",
                rng,
                f"CREATE EXTERNAL TABLE rounds (name VARCHAR, ok BIGINT) STORED AS CSV LOCATION '{self.inputs.url}/rounds/{job['id']}/';",
            )
            if any(one["code"] == 0 for one in job["tries"]) or rng.random() < 0.1:
                break
        job["goes_on"] = False

    def counter(self, rng):
        """Reads one day, and adds a row with its count to the same day or another: a lost update or a stale read shows."""
        if not self.versions[table := self.table("counter")]:
            return self.ledger(rng, table)
        read, mode = (
            rng.choice(DAYS),
            rng.choice(["append", "replace_where", "overwrite_partitions"] * 3 + ["overwrite"]),
        )
        day, test = (
            rng.choice([read, read, rng.choice(DAYS)]),
            rng.choice([f"day = {read}"] * 4 + [f"day >= {read} AND day < {read + 1}", f"day * 2 = {2 * read}"]),
        )
        job = self.begin(
            "counter",
            table=table,
            mode=mode,
            days=[day],
            counts=read,
            into=day,
            guards=None if mode == "overwrite" or "*" in test else [read] + [day] * (mode != "append"),
        )
        zero = "(SELECT count(*) - count(DISTINCT pad) FROM numbers)" if rng.random() < 0.5 else "0"
        new = f"SELECT CAST({day} AS INT) AS day, '{job['name']}' AS job, " + rng.choice(
            [
                f"count(*) + {zero} AS id, coalesce(sum(id), 0) % 1009 AS v FROM t WHERE {test}",
                f"(SELECT count(*) FROM t WHERE {test}) + {zero} AS id, coalesce((SELECT sum(id) FROM t WHERE {test}), 0) % 1009 AS v",
            ]
        )
        old = {"append": "", "overwrite": "SELECT day, job, id, v FROM t UNION ALL "}.get(
            mode, f"SELECT day, job, id, v FROM t WHERE day = {day} UNION ALL "
        )
        self.copy(
            job,
            old + new,
            rng,
            f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{self.cluster.out}/{table}{rng.choice(['', '/'])}';",
        )

    def audit(self, rng):
        """The engine itself as a reader of a table that is being written."""
        if self.versions[table := self.table(rng.choice(["ledger", "counter"]))]:
            self.submit(
                self.begin("audit", table=table),
                f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{self.cluster.out}/{table}'; {SUMMARY}",
                rng.choice(SIZES[:4]),
                rng,
            )

    def foreign(self, rng, cleans=False):
        """The deltalake package, on the same tables. Its commits carry their names, since it may not learn their outcome."""
        time.sleep(rng.uniform(0.5, 3))
        if not self.versions[table := self.table(rng.choice(["ledger", "counter"]))]:
            return
        mode, day = (
            rng.choice(
                ["append", "append", "compact", "compact", "checkpoint"]
                + ["replace_where"] * table.startswith("ledger")
            ),
            rng.choice(DAYS),
        )
        mode = "clean" if cleans and rng.random() < 0.6 else mode
        job = self.begin("foreign", table=table, mode=mode, days=[day] * (mode == "replace_where"))
        rows = [(day, job["name"], id, 1) for id in range(3) if mode in ("append", "replace_where")]
        job["rows"], named = (
            digest(rows),
            {"commit_properties": deltalake.CommitProperties(custom_metadata={"nemesis": job["name"]})},
        )
        try:
            delta = deltalake.DeltaTable(f"{self.cluster.out}/{table}", storage_options=self.cluster.storage_options)
            if rows:
                deltalake.write_deltalake(
                    delta,
                    pa.table(list(map(list, zip(*rows))), schema=LEDGER),
                    **named,
                    **({"mode": "append"} if mode == "append" else {"mode": "overwrite", "predicate": f"day = {day}"}),
                )
            else:
                delta.optimize.compact(**named) if mode == "compact" else delta.create_checkpoint()
            if mode == "clean":
                self.clean_log(table, delta.version())
            job["code"] = 0
        except Exception as error:
            job |= {"code": 75, "said": str(error)[:200]}
        job["end"] = time.time()

    def cleaner(self, rng):
        """In place of `foreign`, since the deltalake package is not safe beside a cleaner."""
        self.foreign(rng, cleans=True)

    def clean_log(self, table, checkpoint):
        """Deletes all that comes before a checkpoint, as a writer with no retention for its log does."""
        for path in sorted((self.cluster.out_folder / table / "_delta_log").glob("0*")):
            if int(path.name[:20]) < min(checkpoint, len(self.versions[table])) and path.suffix in (
                ".json",
                ".parquet",
            ):
                path.unlink(missing_ok=True)

    def revisit(self, job):
        """Asks for an old job's events, for the job again, and then for another script under its id."""
        if job["name"] in self.heard:
            if (done := self.query("events", job)).returncode == 0:
                lost = np.setdiff1d(self.heard[job["name"]], [hash(line) for line in done.stdout.splitlines()])
                job["events_lost"] = max(len(lost), job.get("events_lost", 0))
                job["unnamed"] = max(done.stdout.count(b'"by":null'), job.get("unnamed", 0))
        job.setdefault("states", []).append(self.status(job))
        flags = ["--retry"] * (job["code"] == 0 and random.random() < 0.5)
        job["tries"].append(self.ask(job, *flags) | {"again": True})
        if job["code"] != 0 and is_forgotten(job, self.cluster.rollbacks):
            return  # An abort does not say whose script it was.
        (other := self.cluster.folder / "jobs" / f"{job['name']}.other.sql").write_text(
            # Of a job that the cluster has forgotten, only its own table knows.
            "CREATE VIEW other AS SELECT 1 AS one;" + other.with_name(f"{job['name']}.sql").read_text()
            if is_forgotten(job, self.cluster.rollbacks)
            else f"COPY (SELECT 1 AS one) TO '{self.cluster.out}/never' STORED AS DELTA"
        )
        job.setdefault("other_script", []).append(self.ask(job | {"mode": None}, script=other)["code"])

    def remembered(self):
        return [
            job
            for job in self.jobs
            if "flags" in job
            and job.get("end", 0) > time.time() - self.cluster.args.retention + 30
            and not job.get("goes_on")
            and (
                (writes(job) and (job["code"] == 0 or "denied" in job)) or not is_forgotten(job, self.cluster.rollbacks)
            )
        ]

    def again(self, rng):
        with self.cluster.state_stays:
            for job in rng.sample(known := self.remembered(), min(1, len(known))):
                self.revisit(job)

    # Readers

    def state(self, table, rows):
        if not table.startswith("report"):
            return digest(tuples(rows))
        names = rows["nemesis"].unique().to_pylist()
        return {f"- {name}": [len(rows), wrong_rows(self.asked[name], rows.drop_columns("nemesis"))] for name in names}

    def follow(self, table):
        """Reads each new version from the log and the files themselves."""
        folder, files, versions = self.cluster.out_folder / table, self.files[table], self.versions[table]
        while (path := self.log_file(table, len(versions))).exists():
            seen, actions = (
                {"time": path.stat().st_mtime, "seen": time.time(), "state": {}, "by": None}
                | {"removed": [], "days": [], "aborts": {}},
                [],
            )
            try:
                actions = [json.loads(line) for line in path.read_bytes().splitlines()]
                seen["by"] = next(
                    (action["commitInfo"].get("nemesis") for action in actions if "commitInfo" in action), None
                )
                seen["files"] = sum("add" in action or "remove" in action for action in actions)
                seen["aborts"] = {
                    found[1]: action["txn"]["version"]
                    for action in actions
                    if "txn" in action and (found := re.fullmatch("reweave/(.*)/aborted", action["txn"]["appId"]))
                }
                seen["removed"] = [
                    urllib.parse.unquote(action["remove"]["path"]) for action in actions if "remove" in action
                ]
                seen["days"] = sorted(
                    {
                        file["partitionValues"].get("day")
                        for action in actions
                        for file in map(action.get, ("add", "remove"))
                        if file and file["dataChange"]
                    }
                )
                for name in seen["removed"]:
                    files.pop(name, None)
                for add in (action["add"] for action in actions if "add" in action):
                    data = (folder / (name := urllib.parse.unquote(add["path"]))).read_bytes()
                    rows = pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False)
                    described = add["size"], json.loads(add["stats"])["numRecords"]
                    assert described == (len(data), len(rows)), f"the log misdescribes {name}"
                    files[name] = (
                        rows
                        if table.startswith("report")
                        else self.state(
                            table, rows.append_column("day", pa.repeat(int(add["partitionValues"]["day"]), len(rows)))
                        )
                    )
                seen["state"] = (
                    self.state(table, pa.concat_tables(files.values()))
                    if files and table.startswith("report")
                    else added(files.values())
                )
            except Exception as error:
                seen["error"] = repr(error)[:300]
            versions.append(seen)

    def poll(self, table):
        self.polls.append(self.read(table))

    def reread(self, table):
        """Travels back to the table's old versions: to all, or to some 50 of them. A cleaned log no longer has them."""
        if self.log_file(table, 0).exists() and not any(job.get("mode") == "clean" for job in self.jobs):
            count = len(self.versions[table])
            self.rereads += [self.read(table, version) for version in range(0, count, count // 50 + 1)]

    def read(self, table, version=None):
        """Reads a table as a customer would."""
        seen = {"table": table, "start": time.time(), "version": -1, "state": {}}
        try:
            delta = deltalake.DeltaTable(str(self.cluster.out_folder / table), version, self.cluster.reader_options)
            seen["version"] = delta.version()
            seen["state"] = self.state(table, delta.to_pyarrow_table())
        except deltalake.exceptions.TableNotFoundError:
            pass
        except Exception as error:
            seen["error"] = repr(error)[:300]
        return seen | {"end": time.time()}

    def missing_files(self, retention):
        """The files that a version which is current, or was until lately, has lost."""
        for table, versions in list(self.versions.items()):
            since = time.time() - retention + 3
            for name in list(self.files[table]) + [
                name for seen in versions if seen["time"] > since for name in seen["removed"]
            ]:
                if not (self.cluster.out_folder / table / name).exists():
                    yield f"{table}/{name}"


def applied(job, state):
    """The table after this job, if it commits on top of `state`."""
    if job["kind"] == "counter":
        read = of_days(state, [job["counts"]]).values()
        return added(
            [
                state,
                digest(
                    [(job["into"], job["name"], sum(sums[0] for sums in read), sum(sums[1] for sums in read) % 1009)]
                ),
            ]
        )
    return added([of_days(state, job["days"], keep=False), job["rows"]])


def difference(expected, actual):
    return {
        key: (expected.get(key), actual.get(key))
        for key in sorted(expected.keys() | actual.keys())
        if expected.get(key) != actual.get(key)
    }


def judge(record, may_fail):
    """Yields (promise, where, why). `may_fail(job)` says whether the faults excuse that job's failure."""
    named, claims, acknowledged = (
        {job["name"]: job for job in record["jobs"]},
        collections.defaultdict(list),
        collections.defaultdict(list),
    )
    written = {key.split()[1] for versions in record["versions"].values() for seen in versions for key in seen["state"]}
    for job in (job for job in record["jobs"] if job["kind"] != "foreign"):
        name, versions = job["name"], record["versions"].get(job.get("table"), [])
        if "end" not in job:
            yield "it ends", name, "it still ran long after the last fault"
            continue
        if job["kind"] in ("twin", "build"):
            continue  # twins.py or builds.py judges it.
        if job["kind"] == "hostile":
            if job["code"] not in (0, 1, 2, 75):
                yield "no crash", name, f"the client of {job['query']} ended with {job['code']}: {job['said']}"
            continue
        sure = [
            one
            for one in job["tries"]
            if one["code"] in (0, 1, 2) and (writes(job) or not one["said"].endswith("error: interrupted\n"))
        ]
        forgot = max(
            (
                it["at"]
                for it in record["rollbacks"]
                if may_run_anew(job, it, record)
                and any(one["end"] > it["at"] and "again" not in one for one in job["tries"])
            ),
            default=0,
        )
        sure = [one for one in sure if one["end"] > forgot or (writes(job) and one["code"] == 0)]
        # Of two calls with --retry, one may hear of a run's failure, and the other start the next.
        retries = [one for one in job["tries"] if one.get("retry") and "again" not in one]
        if len(retries) > 1 and (done := [one["end"] for one in sure if one["code"] == 0]):
            sure, job["code"] = [one for one in sure if one["code"] != 1 or one["start"] > min(done)], 0
        for one in job["tries"]:
            if one["code"] not in (0, 1, 2, 75, -(one["interrupt"] or 0)):
                yield "no crash", name, f"the client ended with {one['code']}: {one['said']}"
            if one.get("wrong") or (
                one["code"] == 0
                and job.get("query") == "dirty"
                and one.get("skipped", 300) != 300
                and not (
                    is_forgotten(job, record["rollbacks"])
                    and "had already committed" in one["said"]
                    and "skipped" not in one["said"]
                )
            ):
                yield (
                    "exact",
                    name,
                    f"{job.get('query')}: wrong rows: {one.get('wrong')}, lines skipped: {one.get('skipped')}",
                )
        if len({(one["code"], one.get("version"), json.dumps(one.get("state"), sort_keys=True)) for one in sure}) > 1:
            yield (
                "once",
                name,
                f"its outcome changed: {[(one['code'], one.get('version'), one['said'][-150:]) for one in job['tries']]}",
            )
        if set(codes if isinstance(codes := job.get("other_script", []), list) else [codes]) - {2, 75}:
            yield "once", name, f"another script under its id ended with {job['other_script']}"
        cancels = [it for it in verdicts.cancels(job, record) if it["code"] == 0]
        for it in cancels:
            if job["code"] == 0 and it["end"] > forgot and len(retries) < 2:
                yield "once", name, f"it succeeded after `cancel` had said: {it['said']}"
        if not all(one.get("is_there", True) for one in job["tries"]):
            yield "once", name, "it exited with 0 before a reader could find its version"
        if job.get("submissions", 0) > 1:
            yield "once", name, "its events have it submitted twice"
        if (
            job.get("events_lost")
            and len(retries) < 2
            and not is_forgotten(job, record["rollbacks"])
            and not lost_records(job, record)
        ):
            why = f"{job['events_lost']} were told, and then forgotten. {job.get('unnamed', 0)} stops now name no job"
            yield "events", name, why
        if "target" in job or "place" in job:
            continue  # warehouse.py or exports.py judges the rest.
        told = {one["version"] for one in sure if one.get("version") is not None} | set(job["told"])
        if "mode" in job and (
            len(told) != (job["code"] == 0) or len(job["told"]) > 1 or (job["code"] != 0 and name in written)
        ):
            yield (
                "once",
                name,
                f"exit {job['code']}, told of versions {sorted(told)} and {job['told']}, and its rows are {'' if name in written else 'not '}in the table",
            )
        for version in told:
            claims[job["table"], version].append(job)
            acknowledged[job["table"]].append(
                (min((one["end"] for one in sure if one["code"] == 0), default=job["end"]), version)
            )
            if version >= len(versions):
                yield "once", name, f"it was told of version {version}, which does not exist"
        # An abort does not record its cause, so a `--state` that has lost the job's end cannot repeat that.
        told_why = [one for one in sure if one["start"] < job["end"] or not is_forgotten(job, record["rollbacks"])]
        said = (told_why or job["tries"])[-1]["said"]
        if job["code"] == 0 and job.get("doomed"):
            yield "exact", name, "it divided by zero and succeeded"
        elif job["code"] != 0 and not (
            (job["code"] == 1 and (job["manner"] == "terminated" or verdicts.cancels(job, record)) and "cancel" in said)
            or (job.get("doomed") and re.search(f"by zero|{verdicts.FOUND_ABORTED}", said))
            or may_fail(job)
            or (
                job["kind"] == "counter"
                and job["code"] == 1
                and re.search(f"changed|meanwhile|{verdicts.FOUND_ABORTED}", said)
                and any(
                    job["start"] - 1 < seen["time"] < job["end"] + 1
                    and of_days(dict.fromkeys(seen["days"]), job["guards"])
                    for seen in versions
                )
            )
        ):
            yield "it ends", name, f"exit {job['code']}: {said[-400:]}"

    floor = lambda table, when: max((version for end, version in acknowledged[table] if end < when), default=-1)
    for table, versions in record["versions"].items():
        for version, seen in enumerate(versions):
            where, before = f"{table} version {version}", versions[version - 1]["state"] if version else {}
            authors = claims[table, version] + ([named[seen["by"]]] if seen["by"] else [])
            if "error" in seen:
                yield "atomic", where, f"it cannot be read: {seen['error']}"
            elif not authors and len(seen["aborts"]) == 1:
                pass  # verdicts.py judges it.
            elif len(authors) != 1:
                yield (
                    "once",
                    where,
                    f"it is claimed by {[job['name'] for job in authors]}, and changed {str(difference(before, seen['state']))[:300]}",
                )
            elif (wrong := difference(applied(authors[0], before), seen["state"])) and not (
                seen["by"] and seen["state"] == before
            ):
                yield (
                    "exact" if table.startswith("report") else "tables",
                    where,
                    f"{authors[0]['name']} ({authors[0]['mode']}), as (expected, found): {str(wrong)[:400]}",
                )
    newest = collections.defaultdict(lambda: -1)
    for seen in record["polls"]:
        table, version = seen["table"], seen["version"]
        if "error" in seen and any(
            job.get("mode") == "clean"
            and job["table"] == table
            and job["start"] < seen["end"]
            and seen["start"] < job["end"]
            for job in record["jobs"]
        ):
            continue  # The deltalake package does not list again when a file of the log goes while it reads.
        if (
            "error" in seen
            or version < max(newest[table], floor(table, seen["start"]))
            or (version >= 0 and seen["state"] != record["versions"][table][version]["state"])
        ):
            yield (
                "atomic",
                f"a read of {table} version {version}",
                f"after version {max(newest[table], floor(table, seen['start']))}: {seen.get('error') or str(seen['state'])[:200]}",
            )
        newest[table] = max(version, newest[table])
    for seen in record["rereads"]:
        if "error" in seen or seen["state"] != record["versions"][seen["table"]][seen["version"]]["state"]:
            yield "atomic", f"{seen['table']} version {seen['version']}", f"it has changed since: {str(seen)[:300]}"
    for job in (job for job in record["jobs"] if job["kind"] == "audit"):
        for state in (one["state"] for one in job["tries"] if "state" in one):
            if all(
                state != seen["state"]
                for seen in record["versions"][job["table"]][max(0, floor(job["table"], job["start"])) :]
            ):
                yield (
                    "atomic",
                    job["name"],
                    f"it read no version of {job['table']} from {floor(job['table'], job['start'])} on",
                )
    yield from (("retention", name, "it was deleted while a retained version needed it") for name in record["missing"])
