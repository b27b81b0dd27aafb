"""A commit names the owner of its id, and every answer about a failed id asks the table."""

import json
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from faults.clocks import backdate_table
from faults.proxy import proxy_before
from harness.command_line import alone, command, in_warehouse, rows
from harness.open_bugs import open_bug
from harness.site import cancel, sql, wait_until, warehouse
from harness.users import TOKENS, Shared

APPEND = "STORED AS DELTA OPTIONS ('mode' 'append')"


def state_of(site, job):
    return next((it["state"] for it in site.ask("status", job)), None)


@pytest.mark.parametrize("edit", ["", " + 0"], ids=["the same script", "another script"])
def test_a_refused_repeat_does_not_take_a_commit_back(tmp_path, edit):
    """The job fails on the cluster, and commits by hand without one. The scheduler then repeats its command."""
    table, source = tmp_path / "ledger", tmp_path / "today.csv"
    script = f"COPY (SELECT 10 // n@ AS n FROM '{source}') TO '{table}' {APPEND}"
    with warehouse(tmp_path) as site:
        source.write_text("n\n0\n")
        assert site.run(script.replace("@", ""), "--job-id", "night").returncode == 1
        source.write_text("n\n5\n")
        rows(alone(tmp_path, script.replace("@", edit), "--job-id", "night", "--retry"))

        def told():
            return state_of(site, "night"), cancel(site, "night").returncode

        assert told() == ("succeeded", 1)
        for _ in range(2):
            assert site.run(script.replace("@", ""), "--job-id", "night").returncode == (2 if edit else 0)
            assert sql(site, f"SELECT n FROM '{table}'") == ["2"]
            assert told() == ("succeeded", 1)
        waited_for = json.load(urllib.request.urlopen(f"http://{site.addresses[0]}/api/jobs/night?wait_ms=1"))
        assert waited_for["state"] == ("failed" if edit else "succeeded")


@pytest.mark.parametrize(
    "script",
    ["INSERT INTO other VALUES (1)", "INSERT INTO missing VALUES (1)", "INSRT INTO t VALUES (1)"],
    ids=["another table", "no such table", "no statement"],
)
def test_a_forgotten_id_that_comes_with_another_script_still_shows_its_commit(tmp_path, script):
    """It commits without the cluster, which so has no record of it."""
    for statement in "CREATE TABLE t (n BIGINT)", "CREATE TABLE other (n BIGINT)":
        rows(in_warehouse(tmp_path, statement))
    rows(in_warehouse(tmp_path, "INSERT INTO t VALUES (1)", "--job-id", "night"))
    with warehouse(tmp_path) as site:
        assert site.run(script, "--job-id", "night").returncode == 2
        assert (state_of(site, "night"), cancel(site, "night").returncode) == ("succeeded", 1)
        assert [it["state"] for it in site.ask("jobs") if it["id"] == "night"] == ["succeeded"]
        waited_for = json.load(urllib.request.urlopen(f"http://{site.addresses[0]}/api/jobs/night?wait_ms=1"))
        assert waited_for["state"] == "failed"
        assert site.run(script, "--job-id", "night").returncode == 2
        assert site.run("INSERT INTO t VALUES (1)", "--job-id", "night").returncode == 0
        assert sql(site, "SELECT count(*) FROM t") == ["1"]
        assert site.run("INSRT INTO t VALUES (1)", "--job-id", "unused").returncode == 2
        assert (state_of(site, "unused"), cancel(site, "unused").returncode) == ("failed", 0)


@open_bug("wrong", shows="it shows failed")
def test_a_forgotten_id_that_wrote_to_a_path_still_shows_its_commit(tmp_path):
    rows(in_warehouse(tmp_path, f"COPY (SELECT 1 AS n) TO '{tmp_path / 't'}' {APPEND}", "--job-id", "night"))
    with warehouse(tmp_path) as site:
        assert site.run("CPY t", "--job-id", "night").returncode == 2
        assert state_of(site, "night") == "succeeded", "it shows failed"


