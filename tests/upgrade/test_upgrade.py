"""Tables and a `--state` that a released program wrote open whole, and each id keeps its outcome.

`make_fixtures.py` has the scenes.
"""

import shutil
import tarfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import Cluster, wait_for
from harness.commits import RETRY, append, who_is_in
from harness.open_bugs import open_bug
from upgrade.make_fixtures import ID, QUERIES, ROWS, SCRIPT, TABLES, date_the_input

JOB = SimpleNamespace(id=ID)
ENDED = {"committed": "succeeded", "failed": "failed", "cancelled": "cancelled"}
RELEASES = ["31a55ce", "31fb1c37", "8f8b7ed8"]
ENDED_SCENES = [(release, *scene) for release in ("63ed452", *RELEASES) for scene in ENDED.items()]
ENDED_SCENES += [("31a55ce", "aborted", "failed"), ("31a55ce", "undone", "failed")]
# The cancel of the last has not reached the table, and so was never confirmed.
UNDECIDED = ["queued", "running", "before_intent", "commit_sent", "cancelling"]
LIVE_SCENES = [(release, scene) for release in RELEASES for scene in (*UNDECIDED, "after_commit")]
# In the last two, that release had left nothing in the table that stops the id.
LIVE_SCENES += [("31a55ce", scene) for scene in ("after_intent", "after_log", "backup_before_cancel", "after_abort")]
STOPPED_SCENES = [("31a55ce", "after_undo"), ("31fb1c37", "backup_before_cancel"), ("8f8b7ed8", "backup_before_cancel")]

pytestmark = pytest.mark.parametrize("table", TABLES)


@pytest.fixture
def unpack(tmp_path, s3, table):
    """Puts a scene where the `s3` fixture and a `Cluster` in `tmp_path` find it."""

    def unpack(scene, release="31a55ce"):
        name = f"{scene}-{table}"
        with tarfile.open(Path(__file__).with_name(f"{release}.tar.xz")) as archive:
            archive.extractall(tmp_path, [it for it in archive if it.name.startswith(f"{name}/")], filter="data")
        # The copies are of today, or the history would expire.
        shutil.copytree(tmp_path / name, tmp_path, copy_function=shutil.copyfile, dirs_exist_ok=True)
        date_the_input(tmp_path)

    return unpack


@pytest.fixture
def new_rows(s3, table):
    """The table's rows, apart from the one that it had before the job, which must be there."""

    def new_rows():
        folder = s3.root / "data/t"
        rows = who_is_in(folder) if list(folder.glob("_delta_log/*.json")) else []
        if table == "old":
            rows.remove("other")
        return rows

    return new_rows


@pytest.mark.parametrize("release, scene, state", ENDED_SCENES)
def test_an_idle_state_opens_with_its_history(tmp_path, s3, unpack, new_rows, release, scene, state):
    unpack(scene, release)
    has_committed = state == "succeeded"
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        assert {job["id"]: job["state"] for job in cluster.records("jobs")}[ID] == state
        assert cluster.events(JOB).of("job_committed" if has_committed else "job_failed")
        cluster.run(SCRIPT, id=ID, code=0 if has_committed else 1)
        cluster.run(append("s3://data/t"), id=ID, code=2)
        if has_committed:
            small, large = (cluster.run(query, id=id) for id, query in QUERIES.items())
            assert "already submitted" in small.stderr and small.rows["n"].to_pylist() == [7]
            assert sorted(large.rows["n"].to_pylist()) == sorted(value % 7 for value in range(100_000))
        cluster.run(append("s3://data/t", "later"))
    assert new_rows() == ROWS * has_committed + ["later"]


@pytest.mark.parametrize("release, scene", LIVE_SCENES)
def test_a_live_job_is_forgotten_and_its_id_commits_once(tmp_path, s3, unpack, new_rows, release, scene):
    unpack(scene, release)
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        assert cluster.records("jobs") == []
        has_committed = scene in ("after_commit", "after_log")
        leftovers = list(s3.root.glob("data/t/reweave.*.parquet"))
        # Those releases left no sign that a first job's files were uncommitted, so they might be somebody's data.
        if release != "8f8b7ed8" and leftovers and not list(s3.root.glob("data/t/_delta_log/*.json")):
            assert "delete these files" in cluster.run(SCRIPT, id=ID, code=1).stderr
            for file in leftovers:
                file.unlink()
            cluster.run(SCRIPT, id=ID, arguments=RETRY)
        else:
            assert ("had already committed" in cluster.run(SCRIPT, id=ID).stderr) == has_committed
    assert new_rows() == ROWS


