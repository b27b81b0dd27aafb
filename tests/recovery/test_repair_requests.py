"""After a wave, a join's reruns ask each source once for many tasks, as its first runs did."""

import threading
from types import SimpleNamespace

import duckdb
import pytest
from faults.proxy import proxy_before
from faults.relay import Relay
from harness.command_line import SMALL
from harness.processes import free_address
from harness.site import Site, events, kill, output_of, wait_until

WORKERS, LOST, FILES, ROWS = 15, 3, 24, 20_000
SCRIPT = """CREATE EXTERNAL TABLE a STORED AS PARQUET LOCATION 's3://input/a/';
    CREATE EXTERNAL TABLE held STORED AS PARQUET LOCATION 's3://input/held.parquet';
    SELECT count(*), count(x), count(held.pad)
    FROM (SELECT a.pad x, b.pad y FROM a FULL JOIN a b ON a.id = b.id + 1) FULL JOIN held ON y = held.pad"""


def write(path, ids):
    path.parent.mkdir(exist_ok=True)
    duckdb.sql(f"COPY (SELECT i id, md5(i::text) pad FROM range({ids.start}, {ids.stop}) r(i)) TO '{path}'")


@pytest.mark.parametrize("partitions", [1000, 3000])
def test_the_reruns_of_a_join_share_their_requests_as_its_first_runs_did(tmp_path, partitions):
    """The store holds back the last table, so the first join's outputs stay needed."""
    gate = threading.Event()

    def hold(method, path, _):
        if method == "GET" and path.startswith("/input/held"):
            gate.wait(300)

    with Site(tmp_path) as site:
        site.s3("input")
        for number in range(FILES):
            write(site.store.bucket("input") / "a" / f"{number}.parquet", range(number * ROWS, (number + 1) * ROWS))
        write(site.store.bucket("input") / "held.parquet", range(100))
        env = site.enter_context(proxy_before(site.store, hold))
        site.callback(gate.set)
        site.coordinator()
        workers, relays = {}, []
        for name in map("w{}".format, range(WORKERS)):
            address = free_address()
            relays.append(site.enter_context(Relay(SimpleNamespace(address=address))))
            flags = ["--listen", address, "--advertise", relays[-1].address, "--cache", 0, *SMALL]
            workers[name] = site.worker(name, *flags, env=env)
        wait_until(lambda: len(site.ask("workers")) == WORKERS, "the workers")
        client = site.submit("join", SCRIPT, "--option=broadcast_limit=0", f"--option=partitions={partitions}")
        join = wait_until(lambda: events(site, "join", "stage_planned", title="join, shuffle"), "the join", 120)[0]

        def finished():
            return events(site, "join", "task_finished", stage=join["stage"])

        def requests():
            return sum(relay.questions() for relay in relays)

        wait_until(lambda: len(finished()) >= len(join["tasks"]), "the join's end", 120)
        first, runs = requests(), finished()
        victims = sorted(workers, key=lambda name: sum(it["worker"] == name for it in runs))[-LOST:]
        copied = {it["task"] for it in events(site, "join", "output_copied", stage=join["stage"])}
        lost = sum(it["worker"] in victims and it["task"] not in copied for it in runs)
        kill(*(workers[name] for name in victims))
        for name in victims:
            relays[int(name[1:])].__exit__()
        wait_until(lambda: len(finished()) >= len(runs) + 0.9 * lost, "the reruns", 120)
        again, reruns = requests() - first, len(finished()) - len(runs)
        gate.set()

        assert client.wait(120) == 0 and f"{FILES * ROWS + 1},{FILES * ROWS},100" in output_of(site, "join")
        assert reruns > partitions / 16 and first / len(runs) < 6
        assert again / reruns < 6, f"{reruns} reruns made {again} requests, and {len(runs)} first runs made {first}"
