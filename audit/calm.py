"""A few cases for each promise of promises.md that the campaigns of nemesis.py do not reach.

usage: calm.py [NAME...], such as calm.py p16 p41. OTHER_REWEAVE names a build of another version, for P87.
"""

import contextlib
import datetime
import http.client
import http.server
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import sysconfig
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
import warnings
from pathlib import Path
from types import SimpleNamespace

sys.dont_write_bytecode = True
import duckdb
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from adbc_driver_flightsql import dbapi
from deltalake import DeltaTable, write_deltalake
from reference import ROOT
from traffic import PROGRAM, Query, wrong_rows

ENDLESS = "SELECT levenshtein(repeat('a', 1000000 + value), repeat('b', 1000000)) FROM range(1)"
USERS = {"ada": "a" * 32, "bo": "b" * 32, "cy": "c" * 32}
started = []


def start(*argv, program=PROGRAM, **env):
    with open(f"{len(started)}.log", "w") as log:
        started.append(
            process := subprocess.Popen([program, *map(str, argv)], stdout=log, stderr=log, env=os.environ | env)
        )
    process.said = Path(log.name).read_text
    return process


def call(*argv, code=0, input=None, **env):
    done = subprocess.run(
        [PROGRAM, *map(str, argv)],
        input=input and input.encode(),
        capture_output=True,
        env=os.environ | env,
        timeout=180,
    )
    done.said = done.stderr.decode()
    assert done.returncode in (code if isinstance(code, tuple) else [code]), (
        f"{argv} {str(input)[:300]}: exit {done.returncode}: {done.said[-600:]}"
    )
    return done


def run(script, *flags, code=0, **env):
    """The rows, or else what the client said."""
    done = call("run", "-", "--format", "arrow", *flags, code=code, input=script, **env)
    return pa.ipc.open_stream(done.stdout).read_all() if done.returncode == 0 and done.stdout else done.said


def submit(name, script, *flags, **env):
    Path(f"{name}.sql").write_text(script)
    return start("run", f"{name}.sql", "--job-id", name, "--format", "csv", *flags, **env)


def until(test, seconds=60):
    end = time.time() + seconds
    while not (found := test()):
        assert time.time() < end, f"waited in vain at line {test.__code__.co_firstlineno}"
        time.sleep(0.1)
    return found


def records(*argv, **env):
    return [
        json.loads(line)
        for line in call(*argv, *["--json"] * (argv[0] != "events"), code=(0, 1, 2, 75), **env).stdout.splitlines()
    ]


def events(job, kind, **env):
    return [event for event in records("events", job, **env) if event["event"] == kind]


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def coordinator(*flags, **env):
    process = start("coordinator", "--listen", address := free_address(), "--state", "state", *flags, **env)
    os.environ["REWEAVE_COORDINATOR"] = ",".join(filter(None, [os.environ.get("REWEAVE_COORDINATOR"), address]))
    until(lambda: socket.socket().connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0)
    process.address = address
    return process


def worker(*flags, memory="1GiB", slots=2, **how):
    return start("worker", "--dir", f"disk{len(started)}", "--slots", slots, "--memory", memory, *flags, **how)


def guarded(*flags):
    Path("users").write_text(f"ada {USERS['ada']} admin\nbo {USERS['bo']} priority=1\ncy {USERS['cy']}\n")
    os.mkdir("in"), os.mkdir("out")
    os.environ.update(
        REWEAVE_WORKER_TOKEN="w" * 32, REWEAVE_ALLOW_READ="in", REWEAVE_ALLOW_WRITE="out", REWEAVE_TOKEN=USERS["bo"]
    )
    return coordinator("--users", "users", *flags)


def make_certificate():
    subprocess.run(
        "openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=reweave -keyout tls.key -out tls.crt "
        "-addext subjectAltName=DNS:reweave -addext basicConstraints=critical,CA:FALSE",
        shell=True,
        check=True,
        capture_output=True,
    )


def copy(sql, table, options=""):
    return f"COPY ({sql}) TO '{table}' STORED AS DELTA" + (f" OPTIONS ({options})" if options else "")


def column(table):
    return sorted(DeltaTable(table).to_pyarrow_table()["n"].to_pylist())


def held(name, script, *flags):
    """A job that is planned, on a cluster that has no worker yet."""
    client = submit(name, script, *flags)
    until(lambda: records("events", name))
    return client


def p11_overflow():
    coordinator(), worker()
    for sql in (
        "9223372036854775807 + value",
        "sum(9223372036854775800 + value)",
        "value // (value - 1)",
        "CAST(2147483647 AS INT) * CAST(value AS INT)",
        "sum(CAST(repeat('9', 38) AS DECIMAL(38, 0)) - value)",
        "-(-9223372036854775807 - value % 2)",
        "value % (value - 1)",
    ):
        assert re.search("(?i)overflow|zero|too large|range", run(f"SELECT {sql} FROM range(4)", code=1))


def p12_input_is_listed_once():
    coordinator()
    for name in ("added", "changed", "deleted", "same_time"):
        os.mkdir(name), Path(name, "a.csv").write_text("x\n1\n"), Path(name, "b.csv").write_text("x\n2\n")
    clients = {
        name: held(name, f"SELECT sum(x) + 100 AS n FROM '{name}/'")
        for name in ("added", "changed", "deleted", "same_time")
    }
    before = os.stat("same_time/a.csv")
    (
        Path("added/c.csv").write_text("x\n4\n"),
        Path("changed/a.csv").write_text("x\n8\n"),
        os.unlink("deleted/a.csv"),
        Path("same_time/a.csv").write_text("x\n8\n"),
    )
    os.utime("same_time/a.csv", ns=(before.st_atime_ns, before.st_mtime_ns))
    worker()
    codes = {name: client.wait(120) for name, client in clients.items()}
    assert codes == {"added": 0, "changed": 1, "deleted": 1, "same_time": 1} and "\n103\n" in clients["added"].said(), (
        codes
    )


def p13_p15_bad_lines():
    coordinator(), worker()
    Path("late.csv").write_text("x\n" + "1\n" * 2_000_000 + "1.5\n")
    assert re.search(
        r"late.csv.*2,?000,?002|2,?000,?002.*late.csv", run("SELECT sum(x) FROM 'late.csv'", code=1), re.DOTALL
    )
    Path("bad.csv").write_text("x\n" + "1\nno\n" * 100)
    run(
        "CREATE EXTERNAL TABLE t (x INT) STORED AS CSV LOCATION 'bad.csv'; SELECT sum(x) FROM t",
        "--option",
        "on_malformed=skip",
        code=1,
    )


