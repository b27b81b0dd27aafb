"""Asking a second worker for a saved output costs a job one wait."""

import os
import time

import pytest
from faults.gateway import Bucket
from harness.command_line import SMALL, both, made
from harness.site import events, exit_code, wait_until


@pytest.mark.long
def test_missing_saved_outputs_are_redone_while_another_worker_is_busy(tmp_path):
    endless = "SELECT max(md5(value::TEXT)) FROM generate_series(1, 1000000000000)"
    for folder, has_busy_worker in both(tmp_path):
        with Bucket(folder) as site:
            for number in range(60):
                lines = "".join(f"x{os.urandom(16).hex()}\n" for _ in range(2000))
                (made(site.lake / "t") / f"{number:02}.csv").write_text("s\n" + lines)
            site.coordinator("--overflow", "s3://lake/overflow")
            first = site.worker("first", *SMALL, "--notice", "8s", env={"AWS_ACCESS_KEY_ID": "first"})
            scan = site.hold(lambda it: it.names("59.csv") and "=first/" in it.headers["authorization"])
            job = site.submit("job", "SELECT count(DISTINCT s) FROM 's3://lake/t/*.csv'", "--option=task_bytes=70000")
            scan.wait(job)
            if has_busy_worker:
                site.submit("long", endless, "--option=priority=5")
                wait_until(lambda: events(site, "long", "stage_planned"), "the long job's plan")
            first.terminate()
            time.sleep(0.5)
            scan.release()
            first.wait()
            assert len(events(site, "job", "output_saved")) > 10
            (site.lake / "overflow").rename(folder / "gone")
            if has_busy_worker:
                site.worker("busy", *SMALL)
                wait_until(lambda: events(site, "long", "task_started"), "the long job to start")
            site.worker("reader", *SMALL)
            code = exit_code(job, 75)
            assert code == 0, f"only {len(events(site, 'job', 'saved_output_lost'))} outputs were given up in 75 s"
