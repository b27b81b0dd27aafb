"""The commands, their exit codes, Ctrl-C, and job ids."""

import functools
import os
import pty
import re
import signal
import subprocess
import time

import deltalake
import psutil
import pytest
from harness import (
    REWEAVE,
    Cluster,
    Events,
    Job,
    Process,
    assert_same_rows,
    free_address,
    job_files,
    read_delta,
    reweave,
    wait_for,
)
from harness.clients import ENDLESS
from harness.processes import environment


def copy(query, output):
    return f"COPY ({query}) TO '{output}' STORED AS DELTA"


def started(cluster, script, **how):
    job = cluster.submit(script, **how)
    job.client.wait_until(lambda: cluster.events(job).of("task_started"), "a task to start")
    return job


def nightly(data, tmp_path):
    return [*job_files("nightly"), "--set", f"input={data.folder}", "--set", f"output={tmp_path}/out"]


def alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def test_rows_go_to_stdout_and_progress_to_stderr(tmp_path):
    (tmp_path / "view.sql").write_text("CREATE VIEW v AS SELECT ${number} + 1 AS answer; -- no line end")
    (tmp_path / "query.sql").write_text("SELECT * FROM v")
    done = reweave("run", "view.sql", "query.sql", "--set", "number=41", "--workers", 1, cwd=tmp_path)
    assert done.stdout.replace("|", " ").replace("+", " ").replace("-", " ").split() == ["answer", "42"]
    assert "stage 0" in done.stderr and "succeeded" in done.stderr and "\x1b" not in done.stderr


def test_progress_is_live_on_a_terminal(data, tmp_path):
    ours, theirs = pty.openpty()
    command = [REWEAVE, "run", *nightly(data, tmp_path), "--workers", "2"]
    with subprocess.Popen(command, stderr=theirs, env=environment({"TERM": "xterm"})) as client:
        os.close(theirs)
        screen = b""
        with pytest.raises(OSError):
            while chunk := os.read(ours, 65536):
                screen += chunk
            raise OSError("some systems end a terminal with an error, and others with no bytes")
    assert client.returncode == 0
    assert b"\x1b[" in screen and b"stage 0" in screen and b"committed" in screen


def test_jobs_status_events_and_workers(cluster, data, tmp_path):
    result = cluster.run(job_files("nightly"), parameters={"input": data.folder, "output": tmp_path / "out"})
    assert [job["state"] for job in cluster.records("jobs") if job["id"] == result.id] == ["succeeded"]
    assert result.id in cluster.command("jobs").stdout
    assert sorted(worker["name"] for worker in cluster.records("workers")) == ["w1", "w2", "w3"]
    assert "w3" in cluster.command("workers").stdout

    (status,) = cluster.records("status", result.id)
    assert status["commit"]["rows"] == len(data.answer("nightly"))
    assert "committed" in cluster.command("status", result.id).stdout
    assert cluster.records("events", result.id) == result.events
    for command in ["status", "events", "cancel"]:
        unknown = cluster.command(command, "no-such-job", check=False)
        assert unknown.returncode != 0 and "no-such-job" in unknown.stderr


def test_events_have_the_fields_that_checkers_rely_on(cluster, data, tmp_path):
    parameters, options = (
        {"input": data.folder, "output": tmp_path / "out"},
        {"broadcast_limit": 0, "task_bytes": 200_000},
    )
    events = cluster.run(job_files("nightly"), parameters=parameters, options=options).events
    for kind, fields in {
        "job_submitted": "job",
        "stage_planned": "stage tasks title durable",
        "task_started": "stage task attempt worker reason",
        "task_finished": "stage task attempt worker rows_in rows_out bytes_out cpu_ms",
        "partition_split": "stage pieces rows",
        "job_committed": "job version",
    }.items():
        assert events.of(kind) and all({"time_ms", *fields.split()} <= event.keys() for event in events.of(kind)), kind

    planned = {(number, task["task"]) for number, stage in events.stages().items() for task in stage["tasks"]}
    assert planned == {(event["stage"], event["task"]) for event in events.of("task_finished")}
    reads = [read for stage in events.stages().values() for task in stage["tasks"] for read in task["reads"]]
    assert reads and all((read["stage"], task) in planned for read in reads for task in range(*read["producers"]))


