"""A frame arrives with every column and value, or is refused."""

import datetime
import signal
import subprocess
import sys
import time
from contextlib import suppress

import pandas
import psutil
import pyarrow
import pyarrow as pa
from faults.clocks import wrong_clock
from harness.command_line import made
from harness.package import package
from harness.site import Site, query, role, wait_until, warehouse
from harness.users import Shared


def in_chunks(path, rows):
    """The usual way to stream a file that is too large to hold. The first chunk gives the schema."""
    batches = [
        pyarrow.RecordBatch.from_pandas(chunk, preserve_index=False) for chunk in pandas.read_csv(path, chunksize=rows)
    ]
    return pyarrow.RecordBatchReader.from_batches(batches[0].schema, batches)


def test_an_uploaded_stream_whose_later_batch_has_another_type_is_not_garbled(tmp_path):
    with warehouse(tmp_path) as cluster:
        connection = package().connect(cluster.addresses[0])
        (path := tmp_path / "loads.csv").write_text("hub,parcels\nA,1\nB,2\nC,3\nD,4\n")
        connection.upload("whole", in_chunks(path, 2))
        assert query(cluster, "SELECT sum(parcels) FROM whole") == ["10"]

        path.write_text("hub,parcels\nA,1\nB,2\nC,3\nD,\n")
        try:
            connection.upload("gappy", in_chunks(path, 2))
        except package().Error:
            return
        assert query(cluster, "SELECT sum(parcels) FROM gappy") == ["6"]


def test_mixed_python_objects_are_refused_or_kept(tmp_path):
    with warehouse(tmp_path) as cluster:
        connection, noon = package().connect(cluster.addresses[0]), datetime.datetime(2027, 1, 5, 12, 30)
        connection.upload("alike", pandas.DataFrame({"due": [datetime.datetime(2027, 1, 4), noon]}))
        assert query(cluster, "SELECT max(due) FROM alike") == ["2027-01-05T12:30:00"]

        try:
            connection.upload("mixed", pandas.DataFrame({"due": [datetime.date(2027, 1, 4), noon]}))
        except package().Error:
            return
        assert query(cluster, "SELECT max(due) FROM mixed") == ["2027-01-05T12:30:00"]


def kill_python_during(cluster, call):
    """Makes the call in a Python of its own, and kills that once its `reweave run` has waited for a second. Returns
    the orphan.
    """
    start = f"import pyarrow, harness.package as it; connection = it.package().connect('{cluster.addresses[0]}')"
    python = subprocess.Popen(
        [sys.executable, "-B", "-c", f"import sys; sys.path = {sys.path}; {start}; connection.{call}"]
    )
    try:
        (program,) = wait_until(psutil.Process(python.pid).children, "the call to begin")
        time.sleep(1)
    finally:
        python.kill()
        python.wait()
    return program


def await_end(program):
    with suppress(psutil.NoSuchProcess):
        wait_until(
            lambda: not program.is_running() or program.status() == psutil.STATUS_ZOMBIE, "the orphan to end", 90
        )


def test_an_upload_does_not_start_after_its_python_has_died(tmp_path):
    with warehouse(tmp_path) as cluster:
        coordinator, worker = cluster.processes
        upload = "upload('loads', pyarrow.table({'n': [1]}), mode='append')"
        query(cluster, "CREATE TABLE loads (n BIGINT)")
        for paused in worker, coordinator:
            paused.send_signal(signal.SIGSTOP)
            orphan = kill_python_during(cluster, upload)
            time.sleep(3)
            paused.send_signal(signal.SIGCONT)
            await_end(orphan)
            assert query(cluster, "SELECT count(*) FROM loads") == ["0"], (
                "the worker" if paused is worker else "the coordinator"
            )


def test_a_frame_with_a_capital_hides_the_table_of_its_name(tmp_path):
    with warehouse(tmp_path) as cluster:
        connection = package().connect(cluster.addresses[0])
        for name in "loads", "Sales":
            query(cluster, f"CREATE TABLE \"{name}\" AS SELECT 'table' AS origin")
            with suppress(*[package().Error] * (name == "Sales")):
                rows = connection.sql(f'SELECT * FROM "{name}"', frames={name: pyarrow.table({"origin": ["frame"]})})
                assert rows.to_pylist() == [{"origin": "frame"}], name


def with_one_outage(cluster, call):
    """Makes a call while the coordinator is down, and after the 75 makes it again with the error's id, as the guide
    says.
    """
    coordinator = next(it for it in cluster.processes if "coordinator" in it.args[:2] and it.poll() is None)
    coordinator.kill()
    coordinator.wait()
    try:
        call(package().connect(cluster.addresses[0], patience="1s"), None)
    except package().Error as error:
        assert error.exit_code == 75
        cluster.coordinator("--warehouse", cluster.folder / "warehouse", address=cluster.addresses[0])
        with suppress(package().Error):
            call(package().connect(cluster.addresses[0]), error.job_id)


def test_the_advised_retry_of_an_uploaded_stream_does_not_empty_the_table(tmp_path):
    with warehouse(tmp_path) as cluster:
        table = pyarrow.table({"n": [1, 2, 3]})
        for frame in table, table.to_reader():
            with_one_outage(
                cluster, lambda connection, job_id: connection.upload("loads", frame, mode="replace", job_id=job_id)
            )
            assert query(cluster, "SELECT count(*) FROM loads") == ["3"], type(frame)


def test_a_neighbours_fast_clock_does_not_delete_a_live_upload(tmp_path):
    frame = pa.table({"id": [1, 2]})
    for name, clock in [("right", {}), ("ahead", wrong_clock("+8d"))]:
        with Shared(tmp_path / name) as cluster, Site(made(tmp_path / name / "neighbour")) as neighbour:
            with pa.ipc.new_stream(cluster.folder / "frame", frame.schema) as writer:
                writer.write_table(frame)
            client = cluster.up(workers=0).submit(
                "upload", "CREATE TABLE t AS FROM frame", "--frame", "frame=frame"
            )  # As Python sends it.
            cluster.wait_for("upload", "queued", "running")
            neighbour.coordinator("--warehouse", cluster.folder / "warehouse", env=clock)
            wait_until(lambda: role(neighbour.addresses[0]) == "active", "the neighbour")
            time.sleep(2)
            cluster.add_workers(1)
            assert client.wait(100) == 0, name