def p16_spills():
    """Rows grow between the operators of one task."""
    db = duckdb.connect()
    db.execute("COPY (SELECT i AS id, i % 150000 AS k FROM range(450000) t(i)) TO 't.parquet'")
    coordinator(), worker(memory="64MiB", slots=1)
    lists, spilled = (
        "(SELECT k, repeat(array_to_string(array_agg(id ORDER BY id DESC), ' '), 12) AS pad FROM 't.parquet' GROUP BY k)",
        set(),
    )
    for n, sql in enumerate(
        [
            f"SELECT count(*), max(pad) FROM {lists}",
            f"SELECT count(*), max(a.pad), min(b.pad) FROM {lists} a JOIN {lists} b ON a.k = b.k AND a.pad <= b.pad",
            f"SELECT CAST(sum(r * k) AS BIGINT) FROM (SELECT k, rank() OVER (PARTITION BY k, k % 7 ORDER BY pad) AS r FROM {lists})",
            f"SELECT k FROM {lists} ORDER BY pad",
        ]
    ):
        rows = run(sql, "--job-id", f"q{n}", "--option", "task_bytes=2MiB")
        assert not wrong_rows(Query("", "", sql, db.sql(sql).to_arrow_table(), ordered=n == 3), rows), sql
        spilled |= {
            it["label"].split()[0]
            for stage in records("status", f"q{n}")[0]["stages"]
            for it in stage["operators"]
            if it["spilled_bytes"]
        }
    assert spilled, "nothing spilled, so this shows nothing"
    return f"and these spilled: {sorted(spilled)}"


def p16_spills_on_a_smaller_worker():
    """Jobs are planned for a large worker, which goes, so that no split can spare the small one."""
    db = duckdb.connect()
    db.execute(
        "COPY (SELECT i AS id, i % 50000 AS k, repeat(md5(i::text), 4) AS pad FROM range(1500000) t(i)) TO 't.parquet'"
    )
    queries = {
        "sort": "SELECT id FROM 't.parquet' ORDER BY pad",
        "join": "SELECT count(*), max(a.pad), min(b.pad), CAST(sum(a.k * (b.id % 97)) AS BIGINT) FROM 't.parquet' a JOIN 't.parquet' b ON a.id = 1499999 - b.id AND a.pad < b.pad",
        "window": "SELECT CAST(sum(r * id) AS BIGINT) FROM (SELECT id, rank() OVER (PARTITION BY k ORDER BY pad) AS r FROM 't.parquet')",
    }
    coordinator()
    spilled = {}
    for name, sql in queries.items():
        large = worker(memory="8GiB", slots=1)
        until(lambda: any(it["state"] == "ready" for it in records("workers")))
        large.send_signal(signal.SIGSTOP)
        flags = "--option", "task_bytes=1GiB", "--option", "partitions=1", "--option", "broadcast_limit=0"
        client = held(name, sql, *flags)
        large.kill()
        small = worker(memory="300MiB", slots=1)
        assert client.wait(170) == 0, client.said()[-600:]
        rows = run(sql, "--job-id", name, *flags)
        assert not wrong_rows(Query("", "", sql, db.sql(sql).to_arrow_table(), ordered=name == "sort"), rows), sql
        spilled[name] = sorted(
            {
                it["label"].split()[0]
                for stage in records("status", name)[0]["stages"]
                for it in stage["operators"]
                if it["spilled_bytes"]
            }
        )
        assert small.poll() is None
        small.kill()
        until(lambda: all(it["state"] != "ready" for it in records("workers")))
    assert all(spilled.values()), f"not all spilled, so this shows too little: {spilled}"
    return f"and these spilled: {spilled}"


def p23_p38_p39_p40_definitions():
    coordinator(), worker()
    schema = pa.schema([pa.field("id", pa.int32(), False, {"comment": "key"}), pa.field("day", pa.int32())])
    write_deltalake("t", pa.table([[1], [1]], schema=schema), partition_by="day")
    DeltaTable("t").alter.add_constraint({"small": "id < 100"})
    shape = lambda: (
        DeltaTable("t").schema().to_json(),
        DeltaTable("t").metadata().partition_columns,
        str(DeltaTable("t").protocol()),
    )
    before = shape()
    run(copy('SELECT 2 AS "DAY", 5 AS id', "t"))
    for sql, options in (
        ("1.5 AS id, 1 AS day", ""),
        ("5000000000 AS day, 1 AS id", ""),
        ("CAST(NULL AS INT) AS id, 1 AS day", ""),
        ("100 AS id, 1 AS day", ""),
        ("1 AS id, 1 AS day, 1 AS more", ""),
        ("1 AS id, 3 AS day", "'replace_where' 'day = 2'"),
    ):
        run(copy(f"SELECT {sql}", "t", options), code=(1, 2))
    assert shape() == before and DeltaTable("t").to_pyarrow_table().to_pylist() == [{"id": 5, "day": 2}]
    write_deltalake("only", pa.table({"id": [1]}), configuration={"delta.appendOnly": "true"})
    run(copy("SELECT 2 AS id", "only"), code=(1, 2)), run(copy("SELECT 2 AS id", "only", "'mode' 'append'"))
    for name, reader in (
        ("writer", {"minReaderVersion": 1}),
        ("reader", {"minReaderVersion": 3, "readerFeatures": ["timeMachine"]}),
    ):
        write_deltalake(name, pa.table({"id": [1]}))
        Path(f"{name}/_delta_log/{1:020}.json").write_text(
            json.dumps({"protocol": reader | {"minWriterVersion": 7, "writerFeatures": ["timeMachine"]}})
        )
        assert (
            "timeMachine" in run(copy("SELECT 2 AS id", name), code=(1, 2))
            and len(list(Path(name).glob("*.parquet"))) == 1
        )
    assert "timeMachine" in run("SELECT * FROM './reader'", code=(1, 2))


def p24_a_table_that_changes():
    coordinator()
    for name in ("retyped", "constrained"):
        write_deltalake(name, pa.table({"id": [1]}))
    clients = [held(name, copy("SELECT 200 AS id", name, "'mode' 'append'")) for name in ("retyped", "constrained")]
    write_deltalake("retyped", pa.table({"id": ["a"]}), mode="overwrite", schema_mode="overwrite")
    DeltaTable("constrained").alter.add_constraint({"small": "id < 100"})
    worker()
    assert [client.wait(60) for client in clients] == [1, 1]
    assert all(len(DeltaTable(name).to_pyarrow_table()) == 1 for name in ("retyped", "constrained"))


def p25_files_deleted_before_the_commit():
    for step in ("before_intent", "after_intent"):
        os.mkdir(step), os.chdir(step), os.environ.pop("REWEAVE_COORDINATOR", 0)
        write_deltalake("t", pa.table({"n": [0]}))
        head, _ = coordinator(REWEAVE_CRASH_AT=step), worker()
        client = submit("one", copy("SELECT 1 AS n", "t", "'mode' 'append'"))
        head.wait(60)
        assert DeltaTable("t").vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)
        start(*head.args[1:])
        code = client.wait(60)
        assert code in (0, 1) and len(DeltaTable("t").to_pyarrow_table()) == 2 - code
        stop(), os.chdir("..")