def test_explain_draws_the_stages_and_runs_nothing(cluster, data, tmp_path):
    arguments = ["explain", *nightly(data, tmp_path), "--option", "broadcast_limit=0"]
    for drawing in (reweave(*arguments).stdout, cluster.command(*arguments).stdout):
        assert "stage 0" in drawing and "└─" in drawing and "join" in drawing.lower()
    stages = cluster.records(*arguments)
    assert len(stages) >= 4 and any(len(stage["inputs"]) == 2 for stage in stages)
    assert not (tmp_path / "out" / "_delta_log").exists()


def test_explain_names_tables_keys_conditions_and_skipped_files(cluster, tmp_path):
    rows = "SELECT value % 10 AS day, value AS id FROM range(1000)"
    cluster.run(f"COPY ({rows}) TO '{tmp_path}/t' STORED AS DELTA PARTITIONED BY (day)")
    script = f"""
        CREATE EXTERNAL TABLE t STORED AS DELTA LOCATION '{tmp_path}/t';
        SELECT a.day, rank() OVER (PARTITION BY a.day ORDER BY sum(b.id)) AS place
        FROM t a JOIN t b ON a.id = b.id + 1 WHERE a.day = 3 AND b.day < 3 GROUP BY a.day ORDER BY place LIMIT 5"""
    drawing = cluster.command("explain", "-", input=script).stdout
    for expected in (
        r"scan t: reads 1 of 10 files \(.*\), skips 9, for \[day, id\]",
        r"reads 3 of 10 files \(.*\), skips 7",
        r"filter t.day = Int64\(3\)",
        r"inner join on .*a.id = .*b.id|inner join on .*b.id.* = a.id",
        r"aggregate \[sum\(b.id\)\] by \[a.day\]",
        r"window rank\(\) PARTITION BY \[a.day\]",
        r"sort by place",
    ):
        assert re.search(expected, drawing), drawing


@pytest.mark.parametrize("how", ["ctrl-c", "cancel"])
def test_a_cancelled_job_commits_nothing_and_frees_its_slot(tmp_path, how):
    with Cluster(tmp_path, workers=1) as cluster:
        job = started(cluster, copy(ENDLESS, tmp_path / "out"))
        if how == "ctrl-c":
            job.client.signal(signal.SIGINT)
        else:
            cluster.command("cancel", job.id)
        assert "cancelled" in job.wait(code=1).stderr
        assert cluster.records("status", job.id)[0]["state"] == "cancelled"
        assert cluster.query("SELECT 1 AS one").rows.to_pylist() == [{"one": 1}]
        cluster.run(copy(ENDLESS, tmp_path / "out"), id=job.id, code=1)
    assert not deltalake.DeltaTable.is_deltatable(str(tmp_path / "out"))


def test_a_cancel_stops_a_task_in_the_middle_of_a_call(tmp_path, data):
    texts = "repeat(CAST(value AS VARCHAR), 1000000), repeat(CAST(value + 1 AS VARCHAR), 1000000)"
    with Cluster(tmp_path, workers=1) as cluster:
        job = cluster.submit(f"SELECT levenshtein({texts}) FROM generate_series(1, 1)")
        wait_for(lambda: cluster.workers["w1"].process.cpu_s() > 1, "the call to be under way")
        cluster.command("cancel", job.id)
        job.wait(code=1)

        # The call would keep the only slot for many times longer than this waits.
        cluster.run(job_files("nightly"), parameters={"input": data.folder, "output": tmp_path / "out"})


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=lambda ending: ending.name)
def test_a_local_cluster_ends_with_its_command(tmp_path, ending):
    job = Job(tmp_path, ENDLESS, arguments=["--workers", 2, "--dir", tmp_path / "scratch"])
    with job.client:
        children = functools.partial(psutil.Process(job.client.pid).children, recursive=True)
        job.client.wait_until(lambda: sum(sum(child.cpu_times()[:2]) for child in children()) > 1, "work to begin")
        workers = children()
        job.client.signal(ending)
        job.wait(code=-signal.SIGKILL if ending == signal.SIGKILL else 1)
    wait_for(lambda: not any(map(alive, workers)), "the workers to exit")
    wait_for(lambda: not any((tmp_path / "scratch").iterdir()), "the temporary files to go")