@pytest.mark.parametrize("by, state", [("root", "failed"), ("bo", "succeeded"), ("an earlier release", "unknown")])
def test_a_failed_job_stays_failed_once_a_vacuum_has_cleaned_the_log(tmp_path, by, state):
    """That is if another user has committed its id. Its own user does so on another cluster."""
    lake = {"warehouse": "s3://lake/warehouse"}
    with Shared(tmp_path) as cluster, Shared(tmp_path / "other") as other:
        cluster.s3("lake")
        other.env |= cluster.store.env
        cluster.up("--retention", "90days", **lake).do("ada", "CREATE TABLE t (n BIGINT)", "GRANT INSERT ON t TO bo")
        table = tmp_path / cluster.location("t").replace("s3://", "s3/")
        assert cluster.by("bo", "INSERT INTO t SELECT 1 // value FROM range(1)", "--job-id", "load").returncode == 1
        sender = (other.up(**lake), "bo") if by == "bo" else (cluster, "root")
        rows(sender[0].by(sender[1], "INSERT INTO t VALUES (1)", "--job-id", "load", "--retry"))
        if by == "an earlier release":
            commit = max(table.glob("_delta_log/*.json"))
            unsealed = commit.read_text().replace("reweaveSeal", "noSeal")
            commit.write_text(unsealed.replace("reweave/load/owner", "reweave/load/other"))
            cluster.down()
            cluster.up("--retention", "90days", **lake)
        cluster.do("ada", "INSERT INTO t VALUES (2)", "VACUUM t FORCE")
        assert cluster.state_of("bo/load") == ("succeeded" if by == "bo" else "failed")

        backdate_table(table, days=31)
        cluster.do("ada", "VACUUM t FORCE")
        assert not any("reweave/load" in it.read_text() for it in table.glob("_delta_log/*.json"))
        assert cluster.do("bo", "FROM t ORDER BY n") == ["1", "2"]
        assert cluster.state_of("bo/load") == state


@pytest.mark.parametrize("first", ["cluster", "alone"])
def test_a_run_without_a_cluster_recognizes_the_commit_of_a_cluster_without_users(tmp_path, first):
    loads = [
        "INSERT INTO t VALUES (1)",
        "CREATE TABLE u AS SELECT 1 AS n",
        "CREATE OR APPEND TABLE v AS SELECT 1 AS n",
        "COPY (SELECT 1 AS n) TO 'out.csv' STORED AS CSV",
    ]
    with warehouse(tmp_path) as site:
        sql(site, "CREATE TABLE t (n INT)")
        senders = [site.run, lambda *argv: in_warehouse(tmp_path, *argv)][:: 1 if first == "cluster" else -1]
        for night, load in enumerate(loads):
            for send in senders * 2:
                rows(send(load, "--job-id", f"night-{night}"))
        assert sql(site, "FROM t UNION ALL FROM u UNION ALL FROM v UNION ALL FROM './out.csv'") == ["1"] * 4


def test_an_id_of_a_cluster_without_users_does_not_commit_to_a_second_table_without_the_cluster(tmp_path):
    with warehouse(tmp_path) as site:
        sql(site, "CREATE TABLE t (n INT)", "CREATE TABLE u (n INT)")

        def by_hand(*argv):
            return in_warehouse(tmp_path, *argv)

        for night, (first, second) in enumerate([(by_hand, by_hand), (site.run, by_hand), (by_hand, site.run)]):
            rows(first("INSERT INTO t VALUES (1)", "--job-id", f"night-{night}"))
            assert second("INSERT INTO u VALUES (1)", "--job-id", f"night-{night}").returncode == 2
        assert sql(site, "FROM u") == []


def test_of_two_users_who_send_one_id_to_one_table_at_once_one_is_refused(tmp_path):
    """They would share a run, so that either's cancel would end the other's job."""
    stakes, both_are_judged = [], threading.Event()

    def hold_stakes(method, path, _):
        if method == "PUT" and "/together/_reweave.stake-" in path:
            stakes.append(path)
            both_are_judged.wait(120)

    with Shared(tmp_path) as cluster, ThreadPoolExecutor(2) as threads:
        cluster.s3("lake")
        cluster.env |= cluster.enter_context(proxy_before(cluster.store, hold_stakes))
        cluster.up(write="s3://lake/out", workers=0)
        script = f"COPY (SELECT 1 AS n) TO 's3://lake/out/together' {APPEND}"
        clients = {user: threads.submit(cluster.by, user, script, "--job-id", "load") for user in ("ada", "bo")}
        wait_until(lambda: len(stakes) + sum(it.done() for it in clients.values()) > 1, "both jobs to be judged")
        meddler, owner = sorted(clients, key=lambda user: not clients[user].done())
        both_are_judged.set()
        cluster.wait_for(f"{owner}/load", "queued", "running")
        command("cancel", "load", *cluster.target, env=cluster.env | {"REWEAVE_TOKEN": TOKENS[meddler]})
        cluster.add_workers(1)
        assert clients[owner].result().returncode == 0, clients[owner].result().stderr
        assert clients[meddler].result().returncode == 2


@open_bug("promise", "has ended another user's run")
def test_a_cancel_on_another_cluster_does_not_end_another_users_run(tmp_path):
    script, table = f"COPY (SELECT 1 AS n) TO '{tmp_path}/out/t' {APPEND}", {"write": tmp_path / "out", "workers": 0}
    with Shared(tmp_path / "a") as first, Shared(tmp_path / "b") as second:
        clients = {}
        for cluster, user in (first.up(**table), "ada"), (second.up(**table), "bo"):
            cluster.env["REWEAVE_TOKEN"] = TOKENS[user]
            clients[user] = cluster.submit("load", script)
            cluster.wait_for("load", "queued")
        assert cancel(second, "load").returncode == 0
        first.add_workers(1)
        assert clients["ada"].wait(120) == 0, "a cancel has ended another user's run"
