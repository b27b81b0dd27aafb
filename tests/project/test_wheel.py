"""The wheel, installed in a new environment that has no Rust."""

import subprocess
import sysconfig
import time

import pexpect
import pytest
from jupyter_client.kernelspec import KernelSpec
from jupyter_client.manager import KernelManager

from harness import wait_for
from harness.clients import ENDLESS, TOKENS, guarded_cluster
from harness.documents import blocks
from harness.processes import PATIENCE_S
from harness.wheel import alone, installed

GUIDE = "docs/python-package.md"


@pytest.fixture(scope="session")
def home(tmp_path_factory, worker_id):
    return installed(tmp_path_factory, worker_id, sysconfig.get_path("purelib"))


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
    assert [line[:16] for line in done.stderr.splitlines()] == ["committed 2 rows"] * 2


def test_results_errors_and_credentials(home, tmp_path):
    with guarded_cluster(tmp_path / "cluster", workers=1) as cluster:
        program = f"""if True:
            import polars, pyarrow, pytest, reweave

            many = reweave.sql("SELECT value, CAST(value % 7 AS VARCHAR) AS s FROM range(1000000) ORDER BY value")
            assert polars.DataFrame(many)["value"].to_list() == list(range(1000000))
            assert pyarrow.RecordBatchReader.from_stream(many).read_pandas()["s"].nunique() == 7
            assert reweave.sql("SELECT 1 AS one WHERE false").column_names == ["one"]

            with pytest.raises(reweave.Error, match="(?i)divide by zero") as failure:
                reweave.sql("SELECT 1 // value FROM range(3)")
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
            reweave.sql("SELECT 1 // value FROM range(3)")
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


def test_notices_can_be_collected_and_another_thread_can_cancel(home, cluster, tmp_path):
    program = f"""if True:
        import concurrent.futures, contextlib, pytest, reweave

        cluster, notices = reweave.connect({cluster.address!r}), []
        cluster.sql("COPY (SELECT 1 AS n) TO 't' STORED AS DELTA", on_notice=notices.append)
        assert any(line.startswith("committed 1 row") for line in notices)
        with pytest.raises(reweave.Error, match="by-a-thread"):
            cluster.cancel("by-a-thread")
        job = concurrent.futures.ThreadPoolExecutor().submit(cluster.sql, {ENDLESS!r}, job_id="by-a-thread")
        while not job.done():
            with contextlib.suppress(reweave.Error):
                cluster.cancel("by-a-thread")
        assert "cancelled" in str(job.exception())
    """
    assert "committed" not in python(home, program, tmp_path).stderr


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