def p26_synced_before_exit():
    """The data file and its folder are synced before the commit's file, and the log's folder after that."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "calls.so", ROOT / "tests/faults/failing_calls.c"], check=True)
    run(
        "COPY (SELECT 1 AS day, 2 AS id) TO 'a/t' STORED AS DELTA PARTITIONED BY (day)",
        "--workers",
        1,
        LD_PRELOAD=f"{Path.cwd()}/calls.so",
        CALLS_FOLDER=str(Path.cwd()),
        CALLS_NOTE="sync *",
    )
    synced = [line.removeprefix(f"sync {Path.cwd()}") for line in Path("notes").read_text().splitlines()]
    commit = max(n for n, path in enumerate(synced) if f"{0:020}.json" in path)
    assert (
        any(".parquet" in path for path in synced[:commit])
        and {"", "/a", "/a/t", "/a/t/day=1"} <= set(synced[:commit])
        and "/a/t/_delta_log" in synced[commit:]
    ), synced


def p30_p168_another_job_under_one_id():
    guarded(), worker()
    script = copy("SELECT ${n} AS n", "out/t", "'mode' 'append'")
    run(script, "--job-id", "one", "--set", "n=1"), run(script, "--job-id", "one", "--set", "n=1")
    (
        run(script, "--job-id", "one", "--set", "n=2", code=2),
        run(script, "--job-id", "one", "--set", "n=1", code=2, REWEAVE_TOKEN=USERS["cy"]),
    )
    run(copy("SELECT 5 AS n", "out/other"), "--job-id", "one", REWEAVE_TOKEN=USERS["cy"])
    assert column("out/other") == [5]
    del os.environ["REWEAVE_COORDINATOR"]
    (
        run(script, "--job-id", "two", "--set", "n=3", "--workers", 1),
        run(script, "--job-id", "two", "--set", "n=3", "--workers", 1),
    )
    run(script, "--job-id", "two", "--set", "n=4", "--workers", 1, code=2)
    assert sorted(DeltaTable("out/t").to_pyarrow_table()["n"].to_pylist()) == [1, 3]


def p41_statistics():
    coordinator(), worker()
    run(
        copy(
            """SELECT nullif(value, 7) - 500 AS i, CASE WHEN value % 9 > 0 THEN repeat('é', 40) || md5(value::text) END AS s, value / 7.0 - 3 AS f,
                CAST(value / 8.0 AS DECIMAL(30, 3)) AS n, DATE '1969-01-01' + CAST(value AS INT) AS d, to_timestamp_micros(value * 1001 - 5555) AS t,
                9223372036854775807 - value AS large FROM range(100000)""",
            "t",
        )
    )
    adds = [
        action["add"]
        for action in map(json.loads, Path(f"t/_delta_log/{0:020}.json").read_text().splitlines())
        if "add" in action
    ]
    for add in adds:
        rows, stats = pq.read_table(f"t/{add['path']}"), json.loads(add["stats"])
        assert stats["numRecords"] == len(rows)
        for name in rows.column_names:
            least, most = pc.min_max(rows[name]).as_py().values()
            low, high = stats["minValues"][name], stats["maxValues"][name]
            assert stats["nullCount"][name] == rows[name].null_count
            if name == "t":  # Delta keeps milliseconds.
                least, most, low, high = (
                    it.replace(tzinfo=None) for it in (least, most, *map(datetime.datetime.fromisoformat, (low, high)))
                )
                assert datetime.timedelta(0) <= least - low < datetime.timedelta(milliseconds=1) > abs(high - most), (
                    low,
                    high,
                )
            elif name == "s":  # Long texts may be cut, to bounds.
                assert low <= least and most <= high
            else:
                assert (low, high) == tuple(map({"d": str, "n": float}.get(name, lambda it: it), (least, most))), (
                    name,
                    low,
                    high,
                )
    assert adds


def p42_tables_that_spark_wrote():
    coordinator(), worker()
    for answer in (answers := sorted((ROOT / "tests/spark/answers").glob("*.parquet"))):
        name, _, version = answer.stem.partition("@")
        location, options = ROOT / "tests/spark/tables" / name, f"OPTIONS ('version' '{version}')" * bool(version)
        if name == "shallow_clone":  # Its log names its source in full.
            shutil.copytree(location, location := Path(name), ignore=shutil.ignore_patterns("*checkpoint*", "*.crc"))
            for log in location.glob("_delta_log/*.json"):
                log.write_text(log.read_text().replace("/tmp/reweave-spark-tables", f"{ROOT}/tests/spark/tables"))
        rows, expected = (
            run(f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{location}' {options}; SELECT * FROM t"),
            pq.read_table(answer),
        )
        assert not wrong_rows(Query("", "", "", expected), rows.select(expected.column_names)), answer.name
    assert answers
    return f"{len(answers)} versions"


def p43_p44_older_versions():
    coordinator("--retention", "1s"), worker()
    times = []
    for n in range(3):
        (
            run(copy(f"SELECT {n} AS n", "t")),
            time.sleep(1.2),
            times.append(datetime.datetime.now(datetime.UTC)),
            time.sleep(1.2),
        )
    for n, at in enumerate(times):
        zoned = at.astimezone(datetime.timezone(datetime.timedelta(hours=2))).isoformat()
        for option in [f"'version' '{n}'", f"'timestamp' '{at:%F %T.%f}'", f"'timestamp' '{zoned}'"][
            : 3 if n < 2 else 1
        ]:
            assert run(f"CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 't' OPTIONS ({option}); SELECT n FROM t")[
                "n"
            ].to_pylist() == [n]
    run(
        "CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION 't' OPTIONS ('timestamp' '2001-01-01'); SELECT n FROM t",
        code=(1, 2),
    )


def p45_destinations():
    coordinator(), worker()
    run(copy("SELECT 1 AS n", "t")), os.mkdir("full"), Path("full/mine").write_text("x"), os.symlink("t", "link")
    for place in ("t/inner", "t/a/b", "link/inner", "full"):
        run(copy("SELECT 1 AS n", place), code=(1, 2))
    assert os.listdir("full") == ["mine"]


def p59_a_new_table_that_is_the_mount():
    """One worker sees the bare mount point where the others see the table's folder."""
    coordinator("--expected-workers", 2), os.mkdir("t"), os.mkdir("in")
    for n in range(8):
        Path(f"in/{n}.csv").write_text(f"x\n{n}\n")
    line = f"mount -t tmpfs none t; exec {PROGRAM} worker --name bare --dir bare --slots 4 --memory 1GiB"
    start("--mount", "sh", "-c", line, program="unshare"), worker(slots=1)
    until(lambda: len(records("workers")) == 2)
    run(copy("SELECT x FROM 'in/'", "t"), "--job-id", "one", "--option", "task_bytes=1")
    assert sorted(DeltaTable("t").to_pyarrow_table()["x"].to_pylist()) == list(range(8))
    assert any(it["worker"] == "bare" for it in events("one", "task_started"))


def p68_a_panic():
    head = coordinator(REWEAVE_PANIC_AT_PRIORITY="-7")
    guilty, innocent = (
        submit("guilty", "SELECT 1", "--option", "priority=-7"),
        held("innocent", copy("SELECT count(*) AS n FROM range(9000000)", "t")),
    )
    until(lambda: records("events", "guilty"))
    worker()
    assert (guilty.wait(60), innocent.wait(60), head.poll()) == (1, 0, None) and DeltaTable("t").version() == 0


def p70_p71_p76_limits_and_owners():
    head = guarded("--max-per-user", 2, "--max-running", 2, "--max-queued", 1)
    ada, cy = {"REWEAVE_TOKEN": USERS["ada"]}, {"REWEAVE_TOKEN": USERS["cy"]}
    clients = [held(name, "SELECT 1") for name in ("first", "second")]
    run(copy("SELECT 1 AS n", "out/never"), code=75)
    clients.append(submit("queued", "SELECT 1", **cy))
    until(lambda: len(records("jobs")) == 3)
    run(copy("SELECT 1 AS n", "out/never"), code=75, **ada)
    (
        call("priority", "first", 1),
        call("priority", "first", 2, code=2),
        call("priority", "second", 0, code=2, **cy),
        call("cancel", "first", code=2, **cy),
    )
    head.kill(), head.wait(), start(*head.args[1:])
    assert until(lambda: records("status", "first"))[0]["priority"] == 1
    worker()
    assert [client.wait(60) for client in clients] == [0, 0, 0] and not Path("out/never/_delta_log").exists()
    assert run("SELECT 2 AS n", "--job-id", "first", **cy)["n"].to_pylist() == [2]  # It is a job of cy's own.
    assert sorted(job["user"] for job in records("jobs") if job["id"] == "first") == ["bo", "cy"]