def test_the_same_id_never_runs_twice(tmp_path):
    script = copy("SELECT random() AS r", tmp_path / "out")
    with Cluster(tmp_path, workers=0) as cluster:
        clients = [cluster.submit(script, id="tonight") for _ in range(3)]
        wait_for(lambda: cluster.events(clients[0]).of("job_submitted"), "the job to be accepted")
        # A job does not depend on the client that submitted it.
        clients.pop(0).client.kill()
        cluster.add_worker()
        results = [client.wait() for client in clients] + [cluster.run(script, id="tonight")]

        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        results.append(cluster.run(script, id="tonight"))
    for result in results:
        assert len(result.events.of("task_started")) == 1 and result.events.of("job_committed", version=0)
    assert deltalake.DeltaTable(tmp_path / "out").version() == 0


def test_the_same_id_gives_the_same_rows_or_the_same_error(cluster):
    first = cluster.query("SELECT random() AS r")
    assert cluster.query("SELECT random() AS r", id=first.id).rows == first.rows
    assert cluster.query("SELECT random() AS r").rows != first.rows

    script = "SELECT 1 // (value - 5) FROM generate_series(1, 9)"
    failed = cluster.run(script, code=1)
    assert cluster.run(script, id=failed.id, code=1).events == failed.events


def test_old_jobs_and_their_rows_expire_but_replaced_files_stay(tmp_path):
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--retention", "2s"]) as cluster:
        output = tmp_path / "out"
        cluster.run(copy("SELECT 1 AS n", output), id="reused")
        [replaced] = output.glob("*.parquet")
        cluster.run(copy("SELECT 2 AS n", output))
        cluster.run("SELECT md5(CAST(value AS VARCHAR)) FROM range(200000)")
        assert (cluster.state / "rows").exists()

        def kept():
            return [file for kind in ("jobs", "events", "results", "rows") for file in cluster.state.glob(f"{kind}/*")]

        wait_for(lambda: not cluster.records("jobs") and not kept(), "the jobs to expire")
        # The table remembers the id, although the cluster does not.
        cluster.run(copy("SELECT 3 AS n", output), id="reused", code=2)
        assert cluster.run(copy("SELECT 1 AS n", output), id="reused").events.of("job_committed", version=0)
        cluster.run(copy("SELECT 3 AS n", output))
        wait_for(lambda: cluster.get("/api/jobs") == "[]", "the job to be put away")
        assert replaced.exists()
        assert read_delta(output)["n"].to_pylist() == [3]


def test_drafts_that_killed_writers_left_are_deleted(tmp_path):
    def draft(folder, number, age_s):
        folder.mkdir(parents=True, exist_ok=True)
        file = folder / f".00000000000000000007.{number:016x}.tmp"
        file.touch()
        os.utime(file, (time.time() - age_s,) * 2)
        return file

    with Cluster(tmp_path, workers=1, coordinator_arguments=["--retention", "1s"]) as cluster:
        output = tmp_path / "out"
        cluster.run(copy("SELECT 1 AS n", output))
        folders = [cluster.state / "log", cluster.state / "rows", output / "_delta_log"]
        live, abandoned = ([draft(folder, age_s, age_s) for folder in folders] for age_s in (60, 7200))
        cluster.run(copy("SELECT 2 AS n", output))
        wait_for(lambda: not any(file.exists() for file in abandoned), "the drafts to go")
        assert all(file.exists() for file in live)


