"""Tables and a `--state` that a released program wrote open whole, and each id keeps its outcome.

`make_fixtures.py` has the scenes.
"""

import shutil
import tarfile
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import Cluster, wait_for
from harness.commits import RETRY, append, crash_at, wait_for_state, who_is_in
from harness.open_bugs import open_bug
from upgrade.make_fixtures import ID, QUERIES, ROWS, SCRIPT, TABLES, date_the_input

JOB = SimpleNamespace(id=ID)
ENDED = {"committed": "succeeded", "failed": "failed", "cancelled": "cancelled"}
ENDED_SCENES = [(release, *scene) for release in ("63ed452", "31a55ce", "31fb1c37") for scene in ENDED.items()]
ENDED_SCENES += [("31a55ce", "aborted", "failed"), ("31a55ce", "undone", "failed")]
RESUMED = ["31a55ce", "31fb1c37"]
LIVE_SCENES = [(release, scene) for release in RESUMED for scene in ("before_intent", "commit_sent", "after_commit")]
LIVE_SCENES += [("31a55ce", "after_intent"), ("31a55ce", "after_log")]
STOPPED_SCENES = [(release, scene) for release in RESUMED for scene in ("cancelling", "backup_before_cancel")]
STOPPED_SCENES += [("31a55ce", "after_abort"), ("31a55ce", "after_undo")]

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
def test_a_live_job_goes_on_and_commits_once(tmp_path, s3, unpack, new_rows, release, scene):
    unpack(scene, release)
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        wait_for_state(cluster, JOB, "succeeded", "failed", "unknown")
        assert cluster.run(SCRIPT, id=ID).events.of("job_committed")
    assert new_rows() == ROWS


@pytest.mark.parametrize("release", RESUMED)
@pytest.mark.parametrize("scene", ["queued", "running"])
@pytest.mark.parametrize("crashes", [False, True], ids=["calm", "takeover"])
def test_an_unfinished_job_goes_on_with_the_files_that_it_had_listed(
    tmp_path, s3, unpack, new_rows, release, scene, crashes
):
    unpack(scene, release)
    (s3.root / "data/in/later.csv").write_text("who\nlater\n")
    with Cluster(tmp_path, 0, env=s3.env, coordinator_env=crash_at("before_intent") if crashes else {}) as cluster:
        # The crash may come before anybody has seen the worker join.
        cluster.add_worker()
        if crashes:
            cluster.coordinator.process.wait()
            cluster.coordinator.start()
        wait_for_state(cluster, JOB, "succeeded", "failed", "unknown")
        result = cluster.run(SCRIPT, id=ID)
        assert result.events.of("job_committed")
        # The other release's stages and saved outputs would be misread.
        assert scene == "queued" or "began again" in result.stderr
    assert new_rows() == ROWS


@pytest.mark.parametrize("release, scene", STOPPED_SCENES)
def test_a_live_job_that_was_stopped_does_not_commit(tmp_path, s3, unpack, new_rows, release, scene):
    unpack(scene, release)
    with Cluster(tmp_path, 1, env=s3.env) as cluster:
        wait_for_state(cluster, JOB, "succeeded", "failed", "cancelled")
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


@pytest.mark.parametrize("scene", ["failed", "cancelled"])
def test_retry_failed_runs_only_what_had_failed_before_the_upgrade(tmp_path, s3, unpack, new_rows, scene):
    unpack(scene, "31fb1c37")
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