@pytest.mark.parametrize("release, scene", STOPPED_SCENES)
def test_a_live_job_that_was_stopped_does_not_commit(tmp_path, s3, unpack, new_rows, release, scene):
    unpack(scene, release)
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        cluster.run(SCRIPT, id=ID, code=1)
    assert new_rows() == []


@pytest.mark.parametrize("keeps_state", [True, False], ids=["same-state", "new-state"])
def test_a_commit_that_lacks_a_file_gives_75_until_that_is_back(tmp_path, s3, unpack, new_rows, keeps_state):
    unpack("broken")
    with Cluster(tmp_path if keeps_state else tmp_path / "another", 1, env=s3.env) as cluster:
        (file,) = (tmp_path / "vacuumed").iterdir()
        assert file.name in cluster.run(SCRIPT, id=ID, code=75).stderr
        file.rename(s3.root / "data/t" / file.name)
        wait_for(lambda: cluster.run(SCRIPT, id=ID, code=None).code != 75, "an outcome")
        cluster.run(SCRIPT, id=ID)
    assert new_rows() == ROWS


@pytest.mark.parametrize("scene", ["committed", "after_commit"])
def test_a_table_alone_knows_that_an_id_has_committed(tmp_path, s3, unpack, new_rows, scene):
    unpack(scene)
    with Cluster(tmp_path / "another", 0, env=s3.env) as cluster:
        cluster.run(append("s3://data/t"), id=ID, code=2)
        assert "had already committed" in cluster.run(SCRIPT, id=ID).stderr
    assert new_rows() == ROWS


@pytest.mark.parametrize("keeps_state", [True, False], ids=["same-state", "new-state"])
@pytest.mark.parametrize("scene", ["committed", "failed", "cancelled", "aborted", "undone"])
def test_a_retry_leaves_each_id_with_one_commit(tmp_path, s3, unpack, new_rows, scene, keeps_state):
    unpack(scene)
    with Cluster(tmp_path if keeps_state else tmp_path / "another", 1, env=s3.env) as cluster:
        for _ in range(2):
            cluster.run(SCRIPT, id=ID, arguments=RETRY)
    assert new_rows() == ROWS


@pytest.mark.parametrize("release", ["31fb1c37", "8f8b7ed8"])
@pytest.mark.parametrize("scene", ["failed", "cancelled"])
def test_retry_failed_runs_only_what_had_failed_before_the_upgrade(tmp_path, s3, unpack, new_rows, release, scene):
    unpack(scene, release)
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        cluster.run(SCRIPT, id=ID, arguments=["--retry-failed"], code=0 if scene == "failed" else 1)
    assert new_rows() == ROWS * (scene == "failed")


@open_bug("promise", shows="run 2 of job monday has failed or been cancelled")
def test_retry_failed_runs_what_had_failed_twice_before_the_upgrade(tmp_path, s3, unpack, new_rows):
    unpack("failed_twice", "31fb1c37-retried")
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        cluster.run(SCRIPT, id=ID, arguments=["--retry-failed"])
    assert new_rows() == ROWS


def test_retry_runs_what_had_failed_twice_before_the_upgrade(tmp_path, s3, unpack, new_rows):
    unpack("failed_twice", "31fb1c37-retried")
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        cluster.run(SCRIPT, id=ID, arguments=["--retry"])
    assert new_rows() == ROWS


def test_a_table_alone_knows_that_an_id_was_undone(tmp_path, s3, unpack, new_rows):
    unpack("undone")
    with Cluster(tmp_path / "another", 1, env=s3.env) as cluster:
        cluster.run(SCRIPT, id=ID, code=1)
    assert new_rows() == []
