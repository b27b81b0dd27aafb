"""The nightly job, while analysts query the same cluster."""

import math
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import adbc_driver_manager as adbc
from harness import Cluster, assert_same_rows, job_files, read_delta
from harness.clients import flight, write_catalog

from .bench import NO_BROADCAST, print_table, stopwatch

CLIENTS = 40
URGENT = NO_BROADCAST | {"priority": 1}
# The mean pause between one client's queries. People read what they asked for, and a script does not.
PAUSES_S = {"analysts": 2.0, "no pauses": 0.0}
SMALL_SCANS = 100_000
QUERIES = [
    "SELECT event, count(*) FROM scans WHERE hub_id = {n} GROUP BY event ORDER BY event",
    "SELECT route_id, count(*) AS n FROM parcels WHERE leg_seconds > {n} GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10",
    "SELECT count(*), max(delay_ms) FROM delays WHERE hub_id = {n}",
]


def ask_until_told(cluster, answers, pause_s, number, stop):
    """One client. Returns the seconds that each query took, with None for each that was refused."""
    times, chance = [], random.Random(number)
    with (
        flight(cluster, username=f"analyst{number}", password=f"token-{number}") as connection,
        connection.cursor() as cursor,
    ):
        while not stop.wait(chance.uniform(0, 2 * pause_s)):
            query, start = chance.choice(list(answers)), time.monotonic()
            try:
                cursor.execute(query)
                rows = cursor.fetchall()
            except adbc.Error as error:
                assert "queue of jobs is full" in str(error), error
                times.append(None)
                continue
            times.append(time.monotonic() - start)
            assert rows == answers[query], query
    return times


def sharing(bench):
    """The nightly job beside 40 Flight SQL clients. It may take 1.25 x as long, and 1% of their queries over 2 s."""
    data, small = bench.dataset(), bench.dataset(scans=SMALL_SCANS)
    expected, reference = bench.answer(data, "nightly"), small.connect()
    queries = [query.format(n=n) for query in QUERIES for n in range(1, 11)]
    answers = {query: reference.sql(query).fetchall() for query in queries}

    with bench.scratch() as scratch:
        users = [f"analyst{number} token-{number}\n" for number in range(CLIENTS)]
        (scratch / "users").write_text("".join(users) + "nightly token admin\n")
        prefixes = {"REWEAVE_ALLOW_READ": f"{data.folder},{small.folder}", "REWEAVE_ALLOW_WRITE": str(scratch / "out")}
        env = {"REWEAVE_TOKEN": "token", **prefixes}
        arguments = ["--users", scratch / "users", "--catalog", write_catalog(scratch, small)]
        with Cluster(scratch, workers=bench.cores, memory="4GiB", env=env, coordinator_arguments=arguments) as cluster:

            def run(clients, pause_s=0):
                stop, parameters = threading.Event(), {"input": data.folder, "output": scratch / "out"}
                with ThreadPoolExecutor(CLIENTS) as pool:
                    asking = [pool.submit(ask_until_told, cluster, answers, pause_s, n, stop) for n in range(clients)]
                    try:
                        with stopwatch() as figures:
                            job = cluster.submit(job_files("nightly"), parameters=parameters, options=URGENT)
                            job.client.wait(patience_s=None)
                    finally:
                        stop.set()
                job.wait()
                assert_same_rows(expected, read_delta(scratch / "out"))
                outcomes = [outcome for client in asking for outcome in client.result()]
                times = sorted(outcome for outcome in outcomes if outcome is not None) or [0]
                return figures | {
                    "queries": len(outcomes),
                    "refused": outcomes.count(None),
                    "median": statistics.median(times),
                    "p99": times[math.ceil(0.99 * len(times)) - 1],
                }

            crowds = {name: partial(run, CLIENTS, PAUSES_S[name]) for name in bench.chosen(PAUSES_S)}
            runs = bench.take_turns({"alone": partial(run, 0), **crowds})
    print_table(
        [
            {
                "Beside the job": name,
                "Job s, each run": own.every("wall"),
                "Median / alone": own.median("wall") / runs["alone"].median("wall"),
                "Queries": own.every("queries", 0),
                "Refused": own.every("refused", 0),
                "Median query s": own.every("median"),
                "99th percentile s": own.every("p99"),
            }
            for name, own in runs.items()
        ]
    )
