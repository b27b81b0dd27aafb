"""A deadline that is at risk or missed is told once in the events, in the metrics and to `--notify`, whatever fails."""

import datetime
import http.server
import json
import re
import threading
import time
from contextlib import contextmanager

import pytest
from harness import Cluster, reweave, wait_for
from harness.samples import work

WARNINGS = ["deadline_at_risk", "deadline_missed"]


class Listener(http.server.ThreadingHTTPServer):
    """It answers with `code`, or hangs if that is `None`. `taken` has the alerts that it has answered with 200."""

    def __init__(self):
        self.code, self.calls, self.taken, self.closing = 200, 0, [], threading.Event()
        listener = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                alert, code = json.loads(self.rfile.read(int(self.headers["content-length"]))), listener.code
                listener.calls += 1
                if code is None:
                    listener.closing.wait()
                    return
                listener.taken += [alert] * (code == 200)
                self.send_response(code)
                self.send_header("location", "/elsewhere")
                self.send_header("content-length", 0)
                self.end_headers()

            def do_GET(self):
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_):
                pass

        super().__init__(("127.0.0.1", 0), Handler)

    def events(self, job):
        return [alert["event"] for alert in self.taken if alert["job"] == job.id]

    def wait_for(self, job, *events):
        wait_for(lambda: len(self.events(job)) >= len(events), f"the listener to hear of {events}")
        assert self.events(job) == list(events)


@contextmanager
def notifying(folder, workers, *flags, **how):
    with Listener() as listener:
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{listener.server_port}/hook-s3cret"
        try:
            with Cluster(folder, workers, coordinator_arguments=["--notify", url, *flags], **how) as cluster:
                yield cluster, listener
                assert not any("s3cret" in node.process.output() for node in cluster.coordinators)
        finally:
            listener.closing.set()
            listener.shutdown()


def metric(cluster, name, node=None):
    text = cluster.get("/metrics", nodes=node and [node])
    return int(re.search(rf"^reweave_{re.escape(name)} (\d+)$", text, re.M)[1])


def kinds(events):
    return [event["event"] for event in events.of(*WARNINGS)]


def test_an_estimate_beyond_the_deadline_is_told_long_before_it(tmp_path):
    with notifying(tmp_path, 1) as (cluster, listener):
        script = work(tmp_path / "input", 900, 100, "SELECT s FROM t WHERE md5(repeat(s, 150000)) = 'x'")
        job = cluster.submit(script, options={"task_bytes": 1, "deadline": "2m"})
        listener.wait_for(job, "deadline_at_risk")
        [event], [alert] = cluster.events(job).of(*WARNINGS), listener.taken
        assert event["time_ms"] < event["deadline_ms"] < event["time_ms"] + event["remaining_ms"]
        assert all(alert[field] == event[field] for field in ["job", "time_ms", "deadline_ms", "remaining_ms"])
        assert "it needs about" in alert["text"]
        assert "has been found at risk" in cluster.command("status", job.id).stdout
        assert metric(cluster, "deadlines_at_risk") == 1
        cluster.command("cancel", job.id)
        listener.wait_for(job, "deadline_at_risk", "job_failed")
        assert metric(cluster, "deadlines_at_risk") == 0


def test_a_job_without_workers_is_warned_of_once_across_a_takeover_and_is_not_stopped(tmp_path):
    with notifying(tmp_path, 0, coordinators=2) as (cluster, listener):
        job = cluster.submit(f"COPY (SELECT 1 AS x) TO '{tmp_path}/out' STORED AS DELTA", options={"deadline": "12s"})
        listener.wait_for(job, "deadline_at_risk")
        assert listener.taken[0]["waiting_for"] == "workers"
        assert listener.taken[0]["time_ms"] < listener.taken[0]["deadline_ms"]
        wait_for(lambda: not metric(cluster, "alerts_unsent"), "the coordinator to note the answer")
        cluster.coordinator.process.kill()
        listener.wait_for(job, *WARNINGS)
        assert metric(cluster, "deadlines_at_risk") == 1
        cluster.add_worker()
        result = job.wait()
        assert kinds(result.events) == WARNINGS and "missed its deadline by" in result.stderr
        assert {it["deadline_ms"] for it in listener.taken} == {result.events[0]["time_ms"] + 12_000}
        last = cluster.run("SELEC", options={"deadline": "1h"}, code=2)
        listener.wait_for(last, "job_failed")
        assert listener.events(job) == WARNINGS


