"""A drain that was ended does not come back."""

import signal
import time

from faults.gateway import Bucket
from harness import REWEAVE
from harness.command_line import SMALL, both, command, made, rows
from harness.site import Site, kill, output_of, role, wait_until, wait_until_prepared


def test_undrain_opens_the_cluster_whichever_coordinator_is_active_later(tmp_path):
    for name, first_step in [("calm", "undrain"), ("drained", "drain")]:
        with Site(made(tmp_path / name)) as cluster:
            first = cluster.coordinator()
            wait_until(lambda: role(cluster.addresses[0]) == "active", "the first coordinator")
            second = cluster.coordinator()
            cluster.workers(1, "--memory", "1GiB")
            assert command(first_step, *cluster.target).returncode == 0
            first.send_signal(signal.SIGSTOP)
            wait_until(lambda: role(cluster.addresses[1]) == "active", "the takeover")
            first.send_signal(signal.SIGCONT)
            wait_until(lambda: role(cluster.addresses[0]) == "standby", "the first to stand by")
            assert command("undrain", *cluster.target).returncode == 0
            assert rows(cluster.run("SELECT 1")) == ["1"]
            second.terminate()
            wait_until(lambda: role(cluster.addresses[0]) == "active", "the second takeover")
            assert rows(cluster.run("SELECT 1")) == ["1"]


def test_undrain_calls_off_a_drain_whose_command_still_waits(tmp_path):
    for folder, still_waits in both(tmp_path):
        with Site(folder) as cluster:
            cluster.coordinator()
            cluster.submit("queued", "SELECT 1")
            wait_until_prepared(cluster, "queued")
            drain = cluster.start("drain", REWEAVE, "drain", *cluster.target)
            wait_until(lambda: "waiting for 1 job" in output_of(cluster, "drain"), "the drain")
            if not still_waits:
                kill(drain)
            assert command("undrain", *cluster.target).returncode == 0
            time.sleep(5)
            cluster.workers(1, "--memory", "1GiB")
            assert rows(cluster.run("SELECT 2")) == ["2"]


def test_a_lone_coordinator_keeps_its_drain_through_an_outage_of_its_state(tmp_path):
    for folder, is_partial in both(tmp_path):
        with Bucket(folder) as site:
            site.up(state="s3://lake/state")
            assert command("drain", *site.target).returncode == 0
            site.refuse(lambda it: it.puts("state/log-copy" if is_partial else "state"))
            wait_until(lambda: output_of(site, "coordinator").count("standing by:") >= 2, "the term to end", 100)
            site.refuse(lambda it: False)
            wait_until(lambda: role(site.addresses[0]) == "active", "the next term")
            assert site.run("SELECT 1").returncode == 75, "the drained cluster took a job"


def test_an_ended_drain_does_not_come_back_after_a_takeover_that_took_two_tries(tmp_path):
    for folder, is_on in both(tmp_path):
        with Bucket(folder) as site:
            first = site.coordinator(state="s3://lake/state")
            wait_until(lambda: role(site.addresses[0]) == "active", "the first coordinator")
            second = site.coordinator(state="s3://lake/state")
            site.workers(1, *SMALL)
            assert command("drain", *site.target).returncode == 0
            first.send_signal(signal.SIGSTOP)
            wait_until(lambda: role(site.addresses[1]) == "active", "the takeover")
            first.send_signal(signal.SIGCONT)
            wait_until(lambda: role(site.addresses[0]) == "standby", "the first to stand by")
            assert command("undrain", *site.target).returncode == 0
            assert rows(site.run("SELECT 1")) == ["1"]
            ended = output_of(site, "coordinator").count("standing by:")
            second.send_signal(signal.SIGSTOP)
            site.refuse(lambda it: is_on and it.puts("state/log-copy"))
            second.kill()
            if is_on:
                wait_until(lambda: output_of(site, "coordinator").count("standing by:") > ended, "a failed try", 100)
            site.refuse(lambda it: False)
            wait_until(lambda: role(site.addresses[0]) == "active", "the second takeover")
            done = site.run("SELECT 1")
            assert done.returncode == 0, f"triggered: {is_on} {done.stderr}"
