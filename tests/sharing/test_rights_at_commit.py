"""Rights hold at the moment of a commit, and on whichever cluster makes it."""

import signal

import pytest
from faults import FailingCalls
from harness.command_line import SMALL, alone, in_warehouse, made, rows
from harness.commits import crash_at
from harness.samples import TWO_ROWS, write_to
from harness.site import Site, ends, kill, output_of, wait_until
from harness.users import TOKENS, Shared, SharedFiles


def test_a_job_of_a_former_admin_or_owner_does_not_commit(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        cluster.stop_workers()
        jobs = []
        for user in ("ada", "root"):
            jobs.append(cluster.submit(user, "TRUNCATE TABLE t", "--token", TOKENS[user]))
            cluster.wait_for(user, "queued", "running")
        rows(in_warehouse(tmp_path, "ALTER TABLE t OWNER TO bo"))
        (tmp_path / "users").write_text("root {root}\nada {ada}".format(**TOKENS))
        wait_until(lambda: not cluster.ask("status", "ada", "--token", TOKENS["bo"]), "the users to be read again")
        cluster.add_workers(1)
        assert [job.wait(100) for job in jobs] == [1, 1]
        assert len(cluster.do("ada", "FROM t")) == 2


def test_a_cluster_without_the_warehouse_keeps_out_of_its_own_folders(tmp_path):
    with SharedFiles(tmp_path) as cluster, SharedFiles(tmp_path / "other") as other:
        cluster.up()
        other.up(warehouse=[], write=tmp_path / "warehouse")
        cluster.do("ada", "CREATE TABLE t AS SELECT 1 AS n")
        for place in ("_catalog", "tables/new"):
            assert "keeps for itself" in other.by("root", write_to("SELECT 1 AS n", f"'../warehouse/{place}'")).stderr
        for place in (cluster.location("t"), "../warehouse/own/tables/new"):
            other.do("ada", write_to("SELECT 2 AS n", f"'{place}'", "append"))


def test_a_cluster_without_the_warehouse_respects_the_owner_of_a_registered_table(tmp_path):
    with SharedFiles(tmp_path) as cluster, SharedFiles(tmp_path / "other") as other:
        cluster.up()
        other.up(warehouse=[], write=tmp_path / "files")
        cluster.do("root", write_to("SELECT 1 AS n", "'files/t'"), "CREATE TABLE t LOCATION 'files/t'")
        other.by("bo", write_to("SELECT 2 AS n", "'../files/t'", "overwrite"))
        assert cluster.do("root", "FROM t") == ["1"], "overwritten"


@pytest.mark.parametrize(
    ("hers", "his"),
    [
        ("CREATE TABLE report AS SELECT 1 AS n", "CREATE VIEW mine AS SELECT 1"),
        ("REVOKE INSERT ON t FROM bo", "DROP VIEW IF EXISTS v"),
        ("DELETE FROM t", "INSERT INTO t VALUES (3, 30)"),
    ],
)
def test_a_user_cannot_cancel_anothers_job_from_a_second_cluster(tmp_path, hers, his):
    with Shared(tmp_path) as one, Shared(tmp_path / "two") as two:
        one.up().do("ada", TWO_ROWS, "GRANT INSERT ON t TO bo")
        one.stop_workers()
        two.up(warehouse=tmp_path / "warehouse", workers=0)
        ada = one.submit("nightly", hers, "--token", TOKENS["ada"])
        one.wait_for("nightly", "queued", "running")
        bo = two.submit("nightly", his, "--token", TOKENS["bo"])
        two.wait_for("nightly", "queued", "failed")
        bo.send_signal(signal.SIGINT)
        bo.wait(100)
        one.add_workers(1)
        assert ada.wait(100) == 0


@pytest.mark.parametrize(
    ("giving", "taking"),
    [
        ("GRANT INSERT ON t TO bo", "REVOKE INSERT ON t FROM bo"),
        ("ALTER TABLE t OWNER TO bo", "ALTER TABLE t OWNER TO ada"),
    ],
)
def test_a_revoke_stops_a_commit_that_is_on_its_way(tmp_path, giving, taking):
    for statement in "CREATE TABLE t AS SELECT 1 AS n", giving:
        rows(in_warehouse(tmp_path, statement))
    version = len(list(tmp_path.glob("warehouse/tables/*/_delta_log/*.json")))
    calls = FailingCalls(tmp_path, hold=f"sync */tables/*/_delta_log/*{version:020}.json*")
    with Shared(tmp_path) as cluster:
        job = cluster.up(env=calls.env).submit("his", "INSERT INTO t VALUES (2)", "--token", TOKENS["bo"])
        wait_until(lambda: calls.struck, "the commit")
        rows(in_warehouse(tmp_path, taking))
        calls.heal()
        assert job.wait(60) == 1
        assert cluster.do("root", "FROM t") == ["1"], "his row came after the REVOKE"


@pytest.mark.parametrize("taking", ["REVOKE INSERT ON t FROM bo", "ALTER TABLE t OWNER TO ada"])
@pytest.mark.parametrize("mishap", ["the state is lost", "the table is renamed"])
def test_a_revoke_whose_coordinator_died_after_its_commit_still_stops_a_commit(tmp_path, taking, mishap):
    giving = "GRANT INSERT ON t TO bo" if "REVOKE" in taking else "ALTER TABLE t OWNER TO bo"
    for statement in "CREATE TABLE t AS SELECT 1 AS n", giving:
        rows(in_warehouse(tmp_path, statement))
    [table] = tmp_path.glob("warehouse/tables/*")
    version = len(list(table.glob("_delta_log/*.json")))
    calls = FailingCalls(tmp_path, hold=f"sync */tables/*/_delta_log/*{version:020}.json*")
    with Shared(tmp_path) as cluster, Site(made(tmp_path / "other")) as other:
        job = cluster.up(env=calls.env).submit("his", "INSERT INTO t VALUES (2)", "--token", TOKENS["bo"])
        wait_until(lambda: calls.struck, "the commit")
        flags = ["--warehouse", tmp_path / "warehouse"]
        dying = other.coordinator(*flags, env=crash_at("after_commit"))
        other.workers(1, *SMALL)
        revoke = other.submit("revoke", taking)
        dying.wait(60)
        kill(revoke)
        if "renamed" in mishap:
            rows(in_warehouse(tmp_path, "ALTER TABLE t RENAME TO u"))
        other.coordinator(*flags, address=other.addresses[0], state=tmp_path / "empty" if "lost" in mishap else None)
        rows(other.run(taking, "--job-id", "revoke"))
        calls.heal()
        assert job.wait(60) == 1
        assert rows(alone(tmp_path, f"FROM '{table}'")) == ["1"], "his row came after the REVOKE"


def test_a_revoke_that_is_sent_again_adds_no_version(tmp_path):
    for statement in "CREATE TABLE t AS SELECT 1 AS n", "GRANT INSERT ON t TO bo":
        rows(in_warehouse(tmp_path, statement))
    for _ in range(2):
        rows(in_warehouse(tmp_path, "REVOKE INSERT ON t FROM bo", "--job-id", "revoke"))
        assert len(list(tmp_path.glob("warehouse/tables/*/_delta_log/*.json"))) == 2


def test_a_revoke_spares_the_commit_of_one_who_keeps_her_right(tmp_path):
    for statement in "CREATE TABLE t AS SELECT 1 AS n", "GRANT UPDATE ON t TO ada, bo":
        rows(in_warehouse(tmp_path, statement))
    calls = FailingCalls(tmp_path, hold=f"sync */tables/*/_delta_log/*{1:020}.json*")
    with Shared(tmp_path) as cluster:
        job = cluster.up(env=calls.env).submit("hers", "UPDATE t SET n = 2", "--token", TOKENS["ada"])
        wait_until(lambda: calls.struck, "the commit")
        rows(in_warehouse(tmp_path, "REVOKE UPDATE ON t FROM bo"))
        calls.heal()
        assert (job.wait(60), cluster.do("root", "FROM t")) == (0, ["2"])


@pytest.mark.parametrize("meanwhile", ["ALTER TABLE t RENAME TO u", "DROP TABLE t"])
def test_a_revoke_is_not_reported_while_its_table_takes_no_write(tmp_path, meanwhile):
    for statement in "CREATE TABLE t AS SELECT 1 AS n", "GRANT INSERT ON t TO bo":
        rows(in_warehouse(tmp_path, statement))
    calls = FailingCalls(tmp_path, fail="sync */tables/*/_delta_log/*.json*")
    with Shared(tmp_path) as cluster:
        revoke = cluster.up("--max-running", 1, env=calls.env).submit("revoke", "REVOKE INSERT ON t FROM bo")
        wait_until(lambda: "old rights" in str(cluster.ask("status", "revoke")), "the REVOKE to wait")
        cluster.do("root", meanwhile)
        if "RENAME" in meanwhile:
            assert not ends(revoke, 6)
            calls.heal()
        assert revoke.wait(100) == 0
        assert "may still land" not in output_of(cluster, "revoke")
        assert "DROP" in meanwhile or "CHANGE RIGHTS" in cluster.do("root", "DESCRIBE HISTORY u")[0]