def test_a_job_in_the_queue_is_warned_of_with_who_is_in_its_way(tmp_path):
    with notifying(tmp_path, 1, "--max-running", 1) as (cluster, listener):
        first = cluster.submit(work(tmp_path / "input", 1, 600_000), id="careless")
        wait_for(lambda: cluster.events(first).of("task_started"), "the query to run")
        job = cluster.submit("FROM range(1)", options={"deadline": "6s"})
        listener.wait_for(job, *WARNINGS)
        assert "careless holds" in listener.taken[-1]["text"]


@pytest.mark.parametrize("code", [None, 500, 404, 302], ids=["hangs", "fails", "refuses", "redirects"])
def test_a_faulty_listener_holds_up_nothing_and_is_told_by_a_successor(tmp_path, code):
    with notifying(tmp_path, 1, coordinators=2) as (cluster, listener):
        listener.code = code
        job = cluster.run("SELECT error('no input')", options={"deadline": "1h"}, code=1)
        wait_for(lambda: listener.calls >= 2, "a second call")
        assert metric(cluster, "alerts_unsent") == 1
        cluster.run("SELECT 1", id=job.id, arguments=["--retry"])
        cluster.command("drain")
        cluster.coordinator.process.kill()
        listener.code = 200
        listener.wait_for(job, "job_failed")
        assert "no input" in listener.taken[0]["error"]


def test_only_a_job_with_a_deadline_raises_an_alert(tmp_path):
    with notifying(tmp_path, 1) as (cluster, listener):
        cluster.run("SELECT typo", code=2)
        cluster.run("SELECT error('mine')", code=1)
        soon = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=-5))) + datetime.timedelta(hours=1)
        timely = cluster.run("SELECT 1", options={"deadline": soon.isoformat()})
        assert re.search(r"met its deadline with 5\dm", timely.stderr) and not kinds(timely.events)
        refused = cluster.run("SELECT s3cret_key", options={"deadline": "1h"}, code=2)
        listener.wait_for(refused, "job_failed")
        assert len(listener.taken) == 1 and "s3cret" not in json.dumps(listener.taken)
        counts = [metric(cluster, f'deadline_events_total{{event="{it}"}}') for it in [*WARNINGS, "job_failed"]]
        assert counts == [0, 0, 1]


def test_a_deadline_that_has_passed_is_missed_however_quick_the_job(tmp_path):
    with notifying(tmp_path, 1) as (cluster, listener):
        for _ in range(3):
            job = cluster.run("SELECT 1", options={"deadline": "2020-01-05T06:00:00Z"})
            assert kinds(job.events) == WARNINGS
            assert (job.events[0]["event"], job.events[-1]["event"]) == ("job_submitted", "job_committed")
            listener.wait_for(job, *WARNINGS)
        time.sleep(1)
        assert len(listener.taken) == metric(cluster, 'deadline_events_total{event="deadline_missed"}') * 2 == 6


def test_a_listener_that_is_no_url_is_refused_without_being_quoted(tmp_path):
    started = reweave("coordinator", "--state", tmp_path, "--listen", "127.0.0.1:0", "--notify", "s3cret", check=False)
    assert started.returncode == 2 and "--notify must be" in started.stderr and "s3cret" not in started.stderr


def test_a_successor_does_not_take_a_long_first_task_for_a_standstill(tmp_path):
    """No CPU is in the log, and the worker is late to report any. The job has run for longer than it has left."""
    with Cluster(tmp_path, 1, coordinators=2) as cluster:
        job = cluster.submit(work(tmp_path / "input", 1, 600_000), options={"deadline": "50s"})
        time.sleep(26)
        cluster.workers["w1"].process.pause()
        cluster.coordinator.process.kill()
        [resumed] = wait_for(lambda: cluster.events(job).of("job_resumed"), "the takeover")
        time.sleep(1)
        cluster.workers["w1"].process.resume()
        [warning] = wait_for(lambda: cluster.events(job).of("deadline_at_risk"), "the deadline to come near")
        assert (
            warning["time_ms"] >= (min(resumed["time_ms"], warning["deadline_ms"]) + warning["deadline_ms"]) / 2 - 500
        )
