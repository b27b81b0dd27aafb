"""Each user's ids are their own. Only one table knows an id without its user."""

import json
import signal
import time

import pytest
from harness import reweave
from harness.command_line import both, is_refused, rows
from harness.samples import TWO_ROWS
from harness.site import cancel
from harness.users import TOKENS, Shared

ID = ["--job-id", "nightly-2027-01-10"]
NIGHTLY = ["--job-id", "nightly", "--retry-failed"]
LOAD = "INSERT INTO t VALUES (3, 30)"


def test_a_user_does_not_take_the_id_of_anothers_nightly_job(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().by("bo", "SELECT 1", *ID)
        done = cluster.by("root", TWO_ROWS, *ID, "--retry")
        assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("load", [LOAD, "CREATE OR REPLACE TABLE t AS FROM t UNION ALL SELECT 3, 30"])
def test_no_job_of_one_who_may_not_write_a_table_takes_the_id_of_its_load(tmp_path, load):
    takers = ["SELECT 1", "nonsense", LOAD, "INSERT INTO own VALUES (1)", "CREATE VIEW v AS SELECT 1"]
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        cluster.do("bo", "CREATE TABLE own (n INT)")
        for night, taker in enumerate(takers):
            id = ["--job-id", f"nightly-{night}"]
            cluster.by("bo", taker, *id)
            for _ in range(2):
                done = cluster.by("ada", load, *id)
                assert done.returncode == 0, (taker, done.stderr)
                cluster.by("bo", taker, *id)
        assert cluster.do("ada", "SELECT count(*) FROM t") == [str(2 + len(takers))]
        assert cluster.do("bo", "SELECT count(*) FROM own") == ["1"]


def test_anothers_statement_does_not_pass_for_the_commit_of_a_load_that_has_failed(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        cluster.by("bo", "CREATE VIEW v AS SELECT 1", *ID)
        cluster.down()
        cluster.up(state=tmp_path / "new-state")
        assert cluster.by("ada", "INSERT INTO t SELECT 3, CAST('x' || n AS INT) FROM t", *ID).returncode == 1
        assert cluster.state_of(ID[1]) == "failed"


def test_a_users_view_does_not_take_the_id_of_anothers_new_table(tmp_path):
    """Both have their verdict in the catalog."""
    with Shared(tmp_path) as cluster:
        cluster.up().by("bo", "CREATE VIEW v AS SELECT 1", *ID)
        done = cluster.by("ada", TWO_ROWS, *ID)
        assert done.returncode == 0, done.stderr


def test_retry_failed_leaves_a_cancel_although_a_strangers_job_of_that_id_has_failed(tmp_path):
    for folder, has_stranger in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.up().do("ada", "CREATE TABLE t AS SELECT 1 AS n")
            cluster.do("bo", "CREATE TABLE own AS SELECT 0 AS n")
            cluster.stop_workers()
            cluster.env["REWEAVE_TOKEN"] = TOKENS["ada"]
            client = cluster.submit("nightly", "DELETE FROM t", "--retry-failed")
            cluster.wait_for("nightly", "queued")
            assert (cancel(cluster, "nightly").returncode, client.wait(60)) == (0, 1)
            cluster.add_workers(1)
            if has_stranger:
                assert cluster.by("bo", "INSERT INTO own SELECT 1 // n FROM own", *NIGHTLY).returncode in (1, 2)
            code = cluster.by("ada", "DELETE FROM t", *NIGHTLY).returncode
            assert (code, cluster.do("ada", "FROM t")) == (1, ["1"])


def test_retry_failed_runs_a_failed_load_although_a_stranger_has_sent_its_id(tmp_path):
    """bo may write nothing, and his statement is refused."""
    for folder, has_stranger in both(tmp_path):
        with Shared(folder) as cluster:
            cluster.up().do("ada", "CREATE TABLE t (n BIGINT)", "CREATE TABLE stage AS SELECT 0 AS n")
            load = "INSERT INTO t SELECT 4 // n FROM stage"
            assert cluster.by("ada", load, *NIGHTLY).returncode == 1
            if has_stranger:
                assert cluster.by("bo", "DELETE FROM stage", "--job-id", "nightly").returncode == 2
            cluster.do("ada", "UPDATE stage SET n = 2")
            tries = [cluster.by("ada", load, *NIGHTLY) for _ in range(3)]
            assert (tries[-1].returncode, cluster.do("ada", "FROM t")) == (0, ["2"]), tries[-1].stderr


def test_a_collected_export_is_not_delivered_twice_because_a_stranger_has_sent_its_id(tmp_path):
    for folder, has_stranger in both(tmp_path):
        with Shared(folder) as cluster:
            export = f"COPY (SELECT 100 AS pay) TO '{folder}/output/outbox' STORED AS CSV"
            assert cluster.up().by("ada", export, "--job-id", "pay").returncode == 0
            time.sleep(1)
            (folder / "output/outbox").rename(folder / "collected")
            if has_stranger:
                assert cluster.by("bo", "CREATE TABLE x AS SELECT nothing", "--job-id", "pay").returncode == 2
            again = cluster.by("ada", export, "--job-id", "pay")
            assert not list(folder.glob("output/outbox/part-*")), again.stderr


def test_a_load_that_has_committed_is_not_told_to_use_a_new_id_after_a_strangers_job(tmp_path):
    for folder, has_stranger in both(tmp_path):
        with Shared(folder) as cluster:
            load = ["INSERT INTO t VALUES (1)", "--job-id", "nightly"]
            cluster.up().do("ada", "CREATE TABLE t (n INT)")
            assert cluster.by("ada", *load).returncode == 0
            cluster.do("ada", "ALTER TABLE t RENAME TO u")
            if has_stranger:
                cluster.by("bo", "CREATE TABLE x AS SELECT nothing", *load[1:])
            again = cluster.by("ada", *load)
            assert again.returncode == 0, again.stderr


def command(cluster, user, *arguments):
    return reweave(*arguments, *cluster.target, "--token", TOKENS[user], check=False)


def status(cluster, user, name):
    return json.loads(command(cluster, user, "status", name, "--json").stdout)


def test_a_bare_id_names_the_askers_job_or_else_the_only_one(tmp_path):
    with Shared(tmp_path) as cluster:
        assert rows(cluster.up().by("bo", "SELECT 'his'", *NIGHTLY)) == ["his"]
        assert status(cluster, "ada", "nightly")["user"] == "bo"
        assert rows(cluster.by("ada", "SELECT 'hers'", *NIGHTLY)) == ["hers"]
        for _ in "before a restart", "after it":
            for user, answer in ("ada", "hers"), ("bo", "his"):
                assert rows(cluster.by(user, f"SELECT '{answer}'", *NIGHTLY)) == [answer]
                assert status(cluster, user, "nightly")["user"] == user
                assert status(cluster, "root", f"{user}/nightly")["user"] == user
                assert f'"user":"{user}"' in command(cluster, "root", "events", f"{user}/nightly").stdout
            for verb in "status", "cancel", "events":
                assert is_refused(command(cluster, "root", verb, "nightly"), "name it as ada/nightly or bo/nightly")
            assert is_refused(command(cluster, "ada", "status", "root/nightly"), "there is no job nightly")
            assert sorted(job["user"] for job in cluster.ask("jobs")) == ["ada", "bo"]
            cluster.down()
            cluster.up()


def test_a_cancel_ends_only_the_job_that_it_names(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up(workers=0)
        clients = {}
        for user in "ada", "bo", "root":
            arguments = [f"CREATE TABLE of_{user} AS SELECT 1 AS n", "--token", TOKENS[user]]
            clients[user] = cluster.submit("nightly", *arguments)
            cluster.wait_for(f"{user}/nightly", "queued", "running")
        assert is_refused(command(cluster, "bo", "cancel", "ada/nightly"), "belongs to ada")
        clients["root"].send_signal(signal.SIGINT)
        assert clients["root"].wait(100) == 1
        assert command(cluster, "root", "cancel", "ada/nightly").returncode == 0
        cluster.down()
        cluster.up()
        assert [clients[user].wait(100) for user in ("ada", "bo")] == [1, 0]
        hers = ["CREATE TABLE of_ada AS SELECT 1 AS n", "--job-id", "nightly"]
        cluster.down()
        cluster.up(state=tmp_path / "new-state")
        assert [cluster.by("ada", *hers, *retry).returncode for retry in ([], ["--retry"], ["--retry"])] == [1, 0, 0]
        assert cluster.do("ada", "FROM of_ada UNION ALL FROM of_bo") == ["1", "1"]


@pytest.mark.parametrize("first", ["CREATE TABLE t (n INT)", "CREATE TABLE IF NOT EXISTS t (n INT)"])
def test_each_users_statement_commits_once_though_no_cluster_remembers_it(tmp_path, first):
    """His table had the name before hers, and still knows his id."""
    hers = "CREATE OR APPEND TABLE t AS SELECT 1 AS n"
    with Shared(tmp_path) as cluster:
        rows(cluster.up().by("bo", first, *ID))
        cluster.do("bo", "DROP TABLE t")
        for state in "second", "third":
            rows(cluster.by("ada", hers, *ID))
            rows(cluster.by("bo", first, *ID))
            rows(cluster.by("root", "CREATE VIEW v AS SELECT 1", *ID))
            assert cluster.do("ada", "FROM t") == ["1"]
            cluster.down()
            cluster.up(state=tmp_path / state)
        for user in "ada", "bo", "root":
            assert cluster.by(user, "CREATE VIEW other AS SELECT 2", *ID).returncode == 2, user


def test_a_failure_stays_one_though_another_user_commits_its_id_to_the_same_table(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        for number, write in enumerate([LOAD, "COPY (SELECT 1 AS n) TO 'output/a.csv' STORED AS CSV"]):
            id = ["--job-id", f"load{number}"]
            assert cluster.by("bo", write.replace("1 AS n", "nothing"), *id).returncode == 2
            rows(cluster.by("ada", write, *id))
            assert status(cluster, "bo", id[1])["state"] == "failed"
            assert cluster.by("bo", write, *id, "--retry").returncode == 2
        assert cluster.do("ada", "SELECT count(*) FROM t") == ["3"]


@pytest.mark.parametrize("stored_as", ["DELTA", "CSV"])
def test_no_user_shares_anothers_run_on_one_table(tmp_path, stored_as):
    write = f"COPY (SELECT 1 AS n) TO 'output/t' STORED AS {stored_as}"
    with Shared(tmp_path) as cluster:
        hers = cluster.up(workers=0).submit("nightly", write, "--token", TOKENS["ada"])
        cluster.wait_for("nightly", "queued", "running")
        assert is_refused(cluster.by("bo", write, "--job-id", "nightly", "--retry"), "belongs to ada")
        assert command(cluster, "bo", "cancel", "nightly").returncode == 0
        cluster.add_workers(1)
        assert hers.wait(100) == 0


def test_a_record_that_an_earlier_release_kept_under_its_id_alone_stays_its_users(tmp_path):
    """The export has been collected, so only that record keeps it from being delivered again."""
    export, failing = "COPY (SELECT 1 AS n) TO 'output/outbox' STORED AS CSV", "FROM 'input/late.csv'"
    with Shared(tmp_path) as cluster:
        rows(cluster.up().by("ada", export, "--job-id", "pay"))
        assert cluster.by("ada", failing, *NIGHTLY).returncode != 0
        assert command(cluster, "root", "drain").returncode == 0
        cluster.down()
        (tmp_path / "output/outbox").rename(tmp_path / "collected")
        for file in tmp_path.glob("state/*/*!*"):
            file.rename(file.with_name(file.name.partition("!")[0]))
        (tmp_path / "input/late.csv").write_text("n\n7\n")
        for _ in "at first", "after a restart":
            cluster.up()
            for id in "pay", "nightly":
                assert rows(cluster.by("bo", "SELECT 1", "--job-id", id)) == ["1"]
            assert cluster.by("ada", export, "--job-id", "pay").returncode != 0
            assert not list(tmp_path.glob("output/outbox/part-*"))
            assert rows(cluster.by("ada", failing, *NIGHTLY)) == ["7"]
            assert len(cluster.ask("jobs")) == 4
            cluster.down()


def test_a_statement_that_an_earlier_release_committed_after_anothers_run_is_not_run_again(tmp_path):
    """There the file that says who had the id first could name another user than the commit does."""
    drop = ["DROP TABLE t", *ID]
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", TWO_ROWS)
        before = set(tmp_path.glob("warehouse/_catalog/_runs/*"))
        rows(cluster.by("ada", *drop))
        [first] = set(tmp_path.glob("warehouse/_catalog/_runs/*")) - before
        first.write_text(first.read_text().replace("ada", "bo"))
        cluster.down()
        cluster.up(state=tmp_path / "new-state").do("ada", TWO_ROWS)
        assert cluster.by("ada", "DROP TABLE IF EXISTS t", *ID).returncode == 2
        rows(cluster.by("ada", *drop))
        assert len(cluster.do("ada", "FROM t")) == 2


@pytest.mark.parametrize("leaving", ["ALTER TABLE t RENAME TO u", "DROP TABLE t"])
def test_a_load_keeps_its_success_when_another_user_commits_its_id_to_the_names_next_table(tmp_path, leaving):
    """A refusal would have her send the load again with a new id."""
    load = ["CREATE OR APPEND TABLE t AS SELECT 1 AS n", *ID]
    with Shared(tmp_path) as cluster:
        rows(cluster.up().by("ada", *load))
        cluster.do("ada", leaving)
        rows(cluster.by("bo", *load))
        cluster.down()
        cluster.up(state=tmp_path / "new-state")
        assert [cluster.by(user, *load).returncode for user in ("ada", "bo", "root")] == [0, 0, 2]
        assert cluster.do("ada", "FROM t") == ["1"]


def test_an_admins_cancel_of_his_own_refused_repeat_does_not_pass_for_that_of_the_live_job(tmp_path):
    write = "COPY (SELECT 1 AS n) TO 'output/t' STORED AS DELTA"
    with Shared(tmp_path) as cluster:
        hers = cluster.up(workers=0).submit("nightly", write, "--token", TOKENS["ada"])
        cluster.wait_for("nightly", "queued", "running")
        assert is_refused(cluster.by("root", write, "--job-id", "nightly"), "belongs to ada")
        assert is_refused(cancel(cluster, "nightly"), "name it as ada/nightly or root/nightly")
        assert (cancel(cluster, "ada/nightly").returncode, hers.wait(100)) == (0, 1)
