"""What one user's job does to another's with the same id."""

import time

import pytest
from harness.command_line import both
from harness.open_bugs import open_bug
from harness.samples import TWO_ROWS
from harness.site import cancel
from harness.users import TOKENS, Shared

ID = ["--job-id", "nightly-2027-01-10"]
NIGHTLY = ["--job-id", "nightly", "--retry-failed"]
LOAD = "INSERT INTO t VALUES (3, 30)"


@open_bug("promise", shows="belongs to bo")
def test_a_user_does_not_take_the_id_of_anothers_nightly_job(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().by("bo", "SELECT 1", *ID)
        done = cluster.by("root", TWO_ROWS, *ID, "--retry")
        assert done.returncode == 0, done.stderr


@open_bug("promise", shows="belongs to bo")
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


@open_bug("security", shows="belongs to bo")
def test_a_users_view_does_not_take_the_id_of_anothers_new_table(tmp_path):
    """Both have their verdict in the catalog, which knows an id without its user."""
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