def p72_small_queries():
    """Beside a job of a far higher priority, which has a task waiting for every slot."""
    coordinator("--expected-workers", 8)
    os.mkdir("t")
    for n in range(1500):
        Path(f"t/{n}.csv").write_text(f"x\n{n}\n")
    for _ in range(8):
        worker(slots=1)
    large = submit(
        "large",
        "SELECT sum(levenshtein(repeat('a', 9000 + x), repeat('b', 9000))) FROM 't/'",
        "--option",
        "priority=3",
        "--option",
        "task_bytes=1",
    )
    until(lambda: len(events("large", "task_finished")) > 16)
    began = time.time()
    for _ in range(5):
        run("SELECT count(*) FROM range(1000)")
    assert large.poll() is None and not events("large", "task_stopped")
    return f"five queries in {time.time() - began:.1f} s"


def p73_p74_p75_walls():
    for argv in (
        ["coordinator", "--state", "s"],
        ["worker", "--dir", "d", "--coordinator", "127.0.0.1:1"],
        ["up", "--workers", 1],
    ):
        call(*argv, "--listen", "0.0.0.0:0", code=(1, 2))
    head = guarded()
    del os.environ["REWEAVE_ALLOW_READ"], os.environ["REWEAVE_ALLOW_WRITE"]
    call("coordinator", "--listen", "127.0.0.1:0", "--state", "s", "--users", "users", code=(1, 2))
    worker("--allow-read", "in", "--allow-write", "out")
    urllib.request.urlopen(f"http://{head.address}/health")
    for path in ("", "metrics", "jobs", "api/jobs", "health/../metrics"):
        with contextlib.suppress(urllib.error.HTTPError):
            urllib.request.urlopen(f"http://{head.address}/{path}")
            raise AssertionError(f"/{path} is open")
    run("SELECT 1", code=2, REWEAVE_TOKEN="x" * 32)
    (
        os.mkdir("inner"),
        Path("inner/s.csv").write_text("x\nsecret\n"),
        os.symlink("../inner", "in/link"),
        os.symlink("../inner", "out/link"),
    )
    (
        write_deltalake("in/forged", pa.table({"x": ["open"]})),
        pq.write_table(pa.table({"x": ["secret"]}), "inner/s.parquet"),
    )
    add = {
        "path": f"file://{Path.cwd()}/inner/s.parquet",
        "partitionValues": {},
        "size": os.path.getsize("inner/s.parquet"),
        "modificationTime": 0,
        "dataChange": True,
    }
    Path(f"in/forged/_delta_log/{1:020}.json").write_text(json.dumps({"add": add}))
    for place in (
        "inner/s.csv",
        "in/../inner/s.csv",
        "in/link/s.csv",
        "in/link/",
        "in*/s.csv",
        "{in,inner}/s.csv",
        "in/%2e%2e/inner/s.csv",
        "in/**/*.csv",
        "in/forged/",
    ):
        assert "secret" not in run(f"SELECT * FROM '{place}'", code=(1, 2))
    for place in ("in/t", "out/../t", "outer/t", "out/link/t", "state/t"):
        run(copy("SELECT 1 AS n", place), code=(1, 2))
    assert sorted(os.listdir("inner")) == ["s.csv", "s.parquet"]


def p77_encryption():
    """Reads the loopback of a network namespace, with and without a certificate."""
    if "INSIDE" not in os.environ:
        script = f"ip link set lo up; INSIDE=1 exec {sys.executable} {Path(__file__).resolve()} p77"
        done = subprocess.run(
            ["unshare", "--net", "sh", "-c", script],
            capture_output=True,
            text=True,
            env=os.environ | {"REWEAVE": PROGRAM},
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return
    make_certificate()
    for secure in (False, True):
        os.mkdir(f"{secure}"), os.chdir(f"{secure}"), os.environ.pop("REWEAVE_COORDINATOR", 0)
        if secure:
            os.environ.update(
                REWEAVE_TLS_CERT="../tls.crt",
                REWEAVE_TLS_KEY="../tls.key",
                REWEAVE_TLS_CA="../tls.crt",
                REWEAVE_TLS_NAME="reweave",
            )
        wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))
        wire.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
        guarded("--expected-workers", 2), worker(), worker()
        run("SELECT 'plain' || 'words' || value AS k, count(*) FROM range(300) GROUP BY 1", "--option", "partitions=4")
        said = run(
            "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 'in/' OPTIONS ('aws.access_key_id' 'k'); SELECT 1 FROM t",
            code=(1, 2),
        )
        assert "credentials" in said, said
        seen = b""
        with contextlib.suppress(BlockingIOError):
            while True:
                seen += wire.recv(1 << 17, socket.MSG_DONTWAIT)
        assert any(secret in seen for secret in (b"plainwords", b"'plain'", USERS["bo"].encode(), b"w" * 32)) != secure
        stop(), os.chdir("..")


