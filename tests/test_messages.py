"""A new user's mistakes are answered with what is wrong, and what to do next."""

import signal
import subprocess

import pytest
from harness import REWEAVE, Cluster, free_address, reweave
from harness.processes import environment

FILES = {"r.csv": "name,delay\nNA,99\nb,NA\nc,1301\n", "semi.csv": "a;b\n1;2\n", "x.zip": "PK", "x.tsv": "a\tb\n"}
DECLARE = "CREATE EXTERNAL TABLE t {} STORED AS CSV LOCATION 'r.csv' {}; SELECT * FROM t"


@pytest.mark.parametrize(
    ("query", "code", "words"),
    [
        ("SELECT max(delay) FROM 'r.csv'", 0, "NA makes text of delay; if it means a missing value"),
        ("SELECT * FROM 'semi.csv'", 0, "OPTIONS ('delimiter' ';')"),
        (DECLARE.format("(delay TEXT, name TEXT)", ""), 1, "in the header's order: name, delay"),
        (DECLARE.format("(who TEXT, name TEXT)", ""), 0, "succeeded"),
        (DECLARE.format("", "OPTIONS ('header' 'true')"), 2, "'header' is not known for this format, which takes"),
        ("SELECT avg(delay) FROM 'r.csv'", 2, "it needs numbers, not text"),
        ("SELECT upper(1, 2)", 2, "error: upper cannot take (Int64, Int64)"),
        ("SELECT * FROM 'r.csv' WHERE delay > 60", 1, "TRY_CAST"),
        ("SELECT 1 / value FROM range(2)", 1, "NULLIF"),
        ("SELECT * FROM 'r.csv' WHERE name = \"AA\"", 2, "text takes single quotes: 'AA'"),
        ("SELECT name, count(*) FROM 'r.csv' t GROUP BY delay", 2, "add t.name to GROUP BY"),
        ("SELECT * FROM 'x.zip'", 1, "unpack it"),
        ("SELECT * FROM 'x.tsv'", 1, r"OPTIONS ('delimiter' '\t')"),
        ("SELECT * FROM '~/r.csv'", 2, "write the home folder in full"),
    ],
)
def test_a_mistaken_query(tmp_path, query, code, words):
    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    done = reweave("sql", "-c", query, "--workers=1", cwd=tmp_path, check=False)
    assert (done.returncode, words in done.stderr) == (code, True), done.stderr


@pytest.mark.parametrize(
    ("arguments", "code", "words"),
    [
        (["run", "SELECT 1"], 2, "reweave sql -c"),
        (["sql", "-c", "SELECT 1", "--workers=2", "--memory=4"], 2, "such as 4GiB"),
        (["sql", "-c", "SELECT 1", "--workers=1", "--set=dya=2"], 0, "--set dya fills nothing"),
        (["jobs", "--coordinator=127.0.0.1:1", "--patience=0s"], 75, "reweave up"),
        (["worker", "--coordinator=127.0.0.1:1", "--dir=w", "--memory=4"], 2, "1 slot:"),
        (["up", "--listen=7420"], 2, "HOST:PORT"),
    ],
)
def test_a_mistaken_command(tmp_path, arguments, code, words):
    done = reweave(*arguments, cwd=tmp_path, check=False)
    assert (done.returncode, done.stderr.count(words)) == (code, 1), done.stderr


@pytest.mark.parametrize("stderr", ["2>/dev/null", "2>&1"])
@pytest.mark.parametrize("form", ["csv", "arrow"])
def test_a_reader_that_has_seen_enough_is_no_error(form, stderr):
    line = f"{REWEAVE} sql -c 'SELECT * FROM range(300000)' --workers=1 --format={form} {stderr} | head -c0"
    assert subprocess.run(["bash", "-o", "pipefail", "-c", line], env=environment({}), check=False).returncode == 0


def test_a_used_id_says_so(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:

        def run(number):
            (tmp_path / "q.sql").write_text("SELECT ${n}")
            return cluster.command("run", tmp_path / "q.sql", "--job-id=once", f"--set=n={number}").stderr

        first, same, other = run(1), run(1), run(2)
    assert "already" not in first and "already submitted" in same and "another script" not in same
    assert "with another script" in other


def test_a_wait_for_a_coordinator_is_told_and_ends_at_the_first_interrupt():
    arguments = ["sql", "-c", "SELECT 1", "--workers=3", "--coordinator", free_address()]
    with subprocess.Popen([REWEAVE, *arguments], stderr=subprocess.PIPE, text=True, env=environment({})) as client:
        assert "do nothing beside --coordinator" in client.stderr.readline()
        assert client.stderr.readline().startswith("waiting for a coordinator")
        client.send_signal(signal.SIGTERM)
        assert "before any coordinator was reached" in client.stderr.read()
    assert client.returncode == 75


def test_a_wait_for_the_store_is_told():
    store = free_address()
    arguments = ["sql", "-c", "SELECT * FROM 's3://b/x.csv'", "--workers=1", f"--s3-endpoint=http://{store}"]
    with subprocess.Popen([REWEAVE, *arguments], stderr=subprocess.PIPE, text=True, env=environment({})) as client:
        line = client.stderr.readline()
        client.terminate()
    assert line.startswith(f"waiting for the store at {store}: Connection refused")
