"""Plays rounds against one cluster, and writes down what its clients sent and got back. It judges nothing.

In a round four jobs run at once. Two of them write the same table, which a reader polls. One is a SELECT. The fourth is
cancelled, doomed, or has a troubled client.
"""

import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import workload
from deltalake import DeltaTable
from deltalake.exceptions import TableNotFoundError
from scenarios import Faults
from promises import missing

DEADLINE = 150  # Seconds for a client: the longest fault, then the grace and the longest wait that is documented.
TWISTS = ["cancel", "cancel", "client_sigterm", "client_killed", "twin_clients", "impatient", "doomed"]


def json_lines(text):
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


class Recorder:
    def __init__(self, machines, folder, random, prefix="", scale=1, options=()):
        self.machines, self.folder, self.random, self.prefix, self.scale = machines, folder, random, prefix, scale
        self.options = options
        self.record = {"rounds": [], "jobs": [], "reads": [], "versions": []}
        (folder / "rows").mkdir(parents=True, exist_ok=True)

    def _ask(self, *arguments):
        command = self.machines.client(*arguments, "--patience=60s")
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def _events(self, job):
        return json_lines(self._ask("events", job["id"]).stdout)

    def _await(self, job, moment):
        while not job["calls"] and not reached(job["told"], moment):
            job["told"] = self._events(job) or job["told"]
            time.sleep(0.01)
        if moment == "commit":
            time.sleep(job["salt"] / 700)  # Spreads the faults over the steps of the commit.

    def _call(self, job, *flags, script=None, meanwhile=lambda process: None):
        """One `reweave run`."""
        options = [f"--option={option}" for option in job["options"]]
        command = self.machines.client("run", "-", f"--job-id={job['id']}", "--format=arrow", *options, *flags)
        call = {"from": time.time(), "flags": flags}
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        meddler = threading.Thread(target=meanwhile, args=[process])
        meddler.start()
        try:
            out, err = process.communicate((script or workload.script(job)).encode(), DEADLINE)
            call["code"] = process.returncode
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = process.communicate()
            call["code"] = "hung"
        call |= {"to": time.time(), "stderr": err.decode()[-1500:]}
        if call["code"] == 0 and job["table"]:
            call["version_then"] = self._version(job["table"])
        elif call["code"] == 0:
            rows = pa.ipc.open_stream(out).read_all()
            call |= workload.fingerprint(rows)
            pq.write_table(rows, self.folder / "rows" / f"{job['id']}.parquet")
        job["calls"].append(call)
        meddler.join()
        return call["code"]

    def _run(self, job):
        def meddle(process):
            if job["twist"] not in ("cancel", "client_sigterm", "client_killed", "twin_clients"):
                return
            if job["twist"] == "twin_clients":
                self._call(job)
                return
            self._await(job, job["twist_at"])
            if job["twist"] == "cancel":
                reply = self._ask("cancel", job["id"])
                job["cancel"] = {"code": reply.returncode, "said": reply.stdout + reply.stderr, "to": time.time()}
            else:
                process.terminate() if job["twist"] == "client_sigterm" else process.kill()

        code = self._call(job, *(["--patience=1s"] if job["twist"] == "impatient" else []), meanwhile=meddle)
        for _ in range(3):
            if code not in (0, 1, 2, "hung"):
                code = self._call(job)

    def _open(self, table, version=None):
        return DeltaTable(f"s3://output/{table}", version=version, storage_options=self.machines.reader_options)

    def _version(self, table):
        try:
            return self._open(table).version()
        except TableNotFoundError:
            return -1

    def _poll(self, table, stop):
        while not stop.wait(0.25):
            read = {"table": table, "at": time.time(), "version": -1}
            try:
                snapshot = self._open(table)
                read |= {"version": snapshot.version(), **workload.fingerprint(snapshot.to_pyarrow_table())}
            except TableNotFoundError:
                pass
            except Exception as error:  # noqa: BLE001 - whatever stops a reader belongs in the record
                read["error"] = str(error)
            self.record["reads"].append(read)

    def _job(self, name, table, twist=None):
        random = self.random
        job = {"id": name, "round": len(self.record["rounds"]), "table": table, "twist": twist}
        job |= {"calls": [], "told": []}
        job["query"] = "doomed" if twist == "doomed" else random.choice([*workload.QUERIES, *workload.CONDITIONS])
        job["salt"], job["twist_at"] = random.randrange(101), self._moment()
        job["options"] = [
            f"task_bytes={random.choice([40, 80, 160]) * self.scale}KiB",
            f"broadcast_limit={random.choice([0, 1])}MiB",
            *self.options,
        ]
        return job

    def _moment(self, at_commit=0.3):
        return "commit" if self.random.random() < at_commit else self.random.randrange(8, 60)

    def round(self, meanwhile=lambda first_job: {}):
        """Runs four jobs to their end. What `meanwhile` returns is kept as the account of the round."""
        number = len(self.record["rounds"])
        name, table = f"{self.prefix}r{number}", f"{self.prefix}t{number // 3}"
        jobs = [self._job(f"{name}a", table), self._job(f"{name}b", table), self._job(f"{name}c", None)]
        jobs.append(self._job(f"{name}d", table, self.random.choice(TWISTS)))
        stop = threading.Event()
        with ThreadPoolExecutor(5) as pool:
            reader = pool.submit(self._poll, table, stop)
            try:
                clients = [pool.submit(self._run, job) for job in jobs]
                account = meanwhile(jobs[0])
                for client in clients:
                    client.result()
            finally:
                stop.set()
            reader.result()
        for job in jobs:
            job["events"] = self._events(job)
        self.record["jobs"] += jobs
        self.record["rounds"].append(account)
        return account

    def play(self, story):
        """A round in which the fault `story` strikes when the first job has come a random way."""
        self._ask("workers")
        active = self.machines.active() or self.machines.coordinators[0]
        # News of a worker that is really gone may come a round late.
        earlier = [hit for round in self.record["rounds"][-1:] for hit in round["hits"]]

        def strike(job):
            self._await(job, self._moment(0.4 if "coordinator" in story else 0.1))
            holders = [event["worker"] for event in job["told"] if event["event"] == "task_finished"]
            faults = Faults(self.machines, self.random, (holders or self.machines.workers)[-1], active)
            getattr(faults, story)()
            fault = {"story": story, "hits": faults.hits, "confirmed": faults.confirmed}
            return {"faults": [fault], "hits": faults.hits, "earlier": earlier}

        round = self.round(strike)
        round["died"] = [node for node in self.machines.nodes if not self.machines.alive(node)]
        for node in round["died"]:
            self.machines.start(node)

    def revisit(self):
        """Once all coordinators have restarted: submits every id again, and reads each table's history."""

        def submit_again(job):
            self._call(job, script=workload.script(job | {"id": "impostor"}))
            job["impostor"] = job["calls"].pop()
            self._call(job)

        for job in self.record["jobs"]:
            job["told"] += missing(job["events"], job["told"])
            job["events"] = self._events(job)
        with ThreadPoolExecutor(4) as pool:
            ended = [job for job in self.record["jobs"] if job["calls"][-1]["code"] != "hung"]
            list(pool.map(submit_again, ended))
        for table in {job["table"] for job in self.record["jobs"]} - {None}:
            for version in range(self._version(table) + 1):
                rows = self._open(table, version).to_pyarrow_table()
                entry = {"table": table, "version": version, **workload.fingerprint(rows)}
                self.record["versions"].append(entry)
                for name in entry["jobs"]:
                    pq.write_table(rows, self.folder / "rows" / f"{name}.parquet")
        return self.record


def reached(events, moment):
    """Whether `moment` tasks have finished or, at the latest, the last task that writes the output has started."""
    started = {(event["stage"], event["task"]) for event in events if event["event"] == "task_started"}
    finished = sum(event["event"] == "task_finished" for event in events)
    last = [event for event in events if event["event"] == "stage_planned" and "write" in event["title"]]
    writing = last and all((last[0]["stage"], task["task"]) in started for task in last[0]["tasks"])
    return writing or (moment != "commit" and finished >= moment)