def p78_rows_that_the_cluster_forgets():
    head, _ = coordinator(), worker()
    command = [PROGRAM, "sql", "--format", "csv", "-c", "SELECT md5(value::text) FROM range(3000000)"]
    started.append(client := subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
    client.stdout.readline()
    head.kill(), head.wait(), shutil.rmtree("state"), start(*head.args[1:])
    client.stdout.read()
    assert client.wait() == 75, client.returncode


def p81_p82_flight():
    Path("catalog.sql").write_text("CREATE VIEW v AS SELECT 1 AS n;")
    head, _ = coordinator("--catalog", "catalog.sql"), worker()
    for text, n in (
        ("CREATE VIEW v AS SELECT 2 AS n;", 2),
        ("CREATE VIEW oops", 2),
        ("CREATE VIEW v AS SELECT 3 AS n;", 3),
    ):
        Path("catalog.sql").write_text(text)
        assert run("SELECT n FROM v")["n"].to_pylist() == [n]
    for act in ("threading.Timer(3, cursor.adbc_cancel).start()", "threading.Timer(3, os._exit, [0]).start()"):
        known = len(records("jobs"))
        start(
            "-c",
            f"import os, threading, time\nfrom {dbapi.__package__} import dbapi\ncursor = dbapi.connect('grpc://{head.address}', autocommit=True).cursor()\n{act}\n"
            f"try: cursor.execute({ENDLESS!r}); cursor.fetchall()\nexcept Exception: time.sleep(100)",
            program=sys.executable,
        )
        until(lambda: len(records("jobs")) > known)  # noqa: B023
        until(lambda: all(job["state"] in ("succeeded", "cancelled") for job in records("jobs")), 20)


def p83_p85_python():
    """The wheel is packed around the program under test, and installed where no other program is on the path."""
    sys.path.append(str(ROOT / "tests"))
    from harness.wheel import installed

    os.symlink(installed(SimpleNamespace(getbasetemp=Path.cwd), "master", sysconfig.get_path("purelib")), "home")
    env = {"PATH": f"{Path.cwd()}/home/bin"}
    python = lambda text: start(
        "-c",
        f"import os, reweave\ncluster = reweave.connect(os.environ['REWEAVE_COORDINATOR'])\n{text}",
        program="home/bin/python",
        **env,
    )
    first, _ = coordinator(), coordinator()
    client = python(
        "assert cluster.sql('SELECT 7 AS n', job_id='outlasts').to_pylist() == [{'n': 7}]\n"
        "assert reweave.sql('SELECT 8 AS n', workers=1).to_pylist() == [{'n': 8}]\n"
        "try: cluster.sql('SELECT 1 // value FROM range(1)'); exit(9)\nexcept reweave.Error as error: assert error.exit_code == 1"
    )
    until(lambda: records("events", "outlasts") or client.poll())
    first.kill(), worker()
    assert client.wait(90) == 0, client.said()
    for number in (signal.SIGINT, signal.SIGKILL):
        client = python(f"cluster.sql({ENDLESS!r}, job_id='{number.name}')")
        until(lambda: events(number.name, "task_started"))  # noqa: B023
        client.send_signal(number)
        until(lambda: records("status", number.name)[0]["state"] == "cancelled", 20)  # noqa: B023


def p84_demo():
    said = call("demo", TMPDIR=str(Path.cwd()))
    assert re.search("lost w.*committed", said.said + said.stdout.decode(), re.DOTALL)


def p87_another_version():
    assert "OTHER_REWEAVE" in os.environ, "name the program of another version in OTHER_REWEAVE"
    coordinator()
    other, client = worker(program=os.environ["OTHER_REWEAVE"]), held("waits", "SELECT 1")
    time.sleep(5)
    assert not records("workers") and client.poll() is None
    return f"and it said: {other.said().splitlines()[-1]}"


def p88_checksums_of_pages():
    coordinator(), worker()
    pq.write_table(
        pa.table({"x": range(5000)}), "t.parquet", compression="none", use_dictionary=False, write_page_checksum=True
    )
    data = bytearray(Path("t.parquet").read_bytes())
    data[9000] ^= 1
    Path("t.parquet").write_bytes(data)
    run("SELECT sum(x) FROM 't.parquet'", code=1)


def p91_a_store_that_ignores_conditions():
    os.makedirs("store/bucket")
    start("--listen", address := free_address(), "--root", "store", program=Path(PROGRAM).with_name("test-s3"))

    class Proxy(http.server.BaseHTTPRequestHandler):
        def forward(self):
            store = http.client.HTTPConnection(address)
            headers = {name: value for name, value in self.headers.items() if name.lower() != "if-none-match"}
            store.request(self.command, self.path, self.rfile.read(int(self.headers.get("content-length", 0))), headers)
            self.send_response_only((answer := store.getresponse()).status)
            for name, value in answer.getheaders():
                name.lower() == "transfer-encoding" or self.send_header(name, value)
            self.end_headers(), self.wfile.write(answer.read())

        do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{proxy.server_port}",
            AWS_ACCESS_KEY_ID="k",
            AWS_SECRET_ACCESS_KEY="k",
            AWS_ALLOW_HTTP="true",
        )
        assert "If-None-Match" in run(copy("SELECT 1 AS n", "s3://bucket/t"), "--workers", 1, code=(1, 2))
        assert (
            "If-None-Match"
            in call("coordinator", "--listen", "127.0.0.1:0", "--state", "s3://bucket/state", code=(1, 2)).said
        )
        proxy.shutdown()


def p91_a_folder_without_hard_links():
    Path("links.c").write_text(
        "#include <errno.h>\nint link() { errno = EPERM; return -1; }\nint linkat() { return link(); }\n"
    )
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "links.so", "links.c"], check=True)
    shim = {"LD_PRELOAD": f"{Path.cwd()}/links.so"}
    said = call("coordinator", "--listen", "127.0.0.1:0", "--state", "s", code=(1, 2), **shim).said
    assert "not permitted" in said, said
    said = run(copy("SELECT 1 AS n", "t"), "--workers", 1, "--events", "events", code=(1, 2), **shim)
    assert "not permitted" in said and not [path for path in Path("t").rglob("*") if path.is_file()], said
    assert not Path("events").exists() or "task_started" not in Path("events").read_text()
    return said


def p94_a_table_that_cannot_tell():
    for step in ("after_intent", "after_commit"):
        os.mkdir(step), os.chdir(step), os.environ.pop("REWEAVE_COORDINATOR", 0)
        write_deltalake("mount/t", pa.table({"n": [0]}))
        head, _ = coordinator("--max-running", 1, REWEAVE_CRASH_AT=step), worker()
        run(
            script := copy("SELECT 1 AS n", "mount/t", "'mode' 'append'"),
            "--job-id",
            "one",
            "--patience",
            "1s",
            code=75,
        )
        head.wait(), os.rename("mount", "away"), os.mkdir("mount"), start(*head.args[1:])
        run(script, "--job-id", "one", code=75), run("SELECT 1")
        assert not Path("mount/t/_delta_log").exists()
        shutil.rmtree("mount"), os.rename("away", "mount")
        until(lambda: records("status", "one")[0]["state"] in ("succeeded", "failed"))
        committed = call("run", "-", "--job-id", "one", input=script, code=(0, 1)).returncode == 0
        assert len(DeltaTable("mount/t").to_pyarrow_table()) == 1 + committed and (committed or step == "after_intent")
        stop(), os.chdir("..")


def p98_a_cancel_frees_the_slot():
    coordinator(), worker(slots=1)
    client = submit("long", ENDLESS)
    until(lambda: events("long", "task_started"))
    time.sleep(1), call("cancel", "long")
    assert client.wait(10) == 1 and submit("next", "SELECT 1").wait(10) == 0


def p99_rows_that_would_fill_the_state():
    os.mkdir("state"), subprocess.run("mount -t tmpfs -o size=50m none state".split(), check=True)
    try:
        head, _ = coordinator(), worker()
        run("SELECT md5(value::text), md5((-value)::text) FROM range(3000000)", code=1)
        run(copy("SELECT 1 AS n", "t")), run("SELECT 1")
        assert head.poll() is None
    finally:
        subprocess.run(["umount", "--lazy", "state"], check=True)


def p100_exact_values():
    coordinator(), worker()
    run(copy("SELECT to_timestamp_nanos(1001) AS t", "new"), code=1)
    write_deltalake("t", pa.table({"x": pa.array([1], pa.float32())}))
    run(copy("SELECT 16777217 AS x", "t"), code=1), run(copy("SELECT 16777216 AS x", "t"))


def p101_loopback_serves_its_own_user():
    head = coordinator()
    curl = ["curl", "--silent", "--fail", f"http://{head.address}/metrics"]
    until(lambda: subprocess.run(curl, capture_output=True).returncode == 0)
    assert subprocess.run(curl, capture_output=True, user=65534, cwd="/").returncode != 0


