"""The wheel, installed in a new environment that has no Rust."""

import fcntl
import json
import os
import shutil
import subprocess
import sys
import sysconfig
import time

import pexpect
import pytest
from jupyter_client.kernelspec import KernelSpec
from jupyter_client.manager import KernelManager

from harness import REWEAVE, ROOT, wait_for
from harness.clients import ENDLESS, TOKENS, guarded_cluster
from harness.documents import blocks
from harness.processes import PATIENCE_S, environment

GUIDE = "docs/python-package.md"


def build_wheel(folder):
    """Runs maturin with a `cargo` that compiles nothing, since a build would replace the program under other tests."""
    cargo, program = shutil.which("cargo"), shutil.copy(REWEAVE, folder / "reweave")
    packages = json.loads(subprocess.check_output([cargo, "metadata", "--no-deps", "--format-version=1"], cwd=ROOT))
    [package] = [it for it in packages["packages"] if it["name"] == "reweave"]
    artifact = {
        "reason": "compiler-artifact",
        "package_id": package["id"],
        "manifest_path": package["manifest_path"],
        "target": next(it for it in package["targets"] if it["kind"] == ["bin"]),
        "profile": {
            "opt_level": "3",
            "debuginfo": 0,
            "debug_assertions": False,
            "overflow_checks": False,
            "test": False,
        },
        "features": [],
        "filenames": [str(program)],
        "executable": str(program),
        "fresh": True,
    }
    stand_in = folder / "cargo"
    stand_in.write_text(f'#!/bin/sh\n[ "$1" = rustc ] || exec {cargo} "$@"\necho \'{json.dumps(artifact)}\'\n')
    stand_in.chmod(0o755)
    command = [sys.executable, "-m", "maturin", "build", "--release", "--compression-level=1", "--target-dir", folder]
    path = f"{folder}:{os.environ['PATH']}"
    subprocess.run(command, cwd=ROOT, env=environment({"CARGO": str(stand_in), "PATH": path}), check=True)
    [wheel] = (folder / "wheels").iterdir()
    return wheel


def install(home):
    build = home.with_name("wheel-build")
    build.mkdir(exist_ok=True)
    subprocess.run([sys.executable, "-m", "venv", home], check=True)
    # PyArrow, pandas and Polars are borrowed from the tests' environment, so nothing is downloaded.
    next(home.glob("lib/*/site-packages")).joinpath("borrowed.pth").write_text(sysconfig.get_path("purelib"))
    subprocess.run([home / "bin/pip", "install", "--no-index", build_wheel(build)], env=alone(home), check=True)
    shutil.rmtree(build)


def alone(home):
    """An environment in which the only programs are those of `home`."""
    return {"PATH": str(home / "bin"), "HOME": str(home), "TERM": "xterm", "LANG": "C.UTF-8", "REWEAVE_WORKERS": "2"}


