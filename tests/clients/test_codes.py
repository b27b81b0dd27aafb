"""Programs tell errors apart by their codes, and a script that is sent as read-only writes nothing."""

import json
from urllib.request import Request, urlopen

import pytest
from harness import wait_for
from harness.package import package
from harness.warehouse import with_warehouse

reweave = package()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("codes"), workers=1) as cluster:
        cluster.run("CREATE TABLE t AS SELECT 1 AS n", id="made")
        yield cluster


def code_of(call, *arguments, **how):
    with pytest.raises(reweave.Error) as raised:
        call(*arguments, **how)
    return raised.value.code


@pytest.mark.parametrize(
    ("script", "code"),
    [
        ("SELECT 1 +", "syntax"),
        ("FROM absent", "unknown_table"),
        ("DELETE FROM absent", "unknown_table"),
        ("SELECT m FROM t", "unknown_column"),
        ("SELECT n FROM t a, t b", "ambiguous_column"),
        ("SELECT absent(n) FROM t", "unknown_function"),
        ("SELECT weekofyear(n) FROM t", "unknown_function"),
        ("SELECT 1; SELECT 2", "bad_script"),
        ("SELECT 1 // (n - 1) FROM t", "failed"),
    ],
)
def test_a_failure_has_a_code(cluster, script, code):
    assert code_of(reweave.connect(cluster.address).sql, script) == code


def test_an_export_to_a_folder_that_has_files_has_a_code(cluster, tmp_path):
    (tmp_path / "other.csv").write_text("n\n1\n")
    assert code_of(reweave.connect(cluster.address).sql, f"COPY t TO '{tmp_path}/' STORED AS CSV") == "output_exists"


def test_a_cancel_that_does_nothing_says_why(cluster):
    cancel = reweave.connect(cluster.address).cancel
    assert [code_of(cancel, job) for job in ("made", "absent")] == ["too_late_to_cancel", "unknown_job"]


@pytest.mark.parametrize("script", ["INSERT INTO t VALUES (2)", "DELETE FROM t", "DROP TABLE t"])
def test_a_script_that_is_sent_as_read_only_cannot_write(cluster, script):
    submission = json.dumps({"script": script, "is_read_only": True}).encode()
    with urlopen(
        Request(f"http://{cluster.address}/api/jobs", submission, {"Content-Type": "application/json"})
    ) as sent:
        job = json.load(sent)["id"]
    wait_for(lambda: cluster.records("status", job)[0]["ended_ms"], "the job to end")
    assert cluster.records("status", job)[0]["code"] == "read_only"
    assert cluster.run("FROM t").rows["n"].to_pylist() == [1]