def test_the_job_log_forgets_jobs_that_have_ended(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run("SELECT 1")
        written = set((cluster.state / "log").glob("0*"))
        cluster.command("sql", "-c", "SELECT 1;" * 50)
        # A coordinator's first slot stays, as the fence against those before it.
        wait_for(lambda: {file for file in written if file.exists()} == {min(written)}, "the old slots to go")
    assert len(written) > 1


def test_no_coordinator_means_try_again(tmp_path):
    job = Job(tmp_path, "SELECT 1", arguments=["--coordinator", free_address(), "--patience", "1s"])
    assert job.id in job.wait(code=75).stderr


def test_up_serves_until_ctrl_c(data, tmp_path):
    address = free_address()
    with Process([REWEAVE, "up", "--workers", 2, "--listen", address], tmp_path / "up.log", cwd=tmp_path) as up:

        def joined():
            return len(Events.parse(reweave("workers", "--json", "--coordinator", address, check=False).stdout)) == 2

        up.wait_until(joined, "two workers")
        reweave("run", *nightly(data, tmp_path), "--coordinator", address)
        children = psutil.Process(up.pid).children()
        workers = [child for child in children if "worker" in child.cmdline()]
        up.signal(signal.SIGINT)
        assert up.wait() == 0
    assert len(workers) == 2 and not any(map(alive, children))
    assert_same_rows(data.answer("nightly"), read_delta(tmp_path / "out"))


def test_a_worker_may_start_first_and_keeps_to_its_own_folder(tmp_path):
    cluster = Cluster(tmp_path, workers=0)
    first, second = cluster.add_worker(start=False), cluster.add_worker(start=False)
    second.arguments[second.arguments.index(second.folder)] = first.folder
    first.folder.mkdir()
    (first.folder / "notes.txt").write_text("keep me")
    first.start()
    with cluster:
        theirs = set(first.folder.rglob("*"))
        second.start()
        cluster.wait_for_workers()
        assert cluster.query("SELECT 1 AS one").rows.to_pylist() == [{"one": 1}]
        assert theirs <= set(first.folder.rglob("*"))
    assert (first.folder / "notes.txt").read_text() == "keep me"


def test_the_demo_kills_a_worker_and_says_what_was_redone(tmp_path):
    done = reweave("demo", cwd=tmp_path, env={"TMPDIR": str(tmp_path)})
    said = done.stdout + done.stderr
    assert "lost w" in said and " reran " in said and "reran 0 " not in said and "route_rank" in done.stdout


def test_a_running_job_says_its_time_left_and_the_slots_that_it_wants(tmp_path, data):
    def slots_wanted():
        return int(re.search(r"^reweave_slots_wanted (\d+)$", cluster.get("/metrics"), re.MULTILINE)[1])

    with Cluster(tmp_path, workers=0) as cluster:
        assert slots_wanted() == 0
        parameters = {"input": data.folder, "output": tmp_path / "report"}
        job = cluster.submit(job_files("nightly"), parameters=parameters, options={"task_bytes": 50_000})
        wait_for(lambda: slots_wanted() == 1, "the job to ask for its first worker")
        worker = cluster.add_worker().process
        wait_for(lambda: len(cluster.events(job).of("task_finished")) >= 20, "some tasks to finish")
        worker.pause()
        wait_for(lambda: cluster.events(job).of("time_estimated"), "an estimate to be recorded")
        assert "left in the whole job" in cluster.command("status", job.id).stdout and slots_wanted() > 0
        worker.resume()
        job.wait()
        assert cluster.records("status", job.id)[0]["remaining_ms"] is None and slots_wanted() == 0
