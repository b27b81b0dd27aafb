"""No user takes the id that another's schedule will use."""

import pytest
from harness.open_bugs import open_bug
from harness.samples import TWO_ROWS
from harness.users import Shared

ID = ["--job-id", "nightly-2027-01-10"]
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
        assert cluster.by("ada", "INSERT INTO t SELECT 3, CAST('x' || n AS INT) FROM t", *ID).returncode == 1
        assert cluster.state_of(ID[1]) == "failed"


@open_bug("security", shows="belongs to bo")
def test_a_users_view_does_not_take_the_id_of_anothers_new_table(tmp_path):
    """Both have their verdict in the catalog, which knows an id without its user."""
    with Shared(tmp_path) as cluster:
        cluster.up().by("bo", "CREATE VIEW v AS SELECT 1", *ID)
        done = cluster.by("ada", TWO_ROWS, *ID)
        assert done.returncode == 0, done.stderr
