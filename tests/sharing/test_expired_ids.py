"""The rows of an expired id go to no later job."""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from faults.gateway import through_gateway
from harness.command_line import both, rows
from harness.site import Site, wait_until
from harness.users import Shared


class LateAnswer:
    """A TCP proxy. Once `hold` is set, the answer to the next request with those bytes waits for `release`."""

    def __init__(self, target):
        self.listener, self.target = socket.create_server(("127.0.0.1", 0)), target.rsplit(":", 1)
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        self.hold, self.is_holding, self.release = None, threading.Event(), threading.Event()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while client := self.listener.accept()[0]:
                server, is_held = socket.create_connection(self.target), threading.Event()
                for ends in [(client, server, True), (server, client, False)]:
                    threading.Thread(target=self.pump, args=(*ends, is_held), daemon=True).start()

    def pump(self, source, sink, is_request, is_held):
        with suppress(OSError):
            while data := source.recv(65536):
                if is_request and self.hold and self.hold in data:
                    self.hold = is_held.set()
                elif not is_request and is_held.is_set():
                    self.is_holding.set()
                    self.release.wait(60)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def reuse_expired_id(folder, is_late, user, query):
    """ada fetches her query's rows shortly before they expire. Then `user` runs `query` under that id, and fetches
    its rows later.
    """
    with Shared(folder) as cluster:
        cluster.s3("state")
        store, records = LateAnswer(cluster.store.address), folder / "s3/state/s/jobs"
        cluster.env["AWS_ENDPOINT_URL"] = store.url
        (folder / "input/pay.csv").write_text("pay\n100\n")
        cluster.up("--retention", "4s", state="s3://state/s")

        def fetch(user, query):
            return cluster.by(user, query, "--job-id", "report")

        assert rows(fetch("ada", "FROM 'input/pay.csv'")) == ["100"]
        wait_until(lambda: any(records.glob("report!*")), "the job to be put away")
        time.sleep(1.5)
        store.hold = b"GET /state/s/results/report" if is_late else None
        with ThreadPoolExecutor() as background:
            background.submit(fetch, "ada", "FROM 'input/pay.csv'")
            wait_until(lambda: cluster.state_of("report") is None, "the job to expire")
            store.release.set()
        (folder / "input/pay.csv").write_text("pay\n2000\n")
        rows(fetch(user, query))
        wait_until(lambda: any(records.glob("report!*")), "the new job to be put away")
        time.sleep(1)
        return rows(fetch(user, query))


def test_a_user_who_takes_an_expired_id_does_not_get_its_former_owners_rows(tmp_path):
    for is_late in [False, True]:
        assert reuse_expired_id(tmp_path / str(is_late), is_late, "bo", "SELECT 7 AS own") == ["7"], is_late


def test_a_user_who_takes_her_own_expired_id_does_not_get_its_former_rows(tmp_path):
    assert reuse_expired_id(tmp_path, True, "ada", "FROM 'input/pay.csv'") == ["2000"]


def rows_of_the_next_job(folder, is_slow, first, second, server=(), first_flags=(), second_flags=()):
    armed, is_held, expired = threading.Semaphore(int(is_slow)), threading.Event(), threading.Event()

    def rule(request):
        answer = request.forward()
        if request.deletes("state/results/total"):
            expired.set()
        if (
            request.command == "GET"
            and request.path.endswith("state/results/total")
            and answer[0] == 200
            and armed.acquire(blocking=False)
        ):
            is_held.set()
            expired.wait(5.5)
            time.sleep(0.3)
        return answer

    with Site(folder) as cluster:
        cluster.s3("bucket")
        with through_gateway(cluster, rule):
            cluster.coordinator("--retention", "3s", *server, state="s3://bucket/state")
            cluster.worker("w0", "--memory", "1GiB")
            record = folder / "s3/bucket/state/jobs/total"
            client = cluster.submit("total", first, *first_flags)
            wait_until(record.exists, "the job to be put away")
            for _ in range(50):  # A job is answered from memory until the log has it that it was put away.
                wait_until(lambda: is_held.is_set() or client.poll() is not None, "the client")
                if is_held.is_set() or not is_slow:
                    break
                client = cluster.submit("total", first, *first_flags)
            # Other jobs keep the job log's clock going, so that the expiry is on time.
            wait_until(lambda: expired.is_set() or not cluster.run("SELECT 1", *first_flags), "the job to expire")
            client.wait(60)
            time.sleep(1)
            assert cluster.run(second, "--job-id", "total", *second_flags).returncode == 0
            wait_until(record.exists, "the next job to be put away")
            time.sleep(0.3)
            cluster.run("SELECT 1", *second_flags)
            return rows(cluster.run(second, "--job-id", "total", *second_flags))


def test_an_id_that_is_used_again_after_its_retention_gives_its_own_rows(tmp_path):
    for folder, is_slow in both(tmp_path):
        assert rows_of_the_next_job(folder, is_slow, "SELECT 'monday' AS day", "SELECT 'tuesday' AS day") == [
            "tuesday"
        ], f"slow: {is_slow}"
