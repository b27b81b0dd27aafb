"""Whoever has no token can neither stop a cluster nor use it: crowds of connections, and the machine's other users."""

import contextlib
import json
import os
import resource
import shutil
import socket
import time

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import REWEAVE, Cluster, Job, Process, free_address, reweave, wait_for
from harness.clients import ENDLESS, TOKENS, guarded_cluster, make_certificate
from harness.processes import accepts_connections

# A whole request to a worker, without a token.
EMPTY_FETCH = b"\6\0\0\0" + bytes(6)
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
HEALTH = b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"
SHUFFLE = "SELECT count(*) AS n FROM (SELECT n FROM '{}/' GROUP BY n)"
NOBODY = 65534
as_root = pytest.mark.skipif(os.getuid() != 0, reason="only root can act as another user")


@contextlib.contextmanager
def crowd(address, count, greeting):
    """Connections that bear no token, and are left open."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        connections = []
        for _ in range(count):
            with contextlib.suppress(OSError):
                connections.append(stack.enter_context(socket.create_connection(address.split(":"), timeout=1)))
                connections[-1].sendall(greeting)
        yield connections


def is_closed(connection):
    connection.setblocking(False)
    try:
        while connection.recv(65536):
            pass
    except BlockingIOError:
        return False
    except OSError:
        pass
    return True


@pytest.mark.parametrize("greeting", [HTTP2_PREFACE, HEALTH], ids=["HTTP/2", "health"])
def test_idle_strangers_do_not_take_the_coordinators_descriptors(tmp_path, greeting):
    with guarded_cluster(tmp_path, workers=1) as cluster:
        resource.prlimit(cluster.coordinator.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
        with crowd(cluster.address, 1100, greeting):
            assert cluster.query("SELECT 7 AS n", arguments=["--patience", "45s"]).rows["n"].to_pylist() == [7]
        assert "Too many open files" not in cluster.coordinator.process.output()


def test_one_users_idle_connections_keep_out_neither_other_users_nor_workers(tmp_path):
    """Each has made one request over HTTP/2, as a driver's does, and is never closed."""
    headers = {":method": "GET", ":scheme": "http", ":path": "/api/workers", ":authority": "localhost"}
    headers["authorization"] = f"Bearer {TOKENS['bob']}"
    block = "".join(f"\0{chr(len(name))}{name}{chr(len(value))}{value}" for name, value in headers.items()).encode()
    greeting = HTTP2_PREFACE + len(block).to_bytes(3, "big") + b"\1\5\0\0\0\1" + block
    with guarded_cluster(tmp_path, workers=0) as cluster:
        resource.prlimit(cluster.coordinator.process.pid, resource.RLIMIT_NOFILE, (512, 512))
        with crowd(cluster.address, 600, greeting):
            cluster.add_worker()
            assert cluster.query("SELECT 7 AS n", arguments=["--patience", "45s"]).rows["n"].to_pylist() == [7]
        assert "Too many open files" not in cluster.coordinator.process.output()


def test_a_stranger_is_sent_away_in_time_and_a_user_is_not(tmp_path):
    """The user comes first, and holds back the end of a request until the stranger has gone."""
    asked = request("POST", "/api/explain", json.dumps({"script": "SELECT 1"}), TOKENS["bob"])
    with (
        guarded_cluster(tmp_path, workers=1) as cluster,
        crowd(cluster.address, 1, asked[:-1]) as [user],
        crowd(cluster.address, 1, HTTP2_PREFACE) as [stranger],
    ):
        wait_for(lambda: is_closed(stranger), "the stranger to be sent away", patience_s=120)
        user.settimeout(60)
        user.sendall(asked[-1:])
        assert user.recv(1000).startswith(b"HTTP/1.1 200")
        assert "worker disconnected" not in cluster.coordinator.process.output()


def test_unfinished_requests_cannot_fill_the_coordinators_memory(tmp_path, much_memory):
    with guarded_cluster(tmp_path, workers=1) as cluster:
        coordinator = cluster.coordinator.process.confine(1024)
        with crowd(cluster.address, 3000, b"GET / HTTP/1.1\r\nX: " + b"a" * 400_000):
            time.sleep(2)
            assert coordinator.running, "the coordinator passed 1 GiB"
            assert len(cluster.query("SELECT 7").rows) == 1