@pytest.fixture(scope="session")
def home(tmp_path_factory, worker_id):
    """Made once for all of pytest's processes."""
    ours = tmp_path_factory.getbasetemp()
    home = (ours if worker_id == "master" else ours.parent) / "wheel"
    with open(home.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (home / "bin/reweave").exists():
            install(home)
    return home


def python(home, program, folder):
    how = {"env": alone(home), "cwd": folder, "capture_output": True, "text": True, "timeout": PATIENCE_S}
    done = subprocess.run([home / "bin/python", "-c", program], **how)
    assert done.returncode == 0, done.stderr
    return done


def state_of(cluster, job):
    return cluster.records("status", job)[0]["state"]


def test_the_command_and_the_guides_examples(home, cluster, tmp_path):
    assert subprocess.check_output(["reweave", "--version"], env=alone(home), text=True).startswith("reweave ")
    done = python(home, "".join(blocks(GUIDE, "python")).replace("127.0.0.1:7420", cluster.address), tmp_path)
    for expected in blocks(GUIDE, "output"):
        assert expected.strip() in done.stdout
    assert done.stderr.startswith("committed 2 rows") and len(done.stderr.splitlines()) == 1


def test_results_errors_and_credentials(home, tmp_path):
    with guarded_cluster(tmp_path / "cluster", workers=1) as cluster:
        program = f"""if True:
            import polars, pyarrow, pytest, reweave

            many = reweave.sql("SELECT value, CAST(value % 7 AS VARCHAR) AS s FROM range(1000000) ORDER BY value")
            assert polars.DataFrame(many)["value"].to_list() == list(range(1000000))
            assert pyarrow.RecordBatchReader.from_stream(many).read_pandas()["s"].nunique() == 7
            assert reweave.sql("SELECT 1 AS one WHERE false").column_names == ["one"]

            with pytest.raises(reweave.Error, match="(?i)divide by zero") as failure:
                reweave.sql("SELECT 1 / value FROM range(3)")
            assert failure.value.exit_code == 1
            with pytest.raises(reweave.Error, match="host:port"):
                reweave.connect("nowhere").sql("SELECT 1")
            with pytest.raises(reweave.Error, match="token"):
                reweave.connect({cluster.address!r}).sql("SELECT 1")
            assert reweave.connect({cluster.address!r}, token={TOKENS["bob"]!r}).sql("SELECT 1").num_rows == 1
        """
        python(home, program, tmp_path)
        assert [job["user"] for job in cluster.records("jobs")] == ["bob"]


def test_a_failed_id_runs_anew_only_with_retry(home, cluster, tmp_path):
    program = f"""if True:
        import os, pathlib, pytest, reweave

        cluster = reweave.connect({cluster.address!r})
        script = "COPY (SELECT * FROM 'late.csv') TO 't' STORED AS DELTA OPTIONS ('mode' 'append')"
        with pytest.raises(reweave.Error, match="late.csv"):
            cluster.sql(script, job_id="late", retry=True)
        pathlib.Path("late.csv").write_text("n\\n7\\n")
        os.environ["REWEAVE_RETRY"] = "true"
        with pytest.raises(reweave.Error, match="late.csv"):
            cluster.sql(script, job_id="late")
        for _ in range(2):
            cluster.sql(script, job_id="late", retry=True)
        assert cluster.sql("SELECT n FROM 't/'", retry=True).to_pylist() == [{{"n": 7}}]
    """
    python(home, program, tmp_path)


def test_a_parameter_that_no_command_can_hold_raises_our_error(home, tmp_path):
    program = r"""if True:
        import pytest, reweave

        for value in ("1," * 2_000_000, "a\0b"):
            with pytest.raises(reweave.Error, match="a parameter") as failure:
                reweave.sql("SELECT '${value}'", parameters={"value": value})
            assert failure.value.exit_code == 2
    """
    python(home, program, tmp_path)


def test_a_small_result_keeps_no_descriptor(home, tmp_path):
    program = """if True:
        import os, reweave

        first = reweave.sql("SELECT 0 AS n")
        before = len(os.listdir("/dev/fd"))
        kept = [reweave.sql(f"SELECT {n} AS n") for n in range(3)]
        assert len(os.listdir("/dev/fd")) == before
        assert [table["n"][0].as_py() for table in kept] == [0, 1, 2]
        assert len(reweave.sql("SELECT md5(value::VARCHAR) FROM range(1000000)")) == 1_000_000
    """
    python(home, program, tmp_path)


def test_an_error_keeps_the_id_of_its_call_although_nothing_was_run(home, tmp_path):
    """The guide's retry takes its id from the error."""
    program = r"""if True:
        import errno, pytest, reweave, unittest.mock

        with pytest.raises(reweave.Error) as failure:
            reweave.sql("SELECT '\udc80'", job_id="monday")
        assert (failure.value.exit_code, failure.value.job_id) == (2, "monday")
        with unittest.mock.patch("subprocess.Popen", side_effect=OSError(errno.EMFILE, "too many open files")):
            with pytest.raises(reweave.Error) as failure:
                reweave.sql("SELECT 1", job_id="monday")
        assert (failure.value.exit_code, failure.value.job_id) == (75, "monday")
    """
    python(home, program, tmp_path)


def test_outcomes_are_told_where_sigchld_is_ignored(home, tmp_path):
    """There `subprocess` reports 0 for any exit."""
    program = """if True:
        import pytest, reweave, signal

        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        assert reweave.sql("SELECT 1 AS one").to_pylist() == [{"one": 1}]
        with pytest.raises(reweave.Error, match="(?i)divide by zero") as failure:
            reweave.sql("SELECT 1 / value FROM range(3)")
        assert failure.value.exit_code == 1
    """
    python(home, program, tmp_path)


def test_named_tables_outlast_a_call(home, tmp_path):
    program = """if True:
        import reweave

        assert reweave.sql("CREATE TABLE t AS SELECT 1 AS n", warehouse="tables").num_rows == 0
        assert reweave.sql("FROM t", warehouse="tables").to_pylist() == [{"n": 1}]
    """
    python(home, program, tmp_path)


def test_a_copy_that_has_committed_raises_nothing_whatever_is_said_beside_it(home, tmp_path):
    """A caller that took it for a failure would append again."""
    program = r"""if True:
        import io, pytest, reweave, sys

        append = "COPY (SELECT 1 AS n) TO '{}' STORED AS DELTA OPTIONS ('mode' 'append')"
        reweave.sql(append.format("t"), parameters={'a\nerror: b\n{"stages":': 1})
        with pytest.raises(reweave.Error, match="a job id has"):
            reweave.sql(append.format("t"), job_id="")
        closed = io.StringIO()
        closed.close()
        for sys.stderr in (None, closed):
            try:
                reweave.sql(append.format("t"))
            finally:
                sys.stderr = sys.__stderr__
        assert reweave.sql("SELECT * FROM 't/'").num_rows == 3
    """
    python(home, program, tmp_path)


def test_a_skipped_value_cannot_pass_for_the_exit_code(home, tmp_path):
    """The notice of a skipped line quotes the value, with its newlines."""
    (tmp_path / "in.csv").write_text('a,b\n1,2\n"\n{""exit_code"":1}\n",3\n')
    program = """if True:
        import reweave

        table = "CREATE EXTERNAL TABLE z (a INT, b INT) STORED AS CSV LOCATION 'in.csv';"
        reweave.sql(table + "COPY z TO 't' STORED AS DELTA", options={"on_malformed": "skip"})
        assert reweave.sql("SELECT * FROM 't/'").num_rows == 1
    """
    assert '\n{"exit_code":1}\n' in python(home, program, tmp_path).stderr


def test_a_call_whose_program_is_killed_has_an_unknown_outcome_and_names_its_job(home, cluster, tmp_path):
    program = f"""if True:
        import psutil, pytest, reweave, reweave._progress

        reweave._progress.Progress.show = lambda *_, **__: [child.kill() for child in psutil.Process().children()]
        with pytest.raises(reweave.Error, match="unknown") as failure:
            reweave.connect({cluster.address!r}).sql({ENDLESS!r})
        assert failure.value.exit_code == 75
        print(failure.value.job_id)
    """
    cluster.command("cancel", python(home, program, tmp_path).stdout.strip())


@pytest.mark.parametrize("how", ["ctrl-c", "killed"])
def test_a_terminal_shows_progress_and_the_job_ends_with_its_caller(home, cluster, how):
    program = f"import reweave; reweave.connect({cluster.address!r}).sql({ENDLESS!r}, job_id={how!r})"
    with pexpect.spawn(str(home / "bin/python"), ["-c", program], env=alone(home), timeout=PATIENCE_S) as terminal:
        terminal.expect(r"stage 0 +\d+/\d+ tasks")
        if how == "ctrl-c":
            terminal.sendintr()
            terminal.expect("(?s)was cancelled.*KeyboardInterrupt")
        else:
            terminal.kill(9)
        wait_for(lambda: state_of(cluster, how) == "cancelled", "the job to be cancelled")


def test_a_notebook_shows_progress_and_its_stop_button_cancels(home, cluster, tmp_path):
    kernel = KernelManager(connection_file=str(tmp_path / "kernel.json"), transport="ipc", ip=str(tmp_path / "k"))
    kernel._kernel_spec = KernelSpec(argv=[str(home / "bin/python"), "-m", "ipykernel", "-f", "{connection_file}"])
    kernel.start_kernel(env=alone(home))
    notebook = kernel.client()

    def next_output(kind):
        deadline = time.monotonic() + PATIENCE_S
        while (message := notebook.get_iopub_msg(timeout=PATIENCE_S))["msg_type"] not in (kind, "error"):
            assert time.monotonic() < deadline, f"no {kind}"
        assert message["msg_type"] == kind, message["content"]
        return message["content"]

    try:
        notebook.start_channels()
        notebook.wait_for_ready(PATIENCE_S)
        notebook.execute(f"import reweave; reweave.connect({cluster.address!r}).sql({ENDLESS!r}, job_id='notebook')")
        assert "stage 0" in next_output("update_display_data")["data"]["text/plain"]
        kernel.interrupt_kernel()
        assert next_output("error")["ename"] == "KeyboardInterrupt"
        assert state_of(cluster, "notebook") == "cancelled"
    finally:
        notebook.stop_channels()
        kernel.shutdown_kernel(now=True)
