"""How well a job knows its time left, and how well a fleet follows its demand."""

import itertools
import json
import time
from collections.abc import Iterator
from pathlib import Path

from harness import Cluster, assert_same_rows, chain, job_files, read_delta

from .bench import NO_BROADCAST, Bench, print_table
from .time_left import errors

QUERIES = {
    "sort": "SELECT scan_id, parcel_id, scanned_at FROM scans ORDER BY scanned_at",
    "lag": """SELECT hub_id, max(gap) AS gap FROM (SELECT hub_id, epoch_ms(scanned_at)
        - lag(epoch_ms(scanned_at)) OVER (PARTITION BY parcel_id ORDER BY scanned_at) AS gap FROM scans) GROUP BY 1""",
    "many groups": """SELECT n, count(*) AS groups FROM
        (SELECT parcel_id, operator_id, count(*) AS n FROM scans GROUP BY 1, 2) GROUP BY 1""",
    "self-join": """SELECT a.leg, sum(b.hub_id) AS hubs FROM scans a JOIN scans b ON a.scan_id = b.scan_id + 1
        GROUP BY 1""",
    "top three": """SELECT * FROM (SELECT parcel_id, scan_id,
        row_number() OVER (PARTITION BY parcel_id ORDER BY scanned_at, scan_id) AS n FROM scans) WHERE n <= 3""",
    "two distincts": "SELECT hub_id, count(DISTINCT scan_id) a, count(DISTINCT parcel_id) b FROM scans GROUP BY 1",
    "median": "SELECT hub_id, median(delay_ms) AS m, count(DISTINCT route_id) AS r FROM delays GROUP BY 1",
}
SCANS_PER_HANDOVER = 4
# The scaler's pause between two looks, and the time from its order until a worker's process starts.
POLL_S, BOOT_S = 2, 5


def scripts(bench: Bench) -> Iterator[tuple[str, str, Path]]:
    """Each job's name, script and input."""
    folder, rows = bench.dataset().folder, bench.scans // SCANS_PER_HANDOVER
    for name in bench.chosen(["nightly", "plain", "late-scans"]):
        yield name, "".join(file.read_text() for file in job_files(name)), folder
    for name in bench.chosen(QUERIES):
        tables = job_files("nightly")[0].read_text()
        yield name, f"{tables} COPY ({QUERIES[name]}) TO '${{output}}' STORED AS DELTA", folder
    for name in bench.chosen(["chain"]):
        yield name, chain.SCRIPT, bench.kept(f"chain-{rows}", lambda folder: chain.generate(folder, rows))


def estimates(bench: Bench) -> None:
    """The worst error of the time left from a fifth of the way in, as a share of the job's length. It may be 15%."""
    rows = []
    for name, script, folder in scripts(bench):
        runs = []
        for _ in range(bench.repeats):
            with bench.scratch() as scratch, Cluster(scratch, workers=bench.cores, memory="2GiB") as cluster:
                job = cluster.submit(
                    script, parameters={"input": folder, "output": scratch / "out"}, options=NO_BROADCAST
                )
                job.wait(patience_s=None)
                length_ms, found = errors(job.folder / "events.jsonl")
            runs.append((length_ms / 1e3, max((error for share, error in found if share >= 0.2), key=abs, default=0)))
        rows.append(
            {
                "Job": name,
                "Seconds": ", ".join(f"{seconds:.0f}" for seconds, _ in runs),
                "Worst error": ", ".join(f"{error:+.0%}" for _, error in runs),
            }
        )
    print_table(rows)


class Scaler:
    """Starts and stops one-slot workers as `/api/demand` says, up to a limit. Each is paid for from its order on."""

    def __init__(self, cluster: Cluster, most: int) -> None:
        self.cluster, self.most = cluster, most
        self.ordered: dict[str, float] = {}
        self.leaving: set[str] = set()
        self.paid_s, self.next_look = 0.0, 0.0
        self.history: list[int] = []

    def step(self) -> None:
        now = time.monotonic()
        for name, since in list(self.ordered.items()):
            worker = self.cluster.workers[name]
            if not worker.running and (worker.process or name in self.leaving):
                self.paid_s += now - self.ordered.pop(name)
            elif not worker.process and now > since + BOOT_S:
                worker.start()
        if now >= self.next_look:
            self.next_look = now + POLL_S
            self.follow(json.loads(self.cluster.get("/api/demand")), now)

    def follow(self, demand: dict, now: float) -> None:
        self.history.append(demand["workers_wanted"])
        wanted, costs = (
            min(demand["workers_wanted"], self.most),
            {it["name"]: it["removal_cost_ms"] for it in demand["workers"]},
        )
        staying = sorted(self.ordered.keys() - self.leaving, key=lambda name: costs.get(name, -1))
        for name in staying[: max(0, len(staying) - wanted)]:
            self.leaving.add(name)
            if self.cluster.workers[name].running:
                self.cluster.workers[name].process.signal(15)
        for _ in range(wanted - len(staying)):
            self.ordered[self.cluster.add_worker(start=False).name] = now


def busy_s(events: list[dict]) -> float:
    """For how long slots held the attempts that finished."""
    started, total_ms = {}, 0
    for event in events:
        if event["event"] == "task_started":
            started[event["stage"], event["task"], event["attempt"]] = event["time_ms"]
        elif event["event"] == "task_finished":
            total_ms += event["time_ms"] - started[event["stage"], event["task"], event["attempt"]]
    return total_ms / 1e3


def from_zero(bench: Bench) -> None:
    """The nightly job from no workers to none, under a simple scaler. Their paid time may be 1.3 x their busy time."""
    data, rows = bench.dataset(), []
    expected = bench.answer(data, "nightly")
    for _ in range(bench.repeats):
        flags = ["--plan-for-slots", bench.cores]
        with (
            bench.scratch() as scratch,
            Cluster(scratch, workers=0, memory="2GiB", coordinator_arguments=flags) as cluster,
        ):
            scaler, parameters = Scaler(cluster, bench.cores), {"input": data.folder, "output": scratch / "out"}
            job = cluster.submit(job_files("nightly"), parameters=parameters, options=NO_BROADCAST)
            while job.client.running or scaler.ordered:
                scaler.step()
                time.sleep(0.05)
            events = job.wait().events
            assert_same_rows(expected, read_delta(scratch / "out"))
        rows.append(
            {
                "Job s": (events[-1]["time_ms"] - events[0]["time_ms"]) / 1e3,
                "Workers wanted, in turn": " ".join(str(count) for count, _ in itertools.groupby(scaler.history)),
                "Paid s": scaler.paid_s,
                "Paid / busy": scaler.paid_s / busy_s(events),
                "Reruns": sum(event["reason"] != "first" for event in events.of("task_started")),
            }
        )
    print_table(rows)