def p102_a_new_certificate():
    make_certificate()
    os.environ.update(
        REWEAVE_TLS_CERT="tls.crt", REWEAVE_TLS_KEY="tls.key", REWEAVE_TLS_CA="tls.crt", REWEAVE_TLS_NAME="reweave"
    )
    head, _, _ = guarded(), worker(), run("SELECT 1")
    make_certificate(), time.sleep(2), run("SELECT 1")
    head.kill(), head.wait(), start(*head.args[1:])
    assert submit("after", "SELECT 1").wait(30) == 0


def p103_a_name_that_is_taken():
    coordinator(), worker("--name", "w")
    before = until(lambda: records("workers"))[0]["address"]
    worker("--name", "w"), time.sleep(3)
    assert [it["address"] for it in records("workers")] == [before]


def p104_more_workers_than_descriptors():
    os.environ["REWEAVE_COORDINATOR"] = address = free_address()
    head = start("--nofile=96", PROGRAM, "coordinator", "--listen", address, "--state", "state", program="prlimit")
    for _ in range(50):
        worker(slots=1)
    until(lambda: re.search("turned|open files", head.said()))
    run(copy("SELECT count(*) AS n FROM range(1000000)", "t"))
    assert head.poll() is None and 0 < len(records("workers")) < 50


def p105_p106_strangers():
    for folder in ("", "log", "jobs", "events", "rows", "results"):
        (
            os.makedirs(f"state/{folder}", exist_ok=True),
            Path("state", folder, "mine").write_text("x"),
            os.utime(f"state/{folder}/mine", (0, 0)),
        )
    head, _ = coordinator("--retention", "1s"), worker()
    run("SELECT 1")
    os.mkdir("other"), os.chdir("other")
    address = guarded().address
    os.chdir("..")
    with socket.create_connection(address.split(":"), timeout=40) as idle:
        assert idle.recv(1) == b""
    assert head.poll() is None and len(list(Path("state").rglob("mine"))) == 6


def p107_a_cancel_outlasts_any_state():
    """No worker has seen the job, and a backup is unpacked over its table, so only what that has gained can tell."""
    for is_new, state in itertools.product([True, False], ["backup", "empty"]):
        os.mkdir(case := f"{is_new}-{state}"), os.chdir(case), os.environ.pop("REWEAVE_COORDINATOR", 0)
        is_new or write_deltalake("t", pa.table({"n": [0]}))
        head = coordinator()
        client = held("one", script := copy("SELECT 1 AS n", "t"))
        head.send_signal(signal.SIGSTOP), shutil.copytree("state", "backup"), shutil.copytree("t", "t-backup")
        head.send_signal(signal.SIGCONT), call("cancel", "one")
        assert client.wait(20) == 1
        head.kill(), head.wait(), shutil.rmtree("state"), os.mkdir("empty"), os.rename(state, "state")
        shutil.copytree("t-backup", "t", dirs_exist_ok=True), start(*head.args[1:]), worker()
        run(script, "--job-id", "one", code=1)
        del os.environ["REWEAVE_COORDINATOR"]
        run(script, "--job-id", "one", "--workers", 1, code=1)
        assert not list(Path("t").glob("_delta_log/*.json")) if is_new else column("t") == [0]
        stop(), os.chdir("..")


def p108_a_vacuum_just_after_the_commit():
    write_deltalake("t", pa.table({"n": [0]}))
    before, head, _ = set(Path("t").glob("*.parquet")), coordinator(REWEAVE_CRASH_AT="after_commit"), worker()
    client = submit("one", script := copy("SELECT 1 AS n", "t"))
    head.wait(60)
    [path] = set(Path("t").glob("*.parquet")) - before
    path.rename("away"), start(*head.args[1:])
    assert client.wait(60) == 75 and path.name in client.said(), client.said()
    run(script, "--job-id", "one", code=75), run(script, "--job-id", "one", "--retry", code=75)
    os.rename("away", path)
    until(lambda: records("status", "one")[0]["state"] == "succeeded")
    run(script, "--job-id", "one", "--retry")
    assert (DeltaTable("t").version(), column("t")) == (1, [1])


def p109_a_table_that_is_gone_for_good():
    write_deltalake("t", pa.table({"n": [0]}))
    head, _ = coordinator("--retention", "5s", REWEAVE_CRASH_AT="after_intent"), worker()
    run(copy("SELECT 1 AS n", "t"), "--job-id", "one", "--patience", "1s", code=75)
    head.wait(), shutil.rmtree("t"), start(*head.args[1:])
    until(lambda: records("status", "one"))
    until(lambda: not records("status", "one"), 120)
    assert not Path("t/_delta_log").exists()


def p110_a_job_leaves_only_its_files_and_its_version():
    """The job is submitted while its first record cannot be logged."""
    os.mkdir("state"), subprocess.run("mount -t tmpfs -o size=50m none state".split(), check=True)
    try:
        head, _, _ = coordinator(), worker(), run(copy("SELECT 1 AS n", "t"))
        subprocess.run("cat /dev/zero > state/filler", shell=True, capture_output=True)
        client = submit("one", copy("SELECT 2 AS n", "t"))
        until(lambda: "standing by" in head.said()), os.unlink("state/filler")
        assert client.wait(60) == 0
        run(copy("SELECT 1 // value AS n FROM range(1)", "t"), code=1)
        run(copy("SELECT 1 // value AS n FROM range(1)", "new"), code=1)
        assert (DeltaTable("t").version(), column("t")) == (2, [2]) and not DeltaTable.is_deltatable("new")
        files = lambda: sorted(path.suffix for path in Path("t").rglob("*") if path.is_file())
        until(lambda: files() == [".json"] * 3 + [".parquet"] * 2, 20)
    finally:
        subprocess.run(["umount", "--lazy", "state"], check=True)


def p111_a_log_that_is_cleaned_of_the_version_read():
    coordinator()
    clients = []
    for name, day in (("beside", 2), ("within", 1)):
        write_deltalake(name, pa.table({"day": [1], "n": [1]}), partition_by="day")
        script = f"COPY (SELECT day, n + 1 AS n FROM './{name}' WHERE day = 1) TO '{name}' STORED AS DELTA"
        clients.append(held(name, script + " OPTIONS ('mode' 'overwrite_partitions')"))
        for other in (day, 3, 3):
            write_deltalake(name, pa.table({"day": [other], "n": [10]}), mode="append")
        DeltaTable(name).create_checkpoint()
        for version in range(3):
            os.unlink(f"{name}/_delta_log/{version:020}.json")
    worker()
    assert [client.wait(60) for client in clients] == [0, 1], [client.said() for client in clients]
    assert [pc.sum(DeltaTable(name).to_pyarrow_table()["n"]).as_py() for name in ("beside", "within")] == [32, 31]


def p112_a_refused_script_is_not_shown():
    guarded(), worker()
    assert "hunter2" in run("SELECT hunter2 FROM range(1)", "--job-id", "bad", code=2)
    for argv in (["status", "bad"], ["status", "bad", "--json"], ["events", "bad"], ["jobs", "--json"]):
        done = call(*argv, code=(0, 1, 2, 75), REWEAVE_TOKEN=USERS["cy"])
        assert "hunter2" not in done.said + done.stdout.decode(), argv
    assert not [path for path in Path("state").rglob("*") if path.is_file() and b"hunter2" in path.read_bytes()]


