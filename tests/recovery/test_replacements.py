"""Workers that replace lost ones get work at once."""

import threading
from contextlib import suppress

from faults.proxy import proxy_before
from harness.command_line import SMALL, both
from harness.site import Site, events, kill, output_of, wait_for_worker, wait_until

# More join than are lost, since each lost worker also gives back a task that it had not started.
LOST, NEW = ["w0", "w1", "w2"], ["w3", "w4", "w5", "w6"]
SUM = """CREATE EXTERNAL TABLE t (n BIGINT) STORED AS CSV LOCATION 's3://input/' OPTIONS ('format.has_header' 'true');
         SELECT sum(n) FROM t"""


def test_replacements_get_work_while_an_interrupted_task_waits_for_an_older_worker(tmp_path):
    """The store holds every task until the gate opens, so the older worker that is left stays busy."""
    for folder, is_triggered in both(tmp_path):
        gate = threading.Event()

        def hold(method, path, _):
            if method == "GET" and path.startswith("/input/0"):
                gate.wait(300)

        with Site(folder) as site:

            def has_work(name, seconds):
                with suppress(TimeoutError):
                    return wait_until(lambda: events(site, "scan", "task_started", worker=name), name, seconds)

            site.s3("input")
            for number in range(40):
                (site.store.bucket("input") / f"{number:04}.csv").write_text("n\n" + "1\n" * 20_000)
            env = site.enter_context(proxy_before(site.store, hold))
            site.callback(gate.set)
            site.coordinator()
            old = {name: site.worker(name, *SMALL, "--cache", 0, env=env) for name in ("kept", *LOST)}
            for name in old:
                wait_for_worker(site, name, "ready")
            client = site.submit("scan", SUM, "--option=task_bytes=40KiB")
            assert all(has_work(name, 60) for name in old)
            if is_triggered:
                kill(*(old[name] for name in LOST))
                wait_until(lambda: len(events(site, "scan", "worker_lost")) == len(LOST), "the losses")
            for name in NEW:
                site.worker(name, *SMALL, "--cache", 0, env=env)
            for name in NEW:
                wait_for_worker(site, name, "ready")
            are_busy = all(has_work(name, 5 if is_triggered else 60) for name in NEW)
            gate.set()
            assert client.wait(120) == 0 and "800000" in output_of(site, "scan")
            when = "after a wave" if is_triggered else "in the control"
            assert are_busy, f"{when}, new workers idle beside tasks that have never run"