def test_strangers_do_not_keep_a_worker_from_its_peers(tmp_path):
    """Each begins a request and never ends it. Served 256 at a time, for ten seconds each, they would take minutes."""
    with guarded_cluster(tmp_path, workers=1) as cluster:
        address = cluster.workers["w1"].address
        with crowd(address, 3000, b"\1"), crowd(address, 1, EMPTY_FETCH) as [last]:
            last.settimeout(60)
            assert b"token" in last.recv(1000)


def test_a_coordinator_with_more_workers_than_descriptors_still_serves(tmp_path, much_memory):
    """It needs two for each worker, and turns the last ones away rather than be unable to write its log."""
    (tmp_path / "input").mkdir()
    for number in range(12):
        pq.write_table(pa.table({"id": range(40_000)}), tmp_path / "input" / f"{number}.parquet", compression="none")
    script = f"""SELECT count(*) AS n FROM '{tmp_path}/input/'
                 WHERE levenshtein(repeat(md5(CAST(id AS VARCHAR)), 8), repeat('reweave', 12)) > 0"""
    cluster = Cluster(tmp_path, workers=0, memory="512MiB", env={"TOKIO_WORKER_THREADS": "1"})
    cluster.coordinator.prefix = ["sh", "-c", 'ulimit -n 96; exec "$@"', "sh"]
    with cluster:
        for _ in range(60):
            cluster.add_worker()
        log = cluster.coordinator.process.output
        wait_for(lambda: "enough for 20 workers" in log(), "a worker to be turned away", patience_s=120)
        result = cluster.query(script, options={"task_bytes": 500_000}, arguments=["--patience", "10s"])
        assert result.rows["n"].to_pylist() == [480_000]
        assert "standing by" not in log()


def as_nobody(address, request, hang_up=False):
    """What another user of the machine is answered. A socket belongs to the user who makes it."""
    os.seteuid(NOBODY)
    try:
        connection = socket.socket()
    finally:
        os.seteuid(0)
    with connection, contextlib.suppress(ConnectionError):
        host, port = address.split(":")
        connection.connect((host, int(port)))
        connection.sendall(request)
        return b"" if hang_up else connection.recv(65536)
    return b""


def request(method, path, body="", token=None):
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    if token:
        headers += f"\r\nAuthorization: Bearer {token}"
    return f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def submission(script):
    return request("POST", "/api/jobs", json.dumps({"id": "theirs", "script": script}))


@as_root
def test_another_user_of_the_machine_cannot_use_up(tmp_path):
    """A job runs with the rights of whoever started the cluster."""
    (secret := tmp_path / "private.csv").write_text("key\nclassified\n")
    secret.chmod(0o600)
    address, theirs = free_address(), submission(f"SELECT * FROM '{secret}'")
    with Process([REWEAVE, "up", "--workers", 1, "--listen", address, "--dir", tmp_path], tmp_path / "up.log") as up:
        up.wait_until(lambda: accepts_connections(address), "the cluster")
        mine = Job(tmp_path, f"SELECT * FROM '{secret}'", id="mine", arguments=["--coordinator", address])
        assert mine.wait().rows["key"].to_pylist() == ["classified"]

        paths = ["/", "/api/jobs", "/api/jobs/mine/rows/1", "/worker"]
        for asked in (theirs, *(request("GET", path) for path in paths)):
            assert as_nobody(address, asked).startswith(b"HTTP/1.1 403"), asked
        assert as_nobody(address, request("GET", "/health")).startswith(b"HTTP/1.1 200")

        # The kernel says that a closed socket is root's.
        up.pause()
        as_nobody(address, theirs, hang_up=True)
        up.resume()
        assert "theirs" not in reweave("jobs", "--coordinator", address).stdout

        [worker] = map(json.loads, reweave("workers", "--json", "--coordinator", address).stdout.splitlines())
        assert as_nobody(worker["address"], EMPTY_FETCH) == b""