def p113_a_location_that_is_missing():
    coordinator(), worker()
    os.mkdir("a"), Path("a/x.csv").write_text("x\n1\n")
    run("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{a,b}/'; SELECT * FROM t", code=(1, 2))
    os.mkdir("b")
    run("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{a,b}/'; SELECT * FROM t", code=1)
    Path("b/_SUCCESS").touch()
    assert len(run("CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{a,b}/'; SELECT * FROM t")) == 1


def p114_p122_a_failure_is_repeated_only_once_the_table_answers():
    """A second cluster commits under the id that the first remembers as cancelled."""
    first = coordinator()
    write_deltalake("t", pa.table({"n": [0]}))
    client = held("one", script := copy("SELECT 1 AS n", Path.cwd() / "t", "'mode' 'append'"))
    call("cancel", "one")
    assert client.wait(20) == 1
    os.mkdir("second"), os.chdir("second"), os.environ.pop("REWEAVE_COORDINATOR")
    coordinator(), worker(), run(script, "--job-id", "one", code=1)
    run(script, "--job-id", "one", "--retry"), os.chdir("..")
    os.environ["REWEAVE_COORDINATOR"] = first.address
    for verb in ("status", "cancel"):  # They may speak of their own run, but not of the id.
        done = call(verb, "one", code=(0, 1))
        assert not re.search("(?<!run )committed nothing", done.said + done.stdout.decode())
    commit = Path(f"t/_delta_log/{DeltaTable('t').version():020}.json")
    commit.rename("away"), commit.symlink_to(commit.name)  # It is listed, but opening it fails.
    run(script, "--job-id", "one", "--patience", "5s", code=75)
    os.replace("away", commit), run(script, "--job-id", "one")
    assert len(DeltaTable("t").to_pyarrow_table()) == 2


def p115_planners_take_turns():
    """Together they want more than four times `--planning-memory`, and each less than that."""
    head, _ = coordinator("--planning-memory", "128MiB"), worker()
    script = "SELECT count(*) + 100 AS n FROM range(9) WHERE value IN (" + ", ".join(map(str, range(5, 30000))) + ")"
    clients = [submit(f"q{n}", script) for n in range(16)]
    assert all(client.wait(170) == 0 and "\n104\n" in client.said() for client in clients), clients[-1].said()
    assert head.poll() is None


def p116_a_long_row():
    head, _ = coordinator(), worker(memory="8GiB", slots=1)
    rows = run("SELECT repeat('a', 240000000 + value) AS s FROM range(1)")
    assert pc.binary_length(rows["s"].cast(pa.large_string())).to_pylist() == [240_000_000] and head.poll() is None


def p117_what_is_replaced_holds_for_earlier_views():
    coordinator(), worker()
    rows = run(
        """CREATE VIEW a AS SELECT 1 AS n; CREATE FUNCTION f(x BIGINT) RETURNS BIGINT RETURN x;
        CREATE VIEW b AS SELECT f(n) AS n FROM a; CREATE OR REPLACE VIEW a AS SELECT n + 1 AS n FROM a;
        CREATE OR REPLACE FUNCTION f(x BIGINT) RETURNS BIGINT RETURN 10 * x; SELECT n FROM b"""
    )
    assert rows["n"].to_pylist() == [20]


def p118_the_only_worker_gets_nowhere():
    """The active coordinator's one worker has a store that never answers, and the sound worker reaches only the standby."""
    os.makedirs("store/bucket"), Path("store/bucket/x.csv").write_text("x\n107\n")
    start("--listen", address := free_address(), "--root", "store", program=Path(PROGRAM).with_name("test-s3"))
    os.environ.update(
        AWS_ENDPOINT_URL=f"http://{address}", AWS_ACCESS_KEY_ID="k", AWS_SECRET_ACCESS_KEY="k", AWS_ALLOW_HTTP="true"
    )
    first, _, second = coordinator(), call("workers"), coordinator()
    with socket.create_server(("127.0.0.1", 0)) as mute:
        worker("--coordinator", first.address, AWS_ENDPOINT_URL=f"http://127.0.0.1:{mute.getsockname()[1]}")
        until(lambda: records("workers")), worker("--coordinator", second.address)
        client, began = submit("one", "SELECT x FROM 's3://bucket/x.csv'"), time.time()
        assert client.wait(90) == 0 and "\n107\n" in client.said() and events("one", "job_resumed"), client.said()
    return f"after {time.time() - began:.0f} s"


def p119_a_confirmed_commit_is_never_undone():
    write_deltalake("t", pa.table({"n": [0]}))
    before, head, _ = set(Path("t").glob("*.parquet")), coordinator(), worker()
    run(script := copy("SELECT 1 AS n", "t"), "--job-id", "one")
    for path in set(Path("t").glob("*.parquet")) - before:
        path.unlink()
    head.kill(), head.wait(), shutil.rmtree("state"), start(*head.args[1:])
    run(script, "--job-id", "one", code=(0, 75))
    assert DeltaTable("t").version() == 1


def p121_a_retry():
    """Its file is first missing, then faulty, and then sound. So with and without a cluster, and a table."""
    for n, (has_cluster, has_table) in enumerate(itertools.product([False, True], repeat=2)):
        if has_cluster and "REWEAVE_COORDINATOR" not in os.environ:
            coordinator(), worker()
        has_table and write_deltalake(f"t{n}", pa.table({"n": [0]}))
        query = f"SELECT 6 // x AS n FROM '{n}.csv'"
        scripts = {f"copy{n}": copy(query, f"t{n}", "'mode' 'append'"), f"select{n}": query}
        ask = lambda *flags, code: [
            run(script, "--job-id", id, *flags, *["--workers", 1] * (not has_cluster), code=code)
            for id, script in scripts.items()
        ]
        ask("--retry", code=(1, 2))
        Path(f"{n}.csv").write_text("x\n0\n"), ask("--retry", code=1), ask("--retry", code=1)
        assert DeltaTable.is_deltatable(f"t{n}") == has_table
        Path(f"{n}.csv").write_text("x\n2\n"), has_cluster and ask(code=1)
        assert ask("--retry", code=0)[1]["n"].to_pylist() == [3]
        Path(f"{n}.csv").write_text("x\n1\n"), ask("--retry", code=0), ask(code=0)
        assert column(f"t{n}") == [0] * has_table + [3] and (has_table or DeltaTable(f"t{n}").version() == 0)


def scattered():
    """A query over twelve files with one shuffle, its flags, and DuckDB's answer."""
    os.mkdir("parts")
    for part in range(12):
        rows = f"SELECT i, md5(i::VARCHAR) AS pad FROM range({part * 20_000}, {(part + 1) * 20_000}) t(i)"
        duckdb.sql(f"COPY ({rows}) TO 'parts/{part}.parquet'")
    sql = "SELECT count(*) AS n, min(i) AS i FROM (SELECT max(i) AS i FROM 'parts/*.parquet' GROUP BY pad)"
    return sql, ["--option", "task_bytes=256KiB"], duckdb.sql(sql).fetchall()[0]


def p127_a_drain():
    head = coordinator()
    client = held("early", script := copy("SELECT 1 AS n", "t"))
    drain = start("drain")
    until(lambda: "draining" in head.said())
    run(copy("SELECT 2 AS n", "u"), "--job-id", "late", code=75)
    attached = start("run", "early.sql", "--job-id", "early")
    assert drain.poll() is None
    hand = worker()
    assert (drain.wait(60), column("t"), client.wait(60), attached.wait(60)) == (0, [1], 0, 0)
    run("SELECT 1", code=75), run(script, "--job-id", "early")
    call("undrain"), run("SELECT 1"), call("drain")
    for process in head, hand:  # The way back to an older version.
        process.kill(), process.wait()
    shutil.rmtree("state/log"), shutil.rmtree("state/log-copy")
    start(*head.args[1:]), worker()
    run(script, "--job-id", "early"), run("SELECT 1")
    assert records("status", "early")[0]["state"] == "succeeded" and DeltaTable("t").version() == 0
    assert not Path("u").exists()


def p127_only_an_admin_drains():
    guarded(), worker()
    call("drain", code=(1, 2)), run("SELECT 1")
    call("drain", REWEAVE_TOKEN=USERS["ada"]), call("undrain", code=(1, 2)), run("SELECT 1", code=75)


def p128_zones():
    coordinator("--copy-outputs", "true")
    sql, flags, answer = scattered()
    for names in ["a1", "a2"], ["b1", "b2"]:
        for name in names:
            worker("--name", name, "--zone", name[0], slots=1)
        until(lambda: set(names) <= {it["name"] for it in records("workers")})
        assert tuple(run(sql, "--job-id", id := names[0], *flags).to_pylist()[0].values()) == answer
        assert bool(records("status", id)[0].get("cross_zone_bytes")) == (id == "b1")
    makers = {(it["stage"], it["task"]): it["worker"] for it in events("b1", "task_finished")}
    copies = events("b1", "output_copied")
    assert copies and all(makers[it["stage"], it["task"]][0] != it["worker"][0] for it in copies), copies
    return f"{len(copies)} copies"


def p130_a_calm_job_saves_nothing():
    coordinator("--overflow", os.path.abspath("saved")), worker(), worker()
    sql, flags, answer = scattered()
    assert tuple(run(sql, "--job-id", "one", *flags).to_pylist()[0].values()) == answer
    assert not events("one", "output_saved") and not [it for it in Path("saved").rglob("*") if it.is_file()]


def p132_p133_saved_outputs_are_hidden_and_deleted():
    head = coordinator("--overflow", os.path.abspath("saved"), "--copy-outputs", "true")
    sql, flags, _ = scattered()
    worker(), worker()
    endless = f"SELECT levenshtein(repeat('a', 1000000 + i), repeat('b', 1000000 + n)) FROM ({sql})"
    submit("one", endless, *flags)
    files = lambda: [Path(root, name) for root, _, names in os.walk("saved") for name in names]
    until(lambda: events("one", "output_saved"))
    assert not Path("saved/_reweave_overflow").stat().st_mode & 0o077
    Path("link").symlink_to((file := next(it for it in files() if it.name.endswith("-0"))).parent.resolve())
    for path in file, file.parent, f"link/{file.name}", "link/", "saved/", "saved/*/*/*/*", "saved/_reweave_overflo?/":
        table = f"CREATE EXTERNAL TABLE t (line VARCHAR) STORED AS CSV LOCATION '{path}'"
        said = run(f"{table}; SELECT count(*) FROM t", code=(1, 2))
        assert re.search("no script|no file|no such", said), said
    for path in file.parent / "t", "link/t":
        assert "no script" in run(copy("SELECT 1 AS n", path), code=(1, 2))
    head.kill(), head.wait(), start(*head.args[1:])
    until(lambda: events("one", "job_resumed"))
    assert file.exists()
    call("cancel", "one"), until(lambda: not files())


def p147_a_vacuum_spares_jobs_that_another_coordinator_prepared():
    head, first = coordinator("--warehouse", "house"), worker()
    run("CREATE TABLE t AS SELECT value AS n FROM range(3)")
    [table] = Path("house/tables").iterdir()
    write_deltalake(table, pa.table({"n": [7]}), mode="overwrite")
    first.kill()
    reader = held("reader", f"CREATE EXTERNAL TABLE o STORED AS DELTA LOCATION '{table}' OPTIONS ('version' '0');"
                  "SELECT sum(n) AS n FROM o", "--option=priority=-5")  # fmt: skip
    sweeper = held("sweeper", "VACUUM t RETAIN 0 HOURS FORCE", "--option=priority=5")
    until(lambda: [job["state"] for job in records("jobs")].count("queued") == 2)
    head.kill(), head.wait(), start(*head.args[1:]), worker(slots=1)
    assert sweeper.wait(90) == 0 and reader.wait(90) == 0 and "\n3\n" in reader.said(), reader.said()
    until(lambda: run("VACUUM t RETAIN 0 HOURS FORCE") and len(list(table.rglob("*.parquet"))) == 1)
    assert column(table) == [7]


def p149_statements_that_would_break_a_table():
    coordinator(), worker()
    for table, key in ("t", None), ("feed", "delta.enableChangeDataFeed"), ("only", "delta.appendOnly"):
        write_deltalake(table, pa.table({"n": [1, 2]}), configuration=key and {key: "true"})
    DeltaTable("t").alter.add_constraint({"small": "n < 10"})
    for script in (
        "MERGE INTO './t' t USING (VALUES (1), (1)) s (n) ON t.n = s.n WHEN MATCHED THEN UPDATE SET n = 5",
        "MERGE INTO './t' t USING (SELECT value % 99999 AS n FROM range(300000)) s ON t.n = s.n WHEN MATCHED THEN DELETE",
        "UPDATE './t' SET n = n + 8",
        "UPDATE './t' SET n = n * 1.5",
        "VACUUM './t' RETAIN 1 HOURS",
        "DELETE FROM './feed' WHERE n = 1",
        "UPDATE './only' SET n = 3",
    ):
        assert "expected" not in run(script, code=(1, 2)).lower()
    assert column("t") == column("feed") == column("only") == [1, 2]
    run("DELETE FROM './t' WHERE n = 1"), run("VACUUM './t' RETAIN 0 HOURS FORCE")
    run("RESTORE './t' TO VERSION AS OF 0", code=(1, 2))
    assert column("t") == [2]


def p150_success_comes_last():
    coordinator(), worker()
    script = "COPY (SELECT value AS n FROM range(1000000) ORDER BY 1) TO 'parts' STORED AS PARQUET"
    client = submit("export", script, "--option=task_bytes=50KiB")
    while client.poll() is None and not os.path.exists("parts/_SUCCESS"):
        pass
    parts = list(Path("parts").glob("part-*"))
    assert len(parts) > 20 and sum(pq.read_metadata(part).num_rows for part in parts) == 1000000, client.said()
    assert max(part.stat().st_ctime_ns for part in parts) <= os.stat("parts/_SUCCESS").st_ctime_ns


def stop():
    for process in started:
        process.kill(), process.wait()


if __name__ == "__main__":
    warnings.filterwarnings("ignore", "The pyarrow engine")
    environment, failures = dict(os.environ), 0
    for name, case in list(globals().items()):
        if re.match(r"p\d+_", name) and any(word in name for word in sys.argv[1:] or [""]):
            with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
                try:
                    print(f"{name}: held", case() or "", flush=True)
                except Exception:
                    failures += 1
                    print(f"{name}: FAILED\n{traceback.format_exc()[-1800:]}", flush=True)
                stop(), os.environ.clear(), os.environ.update(environment)
    sys.exit(failures > 0)