@as_root
def test_another_user_of_the_machine_cannot_use_the_cluster_of_run(tmp_path):
    """`sql` and the Python package start theirs in the same way."""
    job = Job(tmp_path, ENDLESS, arguments=["--workers", 1, "--dir", tmp_path / "dir"])

    def ports():
        listening = (it for it in psutil.Process(job.client.pid).net_connections() if it.status == "LISTEN")
        return [f"127.0.0.1:{it.laddr.port}" for it in listening]

    with job.client:
        [address] = job.client.wait_until(ports, "its coordinator to listen")
        for asked in (submission("SELECT 1"), request("GET", "/worker")):
            assert as_nobody(address, asked).startswith(b"HTTP/1.1 401")
        assert [folder.stat().st_mode & 0o077 for folder in (tmp_path / "dir").iterdir()] == [0]


@as_root
def test_insecure_lets_the_other_users_in(tmp_path):
    with Cluster(tmp_path, workers=0, coordinator_arguments=["--insecure"]) as cluster:
        assert as_nobody(cluster.address, request("GET", "/api/jobs")).startswith(b"HTTP/1.1 200")


@pytest.mark.parametrize("is_in_other_use", [False, True])
def test_a_state_folder_that_exists_is_closed_to_other_users(tmp_path, is_in_other_use):
    (state := tmp_path / "state").mkdir()
    state.chmod(0o755)
    if is_in_other_use:
        (state / "notes.txt").write_text("for all")
    with Cluster(tmp_path, workers=1) as cluster:
        job = cluster.query("SELECT * FROM range(100000)")
        wait_for((state / "jobs" / job.id).exists, "the job to be archived")
    closed = [it for it in state.iterdir() if it.name != "notes.txt"] if is_in_other_use else [state]
    assert {it.stat().st_mode & 0o077 for it in closed} == {0}
    assert not is_in_other_use or state.stat().st_mode & 0o777 == 0o755


def test_the_copy_of_a_failure_is_closed_to_other_users_too(tmp_path):
    (state := tmp_path / "state").mkdir()
    state.chmod(0o755)
    (state / "lost+found").mkdir(0o700)
    with Cluster(tmp_path, workers=1) as cluster:
        job = cluster.run("SELECT CAST('salary ' || value AS INT) FROM range(1)", code=1)
        wait_for((state / "jobs-copy" / job.id).exists, "the job to be archived")
    assert {it.stat().st_mode & 0o077 for it in state.iterdir()} == {0}


@pytest.mark.parametrize("text", ['"false"', "false\r", "false ", "flase", "", "False", "0"])
def test_only_a_true_value_makes_a_port_insecure(tmp_path, text):
    arguments = ["coordinator", "--state", tmp_path / "state", "--listen", "0.0.0.0:0"]
    done = reweave(*arguments, env={"REWEAVE_INSECURE": text}, check=False, timeout=20)
    assert done.returncode == 2
    assert ("must be true or false" in done.stderr) == (text not in ("", "False", "0"))


@pytest.mark.parametrize("line", ["ada  admin", "airflow  priority=1", "bo #revoked"])
def test_a_user_without_a_token_does_not_get_the_next_word_for_one(tmp_path, line):
    (users := tmp_path / "users").write_text(f"{line}\n")
    arguments = ["--state", tmp_path / "state", "--listen", "127.0.0.1:0", "--users", users, "--worker-token", "secret"]
    done = reweave("coordinator", *arguments, "--allow-read", tmp_path / "in", check=False, timeout=20)
    assert done.returncode == 2 and "a token must not be" in done.stderr


def test_a_certificate_is_changed_by_replacing_its_files(tmp_path):
    """Workers that are left running trust the restarted coordinator, and a worker that starts later."""
    (public := tmp_path / "public").mkdir()
    for number in range(8):
        pq.write_table(pa.table({"n": range(200_000)}), public / f"{number}.parquet")
    with guarded_cluster(tmp_path, workers=1, tls=True) as cluster:
        make_certificate(tmp_path / "new")
        for name in ("key.pem", "cert.pem", "ca.pem"):
            shutil.copy(tmp_path / "new" / name, tmp_path / "tls" / name)
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.add_worker()
        cluster.wait_for_workers()
        result = cluster.query(SHUFFLE.format(public), options={"task_bytes": 100_000})
        assert result.rows["n"].to_pylist() == [200_000] and not result.events.of("source_reported")
